"""Damage is named by each reader, and never passes for absence."""

import shutil
from pathlib import Path

import pytest
from follow_rigs import as_live, frames_of
from gather_rigs import flip
from log_rigs import gathered, image, life, pair, put_store
from msgspec.structs import replace

import gridsieve
from gridsieve import api, judge
from gridsieve.errors import SimulatorError
from gridsieve.gathering.gather import gather
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.runfolder import manifest

TWO = {"rounds": 400, "island": [{"name": "i", "count": 2, "controllers": 4, "degree": 3}]}


@pytest.fixture
def run(tmp_path):
    return api.run(TWO, tmp_path / "run", engine="virtual", workers=1, report=False)


@pytest.mark.parametrize("spoil", [Path.unlink, lambda path: flip(path, 200)])
def test_a_damaged_table_is_not_given_short_or_altered(run, spoil):
    spoil(run.folder / "plant.parquet/00001.parquet")
    with pytest.raises(SimulatorError, match=r"plant\.parquet/00001\.parquet is"):
        run.table("plant")
    assert len(run.table("rounds")) == 8 * 400


def test_compare_names_damage_from_after_the_run_was_opened(run):
    flip(run.folder / "plant.parquet/00001.parquet", 2000)
    with pytest.raises(SimulatorError, match=r"00001\.parquet is damaged"):
        gridsieve.compare(run, run, workers=1)


def test_a_damaged_table_of_faults_is_named_in_a_folder_of_format_2(tmp_path):
    folder = shutil.copytree(Path(__file__).parents[1] / "formats/run-2", tmp_path / "run")
    (folder / "faults.parquet").write_bytes(b"")
    opened = api.open_run(folder, workers=1)
    assert [line.split()[0] for line in opened.verdict.damage] == ["faults.parquet"]
    assert "faults.parquet" in opened.report(workers=1).read_text()


@pytest.mark.parametrize("kept", [-2, 10, None])
def test_an_altered_store_stays_named_though_the_manifest_is_damaged_too(tmp_path, kept):
    store = put_store(tmp_path, "isle/a", image(40))
    gathered(tmp_path, life(pair(), 0, range(50), end=None))
    store.write_bytes(image(20))
    path = tmp_path / manifest.FILE_NAME
    path.write_bytes(path.read_bytes()[:kept])
    if kept is None:
        path.unlink()
    gather(tmp_path)
    assert [line.split()[0] for line in manifest.problems(tmp_path)] == ["state/isle/a/store"]


def test_a_hole_in_a_log_is_named_though_no_round_passed_in_it(tmp_path):
    plan = api.build(TWO)
    segments = as_live(frames_of(plan, tmp_path / "virtual"), plan)
    others, own = ([one for one in segments if one.key.stream == host] for host in (0, 1))
    own[12:12] = [Segment(own[11].key, own[11].rounds)] * 2  # time stood still for these
    own = [replace(one, key=SegmentKey(1, 0, at)) for at, one in enumerate(own) if at != 12]
    gathered(tmp_path / "run", others + own)
    assert "no log here has all of those rows" in str(judge.judge(tmp_path / "run").inconclusive)
