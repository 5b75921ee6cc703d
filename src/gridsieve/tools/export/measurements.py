"""What the sensors read, as a site's logger would keep it. ``gridsieve screen`` takes this table.

A run does not record the lines' currents. They come from stepping its plant again under the
recorded setpoints, and count only in rounds in which that gives the recorded readings too.
"""

from collections.abc import Iterator
from copy import deepcopy

import numpy as np
import pyarrow as pa

from gridsieve.judge.case import Case
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.plant.dynamic import DynamicModel
from gridsieve.plant.grid import Plant
from gridsieve.plant.protection import DISCONNECT
from gridsieve.plant.static import StaticModel
from gridsieve.records.rounding import STEP, nearest
from gridsieve.runfolder import tables
from gridsieve.scenario.rigs import lines_at
from gridsieve.tools.archive import IslandArchive
from gridsieve.tools.export.columns import TEXT, batch, numbers, read, words

_SAME_VOLTAGE = 4 * STEP  # the recorded setpoints and readings are rounded
_LIMITS = "min_share", "max_share"

SCHEMA = pa.schema(
    {
        "round": pa.int64(),
        "time_s": pa.float64(),
        "node": TEXT,
        "to": TEXT,
        **dict.fromkeys(("voltage_pu", "current_pu", "setpoint_pu"), pa.float64()),
        **dict.fromkeys(("at_floor", "at_ceiling"), pa.bool_()),
        **dict.fromkeys(("voltage_ripple_pu", "current_ripple_pu"), pa.float64()),
    }
)


def batches(case: Case, _: IslandArchive) -> Iterator[pa.RecordBatch]:
    """In each round, a row for each node and then one for each line that leaves a node."""
    island, size = case.island, case.island.size
    names = [*island.nodes, *(f"{island.name}/{bus.name}" for bus in island.plain_buses)]
    taps = [
        (node, names.index(f"{island.name}/{line.to}"))
        for node, bus in enumerate(island.node_buses)
        for line in lines_at(island, bus)
    ]
    near, far = np.array([*((node, -1) for node in range(size)), *taps]).T
    plants = [] if island.plant or case.settings.rig else [_Replay(case, None)]
    stores = [at for at, bus in enumerate(island.converters) if bus.capacity_kwh or bus.standby]
    panels = [at for at, bus in enumerate(island.converters) if bus.mppt]
    # Rounded setpoints can shift the round in which a battery runs out, or a relay closes.
    if plants and (stores or any(bus.shed_below for bus in island.buses)):
        plants.append(_Replay(case, stores))
    if plants and panels:
        plants.append(_Replay(case, [*stores, *panels]))
    for chunk in read(Setting(case)):
        new, rounds = chunk.new, chunk.rounds[chunk.new]
        blank = np.full((len(rounds), len(taps)), np.nan)
        lines = blank
        for plant in plants:
            lines = np.where(np.isnan(lines), plant.line_currents(chunk), lines)
        flags = (np.hstack([flag[new], blank]) for flag in (chunk.at_floor, chunk.at_ceiling))
        columns = [
            tables.numbers(np.repeat(rounds * case.settings.round_ms / 1000, len(near))),
            *(words(np.tile(end, len(rounds)), names) for end in (near, far)),
            numbers(np.hstack([chunk.sensed_voltage[new], blank])),
            numbers(np.hstack([chunk.sensed_share[new], lines])),
            numbers(np.hstack([chunk.followed[new], blank])),
            *(numbers(flag).cast(pa.bool_()) for flag in flags),
            *(numbers(np.hstack([ripple[new], blank])) for ripple in _ripples(chunk)),
        ]
        yield batch(chunk, columns, SCHEMA)


def _ripples(chunk: Chunk) -> tuple[Array, Array]:
    """By round and node: how far its voltage and its share ranged within the round."""
    island = chunk.setting.case.island
    names = [*island.nodes, *(f"{island.name}/{bus.name}" for bus in island.plain_buses)]
    buses = [names.index(f"{island.name}/{bus}") for bus in island.node_buses]
    (low, high), (least, most) = chunk.extremes("voltage"), chunk.extremes("share")
    return (high - low)[:, buses], most - least


class _Replay:
    """If given, the ``plain`` converters take their recorded limits as currents, and the relays
    switch as recorded. In earlier releases, both followed other rules than today's.
    """

    def __init__(self, case: Case, plain: list[int] | None) -> None:
        island, self._plain = deepcopy(case.island), plain or []
        self._relays: dict[int, int] = {}  # by place in `bus_order`, the column in the records
        for at, bus in enumerate(island.bus_order):
            if bus.shed_below and plain is not None:
                bus.shed_below = None
                self._relays[at] = island.points.index(f"{island.name}/{bus.name}")
        for at in self._plain:
            bus = island.converters[at]
            bus.mppt = bus.capacity_kwh = bus.standby = None
        self._model = (DynamicModel if island.dynamics else StaticModel)(case.settings, island)
        self._plant = Plant(case.settings, island, self._model)
        self._in_step = True  # its sensors have drawn their noise as often as the run's

    def line_currents(self, chunk: Chunk) -> Array:
        plant, schedule = self._plant, self._model.schedule
        new, size = chunk.new, len(plant.setpoints)
        buffers = plant.voltage, plant.sensed_voltage, plant.sensed_share, plant.line_currents
        found = np.full((chunk.stop - chunk.start, sum(map(len, buffers))), np.nan)
        setpoints, followed = np.frombuffer(plant.setpoints), chunk.followed[new]
        recorded = np.asarray(chunk.plant_present[new].all(axis=1))
        ran = recorded | chunk.setting.timeline.thinned[chunk.stretch[new]]
        for row in np.flatnonzero(ran).tolist():
            schedule.advance(chunk.start + row)
            if recorded[row]:
                setpoints[:] = followed[row]
                for at in self._plain:
                    schedule.narrow(at, *(float(chunk.equipment[x][new][row, at]) for x in _LIMITS))
                for at, column in self._relays.items():
                    schedule.shed(at, bool(chunk.equipment["shed"][new][row, column] > 0))
                for at, relay in enumerate(chunk.setting.grid.relays):
                    if relay.is_cut_out and chunk.protection["tripped_round"][new][row, at] >= 0:
                        setpoints[relay.watches] = DISCONNECT - (chunk.start + row + 1)
            plant.step(chunk.start + row)
            found[row] = np.frombuffer(b"".join(buffers))
        in_step = np.logical_and.accumulate(ran & self._in_step)[:, None]
        self._in_step = bool(in_step[-1, 0])
        true, voltage, share, lines = np.split(found, [size, 2 * size, 3 * size], axis=1)
        sheet = chunk.setting.grid.sheet  # a reading at the edge of a step may fall into the next
        volts = _SAME_VOLTAGE + in_step * sheet.voltage_step
        shares = _SAME_VOLTAGE / sheet.droop + in_step * sheet.current_step
        same = np.abs(true - chunk.bus_voltage[new][:, :size]) <= _SAME_VOLTAGE
        same &= np.abs(voltage - chunk.sensed_voltage[new]) <= volts
        same &= np.abs(share - chunk.sensed_share[new]) <= shares
        return np.where(same.all(axis=1, keepdims=True), nearest(lines, STEP), np.nan)
