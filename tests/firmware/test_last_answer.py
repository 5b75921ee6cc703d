"""A program that dies or hangs after the last answer of its life, which no next question shows."""

import json
import sys

import pytest

SLEEP = "time.sleep(0.3)"
CRASH = 'event=[{at=20,until=25,do="crash",nodes=["isle/0"]}]'
BEFORE_THE_CRASH, AT_THE_END = 19, 39
HEAD = "import os, select, signal, subprocess, sys, time\ninput(); print('ready', flush=True)\n"
READS = """
for words in map(str.split, sys.stdin):
    print(words[0], words[2], flush=True)
    if words[0] == '{}': {}
open('saved', 'w').close()
"""
# As a firmware's main loop does, it looks for input and sleeps.
POLLS = """
os.set_blocking(0, False)
text = b''
while (more := sys.stdin.buffer.raw.read(4096)) != b'':
    text += more or b''
    if text.endswith(b'\\n'):
        print(*text.decode().split()[:3:2], flush=True)
        text = b''
    time.sleep(0.001)
open('saved', 'w').close()
"""
# It reads a whole line once there is any input, and would fail on a last one that is blank.
PEEKS = """
while True:
    while not select.select([0], [], [], 0)[0]: {}
    if not (line := sys.stdin.readline()): break
    print(line.split()[0], line.split()[2], flush=True)
open('saved', 'w').close()
"""
# A wrapper passes its input on without reading it.
SPLICES = """
ours, theirs = os.pipe()
if not os.fork():
    while os.splice(0, theirs, 4096): pass
    os._exit(0)
os.dup2(ours, 0); os.close(theirs)
"""
# It has a timer running whenever it waits for a line.
SELECTS = """
while select.select([0], [], [], 30)[0] and (words := sys.stdin.readline().split()):
    print(words[0], words[2], flush=True)
    if words[0] == '39': {}
os._exit(1)
"""


def live(*values):
    return pytest.param("live", *values, marks=pytest.mark.serial)


def failures(shell, engine, body, timeout_s=60, expect=3):
    (shell.folder / "fw.py").write_text(HEAD + body)
    command = json.dumps([sys.executable, "fw.py"])
    program = f'program=[{{nodes=["isle/0"],command={command},timeout_s={timeout_s}}}]'
    words = "--engine", engine, "--rounds=40", "--set", program, "--set", CRASH
    done = shell("run", "small.toml", *words, "--no-report", "--out=o", "--json", expect=expect)
    return " ".join(json.loads(done.stdout)["inconclusive"])


@pytest.mark.parametrize(
    ("engine", "last", "wait"),
    [
        ("virtual", BEFORE_THE_CRASH, SLEEP),
        ("virtual", AT_THE_END, "subprocess.check_output(['sleep', '0.3'])"),  # on another pipe
        live(BEFORE_THE_CRASH, SLEEP),
        live(BEFORE_THE_CRASH, "sum(range(30_000_000))"),
        live(AT_THE_END, SLEEP),
    ],
)
def test_one_that_dies_before_it_is_back_at_its_input_fails_the_run(shell, engine, last, wait):
    said = failures(shell, engine, READS.format(last, f"{wait}; os._exit(1)"))
    assert f"isle/0: in round {last}, program" in said


def test_one_that_only_computes_after_the_runs_last_answer_hangs(shell):
    body = READS.format(AT_THE_END, "all(iter(lambda: 1, 0))")
    assert "hangs after its answer" in failures(shell, "virtual", body, timeout_s=2)


def test_however_long_that_takes(shell):
    body = READS.format(AT_THE_END, "time.sleep(1.5); os._exit(7)")
    assert "exited with status 7" in failures(shell, "virtual", body)


@pytest.mark.parametrize("engine", ["virtual", live()])
def test_one_that_never_comes_back_hangs(shell, engine):
    said = failures(shell, engine, READS.format(BEFORE_THE_CRASH, "signal.pause()"), timeout_s=3)
    assert "isle/0: in round 19" in said and "hangs after its answer" in said


@pytest.mark.parametrize(
    ("engine", "body"),
    [
        ("virtual", READS.format(AT_THE_END, SLEEP)),
        ("virtual", READS.format(AT_THE_END, "break")),
        ("virtual", POLLS),
        live(READS.format(BEFORE_THE_CRASH, SLEEP)),
        live(POLLS),
        ("virtual", PEEKS.format("time.sleep(0.001)")),
        ("virtual", PEEKS.format("os.sched_yield()")),
        ("virtual", SPLICES + READS.format(AT_THE_END, "pass")),
    ],
    ids=[
        *("sleeps at the end", "knows the end", "polls", "sleeps as it crashes", "polls live"),
        *("peeks and naps", "peeks and never sleeps", "is spliced"),
    ],
)
def test_one_that_comes_back_is_sound_and_ends_in_order(shell, engine, body):
    assert not failures(shell, engine, body, expect=0)
    assert (shell.folder / "saved").exists()


@pytest.mark.parametrize("then", ["pass", "select.select([0], [], [], 30); os._exit(1)"])
def test_two_worlds_are_alike_once_it_waits_for_input(shell, then):
    """The first would answer another line, and the second would die of it. None is due."""
    assert not failures(shell, "virtual", SELECTS.format(then), expect=0)
