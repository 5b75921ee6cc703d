"""The finished runs of a sweep, a line each, so that an interrupted sweep can go on."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from gridsieve.errors import InputError
from gridsieve.records.info import as_json
from gridsieve.system import folders
from gridsieve.tools.sweep.plan import Cell, Identity
from gridsieve.tools.sweep.trial import RunFigures

IDENTITY = "sweep.json"
FINISHED = "finished.jsonl"


class _Entry(msgspec.Struct):
    cell: Cell
    outcome: RunFigures


class FinishedRuns:
    def __init__(self, path: Path, files: ExitStack) -> None:
        self.finished: dict[Cell, RunFigures] = {}
        self._path = path
        self._files = files
        self._file: BinaryIO | None = None
        for line in path.read_bytes().splitlines() if path.exists() else []:
            with suppress(ValueError):  # torn by a crash; that run is done again
                entry = msgspec.json.decode(line, type=_Entry)
                self.finished[entry.cell] = entry.outcome

    def add(self, cell: Cell, outcome: RunFigures) -> None:
        if self._file is None:
            self._file = self._files.enter_context(self._path.open("ab"))
            folders.sync_path(self._path.parent)
        # The line break comes first, to part this entry from a torn one before it.
        self._file.write(b"\n" + msgspec.json.encode(_Entry(cell, outcome)))
        self._file.flush()
        os.fsync(self._file.fileno())


@contextmanager
def open_finished(folder: Path, identity: Identity) -> Iterator[FinishedRuns]:
    """Take a new folder, or one that the same sweep has worked in and no other process has open."""
    mark = folder / IDENTITY
    resumed = mark.is_file()
    text = mark.read_bytes() if resumed else as_json(identity)
    began = None
    with suppress(ValueError):
        began = msgspec.json.decode(text, type=Identity)
    if began and began.session and began.session != identity.session:
        raise InputError(
            f"{folder}: this folder holds a sweep of a class, which only the Python process that "
            "began it can go on with. Name a new folder. To resume a sweep anywhere, save the "
            "class in a file, and name it as FILE.py:Class."
        )
    if began != identity:
        cause = "the scenario, a plug-in, the options or gridsieve's own code differ"
        raise another_sweep(folder, cause)
    with folders.claim(mark, text.decode(), shared=resumed), ExitStack() as files:
        descriptor = files.enter_context(mark.open("r+b")).fileno()
        if not folders.lock(descriptor, fcntl.LOCK_EX):
            raise InputError(f"{folder}: this sweep is still running in another process")
        files.callback(folders.lock, descriptor, fcntl.LOCK_UN)  # a fork may outlast the sweep
        yield FinishedRuns(folder / FINISHED, files)


def another_sweep(folder: Path, cause: str) -> InputError:
    return InputError(f"{folder}: this folder holds another sweep; {cause}. Name a new folder.")
