"""Finding a policy, an attack or a plant by name. Naming a plug-in's file runs it."""

import hashlib
import sys
import traceback
from contextlib import nullcontext
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar

from gridsieve.control.baselines import Average, Threshold, Trim
from gridsieve.control.cooperative import Cooperative
from gridsieve.control.defences import Observer, Screening, Trust
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins import draws, view
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.plants import FMU_SUFFIX
from gridsieve.system import children, logs

T = TypeVar("T")

_MODULE = "gridsieve_plugin"
START_S = 600.0  # to load a file or make an instance, either of which may load a model

_loaded: dict[Path, dict[str, Any]] = {}
_refused: dict[str, str] = {}  # by spec: the cause

POLICIES: dict[str, type[Policy]] = {
    "screened": Screened,
    "average": Average,
    "trim": Trim,
    "threshold": Threshold,
    "cooperative": Cooperative,
    "screening": Screening,
    "observer": Observer,
    "trust": Trust,
}


def policy(scenario: Scenario) -> type[Policy]:
    spec = scenario.control.policy
    return POLICIES.get(spec) or load(spec, Policy)


def detects(kind: type[Policy]) -> bool:
    """Whether it has a ``judge`` of the user's."""
    return all(kind.judge is not ours.judge for ours in POLICIES.values())


def load(spec: str, base_class: type[T]) -> type[T]:
    """The class that a spec names. This runs a file in this very process."""
    if spec in _refused:
        raise SimulatorError(f"plug-in {spec}: {_refused[spec]}")
    found = _given(spec) if classes.is_spec(spec) else _defined(spec)
    if not issubclass(found, base_class):
        name = spec.rpartition(":")[2]
        raise InputError(f"plug-in {spec}: {name} is not a subclass of {base_class.__name__}")
    return found


def refuse(spec: str, cause: str) -> None:
    """Make each later load fail, in this process and its forks."""
    _refused[spec] = cause


def failure(spec: str, exception: BaseException) -> SimulatorError:
    trace = "".join(traceback.format_exception(exception)).rstrip()
    return SimulatorError(f"plug-in {spec} raised {type(exception).__name__}:\n{trace}")


def _given(spec: str) -> type:
    if found := classes.find(spec):
        return found
    name = classes.by_name(spec)
    raise InputError(
        f"plug-in {spec}: {name} was a class in another Python process. "
        f"Save it in a file, and name it as FILE.py:{name}"
    )


def _defined(spec: str) -> type:
    file, _, name = spec.rpartition(":")
    if not (view.has(file) or Path(file).is_file()):
        raise InputError(f"plug-in {spec}: there is no file {file}")
    if file.endswith(FMU_SUFFIX):
        return _unit(spec, Path(file))
    try:
        names = _run(view.place(file), file)
    except Exception as error:
        raise InputError(str(failure(spec, error))) from None
    if not isinstance(found := names.get(name), type):
        homes = {key: one.__module__ for key, one in names.items() if isinstance(one, type)}
        defined = ", ".join(key for key in homes if homes[key] == names["__name__"]) or "none"
        raise InputError(f"plug-in {spec}: the file has no class {name}; it defines {defined}")
    return found


def _unit(spec: str, file: Path) -> type:
    if find_spec("fmpy") is None:
        raise InputError(f"plug-in {spec}: an FMU needs FMPy. Install gridsieve[fmu]")
    from gridsieve.plugins import fmu

    return fmu.plant_class(file)


def _run(path: Path, file: str) -> dict[str, Any]:
    """Runs a file once in a process, as a module in which annotations can be looked up."""
    if path in _loaded:
        return _loaded[path]
    module = ModuleType(f"{_MODULE}_{hashlib.sha256(bytes(path)).hexdigest()[:8]}")
    module.__file__ = str(path)
    sys.modules[module.__name__] = module
    before = logs.buffered()
    with draws.alike(view.current.seed) if view.current else nullcontext():
        exec(compile(view.read(file), path, "exec"), vars(module))
    logs.FLUSHED.update(logs.buffered() - before)
    children.flush_output()  # or each fork would repeat it
    return _loaded.setdefault(path, vars(module))
