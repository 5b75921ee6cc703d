"""Raw logs survive their writer, and become tables without a row lost or made up."""

import contextlib
import math
import os
import signal
import time
from array import array
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gridsieve.control.output import STATUSES
from gridsieve.runfolder import logs, series, tables
from gridsieve.runfolder.spool import PlantLog, Spool, node_logs
from gridsieve.scenario.model import Bus, Event, Island, Scenario

NODES = ["isle/a", "isle/b"]
OK, JOINING = STATUSES.index("ok"), STATUSES.index("joining")


@pytest.fixture
def spool():
    with contextlib.closing(Spool(rounds=10**6)) as spool:
        yield spool


def write_row(log, round):
    log.write(round, OK, round + 0.1, round + 0.2, round + 0.3, round + 0.4, 3, round + 0.5)


def table(out, name, rounds):
    series.Drain(out, 0, NODES).close(rounds)
    return pq.read_table(out / f"{name}.parquet")


def test_rows_come_out_by_round_and_node_with_gaps_left_open(tmp_path, spool):
    folder = logs.island_folder(tmp_path, 0)
    ran = {"isle/a": [*range(1500), *range(4000, 5000)], "isle/b": list(range(0, 5000, 3))}
    for index, rounds in enumerate(ran.values()):
        areas = spool.add_node(folder, index)
        for life in (rounds[:1200], rounds[1200:]):
            log, _ = node_logs(spool.descriptor, areas)
            for round in life:
                write_row(log, round)
            spool.flush()
    drain = series.Drain(tmp_path, 0, NODES)
    for round in range(0, 5000, 700):
        drain.advance(round)
    drain.close(5000)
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
            "late_ms": round + 0.5,
        }
        for round, node in sorted((round, node) for node in ran for round in ran[node])
    ]
    assert pq.ParquetFile(tmp_path / "rounds.parquet" / "00000.parquet").num_row_groups == 3


def test_a_long_run_goes_on_in_new_files_that_read_in_order(tmp_path, spool):
    log, _ = node_logs(spool.descriptor, spool.add_node(logs.island_folder(tmp_path, 0), 0))
    ran = [*range(0, 15_000, 7), *range(33_000, 50_000, 7)]  # none in the second file
    for round in ran:
        write_row(log, round)
    spool.flush()
    assert table(tmp_path, "rounds", 50_000)["round"].to_pylist() == ran
    files = sorted((tmp_path / "rounds.parquet").iterdir())
    assert [pq.ParquetFile(path).num_row_groups for path in files] == [8, 0, 8, 1]


def test_unknown_values_are_null_but_a_nan_estimate_is_not_hidden(tmp_path, spool):
    log, _ = node_logs(spool.descriptor, spool.add_node(logs.island_folder(tmp_path, 0), 0))
    log.write(0, JOINING, 1.0, 0.5, math.nan, math.nan, 0, 0.0)
    log.write(1, OK, math.nan, 0.5, 1.0, 1.0, 0, 0.0)
    spool.flush()
    joining, broken = table(tmp_path, "rounds", 2).to_pylist()
    assert {joining[key] for key in ("est_voltage", "est_share", "setpoint", "committed")} == {None}
    assert math.isnan(broken["est_voltage"])


def test_a_row_that_lacks_its_start_or_its_end_is_left_out(tmp_path):
    log = logs.RoundLog(4)
    for round in range(4):
        write_row(log, round)
    size = logs.ROW_SIZE
    log.rows[size : size + 16] = bytes(16)
    folder = logs.island_folder(tmp_path, 0)
    folder.mkdir(parents=True)
    (folder / "0.rounds").write_bytes(log.rows[:-1])
    assert table(tmp_path, "rounds", 4)["round"].to_pylist() == [0, 2]


def test_sigkill_leaves_every_finished_row_and_no_torn_one(tmp_path, spool):
    areas = spool.add_node(logs.island_folder(tmp_path, 0), 1)
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        try:
            log, _ = node_logs(spool.descriptor, areas)
            for round in range(10**6):
                write_row(log, round)
                if round == 3000:
                    os.write(writer, b"!")
        finally:
            os._exit(1)
    os.close(writer)
    os.read(reader, 1)
    os.close(reader)
    spool.flush()  # while it writes
    time.sleep(0.002)
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
    spool.flush()
    rounds = (logs.island_folder(tmp_path, 0) / "1.rounds").stat().st_size // logs.ROW_SIZE
    found = table(tmp_path, "rounds", rounds).to_pydict()
    assert len(found["round"]) > 3000
    assert found["round"] == list(range(len(found["round"])))
    assert found["late_ms"] == [round + 0.5 for round in found["round"]]


def test_plant_rows_keep_their_columns_and_a_torn_round_is_left_out(tmp_path, spool):
    names = ["voltage", "share", "sensed_voltage", "sensed_share", "followed"]
    plant = SimpleNamespace(**{name: array("d", [i, i + 0.5]) for i, name in enumerate(names)})
    folder = logs.island_folder(tmp_path, 0)
    log = PlantLog(spool.descriptor, spool.add_plant(folder, 2))
    for round in (0, 2, 3):
        log.write(round, plant)
    spool.flush()
    os.truncate(folder / "plant", 4 * logs.plant_size(2) - 8)
    assert [tuple(row.values()) for row in table(tmp_path, "plant", 4).to_pylist()] == [
        (round, node, *(column + index / 2 for column in range(5)))
        for round in (0, 2)
        for index, node in enumerate(NODES)
    ]


def test_the_spool_frees_what_is_on_disk_and_keeps_what_is_not(tmp_path, spool):
    folder = logs.island_folder(tmp_path, 0)
    log, _ = node_logs(spool.descriptor, spool.add_node(folder, 0))
    for round in range(100_000):
        write_row(log, round)
    (folder / "0.rounds").unlink()
    with pytest.raises(FileNotFoundError):
        spool.flush()
    assert os.fstat(spool.descriptor).st_blocks * 512 > 4_000_000
    (folder / "0.rounds").touch()
    spool.flush()
    assert os.fstat(spool.descriptor).st_blocks * 512 < 100_000
    assert table(tmp_path, "rounds", 100_000).num_rows == 100_000


def test_a_host_that_starts_again_adds_to_its_logs(tmp_path):
    folder = logs.island_folder(tmp_path, 0)
    for rounds in ([0, 1], [5, 6]):
        with contextlib.closing(Spool(10)) as spool:
            areas = spool.add_node(folder, 0)
            for round in rounds:
                log, notes = node_logs(spool.descriptor, areas)
                write_row(log, round)
                notes.lie(round, 0, 1, "sent", 0)
            spool.flush()
            spool.flush()
    assert table(tmp_path, "rounds", 10)["round"].to_pylist() == [0, 1, 5, 6]
    lines = (folder / "0.notes").read_text().splitlines()[1:]
    assert lines == [f'[{round}, 0, 1, "sent", 0]' for round in (0, 1, 5, 6)]


def test_an_island_without_logs_has_empty_tables(tmp_path):
    found = table(tmp_path, "rounds", 100)
    assert (found.num_rows, found.column_names[:3]) == (0, ["round", "node", "status"])


def test_notes_become_verdicts_lies_and_events(tmp_path):
    island = Island(
        name="isle", buses=[Bus(name=name, rating_kw=10) for name in "ab"], links=[("a", "b")]
    )
    events = [
        Event(at=5, until=500, do="hijack", nodes=["isle/b"], attack="constant"),
        Event(at=8, until=9, do="link", links=[("isle/a", "isle/b")]),
        Event(at=9, until=20, do="crash", nodes=["isle/b"], disk="old"),
        Event(at=100, do="pause", nodes=["isle/a"]),
    ]
    scenario = Scenario(islands=[island], events=events)
    folder = logs.island_folder(tmp_path, 0)
    folder.mkdir(parents=True)
    with (folder / "0.notes").open("ab") as first, (folder / "1.notes").open("ab") as second:
        a, b = logs.Notes(first.write), logs.Notes(second.write)
        b.lie(6, 1, 0, "sent", 0)
        b.claim(6, 1, 0, 0, b"too short")
        b.verdict(7, 1, 0, "stale", "silent", -1)
        second.write(b'\n[8, 1, 0, "verd')
        b.lie(21, 1, 0, "sent", 0)
        b.lie(22, 1, 0, "delivered", 0)
        a.verdict(22, 0, 1, "suspect", "lied", -1)
        a.verdict(23, 0, 1, "suspect", "replaced within its round", -1)
        a.verdict(23, 0, 1, "hijacked", 'a "lie"\n', 23)
        first.write(bytes(100))
    tables.write(tmp_path, scenario, tables.hits(scenario, 100))

    def rows(name):
        found = pq.read_table(tmp_path / f"{name}.parquet").to_pylist()
        return [tuple(row.values()) for row in found]

    assert rows("verdicts") == [
        (7, "isle/b", "isle/a", "stale", "silent", None),
        (22, "isle/a", "isle/b", "suspect", "lied", None),
        (23, "isle/a", "isle/b", "hijacked", 'a "lie"\n', 23),
    ]
    assert rows("claims") == [(6, "isle/b", "isle/a", 0, None, None, None, None)]
    assert rows("lies") == [(0, "isle/b", "isle/a", 6, 22)]
    assert rows("events") == [
        (0, 5, None, "hijack", "isle/b", "constant", 6),
        (1, 8, 9, "link", "isle/a", None, None),
        (1, 8, 9, "link", "isle/b", None, None),
        (2, 9, 20, "crash", "isle/b", "old", None),
    ]
    assert rows("links") == [("isle/a", "isle/b")]
    assert not (tmp_path / logs.FOLDER).exists()
