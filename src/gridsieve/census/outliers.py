"""Readings that stay far from the others' for census after census.

Whoever is that far off mends it within a few. So such a node lies, or does not follow, and
the others must not keep making room for a move that never comes.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.ranks import clip
from gridsieve.census.tally import Tally
from gridsieve.census.windows import epoch_spacing

_LEAST: Final = 0.02  # of share, outside the core ...
_SCATTERS: Final = 2.0  # ... or so many times the scatter
_PROGRESS: Final = 0.7  # a distance that shrinks to this part starts the count again
_PATIENCE: Final = 6  # censuses


@final
class Outliers:
    def __init__(self, size: i64) -> None:
        self._patience = _PATIENCE * epoch_spacing(size)
        self._since = vec[i64]([0] * size)
        self._distance = vec[float]([0.0] * size)  # then, and with its sign

    def stubborn(self, tally: Tally, node: i64, share: float) -> bool:
        """Take that node's share in a new tally."""
        distance = share - clip(share, tally.core_low, tally.core_high)
        if abs(distance) <= max(_LEAST, _SCATTERS * tally.scatter):
            distance = 0.0
        first = self._distance[node]
        if not first or distance / first < _PROGRESS:
            self._since[node], self._distance[node] = tally.epoch, distance
        return tally.epoch - self._since[node] >= self._patience
