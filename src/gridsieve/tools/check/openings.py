"""Each way in which the scenario splits an island, and whether each section can carry its load."""

from itertools import takewhile

from msgspec.structs import replace

from gridsieve.plant.equipment import Equipment
from gridsieve.plant.steady import SteadyState
from gridsieve.scenario.breakers import breakers, joined_buses
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.check.result import Opening, SectionLoad


def survey(part: Scenario) -> list[Opening]:
    """Through every round in which anything changes. No battery runs empty, and no load is shed."""
    (island,) = part.islands
    if not any(event.lines for event in part.events):
        return []
    schedule = Schedule(part, island)
    state = SteadyState(island, [line.ohm for line in island.lines], schedule)
    endless = [replace(bus, capacity_kwh=None, shed_below=None) for bus in island.buses]
    solar = Equipment(part, replace(island, buses=endless), schedule)
    found: dict[tuple[bool, ...], Opening] = {}
    for round in takewhile(lambda round: round < part.rounds, iter(schedule.next_change, None)):
        closed = tuple(count == 0 for count in schedule.openings)
        if all(closed) or len(pieces := joined_buses(island, closed)) == 1:
            continue
        solar.prepare(round)
        now = [_section(part, schedule, state, buses, round) for buses in pieces]
        if closed not in found:
            found[closed] = _opening(part, closed, pieces, now)
        both = zip(found[closed].sections, now, strict=True)
        found[closed].sections = [max(pair, key=_trouble) for pair in both]
    return list(found.values())


def _trouble(section: SectionLoad) -> tuple[bool, bool, float]:
    return section.dead, not section.carries, abs(section.share or 0.0)


def _section(
    part: Scenario, schedule: Schedule, state: SteadyState, buses: list[int], round: int
) -> SectionLoad:
    circuit, (low, high) = state.circuit, part.limits.voltage
    loads = schedule.power_kw, schedule.current_kw, schedule.resistance_kw
    load_kw = sum(kw[bus] for kw in loads for bus in buses)
    has_source = any(schedule.max_share[bus] > 0 for bus in buses if bus < len(circuit.rating))
    share = state.find(buses[0]) if has_source else None
    inside = all(low <= circuit.voltage[bus] <= high for bus in buses)
    return SectionLoad(
        buses=[f"{circuit.island}/{circuit.names[bus]}" for bus in buses],
        round=round,
        load_kw=load_kw,
        dead=not has_source and load_kw >= 0,
        share=share,
        carries=share is not None and abs(share) <= part.limits.share and inside,
    )


def _opening(
    part: Scenario, closed: tuple[bool, ...], pieces: list[list[int]], sections: list[SectionLoad]
) -> Opening:
    (island,), f = part.islands, part.control.f
    ends = [(f"{island.name}/{line.start}", f"{island.name}/{line.end}") for line in island.lines]
    piece_of = {bus: number for number, buses in enumerate(pieces) for bus in buses}
    poorly_seen = {
        (*ends[line], len(breaker.watchers)): None
        for breaker in breakers(island, f)
        if len(breaker.watchers) <= 2 * f and len({piece_of[end] for end in breaker.ends}) > 1
        for line in breaker.lines
        if not closed[line]
    }
    return Opening(
        round=sections[0].round,
        lines=list(dict.fromkeys(own for own, on in zip(ends, closed, strict=True) if not on)),
        sections=sections,
        poorly_seen=list(poorly_seen),
    )
