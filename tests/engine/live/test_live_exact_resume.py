"""A resume restarts the controllers, and changes nothing else."""

import os
import signal
from pathlib import Path

import pytest
from live_rigs import scenario
from test_live_resume import start, take_away

from gridsieve import api

pytestmark = pytest.mark.serial

EXAMPLE = Path(__file__).parents[3] / "examples/batteries.py"
MINE = """
from gridsieve.attacks import Attack

class Counting(Attack):
    def start(self):
        self.lies = 0

    def plan(self, truth):
        self.lies += 1
        with open(".lies", "a") as file:
            print(self.round, self.lies, file=file)

class Lapsing(Batteries):
    steps = 0

    def step(self, inputs):
        self.steps += 1
        with open(".steps", "a") as file:
            print(inputs.round, self.steps, file=file)
        return super().step(inputs)

    def snapshot(self):
        return b"%8d" % self.steps + super().snapshot() if self.steps < 30 else None

    def restore(self, snapshot):
        self.steps = int(snapshot[:8])
        super().restore(snapshot[8:])
"""
OWN = """
[[island]]
name = "own"
controllers = 4
degree = [3, 3]
plant = "mine.py:Lapsing"
"""


def counts(path):
    return dict(tuple(map(int, line.split())) for line in path.read_text().splitlines())


def test_the_plants_the_attacks_and_the_cut_out_go_on_as_if_nothing_had_happened(tmp_path):
    (tmp_path / "mine.py").write_text(EXAMPLE.read_text() + MINE)
    liar = {"at": 20, "do": "hijack", "nodes": ["isle-0/1"], "attack": "random"}
    counting = {"at": 0, "do": "hijack", "nodes": ["own/2"], "attack": "mine.py:Counting"}
    cut_out = "degree = [3, 3]\ntrip_isolated_after_ms = 4000\n"
    text = scenario(330, liar, counting).replace("degree = [3, 3]\n", cut_out)
    (tmp_path / "scenario.toml").write_text(text + OWN)
    take_away(tmp_path, 100, signal.SIGTERM)
    take_away(tmp_path, 262, signal.SIGKILL)
    (run := start(tmp_path)).ends(1, 3)  # the counting attack tells no lie

    assert counts(tmp_path / ".steps") == {round: round + 1 for round in range(330)}
    assert [*counts(tmp_path / ".lies").values()] == [*range(1, len(run.rounds_of("own/2")) + 1)]
    (liar,) = run.summary["liars"]
    assert 200 < liar["rounds_to_disconnection"] < 240
    again = api.replay(run.out, tmp_path / "again", trust_code=True, report=False)
    assert again.verdict.replay.identical


def test_in_strict_time_too_the_controllers_go_on_in_the_same_round_as_their_plant(tmp_path):
    (tmp_path / "scenario.toml").write_text(scenario(60, islands=2))
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])  # they once started in turns, by their number on a core
    try:
        take_away(tmp_path, 5, signal.SIGTERM, "--slowdown", 5)
        (run := start(tmp_path, "--slowdown", 5)).ends(0, 3)
    finally:
        os.sched_setaffinity(0, cores)
    assert len({fault["until"] for fault in run.faults("restart")}) == 1
