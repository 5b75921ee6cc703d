"""The parts of a circuit that have a state, each over one implicit stage of ``Transient``.

``begin`` moves the point that a stage starts from ``onward`` toward where the last one ended.
A ``span_s`` is the time that a stage's implicit solve spans.
"""

from __future__ import annotations

from math import exp
from typing import final

from mypy_extensions import i64

from gridsieve.plant.circuit import Circuit, capped, forced, load_of, tracked
from gridsieve.scenario.dynamics import Dynamics


@final
class Bus:
    """Its capacitor, which over a stage acts as a conductance, and its loads."""

    def __init__(self, capacitance: float) -> None:
        self.voltage = self.least = self.most = 0.0
        self._capacitance = capacitance
        self._capacitor = self._load_slope = self._from_voltage = 0.0
        self._power = self._current = self._shunt = 0.0

    def divide(self, span_s: float) -> None:
        self._capacitor = self._capacitance / span_s

    def take(self, circuit: Circuit, at: i64) -> None:
        self.voltage = circuit.voltage[at]
        self._power, self._current, self._shunt = circuit.demand(at)

    def linearize(self) -> float:
        """Gives its conductance to ground."""
        slope = load_of(self._power, self._current, self._shunt, self.voltage)[1]
        self._load_slope = max(slope, -0.5 * self._capacitor)
        return self._capacitor + self._load_slope

    def begin(self, onward: float) -> None:
        self._from_voltage += onward * (self.voltage - self._from_voltage)

    def inflow(self) -> float:
        """The current that would enter the bus at a voltage of 0."""
        drawn = load_of(self._power, self._current, self._shunt, self.voltage)[0]
        return self._capacitor * self._from_voltage - (drawn - self._load_slope * self.voltage)


@final
class Line:
    """Over a stage, its inductor acts as a resistance."""

    def __init__(self, start: i64, end: i64, inductance: float) -> None:
        self.start = start
        self.end = end
        self.flow = self.least = self.most = self.conductance = 0.0
        self._inductance = inductance
        self._inductor = self._from_flow = 0.0

    def divide(self, span_s: float) -> None:
        self._inductor = self._inductance / span_s

    def take(self, circuit: Circuit, at: i64) -> None:
        closed = circuit.conductance[at]
        self.flow, self.conductance = circuit.flow[at], closed / (1.0 + closed * self._inductor)

    def begin(self, onward: float) -> None:
        self._from_flow += onward * (self.flow - self._from_flow)

    def kept(self) -> float:
        """What it would carry between equal voltages."""
        return self.conductance * self._inductor * self._from_flow

    def update(self, across: float) -> None:
        self.flow = self.conductance * (across + self._inductor * self._from_flow)


@final
class Converter:
    """A stage ends with ``share = offset - slope * voltage``. PV with MPPT has no loops.

    At a limit of power, its current loop moves the power. A current would trail the voltage.
    """

    def __init__(self, rating: float, droop: float, gain: float) -> None:
        self.share = self.least = self.most = self.reference = 0.0
        self.limited: i64 = 0
        self._rating = rating
        self._droop = droop
        self._gain = gain
        self._setpoint = self._floor = self._ceiling = self._most_power = self._tracking = 0.0
        self._integral = self._filtered = 0.0
        self._power = self._from_power = 0.0
        self._at_power = False  # that limit held it when the stage was last linearized
        self._kept_integral = self._kept_filtered = 0.0  # between two rounds
        self._from_share = self._from_integral = self._from_filtered = 0.0
        self._offset = self._slope = self._scale = 0.0
        self._held = 0.0  # what the droop's filter keeps of its value at the stage's start
        self._aim = 0.0  # the reference, less the droop of that
        self._first_lag = self._second_lag = 0.0  # what a stage leaves of the way to the setpoint
        self._passed = 0.0  # the part of a change in the share that the filter lets through in one
        self._integrating = self._following = 0.0

    def divide(self, dynamics: Dynamics, at: int, step_s: float, span_s: float) -> None:
        lag_s = dynamics.lag_s[at]
        self._first_lag = exp(-span_s / lag_s) if lag_s else 0.0
        self._second_lag = exp(-(step_s - span_s) / lag_s) if lag_s else 0.0
        self._integrating = span_s * dynamics.integral_rate[at]
        self._following = span_s * dynamics.current_rate[at]
        self._passed = span_s / (span_s + dynamics.droop_filter_s[at])

    def rest(self, share: float, limited: i64) -> None:
        self._kept_integral = self._kept_filtered = self.least = self.most = share
        self.limited = limited

    def take(self, circuit: Circuit, at: i64, setpoint: float) -> None:
        self.share, self.reference = circuit.share[at], circuit.reference[at]
        self._integral, self._filtered = self._kept_integral, self._kept_filtered
        self._floor, self._ceiling = circuit.floor[at], circuit.ceiling[at]
        self._most_power, self._power = circuit.most_power[at], self.share * circuit.voltage[at]
        self._setpoint, self._tracking = setpoint, circuit.tracking[at]

    def give(self, circuit: Circuit, at: i64) -> None:
        circuit.share[at], circuit.reference[at] = self.share, self.reference
        circuit.limited[at] = self.limited
        self._kept_integral, self._kept_filtered = self._integral, self._filtered

    def linearize(self, voltage: float) -> float:
        """Gives its conductance to ground."""
        if self._tracking:
            self._slope = tracked(self._ceiling, self._tracking, voltage)[1]
            return self._rating * self._slope
        self._at_power = self._is_at_power(voltage)
        if self._at_power:
            self._slope = max(self._power, 0.0) / (voltage * voltage)
            return self._rating * self._slope
        gain = 0.0 if self.limited else self._gain * (1.0 + self._integrating)
        following, droop = self._following, self._droop * self._passed
        self._scale = 1.0 / (1.0 + following * (1.0 + gain * droop))
        self._slope = following * gain * self._scale
        return self._rating * self._slope

    def _is_at_power(self, voltage: float) -> bool:
        return self.limited > 0 and voltage > 0.0 and self._ceiling * voltage > self._most_power

    def _share_at_power(self, voltage: float) -> float:
        power = (self._from_power + self._following * self._most_power) / (1.0 + self._following)
        return power / max(voltage, self._most_power / self._ceiling)

    def begin(self, onward: float, is_first: bool) -> None:
        self._from_power += onward * (self._power - self._from_power)
        self._from_share += onward * (self.share - self._from_share)
        self._from_integral += onward * (self._integral - self._from_integral)
        self._from_filtered += onward * (self._filtered - self._from_filtered)
        lag = self._first_lag if is_first else self._second_lag
        self.reference = self._setpoint + lag * (self.reference - self._setpoint)
        self._held = (1.0 - self._passed) * self._from_filtered
        self._aim = self.reference - self._droop * self._held

    def inflow(self, voltage: float) -> float:
        """The current that it would feed at a voltage of 0, on its side of the limits."""
        if self._tracking:
            return self._rating * (self.limit(voltage, 1) + self._slope * voltage)
        if self._at_power:
            return self._rating * (self._share_at_power(voltage) + self._slope * voltage)
        asked = self.limit(voltage, self.limited) if self.limited else self._from_integral
        offset = self._scale * (self._from_share + self._following * asked)
        self._offset = offset + self._slope * self._aim
        return self._rating * self._offset

    def update(self, voltage: float) -> bool:
        """True if it has come onto a limit or left one, so that the stage must be solved again."""
        if self._tracking:
            self.share = self.limit(voltage, 1)
            return False
        integral, integrating = self._from_integral, self._integrating
        if self._at_power:
            self.share = self._share_at_power(voltage)
        else:
            self.share = self._offset - self._slope * voltage
        self._power = self.share * voltage
        self._filtered = self._held + self._passed * self.share
        push = self._gain * (self.reference - self._droop * self._filtered - voltage)
        asked = integral + (1.0 + integrating) * push
        floor, ceiling = self.limit(voltage, -1), self.limit(voltage, 1)
        before = self.limited
        self.limited = 0
        if asked > ceiling or floor == ceiling:
            asked, self.limited = ceiling, 1
        elif asked < floor:
            asked, self.limited = floor, -1
        self._integral = (integral + integrating * asked) / (1.0 + integrating)
        return self.limited != before or self._is_at_power(voltage) != self._at_power

    def limit(self, voltage: float, side: i64) -> float:
        if self._tracking:
            return tracked(self._ceiling, self._tracking, voltage)[0]
        limit = forced(self._ceiling if side > 0 else self._floor, voltage, side)
        return capped(limit, self._most_power, voltage)[0]
