"""The census calendar, and this node's own sensors averaged for each of its epochs."""

from math import inf
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.reading import Reading
from gridsieve.census.sample import Sample
from gridsieve.census.site import Grid

WIDTH: Final = 8  # rounds averaged, up to and including the epoch
HEARTBEAT: Final = 96  # rounds between censuses of an island at rest
MEMORY: Final = 150  # rounds for which a census can still be joined


def epoch_spacing(size: i64) -> i64:
    """Rounds between censuses of a disturbed island: up to three signatures to check in each."""
    for spacing in (12, 16, 24, 32):
        if size <= 3 * spacing:
            return spacing
    return 48


@final
class Window:
    """Running means, and the extremes of the share."""

    def __init__(self, epoch: i64, lines: i64) -> None:
        self.epoch = epoch
        self.count: i64 = 0
        self.voltage = 0.0
        self.share = 0.0
        self.low_share = inf
        self.high_share = -inf
        self.reference = 0.0
        self.lines = vec[float]([0.0] * lines)
        self.pinned = False
        self.reading: Reading | None = None  # once signed, so that it is never signed twice

    def add(self, sample: Sample, pinned: bool) -> None:
        self.count += 1
        weight = 1.0 / float(self.count)
        self.voltage += weight * (sample.voltage - self.voltage)
        self.share += weight * (sample.share - self.share)
        self.low_share = min(self.low_share, sample.share)
        self.high_share = max(self.high_share, sample.share)
        self.reference += weight * (sample.reference - self.reference)
        for i in range(len(self.lines)):
            self.lines[i] += weight * (sample.lines[i] - self.lines[i])
        self.pinned = pinned


@final
class Windows:
    def __init__(self, grid: Grid) -> None:
        self.spacing = epoch_spacing(grid.size)
        self.phase = grid.phase
        self.recent: list[Window] = []

    def latest_epoch(self, round: i64) -> i64:
        return round - (round + self.phase) % self.spacing

    def is_heartbeat(self, epoch: i64) -> bool:
        return (epoch + self.phase) % HEARTBEAT == 0

    def add(self, sample: Sample, pinned: bool) -> None:
        epoch = self.latest_epoch(sample.round + self.spacing - 1)
        if epoch - sample.round >= WIDTH:
            return
        if not self.recent or self.recent[-1].epoch < epoch:
            self.recent = [window for window in self.recent if window.epoch >= epoch - MEMORY]
            self.recent.append(Window(epoch, len(sample.lines)))
        if self.recent[-1].reading is None:
            self.recent[-1].add(sample, pinned)

    def find(self, epoch: i64) -> Window | None:
        for window in self.recent:
            if window.epoch == epoch:
                return window
        return None
