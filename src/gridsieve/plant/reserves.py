"""Sources that hold back: `standby`, `min_soc` and `share_by_charge`.

This is a site's hard-wired power management. It narrows those converters' limits by their section's
loads, limits and charges, which no message can move. Beyond that, a limit yields only to a bus that
leaves its band, to others that are mostly full, or to a load that they cannot ramp to.
journal/reserves.md has the reasons.

Limits are shares, and sums of them are in kW at nominal voltage.
"""

from __future__ import annotations

from math import fsum, inf
from typing import TYPE_CHECKING, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.battery import Battery
from gridsieve.plant.circuit import BROWNOUT, line_ends
from gridsieve.plant.mesh import zeros
from gridsieve.plant.section import LastRound, Section
from gridsieve.scenario.equipment import most_share
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Bus, Island, Scenario

# The ranks of sources, in the order in which they are called on.
_ORDINARY: Final = 0
_STANDBY_LINK: Final = 1  # without a battery
_STANDBY_BATTERY: Final = 2
_RESERVE: Final = 3  # the charge under `min_soc`

_LOADING: Final = 0.9  # of what sources may give. The rest is for line losses and for control.
_FULL: Final = 0.97  # of the same. Just above this, controllers shed load and the voltage falls.
_CHARGING_PART: Final = 0.5  # of the spare capacity, and of a battery's own rating
_CHARGING_PER_ROUND: Final = 0.005  # by which that share may grow
_RELIEF_PER_ROUND: Final = 0.5  # of the others' way to being full
_NEAR_VOLTAGE: Final = 0.0025  # inside the band: half as far as the controllers keep a bus
_RETURN_PER_ROUND: Final = 0.05  # of the share that would take its bus there along its droop line


@final
class _Holder:
    """A converter that may hold back."""

    def __init__(self, at: int, bus: Bus, droop: float, battery: Battery | None) -> None:
        self.at: i64 = at
        self.rating, self.droop, self.battery = bus.rating_kw or 0.0, bus.droop or droop, battery
        self.near = [at]  # its bus and its lines' far ends, which its controller guards too
        self._rank: i64 = _ORDINARY
        if bus.standby:
            self._rank = _STANDBY_LINK if battery is None else _STANDBY_BATTERY
        self.floor = self.ceiling = 0.0  # as they would be if it held nothing back
        self._above_reserve = 0.0  # the ceiling that spares that
        self.yielded_floor, self.yielded_ceiling = inf, -inf  # how far each limit has given way

    def take(self, schedule: Schedule, voltage: float) -> None:
        self.floor, self.ceiling = schedule.min_share[self.at], schedule.max_share[self.at]
        self._above_reserve = self.ceiling
        if (battery := self.battery) is not None:
            most = battery.most_power(battery.min_soc) / max(voltage, BROWNOUT)
            self._above_reserve = self._within(max(most, 0.0))

    def offer(self, rank: i64) -> float:
        """Its ceiling once sources of this rank are called on."""
        if rank < self._rank:
            return self._within(0.0)
        return self.ceiling if rank == _RESERVE else self._above_reserve

    def wanted_share(self, most: float) -> float:
        """With which it would charge, to be ready for an outage."""
        if (battery := self.battery) is None:
            return 0.0
        aim = battery.min_soc if self._rank == _ORDINARY else 1.0
        return max(min(_CHARGING_PART * most * battery.wanted_share(aim), -self.floor), 0.0)

    def _within(self, share: float) -> float:
        return min(max(share, self.floor), self.ceiling)


@final
class Reserves:
    """Call `release` before the other equipment sets its limits, then `hold_back` and `bridge`."""

    def __init__(
        self,
        scenario: Scenario,
        island: Island,
        schedule: Schedule,
        batteries: list[Battery],
        last: LastRound,
    ) -> None:
        self._schedule, self._last, self._most = schedule, last, most_share(scenario)
        low, high = scenario.limits.voltage
        self._low, self._high = low + _NEAR_VOLTAGE, high - _NEAR_VOLTAGE
        self._by_charge = island.share_by_charge
        own, holds_back = {int(one.at): one for one in batteries}, island.holds_back
        self._holders = [
            _Holder(at, bus, island.droop, own.get(at))
            for at, bus in enumerate(island.converters)
            if holds_back[at]
        ]
        ends = line_ends(island)
        for one in self._holders:
            one.near += [b if a == one.at else a for a, b in ends if one.at in (a, b)]
        self._rating = vec[float](island.base_kw)
        self._weight = zeros(len(holds_back))

    def release(self) -> None:
        for one in self._holders:
            self._schedule.narrow(one.at, -inf, inf)

    def hold_back(self, section: Section) -> None:
        holders = [one for one in self._holders if section.has(one.at)]
        if not holders:
            return
        for one in holders:
            one.take(self._schedule, self._last.voltage[one.at])
            self._schedule.max_share[one.at] = one.offer(_ORDINARY)
        load, generation = section.nominal_kw(self._schedule, self._last)
        needed = load / _LOADING - generation
        self._call_in_turn(section, holders, needed)
        if self._by_charge:
            self._apportion(section, holders, 1.0, needed)
            self._apportion(section, holders, -1.0, generation / _LOADING - load)
        self._yield_to_swells(holders)
        self._yield_to_strain(section, holders)

    def _call_in_turn(self, section: Section, holders: list[_Holder], needed: float) -> None:
        """Open each rank's ceilings as far as the ranks before it fall short."""
        ceilings, short = self._schedule.max_share, needed
        for at in section.steered:
            short -= self._rating[at] * min(ceilings[at], self._most)
        if short < 0.0:
            self._charge(holders, -short)
        for rank in range(i64(_STANDBY_LINK), i64(_RESERVE + 1)):
            room = 0.0
            for one in holders:
                room += one.rating * self._room(one, rank)
            if short >= 0.0 and room > 0.0:  # a section without a load needs a source too
                part, called = short / needed if short < needed else 1.0, short
                if rank == _STANDBY_LINK and room > short:
                    called += self._charge(holders, part * (room - short))
                # The more of the load they carry, the freer they must be to hold the voltage.
                opened = called / room / (1.0 - part * part) if part < 1.0 else inf
                for one in holders:
                    if (own := self._room(one, rank)) > 0.0:
                        ceilings[one.at] = min(one.offer(rank - 1) + opened * own, one.offer(rank))
                short -= room

    def _room(self, one: _Holder, rank: i64) -> float:
        return min(one.offer(rank), self._most) - min(one.offer(rank - 1), self._most)

    def _charge(self, holders: list[_Holder], spare: float) -> float:
        """Make the batteries that are short of their reserve take current. Returns how much."""
        ceilings, wanted = self._schedule.max_share, 0.0
        for one in holders:
            wanted += one.rating * one.wanted_share(self._most)
        given = min(wanted, _CHARGING_PART * spare)
        for one in holders:
            if (own := one.wanted_share(self._most)) > 0.0:
                most = max(-self._last.share[one.at], 0.0) + _CHARGING_PER_ROUND
                ceilings[one.at] = min(ceilings[one.at], -min(own * given / wanted, most))
        return given

    def _apportion(
        self, section: Section, holders: list[_Holder], way: float, total: float
    ) -> None:
        """Limit each battery to its part of what must be given (way 1) or taken (-1).

        The one with the greatest part stays free, at the common share, and so takes up any error.
        """
        schedule, weight, greatest = self._schedule, self._weight, 0.0
        limits = schedule.max_share if way > 0.0 else schedule.min_share
        for at in section.steered:
            weight[at] = inf
        for one in holders:
            if (battery := one.battery) is not None and way * limits[one.at] > 0.0:
                weight[one.at] = battery.weight(way)
                greatest = max(greatest, weight[one.at])
        if total <= 0.0 or greatest == 0.0:
            return
        for at in section.steered:
            weight[at] = min(weight[at] / greatest, 1.0)
        common = self._common_share(section, limits, way, total)
        for one in holders:
            if weight[one.at] < 1.0 and common * weight[one.at] < way * limits[one.at]:
                other = schedule.min_share[one.at] if way > 0.0 else schedule.max_share[one.at]
                limits[one.at] = way * max(common * weight[one.at], way * other)

    def _common_share(
        self, section: Section, limits: vec[float], way: float, total: float
    ) -> float:
        """At which the converters come to this total, each by its weight and within its limit."""
        common = 0.0
        while True:
            left, free = total, 0.0
            for at in section.steered:
                if common * self._weight[at] >= (most := min(way * limits[at], self._most)):
                    left -= self._rating[at] * most
                else:
                    free += self._rating[at] * self._weight[at]
            if free == 0.0:
                return inf
            if left / free <= common:
                return common
            common = left / free

    def _yield_to_swells(self, holders: list[_Holder]) -> None:
        last, floors = self._last, self._schedule.min_share
        for one in holders:
            room = (self._high - last.voltage[one.at]) / one.droop
            if room < 0.0:
                floor = min(one.yielded_floor, last.share[one.at] + room)
            else:
                floor = one.yielded_floor + _RETURN_PER_ROUND * room
            floor = max(floor, one.floor)
            one.yielded_floor = floor if floor < floors[one.at] else inf
            floors[one.at] = min(floors[one.at], floor)

    def _yield_to_strain(self, section: Section, holders: list[_Holder]) -> None:
        """A ceiling gives way at once, and returns only as its buses and the others have room.

        So if the cause lasts, it comes to rest with a bus just inside the band, or them full.
        """
        last, ceilings = self._last, self._schedule.max_share
        handed = self._handed_share(section, holders)
        for one in holders:
            ceiling, share = one.yielded_ceiling, last.share[one.at]
            lowest = min([last.voltage[bus] for bus in one.near if section.has(bus)])
            room = (lowest - self._low) / one.droop
            if room < 0.0 or handed < 0.0:
                ceiling = max(ceiling, share - min(room, handed))
            else:
                ceiling = max(ceiling - _RETURN_PER_ROUND * room, min(ceiling, share) - handed)
            ceiling = min(ceiling, one.ceiling)
            one.yielded_ceiling = ceiling if ceiling > ceilings[one.at] else -inf
            ceilings[one.at] = max(ceilings[one.at], ceiling)

    def _handed_share(self, section: Section, holders: list[_Holder]) -> float:
        """What each that holds back can hand to the others in this round, or must take over.

        Their median counts, so that one which does not follow neither calls a reserve nor bars it.
        """
        last, ceilings, full = self._last, self._schedule.max_share, _FULL * self._most
        held = [one for one in holders if ceilings[one.at] < min(one.ceiling, full)]
        has_yielded = any(one.yielded_ceiling > ceilings[one.at] for one in held)
        if not held or not (has_yielded or any(last.share[at] > full for at in section.steered)):
            return inf
        reach = 0.0
        for at in section.steered:
            most = min(ceilings[at], _FULL * ceilings[at], full, last.sure(at))
            reach += self._rating[at] * max(most - last.share[at], 0.0)
        free = [at for at in section.steered if ceilings[at] > full and not last.at_ceiling[at]]
        rating, counted = fsum([self._rating[at] for at in free]), 0.0
        for share, at in sorted([(last.share[at], at) for at in free]):
            counted += self._rating[at]
            if 2.0 * counted >= rating:
                reach = min(reach, _RELIEF_PER_ROUND * rating * (full - share))
                break
        return reach / fsum([one.rating for one in held])

    def bridge(self, section: Section) -> None:
        """Let ceilings give way, rank by rank, to a load that the others cannot ramp to."""
        if (deficit := section.deficit_kw(self._schedule, self._last)) > 0.0:
            self._give_way(section, deficit + min(deficit, self._margin_kw(section)))

    def rescue(self, section: Section) -> bool:
        """The same after a collapse in this round. False if no ceiling has given way."""
        return self._give_way(section, self._margin_kw(section))

    def _margin_kw(self, section: Section) -> float:
        return (1.0 - _LOADING) * section.nominal_kw(self._schedule, self._last)[0]

    def _give_way(self, section: Section, wanted: float) -> bool:
        holders, gave = [one for one in self._holders if section.has(one.at)], False
        ceilings, reach = self._schedule.max_share, self._last.reach
        for rank in range(i64(_RESERVE + 1)):
            rooms = [min(one.offer(rank), reach[one.at]) - ceilings[one.at] for one in holders]
            room = 0.0
            for one, own in zip(holders, rooms, strict=True):
                room += one.rating * max(own, 0.0)
            for one, own in zip(holders, rooms, strict=True):
                if own > 0.0 and wanted > 0.0:
                    ceilings[one.at] += own * min(wanted / room, 1.0)
                    one.yielded_ceiling, gave = ceilings[one.at], True
            wanted -= room
        return gave
