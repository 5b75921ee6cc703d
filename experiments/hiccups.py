"""What a short stall of some cores costs a live fleet afterwards. Run it as root, from the top.

    python -m experiments.hiccups SEED

Every 3.2 s, a third of the cores are taken away for 30 ms. It prints how many gaps there were of
each length, in rounds.
"""

import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from bench import fleets, trial
from bench.sheet import Sheet

CONTROLLERS, ROUNDS = 1000, 3500
EVERY_S, STALL_S = 3.2, 0.03


def stall(core: int, started: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for count in range(1, int(ROUNDS / 100 / EVERY_S) + 1):
        time.sleep(max(0.0, started + count * EVERY_S - time.time()))
        if random.Random(f"{core}/{count}").random() < 1 / 3:
            while time.time() < started + count * EVERY_S + STALL_S:
                pass


def main(seed: int) -> None:
    stallers: list[multiprocessing.Process] = []

    def watch(_pid: int, folder: Path) -> None:
        if not stallers and (started := trial.started_unix(folder)):
            for core in os.sched_getaffinity(0):
                stallers.append(multiprocessing.Process(target=stall, args=(core, started)))
                stallers[-1].start()

    with tempfile.TemporaryDirectory() as scratch:
        bench = trial.Bench(Sheet(), Path(scratch), seed, CONTROLLERS, ROUNDS, 0, None)
        scenario = fleets.resting(CONTROLLERS, ROUNDS, seed, uneven=True)
        done = trial.run(bench, "hiccups", scenario, "--slowdown", 1, watch=watch)
        rows = pq.read_table(done.folder / "rounds.parquet", columns=["node", "round"])
    lives = rows.unify_dictionaries().group_by("node").aggregate([("round", "list")])["round_list"]
    gaps = Counter(gap for life in lives for gap in (np.diff(np.sort(life.values)) - 1).tolist())
    lengths = " ".join(f"{gap}:{count}" for gap, count in sorted(gaps.items()) if gap)
    print(f"exit {done.verify.status}, {done.cpu_us:.0f} us, gaps {lengths}")


if __name__ == "__main__":
    main(int(sys.argv[1]))
