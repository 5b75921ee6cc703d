"""The marks and first lies of a growing log, kept as each segment is read.

An island's outcome has them all, and the verdict must not wait for another reading of the log.
"""

from collections.abc import Iterable, Mapping

from msgspec import msgpack

from gridsieve.gathering.course import Course
from gridsieve.gathering.island import IslandRecords, RecordPass
from gridsieve.records import log, packing
from gridsieve.records.parcel import Parcel
from gridsieve.records.segment import SegmentKey

_Noted = list[tuple[SegmentKey, list[tuple[int, bytes]]]]  # lines of JSON, each after its island


class Marks:
    def __init__(self, entries: Iterable[log.LogEntry]) -> None:
        self._packed: list[bytes] = []
        self.add(entries)

    def add(self, entries: Iterable[log.LogEntry]) -> None:
        """A segment may come more than once."""
        noted = ((entry.head.key, log.marks(entry.frame())) for entry in entries)
        if found := [(key, own) for key, own in noted if own]:
            self._packed.append(packing.squeeze(msgpack.encode(found)))

    def records(
        self, course: Course, stores: Mapping[int, dict[str, bytes]]
    ) -> dict[int, IslandRecords]:
        """Of the islands that have these stores."""
        passes = {number: RecordPass(number, course, None) for number in stores}
        unpacked = (msgpack.decode(packing.expand(one), type=_Noted) for one in self._packed)
        for key, own in dict(pair for found in unpacked for pair in found).items():
            for number, lines in own:
                if number in passes:
                    passes[number].add(key, Parcel(lines=[lines]))
        for number, one in passes.items():
            one.close([])
            one.records.stores = stores[number]
        return {number: one.records for number, one in passes.items()}
