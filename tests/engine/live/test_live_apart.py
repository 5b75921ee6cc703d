"""A host's plant processes may be some rounds apart. Here isle-0 stands still in round 40."""

import signal

import pytest
from live_rigs import hijack, scenario, wait_for

from gridsieve.engine.live import operator
from gridsieve.engine.live.group import APART_S
from gridsieve.records import log

pytestmark = pytest.mark.serial

FRONT = 40 + round(APART_S / 0.02)  # the last round that isle-1 may run meanwhile
OWN_PLANTS = """
from gridsieve.engine.live import layout
layout.PLANT_PROCESS_SIZE = 4
"""
POLICY = """
import os, time
from gridsieve.control.screened import Screened
from gridsieve.engine.live.processes import owntime
owntime.BUDGET_S = 1000  # the plants are forked after this
class Mine(Screened):
    def steer(self, own, message):
        while (self.site.name, own.round) == ("isle-0/1", 40) and not os.path.exists("go"):
            time.sleep(0.01)
        if self.site.name == "isle-1/1":
            open(f"reached-{own.round}", "w").close()
        return super().steer(own, message)
"""


@pytest.fixture
def parted(start, write, tmp_path):
    def parted(*events):
        (tmp_path / "sitecustomize.py").write_text(OWN_PLANTS)
        (tmp_path / "mine.py").write_text(POLICY)
        write(scenario(150, hijack(45, "isle-1/0"), *events, islands=2))
        run = start("out", "--policy", "mine.py:Mine", env={"PYTHONPATH": str(tmp_path)})
        wait_for((tmp_path / f"reached-{FRONT}").exists)
        return run

    return parted


def test_events_and_orders_go_by_each_islands_own_round(parted, tmp_path):
    nodes = ["isle-0/2", "isle-1/2"]
    run = parted({"at": 50, "until": 70, "do": "pause", "nodes": nodes})
    load = operator.inject(run.out, {"do": "load", "island": "isle-1", "scale": 1.1}).event
    assert load.at >= FRONT + 50 and not (tmp_path / f"reached-{FRONT + 1}").exists()
    (tmp_path / "go").touch()
    run.ends(0)
    for node in nodes:
        assert run.rounds_of(node) & set(range(70)) == set(range(50))
    assert run.summary["promises"]["caught"] == "held" and not run.faults("skipped")


WIPE = {"at": 42, "until": 44, "do": "crash", "disk": "empty", "nodes": ["isle-0/2", "isle-1/2"]}


def test_ctrl_c_meanwhile_ends_the_run_in_the_furthest_round(parted):
    run = parted(WIPE)
    run.process.send_signal(signal.SIGINT)
    run.ends(3, 130)
    assert run.manifest["rounds_run"] == FRONT + 1 and run.isolations()
    assert "broken" not in run.summary["promises"].values()
    reasons = str(run.summary["inconclusive"])
    assert "rows of the controller isle-0/1 are missing from round 40" in reasons
    assert "rows of the plant of isle-0 are missing" in reasons  # it may step once that is killed


def test_a_killed_run_is_judged_as_far_as_all_its_islands_have_got(parted, start):
    run = parted(WIPE)
    logged = len(log.index([run.out]))
    wait_for(lambda: len(log.index([run.out])) > logged + 1)
    run.kill()
    gathered = start("gathered", run.out, verb=["gather"])
    gathered.ends(3)
    assert gathered.manifest["rounds_run"] <= 41 and not gathered.summary["false_isolations"]
    assert "broken" not in gathered.summary["promises"].values()
