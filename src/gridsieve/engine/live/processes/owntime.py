"""A controller's own time in a round: from its wake to its finish, less its waits for a core.

It is measured from outside, since code that hangs tells nothing. A user's code has not finished
while a thread or a process that it started still wants a core.
"""

import time
from collections import deque

from gridsieve.engine.live.processes.status import ALONE, CPU, PID, StatusPages
from gridsieve.system import kernel
from gridsieve.system.rounds import TIMELY_ROUNDS

BUDGET_S = 1.0  # by which a controller's own time may exceed its rounds' length,
BUDGET_ROUNDS = 1000  # within so many rounds
QUIET = 0.25  # of a round: code that has used less CPU time is not worth a look at its threads


class OwnTime:
    """The CPU time of a process and its programs, and the time in which none of them wanted any.

    ``woke`` is when it began the round, and ``cpu_s`` its CPU time then. If it has not woken, the
    count starts at the first look.
    """

    def __init__(self, pid: int, woke: float, cpu_s: float) -> None:
        self.seconds = 0.0
        self._pid = pid
        self._woke = self._looked = woke or time.monotonic()
        self._cpu_s = {pid: cpu_s} if woke else {}  # by process, at the last look

    def look(self, period: float) -> bool:
        """False if it is stopped or dead. A freeze of the machine counts for a round at most."""
        try:
            state = kernel.state(self._pid)
            family = {self._pid: state == "R"} if state == "R" else kernel.family(self._pid)
            cpu_s = {pid: kernel.cpu_seconds(pid) for pid in family}
        except OSError:  # one has just ended; its parent tells if that was the controller
            return True
        if state in "TZ":
            return False
        now = time.monotonic()
        spent_s = sum(seconds - self._cpu_s.get(pid, seconds) for pid, seconds in cpu_s.items())
        if not any(family.values()):
            spent_s = max(spent_s, min(now - self._looked, period))
        self._cpu_s |= cpu_s
        self._looked, self.seconds = now, min(self.seconds + spent_s, now - self._woke)
        return True


class Background:
    """The threads and processes of a user's code, which may work on after it has ended a round.

    Only their CPU time counts, since their sleep holds nothing up.
    """

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.seconds = 0.0  # of them all, since the round before
        self._cpu_s: dict[int, float] = {}  # by process, at the last look
        self._unsearched = 0  # rounds until it looks for processes that others started
        self._searched_at: list[int | None] = [None, None]  # the newest pid, at the last two

    def is_empty(self, pages: StatusPages, worker: int) -> bool:
        """By the controller's own word. Once it is not, the count begins where that left off."""
        if is_empty := 0 < self.pid == pages.get(worker, PID) == pages.get(worker, ALONE):
            self._cpu_s[self.pid] = pages.get(worker, CPU)
        return is_empty

    def goes_on(self, period: float, newest_pid: int | None) -> bool:
        """Call this once in each round, when the controller has ended that.

        While no process starts on the machine, the family cannot grow. One search is not enough
        to know it, as a process has its id a moment before it can be found.
        """
        self.seconds, self._unsearched = 0.0, self._unsearched - 1
        is_quiet = self._count(list(self._cpu_s)) and self.seconds < QUIET * period
        if is_quiet and newest_pid is not None and self._searched_at == [newest_pid, newest_pid]:
            return False
        is_known = self._cpu_s.keys() >= kernel.children(self.pid, self.pid)
        if is_quiet and is_known and self._unsearched > 0:
            return False
        is_busy = self.look()
        is_settled = self._unsearched > 0 and not is_busy
        self._searched_at = [self._searched_at[1], newest_pid if is_settled else None]
        return is_busy

    def look(self) -> bool:
        """Whether any of them has a core or waits for one."""
        self._unsearched = 0
        try:
            family = kernel.family(self.pid)
        except OSError:  # the controller has just ended
            return False
        if family.keys() == self._cpu_s.keys():
            self._unsearched = TIMELY_ROUNDS // 2  # so none can work for that long unseen
        self._count(list(family))
        return any(family.values())

    def _count(self, family: list[int]) -> bool:
        """False if one has ended. What they spent before the first count was their start-up."""
        before, self._cpu_s = self._cpu_s, {}
        for pid in family:
            try:
                self._cpu_s[pid] = now = kernel.cpu_seconds(pid)
            except OSError:
                continue
            if before:
                self.seconds += now - before.get(pid, 0.0)
        return len(self._cpu_s) == len(family)


class Budget:
    """By how much one controller's own time has lately exceeded its rounds."""

    def __init__(self) -> None:
        self._excesses: deque[tuple[int, float]] = deque()  # each with its round

    def covers(self, round: int, excess_s: float) -> bool:
        while self._excesses and self._excesses[0][0] <= round - BUDGET_ROUNDS:
            self._excesses.popleft()
        return excess_s <= 0.0 or excess_s + self._total_s() <= BUDGET_S

    def spend(self, round: int, excess_s: float) -> None:
        if excess_s > 0.0:
            self._excesses.append((round, excess_s))

    def mean_s(self) -> float:
        """Of the rounds that it exceeded."""
        return self._total_s() / len(self._excesses)

    def _total_s(self) -> float:
        return sum(excess_s for _, excess_s in self._excesses)
