"""Where a correct controller takes each section: equal shares, and a nominal mean voltage."""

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
        self._schedule = schedule
        self._rewirings: i64 = -1
        self._fed: list[list[int]] = []  # the buses of each section that has a converter

    def find(self, around: int | None = None) -> float | None:
        """The share of the converters that no limit of their own holds, even if it is over 1.5.

        Of several sections, that is the most loaded one's, and those without a converter are left
        at nominal. None if the limits leave too little, or if it takes a brownout. Each pass splits
        the loads' currents among the converters, and sends them through the lines. With a bus,
        only the section ``around`` it is solved.
        """
        if self._rewirings != self._schedule.rewirings:
            self._rewire()
        circuit = self.circuit
        voltage, rating = circuit.voltage, circuit.rating
        fed = [buses for buses in self._fed if around is None or around in buses]
        sources = [[bus for bus in buses if bus < len(rating)] for buses in fed]
        values = zeros(len(voltage))
        for at in range(i64(len(voltage))):
            voltage[at] = 1.0
        for _ in range(_PASSES):
            greatest = change = 0.0
            for buses, converters in zip(fed, sources, strict=True):
                for bus in buses:
                    values[bus] = -circuit.load(bus)[0]
                share = self._split(converters, -fsum([values[bus] for bus in buses]))
                if share is None:
                    return None
                if abs(share) > abs(greatest):
                    greatest = share
                for bus in converters:
                    values[bus] += circuit.share[bus] * rating[bus]
            self._mesh.solve(values)
            for buses, converters in zip(fed, sources, strict=True):
                shift = 1.0 - fsum([values[bus] for bus in converters]) / float(len(converters))
                for bus in buses:
                    change = max(change, abs(values[bus] + shift - voltage[bus]))
                    voltage[bus] = values[bus] + shift
            if change <= TOLERANCE:
                return None if circuit.browned_out() else greatest
        return None

    def _rewire(self) -> None:
        """A section's currents will sum to zero, so its one path to ground carries nothing."""
        circuit, self._rewirings = self.circuit, self._schedule.rewirings
        circuit.rewire()
        sections = circuit.sections
        self._fed = [buses for buses in sections if buses[0] < len(circuit.rating)]
        ground = zeros(len(circuit.voltage))
        for buses in sections:
            ground[buses[0]] = circuit.rating[0]
        self._mesh.wire(circuit.conductance)
        self._mesh.factor(ground)

    def _split(self, free: list[int], total: float) -> float | None:
        """Set the shares, as equal as the limits allow, that give this current. Return theirs."""
        circuit = self.circuit
        floors = [-_BEYOND if floor <= -CURRENT_LIMIT else floor for floor in circuit.floor]
        ceilings = [_BEYOND if top >= CURRENT_LIMIT else top for top in circuit.ceiling]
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
