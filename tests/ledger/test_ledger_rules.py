"""Which entries may follow which, where islands go, and what a stranger's bytes can do."""

import asyncio
from collections import Counter
from unittest import mock
from zlib import crc32

import fleets
import pytest
import virtual_time
from hypothesis import given
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace
from simulated_machines import Disk
from virtual_time import now

from gridsieve.errors import InputError
from gridsieve.ledger import entries, placement
from gridsieve.ledger.entries import (
    Abandon,
    Break,
    ChangeVoters,
    Decline,
    End,
    Fence,
    Join,
    Order,
    Placement,
    Progress,
    Release,
    Start,
    Strand,
    Takeover,
    Verdict,
)
from gridsieve.ledger.folder import FolderSpool, FolderStore
from gridsieve.ledger.log import Log, Report
from gridsieve.ledger.member import Member, Settings
from gridsieve.ledger.proof import read
from gridsieve.ledger.registers import is_quorum
from gridsieve.ledger.state import Ledger, Refused
from gridsieve.ledger.store import LEDGER, Damaged, Name, Voter

A, B, C, D = (letter * 16 for letter in "abcd")
VOTER = Voter("host", "disk", "start")


def ledger_of(sizes, capacities, spread=1):
    ledger = Ledger()
    ledger.apply(Start(A, {}, sizes, spread))
    for number, capacity in enumerate(capacities):
        join(ledger, f"{10 + number:x}" * 16 if number < 4 else f"{number:016x}", capacity)
    ledger.apply(Takeover(A, placement.place(ledger)))
    return ledger


def join(ledger, writer, capacity=100, host=None):
    ledger.apply(Join(writer, Voter(host or writer, "", ""), capacity))
    return ledger.writers[writer]


def reached(rounds, *, island=0, epoch=0, first_round=0, orders=0, checkpoint=0):
    return [Progress(island, epoch, 0, checkpoint, first_round, rounds, orders)]


def controllers(ledger):
    return [sum(ledger.islands[one].size for one in writer.owns) for writer in ledger.live()]


@pytest.mark.parametrize(
    ("entry", "words"),
    [
        (Start(B, {}, [1]), "has begun"),
        (Join(A, VOTER, 1), "joined before"),
        (Order(D, "1", [0], b""), "part of the run"),
        (Order(A, "first", [0], b""), "has been entered"),
        (Order(A, "1", [1], b""), "island 1 has ended"),
        (Order(A, "1", [2], b""), "the run's islands"),
        (Order(A, "1", [0, 0], b""), "each once"),
        (Takeover(A, [Placement(0, B, [D])]), "not part of the run"),
        (Takeover(A, [Placement(1, A)]), "has ended"),
        (Break(B, 0, "range", 5), "does not own"),
        (Break(A, 0, "safe", 5), "broken before"),
        (End(A, 3, reached(9)), "has not been obeyed"),
        (End(B, 3, reached(9, orders=1)), "does not own"),
        (Release(A, 3, reached(9, epoch=1)), "does not own"),
        (Release(A, 3, reached(9) * 2), "each once"),
        (Release(A, 3, reached(9, checkpoint=3)), "do not count"),
        (Fence(B, A, 3, reached(2, first_round=4)), "count twice"),
        (Decline(B, [0]), "does not run"),
        (Abandon(B, [0]), "does not own"),
        (Fence(B, D, 0, []), "no such writer"),
        (Strand(B, D), "no such writer"),
        (ChangeVoters(A, []), "fewer"),
        (Verdict(A, b""), "has not ended"),
    ],
)
def test_an_entry_that_cannot_follow_is_refused_and_changes_nothing(entry, words):
    ledger = ledger_of([4, 4], [10, 10])
    ledger.apply(ChangeVoters(A, [VOTER]))
    ledger.apply(Order(B, "first", [0], b""))
    ledger.apply(Break(A, 0, "safe", 3))
    ledger.apply(End(B, 2, reached(9, island=1)))
    before = repr(vars(ledger))
    with pytest.raises(Refused, match=words):
        ledger.apply(entry)
    assert repr(vars(ledger)) == before


def test_an_entry_of_a_copy_that_went_on_by_itself_is_refused():
    one, other = ledger_of([4], [10]), ledger_of([4], [10])
    one.apply(Order(A, "here", [0], b""))
    other.apply(Order(A, "there", [0], b""))
    other.apply(later := Order(A, "later", [0], b"", follows=other.head))
    with pytest.raises(Refused, match="follows other entries"):
        one.apply(later)


def test_islands_pass_over_a_host_that_is_full_until_it_has_ended_one():
    ledger = ledger_of([4, 4, 4], [10, 10, 10])
    ledger.apply(Fence(A, C, 0, []))
    for full in A, B:
        ledger.apply(Takeover(A, placement.place(ledger)))
        assert ledger.islands[2].owner == full
        ledger.apply(Decline(full, [2]))
    assert not placement.place(ledger) and not ledger.is_over()
    ledger.apply(End(B, 1, reached(9, island=1)))
    assert placement.place(ledger) == [Placement(2, B)]


def test_a_host_with_no_room_at_all_is_passed_over_until_another_has_gone():
    ledger = ledger_of([4, 4], [10, 10, 10])
    ledger.apply(Fence(A, B, 0, []))
    ledger.apply(Takeover(A, placement.place(ledger)))
    ledger.apply(Decline(C, [1]))
    assert placement.place(ledger) == [Placement(1, A)]
    ledger.apply(Fence(C, A, 0, []))
    assert {one.owner for one in placement.place(ledger)} == {C}


def test_only_the_segments_and_rounds_that_entries_name_count():
    ledger = ledger_of([4], [10, 10])
    join(ledger, C, host=A)
    ledger.apply(Fence(C, A, 7, reached(100)))
    ledger.apply(Fence(B, C, 5, reached(180, epoch=1, first_round=130)))
    ledger.apply(Takeover(B, placement.place(ledger)))
    join(ledger, D)
    ledger.apply(Fence(D, B, 9, []))  # it had logged nothing of the island
    ledger.apply(Takeover(D, placement.place(ledger)))
    ledger.apply(End(D, 2, reached(200, epoch=3, first_round=180)))
    (island,) = ledger.islands
    assert [(span.writer, span.segments, span.rounds) for span in island.spans] == [
        (A, range(7), range(100)),
        (C, range(5), range(130, 180)),
        (D, range(2), range(180, 200)),
    ]
    ledger.apply(Verdict(D, b""))
    with pytest.raises(Refused, match="has its verdict"):
        ledger.apply(Verdict(D, b"another"))


def test_a_stranded_writers_islands_run_again_if_its_log_is_fenced_before_the_verdict():
    ledger = ledger_of([4], [10, 10])
    ledger.apply(Strand(B, A))
    assert ledger.is_over() and not ledger.islands[0].ended
    ledger.apply(Fence(B, A, 4, reached(50)))
    assert not ledger.is_over() and placement.place(ledger) == [Placement(0, B)]


def test_islands_go_by_capacity():
    assert controllers(ledger_of([16] * 20, [100, 400, 500])) == [32, 128, 160]


def test_the_islands_of_a_lost_host_are_shared_and_no_others_move():
    ledger = ledger_of([16] * 12, [100] * 4)
    lost = set(ledger.writers[D].owns)
    ledger.apply(Fence(A, D, 0, []))
    ledger.apply(Takeover(A, moves := placement.place(ledger)))
    assert {one.island for one in moves} == lost and controllers(ledger) == [64] * 3


def test_a_lost_hosts_islands_stay_together_while_the_loads_stay_about_even():
    ledger = ledger_of([10] * 1000, [500] * 20)
    ledger.apply(Fence(A, D, 1, [reached(9, island=one)[0] for one in ledger.writers[D].owns]))
    ledger.apply(Takeover(A, moves := placement.place(ledger)))
    assert len({one.owner for one in moves}) <= 10 and max(controllers(ledger)) <= 560


@pytest.mark.parametrize(("capacity", "moved"), [(96, 0), (80, 2), (20, 4)])
def test_a_late_host_takes_islands_only_from_overloaded_ones(capacity, moved):
    ledger = ledger_of([16] * 12, [capacity] * 2)
    moves = placement.relieve(ledger, join(ledger, C, capacity))
    assert len(moves) == moved
    if moves:
        ledger.apply(Takeover(C, moves))
        island, owner = moves[0].island, ledger.islands[moves[0].island].owner
        assert owner != C  # until that has stopped it
        assert not {one.island for one in moves} & {
            one.island for one in placement.relieve(ledger, join(ledger, D, capacity))
        }
        ledger.apply(Release(owner, 1, reached(5, island=island)))
        assert (ledger.islands[island].owner, ledger.islands[island].epoch) == (C, 1)


@pytest.mark.parametrize(("spread", "moved"), [(1, 0), (2, 0), (8, 2)])
def test_a_late_host_joins_a_crew_that_is_short(spread, moved):
    ledger = ledger_of([16] * 2, [100] * 2, spread)
    moves = placement.reinforce(ledger, join(ledger, C, 100))
    assert [(one.owner, len(one.helpers)) for one in moves] == [(A, 2), (B, 2)][:moved]
    if moves:
        ledger.apply(Takeover(C, moves))
        assert not placement.reinforce(ledger, ledger.writers[C])


def test_a_spread_island_stays_in_one_group_and_outlasts_its_helpers():
    ledger = ledger_of([16] * 64, [100] * 32, spread=8)
    crews = Counter(frozenset([one.owner, *one.helpers]) for one in ledger.islands)
    assert [(len(crew), count) for crew, count in crews.items()] == [(8, 16)] * 4
    assert {len(writer.owns) for writer in ledger.live()} == {2}
    island = ledger.islands[0]
    lost, restarted, *others = island.helpers
    join(ledger, heir := "e" * 16, host=restarted)
    for helper in (lost, restarted):
        ledger.apply(Fence(heir, helper, 0, []))
    assert (island.epoch, island.helpers) == (0, [*others, heir])


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ("s", True), ("r", True), ("n", False),
        ("ss", True), ("s-", False), ("rr", True), ("sn", True), ("nn", False),
        ("ss-", True), ("sr-", False), ("sn-", False), ("rrr", True), ("rrn", True), ("snn", False),
        ("ss--", False), ("sss--", True), ("ssrr-", False), ("rrrnn", True),
        ("css", True), ("crr", True), ("cns", False), ("ccr", False), ("ccc", True), ("ccn", True),
        ("rr-", False), ("rr-!", True), ("sr-!", False), ("cr-!", False), ("rn-!", False),
        ("ccr!", True), ("snn!", False),
    ],
)  # fmt: skip
def test_a_quorum(answers, expected):
    """Each voter is the same, restarted, on a new disk or a copy, or silent. ! is a last resort."""
    is_last_resort, answers = answers.endswith("!"), answers.rstrip("!")
    voters = [Voter(str(at), "disk", "start", copy="first") for at in range(len(answers))]
    kinds = {
        "s": {},
        "r": {"start": "later"},
        "n": {"start": "later", "disk": "new"},
        "c": {"start": "later", "copy": "another"},
    }
    answering = {
        voter.host: replace(voter, **kinds[one])
        for voter, one in zip(voters, answers, strict=True)
        if one in kinds
    }
    assert is_quorum(voters, answering, is_last_resort=is_last_resort) == expected


def test_a_third_of_a_fleet_that_dies_side_by_side_is_taken_over_after_one_wait():
    async def lose():
        async with fleets.fleet("shared", 30) as world:
            await asyncio.sleep(2.0)
            return await fleets.destroy(world, world.hosts[5:15]) - world.wait_s

    assert 0 < virtual_time.run(lose()) < 4.0


def test_hosts_that_leave_lose_nothing_and_nobody_waits_for_them():
    async def leave():
        async with fleets.fleet("shared", 4) as world:
            await asyncio.sleep(2.0)
            world.down = set(world.hosts)
            left = [world.launchers[process.id] for process in world.processes.values()]
            for launcher in left:
                launcher.leave()
            await asyncio.sleep(1.0)
            assert not world.processes
            world.hosts = ["new"]
            world.disks["new"], world.capacities["new"] = Disk("new"), 1
            world.start("new")
            assert await fleets.all_run(world) < 1.0
            ledger = await world.audit.at_the_end()
            assert all(ledger.writers[one.member.id].end == one.member.log.count for one in left)

    virtual_time.run(leave())


FALLS_BEHIND = pytest.mark.xfail(raises=AssertionError, strict=True, reason="a cut waits only 1 s")


@pytest.mark.parametrize(
    ("sync_s", "write_s"),
    [(0.35, 0), (0, 0.4), (0, 1.0), (3.0, 0), pytest.param(0, 2.0, marks=FALLS_BEHIND)],
)
def test_cuts_share_segments_so_that_a_slow_disk_or_store_is_kept_up_with(sync_s, write_s):
    async def create(_, value):
        return await asyncio.sleep(write_s, value)

    async def forever(step):
        while True:
            await step()

    async def run():
        spool = mock.AsyncMock(save=lambda *_: asyncio.sleep(sync_s))
        log = Log(A, Ledger(), mock.Mock(create=create), spool, 1 << 20, b"".join)
        tasks = [asyncio.create_task(forever(step)) for step in (log.sync_next, log.publish_next)]
        rounds = 0
        for _ in range(400):  # a cell cuts even while its time waits
            rounds += log.has_room()
            log.cut(b"rows", [Report(0, 0, rounds, 0, True)])
            assert log.count - log.confirmed <= 3
            await asyncio.sleep(0.25)
        for task in tasks:
            task.cancel()
        return rounds

    assert virtual_time.run(run()) >= (400 if sync_s < 1 else 80)


@pytest.mark.parametrize("count", [2, 3, 6])
def test_every_host_can_be_replaced_in_turn_and_each_segment_can_still_be_read(count):
    async def replace_all():
        async with fleets.fleet("one", count) as world:
            for host in world.hosts:
                await asyncio.sleep(3.0)
                world.disks[host] = Disk(world.new_id())
                world.kill(world.processes[host], 1.0)
                await fleets.all_run(world)
            await asyncio.sleep(3.0)
            store, logged = world.stores[world.processes[host]], dict(world.audit.values)
            first = world.audit.values[Name(LEDGER, 1)]
            log = entries.decode_entry(1, first).author
            ledger = await world.audit.at_the_end()
            names = [Name(log, number) for number in range(ledger.writers[log].end)]
            assert len(names) > 10
            assert [await store.fetch(name) for name in names] == [logged[name] for name in names]
            assert {one.disk for one in ledger.voters[-1]} <= {
                one.id for one in world.disks.values()
            }

    virtual_time.run(replace_all())


def test_two_neighbors_of_five_may_come_back_on_copies_of_their_disks():
    async def move():
        async with fleets.fleet("one", 5) as world:
            await asyncio.sleep(2.0)
            for host, process in list(world.processes.items()):
                if host in world.hosts[1:3]:
                    world.disks[host].copy, world.disks[host].line = "another", ""
                world.kill(process, 0.0)
            await fleets.all_run(world)
            return (await world.audit.at_the_end()).entries

    assert not any(isinstance(entry, Strand) for entry in virtual_time.run(move()))


@pytest.mark.parametrize("count", [3, 5])
def test_all_hosts_may_come_back_on_copies_and_join_one_after_another(count):
    async def prove(member):
        await asyncio.sleep(1.5 * int(member.me.host[-1]))

    async def move():
        async with fleets.fleet("one", count) as world:
            await asyncio.sleep(2.0)
            with mock.patch.object(Member, "prove", prove):
                for host, process in list(world.processes.items()):
                    world.disks[host].copy, world.disks[host].line = "another", ""
                    world.kill(process, 0.0)
                return await fleets.all_run(world) < world.wait_s

    assert virtual_time.run(move())


def test_a_replacement_copies_a_long_log_with_few_requests():
    async def requests():
        async with fleets.fleet("one", 3) as world:
            await asyncio.sleep(60.0)
            world.disks[host := world.hosts[1]] = disk = Disk(world.new_id())
            world.kill(world.processes[host], 0.0)
            await asyncio.sleep(0.5)
            while not world.stores[world.processes[host]].repair.is_whole():
                await asyncio.sleep(0.05)
            return len(disk.registers), world.processes[host].counts["requests"]

    copied, asked = virtual_time.run(requests())
    assert copied > 700 and asked < copied / 3


def test_segments_whose_votes_were_left_unfinished_can_be_fetched_side_by_side():
    async def fetch():
        async with fleets.fleet("one", 3) as world:
            await asyncio.sleep(2.0)
            log = world.processes[world.hosts[0]].id
            names = [Name(log, number) for number in range(4)]
            for disk in world.disks.values():
                for key in (key for key in disk.registers if key[1] in names):
                    disk.registers[key] = replace(disk.registers[key], chosen=False)
            world.weather.delay_s = 0.0
            store = world.stores[world.processes[world.hosts[1]]]
            found = await asyncio.gather(*map(store.fetch, names))
            assert found == [world.audit.values[name] for name in names]

    virtual_time.run(fetch())


def test_an_empty_disk_copies_a_log_that_it_has_seen_before_anybody_has_fenced_that():
    async def repair():
        async with fleets.fleet("one", 3) as world:
            await asyncio.sleep(3.0)
            old = world.processes[host := world.hosts[0]]
            world.disks[host] = disk = Disk(world.new_id())
            with mock.patch.object(Member, "_fence", side_effect=TimeoutError):
                world.kill(old, 0.0)
                await asyncio.sleep(3.0)
            assert {Name(old.id, number) for number in range(8)} <= {
                name for (_, name), register in disk.registers.items() if register.chosen
            }

    virtual_time.run(repair())


def test_two_neighbors_lost_at_once_cost_their_islands_but_no_shown_break():
    async def lose():
        async with fleets.fleet("rough", 5) as world:
            world.breaking, world.rounds = 0.5, 40
            await asyncio.sleep(4.0)
            shown = [dict(one.breaks) for one in (await world.audit.at_the_end()).islands]
            for host in world.hosts[:2]:
                world.down.add(host)
                world.kill(world.processes[host], 0.0)
            while world.audit.verdict is None:
                await asyncio.sleep(1.0)
                assert now() < 100 and not world.failure
            return shown, (await world.audit.at_the_end()).islands

    shown, islands = virtual_time.run(lose())
    assert all(shown) and not all(island.ended for island in islands)
    assert all(one.items() <= its.breaks.items() for one, its in zip(shown, islands, strict=True))


# A stranger's store


def sealed(body):
    return b"GSLG" + crc32(body).to_bytes(4) + body


START = entries.encode(Name(LEDGER, 0), Start(A, {"scenario": "one"}, [4, 4]))
CONTENT = msgpack.decode(START[8:])[2]


@pytest.mark.parametrize(
    ("value", "words"),
    [
        (b"", "damaged"),
        (START[:-1], "damaged"),
        (START.replace(b"one", b"two"), "damaged"),
        (entries.encode(Name(LEDGER, 1), Start(A, {}, [4])), "a copy of ledger/1"),
        (entries.encode(Name(LEDGER, 0), Join(A, VOTER, 1)), "impossible"),
        (sealed(msgpack.encode((3, [LEDGER, 0], CONTENT))), "version 3"),
        (sealed(msgpack.encode((1, ["../x", 0], CONTENT))), "cannot be read"),
        (sealed(msgpack.encode((1, [LEDGER, 0], CONTENT | {"author": "../x"}))), "cannot be read"),
        (sealed(msgpack.encode((1, [LEDGER, 0], CONTENT | {"sizes": [0]}))), "cannot be read"),
        (
            sealed(msgpack.encode((1, [LEDGER, 0], CONTENT | {"sizes": [1] * 10**6}))),
            "cannot be read",
        ),
        (sealed(b"\x93\x01\x92\xa6ledger\x00" + b"\x91" * 10**6), "cannot be read"),
        (sealed(b"\x93\x01\x92\xa6ledger\x00\xdd\xff\xff\xff\xff"), "cannot be read"),
    ],
    ids=range(12),
)
def test_an_entry_that_no_writer_can_have_made_is_refused(tmp_path, value, words):
    store = FolderStore(tmp_path)
    asyncio.run(store.create(Name(LEDGER, 0), value))
    with pytest.raises(InputError, match=words):
        asyncio.run(read(store, Ledger()))


@given(st.data())
def test_any_change_with_a_true_checksum_is_read_or_refused(data):
    ledger = ledger_of([4, 4], [10, 10], spread=2)
    entry = data.draw(
        st.sampled_from([*ledger.entries, Fence(B, A, 3, reached(9)), End(A, 3, reached(9))])
    )
    body = bytearray(entries.encode(Name(LEDGER, 4), entry)[8:])
    body[data.draw(st.integers(0, len(body) - 1))] = data.draw(st.integers(0, 255))
    try:
        ledger.apply(entries.decode_entry(4, sealed(bytes(body))))
    except InputError:
        assert len(ledger) == 4
    else:
        assert len(ledger) == 5


def member_of(tmp_path, writer, store):
    settings = Settings(1, wait_s=0.01, tick_s=0.01)
    return Member(writer, VOTER, settings, Ledger(), store, FolderSpool(tmp_path / "spool"))


def test_a_store_that_cannot_be_made_is_named(tmp_path):
    (tmp_path / "file").touch()
    member = member_of(tmp_path, B, FolderStore(tmp_path / "file" / "store"))
    with pytest.raises(Damaged, match="file/store"):
        asyncio.run(member.begin(Start(B, {}, [4])))
