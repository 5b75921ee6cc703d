"""Which copy of a store a gathering takes, and which it names or refuses."""

import shutil
from zlib import crc32

import msgspec
import pytest
from gather_rigs import everything, flip
from log_rigs import image, pair, put_store, rows
from old_log_rigs import gathered, host, life, save

from gridsieve.errors import InputError
from gridsieve.gathering.gather import gather
from gridsieve.legacy.hostlogs import run
from gridsieve.legacy.hostlogs.segment import AFTER_THE_END, Segment
from gridsieve.records import log, store
from gridsieve.records.observations import Offered
from gridsieve.records.segment import SegmentKey
from gridsieve.runfolder import manifest
from gridsieve.system import folders
from gridsieve.tools.explain import explain


def test_a_lost_or_altered_store_stays_named_until_a_true_copy_is_given(tmp_path):
    own = tmp_path / "own"
    for node in "isle/a", "reef/a":
        put_store(own, node, image(90))
    gathered(own, host(0, end=None))
    backup = shutil.copytree(own, tmp_path / "backup")
    (own / "state/isle/a/store").unlink()
    flip(own / "state/reef/a/store", 2000)
    named = manifest.problems(own)
    assert len(named) == 2
    for parts in [], [save(tmp_path / "more", host(1))]:
        gather(own, parts)
        assert manifest.problems(own) == named
    (tmp_path / "new").mkdir()
    gather(tmp_path / "new", [own])
    assert len(manifest.problems(tmp_path / "new")) == 2
    gather(own, [backup])
    assert manifest.problems(own) == []


@pytest.mark.parametrize("more", [False, True], ids=["the same logs", "another host's too"])
def test_a_later_store_stays_named_if_no_log_shows_that_its_host_ran_on(tmp_path, more):
    own = tmp_path / "own"
    put_store(own, "isle/a", image(40))
    gathered(own, host(0, range(50), end=None))
    put_store(own, "isle/a", image(90))
    named = manifest.problems(own)
    gather(own, [save(tmp_path / "more", host(1))] * more)
    assert manifest.problems(own) == named != []


def test_a_backup_gives_a_finished_folder_its_stores_back(tmp_path):
    own = tmp_path / "own"
    for node in "isle/a", "reef/a":
        put_store(own, node, image(90))
    gathered(own, host(0) + host(1))
    backup, other = (shutil.copytree(own, tmp_path / name) for name in ("backup", "other"))
    shutil.rmtree(own / "state/isle")
    for folder, at in (own, 2000), (other, 2001):
        flip(folder / "state/reef/a/store", at)
    gather(own, [other])
    assert manifest.problems(own)[0].startswith("state/reef/a/store is damaged")
    gather(own, [other, backup])
    assert manifest.problems(own) == []


def test_stores_are_not_called_altered_once_host_0_has_rejoined(tmp_path):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, host(0, range(50), end=None))
    put_store(tmp_path, "isle/a", image(90))
    assert "store is damaged" in manifest.problems(tmp_path)[0]
    save(tmp_path, host(0, range(60, 100), end=None))
    (problem,) = manifest.problems(tmp_path)
    assert "gridsieve gather" in problem
    with folders.running(tmp_path):
        found = explain(tmp_path, "isle/b")
    assert (found.exit_code, "still going on" in found.unfinished) == (3, True)


def test_a_damaged_manifest_is_made_anew_and_no_store_is_blamed(tmp_path):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, host(0, range(50), end=None))
    path = tmp_path / manifest.FILE_NAME
    sound = path.read_bytes()
    flip(path, sound.index(b"  state/isle/a/store") - 1)
    gather(tmp_path)
    assert path.read_bytes() == sound


@pytest.mark.parametrize("more", [range(60, 100), range(100)], ids=["rejoined", "copied again"])
def test_a_store_that_was_written_after_a_gathering_is_not_damaged(tmp_path, more):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, host(0, range(50), end=None))
    put_store(tmp_path, "isle/a", image(90))
    gathered(tmp_path, host(0, more, end=None))
    assert manifest.problems(tmp_path) == []
    assert store.read(tmp_path / "state/isle/a").setpoint == 1.09


@pytest.mark.parametrize("other", ["finished", "killed", "stores alone"])
def test_another_runs_stores_are_refused(tmp_path, other):
    own, part = save(tmp_path / "a", host(0, range(50), end=None)), tmp_path / "b"
    put_store(own, "isle/a", image(40))
    put_store(part, "isle/a", image(90))
    save(part, host(0) + host(1) if other != "stores alone" else [], "another")
    if other == "finished":
        gather(part)
    before = everything(tmp_path)
    with pytest.raises(InputError, match=r"/b\b.* (another|which) run"):
        gather(own, [part])
    assert everything(tmp_path) == before


def test_an_old_disk_that_comes_back_after_the_end_leaves_the_final_stores(tmp_path):
    spare = host(1, range(40, 100))
    spare[-1].stores = [(0, 1, image(90))]
    old = Segment(SegmentKey(1, 1 << 31, 0), stores=[(0, 1, image(20))], end="finished")
    gathered(tmp_path, [*host(0), *host(1, range(25), end=None), *spare, old])
    assert store.read(tmp_path / "state/isle/b").setpoint == 1.09


def test_a_damaged_later_copy_does_not_cost_the_folder_a_record(tmp_path):
    own, part = tmp_path / "own", save(tmp_path / "part", host(0, end=None))
    put_store(own, "isle/a", image(40, [b"isolation"]))
    flip(put_store(part, "isle/a", image(90, [b"isolation"])), 2 * store.PAGE + 40)
    gathered(own, host(0, range(50), end=None), part)
    assert store.read(own / "state/isle/a").notices == [b"isolation"]


@pytest.mark.parametrize("rejoined", [False, True])
def test_without_a_list_of_segments_only_later_rounds_account_for_a_later_store(tmp_path, rejoined):
    put_store(tmp_path, "isle/a", image(40))
    info = gathered(tmp_path, host(0, range(50), end=None))
    msgspec.structs.replace(info, segments=[]).save(tmp_path, sync=False)
    manifest.write(tmp_path, sync=False)
    put_store(tmp_path, "isle/a", image(90))
    gathered(tmp_path, host(0, range(60, 100), end=None) * rejoined)
    assert ("state/isle/a/store" in str(manifest.problems(tmp_path))) != rejoined


@pytest.mark.parametrize("logs_them", [False, True], ids=["on its disk", "in its log too"])
@pytest.mark.parametrize("spare_left", ["final stores", "a disk", "no store"])
def test_a_replaced_host_that_ran_on_does_not_give_the_stores(tmp_path, spare_left, logs_them):
    own, old, new = (tmp_path / name for name in ("own", "old", "new"))
    cut_off = host(1, end="interrupted" if logs_them else None)
    cut_off[-1].stores = [(0, 1, image(95))] * logs_them
    put_store(save(old, cut_off), "isle/b", image(95))
    (old / "records/part.json").write_text('{"nodes": {"isle/b": [0, 1]}, "incarnation": 0}')
    spare, isolated = host(1, range(40, 90), end=None), image(80, [b"isolation"])
    if spare_left == "final stores":
        spare[-1].end, spare[-1].stores = "interrupted", [(0, 1, isolated)]
    elif spare_left == "a disk":
        put_store(new, "isle/b", isolated)
    gathered(own, host(0), save(new, spare))
    gather(own, [old])
    taken = [path.read_bytes() for path in own.glob("state/isle/b/store")]
    assert taken == [isolated] * (spare_left != "no store")


@pytest.mark.parametrize("source", ["its log", "its disk", "a backup"])
def test_a_part_with_some_of_the_logs_gives_a_finished_folder_its_store_back(tmp_path, source):
    own, guest, said = tmp_path / "own", host(1), []
    guest[-1].stores = [(0, 1, image(90))]
    gathered(own, host(0) + guest)
    parts = [save(tmp_path / "part", guest if source == "its log" else guest[:-1])]
    if source == "its disk":
        put_store(parts[0], "isle/b", image(90))
    elif source == "a backup":
        parts.append(shutil.copytree(own, tmp_path / "backup"))
    (own / "state/isle/b/store").unlink()
    gather(own, parts, note=said.append)
    assert (manifest.problems(own), said) == ([], [])


def test_a_backup_takes_back_no_later_store_where_the_tables_stay(tmp_path):
    own = tmp_path / "own"
    put_store(own, "isle/a", image(40))
    gathered(own, host(0, range(50), end=None))
    backup = shutil.copytree(own, tmp_path / "backup")
    for folder in own, backup:
        flip(log.files(folder)[0], 100)
    path = put_store(save(own, host(0, range(60, 100), end=None)), "isle/a", image(90))
    gather(own, [backup])
    assert path.read_bytes() == image(90)


@pytest.mark.parametrize("at", [2 * store.PAGE + 40, 2 * store.PAGE + 2000], ids=["in", "after"])
@pytest.mark.parametrize("rotten", ["own", "part"])
@pytest.mark.parametrize("record", [b"\0" * 20, b"\1" * 20], ids=["a bit is set", "is cleared"])
def test_a_sound_store_stands_against_its_damaged_twin(tmp_path, at, rotten, record):
    sound = image(40, [record])
    for name in "own", "part":
        put_store(save(tmp_path / name, host(0, range(50), end=None)), "isle/a", sound)
    flip(tmp_path / rotten / "state/isle/a/store", at)
    gather(tmp_path / "own", [tmp_path / "part"])
    assert (tmp_path / "own/state/isle/a/store").read_bytes() == sound


def offered(folder, segments, data, offered=False):
    """Host 1's log, once it has added the store on its disk as it did for ``gather --hosts``."""
    key = SegmentKey(1, AFTER_THE_END * (1 + crc32(data) % 1000), 0)
    seen = [Offered(0)] if offered else []
    stores = Segment(key, stores=[(0, 1, data)], observations=seen, end="finished")
    return save(folder, [*segments, stores])


@pytest.mark.parametrize("order", [(20, 90), (90, 20)])
def test_a_snapshots_stores_do_not_shadow_those_of_the_disk(tmp_path, order):
    own = save(tmp_path / "own", host(0))
    for round in order:
        info = gather(own, [offered(tmp_path / str(round), host(1, end=None), image(round))])
    assert store.read(own / "state/isle/b").setpoint == 1.09
    assert not info.hosts[1].lost


def test_the_stores_of_a_restarted_host_of_an_older_release_are_taken(tmp_path):
    """Its ``part.json`` does not say which start last ran, and its log has no mark."""
    lives = host(1, range(25), end=None) + host(1, range(40, 100), end=None)
    gathered(tmp_path / "own", host(0), offered(tmp_path / "part", lives, image(90)))
    assert store.read(tmp_path / "own/state/isle/b").setpoint == 1.09


def test_logging_an_altered_store_does_not_seal_it(tmp_path):
    own = tmp_path / "own"
    gather(save(own, host(0)), [offered(tmp_path / "sound", host(1, end=None), image(40))])
    put_store(own, "isle/b", image(90))
    gather(own, [offered(tmp_path / "altered", host(1, end=None), image(90))])
    assert store.read(own / "state/isle/b").setpoint == 1.04


@pytest.mark.parametrize("into", ["its folder", "another", "its folder, whose tables stay"])
def test_a_store_with_a_torn_page_keeps_what_a_rejoin_has_added(tmp_path, into):
    part, left = tmp_path / "part", host(1, range(50), end="interrupted")
    left[-1].stores = [(0, 1, image(40))]
    gathered(part, left)
    if "stay" in into:
        flip(log.files(part)[0], 100)
    path = put_store(save(part, host(1, range(60, 100), end=None)), "isle/b", image(90, [b"liar"]))
    flip(path, 30)
    own = save(tmp_path / "own", host(0)) if into == "another" else part
    gather(own, [part])
    assert store.read(own / "state/isle/b").notices == [b"liar"]


def test_a_dead_host_that_offers_its_disk_has_not_restarted(tmp_path):
    dead = host(1, range(50), end=None)
    info = gathered(
        tmp_path / "own", host(0), offered(tmp_path / "part", dead, image(40), offered=True)
    )
    kinds = {row[4] for row in rows(tmp_path / "own", "faults")}
    assert (kinds & {"lost", "restart"}, info.hosts[1].lost) == ({"lost"}, True)


def test_the_stores_of_a_host_that_left_before_the_end_are_not_final(tmp_path):
    """It may have rejoined since, in a log that is not here."""
    info = gathered(tmp_path, host(0) + host(1, range(50), end="interrupted"))
    assert [(one.final, one.lost) for one in info.hosts] == [(True, False), (False, False)]
    assert [one.left for one in info.hosts] == [None, 50]


@pytest.mark.parametrize(
    ("disk", "until", "named"),
    [("empty", 80, False), ("old", 80, False), ("keep", 80, True), ("empty", 20, True)],
)
def test_a_sealed_store_that_a_crash_event_has_set_back_since_is_not_lost(
    tmp_path, disk, until, named
):
    crash = {"at": until - 5, "until": until, "do": "crash", "nodes": ["isle/a"], "disk": disk}
    scenario = pair(crash)
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, life(scenario, 0, range(50), hosts=2, end=None))
    put_store(tmp_path, "isle/a", image(10) if disk == "old" else b"")
    gathered(tmp_path, life(scenario, 0, range(60, 90), hosts=2, end=None))
    assert ("state/isle/a/store" in str(manifest.problems(tmp_path))) == named


def test_no_flipped_bit_in_a_part_file_passes_for_another_start(tmp_path):
    fields = b'{"nodes":{"isle/b":[0,1]},"incarnation":70'
    path = save(tmp_path, []) / "records/part.json"
    path.write_bytes(fields + b',"part_crc32":%d}' % crc32(fields + b"}"))
    assert (sound := list(run._last_starts(tmp_path))) == [("isle/b", 70)]
    for at in range(path.stat().st_size):
        flip(path, at)
        assert list(run._last_starts(tmp_path)) in ([], sound), path.read_text()
        flip(path, at)
