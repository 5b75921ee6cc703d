"""What a running judge is done with, and needs again only for the verdict.

A slow disk or a lagging clock is reported in every segment. As outlines, those reports would take
a kilobyte a segment, and each step of the judge would go through them all.
"""

from collections.abc import Mapping

from msgspec import msgpack
from msgspec.structs import replace

from gridsieve.gathering.outlines import Outlines
from gridsieve.records import packing
from gridsieve.records.observations import Behind, Observation, Overrun, Retold, SlowSync
from gridsieve.records.segment import Segment
from gridsieve.system.rounds import NEVER


class Folded:
    def __init__(self) -> None:
        self._packed: list[bytes] = []

    def __bool__(self) -> bool:
        return bool(self._packed)

    def take_from(self, outlines: Outlines, horizons: Mapping[str, int]) -> Outlines:
        """Returns the rest. A node that has a horizon keeps the syncs that reach it."""

        def is_done(seen: Observation) -> bool:
            if isinstance(seen, SlowSync):
                return seen.until < horizons.get(seen.node, NEVER)
            return isinstance(seen, Behind | Overrun | Retold)

        taken, rest = [], []
        for one in outlines.telling:
            if (done := [*filter(is_done, one.observations)]) or one.paces:
                taken.append(Segment(one.key, one.rounds, observations=done, paces=one.paces))
                left = [seen for seen in one.observations if not is_done(seen)]
                rest.append(replace(one, observations=left, paces=[]))
            else:
                rest.append(one)
        if not taken:
            return outlines
        self._packed.append(packing.squeeze(msgpack.encode(taken)))
        return Outlines.union(replace(outlines, telling=rest))

    def give_back(self, outlines: Outlines) -> Outlines:
        found = {one.key: one for one in outlines.telling}
        while self._packed:
            for one in msgpack.decode(packing.expand(self._packed.pop()), type=list[Segment]):
                if (rest := found.setdefault(one.key, one)) is not one:
                    seen, paces = one.observations + rest.observations, one.paces + rest.paces
                    found[one.key] = replace(rest, observations=seen, paces=paces)
        return Outlines.union(replace(outlines, telling=list(found.values())))
