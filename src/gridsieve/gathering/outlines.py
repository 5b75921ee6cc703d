"""Which segments there are, and what they say beside their rows.

Most segments say only how far their stream had got, which the next one says too. Leaving those out
makes this grow with what happens in a run, and not with its length.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from gridsieve.records.info import PublicKeys
from gridsieve.records.log import Index, LogEntry
from gridsieve.records.segment import (
    KeySpan,
    Segment,
    SegmentKey,
    Start,
    from_spans,
    joined,
    to_spans,
)
from gridsieve.records.superseded import superseded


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

    @property
    def start(self) -> Start | None:
        """Any one. All have the same engine and mark."""
        return next((one.start for one in self.telling if one.start and not one.key.seat), None)

    @property
    def files(self) -> dict[str, bytes]:
        return next((one.start.files for one in self.telling if one.start and one.start.files), {})

    def keys(self) -> PublicKeys:
        keys = PublicKeys()
        for start in (one.start for one in self.telling if one.start):
            keys.fill(start.keys)
        return keys

    @property
    def firsts(self) -> set[SegmentKey]:
        """Those whose segment before is not here."""
        return _firsts(self.spans)


def _firsts(spans: list[KeySpan]) -> set[SegmentKey]:
    return {SegmentKey(*span[:3]) for span in spans}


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
        kept.append(one)
    return kept


def _adds_nothing(one: Segment, later: Segment) -> bool:
    """An older log dates a failure by the segment before it."""
    return (
        one == Segment(one.key, one.rounds, cpu_seconds=one.cpu_seconds)
        and one.rounds <= later.rounds
        and one.cpu_seconds <= later.cpu_seconds
        and not later.failures
    )
