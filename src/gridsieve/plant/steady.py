"""Where a correct controller takes an island: equal shares, and a nominal mean voltage."""

from __future__ import annotations

from math import fsum
from typing import TYPE_CHECKING, Final, final

from mypy_extensions import i64

from gridsieve.plant.circuit import TOLERANCE, Circuit, line_ends
from gridsieve.plant.mesh import Mesh, zeros
from gridsieve.plant.overload import browned_out

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island

_PASSES: Final = 500


@final
class SteadyState:
    """Write ``circuit.scale``, call `find`, then read ``circuit.voltage``."""

    def __init__(self, island: Island, ohms: list[float]) -> None:
        self.circuit = Circuit(island, ohms)
        count = len(island.buses)
        self._mesh = Mesh(count, line_ends(island), list(self.circuit.conductance))
        # The currents will sum to zero, so this one path to ground carries nothing.
        ground = zeros(count)
        ground[0] = self.circuit.rating[0]
        self._mesh.factor(ground)

    def find(self) -> float | None:
        """The common share, whatever the current limit. None if it takes a brownout, or worse.

        Each pass splits the loads' currents by rating, and sends them through the lines.
        """
        circuit = self.circuit
        voltage, rating = circuit.voltage, circuit.rating
        buses: i64 = len(voltage)
        converters: i64 = len(rating)
        values = zeros(buses)
        for bus in range(buses):
            voltage[bus] = 1.0
        for _ in range(_PASSES):
            for bus in range(buses):
                values[bus] = -circuit.load(bus)[0]
            share = -fsum(values) / fsum(rating)
            for bus in range(converters):
                values[bus] += share * rating[bus]
            self._mesh.solve(values)
            shift = 1.0 - fsum(values[:converters]) / float(converters)
            change = 0.0
            for bus in range(buses):
                change = max(change, abs(values[bus] + shift - voltage[bus]))
                voltage[bus] = values[bus] + shift
            if change <= TOLERANCE:
                return None if browned_out(circuit) else share
        return None
