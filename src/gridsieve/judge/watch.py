"""Wait for observers to come to a verdict, however many chunks that takes."""

from dataclasses import dataclass

import numpy as np

from gridsieve.judge.chunks import Chunk


@dataclass
class Wait:
    edge: int
    start: int
    wanted: int  # a mask of verdicts
    due: int  # a verdict from before `start` counts only if it lasts until this round
    met: int | None = None  # the first round from `start` with such a verdict
    already: bool = False  # whether that verdict was held before `start`


class Watch:
    def __init__(self) -> None:
        self._open: list[Wait] = []

    def add(self, edge: int, start: int, wanted: int, within: int = 0) -> Wait:
        """``start`` must not lie before the next chunk that is seen, its history included."""
        self._open.append(wait := Wait(edge, start, wanted, start + within))
        return wait

    def see(self, chunk: Chunk) -> None:
        self._open = [
            wait for wait in self._open if wait.start >= chunk.stop or not _settled(wait, chunk)
        ]


def _settled(wait: Wait, chunk: Chunk) -> bool:
    held = chunk.held[:, wait.edge] & wait.wanted != 0
    row = max(wait.start - chunk.first, 0)
    if row and held[row - 1] and held[row]:
        wait.met, wait.already = wait.start, True
    if wait.already:
        lapses = np.flatnonzero(~held[row : wait.due - chunk.first + 1])
        if not len(lapses):
            return wait.due < chunk.stop
        row += int(lapses[0])
        wait.met, wait.already = None, False
    if held[row:].any():
        wait.met = chunk.first + row + int(held[row:].argmax())
    return wait.met is not None
