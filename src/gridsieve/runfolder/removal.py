"""All that removes a run's records. Only scratch files and thinned rounds go anywhere else."""

import shutil
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names, series


@contextmanager
def undoing(folder: Path, is_void: Callable[[BaseException], bool]) -> Iterator[None]:
    """If the block fails and no round has run, remove the records that it made, and no other."""
    found = {*_records(folder)}
    try:
        yield
    except BaseException as error:
        if is_void(error):
            for path in sorted({*_records(folder)} - found, reverse=True):
                with suppress(OSError):
                    path.rmdir() if path.is_dir() else path.unlink()
        raise


def _records(folder: Path) -> Iterator[Path]:
    for top in (folder / FOLDER, folder / "state"):
        if top.is_dir():
            yield from (top, *top.rglob("*"))


def remove_replaced(folder: Path, listed: Container[str]) -> None:
    """The tables and tapes of an earlier gathering that a whole and synced new one lacks."""
    tables = (f"{name}.parquet/[0-9]*.parquet" for name in series.TABLES)
    for pattern in (*tables, "left_out.parquet", f"{names.TAPE}/[0-9]*.tape"):
        for path in folder.glob(pattern):
            if str(path.relative_to(folder)) not in listed:
                path.unlink(missing_ok=True)


def remove_secret(folder: Path) -> None:
    """Of a run on one machine, which cannot go on once it is sealed. It gives all signing keys."""
    (folder / FOLDER / names.SECRET).unlink(missing_ok=True)


def remove_logs(folder: Path) -> None:
    """Once the tables are checked and the verdict is saved.

    They go all at once, so that a kill leaves no part of them to pass for the whole.
    """
    if (folder / FOLDER).exists() and not names.has_foreign_records(folder):
        shutil.rmtree((folder / FOLDER).rename(folder / names.DRAFT))
