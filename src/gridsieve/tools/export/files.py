"""Fill the export folder."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.errors import InputError
from gridsieve.judge import tables
from gridsieve.runfolder import folders, manifest
from gridsieve.runfolder.archive import Archive
from gridsieve.tools.export import dataset
from gridsieve.tools.export.sheets import stream_csv

TABLES = ("events", "links", "lies", "claims", "verdicts", "rounds", "plant")
_BATCH = 1 << 15


def export(folder: Path | str, out: Path | str) -> list[Path]:
    """Write each table and the labelled data set into ``out``, which must be new or empty."""
    folder, out = Path(folder), Path(out)
    archive = Archive(folder)
    scenario = out / "scenario.toml"
    sheets = [out / f"{name}.csv" for name in TABLES]
    labelled = out / "labelled.csv", out / "labelled.parquet"
    with folders.claim(scenario, (folder / scenario.name).read_text(encoding="utf-8")):
        try:
            for name, sheet in zip(TABLES, sheets, strict=True):
                _convert(folder / f"{name}.parquet", sheet)
            _label(archive, *labelled)
        except BaseException:
            for path in (*sheets, *labelled):  # half a table would pass for a whole one
                path.unlink(missing_ok=True)
            raise
    return [*sheets, *labelled, scenario]


def _convert(table: Path, sheet: Path) -> None:
    problems: list[str] = []
    paths = manifest.table_files(table) or [table]
    schema = pa.schema([])
    with tables.reading(paths[0], table.parent, problems):
        schema = pq.read_schema(paths[0])
    words = [field.name for field in schema if pa.types.is_string(field.type)]

    def batches() -> Iterator[pa.RecordBatch]:
        for path in paths:
            with (
                tables.reading(path, table.parent, problems),
                pq.ParquetFile(path, read_dictionary=words, pre_buffer=False) as file,
            ):
                for group in range(file.num_row_groups):
                    rows = file.read_row_group(group, schema.names, use_threads=False)
                    yield from rows.to_batches(_BATCH)

    stream_csv(schema, batches(), sheet)
    if problems:
        raise InputError(f"{table.parent}: {problems[0]}")


def _label(archive: Archive, sheet: Path, table: Path) -> None:
    words = [field.name for field in dataset.SCHEMA if pa.types.is_dictionary(field.type)]
    with pq.ParquetWriter(
        table, dataset.SCHEMA, store_schema=False, use_dictionary=words
    ) as writer:

        def batches() -> Iterator[pa.RecordBatch]:
            for number, case in enumerate(archive.cases([])):
                for batch in dataset.batches(case, archive.dossier(number)):
                    writer.write_batch(batch)
                    yield batch

        stream_csv(dataset.SCHEMA, batches(), sheet)
