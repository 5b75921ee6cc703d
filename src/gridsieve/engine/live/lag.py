"""How far time that waits is behind the wall clock, and what has held it back."""

import math
from collections import Counter

from msgspec.structs import replace

from gridsieve.engine.live.processes.clock import CATCH_UP
from gridsieve.records.info import CLOSE_ROUNDS, MOST_BEHIND_ROUNDS, ON_TIME, Pace
from gridsieve.records.observations import Behind, Overrun
from gridsieve.records.paces import Blame

_STALE_S = 3.0  # a host that is behind says so several times in a second


class LagWatch:
    """``start`` marks the first round of this start of the host."""

    def __init__(self, period: float, host: int = 0, start: Pace = ON_TIME) -> None:
        self._period = period
        self._host = host
        self._mark = self._looked = start  # the latter is of the last look in a new round
        self._lag_s = start.seconds - start.round * period
        # Since it was last close to the wall clock:
        self._worst_s = 0.0
        self._blame = Blame(1000 * period)
        self._awaited = ""  # the node whose long round has not been charged yet
        self._laggards = Counter[int]()  # how often each host of the cell held time up

    def marks(
        self, position: float, elapsed_s: float, end: float = math.inf, skipped_to: float = 0.0
    ) -> list[Pace]:
        """The marks to log, so that they tell the time of each round so far to within a few."""
        mark, before, round = self._mark, self._looked, max(0, math.floor(min(position, end)))
        if round == before.round < end:  # it stands still
            self._lag_s = elapsed_s - position * self._period
        if round <= before.round:
            return []
        lag = elapsed_s / self._period - position
        caught_up = max(position - end, 0.0) * (1 - 1 / CATCH_UP)  # since the last round
        lag = lag + caught_up if lag >= 1.0 else 0.0
        run = max(round - max(before.round, skipped_to), 1)
        least = before.seconds / self._period + run / CATCH_UP - round
        lag = max(lag, least)  # however rough the looks, time has run no faster than it can
        seconds = (round + lag) * self._period
        self._looked, self._lag_s = Pace(round, seconds, 1.0), lag * self._period
        marked = mark.seconds / self._period + (round - mark.round) * mark.slowdown - round
        if abs(lag - marked) <= (CLOSE_ROUNDS if lag > 0 else 0.5):
            return []
        slowdown = (seconds - before.seconds) / (round - before.round) / self._period
        self._mark = Pace(before.round, before.seconds, float(f"{slowdown:.4g}"))
        first = [mark] if mark == ON_TIME and before.round else []
        return [*first, self._mark]

    def charge(self, overrun: Overrun) -> None:
        self._blame.add(overrun)
        if overrun.node == self._awaited:
            self._awaited = ""

    def awaits(self, node: str) -> None:
        """Time stands still for this node's own code, as at a breakpoint."""
        self._awaited = node

    def blame(self, laggard: int | None) -> None:
        """Call this at even intervals, with the other host that time is waiting for."""
        self._laggards[self._host if laggard is None else laggard] += 1

    def behind(self) -> Behind | None:
        """As of the last marks."""
        if self._lag_s <= CLOSE_ROUNDS * self._period:
            self._worst_s, self._blame = 0.0, Blame(1000 * self._period)
            self._laggards.clear()
            return None
        self._worst_s = max(self._worst_s, self._lag_s)
        node = self._awaited or self._blame.culprit(self._worst_s)
        host = max(self._laggards, key=self._laggards.__getitem__, default=self._host)
        return Behind(self._looked.round, host, round(self._lag_s, 3), node)


class Laggards:
    """The cells that are far behind the wall clock, for the user. ``names`` is by host."""

    def __init__(self, names: list[str], period: float) -> None:
        self._names = names
        self._least_s = MOST_BEHIND_ROUNDS * period
        self._noted_s = self._least_s  # the lag from which the user is told again
        self._latest: dict[int, tuple[float, Behind]] = {}  # by owner, with when it came
        self._crews: dict[int, list[int]] = {}  # by each of their hosts

    def add(self, behind: Behind, crew: list[int], now: float) -> None:
        """``crew`` has the cell's hosts by seat."""
        self._latest[crew[0]] = now, replace(behind, host=crew[behind.host])
        self._crews |= dict.fromkeys(crew, crew)

    def current(self, now: float) -> list[Behind]:
        """The furthest behind first."""
        fresh = (one for at, one in self._latest.values() if now < at + _STALE_S)
        far = (one for one in fresh if one.seconds > self._least_s)
        return sorted(far, key=lambda one: -one.seconds)

    def words(self, now: float) -> str:
        if not (current := self.current(now)):
            return ""
        worst, hosts = current[0], len({host for one in current for host in self._crews[one.host]})
        others = f" ({hosts} hosts are behind)" if hosts > 1 else ""
        return f"{worst.seconds:.1f} s behind, held back by {worst.cause(self._names)}{others}"

    def note(self, now: float) -> str | None:
        """Each time that the greatest lag has doubled."""
        worst = next(iter(self.current(now)), None)
        if worst is None or worst.seconds <= self._noted_s:
            return None
        self._noted_s = 2 * worst.seconds
        return f"round {worst.round}: time has waited, and is {self.words(now)}"
