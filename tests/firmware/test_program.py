"""A user's program as a node's controller."""

import json
import os
import platform
import signal
import sys
from pathlib import Path

import pytest
from firmware_rigs import build, eventually, working_in

import gridsieve
from gridsieve.errors import InputError
from gridsieve.records.rounding import rounded

ENGINES = ["virtual", pytest.param("live", marks=pytest.mark.serial)]
FUSED = ["-ffp-contract=fast"] + ["-mfma"] * (
    platform.machine() == "x86_64" and " fma " in Path("/proc/cpuinfo").read_text()
)
# Answers with the setpoint that it was given, and does something else from round 40 on.
SCRIPT = """#!/bin/sh
echo started >> starts
read greeting; echo ready
while read round steering setpoint rest; do
  if [ $round -ge 40 ]; then {}; fi
  echo $round $setpoint
done
"""


def attach(shell, deed, more=""):
    script = shell.folder / "fw.sh"
    script.write_text(SCRIPT.format(deed))
    script.chmod(0o755)
    with open(shell.folder / "small.toml", "a") as file:
        file.write(f'[[program]]\nnodes = ["isle/0"]\ncommand = ["fw.sh"]\n{more}\n')


def run(shell, file, engine, *more, expect=0):
    words = "run", file, "--engine", engine, "--out", engine, "--no-report", "--json"
    return json.loads(shell(*words, *more, expect=expect).stdout)


def doubts(folder):
    rows = gridsieve.open_run(folder).table("verdicts").to_pylist()
    return {
        (row["observer"], row["subject"], row["verdict"])
        for row in rows
        if (row["subject"], row["verdict"]) != ("isle/2", "suspect")  # on the way to hijacked
        if row["verdict"] not in ("trusted", "stale")
    }


@pytest.mark.serial
def test_the_c_example_gives_the_same_verdicts_live_and_virtual(shell):
    build(shell.folder, flags=FUSED)
    live, virtual = (run(shell, "gate.toml", engine) for engine in ("live", "virtual"))
    assert live["gate"]["status"] == virtual["gate"]["status"] == "passed"
    assert live["promises"] == virtual["promises"]
    found = doubts(shell.folder / "live")
    assert found == doubts(shell.folder / "virtual")
    assert {(subject, verdict) for _, subject, verdict in found} == {("isle/2", "hijacked")}
    assert working_in(shell.folder) == []


def test_a_planted_bug_fails_the_gate(shell):
    build(shell.folder, "double move = 0.5", "double move = -0.5")
    summary = run(shell, "gate.toml", "virtual", "--junit", "gate.xml", expect=1)
    unmet = [one["wanted"] for one in summary["gate"]["expectations"] if not one["met"]]
    assert "agreement is held" in unmet
    assert summary["false_isolations"] == 0
    assert "<failure" in (shell.folder / "gate.xml").read_text()


def test_every_node_may_have_one_and_the_records_repeat(tmp_path):
    build(tmp_path, flags=FUSED)
    nodes = [f"isle/{index}" for index in range(6)]
    scenario = gridsieve.load(tmp_path / "gate.toml", overrides={"program.0.nodes": nodes})
    first, second = (gridsieve.run(scenario, engine="virtual") for _ in range(2))
    assert first.verdict.gate.status == "passed"
    assert first.table("plant").equals(second.table("plant"))


def test_it_is_told_its_sensors_and_only_screened_neighbors(shell):
    attach(shell, "echo $round $steering $setpoint $rest >> told")  # it never shares the load
    run(
        shell,
        "small.toml",
        "virtual",
        "--set",
        'program.0.nodes=["isle/1"]',
        "--rounds",
        220,
        expect=1,
    )
    result = gridsieve.open_run(shell.folder / "virtual")
    plant = result.frame("plant").query("node == 'isle/1'").set_index("round")
    neighbors = set(result.scenario.islands[0].neighbors()[1])
    assert 2 in neighbors
    for line in (shell.folder / "told").read_text().splitlines()[160::15]:
        round, steering, setpoint, voltage, share, *rest = map(float, line.split())
        row = plant.loc[round]
        assert (steering, *rounded(setpoint)) == (1, row.setpoint)
        assert tuple(rounded([voltage, share])) == (row.sensed_voltage, row.sensed_share)
        count, *quotes = rest[7 + int(rest[6]) :]
        assert len(quotes) == 4 * count
        assert set(quotes[::4]) == neighbors - ({2} if round > 210 else set())


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(
    ("deed", "words"),
    [
        ("exit 0", "exited with status 0"),
        ("kill -s SEGV $$", "crashed: Segmentation fault"),
        ("sleep 600", "gave no answer in 1 s"),
        ("echo fw: tick", "answered 'fw: tick"),
    ],
)
def test_a_failure_names_the_node_and_is_inconclusive(shell, engine, deed, words):
    attach(shell, deed, "timeout_s = 1")
    error = run(shell, "small.toml", engine, expect=3)["error"]
    assert "isle/0: in round 4" in error
    assert f"fw.sh {words}" in error
    eventually(lambda: not working_in(shell.folder), 5)


@pytest.mark.parametrize(
    ("deed", "words"),
    [
        ("setpoint=nan", "answered '40 nan'"),
        ("round=39", "answered '39 "),
        ("yes | tr -d '\\n'", "answered 'yyy"),
        ("exec >&-; sleep 600", "closed its output"),
    ],
)
def test_a_wrong_answer_is_never_taken(shell, deed, words):
    attach(shell, deed)
    assert words in run(shell, "small.toml", "virtual", expect=3)["error"]


@pytest.mark.parametrize("engine", ENGINES)
def test_a_program_that_fails_at_its_start_is_named(shell, engine):
    attach(shell, ":")
    command = f"program.0.command={json.dumps([sys.executable, '-c', 'exit(4)'])}"
    error = run(shell, "small.toml", engine, "--set", command, expect=3)["error"]
    assert "isle/0: at its start" in error
    assert "status 4" in error


def test_a_wild_setpoint_is_clipped_and_isolates_nobody(shell):
    attach(shell, "setpoint=1e300")
    summary = run(shell, "small.toml", "virtual", expect=1)
    assert (summary["promises"]["safe"], summary["false_isolations"]) == ("broken", 0)
    assert gridsieve.open_run(shell.folder / "virtual").frame("plant").setpoint.max() < 1.2


@pytest.mark.parametrize("engine", ENGINES)
def test_nothing_outlives_a_killed_run(shell, engine):
    attach(shell, "touch hung; sleep 600", "timeout_s = 600")
    with shell.start("run", "small.toml", "--engine", engine, "--out", "out") as process:
        eventually((shell.folder / "hung").exists)
        process.send_signal(signal.SIGKILL)
    eventually(lambda: not working_in(shell.folder), 10)


@pytest.mark.parametrize("engine", ENGINES)
def test_it_crashes_pauses_and_restarts_with_its_node(shell, engine):
    build(shell.folder)
    (shell.folder / "fw.sh").write_text("echo $$ >> starts; exec ./controller")
    events = [
        {"at": 100, "until": 130, "do": "crash", "nodes": ["isle/0"]},
        {"at": 200, "until": 330, "do": "pause", "nodes": ["isle/0"]},
    ]
    changes = {
        "event": events,
        "expect": None,
        "program.0.command": ["sh", "fw.sh"],
        "program.0.timeout_s": 1,
    }
    scenario = gridsieve.load(shell.folder / "gate.toml", rounds=560, overrides=changes)
    gridsieve.save(scenario, shell.folder / "faults.toml")
    assert run(shell, "faults.toml", engine)["promises"]["agreement"] == "held"
    assert len((shell.folder / "starts").read_text().split()) == 2
    eventually(lambda: not working_in(shell.folder), 5)


def test_no_command_that_only_reads_starts_it(shell):
    attach(shell, ":")
    run(shell, "small.toml", "virtual", "--rounds", 150)
    (shell.folder / "starts").unlink()
    shell("check", "small.toml")
    shell("expand", "small.toml", "--out", "whole.toml")
    for words in (["verify"], ["report"], ["gather"], ["explain", "isle/2"]):
        shell(words[0], "virtual", *words[1:])
    assert not (shell.folder / "starts").exists()


def test_an_injected_event_cannot_name_one():
    scenario = gridsieve.load("overload")
    node = scenario.islands[0].nodes[0]
    for text in ('do = "program"', 'do = "pause"'):
        with pytest.raises(InputError, match=r"unknown|command"):
            event = f'{{{text}, nodes = ["{node}"], command = ["sh"]}}'
            gridsieve.scenario.read_event(event, scenario, 5)


@pytest.mark.parametrize(
    ("script", "status", "words"),
    [(b"#!/bin/sh\r\necho ready\r\n", 2, "Windows line ends"), (b"echo ready\n", 3, "with #!")],
)
def test_a_script_that_cannot_start_is_told_why(shell, script, status, words):
    attach(shell, ":")
    (shell.folder / "fw.sh").write_bytes(script)
    assert words in run(shell, "small.toml", "virtual", expect=status)["error"]


def test_a_sweep_notices_that_it_was_rebuilt(shell):
    words = "sweep", "gate.toml", "--seeds", 1, "--out", "sweep", "--no-figures"
    build(shell.folder)
    shell(*words)
    assert json.loads(shell(*words, "--json").stdout)["reused"] == 1
    build(shell.folder, "double move = 0.5", "double move = 0.4")
    shell(*words, expect=2)


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ('nodes=["isle/9"]', "unknown node 'isle/9'"),
        ('nodes=["isle/0","isle/0"]', "has a program already"),
        ('command=["./missing"]', "is it built?"),
        ('command=["no-such-program"]', "nor on the PATH"),
        ('command=["small.toml"]', "is not executable"),
        ("command=fw.sh", "expected a list"),
        ('command=["sh fw.sh"]', "each word as an entry of its own"),
    ],
)
def test_a_wrong_table_is_refused(shell, change, words):
    attach(shell, ":")
    error = run(shell, "small.toml", "virtual", "--set", f"program.0.{change}", expect=2)["error"]
    assert words in error
    assert not (shell.folder / "virtual").exists()


def test_an_answer_that_comes_byte_by_byte_has_no_more_time(shell):
    drip = "read _; while printf ' '; do sleep 0.05; done"
    program = {"nodes": ["isle/0"], "command": ["sh", "-c", drip], "timeout_s": 1}
    scenario = gridsieve.load(shell.folder / "small.toml", overrides={"program": [program]})
    with pytest.raises(gridsieve.SimulatorError, match="no answer in 1 s"):
        gridsieve.run(scenario, engine="virtual")


def test_two_dots_in_a_path_leave_the_folder_that_a_link_names(shell):
    real = shell.folder / "v2"
    (real / "tests").mkdir(parents=True)
    (shell.folder / "tests").symlink_to(real / "tests")
    for name in ("law", "mine.py"):
        (real / name).touch()
    tables = {
        "island": [{"name": "isle", "controllers": 4}],
        "control": {"policy": "../mine.py:Mine"},
        "program": [{"nodes": ["isle/0"], "command": ["../law"]}],
    }
    scenario = gridsieve.build(tables, base=shell.folder / "tests")
    assert scenario.programs[0].command == [str(real / "law")]
    assert scenario.control.policy == f"{real}/mine.py:Mine"


def test_a_process_that_is_ending_is_not_left_behind(tmp_path, monkeypatch):
    def ending(link):
        raise FileNotFoundError(link)

    monkeypatch.chdir(tmp_path)
    assert [one.pid for one in working_in(tmp_path)] == [os.getpid()]
    with monkeypatch.context() as patch:
        patch.setattr(os, "readlink", ending)
        left = working_in(tmp_path)
    assert left == []


def test_check_refuses_a_program_that_is_not_built(shell):
    program = 'program=[{nodes=["isle/0"],command=["./program"]}]'
    assert "is it built?" in shell("check", "small.toml", "--set", program, expect=2).stderr


@pytest.mark.serial
@pytest.mark.parametrize("events", ["[]", '[{at=150,do="crash",nodes=["isle/0"]}]'])
def test_a_wrong_answer_counts_though_its_node_has_ended(shell, events):
    attach(shell, "while [ -e /proc/$PPID ]; do sleep 0.05; done; echo oops", "timeout_s = 60")
    more = "--slowdown", 1, "--rounds", 190, "--set", f"event={events}"
    assert "answered 'oops" in run(shell, "small.toml", "live", *more, expect=3)["error"]


@pytest.mark.parametrize("policy", ["average", "cooperative"])
def test_it_is_told_its_errors_under_any_policy(shell, policy):
    attach(shell, "echo $rest > told")
    run(shell, "small.toml", "virtual", "--policy", policy, "--rounds", 41)
    told = map(float, (shell.folder / "told").read_text().split())
    _, share, _, _, _, est_share, share_error, lift, lines, *rest = told
    shares = [est_share, *rest[int(lines) + 1 :][3::4]]
    assert (share_error, lift) == (pytest.approx(sum(shares) / len(shares) - share), 1)
    assert share_error


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("path", [None, "mine"])
def test_it_has_the_callers_python_path_and_no_other(shell, monkeypatch, engine, path):
    monkeypatch.delenv("PYTHONPATH", raising=False)
    if path:
        monkeypatch.setenv("PYTHONPATH", path)
    attach(shell, "echo ${PYTHONPATH-None} > seen")
    run(shell, "small.toml", engine, "--rounds", 60)
    assert (shell.folder / "seen").read_text() == f"{path}\n"


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("then", ["exit", "sleep 600"])
def test_a_program_may_write_its_files_when_the_run_ends(shell, engine, then):
    attach(shell, ":")
    with open(shell.folder / "fw.sh", "a") as script:
        script.write(f"sleep 0.05; echo bye; echo saved > log; {then}\n")
    shell("run", "small.toml", "--engine", engine, "--rounds", 30, "--out", "out", "--no-report")
    assert (shell.folder / "log").read_text() == "saved\n"
    eventually(lambda: working_in(shell.folder) == [])


@pytest.mark.parametrize("engine", ENGINES)
def test_a_program_that_closes_its_output_first_has_its_time_to_exit_too(shell, engine):
    attach(shell, ":")
    with open(shell.folder / "fw.sh", "a") as script:
        script.write("exec >&-; sleep 0.1; echo saved > log\n")
    run(shell, "small.toml", engine, "--rounds", 30)
    assert (shell.folder / "log").exists()


@pytest.mark.parametrize("engine", ENGINES)
def test_a_crash_does_not_look_like_the_runs_end_to_a_program(shell, engine):
    """The program holds up the leader of its group, which is to kill it, until its next life."""
    leader = "$(cut -d' ' -f5 /proc/$$/stat)"
    stop = f"echo {leader} > leader; kill -s STOP {leader}"
    attach(shell, f"case $round in 40) {stop};; 90) kill -s CONT $(cat leader);; esac")
    with open(shell.folder / "fw.sh", "a") as script:
        script.write("echo saved >> log\n")
    crash = 'event=[{at=50,until=60,do="crash",nodes=["isle/0"]}]'
    run(shell, "small.toml", engine, "--rounds", 100, "--set", crash)
    assert (shell.folder / "log").read_text() == "saved\n"


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("last", [49, 99])
def test_a_program_that_dies_after_the_last_answer_of_its_life_fails_the_run(shell, engine, last):
    """Another node's program holds the round open until it is dead."""
    die = "echo $round $setpoint; echo $$ > pid; kill -s USR1 $$"
    hold = "until [ -s pid ] && grep -q ') Z' /proc/$(cat pid)/stat; do sleep 0.01; done"
    other = '[[program]]\nnodes = ["isle/1"]\ncommand = ["fw.sh", "holds"]'
    attach(shell, f"case $round$1 in {last}) {die};; {last}holds) {hold};; esac", other)
    crash = 'event=[{at=50,until=70,do="crash",nodes=["isle/0"]}]'
    summary = run(shell, "small.toml", engine, "--rounds", 100, "--set", crash, expect=3)
    said = " ".join(summary["inconclusive"])
    assert f"isle/0: in round {last}, program" in said and "crashed: User defined" in said


@pytest.mark.parametrize("engine", ENGINES)
def test_how_a_program_takes_the_end_of_its_input_is_not_judged(shell, engine):
    attach(shell, ":")
    with open(shell.folder / "fw.sh", "a") as script:
        script.write("exit 1\n")
    assert not run(shell, "small.toml", engine, "--rounds", 30)["inconclusive"]


def test_a_script_that_fails_is_named_and_not_only_its_interpreter(shell):
    attach(shell, "exit 7")
    command = 'program.0.command=["sh", "fw.sh", "--quiet"]'
    (error,) = run(shell, "small.toml", "virtual", "--set", command, expect=3)["errors"]
    assert f"/sh {shell.folder / 'fw.sh'} " in error and "--quiet" not in error
