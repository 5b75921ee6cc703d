"""One island's plant, a round at a time: setpoints in, truth and sensor readings out."""

from __future__ import annotations

import math
from array import array
from typing import TYPE_CHECKING, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.sample import Sample
from gridsieve.errors import SimulatorError
from gridsieve.plant.circuit import Circuit, line_ends
from gridsieve.plant.draws import Stream, true_ohms
from gridsieve.plant.loads import Loads, places
from gridsieve.plant.mesh import zeros
from gridsieve.plant.overload import browned_out, overload
from gridsieve.plant.sensors import Bank, Fault

if TYPE_CHECKING:
    from gridsieve.scenario.model import Island, Scenario

LAG_MS: Final = 1.5  # the time constant with which a reference follows its setpoint
HIGHEST_SETPOINT: Final = 2.0  # a converter accepts 0 up to this


@final
class Plant:
    """Write `setpoints`, call `step`, then read the buffers or take a `sample`.

    The buffers are per unit, by controller index, and stay where they are for the plant's life.
    ``line_currents[line_start[i]:line_start[i + 1]]`` are the line readings of controller i.
    """

    def __init__(self, scenario: Scenario, island: Island) -> None:
        self._island = island
        self._ohms = true_ohms(scenario, island)
        self._circuit = Circuit(island, self._ohms)
        self._loads = Loads(island, scenario.events)
        self._loads_proven = False  # that the present loads can be carried
        self._lag = math.exp(-scenario.round_ms / LAG_MS)
        self._round: i64 = -1

        rating = self._circuit.rating
        count = len(island.converters)
        taps: list[list[tuple[int, float]]] = [[] for _ in range(count)]
        for line, (start, end) in enumerate(line_ends(island)):
            if start < count:
                taps[start].append((line, 1.0 / rating[start]))
            if end < count:
                taps[end].append((line, -1.0 / rating[end]))
        offsets = [0]
        for row in taps:
            offsets.append(offsets[-1] + len(row))
        self._tap_line = vec[i64]([line for row in taps for line, _ in row])
        self._tap_scale = vec[float]([scale for row in taps for _, scale in row])
        self._tap_current = zeros(offsets[-1])

        self.line_start = vec[i64](offsets)
        self._voltmeters = self._bank(scenario, "voltage", list(range(count + 1)))
        self._ammeters = self._bank(scenario, "current", list(range(count + 1)))
        self._line_meters = self._bank(scenario, "line", offsets)

        self.setpoints = array("d", [1.0] * count)  # the only buffer that NumPy may write to
        self.followed = vec[float]([1.0] * count)  # the setpoints that the converters accepted
        self.reference = self._circuit.reference
        self.voltage = zeros(count)
        self.bus_voltage = zeros(len(island.buses) - count)  # of the buses without a converter
        self.share = self._circuit.share
        self.sensed_voltage = self._voltmeters.readings
        self.sensed_share = self._ammeters.readings
        self.line_currents = self._line_meters.readings

    def _bank(self, scenario: Scenario, kind: str, offsets: list[int]) -> Bank:
        """The sensors of one kind. A fault hits a node's first, if it has any."""
        seed, name, sensors = scenario.seed, self._island.name, scenario.sensors
        bank = Bank(
            offsets[-1],
            sensors.voltage_error if kind == "voltage" else sensors.current_error,
            sensors.voltage_noise if kind == "voltage" else sensors.current_noise,
            Stream(seed, name, kind),
        )
        place = places(self._island)
        faults: list[Fault] = []
        for event in scenario.events:
            if event.do == "sensor" and event.sensor == kind:
                for node in event.nodes:
                    index = place.get(node, len(offsets))
                    if index + 1 < len(offsets) and offsets[index] < offsets[index + 1]:
                        stream = Stream(seed, name, f"{kind}/{node}/{event.at}/{event.size}")
                        faults.append(Fault(event, offsets[index], stream))
        bank.schedule(faults)
        return bank

    def step(self, round: int) -> None:
        """Advance by one round. Raises SimulatorError if the island cannot carry its load."""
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
        if self._loads.apply(round, circuit.scale):
            self._loads_proven = False
        circuit.settle()
        if not self._loads_proven and browned_out(circuit):
            self._prove_loads(round)

        for index in range(count):
            self.voltage[index] = circuit.voltage[index]
        for index in range(i64(len(self.bus_voltage))):
            self.bus_voltage[index] = circuit.voltage[count + index]
        for tap in range(i64(len(self._tap_line))):
            self._tap_current[tap] = self._tap_scale[tap] * circuit.flow[self._tap_line[tap]]
        self._voltmeters.read(round, self.voltage)
        self._ammeters.read(round, self.share)
        self._line_meters.read(round, self._tap_current)
        self._round = round

    def _prove_loads(self, round: int) -> None:
        """A brownout that better setpoints would end is a result. Any other is an error."""
        trial = Circuit(self._island, self._ohms)
        trial.scale = self._circuit.scale
        cause = overload(trial, round)
        if cause is not None:
            raise SimulatorError(cause)
        self._loads_proven = True

    def sample(self, index: i64) -> Sample:
        """What converter `index` tells its controller about the last step."""
        currents = self.line_currents
        return Sample(
            self._round,
            self.sensed_voltage[index],
            self.sensed_share[index],
            self.reference[index],
            self.followed[index],
            [currents[tap] for tap in range(self.line_start[index], self.line_start[index + 1])],
        )
