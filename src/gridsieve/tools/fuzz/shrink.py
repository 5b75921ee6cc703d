"""Make a failing scenario smaller, for as long as it fails in the same way.

Each pass offers simpler scenarios, the boldest first. The first that is inside the assumptions and
still fails is taken, and the pass goes on from there.
"""

from collections.abc import Callable, Iterator
from itertools import islice
from typing import TypeVar

from msgspec import structs

from gridsieve import api
from gridsieve.errors import InputError
from gridsieve.scenario import islands
from gridsieve.scenario.events import fitting
from gridsieve.scenario.model import (
    Converters,
    Event,
    Island,
    Network,
    Program,
    Scenario,
    SensorSheet,
    Series,
)
from gridsieve.tools.fuzz import bounds
from gridsieve.tools.fuzz.trial import Failure, Trial

RUNS = 120
TAIL = 20  # rounds kept after the failure

Named = TypeVar("Named", Series, Program)
Judge = Callable[[Scenario], Trial]


def shrink(scenario: Scenario, failure: Failure, attempt: Judge) -> tuple[Scenario, Failure]:
    # Thinned to a chain, almost any island agrees slowly, which would hide the first cause.
    degree = min(3, _least_degree(scenario))
    carried = _carried(scenario)  # or an overload might take the first cause's place
    runs_left, progress = RUNS, True
    while progress:
        progress = False
        for simplify in (
            _shorter,
            _fewer_events,
            _calmer,
            _plainer_events,
            _fewer_buses,
            _fewer_links,
        ):
            offered = 0  # what came before this place in the pass has been refused already
            while runs_left and (
                smaller := next(islice(simplify(scenario, failure), offered, None), None)
            ):
                if (
                    smaller != scenario
                    and _least_degree(smaller) >= degree
                    and _valid(smaller)
                    and bounds.inside(smaller)
                    and _carried(smaller) >= carried
                ):
                    runs_left -= 1
                    trial = attempt(smaller)
                    same = [found for found in trial.failures if found.kind == failure.kind]
                    if same:
                        scenario, failure, progress = smaller, same[0], True
                        continue
                offered += 1
    return scenario, failure


def _valid(scenario: Scenario) -> bool:
    """Whether a file may say this: an event may name a link that has gone with a bus."""
    try:
        api.resolve(scenario)
    except InputError:
        return False
    return True


def _carried(scenario: Scenario) -> bool:
    return bounds.carries(scenario.islands[0], scenario.events, scenario)


def _least_degree(scenario: Scenario) -> int:
    return min(len(row) for row in scenario.islands[0].neighbors())


def _shorter(scenario: Scenario, failure: Failure) -> Iterator[Scenario]:
    ends = (
        [scenario.rounds // 2]
        if failure.round is None
        else [failure.round + TAIL, failure.round + 220]
    )
    for rounds in ends:
        if 0 < rounds < scenario.rounds:
            yield structs.replace(scenario, rounds=rounds, events=fitting(scenario.events, rounds))


def _fewer_events(scenario: Scenario, _: Failure) -> Iterator[Scenario]:
    events = scenario.events
    for kept in ([], *(events[:number] + events[number + 1 :] for number in range(len(events)))):
        yield structs.replace(scenario, events=kept)


def _calmer(scenario: Scenario, _: Failure) -> Iterator[Scenario]:
    yield structs.replace(scenario, series=[])
    (island,) = scenario.islands
    unlimited = [structs.replace(bus, min_kw=None, max_kw=None) for bus in island.buses]
    yield structs.replace(scenario, islands=[structs.replace(island, buses=unlimited)])
    yield structs.replace(scenario, converters=Converters())
    yield structs.replace(scenario, network=Network())
    for key in ("loss", "spike_rate", "duplicate"):
        yield structs.replace(scenario, network=structs.replace(scenario.network, **{key: 0.0}))
    yield structs.replace(scenario, sensors=SensorSheet())
    yield structs.replace(scenario, round_ms=10.0)
    yield structs.replace(scenario, control=structs.replace(scenario.control, f=1))


def _plainer_events(scenario: Scenario, _: Failure) -> Iterator[Scenario]:
    for number, event in enumerate(scenario.events):
        for plainer in _plainer(event):
            events = [*scenario.events[:number], plainer, *scenario.events[number + 1 :]]
            yield structs.replace(scenario, events=events)


def _plainer(event: Event) -> Iterator[Event]:
    yield structs.replace(event, every=1, disk="keep", one_way=False)
    if not event.traits.drives:
        for option in event.options:
            fewer = {key: value for key, value in event.options.items() if key != option}
            yield structs.replace(event, options=fewer)
    if half := len(event.nodes) // 2:
        yield structs.replace(event, nodes=event.nodes[:half])
        yield structs.replace(event, nodes=event.nodes[half:])


def _fewer_buses(scenario: Scenario, _: Failure) -> Iterator[Scenario]:
    """Remove buses and meters that no event but a load names: a half, a quarter and so on."""
    (island,) = scenario.islands
    named = {node for event in scenario.events if event.do != "load" for node in event.named}
    named |= {f"{island.name}/{meter.bus}" for meter in island.meters}
    spare = [name for name in island.names if f"{island.name}/{name}" not in named]
    groups = [[bus.name for bus in island.plain_buses if bus.name in spare]]
    size = len(spare)
    while size := size // 2:
        groups += [spare[start : start + size] for start in range(0, len(spare), size)]
    for group in groups:
        smaller = _without(island, group)
        if len(smaller.converters) >= 2:
            gone = {f"{island.name}/{name}" for name in group}
            events = [
                structs.replace(event, nodes=[node for node in event.nodes if node not in gone])
                for event in scenario.events
            ]
            kept = [event for event in events if event.named]
            yield structs.replace(
                scenario,
                islands=[smaller],
                events=kept,
                series=_left(scenario.series, gone),
                programs=_left(scenario.programs, gone),
            )


def _left(tables: list[Named], gone: set[str]) -> list[Named]:
    kept = (structs.replace(one, nodes=[n for n in one.nodes if n not in gone]) for one in tables)
    return [one for one in kept if one.nodes]


def _without(island: Island, names: list[str]) -> Island:
    """The island less some buses. The lines and the links of each pass to one of its neighbors."""
    lines, links = island.lines, island.links
    for name in names:
        wired = _heir(name, [(line.start, line.end) for line in lines])
        lines = [
            structs.replace(line, start=start, end=end)
            for line in lines
            if (start := wired.get(line.start, line.start))
            != (end := wired.get(line.end, line.end))
        ]
        linked = _heir(name, links)
        moved = ((linked.get(a, a), linked.get(b, b)) for a, b in links)
        links = islands.distinct((a, b) for a, b in moved if a != b)
    buses = [bus for bus in island.buses if bus.name not in names]
    meters = [meter for meter in island.meters if meter.name not in names]
    return structs.replace(island, buses=buses, lines=lines, meters=meters, links=links)


def _heir(name: str, pairs: list[tuple[str, str]]) -> dict[str, str]:
    return dict(islice(((name, b if a == name else a) for a, b in pairs if name in (a, b)), 1))


def _fewer_links(scenario: Scenario, _: Failure) -> Iterator[Scenario]:
    (island,) = scenario.islands
    named = {
        node.partition("/")[2] for event in scenario.events for link in event.links for node in link
    }
    for link in island.links:
        if not named.issuperset(link):
            links = [other for other in island.links if other != link]
            yield structs.replace(scenario, islands=[structs.replace(island, links=links)])
