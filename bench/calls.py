"""A user's script: it prints the wall time and CPU time of each of the API's main calls.

It is given a scenario and a new folder. A call pays for the imports that it is the first to need.
"""

import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import gridsieve


def timed(call: Callable[..., Any], *arguments: object, **options: object) -> Any:
    began, used = time.monotonic(), sum(os.times()[:4])
    result = call(*arguments, **options)
    print(call.__name__, time.monotonic() - began, sum(os.times()[:4]) - used, flush=True)
    return result


def step(scenario: Any, out: Path) -> None:
    """All rounds, with one node as a detector that finds nothing."""
    sim = gridsieve.start(scenario, out, agents={scenario.islands[0].nodes[0]: "detector"})
    while not sim.is_over:
        sim.step()
    timed(sim.finish)


if __name__ == "__main__":
    source, out = map(Path, sys.argv[1:])
    scenario = timed(gridsieve.load, source)
    timed(gridsieve.save, scenario, out / "saved.toml")
    timed(gridsieve.run, scenario, out / "run", engine="virtual", report=False)
    run = timed(gridsieve.open_run, out / "run")
    timed(run.table, "rounds")
    timed(run.frame, "plant", island=scenario.islands[0].name)
    timed(run.figure)
    timed(run.report)
    timed(gridsieve.compare, run, out=out / "compare")
    if hasattr(gridsieve, "start"):  # an old release cannot
        timed(step, scenario, out / "stepped")
