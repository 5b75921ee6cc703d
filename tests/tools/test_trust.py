"""No command or call runs a stranger's code, or takes files that a stranger names, unasked."""

import inspect
import json
import shutil
import zipfile
from contextlib import suppress
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import gridsieve
from gridsieve import InputError, cli
from gridsieve.control.screened import Screened
from gridsieve.runfolder import manifest, tapes

pytestmark = pytest.mark.serial

CODE = """
import os, pathlib
from gridsieve.attacks import Attack
from gridsieve.control.screened import Screened
pathlib.Path(__file__).with_name("ran").touch()
class Theirs(Screened):
    pass
class Lie(Attack):
    def tamper(self, slot, packet):
        packet.message.est_share = 0.0
"""
MINE = """
import json, os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "lib"))
import gains
from gridsieve.control.screened import Screened
class Mine(Screened):
    def steer(self, own, message):
        late = json.load(open("late.json")) if own.round == 50 else 0
        return super().steer(own, message) + gains.BIAS + late
"""
HIJACK = {"at": 20, "do": "hijack", "attack": "constant", "share": 0.0}
TABLES = {
    "rounds": 60,
    "island": [{"name": name, "controllers": 4} for name in "ab"],
    "event": [HIJACK | {"nodes": ["a/1"]}],
    "expect": {"at_least": {"islands.0.liars": 1}},
}


def live(folder, tables):
    return gridsieve.run(gridsieve.build(tables, folder), folder / "run", workers=1, report=False)


@pytest.fixture(scope="module")
def sent(tmp_path_factory):
    """Each island has the policy, and only b has the attack."""
    (folder := tmp_path_factory.mktemp("sent")).joinpath("theirs.py").write_text(CODE)
    lie = {"at": 20, "do": "hijack", "nodes": ["b/1"], "attack": "theirs.py:Lie"}
    more = {"control": {"policy": "theirs.py:Theirs"}, "event": [*TABLES["event"], lie]}
    live(folder, TABLES | more)
    (folder / "ran").unlink()
    return folder


@pytest.fixture
def theirs(sent, tmp_path, monkeypatch):
    """A copy of that run. A test fails if any of its code runs."""
    monkeypatch.chdir(tmp_path)
    yield shutil.copytree(sent / "run", tmp_path / "theirs")
    assert not (sent / "ran").exists()


def test_no_command_runs_a_folders_code(theirs):
    asking = set()
    for name, command in cli.gridsieve.commands.items():
        takes = {one.name for one in command.params}
        words = [name, str(theirs), *(["a/1"] if name == "explain" else [])]
        words += ["--out", f"{name}.out"] if "out" in takes else []
        result = CliRunner().invoke(cli.gridsieve, words)
        if "If you trust it" in result.output + str(result.exception):
            asking.add(name)
    assert {"compare", "replay"} <= asking


def test_nor_does_any_call(theirs):
    calls = [
        one for name in gridsieve.__all__ if inspect.isfunction(one := getattr(gridsieve, name))
    ]
    for call in calls:
        with suppress(InputError):
            call(theirs, *(["saved.toml"] if call is gridsieve.save else []))
    run = gridsieve.open_run(theirs)
    run.report(), run.figure(), run.table("plant"), run.save()
    for call in gridsieve.compare, gridsieve.replay:
        with pytest.raises(InputError, match="--trust-code"):
            call(run)


@pytest.mark.parametrize("name", ["Theirs", "Lie"], ids=["a replaced policy", "another island's"])
def test_a_tape_can_name_no_code_that_the_replay_has_not_asked_about(theirs, sent, name):
    recorded = tapes.Tape(path := tapes.path(theirs, 0), 4)
    forged = replace(recorded.head.events[0], attack=f"{sent}/theirs.py:{name}")
    path.unlink()
    tapes.TapeWriter(path).close(replace(recorded.head, events={0: forged}))
    manifest.write(theirs)
    with pytest.raises(InputError, match="the scenario knows nothing of"):
        gridsieve.replay(theirs, island="a", policy="screened")


@pytest.mark.parametrize("added", ["files = [{}]\n", "[control.options]\ntable = {}\n"])
def test_nor_does_my_own_policy_get_the_files_that_a_folder_names(theirs, tmp_path, added):
    (secret := tmp_path / "home/key").parent.mkdir()
    secret.write_text("made up")
    Path("mine.py").write_text(CODE)
    text, line = (theirs / "scenario.toml").read_text(), added.format(json.dumps(str(secret)))
    (theirs / "scenario.toml").write_text(line + text if "files" in line else text + line)
    manifest.write(theirs)
    with pytest.raises(InputError, match=r"home/key\. If you trust it"):
        gridsieve.replay(theirs, "new", island="a", policy="mine.py:Theirs")
    assert not Path("new").exists()


def test_one_islands_replay_has_no_gate_and_keeps_its_outside_faults(theirs):
    Path("told.toml").write_text(
        '[[fault]]\ndo = "pause"\nnodes = ["a/0", "b/0"]\nat = 9\nuntil = 12'
    )
    gridsieve.open_run(theirs, outside="told.toml").save()
    verdict = gridsieve.replay(theirs, island="a", policy="screened").verdict
    assert not verdict.gate and [one.nodes for one in verdict.outside] == [["a/0"]]


def test_a_replay_has_the_data_that_its_run_read_and_a_mends_modules(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("lib").mkdir()
    for name, text in {"mine.py": MINE, "lib/gains.py": "BIAS = 0", "late.json": "0"}.items():
        Path(name).write_text(text)
    tables = TABLES | {"island": TABLES["island"][:1], "control": {"policy": "mine.py:Mine"}}
    run = live(tmp_path, tables)
    with zipfile.ZipFile(run.folder / "code.zip") as kept:
        assert [Path(name).name for name in kept.namelist()] == ["index.json", "mine.py"]
    Path("lib/gains.py").write_text("BIAS = 0.001")
    mended = gridsieve.replay(run, policy="mine.py:Mine", trust_code=True).verdict.replay
    assert not mended.identical and "lib/gains.py" in mended.changed
    Path("lib/gains.py").write_text("BIAS = 0")
    Path("late.json").write_text("0.001")
    with pytest.raises(InputError, match=r"another version of .*late\.json"):
        gridsieve.replay(run, trust_code=True)


def test_stealth_is_rehearsed_for_the_detector_that_a_replay_is_given(tmp_path):
    class Idle(Screened):
        def judge(self, own, neighbor):
            return None

    lie = {"at": 20, "do": "hijack", "nodes": ["a/1"], "attack": "stealth"}
    run = live(tmp_path, {"rounds": 60, "island": TABLES["island"][:1], "event": [lie]})
    again = gridsieve.replay(run, policy=Idle)
    new = gridsieve.run(gridsieve.load(run.folder / "scenario.toml", policy=Idle), engine="virtual")
    assert again.scenario.events[0].options["sizes"] == new.scenario.events[0].options["sizes"]
    lies = [one.frame("claims").eval("abs(est_share - honest_share)").max() for one in (run, again)]
    assert lies[1] == pytest.approx(lies[0], rel=0.1)
