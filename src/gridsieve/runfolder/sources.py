"""The folders that a run's records lie in, and which run each of them belongs to."""

from contextlib import suppress
from pathlib import Path

import msgspec

from gridsieve.runfolder import log
from gridsieve.runfolder.info import RunInfo
from gridsieve.runfolder.mark import Mark


def mark_of(folder: Path) -> Mark | None:
    """The mark of the run whose records lie in this very folder, finished or not."""
    info = saved_info(folder)
    if info is not None and info.run:
        return info.mark or Mark(run=info.run)
    found = None
    for entry in (entry for path in log.files(folder) for entry in log.entries(path)):
        found = Mark(run=entry.head.run.hex())
        if start := entry.outline().start:
            return start.mark or found
    return found


def saved_info(folder: Path) -> RunInfo | None:
    with suppress(OSError, ValueError):
        return msgspec.json.decode((folder / "run.json").read_bytes(), type=RunInfo)
    return None
