"""Finding a policy or an attack by name. Naming a plug-in runs its file."""

import runpy
import traceback
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

from gridsieve.control.baselines import Average, Threshold, Trim
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario

T = TypeVar("T")

POLICIES: dict[str, type[Policy]] = {
    "screened": Screened,
    "average": Average,
    "trim": Trim,
    "threshold": Threshold,
}


def policy(scenario: Scenario) -> type[Policy]:
    spec = scenario.control.policy
    return POLICIES.get(spec) or load(spec, Policy)


def load(spec: str, base_class: type[T]) -> type[T]:
    """The class that ``file.py:Class`` names."""
    file, _, name = spec.rpartition(":")
    path = Path(file)
    if not path.is_file():
        raise InputError(f"plug-in {spec}: there is no file {file}")
    try:
        found = _run(path.resolve(), path.read_bytes()).get(name)
    except Exception as error:
        raise InputError(str(failure(spec, error))) from None
    if not (isinstance(found, type) and issubclass(found, base_class)):
        raise InputError(f"plug-in {spec}: {file} has no subclass of {base_class.__name__} {name}")
    return found


def failure(spec: str, exception: BaseException) -> SimulatorError:
    trace = "".join(traceback.format_exception(exception)).rstrip()
    return SimulatorError(f"plug-in {spec} raised {type(exception).__name__}:\n{trace}")


@cache
def _run(path: Path, source: bytes) -> dict[str, Any]:
    """Runs a file once, and again only if ``source`` shows that it was edited."""
    return runpy.run_path(str(path), run_name="gridsieve_plugin")
