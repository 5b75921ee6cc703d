"""An island's steady state under each of its loads, against the safe limits."""

from collections.abc import Sequence

from gridsieve.plant.steady import SteadyState
from gridsieve.scenario.conditions import telling_rounds
from gridsieve.scenario.model import Event, Island, Limits, Scenario, Series
from gridsieve.scenario.schedule import Schedule
from gridsieve.tools.check.result import Level, Operation, Stage


def _voltage_margin(state: SteadyState, limits: Limits) -> float:
    levels, (low, high) = state.circuit.voltage, limits.voltage
    return min(high - max(levels), min(levels) - low)


def _operation(stated: SteadyState, hot: SteadyState, limits: Limits) -> Operation | None:
    share = stated.find()
    if share is None:
        return None
    circuit = stated.circuit
    levels = list(circuit.voltage)
    converters = levels[: len(circuit.rating)]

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
    )


def stages(
    island: Island,
    events: list[Event],
    line_error: float,
    series: Sequence[Series] = (),
    limits: Limits | None = None,
) -> list[Stage]:
    part = Scenario(islands=[island], events=events, series=list(series))
    schedule = Schedule(part, island)
    stated = SteadyState(island, [line.ohm for line in island.lines], schedule)
    hot = SteadyState(island, [line.ohm * (1.0 + line_error) for line in island.lines], schedule)
    found = []
    for round in telling_rounds(part):
        schedule.advance(round)
        load = stated.circuit.nominal_load()
        found.append(
            Stage(round=round, load=load, steady=_operation(stated, hot, limits or part.limits))
        )
    return found


def unchecked(island: Island) -> list[str]:
    """The converters whose line currents no other node measures from the far end."""
    names = set(island.node_buses)
    ends = [(line.start, line.end) for line in island.lines]
    checked = {name for pair in ends if names.issuperset(pair) for name in pair}
    return [f"{island.name}/{bus.name}" for bus in island.converters if bus.name not in checked]
