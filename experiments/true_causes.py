"""The figures of journal/true-causes.md: python experiments/true_causes.py FIRST COUNT

Each unsafe seed of the fuzzer is judged with and without the best case. Last comes the share of its
unsafe rounds with the cause `overload` or `weak_lines` in which the best case is safe.
"""

import sys
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np

from gridsieve import judge
from gridsieve.judge import causes
from gridsieve.judge.best_case import best_case
from gridsieve.judge.load_flow import flows
from gridsieve.judge.promises import safe
from gridsieve.system import workers
from gridsieve.tools import fuzz
from gridsieve.tools.scratch import scratch_run

OF_THE_GRID = [causes.CAUSES.index(name) for name in ("overload", "weak_lines")]


def trial(seed):
    rounds = Counter()

    def counting(chunk, what, out):
        found = causes.causes(chunk, what, out)
        rows = np.flatnonzero((out & np.isin(found, OF_THE_GRID)).any(axis=1)) + chunk.new.start
        for flow in flows(chunk, rows):
            every = np.ones(len(flow.rows), bool)
            fails = [best_case(chunk, flow, every, way).fails.any(axis=1) for way in (1, -1)]
            rounds.update(np.any(fails, axis=0).tolist())
        return found

    with TemporaryDirectory() as folder:
        scratch_run(fuzz.generate(seed), folder)
        with patch.object(safe, "causes", counting):
            new = judge.judge(Path(folder), workers=1).unsafe_incidents
        if not new:
            return "safe"
        with patch.object(causes, "_forced", lambda *_: -1):
            old = judge.judge(Path(folder), workers=1).unsafe_incidents
    print(seed, old, new, f"{rounds[False]} of {rounds.total()}", flush=True)
    return "no cause" if "none" in new else "a cause found" if "none" in old else "a cause before"


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:3])
    print(Counter(workers.each(trial, range(first, first + count), min(workers.cores(), 12))))
