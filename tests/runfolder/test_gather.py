"""The folder is a function of the set of segments, with no row lost or made up."""

import math
import random
import tracemalloc

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from log_rigs import (
    ANOTHER,
    JOINING,
    NODES,
    OK,
    gathered,
    image,
    life,
    node_rows,
    pair,
    put_store,
    records,
    rows,
    save,
    start,
    with_stores,
)

from gridsieve import api
from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.gathering import gather as gathering
from gridsieve.gathering import sources
from gridsieve.gathering.gather import gather
from gridsieve.records import log, raw, store
from gridsieve.records.info import Pace
from gridsieve.records.segment import Rows, Segment, SegmentKey
from gridsieve.runfolder import manifest
from gridsieve.runner import recording


def only(scenario, **contents):
    key, begun = SegmentKey(0, 0, 0), start(scenario)
    return [Segment(key, scenario.rounds, start=begun, end="finished", **contents)]


def test_rows_come_out_by_round_and_node_with_gaps_left_open(tmp_path):
    ran = {"isle/a": [*range(1500), *range(4000, 5000)], "isle/b": list(range(0, 5000, 3))}
    pieces = [
        node_rows(0, index, part)
        for index, rounds in enumerate(ran.values())
        for part in (rounds[1200:], rounds[:1200])
    ]
    gathered(tmp_path, only(pair(rounds=5000), rows=pieces))
    found = pq.read_table(tmp_path / "rounds.parquet")
    assert found.schema.field("node").type == found.schema.field("status").type == pa.string()
    assert found.to_pylist() == [
        {
            "round": round,
            "node": node,
            "status": "ok",
            "est_voltage": round + 0.1,
            "est_share": round + 0.2,
            "setpoint": round + 0.3,
            "committed": round + 0.4,
            "heard": 3,
            "late_ms": 0.5,
            "asked_share": None,
            "sample_age": 1,
            "delivered": 0b101,
            "sent_voltage": None,
            "sent_share": round + 0.25,
            "sent_sensed_voltage": None,
            "sent_sensed_share": None,
        }
        for round, node in sorted((round, node) for node in ran for round in ran[node])
    ]
    assert pq.read_table(tmp_path / "rounds.parquet" / "00001.parquet").num_rows == 0


def test_a_long_run_goes_on_in_new_files_that_read_in_order(tmp_path):
    ran = [*range(0, 15_000, 7), *range(33_000, 50_000, 7)]
    gathered(tmp_path, only(pair(rounds=50_000), rows=[node_rows(0, 0, ran)]))
    assert [row[0] for row in rows(tmp_path, "rounds")] == ran
    files = sorted((tmp_path / "rounds.parquet").glob("00000*"))
    assert [pq.ParquetFile(path).num_row_groups for path in files] == [4, 4, 4, 3, 4, 4, 4, 4, 1]


def test_unknown_values_are_null_but_a_nan_estimate_is_not_hidden(tmp_path):
    own = raw.RoundLog(2)
    own.write(0, JOINING, 1.0, 0.5, math.nan, math.nan, math.nan, 0, -1, 0.0)
    own.write(1, OK, math.nan, 0.5, 1.25, 1.0, 1.0, 0, 1000, 0.0)
    gathered(tmp_path, only(pair(), rows=[Rows(0, 0, 0, bytes(own.rows))]))
    joining, broken = pq.read_table(tmp_path / "rounds.parquet").to_pylist()
    unknown = ("est_voltage", "est_share", "asked_share", "setpoint", "committed")
    assert {joining[key] for key in unknown} == {None}
    assert math.isnan(broken["est_voltage"])
    assert (broken["asked_share"], broken["sample_age"], joining["sample_age"]) == (1.25, 255, 255)


def test_plant_rows_keep_their_columns_and_give_the_other_buses_a_table(tmp_path):
    gathered(tmp_path, life(pair(rounds=3), 0, range(3)))
    assert rows(tmp_path, "plant")[:6] == [
        (round, node, *(column + index / 2 for column in range(5)))
        for round in range(3)
        for index, node in enumerate(NODES)
    ]
    assert rows(tmp_path, "buses") == [
        (round, f"{island}/school", 0.9) for island in ("isle", "reef") for round in range(3)
    ]


def test_notes_become_verdicts_claims_lies_scores_and_events(tmp_path):
    scenario = pair(
        {"at": 5, "until": 500, "do": "hijack", "nodes": ["isle/b"], "attack": "random"},
        {"at": 8, "until": 9, "do": "link", "links": [NODES], "loss": 0.5},
        {"at": 100, "do": "cut", "nodes": ["isle/a"]},
        rounds=600,
    )
    first, second = [], []
    a, b = raw.Notes(first.append), raw.Notes(second.append)
    b.lie(6, 1, 0, "sent", 0)
    b.claim(6, 1, 0, 0, b"too short")
    b.claim(7, 1, 0, 0, bytes(64), bytes(64))
    b.claim(8, 1, 0, 0, bytes(64))
    b.verdict(7, 1, 0, "trusted", "replaced within its round", -1)
    b.verdict(7, 1, 0, "stale", "silent", -1)
    b.lie(21, 1, 0, "sent", 0)
    b.lie(22, 1, 0, "delivered", 0)
    a.score(21, 0, 1, "doubt", 0.1)
    a.score(22, 0, 1, 'a "name"\n#1,00', math.inf)
    a.verdict(22, 0, 1, "suspect", "lied", -1)
    a.verdict(23, 0, 1, "suspect", "replaced within its round", -1)
    a.verdict(23, 0, 1, "hijacked", 'a "lie"\n', 23)
    a.verdict(24, 0, 1, "left_out", "by its neighbors", -1)
    segments = only(scenario, notes=[(0, b"".join(first)), (0, b"".join(second))])
    segments[0].rounds = 100
    gathered(tmp_path, segments)
    assert rows(tmp_path, "verdicts") == [
        (7, "isle/b", "isle/a", "stale", "silent", None),
        (22, "isle/a", "isle/b", "suspect", "lied", None),
        (23, "isle/a", "isle/b", "hijacked", 'a "lie"\n', 23),
    ]
    assert rows(tmp_path, "left_out") == [(24, *NODES, True)]
    assert rows(tmp_path, "claims") == [
        (6, "isle/b", "isle/a", 0, *[None] * 8),
        (7, "isle/b", "isle/a", 0, *[0.0] * 6, None, None),
        (8, "isle/b", "isle/a", 0, *[0.0] * 4, *[None] * 4),
    ]
    assert rows(tmp_path, "lies") == [(0, "isle/b", "isle/a", 6, 22)]
    assert rows(tmp_path, "scores") == [
        (21, *NODES, "doubt", 0.1),
        (22, *NODES, 'a "name"\n#1,00', math.inf),
    ]
    assert rows(tmp_path, "events") == [
        (0, 5, None, "hijack", "isle/b", "random", 6),
        (1, 8, 9, "link", "isle/a", None, None),
        (1, 8, 9, "link", "isle/b", None, None),
    ]
    assert rows(tmp_path, "links") == [tuple(NODES), ("reef/a", "reef/b")]
    assert not (tmp_path / raw.FOLDER).exists()


def two_hosts_and_a_restart(rounds=4500):
    """The first epoch had logged rounds past the first of the next."""
    scenario = pair(rounds=rounds)
    return [
        *life(scenario, 0, range(2300), hosts=2, step=170, end=None),
        *life(scenario, 0, range(2100, rounds), hosts=2, step=333, mark=0.5),
        *life(scenario, 1, range(2200), hosts=2, step=250, end=None),
        *life(scenario, 1, range(2100, rounds), hosts=2, step=250),
    ]


@pytest.mark.parametrize("seed", range(12))
def test_any_order_and_split_of_the_same_segments_gives_the_same_folder(
    tmp_path, monkeypatch, seed
):
    segments, draw = two_hosts_and_a_restart(), random.Random(seed)
    whole, segments = segments, draw.sample(segments, len(segments) - seed % 3)  # some are lost
    plain = save(tmp_path / "plain", sorted(segments, key=lambda one: one.key), of=whole)
    gather(plain, workers=1, sync=False)

    monkeypatch.setattr("gridsieve.gathering.island._BYTES_PER_WORKER", 1)
    folders = [tmp_path / name for name in ("own", "one", "two", "three")]
    for segment in segments + draw.choices(segments, k=10):
        save(draw.choice(folders), [segment], of=whole)
    save(folders[0], [], of=whole)
    if seed % 2:  # the parts come one at a time, and each is gone before the next
        save(folders[0], [one for one in segments if one.start][:1], of=whole)
        for part in folders[1:]:
            gather(folders[0], [part], workers=2, sync=False)
    else:
        gather(folders[0], folders[1:], workers=2, sync=False)
    assert records(folders[0]) == records(tmp_path / "plain")


def test_a_host_is_cut_at_its_successor_and_more_segments_change_no_other_row(tmp_path):
    segments = two_hosts_and_a_restart()
    gathered(tmp_path, [one for one in segments if one.key.epoch == 0])
    before = {row[:2]: row for row in rows(tmp_path, "plant")}
    gathered(tmp_path, segments)
    after = {row[:2]: row for row in rows(tmp_path, "plant")}
    assert len(rows(tmp_path, "plant")) == len(after) == 4 * 4500
    assert {round for round, node in before if before[round, node] != after[round, node]} == set(
        range(2100, 2300)
    )
    said = [row[0] for row in rows(tmp_path, "verdicts") if row[1] == "reef/a"]
    assert said == [*range(0, 2100, 170), *range(2100, 4500, 333)]
    claimed = [row[0] for row in rows(tmp_path, "claims")]
    assert claimed == sorted(claimed)


def test_logs_are_removed_only_when_all_are_whole_and_never_from_a_part(tmp_path):
    scenario, own = pair(), tmp_path / "own"
    first, second = (life(scenario, host, range(100), hosts=2) for host in (0, 1))
    assert not gathered(own, first).complete
    assert not gather(own, [save(tmp_path / "torn", second[:1] + second[2:])]).complete
    assert len(log.index([own])) == 7
    assert gather(own, [save(tmp_path / "whole", second)]).complete
    assert (log.files(own), len(log.index([tmp_path / "whole"]))) == ([], 4)

    finished = records(own)
    for parts in ([], [tmp_path / "whole"], [save(tmp_path / "first", first), tmp_path / "whole"]):
        gather(own, parts)
        assert records(own) == finished
    with pytest.raises(InputError, match="another run"):
        gather(own, [save(tmp_path / "other", first + second, ANOTHER)])
    assert records(own) == finished


@pytest.mark.parametrize("lost", ["run.json", manifest.FILE_NAME, "records/*"])
@pytest.mark.parametrize("end", ["finished", None])
def test_tables_whose_logs_are_gone_are_never_replaced_by_less(tmp_path, lost, end):
    segments = life(pair(), 0, range(100), end=end)
    gathered(tmp_path / "own", segments)
    for path in [*log.files(tmp_path / "own"), *(tmp_path / "own").glob(lost)]:
        path.unlink(missing_ok=True)
    before = records(tmp_path / "own")
    for parts in ([], [save(tmp_path / "part", segments[:2])]):
        gather(tmp_path / "own", parts)
        assert records(tmp_path / "own") == before


def test_gathering_that_fails_keeps_the_logs_and_can_be_repeated(tmp_path, monkeypatch):
    def fail(path):
        raise OSError(5, "Input/output error", str(path))

    segments = life(pair(), 0, range(100))
    gathered(tmp_path / "plain", segments)
    own = save(tmp_path / "own", segments)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="Input/output error"):
        patch.setattr(gathering.folders, "sync_path", lambda p: p.suffix == ".parquet" and fail(p))
        gather(own)
    assert "gridsieve gather" in manifest.problems(own)[0]
    gather(own)
    assert records(own) == records(tmp_path / "plain")


def test_a_store_comes_from_the_log_though_a_disk_has_a_later_one(tmp_path):
    segments = life(pair(), 0, range(75), end=None)
    with_stores(segments[-1], (0, 0, image(70)), (0, 1, image(70)))
    parts = [save(tmp_path / name, segments[:1]) for name in ("old", "new")]
    for part, round in zip(parts, (20, 80), strict=True):
        put_store(part, NODES[0], image(round - 20))
        put_store(part, NODES[1], image(round))
    for name, order in (("forth", parts), ("back", parts[::-1])):
        gathered(tmp_path / name, segments, *order)
        found = [store.read(tmp_path / name / "state" / node).setpoint for node in NODES]
        assert found == [1.07, 1.07]


def test_injected_events_join_the_scenario_once_and_the_virtual_engine_runs_it(tmp_path):
    hijack = {"at": 30, "do": "hijack", "nodes": ["isle/a", "reef/a"], "attack": "random"}
    scenario = pair(hijack, rounds=10**7, open_ended=True)
    event = scenarios.read_event('{do = "reinstate", nodes = ["isle/a"]}', scenario, 60)
    segments = life(scenario, 0, range(100), end=None)
    for _ in range(2):
        gathered(tmp_path / "live", segments, injected=[event])
        as_run = scenarios.read_resolved(tmp_path / "live" / "scenario.toml")
        assert as_run == msgspec.structs.replace(
            scenarios.extended(scenario, event), rounds=100, open_ended=False
        )
    recording.record(
        api.load(tmp_path / "live" / "scenario.toml"), tmp_path / "again", engine="virtual"
    )
    assert [row[:5] for row in rows(tmp_path / "again", "events")] == [
        (0, 30, 60, "hijack", "isle/a"),
        (0, 30, 60, "hijack", "reef/a"),
        (1, 60, None, "reinstate", "isle/a"),
        (2, 60, None, "hijack", "reef/a"),
    ]


def test_memory_does_not_grow_with_the_length_of_the_run(tmp_path):
    def peak(rounds):
        folder = save(tmp_path / str(rounds), life(pair(rounds=rounds), 0, range(rounds), step=500))
        tracemalloc.start()
        gather(folder, workers=1, sync=False)
        most = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return most

    assert peak(50_000) < 1.2 * peak(10_000)


def test_a_segment_takes_little_memory_even_if_its_pace_changes(tmp_path):
    segments = life(plan := pair(rounds=2000), 0, range(2000), step=1)
    for one in segments:
        one.rows, one.notes, one.paces = [], [], [Pace(one.rounds, one.rounds / 90, 1.1)]
    save(tmp_path, segments)
    tracemalloc.start()
    found, _ = sources.find(tmp_path, [])
    most = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(found.history(plan).tracks[0].lives[0].paces) == 2000 and most < 400 * 2000
