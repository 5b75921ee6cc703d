"""An island's rows as its judge takes them, and how they are read from a run folder."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from gridsieve.judge import rebuilt
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import UNKNOWN, Cursor, Rows, decoded, reading, within
from gridsieve.judge.terms import STATUS_NAMES, VERDICTS
from gridsieve.records.raw import (
    EQUIPMENT_COLUMNS,
    OWN_LOAD_COLUMNS,
    PEAK_COLUMNS,
    PLANT_COLUMNS,
    PROTECTION_COLUMNS,
)
from gridsieve.runfolder.damage import Damage, raise_or_collect

_ROUND_COLUMNS = (
    *("est_voltage", "est_share", "sent_voltage", "sent_share", "asked_share"),
    *("setpoint", "committed", "heard", "late_ms"),
)

_Columns = tuple[tuple[str, ...], dict[str, dict[str, int]]]  # numbers, and words with their codes


class Block(NamedTuple):
    """All rows from the last block's ``stop`` up to its own. Names are indexes, and nulls NaN."""

    stop: int
    tables: dict[str, Rows]


def _wanted(setting: Setting) -> dict[str, _Columns]:
    case, graph = setting.case, setting.graph
    nodes = {"node": graph.index}
    statuses = {"status": {name: code for code, name in enumerate(STATUS_NAMES)}}
    buses = {"bus": {name: at for at, name in enumerate(setting.grid.names[graph.size :])}}
    points = {"bus": {name: at for at, name in enumerate(setting.grid.names)}}
    parts = {"part": {relay.name: at for at, relay in enumerate(setting.grid.relays)}}
    pairs = {"observer": graph.index, "subject": graph.index}
    lines = case.island.line_names if case.island.own_breakers else []
    needs_ages = case.live or len(case.run.hosts) > 1 or case.settings.rig or case.island.plant
    return {
        "rounds": (_ROUND_COLUMNS + (("sample_age",) if needs_ages else ()), nodes | statuses),
        "plant": (PLANT_COLUMNS, nodes),
        "buses": (("voltage",), buses),
        "peaks": (PEAK_COLUMNS, points),
        "own_loads": (OWN_LOAD_COLUMNS, points),
        "breakers": (("open",), {"line": {name: at for at, name in enumerate(lines)}}),
        "protection": (PROTECTION_COLUMNS, parts),
        "equipment": (EQUIPMENT_COLUMNS, points),
        "verdicts": (("synced_round",), pairs | {"verdict": VERDICTS}),
        "left_out": (("left_out",), pairs),
        "claims": (
            ("event", "honest_voltage", "honest_share", "contacts"),
            nodes | {"to": graph.index},
        ),
        "arrivals": (("event", "sent"), nodes | {"to": graph.index}),
    }


def of_batches(setting: Setting, stop: int, batches: Mapping[str, pa.RecordBatch]) -> Block:
    """The block that ``read`` would give once these rows were in a folder."""
    tables = {
        table: decoded(pa.Table.from_batches([batches[table]]), *columns)
        for table, columns in _wanted(setting).items()
    }
    return Block(stop, tables)


def read(setting: Setting, length: int, damage: list[Damage] | None = None) -> Iterator[Block]:
    case = setting.case
    cursors = {
        table: Cursor(case.folder, case.groups.get(table, []), *columns, case.unrecorded.columns)
        for table, columns in _wanted(setting).items()
    }
    arrivals = None
    if "arrivals" in case.unrecorded.tables:
        with reading(case.folder / "faults.parquet", case.folder, damage):  # for its full sockets
            arrivals = rebuilt.arrivals(setting)
    for start in range(0, case.rounds, length):
        stop = min(start + length, case.rounds)
        tables = {table: cursor.between(start, stop) for table, cursor in cursors.items()}
        if arrivals is not None:
            tables["arrivals"] = within(arrivals, start, stop)
        if np.any(tables["verdicts"]["verdict"] == UNKNOWN):
            cursors["verdicts"].problems.append(
                Damage.of("verdicts.parquet", "holds an unknown verdict")
            )
        yield Block(stop, tables)
    found = [problem for cursor in cursors.values() for problem in cursor.problems]
    raise_or_collect(case.folder, found, damage)
