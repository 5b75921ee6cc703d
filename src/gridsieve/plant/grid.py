"""One island's plant, a round at a time: setpoints in, truth and sensor readings out."""

from __future__ import annotations

import math
from array import array
from typing import TYPE_CHECKING, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.sample import Sample, blank_sample
from gridsieve.plant.circuit import Circuit, line_ends
from gridsieve.plant.draws import Stream, true_droops, true_ohms
from gridsieve.plant.mesh import zeros
from gridsieve.plant.sensors import Bank, SensorFault
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island, Scenario

HIGHEST_SETPOINT: Final = 2.0  # a converter accepts 0 up to this


@final
class Plant:
    """Write `setpoints`, call `step`, then read the buffers or take a `sample`.

    The buffers are per unit, by controller index, and stay where they are for the plant's life.
    ``line_currents[line_start[i]:line_start[i + 1]]`` are the line readings of controller i.
    A meter keeps a setpoint and a reference like any converter, and carries no current.
    """

    def __init__(self, scenario: Scenario, island: Island) -> None:
        self._seed, self._name = scenario.seed, island.name
        self._index = {node: index for index, node in enumerate(island.nodes)}
        self._schedule = Schedule(scenario, island)
        self._circuit = Circuit(island, true_ohms(scenario, island), self._schedule)
        self._circuit.stiffness = vec[float]([1.0 / d for d in true_droops(scenario, island)])
        lag_ms = scenario.converters.lag_ms
        self._lag = math.exp(-scenario.round_ms / lag_ms) if lag_ms else 0.0
        self._round: i64 = -1

        count, ends = island.size, line_ends(island)
        place = {bus.name: at for at, bus in enumerate(island.bus_order)}
        self._converters: i64 = len(island.converters)
        self._buses = vec[i64]([place[name] for name in island.node_buses])
        taps = [
            [
                (line, (1.0 if bus == start else -1.0) / base_kw)
                for line, (start, end) in enumerate(ends)
                if bus in (start, end)
            ]
            for bus, base_kw in zip(list(self._buses), island.base_kw, strict=True)
        ]
        offsets = [0]
        for row in taps:
            offsets.append(offsets[-1] + len(row))
        self._tap_line = vec[i64]([line for row in taps for line, _ in row])
        self._tap_scale = vec[float]([scale for row in taps for _, scale in row])
        self._tap_current = zeros(offsets[-1])

        self.line_start = vec[i64](offsets)
        self._voltmeters = self._bank(scenario, "voltage", count)
        self._ammeters = self._bank(scenario, "current", count)
        self._line_sensors = self._bank(scenario, "line", offsets[-1])
        if step_v := scenario.sensors.resolution_v:
            self._voltmeters.steps = vec[float]([step_v / island.volts] * count)
        if step_a := scenario.sensors.resolution_a:
            step_kw = step_a * island.volts / 1000.0
            steps = [step_kw / kw for kw in island.base_kw]
            self._ammeters.steps = vec[float](steps)
            self._line_sensors.steps = vec[float]([steps[i] for i in range(count) for _ in taps[i]])
        for event in scenario.events:
            self._break_sensors(event)

        self.setpoints = array("d", [1.0] * count)  # the only buffer that NumPy may write to
        self.followed = vec[float]([1.0] * count)  # the setpoints that the converters accepted
        self.reference = self._circuit.reference = vec[float]([1.0] * count)
        self.voltage = zeros(count)
        self.bus_voltage = zeros(len(island.plain_buses))  # of the buses without a converter
        self.share = self._circuit.share = zeros(count)
        self.sensed_voltage = self._voltmeters.readings
        self.sensed_share = self._ammeters.readings
        self.line_currents = self._line_sensors.readings

    def _bank(self, scenario: Scenario, kind: str, count: int) -> Bank:
        sensors = scenario.sensors
        return Bank(
            count,
            sensors.voltage_error if kind == "voltage" else sensors.current_error,
            sensors.voltage_noise if kind == "voltage" else sensors.current_noise,
            Stream(self._seed, self._name, kind),
        )

    def apply(self, number: int, event: Event) -> None:
        """Schedule one more event, if it is one for this plant."""
        self._schedule.apply(number, event)
        self._break_sensors(event)

    def _break_sensors(self, event: Event) -> None:
        if event.sensor is None:
            return
        for node in event.nodes:
            index = self._index.get(node)
            if index is None:
                continue
            purpose = f"{event.sensor}/{node}/{event.at}/{event.size}"
            stream = Stream(self._seed, self._name, purpose)
            if event.sensor != "line":
                bank = self._voltmeters if event.sensor == "voltage" else self._ammeters
                bank.add(SensorFault(event, index, stream))
            elif self.line_start[index] < self.line_start[index + 1]:
                self._line_sensors.add(SensorFault(event, self.line_start[index], stream))

    def resume(
        self,
        setpoints: list[float],
        voltages: list[float],
        sensed_voltage: list[float],
        sensed_share: list[float],
    ) -> None:
        """Carry on from an earlier plant's last row. The next `step` may be of any later round.

        Stuck sensors hold what they read in that row; a stuck line sensor, its next reading.
        """
        for index, setpoint in enumerate(setpoints):
            self.setpoints[index] = setpoint
            self.followed[index] = setpoint
            self.reference[index] = setpoint
        # Where several operating points are stable, the one that holds depends on the last.
        for bus in range(i64(len(self._circuit.voltage))):
            self._circuit.voltage[bus] = math.fsum(voltages) / len(voltages)
        for index, voltage in enumerate(voltages):
            self._circuit.voltage[self._buses[index]] = voltage
        self._voltmeters.recall(sensed_voltage)
        self._ammeters.recall(sensed_share)

    def step(self, round: i64) -> None:
        """Let one round pass, and settle under this round's loads, limits and lines."""
        circuit = self._circuit
        setpoints, followed, reference = vec[float](self.setpoints), self.followed, self.reference
        count: i64 = len(setpoints)
        for index in range(count):
            wanted = setpoints[index]
            if 0.0 <= wanted <= HIGHEST_SETPOINT:
                followed[index] = wanted
            elif not math.isnan(wanted):
                followed[index] = 0.0 if wanted < 0.0 else HIGHEST_SETPOINT
            reference[index] = followed[index] + self._lag * (reference[index] - followed[index])
        self._schedule.advance(round)
        circuit.rewire()
        circuit.settle()

        for index in range(count):
            self.voltage[index] = circuit.voltage[self._buses[index]]
        for index in range(i64(len(self.bus_voltage))):
            self.bus_voltage[index] = circuit.voltage[self._converters + index]
        for tap in range(i64(len(self._tap_line))):
            self._tap_current[tap] = self._tap_scale[tap] * circuit.flow[self._tap_line[tap]]
        self._voltmeters.read(round, self.voltage)
        self._ammeters.read(round, self.share)
        self._line_sensors.read(round, self._tap_current)
        self._round = round

    def report_limits(self, index: i64, at_floor: bool, at_ceiling: bool) -> None:
        """For a plant that is never stepped, as its buffers are filled from a rig."""
        circuit = self._circuit
        circuit.limited[index] = 1 if at_ceiling else -1 if at_floor else 0
        circuit.floor[index] = circuit.ceiling[index] - (0.0 if at_floor and at_ceiling else 1.0)

    def at_floor(self, index: i64) -> bool:
        """Whether the converter is at its lower limit. A tripped one, or a meter, is at both."""
        if index >= self._converters:
            return True
        circuit = self._circuit
        return circuit.limited[index] < 0 or circuit.floor[index] == circuit.ceiling[index]

    def at_ceiling(self, index: i64) -> bool:
        return index >= self._converters or self._circuit.limited[index] > 0

    def sample(self, index: i64, spare: Sample | None = None) -> Sample:
        """What converter `index` tells its controller about the last step, in `spare` if given."""
        first: i64 = self.line_start[index]
        lines: i64 = self.line_start[index + 1] - first
        sample = blank_sample(lines) if spare is None else spare
        sample.round = self._round
        sample.voltage, sample.share = self.sensed_voltage[index], self.sensed_share[index]
        sample.reference, sample.setpoint = self.reference[index], self.followed[index]
        sample.at_floor, sample.at_ceiling = self.at_floor(index), self.at_ceiling(index)
        for line in range(lines):
            sample.line_currents[line] = self.line_currents[first + line]
        return sample
