"""Controllers on another host than their plant steer less often. That can only cost a verdict."""

from collections import deque

import numpy as np
import pytest
from judge_rigs import broken, calm, event, record

from gridsieve.control.controller import Controller

HOSTS = [
    {"name": "a", "nodes": [f"i/{at}" for at in range(4)], "islands": ["i"]},
    {"name": "b", "nodes": [f"i/{at}" for at in range(4, 8)]},
]


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    run = calm(tmp_path_factory.mktemp("slow-way") / "run", rounds=700)
    run.info(hosts=HOSTS)
    return run


def old_samples(where, ages):
    def spoil(run):
        frame = run.read("rounds")
        rows = frame.query(where).index
        frame.loc[rows, "sample_age"] = np.resize(np.int32(ages), len(rows))
        run.write("rounds", frame)

    return spoil


def late_setpoints(run):
    run.set("plant", "node == 'i/5' and round % 2 == 0", setpoint=lambda old: old + 1e-9)


@pytest.mark.parametrize(
    ("spoil", "status"),
    [
        (old_samples("node == 'i/5'", [4]), "inconclusive"),
        (old_samples("node == 'i/5'", [2, 3, 0, 5]), "inconclusive"),
        (old_samples("node == 'i/5'", [1]), "inconclusive"),
        (late_setpoints, "inconclusive"),
        (old_samples("node == 'i/5'", [0]), "broken"),
        (old_samples("node == 'i/5'", [0] * 9 + [3]), "broken"),
        (old_samples("node == 'i/5' and round < 50", [4]), "broken"),
        (old_samples("node == 'i/1'", [4]), "broken"),
    ],
    ids=["steady", "jitter", "a round", "one way", "quick", "seldom", "long ago", "at the plant"],
)
def test_a_slow_way_costs_a_verdict_only_if_the_grid_is_wrong(sound, tmp_path, spoil, status):
    run = sound.copy(tmp_path / "run")
    spoil(run)
    assert run.judge().status == "held"
    run.set("plant", "node == 'i/6' and 300 <= round < 350", share=lambda old: old + 0.1)
    verdict = run.judge()
    assert verdict.promises["agreement"] == status
    assert ("--slowdown" in str(verdict.inconclusive)) == (status == "inconclusive")


@pytest.mark.parametrize(("wrong", "status"), [("< 390", "inconclusive"), ("< 410", "broken")])
def test_the_doubt_ends_once_each_controller_has_had_200_turns(sound, tmp_path, wrong, status):
    run = sound.copy(tmp_path / "run")
    late_setpoints(run)
    run.set("plant", f"node == 'i/6' and 200 <= round {wrong}", share=lambda old: old + 0.1)
    assert run.judge().promises["agreement"] == status


@pytest.mark.parametrize(
    "change", [event(300, "load", "i/0", scale=1.1), event(299, "pause", "i/0", until=300)]
)
def test_and_begins_anew_with_each_change(tmp_path, change):
    run = calm(tmp_path / "run", change, rounds=720)
    run.info(hosts=HOSTS)
    late_setpoints(run)
    for rounds, status in (("550 <= round < 690", "inconclusive"), ("round > 710", "broken")):
        run.set("plant", f"node == 'i/6' and {rounds}", share=lambda old: old + 0.1)
        assert run.judge().promises["agreement"] == status


@pytest.mark.parametrize(
    ("spoil", "promise"),
    [
        (lambda run: run.mark(300, "i/5", "i/6", "suspect"), "agreement"),
        (lambda run: run.set("rounds", "round == 300", status="degraded"), "agreement"),
        (lambda run: run.set("plant", "round == 300", voltage=1.06), "safe"),
    ],
    ids=["a mark", "a status", "an unsafe bus"],
)
def test_it_explains_only_a_grid_that_settles_late(sound, tmp_path, spoil, promise):
    run = sound.copy(tmp_path / "run")
    old_samples("node == 'i/5'", [4])(run)
    spoil(run)
    verdict = run.judge()
    assert verdict.promises[promise] == "broken"
    assert ("--slowdown" in str(verdict.notes)) == (promise == "safe")


def test_a_slow_way_casts_no_doubt_on_a_false_isolation(sound, tmp_path):
    run = sound.copy(tmp_path / "run")
    old_samples("node == 'i/5'", [4])(run)
    run.mark(600, "i/5", "i/6", "hijacked")
    assert run.judge().promises["stale"] == "broken"


class Distant(Controller):
    """Two nodes in three get their samples 8 rounds late, as at 38 ms each way in real time."""

    def __init__(self, site, *rest):
        super().__init__(site, *rest)
        self.on_the_way = deque(maxlen=9 if site.index % 3 else 1)

    def begin(self, round, sample):
        self.on_the_way.append(sample)
        super().begin(round, self.on_the_way[0])


def test_the_grid_settles_in_time_behind_a_slow_way(tmp_path):
    tables = {"rounds": 260, "island": [{"name": "a", "count": 2, "controllers": 16, "load": 0.8}]}
    assert broken(record(tmp_path / "run", tables, build=Distant).judge()) == set()
