"""The data that plug-ins find in folders. See journal/data-is-what-is-read.md.

A file is data if it is opened, and nothing writes it meanwhile. Any other is output.
"""

import json
import os
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from gridsieve.plugins import imports, opens
from gridsieve.plugins.identity import file_digests, named_paths
from gridsieve.scenario.model import Scenario

OUTPUT = ""
MISSING = "missing"

_NO_DATA = "/proc/", "/sys/", f"{Path(__file__).parents[1]}/", f"{Path(os.__file__).parent}/"


def named_folders(scenario: Scenario) -> dict[str, str]:
    """The word that names each, by its path."""
    named = named_paths(scenario).items()
    return {os.path.abspath(at): word for word, paths in named for at in paths if os.path.isdir(at)}


def noter(folders: Mapping[str, str], notes: Path) -> opens.Watcher:
    """Notes each file that is opened in these folders, by a name that begins with the folder's."""
    both = {os.path.realpath(folder): name for folder, name in folders.items()} | {**folders}
    seen = {(os.path.abspath(notes), is_output) for is_output in (False, True)}

    def see(path: str, is_output: bool) -> None:
        if (path, is_output) in seen or path.startswith(_NO_DATA):
            return
        seen.add((path, is_output))
        for folder in filter(Path(path).is_relative_to, both):
            if _is_users(parts := Path(path).relative_to(folder).parts):
                line = json.dumps([os.path.join(both[folder], *parts), path, is_output])
                with notes.open("ab", 0) as file:
                    file.write(f"\n{line}".encode())

    return see


def _is_users(parts: Iterable[str]) -> bool:
    return not any(one.startswith((".", "__pycache")) or one in imports.INSTALLED for one in parts)


def noted(notes: Path, since: float) -> dict[str, str]:
    """The `digest` of each noted file, by name."""
    found: dict[str, str] = {}
    for line in notes.read_bytes().splitlines() if notes.is_file() else []:
        with suppress(ValueError):  # torn by a crash
            name, path, is_output = json.loads(line)
            found[name] = OUTPUT if is_output or found.get(name) == OUTPUT else digest(path, since)
    return found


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
