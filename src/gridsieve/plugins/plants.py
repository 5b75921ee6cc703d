"""An island's plant: the built-in one, or the user's own behind the same sensors."""

import math
from collections.abc import Callable, Collection
from copy import deepcopy
from operator import add, sub
from reprlib import repr as shortened
from typing import Any, TypeVar

from librt.vecs import vec

from gridsieve.errors import SimulatorError
from gridsieve.plant.custom import MOST_SNAPSHOT, CustomPlant, Inputs, Outputs, Setup
from gridsieve.plant.grid import Plant
from gridsieve.plant.model import AT_CEILING, AT_FLOOR, Model
from gridsieve.plugins.loading import failure, load
from gridsieve.plugins.plant_inputs import inputs_of, rated_amperes
from gridsieve.scenario.model import Event, Island, Scenario
from gridsieve.scenario.schedule import Schedule

Result = TypeVar("Result")

_MOST_VOLTAGE = 10.0  # per unit; beyond it, an integrator has diverged or a unit is wrong
_MOST_CURRENT = 1000.0  # the same, of all the island's ratings together
_LOADS = ("load_w", "load_a", "load_siemens")
_AT_LIMIT = 1e-6  # of a share


def plant(scenario: Scenario, island: Island) -> Plant:
    """This runs the user's code in this very process."""
    model = CustomModel(scenario, island) if island.plant else None
    return Plant(scenario, island, model)


class CustomModel(Model):
    """Translates between per unit and a ``CustomPlant``, and lets no nonsense through."""

    def __init__(self, scenario: Scenario, island: Island) -> None:
        self._schedule = Schedule(scenario, island)
        super().__init__(island, self._schedule)
        self.name, self._spec, self._volts = island.name, str(island.plant), island.volts
        self._a_per_kw = 1000 / island.volts
        self._rated_a = rated_amperes(island)
        self._most_v, self._most_a = _MOST_VOLTAGE * self._volts, _MOST_CURRENT * sum(self._rated_a)
        self._buses = [f"bus {bus.name!r}" for bus in island.bus_order]
        self._converters = self._buses[: len(self._rated_a)]
        self._lines = [f"the line from {one.start!r} to {one.end!r}" for one in island.lines]
        self._when = "at its start"
        own = deepcopy(island)
        setup = Setup(own, scenario.round_ms / 1000, scenario.seed, own.plant_options)
        self._plant = self._call(load(self._spec, CustomPlant), setup)

    def apply(self, number: int, event: Event) -> None:
        self._schedule.apply(number, event)

    def step(self, round: int) -> bool:
        self._when = f"in round {round}"
        self.accept_setpoints()
        self._schedule.advance(round)
        inputs = inputs_of(self._schedule, round, self.state.followed, self._volts, self._rated_a)
        stated = [list(getattr(inputs, name)) for name in _LOADS]
        outputs = self._call(self._plant.step, inputs)
        if not isinstance(outputs, Outputs):
            raise self._nonsense(f"{shortened(outputs)} from step, and no Outputs")
        self._show(outputs)
        self._show_loads(stated, inputs, outputs)
        return True

    def snapshot(self) -> bytes | None:
        data = self._call(self._plant.snapshot)
        if data is not None and not (isinstance(data, bytes) and len(data) <= MOST_SNAPSHOT):
            raise self._nonsense(f"{shortened(data)} from snapshot, and no bytes of up to 1 MiB")
        return data

    def restore(self, snapshot: bytes) -> None:
        self._call(self._plant.restore, snapshot)

    def end(self) -> None:
        self._when = "at its end"
        self._call(self._plant.close)

    def _call(self, function: Callable[..., Result], *arguments: object) -> Result:
        try:
            return function(*arguments)
        except SimulatorError as error:
            words = f"the plant of {self.name}: {self._when}, plug-in {self._spec}: {error}"
            raise SimulatorError(words) from None
        except (Exception, SystemExit) as error:
            words = f"the plant of {self.name}: {self._when}, {failure(self._spec, error)}"
            raise SimulatorError(words) from error

    def _nonsense(self, what: str) -> SimulatorError:
        words = f"the plant of {self.name}: {self._when}, plug-in {self._spec} returned {what}"
        return SimulatorError(words)

    def _show(self, outputs: Outputs) -> None:
        state, now = self.state, self._schedule
        voltage, share = self._voltages(outputs, "voltage_v"), self._shares(outputs, "current_a")
        amperes = self._numbers(outputs, "line_a", self._lines, self._most_a)
        flow = [one / self._a_per_kw for one in amperes]
        state.take_network(vec[float](voltage), vec[float](flow))
        at_floor, at_ceiling = self._flags(outputs, "at_floor"), self._flags(outputs, "at_ceiling")
        self._show_peaks(outputs, voltage, share)
        for index, given in enumerate(share):
            floor, ceiling = now.min_share[index], now.max_share[index]
            low = at_floor[index] if at_floor else given <= floor + _AT_LIMIT
            high = at_ceiling[index] if at_ceiling else given >= ceiling - _AT_LIMIT
            if floor == ceiling:
                low = high = low or high
            state.share[index], state.limits[index] = given, AT_FLOOR * low | AT_CEILING * high
        for index, followed in enumerate(state.followed):
            state.reference[index] = followed

    def _show_loads(self, stated: list[list[float]], inputs: Inputs, outputs: Outputs) -> None:
        """What it has added to its inputs in place, and what it says that it adds.

        A plant that returns none of its loads has not said that the others are 0, so they are NaN.
        """
        own_kw: list[float] = []
        tells = any(getattr(outputs, f"own_{name}") is not None for name in _LOADS)
        units_per_kw = 1000.0, self._a_per_kw, self._a_per_kw / self._volts
        for name, before, per_kw in zip(_LOADS, stated, units_per_kw, strict=True):
            most = self._most_a / self._a_per_kw * per_kw
            added = [0.0 if tells else math.nan] * len(before)
            if getattr(inputs, name) != before:
                added = list(map(sub, self._numbers(inputs, name, self._buses, most), before))
            if getattr(outputs, f"own_{name}") is not None:
                told = self._numbers(outputs, f"own_{name}", self._buses, most)
                added = list(map(add, added, told))
            own_kw += [one / per_kw for one in added]
        for index, kw in enumerate(own_kw[: len(self.state.own_loads)]):
            self.state.own_loads[index] = kw

    def _show_peaks(self, outputs: Outputs, voltage: list[float], share: list[float]) -> None:
        peaks: list[float] = []
        for name, extreme, read, last in (
            ("lowest_v", min, self._voltages, voltage),
            ("highest_v", max, self._voltages, voltage),
            ("lowest_a", min, self._shares, share),
            ("highest_a", max, self._shares, share),
        ):
            told = getattr(outputs, name) is not None
            peaks += map(extreme, last, read(outputs, name)) if told else last
            peaks += [0.0] * (len(voltage) - len(last))  # a bus without a converter has no share
        for index, peak in enumerate(peaks):
            self.state.peaks[index] = peak
        ripple_kw, lines = max(self._ripple_a(share), 0.0) / self._a_per_kw, len(self._lines)
        self.state.take_ripple(vec[float]([0.0] * lines + [ripple_kw] * lines))

    def _ripple_a(self, share: list[float]) -> float:
        """The most that a converter ranged beyond its move. Any line may have carried as much."""
        peaks, buses, before = self.state.peaks, len(self._buses), self.state.share
        return max(
            (peaks[3 * buses + at] - peaks[2 * buses + at] - abs(share[at] - before[at])) * full
            for at, full in enumerate(self._rated_a)
        )

    def _voltages(self, outputs: Outputs, name: str) -> list[float]:
        volts = self._numbers(outputs, name, self._buses, self._most_v)
        return [one / self._volts for one in volts]

    def _shares(self, outputs: Outputs, name: str) -> list[float]:
        amperes = self._numbers(outputs, name, self._converters, self._most_a)
        return [one / full for one, full in zip(amperes, self._rated_a, strict=True)]

    def _numbers(
        self, outputs: Outputs | Inputs, name: str, places: list[str], most: float
    ) -> list[float]:
        values = self._listed(outputs, name, places)
        for place, value in zip(places, values, strict=True):
            if not (isinstance(value, float | int) and -most <= value <= most):
                words = f"{name} = {shortened(value)} for {place}, and no number within ±{most:g}"
                raise self._nonsense(words)
        return list(map(float, values))

    def _flags(self, outputs: Outputs, name: str) -> list[bool] | None:
        if getattr(outputs, name) is None:
            return None
        values = self._listed(outputs, name, self._converters)
        for place, value in zip(self._converters, values, strict=True):
            if not (isinstance(value, float | int) and value in (0, 1)):
                raise self._nonsense(f"{name} = {shortened(value)} for {place}, and no bool")
        return list(map(bool, values))

    def _listed(self, outputs: Outputs | Inputs, name: str, places: list[str]) -> Collection[Any]:
        given = getattr(outputs, name)
        values = given.tolist() if hasattr(given, "tolist") else given
        if not isinstance(values, list | tuple) or len(values) != len(places):
            raise self._nonsense(f"{name} = {shortened(values)}, and no list of {len(places)}")
        return [one.item() if hasattr(one, "dtype") and not one.shape else one for one in values]
