"""A plant process: its islands' physics and wires, up to its loop."""

import gc
from functools import partial
from typing import NamedTuple

from gridsieve.engine.live.orders import OrderReader
from gridsieve.engine.live.processes.affinity import go_first
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.lockstep import FarControllers, Outlet
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.plant_loop import PlantLoop, Terminal
from gridsieve.engine.live.processes.snapshots import Snapshots
from gridsieve.engine.live.processes.spool import Area, Ring
from gridsieve.engine.live.processes.status import (
    DONE,
    ENDED,
    STAGE,
    WARM,
    StatusPages,
)
from gridsieve.engine.live.processes.worker import (
    Birth,
    Hold,
    LinkConfig,
    Shared,
    calm,
    connect,
    no_orders,
    play_warm_up,
    tell_read,
    wait_for,
)
from gridsieve.engine.node.kept_plant import KeptPlant, LeftOff
from gridsieve.engine.node.taping import PlantTape
from gridsieve.plant.grid import Plant
from gridsieve.records.observations import Afresh, Note
from gridsieve.records.opcodes import SKIP
from gridsieve.records.tape import Order, PlantBoot, operation, record
from gridsieve.scenario.model import Scenario


class PlantConfig(NamedTuple):
    parts: dict[int, Scenario]  # by island number
    left_off: dict[int, LeftOff]  # the same
    can_go_on: bool  # whether the run can, without this machine
    hold: Hold | None
    monitor: int  # its host's, by worker number
    phase: float
    workers: list[int]  # by terminal number: its controller's worker number here, or -1
    links: list[tuple[LinkConfig, list[int]]]  # each with its terminals
    areas: list[Area]
    tapes: list[Area]

    def run(self, birth: Birth, shared: Shared) -> None:
        go_first()
        clock = SharedClock(shared.clock, writable=self.hold is not None)
        pages = StatusPages(shared.pages, 0, birth.worker + 1)
        port, reader = connect(birth, shared, [config.far for config, _ in self.links])
        observer = shared.observer(birth.worker)
        rings = [Ring(shared.spool, area) for area in self.areas]

        tapes = {
            number: self._tape(number, Ring(shared.spool, area))
            for number, area in zip(self.parts, self.tapes, strict=True)
        }

        def loop(plants: dict[int, Plant], is_warm_up: bool) -> PlantLoop:
            workers = iter(self.workers)
            terminals = [
                Terminal(plant, index, next(workers), None if is_warm_up else tapes[number])
                for number, plant in plants.items()
                for index in range(len(plant.setpoints))
            ]
            links = [
                (config.link(is_warm_up), [terminals[number] for number in numbers])
                for config, numbers in self.links
            ]
            own = list(plants.values())
            return PlantLoop(
                clock, pages, birth.worker, port, observer, self.phase, own, terminals, links
            )

        plants = {number: self._plant(number, clock, observer) for number in self.parts}
        if shared.warm_up:
            stand_ins = {at: Plant(calm(part), part.islands[0]) for at, part in self.parts.items()}
            play_warm_up(
                pages, birth.worker, shared, partial(loop(stand_ins, True).run, [], no_orders)
            )
        clock.read()
        self._obey(plants, tapes, reader, Observer(len, shared.address), clock.orders, 0)
        done = pages.get(birth.worker, DONE)
        for kept in plants.values():  # the roll call waits for as long as this count moves
            kept.catch_up(lambda round: pages.set(birth.worker, DONE, float(round)))
        pages.set(birth.worker, DONE, done)
        gc.freeze()
        pages.set(birth.worker, STAGE, WARM)
        wait_for(birth.gate)
        clock.read()
        for tape in tapes.values():
            tape.add(operation(SKIP, clock.first))
        obey = partial(self._obey, plants, tapes, reader, observer)
        real = loop({number: kept.plant for number, kept in plants.items()}, False)
        for number, kept in plants.items():
            (island,) = self.parts[number].islands
            if self.can_go_on:
                real.snapshots.append(Snapshots(kept, number, bool(island.plant), observer.tell))
            if island.plant and number in self.left_off and not kept.can_repeat:
                words = f"the plant of {island.name} gave no snapshot, and starts afresh"
                observer.tell(Note(clock.first, f"round {clock.first}: {words}"))
                observer.tell(Afresh(clock.first, island.name))
        real.on_rig = any(part.rig for part in self.parts.values())
        if self.hold is not None:
            clock.plant = self.hold.number
            real.barrier = self.hold.barrier(clock, pages, observer)
        if self.hold is not None and self.links:
            seats = [config.far.host for config, _ in self.links]
            monitor = StatusPages(shared.pages, self.monitor, 1)
            real.far = FarControllers(monitor, self.phase, real.links(), seats)
            real.send = Outlet(port.send, clock, seats).send
        rounds = min(part.rounds for part in self.parts.values())
        stepped = real.run(rings, obey, clock.first, rounds)
        if real.barrier is not None:
            real.barrier.finish(clock.first + stepped)
        for kept in plants.values():
            kept.plant.end()
        pages.set(birth.worker, STAGE, ENDED)

    def _tape(self, number: int, ring: Ring) -> PlantTape:
        (island,), boot = self.parts[number].islands, PlantBoot()
        if (left_off := self.left_off.get(number)) is not None:
            boot = PlantBoot(*left_off.rounds())
        tape = PlantTape(island.size, (ring.data, ring.count))
        tape.add(record(boot))
        return tape

    def _plant(self, number: int, clock: SharedClock, observer: Observer) -> KeptPlant:
        part, rig = self.parts[number], None
        if part.rig:
            from gridsieve.firmware.rig import RigModel

            rig = RigModel(part, part.rig, clock.position, observer.tell)
        return KeptPlant(part, self.left_off.get(number), rig)

    def _obey(
        self,
        plants: dict[int, KeptPlant],
        tapes: dict[int, PlantTape],
        reader: OrderReader,
        observer: Observer,
        size: int,
        round: int,
    ) -> None:
        new = reader.read(size)
        for island, plant in plants.items():
            orders = [order for order in new if island in order.events]
            for order in orders:
                for number, rank, event in order.events[island]:
                    tapes[island].add(record(Order(number, rank, event)))
                    plant.apply(number, rank, event)
            tell_read(observer, self.parts[island].islands[0].name, orders, round)
