"""The benchmarks measure the fleets that they claim to, and do not hide a miss or a failure."""

import math
from collections import Counter
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from bench import commands, fleets, live, siege, trial, workloads
from bench.sheet import Sheet
from gridsieve import cli, scenario


@pytest.mark.parametrize("uneven", [False, True])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_storm_attacks_every_island_at_once_and_kills_a_hundred(seed, uneven):
    storm = scenario.from_dict(fleets.storm(1000, seed, uneven=uneven))
    sizes = [len(island.converters) for island in storm.islands]
    assert sum(sizes) == 1000
    assert (min(sizes), max(sizes)) == ((4, 64) if uneven else (8, 16))
    hit = Counter((event.do, event.at) for event in storm.events for _ in event.nodes)
    assert hit["hijack", fleets.STORM_AT] == len(sizes)
    assert hit["crash", fleets.STORM_AT] == 100


@pytest.mark.parametrize("varied", [False, True])
@pytest.mark.parametrize(
    "draw",
    [workloads.squall, workloads.surge, partial(workloads.fleet, rounds=1000)],
    ids=["squall", "surge", "fleet"],
)
def test_each_workload_has_its_controllers_and_attacks_every_island(draw, varied):
    tables = draw(1000, seed=4, varied=varied)
    drawn = scenario.from_dict(tables)
    assert sum(island.size for island in drawn.islands) == workloads.size(tables)
    assert abs(workloads.size(tables) - 1000) <= 32 * varied
    liars = {node for event in drawn.events if event.do == "hijack" for node in event.nodes}
    assert all(liars.intersection(island.nodes) for island in drawn.islands)
    assert (tables["island"] != draw(1000, seed=5, varied=varied)["island"]) == varied


def test_every_island_of_the_dense_fleet_sways_and_is_attacked(tmp_path):
    bench = trial.Bench(Sheet(), tmp_path, 1, 100, 500, 1.0, None)
    tables = workloads.dense(100, seed=4)
    drawn = scenario.load(bench.write(tables))
    liars = {node for event in drawn.events if event.do == "hijack" for node in event.nodes}
    assert [len(liars.intersection(island.nodes)) for island in drawn.islands] == [2, 2]
    assert [one["island"] for one in tables["profile"]] == [one.name for one in drawn.islands]


def test_the_squall_can_kill_a_hundred_in_the_round_of_its_attack():
    drawn = scenario.from_dict(workloads.squall(1000, 4, varied=False, killed=True))
    hit = Counter((event.do, event.at) for event in drawn.events for _ in event.nodes)
    assert (hit["hijack", workloads.SQUALL_AT], hit["crash", workloads.SQUALL_AT]) == (68, 100)


def test_the_worst_second_counts_late_and_missing_rounds_but_no_crash(tmp_path):
    crash = {"do": ["crash"], "round": [100], "until": [200]}
    rows = [{"round": at, "late_ms": 11.0 if at == 150 else 1.0} for at in range(300) if at != 160]
    rows += [{"round": at, "late_ms": 1.0} for at in range(300) if not 100 <= at < 200]
    pq.write_table(pa.table(crash), tmp_path / "events.parquet")
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "rounds.parquet")
    assert siege.worst_second(tmp_path, 2, 300) == pytest.approx(2)


@pytest.mark.parametrize("values", [[1, 3, 1], [1, math.nan]])
def test_one_bad_run_misses_the_target(values):
    sheet = Sheet()
    for value in values:
        sheet.add("case", "good", 2, 2)
        sheet.add("case", "bad", value, 2)
    assert [line.split()[-2] for line in sheet.table().splitlines()[1:]] == ["met", "MISSED"]


def test_a_run_that_breaks_a_promise_is_listed_and_kept(tmp_path):
    bench = trial.Bench(Sheet(), tmp_path, 1, 16, 500, 1.0, tmp_path / "kept")
    fleet = fleets.working(16, 500, 1, uneven=False)
    trial.run(bench, "sound", fleet, "--engine", "virtual")
    trial.run(bench, "naive", fleet, "--engine", "virtual", "--policy", "average")
    assert [text.partition(":")[0] for text in bench.sheet.failures] == ["naive, seed 1"]
    assert len(list(bench.keep.glob("*/summary.json"))) == 1


@pytest.mark.parametrize(("last", "rounds_to_ok"), [("ok", 9), ("joining", math.inf)])
def test_the_slowest_restart_counts(tmp_path, last, rounds_to_ok):
    events = {"do": ["crash", "crash", "load"], "node": ["a", "b", "c"]}
    rows = {
        "node": ["b", "a", "a", "b", "b"],
        "round": [10, 101, 103, 104, 109],
        "status": ["ok", "joining", "ok", "joining", last],
    }
    pq.write_table(pa.table(events), tmp_path / "events.parquet")
    pq.write_table(pa.table(rows), tmp_path / "rounds.parquet")
    assert live.returns(tmp_path, 100) == (4, rounds_to_ok)


@pytest.mark.serial
def test_every_command_is_timed(tmp_path, monkeypatch):
    smallest = {"CONTROLLERS": 8, "LIVE_CONTROLLERS": 4, "SEEDS": 1, "TRIALS": 1}
    smallest |= {"STUDY_CONTROLLERS": 3, "STUDY_TRIALS": 1, "SIZES": {"small": 1}}
    for name, value in smallest.items():
        monkeypatch.setattr(commands, name, value)
    bench = trial.Bench(Sheet(), tmp_path, 1, 16, 500, 1.0, None)
    commands.tenfold(bench)
    timed = bench.sheet.cases["small input, CPU seconds"]
    assert set(timed) > {*cli.gridsieve.commands, "run()", "compare()"}
    assert all(timed[name].values[0] > 0 for name in cli.gridsieve.commands)
