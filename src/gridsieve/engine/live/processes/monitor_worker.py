"""The monitor's process: its plant links and heartbeats, up to its loop."""

import math
from typing import NamedTuple

from gridsieve.engine.live.processes.affinity import go_first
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

    def end(self, slot: int, is_warm_up: bool) -> LinkEnd:
        sizes = list(map(frame_size, self.lines))
        return LinkEnd(self.link.link(is_warm_up), slot, self.phase, self.workers, sizes)


class MonitorConfig(NamedTuple):
    host: int
    ends: list[LinkEndConfig]
    peers: dict[int, Address]  # the monitors of the other hosts of its cell
    heartbeat_key: bytes
    far_holds: list[Hold] | None  # of plants elsewhere, where time waits for other hosts
    phases: dict[int, float]  # of the plant processes here, by worker number
    phase: float = 0.0

    def run(self, birth: Birth, shared: Shared) -> None:
        go_first()
        clock = SharedClock(shared.clock, writable=True)
        pages = StatusPages(shared.pages, 0, birth.worker + 1)
        addresses = [*(end.link.far for end in self.ends), *self.peers.values()]
        port, _ = connect(birth, shared, addresses)
        observer = shared.observer(birth.worker)

        def monitor(observer: Observer, is_warm_up: bool) -> Monitor:
            ends = [config.end(slot, is_warm_up) for slot, config in enumerate(self.ends)]
            return Monitor(clock, pages, birth.worker, port.receive, port.send, observer, ends)

        if shared.warm_up:
            play_warm_up(
                pages, birth.worker, shared, monitor(Observer(len, shared.address), True).run
            )
        pages.set(birth.worker, STAGE, WARM)
        wait_for(birth.gate)
        now = math.floor(clock.position())  # the clocks are to agree before the first round
        real = monitor(observer, False)
        real.repins = not clock.waits
        if self.peers:
            slots = {host: len(self.ends) + slot for slot, host in enumerate(self.peers)}
            mates = None
            if self.far_holds is not None:
                barriers = {
                    one.phase: one.barrier(clock, pages, observer) for one in self.far_holds
                }
                mates, far = self._far_plants(clock, real.ends, barriers)
                real.lockstep = Lockstep(
                    clock, pages, birth.worker, observer, mates, self.phases, far
                )
                real.send_setpoints = Outlet(port.send, clock, [one.host for one in addresses]).send
            real.heartbeats = Heartbeats(
                self.host, clock.first, slots, self.heartbeat_key, observer, mates
            )
        real.run(min(now, clock.first), NEVER)

    def _far_plants(
        self, clock: SharedClock, ends: list[LinkEnd], barriers: dict[float, Barrier]
    ) -> tuple[Mates, list[FarPlant]]:
        """No two plant processes have one phase."""
        mates = Mates(list(self.peers), clock.period)
        homes = {end.phase: mates.by_host[end.link.far.host] for end in self.ends}
        return mates, [
            FarPlant(clock, homes[phase], [end for end in ends if end.phase == phase], barrier)
            for phase, barrier in barriers.items()
        ]
