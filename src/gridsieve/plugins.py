"""Finding a policy or an attack by name. Naming a plug-in runs its file."""

import hashlib
import os
import select
import signal
import sys
import threading
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar

from gridsieve import imports, workers
from gridsieve.control.baselines import Average, Threshold, Trim
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario

T = TypeVar("T")

_MODULE = "gridsieve_plugin"
START_S = 600.0  # to load a file or make an instance, either of which may load a model

POLICIES: dict[str, type[Policy]] = {
    "screened": Screened,
    "average": Average,
    "trim": Trim,
    "threshold": Threshold,
}


def policy(scenario: Scenario) -> type[Policy]:
    spec = scenario.control.policy
    return POLICIES.get(spec) or load(spec, Policy)


def specs(scenario: Scenario) -> list[str]:
    """Each ``file.py:Class`` that the scenario names."""
    policies = (scenario.control_of(island).policy for island in scenario.islands)
    names = [*policies, *(event.attack or "" for event in scenario.events)]
    return [name for name in dict.fromkeys(names) if ":" in name]


def try_out(scenario: Scenario) -> None:
    """Refuse a file that ends the process that runs it, by running it in another one first."""
    for spec in specs(scenario):
        path = Path(spec.rpartition(":")[0])
        if path.is_file() and (how := _ending(path.resolve(), path.read_bytes())):
            raise SimulatorError(f"plug-in {spec} {how} while it was being loaded")


def load(spec: str, base_class: type[T]) -> type[T]:
    """The class that ``file.py:Class`` names."""
    file, _, name = spec.rpartition(":")
    path = Path(file)
    if not path.is_file():
        raise InputError(f"plug-in {spec}: there is no file {file}")
    try:
        names = _run(path.resolve(), path.read_bytes())
    except Exception as error:
        raise InputError(str(failure(spec, error))) from None
    found = names.get(name)
    if not isinstance(found, type):
        classes = {key: one.__module__ for key, one in names.items() if isinstance(one, type)}
        defined = ", ".join(key for key in classes if classes[key] == names["__name__"]) or "none"
        raise InputError(f"plug-in {spec}: the file has no class {name}; it defines {defined}")
    if not issubclass(found, base_class):
        raise InputError(f"plug-in {spec}: {name} is not a subclass of {base_class.__name__}")
    return found


class _Turns:
    """Plug-ins change the modules of the whole process, so calls with different ones take turns."""

    def __init__(self) -> None:
        self.changed = threading.Condition()
        self.threads: list[int] = []  # of the calls that have the turn
        self.key: object = None  # what they run

    def forget(self) -> None:
        _run.cache_clear()
        _ending.cache_clear()
        imports.changes.close()
        self.key = None


_turns = _Turns()
os.register_at_fork(after_in_child=lambda: _Turns.__init__(_turns))


@contextmanager
def afresh(key: object = None, *, keep: bool = False) -> Iterator[None]:
    """Have each file run afresh in this block, with what it imports and reads, as a live run's
    processes do. Unless it is to `keep` them, none of their modules stays among the caller's.

    Blocks with the same `key` run the same code, and share it.
    """
    key, thread = key or object(), threading.get_ident()
    with _turns.changed:
        _turns.changed.wait_for(lambda: _turns.key == key or {*_turns.threads} <= {thread})
        if _turns.key != key:
            _turns.forget()
        _turns.key = key
        _turns.threads.append(thread)
    try:
        yield
    finally:
        with _turns.changed:
            _turns.threads.remove(thread)
            if not keep and {*_turns.threads} <= {thread}:
                _turns.forget()
            _turns.changed.notify_all()


def failure(spec: str, exception: BaseException) -> SimulatorError:
    trace = "".join(traceback.format_exception(exception)).rstrip()
    return SimulatorError(f"plug-in {spec} raised {type(exception).__name__}:\n{trace}")


@cache
def _ending(path: Path, source: bytes) -> str | None:
    reader, writer = os.pipe()
    parent = os.getpid()
    with workers.forking():
        child = os.fork()
    if child == 0:
        try:
            workers.adopt(parent)
            for stream in (1, 2):  # the real run will print all that again
                os.dup2(os.open(os.devnull, os.O_WRONLY), stream)
            with suppress(Exception):
                _run(path, source)
            os.write(writer, b"!")
        except SystemExit as error:
            os._exit(error.code if isinstance(error.code, int) else int(error.code is not None))
        finally:
            os._exit(1)
    os.close(writer)
    try:
        if not select.select([reader], [], [], START_S)[0]:
            return f"did not return in {START_S:.0f} s"
        survived = os.read(reader, 1)
    finally:
        os.close(reader)
        status = None
        with suppress(ProcessLookupError, ChildProcessError):  # where SIGCHLD is ignored
            os.kill(child, signal.SIGKILL)
            status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    return None if survived else workers.ending(status)


@cache
def _run(path: Path, source: bytes) -> dict[str, Any]:
    """Runs a file once for a run or a sweep, as a module in which annotations can be looked up."""
    module = ModuleType(f"{_MODULE}_{hashlib.sha256(bytes(path)).hexdigest()[:8]}")
    module.__file__ = str(path)
    before, folders = set(sys.modules), set(sys.path)
    sys.modules[module.__name__] = module
    try:
        exec(compile(source, path, "exec"), vars(module))
        imports.note_kept(path, before)
    finally:
        for name in imports.local_modules().keys() - before:
            imports.changes.callback(imports.drop, name)
        for folder in imports.own_folders(path, [one for one in sys.path if one not in folders]):
            imports.changes.callback(imports.drop_folder, folder)
    return vars(module)
