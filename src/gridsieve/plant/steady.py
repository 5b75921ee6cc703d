"""Where a correct controller takes an island: equal shares, and a nominal mean voltage."""

from __future__ import annotations

from math import fsum
from typing import TYPE_CHECKING, Final, final

from mypy_extensions import i64

from gridsieve.plant.circuit import TOLERANCE, Circuit, line_ends
from gridsieve.plant.mesh import Mesh, zeros
from gridsieve.scenario.schedule import CURRENT_LIMIT, Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island

_PASSES: Final = 500
_BEYOND: Final = 1e9  # a share that stands for no limit


@final
class SteadyState:
    """Advance the schedule, call `find`, then read ``circuit.voltage`` and ``circuit.share``."""

    def __init__(self, island: Island, ohms: list[float], schedule: Schedule) -> None:
        self.circuit = Circuit(island, ohms, schedule)
        self._mesh = Mesh(len(island.buses), line_ends(island), self.circuit.conductance)
        # The currents will sum to zero, so this one path to ground carries nothing.
        self._ground = zeros(len(island.buses))
        self._ground[0] = self.circuit.rating[0]

    def find(self) -> float | None:
        """The share of the converters that no limit of their own holds, even if it is over 1.5.

        None if those limits leave too little, or if it takes a brownout. Each pass splits the
        loads' currents among the converters, and sends them through the lines.
        """
        circuit = self.circuit
        circuit.rewire()
        self._mesh.wire(circuit.conductance)
        self._mesh.factor(self._ground)
        voltage, rating = circuit.voltage, circuit.rating
        buses: i64 = len(voltage)
        converters: i64 = len(rating)
        values = zeros(buses)
        for bus in range(buses):
            voltage[bus] = 1.0
        for _ in range(_PASSES):
            for bus in range(buses):
                values[bus] = -circuit.load(bus)[0]
            share = self._split(-fsum(values))
            if share is None:
                return None
            for bus in range(converters):
                values[bus] += circuit.share[bus] * rating[bus]
            self._mesh.solve(values)
            shift = 1.0 - fsum(values[:converters]) / float(converters)
            change = 0.0
            for bus in range(buses):
                change = max(change, abs(values[bus] + shift - voltage[bus]))
                voltage[bus] = values[bus] + shift
            if change <= TOLERANCE:
                return None if circuit.browned_out() else share
        return None

    def _split(self, total: float) -> float | None:
        """Set the shares, as equal as the limits allow, that give this current. Return theirs."""
        circuit = self.circuit
        floors = [-_BEYOND if floor <= -CURRENT_LIMIT else floor for floor in circuit.floor]
        ceilings = [_BEYOND if top >= CURRENT_LIMIT else top for top in circuit.ceiling]
        free = list(range(len(floors)))
        while free:
            share = total / fsum([circuit.rating[bus] for bus in free])
            for bus in free:
                circuit.share[bus] = min(max(share, floors[bus]), ceilings[bus])
            excess = fsum([circuit.rating[bus] * (circuit.share[bus] - share) for bus in free])
            if abs(excess) <= 1e-12 * abs(total):
                return share
            # The common share will move against the excess, so these stay at their limits.
            held = {bus for bus in free if (circuit.share[bus] - share) * excess > 0.0}
            total -= fsum([circuit.rating[bus] * circuit.share[bus] for bus in held])
            free = [bus for bus in free if bus not in held]
        return None
