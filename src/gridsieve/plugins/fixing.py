"""The copy that a thread is working with, and how long it lasts."""

import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from gridsieve.plugins import archive, ending, named
from gridsieve.plugins.copy import MISSING, OUTPUT, Copy
from gridsieve.plugins.named import Role
from gridsieve.runfolder.names import CODE
from gridsieve.scenario.model import Scenario


class _Active(threading.local):
    copy: Copy | None = None


_active = _Active()


def current() -> Copy | None:
    return _active.copy


@contextmanager
def using(copy: Copy | None) -> Iterator[None]:
    before, _active.copy = _active.copy, copy
    try:
        yield
    finally:
        _active.copy = before


@contextmanager
def new_copy(parent: Path | None = None) -> Iterator[Copy]:
    """All runs in this block share it, and it takes each file when the first of them needs it."""
    copy = Copy(Path(tempfile.mkdtemp(prefix="gridsieve-copy-", dir=parent)).resolve())
    with ending.assured(copy), using(copy):
        yield copy


@contextmanager
def fixed(scenario: Scenario) -> Iterator[Copy | None]:
    """The copy of a scenario's files: the one in use, or else a new one. None if it needs none."""
    if not named.has_users_code(scenario):
        with using(None):
            yield None
        return
    with nullcontext(_active.copy) if _active.copy else new_copy() as copy:
        copy.add(scenario)
        if scenario.programs:
            ending.follow(copy)
        yield copy


@contextmanager
def received(
    packed: bytes | None, machine: str, parent: Path | None = None
) -> Iterator[Copy | None]:
    """Use the copy that another machine or an earlier run has packed. Errors name the `machine`."""
    if packed is None:
        yield None
        return
    with new_copy(parent) as copy:
        archive.unpack(packed, copy, machine)
        yield copy


@contextmanager
def stored(folder: Path, fresh: Scenario | None = None) -> Iterator[Copy | None]:
    """Runs in this block test the files that a run folder holds. It loads no code by itself.

    The files that `fresh` names are taken as they are now. So are all, if the folder holds none.
    """
    path = folder / CODE
    if not path.is_file():
        yield None
        return
    with new_copy() as copy:
        if fresh:
            copy.add(fresh)
        archive.unpack(path.read_bytes(), copy, "this machine")
        yield copy


def attachments(scenario: Scenario) -> dict[str, bytes]:
    """What a run folder keeps of the copy in use, by its name there."""
    copy = current()
    has_files = named.files(scenario) or scenario.programs or scenario.files
    return {CODE: archive.pack(copy, public=True)} if copy and has_files else {}


def digests(scenario: Scenario, *roles: Role) -> tuple[dict[str, str], dict[str, str]]:
    """For a run's mark: those of its plug-ins by spec, and of all other inputs in these roles."""
    copy = current()
    found = copy.digests(*roles) if copy else {}
    found = {name: digest for name, digest in found.items() if digest not in (MISSING, OUTPUT)}
    own = {Path(spec).name: Path(spec.rpartition(":")[0]).name for spec in named.specs(scenario)}
    plug_ins = {spec: found[file] for spec, file in own.items() if file in found}
    return plug_ins, {name: digest for name, digest in found.items() if name not in own.values()}
