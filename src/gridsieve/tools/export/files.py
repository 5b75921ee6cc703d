"""Fill the export folder."""

import operator
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.errors import SimulatorError
from gridsieve.judge import outside, tables
from gridsieve.records.info import saved_info
from gridsieve.runfolder import manifest
from gridsieve.runfolder.tables import groups_with_room, reader
from gridsieve.system import folders, workers
from gridsieve.tools.archive import Archive
from gridsieve.tools.export import carried, dataset, measurements
from gridsieve.tools.export.sheets import stream_csv
from gridsieve.tools.output import whole_or_none

DATA_SET = {"labelled": dataset, "carried": carried, "readings": measurements}

_ALWAYS = ("events", "links", "lies", "claims", "verdicts", "rounds", "plant")
_SHORT = ("events", "links", "lies", "verdicts", "left_out", "faults")
_BATCH = 1 << 15
_PROCESSES = 5  # for the long files: the data set, the rounds and the plant
_ISLANDS_AHEAD = 4


def export(folder: Path | str, out: Path | str, *, csv: bool = False) -> list[Path]:
    """Write the data set and the short tables into ``out``, which must be new or empty.

    With ``csv``, the data set and the long tables come as CSV too.
    """
    folder, out = (Path(path).expanduser().absolute() for path in (folder, out))
    is_run = any((folder / name).exists() for name in ("scenario.toml", "run.json"))
    manifest.require_rows(folder)
    if is_run and (problems := manifest.problems(folder)):
        raise SimulatorError("\n".join(f"{folder}: {problem}" for problem in problems))
    archive = Archive(folder)
    archive.cases([])  # it raises what no manifest has told
    scenario = out / "scenario.toml"
    beside = {path.name: path.read_bytes() for path in folder.glob("profile-*.parquet")}
    names = [
        name for name in manifest.TABLES if name in _ALWAYS or (folder / f"{name}.parquet").exists()
    ]
    sheets = [out / f"{name}.csv" for name in names if csv or name in _SHORT]
    labelled = [path for name in DATA_SET for path in files_of(out / name, csv)]
    text = (folder / scenario.name).read_text(encoding="utf-8")
    with whole_or_none(scenario, text, [path.name for path in (*sheets, *labelled)], beside):
        jobs = [partial(write_table, archive, name, files_of(out / name, csv)) for name in DATA_SET]
        jobs += [partial(_convert, folder / f"{path.stem}.parquet", path) for path in sheets]
        list(workers.each(operator.call, jobs, min(workers.cores(), _PROCESSES)))
        folders.sync_path(out)
    return [*sheets, *labelled, scenario, *(out / name for name in beside)]


def thinned_rounds(folder: Path) -> int:
    """Those that the data set lacks for a budget of disk, summed over the islands."""
    run = saved_info(folder.expanduser())
    spans = run.thinned.values() if run else ()
    return sum(until - first for own in spans for first, until in own)


def _convert(table: Path, sheet: Path) -> None:
    paths = manifest.table_files(table) or [table]
    schema = pa.schema([])
    with tables.reading(paths[0], table.parent), reader(paths[0]) as first:
        schema = first.schema_arrow
    words = [field.name for field in schema if pa.types.is_string(field.type)]

    def batches() -> Iterator[pa.RecordBatch]:
        for path in paths:
            with (
                tables.reading(path, table.parent),
                reader(path, read_dictionary=words, pre_buffer=False) as file,
            ):
                for group in groups_with_room(path):
                    rows = file.read_row_group(group, schema.names, use_threads=False)
                    yield from rows.to_batches(_BATCH)

    stream_csv(schema, batches(), sheet)
    folders.sync_path(sheet)


def files_of(stem: Path, csv: bool) -> list[Path]:
    return [stem.with_suffix(".parquet"), *[stem.with_suffix(".csv")] * csv]


def write_table(archive: Archive, name: str, files: list[Path]) -> None:
    """One table of the data set, into the `files_of` it."""
    schema = DATA_SET[name].SCHEMA
    told = archive.folder / outside.FILE_NAME
    cases = archive.cases(outside.read(told) if told.exists() else [])
    islands = (DATA_SET[name].batches(case, archive.island(case.island.name)) for case in cases)
    encodings = {field.name: "BYTE_STREAM_SPLIT" for field in schema if field.type == pa.float64()}
    with (
        pq.ParquetWriter(
            files[0],
            schema,
            store_schema=False,
            compression="zstd",
            column_encoding=encodings,
            use_dictionary=[field.name for field in schema if pa.types.is_dictionary(field.type)],
        ) as writer,
        ThreadPoolExecutor(_ISLANDS_AHEAD) as pool,
    ):

        def batches() -> Iterator[pa.RecordBatch]:
            for batch in _read_ahead(islands, pool):
                yield batch
                writer.write_batch(batch)

        if files[1:]:
            stream_csv(schema, batches(), files[1])
        else:
            deque(batches(), maxlen=0)
    for path in files:
        folders.sync_path(path)


def _read_ahead(
    islands: Iterator[Iterator[pa.RecordBatch]], pool: Executor
) -> Iterator[pa.RecordBatch]:
    """All batches in order, while the next one of each of the next few islands is being made."""
    started = ((island, pool.submit(next, island, None)) for island in islands)
    waiting = deque(islice(started, _ISLANDS_AHEAD))
    while waiting:
        island, coming = waiting.popleft()
        waiting.extend(islice(started, 1))
        while (batch := coming.result()) is not None:
            coming = pool.submit(next, island, None)
            yield batch
