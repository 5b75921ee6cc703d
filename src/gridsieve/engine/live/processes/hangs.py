"""The rounds that may never end. A crash, a host's failure or the run's end would hide them."""

import math
import time
from collections.abc import Callable

from gridsieve.engine.live.processes.owntime import BUDGET_S, OwnTime
from gridsieve.engine.live.processes.status import CPU, DONE, EXPECTED, PID, WOKE, StatusPages
from gridsieve.records.observations import Finished, Unfinished

_LOOK_S = 0.005
_FREEZE_S = 0.1  # a freeze of the machine counts for no more


class LongRounds:
    """A plant process logs them while they last, since its host may fail before they end."""

    def __init__(
        self,
        pages: StatusPages,
        nodes: dict[int, str],
        tell: Callable[[Unfinished | Finished], None],
    ) -> None:
        self._pages = pages
        self._nodes = nodes
        self._tell = tell
        self.open: dict[int, tuple[int, float]] = {}  # by worker: the round and the process

    def add(self, worker: int, round: int) -> None:
        if worker not in self.open:
            self.open[worker] = round, self._pages.get(worker, PID)
            self._tell(Unfinished(round, self._nodes[worker]))

    def review(self) -> None:
        """A slow start has ended once the controller names its first round."""
        for worker, (round, pid) in list(self.open.items()):
            done, expected = (self._pages.get(worker, cell) for cell in (DONE, EXPECTED))
            if self._pages.get(worker, PID) != pid:
                del self.open[worker]
            elif round < done or round < expected < math.inf:
                del self.open[worker]
                self._tell(Finished(round, self._nodes[worker]))


class RoundWatch:
    """A fork server's, at the run's end. ``nodes`` are those without a program, by worker."""

    def __init__(
        self, pages: StatusPages, nodes: dict[int, str], tell: Callable[[Unfinished], None]
    ) -> None:
        self._pages = pages
        self._nodes = nodes
        self._tell = tell

    def ended(self, worker: int) -> None:
        """Its process is dead."""
        if self._woke(worker):
            self._pages.set(worker, WOKE, 0.0)

    def finish(self, running: dict[int, int], period: float) -> None:
        """Wait until each has ended its round, or has had its time. ``running`` has process ids."""
        times = {
            (worker, woke): OwnTime(pid, woke, self._pages.get(worker, CPU))
            for worker, pid in running.items()
            if (woke := self._woke(worker))
        }
        while times:
            time.sleep(_LOOK_S)
            for (worker, woke), own in list(times.items()):
                if self._woke(worker) != woke or not own.look(_FREEZE_S):
                    del times[worker, woke]
                elif own.seconds > BUDGET_S + period:
                    del times[worker, woke]
                    self._tell(Unfinished(int(self._pages.get(worker, DONE)), self._nodes[worker]))

    def _woke(self, worker: int) -> float:
        return self._pages.get(worker, WOKE) if worker in self._nodes else 0.0
