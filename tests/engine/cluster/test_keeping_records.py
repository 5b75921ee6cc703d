"""No command removes, ends or misjudges a run because of a refusal or of one host's trouble."""

import asyncio
import errno
import json
import shutil
import signal
import time
from pathlib import Path

import pytest
from live_rigs import ENDLESS, NAMES, hijack, scenario
from machine_share import free_port

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster.patient import PatientStore
from gridsieve.engine.live import operator
from gridsieve.errors import SimulatorError
from gridsieve.gathering import draft
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.store import LEDGER, Name
from gridsieve.records import log
from gridsieve.runfolder import manifest, removal
from gridsieve.runner import live, recording
from gridsieve.system import folders

serial = pytest.mark.serial
OPEN_ENDED = "open_ended = true\n"


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


NO_ROOM = """
from gridsieve.engine.live.part import Part
from gridsieve.errors import InputError
def check_limits(self, *given):
    raise InputError("no room is left")
Part.check_limits = check_limits
"""


@serial
def test_a_spare_without_room_for_a_takeover_hands_it_on_and_stays(part, write, patched):
    write(OPEN_ENDED + scenario(ENDLESS, hijack(10, "isle-0/1"), islands=2))
    options = "--store", "store", "--wait", 15
    first, second = (part(index, 3, *options) for index in range(2))
    spare = part(2, 3, *options, env=patched(NO_ROOM))
    second.logs(30, island=1)
    second.signal_all(signal.SIGTERM)
    spare.says("no room is left")
    first.logs(second.logged(1) + 20, island=1)
    operator.stop(first.out)
    for host in first, spare:
        host.ends(0)
    assert {subject for _, subject in first.isolations()} == {"isle-0/1"}


FULL_AT_A_CRASH = """
from gridsieve.engine.live.processes import controller_worker
run = controller_worker.ControllerConfig.run
def fails_to_restart(self, birth, shared):
    if birth.restart is not None:
        raise OSError(28, "No space left on device")
    run(self, birth, shared)
controller_worker.ControllerConfig.run = fails_to_restart
"""


@serial
def test_a_full_disk_in_any_worker_costs_only_its_host(part, write, patched):
    crash = {"at": 20, "until": 30, "do": "crash", "nodes": ["isle-1/1"]}
    write(scenario(80, crash, islands=2))
    first = part(0, 2, "--store", "store")
    part(1, 2, "--store", "store", env=patched(FULL_AT_A_CRASH)).ends(3)
    first.ends(0)
    assert len(first.rows("plant")) == 8 * 80


@serial
def test_a_finished_run_outlasts_the_commands_that_follow_it(part, write, tmp_path):
    write(scenario(20, islands=2))
    options = "--store", "store", "--data", "parts", "--wait", 15
    hosts = [part(index, 2, *options, "--resume") for index in range(2)]
    for host in hosts:
        host.ends(0)
    (again := part(1, 2, *options, "--resume")).ends(0)
    assert "has ended" in again.text

    (guest := part(1, 2, *options, "--data", "other", "--wait", 1, out="new")).ends(2)
    assert "holds a run already" in guest.text and not (guest.out / "summary.json").exists()

    for name in "manifest.sha256", "resume.json":
        (hosts[0].out / name).unlink()
    before = files(hosts[0].out)
    part(0, 2, "--wait", 1).ends(2)
    assert files(hosts[0].out) == before

    old = hosts[0].manifest["run"]
    for name in "host0", "store":
        (tmp_path / name).rename(tmp_path / f"old-{name}")
    for host in [part(index, 2, *options, "--resume") for index in range(2)]:
        host.ends(0)
    assert hosts[0].manifest["run"] != old


@serial
def test_a_run_goes_on_after_a_refused_gather_and_a_move(start, write, tmp_path):
    write(scenario(120, islands=2))
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--resume", "--wait", 15
    first = [start("old", *hosts, "--host-index", index) for index in range(2)]
    first[0].logs(10)
    for host in first:
        host.signal_all(signal.SIGTERM)
    for host in first:
        host.ends(3)
        assert "gather" not in host.text
    before = files(first[0].out)
    (typo := start("old", "--island", "isle1", verb=["gather"])).ends(2)
    assert "did you mean 'isle-1'" in typo.text and files(first[0].out) == before

    (tmp_path / "old").rename(tmp_path / "new")
    for host in [start("new", *hosts, "--host-index", index) for index in range(2)]:
        host.ends(0)
    assert len(host.rows("plant")) == 8 * 120 and not list(host.out.glob("earlier-*"))


@serial
def test_an_early_look_does_not_hide_the_verdict(start, write):
    write(scenario(100, islands=2))
    options = "--store", "store", "--resume"
    (run := start("out", *options)).logs(10)
    run.signal_all(signal.SIGTERM)
    run.ends(3)
    shutil.copytree(run.out, run.out.with_name("look"))
    start("look", "--store", "store", "--no-tables", verb=["gather"]).ends(3)
    start("out", *options).ends(0)
    for words in ["--no-tables"], ["--island", "isle-1"]:
        (look := start("look", "--store", "store", *words, verb=["gather"])).ends(0)
        assert look.summary == run.summary and not manifest.problems(look.out)


def test_a_folder_that_is_sealed_anew_keeps_no_tape_of_before(tmp_path):
    sample = Path(__file__).parents[2] / "formats/run-5"
    folder = shutil.copytree(sample, tmp_path / "run")
    manifest.write(shutil.copytree(sample, folder / ".gathering", ignore=lambda *_: ["tape"]))
    draft.move_in(folder / ".gathering", sync=False)
    assert not manifest.problems(folder)


DIES = """
import os
from gridsieve.{module} import {name}
{name}.{function} = lambda *_, **__: os._exit(9)
"""


@serial
@pytest.mark.parametrize(
    "place",
    [("cli", "runs", "judged"), ("judge", "saved", "save")],
    ids=["after the logs have gone", "before"],
)
def test_the_hosts_verdict_is_saved_before_the_ledger_goes(start, write, patched, place):
    write(scenario(20))
    code = DIES.format(**dict(zip(["module", "name", "function"], place, strict=True)))
    (run := start("out", "--resume", env=patched(code))).ends(9)
    assert (run.out / "summary.json").exists() != bool(log.files(run.out))
    start("out", "--resume").ends(0)
    assert run.summary["rounds_run"] == 20 and not (run.out / "records").exists()


@pytest.mark.parametrize("failing", ["resume.json", "run.json", "secret"])
@pytest.mark.parametrize("is_killed", [False, True], ids=["full disk", "kill"])
def test_a_resumable_run_starts_in_what_its_first_moments_have_left(
    tmp_path, monkeypatch, failing, is_killed
):
    model, out, copy = scenarios.loads(scenario(10)), tmp_path / "out", tmp_path / "copy"
    write = folders._draft

    def fails(path, *more):
        if path.name == failing:
            shutil.copytree(out, copy)
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(path, *more)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(folders, "_draft", fails)
        recording.record(model, out, resume=True)
    assert not out.exists()

    ran = []
    monkeypatch.setattr(live.launcher, "run", lambda *_, **__: ran.append(True))
    recording.record(model, copy if is_killed else out, resume=True)
    assert ran


def test_a_refused_start_removes_only_what_it_has_made(tmp_path):
    (kept := tmp_path / "state/isle/0/store").parent.mkdir(parents=True)
    kept.touch()
    with pytest.raises(SimulatorError), removal.undoing(tmp_path, lambda _: True):
        for name in "state/isle/1", "records/spool":
            (tmp_path / name).mkdir(parents=True)
            (tmp_path / name / "store").touch()
        raise SimulatorError
    assert sorted(tmp_path.rglob("*")) == [*reversed(kept.parents[:3]), kept]


class Flaky(FolderStore):
    errors = 0

    async def get(self, name):
        if self.errors:
            self.errors -= 1
            raise OSError(errno.ESTALE, "Stale file handle")
        return await super().get(name)


def test_a_reader_outlasts_a_stores_errors_and_never_takes_them_for_a_lost_file(tmp_path):
    async def read():
        flaky, name = Flaky(tmp_path), Name(LEDGER, 0)
        await flaky.create(name, b"entry")
        patient, hasty = (PatientStore(flaky, "it", wait_s) for wait_s in (60.0, 0.01))
        assert await patient.get(name) == await hasty.get(name) == b"entry"
        flaky.errors = 3
        assert await patient.fetch(name) == b"entry"
        flaky.errors = 10**6
        with pytest.raises(SimulatorError, match=r"it cannot be used: .*Stale"):
            await hasty.fetch(name)

    asyncio.run(read())


@serial
def test_gather_saves_no_verdict_from_a_store_that_fails(start, write, patched):
    write(scenario(20))
    start("out", "--store", "store").ends(0)
    failing = patched(
        "from gridsieve.ledger.folder import FolderStore as S\n"
        "get = S.get\n"
        "async def fails(self, name):\n"
        "    if name.series != 'ledger':\n"
        "        raise OSError(116, 'Stale file handle')\n"
        "    return await get(self, name)\n"
        "S.get = fails\n"
    )
    (copy := start("copy", "--store", "store", "--wait", 0.2, verb=["gather"], env=failing)).ends(3)
    assert "Stale file handle" in copy.text and not (copy.out / "summary.json").exists()
    start("copy", "--store", "store", verb=["gather"]).ends(0)
    assert json.loads((copy.out / "run.json").read_text())["complete"]


def test_a_disks_votes_are_read_without_writing_beside_them(tmp_path):
    (disk := SqliteDisk(tmp_path / "registers.db")).close(for_good=True)
    before = files(tmp_path)
    reader = SqliteDisk(tmp_path / "registers.db", read_only=True)
    assert reader.id == disk.id and files(tmp_path) == before
    reader.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its times look like a backup's")
def test_a_disk_whose_files_got_another_mode_is_no_copy(tmp_path):
    (before := SqliteDisk(path := tmp_path / "registers.db")).close()
    time.sleep(1.2)
    path.chmod(0o600)
    (after := SqliteDisk(path)).close(for_good=True)
    assert after.copy == before.copy
