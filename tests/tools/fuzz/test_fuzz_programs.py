"""The fuzzer on a user's program: in drawn scenarios, and in a live run that it broke."""

import json
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

import gridsieve
from gridsieve.tools import fuzz

EXAMPLE = Path(__file__).parents[3] / "examples/firmware"
EVENTS = """
[[island]]
name = "other"
controllers = 4
[[event]]
at = 10
do = "load"
island = "other"
scale = 1.1
[[event]]
at = 0
do = "load"
island = "isle"
scale = 1.1
"""


def build(source, program, *flags):
    subprocess.run(["cc", *flags, EXAMPLE / source, "-o", program], check=True)


def test_every_converter_of_a_drawn_scenario_runs_the_program(shell):
    """It dies at its start. The shrunk scenario has it on the converters that are left."""
    (shell.folder / "dies.sh").write_text("read protocol rest; exit $protocol")
    words = "--program", "sh dies.sh", "--screens", "--contacts", "--seeds", 1, "--out", "out"
    (case,) = json.loads(shell("fuzz", *words, "--json", expect=3).stdout)["failed"]
    assert "exited with status 4" in case["failures"][0]["words"]
    assert {"--program", "--screens", "--contacts"} < {*shlex.split(case["replay"])}
    shrunk = gridsieve.load(shell.folder / case["file"])
    (island,), (program,) = shrunk.islands, shrunk.programs
    assert program.nodes == island.nodes[: len(island.converters)]
    assert len(island.converters) < len(fuzz.generate(0).islands[0].converters)


@pytest.mark.parametrize(
    ("words", "said"),
    [
        (["--program", "./absent"], "there is no file"),
        (["--screens"], "need --program"),
        (["small.toml", "--program", "sh"], "A scenario names its own"),
        (["."], "it holds no run.json"),
    ],
)
def test_what_cannot_be_fuzzed_is_refused(shell, words, said):
    assert said in shell("fuzz", *words, expect=2).stderr


@pytest.mark.serial
def test_a_live_run_shrinks_to_the_few_early_messages_that_broke_it(shell):
    build("wraps.c", shell.folder / "wraps")
    build("wraps.c", shell.folder / "mended", "-DMENDED")
    shutil.copy(EXAMPLE / "wraps.toml", shell.folder)
    with open(shell.folder / "wraps.toml", "a") as file:
        file.write(EVENTS)
    shell("run", "wraps.toml", "--rounds", 260, "--out", "live", "--no-report", expect=1)
    assert "--trust-code" in shell("fuzz", "live", expect=2).stderr
    done = shell("fuzz", "live", "--out", "small", "--trust-code", "--json", expect=1)
    found = json.loads(done.stdout)
    assert (found["island"], found["events"]) == ("isle", []) and found["rounds"] < 260
    assert len(found["early"]) < 30  # of many hundreds
    assert {node for _, node in found["early"]} & {"isle/0", "isle/2", "isle/4"}
    shutil.rmtree(shell.folder / "live")
    again = gridsieve.replay(shell.folder / "small", trust_code=True).verdict
    assert again.replay.identical and again.promises["agreement"] == "broken"
    mended = gridsieve.replay(shell.folder / "small", programs=[[f"{shell.folder}/mended"]])
    assert "broken" not in mended.verdict.promises.values()
