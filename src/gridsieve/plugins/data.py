"""The modules and data that plug-ins read as they run. See journal/data-is-what-is-read.md.

A file is data if it is opened, and nothing writes it meanwhile. Any other is output.
"""

import json
import math
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from gridsieve.errors import SimulatorError
from gridsieve.plugins import imports, opens
from gridsieve.plugins.identity import file_digests, named_paths
from gridsieve.scenario.model import Scenario

OUTPUT = ""
MISSING = "missing"

_BUILT = ".cache"  # where libraries keep code that they have generated
_NO_DATA = "/proc/", "/sys/", f"{Path(__file__).parents[1]}/", f"{Path(os.__file__).parent}/"


def named_folders(scenario: Scenario) -> dict[str, str]:
    """The word that names each, by its path."""
    named = named_paths(scenario).items()
    return {os.path.abspath(at): word for word, paths in named for at in paths if os.path.isdir(at)}


class _Note(NamedTuple):
    name: str
    path: str
    digest: str  # when it was opened
    since: float
    importer: int = 0  # the process, if it is a module


class Reads(NamedTuple):
    """What processes have read, as noted in a file. The command began at ``since``."""

    notes: Path
    since: float

    def in_folders(self, folders: Mapping[str, str]) -> opens.Watcher:
        """Notes each file that is opened in these, by a name that begins with the folder's."""
        both = {os.path.realpath(folder): name for folder, name in folders.items()} | {**folders}
        seen = {(os.path.abspath(self.notes), is_output) for is_output in (False, True)}

        def see(path: str, is_output: bool) -> None:
            if (path, is_output) in seen or path.startswith(_NO_DATA):
                return
            for folder in filter(Path(path).is_relative_to, both):
                seen.add((path, is_output))
                if _is_users(parts := Path(path).relative_to(folder).parts):
                    found = OUTPUT if is_output else digest(path, self.since)
                    self._add(_Note(os.path.join(both[folder], *parts), path, found, self.since))

        return see

    def imported(self, module: str, file: Path) -> None:
        if _BUILT not in file.parts:
            found = digest(str(file), self.since)
            self._add(_Note(f"the module {module}", str(file), found, self.since, os.getpid()))

    def ran(self, home: str, path: str) -> None:
        """Code that is loaded by its path has no name but that, as seen from a plug-in's folder."""
        is_theirs = path.startswith(_NO_DATA) or _BUILT in Path(path).parts
        if not is_theirs and imports.is_local("", path):
            name = os.path.relpath(path, home)
            self._add(_Note(name, path, digest(path, self.since), self.since))

    def digests(self) -> dict[str, str]:
        """By name. What an earlier command wrote is still output."""
        notes = list(self._all())
        found = {one.name: one.digest for one in notes if one.since == self.since}
        for one in {one._replace(importer=0) for one in notes if one.name in found}:
            if OUTPUT in (one.digest, digest(one.path, self.since)):
                found[one.name] = OUTPUT
        return found

    def require_first_modules(self) -> None:
        """Those that this process has imported itself must be as any other found them."""
        first: dict[str, str] = {}
        for one in filter(lambda one: one.since == self.since, self._all()):
            was = first.setdefault(one.path, one.digest)
            is_touched = one.importer == os.getpid() and was not in (OUTPUT, one.digest)
            if is_touched and was != digest(one.path, math.inf):
                raise SimulatorError(f"{one.path} has changed since the run began")

    def _add(self, note: _Note) -> None:
        self.notes.parent.mkdir(exist_ok=True)
        with self.notes.open("ab", 0) as file:
            file.write(f"\n{json.dumps(note)}".encode())

    def _all(self) -> Iterator[_Note]:
        for line in self.notes.read_bytes().splitlines() if self.notes.is_file() else []:
            with suppress(ValueError):  # torn by a crash
                yield _Note(*json.loads(line))


def _is_users(parts: Iterable[str]) -> bool:
    return not any(one.startswith((".", "__pycache")) or one in imports.INSTALLED for one in parts)


def digest(path: str, since: float) -> str:
    """Or `OUTPUT`, if the file has been written since that time, or `MISSING`."""
    try:
        changed = os.stat(path).st_ctime
        return OUTPUT if changed >= since else _digest_at(path, changed)
    except OSError:
        return MISSING


@lru_cache(4096)
def _digest_at(path: str, changed: float) -> str:
    return file_digests([path]).get(path, MISSING)
