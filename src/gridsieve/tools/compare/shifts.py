"""How far one run's grid lay from another's, round by round."""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np
from msgspec import Struct

from gridsieve.api import Run
from gridsieve.judge import chunks
from gridsieve.judge.case import Case
from gridsieve.judge.energy import EnergyMeter, added
from gridsieve.judge.promises.safe import beyond
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.scenario.model import Island
from gridsieve.tools.archive import Archive
from gridsieve.tools.report.traces import rated_amperes


class Shift(Struct, kw_only=True):
    """The greatest difference in volts or amperes: the first run's value less the second's."""

    node: str = ""
    round: int = 0
    per_unit: float = 0.0  # on the first run's base
    real: float = 0.0

    @property
    def size(self) -> float:
        return abs(self.per_unit)


class IslandShifts(Struct, kw_only=True):
    name: str
    voltage: Shift  # of any bus
    current: Shift  # of a converter that is honest in both runs
    # The first run's less the second's:
    kwh: dict[str, float] = {}  # that each converter gave on balance, a hijacked one too
    unserved_kwh: float = 0.0
    unsafe_rounds: int = 0

    @property
    def size(self) -> float:
        return max(self.voltage.size, self.current.size)


def greatest(shifts: Iterable[Shift]) -> Shift:
    return max(shifts, key=lambda shift: abs(shift.real))


def buses(island: Island) -> dict[str, int]:
    """By name, each one's column of voltages. The meters' columns lie between them."""
    meters = range(len(island.converters), island.size)
    return {name: at for at, name in enumerate(island.points) if at not in meters}


def measure(cases: tuple[Case, Case]) -> tuple[IslandShifts, Array]:
    """Over the rounds in which both ran the island's plant. With it comes a mask of those."""
    island = cases[0].island
    names, converters = list(buses(island)), slice(len(island.converters))
    columns = [list(buses(case.island).values()) for case in cases]
    volts = [np.full(len(names), case.island.volts) for case in cases]
    amperes = [np.array(rated_amperes(case.island)[converters]) for case in cases]

    def shift(values: list[Array], bases: list[Array], start: int) -> Shift:
        """The values are each run's least and greatest, by round and bus."""
        real = np.nan_to_num(values[0] * bases[0] - values[1] * bases[1])
        end, row, bus = np.unravel_index(np.abs(real).argmax(), real.shape)
        if not (most := float(real[end, row, bus])):
            return Shift()
        per_unit = most / float(bases[0][bus])
        return Shift(node=names[bus], round=start + int(row), per_unit=per_unit, real=most)

    voltages, currents, ran, unsafe = [Shift()], [Shift()], [], 0
    settings = [_grid_alone(case) for case in cases]
    meters = [EnergyMeter(setting) for setting in settings]
    for one, other in zip(*(chunks.read(setting) for setting in settings), strict=False):
        both = slice(one.start - one.first, min(one.stop, other.stop) - one.first)
        ran.append(one.plant_present[both].any(axis=1) & other.plant_present[both].any(axis=1))
        for meter, chunk in zip(meters, (one, other), strict=True):
            meter.see(chunk, np.pad(ran[-1], (0, chunk.stop - chunk.start - len(ran[-1]))))
        honest = one.honest[both, converters] & other.honest[both, converters]
        pair = zip((one, other), columns, strict=True)
        levels = [np.stack(each.extremes("voltage"))[:, both, own] for each, own in pair]
        voltages.append(shift(levels, volts, one.start))
        shares = [np.stack(each.extremes("share"))[:, both, converters] for each in (one, other)]
        currents.append(shift([own * honest for own in shares], amperes, one.start))
        first, second = (_unsafe(each)[: len(ran[-1])] for each in (one, other))
        unsafe += int(np.nansum(first - second))
    found = IslandShifts(name=island.name, voltage=greatest(voltages), current=greatest(currents))
    found.unsafe_rounds = unsafe
    found.kwh, found.unserved_kwh = added(*(meter.total() for meter in meters))
    return found, np.concatenate(ran)


def _unsafe(chunk: chunks.Chunk) -> Array:
    """By new round: 1 if it was outside the limits, and NaN if unknown. None such is thinned."""
    excess = np.hstack([beyond(chunk, "voltage")[2], beyond(chunk, "share")[2]])
    known = chunk.plant_present.any(axis=1) | chunk.setting.timeline.thinned[chunk.stretch]
    return np.where(known[chunk.new], (excess > 0).any(axis=1), np.nan)


def _grid_alone(case: Case) -> Setting:
    """Without what the controllers recorded, which is most of the reading."""
    wanted = "plant", "buses", "peaks", "own_loads", "breakers", "protection", "equipment"
    groups = {table: found for table, found in case.groups.items() if table in wanted}
    return Setting(replace(case, groups=groups))


def paired(first: Run, second: Run) -> list[tuple[Case, Case]]:
    """The islands that ran in both."""
    one, other = (
        {case.island.name: case for case in Archive(run.folder).cases(run.verdict.outside, [])}
        for run in (first, second)
    )
    return [(case, other[name]) for name, case in one.items() if name in other]
