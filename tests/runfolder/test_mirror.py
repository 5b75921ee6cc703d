"""A folder's copy of the store has only what is confirmed. On one machine, it is the store."""

import asyncio
import errno
import os
import tracemalloc
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from gather_rigs import flip
from log_rigs import ANOTHER, RUN, life, pair

from gridsieve.errors import InputError, MachineError
from gridsieve.ledger import entries
from gridsieve.ledger.folder import FolderStore
from gridsieve.ledger.proof import read
from gridsieve.ledger.state import Ledger, Span
from gridsieve.ledger.store import LEDGER, Damaged, Name, Voter
from gridsieve.records import log
from gridsieve.records.mirror import Mirror, longest_ledger, read_ledger
from gridsieve.records.payload import Payload
from gridsieve.records.segment import Segment, SegmentKey

FRAMES = [log.encode(RUN, one) for one in life(pair(rounds=1000), 0, range(1000))]
ENTRIES = [
    entries.Start(RUN, {}, [2, 2]),
    entries.Join(RUN, Voter("h0", "", ""), 4),
    entries.Takeover(RUN, [entries.Placement(0, RUN), entries.Placement(1, RUN)]),
]


def entry(number, content=None):
    return (name := Name(LEDGER, number)), entries.encode(name, content or ENTRIES[number])


def segment(number):
    payload = Payload([FRAMES[number]], {0: b"an outcome"} if number == 2 else {})
    progress = [entries.Progress(0, 0, 0, 0, 0, 25 * (number + 1), 0)]
    name = Name(RUN, number)
    return name, entries.encode(name, entries.Segment(progress, payload.encode()))


def tombstone(number):
    return (name := Name(RUN, number)), entries.encode(name, entries.Tombstone())


def create(store, *named):
    async def each():
        return [await store.create(*one) for one in named]

    return asyncio.run(each())


def logged(folder):
    return [key.number for key in log.index([folder])]


def test_the_first_value_of_a_name_stands_at_every_later_start(tmp_path, monkeypatch):
    monkeypatch.setattr(log, "_LEAST_FILE_BYTES", 5000)
    named = [*map(entry, range(3)), *map(segment, range(30))]
    create(Mirror(tmp_path, None), *named)
    create(Mirror(tmp_path, None), tombstone(30))
    later = Mirror(tmp_path, None)
    assert len(log.files(tmp_path)) > 3 and asyncio.run(later.length(RUN)) == 31
    assert [asyncio.run(later.get(name)) for name, _ in named] == [value for _, value in named]
    standing = create(later, entry(1, ENTRIES[2]), tombstone(7), segment(30))
    assert standing == [entry(1)[1], segment(7)[1], tombstone(30)[1]]
    assert logged(tmp_path) == [*range(30)] and read_ledger(tmp_path).entries == ENTRIES


@pytest.mark.parametrize("zeros", [0, 300])
def test_what_a_power_loss_has_torn_was_never_there(tmp_path, zeros):
    create(Mirror(tmp_path, None), *map(entry, range(3)), *map(segment, range(3)))
    for path in (*log.files(tmp_path), tmp_path / "records/ledger"):
        path.write_bytes(path.read_bytes()[:-9] + bytes(zeros))
    other = entry(2, entries.Strand(RUN, RUN))
    assert create(Mirror(tmp_path, None), other, tombstone(2)) == [other[1], tombstone(2)[1]]
    assert read_ledger(tmp_path).entries[2:] == [entries.Strand(RUN, RUN)]


def test_damage_before_the_end_is_not_taken_for_the_end(tmp_path):
    create(Mirror(tmp_path, None), *map(entry, range(3)), *map(segment, range(3)))
    flip(log.files(tmp_path)[0], 200)
    with pytest.raises(Damaged, match="has lost its segment"):
        create(Mirror(tmp_path, None), tombstone(0))
    for at in range((tmp_path / "records/ledger").stat().st_size - len(entry(2)[1]) - 4):
        flip(tmp_path / "records/ledger", at)
        with pytest.raises(Damaged, match="is damaged"):
            create(Mirror(tmp_path, None), entry(3, entries.Strand(RUN, RUN)))
        flip(tmp_path / "records/ledger", at)


def test_a_segment_that_has_lost_to_a_tombstone_is_not_copied(tmp_path):
    mirror = Mirror(tmp_path / "own", store := FolderStore(tmp_path / "store"))
    create(mirror, entry(0), segment(0))
    create(store, tombstone(1))
    create(mirror, segment(1))
    assert logged(tmp_path / "own") == [0]


@pytest.mark.parametrize(("islands", "wanted"), [([0], range(20)), ([1], []), (None, range(25))])
def test_only_what_the_folder_lacks_is_fetched(tmp_path, islands, wanted):
    store, ledger = FolderStore(tmp_path / "store"), Ledger()
    released = entries.Release(RUN, 20, [entries.Progress(0, 0, 0, 0, 0, 500, 0)])
    for one in (*ENTRIES, released):
        ledger.apply(one)
    create(store, entry(0), *map(segment, range(25)))
    mirror = Mirror(tmp_path / "own", store)
    for _ in range(2):
        asyncio.run(mirror.fetch_spans(ledger, islands))
    frames = (one for path in log.files(tmp_path / "own") for one in log.entries(path))
    assert [one.head.key.number for one in frames] == [*wanted]
    assert read_ledger(tmp_path / "own").entries == ledger.entries


def test_cells_that_need_the_same_log_fetch_it_once(tmp_path):
    store, ledger = FolderStore(tmp_path / "store"), Ledger()
    for one in (*ENTRIES, entries.Release(RUN, 20, [entries.Progress(0, 0, 0, 0, 0, 500, 0)])):
        ledger.apply(one)
    create(store, entry(0), *map(segment, range(20)))
    store.fetch = AsyncMock(wraps=store.fetch)
    mirror = Mirror(tmp_path / "own", store)

    async def fetch_for_three():
        await asyncio.gather(*(mirror.fetch_spans(ledger, [0]) for _ in range(3)))

    asyncio.run(fetch_for_three())
    assert store.fetch.await_count == 20


def test_a_host_fetches_only_a_few_segments_at_once_from_all_logs(tmp_path):
    writers, ledger, under_way, seen = [f"{one:016x}" for one in range(6)], Ledger(), set(), []
    ledger.apply(ENTRIES[0])
    for writer in writers:
        ledger.apply(entries.Join(writer, Voter(writer, "", ""), 4))
        reached = entries.Progress(0, 0, 0, 0, 0, 0, 0)
        ledger.islands[0].spans.append(Span(writer, 8, reached))

    async def fetch(name):
        under_way.add(name)
        seen.append(len(under_way))
        await asyncio.sleep(0.01)
        under_way.remove(name)
        return entries.encode(name, entries.Segment([], b""))

    asyncio.run(Mirror(tmp_path, Mock(fetch=fetch)).fetch_spans(ledger, [0]))
    assert (len(seen), max(seen)) == (48, 4)


def test_a_folder_takes_no_ledger_of_another_run(tmp_path):
    create(Mirror(tmp_path / "own", None), entry(0))
    mirror = Mirror(tmp_path / "own", FolderStore(tmp_path / "store"))
    with pytest.raises(InputError, match="another run"):
        create(mirror, entry(0, entries.Start(ANOTHER, {}, [2, 2])))


def test_a_failed_disk_does_not_pass_for_a_store_that_may_answer_again(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    with pytest.raises(MachineError, match=r"\.log: Input/output error"):
        create(Mirror(tmp_path, None), segment(0))


@pytest.mark.parametrize("where", ["here", "in the store"])
def test_a_segment_that_has_rotted_is_fetched_again_and_holds_up_no_other(tmp_path, where):
    store, ledger, own = FolderStore(tmp_path / "store"), Ledger(), tmp_path / "own"
    for one in ENTRIES:
        ledger.apply(one)
    create(Mirror(own, store) if where == "here" else store, entry(0), *map(segment, range(20)))
    if where == "here":
        rotten = log.index([own])[SegmentKey(0, 0, 4)]
        flip(rotten.path, rotten.offset + rotten.size - 4)
    else:
        files = filter(Path.is_file, tmp_path.rglob("*"))
        (path,) = (one for one in files if one.read_bytes() == segment(4)[1])
        flip(path, 100)
    with nullcontext() if where == "here" else pytest.raises(Damaged):
        asyncio.run(Mirror(own, store).fetch_spans(ledger))
    assert sorted(logged(own)) == [one for one in range(20) if one != 4 or where == "here"]


def test_an_hours_segments_take_about_a_megabyte_of_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", int)
    hour = []
    for number in range(4 * 3600):
        payload = Payload([log.encode(RUN, Segment(SegmentKey(0, 0, number)))]).encode()
        name = Name(RUN, number)
        hour.append((name, entries.encode(name, entries.Segment([], payload))))

    async def keep(mirror, named):
        for one in named:
            assert await mirror.create(*one) == one[1]
        return tracemalloc.get_traced_memory()[1]

    for named in hour, hour[-1:]:  # as they are written, and after a restart
        tracemalloc.start()
        most = asyncio.run(keep(Mirror(tmp_path, None), named))
        tracemalloc.stop()
        assert most < 1.25e6


def test_a_store_that_is_an_old_copy_gets_what_the_folder_has_beyond_it(tmp_path):
    named = [*map(entry, range(3)), *map(segment, range(9))]
    create(Mirror(tmp_path / "own", FolderStore(tmp_path / "store")), *named)
    create(old := FolderStore(tmp_path / "old"), *named[:2], *named[3:5])
    mirror, ledger = Mirror(tmp_path / "own", old), Ledger()
    asyncio.run(read(mirror, ledger))
    asyncio.run(mirror.mend(ledger))
    assert ledger.entries == ENTRIES
    assert [asyncio.run(old.get(name)) for name, _ in named] == [value for _, value in named]


@pytest.mark.parametrize("harm", [Path.unlink, lambda path: flip(path, 100)])
def test_a_segment_that_the_store_has_lost_is_put_back_from_the_folder(tmp_path, harm):
    mirror = Mirror(tmp_path / "own", store := FolderStore(tmp_path / "store"))
    create(mirror, entry(0), *map(segment, range(5)))
    name, value = segment(2)
    harm(Path(store.where(name)))
    assert asyncio.run(mirror.fetch(name)) == asyncio.run(store.get(name)) == value


@pytest.mark.parametrize("shown_by", ["its ledger", "its log"])
def test_two_copies_that_both_went_on_are_never_taken_for_one_run(tmp_path, shown_by):
    one, other = tmp_path / "one", tmp_path / "other"
    create(Mirror(one, None), *map(entry, range(3)))
    create(Mirror(other, None), *map(entry, range(2)))

    def longest():
        return longest_ledger({place: read_ledger(place) for place in (other, one)})

    assert longest().entries == ENTRIES
    (fork := read_ledger(other)).apply(entries.Strand(RUN, RUN))
    if shown_by == "its ledger":
        create(Mirror(other, None), (Name(LEDGER, 2), fork.values[2]))
    else:
        name = Name(RUN, 0)
        create(Mirror(other, None), (name, entries.encode(name, entries.Tombstone(fork.head))))
    with pytest.raises(InputError, match="went on by itself"):
        longest()
