"""The controllers' end of a plant link, which their host's monitor serves.

So a plant process exchanges one datagram a round with each host, not with each controller.
"""

from __future__ import annotations

from typing import final

from mypy_extensions import i64

from gridsieve.engine.live.processes.status import FRAMES, PAGE, StatusPages
from gridsieve.engine.live.processes.wires import COMMAND_SIZE, PlantLink


@final
class LinkEnd:
    """``slot`` is the index of the plant's address. ``sizes`` are those of the workers' frames."""

    def __init__(
        self, link: PlantLink, slot: int, phase: float, workers: list[int], sizes: list[int]
    ) -> None:
        self.link = link
        self.phase = phase
        self._slot = slot
        self._workers = workers
        self._sizes = sizes
        self._size: i64 = sum(sizes)

    def deliver(self, datagram: bytes, pages: StatusPages) -> None:
        """Put the samples that it has into the controllers' pages."""
        frames = self.link.open(datagram, self._size)
        if frames is None:
            return
        at: i64 = 0
        for place, worker in enumerate(self._workers):
            size: i64 = self._sizes[place]
            start = worker * PAGE + FRAMES + (self.link.newest & 1) * size
            pages.memory[start : start + size] = frames[at : at + size]
            at += size

    def setpoints(self, round: i64, pages: StatusPages) -> tuple[int, bytes]:
        """A datagram with those that are in the pages."""
        commands = [pages.memory[at * PAGE : at * PAGE + COMMAND_SIZE] for at in self._workers]
        return self._slot, self.link.seal(round, b"".join(commands))
