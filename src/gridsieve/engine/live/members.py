"""The life of a forked process: read its brief, answer the roll call, rehearse, run.

The rehearsal is a few rounds with throwaway controllers, plants and keys. It takes the page
faults that follow a fork before round 0 and not in it, and it measures what a round costs.
"""

import gc
import os
import pickle
import secrets
import select
import struct
import time
from collections.abc import Callable, Iterator
from copy import deepcopy
from functools import partial
from itertools import count
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve._native import heap
from gridsieve._native.udp import Port
from gridsieve.control.keys import Keys
from gridsieve.control.sample import Sample
from gridsieve.control.seal import SIGNATURE_BYTES, verify_signature
from gridsieve.engine.live import news
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.home import Home
from gridsieve.engine.live.panel import CALM_COST, COST, LATE, READY, SET, SPENT, STAGE, Panel
from gridsieve.engine.live.relay import TICKS, Drop, Relay
from gridsieve.engine.live.rounds import Bay, Pacer, Terminal
from gridsieve.engine.live.wires import Cable, Watch, frame_size
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.kit import Kit
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import ThreadWriter, Writer
from gridsieve.plant.grid import Plant
from gridsieve.runfolder import logs
from gridsieve.runfolder.spool import Area, PlantLog, Spool, node_logs
from gridsieve.scenario.model import Scenario

WARM_ROUNDS = 12
REHEARSED_ROUNDS = 32
MOST_REHEARSALS = 3

Address = tuple[str, int]


class Fittings(NamedTuple):
    """The descriptors that every member inherits. A gate is readable once it is open."""

    dial: int
    panel: int
    news: int
    spool: int
    rehearsal_gates: list[int]
    set_gate: int  # there will be no further rehearsal
    start_gate: int

    def descriptors(self) -> list[int]:
        gates = [*self.rehearsal_gates, self.set_gate, self.start_gate]
        return [self.dial, self.panel, self.news, self.spool, *gates]


class Birth(NamedTuple):
    """What the nursery tells a member."""

    member: int
    socket: int
    folder: Path
    first: int | None  # None: it is there from the start, and rehearses
    gate: int  # opens when a later one may start: it is due, and the one before it is gone
    disks: list[tuple[str, int]]  # what a crash did to its disk
    areas: list[Area]  # its logs in the spool


class ControllerBrief(NamedTuple):
    kit: Kit
    rehearsal_keys: Keys
    island: int
    phase: float
    core: int | None
    lines: int
    addresses: list[Address]  # of the neighbors, by slot

    def reserve(self, spool: Spool, folder: Path) -> list[Area]:
        return spool.add_node(self.island, self.kit.place)

    def live(self, birth: Birth, fittings: Fittings) -> None:
        pickled_keys = pickle.dumps(self.kit.keys)
        heap.adopt()  # and move in what the rounds use: a deep copy leaves the many floats out
        kit = self.kit._replace(site=deepcopy(self.kit.site), keys=pickle.loads(pickled_keys))
        if birth.first is not None:
            self._limber_up(kit)
            self._map_tables()
            _wait(birth.gate)
        dial, page = Dial(fittings.dial), Panel(fittings.panel, birth.member, 1)
        os.close(fittings.dial)
        os.close(fittings.panel)
        port = Port(birth.socket, self.addresses)
        folder = logs.island_folder(birth.folder, self.island)
        rounds, notes = node_logs(fittings.spool, birth.areas)
        drive = Drive.real(birth.folder, kit.name, folder / str(kit.place))
        for disk, seed in birth.disks:
            drive.crash(disk, seed)

        def announce(round: int, subject: int, reason: str) -> None:
            subject_name = kit.scenario.islands[0].nodes[subject]
            news.tell(fittings.news, news.Isolated(round, kit.name, subject_name, reason))

        writer = ThreadWriter(kit, drive, lambda: dial.period)  # first, to let it use any core
        pacer = Pacer(dial, page, port, Home(self.core), self.phase, self.lines)
        if birth.first is None:
            self._rehearse(kit, dial, page, pacer, fittings)
            self._map_tables()
        gc.collect()
        node = Node(kit, secrets.randbits(62), writer, rounds, notes, announce)
        gc.freeze()
        page.set(0, STAGE, SET)
        _wait(fittings.start_gate)
        port.receive(0.0)  # what was sent while it was down is lost
        pacer.run(node, _watch(fittings, [kit.name]), birth.first or 0, kit.scenario.rounds)
        time.sleep(2 * dial.period)  # freeing all this would delay the others' last round

    def _rehearse(
        self, kit: Kit, dial: Dial, page: Panel, pacer: Pacer, fittings: Fittings
    ) -> None:
        for take in _takes(page, 0, fittings):
            node = self._understudy(kit, take)
            play = partial(pacer.run, node, _watch(fittings, []))
            _rehearse(dial, page, 0, self.phase, take, play)

    def _limber_up(self, kit: Kit) -> None:
        """Take the page faults of a start, with a controller that hears and sends nothing."""
        node = self._understudy(kit, 0)
        for round in range(WARM_ROUNDS):
            node.step(round, Sample(round, 1.0, 0.0, 1.0, 1.0, [0.0] * self.lines), [])
            node.finish(round, 0.0)

    def _map_tables(self) -> None:
        """Else the first census would take a page fault for each member of the island."""
        for key in self.kit.keys.public:
            verify_signature(key, bytes(SIGNATURE_BYTES))

    def _understudy(self, kit: Kit, take: int) -> Node:
        kit = kit._replace(scenario=_calm(kit.scenario), keys=self.rehearsal_keys, orders=[])
        writer = Writer(kit, Drive.simulated())
        return Node(kit, take + 1, writer, logs.RoundLog(REHEARSED_ROUNDS), logs.Notes(len))


class CableEnd(NamedTuple):
    number: int
    far: Address
    key: bytes
    rehearsal_key: bytes

    def cable(self, rehearsal: bool) -> Cable:
        return Cable(self.number, self.rehearsal_key if rehearsal else self.key)


class BayBrief(NamedTuple):
    parts: dict[int, Scenario]  # by island number
    phase: float
    pages: list[int]  # by terminal number: its controller's member number here, or -1
    cables: list[tuple[CableEnd, list[int]]]  # each with its terminals
    members: int  # on this host

    def reserve(self, spool: Spool, folder: Path) -> list[Area]:
        return [
            spool.add_plant(number, logs.plant_size(part.islands[0]))
            for number, part in self.parts.items()
        ]

    def live(self, birth: Birth, fittings: Fittings) -> None:
        dial, panel = Dial(fittings.dial), Panel(fittings.panel, 0, self.members)
        port = Port(birth.socket, [end.far for end, _ in self.cables])
        folders = [logs.island_folder(birth.folder, number) for number in self.parts]
        plant_logs = [PlantLog(fittings.spool, area) for area in birth.areas]
        parts = list(self.parts.values())

        def bay(plants: list[Plant], rehearsal: bool) -> Bay:
            outlets = [(plant, index) for plant in plants for index in range(len(plant.setpoints))]
            terminals = [
                Terminal(*outlet, page) for outlet, page in zip(outlets, self.pages, strict=True)
            ]
            cables = [
                (end.cable(rehearsal), [terminals[number] for number in numbers])
                for end, numbers in self.cables
            ]
            return Bay(dial, panel, birth.member, port, self.phase, plants, terminals, cables)

        plants = [Plant(part, part.islands[0]) for part in parts]
        first = 0
        if birth.first is None:
            understudy = bay([Plant(_calm(part), part.islands[0]) for part in parts], True)
            for take in _takes(panel, birth.member, fittings):
                _rehearse(dial, panel, birth.member, self.phase, take, partial(understudy.run, []))
        else:
            first = _replay(plants, folders, parts)
        panel.set(birth.member, STAGE, SET)
        _wait(fittings.start_gate)
        bay(plants, False).run(plant_logs, first, parts[0].rounds)


class DropBrief(NamedTuple):
    """A cable's end at a relay, and the controllers there."""

    end: CableEnd
    phase: float
    names: list[str]
    members: list[int]
    lines: list[int]

    def drop(self, fittings: Fittings, rehearsal: bool) -> Drop:
        watch = _watch(fittings, [] if rehearsal else self.names)
        sizes = list(map(frame_size, self.lines))
        return Drop(self.end.cable(rehearsal), watch, self.phase, self.members, sizes)


class RelayBrief(NamedTuple):
    drops: list[DropBrief]
    members: int  # on this host
    rounds: int
    phase: float = 0.0

    def reserve(self, spool: Spool, folder: Path) -> list[Area]:
        return []

    def live(self, birth: Birth, fittings: Fittings) -> None:
        dial, panel = Dial(fittings.dial), Panel(fittings.panel, 0, self.members)
        port = Port(birth.socket, [brief.end.far for brief in self.drops])

        def relay(rehearsal: bool) -> Relay:
            drops = [brief.drop(fittings, rehearsal) for brief in self.drops]
            return Relay(dial, panel, birth.member, port, drops)

        if birth.first is None:
            understudy = relay(True)
            for take in _takes(panel, birth.member, fittings):
                _rehearse(dial, panel, birth.member, 1 - 1 / TICKS, take, understudy.run)
        panel.set(birth.member, STAGE, SET)
        _wait(fittings.start_gate)
        relay(False).run(birth.first or 0, self.rounds)


def _watch(fittings: Fittings, names: list[str]) -> Watch:
    """For the wires of these controllers."""

    def report(start: int, until: int) -> None:
        for name in names:
            news.tell(fittings.news, news.Lapse(name, start, until))

    return Watch(report)


def _calm(part: Scenario) -> Scenario:
    return replace(part, events=[], rounds=MOST_REHEARSALS * REHEARSED_ROUNDS)


def _takes(panel: Panel, member: int, fittings: Fittings) -> Iterator[int]:
    """The number of each rehearsal, as the launcher calls for it."""
    for take in count():
        panel.set(member, STAGE, READY + take)
        if fittings.set_gate in _wait(
            *fittings.rehearsal_gates[take : take + 1], fittings.set_gate
        ):
            return
        yield take


def _rehearse(
    dial: Dial, panel: Panel, member: int, phase: float, take: int, play: Callable[[int, int], int]
) -> None:
    """``play`` runs a range of rounds, and says how many it did not skip."""
    costs: dict[int, float] = {}
    delays = []
    for turn in range(REHEARSED_ROUNDS):
        round, before = take * REHEARSED_ROUNDS + turn, time.process_time()
        if play(round, round + 1):
            costs[turn] = time.process_time() - before
        delays.append(time.monotonic() - dial.due(round + phase))
    warm = [cost for turn, cost in costs.items() if turn >= WARM_ROUNDS]
    known = sorted(warm or costs.values()) or [0.0]
    panel.set(member, SPENT, sum(warm))
    panel.set(member, COST, sum(known) / len(known))
    panel.set(member, CALM_COST, known[len(known) // 4])
    panel.set(member, LATE, sorted(delays[WARM_ROUNDS:])[-2])


def _replay(plants: list[Plant], folders: list[Path], parts: list[Scenario]) -> int:
    """Bring a rejoining host's plants through the rounds that all of their logs hold."""
    round = 0
    if not all((folder / "plant").exists() for folder in folders):
        return round
    files = [(folder / "plant").open("rb") for folder in folders]
    while True:
        followed = []
        for plant, file, part in zip(plants, files, parts, strict=True):
            converters = len(plant.setpoints)
            size = logs.plant_size(part.islands[0])
            row = struct.unpack(f"<{size // 8}d", file.read(size).ljust(size, b"\0"))
            if row[0] != round + 1:
                return round
            followed.append(row[1 + 4 * converters : 1 + 5 * converters])
        for plant, setpoints in zip(plants, followed, strict=True):
            for index, setpoint in enumerate(setpoints):
                plant.setpoints[index] = setpoint
            plant.step(round)
        round += 1


def _wait(*gates: int) -> list[int]:
    """Those that are open. The launcher keeps the deadline, and its end is this process's end."""
    poll = select.poll()
    for gate in gates:
        poll.register(gate, select.POLLIN)
    return [gate for gate, _ in poll.poll()]
