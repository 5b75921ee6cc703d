"""How a run's verdicts and scores compare with the truth. A sweep keeps this much of each run."""

from typing import Any, Final

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

Array = NDArray[Any]

# The last that holds is a node's cause. A verdict may outlast its cause by 200 rounds.
CAUSES: Final = ("none", "disk", "link", "cut", "pause", "crash", "intercept", "sensor", "hijack")

# Which of a run's scores are kept, by the fraction of scores above them.
_TAIL: Final = np.geomspace(1e-7, 0.1, 49)
_RANKS: Final = np.r_[np.linspace(0, 1, 101), _TAIL, 1 - _TAIL]
_DELAYS: Final = np.unique(np.geomspace(1, 1e9, 400).astype(np.int64)) - 1  # about 5% apart


class ScoreTail(Struct, array_like=True):
    """Some of a run's scores, rising, each with the number of samples that reached it."""

    values: list[float]
    counts: list[int]
    above: list[int] = []  # and that passed it

    @classmethod
    def of(cls, scores: Array) -> "ScoreTail":
        if not len(scores):
            return cls([], [])
        ordered = np.sort(scores)
        values = np.unique(ordered[((1 - _RANKS) * (len(ordered) - 1)).round().astype(int)])
        counts, above = (
            len(ordered) - ordered.searchsorted(values, side) for side in ("left", "right")
        )
        return cls(values.tolist(), counts.tolist(), above.tolist())

    def reached(self, thresholds: Array) -> Array:
        """Of the samples between two kept scores, half count."""
        at = np.searchsorted(self.values, thresholds)
        least, most = np.append(self.counts, 0)[at], np.append(self.counts[:1] or 0, self.above)[at]
        return np.where(np.isin(thresholds, self.values), least, (least + most) // 2)


class Climb(Struct, array_like=True):
    """The highest score that a liar had been given, by the rounds since its first lie."""

    values: list[float]
    delays: list[int]

    @classmethod
    def of(cls, delays: Array, scores: Array) -> "Climb":
        highest = np.full(len(_DELAYS), -np.inf)
        np.maximum.at(highest, np.searchsorted(_DELAYS, delays), scores)
        values, firsts = np.unique(np.maximum.accumulate(highest), return_index=True)
        scored = values > -np.inf
        return cls(values[scored].tolist(), _DELAYS[firsts[scored]].tolist())

    def delay(self, thresholds: Array) -> Array:
        return np.append(self.delays, np.nan)[np.searchsorted(self.values, thresholds)]


class Score(Struct):
    positive: ScoreTail
    negative: ScoreTail
    liars: list[Climb]


class Detection(Struct):
    confusion: dict[str, dict[str, int]] = {}  # nodes by cause, then by the worst verdict on them
    positives: int = 0
    negatives: int = 0
    true_positives: int = 0  # by the verdicts: suspect, faulty or hijacked
    false_positives: int = 0
    delays: list[int | None] = []  # for each attack, until a first healthy neighbor left it out
    standing: int = 0  # further attacks, which an earlier one's mark left out with no delay
    scores: dict[str, Score] = {}
    checksum: str | None = None  # of the grid's values, the marks and who was honest, in each round

    def score(self, name: str) -> Score:
        """With every liar of the run. One that was never scored is missed at any threshold."""
        own = self.scores.get(name) or Score(ScoreTail([], []), ScoreTail([], []), [])
        missed = [Climb([], [])] * (len(self.delays) + self.standing - len(own.liars))
        return Score(own.positive, own.negative, own.liars + missed)
