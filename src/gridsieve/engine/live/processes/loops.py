"""The loops that run every round: a controller's, and a plant process's.

Both follow the shared clock. A controller that time has not waited for skips to the round that is
due. A late plant steps through every round that it owes, since nobody has seen those yet.
"""

from __future__ import annotations

import math
import os
import threading
from collections.abc import Callable
from time import sleep
from typing import Final, final

from librt.strings import read_f64_le
from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native import memory, syscalls
from gridsieve._native.udp import BATCH, Port
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import WORD_BYTES, Frame
from gridsieve.engine.live.processes import wires
from gridsieve.engine.live.processes.affinity import Affinity
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.clock import CATCH_UP, PLANT_LEAD, SharedClock
from gridsieve.engine.live.processes.departures import Departures
from gridsieve.engine.live.processes.home import Home
from gridsieve.engine.live.processes.lockstep import FarControllers
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.spool import PlantLog, Ring
from gridsieve.engine.live.processes.status import (
    BEHIND,
    DONE,
    FRAMES,
    PAGE,
    PAUSED,
    SKIPPING,
    WOKE,
    Mirror,
    StatusPages,
)
from gridsieve.engine.live.processes.stopwatch import CostMeter, Stopwatch
from gridsieve.engine.live.processes.turns import Cores
from gridsieve.engine.live.processes.wires import COMMAND_SIZE, PlantLink
from gridsieve.engine.node import footprint
from gridsieve.engine.node.node import UDP_LIMIT, Node
from gridsieve.engine.node.taping import NodeTape, PlantTape
from gridsieve.engine.node.writers import Writer
from gridsieve.plant.grid import Plant
from gridsieve.records.observations import FullSocket
from gridsieve.system.rounds import TIMELY_ROUNDS

_SHORTEST_ROUND: Final = (1.0 - PLANT_LEAD) / CATCH_UP  # of a period, while time catches up
_IN_GOOD_TIME: Final = 0.1  # of a round: those that wake together take about so long
_LATE_PER_STRIDE: Final = 0.1
_BACKLOG: Final = 128  # the most datagrams worth reading after a gap that is a fault
_FLOOD: Final = 4096  # datagrams in a round; any more wait for the next
_SPARE_FRAMES: Final = 2  # for a delayed datagram, and to show that the socket is empty
_CATCHING_UP_STRIDE: Final = 3  # rounds between samples; a plant that lags by 7 is still timely
_NAP: Final = 0.1  # of a round, between two looks at a pause, a sync or a plant link
_SURVEY_ROUNDS: Final = 4096  # between two looks at which objects a round uses
_FIRST_SURVEY: Final = 64  # by then most lists and vectors have their size
_take_sigcont: Final = syscalls.take_sigcont

Obey = Callable[[int, int], object]


def stride_for(late_rounds: float) -> i64:
    """The later a controller gets its core, the more it leaves of it to those that still wait."""
    return 1 + i64(max(0.0, late_rounds - _IN_GOOD_TIME) / _LATE_PER_STRIDE)


@final
class Lag:
    """Tells the monitor how late a worker is, unless a start or a SIGSTOP made it so."""

    def __init__(self, pages: StatusPages, worker: int) -> None:
        self._pages = pages
        self._worker = worker
        self._excused = True

    def note(self, rounds: i64) -> None:
        """Call this in each round, with the whole rounds by which it begins late."""
        if rounds <= 0:
            self._excused = False
        elif _take_sigcont():  # the fork server has blocked it
            self._excused = True
        elif not self._excused and float(rounds) > self._pages.get(self._worker, BEHIND):
            self._pages.set(self._worker, BEHIND, float(rounds))


@final
class ControllerLoop:
    """``obey`` gets the size of the file of orders whenever that has grown, and the round.

    ``dropped`` counts the datagrams that its socket has had no room for.
    ``cores`` is given in strict time.
    """

    def __init__(
        self,
        clock: SharedClock,
        page: StatusPages,
        port: Port,
        observer: Observer,
        name: str,
        core: int | None,
        phase: float,
        lines: int,
        dropped: Callable[[], int],
        cores: Cores | None = None,
    ) -> None:
        self._clock = clock
        self._dropped = dropped
        self._affinity = Affinity(core, cores)
        self._page = page
        self._lag = Lag(page, 0)
        self._go_home: Callable[[], None] = Home(page, 0, core).follow
        self.stopwatch = Stopwatch(page)
        self.meter: CostMeter | None = None
        self._observer = observer
        self._name = name
        self._port = port
        self._land = port.land
        self.send: wires.Send = port.send
        self.departures: Departures | None = None  # if it has neighbors on other hosts
        self.tape = NodeTape.unused()
        self._phase = phase
        self._survey_at: i64 = _FIRST_SURVEY + os.getpid() % _FIRST_SURVEY
        self._lines: i64 = lines
        self._spares = [Frame() for _ in range(_SPARE_FRAMES)]
        self._landing: list[Frame] = []  # where a batch of datagrams lands
        self._buffers: list[memoryview] = []  # of those frames
        self._oversized = Frame(UDP_LIMIT)  # for a datagram that did not fit its own
        self._taken: list[bytes] = []  # for a round that was over, or was skipped after all
        self._words: i64 = wires.frame_size(lines) // WORD_BYTES  # of a sample
        self._samples = Mirror(page.memory, [(FRAMES, 2 * wires.frame_size(lines))])
        self._command = Mirror(page.memory, [(0, COMMAND_SIZE)])
        self._woke = Mirror(page.memory, [(WORD_BYTES * WOKE, WORD_BYTES)])

    def run(self, node: Node, writer: Writer, obey: Obey, first: i64, end: i64) -> int:
        """Run the rounds from ``first`` up to ``end``. Returns how many were not skipped."""
        frames = [frame.buffer for frame in node.frames]
        # A round reads all its datagrams before it writes any, so one memory serves for both.
        self._landing = (node.frames + self._spares)[:BATCH]
        self._buffers = [frame.buffer for frame in self._landing]
        clock, phase = self._clock, self._phase
        clock.read()
        sample: Sample | None = None
        walk: footprint.Walk | None = None
        round = first
        count: i64 = 0
        obeyed: i64 = 0
        deals: i64 = 0
        self.stopwatch.post_cpu()
        unthreaded = threading.active_count() == 1
        drops = self._dropped()
        takes_turns = False
        while round < end:
            clock.alone = unthreaded and node.is_idle()
            if takes_turns:
                clock.take_turns(float(round) + phase)
                takes_turns = False
            clock.wait(float(round) + phase)
            if round >= clock.end:
                break
            woke = clock.woke
            self._woke.set(woke)
            skipped = max(0, i64(clock.reached - phase) - round)
            if skipped:  # first, so that it sees a pause or the fork server sees this
                self._page.set(0, SKIPPING, float(round + 1))
            elif node.is_isolating() and writer.ended_at < clock.began(float(round) + phase):
                node.confirm(round - 1, 0.0)  # that round outlasted the wait, and the sync
            woken = skipped > 0 or count == 0
            if woken and round + skipped < clock.end and self._page.get(0, PAUSED):
                sleep(_NAP * clock.period)  # somebody else has woken it
                continue
            inbox: list[bytes] | None = None
            if skipped > TIMELY_ROUNDS or self._taken or not node.is_plain():
                inbox = self._take_all()  # first, so that none is from after the round
            if inbox is not None:
                skipped = max(0, i64(clock.position() - phase) - round)
            began = clock.began(float(round + skipped) + phase)
            waited = (clock.woke - began) / clock.period  # for a core, in rounds
            stride = i64(1) if clock.waits else stride_for(float(skipped) + waited)
            if skipped and (drops < 0 or self._dropped() != drops):  # under 0: not known
                drops, until = self._dropped(), round + skipped + 1
                self._observer.tell(FullSocket(round, until, self._name))
            round += skipped
            if round >= end or round >= clock.end:
                break
            if clock.orders != obeyed:
                obeyed = clock.orders
                obey(obeyed, round)
                if inbox is None:  # it may have been hijacked
                    continue
            sample = self._newest(round, sample, not node.keeps_samples())
            untimely = sample is None or round - sample.round > TIMELY_ROUNDS
            if untimely and clock.position() - phase >= float(round + 1):
                self._taken = inbox or []  # the round is over, and its sample may be overwritten
                continue
            is_timed = clock.waits or self.stopwatch.sleeper is not None
            if is_timed:
                self.stopwatch.start()
            self.tape.begin(round, i64(-1) if sample is None else sample.round, stride)
            node.set_stride(stride)
            node.begin(round, sample)
            meter = None if clock.waits else self.meter
            if meter is not None:
                meter.begin_inbox()
            if inbox is not None:
                self._hand_over(node, inbox[-_BACKLOG:] if skipped > TIMELY_ROUNDS else inbox)
            else:
                self._hand_over_in_place(node, round)
            if meter is not None:
                meter.end_inbox()
            self.tape.flush()
            node.end(round)
            self._send(node, round, frames)
            period, now = clock.period, clock.now()
            if is_timed:
                self.stopwatch.stop(now - woke, period)
            if meter is not None:
                meter.end_round(round, node.judged())
            wires.command(self._command.words, node.setpoint, round)
            self._command.store()
            behind_s = max(0.0, now - began)
            due = clock.epoch + (float(round) + phase) * period
            if self.departures is not None:
                self.departures.note(round, node)
            node.finish(round, max(0.0, now - due) * 1000.0)
            self.tape.end()
            lateness = float(skipped) + behind_s / period
            if clock.waits:
                self._affinity.stay()
            else:
                takes_turns = self._affinity.end_turn(now, period, lateness, round < clock.roaming)
                self._lag.note(i64(0) if self._affinity.is_full else skipped + i64(waited))
            if node.is_isolating():
                over = max(due + period, began + _SHORTEST_ROUND * period)
                self._await_sync(node, writer, round, over)
            self._woke.set(0.0)
            round += 1
            count += 1
            if count >= self._survey_at and (clock.waits or stride_for(lateness) == 1):
                walk = walk or footprint.Walk([self, node, frames])
                if walk.step():
                    memory.expect(walk.lines)
                    walk, self._survey_at = None, count + _SURVEY_ROUNDS
            if clock.deals != deals:
                deals = clock.deals
                self._go_home()
        clock.alone = False
        return count

    def _await_sync(self, node: Node, writer: Writer, round: i64, over: float) -> None:
        """The round surely lasts until ``over``, and longer if time is held up."""
        clock = self._clock
        while node.is_isolating() and node.confirm(round, over):
            pass  # an isolation may have waited behind that write
        while clock.waits and node.is_isolating():
            has_ended = writer.ended_at < math.inf  # first, so that it did within the round
            if clock.position() >= float(round + 1) + self._phase:
                return
            if not (has_ended and node.confirm(round, 0.0)):
                sleep(_NAP * clock.period)

    def _send(self, node: Node, round: i64, frames: list[memoryview]) -> None:
        try:
            self.send(self.tape.stamp(node.datagrams, node.frames, node.is_tampering()), frames)
        except OSError as error:
            self._observer.unsent(round, error)
        self.tape.unstamp(node.frames)

    def _hand_over(self, node: Node, inbox: list[bytes]) -> None:
        frame = self._oversized
        for datagram in inbox:
            frame.load(datagram)
            if self.tape.hear(frame):
                node.receive(frame)

    def _hand_over_in_place(self, node: Node, round: i64) -> None:
        """What is read after the round is over waits, or a verdict could predate its lie."""
        clock, frames = self._clock, self._landing
        over = float(round + 1) + self._phase
        over_at = clock.epoch + over * clock.period
        for _batch in range(_FLOOD // i64(len(frames))):
            count: i64 = self._land(self._buffers)
            if count and clock.now() >= over_at and clock.position() >= over:
                self._taken = [self._landed(at).dump() for at in range(count)]
                break
            for at in range(count):
                frame = self._landed(at)
                if self.tape.hear(frame):
                    node.receive(frame)
            if count < len(frames):
                break

    def _landed(self, at: i64) -> Frame:
        frame = self._landing[at]
        if not frame.size():
            frame = self._oversized
            frame.load(self._port.spilled(at))
        return frame

    def _take_all(self) -> list[bytes]:
        inbox, self._taken = self._taken + self._port.receive(), []
        return inbox

    def _newest(self, round: i64, last: Sample | None, reuse: bool) -> Sample | None:
        """The newest whole sample that is not from a later round."""
        self._samples.load()
        samples, start = self._samples.words, (round & 1) * self._words
        for _frame in range(i64(2)):
            date = i64(samples[start]) - 1
            if 0 <= date <= round and (last is None or last.round < date):
                found = wires.sample(samples, start, self._lines, last if reuse else None)
                last = last if found is None else found
            start = self._words - start
        return last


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
                self._read(round, self._plants[0].step(round), logs[0])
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
            sleep(_NAP * self._clock.period)
            self._take_commands(self._port.receive(), round)
        return self._port.receive()

    def _simulate(self, round: i64, due: float, logs: list[PlantLog]) -> None:
        for plant in self._plants:
            plant.step(round)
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
