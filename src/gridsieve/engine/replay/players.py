"""A controller and a plant that follow their streams of the tape.

Each plays one item at a time, and says beforehand whose rounds that rests on. What it has given
stays where the others can take it.
"""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator

import numpy as np

from gridsieve.commission import keying
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import Frame
from gridsieve.engine.node.kept_plant import KeptPlant, LeftOff
from gridsieve.engine.node.memory import Memory
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import ReplayWriter
from gridsieve.engine.replay.stage import Stage
from gridsieve.engine.replay.trace import Trace
from gridsieve.engine.virtual.world import Station
from gridsieve.firmware import program
from gridsieve.records import opcodes, store, tape
from gridsieve.records.raw import ROW_SIZE, Notes, first_round, plant_row
from gridsieve.records.segment import PLANT, Rows
from gridsieve.runfolder.tapes import Start
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_PIECE_ROWS = 64
Date = tuple[int, int]  # of a write: its round, and the store's count


class Player(ABC):
    def __init__(self, island: Stage, place: int) -> None:
        self.place = place
        self.rows: list[Rows] = []  # that have yet to be logged
        self._island = island
        self._items = island.survey.items(island.tape, place)
        self._following = next(self._items, None)
        self._advance()

    def _advance(self) -> None:
        self._next, self._following = self._following, next(self._items, None)
        self.due = NEVER  # it has played all of its rounds before this one
        if self._next is not None:
            start, item = self._next
            is_round = isinstance(item, tape.Round | tape.PlantRound | tape.Boot)
            self.due = max(start.first_round, getattr(item, "round", 0) if is_round else 0)

    def needs(self) -> Iterator[Player]:
        """Those that have yet to play a round on which its next item rests."""
        if self._next is not None:
            yield from (one for one, round in self._reads(self._next[1]) if one.due <= round)

    def play(self) -> None:
        assert self._next is not None
        self._play(*self._next)
        self._advance()

    def _late_ms(self, start: Start, round: int) -> float | None:
        """None if it is to have no row: a kill or the end of a log came before the live run's."""
        if round >= self._island.end:
            return None
        late_ms = self._island.attendance.late_ms(round, self.place)
        is_cut_short = self._is_last() or round >= start.logged
        return None if math.isnan(late_ms) and is_cut_short else late_ms

    def _is_last(self) -> bool:
        """Whether its life ends with the next item, perhaps in the middle of it."""
        return self._following is None or isinstance(self._following[1], tape.Boot)

    @abstractmethod
    def forget(self, round: int) -> None:
        """What it gave in this round."""

    @abstractmethod
    def _reads(self, item: tape.Item) -> list[tuple[Player, int]]: ...

    @abstractmethod
    def _play(self, start: Start, item: tape.Item) -> None: ...


class PlantPlayer(Player):
    kept: KeptPlant  # from its first item on

    def __init__(self, island: Stage) -> None:
        super().__init__(island, PLANT)
        self.nodes: list[NodePlayer] = []
        self.samples: dict[int, list[Sample]] = {}  # by round and node
        self.has_begun = False
        self._boots = [one for one in island.survey.plant_boots if one.last_row is not None]
        self._inputs: dict[int, bytes] = {}  # by round: what those go on from
        self._checkpoints: dict[int, bytes | None] = {}

    def forget(self, round: int) -> None:
        self.samples.pop(round, None)

    def _reads(self, item: tape.Item) -> list[tuple[Player, int]]:
        return [*self._commands(item)] if isinstance(item, tape.PlantRound) else []

    def _commands(self, item: tape.PlantRound) -> Iterator[tuple[NodePlayer, int]]:
        for node, age in zip(self.nodes, item.ages, strict=True):
            if age != opcodes.NO_COMMAND:
                yield node, item.round - age - 1

    def _play(self, start: Start, item: tape.Item) -> None:
        self._island.enter_plant(self.due, not isinstance(item, tape.PlantRound))
        match item:
            case tape.PlantBoot():
                self._boot(item)
            case tape.Order():
                self.kept.apply(item.number, item.rank, item.event)
            case tape.PlantRound():
                self._step(start, item)

    def _boot(self, boot: tape.PlantBoot) -> None:
        """It is restored as the live one was, but from what this code has made of the past."""
        checkpoint = None if boot.snapshot is None else self._checkpoints.get(boot.snapshot)
        inputs = [inputs for round, inputs in self._inputs.items() if _repeats(boot, round)]
        left_off = None if boot.last_row is None else LeftOff(checkpoint, inputs)
        self.kept, self.has_begun = KeptPlant(self._island.part, left_off), True

    def _step(self, start: Start, item: tape.PlantRound) -> None:
        round, kept, plant = item.round, self.kept, self.kept.plant
        kept.catch_up()
        for node, commanded in self._commands(item):
            if not math.isnan(setpoint := node.setpoints.get(commanded, math.nan)):
                plant.setpoints[node.place] = setpoint
        inputs = kept.inputs(round)
        plant.step(round)
        self.samples[round] = [plant.sample(node.place) for node in self.nodes]
        row = plant_row(round, plant)
        if self._late_ms(start, round) is not None:
            _extend(self.rows, Rows(0, PLANT, round, row), len(row))
        if any(_repeats(boot, round) for boot in self._boots):
            self._inputs[round] = inputs
        if any(boot.snapshot == round for boot in self._boots):
            self._checkpoints[round] = kept.checkpoint(round)


def _repeats(boot: tape.PlantBoot, round: int) -> bool:
    """Whether a plant that goes on runs this round again."""
    return (-1 if boot.snapshot is None else boot.snapshot) < round <= (boot.last_row or 0)


def _extend(pieces: list[Rows], new: Rows, row_bytes: int) -> None:
    """A piece takes at most so many rows, since each copies those before it."""
    last = pieces[-1] if pieces else new
    count = len(last.data) // row_bytes
    if count < _PIECE_ROWS and last.first_round + count == new.first_round:
        last.data += new.data
    else:
        pieces.append(new)


class NodePlayer(Player):
    _node: Node  # these two from its first item on
    _writer: ReplayWriter

    def __init__(
        self, island: Stage, plant: PlantPlayer, station: Station, note: Callable[[bytes], object]
    ) -> None:
        super().__init__(island, station.kit.place)
        self.station, self._plant = station, plant
        self.links: list[tuple[NodePlayer, int]] = []  # by slot: the neighbor, and its slot
        self.sent: dict[int, list[list[bytes]]] = {}  # by round, slot and place
        self.setpoints: dict[int, float] = {}  # by round
        # From changed code, beyond the tape's names: each with its round and slot.
        self.unfated: list[tuple[int, int, bytes]] = []
        self._named: dict[int, int] = {}  # by slot: the last round in which the tape named one
        self.trace: Trace | None = None
        self.is_debugged = False
        self._note, self._notes = note, Notes(self._write_note)
        self._frame, self._is_dead = Frame(), False
        self._sample: Sample | None = None
        self._memory = Memory({})
        self._written: Date = (-1, 0)  # the store's last write
        self._before_write = b""  # the store without that

    def forget(self, round: int) -> None:
        self.sent.pop(round, None)
        self.setpoints.pop(round, None)

    def _reads(self, item: tape.Item) -> list[tuple[Player, int]]:
        if not isinstance(item, tape.Round):
            return []
        links = self.links
        reads: list[tuple[Player, int]]
        reads = [(links[slot][0], sent) for slot, sent, _ in item.heard if slot >= 0]
        return reads if item.sample is None else [(self._plant, item.sample), *reads]

    def _play(self, start: Start, item: tape.Item) -> None:
        self._island.enter(self.due, self.place, isinstance(item, tape.Boot))
        if self.trace:
            self.trace.round = max(self.trace.round, self.due)
        match item:
            case tape.Round():
                self._run(start, item)
            case tape.Confirmed():
                self._writer.polls = []
                self._node.confirm(item.round, 0.0)
            case tape.Order():
                self._obey(item)
            case tape.Boot():
                self._boot(start, item)

    def _write_note(self, line: bytes) -> None:
        if first_round(line) < self._island.end and not self._is_dead:
            self._note(line)
        if self.trace:
            self.trace.note(line)

    def _run(self, start: Start, met: tape.Round) -> None:
        round, node = met.round, self._node
        if samples := self._plant.samples.get(-1 if met.sample is None else met.sample):
            self._sample = samples[self.place]
            if self.trace:
                self.trace.sample(self._sample)
        if self._is_last():  # so no write ends in it unless the tape says so
            for polls in met.polls:
                polls.append(opcodes.BUSY)
        node.set_stride(met.stride)
        self._writer.polls = met.polls[0]
        node.begin(round, self._sample)
        for slot, datagram in self._inbox(met):
            if self.trace:
                self.trace.datagram("message", slot, datagram)
            self._frame.load(datagram)
            node.receive(self._frame)
        node.end(round)
        self._send(met)
        self._writer.polls = met.polls[1]
        late_ms = self._late_ms(start, round)
        self._is_dead = late_ms is None and round < start.logged  # the kill came before its notes
        node.finish(round, late_ms or 0.0)
        self._is_dead = False
        if late_ms is not None:
            _extend(self.rows, Rows(0, self.place, round, bytes(self.station.log.rows)), ROW_SIZE)

    def _inbox(self, met: tape.Round) -> list[tuple[int, bytes]]:
        """A name may stand for nothing: changed code sends less, or a lost round sent it."""
        self._named.update((name.slot, met.round) for name in met.heard)
        inbox = self._take_unfated(met.round) if self.unfated else []
        for slot, round, place in met.heard:
            if slot < 0:
                inbox.append((slot, np.float64(place).tobytes()))  # all that counts of a stray
                continue
            sender, far_slot = self.links[slot]
            if round in sender.sent:
                inbox += ((slot, one) for one in sender.sent[round][far_slot][place : place + 1])
        return inbox

    def _take_unfated(self, round: int) -> list[tuple[int, bytes]]:
        """They take a round, as on the virtual engine, unless their link was down live."""
        due = [(slot, datagram) for sent, slot, datagram in self.unfated if sent < round]
        self.unfated = [one for one in self.unfated if one[0] >= round]
        return [one for one in due if round - self._named.get(one[0], -NEVER) <= TIMELY_ROUNDS]

    def _send(self, met: tape.Round) -> None:
        node = self._node
        sent: list[list[bytes]] = [[] for _ in self.links]
        for slot, datagram in node.datagrams:
            sent[slot].append(datagram)
        for slot, frame in enumerate(node.frames):
            if frame.size():
                sent[slot].append(frame.dump())
            if slot in met.sent:
                receiver, far_slot = self.links[slot]
                more = sent[slot][met.sent[slot] :]
                receiver.unfated += ((met.round, far_slot, one) for one in more)
        self.sent[met.round], self.setpoints[met.round] = sent, node.setpoint
        if self.trace:
            for slot, own in enumerate(sent):
                for datagram in own:
                    self.trace.datagram("sent", slot, datagram)
            self.trace.add("command", setpoint=node.setpoint)

    def _obey(self, order: tape.Order) -> None:
        kit, event = self.station.kit, order.event
        (island,) = kit.scenario.islands
        subjects = map(island.nodes.index, event.nodes) if event.kind.target == "operator" else ()
        signed = [
            (event.at, keying.reinstatement(self._island.secret, island, at, event.at, kit.place))
            for at in subjects
        ]
        event = self._island.as_stated(order.number, event)
        self._node.apply(self._island.renumbered(order.number), event, signed, order.rank)

    def _boot(self, start: Start, boot: tape.Boot) -> None:
        station = self.station
        if station.node is not None:
            self._island.check_programs([station])
            station.end_node()
            self._leave_disk(boot)
        if start.first_round and not boot.after_crash:
            station.drive.file.replace(store.trim(station.drive.file.read()))  # as in the log
        for disk, seed in boot.disks:
            station.drive.crash(disk, seed)
        kit = station.kit._replace(
            far_slots=boot.far_slots, keys=station.kit.keys.salted(boot.salt)
        )
        self._writer = ReplayWriter(kit, station.drive, boot.first_setpoint, self._note_write)
        self._sample, self.unfated = None, []
        if self.trace:
            self.trace.add("start", setpoint=self._writer.found.setpoint)
        station.node = self._node = Node(
            kit,
            boot.incarnation,
            self._writer,
            station.log,
            self._notes,
            station.announce,
            pipes=self._pipes(),
        )
        self._memory = Memory({} if boot.after_crash else self._memory.fields)
        if self._memory.fields or start.cut < NEVER:
            self._node.keep(self._memory)

    def _pipes(self) -> program.Pipes | None:
        """For a new life of its program, if it has one."""
        if (own := program.of_node(self.station.kit.scenario, self.station.kit.name)) is None:
            return None
        pipes = self.trace.pipes(own) if self.trace else program.Pipes(own)
        pipes.is_debugged = self.is_debugged
        return pipes

    def _note_write(self, round: int, count: int) -> None:
        """Before it is made: keep the store as it is, since a later start may find it so."""
        self._written, self._before_write = (round, count), self.station.drive.file.read()

    def _leave_disk(self, boot: tape.Boot) -> None:
        """As the next start found it. It holds what this code committed, and not the live run."""
        station, found = self.station, boot.found
        date = found.round, found.count
        if self._writer.is_out and date < self._written:
            station.drive.file.replace(self._before_write)
        elif found.synced:
            self._writer.sync()
