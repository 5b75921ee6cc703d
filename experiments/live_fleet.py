"""Run an uneven live fleet, and print its start-up time, cost, lateness and memory.

    python experiments/live_fleet.py [--scale 1] [--rounds 1500] [--storm] [--slowdown X]

At scale 1 it has 1,000 controllers. ``--storm`` attacks every island in round 500, kills a tenth
of the controllers in the same round, and starts them again in round 600.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow.parquet as pq
import tomli_w

ISLANDS = {"a": (40, 16), "b": (3, 64), "c": (4, 32), "d": (10, 4)}


def fleet(scale: float, rounds: int, storm: bool) -> dict:
    islands = [
        {"name": name, "count": max(1, round(count * scale)), "controllers": size}
        | ({"degree": [3, 3]} if size == 4 else {})
        for name, (count, size) in ISLANDS.items()
    ]
    crash = {"at": 500, "until": 600, "do": "crash"}
    events = [
        {"at": 500, "do": "hijack", "island": "*", "count": 1, "attack": "constant", "share": 0.0},
        crash | {"island": "[ac]-*", "count": 2},
        crash | {"island": "b-*", "count": 4},
    ]
    network = {"loss": 0.05, "spike_rate": 0.01}
    return {"rounds": rounds, "network": network, "island": islands, "event": events * storm}


def spread(values) -> str:
    return "/".join(f"{value:.1f}" for value in np.percentile(values, [50, 99, 100]))


def describe(out: Path, launched: float) -> str:
    run, summary = (json.loads((out / name).read_text()) for name in ("run.json", "summary.json"))
    rows = pq.read_table(out / "rounds.parquet").to_pandas()
    events = pq.read_table(out / "events.parquet").to_pandas()
    settled = rows[rows["round"].between(150, 499)]
    text = (
        f"{summary['controllers']} at slowdown {run['slowdown']:g}: "
        f"start {run['started_unix'] - launched:.1f} s, "
        f"{summary['cpu_us_per_controller_round']:.0f} us, "
        f"missed {summary['missed_round_fraction']:.3%}, late {spread(rows.late_ms)} ms "
        f"(rounds 150-499: skipped {1 - len(settled) / 350 / summary['controllers']:.3%}, "
        f"late {spread(settled.late_ms)})"
    )
    again = rows[rows.node.isin(events[events.do == "crash"].node) & (rows["round"] >= 600)]
    if len(again):
        first = again.groupby("node")["round"].min() - 600
        caught_up = again[again.status != "joining"].groupby("node")["round"].min() - 600
        text += f", back after {spread(first)}, caught up after {spread(caught_up)}"
        text += f", isolation p99 {summary['isolation_rounds']['p99']:.0f}"
    return text + "".join(f", {k} BROKEN" for k, v in summary["promises"].items() if v == "broken")


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--rounds", type=int, default=1500)
    parser.add_argument("--storm", action="store_true")
    options, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        source, out = Path(folder, "fleet.toml"), Path(folder, "run")
        source.write_text(tomli_w.dumps(fleet(options.scale, options.rounds, options.storm)))
        command = [sys.executable, "-m", "gridsieve", "run", source, "--out", out, "--no-report"]
        launched, memory = time.time(), 0.0
        with subprocess.Popen(
            [*command, *others], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as run:
            for line in run.stderr:
                count = re.match(r"round ([\d,]+) of ", line)
                if count and not memory and int(count[1].replace(",", "")) >= 0.7 * options.rounds:
                    some = psutil.Process(run.pid).children(recursive=True)[::50]
                    memory = max(process.memory_full_info().pss for process in some[1:])
        print(f"{describe(out, launched)}, PSS up to {memory / 2**20:.1f} MiB")


if __name__ == "__main__":
    main()
