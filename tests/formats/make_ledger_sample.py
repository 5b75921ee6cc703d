"""Make samples of killed runs with a ledger: ``python make_ledger_sample.py FOLDER``.

Run it with the interpreter of the release whose format is wanted, and its tests/ and
tests/engine/live on the path. FOLDER gets an archive each of a run on one machine, on three hosts'
disks and in a store, with what that release gathered from it.
"""

import hashlib
import json
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet as pq
from live_rigs import NAMES, Command, wait_for

from gridsieve.engine.live import operator

SCENARIO = """
rounds = 5000
round_ms = 20
network.loss = 0.05
event = [
  { at = 10, do = "hijack", nodes = ["a/mill"], attack = "constant", share = 0 },
  { at = 20, until = 30, do = "crash", nodes = ["b/0"] },
  { at = 25, until = 45, do = "line", lines = [["a/kirk", "a/pier"]] },
]

[[island]]
name = "a"
trip_isolated_after_ms = 40
buses = [
  { name = "quay", rating_kw = 50, load_kw = 10, trip_above = 1.2, trip_after_ms = 500 },
  { name = "mill", rating_kw = 25, load_kw = 10 },
  { name = "kirk", rating_kw = 40, load_kw = 10, capacity_kwh = 50, min_soc = 0.2 },
  { name = "pier", rating_kw = 30, load_kw = 5 },
]
lines = [
  { from = "quay", to = "mill", ohm = 0.03, max_a = 300 },
  { from = "mill", to = "kirk", ohm = 0.05 },
  { from = "kirk", to = "pier", ohm = 0.04 },
]
links = [["quay", "mill"], ["mill", "kirk"], ["kirk", "pier"], ["pier", "quay"], ["quay", "kirk"]]

[[island]]
name = "b"
controllers = 4
degree = 3
"""
KINDS = {  # its hosts, its options, the folders that are kept, and the words of their `gather`
    "alone": (1, [], ["host0"], ["host0"]),
    "disks": (3, [], ["host0", "host1", "host2"], ["host0", "host1", "host2"]),
    "store": (2, ["--store", "store"], ["store"], ["new", "--store", "store"]),
}


def digest(table: Path, columns: list[str]) -> str:
    rows = pq.read_table(table, columns=columns).to_pylist()
    return hashlib.sha256("\n".join(sorted(map(json.dumps, rows))).encode()).hexdigest()


def run_and_kill(folder: Path, count: int, options: list[str]) -> None:
    """Of several hosts, one is killed early, and its island is taken over."""
    (folder / "scenario.toml").write_text(SCENARIO)
    hosts = "--hosts", ",".join(NAMES[:count]), "--wait", 3, "--host-index"
    first, *others = (
        Command(folder, f"host{n}", *options, *([*hosts, n] if count > 1 else []))
        for n in range(count)
    )
    first.logs(50)
    if others:
        others.pop(0).signal_all(signal.SIGKILL)
    alive = first, *others
    wait_for(lambda: any(command.logged(1) for command in alive))
    order = {"do": "hijack", "nodes": ["b/2"], "attack": "offset", "share": 1}
    end = operator.inject(first.out, order).event.at + 20
    wait_for(lambda: any(command.logged(1) >= end for command in alive))
    for command in alive:
        command.signal_all(signal.SIGKILL)
        command.process.wait()


def main(sample: Path) -> None:
    for kind, (count, options, kept, words) in KINDS.items():
        with tempfile.TemporaryDirectory() as name:
            run_and_kill(scratch := Path(name), count, options)
            for part in kept:
                shutil.copytree(scratch / part, scratch / "kept" / part)
            gathering = Command(scratch, *words, verb=["gather"])
            gathering.ends(3)
            tables = {}
            for path in sorted(gathering.out.glob("*.parquet")):
                columns = pq.read_table(path).column_names
                tables[path.name] = {"columns": columns, "digest": digest(path, columns)}
            found = {"words": words, "tables": tables, "promises": gathering.summary["promises"]}
            (scratch / "kept/gathered.json").write_text(json.dumps(found, indent=1) + "\n")
            shutil.make_archive(str(sample / kind), "xztar", scratch / "kept")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
