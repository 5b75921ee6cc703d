"""The modules and data that plug-ins read as they run. See journal/data-is-what-is-read.md.

A file is data if it is opened, and nothing writes it meanwhile. Any other is output.
"""

import json
import math
import os
from collections.abc import Iterable, Mapping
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
    is_output: bool
    since: float


class Reads:
    """What processes have read, as noted in a file. The first of them began at ``since``."""

    def __init__(self, notes: Path, since: float) -> None:
        self._notes, self.since = notes, since
        self._first: dict[_Note, str] = {}  # with a module's digest when it was first imported
        self._place = 0  # in the file
        self._edited: list[str] = []

    def in_folders(self, folders: Mapping[str, str]) -> opens.Watcher:
        """Notes each file that is opened in these, by a name that begins with the folder's."""
        both = {os.path.realpath(folder): name for folder, name in folders.items()} | {**folders}
        seen = {(os.path.abspath(self._notes), is_output) for is_output in (False, True)}

        def see(path: str, is_output: bool) -> None:
            if (path, is_output) in seen or path.startswith(_NO_DATA):
                return
            for folder in filter(Path(path).is_relative_to, both):
                seen.add((path, is_output))
                if _is_users(parts := Path(path).relative_to(folder).parts):
                    self._add(os.path.join(both[folder], *parts), path, is_output)

        return see

    def imported(self, module: str, file: Path) -> None:
        if _BUILT not in file.parts:
            found = digest(str(file), self.since)
            first = self._add(f"the module {module}", str(file), False, found)
            if first not in (OUTPUT, found, digest(str(file), math.inf)):
                self._edited.append(str(file))

    def ran(self, home: str, path: str) -> None:
        """Code that is loaded by its path has no name but that, as seen from a plug-in's folder."""
        is_theirs = path.startswith(_NO_DATA) or _BUILT in Path(path).parts
        if not is_theirs and imports.is_local("", path):
            self._add(os.path.relpath(path, home), path, False)

    def digests(self, run_began: float = math.inf) -> dict[str, str]:
        """By name. Data that was written since the run began, before these processes, is output."""
        self._catch_up()
        found: dict[str, set[str]] = {}
        for note, code in self._first.items():
            if note.since == self.since:
                since = self.since if code else min(self.since, run_began)
                one = OUTPUT if note.is_output else digest(note.path, since)
                found.setdefault(note.name, set()).add(one)
        return {
            name: OUTPUT if OUTPUT in each else " ".join(sorted(each - {MISSING})) or MISSING
            for name, each in found.items()
        }

    def require_first_modules(self) -> None:
        """Those that this process has imported must be as the first one found them."""
        for path in self._edited:
            raise SimulatorError(f"{path} has changed since the run began")

    def _add(self, name: str, path: str, is_output: bool, code: str = "") -> str:
        self._catch_up()
        if (note := _Note(name, path, is_output, self.since)) not in self._first:
            self._notes.parent.mkdir(exist_ok=True)
            with self._notes.open("ab", 0) as file:
                file.write(f"\n{json.dumps([*note, code])}\n".encode())
        return self._first.setdefault(note, code)

    def _catch_up(self) -> None:
        with suppress(FileNotFoundError), self._notes.open("rb") as file:
            file.seek(self._place)
            whole = file.read().rpartition(b"\n")[0]
            self._place += len(whole)
            for line in whole.split(b"\n"):
                with suppress(ValueError):  # empty, or torn by a crash
                    *fields, code = json.loads(line)
                    self._first.setdefault(_Note(*fields), code)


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
