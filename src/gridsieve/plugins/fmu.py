"""An FMI 2 or 3 co-simulation unit as an island's plant, through FMPy.

Each instance has a process to itself. See journal/a-process-for-each-fmu.md.
"""

import math
import struct
import subprocess
import sys
import tempfile
import weakref
from collections import deque
from collections.abc import Callable
from ctypes import byref, c_bool, c_double
from functools import partial
from pathlib import Path
from typing import Any, ClassVar, TypeVar

import fmpy
from fmpy.fmi1 import FMICallException
from fmpy.fmi2 import fmi2Fatal, fmi2Warning

from gridsieve.errors import InputError, SimulatorError
from gridsieve.plant.custom import MOST_SNAPSHOT, CustomPlant, Inputs, Outputs, Setup
from gridsieve.plugins.fmu_values import Values, Writer
from gridsieve.plugins.fmu_variables import Variables
from gridsieve.system import processes
from gridsieve.system.children import Ended, Helper

Result = TypeVar("Result")

_STEPS = struct.Struct("<Q")  # leads a snapshot, as the unit's time is not its own to keep
_NEARLY = 0.999  # of a round, so that rounding lets no whole one pass
_MESSAGES = 10  # the last ones of a call that fails are shown


def plant_class(file: Path) -> type[CustomPlant]:
    """None of the unit's code runs yet. `Variables` checks what a run needs of its description."""
    try:
        description = fmpy.read_model_description(file, validate=False)
    except Exception as error:
        raise InputError(f"{file} cannot be read as an FMU: {error}") from None
    if description.fmiVersion == "1.0" or description.coSimulation is None:
        raise InputError(f"{file} is no co-simulation unit of FMI 2 or 3. Export it as one")
    if fmpy.platform not in (platforms := fmpy.supported_platforms(file)):
        raise InputError(f"{file} has no binary for {fmpy.platform}, only {', '.join(platforms)}")
    return type(file.stem, (FmuPlant,), {"file": file, "description": description})


class FmuPlant(CustomPlant):
    """Stands for the `_Instance` in the other process."""

    file: ClassVar[Path]
    description: ClassVar[Any]

    def __init__(self, setup: Setup) -> None:
        super().__init__(setup)
        variables = Variables(self.description, setup)
        folder = _extracted(self.file, self)
        self._process = Helper(int, fresh=not processes.is_claimed())
        self._end = weakref.finalize(self, self._process.close)
        self._call(_Instance.instantiate, folder, variables, setup.round_s)

    def step(self, inputs: Inputs) -> Outputs:
        return self._call(_Instance.step, inputs)

    def snapshot(self) -> bytes | None:
        return self._call(_Instance.snapshot)

    def restore(self, snapshot: bytes) -> None:
        self._call(_Instance.restore, snapshot)

    def close(self) -> None:
        if self._end.alive:
            self._call(_Instance.terminate)
            self._end()

    def _call(self, method: Callable[..., Result], *arguments: object) -> Result:
        try:
            return self._process.call(partial(_call_here, method), *arguments)
        except BaseException as error:
            self._end()
            if isinstance(error, Ended):
                raise SimulatorError(f"the FMU {error.how}") from None
            raise


class _Instance:
    """The calls to a unit, in the order of the standard's state machine."""

    def __init__(self) -> None:
        self.unit: Any = None
        self.messages: deque[str] = deque(maxlen=_MESSAGES)
        self._is_initialized = False
        self._steps, self._earlier = 0, b""

    def instantiate(self, folder: str, variables: Variables, round_s: float) -> None:
        self._variables, self._round_s = variables, round_s
        description = fmpy.read_model_description(folder, validate=False)
        able, self._is_fmi2 = description.coSimulation, description.fmiVersion == "2.0"
        self._tool = description.generationTool or ""
        self._gives_snapshots = able.canGetAndSetFMUstate and able.canSerializeFMUstate
        self.unit = fmpy.instantiate_fmu(
            folder, description, "CoSimulation", debug_logging=True, logger=self._log
        )

    def _log(self, *arguments: Any) -> None:
        *_, status, _category, text = arguments
        self.messages.append((text or b"").decode(errors="replace").rstrip())
        if status >= fmi2Warning:  # at once, as the unit may abort next
            print(self.messages[-1], file=sys.stderr)

    def step(self, inputs: Inputs) -> Outputs:
        given = self._variables.inputs(inputs)
        if not self._is_initialized:
            self._initialize(given)
        self._writer.write(given)
        if self._is_fmi2:
            self.unit.doStep(self._steps * self._round_s, self._round_s)
        elif refusal := self._step_fmi3(self._steps * self._round_s):
            self.terminate()
            raise SimulatorError(refusal)
        self._steps += 1
        return self._variables.outputs(self.unit)

    def _step_fmi3(self, now_s: float) -> str | None:
        """To the round's end. Returns why its outputs cannot stand for that round, if they cannot.

        With a warning, PythonFMU3 gives the step's start in place of the time that it has reached.
        """
        step_s, end_s = self._round_s, now_s + self._round_s
        while True:
            asks_to_end, is_early, reached = c_bool(), c_bool(), c_double(end_s)
            results = byref(c_bool()), byref(asks_to_end), byref(is_early), byref(reached)
            status = self.unit.fmi3DoStep(self.unit.component, now_s, step_s, True, *results)
            if asks_to_end:
                return "the FMU has asked to end the simulation"
            if not is_early or reached.value >= end_s or math.isclose(reached.value, end_s):
                break
            if not reached.value > now_s:
                return f"the FMU has returned early, and is stuck at {now_s:g} s"
            now_s, step_s = reached.value, end_s - reached.value
        is_untimed = status == fmi2Warning and self._tool.startswith("PythonFMU")
        if not (is_untimed or abs(reached.value - end_s) < _NEARLY * self._round_s):
            return (
                f"the FMU is at {reached.value:g} s after a step to {end_s:g} s, so it has no "
                "values of this round. Its internal step must be no longer than round_ms"
            )
        return None

    def _initialize(self, given: Values) -> None:
        """It has its first inputs by then, so that it can start at rest."""
        unit, variables = self.unit, self._variables
        self._writer = Writer(unit, {*variables.start_values, *variables.other_inputs, *given})
        if self._is_fmi2:
            unit.setupExperiment(startTime=0.0)
        self._writer.write(variables.start_values)
        unit.enterInitializationMode()
        self._writer.write(variables.other_inputs)
        self._writer.write(given)
        unit.exitInitializationMode()
        self._is_initialized = True
        if self._earlier:
            state = self._on_state("deSerialize" if self._is_fmi2 else "deserialize", self._earlier)
            self._on_state("set", state)
            self._on_state("free", state)

    def _on_state(self, verb: str, *arguments: object) -> Any:
        noun = "FMUstate" if self._is_fmi2 else "FMUState"
        return getattr(self.unit, verb + noun)(*arguments)

    def snapshot(self) -> bytes | None:
        if not self._gives_snapshots:
            return None
        state = self._on_state("get")
        data: bytes = _STEPS.pack(self._steps) + self._on_state("serialize", state)
        self._on_state("free", state)
        self._gives_snapshots = len(data) <= MOST_SNAPSHOT
        return data if self._gives_snapshots else None

    def restore(self, snapshot: bytes) -> None:
        (self._steps,), self._earlier = _STEPS.unpack_from(snapshot), snapshot[_STEPS.size :]

    def terminate(self) -> None:
        if self._is_initialized:
            self.unit.terminate()
        self.free()

    def free(self) -> None:
        free = self.unit.fmi2FreeInstance if self._is_fmi2 else self.unit.fmi3FreeInstance
        free(self.unit.component)


_instance = _Instance()  # only a unit's own process uses it


def _call_here(method: Callable[..., Result], *arguments: object) -> Result:
    _instance.messages.clear()
    try:
        return method(_instance, *arguments)
    except Exception as error:  # FMPy raises plain ones too
        words = "\n".join([str(error), *_instance.messages])
        if isinstance(error, FMICallException) and error.status < fmi2Fatal:
            _instance.free()
        raise SimulatorError(words) from None


def _extracted(file: Path, owner: object) -> str:
    """A folder that lasts as long as its owner.

    A live run ends its workers with a signal, so another process waits to remove it.
    """
    folder = tempfile.mkdtemp(prefix="gridsieve-fmu-")
    remover = subprocess.Popen(
        ["sh", "-c", 'read line; rm -rf -- "$0"', folder],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    weakref.finalize(owner, remover.communicate, b"\n")
    fmpy.extract(file, folder)
    return folder
