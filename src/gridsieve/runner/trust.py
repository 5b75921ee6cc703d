"""The one gate for the code and the files that a folder holds or names. It may be a stranger's."""

import os
import shlex
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from gridsieve.errors import InputError
from gridsieve.plugins import archive, fixing, named
from gridsieve.plugins.copy import Entry
from gridsieve.plugins.named import Role
from gridsieve.runfolder.names import CODE
from gridsieve.scenario.files import BUNDLED
from gridsieve.scenario.model import Scenario


def names_of_code(scenario: Scenario) -> list[str]:
    commands = (shlex.join(one.command) for one in scenario.programs)
    return list(dict.fromkeys([*named.specs(scenario), *commands]))


def require(
    folder: Path,
    scenario: Scenario,
    trust_code: bool,
    own: Collection[str] = (),
    flag: str = "--trust-code",
) -> None:
    """Before a folder's scenario is run. `own` names the code that the user has put into it."""
    if trust_code or not named.has_users_code(scenario):
        return
    if code := [one for one in names_of_code(scenario) if one not in own]:
        what = f"run this folder's code, with your rights: {', '.join(code)}"
    elif files := [*scenario.files, *_reached_by_options(scenario)]:
        what = f"hand your code the files that this folder names: {', '.join(files)}"
    else:
        return
    raise InputError(f"{folder}: this would {what}. If you trust it, give {flag}")


def require_near(folder: Path, file: Path, trust_code: bool) -> None:
    """Before a file that a folder names is read. One beside it or in the working folder may be."""
    path = Path(os.path.realpath(file)) if "\0" not in str(file) else file
    near = Path.cwd(), folder.resolve().parent, BUNDLED.resolve()
    if not (trust_code or any(map(path.is_relative_to, near))):
        raise InputError(f"{folder}: this would read {path}. If you trust it, give --trust-code")


def _reached_by_options(scenario: Scenario) -> Iterator[str]:
    """The paths that exist, or that code could make outside its own folders."""
    own = {os.getcwd(), *named.homes(scenario)}
    for path in (wanted.path for wanted in named.option_paths(scenario)):
        folder = os.path.dirname(path)
        if os.path.lexists(path) or (folder not in own and os.path.isdir(folder)):
            yield path


@contextmanager
def stored(
    folder: Path,
    trust_code: bool,
    fresh: Scenario | None = None,
    read: Mapping[str, str] | None = None,
) -> Iterator[None]:
    """Runs in this block test the files that a folder holds, if it has any and is trusted.

    The code that `fresh` names is taken as it is now, with any module that the folder lacks.
    `read` has the digests of all that the folder's run read, by name.
    """
    if not (trust_code and (folder / CODE).is_file()):
        yield
        return
    is_mended = fresh is not None and named.has_users_code(fresh)

    def is_mends(name: str) -> bool:
        is_given = not given.isdisjoint([name, os.path.join(copy.homes[0], name)])
        return is_mended and (is_given or name.endswith(".py"))

    def takes(entry: Entry) -> bool:
        if entry.role is Role.FOUND:
            return not (is_mends(entry.name) and os.path.exists(entry.path))
        return entry.role is not Role.NAMED or read is None or entry.name in read  # else output

    with fixing.new_copy() as copy:
        if fresh:
            copy.add(fresh)
        given = {word for entry in copy.entries() for word in (entry.name, entry.path)}
        lacking = archive.unpack((folder / CODE).read_bytes(), copy, takes)
        for name in (*lacking, *copy.recall(read or {})):
            if not is_mends(name):
                raise archive.refusal("this machine", os.path.join(copy.homes[0], name))
        yield
