"""Whether a scenario stays where all seven promises bind."""

from gridsieve.judge.terms import TIMELY
from gridsieve.scenario import graph, islands
from gridsieve.scenario.assumptions import Standing, compromised, turning_points
from gridsieve.scenario.model import Event, Island, Scenario, Settings
from gridsieve.tools.check import margins
from gridsieve.tools.check.departures import MOST_HOPS, MOST_LOAD

# A steady state right at a limit would leave no room for the sensors' errors.
VOLTAGE_ROOM = 0.01


def linked(island: Island) -> bool:
    return graph.spans_within([graph.mask(row) for row in island.neighbors()], MOST_HOPS)


def wired(island: Island, events: list[Event]) -> bool:
    """Whether the wires hold together with every line open that any event opens."""
    opened = [frozenset(end.partition("/")[2] for end in ends) for e in events for ends in e.lines]
    return not islands.apart(island, set(opened))


def carries(island: Island, events: list[Event], settings: Settings) -> bool:
    """Whether every load level has a safe steady state, even on the worst lines."""
    return all(
        stage.steady is not None
        and max(abs(stage.load), abs(stage.steady.share)) <= MOST_LOAD
        and (stage.steady.hot_voltage_margin or 0.0) >= VOLTAGE_ROOM
        for stage in margins.stages(
            island, events, settings.sensors.line_error, (), settings.limits
        )
    )


def keeps_to_f(island: Island, events: list[Event], settings: Settings) -> bool:
    """Whether no healthy node ever has over f compromised neighbors."""
    standing = Standing(island, settings)
    hits = [standing.hit(event) for event in events if event.kind.bears_on_trust]
    return not standing.strain(hits).exposed


def withstands(island: Island, events: list[Event], settings: Settings) -> bool:
    """Whether the compromised stay few enough, around each healthy node and in each piece."""
    standing = Standing(island, settings)
    hits = [standing.hit(event) for event in events if event.kind.bears_on_trust]
    # A poor link may or may not put its ends in reach of each other, so both readings must do.
    for counted in (hits, [hit for hit in hits if not _poor_link(hit.event, settings)]):
        strain = standing.strain(counted)
        if strain.exposed or strain.outnumbered:
            return False
    most = max((compromised(hits, round).bit_count() for round in turning_points(hits)), default=0)
    return 2 * most < island.size


def _poor_link(event: Event, settings: Settings) -> bool:
    return event.do == "link" and event.loss != 1 and event.delay_ms <= TIMELY * settings.round_ms


def inside(scenario: Scenario) -> bool:
    return all(
        linked(island) and withstands(island, scenario.events, scenario)
        for island in scenario.islands
    )
