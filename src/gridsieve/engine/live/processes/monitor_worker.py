"""The monitor's process: its plant links and heartbeats, up to its loop."""

import math
from typing import NamedTuple

from gridsieve.engine.live.processes.affinity import Overload
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.heartbeats import Heartbeats
from gridsieve.engine.live.processes.link_end import LinkEnd
from gridsieve.engine.live.processes.lockstep import FarPlant, Lockstep, Outlet
from gridsieve.engine.live.processes.mates import Mates
from gridsieve.engine.live.processes.monitor import Monitor
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.status import (
    STAGE,
    WARM,
    StatusPages,
)
from gridsieve.engine.live.processes.wires import frame_size
from gridsieve.engine.live.processes.worker import (
    Address,
    Birth,
    Hold,
    LinkConfig,
    Shared,
    connect,
    go_first,
    play_warm_up,
    wait_for,
)
from gridsieve.system.rounds import NEVER


class LinkEndConfig(NamedTuple):
    """A plant link at a monitor, and the controllers there."""

    link: LinkConfig
    phase: float
    workers: list[int]
    lines: list[int]

    def end(self, slot: int, incarnation: int | None) -> LinkEnd:
        sizes = list(map(frame_size, self.lines))
        return LinkEnd(self.link.link(incarnation), slot, self.phase, self.workers, sizes)


class MonitorConfig(NamedTuple):
    host: int
    address: str  # that it binds
    ends: list[LinkEndConfig]
    peers: dict[int, Address]  # their monitors, by host
    cell: list[int]  # the hosts that share its time
    backups: list[int]
    heartbeat_key: bytes
    cores: list[int]  # of the controllers, by worker; none if they are not pinned
    far_holds: list[Hold] | None  # of plants elsewhere, where time waits for other hosts
    phases: dict[int, float]  # of the plant processes here, by worker number
    phase: float = 0.0

    def run(self, birth: Birth, shared: Shared) -> None:
        go_first()
        clock = SharedClock(shared.clock, writable=True)
        pages = StatusPages(shared.pages, 0, birth.worker + 1)
        addresses = [*(end.link.far for end in self.ends), *list(self.peers.values()) * 2]
        port, reader = connect(birth, shared, addresses)
        observer = shared.observer(birth.worker)

        def monitor(observer: Observer, incarnation: int | None) -> Monitor:
            ends = [config.end(slot, incarnation) for slot, config in enumerate(self.ends)]
            overload = Overload(self.cores, incarnation or 0)
            return Monitor(
                clock, pages, birth.worker, port.receive, port.send, observer, ends, overload
            )

        if shared.warm_up:
            play_warm_up(
                pages, birth.worker, shared, monitor(Observer(len, shared.address), None).run
            )
        pages.set(birth.worker, STAGE, WARM)
        wait_for(birth.gate)
        now = math.floor(clock.position())  # the clocks are to agree before the first round
        real = monitor(observer, clock.first)
        real.repins = not clock.waits
        if self.peers:
            slots = {host: len(self.ends) + slot for slot, host in enumerate(self.peers)}

            def aim(host: int, bound: str, round: int) -> None:
                """Try its addresses in turn: behind NAT, the one that it binds is of no use."""
                moves = (move.address for move in reader.moves if move.host == host)
                known = [self.peers[host].ip, *moves, *{bound} - {"0.0.0.0"}]
                port.move(slots[host] + len(slots), known[round % len(known)])

            real.heartbeats = Heartbeats(
                self.host, self.address, clock.first, slots, self.heartbeat_key, observer, aim
            )
            if self.far_holds is not None:
                barriers = {
                    one.phase: one.barrier(clock, pages, observer) for one in self.far_holds
                }
                mates, far = self._far_plants(clock, real.ends, barriers)
                real.lockstep = Lockstep(
                    clock, pages, birth.worker, observer, mates, self.phases, far
                )
                real.send_setpoints = Outlet(port.send, clock, [one.seat for one in addresses]).send
            real.heartbeats.share_time(self.cell, real.lockstep and real.lockstep.mates)
            real.backups, real.orders = self.backups, reader
        real.run(min(now, clock.first), NEVER)

    def _far_plants(
        self, clock: SharedClock, ends: list[LinkEnd], barriers: dict[float, Barrier]
    ) -> tuple[Mates, list[FarPlant]]:
        """No two plant processes have one phase."""
        seats = {host: peer.seat for host, peer in self.peers.items() if host in self.cell}
        mates = Mates(seats, clock.period)
        homes = {end.phase: mates.by_host[end.link.far.host] for end in self.ends}
        return mates, [
            FarPlant(clock, homes[phase], [end for end in ends if end.phase == phase], barrier)
            for phase, barrier in barriers.items()
        ]
