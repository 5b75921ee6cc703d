"""The rounds in which one island runs its events. An order that comes late is moved as a whole."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from msgspec.structs import replace

from gridsieve.engine.live.orderbook import Entered
from gridsieve.engine.live.orders import Amendment
from gridsieve.records.observations import Observation, Scheduled
from gridsieve.records.saved import IslandState
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_NOTICED_ROUNDS = 50  # within which any lie is to be


class Scheduler:
    """It takes all of the island's orders in each epoch, and keeps the rounds of earlier ones.

    A late order begins ``margin`` rounds after it came, so that every worker has it in time.
    ``planned`` has the island's part of the scenario's attacks and reinstatements, by index.
    """

    def __init__(
        self,
        scenario: Scenario,
        planned: dict[int, Event],
        state: IslandState,
        add: Callable[[Observation], None],
        margin: int,
    ) -> None:
        self._island, self._name = state.number, scenario.islands[state.number].name
        self._rounds, self._add, self._margin = scenario.rounds, add, margin
        self._scheduled = dict(state.scheduled)
        self._parts = planned  # and then the injected events, all as the workers have them
        self._delays: dict[int, int] = {}  # of the events that were moved
        for one in self._scheduled.values():  # its round may have been void
            add(one)

    def start(self, entered: Entered) -> int:
        """The round in which an order that it has taken is to begin."""
        delays = (self._delays.get(number, 0) for number in _new(entered))
        return entered.event.at + max(delays)

    def take(self, entered: Entered, soonest: int | None) -> list[Amendment]:
        """``soonest`` is the first round that no worker has begun; None if the order has run."""
        parts, own = self._own(entered.changes), _new(entered)
        known = next((self._scheduled[at] for at in own if at in self._scheduled), None)
        if known is not None:
            start = known.round
        else:
            start = entered.event.at if soonest is None else self._first_round(entered, soonest)
        ended = self._ended(entered, parts, start)
        owed = max((self._delays.get(number, 0) for number in ended), default=0)
        changes = ended | {
            number: self._moved(number, part, start, owed)
            for number, part in parts.items()
            if number in own
        }
        for number, part in changes.items():
            self._keep(number, part, parts.get(number))
            if number in own and start > entered.event.at:
                self._delays[number] = start - entered.event.at
        numbers = dict.fromkeys([*parts, *changes])  # in the agenda's order
        return [Amendment(number, number, changes[number]) for number in numbers]

    def prolong(self, first: int) -> Iterator[Amendment]:
        """No controller lies while it joins, so an attack that begins then lasts longer.

        The workers have each as it was planned too, so this one needs a rank of its own.
        """
        joined = first + TIMELY_ROUNDS
        for number, part in list(self._parts.items()):
            if part.until is None or not part.kind.attacks:
                continue
            until = self._scheduled[number].until if number in self._scheduled else 0
            if first <= part.at < joined:
                length = min(part.until - part.at, _NOTICED_ROUNDS)
                until = min([joined + length, self._rounds, *self._reinstatements(part, part.at)])
            if until > part.until:
                self._keep(number, longer := replace(part, until=until), part)
                yield Amendment(number, -1 - number, longer)

    def _own(self, events: dict[int, Event]) -> dict[int, Event]:
        parts = ((number, event.by_island().get(self._name)) for number, event in events.items())
        return {number: part for number, part in parts if part is not None}

    def _first_round(self, entered: Entered, soonest: int) -> int:
        """It stays behind each moved event of its nodes that is yet to begin."""
        event, last = entered.event, self._rounds - 1
        if soonest > last:
            return event.at
        start = event.at if event.at >= soonest else soonest + self._margin
        for number, delay in self._delays.items():
            earlier = self._parts[number]
            if earlier.at >= soonest and _meet(earlier, event):
                start = max(start, event.at + delay)
        if start > event.at and event.do == "hijack":
            needed = min((event.until or NEVER) - event.at, _NOTICED_ROUNDS)
            for cleaned in self._reinstatements(event, start):
                if start <= cleaned < start + needed:
                    start = cleaned + TIMELY_ROUNDS
        return min(start, max(last, event.at))

    def _ended(self, entered: Entered, parts: dict[int, Event], start: int) -> dict[int, Event]:
        """The hijacks that a reinstatement cuts short, as they are listed or as they run."""
        if entered.event.do != "reinstate":
            return {}
        numbers = {number for number in parts if number < entered.number}
        for number in self._delays:
            part = self._parts[number]
            if part.do == "hijack" and part.active(start) and _meet(part, entered.event):
                numbers.add(number)
        hijacks = ((number, self._parts[number]) for number in sorted(numbers))
        return {at: replace(one, until=min(one.until or NEVER, start)) for at, one in hijacks}

    def _moved(self, number: int, part: Event, start: int, owed: int) -> Event:
        """What goes on of a hijack that was moved is ``owed`` as many rounds more."""
        if known := self._scheduled.get(number):
            return known.applied_to(part)
        if not (delay := max(start - part.at, owed)):
            return part
        ends = self._reinstatements(part, start)
        if part.until is not None:
            ends += part.until + delay, self._rounds
        return replace(part, at=start, until=min(ends, default=None))

    def _reinstatements(self, event: Event, since: int) -> list[int]:
        """The rounds of those that would end it."""
        if event.do != "hijack":
            return []
        orders = (one for one in self._parts.values() if one.do == "reinstate" and one.at >= since)
        return sorted(one.at for one in orders if _meet(one, event))

    def _keep(self, number: int, part: Event, listed: Event | None) -> None:
        """Log its rounds, unless they are the ``listed`` ones or the log has them."""
        self._parts[number] = part
        scheduled = Scheduled(part.at, number, self._island, part.until or NEVER)
        known = self._scheduled.get(number)
        if scheduled != known and (known is not None or part != listed):
            self._scheduled[number] = scheduled
            self._add(scheduled)


def schedulers(
    scenario: Scenario,
    states: Mapping[int, IslandState],
    add: Callable[[Observation], None],
    margin: int,
) -> dict[int, Scheduler]:
    """By island."""
    planned = defaultdict[str, dict[int, Event]](dict)
    for number, event in enumerate(scenario.events):
        if event.kind.attacks or event.kind.changes_honesty:
            for name, part in event.by_island().items():
                planned[name][number] = part
    return {
        at: Scheduler(scenario, planned[scenario.islands[at].name], state, add, margin)
        for at, state in states.items()
    }


def _new(entered: Entered) -> list[int]:
    """Its own event, and what goes on of the hijacks that it ends."""
    return [number for number in entered.changes if number >= entered.number]


def _meet(one: Event, other: Event) -> bool:
    return not {*one.named}.isdisjoint(other.named)
