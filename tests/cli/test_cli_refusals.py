"""Bad input: status 2, a message that names the cause, no traceback, and nothing touched."""

import json
import shlex
import subprocess
import sys

import pytest

from gridsieve.errors import InputError
from gridsieve.system import folders

REFUSED = {
    "run missing.toml --out a/b": "missing.toml",
    "run small.toml": "--out",
    "run small.toml --out a/b --engine steam": "steam",
    "run small.toml --out a/b --set network.los=0.1": "'loss'",
    "run small.toml --out a/b --set network.loss": "KEY=VALUE",
    "run small.toml --out a/b --rounds 0": "rounds",
    "run small.toml --out a/b --policy nothing": "nothing",
    "run small.toml --out a/b --policy empty.py:Absent": "Absent",
    "run small.toml --out a/b --policy mine.py:mine": "has no class mine; it defines Mine",
    "run small.toml --out a/b --policy mine.py:Mine": "Mine is not a subclass of Policy",
    "run small.toml --out a/b --policy threshold --set control.options.pull=x": "expected a number",
    "check small.toml --policy threshold --set control.options.pul=1": "did you mean pull",
    "check small.toml --set event.0.attack=drive": "event[0].options.setpoint: missing",
    "attack small.toml --out a/b --victim 2": "did you mean 'isle/2'",
    "compare runs/absent": "runs/absent: no such file",
    "run small.toml --out a/b --slowdown nan": "--slowdown",
    "run small.toml --out a/b --slowdown 1e308": "--slowdown",
    "run small.toml --out a/b --slowdown 1e-300": "--slowdown",
    "run small.toml --out a/b --wait 0": "--wait: 0.0 is not between",
    "fuzz --seeds 9223372036854775808 --out a/b": "--seeds",
    "run small.toml --out a/b --spread": "--spread needs --hosts",
    "run small.toml --out a/b --hosts 127.0.0.1,127.0.0.2 --host-index 2": "--host-index",
    "run heavy.toml --out a/b": "heavy.toml",
    "run small.toml --out used": "never overwritten",
    "run small.toml --out small.toml": "small.toml",
    "run small.toml --out a/b --junit used/notes.txt": "is no JUnit",
    "run small.toml --out a/b --watch-port 8000": "port of --watch",
    "check small.toml --set island.ilse.degree=3": "unknown name 'ilse'; did you mean 'isle'?",
    "run small.toml --out a/b --open-ended --engine virtual": "for live runs",
    "verify used": "used",
    "report absent": "absent",
    "explain used isle/2": "used",
    "export absent": "absent",
    "check heavy.toml": "heavy.toml",
    "init small.toml": "exists",
    "expand small.toml --out small.toml": "exists",
    "sweep small.toml --seeds 0 --out a/b": "--seeds",
    "sweep small.toml --seeds 2 --out used": "never overwritten",
    "sweep small.toml --seeds 2 --out a/b --vary network.loss=0,2": "network.loss",
    "sweep small.toml --seeds 2 --out a/b --vary control.policy=trim,empty.py:Absent": "Absent",
    "sweep small.toml --seeds 2 --out a/b --vary seed=1,2": "--seeds",
    "sweep small.toml --seeds 2 --out a/b --rounds 5 --vary rounds=1,2": "fixed value",
    "sweep small.toml --seeds 2000000 --out a/b": "limit",
    "fuzz --seeds 1 --out used": "used",
}

HEAVY = """
[[island]]
name = "isle"
buses = [{ name = "a", rating_kw = 10, load_kw = 500 }]
"""


@pytest.mark.parametrize(("command", "cause"), REFUSED.items(), ids=REFUSED)
def test_bad_input_is_refused_without_a_trace(shell, command, cause):
    (shell.folder / "heavy.toml").write_text(HEAVY)
    (shell.folder / "empty.py").touch()
    (shell.folder / "mine.py").write_text("from pathlib import Path\nclass Mine: ...")
    (shell.folder / "used").mkdir()
    (shell.folder / "used/notes.txt").write_text("mine")
    before = shell.files()
    done = shell(*shlex.split(command), expect=2)
    assert cause in done.stderr
    assert "Traceback" not in done.stderr
    assert done.stdout == ""
    assert shell.files() == before


@pytest.mark.parametrize("folder", ["absent", "small.toml"])
@pytest.mark.parametrize(
    "command", ["verify", "gate", "gather", "stop", "report", "export", "explain isle/2"]
)
def test_what_is_no_run_folder_is_bad_input(shell, command, folder):
    verb, *rest = command.split()
    before = shell.files()
    assert folder in shell(verb, folder, *rest, expect=2).stderr
    assert shell.files() == before


def test_check_runs_no_plug_in_to_learn_its_options(shell):
    (shell.folder / "trap.py").write_text("open('ran', 'w')")
    shell("check", "small.toml", "--policy", "trap.py:P", "--set", "event.0.attack=trap.py:A")
    assert not (shell.folder / "ran").exists()


def test_a_refusal_is_json_too(shell):
    answer = json.loads(shell("check", "missing.toml", "--json", expect=2).stdout)
    assert answer["exit_code"] == 2
    assert "missing.toml" in answer["error"]


def test_refusing_a_file_needs_none_of_the_heavy_libraries():
    probe = "import sys, gridsieve.cli, gridsieve.tools.sweep; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", probe], text=True).split()
    assert not {"scipy", "pyarrow", "matplotlib", "pandas", "distributed"} & set(loaded)


def test_a_claim_that_ends_in_a_refusal_removes_only_what_it_made(tmp_path):
    (tmp_path / "old").mkdir()
    with pytest.raises(InputError), folders.claim(tmp_path / "old/new/run/mark", "text"):
        raise InputError
    assert [path.name for path in tmp_path.rglob("*")] == ["old"]


def test_a_shared_folder_takes_only_the_same_mark(tmp_path):
    mark = tmp_path / "mark"
    (tmp_path / "host-1").mkdir()
    with folders.claim(mark, "one", shared=True), folders.claim(mark, "one", shared=True):
        pass
    with pytest.raises(InputError, match="not empty"), folders.claim(mark, "two", shared=True):
        pass
    assert mark.read_text() == "one"
