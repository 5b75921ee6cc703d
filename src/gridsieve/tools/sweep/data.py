"""The data that a sweep's runs have read, which must be the same on each worker and at a resume."""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from gridsieve.errors import InputError
from gridsieve.plugins import Copy, archive, named
from gridsieve.plugins.copy import OUTPUT
from gridsieve.plugins.named import Role, Wanted
from gridsieve.plugins.originals import MISSING, digest_of
from gridsieve.runfolder.names import CODE
from gridsieve.scenario import Scenario
from gridsieve.system import folders
from gridsieve.system.version import build
from gridsieve.tools.sweep.trial import RunFigures, SweepJob

FILE_NAME = "data.json"


class _Read(msgspec.Struct, frozen=True):
    path: str
    home: int | None  # with the next, as in the copy's entry
    name: str
    digest: str


class SweepData:
    def __init__(self, copy: Copy, folder: Path) -> None:
        self._copy, self._path = copy, folder / FILE_NAME
        self._earlier: list[_Read] = []
        with suppress(FileNotFoundError):
            self._earlier = msgspec.json.decode(self._path.read_bytes(), type=list[_Read])
        self._saved = self._earlier
        self._elsewhere = {  # by path: what only workers have
            read.path: read.digest for read in self._earlier if not read.name
        }
        self._packed: tuple[dict[str, str], bytes] | None = None

    def compare(self) -> tuple[str | None, str | None]:
        """A file that has changed since earlier runs read it, and one that is gone.

        Each is looked for at its old path, and at the one that it has if the project was moved.
        """
        changed = gone = None
        for read in filter(lambda read: read.name, self._earlier):
            places = self._places(read)
            if read.digest == OUTPUT:
                self._copy.note_output(places[0])
                continue
            entry = self._copy.take(Wanted(places[0], Role.FOUND))
            now = {path: digest_of(path) for path in places} | {entry.path: entry.digest}
            if self._copy.is_output(entry):  # a trial has written it since
                gone = entry.path if now[entry.path] != read.digest else gone
            elif set(now.values()) == {MISSING} != {read.digest}:
                gone = entry.path
            else:
                others = (path for path in places if now[path] not in (MISSING, read.digest))
                changed = next(others, changed)
        return changed, gone

    def _places(self, read: _Read) -> list[str]:
        homes = self._copy.homes
        if read.home is None or read.home >= len(homes):
            return [read.path]
        places = dict.fromkeys([os.path.join(homes[read.home], read.name), read.path])
        return sorted(places, key=lambda path: not os.path.exists(path))

    def save(self) -> None:
        """Before a run is kept, so that no resume knows of the run but not of its data."""
        if not self._path.with_name(CODE).exists() and self._copy.digests(Role.CODE):
            folders.publish(self._path.with_name(CODE), archive.pack(self._copy, public=True))
        reads = {path: _Read(path, None, "", digest) for path, digest in self._elsewhere.items()}
        for entry in self._copy.entries():
            is_made = entry.digest == MISSING and os.path.exists(entry.path)
            digest = OUTPUT if is_made or self._copy.is_output(entry) else entry.digest
            if entry.role in (Role.NAMED, Role.FOUND):
                reads.setdefault(entry.path, _Read(entry.path, entry.home, entry.name, digest))
        if [*reads.values()] != self._saved:
            self._saved = [*reads.values()]
            folders.replace(self._path, msgspec.json.encode(self._saved))

    def job(self, scenario: Scenario) -> SweepJob:
        if not named.has_users_code(scenario):
            return SweepJob(scenario, build())
        digests = self._copy.digests()
        if self._packed is None or self._packed[0] != digests:
            self._packed = digests, archive.pack(self._copy, public=False)
        paths = (wanted.path for wanted in named.option_paths(scenario))
        return SweepJob(scenario, build(), self._packed[1], list(filter(os.path.isdir, paths)))

    def is_sound(self, outcome: RunFigures) -> bool:
        """Whether another machine has found the same files as this one has.

        If not, the copy has them from now on, so the run need only be done again.
        """
        if outcome.error:  # which all later runs would have too
            self._copy.require_intact()
        is_same = True
        for path, digest in outcome.files.items():
            if digest == OUTPUT:
                self._copy.note_output(path)
            elif (entry := self._copy.find(path)) and entry.digest != digest:
                is_same = False
            elif not os.path.exists(path) and self._elsewhere.setdefault(path, digest) != digest:
                raise InputError(f"the workers have different versions of {path}")
        outcome.files = {}
        return is_same
