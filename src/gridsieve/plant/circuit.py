"""An island's voltages and currents for given converter references.

Voltages are per unit. A current is written as the kilowatts that it carries at nominal voltage,
so a converter's rated current is its ``rating_kw``. Converter buses come first, by index.

The currents that fail to balance at the buses are the gradient of a potential, and the stable
operating points are its minima. `Circuit.settle` walks downhill from the last operating point by
Newton steps. It keeps its factorisation for as long as the steps shrink fast, never steps across
the band between a converter's two limits, and cuts back a step that overshoots at one of them.
Loads give way below `BROWNOUT` and generation above `CURTAIL`, so a minimum always exists.
"""

from __future__ import annotations

from math import fsum
from typing import TYPE_CHECKING, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.errors import SimulatorError
from gridsieve.plant.mesh import Mesh, zeros
from gridsieve.scenario.breakers import joined_buses
from gridsieve.scenario.schedule import CURRENT_LIMIT, Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island

BROWNOUT: Final = 0.7  # below this, loads are resistors and generation is a constant current
CURTAIL: Final = 1.3  # above this, generation fades
SHUTDOWN: Final = 1.5  # and here it is gone
TOLERANCE: Final = 1e-9  # on the last step; the error that is left is far smaller

_STRIDE: Final = 0.1  # the longest step, so that no operating point is jumped over
_SHRINK: Final = 0.02  # steps that shrink more slowly than this need a new factorisation
_STEPS: Final = 5000
_HALVINGS: Final = 50


def line_ends(island: Island) -> list[tuple[int, int]]:
    place = {bus.name: i for i, bus in enumerate(island.bus_order)}
    return [(place[line.start], place[line.end]) for line in island.lines]


def _demand(power: float, current: float, voltage: float) -> tuple[float, float]:
    """What a constant power and a constant current draw, and its slope against the voltage."""
    if BROWNOUT <= voltage <= CURTAIL:
        drawn = power / voltage
        return drawn + current, -drawn / voltage
    if voltage < BROWNOUT:
        slope = (max(power, 0.0) / BROWNOUT + max(current, 0.0)) / BROWNOUT
        return slope * voltage + min(power, 0.0) / BROWNOUT + min(current, 0.0), slope
    drawn = max(power, 0.0) / voltage
    fading = 0.0
    if voltage < SHUTDOWN:
        fading = -(min(power, 0.0) / CURTAIL + min(current, 0.0)) / (SHUTDOWN - CURTAIL)
    return drawn + max(current, 0.0) - fading * (SHUTDOWN - voltage), fading - drawn / voltage


def load_of(power: float, current: float, shunt: float, voltage: float) -> tuple[float, float]:
    """The same with a resistor beside them."""
    drawn, rise = _demand(power, current, voltage)
    return drawn + shunt * voltage, rise + shunt


def forced(limit: float, voltage: float, side: i64) -> tuple[float, float]:
    """A converter's floor (side -1) or ceiling (1) at this voltage, and its slope against it.

    A current that a limit forces gives way as a load's or a generator's does.
    """
    if (limit > 0.0 and voltage > CURTAIL) if side < 0 else (limit < 0.0 and voltage < BROWNOUT):
        drawn, rise = _demand(0.0, -limit, voltage)
        return -drawn, rise
    return limit, 0.0


def capped(limit: tuple[float, float], power: float, voltage: float) -> tuple[float, float]:
    """A limit and its slope as `forced` gives them, held to so much power."""
    if limit[0] * voltage > power and voltage > 0.0:
        return power / voltage, power / (voltage * voltage)
    return limit


def tracked(power: float, most_share: float, voltage: float) -> tuple[float, float]:
    """The share of PV that gives this power as any generation does, and its slope as `forced`."""
    drawn, rise = _demand(-power, 0.0, voltage)
    return (0.0 - drawn, rise) if -drawn < most_share else (most_share, 0.0)


@final
class Circuit:
    """Write `reference`, call `settle`, then read `voltage`, `share`, `limited` and `flow`.

    The loads and limits are those that the schedule has at the time. `rewire` takes its lines.
    """

    def __init__(self, island: Island, ohms: list[float], schedule: Schedule) -> None:
        buses = island.bus_order
        ends = line_ends(island)
        per_siemens = island.volts * island.volts / 1000.0
        self.island = island.name
        self.names = [bus.name for bus in buses]
        self.rating = vec[float]([bus.rating_kw or 0.0 for bus in island.converters])
        self.reference = vec[float]([1.0] * len(self.rating))
        self.stiffness = vec[float](
            [1.0 / (bus.droop or island.droop) for bus in island.converters]
        )
        self.floor = schedule.min_share
        self.ceiling = schedule.max_share
        self.most_power = schedule.max_power
        # Of PV with MPPT, its greatest share, and its ceiling is then a power. Of others, 0.
        self.tracking = zeros(len(self.rating))
        self.limited = vec[i64]([0] * len(self.rating))  # -1 at its floor, 1 at its ceiling
        self.voltage = vec[float]([1.0] * len(buses))
        self.share = zeros(len(self.rating))
        self.flow = zeros(len(ends))  # on each line, from its start to its end
        self._island, self._schedule = island, schedule
        self.sections = [list(range(len(buses)))]  # the buses of each
        self._dead = vec[bool]([False] * len(buses))  # cut off from every source
        self._rewirings: i64 = 0
        self._power = schedule.power_kw
        self._current = schedule.current_kw
        self._shunt = schedule.resistance_kw
        self.line_start = vec[i64]([a for a, _ in ends])
        self.line_end = vec[i64]([b for _, b in ends])
        self._closed = vec[float]([per_siemens / ohm for ohm in ohms])
        self.conductance = self._closed[:]
        self._mesh = Mesh(len(buses), ends, self.conductance)
        self._surplus = zeros(len(buses))  # the current that enters a bus and does not leave
        self._slope = zeros(len(buses))  # each bus's incremental conductance to ground
        self._step = zeros(len(buses))
        self._stale = True

    def lift_limits(self) -> None:
        """From now on, leave out the converters' own limits and trips."""
        self.floor = vec[float]([-CURRENT_LIMIT] * len(self.rating))
        self.ceiling = vec[float]([CURRENT_LIMIT] * len(self.rating))

    def rewire(self) -> None:
        """Open and close the lines as the schedule has them."""
        schedule = self._schedule
        if self._rewirings != schedule.rewirings:
            self._rewirings = schedule.rewirings
            for line in range(i64(len(self._closed))):
                self.conductance[line] = 0.0 if schedule.openings[line] else self._closed[line]
            self._mesh.wire(self.conductance)
            self.sections = joined_buses(self._island, [each > 0.0 for each in self.conductance])
            self._dead = vec[bool]([False] * len(self.voltage))
            self._stale = True

    def settle(self) -> None:
        """Find the stable operating point. A brownout stands only if there is no higher one."""
        if len(self.sections) > 1:
            self._discharge()
        self._descend()
        voltage, dead = self.voltage, self._dead
        for at in range(i64(len(voltage))):
            if voltage[at] < BROWNOUT and not dead[at]:
                highest = max(self.reference[: len(self.rating)])
                for bus in range(i64(len(voltage))):
                    voltage[bus] = 0.0 if dead[bus] else highest
                self._stale = True
                self._descend()
                return

    def _discharge(self) -> None:
        """A section without a source has no voltage, even if no load would draw it down."""
        for buses in self.sections:
            is_dead = not any(self._can_feed(bus) for bus in buses)
            for bus in buses:
                self._dead[bus] = is_dead
                if is_dead and self.voltage[bus] != 0.0:
                    self.voltage[bus], self._stale = 0.0, True

    def _can_feed(self, bus: i64) -> bool:
        has_converter = bus < len(self.rating) and self.ceiling[bus] > 0.0
        return has_converter or self._power[bus] < 0.0 or self._current[bus] < 0.0

    def browned_out(self) -> bool:
        """Whether a bus is so low that its loads give way, or so high that its generation does."""
        return min(self.voltage) < BROWNOUT or max(self.voltage) > CURTAIL

    def _descend(self) -> None:
        """Find the stable operating point that lies downhill of the present one."""
        step, surplus = self._step, self._surplus
        count: i64 = len(step)
        self._balance()
        before = 1e300
        for _ in range(_STEPS):
            fresh = self._stale
            if fresh:
                self._factor()
            for bus in range(count):
                step[bus] = surplus[bus]
            self._mesh.solve(step)
            size = 0.0
            for bus in range(count):
                if not abs(step[bus]) <= size:
                    size = abs(step[bus])
            part = self._into_band(1.0 if size <= _STRIDE else _STRIDE / size)
            self._move(part)
            if size <= TOLERANCE and not self._stale:
                return
            if size <= 1e-15 and fresh:
                return  # a converter sits exactly on its limit
            if size > _SHRINK * before:
                self._stale = True
            if self._stale and self._descent() < 0.0:
                self._cut_back(part)
            before = size
        worst = max([(abs(surplus[i]), name) for i, name in enumerate(self.names)])[1]
        raise SimulatorError(
            f"island {self.island} has no operating point: the currents at bus {worst} "
            "do not balance"
        )

    def load(self, bus: i64) -> tuple[float, float]:
        """What a bus's loads draw at its present voltage, and the slope of that."""
        return load_of(self._power[bus], self._current[bus], self._shunt[bus], self.voltage[bus])

    def demand(self, bus: i64) -> tuple[float, float, float]:
        """Its loads of constant power, current and resistance."""
        return self._power[bus], self._current[bus], self._shunt[bus]

    def most_share(self, bus: i64) -> float:
        """A converter's ceiling, or less if that would be too much power at its present voltage."""
        return capped((self.ceiling[bus], 0.0), self.most_power[bus], self.voltage[bus])[0]

    def nominal_load(self) -> float:
        """The island's net load at nominal voltage, as a fraction of its ratings."""
        return (fsum(self._power) + fsum(self._current) + fsum(self._shunt)) / fsum(self.rating)

    def _into_band(self, part: float) -> float:
        """Shorten a step that would take a converter from one limit to the other.

        Between them it holds the voltage, so an operating point may lie there. Beyond, it does
        not, and a constant-power load would lead on to a collapse.
        """
        for bus in range(i64(len(self.rating))):
            if not self.limited[bus]:
                continue
            floor, ceiling = self.floor[bus], self.most_share(bus)
            if floor < ceiling:
                asked = (self.reference[bus] - self.voltage[bus]) * self.stiffness[bus]
                fall = self._step[bus] * self.stiffness[bus]
                after = asked - part * fall
                if after < floor if self.limited[bus] > 0 else after > ceiling:
                    part = (asked - 0.5 * (floor + ceiling)) / fall
        return part

    def _balance(self) -> None:
        """Work out every current from the present voltages."""
        voltage, surplus, slope = self.voltage, self._surplus, self._slope
        for bus in range(i64(len(voltage))):
            drawn, rise = self.load(bus)
            surplus[bus] = -drawn
            slope[bus] = rise
        for bus in range(i64(len(self.rating))):
            level, rise = voltage[bus], self.stiffness[bus]
            share = (self.reference[bus] - level) * rise
            most = self.most_power[bus]
            floor, floor_rise = capped(forced(self.floor[bus], level, -1), most, level)
            ceiling, ceiling_rise = capped(forced(self.ceiling[bus], level, 1), most, level)
            limited: i64 = 0
            if self.tracking[bus]:
                share, rise = tracked(self.ceiling[bus], self.tracking[bus], level)
                limited = 1
            elif share > ceiling or floor == ceiling:
                share, rise, limited = ceiling, ceiling_rise, 1
            elif share < floor:
                share, rise, limited = floor, floor_rise, -1
            slope[bus] += self.rating[bus] * rise
            if limited != self.limited[bus]:
                self.limited[bus] = limited
                self._stale = True
            self.share[bus] = share
            surplus[bus] += self.rating[bus] * share
        for line in range(i64(len(self.flow))):
            start, end = self.line_start[line], self.line_end[line]
            flow = self.conductance[line] * (voltage[start] - voltage[end])
            self.flow[line] = flow
            surplus[start] -= flow
            surplus[end] += flow

    def _factor(self) -> None:
        self._stale = False
        if not self._mesh.factor(self._slope):
            # Nothing holds the voltage here. Leaving out the negative slopes still leads downhill.
            leak = 1e-6 * min(self.rating)
            self._mesh.factor(vec[float]([max(slope, leak) for slope in self._slope]))

    def _move(self, part: float) -> None:
        voltage, step = self.voltage, self._step
        for bus in range(i64(len(step))):
            voltage[bus] += part * step[bus]
        self._balance()

    def _descent(self) -> float:
        """How fast the potential falls along the step, at the present voltages."""
        total = 0.0
        for bus in range(i64(len(self._step))):
            total += self._surplus[bus] * self._step[bus]
        return total

    def _cut_back(self, part: float) -> None:
        """The step went past the lowest point on its way: go back there, by bisection."""
        for _ in range(_HALVINGS):
            part *= 0.5
            self._move(part if self._descent() > 0.0 else -part)
