"""Sets of rounds, at a cost that grows with their spans and not with the run's length."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator

Span = tuple[int, int]  # from the first round until before the second


class Spans:
    """It iterates over its spans in order. None of them touch."""

    def __init__(self, spans: Iterable[Span] = ()) -> None:
        self._spans: list[Span] = []
        for start, until in sorted(span for span in spans if span[0] < span[1]):
            if self._spans and start <= self._spans[-1][1]:
                self._spans[-1] = self._spans[-1][0], max(until, self._spans[-1][1])
            else:
                self._spans.append((start, until))

    def __iter__(self) -> Iterator[Span]:
        return iter(self._spans)

    def __bool__(self) -> bool:
        return bool(self._spans)

    def __contains__(self, round: int) -> bool:
        return bool(self.within(round, round + 1))

    def __or__(self, other: "Spans") -> "Spans":
        return Spans([*self, *other])

    def __and__(self, other: "Spans") -> "Spans":
        return Spans(common for span in self for common in other.within(*span))

    def __sub__(self, other: "Spans") -> "Spans":
        kept: list[Span] = []
        for start, until in self:
            edges = [start, *(edge for span in other.within(start, until) for edge in span), until]
            kept += zip(edges[::2], edges[1::2], strict=True)
        return Spans(kept)

    def count(self) -> int:
        """Of its rounds."""
        return sum(until - start for start, until in self)

    def within(self, start: int, until: int) -> "Spans":
        first = bisect_right(self._spans, start, key=lambda span: span[1])
        last = bisect_right(self._spans, until, key=lambda span: span[0])
        return Spans((max(a, start), min(b, until)) for a, b in self._spans[first:last])

    def widened(self, before: int, after: int) -> "Spans":
        return Spans((start - before, until + after) for start, until in self)
