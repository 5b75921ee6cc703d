"""Files from somebody else reach nothing outside their place, and take little memory and time."""

import os
import pickle
import re
import shutil
import sqlite3
import struct
import tarfile
import time
import tracemalloc
import zlib
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import gridsieve
from gridsieve import judge, load
from gridsieve.errors import InputError
from gridsieve.gathering import absent, checkpoints, draft
from gridsieve.judge import progress, tables
from gridsieve.judge.island import IslandJudge
from gridsieve.ledger import entries
from gridsieve.ledger.disk import SqliteDisk
from gridsieve.ledger.store import LEDGER, Name
from gridsieve.records import bulk, log, packing
from gridsieve.records.info import saved_info
from gridsieve.records.raw import ROW_SIZE
from gridsieve.records.segment import Rows, Segment, SegmentKey, Start
from gridsieve.runfolder import manifest
from gridsieve.scenario import bursts, dumps, loads
from gridsieve.scenario.parquet import coded_sizes
from gridsieve.system.unpacking import inflate
from gridsieve.system.version import build
from gridsieve.tools.archive import Archive

MOST_BYTES, MOST_CPU_S, MOST_S = 2**30, 20, 60
ISLAND = '[[island]]\nname = "a"\ncontrollers = 4\ndegree = 3\n'
NAMING = {
    "buses": '[[island]]\nbuses = "{}"\nlines = "lines.csv"\n',
    "profile": ISLAND + '[[profile]]\nfile = "{}"\nstep_s = 1\n',
    "series": ISLAND + '[[series]]\ndrives = "factor"\nnodes = ["a/1"]\nfile = "{}"\n',
}


def capped(shell, *words):
    with shell.start(*words) as command:
        process, end = psutil.Process(command.pid), time.monotonic() + MOST_S
        try:
            while command.poll() is None:
                with suppress(psutil.NoSuchProcess):  # a worker may end at any time
                    for one in (process, *process.children()):
                        if one.memory_info().rss >= MOST_BYTES:
                            raise MemoryError
                assert process.cpu_times().user < MOST_CPU_S and time.monotonic() < end
                time.sleep(0.01)
        finally:
            command.kill()
        return command.returncode, command.stderr.read()


def refusal(shell, *words):
    status, said = capped(shell, *words)
    assert status == 2, said
    return said


def repeat(path, table, times, **options):
    with pq.ParquetWriter(path, table.schema, compression="zstd", **options) as file:
        for _ in range(times):
            file.write_table(table)


@pytest.mark.parametrize("key", NAMING)
@pytest.mark.parametrize("kind", ["pipe", "device"])
def test_a_scenario_names_no_pipe_or_device(shell, key, kind):
    path = shell.folder / "profile-0.parquet"
    os.mkfifo(path) if kind == "pipe" else path.symlink_to("/dev/zero")
    (shell.folder / "s.toml").write_text(NAMING[key].format(path.name))
    assert "a pipe or a device" in refusal(shell, "check", "s.toml")


@pytest.mark.parametrize("key", NAMING)
@pytest.mark.parametrize("categorical", [False, True])
def test_a_text_that_is_stored_once_for_many_cells_is_counted_for_each(shell, key, categorical):
    note = pa.DictionaryArray.from_arrays(np.zeros(5000, "int32"), ["x" * 2**20])
    repeat(shell.folder / "profile-0.parquet", pa.table({"x": note}), 1, store_schema=categorical)
    (shell.folder / "s.toml").write_text(NAMING[key].format("profile-0.parquet"))
    assert "unpacked, it is larger" in refusal(shell, "check", "s.toml")


def test_so_are_numbers(shell):
    repeat(shell.folder / "profile-0.parquet", pa.table({"all": pa.nulls(10**6, "f8")}), 300)
    for key in ("profile", "series"):
        (shell.folder / "s.toml").write_text(NAMING[key].format("profile-0.parquet"))
        assert "unpacked, it is larger" in refusal(shell, "check", "s.toml")


def test_too_many_bursts_are_refused_before_any_is_made(monkeypatch):
    monkeypatch.setattr(bursts.Cycle, "bursts", lambda *_: pytest.fail("bursts were made"))
    event = '[[event]]\nat = 0\ndo = "pause"\nnodes = ["a/{}"]\nperiod = 2\n'
    with pytest.raises(InputError, match="events and bursts"):
        loads("rounds = 3_000_000\n" + ISLAND + event.format(0) + event.format(1))


def test_a_sweeps_export_stays_in_its_folder(shell):
    shell("sweep", "small.toml", "--seeds", 1, "--no-figures", "--out", "sound")
    table, theirs = pq.read_table(shell.folder / "sound/sweep.parquet"), shell.folder / "theirs"
    (shell.folder / "mine").mkdir()
    (shell.folder / "mine/part.parquet").write_text("my results")
    os.mkfifo(shell.folder / "pipe")

    def replaying(command):
        return table.drop_columns("replay").append_column("replay", [[command]])

    for name, content in [
        ("sweep.parquet", table.append_column("run", [["0/../../../../mine"]])),
        ("sweep.parquet", table.select(["replay", "error"])),
        ("sweep.parquet", replaying("gridsieve run pipe --seed 1")),
        ("sweep.parquet", replaying("gridsieve run 'small.toml")),
        ("sweep.parquet", "../sound/sweep.parquet"),
        ("sweep.json", "../mine/part.parquet"),
    ]:
        shutil.copytree(shell.folder / "sound", theirs, ignore=shutil.ignore_patterns(name))
        if isinstance(content, str):
            (theirs / name).symlink_to(content)
        else:
            pq.write_table(content, theirs / name)
        before = shell.files()
        refusal(shell, "export", "theirs")
        assert shell.files() == before
        shutil.rmtree(theirs)


def test_a_sweeps_export_reads_a_far_table_only_with_trust(shell, tmp_path_factory):
    far = tmp_path_factory.mktemp("private") / "p.csv"
    far.write_text("time,all\n0,1.0\n1,1.0\n")
    (shell.folder / "s.toml").write_text(f'rounds = 40\n{ISLAND}[[profile]]\nfile = "{far}"\n')
    shell("sweep", "s.toml", "--seeds", 1, "--no-figures", "--out", "s")
    assert f"would read {far}" in refusal(shell, "export", "s")
    shell("export", "s", "--out", "trusted", "--trust-code")


def test_but_a_bundled_scenarios_tables_without(shell):
    shell("sweep", "harbour", "--rounds", 40, "--seeds", 1, "--no-figures", "--out", "s")
    shell("export", "s", "--out", "set")
    assert (shell.folder / "set/runs.parquet").is_file()


def test_a_sweep_whose_scenario_was_edited_is_not_exported(shell):
    text = "rounds = 100\n" + ISLAND + '[[event]]\nat = 0\ndo = "load"\nnodes = ["a/1"]\nscale = '
    (shell.folder / "s.toml").write_text(text + "1.001")
    shell("sweep", "s.toml", "--seeds", 1, "--no-figures", "--out", "s")
    shell("export", "s", "--out", "same")
    (shell.folder / "s.toml").write_text(text + "1.002")
    assert "other figures" in refusal(shell, "export", "s")


def test_a_profile_just_inside_the_limit_takes_little_memory(shell):
    repeat(shell.folder / "p.parquet", pa.table({"all": np.ones(10**6)}), 100)
    (shell.folder / "s.toml").write_text(NAMING["profile"].format("p.parquet"))
    assert "unpacked, it is larger" in refusal(shell, "check", "s.toml")


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="each time is held as text")
def test_so_does_one_with_a_column_of_times(shell):
    rows = pa.table({"time": np.zeros(10**6, int), "all": np.ones(10**6)})
    repeat(shell.folder / "p.parquet", rows, 30)
    (shell.folder / "s.toml").write_text(ISLAND + '[[profile]]\nfile = "p.parquet"\n')
    capped(shell, "check", "s.toml")


TOO_LONG = pytest.mark.xfail(strict=True, raises=InputError, reason="all rows are held at once")


@pytest.mark.parametrize("days", [366, pytest.param(731, marks=TOO_LONG)])
def test_a_sound_profile_of_each_second_is_read_however_well_it_packs(tmp_path, days):
    repeat(tmp_path / "p.parquet", pa.table({"all": np.repeat([0.5, 0.75], 43_200)}), days)
    text = f"rounds = {2 * days}\n{NAMING['profile'].format('p.parquet')}compress = 4_320_000\n"
    (tmp_path / "s.toml").write_text(text)
    (series,) = load(tmp_path / "s.toml", notify=lambda _: None).series
    assert np.frombuffer(series.values).tolist() == [0.5, 0.75] * days


@pytest.fixture
def theirs(shell):
    shell("run", "small.toml", "--engine", "virtual", "--no-report", "--out", "run")
    return shell.folder / "run"


@pytest.mark.parametrize("name", ["verdicts", "events", "rounds"])
def test_a_run_folders_table_that_repeats_a_row_takes_little_memory(shell, theirs, name):
    (path,) = manifest.table_files(table := theirs / f"{name}.parquet")
    repeat(shell.folder / "part", pq.read_table(path).take(np.zeros(10**6, int)), 1)
    path.unlink()
    table.mkdir(exist_ok=True)
    for number in range(60):
        shutil.copy(shell.folder / "part", table / f"{number}.parquet")
    manifest.write(theirs, sync=False)
    for command in ("verify", "report", "export"):
        assert "unpacked, it is larger" in refusal(shell, command, "run")


@pytest.mark.parametrize(
    ("name", "column", "command", "status"),
    [
        ("events", "node", "verify run", 2),
        ("verdicts", "reason", "explain run isle/2", 2),
        ("rounds", "status", "export run --csv", 2),
        ("plant", "voltage", "verify run", 3),
    ],
)
def test_nor_does_one_that_repeats_a_long_text(shell, theirs, name, column, command, status):
    (path,) = manifest.table_files(theirs / f"{name}.parquet")
    rows = pq.read_table(path).take(np.zeros(5000, int)).drop_columns(column)
    text = pa.DictionaryArray.from_arrays(np.zeros(5000, "int32"), ["x" * 2**19])
    repeat(path, rows.append_column(column, text), 1, store_schema=False)
    manifest.write(theirs, sync=False)
    assert capped(shell, *command.split())[0] == status


def test_but_marks_that_are_only_many_are_read(shell, theirs):
    """Each row group is small, and all together spell out to 1.3 GB."""
    rows = pq.read_table(path := theirs / "verdicts.parquet").slice(0, 1)
    text = pa.DictionaryArray.from_arrays(np.zeros(1000, "int32"), ["x" * 2**15])
    rows = rows.take(np.zeros(1000, int)).drop_columns("reason").append_column("reason", text)
    repeat(path, rows, 40, store_schema=False)
    assert sum(group.rows for group in tables.locate(path, "observer")["isle"]) == 40_000
    assert draft._holdings(theirs, set(), {})


def test_many_row_groups_take_little_memory(shell, theirs):
    repeat(path := theirs / "verdicts.parquet", pq.read_table(path).slice(0, 1), 2000)
    assert capped(shell, "verify", theirs)[0] == 3


def test_all_the_events_of_a_scenario_are_read(tmp_path, monkeypatch):
    """Their table spells out to under a megabyte, so the limit is scaled down."""
    island = {"name": "a" * 200, "controllers": 16}
    nodes = [f"{island['name']}/{number}" for number in range(16)]
    bursts = {"at": 10, "do": "link", "nodes": nodes, "loss": 0.01, "period": 2}
    scenario = gridsieve.build({"rounds": 410, "island": [island], "event": [bursts]})
    run = gridsieve.run(scenario, engine="virtual", out=tmp_path / "run")
    monkeypatch.setattr("gridsieve.system.unpacking._FREE_BYTES", 2**18)
    monkeypatch.setattr("gridsieve.system.unpacking._TIMES", 25)
    with pytest.raises(InputError, match="larger than the limit"):
        list(tables.records(run.folder / "events.parquet", ["node"], []))
    assert judge.judge(run.folder, workers=1).promises == run.verdict.promises
    assert len(Archive(run.folder).island(island["name"]).hits[nodes[0]]) == 200


def claim_rounds(folder, **more):
    scenario = folder / "scenario.toml"
    scenario.write_text(scenario.read_text().replace("rounds = 420", f"rounds = {10**8}"))
    msgspec.structs.replace(saved_info(folder), rounds_run=10**8, **more).save(folder, sync=False)
    manifest.write(folder, sync=False)


def test_rounds_that_a_folder_only_claims_take_no_time(shell, theirs):
    claim_rounds(theirs)
    for command in ("export", "report", "gather", "verify"):
        assert capped(shell, command, "run")[0] == 3, command
    assert judge.judge(theirs).damage == [
        "run.json tells of 100000000 rounds, and no row or fault goes beyond 420"
    ]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="each thinned round is judged")
def test_nor_do_those_that_it_claims_to_have_thinned(theirs, monkeypatch):
    def feed(self, block, feed=IslandJudge.feed, blocks=count()):  # noqa: B008
        if next(blocks) > 100:
            raise TimeoutError
        feed(self, block)

    claim_rounds(theirs, thinned={"isle": [(420, 10**8)]})
    monkeypatch.setattr(IslandJudge, "feed", feed)
    judge.judge(theirs, workers=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow shows no page's own size")
def test_a_footer_that_understates_its_pages_is_not_believed(tmp_path):
    pq.write_table(pa.table({"node": ["x" * 2**22]}), path := tmp_path / "t", compression="zstd")
    size = pq.read_metadata(path).row_group(0).column(0).total_uncompressed_size
    stated = bytes(2 * size >> shift & 127 | 128 * (shift < 21) for shift in range(0, 28, 7))
    path.write_bytes(path.read_bytes().replace(stated, b"\x82\x80\x80\x00"))  # Thrift's 1
    assert sum(coded_sizes(pq.ParquetFile(path), [0], [0])) >= 2**22


def zeros():
    """2 GiB, as a log packs them."""
    return (2**31).to_bytes(4, "little") + packing.squeeze(bytes(2**24))[4:] * 128


def edited(**fields):
    def change(data):
        parts = msgspec.msgpack.decode(data, type=bulk._Bulk)
        return msgspec.msgpack.encode(msgspec.structs.replace(parts, **fields))

    rows = [Rows(0, 0, 0, bytes(ROW_SIZE))]
    return log.with_bulk(log.encode("run", Segment(SegmentKey(0, 0, 1), 1, rows)), change)


FRAMES = {
    "stores": lambda: edited(rest=zeros()),
    "rows": lambda: edited(rounds=bulk._Records({0: 1}, b"", [(zeros(), zeros(), b"")])),
    "places": lambda: edited(spans=packing.squeeze(struct.pack("<4q", 0, 0, 0, ROW_SIZE << 28))),
    "number": lambda: log.encode("run", Segment(SegmentKey(0, 0, 2**29))),
    "overlapping": lambda: struct.pack("<4sIQ", b"GSVL", 0, 2**22) * 2**19,
}


@pytest.mark.parametrize("kind", FRAMES)
def test_a_log_takes_little_memory_and_time(shell, kind):
    files = {"scenario.toml": dumps(loads(ISLAND)).encode()}
    first = Segment(SegmentKey(0, 0, 0), start=Start(engine="virtual", files=files))
    path = log.Log(shell.folder / "part", 0, sync=False).path
    path.write_bytes(log.encode("run", first) + FRAMES[kind]())
    assert re.search("unpacked|more rows than", refusal(shell, "gather", "new", "part"))


def test_so_do_a_kept_verdict_and_a_checkpoint(tmp_path):
    stream = zlib.compressobj()
    first, more = (stream.compress(bytes(2**24)) + stream.flush(zlib.Z_FULL_FLUSH) for _ in "12")
    (tmp_path / "records").mkdir()
    (tmp_path / "records/verdict").write_bytes(data := first + more * 80)
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="unpacked, it is larger"):
            absent.verdict(tmp_path)
        with pytest.raises(InputError, match="unpacked, it is larger"):
            next(checkpoints.decoded(build().encode() + data))
        assert tracemalloc.get_traced_memory()[1] < MOST_BYTES / 8
    finally:
        tracemalloc.stop()
    assert inflate(zlib.compress(large := bytes(2**25 + 1)), "it") == large


def test_a_checkpoint_cannot_make_many_arrays_of_the_same_bytes():
    first = ["array", 0, bytes(2**20), "u1", [2**20]]
    more = [["array", at, ["same", 0], "u1", [2**20]] for at in range(1, 120)]
    with pytest.raises(InputError, match="is damaged"):
        progress.loads(msgspec.msgpack.encode(["tuple", [first, *more]]), None)


@pytest.mark.parametrize(
    "forged",
    [
        b"N" + pickle.LONG_BINPUT + struct.pack("<I", 2**22) + b".",
        msgspec.msgpack.encode(["array", 0, b"", "u1", [2**32]]),
        b"\x91" * 10**5,
    ],
    ids=["a pickle", "a shape", "depth"],
)
def test_a_checkpoint_of_a_few_bytes_takes_little_memory(forged):
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="is damaged"):
            progress.loads(forged, None)
        assert tracemalloc.get_traced_memory()[1] < 2**24
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("name", ["state/isle/0/store", "keys.json"])
def test_a_file_that_is_nearly_all_hole_is_not_read(shell, theirs, name):
    os.truncate(theirs / name, 2**31)
    status, said = capped(shell, "verify", "run")
    assert status == 3 and f"{name}: it is larger than the limit" in said


@pytest.mark.parametrize(
    "script",
    ["DELETE FROM identity", "DROP TABLE identity; CREATE VIEW identity AS SELECT 'any' AS id"],
    ids=["unfinished", "computed"],
)
def test_a_hosts_database_that_is_not_as_gridsieve_makes_it_counts_as_damaged(tmp_path, script):
    SqliteDisk(path := tmp_path / "registers.db").close(for_good=True)
    SqliteDisk(path, read_only=True).close()
    with closing(sqlite3.connect(path)) as database:
        database.executescript(script)
    with pytest.raises(OSError, match=r"registers\.db"):
        SqliteDisk(path, read_only=True)


def gather_forged(shell, kind, **fields):
    """A real store, whose one entry of this kind has these fields and a right checksum."""
    with tarfile.open(Path(__file__).parents[1] / "formats/ledger-5/store.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(shell.folder)
    paths = {int(path.name): path for path in shell.folder.glob("store/ledger/0/[0-9]*")}
    found = {at: entries.decode_entry(at, path.read_bytes()) for at, path in paths.items()}
    (at,) = (at for at, entry in found.items() if isinstance(entry, kind))
    forged = msgspec.structs.replace(found[at], **fields)
    paths[at].write_bytes(entries.encode(Name(LEDGER, at), forged))
    return capped(shell, "gather", "new", "--store", "store", "--no-report")


def test_segments_that_a_ledger_only_claims_take_no_memory(shell):
    status, said = gather_forged(shell, entries.Fence, end=10**9)
    assert status == 3 and "not all logs could be fetched" in said


def test_a_forged_order_is_named_without_a_traceback(shell):
    event = {"at": 5, "do": "no such kind", "nodes": ["b/2"]}
    payload = msgspec.msgpack.encode({"type": "Injected", "event": event})
    assert "Traceback" not in gather_forged(shell, entries.Order, payload=payload)[1]


def test_nor_can_an_order_name_code(shell):
    event = {"at": 5, "do": "hijack", "nodes": ["b/2"], "attack": "theirs.py:Lie"}
    payload = msgspec.msgpack.encode({"type": "Injected", "event": event})
    assert "it names a plug-in" in gather_forged(shell, entries.Order, payload=payload)[1]
