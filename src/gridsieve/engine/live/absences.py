"""With ``--spread``, time stops short of an event that needs a host which is away.

It goes on when that host is back, or when a new crew has the islands. So the event runs as planned.
"""

import math
import time
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from gridsieve.engine.live.orders import Amendment
from gridsieve.engine.live.part import Part
from gridsieve.engine.live.processes.clock import SharedClock
from gridsieve.scenario.model import Event
from gridsieve.system.rounds import NEVER

Orders = list[tuple[int, list[Amendment]]]  # that a cell has had so far

_ENOUGH_ROUNDS = 70  # of a long event: to join, and then for any lie to be noticed
_BRAKING_ROUNDS = 20  # that may pass before a pause takes hold


def _needs_its_nodes(event: Event) -> bool:
    return event.kind.target != "operator" and not event.kind.moves_grid


def first_needed(orders: Orders, part: Part, nodes: Iterable[str]) -> int:
    """The first round in which any of these nodes must have one of these orders."""
    if not orders:
        return NEVER
    islands = (part.scenario.islands[number] for number in part.islands)
    named, own = {island.name: island for island in islands}, {*nodes}
    new = (one.event for number, made in orders for one in made if one.number >= number)
    starts = (
        event.at
        for event in new
        if any(own.intersection(event.actors_on(named[name])) for name in event.by_island())
    )
    return min(starts, default=NEVER)


class Absences:
    """It waits for ``patience_s`` in one absence, since a run without a majority fences nobody."""

    def __init__(
        self, part: Part, orders: Orders, patience_s: float, note: Callable[[str], None]
    ) -> None:
        self._part, self._orders, self._patience_s, self._note = part, orders, patience_s, note
        self.awaited_in_vain: set[int] = set()  # seats, as of the last call
        self._known: object = None
        self._since = 0  # the round in which the absence began
        self._gives_up_at = math.inf
        self._last_round = math.inf  # from which time is to stand still
        self._is_told = False

    def stop_time(self, clock: SharedClock, untold: Iterable[int] = ()) -> bool:
        """The ``untold`` seats lack an order. Those that the monitor shuns are away too."""
        part, round = self._part, clock.front()
        seats = {*untold, *(seat for seat in part.layout.hosts if clock.shunned >> seat & 1)}
        self.awaited_in_vain = set()
        if not (seats and part.waits):
            self._known = None
            return False
        if self._known is None:
            self._since, self._is_told = int(round), False
            self._gives_up_at = time.monotonic() + self._patience_s
        if self._known != (known := (seats, len(self._orders), clock.end)):
            self._known = known
            self._last_round = min(self._last_rounds(seats, round, clock.end), default=math.inf)
        is_due = round >= self._last_round
        if is_due and time.monotonic() >= self._gives_up_at:
            self.awaited_in_vain = seats
            return False
        if is_due and clock.shunned and not self._is_told:
            self._is_told = True
            hosts = ", ".join(part.names[seat] for seat in sorted(seats))
            self._note(f"round {round:.0f}: time waits for {hosts}, which the next event needs")
        return is_due

    def _last_rounds(self, seats: set[int], round: float, end: int) -> Iterator[int]:
        part, events = self._part, self._events()
        hosts = part.hosts()
        seats = set(part.layout.hosts) if 0 in seats else seats  # no node is tested without a plant
        away = {node for seat in seats for node in hosts[seat].nodes}
        unheard = {*self._without_neighbors(away)}
        reinstated = defaultdict[str, list[int]](list)
        for event in sorted(events, key=lambda one: one.at):
            for node in event.nodes if event.do == "reinstate" else ():
                reinstated[node].append(event.at)
        for event in filter(_needs_its_nodes, events):
            has_been_had = event.at + _ENOUGH_ROUNDS <= self._since
            if event.at >= end or (has_been_had and not (event.kind.stops and event.until)):
                continue
            for node in (away | unheard if event.kind.attacks else away).intersection(event.named):
                ends = reinstated[node] if event.do == "hijack" else []
                until = min([end, event.until or end, *ends[bisect_right(ends, event.at) :]])
                if until > round:
                    yield max(event.at, until - _ENOUGH_ROUNDS) - _BRAKING_ROUNDS

    def _events(self) -> list[Event]:
        planned = enumerate(self._part.scenario.events)
        amended = ((one.number, one.event) for _, own in self._orders.copy() for one in own)
        parts = {
            (number, island): part
            for number, event in (*planned, *amended)
            for island, part in event.by_island().items()
        }
        return list(parts.values())

    def _without_neighbors(self, away: set[str]) -> Iterator[str]:
        for number, nodes in self._part.nodes.items():
            island = self._part.scenario.islands[number]
            for node, neighbors in zip(nodes, island.neighbors(), strict=True):
                if away.issuperset(nodes[place] for place in neighbors):
                    yield node
