"""The copy that a thread is working with, and how long it lasts."""

import shutil
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen

from gridsieve.plugins import archive, mirror, named
from gridsieve.plugins.copy import AT_HOME, OUTPUT, Copy
from gridsieve.plugins.named import Role
from gridsieve.plugins.originals import MISSING
from gridsieve.runfolder.names import CODE
from gridsieve.scenario.model import Scenario

# It waits for the end of this process, in case that is killed.
_KEEPER = "/bin/sh", "-c", f'exec 2>&-; read _; [ -e "$0/{AT_HOME}" ] || rm -rf "$0"'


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
def lasting(parent: Path | None = None) -> Iterator[Copy]:
    """An empty copy, which is removed after this block, unless code has written into it."""
    copy = Copy(Path(tempfile.mkdtemp(prefix="gridsieve-copy-", dir=parent)).resolve())
    with Popen([*_KEEPER, copy.root], stdin=PIPE, stdout=DEVNULL, start_new_session=True) as keeper:
        try:
            yield copy
        finally:
            if written := (copy.root / AT_HOME).exists() and mirror.written(copy.mirror):
                print("Your code ran from a copy, and has written", *written, file=sys.stderr)
            else:
                shutil.rmtree(copy.root, ignore_errors=True)
            keeper.kill()


@contextmanager
def new_copy(parent: Path | None = None) -> Iterator[Copy]:
    """All runs in this block share it, and it takes each file when the first of them needs it."""
    with lasting(parent) as copy, using(copy):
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
        if lacking := archive.unpack(packed, copy):
            raise archive.refusal(machine, lacking[0])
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
