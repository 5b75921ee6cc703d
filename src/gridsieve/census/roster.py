"""Each origin's latest readings, whichever census brought them."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.neighbor import NEVER
from gridsieve.census.reading import Reading
from gridsieve.census.windows import HEARTBEAT, MEMORY

_STRIKE: Final = 48  # rounds for which a node that signed twins is left out


def _place(readings: list[Reading], epoch: i64) -> i64:
    """How many are of that epoch or older."""
    place: i64 = len(readings)
    while place and readings[place - 1].epoch > epoch:
        place -= 1
    return place


@final
class Roster:
    def __init__(self, size: i64) -> None:
        self._readings: list[list[Reading]] = [[] for _ in range(size)]  # by origin, oldest first
        self._struck = vec[i64]([NEVER] * size)  # the last epoch for which each node signed twins
        self.gained_at: i64 = NEVER  # the last round that brought a node which was long gone
        self.changed_at: i64 = NEVER  # a survey of this epoch or a later one has seen it all
        self._epochs: list[int] = []  # of the recent censuses, in order

    def newest(self, origin: i64) -> i64:
        """The epoch of that node's latest reading."""
        readings = self._readings[origin]
        return readings[-1].epoch if readings else NEVER

    def add(self, reading: Reading, round: i64) -> None:
        readings = self._readings[reading.origin]
        if reading.epoch - self.newest(reading.origin) > 2 * HEARTBEAT:
            self.gained_at = round
        readings.insert(_place(readings, reading.epoch), reading)
        self.changed_at = max(round, self.changed_at, reading.epoch)
        if reading.epoch not in self._epochs:
            self._epochs = sorted([*self._epochs, int(reading.epoch)])

    def strike(self, origin: i64, epoch: i64, round: i64) -> None:
        """Leave out a node that shows two faces, so that all who hear of it count alike."""
        self._struck[origin] = max(epoch, self._struck[origin])
        self.changed_at = max(round, self.changed_at)

    def is_struck(self, origin: i64, epoch: i64) -> bool:
        return self._struck[origin] >= max(epoch - _STRIKE, 0)

    def at(self, epoch: i64) -> list[Reading | None]:
        """Each origin's newest reading up to that epoch, unless it has missed a heartbeat."""
        found: list[Reading | None] = [None] * len(self._readings)
        for origin, readings in enumerate(self._readings):
            place = _place(readings, epoch)
            if place:
                reading = readings[place - 1]
                if reading.epoch >= epoch - HEARTBEAT and not self.is_struck(origin, reading.epoch):
                    found[origin] = reading
        dates = {int(reading.epoch) for reading in found if reading is not None}
        for date in sorted(dates)[:-1]:
            if self._all_took_part(found, date):
                break
            found = [None if one is None or one.epoch == date else one for one in found]
        return found

    def _all_took_part(self, found: list[Reading | None], epoch: i64) -> bool:
        """Liars are a minority only of nodes that were in reach together, as in one census."""
        for reading in found:
            if reading is not None:
                readings = self._readings[reading.origin]
                place = _place(readings, epoch)
                if not place or readings[place - 1].epoch != epoch:
                    return False
        return True

    def forget(self, epoch: i64) -> None:
        """Drop what no survey from that epoch on can need."""
        for readings in self._readings:
            while len(readings) > 1 and readings[1].epoch <= epoch - HEARTBEAT:
                del readings[0]
        while len(self._epochs) > 1 and self._epochs[1] < epoch - MEMORY:
            del self._epochs[0]

    def lost_at(self, readings: list[Reading | None]) -> i64:
        """The epoch since which the same nodes have been missing; ``NEVER`` if none is."""
        last: i64 = 2 * NEVER
        for origin, reading in enumerate(readings):
            if reading is None and not self.is_struck(origin, self.newest(origin)):
                last = max(last, self.newest(origin))
        if last < NEVER:
            return NEVER
        for epoch in self._epochs:
            if epoch > last:
                return epoch
        return last
