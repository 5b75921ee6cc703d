"""Wait for observers to come to a verdict, however many chunks that takes."""

from dataclasses import dataclass

from gridsieve.judge.chunks import Chunk


@dataclass
class Wait:
    edge: int
    start: int
    wanted: int  # a mask of verdicts
    deadline: int
    met: int | None = None  # the first round from `start` with such a verdict
    already: bool = False  # whether that verdict was held before `start`
    doubtful: bool = False  # whether records were missing at the deadline


class Watch:
    def __init__(self) -> None:
        self._open: list[Wait] = []

    def add(self, edge: int, start: int, wanted: int, deadline: int) -> Wait:
        """``start`` must not lie before the next chunk that is seen, its history included."""
        self._open.append(wait := Wait(edge, start, wanted, deadline))
        return wait

    def see(self, chunk: Chunk) -> None:
        observers = chunk.setting.graph.observer
        for wait in self._open:
            if chunk.first <= wait.deadline < chunk.stop:
                row = wait.deadline - chunk.first
                if wait.deadline >= chunk.start:
                    absent = not chunk.present[row, observers[wait.edge]]
                    wait.doubtful = bool(chunk.disturbed[row]) or absent
            skipped = max(wait.start - chunk.first, 0)
            found = (chunk.held[skipped:, wait.edge] & wait.wanted).nonzero()[0]
            if len(found):
                row = skipped + int(found[0])
                wait.met = chunk.first + row
                wait.already = row > 0 and bool(chunk.held[row - 1, wait.edge] & wait.wanted)
        self._open = [wait for wait in self._open if wait.met is None]
