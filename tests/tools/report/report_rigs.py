"""Small runs, and ways to spoil their folders."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve import api
from gridsieve.records import store

LIAR = "isle/a"
HIJACK = {"at": 60, "do": "hijack", "nodes": [LIAR], "attack": "constant", "share": 0.125}


def island(name="isle", buses="abcdef") -> dict:
    """A ring of lines, with links along it and across it: the first bus hears 2, 4 and 6."""
    pairs = list(zip(buses, [*buses[1:], buses[0]], strict=True))
    half = len(buses) // 2
    return {
        "name": name,
        "buses": [
            {"name": bus, "rating_kw": 50, "load_kw": 15 + 3 * place}
            for place, bus in enumerate(buses)
        ],
        "lines": [{"from": a, "to": b, "ohm": 0.04} for a, b in pairs],
        "links": [list(pair) for pair in (*pairs, *zip(buses[:half], buses[half:], strict=True))],
    }


def run(folder: Path, *events: dict, rounds=300, islands=None, **keys) -> api.Run:
    data = {"rounds": rounds, "island": islands or [island()], "event": list(events), **keys}
    return api.run(api.build(data), folder, engine="virtual", workers=1, report=False)


def copy(source: api.Run, tmp_path: Path) -> Path:
    return Path(shutil.copytree(source.folder, tmp_path / "copy"))


def edit_table(path: Path, edit) -> None:
    """Rewrite a Parquet file with ``edit(rows)``, the rows being dicts."""
    table = pq.read_table(path)
    pq.write_table(pa.Table.from_pylist(edit(table.to_pylist()), table.schema), path)


def store_of(folder: Path, node: str) -> Path:
    return folder / "state" / node / store.FILE_NAME


def first_notice(path: Path) -> store.StoredPage:
    """The first notice in a store. In these runs, a neighbor of the liar has its own there."""
    return next(record for record in store.records(path.read_bytes()) if record.page >= 2)


def put_record(path: Path, record: store.StoredPage) -> None:
    """Overwrite a page, with a checksum that holds."""
    with path.open("r+b") as file:
        file.seek(record.page * store.PAGE)
        file.write(record.encode().ljust(store.PAGE, b"\0"))
