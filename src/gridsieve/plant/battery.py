"""A battery's charge. Its powers are per unit of its converter's rating."""

from __future__ import annotations

from math import sqrt
from typing import TYPE_CHECKING, Final, final

from mypy_extensions import i64

from gridsieve.scenario.equipment import INITIAL_SOC, ROUND_TRIP_EFFICIENCY

if TYPE_CHECKING:
    from gridsieve.scenario.model import Bus

_TAPER_SOC: Final = 0.05  # over which a battery that fills up asks for less and less
_TAPER_ROUNDS: Final = 20.0  # that this takes at least, at its rating


@final
class Battery:
    def __init__(self, at: int, slot: int, bus: Bus, round_hours: float) -> None:
        self.at: i64 = at  # in ``Island.bus_order``
        self.slot: i64 = slot  # in ``Island.equipped_buses``
        self.soc = INITIAL_SOC if bus.initial_soc is None else bus.initial_soc
        self.min_soc = bus.min_soc or 0.0
        self._one_way = sqrt(bus.round_trip_efficiency or ROUND_TRIP_EFFICIENCY)
        self._per_round = (bus.rating_kw or 0.0) * round_hours / (bus.capacity_kwh or 1.0)
        self._taper = max(_TAPER_SOC, _TAPER_ROUNDS * self._per_round)

    def most_power(self, left: float = 0.0) -> float:
        """What would leave it only so much charge after this round."""
        return (self.soc - left) * self._one_way / self._per_round

    def least_power(self) -> float:
        return (self.soc - 1.0) / (self._one_way * self._per_round)

    def wanted_share(self, aim: float = 1.0) -> float:
        """With which it would charge up to this."""
        return min(max(aim - self.soc, 0.0) / self._taper, 1.0)

    def weight(self, way: float) -> float:
        """Its part beside the other batteries in giving (way 1) or in taking (-1).

        Parts in proportion to what each has left would end together. The square also draws
        their charges together on the way, and so corrects any error in those parts.
        """
        if way < 0.0:
            left = 1.0 - self.soc
        elif self.soc > self.min_soc:
            left = (self.soc - self.min_soc) / (1.0 - self.min_soc)
        else:
            left = self.soc
        return left * left / self._per_round

    def give(self, power: float) -> None:
        """For a round."""
        drawn = power / self._one_way if power > 0.0 else power * self._one_way
        self.soc = min(max(self.soc - drawn * self._per_round, 0.0), 1.0)
