"""A machine's end of its cables to the plants on other machines.

It puts the samples that arrive into its controllers' pages, and sends on the setpoints that it
finds there. So a bay exchanges one datagram a round with each machine, not with each controller.
"""

from __future__ import annotations

import math
from typing import Final, final

from mypy_extensions import i64

from gridsieve._native.udp import Port
from gridsieve.engine.live import wires
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.panel import DONE, FRAMES, PAGE, Panel
from gridsieve.engine.live.wires import COMMAND_SIZE, Cable, Watch

TICKS: Final = 10  # in a round; a sample waits up to one of them
_COLLECT: Final = 0.45  # this part of a round after its controllers wake, their setpoints leave


@final
class Drop:
    """A cable, and the member number and frame size of each controller at its end."""

    def __init__(
        self, cable: Cable, watch: Watch, phase: float, members: list[int], sizes: list[int]
    ) -> None:
        self.cable = cable
        self.watch = watch
        self.tick: i64 = math.floor((phase + _COLLECT) * TICKS + 0.5) % TICKS
        self.members = members
        self.sizes = sizes
        self.size: i64 = sum(sizes)


@final
class Relay:
    """A drop's place in the list is also the index of its bay's address."""

    def __init__(
        self, dial: Dial, panel: Panel, member: int, port: Port, drops: list[Drop]
    ) -> None:
        self._dial = dial
        self._panel = panel
        self._member = member
        self._port = port
        self._drops = drops
        self._by_number = {int(drop.cable.number): drop for drop in drops}

    def run(self, first: i64, end: i64) -> int:
        """Serve the rounds from ``first`` up to ``end``. Returns how many were not skipped."""
        dial, panel, member = self._dial, self._panel, self._member
        round = first
        count: i64 = 0
        while round < end:
            for tick in range(TICKS):
                self._deliver(self._port.receive(dial.due(float(round) + tick / TICKS)))
                self._collect(round, tick)
            count += 1
            round = min(max(round + 1, math.floor(dial.position())), end)
            panel.set(member, DONE, float(round))
        panel.set(member, DONE, float(end))
        return count

    def _deliver(self, datagrams: list[bytes]) -> None:
        memory = self._panel.memory
        for datagram in datagrams:
            drop = self._by_number.get(wires.cable_of(datagram))
            frames = None if drop is None else drop.cable.open(datagram, drop.size)
            if drop is None or frames is None:
                continue
            at: i64 = 0
            for place, member in enumerate(drop.members):
                size: i64 = drop.sizes[place]
                start = member * PAGE + FRAMES + (drop.cable.newest & 1) * size
                memory[start : start + size] = frames[at : at + size]
                at += size

    def _collect(self, round: i64, tick: i64) -> None:
        memory = self._panel.memory
        for place, drop in enumerate(self._drops):
            if drop.tick == tick:
                commands = [memory[at * PAGE : at * PAGE + COMMAND_SIZE] for at in drop.members]
                self._port.send([(place, drop.cable.seal(round, b"".join(commands)))])
                drop.watch.see(round, drop.cable.sound())
