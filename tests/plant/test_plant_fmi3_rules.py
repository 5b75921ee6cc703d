"""A unit is driven as FMI 3.0 says, and its outputs are of the round that they stand for."""

import gc
import re
import subprocess
import zipfile
from pathlib import Path

import fmpy
import pytest

import gridsieve
from gridsieve.plant.custom import Setup
from gridsieve.plugins import fmu
from gridsieve.plugins.plant_inputs import stated_inputs

HEADERS = Path(fmpy.__file__).parent / "c-code"
FIXED = 'causality="parameter" variability="fixed"'
DESCRIPTION = f"""<fmiModelDescription fmiVersion="3.0" modelName="clock" instantiationToken="a">
<CoSimulation modelIdentifier="clock" canHandleVariableCommunicationStepSize="true"/>
<ModelVariables>
  <Float64 name="inputs" valueReference="0" causality="input" start="0 0 0 7">
    <Dimension start="4"/></Float64>
  <Float64 name="voltage_v" valueReference="1" causality="output"><Dimension start="3"/></Float64>
  <Float64 name="current_a" valueReference="2" causality="output"><Dimension start="3"/></Float64>
  <Float64 name="internal_s" valueReference="3" {FIXED} start="0"/>
  <Float64 name="longest_s" valueReference="4" {FIXED} start="1"/>
  <Float64 name="warns" valueReference="5" {FIXED} start="0"/>
  <Float32 name="first" valueReference="6" causality="input" start="0"/>
  <Float64 name="line_a" valueReference="7" causality="output"><Dimension start="2"/></Float64>
</ModelVariables>
<ModelStructure/>
</fmiModelDescription>"""
ISLAND = {
    "name": "a",
    "buses": [{"name": name, "rating_kw": 20, "load_kw": 4} for name in "xyz"],
    "lines": [{"from": a, "to": b, "ohm": 0.1} for a, b in ("xy", "yz")],
    "links": [["x", "y"], ["y", "z"], ["x", "z"]],
}
NAMES = {"setpoint_v[1]": "first", "setpoint_v[2]": "inputs[1]", "setpoint_v[3]": "inputs[2]"}


@pytest.fixture(scope="module")
def unit(tmp_path_factory):
    """FMPy wants each function of the standard, so those that the unit lacks abort."""
    folder, source = tmp_path_factory.mktemp("clock"), Path(__file__).with_name("clock_unit.c")
    declared = re.findall(r"TYPE\s+(fmi3\w+);", (HEADERS / "fmi3Functions.h").read_text())
    lacking = (name for name in declared if f" {name}(" not in source.read_text())
    (folder / "rest.c").write_text(
        "".join(f"void {it}() {{ __builtin_trap(); }}" for it in lacking)
    )
    words = "cc", "-shared", "-fPIC", "-I", HEADERS, source, "rest.c", "-o", "clock.so"
    subprocess.run(words, cwd=folder, check=True)
    with zipfile.ZipFile(folder / "clock.fmu", "w") as file:
        file.write(folder / "clock.so", f"binaries/{fmpy.platform_tuple}/clock.so")
        file.writestr("modelDescription.xml", DESCRIPTION)
    with zipfile.ZipFile(folder / "python.fmu", "w") as file:
        file.write(folder / "clock.so", f"binaries/{fmpy.platform_tuple}/clock.so")
        tool = 'generationTool="PythonFMU3 0.3" modelName'
        file.writestr("modelDescription.xml", DESCRIPTION.replace("modelName", tool))
    return folder / "clock.fmu"


def shown(unit, names=NAMES, **parameters):
    """In each of three rounds: its time, and its spare input."""
    (island,) = gridsieve.build({"rounds": 3, "island": [ISLAND]}).islands
    options = {"names": names, "parameters": parameters}
    plant = fmu.plant_class(unit)(Setup(island, 0.01, 1, options))
    rows = [plant.step(stated_inputs(island)).voltage_v[:2] for _ in range(3)]
    plant.close()
    return zip(*rows, strict=True)


def test_an_array_is_set_in_part_without_a_read_after_a_write(unit):
    assert [*shown(unit)][1] == (7, 7, 7)
    assert [*shown(unit, **{"inputs[4]": 8})][1] == (8, 8, 8)


WHOLE = {f"setpoint_v[{at}]": f"inputs[{at}]" for at in (1, 2, 3)}


@pytest.mark.parametrize(
    ("parameters", "times"),
    [
        ({"longest_s": 0.003}, (0.01, 0.02, 0.03)),
        ({"warns": 1}, (0.01, 0.02, 0.03)),
        ({"internal_s": 0.004}, (0.008, 0.02, 0.028)),
    ],
    ids=["returns early", "warns", "has a short step"],
)
def test_it_gets_to_each_round(unit, parameters, times):
    unit = unit.with_name("python.fmu") if "warns" in parameters else unit
    assert next(shown(unit, WHOLE, **parameters)) == pytest.approx(times)


@pytest.mark.parametrize(
    ("parameters", "words"),
    [
        ({"internal_s": 0.02, "warns": 1}, "at 0 s after"),
        ({"internal_s": 0.05}, "at 0 s after a step to 0.01 s"),
        ({"longest_s": 0}, "stuck at 0 s"),
    ],
)
def test_or_else_it_fails(unit, parameters, words):
    with pytest.raises(gridsieve.SimulatorError, match=words):
        shown(unit, WHOLE, **parameters)
    gc.collect()  # the error refers to the plant, and so keeps its folder
