"""However a run ends, it is judged as far as it went, and the host's errors are shown as such."""

import json
import os
import pty
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from processes import logged_rounds

from gridsieve import api, sweep
from gridsieve.errors import InputError
from gridsieve.records import log
from gridsieve.system import folders
from gridsieve.tools.explain import explain
from gridsieve.tools.export import export

VIRTUAL = ("--engine", "virtual", "--no-report")
LIVE = ("--slowdown", 2, "--no-report")
ENGINES = [
    pytest.param(VIRTUAL, id="virtual"),
    pytest.param(LIVE, id="live", marks=pytest.mark.serial),
]

# Fails the calls that FAIL names, on the paths that hold FAIL_PATH, from the FAIL_FROM-th call on.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

static int fails(const char *call, int descriptor, int error) {
    static int seen;
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!strstr(getenv("FAIL"), call)) return 0;
    if (descriptor >= 0 && readlink(link, path, sizeof path - 1) < 0) return 0;
    if (!strstr(path, getenv("FAIL_PATH")) || ++seen < atoi(getenv("FAIL_FROM"))) return 0;
    errno = error;
    return 1;
}
#define REAL(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))
int fsync(int d) { return fails("fsync", d, EIO) ? -1 : REAL(fsync)(d); }
int fdatasync(int d) { return fails("fdatasync", d, EIO) ? -1 : REAL(fdatasync)(d); }
int link(const char *a, const char *b) { return fails("link", -1, EPERM) ? -1 : REAL(link)(a, b); }
int linkat(int x, const char *a, int y, const char *b, int flags) {
    return fails("link", -1, EPERM) ? -1 : REAL(linkat)(x, a, y, b, flags);
}
int sendmmsg(int s, struct mmsghdr *m, unsigned count, int flags) {
    return fails("send", -1, EPERM) ? -1 : REAL(sendmmsg)(s, m, count, flags);
}
"""


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    library = tmp_path_factory.mktemp("shim") / "shim.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(command, input=SHIM, text=True, check=True)

    def environment(calls, path="", first=1):
        failing = {"FAIL": calls, "FAIL_PATH": path, "FAIL_FROM": str(first)}
        return {**os.environ, "LD_PRELOAD": str(library), **failing}

    return environment


def finish(shell, *words, **options):
    with shell.start(*words, **options) as process:
        out, err = process.communicate(timeout=120)
    return process.returncode, (out or "") + (err or "")


def start_long(shell, engine, *words):
    """A run that has logged its liar's isolation, and has far to go."""
    words = ("run", "small.toml", *engine, "--rounds", 200_000, "--out", "o", *words)
    process = shell.start(*words, start_new_session=True)
    deadline = time.monotonic() + 100
    while logged_rounds(shell.folder / "o") < 260:
        assert process.poll() is None and time.monotonic() < deadline, process.communicate()
        time.sleep(0.05)
    return process


def assert_judged_as_far_as_it_went(folder, verdict):
    last = pc.max(pq.read_table(folder / "plant.parquet")["round"]).as_py()
    assert 260 <= verdict["rounds_run"] == last + 1 < 200_000
    assert (verdict["uncaught"], verdict["false_isolations"]) == (0, 0)
    assert verdict["isolation_rounds"]["max"] <= 20
    assert verdict["judged"]["safe"] > 0
    assert "broken" not in verdict["promises"].values()


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("name", ["SIGINT", "SIGTERM", "SIGHUP"])
def test_a_signal_to_the_whole_group_gives_a_verdict_at_once(shell, engine, name):
    with start_long(shell, engine, "--json") as process:
        for _ in range(2):
            os.killpg(process.pid, signal.Signals[name])
        out, err = process.communicate(timeout=60)
    assert process.returncode == 3, err
    assert_judged_as_far_as_it_went(shell.folder / "o", json.loads(out))
    assert "matches the saved" in shell("verify", "o", expect=3).stdout


@pytest.mark.parametrize("engine", ENGINES)
def test_a_killed_run_is_judged_after_gather(shell, engine):
    with start_long(shell, engine) as process:
        assert "still going" in shell("gather", "o", expect=2).stderr
        children = psutil.Process(process.pid).children(recursive=True)
        process.kill()
    psutil.wait_procs(children, timeout=1)
    assert "gridsieve gather" in shell("verify", "o", expect=3).stdout
    verdicts = [
        json.loads(shell("gather", *folders, "--json", "--no-report", expect=3).stdout)
        for folders in (["elsewhere", "o"], ["o"], ["o"])
    ]
    assert verdicts[0] == verdicts[1] == verdicts[2]
    assert_judged_as_far_as_it_went(shell.folder / "o", verdicts[0])
    shell("explain", "o", "isle/2")


def test_islands_that_never_started_and_a_run_that_logged_nothing_are_no_error(shell):
    more = ("--set", "island.isle.count=3", "--set", 'event.0.nodes=["isle-0/2"]', "--workers", 1)
    with start_long(shell, VIRTUAL, *more) as process:
        process.kill()
    (shell.folder / "bare").mkdir()
    for name in ("scenario.toml", "run.json"):
        shutil.copy(shell.folder / "o" / name, shell.folder / "bare")
    verdict = json.loads(shell("gather", "o", "--json", expect=3).stdout)
    assert_judged_as_far_as_it_went(shell.folder / "o", verdict)
    assert not [reason for reason in verdict["inconclusive"] if "missing" in reason]
    assert json.loads(shell("gather", "bare", "--json", expect=3).stdout)["rounds_run"] == 0


def test_a_promise_that_broke_before_the_end_still_gives_status_1(shell):
    with start_long(shell, VIRTUAL, "--policy", "average") as process:
        process.kill()
    assert "roken" in shell("gather", "o", "--no-report", expect=1).stdout


@pytest.mark.parametrize("engine", ENGINES)
def test_a_disk_that_fills_is_named_and_the_run_is_judged_after_gather(shell, engine):
    with start_long(shell, engine) as process:
        room = max(path.stat().st_size for path in log.files(shell.folder / "o")) + 1000
        room = min(room, 60_000)  # no later file need be as large as one that is full
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (room, room))
        err = process.communicate(timeout=100)[1]
    assert process.returncode == 3
    assert ".log: File too large" in err
    verdict = json.loads(shell("gather", "o", "--json", "--no-report", expect=3).stdout)
    assert_judged_as_far_as_it_went(shell.folder / "o", verdict)


def test_a_run_outlasts_its_terminal_and_a_full_disk_under_its_progress(shell):
    reader, terminal = pty.openpty()
    words = ("run", "small.toml", *VIRTUAL, "--rounds", 3000, "--out")
    streams = {"stdout": terminal, "stderr": terminal, "start_new_session": True}
    with shell.start(*words, "closed", **streams) as process:
        os.close(terminal)
        os.read(reader, 1)
        os.close(reader)
    assert process.returncode == 0
    with open("/dev/full", "w") as full:
        assert finish(shell, *words, "full", stderr=full)[0] == 0
        assert finish(shell, "verify", "full", stdout=full)[0] == 3


@pytest.mark.parametrize(
    ("engine", "calls", "path", "first", "words"),
    [
        (VIRTUAL, "fsync", "", 1, "o: cannot use this as a folder: Input/output error"),
        (VIRTUAL, "fsync", "plant.parquet/", 1, "plant.parquet/00000.parquet: Input/output error"),
        *(
            pytest.param(LIVE, *case, marks=pytest.mark.serial)
            for case in [
                ("fdatasync", "isle/4/store", 4, "state/isle/4/store: Input/output error"),
                ("fsync", "state/isle", 1, "state/isle/"),
                ("fdatasync", ".log", 3, ".log: Input/output error"),
                ("send", "", 1, "Operation not permitted"),
            ]
        ),
    ],
)
def test_a_failed_call_is_shown_in_the_systems_words_and_breaks_no_promise(
    shell, shim, engine, calls, path, first, words
):
    environment = shim(calls, path, first)
    status, said = finish(shell, "run", "small.toml", *engine, "--out", "o", env=environment)
    assert (status in (2, 3), words in said) == (True, True), said
    assert "Traceback" not in said and "roken" not in said
    if "parquet" in path:  # nothing was deleted on the strength of that sync
        shell("gather", "o", "--no-report")


def test_a_file_system_without_hard_links_holds_a_run(shell, shim):
    words = ("run", "small.toml", *VIRTUAL, "--out", "o")
    assert finish(shell, *words, env=shim("link"))[0] == 0
    assert finish(shell, *words, env=shim("link"))[0] == 2


def test_a_folder_may_have_a_colon_in_its_name(shell):
    shell("run", "small.toml", "--engine", "virtual", "--out", "run-2027-01-06T08:00")
    for command in (["verify"], ["gather"], ["export"], ["explain", "isle/2"]):
        shell(command[0], "run-2027-01-06T08:00", *command[1:])


def test_python_may_name_a_folder_with_a_colon_too(shell, monkeypatch):
    monkeypatch.chdir(shell.folder)
    run = api.run("small.toml", "at-08:00", engine="virtual", workers=1)
    page = (run.folder / "report.html").read_bytes()
    assert run.verdict.status == "held"
    assert api.open_run("at-08:00", workers=1).verdict == run.verdict
    assert (run.folder / "report.html").read_bytes() == page
    assert explain(run.folder, "isle/2").intact
    assert all(path.exists() for path in export(run.folder, Path("at-08:01"), csv=True))
    swept = sweep.run("small.toml", "at-08:02", seeds=1, workers=1, figures=False)
    assert swept.table["status"].to_pylist() == ["held"]


def test_a_tilde_that_the_shell_left_is_the_home_folder(shell, monkeypatch):
    monkeypatch.setenv("HOME", str(shell.folder / "home"))
    shell("run", "small.toml", *VIRTUAL, "--out", shell.folder / "home" / "a")
    before = shell.files()
    shell("run", "small.toml", *VIRTUAL, "--seed", 9, "--out=~/a", expect=2)
    assert shell.files() == before


def test_gather_takes_no_folder_that_is_not_a_run(shell):
    shell("run", "small.toml", *VIRTUAL, "--out", "o")
    before = shell.files()
    for words in (["nowhere"], ["."], ["o", "nowhere"], ["new", "o"], ["small.toml"]):
        assert "not a run folder" in shell("gather", *words, expect=2).stderr
    assert "o has no logs" in shell("gather", "new", "o", expect=2).stderr
    assert shell.files() == before


def test_a_refusal_leaves_no_file_although_a_guest_has_made_its_folder(tmp_path):
    out = tmp_path / "out"
    with pytest.raises(InputError), folders.claim(out / "scenario.toml", "", shared=True):
        (out / "host-1").mkdir()
        raise InputError("another run")
    assert [path.name for path in out.iterdir()] == ["host-1"]


def kill_long(shell, *words):
    with start_long(shell, VIRTUAL, *words) as process:
        os.killpg(process.pid, signal.SIGKILL)
        process.communicate()


def test_a_killed_open_ended_run_had_no_planned_length(shell):
    with (shell.folder / "small.toml").open("a") as file:
        file.write('[[event]]\nat = 190_000\ndo = "load"\nisland = "*"\nscale = 1.1\n')
    kill_long(shell, "--set", "open_ended=true")
    verdict = json.loads(shell("gather", "o", "--no-report", "--json", expect=3).stdout)
    assert f"the run stopped after {verdict['rounds_run']} rounds" in verdict["inconclusive"]


def test_logs_without_run_json_are_a_run_to_gather(shell):
    kill_long(shell)
    (shell.folder / "o" / "run.json").unlink()
    assert "To finish its folder: gridsieve gather" in shell("verify", "o", expect=3).stdout
    verdict = json.loads(shell("gather", "o", "--no-report", "--json", expect=3).stdout)
    assert_judged_as_far_as_it_went(shell.folder / "o", verdict)


@pytest.mark.serial
def test_a_run_that_can_go_on_is_not_just_sent_to_gather(shell):
    kill_long(shell, "--engine", "live", "--resume")
    said = shell("verify", "o", expect=3).stdout
    assert "with --resume" in said and "missed or late" not in said
    assert "give --resume" in shell("run", "small.toml", "--out", "o", expect=2).stderr
