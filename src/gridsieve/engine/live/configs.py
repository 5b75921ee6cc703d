"""What each worker of this host is told. A config holds its own worker's keys and no others."""

import os
import pickle
import random
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace
from nacl.secret import SecretBox

from gridsieve.commission import keying
from gridsieve.engine.live.layout import (
    Placement,
    PlantProcess,
)
from gridsieve.engine.live.local_losses import LocalLosses
from gridsieve.engine.live.orders import Amendment, Order
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.controller_worker import ControllerConfig
from gridsieve.engine.live.processes.monitor_worker import LinkEndConfig, MonitorConfig
from gridsieve.engine.live.processes.plant_worker import PlantConfig
from gridsieve.engine.live.processes.spool import Spool
from gridsieve.engine.live.processes.worker import Address, Hold, LinkConfig
from gridsieve.engine.live.shifts import CROWD, deal_cores, deal_shifts
from gridsieve.engine.node import outfit
from gridsieve.engine.node.kept_plant import LeftOff
from gridsieve.firmware.program import of_node
from gridsieve.records import log, raw
from gridsieve.records.info import PublicKeys
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import PLANT
from gridsieve.runfolder import key_seed
from gridsieve.scenario.model import Event, Scenario

Config = ControllerConfig | PlantConfig | MonitorConfig


class Configs:
    """``earlier`` is for a cell that goes on: by island, where it had got to."""

    def __init__(
        self, part: Part, ports: list[list[int]], earlier: dict[int, IslandState] | None
    ) -> None:
        self._part = part
        self._layout = part.layout
        self._ports = ports
        self._earlier = earlier or {}
        self._islands = part.split.scenarios
        self._numbers = {island.name: at for at, island in enumerate(part.scenario.islands)}
        self._controllers = part.layout.controllers_on(part.host)
        self._holds = self._make_holds() if part.waits else {}
        here = {one.island for one in self._controllers}
        self.key_seed, warm_up = part.key(key_seed.PURPOSE), part.key("warm-up keys")
        events = part.split.event_numbers
        self._kits = {
            number: outfit.kits(self._islands[number], self.key_seed, events[number])
            for number in sorted(here)
        }
        self.cores = self._deal()
        self._warm_up_keys = {  # the same in every island, so that they need few tables
            number: keying.keys(warm_up, replace(part.scenario.islands[number], name=""))
            for number in here
        }

    def public_keys(self) -> PublicKeys:
        """Of the cell's islands."""
        found = PublicKeys()
        for number in self._part.islands:
            island = self._part.scenario.islands[number]
            if number in self._kits:
                outfit.add_public_keys(found, island, self._kits[number][0].keys)
            else:
                outfit.add_public_keys(found, island, keying.keys(self.key_seed, island)[0])
        return found

    def checked_keys(self) -> list[bytes]:
        """The public keys under which this host's controllers check signatures."""
        sets = [keys[0] for keys in self._warm_up_keys.values()]
        sets += [self._kits[number][0].keys for number in self._warm_up_keys]
        return list(dict.fromkeys(key for keys in sets for key in (*keys.public, keys.operator)))

    def policies(self) -> list[Scenario]:
        """A bare scenario for each policy that runs here."""
        parts = {self._islands[n].control.policy: self._islands[n] for n in self._warm_up_keys}
        return [replace(part, islands=[], events=[], series=[]) for part in parts.values()]

    def make(self, spool: Spool) -> Iterator[tuple[str, Config]]:
        """By worker number: its name and its config."""
        for one in self._controllers:
            config = self._controller(one, spool)
            yield config.kit.name, config
        for plant in self._layout.plants_on(self._part.host):
            islands = [self._part.scenario.islands[n] for n in plant.islands]
            names = ", ".join(island.name for island in islands)
            if custom := dict.fromkeys(island.plant for island in islands if island.plant):
                names += f" (plug-in {' or '.join(custom)})"
            yield f"the plant of {names}", self._plant(plant, spool)
        yield "the monitor", self._monitor()

    def local_losses(self) -> LocalLosses:
        names, far_ends = [], {}
        for one in self._controllers:
            kits, island = self._kits[one.island], self._layout.controllers[one.island]
            names.append(kits[one.place].name)
            for slot, other in enumerate(kits[one.place].neighbors):
                if island[other].host == one.host:
                    far_slot = kits[other].neighbors.index(one.place)
                    far_ends[one.worker, slot] = island[other].worker, far_slot
        return LocalLosses(names, far_ends)

    def order(self, number: int, amendments: list[Amendment]) -> Order:
        """The work grows with the injected event alone, as its round is already fixed."""
        order = Order(number, {}, {})
        for amendment in amendments:
            for name, part in amendment.event.by_island().items():
                own = order.events.setdefault(self._numbers[name], [])
                own.append(amendment._replace(event=part))
                if part.kind.target == "operator":
                    order.reinstatements.update(self._reinstate(self._numbers[name], part))
        return order

    def _reinstate(self, number: int, event: Event) -> Iterator[tuple[int, bytes]]:
        """The signed orders for each of an island's workers here, sealed."""
        subjects = list(map(self._part.nodes[number].index, event.nodes))
        sign = partial(keying.reinstatement, self.key_seed, self._part.scenario.islands[number])
        common = {subject: sign(subject, event.at, -1) for subject in subjects}
        for one in self._layout.controllers[number]:
            if one.host == self._part.host:
                own = {at: sign(at, event.at, at) for at in subjects if at == one.place}
                signed = pickle.dumps([(event.at, order) for order in (common | own).values()])
                yield one.worker, bytes(SecretBox(self._order_key(one)).encrypt(signed))

    def _deal(self) -> list[int]:
        """Pinning saves CPU where controllers crowd the cores, and elsewhere only costs rounds.

        Traffic between hosts takes cores in bursts, which the pinned would have to wait out.
        """
        count, cores = len(self._controllers), sorted(os.sched_getaffinity(0))
        if self._layout.routes or count < CROWD * len(cores):
            return []
        first = random.randrange(len(cores))  # so that runs side by side differ
        cores = cores[first:] + cores[:first]
        if self._part.waits:
            return deal_cores(count, cores)
        islands = dict.fromkeys(one.island for one in self._controllers)
        return deal_shifts([[kit.neighbors for kit in self._kits[at]] for at in islands], cores)

    def _controller(self, one: Placement, spool: Spool) -> ControllerConfig:
        kit = self._kits[one.island][one.place]
        neighbors = [self._layout.controllers[one.island][other] for other in kit.neighbors]
        far = sum(1 << slot for slot, other in enumerate(neighbors) if other.host != one.host)
        # A host that was fenced may run on, and send rounds that are void to these ports.
        salt = b"" if self._part.alone else self._part.cell.encode()
        return ControllerConfig(
            kit=kit._replace(far_slots=far, keys=kit.keys.salted(salt)),
            run_id=log.run_id(self._part.run).hex(),
            warm_up_keys=self._warm_up_keys[one.island][one.place],
            order_key=self._order_key(one),
            island=one.island,
            hold=self._holds[one.plant].number if self._holds else None,
            phase=self._layout.plants[one.plant].phase,
            core=self.cores[one.worker] if self.cores else None,
            lines=self._lines(one),
            addresses=[self._address(other.host, other.worker) for other in neighbors],
            far_ends=[
                self._kits[one.island][at].neighbors.index(one.place) for at in kit.neighbors
            ],
            areas=spool.add_node(one.worker, one.island, one.place),
            tape=spool.add_tape(one.worker, one.island, one.place),
            receipts=spool.add_receipts(one.worker),
            memory=self._memory(one),
        )

    def _memory(self, one: Placement) -> dict[str, bytes] | None:
        state = self._earlier.get(one.island)
        recalled = {} if state is None else dict(state.memories[one.place])
        return recalled if self._part.can_go_on else None

    def _plant(self, plant: PlantProcess, spool: Spool) -> PlantConfig:
        served, islands = self._layout.served_by(plant), self._part.scenario.islands
        return PlantConfig(
            parts={number: self._islands[number] for number in plant.islands},
            left_off={
                number: LeftOff(state.snapshot, state.inputs)
                for number, state in self._earlier.items()
                if number in plant.islands and (state.snapshot or state.inputs)
            },
            can_go_on=self._part.can_go_on,
            hold=self._holds.get(served[0].plant),
            monitor=self._layout.monitors[plant.host],
            phase=plant.phase,
            workers=[one.worker if one.host == plant.host else -1 for one in served],
            links=[
                (
                    self._link(number, route.host, self._layout.monitors[route.host]),
                    list(map(served.index, route.controllers)),
                )
                for number, route in enumerate(self._layout.routes)
                if route.plant is plant
            ],
            areas=[
                spool.add_plant(plant.worker, number, raw.plant_size(islands[number]))
                for number in plant.islands
            ],
            tapes=[spool.add_tape(plant.worker, number, PLANT) for number in plant.islands],
        )

    def _monitor(self) -> MonitorConfig:
        part, layout = self._part, self._layout
        far = [hold for at, hold in self._holds.items() if layout.plants[at].host != part.host]
        others = [host for host in layout.hosts if host != part.host]
        return MonitorConfig(
            host=part.host,
            ends=[
                LinkEndConfig(
                    link=self._link(number, route.plant.host, route.plant.worker),
                    phase=route.plant.phase,
                    workers=[one.worker for one in route.controllers],
                    lines=list(map(self._lines, route.controllers)),
                )
                for number, route in enumerate(layout.routes)
                if route.host == part.host
            ],
            peers={at: self._address(at, layout.monitors[at]) for at in others},
            heartbeat_key=part.key(f"{part.cell} heartbeats"),
            far_holds=far if part.waits and others else None,
            phases={plant.worker: plant.phase for plant in layout.plants_on(part.host)},
        )

    def _make_holds(self) -> dict[int, Hold]:
        """By the index of the plant process."""
        plants = enumerate(self._layout.plants_for(self._part.host))
        holds = {at: Hold(number, self._layout.plants[at].phase, {}, []) for number, at in plants}
        for one in self._controllers:
            part, node = self._islands[one.island], self._part.nodes[one.island][one.place]
            holds[one.plant].nodes[one.worker] = node
            if ":" in part.control.policy or of_node(part, node) is not None:
                holds[one.plant].customized.append(one.worker)
        return holds

    def _lines(self, one: Placement) -> int:
        island = self._part.scenario.islands[one.island]
        bus = island.node_buses[one.place]
        return sum(bus in (line.start, line.end) for line in island.lines)

    def _order_key(self, one: Placement) -> bytes:
        return self._part.key(f"orders {one.island} {one.place}")

    def _address(self, host: int, worker: int) -> Address:
        return Address(host, self._part.addresses[host], self._ports[host][worker])

    def _link(self, number: int, host: int, worker: int) -> LinkConfig:
        return LinkConfig(
            number,
            self._address(host, worker),
            self._part.key(f"{self._part.cell} plant link {number}"),
            self._part.key(f"{self._part.cell} warm-up plant link {number}"),
        )
