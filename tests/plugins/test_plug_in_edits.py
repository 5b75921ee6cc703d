"""One run or sweep tests one copy of the user's files, whatever is saved or built meanwhile."""

import json
import os
import shutil
import signal
import sqlite3
import sys
import time
import zipfile
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from plug_in_scripts import ENGINES

import gridsieve
from gridsieve import plugins
from gridsieve.plugins import copy
from gridsieve.runner import recording, trust

RUN = "run", "small.toml", "--out", "o", "--no-report", "--rounds", 80
SWEEP = "sweep", "small.toml", "--out", "o", "--no-figures", "--rounds", 40, "--workers", 1
CRASH = "--set", 'event=[{at=30,until=50,do="crash",nodes=["isle/1"]}]'
MINE = "--policy", "mine.py:Mine"
# Somebody else's process makes the edit, once a controller has got to round 5.
POLICY = """
import ctypes, importlib, os, sys, threading
from pathlib import Path
from gridsieve.control.screened import Screened
sys.path.insert(0, os.path.dirname(__file__))
TEXT = "one"
{top}

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        {start}
        open("seen", "ab", 0).write(f"{{{value}}} ".encode())

    def steer(self, own, message):
        if self.site.index == 0 and own.round >= 5 and not os.path.exists("edited"):
            os.system("sed -i --follow-symlinks s/one/two/ mine.py gains.py data; touch edited")
        return super().steer(own, message)
"""
THREAD = "threading.Thread(target=threading.Event().wait, daemon=True).start()"
EVERY_WAY = {
    "top": "from gains import X; HELD = open('data')",
    "start": "import lab.late; BY_NAME = importlib.import_module('gains')",
    "value": "(TEXT, X, BY_NAME.X, lab.late.read(), os.pread(HELD.fileno(), 9, 0).decode())",
}
NATIVE = "os.read(ctypes.CDLL(None).open(b'data', 0), 9).decode()"


def write(shell, top="", start="pass", value="TEXT"):
    (shell.folder / "lab").mkdir()
    late = "from pathlib import Path\ndef read(): return (Path(__file__).parents[1] / 'data')"
    files = {"gains.py": "X = 'one'", "data": "one", "lab/late.py": late + ".read_text()"}
    files["mine.py"] = POLICY.format(top=top, start=start, value=value)
    for name, text in files.items():
        (shell.folder / name).write_text(text)


def assert_only_the_first_was_seen(shell, starts):
    seen = (shell.folder / "seen").read_text()
    assert "two" in (shell.folder / "data").read_text()
    assert "two" not in seen and seen.count("one") >= starts


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("more", ["", THREAD], ids=["one load", "a load for each"])
def test_a_restart_gets_the_first_version_of_all_code_and_data(shell, engine, more):
    write(shell, **EVERY_WAY | {"top": f"{EVERY_WAY['top']}; {more}"})
    shell(*RUN, *CRASH, *MINE, "--engine", engine)
    assert_only_the_first_was_seen(shell, 7 * 5)


def test_so_does_a_later_island(shell):
    write(shell, **EVERY_WAY)
    (shell.folder / "small.toml").write_text('[[island]]\nname = "a"\ncount = 2\ncontrollers = 3')
    shell(*RUN, *MINE, "--engine", "virtual", "--workers", 1)
    assert_only_the_first_was_seen(shell, 6 * 5)


def test_also_if_an_earlier_islands_plug_in_has_overwritten_its_file(shell):
    head = "from gridsieve.control.screened import Screened\nclass Mine(Screened):\n"
    edit = "  def steer(self, *a): open('b.py', 'w').close(); return super().steer(*a)"
    (shell.folder / "a.py").write_text(head + edit)
    (shell.folder / "b.py").write_text(head + "  pass")
    island = '[[island]]\nname = "{0}"\ncontrollers = 3\npolicy = "{0}.py:Mine"\n'
    (shell.folder / "small.toml").write_text(island.format("a") + island.format("b"))
    shell(*RUN, "--engine", "virtual", "--workers", 1)
    assert not (shell.folder / "b.py").read_text()


def test_and_each_run_of_a_sweep_which_is_then_not_resumed_with_the_edit(shell):
    write(shell, **EVERY_WAY)
    shell(*SWEEP, *MINE, "--seeds", 3)
    assert_only_the_first_was_seen(shell, 18 * 5)
    assert "another sweep" in shell(*SWEEP, *MINE, "--seeds", 4, expect=2).stderr


@pytest.mark.parametrize(
    ("start", "given"),
    [
        ("import gains; late = gains.X", "seed=1"),
        ("late = open(options['table']).read()", "control.options.table=data"),
        ("late = open('da' + 'ta').read()", 'files=["data"]'),
    ],
    ids=["import", "option", "files"],
)
def test_what_is_named_is_fixed_before_it_is_first_read(shell, start, given):
    write(shell, start=f"late = ''\n        if os.path.exists('edited'): {start}", value="late")
    shell(*RUN, *CRASH, *MINE, "--set", given, "--engine", "virtual")
    assert_only_the_first_was_seen(shell, 1)


def test_no_cached_bytecode_stands_in_for_the_copy_or_outlasts_it(shell, monkeypatch):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    start = "os.system(f'{sys.executable} -m compileall -fq gains.py'); import gains"
    write(shell, start=f"{start}; del sys.modules['gains']", value="gains.X")
    shell(*RUN, *CRASH, *MINE, "--engine", "virtual")
    assert_only_the_first_was_seen(shell, 7)


@pytest.mark.parametrize("engine", ENGINES)
def test_an_edit_of_data_that_native_code_reads_leaves_no_verdict(shell, engine):
    write(shell, value=NATIVE)
    given = "--set", "control.options.table=data", "--engine", engine
    assert "data has changed since" in shell(*RUN, *CRASH, *MINE, *given, expect=3).stderr


READS_BY_ITSELF = (
    "cat <data >>seen; read _; echo ready; while read round _ now _; do "
    "[ $round = 5 ] && sed -i s,one,two, data; echo $round $now; done"
)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing names it")
@pytest.mark.parametrize("is_program", [False, True], ids=["native code", "a program"])
def test_also_if_nothing_names_that_data(shell, is_program):
    """Without a sandbox, the run cannot tell it from a file that nobody has read."""
    write(shell, value=NATIVE)
    (shell.folder / "fw.sh").write_text(READS_BY_ITSELF)
    given = ("--set", "program=[{nodes=['isle/1'],command=['sh','fw.sh']}]") if is_program else MINE
    with shell.start(*RUN, *CRASH, *given, "--engine", "virtual") as run:
        said = run.communicate()[1]
    seen = (shell.folder / "seen").read_text()
    assert "one" in seen, said
    if "two" in seen and "data has changed since" not in said:
        pytest.fail("the run has mixed two versions")


def test_or_if_a_program_has_it_within_a_word(shell):
    write(shell)
    given = f"program=[{{nodes=['isle/1'],command=['sh','-c',{json.dumps(READS_BY_ITSELF)}]}}]"
    said = shell(*RUN, *CRASH, "--set", given, "--engine", "virtual", expect=3).stderr
    assert "data has changed since" in said and held_by(shell) == {"data"}


@pytest.mark.parametrize(
    ("top", "value"),
    [
        ("open('data').close()", NATIVE),
        ("", "os.read(os.open('data', 0), 9).decode()"),
        ("", "os.system('cp data data~; mv data~ data') or open('data').read()"),
    ],
    ids=["native code after Python", "a descriptor", "a process's answer"],
)
def test_or_if_it_is_read_past_the_copy(shell, top, value):
    write(shell, top, value=value)
    given = "--set", "control.options.table=data", "--engine", "virtual"
    assert "data has changed since" in shell(*RUN, *CRASH, *MINE, *given, expect=3).stderr


def test_a_file_that_keeps_changing_between_reads_is_somebodys_answer(shell):
    """As when a solver that runs all along writes it."""
    steer = """
    def prepare(self, own, message):
        super().prepare(own, message)
        libc = ctypes.CDLL(None)
        libc.write(answer := libc.creat(b"data", 0o644), b"0" * own.round, own.round)
        libc.close(answer), open("data").close()
"""
    write(shell)
    given = "--set", "control.options.answer=data"
    with open(shell.folder / "mine.py", "a") as file:
        file.write(steer)
    said = shell(*RUN, *MINE, *given, "--engine", "virtual", expect=3).stderr
    assert "data has changed since" in said


def test_and_so_is_one_that_the_same_instance_has_had_a_process_write(shell):
    write(shell, start="os.system('echo 1 > data') if site.name == 'isle/0' else 0")
    mine = shell.folder / "mine.py"
    mine.write_text(mine.read_text().replace('os.system("sed', 'open("data").close() # '))
    given = "--set", "control.options.answer=data", "--engine", "virtual"
    assert "another process's answer" in shell(*RUN, *MINE, *given, expect=3).stderr


def test_but_anybody_may_look_at_edited_data_that_only_python_reads(shell):
    wait = "open('waits', 'w'); [time.sleep(0.02) for _ in iter(Path('edited').exists, True)] #"
    write(shell, "import numpy, time", value="open('data').read()")
    mine = shell.folder / "mine.py"
    mine.write_text(mine.read_text().replace('os.system("sed', wait))
    with shell.start(*RUN, *CRASH, *MINE, "--engine", "virtual") as run:
        while run.poll() is None and not (shell.folder / "waits").exists():
            time.sleep(0.05)
        (shell.folder / "data").write_text("two")
        time.sleep(0.05)  # a tick of the clock that dates files
        (shell.folder / "data").read_text(), (shell.folder / "edited").touch()
        said = run.communicate()[1]
    assert run.returncode == 0, said
    assert_only_the_first_was_seen(shell, 7)


def shell_program(script, *words):
    command = json.dumps(["sh", "-c", script, *words])
    return "--set", f"program=[{{nodes=['isle/1'],command={command}}}]"


def test_an_edit_that_a_program_has_read_counts_though_it_is_undone(shell):
    write(shell)
    steps = "5) echo 2 >$0; sleep .05;; 6) cat $0 >&2;; 7) printf one >$0;;"
    script = (
        f"read _; echo ready; while read n _ now _; do case $n in {steps} esac; echo $n $now; done"
    )
    given = *shell_program(script, "data"), "--set", 'files=["data"]', "--engine", "virtual"
    assert "data has changed since" in shell(*RUN, *given, expect=3).stderr


def test_also_if_the_program_opens_a_listed_file_by_a_name_of_its_own(shell):
    write(shell)
    steps = "5) echo 2 >${0}ta; sleep .05;; 6) cat ${0}ta >&2;; 7) printf one >${0}ta;;"
    script = f"read _; echo ready; while read n _ x _; do case $n in {steps} esac; echo $n $x; done"
    given = *shell_program(script, "da"), "--set", 'files=["data"]', "--engine", "virtual"
    assert "data has changed since" in shell(*RUN, *given, expect=3).stderr


def test_the_modules_of_a_script_within_a_word_are_watched_too(shell):
    program(shell, [])
    (shell.folder / "fw/main.py").write_text(SCRIPT.format(python="").replace("fw/main.py ", ""))
    given = shell_program(f"exec {sys.executable} fw/main.py log log")
    said = shell(*RUN, *CRASH, *given, "--engine", "virtual", expect=3).stderr
    assert "gains.py has changed since" in said and "fw/gains.py" in held_by(shell)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an edit that was read")
def test_anybody_may_read_an_argument_that_a_program_rewrites(shell):
    write(shell)
    steps = "5) echo done >$0; sleep .05;; 6) cat $0 >&2;;"
    script = f"read _; echo ready; while read n _ x _; do case $n in {steps} esac; echo $n $x; done"
    shell(*RUN, *shell_program(script, "data"), "--engine", "virtual")


def test_so_does_one_that_only_adds_to_it(shell):
    write(shell)
    steps = "5) echo 2 >>$0; sleep .05;; 6) cat $0 >&2;;"
    script = f"read _; echo ready; while read n _ x _; do case $n in {steps} esac; echo $n $x; done"
    given = *shell_program(script, "data"), "--engine", "virtual"
    assert "data has changed since" in shell(*RUN, *given, expect=3).stderr


def test_a_module_that_is_saved_during_one_start_is_no_generated_one(shell):
    given = program(shell, ["./fw/main.py"])
    script = shell.folder / "fw/main.py"
    edit = "os.path.exists('edited') or os.system('echo >> fw/gains.py; touch edited')\ninput();"
    script.write_text(script.read_text().replace("input();", edit))
    said = shell(*RUN, *CRASH, *given, "--engine", "virtual", expect=3).stderr
    assert "gains.py has changed since" in said


POOL = "import multiprocessing as mp; pool = mp.get_context('spawn').Pool(1)"


@pytest.mark.parametrize(
    ("top", "read"),
    [
        ("import wrapper", "wrapper.read(wrapper.open(b'data', 0), bytes(9), 9)"),
        ("", f"{POOL}; pool.apply(Path.read_text, [Path('data')]); pool.close(); pool.join()"),
    ],
    ids=["bound by a module", "a spawned pool"],
)
def test_other_native_readers_of_an_edit_end_the_run_too(shell, top, read):
    (shell.folder / "wrapper.py").write_text(
        "import ctypes\nlibc = ctypes.CDLL(None)\nopen, read = libc.open, libc.read"
    )
    write(shell, top, value="open('data').read()")
    mine = shell.folder / "mine.py"
    wait = "open('waiting', 'w').close()\n            while not os.path.exists('edited'): pass"
    before, _, edit = mine.read_text().partition('os.system("sed')
    after = edit.partition("\n")[2]
    mine.write_text(f"{before}{wait}\n            {read}\n{after}")
    with shell.start(*RUN, *MINE, "--engine", "virtual") as process:
        while not (shell.folder / "waiting").exists():
            assert process.poll() is None, process.communicate()
            time.sleep(0.01)
        (shell.folder / "data").write_text("two")
        time.sleep(0.05)  # the clock that dates files is coarse
        (shell.folder / "edited").touch()
        said = process.communicate(timeout=120)[1]
    assert process.returncode == 3 and "data has changed since" in said


def test_libraries_that_have_kept_pythons_open_read_the_copy_too(shell):
    value = "(numpy.loadtxt('data', str).item(), linecache.updatecache('data')[0].strip())"
    write(shell, "import linecache, numpy", value=value)
    shell(*RUN, *CRASH, *MINE, "--engine", "virtual")
    assert_only_the_first_was_seen(shell, 7 * 2)


def test_and_ends_a_sweep_without_that_run(shell):
    write(shell, value=NATIVE)
    said = shell(*SWEEP, *MINE, "--set", 'files=["data"]', "--seeds", 3, expect=3).stderr
    assert "data has changed since" in said and not (shell.folder / "o/finished.jsonl").exists()


def test_so_does_an_edit_of_a_file_that_is_too_large_to_copy(shell):
    write(shell, start="try: open('large').close()\n        except Exception: pass")
    with (shell.folder / "large").open("wb") as large:
        large.truncate(copy.MOST_BYTES + 1)
    mine = shell.folder / "mine.py"
    mine.write_text(mine.read_text().replace("touch edited", "touch edited; echo >> large"))
    said = shell(*RUN, *CRASH, *MINE, "--engine", "virtual", expect=3).stderr
    assert "large has changed since" in said


@pytest.mark.parametrize("saving", ["open('data', 'w')", "open(name := 'new', 'w')"])
def test_a_restart_reads_what_the_plug_in_has_itself_saved(shell, saving):
    save = f"name = 'data'; {saving}.write(text + '+'); os.replace(name, 'data')"
    write(shell, start=f"text = open('data').read(); {save}", value="text.count('+')")
    shell(*RUN, *CRASH, *MINE, "--set", "control.options.state=data", "--engine", "virtual")
    assert (shell.folder / "seen").read_text().split() == list("0123456")


def test_a_module_that_each_load_generates_is_no_edit(shell):
    write(shell, "open('gains.py', 'w').write('X = \"made\"'); from gains import X", value="X")
    shell(*RUN, *MINE, "--engine", "virtual")
    assert set((shell.folder / "seen").read_text().split()) == {"made"}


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


SCRIPT = """#!{python}
import os, sys
sys.path.append(".")
import gains
HERE = os.path.dirname(__file__)
print("one", gains.X, open(sys.argv[1]).read(), file=open("seen", "a"), flush=True)
for log in sys.argv[2], f"{{HERE}}/beside":
    print("line", file=open(log, "a"), flush=True)
input(); print("ready", flush=True)
for line in sys.stdin:
    round, _, now, *_ = line.split()
    if int(round) >= 5 and not os.path.exists("edited"):
        os.system("sed -i s/one/two/ fw/main.py fw/gains.py gains.py data 2>&-; touch edited")
    print(round, now, flush=True)
"""


def program(shell, words, module="fw/gains.py"):
    (shell.folder / "fw").mkdir()
    files = {module: "X = 'one'", "data": "one", "log": "earlier\n"}
    for name, text in (files | {"fw/main.py": SCRIPT.format(python=sys.executable)}).items():
        (shell.folder / name).write_text(text)
    (shell.folder / "fw/main.py").chmod(0o755)
    (shell.folder / "link").symlink_to("fw/main.py")
    command = json.dumps([*words, "data", "log"])
    return "--set", f'program=[{{nodes=["isle/1"],command={command},timeout_s=60}}]'


@pytest.mark.parametrize(
    ("words", "engine"),
    [
        (["./fw/main.py"], "virtual"),
        (["./link"], "virtual"),
        ([sys.executable, "fw/main.py"], "virtual"),
        pytest.param(["./fw/main.py"], "live", marks=pytest.mark.serial),
    ],
)
def test_a_programs_restart_runs_the_first_build_and_its_logs_lose_nothing(shell, words, engine):
    shell(*RUN, *CRASH, *program(shell, words), "--set", 'files=["data"]', "--engine", engine)
    assert_only_the_first_was_seen(shell, 2 * 3)
    assert (shell.folder / "log").read_text().split() == ["earlier", "line", "line"]
    beside = "beside" if words == ["./link"] else "fw/beside"
    assert (shell.folder / beside).read_text().split() == ["line", "line"]


def test_an_edited_argument_that_is_not_listed_may_be_its_own_and_leaves_no_verdict(shell):
    given = program(shell, ["./fw/main.py"])
    said = shell(*RUN, *CRASH, *given, "--engine", "virtual", expect=3).stderr
    assert "data has changed since" in said


SAVES = """
import os, sys
os.chdir(os.path.dirname(__file__)); os.umask(0o077)
log = open(sys.argv[2], "w")
input(); print("ready", flush=True)
for line in sys.stdin:
    round, _, now, *_ = line.split()
    for name in "result", sys.argv[1]:
        with open("draft", "w") as draft: draft.write(round)
        os.replace("draft", name)
    print(round, file=log)
    print(round, now, flush=True)
os.makedirs("made", exist_ok=True); os.remove("lock")
"""


def test_what_a_program_writes_lands_as_it_would_without_gridsieve(shell):
    (shell.folder / "fw.py").write_text(SAVES)
    for name in "result", "state", "log", "lock":
        (shell.folder / name).write_text("of an earlier run")
    command = json.dumps([sys.executable, "fw.py", "state", "log"])
    given = "--set", f'program=[{{nodes=["isle/1"],command={command}}}]'
    shell(*RUN, *CRASH, *given, "--engine", "virtual")
    for path in shell.folder / "result", shell.folder / "state":
        assert (path.read_text(), path.stat().st_mode & 0o777) == ("79", 0o600)
    assert (shell.folder / "log").read_text().split() == [*map(str, range(50, 80))]
    assert (shell.folder / "made").is_dir() and not (shell.folder / "lock").exists()


def test_a_log_that_it_opens_in_each_round_bars_no_resume_of_a_sweep(shell):
    (shell.folder / "log").write_text("earlier\n")
    script = "read _; echo ready; while read n _ now _; do echo $n >>$0; echo $n $now; done"
    given = f"program=[{{nodes=['isle/1'],command=['sh','-c',{json.dumps(script)},'log']}}]"
    for seeds in 1, 2:
        shell(*SWEEP, "--set", given, "--seeds", seeds)
    assert len((shell.folder / "log").read_text().split()) == 1 + 2 * 40


def test_what_an_edited_program_writes_beside_its_copy_is_kept_and_named(shell, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(shell.folder))
    given = *program(shell, ["./fw/main.py"]), "--set", 'files=["data"]'
    script = shell.folder / "fw/main.py"
    script.write_text(script.read_text().replace("/beside", "/{os.getpid()}.txt"))
    said = shell(*RUN, *CRASH, *given, "--engine", "virtual").stderr
    assert Path(said.partition("has written ")[2].split()[0]).read_text() == "line\n"


@pytest.mark.parametrize("engine", ENGINES)
def test_a_programs_logs_lose_nothing_when_the_command_is_killed(
    shell, engine, monkeypatch, tmp_path_factory
):
    monkeypatch.setenv("TMPDIR", str(temporary := tmp_path_factory.mktemp("temporary")))
    given = *program(shell, ["./fw/main.py"]), "--rounds", 100_000, "--engine", engine
    with shell.start(*RUN, *given, start_new_session=True) as run:
        while run.poll() is None and not (shell.folder / "edited").exists():
            time.sleep(0.05)
        os.killpg(run.pid, signal.SIGKILL)
    deadline = time.monotonic() + 60
    while any(temporary.glob("gridsieve-copy-*")) and time.monotonic() < deadline:
        time.sleep(0.05)
    assert (shell.folder / "log").read_text().split() == ["earlier", "line"]
    assert (shell.folder / "fw/beside").read_text().split() == ["line"]
    assert not any(temporary.glob("gridsieve-copy-*"))


def test_nor_when_the_power_fails_and_takes_the_temporary_folder(
    shell, monkeypatch, tmp_path_factory
):
    monkeypatch.setenv("TMPDIR", str(temporary := tmp_path_factory.mktemp("temporary")))
    given = *program(shell, ["./fw/main.py"]), "--rounds", 10_000_000, "--engine", "virtual"
    log, beside, deadline = shell.folder / "log", shell.folder / "fw/beside", time.monotonic() + 60
    with shell.start(*RUN, *given) as run:
        while not (beside.exists() and beside.read_text() and "line" in log.read_text()):
            if time.monotonic() > deadline:
                break
            time.sleep(0.05)
        for one in [*psutil.Process(run.pid).children(recursive=True), run]:
            one.kill()
    shutil.rmtree(temporary)
    assert (log.read_text().split(), beside.read_text().split()) == (["earlier", "line"], ["line"])


@pytest.mark.parametrize(
    "words", [[sys.executable, "fw/main.py"], [sys.executable, "-m", "fw.main"]]
)
def test_an_edit_of_a_module_that_it_takes_from_the_working_folder_leaves_no_verdict(shell, words):
    given = *program(shell, words, "gains.py"), "--set", 'files=["data"]'
    said = shell(*RUN, *CRASH, *given, "--engine", "virtual", expect=3).stderr
    assert ".py has changed since" in said


@pytest.mark.parametrize("engine", ENGINES)
def test_but_a_script_may_generate_its_module_at_each_start(shell, engine):
    (shell.folder / "gains.py").write_text("X = 1")
    (shell.folder / "fw.py").write_text(
        "open('gains.py', 'ab', 0).write(b'#')\n"
        "import sys, gains\ninput(); print('ready', flush=True)\nfor line in sys.stdin:\n"
        "    round, _, now, *_ = line.split(); print(round, now, flush=True)\n"
    )
    given = "--set", f'program=[{{nodes=["isle/1"],command=["{sys.executable}","fw.py"]}}]'
    shell(*RUN, *CRASH, *given, "--engine", engine)


def run_two_programs(shell, making, second):
    (shell.folder / "gains.py").write_text("X = 1")
    (shell.folder / "plain.py").write_text(
        "import sys\ninput(); print('ready', flush=True)\nfor line in sys.stdin:\n"
        "    round, _, now, *_ = line.split(); print(round, now, flush=True)\n"
    )
    (shell.folder / "fw.py").write_text(f"{making}\nimport gains, plain\n")
    entry = '{{nodes=["isle/{}"],command=["{}","{}"],timeout_s=60}}'
    both = entry.format(0, sys.executable, "fw.py"), entry.format(1, sys.executable, second)
    shell(*RUN, *CRASH, "--set", f"program=[{','.join(both)}]", "--engine", "virtual")


def test_a_program_need_not_generate_another_programs_module(shell):
    run_two_programs(shell, "open('gains.py', 'ab', 0).write(b'#')", "plain.py")
    assert (shell.folder / "gains.py").read_text() == "X = 1#"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a save in mid-start")
def test_a_script_may_generate_its_module_only_if_that_is_stale(shell):
    making = "'#' in open('gains.py').read() or open('gains.py', 'ab', 0).write(b'#')"
    run_two_programs(shell, making, "fw.py")
    assert (shell.folder / "gains.py").read_text() == "X = 1#"


def held_by(shell, folder="o"):
    with zipfile.ZipFile(shell.folder / folder / "code.zip") as archive:
        paths = (name.removeprefix("files") for name in archive.namelist()[1:])
        return {os.path.relpath(path, shell.folder) for path in paths}


@pytest.mark.parametrize("engine", ENGINES)
def test_a_run_folder_holds_what_was_named_and_no_secret(shell, engine):
    write(
        shell,
        "import gains; open('token').read(); open('.env').read(); open('key.py').read()",
        "import lab.late",
    )
    hidden = ".env", "model/.git/config"
    for name in "token", "key.py", "id_rsa", "unused.py", "model/a", "notes/b", *hidden:
        (shell.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (shell.folder / name).write_text("secret")
    with (shell.folder / "large").open("wb") as large:
        large.truncate(copy.MOST_BYTES + 1)
    options = 'control.options={a="gains.py",b=".env",c="notes",d="large",e=".",f="small.toml"}'
    shell(*RUN, *MINE, "--set", options, "--set", 'files=["model"]', "--engine", engine)
    assert held_by(shell) == {"mine.py", "gains.py", "lab/late.py", "model/a", "small.toml"}
    shell("export", "o", "--out", "set")
    assert not list((shell.folder / "set").rglob("*.zip"))
    with (shell.folder / "o/code.zip").open("ab") as archive:
        archive.write(b".")
    assert "code.zip is damaged" in shell("verify", "o", expect=3).stdout


def test_the_stored_copy_runs_once_the_originals_are_gone(shell, tmp_path_factory, monkeypatch):
    record = "self.note = lambda own: own.record(repr(" + EVERY_WAY["value"] + "), 1)"
    write(shell, EVERY_WAY["top"], f"{EVERY_WAY['start']}; {record}")
    mine = shell.folder / "mine.py"
    mine.write_text(mine.read_text().replace("        if self.site", "        self.note(own)\n#"))
    mine.write_text("".join(one for one in mine.read_text().splitlines(True) if "sed -" not in one))
    shell(*RUN, *MINE, "--set", 'files=["data"]', "--engine", "virtual")
    monkeypatch.chdir(tmp_path_factory.mktemp("reader"))
    first = gridsieve.open_run(shutil.move(shell.folder / "o", "o"))
    shutil.rmtree(shell.folder)
    with trust.stored(first.folder, trust_code=True):
        recording.record(first.scenario, Path("again"), engine="virtual")
    again = gridsieve.open_run("again")
    assert again.table("scores").num_rows and again.table("scores") == first.table("scores")
    assert not shell.folder.exists()


def digests_of(options):
    tables = {"island": [{"controllers": 3}], "control": {"options": options}}
    scenario = gridsieve.build(tables, policy="mine.py:Mine")
    with plugins.fixed(scenario):
        return plugins.digests(scenario)[1]


def test_an_option_may_name_a_file_in_the_home_folder(shell, monkeypatch):
    write(shell)
    monkeypatch.chdir(shell.folder)
    monkeypatch.setenv("HOME", str(shell.folder))
    assert digests_of({"a": "~/data"})["~/data"] == digests_of({"a": "data"})["data"]


def test_an_edit_that_is_still_in_sqlites_log_counts(shell, monkeypatch):
    write(shell)
    monkeypatch.chdir(shell.folder)
    with closing(sqlite3.connect("g.db", isolation_level=None)) as editor:
        editor.execute("pragma journal_mode = wal")
        before = digests_of({"g": "g.db"})
        editor.execute("select * from sqlite_master")
        assert digests_of({"g": "g.db"}) == before
        editor.execute("create table gains (x)")
        assert digests_of({"g": "g.db"}) != before


def test_open_is_no_method_in_a_class(shell):
    write(shell, "class Loader: read = open", value="Loader().read('data').read()")
    shell(*RUN, *CRASH, *MINE, "--engine", "virtual")
    assert_only_the_first_was_seen(shell, 7)


def test_a_listed_folder_may_have_a_link_to_itself(shell):
    write(shell)
    (shell.folder / "lab/again").symlink_to(".")
    shell(*RUN, *MINE, "--set", 'files=["lab"]', "--engine", "virtual")
    assert held_by(shell) == {"mine.py", "lab/late.py"}


def test_a_listed_file_that_is_missing_is_refused(shell):
    said = shell(*RUN, "--set", 'files=["modle"]', expect=2).stderr
    assert "there is no file or folder 'modle'" in said


def test_a_library_that_pip_has_put_into_a_target_folder_is_imported_and_not_copied(shell):
    (info := shell.folder / "libs" / "gains-1.dist-info").mkdir(parents=True)
    (info / "RECORD").write_text("gains.py,,\n")
    (info.parent / "gains.py").write_text("from gridsieve.control.screened import Screened")
    (shell.folder / "mine.py").write_text(
        "import sys; sys.path.append('libs')\nimport gains\nclass Mine(gains.Screened): pass"
    )
    shell(*RUN, *MINE, "--engine", "virtual")
    with zipfile.ZipFile(shell.folder / "o" / "code.zip") as kept:
        assert not [name for name in kept.namelist() if "gains" in name]


@pytest.mark.serial
def test_a_resume_is_refused_after_an_edit_of_a_file_that_was_read_late(shell):
    write(shell)
    late = "own.round == 3 and open('data').close() or own.round >= 100"
    mine = shell.folder / "mine.py"
    mine.write_text(mine.read_text().replace("own.round >= 5", f"({late})").replace("sed -i", ":"))
    words = *RUN, *MINE, "--rounds", 100_000, "--resume", "--timeout", 60
    with shell.start(*words) as run:
        while run.poll() is None and not (shell.folder / "edited").exists():
            time.sleep(0.05)
        run.terminate()
        run.communicate()
    (shell.folder / "data").write_text("two")
    assert "another version of data" in shell(*words, expect=2).stderr
    shell("gather", "o", "--no-report", expect=3)
    assert not (shell.folder / "o/records/secret").exists()
