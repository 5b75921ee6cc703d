"""What sets limits and loads by the plant's own state: batteries, MPPT, reserves and relays.

They act on the schedule before each round, so any simulated model obeys them. No controller knows
of them: each sees only that its converter is at a limit. journal/batteries.md has the reasons.
"""

from __future__ import annotations

from math import ceil, inf, nan
from typing import TYPE_CHECKING, ClassVar, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.battery import Battery
from gridsieve.plant.circuit import BROWNOUT, capped, tracked
from gridsieve.plant.model import AT_CEILING, State
from gridsieve.plant.reserves import Reserves
from gridsieve.plant.section import LastRound, Section
from gridsieve.plant.steady import SteadyState
from gridsieve.scenario import equipment as stated
from gridsieve.scenario.breakers import joined_buses
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Bus, Island, Scenario

_SOLAR_PART: Final = 0.85  # of what the island can take. The rest is room for its errors and steps.
_LASTING_ROUNDS: Final = 200  # for which the grid must be able to carry a load that comes back


def _given(value: float | None, default: float) -> float:
    return default if value is None else value


@final
class Ramp:
    """Its power can fall at once, as a rectifier forces no current on a bus.

    It rises in the profiles' time, in which batteries bridge the wait. A user's plant takes limits
    only in amperes, so there it is the current that ramps.
    """

    def __init__(self, at: int, slot: int, bus: Bus, round_s: float, tracks_power: bool) -> None:
        self.at: i64 = at
        self.slot: i64 = slot
        self.is_solar = bool(bus.mppt)  # whose limits are a power
        self.caps_power = tracks_power and not self.is_solar  # beside its limits of current
        self.step = stated.ramp_step(bus, round_s)
        self.ceiling = inf  # for the next round. It starts at rest.
        self.before = inf  # in the last round
        self.otherwise = inf  # the ceiling that its converter would have without it

    def follow(self, share: float, voltage: float) -> None:
        given = share * voltage if self.is_solar or self.caps_power else share
        self.before, self.ceiling = self.ceiling, max(given, 0.0) + self.step

    def reach(self, voltage: float) -> float:
        """Its ceiling in the terms of its converter's limits, at about this voltage."""
        return self.ceiling / max(voltage, BROWNOUT) if self.caps_power else self.ceiling


@final
class Relay:
    """It closes again in the profiles' time if the grid can carry its load.

    A try that is bound to fail takes rounds of the run, however much time each stands for. So such
    tries keep the run's pace, and fill the same small part of an outage at any `compress`.
    """

    def __init__(self, at: int, slot: int, bus: Bus, round_ms: float, round_hours: float) -> None:
        self.at: i64 = at
        self.slot: i64 = slot
        self.is_open = False
        self.below = bus.shed_below or 0.0
        self.to_open: i64 = ceil(_given(bus.shed_after_ms, stated.SHED_AFTER_MS) / round_ms)
        closing_ms = _given(bus.reconnect_after_ms, stated.RECONNECT_AFTER_MS)
        self._to_close: i64 = max(ceil(round(closing_ms / (3_600_000 * round_hours), 6)), 1)
        self._to_try: i64 = max(ceil(closing_ms / round_ms), self._to_close)
        self._rounds: i64 = 0  # for which the voltage has called for its other state
        self._doubt: i64 = (
            0  # the rounds for which it has yet to stay closed, to bear out a forecast
        )

    def watch(self, voltage: float) -> None:
        if self._doubt and not self.is_open:
            self._doubt -= 1
        if (voltage < self.below) == self.is_open:
            self._rounds = 0
            return
        self._rounds += 1
        if self._rounds >= (self._to_try if self.is_open else self.to_open):
            self._switch()

    def has_waited(self) -> bool:
        return self.is_open and self._rounds >= self._to_close

    def consider(self, can_carry: bool) -> None:
        """A forecast knows of no attack. One that has proved wrong counts only once it changes."""
        if not can_carry:
            self._doubt = 0
        elif not self._doubt:
            self._doubt = _LASTING_ROUNDS
            self._switch()

    def _switch(self) -> None:
        self.is_open, self._rounds = not self.is_open, 0


@final
class Equipment:
    """Call `prepare` before the model's step, and `follow` after it."""

    UNSAVED: ClassVar = ("_sections", "_rewirings")  # worked out again

    def __init__(
        self, scenario: Scenario, island: Island, schedule: Schedule, tracks_power: bool = True
    ) -> None:
        self._tracks_power = tracks_power  # as ``Model`` has it
        self._voltage = vec[float]([1.0] * island.size)  # in the last round
        place = {bus.name: at for at, bus in enumerate(island.bus_order)}
        buses = [(place[bus.name], slot, bus) for slot, bus in enumerate(island.equipped_buses)]
        hours, ms = stated.round_hours(scenario, island), scenario.round_ms
        self._schedule, self._share_limit = schedule, stated.most_share(scenario)
        self._safe_share = float(scenario.limits.share)
        self._batteries = [Battery(a, s, bus, hours) for a, s, bus in buses if bus.capacity_kwh]
        seconds = stated.round_seconds(scenario, island)
        ramped = [(a, s, bus) for a, s, bus in buses if bus.ramp_kw_per_s]
        self._ramps = [Ramp(a, s, bus, seconds, tracks_power) for a, s, bus in ramped]
        relays = [Relay(a, s, bus, ms, hours) for a, s, bus in buses if bus.shed_below]
        self._relays = sorted(relays, key=lambda relay: -relay.to_open)  # the most important first
        self._outlook = SteadyState(island, [line.ohm for line in island.lines], schedule)
        self._solar = vec[i64]([at for at, _, bus in buses if bus.mppt])
        self._island = island
        self._rewirings: i64 = -1  # the schedule's, when the next was made
        self._sections: list[Section] = []
        self._converters = vec[i64]([at for at, _, bus in buses if bus.rating_kw])  # by slot
        self._rating = vec[float](island.base_kw[: len(island.converters)])
        # The share of the sun's surplus that each converter would take, if its limits let it.
        self._wanted = vec[float]([0.0 if bus.mppt else 1.0 for bus in island.converters])
        self._last = LastRound(island, seconds)
        self._reserves: Reserves | None = None
        if any(island.holds_back):
            self._reserves = Reserves(scenario, island, schedule, self._batteries, self._last)
        self._has_dips = bool(self._ramps) and bool(island.dynamics or island.plant)
        self._slots: i64 = len(buses)
        # Four parts, each by slot: the state of charge after the last round, the two limits within
        # that round, and whether the loads were shed in it. The limits of PV are its power.
        # A ramp counts only in the rounds in which it holds its converter back.
        self.row = vec[float]([nan] * (3 * len(buses)) + [0.0] * len(buses))

    def prepare(self, round: i64) -> None:
        """Put this round's limits and shed loads into the schedule."""
        schedule, row, slots = self._schedule, self.row, self._slots
        schedule.advance(round)
        if self._rewirings != schedule.rewirings:
            self._rewirings = schedule.rewirings
            pieces = joined_buses(self._island, [count == 0 for count in schedule.openings])
            self._sections = [Section(self._island, buses) for buses in pieces]
        for relay in self._relays:
            if relay.has_waited():
                relay.consider(self._can_carry(relay))
        for relay in self._relays:
            schedule.shed(relay.at, relay.is_open)
            row[3 * slots + relay.slot] = 1.0 if relay.is_open else 0.0
        self._limit_sources(1.0)
        for ramp in self._ramps:
            self._last.reach[ramp.at] = ramp.reach(self._last.voltage[ramp.at])
        for section in self._sections:
            if self._reserves is not None:
                self._reserves.hold_back(section)
            if self._has_dips:
                self._ride_out_dips(section)
            if self._reserves is not None:
                self._reserves.bridge(section)
        self._settle_limits()

    def rescue(self, state: State) -> bool:
        """Whether reserves have come to the aid of a section that has collapsed in this round."""
        if self._reserves is None or min(state.voltage) >= BROWNOUT:
            return False
        for ramp in self._ramps:
            self._schedule.max_share[ramp.at] = ramp.otherwise
        has_helped = False
        for section in self._sections:
            if any(state.voltage[at] < BROWNOUT for at in section.converters):
                has_helped |= self._reserves.rescue(section)
        self._settle_limits()
        return has_helped

    def _settle_limits(self) -> None:
        """Add the ramps, and record the result."""
        schedule, row, slots = self._schedule, self.row, self._slots
        for ramp in self._ramps:
            ramp.otherwise = schedule.max_share[ramp.at]
            if ramp.caps_power:
                schedule.max_power[ramp.at] = ramp.ceiling
                continue
            schedule.max_share[ramp.at] = min(ramp.otherwise, ramp.ceiling)
            schedule.min_share[ramp.at] = min(schedule.min_share[ramp.at], ramp.ceiling)
        for slot in range(i64(len(self._converters))):
            row[slots + slot] = schedule.min_share[self._converters[slot]]
            row[2 * slots + slot] = schedule.max_share[self._converters[slot]]
        if not self._tracks_power:
            for at in self._solar:
                share = tracked(schedule.max_share[at], self._share_limit, self._voltage[at])
                schedule.min_share[at] = schedule.max_share[at] = share[0]

    def follow(self, state: State) -> None:
        self._voltage = state.voltage
        converters: i64 = len(self._rating)
        if self._has_dips or self._reserves is not None:
            self._last.take(state)
        for battery in self._batteries:
            battery.give(state.voltage[battery.at] * state.share[battery.at])
            self.row[battery.slot] = battery.soc
        for ramp in self._ramps:
            self._show(ramp, state)
            ramp.follow(state.share[ramp.at], state.voltage[ramp.at])
        for relay in self._relays:
            at = relay.at
            relay.watch(
                state.voltage[at] if at < converters else state.bus_voltage[at - converters]
            )

    def _show(self, ramp: Ramp, state: State) -> None:
        row, floor, ceiling = self.row, self._slots + ramp.slot, 2 * self._slots + ramp.slot
        if not (ramp.is_solar or state.limits[ramp.at] & AT_CEILING):
            row[ceiling] = ramp.otherwise
        elif ramp.caps_power:
            row[ceiling] = capped((ramp.otherwise, 0.0), ramp.ceiling, state.voltage[ramp.at])[0]
            row[floor] = min(row[floor], row[ceiling])

    def _limit_sources(self, rounds: float) -> None:
        """Each battery may give what would empty it within so many rounds."""
        for ramp in self._ramps:
            self._schedule.max_power[ramp.at] = inf
            self._schedule.narrow(ramp.at, -inf, inf)
        if self._reserves is not None:
            self._reserves.release()
        for battery in self._batteries:
            level = max(self._voltage[battery.at], BROWNOUT)
            least, most = battery.least_power(), battery.most_power() / rounds
            self._schedule.narrow(battery.at, least / level, most / level)
            self._wanted[battery.at] = battery.wanted_share()
        for section in self._sections:
            if len(section.solar):
                self._track_the_sun(section)

    def _ride_out_dips(self, section: Section) -> None:
        """After a load drops, capacitors carry some of the rest for a moment. A genset is unloaded
        only as far as the load has fallen, or it could not take that part up again."""
        last, most = self._last, self._schedule.max_share
        fallen = [
            (ramp, fall)
            for ramp in self._ramps
            if section.has(ramp.at) and (fall := min(ramp.before, most[ramp.at]) - ramp.ceiling) > 0
        ]
        if fallen:
            short_kw, fall_kw = section.deficit_kw(self._schedule, last, highest=1.0), 0.0
            for ramp, fall in fallen:
                short_kw += self._rating[ramp.at] * ramp.step / 2.0
                fall_kw += self._rating[ramp.at] * fall
            for ramp, fall in fallen:
                ramp.ceiling += fall * min(max(short_kw / fall_kw, 0.0), 1.0)
                last.reach[ramp.at] = ramp.reach(last.voltage[ramp.at])

    def _can_carry(self, closing: Relay) -> bool:
        """Whether the grid has a steady state with this relay closed, in which none would open."""
        for relay in self._relays:
            self._schedule.shed(relay.at, relay.is_open and relay is not closing)
        self._limit_sources(float(_LASTING_ROUNDS))
        share, voltage = self._outlook.find(closing.at), self._outlook.circuit.voltage
        if share is None or share > self._safe_share:
            return False
        closed = [relay for relay in self._relays if relay is closing or not relay.is_open]
        return all(voltage[relay.at] >= relay.below for relay in closed)

    def _track_the_sun(self, section: Section) -> None:
        """Fix each PV's power at all that it has, or at the part that its section can take."""
        schedule, rating = self._schedule, self._rating
        # A forced current brings more power in a swell, which would last if the PV did not yield.
        highest = 1.0
        for node in section.nodes:
            highest = max(highest, self._voltage[node])
        current = section.total(schedule.current_kw)
        swell, current = max(_SOLAR_PART * highest, 1.0), min(current, highest * current)
        load = section.total(schedule.power_kw) + current + section.total(schedule.resistance_kw)
        room, sun = min(load, _SOLAR_PART * load), 0.0
        for at in section.converters:
            taken = min(-schedule.min_share[at], self._wanted[at] * self._share_limit)
            if self._wanted[at]:
                room += rating[at] * min(swell * taken, _SOLAR_PART * taken)
        for at in section.solar:
            schedule.narrow(at, 0.0, self._share_limit)
            sun += rating[at] * schedule.max_share[at]
        part = max(room, 0.0) / sun if sun > max(room, 0.0) else 1.0
        for at in section.solar:
            power = max(part * schedule.max_share[at], schedule.min_share[at])
            schedule.min_share[at] = schedule.max_share[at] = power
