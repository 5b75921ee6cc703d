"""A gate on time or CPU passes only what was measured."""

import sys

import pytest

import gridsieve

ISLE = {"rounds": 60, "island": [{"name": "isle", "controllers": 4}]}
BURNER = """
import sys, time

def burn(seconds):
    end = time.process_time() + seconds
    while time.process_time() < end: pass

input(), burn(1.5), print("ready", flush=True)
for line in sys.stdin:
    burn(0.02), print(*line.split()[:3:2], flush=True)
"""


@pytest.mark.parametrize(
    "figure",
    ["late_ms.max", "missed_round_fraction", "islands.0.missed_round_fraction", "slowdown"],
)
def test_a_virtual_run_meets_no_bound_on_the_wall_clock(figure):
    run = gridsieve.run(ISLE | {"expect": {"at_most": {figure: 10}}}, engine="virtual")
    assert [one.found for one in run.verdict.gate.expectations if not one.met] == ["no value"]
    assert run.verdict.gate.status != "passed"


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
@pytest.mark.parametrize(
    ("wrapper", "rounds"), [("exec {}", 40), ("{}; exit", 40), ("{}; exit", 60)]
)
def test_the_cpu_figure_counts_a_program_but_not_its_start(tmp_path, engine, wrapper, rounds):
    (tmp_path / "fw.py").write_text(BURNER)
    command = ["/bin/sh", "-c", wrapper.format(f"{sys.executable} {tmp_path}/fw.py")]
    tables = ISLE | {"program": [{"nodes": ["isle/0"], "command": command, "timeout_s": 60}]}
    if rounds < ISLE["rounds"]:
        tables["event"] = [{"at": rounds, "do": "crash", "nodes": ["isle/0"]}]
    run = gridsieve.run(tables, engine=engine)
    nodes = run.table("rounds")["node"].to_pylist()
    spent_s = run.verdict.cpu_us_per_controller_round * len(nodes) / 1e6
    assert -0.1 < spent_s - 0.02 * nodes.count("isle/0") < 1.5
