"""An island's energy over a run, in its profiles' own time. It bears on no promise."""

import math
from operator import add

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.equipment import equipped
from gridsieve.judge.grid import LOWEST_VOLTAGE
from gridsieve.judge.setting import Setting
from gridsieve.judge.shedding import Delays
from gridsieve.judge.terms import NEAR_LIMIT, OFF_SHARE, Array
from gridsieve.judge.verdict import Balance, ConverterEnergy, Energy
from gridsieve.scenario import dynamics
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.equipment import ROUND_TRIP_EFFICIENCY, most_share, round_hours

OFF_ROUNDS = 100  # in a row, before that counts
_PARTS = 1e6  # of a kilowatt. Sums of whole numbers do not depend on the chunks' lengths.
_MOST_KW = 1e7
_FADES = 1.3, 1.5  # the voltages between which generation fades away


class EnergyMeter:
    def __init__(self, setting: Setting) -> None:
        self._setting, self._grid = setting, setting.grid
        self._count = int(setting.grid.is_converter.sum())
        island = setting.case.island
        self._has_balance = bool(island.equipped_buses) and not island.plant
        self._delays = Delays(setting)
        self._sums: dict[str, list[int]] = {}
        self._soc, self._least_soc = np.full((2, self._count), np.nan)
        self._voltages: list[Array] = []  # of the buses, in the first round and in the last

    def see(self, chunk: Chunk, counted: Array | bool = True) -> None:
        """``counted`` may leave out some of the new rounds."""
        new, count = chunk.new, self._count
        known = np.asarray(chunk.bus_present[new].all(axis=1) & counted)[:, None]
        kw_per_share = chunk.voltage[new, :count] * self._grid.rating_kw[:count]
        power_kw = chunk.share[new, :count] * kw_per_share
        found = {"rounds": known, "given": power_kw.clip(0), "taken": (-power_kw).clip(0)}
        if (lacking_kw := unserved_kw(chunk)) is not None:
            found["unserved"] = lacking_kw
        if (off := self._off_share(chunk)).any():
            found |= {"off_rounds": off != 0, "off": off * kw_per_share}
        if self._has_balance:
            found |= self._balance_kw(chunk)
            if len(voltage := chunk.bus_voltage[new][known[:, 0]][:, self._grid.is_bus]):
                self._voltages = [[*self._voltages, voltage[0].copy()][0], voltage[-1].copy()]
        for name, values in found.items():
            self._add(name, in_parts(values, known))
        if chunk.equipment:
            served_kw = np.sum([kw[new].clip(0) for kw in chunk.stated[:3]], axis=0)
            served_kw -= found.get("unserved", 0.0)
            overdue = self._delays.overdue(chunk, in_parts(served_kw, known))
            self._add("unserved", overdue)
            self._add("overdue", overdue.sum(axis=1, keepdims=True))
        if chunk.equipment and known.any():
            soc = chunk.equipment["soc"][new, :count][known[:, 0]]
            self._soc, self._least_soc = soc[-1], np.fmin(self._least_soc, soc.min(axis=0))

    def _add(self, name: str, parts: Array) -> None:
        more = parts.sum(axis=0).tolist()
        self._sums[name] = list(map(add, more, self._sums.get(name, [0] * len(more))))

    def _balance_kw(self, chunk: Chunk) -> dict[str, Array]:
        new, count = chunk.new, self._count
        now = equipped(chunk.stated, chunk.equipment) if chunk.equipment else chunk.stated
        net_kw = (chunk.bus_voltage * drawn(now, chunk.bus_voltage))[new]
        sun = chunk.stated.max_share[new, :count].clip(0, most_share(self._setting.case.settings))
        voltage, (starts, ends) = chunk.bus_voltage[new], self._grid.ends
        lost_kw = self._grid.flows(voltage, now.line_closed[new]) * (
            voltage[:, starts] - voltage[:, ends]
        )
        return {
            "lost": lost_kw.sum(axis=1, keepdims=True),
            "served": net_kw.clip(0).sum(axis=1, keepdims=True),
            "generated": (-net_kw).clip(0).sum(axis=1, keepdims=True),
            "sun": sun * self._grid.rating_kw[:count],
        }

    def _balance(self, found: list[ConverterEnergy], sums: dict[str, list[float]]) -> Balance:
        """Without dynamics, the lines lose just what the converters give beyond the buses' loads.
        With them, the capacitors have a part in that."""
        kwh = dict.fromkeys(Balance.__struct_fields__, 0.0)
        kwh["served"], kwh["generated"] = sums["served"][0], sums["generated"][0]
        island = self._setting.case.island
        beyond = sum(one.net_kwh for one in found) + kwh["generated"] - kwh["served"]
        kwh["line_losses"] = sums["lost"][0] if island.dynamics else beyond
        left, stored = beyond - kwh["line_losses"], self._stored_kwh()
        kwh["capacitors"] = min(max(left, min(stored, 0.0)), max(stored, 0.0))
        kwh["unaccounted"] = left - kwh["capacitors"] + sums["overdue"][0]
        kwh["served"] -= sums["overdue"][0]
        for bus, one, sun in zip(island.converters, found, sums["sun"], strict=True):
            if bus.mppt:
                kwh["pv_available"] += max(sun, one.net_kwh)
                kwh["pv_curtailed"] += max(sun - one.net_kwh, 0.0)
            elif bus.capacity_kwh:
                one_way = math.sqrt(bus.round_trip_efficiency or ROUND_TRIP_EFFICIENCY)
                discharged, charged = one.given_kwh / one_way, one.taken_kwh * one_way
                kwh["discharged"] += discharged
                kwh["charged"] += charged
                kwh["battery_losses"] += discharged - charged - one.net_kwh
            else:
                kwh["imported"] += one.given_kwh
                kwh["exported"] += one.taken_kwh
        return Balance(**{name: float(f"{amount:.7g}") for name, amount in kwh.items()})

    def _stored_kwh(self) -> float:
        """What the capacitors have gained. The ends of the rounds show only some of that."""
        settings, island = self._setting.case.settings, self._setting.case.island
        if not (island.dynamics and self._voltages):
            return 0.0
        first, last = self._voltages
        kilojoules = np.dot(dynamics.of(settings, island).capacitance, last**2 - first**2) / 2
        return float(1000 * kilojoules / settings.round_ms * round_hours(settings, island))

    def _off_share(self, chunk: Chunk) -> Array:
        """By new round: how far each converter has lastingly been from the others, or 0.

        The common share is the median of its section's healthy converters that are at no limit.
        """
        count, sheet, now = self._count, self._grid.sheet, chunk.loads.conditions
        share = chunk.true_share
        free = (share > now.min_share + NEAR_LIMIT) & (share < now.max_share - NEAR_LIMIT)
        spread = np.where(free, share, np.nan)[chunk.new].T.copy()
        if not (np.fmax.reduce(spread) - np.fmin.reduce(spread) > OFF_SHARE).any():
            return np.zeros((spread.shape[1], count))
        sharing = (free & chunk.healthy)[:, :count]
        gap = np.full(share.shape, np.nan)
        for inside in map(chunk.sections.of_nodes, chunk.sections.each()):
            own = sharing & inside[:, :count]
            ranked, many = np.sort(np.where(own, share[:, :count], np.nan)), own.sum(axis=1)
            middle = np.column_stack([(many - 1) // 2, many // 2])
            common = np.take_along_axis(ranked, middle, axis=1).mean(axis=1, keepdims=True)
            np.subtract(share, common, out=gap, where=inside)
        unsure = sheet.current_error + sheet.current_step / 2
        off = free & (np.abs(gap) > OFF_SHARE + unsure + unsure.max())
        lasting = chunk.streak("off the common share", off) > OFF_ROUNDS
        return np.where(lasting, gap, 0.0)[chunk.new, :count]

    def total(self) -> Energy:
        case, count = self._setting.case, self._count
        hours = round_hours(case.settings, case.island)

        def summed(name: str, width: int = count) -> list[float]:
            parts = np.broadcast_to(np.array(self._sums.get(name, 0), object), width)
            return [in_kwh(one, hours) for one in parts]

        socs = [
            [None if np.isnan(soc) else round(soc, 6) for soc in own.tolist()]
            for own in (self._soc, self._least_soc)
        ]
        columns = map(summed, ("given", "taken", "off", "off_rounds"))
        rows = list(map(ConverterEnergy, *columns, *socs))
        sums = {name: summed(name) for name in ("served", "generated", "lost", "sun", "overdue")}
        unserved = zip(self._grid.names, summed("unserved", len(self._grid.names)), strict=True)
        return Energy(
            hours=summed("rounds")[0],
            converters=dict(zip(self._grid.names, rows, strict=False)),
            unserved_kwh={bus: kwh for bus, kwh in unserved if kwh},
            balance=self._balance(rows, sums) if self._has_balance else None,
        )


def in_parts(kw: Array, known: Array) -> Array:
    return (np.where(known & (np.abs(kw) <= _MOST_KW), kw, 0.0) * _PARTS).astype(np.int64)


def in_kwh(parts: int, round_hours: float) -> float:
    return float(f"{parts * round_hours / _PARTS:.7g}")


def drawn(now: Conditions, voltage: Array) -> Array:
    """By round and bus: the current of its loads less its generation, in kW at nominal voltage."""
    power, current = now.power_kw, now.current_kw
    low = np.minimum(voltage / LOWEST_VOLTAGE, 1)  # below that, all loads are resistors
    loads = (power.clip(0) / voltage.clip(LOWEST_VOLTAGE) + current.clip(0)) * low
    given = power.clip(max=0) / voltage.clip(LOWEST_VOLTAGE, _FADES[0]) + current.clip(max=0)
    return np.asarray(
        loads + given * np.interp(voltage, _FADES, (1, 0)) + now.resistance_kw * voltage
    )


def unserved_kw(chunk: Chunk) -> Array | None:
    """What loads lack of their nominal power, while shed or under the voltage's limit."""
    voltage = chunk.bus_voltage[chunk.new]
    if chunk.equipment:
        voltage = np.where(chunk.equipment["shed"][chunk.new] > 0, 0.0, voltage)
    low = voltage < chunk.setting.case.settings.limits.voltage[0]
    if not low.any():
        return None
    at = np.where(low, voltage, 1.0).clip(0)
    power, current, resistance = (kw[chunk.new].clip(0) for kw in chunk.stated[:3])
    kept = np.minimum(at / LOWEST_VOLTAGE, 1)  # below that, all loads are resistors
    lacking = power * (1 - kept * kept) + current * (1 - at * kept) + resistance * (1 - at * at)
    return np.asarray(lacking)


def added(one: Energy, other: Energy) -> tuple[dict[str, float], float]:
    """What each converter gave in one run beyond the other, and what more was not served."""
    given = {
        node: own.net_kwh - other.converters[node].net_kwh for node, own in one.converters.items()
    }
    return given, math.fsum(one.unserved_kwh.values()) - math.fsum(other.unserved_kwh.values())
