"""Which segments there are, and what they say beside their rows.

Most segments say only how far their host had got, which the next one says too. Leaving those out
makes this grow with what happens in a run, and not with its length.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator
from copy import copy

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.records.log import Index, LogEntry
from gridsieve.records.segment import KeySpan, Segment, SegmentKey, Start, from_spans, to_spans
from gridsieve.records.superseded import superseded

# Each segment has the newest of these.
_REPEATED = ("rounds", "written", "heard", "cpu_seconds", "snapshot_rounds", "backed_up")


class Outlines(Struct, frozen=True):
    run: str = ""
    spans: list[KeySpan] = []  # of all segments
    telling: list[Segment] = []  # by key, and without bulk; each span's first and last among them

    @classmethod
    def of(cls, entries: Iterable[LogEntry], see: Callable[[Segment], object] = id) -> "Outlines":
        """Only ``see`` learns of each outline, and of the checkpoints."""

        def outline(key: SegmentKey) -> Segment:
            see(one := found[key].outline())
            one.checkpoints = []
            return one

        found = {entry.head.key: entry for entry in entries}
        run = next((entry.head.run.hex() for entry in found.values()), "")
        spans = to_spans(found)
        return cls(run, spans, _telling(spans, map(outline, sorted(found))))

    @classmethod
    def of_all(cls, index: Index) -> "Outlines":
        """These cannot be united with others, as a segment may carry what earlier ones saw."""
        spans = index.spans()
        outlines = (replace(index[key].outline(), checkpoints=[]) for key in from_spans(spans))
        return cls(index.run.hex(), spans, _telling(spans, _carried(_firsts(spans), outlines)))

    @classmethod
    def union(cls, *parts: "Outlines") -> "Outlines":
        spans = joined(span for part in parts for span in part.spans)
        found = {one.key: one for part in reversed(parts) for one in part.telling}
        run = next((part.run for part in parts if part.run), "")
        return cls(run, spans, _telling(spans, (found[key] for key in sorted(found))))

    def within(self, spans: list[KeySpan]) -> "Outlines":
        """These of its spans, with all by which they have grown."""
        own = [span for span in self.spans if lacking([span], spans) != [span]]
        bounds = [(SegmentKey(*span[:3]), SegmentKey(*span[:2], sum(span[2:]))) for span in own]
        telling = [one for a, b in bounds for one in self.telling if a <= one.key < b]
        return Outlines(self.run, own, telling)

    def with_fleet(self, of: Start) -> "Outlines":
        """Each start gets, from this one, the parts that grow with the fleet."""
        telling = [
            replace(one, start=replace(one.start, hosts=of.hosts, cells=of.cells, mark=of.mark))
            if one.start
            else one
            for one in self.telling
        ]
        return replace(self, telling=telling)

    @property
    def firsts(self) -> set[SegmentKey]:
        """Those whose segment before is not here."""
        return _firsts(self.spans)


def lacking(wanted: Iterable[KeySpan], held: Iterable[KeySpan]) -> list[KeySpan]:
    """What is wanted, and not held."""
    found: list[KeySpan] = []
    held = sorted(held)
    for host, incarnation, first, count in wanted:
        end = first + count
        for _, _, start, length in (one for one in held if one[:2] == (host, incarnation)):
            found.append((host, incarnation, first, min(start, end) - first))
            first = max(first, start + length)
        found.append((host, incarnation, first, end - first))
    return [span for span in found if span[3] > 0]


def _firsts(spans: list[KeySpan]) -> set[SegmentKey]:
    return {SegmentKey(*span[:3]) for span in spans}


def joined(spans: Iterable[KeySpan]) -> list[KeySpan]:
    found: list[KeySpan] = []
    for host, incarnation, first, count in sorted(spans):
        end = first + count
        if found and found[-1][:2] == (host, incarnation) and first <= sum(found[-1][2:]):
            _, _, first, before = found.pop()
            end = max(end, first + before)
        found.append((host, incarnation, first, end - first))
    return found


def _telling(spans: list[KeySpan], outlines: Iterable[Segment]) -> list[Segment]:
    firsts = _firsts(spans)
    kept = _without_repeats(firsts, outlines)
    starts = [at for at, one in enumerate(kept) if at and one.key in firsts]
    by_span = (kept[start:end] for start, end in itertools.pairwise([0, *starts, len(kept)]))
    return _without_repeats(firsts, (one for own in by_span for one in _without_superseded(own)))


def _carried(firsts: set[SegmentKey], outlines: Iterable[Segment]) -> Iterator[Segment]:
    """Within a span, each but the first hands its observations and paces on to the next."""
    held: Segment | None = None
    for one in outlines:
        if held is not None:
            if firsts.isdisjoint((held.key, one.key)):
                held.observations += one.observations
                held.paces += one.paces
                one.observations, held.observations = held.observations, []
                one.paces, held.paces = held.paces, []
            yield held
        held = one
    yield from filter(None, [held])


def _without_superseded(span: list[Segment]) -> Iterator[Segment]:
    gone = superseded(seen for one in span for seen in one.observations)
    places = itertools.count()
    for one in span:
        left = [seen for seen in one.observations if next(places) not in gone]
        yield replace(one, observations=left) if len(left) < len(one.observations) else one


def _without_repeats(firsts: set[SegmentKey], outlines: Iterable[Segment]) -> list[Segment]:
    kept: list[Segment] = []
    for one in outlines:
        if kept and firsts.isdisjoint((kept[-1].key, one.key)) and _adds_nothing(kept[-1], one):
            kept.pop()
        if kept and kept[-1].written and one.written and one.key not in firsts:
            kept[-1] = copy(kept[-1])
            kept[-1].written = b""  # 8 bytes for each store, of which only the newest count
        kept.append(one)
    return kept


def _adds_nothing(one: Segment, later: Segment) -> bool:
    """An older log dates a failure by the segment before it."""
    if one.observations:
        return False
    newest = {name: getattr(one, name) for name in _REPEATED}
    return (
        one == Segment(one.key, **newest)
        and all(getattr(later, name) or not value for name, value in newest.items())
        and one.rounds <= later.rounds
        and one.cpu_seconds <= later.cpu_seconds
        and not later.failures
    )
