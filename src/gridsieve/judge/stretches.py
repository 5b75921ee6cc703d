"""A run's rounds, cut into stretches in which some state does not change."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.terms import NEVER, Array


class Stretches:
    def __init__(self, cuts: Array, rounds: int) -> None:
        self.rounds = rounds
        self.starts = np.union1d([0], cuts[(cuts > 0) & (cuts < rounds)])
        self.ends = np.append(self.starts[1:], rounds)

    def at(self, rounds: Array | int) -> Array:
        """The stretch of each of these rounds."""
        return np.asarray(self.starts.searchsorted(rounds, side="right") - 1)

    def during(self, start: int, last: int) -> slice:
        """The stretches that touch the rounds from ``start`` to ``last``."""
        return slice(int(self.at(max(start, 0))), int(self.at(last)) + 1)

    def spells(self, mask: Array) -> list[tuple[int, int]]:
        """The start and end of each span of rounds that the mask covers."""
        return [(int(self.starts[a]), int(self.ends[b - 1])) for a, b in windows.spans(mask)]

    def first_spell(self, mask: Array, since: int, length: int, latest: int = NEVER) -> int | None:
        """The first round up to ``latest`` in which, and in ``length`` more, the mask holds."""
        start = since
        for stretch in range(int(self.at(since)), len(mask)):
            if start > latest:
                break
            if not mask[stretch]:
                start = max(int(self.ends[stretch]), since)
            elif start + length < self.ends[stretch]:
                return start
        return None
