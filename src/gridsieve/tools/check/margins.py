"""An island's steady state under each of its loads, against the safe limits."""

from collections.abc import Iterator, Sequence
from itertools import takewhile
from math import inf
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gridsieve.plant.circuit import Circuit, line_ends
from gridsieve.plant.equipment import Equipment
from gridsieve.plant.steady import SteadyState
from gridsieve.scenario import sheets
from gridsieve.scenario.limits import OPEN_ENDED_ROUNDS
from gridsieve.scenario.model import Event, Island, Limits, Scenario, SensorSheet, Series
from gridsieve.scenario.protection import Relay, relays
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.check.result import Level, Operation, Overcurrent, Stage


class Margins(NamedTuple):
    """What all of an island's stages come to."""

    stages: list[Stage]  # the first, those that events begin, and those with an extreme
    turns: list[Stage]  # the first, and each whose `standing` differs from the one before
    trying: list[Stage]  # the hardest for the controllers
    most_kw: list[float]  # by line: the most current that it surely carries
    overcurrents: list[Overcurrent]


def standing(stage: Stage) -> str:
    """What keeps a stage from having a safe steady state; empty if nothing does."""
    if (steady := stage.steady) is None:
        return "limits" if stage.limited else "lines"
    return "voltage" if steady.voltage_margin < 0 else "share" if steady.share_margin < 0 else ""


def _voltage_margin(state: SteadyState, limits: Limits) -> float:
    levels, (low, high) = state.circuit.voltage, limits.voltage
    return min(high - max(levels), min(levels) - low)


def _operation(
    stated: SteadyState, hot: SteadyState, limits: Limits, standby: list[int]
) -> Operation | None:
    share = stated.find()
    if share is None:
        return None
    circuit = stated.circuit
    levels = list(circuit.voltage)
    converters = levels[: len(circuit.rating)]
    given_kw = [max(circuit.share[at], 0.0) * circuit.rating[at] * levels[at] for at in standby]

    def level(voltage: float) -> Level:
        return Level(
            bus=f"{circuit.island}/{circuit.names[levels.index(voltage)]}", voltage=voltage
        )

    return Operation(
        share=share,
        lowest=level(min(converters)),
        highest=level(max(converters)),
        lowest_bus=level(min(levels)),
        highest_bus=level(max(levels)),
        share_margin=limits.share - abs(share),
        voltage_margin=_voltage_margin(stated, limits),
        hot_voltage_margin=None if hot.find() is None else _voltage_margin(hot, limits),
        standby_kw=sum(given_kw) if standby else None,
    )


def _every_stage(part: Scenario) -> Iterator[tuple[Stage, SteadyState]]:
    (island,) = part.islands
    schedule, ohms = Schedule(part, island), [line.ohm for line in island.lines]
    stated, unlimited = (SteadyState(island, ohms, schedule) for _ in range(2))
    unlimited.circuit.lift_limits()
    hot = SteadyState(island, [ohm * (1.0 + part.sensors.line_error) for ohm in ohms], schedule)
    endless = [replace(bus, capacity_kwh=None, shed_below=None) for bus in island.buses]
    solar = Equipment(part, replace(island, buses=endless), schedule)
    standby = [at for at, bus in enumerate(island.converters) if bus.standby]
    for round in takewhile(lambda round: round < part.rounds, iter(schedule.next_change, None)):
        solar.prepare(round)
        steady = _operation(stated, hot, part.limits, standby)
        limited = steady is None and unlimited.find() is not None
        load = stated.circuit.nominal_load()
        yield Stage(round=round, load=load, steady=steady, limited=limited), stated


def _extremes(stage: Stage, state: SteadyState) -> dict[str, float]:
    """The figures of which the greatest is kept."""
    found = {"load": stage.load, "generation": -stage.load}
    if (steady := stage.steady) is None:
        return found | {"lost": abs(stage.load)}
    circuit, hot = state.circuit, steady.hot_voltage_margin
    converters = zip(circuit.rating, circuit.share, strict=True)
    return found | {
        "share": abs(steady.share),
        "voltage": -steady.voltage_margin,
        "hot": inf if hot is None else -hot,
        "held": sum(rating for rating, share in converters if share != steady.share),
    }


def _blur(
    part: Scenario, circuit: Circuit, starts: NDArray[np.intp], ends: NDArray[np.intp]
) -> NDArray[np.float64]:
    """By line, the most kW that its current gains by the ammeters' errors, at a share of 1."""
    (island,) = part.islands
    buses = np.eye(len(circuit.voltage))
    incidence, rating = buses[starts] - buses[ends], np.array(circuit.rating)
    carried = incidence / np.array([[line.ohm] for line in island.lines])
    factors = (carried @ np.linalg.pinv(incidence.T @ carried, hermitian=True))[:, : len(rating)]
    factors -= np.average(factors, axis=1, weights=rating, keepdims=True)  # all make up for it
    errors = sheets.as_arrays(part, island).current_error[: len(rating)]
    return np.asarray(abs(factors) @ (rating * errors))


def _steady_kw(relay: Relay, circuit: Circuit) -> float:
    """Its current, at nominal voltage."""
    at = relay.watches
    if not relay.lines:
        return abs(circuit.share[at] * circuit.rating[at])
    drop = circuit.voltage[circuit.line_start[at]] - circuit.voltage[circuit.line_end[at]]
    return abs(drop * circuit.conductance[at])


def survey(part: Scenario) -> Margins:
    """Go through every round in which a load, a limit or a line of one island changes."""
    (island,) = part.islands
    marked = {0}.union(*({e.at, e.until} for e in part.events if e.kind.moves_grid and e.named))
    kept: dict[int, Stage] = {}
    turns: list[Stage] = []
    greatest: dict[str, tuple[float, Stage]] = {}
    starts, ends = np.array(line_ends(island), np.intp).reshape(-1, 2).T
    most_kw, blur = np.zeros(len(island.lines)), None
    guards, over = relays(island), dict[str, Overcurrent]()
    for stage, state in _every_stage(part):
        for relay in guards if stage.steady else ():
            amperes = 1000 * _steady_kw(relay, state.circuit) / island.volts
            if amperes > relay.setting_a and relay.name not in over:
                over[relay.name] = Overcurrent(
                    part=relay.name, round=stage.round, amperes=amperes, limit_a=relay.setting_a
                )
        if stage.round in marked:
            kept[stage.round] = stage
        if not turns or standing(stage) != standing(turns[-1]):
            turns.append(stage)
        for name, value in _extremes(stage, state).items():
            if name not in greatest or value > greatest[name][0]:
                greatest[name] = value, stage
        if stage.steady and island.lines:
            voltage = np.array(state.circuit.voltage)
            flows = np.array(state.circuit.conductance) * (voltage[starts] - voltage[ends])
            blur = _blur(part, state.circuit, starts, ends) if blur is None else blur
            unsure = blur * abs(stage.steady.share)
            np.maximum(most_kw, abs(flows) - unsure, out=most_kw)
    kept |= {stage.round: stage for _, stage in greatest.values()}
    hard = (greatest[name][1] for name in ("share", "held", "hot") if name in greatest)
    trying = {stage.round: stage for stage in (turns[0], *hard)}
    listed = [kept[at] for at in sorted(kept)]
    return Margins(listed, turns, [*trying.values()], most_kw.tolist(), [*over.values()])


def stages(
    island: Island,
    events: list[Event],
    line_error: float,
    series: Sequence[Series] = (),
    limits: Limits | None = None,
) -> list[Stage]:
    sheet, limits = SensorSheet(line_error=line_error), limits or Limits()
    part = Scenario(islands=[island], events=events, series=[*series], sensors=sheet, limits=limits)
    return survey(replace(part, rounds=OPEN_ENDED_ROUNDS)).stages


def unchecked(island: Island) -> list[str]:
    """The converters whose line currents no other node measures from the far end."""
    names = set(island.node_buses)
    ends = [(line.start, line.end) for line in island.lines]
    checked = {name for pair in ends if names.issuperset(pair) for name in pair}
    return [f"{island.name}/{bus.name}" for bus in island.converters if bus.name not in checked]
