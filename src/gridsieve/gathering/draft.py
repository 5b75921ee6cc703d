"""A run folder is gathered in a draft, which then takes the place of the folder's records.

A draft without a manifest is worth nothing, and the folder is as it was. With one it is whole and
synced, so moving it in can be taken up again after a kill at any point.
"""

import os
import shutil
from collections import Counter
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.gathering import copies
from gridsieve.gathering.course import Course
from gridsieve.judge.tables import as_numpy
from gridsieve.records.info import saved_info
from gridsieve.runfolder import manifest, names, removal, results, series
from gridsieve.runfolder.tables import groups_with_room, reader
from gridsieve.system import folders

_UNREADABLE = OSError, ValueError, pa.ArrowException


def waiting(folder: Path) -> list[Path]:
    """The draft that a gathering was moving in when it was cut short, if there is one."""
    draft = folder / names.DRAFT
    moving = (draft / names.MANIFEST).exists() and not (folder / names.MANIFEST).exists()
    return [draft] if moving and manifest.listed(draft) else []


@contextmanager
def begun(folder: Path) -> Iterator[Path]:
    """An empty draft. It is thrown away afterwards, unless it waits to be moved in."""
    draft = folder / names.DRAFT
    draft.mkdir(parents=True)
    try:
        yield draft
    finally:
        if not waiting(folder):
            shutil.rmtree(draft, ignore_errors=True)


def discard(draft: Path) -> None:
    if draft.exists():
        (draft / names.MANIFEST).unlink(missing_ok=True)
        shutil.rmtree(draft)


def resume(folder: Path, replaced: dict[str, int], *, sync: bool) -> None:
    """Finish what a kill has left. A host may have rejoined since, so its later stores stay."""
    for draft in waiting(folder):
        copies.drop_overtaken(draft, replaced)
        move_in(draft, sync=sync)
    discard(folder / names.DRAFT)


def move_in(draft: Path, *, sync: bool) -> None:
    folder, listed = draft.parent, manifest.listed(draft)
    if sync:
        folders.sync_path(folder)
    before, info = saved_info(folder), saved_info(draft)
    if not (before and info and info.tells_the_same(before)):
        for name in names.VERDICT:
            results.publish(folder / name, None, info=info, sync=sync)
    (folder / names.MANIFEST).unlink(missing_ok=True)
    if sync:
        folders.sync_path(folder)
    holders = list(_merge(draft, ".", manifest.with_folders(listed)))
    removal.remove_replaced(folder, listed)
    if sync:
        folders.sync_all(folder, holders)
        folders.sync_path(draft / names.MANIFEST)
    (draft / names.MANIFEST).replace(folder / names.MANIFEST)
    if sync:
        folders.sync_path(folder)
    discard(draft)


def _merge(draft: Path, name: str, wanted: Container[str]) -> Iterator[str]:
    """Move what lies in one of the draft's folders. Yields those whose entries may have changed.

    One that the run folder lacks is moved whole, and is synced already.
    """
    yield name
    for entry in sorted(os.listdir(draft / name)):
        if (own := f"{name}/{entry}".removeprefix("./")) in wanted:
            if (draft / own).is_dir() and (draft.parent / own).is_dir():
                yield from _merge(draft, own, wanted)
            else:
                (draft / own).replace(draft.parent / own)


def holds_less(draft: Path, altered: Iterable[str], course: Course) -> bool:
    """Whether the folder's tables, but for ``altered`` files, have rows that the draft lacks.

    Those that the run has given up for its budget since then do not count.
    """
    thinned = {f"{number:05d}": course.thinned(number) for number in range(len(course.parts))}
    held = _holdings(draft.parent, {draft.parent / name for name in altered}, thinned)
    return bool(held and held - _holdings(draft, set(), {}))


def _holdings(
    folder: Path, ignored: set[Path], thinned: dict[str, list[series.Span]]
) -> Counter[tuple[str, ...]]:
    """Each island's rows in each long table, and the isolations."""
    counts = Counter[tuple[str, ...]]()
    for table in series.TABLES:
        for path in set(folder.glob(f"{table}.parquet/[0-9]*.parquet")) - ignored:
            with suppress(*_UNREADABLE), reader(path) as file:
                island = path.stem.partition("_")[0]
                counts[table, island] += _rows_outside(file, thinned.get(island, []))
    for path in {folder / "verdicts.parquet"} - ignored:
        with suppress(*_UNREADABLE), reader(path) as file:
            for group in groups_with_room(path):
                rows = file.read_row_group(group, ["verdict", "observer", "subject"]).to_pydict()
                marks = zip(*rows.values(), strict=True)
                counts.update(row for row in marks if row[0] == "hijacked")
    return counts


def _rows_outside(file: pq.ParquetFile, spans: list[series.Span]) -> int:
    count: int = file.metadata.num_rows
    for batch in file.iter_batches(columns=["round"]) if spans else ():
        edges_passed = np.searchsorted(np.ravel(spans), as_numpy(batch["round"], -1), "right")
        count -= int(np.count_nonzero(edges_passed % 2))
    return count
