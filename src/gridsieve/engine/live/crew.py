"""An owner's side of ``--spread``: it directs the helpers of a cell, and logs their records.

No host joins a cell that runs. A round counts once every helper has delivered its records. If one
is given up, or gets an order too late, the cell ends and a new crew runs the later rounds again.
"""

import math
import time
from collections.abc import Iterator
from contextlib import suppress
from queue import SimpleQueue
from threading import Event, Lock, Thread

from msgspec import msgpack

from gridsieve.engine.live.absences import Orders, first_needed
from gridsieve.engine.live.host import Host
from gridsieve.engine.live.layout import Layout
from gridsieve.engine.live.orders import Amendment
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.engine.live.processes.mates import PATIENCE_S
from gridsieve.engine.live.recorder import Recorder
from gridsieve.engine.live.shares import TOPIC, Charter, Delivery, Directions, Status
from gridsieve.engine.live.startup import LEAD_S
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import Saved
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_CALL_S = 0.1  # between two calls, unless there is news for the helper
_NETWORK_LEAD_S = 0.8  # for the time of the start to reach every helper through some loss


def muster(host: Host, islands: list[int], helpers: list[str]) -> dict[str, str]:
    """The addresses of those who are to run a cell, by writer and in the order of their seats."""
    seat, writers = host.seat, host.seat.ledger.writers
    crew = {seat.writer: seat.address}
    indexes = {helper: writers[helper].index for helper in helpers}
    for helper in sorted(helpers, key=lambda one: (indexes[one] < seat.index, indexes[one])):
        if helper not in host.out_of_reach:
            with suppress(OSError):
                crew[helper] = seat.address_of(helper)
    sizes = {number: host.scenario.islands[number].size for number in islands}
    layout = Layout(sizes, [writers[writer].join.capacity for writer in crew])
    return {
        writer: address
        for at, (writer, address) in enumerate(crew.items())
        if at == 0 or layout.controllers_on(at)
    }


class _Helper:
    def __init__(self, writer: str, nodes: list[str], stores: list[Saved], first: int) -> None:
        self.writer, self.nodes, self.stores = writer, nodes, stores
        self.status = Status()
        self.has_news = Event()
        self.deliveries: SimpleQueue[Delivery] = SimpleQueue()
        self.taken = 0  # of those, so far
        self.rounds: float = first  # whose records the recorder has; infinity after the last
        self.heard_at = time.monotonic()
        self.silent_s = 0.0  # while the store has answered
        self.round_trip_s = math.inf

    def is_in_touch(self) -> bool:
        return time.monotonic() < self.heard_at + PATIENCE_S


class Crew:
    """For the cell's thread. Without helpers, none of this does anything."""

    def __init__(self, host: Host, part: Part, charter: Charter) -> None:
        self._host, self._part, self._charter = host, part, charter
        self._helpers: list[_Helper] = []
        self._lock = Lock()
        self._ports: list[list[int]] = []
        self.orders: Orders = []
        self._starts_at: float | None = None  # on the monotonic clock
        self._end = 0
        self._is_closed = False

    @property
    def lead_s(self) -> float:
        """From setting the clock until the first round."""
        if self._part.networked:
            return LEAD_S + _NETWORK_LEAD_S
        return LEAD_S + _CALL_S if self._helpers else LEAD_S

    def invite(self, states: dict[int, IslandState]) -> None:
        """Have the helpers put their controllers' stores in place, and bind their ports."""
        part, hosts = self._part, self._part.hosts()
        for seat, writer in enumerate(self._charter.crew[1:], 1):
            stores = list(_stores(part, seat, states))
            helper = _Helper(writer, hosts[seat].nodes, stores, self._charter.first)
            self._helpers.append(helper)
            Thread(target=self._direct, args=(helper,), name="crew", daemon=True).start()

    def has_ports(self) -> bool:
        return all(helper.status.ports for helper in self._helpers)

    def ports(self) -> list[list[int]]:
        return [helper.status.ports for helper in self._helpers]

    def spawn(self, ports: list[list[int]]) -> None:
        """Have the helpers start their workers, with the orders that have been posted so far."""
        self._ports = ports
        self._wake()

    def round_trip_s(self) -> float:
        """To the furthest helper, once all have their ports."""
        return max((helper.round_trip_s for helper in self._helpers), default=0.0)

    def is_ready(self) -> bool:
        return all(helper.status.is_ready for helper in self._helpers)

    def post(self, number: int, amendments: list[Amendment]) -> None:
        """For any thread."""
        if not self._part.alone:
            with self._lock:
                self.orders.append((number, amendments))
            self._wake()

    def untold(self) -> list[int]:
        """The seats that are not known to have every order."""
        helpers = enumerate(self._helpers, 1)
        return [seat for seat, one in helpers if one.status.posted < len(self.orders)]

    def follow(self, clock: SharedClock) -> None:
        """Pass on its start and its end."""
        if self._starts_at is None or self._end != clock.end:
            self._end = clock.end
            self._starts_at = clock.epoch + float(clock.first - 1) * clock.period
            self._wake()

    def collect(self, recorder: Recorder) -> float:
        """Record what has come. Returns the rounds that all helpers have run as ordered."""
        for helper in self._helpers:
            while not helper.deliveries.empty():
                delivery = helper.deliveries.get()
                recorder.add(*delivery.stored)
                recorder.add_frames(delivery.frames)
                helper.rounds = math.inf if delivery.is_last else delivery.rounds
        return min(map(self._valid_rounds, self._helpers), default=math.inf)

    def is_awaited(self, is_patient: bool) -> bool:
        """Whether a helper may yet deliver records. Only the patient wait for a silent one."""
        return any(
            self._host.seat.ledger.is_live(helper.writer) and not self._is_lost(helper)
            for helper in self._helpers
            if helper.rounds < math.inf and (is_patient or helper.is_in_touch())
        )

    def is_broken_up(self) -> bool:
        """Whether the cell is to end, and its islands to go on with another crew."""
        return any(
            one.status.is_leaving or one.status.missed < NEVER or self._is_lost(one)
            for one in self._helpers
        )

    def give_up(self, seats: set[int]) -> None:
        for seat in seats:
            self._give_up(self._helpers[seat - 1])

    def close(self) -> None:
        """A helper ends its share when the ledger says that the epoch is over."""
        self._is_closed = True
        self._wake()

    def _valid_rounds(self, helper: _Helper) -> float:
        """An order that its workers do not have yet may turn out to have come too late.

        The next crew then needs some rounds to join before that event.
        """
        status = helper.status
        unposted = first_needed(self.orders[status.posted :], self._part, helper.nodes)
        return min(helper.rounds, min(status.missed, unposted) - TIMELY_ROUNDS)

    def _is_lost(self, helper: _Helper) -> bool:
        return helper.writer in self._host.out_of_reach

    def _wake(self) -> None:
        for helper in self._helpers:
            helper.has_news.set()

    def _direct(self, helper: _Helper) -> None:
        """The ledger fences a helper that fails. This gives up one that only the owner misses."""
        seat = self._host.seat
        confirmed, looked = seat.confirmed, time.monotonic()
        while not self._is_closed and helper.rounds < math.inf:
            helper.has_news.clear()
            with suppress(OSError):
                self._call(helper)
            if seat.confirmed != confirmed:
                helper.silent_s += min(time.monotonic() - looked, 2 * PATIENCE_S)
                confirmed, looked = seat.confirmed, time.monotonic()
            if helper.silent_s > 2 * seat.silence_s + 2 * PATIENCE_S:
                return self._give_up(helper)
            helper.has_news.wait(_CALL_S)

    def _give_up(self, helper: _Helper) -> None:
        host = self._host
        if helper.writer not in host.out_of_reach:
            host.out_of_reach.add(helper.writer)
            lost = host.seat.ledger.writers[helper.writer]
            host.progress.note(
                f"host {lost.index} ({lost.name}) does not answer this one, "
                "whose islands go on without it"
            )

    def _call(self, helper: _Helper) -> None:
        known, began = helper.status, time.monotonic()
        directions = Directions(self._charter, first_order=known.orders, taken=helper.taken)
        if not known.ports:
            directions.stores = helper.stores
        if not known.is_ready:
            directions.ports = self._ports
        with self._lock:  # after the ports, so that those come with every order before them
            directions.orders = self.orders[known.orders :]
        if self._starts_at is not None:
            directions.starts_in_s, directions.end = self._starts_at - began, self._end
        answer = self._host.seat.call(helper.writer, TOPIC, msgpack.encode(directions))
        helper.heard_at, helper.silent_s = time.monotonic(), 0.0
        helper.round_trip_s = min(helper.round_trip_s, helper.heard_at - began)
        helper.status = status = msgpack.decode(answer, type=Status)
        for delivery in status.deliveries:
            helper.deliveries.put(delivery)
        helper.taken += len(status.deliveries)


def _stores(part: Part, seat: int, states: dict[int, IslandState]) -> Iterator[Saved]:
    for number, state in states.items():
        whole, placed = state.whole(), part.layout.controllers[number]
        own = {at for at, one in enumerate(placed) if one.host == seat}
        saved = Saved(number, True)
        saved.pages = {place: whole.pages[place] for place in own & whole.pages.keys()}
        saved.early = {place: whole.early[place] for place in own & whole.early.keys()}
        saved.memories = {place: whole.memories[place] for place in own & whole.memories.keys()}
        yield saved
