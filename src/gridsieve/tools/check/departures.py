"""When an island is outside what the promises assume, from its size, its loads and its events."""

from collections.abc import Iterator

from gridsieve.scenario import graph
from gridsieve.scenario.assumptions import MaskedEvent, Standing, compromised, turning_points
from gridsieve.scenario.model import Event, Island, Limits, Settings
from gridsieve.tools.check.result import Assumption, ForeseenDeparture, Stage
from gridsieve.tools.check.words import listing

MOST_CONTROLLERS = 64
MOST_HOPS = 8
MOST_LOAD = 0.9
SLOWEST_SYNC = 50  # rounds; a moving setpoint must be committed every 100

State = dict[Assumption, str]  # what is wrong, in words


def _blocks_commits(event: Event, settings: Settings) -> bool:
    slow = event.delay_ms > SLOWEST_SYNC * settings.round_ms
    return event.do == "disk" and (event.fault == "full" or slow)


def _event_states(
    island: Island, events: list[Event], settings: Settings
) -> Iterator[tuple[int, State]]:
    standing = Standing(island, settings)
    names = island.nodes
    hits = [standing.hit(event) for event in events if event.do != "load"]
    waiting = sorted(hits, key=lambda hit: -hit.event.at)
    current: list[MaskedEvent] = []

    def named(nodes: int) -> str:
        return listing([names[node] for node in graph.members(nodes)])

    for round in sorted({0, *turning_points(hits)}):
        while waiting and waiting[-1].event.at <= round:
            current.append(waiting.pop())
        current = [hit for hit in current if hit.event.active(round) or hit.compromises(round)]
        bad = compromised(current, round)
        links, running = standing.reach(current, round)
        state: State = {}
        if exposed := graph.exposed(standing.links, bad, standing.f):
            state["neighbors"] = f"more than {standing.f} compromised next to {named(exposed)}"
        for piece in graph.pieces(links, running):
            if piece & ~bad and 2 * (piece & bad).bit_count() >= piece.bit_count():
                state["minority"] = (
                    f"{(piece & bad).bit_count()} compromised among the {piece.bit_count()} nodes "
                    f"in reach of each other: {named(piece & bad)}"
                )
        healthy = graph.pieces(links, running & ~bad)
        if len(healthy) > 1:
            smallest = min(healthy, key=int.bit_count)
            state["connected"] = (
                f"the healthy nodes are in {len(healthy)} pieces; the smallest is {named(smallest)}"
            )
        for hit in current:
            if _blocks_commits(hit.event, settings):
                state["disk"] = f"the setpoint of {named(hit.nodes)} cannot be committed in time"
        yield round, state


def _load_state(stage: Stage, limits: Limits) -> State:
    state: State = {}
    steady = stage.steady
    if abs(stage.load) > MOST_LOAD + 1e-9:
        state["load"] = f"the net load is {stage.load:.3f} of the ratings, beyond {MOST_LOAD}"
    if steady is None:
        state["steady_state"] = "the lines are too weak for any steady state with equal shares"
    elif steady.voltage_margin < 0:
        low, high = limits.voltage
        worst = steady.lowest_bus if steady.lowest_bus.voltage < low else steady.highest_bus
        state["steady_state"] = (
            f"equal shares put {worst.bus} at {worst.voltage:.4f}, outside {low:g} to {high:g}"
        )
    elif steady.share_margin < 0:
        state["steady_state"] = f"the equal share is {steady.share:.3f}, beyond {limits.share:g}"
    return state


def _stretches(states: list[tuple[int, State]], rounds: int) -> list[ForeseenDeparture]:
    """Join the states that follow each other. A stretch keeps the words of its start."""
    found: list[ForeseenDeparture] = []
    going: dict[Assumption, ForeseenDeparture] = {}
    for round, state in states:
        if round >= rounds:
            break
        for assumption in going.keys() - state.keys():
            going.pop(assumption).until = round
        for assumption, words in state.items():
            if assumption not in going:
                found.append(
                    ForeseenDeparture(assumption=assumption, start=round, until=rounds, words=words)
                )
                going[assumption] = found[-1]
    return found


def departures(
    island: Island, events: list[Event], settings: Settings, span: int | None, stages: list[Stage]
) -> list[ForeseenDeparture]:
    shape: State = {}
    if (count := island.size) > MOST_CONTROLLERS:
        shape["size"] = f"{count} controllers are more than {MOST_CONTROLLERS}"
    if span is not None and span > MOST_HOPS:
        shape["span"] = f"the links span {span} hops, more than {MOST_HOPS}"
    if lone := [n for n, row in zip(island.nodes, island.neighbors(), strict=True) if not row]:
        shape["unlinked"] = f"without any link, the setpoint of {listing(lone)} must be held"
    timelines = [
        [(0, shape)],
        [(stage.round, _load_state(stage, settings.limits)) for stage in stages],
        list(_event_states(island, events, settings)),
    ]
    found = [one for states in timelines for one in _stretches(states, settings.rounds)]
    return sorted(found, key=lambda one: one.start)
