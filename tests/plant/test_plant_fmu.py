"""An FMI co-simulation unit as the plant. PythonFMU builds the units."""

import subprocess
import sys
import time
import zipfile
from pathlib import Path

import pytest
from plant_wrapped import EVENTFUL, assert_same_run

import gridsieve

ROOT = Path(__file__).parents[2]
UNIT = """
import sys
sys.path += [{here!r}, {root!r}]
from pythonfmu import Boolean, Fmi2Causality, Fmi2Slave, Fmi2Variability, Real
from gridsieve import scenario
from gridsieve.plant.custom import Inputs, Setup
from examples.batteries import Batteries
from plant_wrapped import Wrapped

class Unit(Fmi2Slave):
    def __init__(self, **keywords):
        super().__init__(**keywords)
        (island,) = scenario.loads({text!r}).islands
        self.plant = {plant}(Setup(island, 0.01, 1, {{}}))
        self.values, self.fails_at = {{}}, -1.0
        fixed = dict(causality=Fmi2Causality.parameter, variability=Fmi2Variability.fixed)
        self.register_variable(Real("fails_at", **fixed))
        for names, causality in ({inputs!r}, "input"), ({outputs!r}, "output"):
            for field in names.split():
                count = len(island.lines if field in ("closed", "line_a") else island.buses)
                is_flag = field in ("closed", "at_floor", "at_ceiling")
                self.values[field] = [True if is_flag else 0.0] * count
                for index in range(count):
                    self.add(field, index, Boolean if is_flag else Real, Fmi2Causality[causality])

    def add(self, field, index, kind, causality):
        variable = kind(
            f"{{field}}[{{index + 1}}]",
            causality=causality,
            variability=Fmi2Variability.discrete,
            getter=lambda: self.values[field][index],
            setter=lambda value: self.values[field].__setitem__(index, value),
        )
        self.register_variable(variable)

    def do_step(self, now, step_s):
        if 0 <= self.fails_at <= now:
            return False
        given = {{"load_w": [0.0] * 6}} | self.values | {{"round": round(now / step_s)}}
        self.values |= self.plant.step(Inputs(*map(given.get, Inputs._fields)))._asdict()
        return True

    def _get_fmu_state(self):
        return {{"plant": (self.plant.snapshot() or b"").hex()}}

    def _set_fmu_state(self, state):
        self.plant.restore(bytes.fromhex(state["plant"]))
"""
INPUTS = "setpoint_v min_a max_a load_w load_a load_siemens closed"
OUTPUTS = "voltage_v current_a line_a at_floor at_ceiling"
PEAKS = " lowest_v highest_v lowest_a highest_a"
RUN = "run", "eventful.toml", "--set", "island.plant=Unit.fmu", "--out", "o", "--no-report"
VIRTUAL = *RUN, "--engine", "virtual"


def build(shell, plant="Batteries", inputs=INPUTS, outputs=OUTPUTS):
    (shell.folder / "eventful.toml").write_text(EVENTFUL)
    places = {"here": str(ROOT / "tests/plant"), "root": str(ROOT)}
    text = UNIT.format(text=EVENTFUL, plant=plant, inputs=inputs, outputs=outputs, **places)
    (shell.folder / "unit.py").write_text(text)
    words = "pythonfmu", "build", "-f", "unit.py", "--handle-state", "--serialize-state"
    subprocess.run([sys.executable, "-m", *words], cwd=shell.folder, check=True)
    (shell.folder / "unit.py").unlink()


def test_the_built_in_plant_as_an_fmu_gives_the_same_verdict_and_tables(shell):
    build(shell, "Wrapped", outputs=OUTPUTS + PEAKS)
    shell(*VIRTUAL)
    shell("run", "eventful.toml", "--engine", "virtual", "--out", "built-in", "--no-report")
    assert_same_run(*(gridsieve.open_run(shell.folder / name) for name in ("built-in", "o")))


@pytest.mark.serial
def test_it_runs_live_and_leaves_no_folder(shell, monkeypatch):
    build(shell)
    (temporary := shell.folder / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(temporary))
    shell(*RUN, "--rounds", 300)
    assert gridsieve.open_run(shell.folder / "o").verdict.promises["caught"] == "held"
    while list(temporary.glob("gridsieve-fmu-*")):
        time.sleep(0.05)


@pytest.mark.serial
def test_a_live_run_counts_its_cpu(shell, monkeypatch):
    burn = "import time; end = time.process_time() + 0.05"
    burn += "\n        while time.process_time() < end: pass"
    monkeypatch.setitem(globals(), "UNIT", UNIT.replace("given = ", f"{burn}\n        given = "))
    build(shell)
    shell(*RUN, "--rounds", 40)
    assert gridsieve.open_run(shell.folder / "o").verdict.cpu_us_per_controller_round > 50_000 / 6


def test_a_sweep_runs_it(shell):
    build(shell)
    shell("sweep", *RUN[1:6], "--rounds", 50, "--seeds", 3)


RESTORED = """
import os
import gridsieve
from gridsieve.plugins.plants import CustomModel

scenario = gridsieve.load("eventful.toml", overrides={"island.plant": "Unit.fmu"})
first, restored, fresh = (CustomModel(scenario, scenario.islands[0]) for _ in range(3))
first.state.setpoints[0] = 1.03
first.step(0)
restored.restore(first.snapshot())
first.state.setpoints[0] = 1.0
for model in (first, restored, fresh):
    model.step(1)
assert list(first.state.voltage) == list(restored.state.voltage) != list(fresh.state.voltage)
os._exit(0)  # PythonFMU's own destructor reads freed memory as the process ends
"""


def test_another_instance_carries_on_from_its_snapshot(shell):
    build(shell)
    subprocess.run([sys.executable, "-c", RESTORED], cwd=shell.folder, check=True)


def test_its_variables_may_have_other_names(shell):
    build(shell)
    with (shell.folder / "eventful.toml").open("a") as file:
        file.write('plant_options.names = { "voltage_v[1]" = "current_a[1]" }')
    with shell.start(*VIRTUAL, "--rounds", 1) as process:
        process.communicate()
    row = gridsieve.open_run(shell.folder / "o").table("plant").to_pylist()[0]
    amperes = 1000 * gridsieve.load(shell.folder / "eventful.toml").islands[0].base_kw[0] / 380
    assert row["voltage"] * 380 == pytest.approx(row["share"] * amperes, rel=1e-5)


@pytest.mark.parametrize(
    ("unit", "option", "words"),
    [
        ({}, "parameters.fails_at=0.1", "in round 10"),
        ({}, "parameters.nope=1", "the FMU has no such variable"),
        ({"outputs": "voltage_v current_a"}, "names={}", "the FMU has no line_a[1]"),
        ({"inputs": INPUTS.replace("load_w ", "")}, "names={}", "the scenario changes load_w[2]"),
    ],
)
def test_one_that_fails_or_does_not_fit_is_named(shell, unit, option, words):
    build(shell, **unit)
    said = shell(*VIRTUAL, "--set", f"island.plant_options.{option}", expect=3).stderr
    assert "Unit.fmu" in said and words in said


def test_a_file_that_is_no_fmu_is_refused(shell):
    (shell.folder / "eventful.toml").write_text(EVENTFUL)
    assert "Unit.fmu does not exist" in shell(*VIRTUAL, expect=2).stderr
    zipfile.ZipFile(shell.folder / "Unit.fmu", "w").close()
    assert "cannot be read as an FMU" in shell(*VIRTUAL, expect=2).stderr
