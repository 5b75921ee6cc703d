"""With --store, a run needs none of its hosts' disks."""

import os
import shutil
import signal
import time

import pytest
from live_rigs import ENDLESS, NAMES, SECRET, hijack, scenario
from machine_share import free_port
from s3_server import SECRET_KEY

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

PLAN = scenario(200, hijack(20, "isle-0/1"), hijack(170, "isle-1/1"), islands=2)


def test_a_run_in_a_bucket_goes_on_alone_after_all_its_hosts_are_destroyed(
    part, start, write, shell, minio, point_s3_at
):
    write(PLAN)
    point_s3_at(minio)
    options = "--store", f"s3://runs/{os.urandom(4).hex()}", "--wait", 4
    hosts = [part(index, 2, *options) for index in range(2)]
    hosts[0].says("isolated")
    for host in hosts:
        host.signal_all(signal.SIGKILL)
    for host in hosts:
        host.ends(-9)
        shutil.rmtree(host.out)
    cut_short = start("early", *options, verb=["gather"])
    cut_short.ends(3)
    assert {subject for _, subject in cut_short.isolations()} == {"isle-0/1"}

    alone = start("alone", *options, "--resume")
    alone.ends(0)
    assert {subject for _, subject in alone.isolations()} == {"isle-0/1", "isle-1/1"}
    assert len(alone.rows("plant")) == 8 * 200
    assert "matches the saved" in shell("verify", alone.out).stdout
    again = start("again", *options, "--resume")
    short = start("short", *options, "--island", "isle-1", verb=["gather"])
    for command in again, short:
        command.ends(0)
        assert command.summary == alone.summary and ": started" not in command.text
    assert short.manifest["absent"] == ["isle-0"]
    files = (path for path in alone.out.parent.rglob("*") if path.is_file())
    assert not any(SECRET_KEY.encode() in path.read_bytes() for path in files)


def test_the_store_of_another_run_is_refused_and_leaves_no_folder(start, write, tmp_path):
    write(scenario(10))
    (tmp_path / "secret").write_text(SECRET)
    start("first", "--store", "store", "--secret-file", "secret", secret="").ends(0)
    before = sorted(tmp_path.glob("store/**/*"))
    for options, words in ([], "give --resume"), (["--resume", "--seed", 5], "another scenario"):
        second = start("second", "--store", "store", *options)
        second.ends(2)
        assert words in second.text and not second.out.exists()
    assert sorted(tmp_path.glob("store/**/*")) == before


def test_parts_that_ssh_starts_get_host_0s_keys_to_the_bucket(
    start, write, tmp_path, minio, point_s3_at
):
    write(scenario(10, islands=2))
    point_s3_at(minio)
    (tmp_path / "ssh.sh").write_text(
        'for far; do :; done; AWS_SECRET_ACCESS_KEY=wrong sh -c "$far"'
    )
    hosts = "--hosts", ",".join(NAMES[:2]), "--port", free_port(), "--ssh", "sh ssh.sh"
    start("out", *hosts, "--store", f"s3://runs/{os.urandom(4).hex()}", "--wait", 20).ends(0)


STORE_HANGS = """
import os, time
from gridsieve.ledger.folder import FolderStore
def folder(*given, folder=FolderStore._folder, **keywords):
    while os.path.exists("hung"):
        time.sleep(600)
    return folder(*given, **keywords)
FolderStore._folder = folder
"""


def test_a_host_leaves_on_notice_although_its_store_hangs(start, write, patched, tmp_path):
    write(scenario(ENDLESS))
    (run := start("out", "--store", "store", "--resume", env=patched(STORE_HANGS))).logs(10)
    (tmp_path / "hung").touch()
    run.signal_all(signal.SIGTERM)
    run.ends(3)
    assert "all is saved" not in run.text


OTHERS_LOGS_HANG = """
import threading
from gridsieve.engine.live.following import Logs
from gridsieve.ledger.detached import detached
def glances(self, writer, look, glances=Logs.glances):
    if not self.is_own(writer):
        self._seat.loop.run(detached(threading.Event().wait))
    return glances(self, writer, look)
Logs.glances = glances
"""


def test_even_if_it_has_yet_to_tell_of_a_log_in_there(part, write, patched):
    write(scenario(ENDLESS, islands=2))
    env = patched(OTHERS_LOGS_HANG)
    first, second = (part(index, 2, "--store", "store", env=env) for index in range(2))
    second.logs(10, island=1)
    second.process.terminate()
    first.says("has left")
    first.process.terminate()
    first.ends(3)


EACH_READ_FAILS_ONCE = """
from gridsieve.engine.cluster.seat import Seat
from gridsieve.ledger.folder import FolderStore
seats, failed = [], set()
def join(self, *given, join=Seat.join, **keywords):
    join(self, *given, **keywords)
    seats.append(self)
async def fetch(self, name, fetch=FolderStore.fetch):
    if seats and (when := (name, seats[0].has_verdict)) not in failed:
        failed.add(when)
        raise ConnectionError("Please reduce your request rate.")
    return await fetch(self, name)
Seat.join, FolderStore.fetch = join, fetch
"""


@pytest.mark.parametrize("options", [[], ["--no-tables"]])
def test_a_read_that_fails_after_the_verdict_is_made_again(part, write, patched, options):
    write(scenario(20, islands=2))
    env = patched(EACH_READ_FAILS_ONCE)
    for host in [part(index, 2, "--store", "store", *options, env=env) for index in range(2)]:
        host.ends(0)


def test_a_host_without_an_island_outlasts_an_outage_while_another_runs_rounds(
    part, write, patched, tmp_path
):
    write("open_ended = true\n" + scenario(ENDLESS))
    env = patched(STORE_HANGS.replace("600", "0.05"))
    hosts = [part(index, 2, "--store", "store", "--wait", 4, env=env) for index in range(2)]
    hosts[0].logs(10)
    (tmp_path / "hung").touch()
    hosts[1].says("nothing can be confirmed: the store does not answer. This host waits")
    time.sleep(6)
    (tmp_path / "hung").unlink()
    operator.stop(hosts[0].out)
    for host in hosts:
        host.ends(0)
