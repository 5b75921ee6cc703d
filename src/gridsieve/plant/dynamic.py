"""The model with dynamics: the settled circuit's parts, with capacitors, inductors and loops."""

from __future__ import annotations

from typing import TYPE_CHECKING

from gridsieve.plant.static import StaticModel
from gridsieve.plant.transient import Transient
from gridsieve.scenario import dynamics

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island, Scenario


class DynamicModel(StaticModel):
    """It starts at rest."""

    def __init__(self, scenario: Scenario, island: Island) -> None:
        super().__init__(scenario, island)
        parts, round_s = dynamics.of(scenario, island), scenario.round_ms / 1000
        self.transient = Transient(self.circuit, parts, round_s, self.state.peaks)
        self._started = False

    def step(self, round: int) -> bool:
        if not self._started:
            self._started = super().step(round)
            self.transient.rest()
            return True
        self.accept_setpoints()
        self.schedule.advance(round)
        self.circuit.rewire()
        self.transient.advance(self.state.followed)
        self.show(self.transient.at_limit)
        self.state.take_ripple(self.transient.flow_peaks)
        return True
