"""A helper's side of ``--spread``: it runs a share of the controllers of other hosts' cells."""

import math
import time
from collections import deque
from collections.abc import Set
from contextlib import ExitStack
from itertools import islice
from threading import Lock

from msgspec import msgpack

from gridsieve.engine.live import restoring
from gridsieve.engine.live.absences import Orders, first_needed
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.dispatcher import next_round
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.host import Host
from gridsieve.engine.live.part_thread import LOOK_S, PartThread
from gridsieve.engine.live.recorder import Recorder
from gridsieve.engine.live.shares import TOPIC, Charter, Delivery, Directions, Status
from gridsieve.engine.live.startup import Dismissed, Startup
from gridsieve.engine.live.supervision import Supervision
from gridsieve.errors import MachineError, SimulatorError
from gridsieve.records.observations import LateStart, OrderPosted
from gridsieve.records.saved import IslandState
from gridsieve.records.segment import Start
from gridsieve.system.rounds import NEVER

_DELIVERIES = 16  # in one answer, after a cut has left many


class Share(PartThread):
    """One that ``is_leaving`` runs on until the owner has stopped the cell."""

    def __init__(self, host: Host, directions: Directions) -> None:
        super().__init__(host, "share")
        self.charter, self._stores = directions.charter, directions.stores
        self.is_dropped = False  # at once
        self._lock = Lock()
        self._ports: list[int] = []
        self._all_ports: list[list[int]] = []
        self._is_ready = False
        self._orders: Orders = []
        self._posted, self._missed = 0, NEVER  # as in ``Status``
        self._starts_at, self._end = math.inf, 0
        self._deliveries: deque[Delivery] = deque()
        self._taken = 0  # those before them

    def answer(self, directions: Directions) -> Status:
        """For any thread."""
        with self._lock:
            self._orders += directions.orders[len(self._orders) - directions.first_order :]
            self._all_ports = directions.ports or self._all_ports
            if directions.starts_in_s is not None:
                self._end = directions.end
                self._starts_at = min(self._starts_at, time.monotonic() + directions.starts_in_s)
            while self._taken < directions.taken:
                self._deliveries.popleft()
                self._taken += 1
            deliveries = list(islice(self._deliveries, _DELIVERIES))
            is_leaving, orders = self.is_leaving and self._starts_at < math.inf, len(self._orders)
            posted = self._posted, self._missed
            return Status(self._ports, self._is_ready, is_leaving, orders, deliveries, *posted)

    def is_delivered(self) -> bool:
        return not self.is_alive() and not self._deliveries

    def _run(self, exits: ExitStack) -> None:
        host, charter, first = self._host, self.charter, self.charter.first
        self._part = part = host.part(charter.epochs, self._insist(self._addresses))
        if not self._has_room(part, charter.epochs, first, 0):
            return
        start = Start(engine="live", first_round=first, epochs=charter.epochs)
        self._recorder, self._rounds = Recorder(part, {}, first, start), first
        states = {number: IslandState(number) for number in part.islands}
        for saved in self._stores:
            states[saved.island].add(saved)
        restoring.put_back(part.folder, part.scenario, states.values())
        if first:
            self._recorder.add(*restoring.found(part.scenario, states.values(), first))
        try:
            self._run_rounds(states, exits)
        except MachineError:
            raise
        except SimulatorError as error:  # of the run, which would fail on any machine
            self._recorder.fail(text := f"{host.label}{error}", self._rounds)
            host.desk.stop("interrupted", text, self._rounds)
            self._deliver(self._recorder.close(self._rounds, "interrupted"), is_last=True)

    def _run_rounds(self, states: dict[int, IslandState], exits: ExitStack) -> None:
        host, part, recorder, first = self._host, self._part, self._recorder, self.charter.first
        startup = Startup(part, first, exits, self._check, host.progress.note)
        self._ports = startup.ports
        self._until(lambda: bool(self._all_ports))
        configs = Configs(part, self._all_ports, states if first else None)
        early = self._new_orders()
        with host.seat.starting_plug_ins():
            group = startup.spawn(configs, [configs.order(*order) for order in early])
            self._note_posted(early, NEVER)
            startup.warm_up()
        self._is_ready = True
        self._until(lambda: self._starts_at < math.inf)

        startup.set_clock(self._starts_at - time.monotonic())
        self._obey(configs, group)
        if (late := startup.start()) > first:
            recorder.add(LateStart(first, late))
        if not host.seat.duties():  # else its own cell says so, once that has written run.json
            host.started(startup.slowdown)
        self._supervise(configs, group, startup)

    def _supervise(self, configs: Configs, group: ProcessGroup, startup: Startup) -> None:
        part, recorder = self._part, self._recorder
        supervision = Supervision(self._host, part, group, recorder, part.wait_s)
        absences = self._absences(part, self._orders)
        while not (supervision.failure or supervision.is_over()):
            if self.is_dropped:
                raise Dismissed
            self._obey(configs, group)
            group.clock.pause(absences.stop_time(group.clock))
            if supervision.tick():
                self._rounds = supervision.rounds
                self._deliver(recorder.cut(self._rounds)[0])
            startup.advise(supervision.rounds)
        startup.advise(math.inf)
        supervision.finish()
        self._rounds = supervision.rounds
        if supervision.failure is not None:
            raise supervision.failure
        self._deliver(recorder.close(self._rounds, "released"), is_last=True)

    def _obey(self, configs: Configs, group: ProcessGroup) -> None:
        if new := self._new_orders():
            for order in new:
                group.post(configs.order(*order))
            needed = first_needed(new, self._part, self._part.own_nodes())
            self._note_posted(new, needed if needed < next_round(group.clock) else NEVER)
        if self._end < group.clock.end:
            group.clock.set_end(self._end)
        elif self._end > group.clock.end:
            group.clock.put_off_end(self._end)

    def _new_orders(self) -> Orders:
        with self._lock:
            return self._orders[self._posted :]

    def _note_posted(self, orders: Orders, missed: int) -> None:
        """No round counts from the one that they have ``missed``. So all are logged as timely."""
        numbers = {self._part.scenario.islands[at].name: at for at in self._part.islands}
        for number, amendments in orders:
            for event in (one.event for one in amendments if one.rank == number):
                for island in event.by_island():
                    self._recorder.add(OrderPosted(event.at, number, numbers[island]))
        with self._lock:
            self._posted, self._missed = self._posted + len(orders), min(self._missed, missed)

    def _deliver(self, frames: list[bytes], is_last: bool = False) -> None:
        delivery = Delivery(self._rounds, frames, self._recorder.take_stored(), is_last)
        with self._lock:
            self._deliveries.append(delivery)

    def _addresses(self) -> dict[str, str]:
        return {writer: self._seat.address_of(writer) for writer in self.charter.crew}

    def _check(self) -> None:
        if self.is_dropped or self.is_leaving:
            raise Dismissed


class Helping:
    """The shares on one host. Owners call at any time; the rest is for the launcher's thread."""

    def __init__(self, host: Host) -> None:
        self._host, self._lock = host, Lock()
        self._shares: list[Share] = []
        self._is_leaving = False
        host.seat.serve(TOPIC, self._answer)

    def busy(self) -> set[int]:
        """The islands whose stores a share has open."""
        return {at for share in self._shares if share.is_alive() for at in share.charter.epochs}

    def tend(self, owned: Set[int]) -> None:
        """Start and end shares as the ledger says. A cell here still has the ``owned`` islands."""
        for share in self._shares.copy():
            if not self._is_current(share.charter):
                share.is_dropped = True
            elif share.ident is None and (owned | self.busy()).isdisjoint(share.charter.epochs):
                share.start()
            if share.error is not None:
                raise share.error
            if share.is_dropped and not share.is_alive():
                with self._lock:
                    self._shares.remove(share)

    def give_notice(self) -> None:
        """Ask the owners to stop their cells."""
        with self._lock:
            self._is_leaving = True
            for share in self._shares:
                share.is_leaving = True

    def await_owners(self, deadline: float) -> None:
        """Until they have the last records, or until then on the monotonic clock."""
        for share in self._shares:
            while not share.is_delivered() and self._is_current(share.charter):
                if time.monotonic() > deadline:
                    return
                time.sleep(LOOK_S)

    def drop(self, wait_s: float | None) -> None:
        with self._lock:
            shares, self._shares = self._shares, []
        for share in shares:
            share.is_dropped = True
        for share in shares:
            if share.is_alive():
                share.join(wait_s)

    def _answer(self, request: bytes) -> bytes:
        directions = msgpack.decode(request, type=Directions)
        charter = directions.charter
        with self._lock:
            share = next((one for one in self._shares if one.charter == charter), None)
            is_new = share is None and directions.stores and not self._is_leaving
            if is_new and self._is_current(charter):  # else it is yet to read that in the ledger
                self._shares.append(share := Share(self._host, directions))
        if share is None and not directions.stores:
            raise ConnectionError("this host has no share of that cell")
        return msgpack.encode(Status() if share is None else share.answer(directions))

    def _is_current(self, charter: Charter) -> bool:
        helping, owner = self._host.seat.helping(), charter.crew[0]
        return any(helping.get(at) == (epoch, owner) for at, epoch in charter.epochs.items())
