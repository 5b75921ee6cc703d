"""What all forked processes do: read its config, answer the roll call, warm up, run.

The warm-up is a few rounds with throwaway controllers, plants and keys. It takes the page faults
that follow a fork before round 0 and not in it. For strict time it goes on, and measures what a
round costs.
"""

import select
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from gridsieve._native.udp import Port
from gridsieve.engine.live.orders import Order, OrderReader
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.spool import Area, Ring
from gridsieve.engine.live.processes.status import (
    CALM_COST,
    FORKED,
    MEAN_COST,
    STAGE,
    StatusPages,
)
from gridsieve.engine.live.processes.wires import PlantLink
from gridsieve.faults.timeline import Step
from gridsieve.firmware.program import Pipes
from gridsieve.records.observations import OrdersRead
from gridsieve.scenario.model import Scenario

WARM_UP_ROUNDS = 32
COLD_ROUNDS = 12  # of those, which take the page faults and are not measured


class Address(NamedTuple):
    host: int  # its seat in the cell
    ip: str
    port: int


class Hold(NamedTuple):
    """Where time waits: those of a plant process's controllers that run on this host."""

    number: int
    phase: float
    nodes: dict[int, str]  # by worker number
    customized: list[int]  # the workers that a user's policy or program steers

    def barrier(self, clock: SharedClock, pages: StatusPages, observer: Observer) -> Barrier:
        return Barrier(clock, pages, observer, *self)


class Shared(NamedTuple):
    """What every worker inherits. A gate is a descriptor that is readable once it is open."""

    clock: int
    pages: int
    cores: int
    spool: int
    orders: int
    warm_up_gate: int  # even without a warm-up it opens, once the key tables are filled
    start_gate: int
    warm_up: int  # rounds; a host that rejoins has none
    observers: list[Area]  # by worker, and then by fork server
    folder: Path
    address: str  # of a run's only host

    def descriptors(self) -> list[int]:
        gates = self.warm_up_gate, self.start_gate
        return [self.clock, self.pages, self.cores, self.spool, self.orders, *gates]

    def observer(self, writer: int) -> Observer:
        return Observer(Ring(self.spool, self.observers[writer]).append, self.address)


class Birth(NamedTuple):
    """What the fork server tells a worker."""

    worker: int
    socket: int
    gate: int  # opens when it may start; for a restart, when the process before it is gone
    restart: Step | None  # after a crash event
    pipes: Pipes | None  # to its program


class LinkConfig(NamedTuple):
    number: int
    far: Address
    key: bytes
    warm_up_key: bytes

    def link(self, is_warm_up: bool) -> PlantLink:
        return PlantLink(self.number, self.warm_up_key if is_warm_up else self.key)


def connect(birth: Birth, shared: Shared, addresses: list[Address]) -> tuple[Port, OrderReader]:
    port = Port(birth.socket, [(one.ip, one.port) for one in addresses])
    return port, OrderReader(shared.orders)


def tell_read(observer: Observer, name: str, orders: list[Order], round: int) -> None:
    """A node, or an island's plant, has every order up to the last of these from this round on."""
    if orders:
        observer.tell(OrdersRead(round, name, orders[-1].number))


def no_orders(size: int, round: int) -> None:
    """A warm-up has none."""


def calm(part: Scenario) -> Scenario:
    """For throwaway nodes. None of the user's code sees their made-up rounds."""
    if ":" in part.control.policy:
        part = replace(part, control=replace(part.control, policy="screened", options={}))
    return replace(part, events=[], programs=[], rounds=WARM_UP_ROUNDS)


def play_warm_up(
    pages: StatusPages, worker: int, shared: Shared, play: Callable[[int, int], int]
) -> None:
    """``play`` runs a range of rounds, and says how many it did not skip."""
    pages.set(worker, STAGE, FORKED)
    wait_for(shared.warm_up_gate)
    costs: dict[int, float] = {}
    for round in range(shared.warm_up):
        before = time.process_time()
        if play(round, round + 1):
            costs[round] = time.process_time() - before
    warm = [cost for round, cost in costs.items() if round >= COLD_ROUNDS]
    known = sorted(warm or costs.values()) or [0.0]
    pages.set(worker, MEAN_COST, sum(known) / len(known))
    pages.set(worker, CALM_COST, known[len(known) // 4])


def wait_for(gate: int) -> None:
    """The launcher keeps the deadline, and its end is this process's end."""
    poll = select.poll()
    poll.register(gate, select.POLLIN)
    poll.poll()
