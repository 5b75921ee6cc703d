"""``run --resume``: one line starts a run, goes on with it, or prints its verdict."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from live_rigs import ENDLESS, Command, hijack, scenario, wait_for
from processes import alive

from gridsieve.engine.live import operator
from gridsieve.records import log, store

pytestmark = pytest.mark.serial

OVERLOAD = {"at": 330, "do": "load", "nodes": ["isle-0/0"], "scale": 1.2}


def start(folder, *options):
    return Command(folder, "out", "--resume", *options)


def logged(folder):
    entries = (entry for path in log.files(folder / "out") for entry in log.entries(path))
    return max((entry.outline().rounds for entry in entries), default=0)


def take_away(folder, at, number, *options):
    """Signal every process, as a scheduler does, once the log has so many rounds."""
    run = start(folder, *options)
    run.says("started")
    wait_for(lambda: logged(folder) >= at or run.process.poll() is not None)
    family = run.family()
    run.signal_all(number)
    run.ends(-number if number == signal.SIGKILL else 3)
    wait_for(lambda: not alive(family))
    assert number == signal.SIGKILL or "The same command resumes the run" in run.text, run.text
    assert not (folder / "out/summary.json").exists()
    return run


def test_a_run_that_is_taken_away_on_notice_loses_no_round(tmp_path, shell):
    text = scenario(700, hijack(60, "isle-0/1"), hijack(450, "isle-1/2"), OVERLOAD, islands=2)
    (tmp_path / "scenario.toml").write_text(text)
    for at, number in [(120, signal.SIGTERM), (200, signal.SIGUSR1), (360, signal.SIGUSR2)]:
        take_away(tmp_path, at, number, "--feed", "feed.jsonl")
    (run := start(tmp_path, "--feed", "feed.jsonl")).ends(0)
    for node in ("isle-0/0", "isle-1/3"):
        assert [row["round"] for row in run.rows("plant", node=node)] == [*range(700)]
        assert run.rounds_of(node) == {*range(700)}
    assert len(run.faults("restart", node="isle-0/0")) == 3
    assert {subject for _, subject in run.isolations()} == {"isle-0/1", "isle-1/2"}
    assert run.promise("durable") == "held"
    lines = map(json.loads, (tmp_path / "feed.jsonl").read_text().splitlines())
    assert sum(line["type"] == "isolation" for line in lines) == len(run.isolations())
    assert "matches the saved" in shell("verify", "out").stdout
    assert "identical" in shell("replay", "out", "--out", "again", "--no-report").stdout
    assert not (tmp_path / "out/records/secret").exists()

    before = (tmp_path / "out/manifest.sha256").read_bytes(), run.summary
    (again := start(tmp_path)).ends(0)
    assert "has ended" in again.text
    assert ((tmp_path / "out/manifest.sha256").read_bytes(), again.summary) == before


def test_a_run_that_is_killed_keeps_its_isolations_and_its_injected_events(tmp_path, shell):
    (tmp_path / "scenario.toml").write_text(scenario(700, hijack(60, "isle-0/1"), islands=2))
    run = start(tmp_path)
    run.says("started")
    wait_for(lambda: logged(tmp_path) >= 150)
    lie = '{do = "hijack", nodes = ["isle-1/2"], attack = "constant", share = 0.0}'
    shell("inject", "out", lie)
    run.kill()
    take_away(tmp_path, logged(tmp_path) + 150, signal.SIGKILL)
    (run := start(tmp_path)).ends(0)
    assert {subject for _, subject in run.isolations()} == {"isle-0/1", "isle-1/2"}
    assert run.manifest["rounds_run"] == 700 and run.promise("durable") == "held"
    assert "matches the saved" in shell("verify", "out").stdout


def test_ctrl_c_ends_a_resumed_run_for_good(tmp_path):
    (tmp_path / "scenario.toml").write_text(scenario(ENDLESS))
    take_away(tmp_path, 30, signal.SIGTERM)
    (run := start(tmp_path)).says("started")
    run.signal_all(signal.SIGINT)
    run.ends(3)
    rounds = run.manifest["rounds_run"]
    (again := start(tmp_path)).ends(3)
    assert "has ended" in again.text and again.manifest["rounds_run"] == rounds


def test_an_open_ended_run_ends_by_its_timeout_and_not_by_notice(tmp_path):
    (tmp_path / "scenario.toml").write_text(scenario(100))
    take_away(tmp_path, 100, signal.SIGTERM, "--open-ended")
    (run := start(tmp_path, "--open-ended", "--timeout", 1000)).says("started")
    wait_for(lambda: logged(tmp_path) >= 350)
    run.process.send_signal(signal.SIGALRM)
    run.ends(0)
    assert run.manifest["asked_to_stop"] and run.manifest["started_unix"] is None


def test_a_stop_that_was_confirmed_outlasts_a_kill(tmp_path):
    (tmp_path / "scenario.toml").write_text(scenario(100))
    (run := start(tmp_path, "--open-ended")).says("started")
    wait_for(lambda: logged(tmp_path) >= 250)
    end = operator.stop(run.out)
    run.kill()
    (run := start(tmp_path, "--open-ended")).ends(0)
    assert run.manifest["asked_to_stop"] and run.manifest["rounds_run"] < end + 100


KILLED_AT = """
import os, pathlib, signal
from gridsieve.engine.live import concluding, judging, recorder, startup
from gridsieve.runner import live
def die(*_, **__):
    os.killpg(0, signal.SIGKILL)
if pathlib.Path("kill").exists():
    {} = die
"""


@pytest.mark.parametrize(
    "place",
    [
        "startup.Startup.set_clock",
        "recorder.Recorder.close",
        "judging.LocalJudge.outcomes",
        "concluding.Concluder.conclude",
        "live.gather",
    ],
)
def test_a_run_that_is_killed_at_either_end_still_gets_its_verdict(tmp_path, place):
    (tmp_path / "scenario.toml").write_text(scenario(260, hijack(20, "isle-0/1")))
    (tmp_path / "sitecustomize.py").write_text(KILLED_AT.format(place))
    (tmp_path / "kill").touch()
    path = os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", "")])
    Command(tmp_path, "out", "--resume", env={"PYTHONPATH": path}).ends(-signal.SIGKILL)
    (run := start(tmp_path)).ends(0)
    assert run.manifest["rounds_run"] == 260 and run.promise("caught") == "held"


POLICY = """
from gridsieve.control.screened import Screened
class Mine(Screened):
    pass
"""


def test_another_command_is_refused_and_changes_nothing(tmp_path, shell):
    text = scenario(150) + '[control]\npolicy = "mine.py:Mine"\n'
    (tmp_path / "scenario.toml").write_text(text)
    (tmp_path / "mine.py").write_text(POLICY)
    line = "run", "scenario.toml", "--out", "out", "--resume", "--no-report"

    def refused(words, *options):
        before = {path: data for path, data in shell.files().items() if "out" in path.parts[-4:]}
        assert words in shell(*line, *options, expect=2).stderr
        assert before.items() <= shell.files().items()

    take_away(tmp_path, 30, signal.SIGTERM)
    for has_ended in (False, True):
        refused("another scenario" + ("." if has_ended else ", which differs in `"), "--seed", 99)
        refused("another --slowdown", "--slowdown", 2)
        (tmp_path / "mine.py").write_text(POLICY + "    limit = 2\n")
        refused("another version of the plug-in mine.py")
        (tmp_path / "mine.py").write_text(POLICY)
        if not has_ended:
            secret = (tmp_path / "out/records/secret").rename(tmp_path / "secret")
            refused("cannot go on")
            assert secret.rename(tmp_path / "out/records/secret").stat().st_mode & 0o077 == 0
            shell(*line)
    refused("for live runs", "--engine", "virtual")


def test_a_run_that_was_started_without_the_flag_says_so(tmp_path, shell):
    (tmp_path / "scenario.toml").write_text(scenario(150))
    (tmp_path / "out").mkdir()
    (tmp_path / "out/run.json").write_text("{}")
    refusal = shell("run", "scenario.toml", "--out", "out", "--resume", expect=2).stderr
    assert "was started without --resume" in refusal


FORGETFUL = """
from batteries import Batteries
class Forgetful(Batteries):
    def snapshot(self):
        return None
"""


def test_a_plant_must_give_a_snapshot(tmp_path, shell):
    shutil.copy(Path(__file__).parents[3] / "examples/batteries.py", tmp_path)
    (tmp_path / "mine.py").write_text(FORGETFUL)
    line = "run", "small.toml", "--out", "out", "--resume", "--set"
    plant = "island.plant=mine.py:Forgetful"
    assert "gives no snapshot" in shell(*line, plant, expect=2).stderr
    assert not (tmp_path / "out").exists()


LOG_STOPS = """
import time
from gridsieve.records.log import Log, head
def append(self, *frames, append=Log.append):
    if head(frames[-1]).first_round > 60:
        time.sleep(1000)
    return append(self, *frames)
Log.append = append
"""


def test_a_lie_in_unconfirmed_rounds_is_told_and_caught_again(tmp_path):
    """The log stops before a hijack, and the run is killed once a store has the isolation."""
    (tmp_path / "scenario.toml").write_text(scenario(400, hijack(130, "isle-0/1") | {"until": 135}))
    (tmp_path / "sitecustomize.py").write_text(LOG_STOPS)
    path = os.pathsep.join([str(tmp_path), os.environ.get("PYTHONPATH", "")])
    run = Command(tmp_path, "out", "--resume", env={"PYTHONPATH": path})
    run.says("started")
    wait_for(lambda: logged(tmp_path) > 0)
    path = tmp_path / "out/state/isle-0/0" / store.FILE_NAME
    wait_for(lambda: store.parse(path.read_bytes()).notices)
    run.kill()
    (run := start(tmp_path)).ends(0)
    assert ("isle-0/0", "isle-0/1") in run.isolations()
    assert run.rounds_of("isle-0/0") == {*range(400)}
