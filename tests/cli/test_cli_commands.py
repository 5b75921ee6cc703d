"""The commands, from outside: what they print, and the status that they end with."""

import json
import os
import pty
import shlex
import shutil
import subprocess

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import gridsieve
from gridsieve import api, cli
from gridsieve.cli import verdict as words
from gridsieve.cli.progress import RunBar
from gridsieve.judge import PROMISES
from gridsieve.records.observations import Marked

VIRTUAL = ("--engine", "virtual", "--no-report")

WITNESS = """
from pathlib import Path
from gridsieve.control.screened import Screened

Path(__file__).with_name("it-ran").touch()

class Mine(Screened):
    pass
"""

FAILING = """
from gridsieve.control.screened import Screened

class Mine(Screened):
    def judge(self, own, neighbor):
        raise {}
"""


@pytest.fixture(scope="module")
def first(module_shell):
    return module_shell("run", "small.toml", "--engine", "virtual", "--out", "first")


def test_run_tells_of_isolations_and_closes_with_the_promises(module_shell, first):
    assert "isle/2 isolated by isle/" in first.stderr
    table = dict(line.split()[:2] for line in first.stdout.splitlines() if line[:1].islower())
    summary = json.loads((module_shell.folder / "first/summary.json").read_text())
    assert {promise: table[promise] for promise in PROMISES} == summary["promises"]
    assert table["caught"] == "held"
    assert "\x1b" not in first.stdout + first.stderr
    assert (module_shell.folder / "first/report.html").exists()


def test_verify_agrees_and_changes_nothing(module_shell, first):
    before = module_shell.files()
    assert "matches the saved" in module_shell("verify", "first").stdout
    fresh = json.loads(module_shell("verify", "first", "--json").stdout)
    assert fresh == json.loads((module_shell.folder / "first/summary.json").read_text())
    assert module_shell.files() == before


def test_verify_does_not_believe_the_summary(module_shell, first, shell):
    folder = shutil.copytree(module_shell.folder / "first", shell.folder / "copy")
    shutil.rmtree(folder / "rounds.parquet")
    assert "differs from the saved" in shell("verify", "copy", expect=3).stdout


def test_a_broken_promise_names_a_node_a_round_and_a_command_that_works(shell):
    out = "-it's $(here)"
    done = shell("run", "small.toml", *VIRTUAL, "--policy", "average", f"--out={out}", expect=1)
    summary = json.loads((shell.folder / out / "summary.json").read_text())
    found = summary["findings"]["range"]["violations"][0]
    assert f"range broke at {found['node']} in round {found['round']}" in done.stdout
    step = next(line for line in done.stdout.splitlines() if "next:" in line)
    assert found["node"] in shell(*shlex.split(step)[2:]).stdout


def test_a_shorter_run_says_what_it_dropped(shell):
    done = shell("run", "small.toml", *VIRTUAL, "--rounds", 50, "--seed", 9, "--out", "o", "--json")
    assert "dropped 1 event" in done.stderr
    summary = json.loads(done.stdout)
    assert (summary["rounds"], summary["seed"]) == (50, 9)
    assert summary["promises"]["caught"] == "not_exercised"


def test_only_running_runs_a_plug_in(shell):
    (shell.folder / "mine.py").write_text(WITNESS)
    shell("run", "small.toml", *VIRTUAL, "--policy", "mine.py:Mine", "--out", "o")
    (shell.folder / "it-ran").unlink()
    for command in (
        "check o/scenario.toml",
        "expand o/scenario.toml --out full.toml",
        "verify o",
        "explain o isle/2",
        "report o",
        "export o",
    ):
        assert json.loads(shell(*command.split(), "--json").stdout)
        assert not (shell.folder / "it-ran").exists(), command


@pytest.mark.parametrize("raised", ["KeyError('oops')", "SystemExit(1)"])
def test_a_failing_plug_in_is_inconclusive(shell, raised):
    (shell.folder / "mine.py").write_text(FAILING.format(raised))
    done = shell("run", "small.toml", *VIRTUAL, "--policy", "mine.py:Mine", "--out", "o", expect=3)
    assert 'mine.py", line 6, in judge' in done.stderr


def test_a_bug_in_the_simulator_is_not_a_broken_promise(monkeypatch):
    monkeypatch.setattr("gridsieve.judge.judge", lambda *_, **__: 1 / 0)
    result = CliRunner().invoke(cli.gridsieve, ["verify", "anywhere"])
    assert result.exit_code == 3
    assert "ZeroDivisionError" in result.stderr


def test_a_failed_report_does_not_hide_the_verdict(shell, monkeypatch):
    monkeypatch.chdir(shell.folder)
    monkeypatch.setattr(api.Run, "report", lambda *_, **__: 1 / 0)
    result = CliRunner().invoke(cli.gridsieve, "run small.toml --engine virtual --out o")
    assert result.exit_code == 0
    assert "No promise broke" in result.stdout
    assert "no report was written" in result.stderr


def test_progress_lists_only_what_honest_nodes_decide(shell, capsys):
    bar = RunBar(gridsieve.load(shell.folder / "small.toml"), "virtual")
    bar.isolated(210, "isle/2", "isle/0", "framed")
    bar.isolated(211, "isle/1", "isle/2", "first")
    bar.isolated(211, "isle/3", "isle/2", "second")
    bar.isolated(212, "isle/3", "isle/4", "mistaken")
    assert capsys.readouterr().err.splitlines() == [
        "round 211: isle/2 isolated by isle/1 (first)",
        "round 212: isle/4 isolated by isle/3 (mistaken), but it is honest",
    ]


def test_progress_follows_a_reinstatement_in_the_file(capsys):
    lie = {"do": "hijack", "nodes": ["isle/2"], "attack": "random"}
    order = {"at": 300, "do": "reinstate", "nodes": ["isle/2"]}
    events = [lie | {"at": 500}, lie | {"at": 200, "until": 300}, order]
    bar = RunBar(gridsieve.build({"island": [{"name": "isle"}], "event": events}), "virtual")
    bar.isolated(201, "isle/1", "isle/2", "first")
    bar.isolated(400, "isle/2", "isle/4", "honest again")
    bar.isolated(501, "isle/1", "isle/2", "second")
    bar.isolated(502, "isle/3", "isle/2", "known")
    assert capsys.readouterr().err.splitlines() == [
        "round 201: isle/2 isolated by isle/1 (first)",
        "round 400: isle/4 isolated by isle/2 (honest again), but it is honest",
        "round 501: isle/2 isolated by isle/1 (second)",
    ]


def test_a_closed_pipe_leaves_the_status_alone(module_shell, first):
    reader, writer = os.pipe()
    os.close(reader)
    with module_shell.start("verify", "first", stdout=writer) as process:
        os.close(writer)
        assert process.stderr.read() == ""
    assert process.returncode == 0


def test_a_terminal_gets_color_but_no_control_from_a_name(shell):
    name = r'name="[red]x[/] \u001b]0;title\u0007"'
    reader, writer = pty.openpty()
    environment = {"TERM": "xterm", "COLUMNS": "200", "NO_COLOR": ""}
    options = {"stdout": writer, "stderr": writer, "env": os.environ | environment}
    with shell.start("run", "small.toml", *VIRTUAL, "--set", name, "--out", "o", **options):
        os.close(writer)
        shown = subprocess.run(["cat"], stdin=reader, capture_output=True, text=True).stdout
    os.close(reader)
    assert "\x1b[32mheld" in shown
    assert "round 420 of 420" in shown
    assert r"[red]x[/] \x1b]0;title\x07" in shown


def test_only_an_unslowed_live_run_is_called_real_time(module_shell, first):
    run = gridsieve.open_run(module_shell.folder / "first")

    def heading(**changes):
        return words.describe(replace(run.verdict, **changes), run.folder).renderables[1]

    assert "real time" in heading(engine="live", slowdown=1.0)
    assert "real time" not in heading(engine="virtual", slowdown=1.0)
    assert "real time" not in heading(engine="live", slowdown=1.05)
    assert "slowdown 1.05" in heading(engine="live", slowdown=1.05)


def test_init_and_expand_write_scenarios_that_load(shell):
    shell("init")
    shell("expand", "scenario.toml", "--seed", 4, "--out", "full.toml")
    drawn = gridsieve.load(shell.folder / "scenario.toml", seed=4)
    assert gridsieve.load(shell.folder / "full.toml") == drawn
    assert "rating_kw" in (shell.folder / "full.toml").read_text()


def test_the_bar_counts_an_isolation_that_an_honest_node_has_reloaded():
    lie = {"at": 5, "do": "hijack", "nodes": ["isle/1"], "attack": "random"}
    bar = RunBar(gridsieve.build({"island": [{"name": "isle"}], "event": [lie]}), "live")
    links = ("isle/0", "isle/1"), ("isle/2", "isle/1"), ("isle/1", "isle/3")
    bar.news([Marked(90, *link, "hijacked", "stored") for link in links])
    bar.advanced(91)
    assert bar.remark == ", 1 node isolated"
