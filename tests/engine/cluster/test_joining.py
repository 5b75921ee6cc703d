"""How hosts find their run, or begin it. These seats are real, and have no launcher."""

import asyncio
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count
from threading import Event

import pytest
from live_rigs import NAMES, scenario, wait_for
from machine_share import free_port
from msgspec.structs import replace
from s3_server import KEY, SECRET_KEY

from gridsieve import scenario as scenarios
from gridsieve.engine.cluster import collecting, parts, terms
from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.seat import Seat
from gridsieve.errors import InputError, SimulatorError, Superseded
from gridsieve.ledger.entries import encode
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.hosts import HostsStore
from gridsieve.ledger.log import Breach, Report, read_segment
from gridsieve.ledger.store import Damaged, Name
from gridsieve.records.mirror import read_ledger
from gridsieve.runfolder.names import READ
from gridsieve.system import cgroups, folders

PATIENT_S, BRIEF_S = 60.0, 0.5


class Fleet:
    def __init__(self, root, exits):
        self.root, self.store, self.port = root, None, free_port()
        self._exits, self._open, self._numbers = exits, set(), count()
        self._pool = exits.enter_context(ThreadPoolExecutor(8))
        exits.callback(lambda: [self.close(seat) for seat in list(self._open)])

    def seat(self, index, count=3, *, out="out", folder=None, rounds=100, secret=b"s", **more):
        """On an empty disk, unless it is given a ``folder``."""
        (folder := folder or self.root / f"disk-{next(self._numbers)}").mkdir(exist_ok=True)
        own = {name: more.pop(name) for name in ("slowdown", "resumes") if name in more}
        options = {"port": self.port, "store": self.store, "wait_s": PATIENT_S} | more
        hosts = Hosts(options.pop("names", NAMES[:count]), index, **options)
        model = scenarios.loads(scenario(rounds, islands=6))
        self._open.add(seat := Seat(model, self.root / out, folder, hosts, secret, **own))
        return seat

    def start(self, seat):
        return self._pool.submit(seat.join)

    def join(self, *seats):
        for joining in [self.start(seat) for seat in seats]:
            joining.result()
        return seats

    def begin(self, count=3):
        seats = self.join(*(self.seat(index, count) for index in range(count)))
        wait_for(lambda: all(seat.duties() for seat in seats))
        return seats

    def close(self, seat):
        self._open.remove(seat)
        seat.close()


@pytest.fixture
def disks(tmp_path):
    with ExitStack() as exits:
        yield Fleet(tmp_path, exits)


@pytest.fixture
def shared(disks, tmp_path):
    disks.store = str(tmp_path / "store")
    return disks


@pytest.fixture(params=["disks", "shared"])
def fleet(request):
    return request.getfixturevalue(request.param)


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0)])
def test_hosts_that_come_in_any_order_begin_one_run_and_share_its_islands(fleet, order):
    seats, joinings = [fleet.seat(index) for index in order], []
    for seat in seats:
        assert not any(one.has_begun for one in seats)
        joinings.append(fleet.start(seat))
        time.sleep(0.2)
    for joining in joinings:
        joining.result()
    wait_for(lambda: all(len(seat.duties()) == 2 for seat in seats))
    assert len({seat.run for seat in seats}) == len({seat.key("some") for seat in seats}) == 1


def test_islands_are_placed_by_each_hosts_cores(shared, monkeypatch):
    cores = iter([1, 2])
    monkeypatch.setattr(cgroups, "cores", lambda: next(cores))
    seats = shared.begin(2)
    assert sorted(len(seat.duties()) for seat in seats) == [2, 4]


def test_no_run_begins_without_a_host_and_the_others_say_why(fleet):
    guest = fleet.start(fleet.seat(1))
    first = fleet.seat(0, wait_s=3.0)
    with pytest.raises(SimulatorError, match=r"no answer from host 2 \(127.0.0.3\) in 3 s"):
        first.join()
    fleet.close(first)
    with pytest.raises(SimulatorError, match=r"host 0 .* has given up"):
        guest.result()
    assert not first.has_begun


OTHER = {
    "another scenario": {"rounds": 101},
    "another --slowdown": {"slowdown": 2.0},
    "another --spread": {"spread": True},
    "another secret": {"secret": b"other"},
}


@pytest.mark.parametrize("words", [*OTHER, "another number of --hosts"])
def test_a_host_with_other_terms_is_turned_away_at_the_roll_call(disks, words):
    first = disks.start(disks.seat(0, 2))
    other = disks.seat(1, **{"count": 2} | OTHER.get(words, {"count": 3}))
    with pytest.raises(InputError, match=words):
        other.join()
    disks.close(other)
    disks.join(disks.seat(1, 2))
    first.result()


@pytest.mark.parametrize("words", [*OTHER, "another version of gridsieve"])
def test_and_later_before_the_run_has_heard_of_it(fleet, monkeypatch, words):
    first, second, _ = fleet.begin()
    fleet.close(second)
    if words not in OTHER:
        monkeypatch.setattr(terms, "build", lambda: "99")
    with pytest.raises(InputError, match=words):
        fleet.seat(1, **OTHER.get(words, {})).join()
    first.refresh()
    assert len(first.ledger.writers) == 3 and first.ledger.is_live(second.writer)


@pytest.mark.parametrize("index", [0, 1])
def test_a_replacement_under_another_name_takes_over_at_once_and_the_old_machine_ends(fleet, index):
    seats = fleet.begin()
    old, islands = seats[index], seats[index].duties().keys()
    names = [*NAMES[:index], "127.0.0.9", *NAMES[index + 1 :]]
    (new,) = fleet.join(fleet.seat(index, names=names, resumes=True))
    wait_for(lambda: new.duties().keys() == islands)
    with pytest.raises(SimulatorError, match="another machine has replaced this one"):
        with suppress(Superseded):
            wait_for(old.check)
        old.join()
    new.serve("greeting", lambda body: body + b" back")
    wait_for(lambda: seats[2].ledger.is_live(new.writer))
    assert seats[2].address_of(new.writer) == "127.0.0.9"
    assert seats[2].call(new.writer, "greeting", b"hello") == b"hello back"
    with pytest.raises(ConnectionError):
        seats[2].call(old.writer, "greeting", b"hello")


def test_a_new_out_is_refused_while_the_others_are_in_the_old_run(fleet):
    first, *_ = fleet.begin()
    fleet.close(first)
    with pytest.raises(InputError, match=r"another --out \(.*/out\)"):
        fleet.seat(0, out="new").join()


def test_after_all_have_died_the_same_disks_go_on(fleet):
    seats = fleet.begin()
    for seat in seats:
        seat.cut(b"", [Report(island, 0, 7, 0, True) for island in seat.duties()])
    wait_for(lambda: all(seat.confirmed == seat.count for seat in seats))
    for seat in seats:
        fleet.close(seat)
    again = fleet.join(*(fleet.seat(seat.index, folder=seat.folder) for seat in seats))
    wait_for(lambda: all(len(seat.duties()) == 2 for seat in again))
    duties = [duty for seat in again for duty in seat.duties().values()]
    assert all(duty.base.rounds.stop == 7 for duty in duties)


def test_neighbors_that_leave_at_once_first_hand_over_their_votes_and_logs(disks):
    """Hosts 1 and 2 keep host 0's log, and with host 3 they are most of the ledger's voters."""
    names = [f"127.0.0.{1 + index}" for index in range(6)]
    seats = disks.join(*(disks.seat(index, names=names) for index in range(6)))
    for seat in seats:
        seat.cut(b"", [Report(island, 0, 7, 0, True) for island in wait_for(seat.duties)])

    def leave(seat):
        assert seat.leave(PATIENT_S)
        disks.close(seat)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(leave, seats[1:4]))
    staying = [seats[0], *seats[4:]]
    wait_for(lambda: sum(len(seat.duties()) for seat in staying) == 6, 10)
    for seat in staying:
        number = seat.cut(b"")
        wait_for(lambda seat=seat, number=number: seat.confirmed > number, 10)
        for base in filter(None, (duty.base for duty in seat.duties().values())):
            assert seat.logs.segment(base.writer, base.end - 1).progress


@pytest.mark.parametrize("store", ["none", "empty", "another run's"])
def test_a_folder_goes_on_only_in_the_store_of_its_run(shared, tmp_path, store):
    """Else its copy of the ledger would grow into a second run, with a verdict of its own."""
    (first,) = shared.begin(1)
    shared.close(first)
    before = read_ledger(first.folder).entries
    shared.store = None if store == "none" else str(tmp_path / "other")
    if store == "another run's":
        shared.begin(1)
    with pytest.raises(InputError, match=r"kind of store|that is not in|ledger of another run"):
        shared.seat(0, 1, folder=first.folder, resumes=True).join()
    assert read_ledger(first.folder).entries == before
    assert (tmp_path / "other").exists() == (store == "another run's")


def test_a_store_that_the_hosts_do_not_share_is_named(shared, tmp_path):
    first = shared.start(shared.seat(0, 2))
    with pytest.raises(SimulatorError, match=r"has begun no run in .*/elsewhere"):
        shared.seat(1, 2, store=str(tmp_path / "elsewhere"), wait_s=1.0).join()
    first.result()


def test_a_bucket_that_does_not_answer_is_named_without_its_keys(disks, point_s3_at, nowhere):
    point_s3_at(nowhere)
    with pytest.raises(SimulatorError, match="s3://runs/a cannot be used") as caught:
        disks.seat(0, 1, store="s3://runs/a", wait_s=BRIEF_S).join()
    assert KEY not in str(caught.value) and SECRET_KEY not in str(caught.value)


def test_a_host_outlasts_an_outage_only_while_it_has_rounds_to_run(shared, tmp_path):
    (seat,) = shared.join(shared.seat(0, 1, wait_s=BRIEF_S))
    duties = wait_for(seat.duties)
    (tmp_path / "store").rename(tmp_path / "unmounted")
    for rounds in range(100):
        seat.cut(b"", [Report(island, 0, rounds, 0, True) for island in duties])
        time.sleep(4 * BRIEF_S / 100)
    assert seat.trouble
    seat.check()
    with pytest.raises(SimulatorError, match=r"can be confirmed: .*/store.* Nothing is lost"):
        wait_for(seat.check)
    shared.close(seat)
    (tmp_path / "unmounted").rename(tmp_path / "store")
    (again,) = shared.join(shared.seat(0, 1, folder=seat.folder))
    assert {duty.base.rounds.stop for duty in wait_for(again.duties).values()} == {99}


def part_of_a_run(fleet, tmp_path, **label):
    first, second = fleet.begin(2)
    for seat in first, second:
        fleet.close(seat)
    part = shutil.move(second.folder, tmp_path / "host-1")
    parts.Label(terms.Out.of(tmp_path / "out"), **label).save(part)
    return part, Hosts(NAMES[:2], 1, data=tmp_path)


@pytest.mark.parametrize(
    ("out", "folder_on", "host_0_has_it", "goes_on"),
    [
        ("out", None, False, True),
        ("new", None, False, False),
        ("out", 0, True, False),
        ("out", 2, True, True),
        ("out", 2, False, False),
    ],
)
def test_a_part_goes_on_until_host_0_has_its_run_and_is_else_set_aside(
    disks, tmp_path, out, folder_on, host_0_has_it, goes_on
):
    part, hosts = part_of_a_run(disks, tmp_path, folder_on=folder_on)
    run = parts.run_in(part)
    with parts.holding(tmp_path / out, hosts, lambda: run if host_0_has_it else "") as folder:
        assert folder == part and parts.run_in(folder) == (run if goes_on else "")
        assert parts.run_in(parts.find(tmp_path / "out", hosts)) == run
        assert parts.run_in(parts.find(tmp_path / "elsewhere", hosts, run)) == run


def test_two_parts_of_one_run_are_both_kept(disks, tmp_path):
    part, hosts = part_of_a_run(disks, tmp_path)
    for name in "ab":
        shutil.copytree(part, tmp_path / name)
        (tmp_path / name / "records" / name).touch()
    for name in "ab":
        shutil.rmtree(part, ignore_errors=True)
        (tmp_path / name).rename(part)
        with parts.holding(tmp_path / "new", hosts, str):
            assert not parts.run_in(part)
    assert sorted(path.name for path in tmp_path.glob("earlier-*/records/?")) == ["a", "b"]


def test_a_part_that_is_in_use_stays_where_it_is(disks, tmp_path):
    part, hosts = part_of_a_run(disks, tmp_path, folder_on=0)
    with folders.running(part), pytest.raises(InputError, match="still going on"):
        parts.holding(tmp_path / "out", hosts, str).__enter__()
    assert parts.run_in(part) and not list(tmp_path.glob("earlier-*"))


@pytest.mark.parametrize("number", [0, 1])
def test_a_store_that_has_lost_an_entry_gets_no_other_in_its_place(shared, tmp_path, number):
    shared.close(*shared.begin(1))
    (lost := tmp_path / "store/ledger/0" / str(number)).unlink()
    with pytest.raises(SimulatorError, match=f"{lost} is missing"):
        shared.seat(0, 1, resumes=True, wait_s=BRIEF_S).join()
    assert not lost.exists()


def logged_rounds(fleet, rounds):
    """A host that is killed after an order, and so many rounds, each in a segment."""
    (seat,) = fleet.begin(1)
    seat.order("an order", lambda _: ([0], b""))
    for done in range(rounds + 1):
        seat.cut(b"", [Report(island, 0, done, 0, True) for island in seat.duties()])
        wait_for(lambda: seat.confirmed == seat.count)
    fleet.close(seat)
    return seat


def test_a_hole_in_a_log_is_not_taken_for_its_end(shared, tmp_path):
    first = logged_rounds(shared, 20)
    (tmp_path / "store" / first.writer / "0/6").unlink()
    (second,) = shared.join(shared.seat(0, 1, resumes=True))
    assert {duty.base.rounds.stop for duty in wait_for(second.duties).values()} == {20}


def test_a_log_that_is_ahead_of_its_ledger_goes_on_only_with_the_lost_entry(shared, tmp_path):
    first = logged_rounds(shared, 2)
    (lost := tmp_path / "store/ledger/0" / str(len(first.ledger) - 1)).unlink()
    with pytest.raises(SimulatorError, match=f"{lost} is missing"):
        (refused := shared.seat(0, 1, resumes=True, wait_s=BRIEF_S)).join()
    shared.close(refused)
    assert not lost.exists()
    (second,) = shared.join(shared.seat(0, 1, resumes=True, folder=first.folder))
    assert lost.exists() and [*second.ledger.orders] == ["an order"]


@pytest.mark.parametrize("is_last", [True, False])
def test_a_segment_that_was_thinned_after_its_stores_copy_ends_does_not_count(
    shared, tmp_path, is_last
):
    first, store = logged_rounds(shared, 3), FolderStore(tmp_path / "store")
    length = asyncio.run(store.length(first.writer))
    name = Name(first.writer, length - 1 if is_last else 1)
    thinned = replace(asyncio.run(read_segment(store, name)), shrunk_after=Name(first.writer, 999))
    asyncio.run(store.shrink(name, encode(name, thinned)))
    second = shared.seat(0, 1, resumes=True, wait_s=2.0)
    with pytest.raises((SimulatorError, Damaged), match=r"/999"):
        second.join()
        wait_for(second.duties)
        second.logs.counted_segment(first.writer, name.number)


@pytest.mark.parametrize("lost", [None, 2, -1])
def test_gather_does_not_take_a_lost_entry_for_the_end_of_the_run(shared, tmp_path, lost):
    first, notes = logged_rounds(shared, 2), []
    if lost is not None:
        (path := tmp_path / "store/ledger/0" / str(lost % len(first.ledger))).unlink()
    with collecting.in_store(shared.store, "", None) as found:
        found.copy_to(tmp_path / "new", None, [], notes.append)
    assert notes == ([] if lost is None else [f"not all logs could be fetched: {path} is missing"])
    assert (tmp_path / "new/records" / READ).exists() == (lost is None)


def test_a_folder_that_has_lost_the_log_of_a_break_is_refused(disks):
    (first,) = disks.begin(1)
    wait_for(first.duties)
    first.cut(b"", [Report(0, 0, 7, 0, True, breaches=[Breach("safe", 5)])])
    wait_for(lambda: first.ledger.islands[0].breaks)
    disks.close(first)
    for path in first.folder.glob("records/*.log"):
        path.unlink()
    with pytest.raises(Damaged, match=r"\*\.log is missing"):
        disks.seat(0, 1, resumes=True, folder=first.folder).join()


def test_a_folder_whose_ledger_is_older_than_its_log_is_refused(disks):
    first = logged_rounds(disks, 2)
    path = first.folder / "records/ledger"
    path.write_bytes(older := path.read_bytes()[: -4 - len(first.ledger.values[-1])])
    with pytest.raises(Damaged, match=f"of {path} is missing"):
        disks.seat(0, 1, resumes=True, folder=first.folder).join()
    assert path.read_bytes() == older


def test_nobody_waits_for_ever_for_a_segment_that_the_store_has_lost(shared, tmp_path):
    (first,) = shared.begin(1)
    for rounds in range(3):
        last = first.cut(b"", [Report(island, 0, rounds, 0, True) for island in first.duties()])
        wait_for(lambda: first.confirmed == first.count)
    assert first.leave(PATIENT_S)
    shared.close(first)
    (tmp_path / "store" / first.writer / "0" / str(last - 1)).unlink()
    (second,) = shared.join(shared.seat(0, 1, resumes=True, wait_s=2.0))
    fetching = second.logs.fetch([0])

    def read():
        with suppress(OSError):
            second.logs.counted_segment(first.writer, last - 1)

    with pytest.raises(Damaged, match="lost a part of a log"):
        wait_for(read)
    assert f"{first.writer}/0/{last - 1} is missing" in fetching.result()


def test_a_host_whose_log_has_lost_both_other_keepers_goes_on_as_a_new_writer(disks):
    names = [f"127.0.0.{1 + index}" for index in range(5)]
    seats = disks.join(*(disks.seat(index, names=names, wait_s=3.0) for index in range(5)))
    first, islands = seats[0], wait_for(seats[0].duties)
    last = first.cut(b"", [Report(island, 0, 7, 0, True) for island in islands])
    wait_for(lambda: first.confirmed > last)
    for seat in seats[1:3]:
        disks.close(seat)
    with pytest.raises(Superseded):
        wait_for(first.check)
    assert all(first.ledger.islands[one].spans[-1].rounds.stop == 7 for one in islands)
    wait_for(lambda: not any(first.refresh() or first.ledger.is_live(s.writer) for s in seats[1:3]))
    first.join()
    wait_for(lambda: first.confirmed)


@pytest.mark.parametrize("disk", ["its own", "an old copy", "its own, after a reboot"])
def test_with_one_of_three_lost_another_restarts_if_it_surely_has_its_votes(
    disks, tmp_path, monkeypatch, disk
):
    monkeypatch.setattr("gridsieve.ledger.disk._MEMORY", memory := tmp_path / "memory")
    memory.mkdir()
    first, second, third = disks.begin()
    disks.close(first)
    shutil.copytree(second.folder, tmp_path / "old", ignore=shutil.ignore_patterns("spool"))
    last = max(third.cut(b""), third.cut(b""))
    wait_for(lambda: third.confirmed > last)
    disks.close(second)
    if "reboot" in disk:
        shutil.rmtree(memory)
    folder = tmp_path / "old" if "copy" in disk else second.folder
    if disk == "its own":
        (again,) = disks.join(disks.seat(1, folder=folder))
        wait_for(lambda: again.duties() and again.confirmed)
    else:
        with pytest.raises(SimulatorError, match="it needs each of them"):
            disks.seat(1, folder=folder, wait_s=BRIEF_S).join()


def test_a_host_that_leaves_stays_until_the_replacement_before_it_has_its_copies(
    disks, monkeypatch
):
    may_copy, copy = Event(), HostsStore.copy

    async def slowly(self, first, count):
        while not may_copy.is_set():
            await asyncio.sleep(0.01)
        return await copy(self, first, count)

    _, second, third = disks.begin()
    assert second.leave(PATIENT_S) and not second.is_needed
    disks.close(second)
    monkeypatch.setattr("gridsieve.ledger.repair._STALLED_S", PATIENT_S)
    monkeypatch.setattr(HostsStore, "copy", slowly)
    (new,) = disks.join(disks.seat(1))
    assert new.is_catching_up()
    assert third.leave(4.0, lambda _: may_copy.set()) and may_copy.is_set()
    assert not third.is_needed and not new.is_catching_up()
    disks.close(third)
    new.leave(BRIEF_S)
    assert new.is_needed  # one host alone would be left


def test_but_not_for_a_third_copy(disks, monkeypatch):
    async def never_of_a_new_log(self, first, count):
        if (self, first.series) not in known:
            return await asyncio.sleep(0.05, 0)
        return await copy(self, first, count)

    names, copy = [f"127.0.0.{1 + index}" for index in range(4)], HostsStore.copy
    seats = disks.join(*(disks.seat(index, names=names) for index in range(4)))
    stores = [seat._disks for seat in seats]
    wait_for(lambda: all(len(one._ledger.writers) == 4 and one.repair.is_whole() for one in stores))
    known = {(one, log) for one in stores for log in one.repair.logs_to_keep()}
    monkeypatch.setattr(HostsStore, "copy", never_of_a_new_log)
    assert seats[3].leave(4.0) and not seats[3].is_needed


def test_backups_whose_votes_are_torn_go_on_from_their_ledgers_and_logs(disks, tmp_path):
    seats = disks.begin()
    for seat in seats:
        for rounds in range(4):
            seat.cut(b"", [Report(island, 0, rounds, 0, True) for island in seat.duties()])
            wait_for(lambda seat=seat: seat.confirmed == seat.count)
    for seat in seats:
        disks.close(seat)
    backups = [shutil.copytree(one.folder, tmp_path / f"backup-{one.index}") for one in seats]
    for first, backup in zip(
        (0, 4096, 4 * 4096), backups, strict=True
    ):  # of the pages that are lost
        path = backup / "records/registers.db"
        path.write_bytes(path.read_bytes()[:first].ljust(path.stat().st_size, b"x"))
    for again in disks.join(*(disks.seat(at, folder=one) for at, one in enumerate(backups))):
        assert {duty.base.rounds.stop for duty in wait_for(again.duties).values()} == {3}
    assert all(any(one.glob("records/registers.db.torn-*")) for one in backups)


def test_a_host_that_rejoins_by_its_first_command_finds_anothers_replacement(disks):
    _, second, third = disks.begin()
    disks.close(second)
    (new,) = disks.join(disks.seat(1, names=[NAMES[0], "127.0.0.9", NAMES[2]]))
    new.serve("greeting", bytes.upper)
    wait_for(lambda: not new.is_catching_up())
    disks.close(third)
    (again,) = disks.join(disks.seat(2, folder=third.folder))
    assert again.call(new.writer, "greeting", b"hello") == b"HELLO"
    assert again.address_of(new.writer) == "127.0.0.9"


def test_a_host_rejoins_although_the_name_of_a_dead_one_is_gone(disks, monkeypatch):
    known = dict(zip(names := ["alder", "birch", "cedar"], NAMES, strict=False))
    monkeypatch.setattr(
        socket,
        "gethostbyname",
        lambda name: socket.inet_ntoa(socket.inet_aton(known.get(name, name))),
    )
    options = {"names": names, "ssh": "true"}
    _, second, third = disks.join(*(disks.seat(index, **options) for index in range(3)))
    disks.close(third)
    disks.close(second)
    del known["cedar"]
    (again,) = disks.join(disks.seat(1, folder=second.folder, **options))
    wait_for(lambda: again.confirmed)
    with pytest.raises(InputError, match="'cedar' has no IPv4 address"):
        disks.seat(0, port=free_port(), **options).join()


def test_a_name_server_that_hangs_holds_up_no_call_to_a_known_host(disks, monkeypatch):
    first, second = disks.begin(2)
    is_back = Event()
    monkeypatch.setattr(socket, "gethostbyname", lambda name: is_back.wait() and name)
    try:
        assert first.address_of(second.writer) == NAMES[1]
    finally:
        is_back.set()


def test_an_alias_leads_the_others_to_a_replacement(disks, tmp_path):
    """In place of ssh, a script tells the alias."""
    (alias := tmp_path / "alias").write_text(f"hostname {NAMES[1]}")
    (tmp_path / "ssh.sh").write_text(f"cat {alias}")
    options = {"names": [NAMES[0], "far.invalid", NAMES[2]], "ssh": f"sh {tmp_path}/ssh.sh"}
    first, old, _ = disks.join(*(disks.seat(index, **options) for index in range(3)))
    disks.close(old)
    alias.write_text("hostname 127.0.0.9")
    (new,) = disks.join(disks.seat(1, **options))
    new.serve("greeting", bytes.upper)

    def greet():
        with suppress(OSError):
            return first.call(new.writer, "greeting", b"hello")

    assert wait_for(greet, 20) == b"HELLO" and first.address_of(new.writer) == "127.0.0.9"
