"""An FMI 3 unit as the plant, with arrays. PythonFMU3 builds it."""

import subprocess
import sys
from pathlib import Path

import pytest
from plant_wrapped import EVENTFUL, assert_same_run

import gridsieve
from gridsieve import scenario
from gridsieve.plant.custom import Setup
from gridsieve.plugins import fmu
from gridsieve.plugins.plant_inputs import stated_inputs

ROOT = Path(__file__).parents[2]
UNIT = """
import sys
sys.path.append({root!r})
import numpy as np
from pythonfmu3 import *
from gridsieve import scenario
from gridsieve.plant.custom import Inputs, Setup
from examples.batteries import Batteries

class Unit(Fmi3Slave):
    def __init__(self, **keywords):
        super().__init__(**keywords)
        (island,) = scenario.loads({text!r}).islands
        self.plant = Batteries(Setup(island, 0.01, 1, {{}}))
        self.time, self.last_round, self.gains, self.size = 0.0, 60000, np.ones(6), 6
        fixed = dict(causality=Fmi3Causality.parameter, variability=Fmi3Variability.fixed)
        self.register_variable(Float64("time", causality=Fmi3Causality.independent))
        self.register_variable(Int32("last_round", **fixed))
        self.register_variable(Float64("gains", dimensions=[Dimension(start="6")], **fixed))
        fixed["causality"] = Fmi3Causality.structuralParameter
        self.register_variable(UInt64("size", **fixed))
        for names, causality in (Inputs._fields[1:-1], "input"), (OUTPUTS, "output"):
            for name in names:
                count = len(island.lines if name == "line_a" else island.buses)
                setattr(self, name, np.zeros(count))
                shape = [Dimension(start=str(count))]
                role = Fmi3Causality[causality]
                self.register_variable(Float64(name, dimensions=shape, causality=role))
        self.closed = [True] * len(island.lines)
        for line in range(len(island.lines)):
            self.register_variable(Boolean(
                f"closed[{{line + 1}}]",
                causality=Fmi3Causality.input,
                variability=Fmi3Variability.discrete,
                getter=lambda line=line: self.closed[line],
                setter=lambda value, line=line: self.closed.__setitem__(line, value),
            ))

    def do_step(self, now, step_s):
        given = (np.array(getattr(self, name)) for name in Inputs._fields[1:])
        outputs = self.plant.step(Inputs(round(now / step_s), *given))
        self.voltage_v, self.current_a, self.line_a = outputs[:3]
        self.voltage_v = self.voltage_v * self.gains
        return Fmi3StepResult(terminateSimulation=round(now / step_s) >= self.last_round)

    def _get_fmu_state(self):
        return {{"plant": self.plant.snapshot().hex()}}

    def _set_fmu_state(self, state):
        self.plant.restore(bytes.fromhex(state["plant"]))

OUTPUTS = "voltage_v", "current_a", "line_a"
"""
RUN = "run", "eventful.toml", "--no-report", "--engine", "virtual"


@pytest.fixture(scope="module")
def unit(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fmi3")
    (folder / "unit.py").write_text(UNIT.format(text=EVENTFUL, root=str(ROOT)))
    words = "pythonfmu3", "build", "-f", "unit.py", "--handle-state", "--serialize-state"
    subprocess.run([sys.executable, "-m", *words], cwd=folder, check=True)
    return folder / "Unit.fmu"


def run(shell, unit, *parameters, expect=0):
    (shell.folder / "eventful.toml").write_text(EVENTFUL)
    given = "--set", f"island.plant_options.parameters={{{', '.join(parameters)}}}"
    return shell(*RUN, "--out", "o", "--set", f"island.plant={unit}", *given, expect=expect)


def started(unit, **parameters):
    (island,) = scenario.loads(EVENTFUL).islands
    plant = fmu.plant_class(unit)(Setup(island, 0.01, 1, {"parameters": parameters}))
    return plant, stated_inputs(island)


def test_it_gives_the_run_of_the_class_that_it_wraps(shell, unit):
    run(shell, unit)
    shell(*RUN, "--out", "class", "--set", f"island.plant={ROOT}/examples/batteries.py:Batteries")
    assert_same_run(*(gridsieve.open_run(shell.folder / out) for out in ("o", "class")))


def test_a_start_value_for_one_element_leaves_the_others(unit):
    plain, inputs = started(unit)
    halved, _ = started(unit, **{"gains[2]": 0.5})
    expected = plain.step(inputs).voltage_v
    expected[1] /= 2
    assert halved.step(inputs).voltage_v == expected


def test_it_goes_on_from_a_snapshot(unit):
    first, inputs = started(unit)
    start = first.step(inputs)
    second, _ = started(unit)
    second.restore(first.snapshot())
    assert second.step(inputs) == first.step(inputs) != start


def test_its_wish_to_end_is_no_pass(shell, unit):
    said = run(shell, unit, "last_round=20", expect=3).stderr
    assert "in round 20" in said and "asked to end" in said


def test_a_structural_parameter_is_refused_by_name(shell, unit):
    assert "gives 7 to size, but a structural" in run(shell, unit, "size=7", expect=3).stderr
