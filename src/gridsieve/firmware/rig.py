"""A rig in a plant's place: each round reads its sensors, and then writes the new setpoints."""

import math
import time
from collections import deque
from collections.abc import Callable

from gridsieve.control.params import TIMELY_ROUNDS, clip
from gridsieve.errors import SimulatorError
from gridsieve.firmware.loan import Borrower
from gridsieve.firmware.modbus import Codec, Device, Lost, Refused, Words, blocks
from gridsieve.plant.model import AT_CEILING, AT_FLOOR, Model
from gridsieve.records.observations import NoRig, Note, Observation
from gridsieve.scenario import rigs, sheets
from gridsieve.scenario.model import Rig, Scenario, WordAddress
from gridsieve.scenario.rigs import Signal
from gridsieve.scenario.schedule import Schedule

_RETRY_S = 0.1
_LOWEST_VOLTAGE = 0.7  # under which no equation is stated for a load
_LIMITS = ("at_floor", AT_FLOOR), ("at_ceiling", AT_CEILING)
_SLOW_ROUNDS = TIMELY_ROUNDS / 2  # an answer that takes longer counts as a lost connection
_LAG_AWAITED = 0.4  # of `lag_ms`, between two moves; the run's own slowdown always leaves that


class RigModel(Model):
    """Its readings stand for the truth. ``position`` gives the clock's, in rounds."""

    def __init__(
        self,
        scenario: Scenario,
        rig: Rig,
        position: Callable[[], float],
        tell: Callable[[Observation], None],
    ) -> None:
        self._island = island = scenario.islands[0]
        super().__init__(island)
        self.is_sensed = True
        self._position = position
        self._tell = tell
        self._device = Device(rig)
        self._borrower = Borrower(rig)
        self._codecs = {signal: Codec(one) for signal, one in rigs.by_signal(rig).items()}
        self._writes = blocks(one for one in rig.registers if one.signal == "setpoint")
        # The setpoints are read last, so that no reading shows a change of them before they do.
        written = set[WordAddress]().union(*self._writes)
        self._reads = sorted(blocks(rig.registers), key=lambda run: not written.isdisjoint(run))
        self._buses = island.node_buses
        self._amperes = [1000 * kw / island.volts for kw in island.base_kw]
        self._lines = [
            (signal, amperes)
            for bus, amperes in zip(self._buses, self._amperes, strict=True)
            for signal in rigs.lines_at(island, bus)
        ]
        self._setpoints = [self._codecs[Signal(bus.name, "setpoint")] for bus in island.converters]
        self._contacts = rigs.contacts(rig, island)
        self._limits = scenario.setpoint_limits
        self._stated = Schedule(scenario, island)
        self._stated.advance(0)
        stated, self._timeout_s = sheets.by_node(scenario, island), rig.timeout_s
        self._steps_v = [sheet.voltage_step * island.volts for sheet in stated]
        # By converter: when it was given which setpoint, as far back as it may still show one.
        self._given = [deque[tuple[float, float]]() for _ in self._setpoints]
        self._settled_at = [0.0] * len(self._setpoints)  # when it may be given its next move
        self._settling_s = [_LAG_AWAITED * sheet.lag_ms / 1000 for sheet in stated]
        self._apart_since: dict[int, float] = {}  # if it has been answering with another
        self._written: Words = {}  # that the rig has accepted
        self._round_s = scenario.round_ms / 1000
        self._ready_at = 0.0  # for the next request
        self._trouble: str | None = None
        self._was_slow = False
        for index in range(island.size):
            self.state.setpoints[index] = math.nan  # each keeps its own until it is given one

    def step(self, round: int) -> bool:
        position = self._position
        if self._trouble is None or time.monotonic() >= self._ready_at:
            time.sleep(max(0.0, self._ready_at - time.monotonic()))
            if (began := position()) > round + 1:
                return False  # the past cannot be read
            if self._exchange(round):
                if (took := position() - began) < _SLOW_ROUNDS:
                    return True
                self._tell_slow(round, took)
        self._tell(NoRig(round, max(round, math.ceil(position())) + 1))
        return False

    def _tell_slow(self, round: int, took: float) -> None:
        if not self._was_slow:
            self._was_slow = True
            words = (
                f"round {round}: {self._device.name} took {took:.1f} rounds to answer, and from "
                f"{_SLOW_ROUNDS:g} on it counts as lost. If it stays so, give a larger --slowdown"
            )
            self._tell(Note(round, words))

    def _exchange(self, round: int) -> bool:
        """Whether the rig answers, and is at setpoints that it was given."""
        words: Words = {}
        try:
            words = self._device.read(self._reads)
            followed = [self._followed(index, words) for index in range(len(self._setpoints))]
            if obeys := not any(map(math.isnan, followed)):
                self._sense(words, followed)
            else:
                self._written = {}
            self._drive(words, followed)
        except Lost as error:
            if self._trouble is None:
                self._tell(Note(round, f"round {round}: lost {error}"))
            if not (words and isinstance(error, Refused)):  # else it answers, and takes no write
                self._apart_since.clear()
            self._trouble, self._ready_at = str(error), time.monotonic() + _RETRY_S
            return False
        # The controllers count on this much time for a converter to follow its setpoint.
        self._trouble, self._ready_at = None, time.monotonic() + Rig.SETTLING * self._round_s
        return obeys

    def _sense(self, words: Words, setpoints: list[float]) -> None:
        state, volts = self.state, self._island.volts
        values = {signal: codec.decode(words) for signal, codec in self._codecs.items()}
        for index, bus in enumerate(self._buses):
            state.voltage[index] = values[Signal(bus, "voltage")] / volts
            if index < len(self._setpoints):
                state.share[index] = values[Signal(bus, "current")] / self._amperes[index]
                flags = (flag for name, flag in _LIMITS if values.get(Signal(bus, name)))
                state.limits[index] = sum(flags)
                followed = setpoints[index]
                if time.monotonic() < self._settled_at[index]:  # so its controller waits
                    followed = values[Signal(bus, "setpoint")] / volts
            else:  # a meter, whose setpoint goes nowhere
                followed = 1.0 if math.isnan(state.setpoints[index]) else state.setpoints[index]
            state.followed[index] = state.reference[index] = followed
        for tap, (signal, amperes) in enumerate(self._lines):
            state.line_currents[tap] = values[signal] / amperes
        for index, plain in enumerate(self._island.plain_buses):
            state.bus_voltage[index] = values[Signal(plain.name, "voltage")] / volts
        for line, contact in self._contacts.items():
            state.open_lines[line] = float(bool(values[contact]) == (contact.name == "open"))
        if self._island.records_own_loads:
            self._sense_loads(values)

    def _sense_loads(self, values: dict[Signal, float]) -> None:
        """What each bus's ammeter reads beyond its stated loads counts as a constant current."""
        buses, volts, stated = self._island.bus_order, self._island.volts, self._stated
        for at, bus in enumerate(buses):
            if (amperes := values.get(Signal(bus.name, "load"))) is not None:
                voltage = max(values[Signal(bus.name, "voltage")] / volts, _LOWEST_VOLTAGE)
                kw = stated.power_kw[at] / voltage + stated.resistance_kw[at] * voltage
                kw += stated.current_kw[at]
                self.state.own_loads[len(buses) + at] = amperes * volts / 1000 - kw

    def _followed(self, index: int, words: Words) -> float:
        """NaN if it was not given. A controller steers once it sees its own, digit for digit."""
        volts, now = self._island.volts, time.monotonic()
        found_v = self._setpoints[index].decode(words)
        if not (given := self._given[index]):
            return found_v / volts
        while len(given) > 1 and given[1][0] < now - self._timeout_s:
            given.popleft()
        asked, step_v = given[-1][1], self._steps_v[index]
        kept = [value for _, value in given if abs(found_v - value * volts) <= step_v]
        if kept:
            self._apart_since.pop(index, None)
            return asked if asked in kept else found_v / volts
        if now - self._apart_since.setdefault(index, now) > self._timeout_s:
            raise SimulatorError(
                f"{self._device.name} does not keep its setpoints: that of bus "
                f"{self._buses[index]!r} reads back {found_v:g} V, not {asked * volts:g} V. Is it "
                "in local mode, or does something else write to it? If it rounds them, state that "
                "in sensors.resolution_v; if it shows them late, raise rig.timeout_s"
            )
        return math.nan

    def _drive(self, words: Words, followed: list[float]) -> None:
        """Write each setpoint that is new, or that the rig does not show."""
        (low, high), volts = self._limits, self._island.volts
        wanted, due = dict(words), set[WordAddress]()
        for index, codec in enumerate(self._setpoints):
            if not math.isnan(setpoint := self.state.setpoints[index]):
                encoded = codec.encode(setpoint * volts, low * volts, high * volts)
                if not self._given[index]:  # it may go on showing its own for a while
                    self._given[index].append((time.monotonic(), codec.decode(words) / volts))
                if (asked := clip(setpoint, low, high)) != self._given[index][-1][1]:
                    self._settled_at[index] = time.monotonic() + self._settling_s[index]
                self._given[index].append((time.monotonic(), asked))
                wanted |= encoded
                if followed[index] != asked or not encoded.items() <= self._written.items():
                    due.update(encoded)
        if changed := [run for run in self._writes if not due.isdisjoint(run)]:
            self._written = {}
            with self._borrower.writing():
                self._device.write(changed, wanted)
        self._written = wanted
