"""Wait for observers to come to a verdict, however many chunks that takes."""

from dataclasses import dataclass

from gridsieve.judge.chunks import Chunk


@dataclass
class Wait:
    edge: int
    start: int
    wanted: int  # a mask of verdicts
    met: int | None = None  # the first round from `start` with such a verdict
    already: bool = False  # whether that verdict was held before `start`


class Watch:
    def __init__(self) -> None:
        self._open: list[Wait] = []

    def add(self, edge: int, start: int, wanted: int) -> Wait:
        """``start`` must not lie before the next chunk that is seen, its history included."""
        self._open.append(wait := Wait(edge, start, wanted))
        return wait

    def see(self, chunk: Chunk) -> None:
        for wait in self._open:
            skipped = max(wait.start - chunk.first, 0)
            found = (chunk.held[skipped:, wait.edge] & wait.wanted).nonzero()[0]
            if len(found):
                row = skipped + int(found[0])
                wait.met = chunk.first + row
                wait.already = row > 0 and bool(chunk.held[row - 1, wait.edge] & wait.wanted)
        self._open = [wait for wait in self._open if wait.met is None]
