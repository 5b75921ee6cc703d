"""Takes orders from the operator and from other hosts, and has this host's workers obey them."""

import math
from collections.abc import Callable
from threading import RLock
from typing import NamedTuple

from gridsieve import scenario as scenarios
from gridsieve.engine.live.configs import Configs
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.orders import Orders, Stop
from gridsieve.engine.live.recorder import Recorder
from gridsieve.errors import InputError
from gridsieve.runfolder.segment import End, Injected, Observation
from gridsieve.scenario.model import Scenario

LEAD_ROUNDS = 50  # an order is for a round at least so far ahead,
LEAD_S = 0.3  # and so long, that every host and process has it in time


class Running(NamedTuple):
    configs: Configs
    group: ProcessGroup
    recorder: Recorder


class Dispatcher:
    """Safe for any thread. Each listener hears of a change, and whether it was made here."""

    def __init__(self, scenario: Scenario) -> None:
        self.orders = Orders()
        self.listeners: list[Callable[[bool], None]] = []
        self._scenario = scenario  # with the events that have been obeyed
        self._obeyed = 0
        self._running: Running | None = None
        self._lock = RLock()

    def merge(self, orders: Orders, own: bool = False) -> None:
        with self._lock:
            before, self.orders = self.orders, self.orders.merged(orders)
            if self.orders == before:
                return
            if self._running is not None:
                self._obey(self._running)
        for listener in self.listeners:
            listener(own)

    def attach(self, running: Running) -> None:
        """The workers are about to start."""
        with self._lock:
            self._running = running
            self._obey(running)

    def detach(self) -> None:
        with self._lock:
            self._running = None

    def position(self) -> float | None:
        """The round that it is, while the workers run."""
        with self._lock:
            return self._running and self._running.group.clock.position()

    def inject(self, table: str) -> Injected:
        """On host 0. The event is inline TOML, without ``at``."""
        from gridsieve import attacks

        with self._lock:
            at, end = self._ahead()
            if at >= end:
                raise InputError(f"it is too late for an event: the run ends at round {end}")
            event = scenarios.read_event(table, self._scenario, at)
            attacks.check(scenarios.extended(self._scenario, event))
            injected = Injected(len(self._scenario.events), event)
            self.merge(Orders([*self.orders.events, injected.event]), own=True)
            return injected

    def stop(self, end: End, failure: str | None = None, failed_round: int = 0) -> int:
        """Returns the first round that will not be run."""
        with self._lock:
            at, last = self._ahead()
            if at < last:
                self.merge(Orders(stop=Stop(at, end, failure, failed_round)), own=True)
            return min(at, last)

    def _ahead(self) -> tuple[int, int]:
        """The round for a new order, and the run's end."""
        if self._running is None:
            raise InputError("the run has not started yet, or has ended")
        clock = self._running.group.clock
        position = max(clock.position(), 0.0)
        return math.ceil(position + max(LEAD_ROUNDS, LEAD_S / clock.period)), clock.end

    def _obey(self, running: Running) -> None:
        configs, group, recorder = running
        now = max(group.clock.first, math.ceil(group.clock.position()))
        for event in self.orders.events[self._obeyed :]:
            before, after = self._scenario.events, scenarios.extended(self._scenario, event)
            changed = [n for n, new in enumerate(after.events) if before[n : n + 1] != [new]]
            group.post(configs.order(after, event, changed))
            obeyed = Observation("obeyed", max(event.at, now), detail=str(len(before)))
            recorder.add(Injected(len(before), event), obeyed)
            self._scenario, self._obeyed = after, self._obeyed + 1
        stop = self.orders.stop
        if stop is not None and max(stop.round, now) < group.clock.end:
            group.clock.set_end(max(stop.round, now))
