"""Series to and from a resolved scenario's file: in its text if short, else in a table beside it.

Such a table is Parquet, with the column ``round`` and one for each series. Its name holds a digest
of its numbers, so the scenario's text alone tells two scenarios apart, and damage is noticed.
"""

from __future__ import annotations

import hashlib
import os
from array import array
from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from functools import cache
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from gridsieve.scenario import events, limits
from gridsieve.scenario.model import Event, Island, Number, Positive, Round, Series
from gridsieve.scenario.place import Place, named_file, read_bytes
from gridsieve.scenario.schedule import DRIVES

INLINE_VALUES = 10_000  # in all; a scenario with more keeps its series in tables
TABLES = "profile-*.parquet"


class _Written(Struct, kw_only=True, forbid_unknown_fields=True):
    drives: str
    nodes: Annotated[list[str], Meta(min_length=1)]
    rounds: list[Round] = []
    values: list[Number] = []
    file: str | None = None
    column: str = "0"
    compress: Positive = 1.0
    clock_s: Number | None = None


def dumps(all_series: list[Series]) -> str:
    """The ``[[series]]`` tables of a scenario's text, with many numbers to a line."""
    places = {
        id(series): {"file": name, "column": str(column)}
        for name, group in _groups(all_series).items()
        for column, series in enumerate(group)
    }
    text = []
    for series in all_series:
        keys: dict[str, object] = {"drives": series.drives, "nodes": series.nodes}
        keys |= places.get(id(series), {})
        if series.compress != 1:
            keys["compress"] = series.compress
        if series.clock_s is not None:
            keys["clock_s"] = series.clock_s
        text += ["\n[[series]]\n", msgspec.toml.encode(keys).decode()]
        if id(series) not in places:
            text.append(_listed("rounds", array("i", series.rounds).tolist()))
            text.append(_listed("values", array("d", series.values).tolist()))
    return "".join(text)


def _listed(key: str, numbers: Sequence[float]) -> str:
    rows = (numbers[at : at + 10] for at in range(0, len(numbers), 10))
    lines = "".join(f"    {', '.join(map(repr, row))},\n" for row in rows)
    return f"{key} = [\n{lines}]\n"


def files(all_series: list[Series]) -> Iterator[tuple[str, bytes]]:
    """The name and content of each table that `dumps` refers to."""
    for name, group in _groups(all_series).items():
        import numpy as np
        import pyarrow as pa
        import pyarrow.parquet as pq

        columns = {str(at): np.frombuffer(series.values) for at, series in enumerate(group)}
        table = pa.table({"round": np.frombuffer(group[0].rounds, np.int32), **columns})
        sink = pa.BufferOutputStream()
        pq.write_table(table, sink, compression="zstd", write_statistics=False)
        yield name, sink.getvalue().to_pybytes()


def _groups(all_series: list[Series]) -> dict[str, list[Series]]:
    if sum(len(series.values) for series in all_series) <= 8 * INLINE_VALUES:
        return {}
    by_rounds: dict[bytes, list[Series]] = {}
    for series in all_series:
        by_rounds.setdefault(series.rounds, []).append(series)
    groups: dict[str, list[Series]] = {}
    for rounds, group in by_rounds.items():
        groups[_name([rounds, *(series.values for series in group)])] = group
    return groups


def _name(columns: list[bytes]) -> str:
    digest = hashlib.sha256()
    for column in columns:
        digest.update(column)
    return TABLES.replace("*", digest.hexdigest()[:16])


def read(
    tables: list[Any], islands: Mapping[str, Island], rounds: int, base: Path, place: Place
) -> list[Series]:
    """Check ``[[series]]`` tables, or series given as they are. Rows after the end are dropped."""
    if not tables:
        return []
    import numpy as np

    stored = cache(_stored)
    found = []
    for number, table in enumerate(tables):
        here = place / number
        series = table
        if isinstance(table, dict) and isinstance(table.get("values"), str | bytes):
            series = here.convert(table, Series)  # as msgspec writes one
        elif not isinstance(series, Series):
            written = here.convert(table, _Written)
            at, values = array("i", written.rounds).tobytes(), array("d", written.values).tobytes()
            if written.file is not None:
                if "/" in written.file or not fnmatchcase(written.file, TABLES):
                    raise (here / "file").error("names no table of this folder")
                columns = stored(named_file(base, written.file))
                at = columns["round"]
                values = columns[(here / "column").choose("column", written.column, columns)]
            series = Series(
                drives=written.drives,
                nodes=written.nodes,
                rounds=at,
                values=values,
                compress=written.compress,
                clock_s=written.clock_s,
            )
        (here / "drives").choose("quantity", series.drives, DRIVES)
        do = "limit" if series.drives in ("min_kw", "max_kw") else "load"
        events.check_names(Event(at=0, do=do, nodes=series.nodes), islands, here)
        if len(series.values) != 2 * len(series.rounds) or len(series.rounds) % 4:
            raise (here / "values").error("give one value for each of the rounds")
        when, numbers = np.frombuffer(series.rounds, np.int32), np.frombuffer(series.values)
        if (np.diff(when, prepend=-1) <= 0).any():
            raise (here / "rounds").error("each must be later than the one before")
        least = 0.0 if series.drives == "factor" else -limits.MAGNITUDE
        if len(numbers) and not least <= numbers.min() <= numbers.max() <= limits.MAGNITUDE:
            raise (here / "values").error(
                f"expected numbers from {least:g} to {limits.MAGNITUDE:g}"
            )
        if kept := int(when.searchsorted(rounds)):
            at, values = series.rounds[: 4 * kept], series.values[: 8 * kept]
            found.append(msgspec.structs.replace(series, rounds=at, values=values))
    return found


def changes_from(series: Series, round: int) -> bool:
    """Whether a row in this round or a later one changes the value."""
    kept = bisect_left(memoryview(series.rounds).cast("i"), round)
    return not kept or len(set(memoryview(series.values).cast("d")[kept - 1 :])) > 1


def _stored(path: Path) -> dict[str, bytes]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    from gridsieve.scenario.parquet import unpack

    place = Place(str(path))
    if not os.path.exists(path):
        raise place.error("missing; it holds the scenario's profiles, so keep it beside it")
    content = read_bytes(path)
    try:
        table = unpack(pq.ParquetFile(pa.BufferReader(content)), limits.FILE_BYTES, place)
        columns = {name: table[name].to_numpy().tobytes() for name in table.column_names}
    except (OSError, ValueError, KeyError, pa.ArrowException) as error:
        raise place.error(f"damaged: {error}") from None
    if "round" not in columns or _name(list(columns.values())) != path.name:
        raise place.error("damaged or renamed: its numbers do not give the digest in its name")
    return columns
