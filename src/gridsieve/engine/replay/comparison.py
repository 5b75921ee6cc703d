"""The first row of a replay that is not as the live run had it."""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gridsieve.engine.replay.original import IslandTable, Original, places
from gridsieve.engine.replay.survey import Survey
from gridsieve.records.info import Difference
from gridsieve.records.raw import OLDEST_LIE_ROUNDS
from gridsieve.runfolder import series, tables
from gridsieve.scenario import event_numbers
from gridsieve.scenario.model import Island, Scenario

# A node makes these in its round, before its row. By table, the column that names that node.
_NOTED_BY = {"claims": "node", "arrivals": "to"} | dict.fromkeys(
    ["scores", "verdicts", "left_out"], "observer"
)
# In the order in which a round makes them.
_TABLES = [
    *(one for one in series.TABLES if one not in ("rounds", *_NOTED_BY)),
    "rounds",
    *_NOTED_BY,
]


def first_difference(
    original: Original, survey: Survey, folder: Path, scenario: Scenario, place: int, end: int
) -> Difference | None:
    """Of the island with this ``place`` in the replay.

    Rounds that the live run has thinned are not compared, nor the notes of a round that was cut
    short before its row.
    """
    island, number = scenario.islands[place], survey.number
    then = {one: IslandTable(original.folder, one, number, island.name) for one in _TABLES}
    now = {one: IslandTable(folder, one, place, island.name) for one in _TABLES}
    numbers = event_numbers(scenario)[place], survey.kept_events
    events, block = dict(zip(*numbers, strict=True)), series.block_rounds(island)
    ran = _cells(None, "node", island)
    for first in range(0, end, block):
        stop = min(first + block, end)
        live = {table: then[table].before(stop) for table in _TABLES}
        recent = ran[ran >= (first - OLDEST_LIE_ROUNDS) * (island.size + 1)]
        ran = np.append(recent, _cells(live["rounds"], "node", island))
        found: list[Difference] = []
        for table in _TABLES:
            pair = live[table], _renumbered(now[table].before(stop), events)
            kept = (
                _comparable(table, rows, ran, original.thinned(number), island) for rows in pair
            )
            found += _differences(table, *kept)
        if found:
            return min(found, key=lambda one: one.round)
    return None


def _cells(
    rows: pa.Table | None, column: str, island: Island, when: str = "round"
) -> NDArray[np.int64]:
    """One number for each row's round and node."""
    if rows is None:
        return np.empty(0, np.int64)
    cells: NDArray[np.int64] = rows[when].to_numpy() * (island.size + 1)
    return cells + places(rows[column], island)


def _renumbered(rows: pa.Table | None, events: dict[int, int]) -> pa.Table | None:
    if rows is None or "event" not in rows.column_names:
        return rows
    numbers = np.array([events.get(one, -1) for one in rows["event"].to_numpy().tolist()])
    return rows.set_column(rows.column_names.index("event"), "event", tables.numbers(numbers))


def _comparable(
    table: str,
    rows: pa.Table | None,
    ran: NDArray[np.int64],
    thinned: list[series.Span],
    island: Island,
) -> pa.Table | None:
    if rows is None:
        return None
    kept = np.searchsorted(np.ravel(thinned), rows["round"].to_numpy(), "right") % 2 == 0
    if table in _NOTED_BY:
        kept &= np.isin(_cells(rows, _NOTED_BY[table], island), ran)
    if table == "arrivals":
        kept &= np.isin(_cells(rows, "node", island, "sent"), ran)
    return rows.filter(tables.truths(kept))


def _differences(table: str, live: pa.Table | None, again: pa.Table | None) -> Iterator[Difference]:
    """The first, if there is one."""
    at, column = 0, ""
    if live and again:
        at = min(len(live), len(again))
        for name in live.column_names:
            if at and len(unequal := _unequal(live[name][:at], again[name][:at])):
                at, column = int(unequal[0]), name
    then, now = _row(live, at), _row(again, at)
    keys = [tuple(row.values())[:2] for row in (then, now)]  # the round and the node
    if then or now:
        round, node = key = min(filter(None, keys))
        if keys[0] == keys[1]:
            yield Difference(round, node, table, column, str(then[column]), str(now[column]))
        else:
            live_has, replay_has = ("a row" if one == key else "no row" for one in keys)
            yield Difference(round, node, table, None, live_has, replay_has)


def _row(rows: pa.Table | None, at: int) -> dict[str, Any]:
    return rows.slice(at, 1).to_pylist()[0] if rows and at < len(rows) else {}


def _unequal(one: pa.ChunkedArray[Any], other: pa.ChunkedArray[Any]) -> NDArray[np.intp]:
    """Null equals null, and NaN equals NaN."""
    absent = [pc.is_null(column, nan_is_null=True) for column in (one, other)]
    same = pc.or_kleene(pc.equal(one, other), pc.and_(*absent))
    return np.flatnonzero(pc.or_kleene(pc.is_null(same), pc.invert(same)).to_numpy())
