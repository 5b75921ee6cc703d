"""The store keeps what it confirmed, whatever happens to later writes or to other pages."""

import contextlib
import math
import os
import zlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gridsieve.control.commits import Commits
from gridsieve.engine.node.drive import Drive
from gridsieve.errors import InputError
from gridsieve.records import store
from gridsieve.records.files import MemoryFile, RealFile
from gridsieve.records.store import PAGE, Store

SIZES = [0, 1, 700, PAGE - 37, PAGE - 36, PAGE - 35, 3 * PAGE]
notices = st.builds(
    lambda pattern, size: (pattern * size)[:size],
    st.binary(min_size=1, max_size=6),
    st.sampled_from(SIZES),
)
commits = st.tuples(st.floats(0.5, 1.5), st.lists(notices, max_size=3))


def commit(opened, setpoint, added=()):
    opened.write(7, setpoint, list(added))
    opened.sync()


def filled(history):
    file = MemoryFile()
    opened = Store(file)
    for setpoint, added in history:
        commit(opened, setpoint, added)
    return file


def unique(history):
    return list(dict.fromkeys(notice for _, added in history for notice in added))


class FailingFile(MemoryFile):
    """Takes `budget` more bytes and then fails, as does every sync after that."""

    budget = math.inf

    def write(self, offset, data):
        room = min(len(data), self.budget)
        super().write(offset, data[:room])
        self.budget -= room
        if room < len(data):
            raise OSError("no space")

    def sync(self):
        if self.budget == 0:
            raise OSError("no space")


@settings(deadline=None, max_examples=60)
@given(st.lists(commits, min_size=1, max_size=6))
def test_a_store_gives_back_the_last_setpoint_and_each_notice_once(history):
    image = filled(history).read()
    assert store.parse(image) == (history[-1][0], unique(history), False)
    assert store.parse(store.trim(image)) == store.parse(image)


@settings(deadline=None, max_examples=150)
@given(st.lists(commits, min_size=1, max_size=4), commits, st.integers(0, 9 * PAGE), st.booleans())
def test_a_write_that_fails_at_any_byte_harms_nothing(history, torn, budget, restart):
    file = FailingFile(filled(history).read())
    opened = Store(file)
    file.budget = budget
    with contextlib.suppress(OSError):
        opened.write(8, *torn)
    found = store.parse(file.read())
    assert found.setpoint in (history[-1][0], torn[0])
    assert found.notices[: len(unique(history))] == unique(history)
    assert set(found.notices) <= set(unique([*history, torn]))

    file.budget = math.inf
    kept = found.notices if restart else unique(history)
    commit(Store(file) if restart else opened, 2.0, [b"a later notice"])
    assert store.parse(file.read()) == (2.0, [*kept, b"a later notice"], False)


@settings(deadline=None, max_examples=150)
@given(st.lists(commits, min_size=2, max_size=5), st.data())
def test_damage_is_never_data_and_costs_only_the_pages_it_hits(history, data):
    whole = filled(history).read()
    image = bytearray(whole)
    pages = len(store.trim(whole)) // PAGE
    places = st.tuples(st.integers(0, pages - 1), st.integers(0, 60) | st.integers(0, PAGE - 1))
    flips = data.draw(st.sets(places, min_size=1, max_size=4))
    for page, offset in flips:
        image[page * PAGE + offset] ^= data.draw(st.integers(1, 255))
    end = data.draw(st.just(len(image)) | st.integers(0, len(image)))
    found = store.parse(bytes(image[:end]))

    hit = {page for page, _ in flips} | set(range(end // PAGE, pages))
    page, intact = 2, []
    for notice in unique(history):
        count = max(1, math.ceil(len(notice) / (PAGE - 36)))
        if hit.isdisjoint(range(page, page + count)):
            intact.append(notice)
        page += count
    assert set(intact) <= set(found.notices) <= set(unique(history))
    assert found.setpoint in (None, history[-1][0], history[-2][0])
    assert found.setpoint is not None or {0, 1} <= hit
    assert found.damaged or end < len(image)


@settings(deadline=None, max_examples=60)
@given(st.binary(max_size=200), st.integers(0, 3 * PAGE))
def test_any_bytes_open_as_an_empty_store_that_works(junk, offset):
    file = MemoryFile(bytes(offset) + junk)
    opened = Store(file)
    assert opened.found[:2] == (None, [])
    commit(opened, 1.01, [b"notice"])
    assert store.parse(file.read()) == (1.01, [b"notice"], False)


def test_a_record_inside_a_notice_is_not_found_when_the_notice_is_damaged():
    forged = store.StoredPage(3, 0, 1, 1, 7, b"forged").encode()
    for padding in (0, PAGE - 72, PAGE - 36, PAGE - 35):
        image = bytearray(filled([(1.0, [bytes(padding) + forged * 3])]).read())
        image[2 * PAGE] ^= 1
        assert store.parse(bytes(image)) == (1.0, [], True)


def test_a_page_copied_to_another_place_is_damage():
    image = bytearray(filled([(1.0, [b"one", b"two"])]).read())
    image[3 * PAGE : 4 * PAGE] = image[2 * PAGE : 3 * PAGE]
    assert store.parse(bytes(image)) == (1.0, [b"one"], True)


def test_a_notice_cut_off_at_a_page_boundary_is_missed():
    image = filled([(1.0, [b"one", b"two"])]).read()
    assert store.parse(image[: 3 * PAGE]) == (1.0, [b"one"], True)


def test_a_lost_notice_can_be_added_again_and_the_store_is_then_whole():
    file = filled([(1.0, [b"one", b"two"])])
    file.write(2 * PAGE + 37, b"?")
    opened = Store(file)
    assert opened.found == (1.0, [b"two"], True)
    commit(opened, math.nan, [b"one", b"two"])
    assert store.parse(file.read()) == (1.0, [b"two", b"one"], False)


def test_setpoints_never_grow_the_file_and_notices_stop_at_the_limit():
    file = filled([(1.0, [b"first"])])
    size = len(file.read())
    opened = Store(file)
    for step in range(1000):
        commit(opened, 1 + step / 1e6, [b"first"])
    assert len(file.read()) == size
    with pytest.raises(OSError, match="full"):
        opened.write(9, 1.2, [bytes(store.WORKING_PAGES * PAGE)])
    commit(opened, 1.1)
    assert store.parse(file.read()) == (1.1, [b"first"], False)


def test_a_controller_starts_on_a_full_disk_and_commits_once_there_is_room():
    file = FailingFile()
    file.budget = 0
    opened = Store(file)
    with pytest.raises(OSError, match="no space"):
        commit(opened, 1.0)
    file.budget = math.inf
    commit(opened, 1.02)
    assert store.parse(file.read()) == (1.02, [], False)


def test_notices_that_cannot_be_synced_are_not_handed_to_a_controller():
    file = FailingFile(filled([(1.0, [b"one"])]).read())
    file.budget = 0
    with pytest.raises(OSError, match="no space"):
        Store(file)


def test_a_later_format_is_refused_by_name(tmp_path):
    record = bytearray(store.StoredPage(2, 0, 1, 1, 0, b"x").encode())
    record[8] = 3
    record[:4] = zlib.crc32(record[4:]).to_bytes(4, "little")
    (tmp_path / "store").write_bytes(bytes(2 * PAGE) + record)
    with pytest.raises(InputError, match=r"store: the store has format 3"):
        store.read(tmp_path)


def test_reading_a_missing_store_makes_no_file(tmp_path):
    assert store.read(tmp_path / "nobody") == (None, [], False)
    assert not list(tmp_path.iterdir())


def test_folders_are_synced_once_and_a_commit_is_one_fdatasync(tmp_path, monkeypatch):
    calls = []
    for name in ("fsync", "fdatasync"):

        def spy(descriptor, name=name):
            calls.append((name, os.readlink(f"/proc/self/fd/{descriptor}")))

        monkeypatch.setattr(os, name, spy)
    folder = tmp_path / "state" / "isle" / "quay"
    with contextlib.closing(RealFile(folder / "store", tmp_path)) as file:
        opened = Store(file)
        folders = [folder, folder.parent, folder.parent.parent, tmp_path]
        assert calls[1:] == [("fsync", str(path)) for path in folders]
        calls.clear()
        size = (folder / "store").stat().st_size
        commit(opened, 1.03, [b"notice"])
    assert calls == [("fdatasync", str(folder / "store"))]
    assert (folder / "store").stat().st_size == size
    assert store.read(folder) == (1.03, [b"notice"], False)
    with contextlib.closing(RealFile(folder / "store", tmp_path)) as file:
        Store(file)
    assert [name for name, _ in calls] == ["fdatasync", "fdatasync"]


class CachedFile(MemoryFile):
    """As on Linux, pages whose write-back failed stay readable, and no later sync writes them."""

    def __init__(self):
        super().__init__()
        self.disk, self.dirty, self.failing = MemoryFile(), set(), False

    def write(self, offset, data):
        super().write(offset, data)
        self.dirty |= set(range(offset // PAGE, math.ceil((offset + len(data)) / PAGE)))

    def sync(self):
        pages, self.dirty, image = self.dirty, set(), self.read()
        if self.failing:
            raise OSError("write-back failed")
        for page in pages:
            self.disk.write(page * PAGE, image[page * PAGE : (page + 1) * PAGE])


@given(st.lists(st.tuples(commits, st.booleans(), st.booleans()), max_size=8))
def test_after_failed_syncs_and_restarts_all_that_is_in_effect_is_on_the_disk(history):
    file = CachedFile()
    opened = Store(file)
    for written, failing, restart in history:
        file.failing = failing
        with contextlib.suppress(OSError):
            commit(opened, *written)
        file.failing = False
        if restart:
            opened = Store(file)
            assert store.parse(file.disk.read())[:2] == opened.found[:2]
        elif not failing:
            assert store.parse(file.disk.read())[:2] == store.parse(file.read())[:2]


def test_a_full_store_keeps_the_evidence_of_retired_notices():
    file, made = MemoryFile(), [b"notice %d" % number for number in range(store.WORKING_PAGES)]
    opened = Store(file)
    for start in range(0, len(made), 64):
        opened.write(start, 1.0, made[start : start + 64], made[max(0, start - 64) : start])
        opened.sync()
    assert store.parse(file.read()).notices == made


def test_committed_is_what_the_store_holds_after_a_write_lands_in_a_hold():
    commits, landed = Commits(1.0, 0), 1.01
    commits.take(0, landed)
    commits.take(20, 1.0)  # it is cut off, and falls back
    commits.confirm(50, ok=True, holding=True)
    commits.take(50, 1.0)
    commits.confirm(51, ok=False, holding=True)  # the disk is full
    assert commits.committed == landed


@pytest.mark.parametrize("restarts", [False, True])
def test_a_full_store_moves_retired_notices_out_oldest_first_and_no_other(restarts):
    file, kept = MemoryFile(), [b"kept", b"kept, of two pages" * 300]
    opened, made = Store(file), [b"notice %d" % number for number in range(3 * store.WORKING_PAGES)]
    commit(opened, 1.0, kept)
    for start in range(0, len(made), 64):
        retired = made[max(0, start - 64) : start]
        if restarts and start % 1280 == 0:
            opened, retired = Store(file), made[:start]
            assert not opened.found.damaged
        opened.write(start, 1.0, made[start : start + 64], retired)
        opened.sync()
    assert store.parse(file.read()) == (1.0, kept + made, False)
    _, found, damaged = Store(file).found
    assert len(found) <= store.WORKING_PAGES and not damaged
    assert len(found) > 0.8 * store.WORKING_PAGES
    assert found == kept + made[len(kept) - len(found) :]


@pytest.mark.parametrize("budget", [0, 100, PAGE, 3 * PAGE + 1, 200 * PAGE, 1 << 30])
def test_a_kill_while_retired_notices_move_loses_none(budget):
    made = [b"notice %d" % number * (1 + 500 * (number < 9)) for number in range(3900)]
    file = FailingFile(filled([(1.0, made)]).read())
    opened, file.budget = Store(file), budget
    with contextlib.suppress(OSError):
        opened.write(8, 1.1, [], made)
    again = Store(file := MemoryFile(file.read()))
    for added in [], [b"new"], [b"newer"]:
        again.write(9, 1.2, added, made)
        again.sync()
    _, found, damaged = store.parse(file.read())
    assert (sorted(found), damaged) == (sorted([*made, b"new", b"newer"]), False)
    assert {page.round for page in store.records(file.read()) if page.page >= 4096} == {7}


@pytest.mark.parametrize("burst", [300, 2400])
@pytest.mark.parametrize("synced", [True, False])
def test_a_commit_that_needs_more_than_the_spare_pages_makes_room_first(burst, synced):
    old, new = ([b"%d of %d" % (one, count) for one in range(count)] for count in (3800, burst))
    drive = Drive.simulated()
    opened = drive.mount()
    opened.write(1, 1.0, old)
    drive.sync(opened)
    opened.write(2, 1.1, new, old[1000:])
    if synced:
        drive.sync(opened)
    drive.crash("unsynced", 0)
    setpoint, found, damaged = store.parse(drive.file.read())
    assert (setpoint, set(found)) == ((1.1, {*old, *new}) if synced else (1.0, set(old)))
    assert not damaged and set(found) - set(drive.mount().found.notices) <= set(old[1000:])
