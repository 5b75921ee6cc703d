"""A plant process's rounds, by the shared clock.

A late plant steps through every round that it owes, since nobody has seen those yet.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from time import sleep
from typing import Final, final

from librt.strings import read_f64_le
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native.udp import Port
from gridsieve.control.wire.frame import WORD_BYTES
from gridsieve.engine.live.processes import wires
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.clock import PLANT_LEAD, SharedClock
from gridsieve.engine.live.processes.home import Home
from gridsieve.engine.live.processes.lockstep import FarControllers
from gridsieve.engine.live.processes.loops import NAP, Lag, Obey
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.snapshots import Snapshots
from gridsieve.engine.live.processes.spool import PlantLog, Ring
from gridsieve.engine.live.processes.status import (
    DONE,
    FRAMES,
    PAGE,
    Mirror,
    StatusPages,
)
from gridsieve.engine.live.processes.wires import COMMAND_SIZE, PlantLink
from gridsieve.engine.node.taping import PlantTape
from gridsieve.plant.grid import Plant
from gridsieve.system.rounds import TIMELY_ROUNDS

_CATCHING_UP_STRIDE: Final = 3  # rounds between samples; a plant that lags by 7 is still timely


@final
class Terminal:
    """A converter's end of its wires: a status page on this host, or a plant link to another."""

    def __init__(
        self, plant: Plant, index: int, worker: int, tape: PlantTape | None = None
    ) -> None:
        self.tape = tape or PlantTape(len(plant.setpoints))
        self.plant = plant
        self.index: i64 = index
        self.worker: i64 = worker  # -1: the controller is on another host
        self.size = wires.frame_size(plant.line_start[index + 1] - plant.line_start[index])
        self._early: list[tuple[float, float]] = []  # commands that are not yet due, in their order

    def command(self, setpoint: float, due: float, round: i64) -> None:
        """A late plant finds commands from rounds that it has yet to reach. Those must wait."""
        if not self._early and due <= float(round):
            self._follow(setpoint, due, round)
        elif not self._early or self._early[-1] != (setpoint, due):
            self._early.append((setpoint, due))

    def catch_up(self, round: i64) -> None:
        """Follow the commands that have waited for this round."""
        while self._early and self._early[0][1] <= float(round):
            setpoint, due = self._early.pop(0)
            self._follow(setpoint, due, round)

    def _follow(self, setpoint: float, due: float, round: i64) -> None:
        if float(round) < due + TIMELY_ROUNDS:
            self.tape.follow(self.index, round - i64(due), math.isnan(setpoint))
            if not math.isnan(setpoint):
                self.plant.setpoints[self.index] = setpoint


def _write_frames(words: vec[float], terminals: list[Terminal], round: i64) -> None:
    start: i64 = 0
    for terminal in terminals:
        start = wires.write_frame(words, start, terminal.plant, terminal.index, round)


@final
class PlantLoop:
    """Steps some islands' plants. A link's place in the list is also the index of its address."""

    def __init__(
        self,
        clock: SharedClock,
        pages: StatusPages,
        worker: int,
        port: Port,
        observer: Observer,
        phase: float,
        plants: list[Plant],
        terminals: list[Terminal],
        links: list[tuple[PlantLink, list[Terminal]]],
    ) -> None:
        self._clock = clock
        self._lag = Lag(pages, worker)
        self._go_home: Callable[[], None] = Home(pages, worker, None).follow
        self._pages = pages
        self._worker = worker
        self._port = port
        self._observer = observer
        self._phase = phase - PLANT_LEAD
        self._plants = plants
        self._terminals = terminals
        self._tapes = [terminal.tape for terminal in terminals if terminal.index == 0]
        self._links = links
        self._local = local = [terminal for terminal in terminals if terminal.worker >= 0]
        self._commands = Mirror(pages.memory, [(one.worker * PAGE, COMMAND_SIZE) for one in local])
        self._samples = [  # of even rounds, and of odd ones
            Mirror(
                pages.memory,
                [(one.worker * PAGE + FRAMES + odd * one.size, one.size) for one in local],
            )
            for odd in (0, 1)
        ]
        self.snapshots: list[Snapshots] = []  # where the run can go on without this process
        self.on_rig = False  # which is then the one plant
        self.barrier: Barrier | None = None  # where time waits
        self.far: FarControllers | None = None  # and does so for other hosts
        self.send: wires.Send = port.send
        self._read_at: i64 = -1 - TIMELY_ROUNDS
        self._places = {int(link.number): place for place, (link, _) in enumerate(links)}

    def links(self) -> list[PlantLink]:
        return [link for link, _ in self._links]

    def run(self, rings: list[Ring], obey: Obey, first: i64, end: i64) -> int:
        """Step through the rounds from ``first`` up to ``end``, and return their number."""
        clock, pages = self._clock, self._pages
        logs = [PlantLog(ring, self._plants[number]) for number, ring in enumerate(rings)]
        clock.read()
        obeyed: i64 = 0
        deals: i64 = 0
        for round in range(first, end):
            due = float(round) + self._phase
            clock.wait(due)
            datagrams = self._port.receive() if self._links else None
            if round >= clock.end:
                return round - first
            if self.barrier is not None:
                self.barrier.await_controllers(round)
            if self.far is not None and datagrams is not None:
                datagrams = self._await_setpoints(self.far, datagrams, round)
            if clock.orders != obeyed:
                obeyed = clock.orders
                obey(obeyed, round)
            if datagrams is not None:
                self._take_commands(datagrams, round)
            self._follow(round)
            if not self.on_rig:  # waiting for a rig is no load, and must not slow the run
                self._lag.note(i64(clock.reached - due))
                self._simulate(round, due, logs)
            else:
                self._read(round, self._step(round), logs[0])
            if self.barrier is not None:
                self.barrier.release(round)
            pages.set(self._worker, DONE, float(round + 1))
            if clock.deals != deals:
                deals = clock.deals
                self._go_home()
        return end - first

    def _await_setpoints(self, far: FarControllers, taken: list[bytes], round: i64) -> list[bytes]:
        """Returns the last datagrams. They may have come just before word that none will follow."""
        self._take_commands(taken + self._port.receive(), round)
        while far.hold_up(round):
            sleep(NAP * self._clock.period)
            self._take_commands(self._port.receive(), round)
        return self._port.receive()

    def _step(self, round: i64) -> bool:
        """False if a rig has no readings of this round."""
        for snapshots in self.snapshots:
            snapshots.before_step(round)
        is_fresh = True
        for plant in self._plants:
            is_fresh = plant.step(round)
        for snapshots in self.snapshots:
            snapshots.after_step(round)
        return is_fresh

    def _simulate(self, round: i64, due: float, logs: list[PlantLog]) -> None:
        self._step(round)
        for log in logs:
            log.write(round)
        if self._clock.position() < due + 2.0 or round % _CATCHING_UP_STRIDE == 0:
            self._give_samples(round)  # while catching up, a few are enough

    def _read(self, round: i64, fresh: bool, log: PlantLog) -> None:
        """A rig's last readings stand in the records for as long as a gap is no fault."""
        if fresh:
            self._read_at = round
            self._give_samples(round)
        if round - self._read_at <= TIMELY_ROUNDS:
            log.write(round)

    def _take_commands(self, datagrams: list[bytes], round: i64) -> None:
        for datagram in datagrams:
            place = self._places.get(wires.link_of(datagram))
            if place is None:
                continue
            link, terminals = self._links[place]
            commands = link.open(datagram, COMMAND_SIZE * len(terminals))
            if commands is not None:
                for at, terminal in enumerate(terminals):
                    start = at * COMMAND_SIZE
                    due = read_f64_le(commands, start + WORD_BYTES)
                    terminal.command(read_f64_le(commands, start), due, round)

    def _follow(self, round: i64) -> None:
        self._commands.load()
        words = self._commands.words
        for at, terminal in enumerate(self._local):
            terminal.command(words[2 * at], words[2 * at + 1], round)
        for terminal in self._terminals:
            terminal.catch_up(round)
        for tape in self._tapes:
            tape.step()

    def _give_samples(self, round: i64) -> None:
        if self._links:
            self._send_samples(round)
        samples = self._samples[round & 1]
        _write_frames(samples.words, self._local, round)
        samples.store()

    def _send_samples(self, round: i64) -> None:
        outgoing: list[tuple[int, bytes]] = []
        for place, (link, terminals) in enumerate(self._links):
            size: i64 = sum([one.size for one in terminals])
            words = vec[float]([0.0] * (size // WORD_BYTES))
            _write_frames(words, terminals, round)
            outgoing.append((place, link.seal(round, memoryview(words).tobytes())))
        try:
            self.send(outgoing, [])
        except OSError as error:
            self._observer.unsent(round, error)
