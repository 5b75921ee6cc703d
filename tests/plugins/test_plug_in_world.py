"""The user's code sees the same world on each engine, and on each host."""

import gc
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from machine_share import free_port

import gridsieve
from gridsieve.attacks import Attack
from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import FAULTY, Finding
from gridsieve.engine.node.kit import Kit

ENGINES = ["virtual", pytest.param("live", marks=pytest.mark.serial)]
RUN = "run", "small.toml", "--out", "o", "--no-report", "--policy", "mine.py:Mine", "--rounds", 120
CRASH = "--set", 'event=[{at=30,until=60,do="crash",nodes=["isle/1"]}]'
TWICE = "--set", CRASH[1].replace("[{", '[{at=5,until=15,do="crash",nodes=["isle/1"]},{')
TOO_SOON = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has only one spare")
POLICY = """
import os
from concurrent.futures import ThreadPoolExecutor
from gridsieve.control.screened import Screened
{top}

class Mine(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        {start}
"""
SLOW_STEER = """
    def steer(self, own, message):
        end = time.thread_time() + 0.003 * self.site.round_ms * (self.site.index == 0)
        while time.thread_time() < end: pass
        return super().steer(own, message)
"""
HOLDINGS = {
    "file": (
        "FILE, READ = open(__file__), []",
        "READ.append(FILE.read()); assert READ[0]",
    ),
    "parquet": (
        "import pandas as pd; T = f't{os.getpid()}'; pd.DataFrame({'a': [1]}).to_parquet(T)\n"
        "pd.read_parquet(T)",
        "assert len(pd.read_parquet(T))",
    ),
    "thread": (
        "POOL = ThreadPoolExecutor(1); POOL.submit(int).result()",
        "POOL.submit(int).result(10)",
    ),
}


def write(shell, top="", start="pass"):
    (shell.folder / "mine.py").write_text(POLICY.format(top=top, start=start))


@pytest.mark.parametrize("engine", ENGINES)
def test_a_policy_is_made_once_at_each_start(shell, engine):
    write(shell, start="open('starts', 'ab', 0).write(b'%d' % site.index)")
    shell(*RUN, *CRASH, "--engine", engine)
    assert sorted((shell.folder / "starts").read_text()) == list("0112345")


@pytest.mark.serial
def test_nor_does_strict_time_make_one_to_find_out_that_it_is_slow(shell):
    write(shell, "import time", "open('starts', 'ab', 0).write(b'%d' % site.index)" + SLOW_STEER)
    with shell.start(*RUN, "--slowdown", 1) as run:
        said = " ".join("".join(run.communicate()).split())
    assert float(said.partition("it needs --slowdown ")[2].split()[0]) > 3
    assert sorted((shell.folder / "starts").read_text()) == list("012345")


@pytest.mark.serial
@pytest.mark.parametrize("held", HOLDINGS)
def test_each_live_controller_has_what_the_file_opened_or_started(shell, held):
    write(shell, *HOLDINGS[held])
    shell(*RUN, *CRASH)


@pytest.mark.parametrize("held", HOLDINGS)
def test_so_has_each_run_of_a_sweep(shell, held):
    write(shell, *HOLDINGS[held])
    shell("sweep", *RUN[1:4], *RUN[5:], "--seeds", 3, "--workers", 1, "--no-figures")


@pytest.mark.serial
@pytest.mark.parametrize(
    "top",
    [
        "import pandas",
        "LOG = open('log', 'w')",
        "DATA = open(__file__)",
        "import pandas as pd; pd.DataFrame(dict(a=[1])).to_parquet('t'); pd.read_parquet('t')",
        "import socket; SERVER = socket.create_server(('127.0.0.1', {port}))",
        "import fcntl; LOCK = open('lock', 'a+'); fcntl.flock(LOCK, fcntl.LOCK_EX)",
        "import fcntl; LOCK = open('lock', 'a+'); fcntl.lockf(LOCK, fcntl.LOCK_EX)",
    ],
    ids=["library", "log", "data", "parquet", "port", "flock", "lockf"],
)
def test_live_controllers_share_one_load_of_a_file_where_they_can_or_must(shell, top):
    top = top.format(port=free_port()) + "; LOADER = os.getpid()"
    write(shell, top, "open('loaders', 'ab', 0).write(b'%d ' % LOADER)")
    shell(*RUN, *CRASH)
    assert len(set((shell.folder / "loaders").read_text().split())) == 1


@pytest.mark.serial
def test_one_files_lock_does_not_take_another_files_threads(shell):
    write(shell, "import fcntl; LOCK = open('lock', 'a+'); fcntl.flock(LOCK, fcntl.LOCK_EX)")
    (shell.folder / "mine.py").rename(shell.folder / "locks.py")
    write(shell, *HOLDINGS["thread"])
    island = '[[island]]\nname = "{0}"\ncontrollers = 3\npolicy = "{0}.py:Mine"\n'
    (shell.folder / "two.toml").write_text(island.format("locks") + island.format("mine"))
    shell("run", "two.toml", "--out", "o", "--no-report", "--rounds", 40)


@pytest.mark.serial
@pytest.mark.parametrize(
    "claim",
    [
        "import fcntl; L = open('lock', 'a+'); fcntl.flock(L, fcntl.LOCK_EX)",
        "import socket; SERVER = socket.create_server(('127.0.0.1', {port}))",
    ],
    ids=["lock", "port"],
)
def test_nor_its_own(shell, claim):
    """Meanwhile no other process can have that lock or port."""
    top, start = HOLDINGS["thread"]
    claim = claim.format(port=free_port())
    rival = [sys.executable, "-S", "-c", claim.replace("LOCK_EX", "LOCK_EX | fcntl.LOCK_NB")]
    start += f"; assert site.index or subprocess.run({rival}, capture_output=True).returncode"
    write(shell, f"import subprocess; {claim}; {top}", start)
    shell(*RUN, *CRASH)


@pytest.mark.serial
def test_a_thread_beside_a_native_lock_ends_the_run_and_says_why(shell):
    lock = "import ctypes; L = open('lock', 'a+'); ctypes.CDLL(None).flock(L.fileno(), 2)"
    write(shell, f"{lock}; {HOLDINGS['thread'][0]}")
    done = shell(*RUN, expect=3)
    assert "Start the thread in __init__" in " ".join((done.stdout + done.stderr).split())


@pytest.mark.serial
def test_a_log_takes_no_threads_and_loses_no_line_to_them(shell):
    top, start = HOLDINGS["thread"]
    (shell.folder / "log").write_text("earlier")
    write(shell, f"LOG = open('log', 'w', 1); {top}", f"{start}; print(site.index, file=LOG)")
    shell(*RUN, *CRASH)
    assert sorted((shell.folder / "log").read_text().split()) == list("0112345")


@pytest.mark.serial
def test_openmp_works_in_controllers_that_share_a_load(shell):
    source = b"int f(void) { int s = 0;\n#pragma omp parallel num_threads(2)\ns = 1; return s; }"
    build = "cc", "-shared", "-fPIC", "-fopenmp", "-xc", "-", "-o", shell.folder / "model.so"
    subprocess.run(build, input=source, check=True)
    top = "import ctypes, signal, pyarrow.parquet; MODEL = ctypes.CDLL('./model.so'); MODEL.f()"
    write(shell, top, "signal.alarm(20); MODEL.f(); signal.alarm(0)")
    shell(*RUN)


@pytest.mark.parametrize("engine", [*ENGINES, "sweep"])
def test_a_log_that_the_top_level_opens_gets_every_line(shell, engine):
    write(shell, "LOG = open('log', 'a')", "print(site.index, file=LOG)")
    sweep = "sweep", *RUN[1:4], *RUN[5:], "--seeds", 1, "--no-figures"
    shell(*(sweep if engine == "sweep" else (*RUN, "--engine", engine)))
    assert sorted((shell.folder / "log").read_text().split()) == list("012345")


def test_so_does_one_that_it_empties_beside_other_workers(shell):
    write(shell, "LOG = open('log', 'w')", "print(site.name, file=LOG)")
    island = '[[island]]\nname = "{}"\ncontrollers = 3\n'
    (shell.folder / "small.toml").write_text(island.format("a") + island.format("b"))
    shell(*RUN, "--engine", "virtual", "--workers", 2)
    assert len((shell.folder / "log").read_text().split()) == 6


def test_and_that_of_a_class(shell):
    with (shell.folder / "log").open("a") as log:

        class Logs(Average):
            def __init__(self, site, options):
                super().__init__(site, options)
                print(site.name, file=log)

        scenario = gridsieve.load(shell.folder / "small.toml", policy=Logs, rounds=5)
        gridsieve.run(scenario, engine="virtual")
    assert len((shell.folder / "log").read_text().split()) == 6


@pytest.mark.parametrize("engine", ENGINES)
def test_a_class_repeats_nothing_that_its_caller_wrote_to_the_log(script, tmp_path, engine):
    text = """
        import csv, gzip
        from gridsieve.control.screened import Screened
        LOG, OTHER = open("log", "w"), gzip.open("other", "wt")
        ROWS = csv.writer(LOG)

        class Logs(Screened):
            def __init__(self, site, options):
                super().__init__(site, options)
                ROWS.writerow([site.index])

        with LOG, OTHER:
            for _ in range(2):
                ROWS.writerow("h"), OTHER.write("o")
                gridsieve.run(gridsieve.build(TABLES, policy=Logs), engine=ENGINE)
        print(gzip.open("other", "rt").read())
        """
    assert script(text, engine=engine) == "oo"
    assert sorted((tmp_path / "log").read_text().split()) == list("00112233hh")


@pytest.mark.parametrize("threads", ["", "threading.Timer(9, int).start()"], ids=["alone", "not"])
def test_a_class_may_keep_its_log_in_any_object(script, tmp_path, threads):
    text = f"""
        import csv, threading
        from gridsieve.control.screened import Screened
        ROWS = csv.writer(open("log", "w"))

        class Logs(Screened):
            def __init__(self, site, options):
                super().__init__(site, options)
                ROWS.writerow([site.index])

        ROWS.writerow("h"); {threads}
        gridsieve.run(gridsieve.build(TABLES, policy=Logs), engine=ENGINE)
        for thread in threading.enumerate()[1:]: thread.cancel()
        """
    script(text)
    assert (tmp_path / "log").read_text().split() == list("h0123")


def test_a_log_that_another_thread_is_writing_neither_hangs_a_run_nor_gets_lines_twice(script):
    """That thread has its lock at the fork, and has filled the buffer of a second one."""
    text = """
        import io, os, threading
        from gridsieve.control.screened import Screened
        go, inside, forked = (threading.Event() for _ in range(3))

        class Slow(io.FileIO):
            def write(self, data):
                inside.set(), forked.wait()
                return super().write(data)

        LOCKED, FILLED = io.BufferedWriter(Slow("locked", "w")), open("filled", "w")

        def write():
            go.wait(), FILLED.write("once"), LOCKED.write(b"once"), LOCKED.flush()

        class Plain(Screened):
            pass

        (writer := threading.Thread(target=write)).start()
        os.register_at_fork(before=lambda: (go.set(), inside.wait()), after_in_parent=forked.set)
        gridsieve.run(gridsieve.build(TABLES, policy=Plain), engine=ENGINE)
        writer.join(), FILLED.close()
        print(open("locked").read(), open("filled").read())
        """
    assert script(text) == "once once"


def test_a_sweeps_workers_lose_no_line_of_a_log_that_each_empties(shell):
    meet = "open(f'by-{LOADER}', 'w').close(); site.index or meet(); print(site.name, file=LOG)"
    top = "import glob, time; LOG, LOADER = open('log', 'w'), os.getpid()\n"
    write(shell, top + "def meet():\n    while len(glob.glob('by-*')) < 2: time.sleep(0.01)", meet)
    shell("sweep", *RUN[1:4], *RUN[5:], "--seeds", 3, "--workers", 2, "--no-figures")
    assert len((shell.folder / "log").read_text().split()) == 18


@pytest.mark.serial
@pytest.mark.parametrize("maker", ["random", "np.random.default_rng()"])
def test_controllers_that_each_load_a_file_draw_alike_at_its_top_and_only_there(shell, maker):
    top = f"import random, numpy as np; FIT = {maker}.random(); {HOLDINGS['thread'][0]}"
    draws = "FIT, random.random(), np.random.default_rng().random()"
    note = f"open('draws', 'ab', 0).write(b'%r %r %r ' % ({draws}))"
    write(shell, top, f"{HOLDINGS['thread'][1]}; {note}")
    shell(*RUN, *CRASH)
    drawn = (shell.folder / "draws").read_text().split()
    assert (len(set(drawn[::3])), len(set(drawn))) == (1, 15)


def test_a_sweep_keeps_no_lock_between_its_runs(shell):
    top = "import fcntl; LOCK = open('lock', 'a'); fcntl.flock(LOCK, fcntl.LOCK_EX)"
    write(shell, top + "; LOADER = os.getpid()", "assert LOADER == os.getpid()")
    shell("sweep", *RUN[1:4], *RUN[5:], "--seeds", 2, "--workers", 1, "--no-figures")


def first_draws(shell, top: str) -> set[str]:
    """What the first node draws from ``random`` at its start, in a sweep of three runs."""
    draw = "site.index or print(random.random(), file=open('draws', 'a'), flush=True)"
    write(shell, f"import random; {top}", draw)
    shell("sweep", *RUN[1:4], *RUN[5:], *CRASH, "--seeds", 3, "--workers", 1, "--no-figures")
    return set((shell.folder / "draws").read_text().split())


def test_each_run_of_a_sweep_has_the_seed_that_the_file_gave_to_random(shell):
    assert first_draws(shell, "random.seed(1)") == {str(Random(1).random())}


def test_a_generator_of_the_files_own_keeps_its_seed(shell):
    assert first_draws(shell, "random = random.Random(1)") == {str(Random(1).random())}


def test_a_draw_at_the_top_of_a_file_does_not_make_the_runs_of_a_sweep_alike(shell):
    assert len(first_draws(shell, "random.random()")) >= 3


@pytest.mark.parametrize("made", ["np.random", "np.random.default_rng()", "random.Random()"])
def test_nor_does_any_other_generator_that_has_no_seed(shell, made):
    assert len(first_draws(shell, f"import numpy as np; random = {made}")) >= 3


@pytest.mark.parametrize(
    "seeding",
    [
        "seed(1)",
        "set_state(random.RandomState(5).get_state())",
        "set_bit_generator(random.MT19937(5))",
    ],
)
def test_numpy_keeps_a_seed_that_the_file_gave_it(shell, seeding):
    assert len(first_draws(shell, f"from numpy import random; random.{seeding}")) == 1


def test_a_plug_in_that_changes_its_folder_does_not_move_the_run(shell):
    (shell.folder / "away").mkdir()
    write(shell, start=f"os.chdir({str(shell.folder / 'away')!r})")
    shell(*RUN, "--engine", "virtual")
    assert not any((shell.folder / "away").iterdir())


@pytest.mark.serial
def test_a_part_that_ssh_starts_works_in_the_first_hosts_folder(shell, monkeypatch):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "shared by these two hosts")
    (shell.folder / "home").mkdir()
    login = "import os, sys; os.chdir('home'); os.execlp('sh', 'sh', '-c', sys.argv[-1])"
    (shell.folder / "login.py").write_text(login)
    (shell.folder / "near.py").write_text("X = 1")
    top = "import importlib, sys; sys.path.insert(0, '.'); near = importlib.import_module('near')"
    write(shell, top, "open('small.toml').close()")
    hosts = "--hosts", "127.0.0.1,127.0.0.2", "--spread", "--port", free_port()
    shell(*RUN, *hosts, "--ssh", f"{sys.executable} login.py")


class DroopLine(Average):
    def judge(self, own, neighbor):
        sent = neighbor.message
        miss = sent.voltage + self.site.grid.droop * sent.share - sent.reference
        return Finding(FAULTY, "off its droop line") if abs(miss) > 0.02 else None


def test_the_reference_that_a_detector_gets_does_not_follow_a_broken_sensor(shell):
    fault = {"do": "sensor", "sensor": "voltage", "fault": "bias", "size": 0.04}
    given = {"rounds": 600, "event": [{"at": 300, "nodes": ["isle/2"], **fault}]}
    scenario = gridsieve.load(shell.folder / "small.toml", policy=DroopLine, overrides=given)
    marks = gridsieve.run(scenario, engine="virtual", report=False).frame("verdicts")
    assert {*marks.query("verdict == 'faulty'").subject} == {"isle/2"}


def test_a_sweep_is_not_resumed_with_other_data_that_the_plug_in_opens_by_itself(shell):
    write(shell, start="open('limits.txt').close()")
    words = "sweep", *RUN[1:4], *RUN[5:], "--seeds", 1, "--no-figures"
    for limit, status in ("1", 0), ("2", 2):
        (shell.folder / "limits.txt").write_text(limit)
        shell(*words, expect=status)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not noted as data")
@pytest.mark.parametrize(
    ("name", "start", "is_there"),
    [
        ("limits", "import ctypes; ctypes.CDLL(None).open(b'limits', 0)", True),
        (".far/limits", "open('.far/limits').close()", True),
        ("limits", "os.path.exists('limits') and open('limits').close()", False),
        ("limits", "os.path.exists('limits') or open('limits', 'w'); open('limits')", False),
    ],
    ids=["native", "unwatched", "lacked", "made"],
)
def test_nor_with_data_that_it_reads_in_other_ways(shell, name, start, is_there):
    write(shell, start=start)
    (shell.folder / ".far").mkdir()
    if is_there:
        (shell.folder / name).write_text("1")
    assert resumed_after(shell, name, "2") == 2


def test_nor_once_that_data_is_edited_in_a_copy_of_the_project(shell):
    write(shell, start="os.path.exists('limits') and open('limits').close()")
    (shell.folder / "limits").write_text("1")
    shell(*(words := ("sweep", *RUN[1:4], *RUN[5:], "--seeds", 1, "--no-figures")))
    shell.folder = shutil.copytree(shell.folder, shell.folder / "copy")
    (shell.folder / "limits").write_text("2")
    shell(*words, expect=2)


def resumed_after(shell, name, text):
    """The status of a sweep's resume, once a file has that text."""
    words = "sweep", *RUN[1:4], *RUN[5:], "--seeds", 1, "--no-figures"
    with shell.start(*words) as sweep:
        if (said := sweep.communicate()[1]) and sweep.returncode:
            pytest.fail(said)
    (shell.folder / name).write_text(text)
    with shell.start(*words) as sweep:
        sweep.communicate()
    return sweep.returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like edited data")
def test_but_it_is_resumed_after_its_cache_has_grown(shell):
    write(shell, start="assert open('cache').readline() == 'mine\\n'")
    (shell.folder / "cache").write_text("mine\n")
    assert resumed_after(shell, "cache", "mine\nanother run's\n") == 0


def test_a_generator_at_the_top_of_a_file_gives_the_same_with_any_workers(shell):
    draw = "open('draws', 'ab', 0).write(f'{site.name}={R.random()} '.encode())"
    write(shell, "import random; R = random.Random(1)", draw)
    island = '[[island]]\nname = "{}"\ncontrollers = 3\n'
    (shell.folder / "small.toml").write_text(island.format("a") + island.format("b"))
    for workers in 1, 2:
        shell(*RUN, "--engine", "virtual", "--workers", workers, "--out", workers)
    assert len(set((shell.folder / "draws").read_text().split())) == 6


class Mute(Attack):
    def tamper(self, slot, packet):
        return []


def test_an_attack_that_only_drops_messages_gets_a_verdict(shell):
    event = {"at": 250, "until": 260, "do": "hijack", "nodes": ["isle/2"], "attack": Mute}
    scenario = gridsieve.load(shell.folder / "small.toml", overrides={"event": [event]})
    assert not gridsieve.run(scenario, engine="virtual", report=False).verdict.inconclusive


class Snoop(Attack):
    def start(self):
        kits = [one for one in gc.get_objects() if isinstance(one, Kit)]
        if any(kit.keys.signing != self.controller.keys.signing for kit in kits):
            Path(self.options["loot"]).touch()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="plug-ins are not confined")
def test_an_attack_cannot_reach_another_nodes_key(shell):
    loot = shell.folder / "loot"
    event = {"at": 5, "do": "hijack", "nodes": ["isle/2"], "attack": Snoop}
    given = {"rounds": 10, "event": [event | {"options": {"loot": str(loot)}}]}
    gridsieve.run(gridsieve.load(shell.folder / "small.toml", overrides=given), engine="virtual")
    assert not loot.exists()


@pytest.mark.serial
@pytest.mark.parametrize("crashes", [CRASH, pytest.param(TWICE, marks=TOO_SOON)])
def test_a_restart_in_strict_time_does_not_wait_for_a_slow_file_to_load(shell, crashes):
    write(shell, top=f"import time; {HOLDINGS['thread'][0]}; time.sleep(3)")
    shell(*RUN, *crashes, "--slowdown", 1)
    rounds = gridsieve.open_run(shell.folder / "o").frame("rounds")
    assert len(rounds.query("node == 'isle/1' and round >= 60"))
