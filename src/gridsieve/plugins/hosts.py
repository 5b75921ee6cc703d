"""The processes in which plug-ins run. See journal/a-class-means-a-fork.md.

A class runs in forks of the caller, so it has all that the caller has. A file runs in fresh
interpreters, so it has only what is on disk. No file ever runs in the caller's own process.
"""

import hashlib
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path
from typing import TypeVar

from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins import claims, fixing, trial, view
from gridsieve.plugins.copy import Copy
from gridsieve.plugins.loading import START_S, load, refuse
from gridsieve.plugins.named import files, is_users, specs
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario
from gridsieve.system import logs, processes, threads, workers
from gridsieve.system.children import Ended, Helper

Result = TypeVar("Result")

_NO_THREADS = (
    "it starts a thread as it loads, so each live controller must load it. But it also takes "
    "something that only one process can have. Start the thread in __init__"
)


class _Kept(threading.local):
    """The host that a thread has started."""

    helper: Helper | None = None
    files: list[str] | None = None


_kept = _Kept()
_is_host = False
_keepers: list[Helper] = []  # of the claims that are waived here
os.register_at_fork(after_in_child=lambda: vars(_kept).clear())


def needs_fork(scenario: Scenario) -> bool:
    """Whether it has a class. Its files then run in the same forks."""
    return any(map(classes.is_spec, specs(scenario)))


def needs_fresh(scenario: Scenario) -> bool:
    """Whether its plug-ins must not run in a fork of this process."""
    return bool(files(scenario)) and not needs_fork(scenario) and not processes.is_claimed()


def rehearser(scenario: Scenario) -> Helper:
    """A process in which the scenario's plug-ins can be tried in silence."""
    begin = partial(trial.begin, fixing.current(), scenario.seed)
    return Helper(begin, fresh=needs_fresh(scenario))


def try_out(scenario: Scenario, check: Callable[[Scenario], object]) -> bool:
    """Call `check`, which loads the scenario's plug-ins, where that cannot harm the caller.

    Each file is first run alone. One that ends its process is refused. So are two that mean
    different modules by one name, since a process has only one.
    Returns False if the same files have passed with the same options, and nothing was called.
    """
    if needs_fork(scenario):
        logs.FLUSHED.update(logs.plain())
    by_file = {spec.rpartition(":")[0]: spec for spec in specs(scenario)}
    untried = [spec for file, spec in by_file.items() if file in files(scenario)]
    copy, key = fixing.current(), _trial_key(scenario)
    if copy is None or not untried:
        check(scenario)
        return True
    if key in copy.traits.tried:
        return False
    meant: dict[str, str] = {}
    for spec in untried:
        with rehearser(scenario) as helper:
            try:
                found = helper.call(trial.observe, spec, timeout_s=START_S)
                _refuse_namesakes(spec, found.modules, meant)
                if spec == untried[-1]:
                    helper.call(check, scenario, timeout_s=START_S)
            except Ended as ended:
                words = f"plug-in {spec} {ended.how} while it was being loaded"
                raise SimulatorError(words) from None
        with copy.learning() as traits:
            traits.logs += found.logs
            traits.has_numpys_generators |= found.has_numpys_generators
            traits.libraries[spec] = trial.libraries(found), found.environment
    with copy.learning() as traits:
        traits.tried.append(key)
    return True


def _trial_key(scenario: Scenario) -> str:
    lies = {repr((one.attack, one.options)) for one in scenario.events if ":" in (one.attack or "")}
    policies = [scenario.control_of(island).policy for island in scenario.islands]
    given = specs(scenario), sorted(lies), scenario.programs, policies
    return hashlib.sha256(ascii(given).encode()).hexdigest()


def _refuse_namesakes(spec: str, modules: dict[str, str], meant: dict[str, str]) -> None:
    """Two copies of a module are one, unless they may look around their own places."""
    for name, file in modules.items():
        other = meant.setdefault(name, file)
        if other != file and is_users(file) and not os.path.samefile(file, other):
            text = Path(file).read_bytes()
            if text != Path(other).read_bytes() or b"__file__" in text:
                raise InputError(
                    f"plug-in {spec} imports {name} from {file}, and another plug-in from {other}. "
                    "Rename one of those, or give the plug-ins to a sweep as its variants"
                )


def import_libraries(copy: Copy | None, named: list[str]) -> None:
    """Those that these plug-ins import, so that each later load in a fork finds them there."""
    known = copy.traits.libraries if copy else {}
    for modules, environment in (known[spec] for spec in named if spec in known):
        os.environ.update(environment)
        for name, origin in modules.items():
            with suppress(Exception):  # the load itself says what is wrong
                if name not in sys.modules and (spec := find_spec(name)) and spec.origin == origin:
                    import_module(name)
    threads.pause_openmp()


def share(spec: str) -> bool:
    """Load a file for all later forks of this process. False if each must load it for itself."""
    if ":" not in spec or classes.is_spec(spec) or view.current is None:
        return True
    begin = partial(trial.begin, view.current.copy, view.current.seed)
    with ExitStack() as trials:
        found = trials.enter_context(first := Helper(begin)).call(trial.observe, spec)
        if found.has_pythons_threads:
            if found.locks <= found.claims and _loads_again(spec, begin, found.claims):
                if found.claims:
                    claims.waive(found.claims)
                    trials.pop_all()
                    _keepers.append(first)
            else:
                refuse(spec, _NO_THREADS)
            return False
        if not (found.survives_a_fork or found.locks) and _loads_again(spec, begin, set()):
            return False
    load(spec, object)
    threads.pause_openmp()
    return True


def _loads_again(spec: str, begin: Callable[[], object], waived: set[claims.Claim]) -> bool:
    """Beside a load that is still there."""
    with Helper(begin) as second, suppress(InputError, Ended):
        second.call(claims.waive, waived)
        second.call(trial.observe, spec)
        return True
    return False


def hosted(scenario: Scenario, function: Callable[..., Result], *arguments: object) -> Result:
    """Call a function that runs the scenario, in a process that keeps its libraries imported.

    That saves importing them for each of many short runs. The host stays until this thread needs
    other files, or leaves `hosting`.
    """
    needed = files(scenario)
    with fixing.fixed(scenario) as copy:
        if _is_host or needs_fork(scenario) or not (needed or scenario.programs):
            return function(*arguments)
        if _kept.helper is None or _kept.files != needed or _kept.helper.process.poll() is not None:
            _dismiss()
            _kept.helper, _kept.files = Helper(_be_host, fresh=not processes.is_claimed()), needed
        work = partial(function, *arguments)
        result: Result = _kept.helper.call(_in_host, copy, specs(scenario), work)
        return result


def _be_host() -> None:
    global _is_host
    _is_host = True
    processes.claim_interpreter()
    workers.spare_pages()


def _in_host(copy: Copy | None, named: list[str], work: Callable[[], Result]) -> Result:
    import_libraries(copy, named)
    with fixing.using(copy):
        return work()


def _dismiss() -> None:
    if helper := _kept.helper:
        _kept.helper = None
        helper.close()


@contextmanager
def hosting() -> Iterator[Copy]:
    """All runs in this block test one copy of the user's files, and no host outlasts it."""
    _dismiss()
    with fixing.new_copy() as copy:
        try:
            yield copy
        finally:
            _dismiss()
