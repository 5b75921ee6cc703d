"""How far one run's grid lay from another's, round by round."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from msgspec import Struct

from gridsieve.judge import chunks
from gridsieve.judge.case import Case
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.tools.report.traces import rated_amperes


class Shift(Struct, kw_only=True):
    """The greatest difference: the first run's value less the second's."""

    node: str = ""
    round: int = 0
    per_unit: float = 0.0
    real: float = 0.0  # in volts or amperes

    @property
    def size(self) -> float:
        return abs(self.per_unit)


class IslandShifts(Struct, kw_only=True):
    name: str
    voltage: Shift  # of any bus
    current: Shift  # of a converter that is honest in both runs

    @property
    def size(self) -> float:
        return max(self.voltage.size, self.current.size)


def measure(cases: tuple[Case, Case]) -> IslandShifts:
    island = cases[0].island
    names = island.points

    def greater(known: Shift, differences: Array, start: int, bases: list[float]) -> Shift:
        differences = np.nan_to_num(differences)
        row, bus = np.unravel_index(np.abs(differences).argmax(), differences.shape)
        value = float(differences[row, bus])
        found = Shift(
            node=names[bus], round=start + int(row), per_unit=value, real=value * bases[bus]
        )
        return found if found.size > known.size else known

    voltage, current = Shift(), Shift()
    for one, other in zip(*map(_grid_rows, cases), strict=False):
        both = slice(one.start - one.first, min(one.stop, other.stop) - one.first)
        volts = one.bus_voltage[both] - other.bus_voltage[both]
        shares = (one.share[both] - other.share[both]) * (one.honest[both] & other.honest[both])
        voltage = greater(voltage, volts, one.start, [island.volts] * len(names))
        current = greater(current, shares, one.start, rated_amperes(island))
    return IslandShifts(name=island.name, voltage=voltage, current=current)


def _grid_rows(case: Case) -> Iterator[chunks.Chunk]:
    """Chunks without what the controllers recorded, which is most of the reading."""
    groups = {table: found for table, found in case.groups.items() if table in ("plant", "buses")}
    return chunks.read(Setting(replace(case, groups=groups)), [])
