"""Where an island would come to rest: equal shares, and the mean converter voltage nominal."""

import numpy as np

from gridsieve.judge.terms import Array
from gridsieve.scenario.model import Island

_STEPS = 60
_SETTLED = 1e-7


class Circuit:
    """An island in per-unit voltages and kilowatts, with each line at its highest resistance."""

    def __init__(self, island: Island, line_error: float) -> None:
        buses, volts = island.buses, island.volts
        self.place = {f"{island.name}/{bus.name}": at for at, bus in enumerate(buses)}
        self._rating = np.array([bus.rating_kw or 0.0 for bus in buses])
        self._power = np.array([bus.load_kw for bus in buses])
        self._current = np.array([bus.load_a * volts / 1000 for bus in buses])
        self._shunt = np.array([volts**2 / 1000 / (bus.load_ohm or np.inf) for bus in buses])

        # Kirchhoff at each bus, with the common share as one more unknown, and the mean voltage.
        system = np.zeros((len(buses) + 1, len(buses) + 1))
        for line in island.lines:
            a, b = (self.place[f"{island.name}/{end}"] for end in (line.start, line.end))
            conductance = volts**2 / 1000 / (line.ohm * (1 + line_error))
            system[[a, b, a, b], [a, b, b, a]] += conductance * np.array([1, 1, -1, -1])
        system[:-1, -1] = -self._rating
        system[-1, :-1] = (self._rating > 0) / np.count_nonzero(self._rating)
        self._inverse = np.linalg.inv(system)

    def loading(self, scale: Array) -> float:
        """The net load at nominal voltage, over the ratings."""
        return float(abs(scale @ (self._power + self._current + self._shunt)) / self._rating.sum())

    def rest(self, scale: Array) -> tuple[float, float]:
        """The worst converter voltage's distance from nominal, and the share; NaN if none."""
        voltage = np.ones(len(scale))
        for _ in range(_STEPS):
            drawn = scale * (self._power / voltage + self._current + self._shunt * voltage)
            solution = self._inverse @ np.append(-drawn, 1.0)
            moved, voltage = np.abs(solution[:-1] - voltage).max(), solution[:-1]
            if voltage.min() <= 0:
                break
            if moved < _SETTLED:
                return float(np.abs(voltage[self._rating > 0] - 1).max()), abs(float(solution[-1]))
        return np.nan, np.nan
