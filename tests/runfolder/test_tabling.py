"""A log gives up its rows as they reach the tables, and no kill or mistake loses one."""

import itertools
import os
import shutil

import pytest
from gather_rigs import flip, killed_at
from log_rigs import life, node_rows, pair, records, rows, save

from gridsieve.errors import SimulatorError
from gridsieve.gathering import tabling
from gridsieve.gathering.gather import gather
from gridsieve.records import log
from gridsieve.records.observations import Continued, Stopped
from gridsieve.runfolder import manifest

ROUNDS = 2500
SCENARIO = pair(rounds=ROUNDS)


@pytest.fixture(scope="module")
def start(tmp_path_factory):
    """Two hosts' logs, with a stop that lasts across the end of a span."""
    first, second = (life(SCENARIO, host, range(ROUNDS), hosts=2, step=300) for host in (0, 1))
    second[3].rows[0] = node_rows(0, 1, [*range(900, 1018), *range(1032, 1200)])
    second[3].observations = [Stopped(1018, "isle/b"), Continued(1032, "isle/b")]
    return save(save(tmp_path_factory.mktemp("start"), first), second)


@pytest.fixture(scope="module")
def expected(start, tmp_path_factory):
    folder = tmp_path_factory.mktemp("at-once")
    gather(folder, [start], workers=1, sync=False)
    assert [row[:3] for row in rows(folder, "faults")] == [(1018, 1032, "isle/b")]
    return records(folder)


@pytest.fixture(autouse=True)
def synced(monkeypatch):
    paths = set()
    monkeypatch.setattr(tabling, "LEAST_LOG_BYTES", 1)
    monkeypatch.setattr(os, "fsync", lambda fd: paths.add(os.readlink(f"/proc/self/fd/{fd}")))
    return paths


def logged_rounds(folder):
    segments = (log.decode(entry.frame()) for entry in log.index([folder]).values())
    return sorted({one.first_round for segment in segments for one in segment.rows})


def test_rows_leave_the_log_span_by_span_once_their_tables_are_synced(
    start, expected, synced, tmp_path, monkeypatch
):
    own, left, replace = shutil.copytree(start, tmp_path / "own"), [], log.replace

    def checked(path, frames):
        tables = [*own.glob("*.parquet"), *own.glob("*.parquet/*"), own / "records"]
        assert synced >= {str(one.resolve()) for one in tables}
        moved = replace(path, frames)
        left.append(logged_rounds(own)[:1])
        return moved

    monkeypatch.setattr(log, "replace", checked)
    gather(own, workers=1)
    assert left[1::2] == [[900], [1800], []]
    assert records(own) == expected


def test_a_kill_at_any_step_loses_nothing(start, expected, tmp_path):
    partly = 0
    for step in itertools.count():
        own = shutil.copytree(start, tmp_path / "own")
        if not killed_at(step, own, [], sync=True):
            break
        if log.files(own) and logged_rounds(own)[:1] == [900]:
            partly += 1
            gather(tmp_path / f"new-{step}", [own], workers=1)
            assert records(tmp_path / f"new-{step}") == expected
        gather(own, workers=1)
        assert records(own) == expected, step
        shutil.rmtree(own)
    assert partly > 5


@pytest.fixture
def halfway(start, tmp_path, monkeypatch):
    own, strip = shutil.copytree(start, tmp_path / "own"), tabling._strip
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(tabling, "_strip", lambda *given: strip(*given) or 1 / 0)
        gather(own, workers=1)
    return own


def test_a_log_without_its_tables_does_not_pass_for_a_whole_one(halfway, start, expected):
    flip(halfway / "records/tabled", 60)
    with pytest.raises(SimulatorError, match="moved these rows into its tables"):
        gather(halfway, workers=1)
    gather(halfway, [start], workers=1)
    assert records(halfway) == expected


def test_a_span_that_is_damaged_before_the_end_is_named(halfway):
    flip(halfway / "plant.parquet/00001.parquet", 60)
    gather(halfway, workers=1)
    (problem,) = manifest.problems(halfway)
    assert problem.startswith("plant.parquet/00001.parquet is damaged")


@pytest.mark.parametrize("own", ["finished", "halfway", "whole logs"])
def test_a_damaged_span_gives_way_to_a_true_copy_or_a_whole_log(halfway, start, expected, own):
    flip(halfway / "plant.parquet/00001.parquet", 60)
    other = shutil.copytree(start, halfway.with_name("other"))
    if own == "finished":
        gather(other, workers=1)
        (other / "links.parquet").unlink()
    folder, part = (halfway, other) if own == "halfway" else (other, halfway)
    gather(folder, [part], workers=1)
    assert records(folder) == expected
