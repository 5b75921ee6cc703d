"""A circuit's way through one round, with averaged converters, capacitors and inductors.

Units are those of ``Circuit``. With ``error = reference - droop * filtered - voltage``:

    asked        = clip(proportional_gain * error + integral, floor, ceiling)
    integral'    = integral_rate * (asked - integral)
    share'       = current_rate * (asked - share)
    filtered'    = (share - filtered) / droop_filter_s
    C * voltage' = rating * share - load - the currents that leave by lines
    L * flow'    = the voltage across the line - R * flow

Between the limits the second line integrates the error, and at one it keeps the integral from
winding up. So the state at rest is the one that ``Circuit.settle`` finds.

The method is Alexander's diagonally implicit Runge-Kutta of order 2. It is L-stable, so a busbar of
a microohm needs no short step, and both of its stages solve one ``Mesh``.
"""

from __future__ import annotations

from math import ceil, inf, sqrt
from typing import ClassVar, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.circuit import Circuit
from gridsieve.plant.mesh import Mesh, zeros
from gridsieve.plant.parts import Bus, Converter, Line
from gridsieve.scenario.dynamics import Dynamics, trailing_share

_STAGE: Final = 1.0 - 1.0 / sqrt(2.0)  # the part of a step that each stage's implicit solve spans
_ONWARD: Final = (1.0 - _STAGE) / _STAGE  # from the first stage's change to the second's start
_PHASE_ERROR: Final = 0.04  # of the method, per radian, over the square of a step's radians
_ACCURACY: Final = 0.0005  # of a voltage, where a line rings
_RADIANS: Final = 1.3  # the most of the current loop's in a step
# A step's error grows with the transient, so a round in which little moves takes longer steps.
_CALM_STRIDE: Final = 3
_CALM_VOLTAGE: Final = 0.001
_CALM_SHARE: Final = 0.02
_THERE: Final = 1e-7  # how near a share comes to a limit that it is at
_MOST_SWITCHES: Final = 4  # of converters onto and off their limits, within one stage


def longest_step_s(circuit: Circuit, dynamics: Dynamics) -> float:
    """Short enough for the current loop, and for each line that rings enough to be seen."""
    longest, capacitance = _RADIANS / max(dynamics.current_rate), dynamics.capacitance
    for line, inductance in enumerate(dynamics.inductance):
        one, other = capacitance[circuit.line_start[line]], capacitance[circuit.line_end[line]]
        in_series = one * other / (one + other)
        impedance = sqrt(inductance / in_series)
        height = impedance * max(circuit.rating) / 4.0  # after a step of the largest rating
        if height > _ACCURACY:
            radians_of_ringing = max(impedance * circuit.conductance[line], 1.0)
            radians = sqrt(_ACCURACY / (_PHASE_ERROR * height * radians_of_ringing))
            longest = min(longest, radians * sqrt(inductance * in_series))
    return longest


@final
class Transient:
    """Moves the circuit's ``reference``, ``voltage``, ``share``, ``limited`` and ``flow``.

    It keeps each round's extremes in ``peaks`` and ``flow_peaks``, as ``State`` takes them.
    """

    UNSAVED: ClassVar = ("_dynamics",)  # by the scenario

    def __init__(
        self, circuit: Circuit, dynamics: Dynamics, round_s: float, peaks: vec[float]
    ) -> None:
        self._circuit, self._peaks = circuit, peaks
        self._dynamics, self._round_s = dynamics, round_s
        self._most_steps = ceil(round_s / longest_step_s(circuit, dynamics))
        self._calm_steps = ceil(self._most_steps / _CALM_STRIDE)
        buses, lines = len(circuit.voltage), len(circuit.flow)
        ends = [(int(circuit.line_start[at]), int(circuit.line_end[at])) for at in range(lines)]
        self._buses = vec[Bus]([Bus(capacitance) for capacitance in dynamics.capacitance])
        self._lines = vec[Line](
            [Line(ends[at][0], ends[at][1], one) for at, one in enumerate(dynamics.inductance)]
        )
        self._converters = vec[Converter](
            [
                Converter(circuit.rating[at], 1.0 / circuit.stiffness[at], gain)
                for at, gain in enumerate(dynamics.proportional_gain)
            ]
        )
        self._conductance, self.flow_peaks = zeros(lines), zeros(2 * lines)
        self._mesh = Mesh(buses, ends, self._conductance)
        self._ground, self._solved = zeros(buses), zeros(buses)
        # As ``Circuit.limited``, but only once the current has followed what is asked of it.
        self.at_limit = circuit.limited[:]
        trailing = [trailing_share(rate, round_s) for rate in dynamics.current_rate]
        self._there = vec[float]([_THERE + share for share in trailing])
        self.steps: i64 = 0
        self._divide(self._most_steps)

    def _divide(self, steps: int) -> None:
        """From now on, take so many steps in a round."""
        self.steps = steps
        step_s = self._round_s / float(self.steps)
        for bus in self._buses:
            bus.divide(_STAGE * step_s)
        for line in self._lines:
            line.divide(_STAGE * step_s)
        for at, converter in enumerate(self._converters):
            converter.divide(self._dynamics, at, step_s, _STAGE * step_s)

    def rest(self) -> None:
        """Start from the circuit as it has settled."""
        circuit = self._circuit
        for at, bus in enumerate(self._buses):
            bus.least = bus.most = circuit.voltage[at]
        for at, line in enumerate(self._lines):
            line.least = line.most = circuit.flow[at]
        for at, converter in enumerate(self._converters):
            converter.rest(circuit.share[at], circuit.limited[at])
        self._show_peaks()

    def advance(self, setpoints: vec[float]) -> None:
        """One round, under the circuit's present loads, limits and lines."""
        circuit = self._circuit
        self._integrate(setpoints)
        steps = self._calm_steps if self._was_calm() else self._most_steps
        if steps > self.steps:
            self._divide(steps)
            self._integrate(setpoints)
        elif steps < self.steps:
            self._divide(steps)
        for at, bus in enumerate(self._buses):
            circuit.voltage[at] = bus.voltage
        for at, line in enumerate(self._lines):
            circuit.flow[at] = line.flow
        for at, converter in enumerate(self._converters):
            converter.give(circuit, at)
            side = converter.limited
            left = abs(converter.share - converter.limit(circuit.voltage[at], side))
            self.at_limit[at] = side if left <= self._there[at] else i64(0)
        self._show_peaks()

    def _was_calm(self) -> bool:
        for at, bus in enumerate(self._buses):
            start = self._circuit.voltage[at]
            if max(bus.most - start, start - bus.least) >= _CALM_VOLTAGE:
                return False
        for at, converter in enumerate(self._converters):
            start = self._circuit.share[at]
            if max(converter.most - start, start - converter.least) >= _CALM_SHARE:
                return False
        return True

    def _show_peaks(self) -> None:
        peaks, buses, lines = self._peaks, len(self._buses), len(self._lines)
        for at, bus in enumerate(self._buses):
            peaks[at], peaks[buses + at] = bus.least, bus.most
        for at, converter in enumerate(self._converters):
            peaks[2 * buses + at], peaks[3 * buses + at] = converter.least, converter.most
        for at, line in enumerate(self._lines):
            self.flow_peaks[at], self.flow_peaks[lines + at] = line.least, line.most

    def _integrate(self, setpoints: vec[float]) -> None:
        """From where the circuit stands, which stays as it is."""
        for at, bus in enumerate(self._buses):
            bus.take(self._circuit, at)
            bus.least, bus.most = inf, -inf
        for at, line in enumerate(self._lines):
            line.take(self._circuit, at)
            line.least, line.most = inf, -inf
            self._conductance[at] = line.conductance
        for at, converter in enumerate(self._converters):
            converter.take(self._circuit, at, setpoints[at])
            converter.least, converter.most = inf, -inf
        self._mesh.wire(self._conductance)
        self._factor()
        for _step in range(self.steps):
            self._stage(1.0, True)
            self._stage(_ONWARD, False)
            self._note_peaks()

    def _note_peaks(self) -> None:
        for bus in self._buses:
            bus.least, bus.most = min(bus.least, bus.voltage), max(bus.most, bus.voltage)
        for line in self._lines:
            line.least, line.most = min(line.least, line.flow), max(line.most, line.flow)
        for one in self._converters:
            one.least, one.most = min(one.least, one.share), max(one.most, one.share)

    def _factor(self) -> None:
        for at, bus in enumerate(self._buses):
            self._ground[at] = bus.linearize()
        for at, converter in enumerate(self._converters):
            self._ground[at] += converter.linearize(self._buses[at].voltage)
        self._mesh.factor(self._ground)

    def _stage(self, onward: float, is_first: bool) -> None:
        for bus in self._buses:
            bus.begin(onward)
        for line in self._lines:
            line.begin(onward)
        for converter in self._converters:
            converter.begin(onward, is_first)
        for _solve in range(i64(_MOST_SWITCHES)):
            if not self._solve():
                break
            self._factor()
        voltage = self._solved
        for line in self._lines:
            line.update(voltage[line.start] - voltage[line.end])

    def _solve(self) -> bool:
        """The stage's end. True if a converter has come onto a limit there, or left one."""
        solved, buses, converters = self._solved, self._buses, self._converters
        for at in range(i64(len(buses))):
            bus = buses[at]
            solved[at] = bus.inflow()
            if at < len(converters):
                solved[at] += converters[at].inflow(bus.voltage)
        for line in self._lines:
            kept = line.kept()
            solved[line.start] -= kept
            solved[line.end] += kept
        self._mesh.solve(solved)
        switched = False
        for at in range(i64(len(buses))):
            buses[at].voltage = voltage = solved[at]
            if at < len(converters) and converters[at].update(voltage):
                switched = True
        return switched
