"""Which copy of a store a gathering takes, and which it names or refuses."""

import os
import shutil

import pytest
from gather_rigs import SCENARIO, everything, flip, host
from log_rigs import ANOTHER, gathered, image, life, pair, put_store, save, with_stores

from gridsieve.errors import InputError
from gridsieve.gathering import shared
from gridsieve.gathering.gather import gather
from gridsieve.records import log, store
from gridsieve.records.saved import pages_of
from gridsieve.records.segment import Saved
from gridsieve.runfolder import manifest
from gridsieve.system import folders
from gridsieve.tools.explain import explain


def alone(rounds, scenario=SCENARIO):
    """The log of a run on one machine that was killed."""
    return life(scenario, 0, rounds, end=None)


def test_a_store_is_its_last_checkpoint_with_the_changes_since(tmp_path):
    segments = alone(range(100))
    with_stores(segments[0], (0, 0, image(10, [b"wiped since"])))
    with_stores(segments[1], (0, 0, image(40)), (0, 1, image(41)))
    segments[3].saved = [Saved(0, pages={1: pages_of(image(90, [b"liar"]))})]
    gathered(tmp_path, segments)
    found = [store.read(tmp_path / "state/isle" / bus) for bus in "ab"]
    assert [(one.setpoint, one.notices) for one in found] == [(1.04, []), (1.09, [b"liar"])]


@pytest.mark.parametrize(
    ("end", "lost", "round"), [(None, 0, 40), ("finished", 0, 40), (None, 1, 82)]
)
def test_a_whole_log_has_the_last_word_on_a_store(tmp_path, end, lost, round):
    segments = life(pair(rounds=75), 0, range(75), end=end)
    with_stores(segments[0], (0, 0, image(40)))
    del segments[1 : 1 + lost]
    path = put_store(tmp_path, "isle/a", image(82))
    gathered(tmp_path, segments)
    assert (path.read_bytes(), manifest.problems(tmp_path)) == (image(round), [])


def test_nor_is_a_store_that_its_log_has_as_it_is_written_anew(tmp_path):
    with_stores((segments := alone(range(50)))[-1], (0, 0, image(40)))
    path = put_store(tmp_path, "isle/a", spacious := image(40) + bytes(2 * store.PAGE))
    gathered(tmp_path, segments)
    assert (path.read_bytes(), manifest.problems(tmp_path)) == (spacious, [])


@pytest.mark.parametrize("end", [None, "asked"])
def test_a_fenced_host_that_ran_on_does_not_give_the_stores(tmp_path, end):
    """Its disk is the run's folder, so even a store that the next owner never wrote is replaced."""
    later, isolated = life(SCENARIO, 0, range(50, 75), end=end), image(70, [b"isolation"])
    later[0].start.hosts[0].name = "the spare"
    with_stores(later[-1], (0, 0, isolated))
    paths = [put_store(tmp_path, node, image(95)) for node in ("isle/a", "isle/b")]
    gathered(tmp_path, alone(range(50)) + later)
    assert ([path.read_bytes() for path in paths], manifest.problems(tmp_path)) == (
        [isolated, b""],
        [],
    )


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


def test_stores_are_not_called_altered_once_the_run_has_gone_on(tmp_path):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, alone(range(50)))
    put_store(tmp_path, "isle/a", image(90))
    assert "store is damaged" in manifest.problems(tmp_path)[0]
    save(tmp_path, alone(range(60, 100)))
    (problem,) = manifest.problems(tmp_path)
    assert "gridsieve gather" in problem
    with folders.running(tmp_path):
        found = explain(tmp_path, "isle/b")
    assert (found.exit_code, "still going on" in found.unfinished) == (3, True)


def test_a_damaged_manifest_is_made_anew_and_no_store_is_blamed(tmp_path):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, alone(range(50)))
    path = tmp_path / manifest.FILE_NAME
    sound = path.read_bytes()
    flip(path, sound.index(b"  state/isle/a/store") - 1)
    gather(tmp_path)
    assert path.read_bytes() == sound


@pytest.mark.parametrize("more", [range(60, 100), range(100)], ids=["resumed", "copied again"])
def test_a_store_that_was_written_after_a_gathering_is_not_damaged(tmp_path, more):
    put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, alone(range(50)))
    put_store(tmp_path, "isle/a", image(90))
    gathered(tmp_path, alone(more))
    assert manifest.problems(tmp_path) == []
    assert store.read(tmp_path / "state/isle/a").setpoint == 1.09


@pytest.mark.parametrize("other", ["finished", "killed", "stores alone"])
def test_another_runs_stores_are_refused(tmp_path, other):
    own, part = save(tmp_path / "a", alone(range(50))), tmp_path / "b"
    put_store(own, "isle/a", image(40))
    put_store(part, "isle/a", image(90))
    save(part, host(0) + host(1) if other != "stores alone" else [], ANOTHER)
    if other == "finished":
        gather(part)
    before = everything(tmp_path)
    with pytest.raises(InputError, match=r"/b\b.* (another|which) run"):
        gather(own, [part])
    assert everything(tmp_path) == before


def test_a_damaged_later_copy_does_not_cost_the_folder_a_record(tmp_path):
    own, part = tmp_path / "own", save(tmp_path / "part", alone(range(25)))
    put_store(own, "isle/a", image(40, [b"isolation"]))
    flip(put_store(part, "isle/a", image(90, [b"isolation"])), 2 * store.PAGE + 40)
    gathered(own, alone(range(50)), part)
    assert store.read(own / "state/isle/a").notices == [b"isolation"]


@pytest.mark.parametrize("source", ["its log", "its disk", "a backup"])
def test_a_part_with_some_of_the_logs_gives_a_finished_folder_its_store_back(tmp_path, source):
    own, guest, said = tmp_path / "own", host(0), []
    with_stores(guest[-1], (0, 1, image(90)))
    gathered(own, host(1) + guest)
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
    gathered(own, alone(range(50)))
    backup = shutil.copytree(own, tmp_path / "backup")
    for folder in own, backup:
        flip(log.files(folder)[0], 100)
    later = alone(range(60, 100))
    path = put_store(save(own, later, of=alone(range(50)) + later), "isle/a", image(90))
    gather(own, [backup])
    assert path.read_bytes() == image(90)


@pytest.mark.parametrize("at", [2 * store.PAGE + 40, 2 * store.PAGE + 2000], ids=["in", "after"])
@pytest.mark.parametrize("rotten", ["own", "part"])
@pytest.mark.parametrize("record", [b"\0" * 20, b"\1" * 20], ids=["a bit is set", "is cleared"])
def test_a_sound_store_stands_against_its_damaged_twin(tmp_path, at, rotten, record):
    sound = image(40, [record])
    for name in "own", "part":
        put_store(save(tmp_path / name, alone(range(50))), "isle/a", sound)
    flip(tmp_path / rotten / "state/isle/a/store", at)
    gather(tmp_path / "own", [tmp_path / "part"])
    assert (tmp_path / "own/state/isle/a/store").read_bytes() == sound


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
    gathered(tmp_path, alone(range(50), scenario))
    put_store(tmp_path, "isle/a", image(10) if disk == "old" else b"")
    gathered(tmp_path, alone(range(60, 90), scenario))
    assert ("state/isle/a/store" in str(manifest.problems(tmp_path))) == named


@pytest.mark.parametrize("writes", [False, True])
def test_a_store_that_a_running_controller_has_open_stays_in_its_place(
    tmp_path, writes, monkeypatch
):
    """Where no lock holds between nodes, nothing keeps a gathering out of a run that goes on."""
    path = put_store(tmp_path, "isle/a", image(60))
    with path.open("r+b", buffering=0) as file:

        def meanwhile(*words, write=shared.write_scenario):
            file.write(image(110) if writes else b"")
            write(*words)

        monkeypatch.setattr(shared, "write_scenario", meanwhile)
        gathered(tmp_path, alone(range(75)))
        assert os.path.samestat(os.fstat(file.fileno()), path.stat())
