"""One island in simulated time.

In each round, in this order: nodes are killed, started, paused or woken; the plant steps under
the setpoints of the round before; each running node reads what was sent to it up to the round
before, runs, sends, and is answered by its disk.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Final, final

from mypy_extensions import i64, mypyc_attr

from gridsieve._native import memory
from gridsieve.control.sample import Sample
from gridsieve.control.wire.frame import Frame
from gridsieve.engine.node import footprint
from gridsieve.engine.node.drive import Drive
from gridsieve.engine.node.node import Node
from gridsieve.engine.node.writers import Writer
from gridsieve.engine.virtual.network import LinkEnds, connect
from gridsieve.faults import timeline
from gridsieve.faults.seeds import derive
from gridsieve.firmware.last_answer import LastAnswer, failures
from gridsieve.firmware.program import dismiss
from gridsieve.plant.grid import Plant
from gridsieve.plugins import plants
from gridsieve.records.raw import ROW_SIZE, Notes, RoundLog, plant_row
from gridsieve.records.segment import PLANT, Rows

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit
    from gridsieve.scenario.model import Scenario

NODES: Final = 1 << 16  # more than an island can have
PLANT_INDEX: Final = NODES - 1  # in a position, it stands for the user's own plant
SOCKET_BUFFER: Final = 256  # datagrams that wait for a paused node; later ones are dropped

_CACHED_NODES: Final = 64  # in a larger island, each node finds its objects gone from the caches
_FIRST_WALK: Final = 64
_WALK_ROUNDS: Final = 4096
_fetch: Final = memory.fetch


@final
class Station:
    """What outlasts a node's crash."""

    def __init__(
        self, kit: Kit, ends: LinkEnds, announce: Callable[[int, str, str, str], object]
    ) -> None:
        self.kit = kit
        self.ends = ends
        self.drive = Drive.simulated()
        self.log = RoundLog(1)
        self.node: Node | None = None
        self.paused = False
        self.sample: Sample | None = None
        self.backlog: list[bytes] = []  # what came while its node was paused
        self._announce = announce
        self._lines = b""  # of the cache, that its node's round uses
        self._rounds: i64 = 0  # that its node has run

    def prefetch(self) -> None:
        """Call this before each round of its node. Its vectors need a while to get their size."""
        self._rounds += 1
        if self._rounds % _WALK_ROUNDS == _FIRST_WALK:
            self._lines = footprint.lines_of([self.node, self.ends, self.sample])
        _fetch(self._lines)

    def end_node(self) -> None:
        self._lines, self._rounds = b"", 0
        if self.node is not None:
            self.node.close()
        self.node = None

    def announce(self, round: int, subject: int, reason: str) -> None:
        self._announce(round, self.kit.name, self.kit.scenario.islands[0].nodes[subject], reason)


@mypyc_attr(allow_interpreted_subclasses=True)
class BaseWorld:
    """An island as ``run_island`` drives it: in simulated time, or by a live run's tape."""

    def __init__(
        self, scenario: Scenario, stations: list[Station], end: int, position: Any
    ) -> None:
        """``position[0]`` is kept at 1 + round * NODES + index, negated while that node starts."""
        self.round: i64 = 0  # the next to run
        self.end: i64 = end
        self.window_end: i64 = 0
        self.stations = stations
        self._position = position
        self._has_custom_plant = scenario.islands[0].plant is not None

    def start(self) -> None:
        raise NotImplementedError

    def open_window(self, rounds: i64) -> None:
        """Drop the rows so far, and make room for those of the next rounds."""
        raise NotImplementedError

    def window(self, island: int) -> list[Rows]:
        """The rows since ``open_window``: each controller's, and the plant's."""
        raise NotImplementedError

    def run_until(self, end: i64) -> None:
        raise NotImplementedError

    def end_plant(self) -> None:
        raise NotImplementedError

    def enter(self, round: i64, index: i64, starts: bool) -> None:
        """From here on, this node is to blame."""
        if self._position is not None:
            position = 1 + round * NODES + index
            self._position[0] = -position if starts else position

    def enter_plant(self, round: i64, starts: bool) -> None:
        if self._has_custom_plant:
            self.enter(round, PLANT_INDEX, starts)

    def leave_nodes(self) -> None:
        """From here until the next round, no plug-in is to blame."""
        if self._position is not None:
            self._position[0] = 0

    def check_programs(self, stations: list[Station], is_over: bool = False) -> None:
        """Before their nodes crash, or as the run is over."""
        answers = [
            LastAnswer(one.kit.name, pipes, is_dismissed=is_over)
            for one in stations
            if one.node
            for pipes in one.node.pipes()
        ]
        for error in failures(answers):
            raise error

    def close(self) -> None:
        """A node and its station refer to each other, so neither would be freed by itself."""
        dismiss([pipes for one in self.stations if one.node for pipes in one.node.pipes()])
        for station in self.stations:
            station.end_node()


@final
class World(BaseWorld):
    plant: Plant  # from ``start`` on

    def __init__(
        self,
        scenario: Scenario,
        kits: list[Kit],
        notes: Notes,
        announce: Callable[[int, str, str, str], object],
        build: Callable[..., Any] | None,
        tap: Callable[[int, str, str, bytes], object] | None,
        position: Any = None,
    ) -> None:
        ends = connect([kit.neighbors for kit in kits])
        stations = [Station(kit, ends[kit.place], announce) for kit in kits]
        super().__init__(scenario, stations, scenario.rounds, position)
        self._spare = Frame()
        self._scenario = scenario
        self._plant_rows: list[bytes] = []
        self._window: i64 = 0  # its first round
        self._steps = timeline.steps(scenario)[::-1]
        self._notes = notes
        self._build = build
        self._tap = tap
        self._own_code = position is build is tap is None

    def start(self) -> None:
        self.enter_plant(0, True)
        self.plant = plants.plant(self._scenario, self._scenario.islands[0])
        for station in self.stations:
            self._start(station)

    def end_plant(self) -> None:
        self.enter_plant(self.round, True)
        self.plant.end()

    def open_window(self, rounds: i64) -> None:
        self._plant_rows = []
        self._window = self.round
        self.window_end = self.round + rounds
        for station in self.stations:
            station.log.clear(self.round, rounds)

    def window(self, island: int) -> list[Rows]:
        size = (self.round - self._window) * ROW_SIZE
        logs = [(station.kit.place, bytes(station.log.rows[:size])) for station in self.stations]
        logs.append((PLANT, b"".join(self._plant_rows)))
        return [Rows(island, node, self._window, data) for node, data in logs]

    def run_until(self, end: i64) -> None:
        while self.round < end:
            while self._steps and self._steps[-1].round == self.round:
                self._apply(self._steps.pop())
            self._run(self.round)
            self.round += 1

    def _run(self, round: i64) -> None:
        plant, stations = self.plant, self.stations
        self.enter_plant(round, False)
        plant.step(round)
        self._plant_rows.append(plant_row(round, plant))
        count: i64 = len(stations)
        # Their order changes no record, and those that ran last are still in the cache.
        backward = round & 1 != 0 and self._own_code
        for at in range(count):
            index = count - 1 - at if backward else at
            station = stations[index]
            node = station.node
            if node is not None and not station.paused:
                if count > _CACHED_NODES:
                    station.prefetch()
                self.enter(round, index, False)
                self._step(round, index, station, node)
                plant.setpoints[index] = node.setpoint
                node.finish(round, 0.0)
        for station in stations:
            if station.paused:
                room = max(0, SOCKET_BUFFER - len(station.backlog))
                station.backlog += station.ends.take(round + 1)[:room]
            elif station.node is None:
                station.ends.take(round + 1)

    def _step(self, round: i64, index: i64, station: Station, node: Node) -> None:
        boxes, frames = station.ends.boxes(round), node.frames
        for slot, box in enumerate(boxes):
            frames[slot] = box
        if node.is_plain() and not station.backlog:
            spare = None if node.keeps_samples() else station.sample
            station.sample = self.plant.sample(index, spare)
            node.begin(round, station.sample)
            for box in boxes:
                for datagram in box.first:
                    self._spare.load(datagram)
                    node.receive(self._spare)
                if box.size():
                    node.receive(box)
                box.empty()
            node.end(round)
        else:
            inbox, station.backlog = station.backlog + station.ends.take(round), []
            node.step(round, self.plant.sample(index), inbox)
        for slot, datagram in node.datagrams:
            boxes[slot].first += (datagram,)
        if self._tap is not None:
            for receiver, box in zip(station.kit.neighbor_names, boxes, strict=True):
                for datagram in box.datagrams():
                    self._tap(round, station.kit.name, receiver, datagram)

    def _apply(self, step: timeline.Step) -> None:
        station = self.stations[step.place]
        station.paused = step.action == "pause"
        if step.action == "pause":
            station.backlog += station.ends.take(self.round)
        elif step.action == "kill":
            self.check_programs([station])
            station.end_node()
            station.ends.take(self.round)
            station.backlog = []
        elif step.action == "start":
            for disk, seed in step.disks:
                station.drive.crash(disk, seed)
            self._start(station)

    def _start(self, station: Station) -> None:
        kit = station.kit
        self.enter(self.round, kit.place, True)
        incarnation = derive(kit.scenario.seed, kit.name, "incarnation", self.round)
        writer = Writer(kit, station.drive)
        station.node = Node(
            kit, incarnation, writer, station.log, self._notes, station.announce, self._build
        )
