"""What equipment knows of the buses that closed lines join. Currents are kW at nominal voltage."""

from __future__ import annotations

from math import fsum, inf, isnan
from typing import TYPE_CHECKING, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.circuit import BROWNOUT, load_of
from gridsieve.plant.mesh import zeros
from gridsieve.plant.model import AT_CEILING, State
from gridsieve.scenario.breakers import node_buses
from gridsieve.scenario.equipment import ramp_step
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island


@final
class LastRound:
    """The grid as that left it, in ``Island.bus_order``."""

    def __init__(self, island: Island, round_s: float) -> None:
        self.voltage = vec[float]([1.0] * len(island.buses))
        self.share = zeros(len(island.converters))
        self.at_ceiling = vec[bool]([False] * len(self.share))
        self.reach = vec[float]([inf] * len(self.share))  # to which a ramp lets that rise next
        steps = [ramp_step(bus, round_s) for bus in island.converters]
        self._spared = vec[float]([step / 2.0 if step < inf else 0.0 for step in steps])
        self._own_loads = zeros(3 * len(island.buses) if island.records_own_loads else 0)

    def take(self, state: State) -> None:
        converters: i64 = len(self.share)
        for at in range(converters):
            self.voltage[at], self.share[at] = state.voltage[at], state.share[at]
            self.at_ceiling[at] = state.limits[at] & AT_CEILING != 0
        for at in range(i64(len(state.bus_voltage))):
            self.voltage[converters + at] = state.bus_voltage[at]
        for at in range(i64(len(self._own_loads))):
            self._own_loads[at] = 0.0 if isnan(state.own_loads[at]) else state.own_loads[at]

    def sure(self, at: i64) -> float:
        """What a converter can be given next. It holds the voltage with half of its step."""
        return self.reach[at] - self._spared[at]

    def drawn_kw(self, schedule: Schedule, bus: i64, voltage: float) -> float:
        """By this round's loads, and those that a user's plant has added in the last."""
        power, current = schedule.power_kw[bus], schedule.current_kw[bus]
        shunt, own = schedule.resistance_kw[bus], self._own_loads
        if len(own):
            buses: i64 = len(self.voltage)
            power, current = power + own[bus], current + own[buses + bus]
            shunt += own[2 * buses + bus]
        return load_of(power, current, shunt, voltage)[0]


@final
class Section:
    """Its buses are given by their places in ``Island.bus_order``."""

    def __init__(self, island: Island, buses: list[int]) -> None:
        converters, inside = island.converters, set(buses)
        self.buses = vec[i64](buses)
        self.converters = vec[i64]([bus for bus in buses if bus < len(converters)])
        self.solar = vec[i64]([bus for bus in self.converters if converters[bus].mppt])
        self.steered = vec[i64]([bus for bus in self.converters if not converters[bus].mppt])
        self.nodes = vec[i64]([at for at, bus in enumerate(node_buses(island)) if bus in inside])
        self._inside = vec[bool]([bus in inside for bus in range(len(island.buses))])
        self._rating = vec[float](island.base_kw)

    def has(self, bus: i64) -> bool:
        return self._inside[bus]

    def total(self, by_bus: vec[float]) -> float:
        return fsum([by_bus[bus] for bus in self.buses])

    def nominal_kw(self, schedule: Schedule, last: LastRound) -> tuple[float, float]:
        """What its loads draw at nominal voltage, and what its PV and other generation give."""
        load = generation = 0.0
        for bus in self.buses:
            drawn = last.drawn_kw(schedule, bus, 1.0)
            load, generation = load + max(drawn, 0.0), generation - min(drawn, 0.0)
        for at in self.solar:
            generation += self._rating[at] * schedule.max_share[at]
        return load, generation

    def deficit_kw(self, schedule: Schedule, last: LastRound, highest: float = inf) -> float:
        """By how much its loads pass all that its converters can give in this round.

        That is at the last round's voltages, or if they were higher, at the ``highest``.
        Of a ramp's step, only the ``sure`` half counts.
        """
        deficit = 0.0
        for bus in self.buses:
            deficit += last.drawn_kw(schedule, bus, min(max(last.voltage[bus], BROWNOUT), highest))
        for at in self.steered:
            deficit -= self._rating[at] * min(schedule.max_share[at], last.sure(at))
        for at in self.solar:
            power = min(schedule.max_share[at], last.reach[at])
            deficit -= self._rating[at] * power / max(last.voltage[at], BROWNOUT)
        return deficit
