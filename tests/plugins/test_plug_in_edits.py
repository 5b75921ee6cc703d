"""One run tests one version of the user's code, whatever is saved or built meanwhile."""

import sys

import pytest

RUN = "run", "small.toml", "--out", "o", "--no-report", "--rounds", 320
CRASH = "--set", 'event=[{at=270,until=290,do="crash",nodes=["isle/1"]}]'
EARLY_CRASH = "--set", CRASH[1].replace("at=270,until=290", "at=30,until=50")
POLICY = """
import sys, threading; sys.path.insert(0, ".")
import gains
from gridsieve.control.screened import Screened
WEIGHTS = open("weights")
threading.Thread(target=threading.Event().wait, daemon=True).start()

class Mine(Screened):
    def prepare(self, own, message):
        if own.round > 5 and self.site.index == 0 and self.options:
            open(self.options.pop("edited"), "ab", 0).write(b"\\nassert False")
        super().prepare(own, message)
"""
PROGRAM = """#!/bin/sh
read _; echo ready
while read round _ now _; do
    [ $round = 5 ] && {{ {deed}; }}
    echo $round $now
done
"""


@pytest.mark.serial
@pytest.mark.parametrize(("edited", "status"), [("mine.py", 0), ("gains.py", 3), ("weights", 3)])
def test_a_restart_loads_the_first_version_or_ends_the_run(shell, edited, status):
    for name, text in {"mine.py": POLICY, "gains.py": "", "weights": ""}.items():
        (shell.folder / name).write_text(text)
    options = "--policy", "mine.py:Mine", "--set", f"control.options.edited={edited}"
    said = shell(*RUN, *CRASH, *options, expect=status).stderr
    assert (f"{edited} has changed since the run began" in said) == bool(status)


@pytest.mark.serial
@pytest.mark.parametrize("round", [5, 280])
def test_so_does_one_that_shares_its_load_and_the_weights_that_are_open(shell, round):
    policy = "".join(line for line in POLICY.splitlines(True) if "Thread" not in line)
    policy = policy.replace("own.round > 5", f"own.round > {round}")
    for name, text in {"mine.py": policy, "gains.py": "", "weights": ""}.items():
        (shell.folder / name).write_text(text)
    options = "--policy", "mine.py:Mine", "--set", "control.options.edited=weights"
    assert "weights has changed since" in shell(*RUN, *CRASH, *options, expect=3).stderr


TOO_LATE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks only at a start")


@pytest.mark.serial
@pytest.mark.parametrize("method", ["__init__", pytest.param("steer", marks=TOO_LATE)])
def test_and_one_that_imports_a_module_in_a_method(shell, method):
    policy = "".join(line for line in POLICY.splitlines(True) if "Thread" not in line)
    start = f"    def {method}(self, *a):\n        import gains; return super().{method}(*a)\n"
    files = {"mine.py": policy.replace("import gains\n", "") + start, "gains.py": "X = 1"}
    for name, text in (files | {"weights": ""}).items():
        (shell.folder / name).write_text(text.replace("assert False", "X = 2"))
    options = "--policy", "mine.py:Mine", "--set", "control.options.edited=gains.py"
    assert "gains.py has changed since" in shell(*RUN, *CRASH, *options, expect=3).stderr


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
@pytest.mark.parametrize(
    ("deed", "status"),
    [("(cat fw.sh; echo) > new; mv new fw.sh", 3), ("touch fw.sh; echo > log", 0)],
    ids=["rebuilt", "touched"],
)
def test_no_restart_runs_another_build_of_a_program(shell, engine, deed, status):
    (shell.folder / "fw.sh").write_text(PROGRAM.format(deed=deed))
    (shell.folder / "log").write_text("earlier")
    program = "--set", 'program=[{nodes=["isle/1"],command=["sh","fw.sh","log"]}]'
    with shell.start(*RUN[:-1], 80, *EARLY_CRASH, *program, "--engine", engine) as run:
        said = run.communicate()[1]
    assert (run.returncode == 3, "fw.sh has changed since" in said) == (bool(status),) * 2


@pytest.mark.serial
def test_a_restart_loads_the_first_version_of_an_attack(shell):
    (shell.folder / "lie.py").write_text(
        "from gridsieve.attacks import Attack\nclass Lie(Attack):\n"
        "    def tamper(self, slot, packet):\n"
        "        packet.message.est_share = 0.0\n"
        "        open(__file__, 'w').close()\n"
    )
    lie = '[{at=5,until=9,do="hijack",nodes=["isle/1"],attack="lie.py:Lie"},{'
    shell(*RUN, "--set", CRASH[1].replace("[{", lie))


@pytest.mark.serial
def test_a_module_that_each_load_generates_is_no_edit(shell):
    making = "open('gains.py', 'ab', 0).write(b'#')"
    for name, text in {"mine.py": making + POLICY, "gains.py": "", "weights": ""}.items():
        (shell.folder / name).write_text(text)
    shell(*RUN[:-1], 80, *EARLY_CRASH, "--policy", "mine.py:Mine")


def test_a_later_island_of_a_virtual_run_gets_the_first_version(shell):
    head = "from gridsieve.control.screened import Screened\nclass Mine(Screened):\n"
    edit = "  def steer(self, *a): open('b.py', 'w').close(); return super().steer(*a)"
    (shell.folder / "a.py").write_text(head + edit)
    (shell.folder / "b.py").write_text(head + "  pass")
    island = '[[island]]\nname = "{0}"\ncontrollers = 3\npolicy = "{0}.py:Mine"\n'
    (shell.folder / "small.toml").write_text(island.format("a") + island.format("b"))
    shell(*RUN[:-1], 80, "--engine", "virtual", "--workers", 1)
    assert not (shell.folder / "b.py").read_text()


def test_no_restart_runs_another_version_of_a_scripts_module(shell):
    (shell.folder / "gains.py").write_text("X = 1")
    (shell.folder / "fw.py").write_text(
        "import sys, gains\ninput(); print('ready', flush=True)\nfor line in sys.stdin:\n"
        "    round, _, now, *_ = line.split(); print(round, now, flush=True)\n"
        "    if round == '5': open('gains.py', 'ab', 0).write(b'0')\n"
    )
    program = "--set", f'program=[{{nodes=["isle/1"],command=["{sys.executable}","fw.py"]}}]'
    said = shell(*RUN[:-1], 80, *EARLY_CRASH, *program, "--engine", "virtual", expect=3).stderr
    assert "gains.py has changed since" in said


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
def test_but_a_script_may_generate_its_module_at_each_start(shell, engine):
    (shell.folder / "gains.py").write_text("X = 1")
    (shell.folder / "fw.py").write_text(
        "open('gains.py', 'ab', 0).write(b'#')\n"
        "import sys, gains\ninput(); print('ready', flush=True)\nfor line in sys.stdin:\n"
        "    round, _, now, *_ = line.split(); print(round, now, flush=True)\n"
    )
    program = "--set", f'program=[{{nodes=["isle/1"],command=["{sys.executable}","fw.py"]}}]'
    shell(*RUN[:-1], 80, *EARLY_CRASH, *program, "--engine", engine)


SCRIPT = """
open("fw/made.py", "ab", 0).write(b"#")
import sys; sys.path += [".", "fw"]
import gains, made
input(); print("ready", flush=True)
for line in sys.stdin:
    round, _, now, *_ = line.split(); print(round, now, flush=True)
    if round == "5": open(gains.__file__, "ab", 0).write(b"0")
"""
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that module is not watched")


def said_by(shell, *words):
    with shell.start(*RUN[:-1], 80, "--engine", "virtual", *words) as run:
        said = run.communicate()[1]
    if run.returncode == 2:
        pytest.fail(said)
    return said


@pytest.mark.parametrize(
    ("words", "module"),
    [
        ('"fw/main.py"', "fw/gains.py"),
        pytest.param('"fw/main.py"', "gains.py", marks=UNSEEN),
        pytest.param('"-m", "fw.main"', "gains.py", marks=UNSEEN),
    ],
    ids=["beside", "elsewhere", "by name"],
)
def test_a_module_that_it_generates_hides_no_edit_of_another(shell, words, module):
    (shell.folder / "fw").mkdir()
    (shell.folder / module).write_text("X = 1")
    (shell.folder / "fw" / "made.py").touch()
    (shell.folder / "fw" / "main.py").write_text(SCRIPT)
    program = f'program=[{{nodes=["isle/1"],command=["{sys.executable}",{words}]}}]'
    assert "gains.py has changed since" in said_by(shell, *EARLY_CRASH, "--set", program)


@UNSEEN
def test_nor_does_a_later_virtual_island_import_an_edited_module(shell):
    head = "from gridsieve.control.screened import Screened\nclass Mine(Screened):\n"
    edit = "  def steer(self, *a): open('gains.py', 'ab', 0).write(b'0'); return super().steer(*a)"
    (shell.folder / "a.py").write_text(head + edit)
    (shell.folder / "b.py").write_text(head + "  import sys; sys.path.append('.'); import gains")
    (shell.folder / "gains.py").write_text("X = 1")
    island = '[[island]]\nname = "{0}"\ncontrollers = 3\npolicy = "{0}.py:Mine"\n'
    (shell.folder / "small.toml").write_text(island.format("a") + island.format("b"))
    assert "gains.py has changed since" in said_by(shell, "--workers", 1)
