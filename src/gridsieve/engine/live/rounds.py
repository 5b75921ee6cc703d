"""The loops that run every round: a controller's, and a bay's.

Both follow the dial and wait for nobody. A late controller skips to the round
that is due. A late bay steps through every round, because physics has no gaps.
"""

from __future__ import annotations

import math
import signal
import time
from typing import Any, Final, final

from librt.strings import read_f64_le
from mypy_extensions import i64

from gridsieve._native import heap
from gridsieve._native.udp import Port
from gridsieve.control.sample import Sample
from gridsieve.engine.live import wires
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.home import Home
from gridsieve.engine.live.panel import BEHIND, DONE, FRAMES, PAGE, Panel
from gridsieve.engine.live.wires import COMMAND_SIZE, Cable, Watch
from gridsieve.engine.node.node import Node
from gridsieve.plant.grid import Plant
from gridsieve.runfolder.spool import PlantLog

PLANT_LEAD: Final = 0.3  # a plant steps this part of a round before its controllers wake
_BACKLOG: Final = 128  # the most datagrams worth reading after a pause
_OLDEST_COMMAND: Final = 10  # rounds; by then its controller may have begun to hold
# Bound once, so that compiled callers look nothing up.
_now: Final = time.monotonic
_warm: Final = heap.warm


@final
class Lag:
    """Tells the metronome how late a member is, unless a start or a SIGSTOP made it so."""

    def __init__(self, panel: Panel, member: int) -> None:
        self._panel = panel
        self._member = member
        self._excused = True

    def note(self, rounds: i64) -> None:
        """Call this in each round, with the whole rounds by which it begins late."""
        if rounds <= 0:
            self._excused = False
        elif signal.sigtimedwait([signal.SIGCONT], 0):  # the nursery has blocked it
            self._excused = True
        elif not self._excused and float(rounds) > self._panel.get(self._member, BEHIND):
            self._panel.set(self._member, BEHIND, float(rounds))


@final
class Pacer:
    """Runs one controller."""

    def __init__(
        self, dial: Dial, page: Panel, port: Port, home: Home, phase: float, lines: int
    ) -> None:
        self._dial = dial
        self._home = home
        self._lag = Lag(page, 0)
        self._memory = page.memory
        self._receive = port.receive
        self._send = port.send
        self._phase = phase
        self._lines: i64 = lines
        self._size: i64 = wires.frame_size(lines)
        self._head = slice(0, FRAMES + 2 * self._size)
        self._command = slice(0, COMMAND_SIZE)

    def run(self, node: Node, watch: Watch, first: i64, end: i64) -> int:
        """Run the rounds from ``first`` up to ``end``. Returns how many were not skipped."""
        memory: Any = self._memory
        dial, phase = self._dial, self._phase
        dial.read()
        sample: Sample | None = None
        round = first
        count: i64 = 0
        while round < end:
            inbox = dial.wait(float(round) + phase, self._receive)
            _warm()
            skipped = max(0, i64(dial.reached - phase) - round)
            self._lag.note(skipped)
            if skipped:
                round, inbox = round + skipped, inbox[-_BACKLOG:]
                if round >= end:
                    break
            sample = self._newest(memory[self._head], round, sample)

            self._send(node.step(round, sample, inbox))
            memory[self._command] = wires.command(node.setpoint, round)
            period = dial.period
            due = dial.epoch + (float(round) + phase) * period
            late = max(0.0, _now() - due)
            node.finish(round, late * 1000.0)
            self._home.note(float(skipped) + late / period, dial.crowded)
            watch.see(round, -1 if sample is None else sample.round)
            if node.isolating:
                node.confirm(round, max(0.0, due + period - _now()))
            round += 1
            count += 1
        return count

    def _newest(self, head: bytes, round: i64, last: Sample | None) -> Sample | None:
        """The newest whole sample that is not from a later round."""
        best: i64 = -1 if last is None else last.round
        start: i64 = FRAMES + (round & 1) * self._size
        for _ in range(2):
            if best < wires.round_of(head, start) <= round:
                found = wires.sample(head, start, self._lines)
                if found is not None:
                    last, best = found, found.round
            start = 2 * FRAMES + self._size - start
        return last


@final
class Terminal:
    """A converter's end of its wires: a page of this machine, or a cable to another."""

    def __init__(self, plant: Plant, index: int, member: int) -> None:
        self.plant = plant
        self.index: i64 = index
        self.member: i64 = member  # -1: the controller is on another machine
        self.commands: list[bytes] = []  # from the cable, by rising round

    def follow(self, command: bytes, round: i64) -> bool:
        """Take up a command for the step of this round, if it was given in an earlier one."""
        age = round - wires.round_of(command, 8)
        if age <= 0:
            return False
        setpoint = read_f64_le(command, 0)
        if age <= _OLDEST_COMMAND and not math.isnan(setpoint):
            self.plant.setpoints[self.index] = setpoint
        return True


@final
class Bay:
    """Steps some islands' plants. A cable's place in the list is also the index of its address."""

    def __init__(
        self,
        dial: Dial,
        panel: Panel,
        member: int,
        port: Port,
        phase: float,
        plants: list[Plant],
        terminals: list[Terminal],
        cables: list[tuple[Cable, list[Terminal]]],
    ) -> None:
        self._dial = dial
        self._lag = Lag(panel, member)
        self._panel = panel
        self._member = member
        self._port = port
        self._phase = phase - PLANT_LEAD
        self._plants = plants
        self._terminals = terminals
        self._cables = cables
        self._places = {int(cable.number): place for place, (cable, _) in enumerate(cables)}

    def run(self, logs: list[PlantLog], first: i64, end: i64) -> int:
        """Step through the rounds from ``first`` up to ``end``, and return their number."""
        dial, panel = self._dial, self._panel
        dial.read()
        for round in range(first, end):
            due = float(round) + self._phase
            self._take_commands(dial.wait(due, self._port.receive))
            self._lag.note(i64(dial.reached - due))
            self._obey(round)
            for plant in self._plants:
                plant.step(round)
            if dial.position() < due + 2.0 or round & 15 == 0:
                self._give_samples(round)  # while catching up, a few are enough
            for number, log in enumerate(logs):
                log.write(round, self._plants[number])
            panel.set(self._member, DONE, float(round + 1))
        return end - first

    def _take_commands(self, datagrams: list[bytes]) -> None:
        for datagram in datagrams:
            place = self._places.get(wires.cable_of(datagram))
            if place is None:
                continue
            cable, terminals = self._cables[place]
            commands = cable.open(datagram, COMMAND_SIZE * len(terminals))
            if commands is not None:
                for at, terminal in enumerate(terminals):
                    terminal.commands.append(commands[at * COMMAND_SIZE : (at + 1) * COMMAND_SIZE])

    def _obey(self, round: i64) -> None:
        """A late plant finds commands from rounds that it has yet to reach. Those must wait."""
        memory = self._panel.memory
        for terminal in self._terminals:
            if terminal.member >= 0:
                start = terminal.member * PAGE
                terminal.follow(memory[start : start + COMMAND_SIZE], round)
            while terminal.commands and terminal.follow(terminal.commands[0], round):
                terminal.commands.pop(0)

    def _give_samples(self, round: i64) -> None:
        memory = self._panel.memory
        outgoing: list[tuple[int, bytes]] = []
        for place, (cable, terminals) in enumerate(self._cables):
            frames = [wires.frame(terminal.plant, terminal.index, round) for terminal in terminals]
            outgoing.append((place, cable.seal(round, b"".join(frames))))
        self._port.send(outgoing)
        for terminal in self._terminals:
            if terminal.member >= 0:
                frame = wires.frame(terminal.plant, terminal.index, round)
                start = terminal.member * PAGE + FRAMES + (round & 1) * len(frame)
                memory[start : start + len(frame)] = frame
