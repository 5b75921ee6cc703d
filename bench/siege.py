"""The main job in real time: how fast liars are isolated when each island has one.

With fewer cores than a section asks for, its fleet shrinks, so that each core has as much to do.
"""

import math
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from bench import fleets, floor, live, processes, trial, workloads
from bench.fleets import Table
from bench.live import CORES, FEW_CORES
from bench.trial import Bench

ROUNDS_A_SECOND = 1000 // live.ROUND_MS


def calm(bench: Bench) -> None:
    """Islands of 16 at rest, on 12 cores."""
    scenario = fleets.resting(_share(bench, FEW_CORES), bench.rounds, bench.seed, uneven=False)
    _measure(bench, "calm", scenario, FEW_CORES, 1.7)


def squall(bench: Bench) -> None:
    """Uneven islands, all attacked in one round, on 12 cores."""
    _measure(bench, "squall", _squall(bench), FEW_CORES, 2.1)


def killed(bench: Bench) -> None:
    """The squall, with a tenth of the controllers killed in that round, to restart as one."""
    _measure(bench, "killed", _squall(bench, killed=True), FEW_CORES, 2.1)


def reinstated(bench: Bench) -> None:
    """The squall, with all of its liars reinstated in one later round."""
    _measure(bench, "reinstated", _squall(bench, reinstated=True), FEW_CORES, 2.1)


def surge(bench: Bench) -> None:
    """Dense islands with swinging loads and costly liars, on 12 cores."""
    scenario = workloads.surge(_share(bench, FEW_CORES), bench.seed, varied=bench.varied)
    _measure(bench, "surge", scenario, FEW_CORES, 2.3)


def dense(bench: Bench) -> None:
    """Large, dense islands whose loads never rest, all attacked in one round, on 16 cores."""
    _measure(bench, "dense", workloads.dense(_share(bench, CORES), bench.seed), CORES, None)


def no_root(bench: Bench) -> None:
    """The squall, without the right to raise a priority."""
    _measure(bench, "no-root", _squall(bench), FEW_CORES, 2.1, may_hasten=False)


def fleet(bench: Bench) -> None:
    """A fleet of any size and length, all attacked halfway, on all cores."""
    scenario = workloads.fleet(bench.controllers, bench.rounds, bench.seed, varied=bench.varied)
    _measure(bench, "fleet", scenario, processes.cores(), None)


def worst_second(folder: Path, controllers: int, rounds: int) -> float:
    """The most rounds that were missed in any second, in percent. A crash's rounds are not due."""
    due = np.full(rounds, controllers)
    events = pq.read_table(folder / "events.parquet", columns=["do", "round", "until"])
    for event in events.to_pylist():
        if event["do"] == "crash":
            due[event["round"] : event["until"]] -= 1
    rows = pq.read_table(folder / "rounds.parquet", columns=["round", "late_ms"])
    on_time = rows["round"].to_numpy()[rows["late_ms"].to_numpy() <= live.ROUND_MS]
    missed, second = due - np.bincount(on_time, minlength=rounds), np.ones(ROUNDS_A_SECOND)
    return float(
        100 * (np.convolve(missed, second, "valid") / np.convolve(due, second, "valid")).max()
    )


def _share(bench: Bench, cores: int) -> int:
    cores = bench.cores or cores
    return bench.controllers * min(cores, processes.cores()) // cores


def _squall(bench: Bench, **more: bool) -> Table:
    return workloads.squall(_share(bench, FEW_CORES), bench.seed, varied=bench.varied, **more)


def _measure(
    bench: Bench,
    name: str,
    scenario: Table,
    cores: int,
    floors: float | None,
    may_hasten: bool = True,
) -> None:
    cores, controllers = min(bench.cores or cores, processes.cores()), workloads.size(scenario)
    case = f"{name} on {cores} cores"
    run = partial(trial.run, bench, case, scenario, *live.REAL_TIME)
    work = partial(run, cores=cores, may_hasten=may_hasten)
    done, least = floor.around(work, bench.scratch, controllers, cores)
    add = partial(bench.sheet.add, case)
    add("controllers", controllers)
    add("CPU us of the floor", least.cpu_us)
    add("CPU us", done.cpu_us)
    add("times the floor", done.cpu_us / least.cpu_us, floors)
    add("missed % of the floor", least.missed_percent)
    add("missed %", done.missed_percent, 0.1)
    worst = worst_second(done.folder, controllers, scenario["rounds"])
    add("missed % in the worst second", worst, 1)
    started = trial.started_unix(done.folder) or math.nan
    add("start s", start_s := started - done.run.launched_unix)
    add("last round to exit s", done.run.seconds - start_s - scenario["rounds"] / ROUNDS_A_SECOND)
    add("exit status (1 broken, 3 inconclusive)", done.verify.status, 0)
    add("false isolations", done.summary["false_isolations"], 0)
    if any(event["do"] == "hijack" for event in scenario["event"]):
        ideal = trial.run(bench, f"{case}, virtual", scenario, "--engine", "virtual")
        # Liars that stay consistent are bounded, not caught, on either engine.
        add("uncaught beyond virtual", done.summary["uncaught"] - ideal.summary["uncaught"], 0)
        add("rounds to isolation, median", done.isolation("median"), 1)
        add("rounds to isolation, p99", done.isolation("p99"))
        for percentile, ms in done.summary.get("isolation_ms", {}).items():  # 0.2.0 lacks them
            add(f"wall ms to isolation, {percentile}", math.inf if ms is None else ms)
        add("p99 beyond virtual", done.isolation("p99") - ideal.isolation("p99"), 1)
