"""Time that waits, in a cell of several hosts.

As on one host, a plant steps once its controllers have ended the last round, and they begin the
next after that step. Between hosts, the datagrams of the plant link say so. One that is lost is
not sent again: the next heartbeat shows that it is no use waiting for it.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.wire.frame import Frame
from gridsieve.engine.live.processes.barrier import Barrier
from gridsieve.engine.live.processes.clock import PLANT_LEAD, SharedClock
from gridsieve.engine.live.processes.link_end import LinkEnd
from gridsieve.engine.live.processes.mates import Mate, Mates
from gridsieve.engine.live.processes.observer import Observer
from gridsieve.engine.live.processes.status import ANSWERED, DONE, LAGGARD, StatusPages
from gridsieve.engine.live.processes.wires import PlantLink, Send
from gridsieve.records.observations import MonitorGap

_NOTHING: Final = Frame(0).buffer


@final
class Outlet:
    """Sends as a port does, but not to a host that is shunned. ``seats`` is by address."""

    def __init__(self, send: Send, clock: SharedClock, seats: list[int]) -> None:
        self._send = send
        self._clock = clock
        self._seats = seats

    def send(self, datagrams: list[tuple[int, bytes]], frames: list[memoryview], /) -> None:
        self._clock.read()
        shunned = int(self._clock.shunned)
        if shunned:
            barred = [shunned >> seat & 1 for seat in self._seats]
            datagrams = [one for one in datagrams if not barred[one[0]]]
            frames = [_NOTHING if barred[at] else frame for at, frame in enumerate(frames)]
        self._send(datagrams, frames)


@final
class FarControllers:
    """Tells a plant process when to step. ``monitor`` is that worker's page alone."""

    def __init__(
        self, monitor: StatusPages, phase: float, links: list[PlantLink], seats: list[int]
    ) -> None:
        self._monitor = monitor
        self._phase = phase
        self._links = list(zip(links, seats, strict=True))

    def hold_up(self, round: i64) -> bool:
        """Whether setpoints of the round before are still to come."""
        before = float(round - 1) + self._phase
        for link, seat in self._links:
            if link.newest < round - 1 and self._monitor.get(0, ANSWERED + seat) <= before:
                return True
        return False


@final
class FarPlant:
    """Stands in for a plant process on another host: it keeps the hold of its controllers here."""

    def __init__(
        self, clock: SharedClock, mate: Mate, ends: list[LinkEnd], barrier: Barrier
    ) -> None:
        self.ends = ends
        self.round: i64 = clock.first  # the first whose setpoints have not left
        self.has_ended = False
        self._clock = clock
        self._mate = mate
        self._barrier = barrier
        self._phase = ends[0].phase
        self._rests: Iterator[float] | None = None  # once its controllers may run that round
        self._poll_at = -math.inf  # on the wall clock, in rounds

    def due(self) -> float:
        return math.inf if self.has_ended else float(self.round) + self._phase

    def advance(self, position: float, mates: Mates, wall: float) -> bool:
        """True if its controllers have just ended a round."""
        if self._rests is None:
            self._begin(position, mates)
        elif position >= self.due() and wall >= self._poll_at:
            for rest_s in self._rests:
                self._poll_at = wall + rest_s / self._clock.period
                return False
            self._rests, self.round = None, self.round + 1
            return True
        return False

    def _begin(self, position: float, mates: Mates) -> None:
        """After a skip it waits for nobody, since the plants here may be asleep on its hold."""
        floor = self._clock.floor
        is_skipped = self.due() <= floor
        if not is_skipped and min(position, mates.horizon()) < self.due() - PLANT_LEAD:
            return
        if not is_skipped and mates.hold_up(float(self.round - 1) + self._phase):
            return
        while float(self.round + 1) + self._phase <= floor:
            self.round += 1
        if self.round >= self._clock.end:
            self._barrier.open()
            self.has_ended = True
        elif is_skipped or self._mate.stepped() > self.due() or self._has_samples():
            self._barrier.release(self.round)
            self._rests = self._barrier.rests(self.round + 1)

    def _has_samples(self) -> bool:
        return all(end.link.newest >= self.round for end in self.ends)


@final
class Lockstep:
    """The monitor's part. ``phases`` are those of the plant processes here, by worker number."""

    def __init__(
        self,
        clock: SharedClock,
        pages: StatusPages,
        monitor: int,
        observer: Observer,
        mates: Mates,
        phases: dict[int, float],
        far: list[FarPlant],
    ) -> None:
        self.mates = mates
        self._clock = clock
        self._pages = pages
        self._monitor = monitor
        self._observer = observer
        self._phases = phases
        self._far = far

    def advance(self, wall: float) -> list[tuple[int, bytes]]:
        """Call this once the socket is empty. Returns the setpoints to send."""
        clock, pages, mates, own = self._clock, self._pages, self.mates, self.mates.own
        clock.shun(mates.shunned())  # first, so that nothing is sent from too far ahead
        if mates.floor > clock.floor:
            frozen = math.ceil(clock.position()), math.floor(mates.floor)
            self._observer.tell(MonitorGap(min(frozen), frozen[1], 0.0))
            clock.skip_to(mates.floor)
        for mate in mates.by_host.values():
            pages.set(self._monitor, ANSWERED + mate.host, mate.answered())
        position = clock.position()
        outgoing: list[tuple[int, bytes]] = []
        own.stepped = own.answered = math.inf
        for plant in self._far:
            if plant.advance(position, mates, wall):
                outgoing += [end.setpoints(plant.round - 1, pages) for end in plant.ends]
            own.answered = min(own.answered, plant.due())
        for worker, phase in self._phases.items():
            own.stepped = min(own.stepped, max(pages.get(worker, DONE), float(clock.first)) + phase)
        mates.move_to(clock.position())
        return outgoing

    def beat(self, frozen: float) -> None:
        """See ``Mates.beat``. A host with plants skips no round, as the grid would miss it."""
        self.mates.beat(0.0 if self._phases else frozen)
        self._pages.set(self._monitor, LAGGARD, float(self.mates.laggard() + 1))
