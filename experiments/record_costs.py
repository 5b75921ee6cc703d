"""Time the ways to log a row, to commit a setpoint and to encode a table.

python experiments/record_costs.py RUN_FOLDER SCRATCH_FOLDER

journal/records.md and journal/store.md quote the results.
"""

import itertools
import os
import sqlite3
import statistics
import struct
import sys
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from mapped_log import MappedLog

from gridsieve.engine.node.files import RealFile
from gridsieve.engine.node.store import Store
from gridsieve.runfolder.spool import Spool, node_logs


def database(path, synchronous):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.execute("pragma journal_mode = wal")
    connection.execute(f"pragma synchronous = {synchronous}")
    connection.execute("create table t (round integer primary key, a, b, c, d, e, f, g)")
    return connection


def measure(name, action, count, pause_s=0.0):
    walls, cpu = [], 0.0
    for round in range(count):
        if pause_s:
            time.sleep(pause_s)
        cpu_before, before = time.process_time(), time.perf_counter()
        action(round)
        walls.append(time.perf_counter() - before)
        cpu += time.process_time() - cpu_before
    median = statistics.median(walls)
    print(f"{name:34} cpu {cpu / count * 1e6:7.1f} us   median wall {median * 1e6:7.1f} us")


def rows(scratch):
    """With a sleep between rows, as in a live controller, whose caches are cold."""
    row = struct.Struct("<IH5dxB")
    appended = os.open(scratch / "appended", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    mapped = MappedLog(scratch / "mapped")
    spool = Spool(3000)
    spooled, _ = node_logs(spool.descriptor, spool.add_node(scratch, 0))
    connection = database(scratch / "rows.db", "off")
    values = (1.0, 0.5, 1.02, 1.01)
    insert = "insert into t values (?, ?, ?, ?, ?, ?, ?, ?)"
    options = {
        "row: nothing (the clock calls)": lambda r: None,
        "row: spool": lambda r: spooled.write(r, 0, *values, 3, 0.1),
        "row: mapped file": lambda r: mapped.write(r, 0, *values, 3, 0.1),
        "row: write()": lambda r: os.write(appended, row.pack(r, 3, *values, 0.1, 1)),
        "row: SQLite, no sync": lambda r: connection.execute(insert, (r, 0, *values, 3, 0.1)),
    }
    for name, action in options.items():
        measure(name, action, 3000, pause_s=0.001)


def commits(scratch):
    paged = Store(RealFile(scratch / "paged", scratch))
    log = os.open(scratch / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    folder = os.open(scratch, os.O_RDONLY)
    connection = database(scratch / "store.db", "full")

    def in_place(round):
        paged.write(round, 1 + round / 1e6, [])
        paged.sync()

    def append(round):
        os.write(log, bytes(48))
        os.fdatasync(log)

    def rename(round):
        with (scratch / "draft").open("wb", buffering=0) as file:
            file.write(bytes(48))
            os.fsync(file.fileno())
        os.replace(scratch / "draft", scratch / "current")
        os.fsync(folder)

    def sqlite(round):
        connection.execute("replace into t (round, a) values (0, ?)", (1 + round / 1e6,))

    for action in (in_place, append, rename, sqlite):
        measure(f"commit: {action.__name__}", action, 500, pause_s=0.001)


def encodings(run):
    texts = ["node", "status"]
    paths = [path for name in ("rounds", "plant") for path in run.glob(f"{name}.parquet/*")]
    tables = [pq.read_table(path, read_dictionary=texts) for path in paths]
    count = sum(table.num_rows for table in tables) / 2
    few = [*texts, "round", "heard", "committed"]
    floats = ["est_voltage", "est_share", "setpoint", "late_ms"]
    floats += ["voltage", "share", "sensed_voltage", "sensed_share"]
    layouts = {
        "defaults": {},
        "plain": {"use_dictionary": few, "write_statistics": ["round"]},
        "split": {
            "use_dictionary": few,
            "write_statistics": ["round"],
            "use_byte_stream_split": floats,
        },
    }
    for (name, layout), codec in itertools.product(layouts.items(), ["none", "snappy", "zstd"]):
        size = writing = reading = 0.0
        for table in tables:
            sink = pa.BufferOutputStream()
            began = time.process_time()
            pq.write_table(table, sink, compression=codec, store_schema=False, **layout)
            written = time.process_time()
            data = sink.getvalue()
            pq.ParquetFile(pa.BufferReader(data), read_dictionary=["node"]).read(use_threads=False)
            writing += written - began
            reading += time.process_time() - written
            size += data.size
        print(
            f"{name:8} {codec:6}  {size / count:5.1f} bytes   write {writing / count * 1e6:.2f} us"
            f"   read {reading / count * 1e6:.2f} us   a controller-round"
        )


if __name__ == "__main__":
    run_folder, scratch_folder = map(Path, sys.argv[1:])
    scratch_folder.mkdir()
    rows(scratch_folder)
    commits(scratch_folder)
    encodings(run_folder)
