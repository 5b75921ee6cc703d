"""The user's own plant in a live run, where its state must outlast its host."""

import time
from collections.abc import Callable

from gridsieve.plugins.plants import CustomModel
from gridsieve.records.observations import Afresh, Note, Observation, Snapshot
from gridsieve.scenario.model import Scenario

SNAPSHOT_S = 0.1  # less than a segment of the log lasts, so that each has a new one


class SavedModel(CustomModel):
    """``earlier`` is the last snapshot that the log has of this island's plant."""

    def __init__(
        self,
        part: Scenario,
        number: int,
        earlier: bytes | None,
        tell: Callable[[Observation], None],
    ) -> None:
        super().__init__(part, part.islands[0])
        self._number, self._tell = number, tell
        self._due = 0.0
        self._last: int | None = None  # the round of its newest snapshot
        self._has_lapsed = False
        self._restored, self._forgot = earlier is not None, False
        if earlier is not None:
            self.restore(earlier)

    def resume(self) -> None:
        self._forgot, self._due = not self._restored, 0.0

    def step(self, round: int) -> bool:
        if self._forgot:
            self._forgot = False
            words = f"round {round}: the plant of {self.name} gave no snapshot, and starts afresh"
            self._tell(Note(round, words))
            self._tell(Afresh(round, self.name))
        super().step(round)
        if (now := time.monotonic()) >= self._due:
            self._due = now + SNAPSHOT_S
            self._tell(Snapshot(round, self._number, data := self.snapshot()))
            if data is not None:
                self._last = round
            elif self._last is not None and not self._has_lapsed:
                self._has_lapsed = True
                words = f"gave no snapshot, so a restart would take it back to round {self._last}"
                self._tell(Note(round, f"round {round}: the plant of {self.name} {words}"))
        return True
