"""The default model: a circuit without inductance or capacitance, which settles in each round."""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.circuit import Circuit
from gridsieve.plant.draws import true_droops, true_ohms
from gridsieve.plant.model import AT_CEILING, AT_FLOOR, Model
from gridsieve.scenario import equipment, sheets
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island, Scenario


class StaticModel(Model):
    def __init__(self, scenario: Scenario, island: Island) -> None:
        self.schedule = Schedule(scenario, island)
        super().__init__(island, self.schedule)
        self.circuit = Circuit(island, true_ohms(scenario, island), self.schedule)
        self.circuit.stiffness = vec[float]([1.0 / d for d in true_droops(scenario, island)])
        self.tracks_power, most = True, equipment.most_share(scenario)
        self.circuit.tracking = vec[float]([most if bus.mppt else 0.0 for bus in island.converters])
        self.circuit.reference = self.state.reference
        self.circuit.share = self.state.share
        lags_ms = [sheet.lag_ms for sheet in sheets.by_node(scenario, island)]
        self._lag = vec[float]([math.exp(-scenario.round_ms / ms) if ms else 0.0 for ms in lags_ms])

    def apply(self, number: int, event: Event) -> None:
        self.schedule.apply(number, event)

    def step(self, round: int) -> bool:
        state, circuit = self.state, self.circuit
        self.accept_setpoints()
        followed, reference, lag = state.followed, state.reference, self._lag
        for index in range(i64(len(followed))):
            reference[index] = followed[index] + lag[index] * (reference[index] - followed[index])
        self.schedule.advance(round)
        circuit.rewire()
        self.settle()
        return True

    def settle(self) -> None:
        """Under the limits that the schedule has now."""
        self.circuit.settle()
        self.show(self.circuit.limited)

    def show(self, at_limit: vec[i64]) -> None:
        """Bring the state up to date with the circuit, whose converters are at these limits."""
        circuit, limits = self.circuit, self.state.limits
        self.state.take_network(circuit.voltage, circuit.flow)
        for index in range(i64(len(at_limit))):
            limited = at_limit[index]
            pinned = limited > 0 and circuit.floor[index] >= circuit.most_share(index)
            at_floor = limited < 0 or pinned
            limits[index] = (AT_FLOOR if at_floor else 0) | (AT_CEILING if limited > 0 else 0)
