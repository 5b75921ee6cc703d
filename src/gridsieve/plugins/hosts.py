"""The processes in which plug-ins run. See journal/a-class-means-a-fork.md.

A class runs in forks of the caller, so it has all that the caller has. A file runs in fresh
interpreters, so it has only what is on disk. No file ever runs in the caller's own process.
"""

import hashlib
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins import imports, probes
from gridsieve.plugins.identity import Stamps
from gridsieve.plugins.loading import KEPT, START_S, files, load, note_logs, specs
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario
from gridsieve.system import kernel, processes, threads, workers
from gridsieve.system.children import Ended, Helper

Result = TypeVar("Result")


class _Process:
    is_host = False  # it is there for one set of files, and may run them itself
    has_loaded = False  # those


class _Kept(threading.local):
    """The host that a thread has started."""

    helper: Helper | None = None
    files: list[str] | None = None


_kept = _Kept()
RESTART_CHECKS: list[Callable[[], None]] = []  # each raises if what a restart has read has changed
_reached: dict[Path, dict[str, Path]] = {}  # as each file's last try-out found it
_empties: dict[str, bool] = {}  # likewise, whether it keeps a log in mode "w"
os.register_at_fork(after_in_child=lambda: vars(_kept).clear())


def needs_fork(scenario: Scenario) -> bool:
    """Whether it has a class. Its files then run in the same forks."""
    return any(map(classes.is_spec, specs(scenario)))


def needs_fresh(scenario: Scenario) -> bool:
    """Whether its plug-ins must not run in a fork of this process."""
    return bool(files(scenario)) and not needs_fork(scenario) and not processes.is_claimed()


def needs_one_load(scenario: Scenario) -> bool:
    """Whether a second load would empty and overwrite the log of the first."""
    return any(map(_empties.get, files(scenario)))


def try_out(scenario: Scenario, check: Callable[[Scenario], object], is_first: bool = True) -> None:
    """Call `check`, which loads the scenario's plug-ins, where that cannot harm the caller.

    Each file is first run alone. One that ends its process is refused. So are two that mean
    different modules by one name, since a process has only one. A module that a trial
    generates is output only if a second one generates it again.
    """
    named = {spec.rpartition(":")[0]: spec for spec in specs(scenario)}
    untried = [] if _Process.has_loaded else [file for file in named if file in files(scenario)]
    meant: dict[str, Path] = {}
    keeps, began, made = _Process.is_host, time.time(), set[str]()
    for spec in filter(classes.is_spec, specs(scenario)):
        note_logs(spec)
    for file in untried:
        with Helper(probes.be_silent, fresh=needs_fresh(scenario)) as helper:
            try:
                inherited = helper.call(probes.emptied)
                draws = helper.call(probes.first_draws, named[file], timeout_s=START_S)
                _empties[file] = bool(helper.call(probes.emptied) - inherited)
                keeps = keeps and draws is not None and probes.are_seeded(named[file], draws)
                found = helper.call(imports.local_imports, Path(file).resolve(), timeout_s=START_S)
                _refuse_namesakes(named[file], found, meant)
                for name, path in helper.call(probes.modules_in, named[file], found).items():
                    if probes.is_generated(path, began):
                        made.add(name)
                    else:
                        found[name] = path
                _reached[Path(file)] = found
                if file == untried[-1]:
                    helper.call(check, scenario, timeout_s=START_S)
            except Ended as ended:
                words = f"plug-in {named[file]} {ended.how} while it was being loaded"
                raise SimulatorError(words) from None
    if made and is_first:
        try_out(scenario, check, False)
    elif keeps or not untried:
        check(scenario)
        _Process.has_loaded = keeps


def share(spec: str) -> bool:
    """Load a file for all later forks of this process. False if each must load it for itself.

    Each cannot, if it takes something that only one process can have, such as a port or a lock.
    """
    if ":" in spec and not classes.is_spec(spec):
        with Helper(probes.be_silent) as helper:
            began, inherited = time.time(), helper.call(probes.locked)
            is_shared = helper.call(probes.survives_a_fork, spec, True)
            if not (is_shared or helper.call(probes.locked) - inherited) and probes.loads_again(
                spec
            ):
                keep(spec.rpartition(":")[0], helper.call(probes.being_read), began)
                return False
        before = kernel.open_descriptors()
        load(spec, object)
        threads.pause_openmp()
        left_open = Stamps(f"/proc/self/fd/{at}" for at in {*kernel.read_files()} - before)
        RESTART_CHECKS.append(left_open.require)
    return True


def keep(file: str, data: list[str], began: float = math.inf) -> None:
    """Have later forks load a file as it is now, and with these data and its modules unchanged."""
    path = Path(file).resolve()
    text = path.read_bytes()
    modules = imports.local_imports(path)
    needed = [*data, *(str(modules[name]) for name in modules.keys() - sys.modules.keys())]
    stamps = Stamps(one for one in needed if not probes.is_generated(one, began))

    def kept() -> bytes:
        stamps.require()
        return text

    KEPT.setdefault(path, kept)


def _refuse_namesakes(spec: str, found: dict[str, Path], meant: dict[str, Path]) -> None:
    """Two copies of a module are one, unless they may look around their own places."""
    for name, file in found.items():
        other, text = meant.setdefault(name, file), file.read_bytes()
        if not file.samefile(other) and (text != other.read_bytes() or b"__file__" in text):
            raise InputError(
                f"plug-in {spec} imports {name} from {file}, and another plug-in from {other}. "
                "Rename one of those, or give the plug-ins to a sweep as its variants"
            )


def reached(file: str | Path) -> dict[str, Path]:
    """The local modules that a file imports. Only a try-out sees what it adds to the path."""
    found = _reached.get(Path(file))
    return imports.local_imports(Path(file)) if found is None else found


def digests(named: Iterable[str]) -> dict[str, str]:
    """Of each spec's file and the local modules that it imports, whatever folder it is in."""
    found: dict[str, str] = {}
    for spec in named:
        name, file = Path(spec).name, Path(spec.rpartition(":")[0])
        if file.is_file():  # a class has none, and a missing one is refused by whoever loads it
            namesakes = found.get(name, "").encode()
            code = b"".join(map(Path.read_bytes, [file, *reached(file).values()]))
            found[name] = hashlib.sha256(namesakes + code).hexdigest()
    return found


def hosted(scenario: Scenario, function: Callable[..., Result], *arguments: object) -> Result:
    """Call a function that runs the scenario, in a process that keeps its files loaded.

    That saves loading them for each of many short runs. The host stays until this thread needs
    other files, or leaves `hosting`. The function may change its folder, for programs too.
    """
    needed = files(scenario)
    if _Process.is_host or needs_fork(scenario) or not (needed or scenario.programs):
        return function(*arguments)
    if _kept.helper is None or _kept.files != needed or _kept.helper.process.poll() is not None:
        _dismiss()
        _kept.helper, _kept.files = Helper(_be_host, fresh=not processes.is_claimed()), needed
    return _kept.helper.call(function, *arguments)


def _be_host() -> None:
    processes.claim_interpreter()
    _Process.is_host = True
    workers.spare_pages()


def _dismiss() -> None:
    if helper := _kept.helper:
        _kept.helper = None
        helper.close()


@contextmanager
def hosting() -> Iterator[None]:
    """No host outlasts this block, so the next one reads the files again."""
    _dismiss()
    try:
        yield
    finally:
        _dismiss()
