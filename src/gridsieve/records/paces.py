"""How each cell's time went against the wall clock, and what held it back."""

import math
from collections import Counter, defaultdict
from itertools import pairwise

from msgspec.structs import replace

from gridsieve.records.info import ON_TIME, Cell, Pace
from gridsieve.records.observations import Behind, ByKind, Overrun, SlowCode


class Blame:
    """The time that controllers have taken in the rounds that they overran."""

    def __init__(self, round_ms: float) -> None:
        self._round_ms = round_ms
        self._rounds = Counter[str]()
        self._excess_ms: dict[str, float] = defaultdict(float)

    def add(self, overrun: Overrun) -> None:
        self._rounds[overrun.node] += 1
        self._excess_ms[overrun.node] += overrun.excess_ms

    def culprit(self, lost_s: float) -> str:
        """The worst of them, if its rounds and the excess of all make up half of the time lost."""
        node = max(self._excess_ms, key=self._excess_ms.__getitem__, default="")
        taken_ms = self._rounds[node] * self._round_ms + sum(self._excess_ms.values())
        return node if 2 * taken_ms >= 1000 * lost_s else ""


def as_run(cell: Cell, marks: list[Pace], seen: ByKind, rounds: int, round_ms: float) -> Cell:
    """``cell`` is as it was announced. The rest is from its hosts' logs."""
    paces = sorted(set(marks))
    paces = [ON_TIME, *paces] if paces and paces[0].round else paces
    return replace(
        cell,
        slowdown=_mean_slowdown(paces, rounds, round_ms) or cell.slowdown,
        rounds_run=rounds,
        paces=paces,
        behind=_furthest_behind(seen, round_ms),
    )


def slow_code(seen: ByKind) -> list[SlowCode]:
    """The worst of each controller."""
    told = sorted(seen[SlowCode], key=lambda one: (not one.awaited, one.own_ms))
    return sorted({one.node: one for one in told}.values(), key=lambda one: one.round)


def overruns(seen: ByKind) -> dict[str, int]:
    return dict(Counter(node for node, _ in {(one.node, one.round): 0 for one in seen[Overrun]}))


def _furthest_behind(seen: ByKind, round_ms: float) -> Behind | None:
    """With what held it back over the whole run."""
    worst, blame = max(seen[Behind], key=lambda one: one.seconds, default=None), Blame(round_ms)
    for overrun in seen[Overrun]:
        blame.add(overrun)
    lags = pairwise([0.0, *(one.seconds for one in seen[Behind])])
    lost_s = round(sum(max(0.0, after - before) for before, after in lags), 3)  # as each lag is
    return worst and replace(worst, node=blame.culprit(lost_s))


def _mean_slowdown(paces: list[Pace], rounds: int, round_ms: float) -> float | None:
    """Rounded up, so that a slowed run never passes for real time."""
    passed = [pace for pace in paces if pace.round <= rounds]
    if len(passed) < 2 or not rounds:
        return passed[0].slowdown if passed else None
    last = passed[-1]
    mean = (last.seconds * 1000 / round_ms + (rounds - last.round) * last.slowdown) / rounds
    return math.ceil(mean * 1000 - 1e-6) / 1000
