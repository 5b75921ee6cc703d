"""Whole runs of real processes on one machine."""

import resource
import signal
import socket

import psutil
import pytest
from live_rigs import ENDLESS, alive, hijack, scenario, wait_for

import gridsieve
from gridsieve.engine.node import store

pytestmark = pytest.mark.serial


def test_crashes_and_pauses_are_real_and_two_runs_share_a_machine(start, write):
    crash = {"at": 70, "until": 130, "do": "crash", "nodes": ["isle-0/1"]}
    pause = {"at": 70, "until": 130, "do": "pause", "nodes": ["isle-0/3"]}
    write(scenario(180, hijack(45, "isle-0/0"), crash, pause))
    run, beside = start("one"), start("two")
    run.says("started")
    before = run.controllers()
    assert sorted(before) == [f"isle-0/{place}" for place in range(4)]
    wait_for(lambda: not alive([before["isle-0/1"]]))
    wait_for(lambda: before["isle-0/3"].status() == psutil.STATUS_STOPPED)
    assert wait_for(lambda: run.controllers().get("isle-0/1")).pid != before["isle-0/1"].pid
    for command in (run, beside):
        command.ends(0, 1, 3)  # how many rounds a busy machine misses is not at issue here
        assert command.manifest["failures"] == []
        assert command.manifest["rounds_run"] == 180
        assert command.isolations() == {(f"isle-0/{place}", "isle-0/0") for place in (1, 2, 3)}
        assert len(command.rows("plant")) == 4 * 180
        for hit in command.rows("events"):
            if hit["do"] != "hijack":
                ran = command.rounds_of(hit["node"])
                assert hit["round"] >= 70 and hit["until"] >= 130
                assert not ran & set(range(hit["round"] + 1, 130))
                assert max(ran) > 130
    reloaded = run.rows("verdicts", observer="isle-0/1", verdict="hijacked")
    assert [row["round"] >= 130 for row in reloaded] == [False, True]
    assert store.read(run.out / "state/isle-0/1").notices
    assert not (run.out / "records").exists()


def test_each_controller_is_a_small_process_with_one_socket_on_loopback(start, write):
    write(scenario(ENDLESS, hijack(45, "isle-0/0")))
    run = start("out")
    run.says("isolated")
    controllers = run.controllers()
    assert len({process.pid for process in controllers.values()}) == 4
    for process in controllers.values():
        (only,) = process.net_connections("all")
        assert (only.type, only.laddr.ip) == (socket.SOCK_DGRAM, "127.0.0.1")
        assert not any("numpy" in m.path or "arrow" in m.path for m in process.memory_maps())


@pytest.mark.parametrize("spare_survives", [True, False])
def test_a_restart_is_forked_ahead_but_reads_its_disk_only_then(start, write, spare_survives):
    crash = {"at": 170, "until": 180, "do": "crash", "nodes": ["isle-0/1"]}
    write(scenario(230, hijack(150, "isle-0/0"), crash))
    run = start("out", "--slowdown", 1)
    run.says("started")
    first, before = run.controllers()["isle-0/1"], set(run.family())
    (spare,) = wait_for(lambda: set(run.family()) - before)
    assert run.controllers()["isle-0/1"] == first
    if not spare_survives:
        spare.kill()
    wait_for(lambda: not alive([first]))
    assert (wait_for(lambda: run.controllers().get("isle-0/1")) == spare) == spare_survives
    run.ends(0, 1, 3)
    assert run.manifest["failures"] == []
    _, reloaded = run.rows("verdicts", observer="isle-0/1", verdict="hijacked")
    assert reloaded["round"] == min(run.rounds_of("isle-0/1") - set(range(180)))


def test_nothing_outlives_a_killed_launcher(start, write):
    write(scenario(ENDLESS, {"at": 5, "do": "pause", "nodes": ["isle-0/2"]}))
    run = start("out")
    run.says("started")
    paused = run.controllers()["isle-0/2"]
    wait_for(lambda: paused.status() == psutil.STATUS_STOPPED)
    family = run.family()
    run.process.kill()
    wait_for(lambda: not alive(family), 10)


def test_an_unscheduled_death_is_named_and_ctrl_c_leaves_a_folder_to_verify(start, write):
    write(scenario(ENDLESS))
    run = start("out")
    run.reach(20)
    run.controllers()["isle-0/2"].kill()
    run.says("isle-0/2 died unscheduled")
    family = run.family()
    run.signal_all(signal.SIGINT)
    assert run.process.wait(5) == 3
    assert not alive(family)
    manifest = run.manifest
    assert manifest["interrupted"]
    assert [text.split()[0] for text in manifest["failures"]] == ["isle-0/2"]
    assert len(run.rows("plant")) == 4 * manifest["rounds_run"] > 0
    assert gridsieve.open_run(run.out).verdict.exit_code == 3


def test_a_stopped_run_skips_rounds_but_its_plant_records_them_all(start, write):
    write(scenario(100))
    run = start("out", "--slowdown", 1)
    run.reach(20)
    run.signal_all(signal.SIGSTOP)
    run.reach(60)
    run.signal_all(signal.SIGCONT)
    run.ends(3)
    assert len(run.rows("plant")) == 4 * 100
    ran = run.rounds_of("isle-0/0")
    assert not ran & set(range(45, 58)) and max(ran) > 60
    assert run.isolations() == set()
    commanded = run.rows("rounds", node="isle-0/0")
    for row in run.rows("plant", node="isle-0/0"):
        before = {earlier["setpoint"] for earlier in commanded if earlier["round"] < row["round"]}
        assert row["setpoint"] in before | {1.0}


def test_a_long_run_turns_its_logs_into_tables_as_it_goes(start, write):
    write(scenario(ENDLESS, controllers=16))
    run = start("out", "--slowdown", 0.05)
    log = run.out / "records/00000/plant"
    run.says("started")
    wait_for(lambda: log.stat().st_size > 0 and log.stat().st_blocks * 512 < log.stat().st_size / 2)
    run.signal_all(signal.SIGTERM)
    run.ends(3)
    rounds = [row["round"] for row in run.rows("plant", node="isle-0/7")]
    assert rounds == list(range(run.manifest["rounds_run"])) and len(rounds) > 2048


def test_a_policy_that_raises_ends_the_run_with_its_traceback(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def rule(self, message):\n"
        "        if message.round > 40:\n"
        "            raise ValueError('out of ideas')\n"
        "        return super().rule(message)\n"
    )
    write(scenario(ENDLESS))
    run = start("out", "--policy", "mine.py:Mine")
    run.ends(3)
    (failure,) = run.manifest["failures"]
    for text in (failure, run.text):
        assert "isle-0/" in text and "mine.py" in text and "out of ideas" in text


def test_the_roll_call_names_a_controller_that_never_answers(start, write, tmp_path):
    (tmp_path / "mine.py").write_text(
        "import time\n"
        "from gridsieve.control.baselines import Average\n"
        "class Mine(Average):\n"
        "    def __init__(self, site, options):\n"
        "        super().__init__(site, options)\n"
        "        time.sleep(1000 * (site.index == 3))\n"
    )
    write(scenario(100))
    run = start("out", "--policy", "mine.py:Mine", "--hosts", "localhost", "--wait", 3)
    run.ends(3)
    assert "roll call: no answer from" in run.text and "isle-0/3" in run.text
    assert run.manifest["rounds_run"] == 0


def test_too_few_descriptors_are_refused_with_the_fix(start, write):
    write(scenario(100, islands=30))
    run = start("out", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100)))
    run.ends(2)
    assert "ulimit -n" in run.text
    assert not run.out.exists()
