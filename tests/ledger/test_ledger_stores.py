"""What every store must do, and what each must withstand."""

import asyncio
import errno
import gc
import json
import os
import shutil
import signal
import socket
import sqlite3
import struct
from collections import defaultdict
from contextlib import AsyncExitStack, asynccontextmanager, closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Event, Thread
from unittest.mock import Mock

import pytest
from real_stores import SECRET, SERIES, locate, opened, with_a_log

from gridsieve.errors import InputError
from gridsieve.ledger import bucket
from gridsieve.ledger.bucket import BucketStore
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.registers import Copy, Prepare, Read, Register, Value
from gridsieve.ledger.state import Ledger
from gridsieve.ledger.store import LARGEST_ENTRY, LEDGER, Damaged, Name, Voter
from gridsieve.ledger.transport import Call, TcpNetwork
from gridsieve.system import folders
from gridsieve.system.channel import WrongSecret

FIRST = Name(LEDGER, 0)
only_hosts = pytest.mark.parametrize("specs", ["hosts"], indirect=True)


@asynccontextmanager
async def clients(specs, voters=None):
    async with AsyncExitStack() as exits:
        ledgers = [Ledger() for _ in specs]
        pairs = [
            await exits.enter_async_context(opened(*one))
            for one in zip(specs, ledgers, strict=True)
        ]
        voters = voters or [me for _, me in pairs]
        for ledger in ledgers:
            for entry in with_a_log(voters).entries:
                ledger.apply(entry)
        yield [store for store, _ in pairs], voters


def test_the_first_value_stands_for_every_client_and_after_a_restart(specs):
    async def check():
        async with clients(specs) as ((one, other, third), voters):
            for name in (FIRST, Name(SERIES, 0)):
                assert await one.get(name) is None
                assert await one.create(name, b"first") == b"first"
                assert await one.create(name, b"first") == b"first"
                assert await other.create(name, b"second") == b"first"
                assert await third.create(name, b"") == b"first"
            large = os.urandom(3 << 20)
            assert await other.create(Name(SERIES, 1), large) == large
            with pytest.raises(OSError):
                await one.fetch(Name(SERIES, 2))
            with pytest.raises(Damaged, match="over the limit"):
                await one.create(Name(LEDGER, 2), bytes(LARGEST_ENTRY + 1))
        async with clients(specs, voters) as (stores, _):
            for store in stores:
                assert await store.create(FIRST, b"third") == b"first"
                assert await store.fetch(Name(SERIES, 1)) == large

    asyncio.run(check())


def test_a_value_that_has_shrunk_is_read_so_by_all_and_keeps_its_name_taken(specs):
    async def check():
        async with clients(specs) as (stores, _):
            for name in (FIRST, Name(SERIES, 0), Name(SERIES, 1)):
                await stores[0].create(name, b"all of its rows")
            await stores[1].shrink(Name(SERIES, 0), b"few")
            for store in stores:
                assert await store.fetch(Name(SERIES, 0)) == b"few"
                assert await store.create(Name(SERIES, 0), b"another") == b"few"
            assert await stores[2].create(Name(SERIES, 2), b"more") == b"more"

    asyncio.run(check())


def test_the_length_of_a_series_is_found_from_any_point(specs):
    async def check():
        async with clients(specs) as ((one, *_), _):
            for count in range(12):
                assert {await one.length(SERIES, known) for known in (0, count // 2, count)} == {
                    count
                }
                await one.create(Name(SERIES, count), b"x")
                await one.fetch(Name(SERIES, count))

    asyncio.run(check())


@pytest.mark.parametrize("specs", ["folder", "bucket"], indirect=True)
def test_a_listing_shows_what_lies_beyond_a_hole(specs):
    async def check():
        async with clients(specs[:1]) as ((store,), _):
            await store.create(FIRST, b"x")
            assert (await store.listed(SERIES, 0), await store.logs()) == (0, set())
            for number in (0, 1, 2, 3, 4, 5, 7, 12):
                await store.create(Name(SERIES, number), b"x")
            assert {await store.listed(SERIES, known) for known in (0, 6, 8, 11)} == {13}
            assert await store.logs() == {SERIES}

    asyncio.run(check())


def test_processes_that_race_and_are_killed_are_all_told_the_same(specs, children):
    count, told = 120, defaultdict(set)
    running = [children.start("race", spec | {"count": count}) for spec in specs]
    voters = json.dumps(sorted(children.next()[1:] for _ in running))
    for child in running:
        print(voters, file=child.stdin, flush=True)
    kills, done = [20, 45, 70, 95], set()
    while not done >= set(running):
        child, number, value, *is_greeting = children.next()
        if is_greeting:
            print(voters, file=child.stdin, flush=True)
            continue
        told[number].add(value)
        if number == count - 1:
            done.add(child)
        if kills and number >= kills[0] and child in running:
            kills.pop(0)
            children.kill(child)
            at = running.index(child)
            running[at] = children.start("race", specs[at] | {"count": count})
    assert [len(told[number]) for number in range(count)] == [1] * count
    assert len(set.union(*told.values())) > 1


@pytest.mark.serial
def test_real_hosts_that_fail_in_turn_and_then_all_give_one_verdict(specs, children):
    """One is frozen until it is fenced, one loses its disk, and then all are killed."""
    rounds, islands = 1 << 30, 6
    specs = [
        spec | {"rounds": rounds, "islands": islands, "wait_s": 3.0, "tick_s": 0.05}
        for spec in specs
    ]
    running, shown, verdicts = [children.start("run", spec) for spec in specs], [], {}

    def hear_until(condition):
        while True:
            child, what, found = children.next()
            if what == "confirmed":
                shown.extend(found.items())
            elif what == "verdict":
                verdicts[child] = found
            if condition(child, what, found):
                return

    def has_islands(host, least):
        return lambda child, what, found: (
            child is host and what == "confirmed" and len(found) >= least
        )

    hear_until(has_islands(running[0], 1))
    running[0].send_signal(signal.SIGSTOP)
    frozen = shown[-1][0]
    hear_until(lambda child, what, found: child is not running[0] and frozen in (found or ()))
    running[0].send_signal(signal.SIGCONT)
    hear_until(lambda child, what, _: (child, what) == (running[0], "superseded"))
    hear_until(has_islands(running[0], 1))
    children.kill(running[1])
    shutil.rmtree(specs[1]["disk"])
    running[1] = children.start("run", specs[1])
    hear_until(has_islands(running[1], 0))
    for child in running:
        children.kill(child)
    while not children.said.empty():
        hear_until(lambda *_: True)
    rounds = max(len(writers) for _, writers in shown) + 20
    running = [children.start("run", spec | {"rounds": rounds}) for spec in specs]
    hear_until(lambda *_: verdicts.keys() >= set(running))

    (verdict,) = {json.dumps(one) for one in verdicts.values()}
    verdict = json.loads(verdict)
    assert [len(writers) for writers in verdict] == [rounds] * islands
    assert all(verdict[int(island)][: len(writers)] == writers for island, writers in shown)
    assert max(len(set(writers)) for writers in verdict) >= 2


@pytest.mark.parametrize(
    ("series", "number"),
    [
        ("..", 0),
        ("ledger/../..", 0),
        ("/etc", 0),
        (SERIES + "\n", 0),
        ("", 0),
        (LEDGER, -1),
        (LEDGER, 1 << 60),
    ],
)
def test_no_name_can_be_spelled_that_leads_elsewhere(series, number):
    with pytest.raises(ValueError, match="no name"):
        Name(series, number)


# A folder


@pytest.mark.parametrize("link", ["ledger", "ledger/0", "ledger/0/0"])
def test_a_folder_follows_no_link(tmp_path, link):
    for root in ("store", "outside"):
        asyncio.run(FolderStore(tmp_path / root).create(FIRST, root.encode()))
    (tmp_path / "store" / link).rename(tmp_path / "moved")
    (tmp_path / "store" / link).symlink_to(tmp_path / "outside" / link)
    before, store = sorted((tmp_path / "outside").rglob("*")), FolderStore(tmp_path / "store")
    for call in (store.get(FIRST), store.create(FIRST, b"new")):
        with pytest.raises(Damaged, match="a link or a file"):
            asyncio.run(call)
    assert sorted((tmp_path / "outside").rglob("*")) == before


def test_a_store_that_has_vanished_is_not_begun_again(tmp_path):
    store = FolderStore(tmp_path / "mount")
    asyncio.run(store.create(FIRST, b"value"))
    shutil.rmtree(tmp_path / "mount" / LEDGER)
    for name in (Name(LEDGER, 1), Name(SERIES, 10_000)):
        with pytest.raises(FileNotFoundError, match="mount"):
            asyncio.run(store.create(name, b"value"))
    assert not os.listdir(tmp_path / "mount")


def huge(path):
    path.touch()
    os.truncate(path, 1 << 36)


@pytest.mark.parametrize(
    ("make", "words"),
    [(os.mkfifo, "plain file"), (os.mkdir, "plain file"), (huge, "over the limit")],
)
def test_a_folder_reads_only_plain_files_of_a_sane_size(tmp_path, make, words):
    (tmp_path / "ledger/0").mkdir(parents=True)
    make(tmp_path / "ledger/0/0")
    with pytest.raises(Damaged, match=words):
        asyncio.run(FolderStore(tmp_path).get(FIRST))


@pytest.mark.parametrize("code", [errno.EEXIST, errno.EIO])
def test_a_link_whose_answer_was_lost_has_won(tmp_path, monkeypatch, code):
    link = os.link

    def unanswered(*names, **folders):
        link(*names, **folders)
        monkeypatch.setattr("gridsieve.ledger.folder._read", None)  # NFS may still say "absent"
        raise OSError(code, os.strerror(code))

    monkeypatch.setattr(os, "link", unanswered)
    assert asyncio.run(FolderStore(tmp_path).create(FIRST, b"mine")) == b"mine"
    assert os.listdir(tmp_path / "ledger/0") == ["0"]


def test_a_full_folder_says_so_and_keeps_no_part_of_the_value(tmp_path, monkeypatch):
    def full(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, "fsync", full)
    with pytest.raises(OSError, match=f"No space left on device: '{tmp_path}/ledger/0/0'"):
        asyncio.run(FolderStore(tmp_path).create(FIRST, b"value"))
    assert os.listdir(tmp_path / "ledger/0") == []


def test_a_value_is_synced_before_its_name_and_its_name_before_anybody_is_told(
    tmp_path, monkeypatch
):
    steps, link = [], os.link
    monkeypatch.setattr(
        os, "fsync", lambda fd: steps.append(Path(os.readlink(f"/proc/self/fd/{fd}")))
    )
    monkeypatch.setattr(os, "link", lambda *names, **at: (steps.append("link"), link(*names, **at)))
    way = [tmp_path / "ledger/0", tmp_path / "ledger", tmp_path, tmp_path.parent]
    asyncio.run(FolderStore(tmp_path).create(FIRST, b"value"))
    assert steps[0].name.startswith(folders.DRAFT) and steps[1:] == ["link", *way]
    steps.clear()
    asyncio.run(FolderStore(tmp_path).get(FIRST))  # its creator may have died before the sync
    assert steps == way


# A bucket


@contextmanager
def fake_s3(point_s3_at, put, get=(404, b""), resets=0):
    dropped = iter(range(resets, 0, -1))

    class Handler(BaseHTTPRequestHandler):
        def do_PUT(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if next(dropped, 0):
                self.request.setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("2i", 1, 0)
                )
                return os.close(self.request.detach())
            self.answer(*put)

        def do_GET(self):
            self.answer(*get)

        def answer(self, status, body, length=None):
            self.send_response(status)
            self.send_header("ETag", '"1"')
            self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
            self.send_header("Content-Length", str(length or len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        point_s3_at(f"127.0.0.1:{server.server_port}")
        try:
            yield BucketStore("s3://runs/one")
        finally:
            server.shutdown()


def test_a_server_that_overwrites_is_refused(point_s3_at):
    with (
        fake_s3(point_s3_at, put=(200, b"")) as store,
        pytest.raises(InputError, match="conditional"),
    ):
        asyncio.run(store.create(FIRST, b"value"))


def test_a_write_outlasts_a_connection_that_the_server_has_dropped(point_s3_at):
    with fake_s3(point_s3_at, put=(412, b""), get=(200, b"first"), resets=1) as store:
        assert asyncio.run(store.create(FIRST, b"second")) == b"first"


def test_a_conflict_is_no_answer_until_the_name_has_a_value(point_s3_at):
    with fake_s3(point_s3_at, put=(409, b"")) as store, pytest.raises(OSError, match="under way"):
        asyncio.run(store.create(FIRST, b"mine"))
    with fake_s3(point_s3_at, put=(412, b""), get=(200, b"mine")) as store:
        assert asyncio.run(store.create(FIRST, b"mine")) == b"mine"


def test_a_huge_object_is_refused_unread(point_s3_at):
    with fake_s3(point_s3_at, put=None, get=(200, b"", 1 << 40)) as store, pytest.raises(Damaged):
        asyncio.run(store.get(FIRST))


def test_a_refusal_is_told_without_the_credentials_that_it_repeats(point_s3_at):
    body = b"<Error><Message>Bad signature.</Message><AWSAccessKeyId>made-up-key</AWSAccessKeyId>"
    with fake_s3(point_s3_at, put=(403, body)) as store, pytest.raises(OSError) as raised:
        asyncio.run(store.create(FIRST, b"value"))
    assert str(raised.value) == "s3://runs/one: Bad signature."


def test_a_bucket_that_is_missing_or_out_of_reach_is_named(minio, point_s3_at, nowhere):
    for address, words in [(minio, "bucket does not exist"), (nowhere, "error sending request")]:
        point_s3_at(address)
        with pytest.raises(OSError, match=f"s3://absent/one: .*{words}"):
            asyncio.run(BucketStore("s3://absent/one").create(FIRST, b"value"))


def test_a_write_that_hangs_is_given_up_before_its_host_is_fenced(point_s3_at, monkeypatch):
    monkeypatch.setattr(bucket, "_WRITE_S", 0.2)

    async def write():
        with socket.create_server(("127.0.0.1", 0)) as deaf:
            point_s3_at(f"127.0.0.1:{deaf.getsockname()[1]}")
            await BucketStore("s3://runs").create(FIRST, b"value")

    with pytest.raises(ConnectionError, match="no answer in"):
        asyncio.run(write())


@pytest.mark.parametrize("url", ["s3://", "runs/one", "s3://key:secret@runs/one", "s3://runs/a//b"])
def test_what_is_no_bucket_is_refused(url, point_s3_at, nowhere):
    point_s3_at(nowhere)
    with pytest.raises(InputError) as raised:
        BucketStore(url)
    assert "secret" not in str(raised.value)


# The hosts' disks


def test_a_disk_keeps_its_identity_and_serves_one_start_at_a_time(tmp_path):
    with closing(SqliteDisk(tmp_path / "a")) as disk, pytest.raises(OSError, match="locked"):
        SqliteDisk(tmp_path / "a")
    with closing(SqliteDisk(tmp_path / "a")) as again, closing(SqliteDisk(tmp_path / "b")) as new:
        assert disk.id == again.id != new.id


def test_a_read_that_outlasts_its_hosts_disk_prints_no_traceback(tmp_path, caplog):
    """It was waiting for hosts that are cut off, as this one gave up."""

    async def leave():
        disk, asked = SqliteDisk(tmp_path / "a"), asyncio.Event()

        async def ask(*_):
            asked.set()
            await asyncio.Event().wait()

        voters = [Voter(host, disk.id, host) for host in "abc"]
        store = HostsStore(voters[0], [*"abc"], with_a_log(voters), disk, Mock(ask=ask))
        reading = asyncio.create_task(store.fetch(Name(SERIES, 0)))
        await asked.wait()
        disk.close()
        await store.close()
        await asyncio.sleep(0.01)
        await store.close()
        reading.cancel()
        await asyncio.gather(reading, return_exceptions=True)

    asyncio.run(leave())
    gc.collect()
    assert "HostsStore" not in caplog.text


def test_a_damaged_register_gives_no_vote_until_a_copy_has_replaced_it(tmp_path):
    with closing(SqliteDisk(tmp_path / "a")) as disk:
        asyncio.run(disk.update("", FIRST, lambda _: Register((7, SERIES))))
    with closing(sqlite3.connect(tmp_path / "a")) as database, database:
        (data,) = database.execute("SELECT register FROM registers").fetchone()
        database.execute("UPDATE registers SET register = ?", (data.replace(b"\7", b"\1"),))

    async def check(store):
        with pytest.raises(OSError, match="damaged"):
            await store.answer(Prepare("", FIRST, (8, SERIES)))
        await store.answer(Copy("", FIRST, Value(b"chosen", [], [])))
        assert await store.get(FIRST) == b"chosen"

    with closing(SqliteDisk(tmp_path / "a")) as disk:
        asyncio.run(check(HostsStore(Voter("a", disk.id, ""), ["a"], Ledger(), disk, Mock())))


def test_changes_that_wait_are_written_together_and_in_their_order(tmp_path):
    def promise(register):
        is_queued.wait()
        return Register((register.promised[0] + 1, ""))

    async def update(disk):
        updates = asyncio.gather(*(disk.update("", FIRST, promise) for _ in range(50)))
        await asyncio.sleep(0)
        is_queued.set()
        return [one.promised[0] for one in await updates]

    with closing(SqliteDisk(tmp_path / "a")) as disk:
        is_queued, disk._write = Event(), Mock(wraps=disk._write)
        assert asyncio.run(update(disk)) == [*range(1, 51)] and disk._write.call_count <= 2


@pytest.mark.parametrize(
    "back", ["as it was", "as new files", "into the same file", "with its times"]
)
def test_a_disk_tells_that_it_was_put_back_from_a_backup(tmp_path, monkeypatch, back):
    monkeypatch.setattr("gridsieve.ledger.disk._MEMORY", memory := tmp_path / "memory")
    memory.mkdir()

    def copy():
        with closing(SqliteDisk(tmp_path / "own/a")) as disk:
            return disk.copy

    first = copy()
    shutil.copytree(tmp_path / "own", tmp_path / "backup")
    assert copy() == first
    if back == "into the same file":
        shutil.copyfile(tmp_path / "backup/a", tmp_path / "own/a")
    else:
        shutil.rmtree(memory)  # a reboot
    if back == "with its times":
        os.utime(tmp_path / "backup/a", (0, 0))
        shutil.copy2(tmp_path / "backup/a", tmp_path / "own/a")
    if back == "as new files":
        shutil.rmtree(tmp_path / "own")
        (tmp_path / "backup").rename(tmp_path / "own")
    assert copy() == copy() and (copy() == first) == (back == "as it was")


@only_hosts
def test_a_host_votes_only_for_those_who_know_the_secret(specs):
    async def check():
        async with clients(specs[:1]) as (_, (voter,)):
            with closing(TcpNetwork(b"another", locate)) as network, pytest.raises(WrongSecret):
                await network.ask(voter.host, Read("", FIRST))
            with closing(TcpNetwork(SECRET, locate)) as network:
                assert (await network.ask(voter.host, Read("", FIRST))).voter == voter
                with pytest.raises(ConnectionError, match="nobody serves tea"):
                    await network.call(voter.host, Call("tea", b""))
                assert await network.call(voter.host, Call("echo", b"\xff")) == b"\xff"

    asyncio.run(check())
