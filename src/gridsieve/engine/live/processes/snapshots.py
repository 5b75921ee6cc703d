"""Tells the launcher what an island's plant would go on from, in a run that can go on."""

import time
from collections.abc import Callable

from gridsieve.engine.node.kept_plant import KeptPlant
from gridsieve.records.observations import Observation, Snapshot, Stepped

CHECKPOINT_ROUNDS = 256  # the most that a restart runs the built-in plant again
SNAPSHOT_S = 0.1  # for a user's plant, which may be slow: each segment of the log has a new one


class Snapshots:
    """Both calls come before the round's row, so a round that counts has been told of."""

    def __init__(
        self, kept: KeptPlant, island: int, is_own: bool, tell: Callable[[Observation], None]
    ) -> None:
        self._kept, self._island, self._is_own, self._tell = kept, island, is_own, tell
        self._due = 0.0

    def before_step(self, round: int) -> None:
        self._tell(Stepped(round, self._island, self._kept.inputs(round)))

    def after_step(self, round: int) -> None:
        if self._is_due(round) and (data := self._kept.checkpoint(round)) is not None:
            self._tell(Snapshot(round, self._island, data))

    def _is_due(self, round: int) -> bool:
        if self._is_own and (now := time.monotonic()) >= self._due:
            self._due = now + SNAPSHOT_S
            return True
        if not self._kept.can_repeat:
            return True
        return not self._is_own and (round + self._island + 1) % CHECKPOINT_ROUNDS == 0
