"""The live engine: its cost beside the floor and HELICS, its deadlines, start and restarts."""

import json
import math
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq

from bench import fleets, processes, trial
from bench.trial import Bench, Trial

REAL_TIME = ("--slowdown", 1)
SHAPES = {"islands of 16": False, "uneven islands": True}
PEER_CONTROLLERS = 64
REFERENCE_ROUNDS = 500
FEW_CORES = 8
STORM_WINDOW = 150  # rounds from the attack: the kills, the isolations and the restarts


class Meter:
    """A second opinion on a run's cost, from the kernel's clocks, read from outside the run.

    It spans all but the first and the last second. Nobody may be killed in that time.
    """

    def __init__(self, rounds: int) -> None:
        self._moments = [1.0, rounds / 100 - 1.0]
        self._started: float | None = None
        self._pids: list[int] = []
        self._readings: list[tuple[float, float]] = []

    def __call__(self, pid: int, folder: Path) -> None:
        self._started = self._started or trial.started_unix(folder)
        if self._started and self._moments and time.time() > self._started + self._moments[0]:
            del self._moments[0]
            self._pids = self._pids or [pid, *(p.pid for p in psutil.Process(pid).children(True))]
            with suppress(OSError):
                self._readings.append((time.time(), sum(map(processes.cpu_seconds, self._pids))))

    def cpu_us(self, controllers: int) -> float:
        if len(self._readings) < 2:
            return math.nan
        (began, before), (ended, after) = self._readings
        return (after - before) / (ended - began) / 100 / controllers * 1e6


def cost(bench: Bench) -> None:
    """The large fleet beside the floor: CPU, deadlines, start-up and the time to verify."""
    fleet = f"{bench.controllers} on {processes.cores()} cores"
    floor = _reference("bench.floor", bench.controllers, None)
    add = bench.sheet.add
    add(f"floor, {fleet}", "CPU us", floor)
    for shape, uneven in SHAPES.items():
        case, meter = f"{fleet}, {shape}", Meter(bench.rounds)
        scenario = fleets.working(bench.controllers, bench.rounds, bench.seed, uneven=uneven)
        done = trial.run(bench, case, scenario, *REAL_TIME, watch=meter)
        started = trial.started_unix(done.folder) or math.inf
        add(case, "CPU us", done.cpu_us)
        add(case, "CPU us, from outside", meter.cpu_us(bench.controllers))
        add(case, "times the floor", done.cpu_us / floor, 2)
        add(case, "missed %", done.missed_percent, 0.1)
        add(case, "late p99 ms", done.summary["late_ms"]["p99"], 5)
        add(case, "start s", started - done.run.launched_unix, 5)
        add(case, "verify / run", done.verify.seconds / (bench.rounds / 100), 0.25)


def few_cores(bench: Bench) -> None:
    """The large fleet on 8 cores, at the slowdown that it picks for itself."""
    fleet = f"{bench.controllers} on {min(FEW_CORES, processes.cores())} cores"
    floor = _reference("bench.floor", bench.controllers, FEW_CORES)
    add = bench.sheet.add
    add(f"floor, {fleet}", "CPU us", floor)
    for shape, uneven in SHAPES.items():
        case = f"{fleet}, {shape}"
        scenario = fleets.working(bench.controllers, bench.rounds // 2, bench.seed, uneven=uneven)
        done = trial.run(bench, case, scenario, cores=FEW_CORES)
        add(case, "slowdown", done.summary["slowdown"], 1)
        add(case, "CPU us", done.cpu_us)
        add(case, "times the floor", done.cpu_us / floor, 1.1)
        add(case, "missed %", done.missed_percent)


def peer(bench: Bench) -> None:
    """64 controllers beside tuned HELICS, on 8 cores."""
    helics = _reference("bench.federation", PEER_CONTROLLERS, FEW_CORES)
    bench.sheet.add(f"HELICS, {PEER_CONTROLLERS} federates", "CPU us", helics)
    for shape, uneven in SHAPES.items():
        case = f"{PEER_CONTROLLERS} controllers, {shape}"
        scenario = fleets.working(PEER_CONTROLLERS, bench.rounds, bench.seed, uneven=uneven)
        done = trial.run(bench, case, scenario, *REAL_TIME, cores=FEW_CORES)
        bench.sheet.add(case, "CPU us", done.cpu_us)
        bench.sheet.add(case, "of HELICS", done.cpu_us / helics, 1 / 3)


def storm(bench: Bench) -> None:
    """Every island attacked in one round, while a tenth of the fleet is killed and restarted."""
    for shape, uneven in SHAPES.items():
        case = f"storm, {bench.controllers} controllers, {shape}"
        scenario = fleets.storm(bench.controllers, bench.seed, uneven=uneven)
        done = trial.run(bench, case, scenario, *REAL_TIME)
        running, ok = returns(done.folder, fleets.STORM_OVER)
        isolation = done.summary["isolation_rounds"]["p99"]
        add = bench.sheet.add
        add(case, "missed %", done.missed_percent)
        add(case, "late p99 ms", done.summary["late_ms"]["p99"], 10)
        add(case, "late p99 ms, at its height", _late_in_storm(done))
        add(case, "isolation p99, rounds", math.inf if isolation is None else isolation, 10)
        add(case, "uncaught", done.summary["uncaught"], 0)
        add(case, "restart to running, rounds", running, 20)
        add(case, "restart to ok, rounds", ok, 20)


def returns(folder: Path, restart: int) -> tuple[float, float]:
    """The most rounds from the scheduled restart to a node's first row, and to its first ok."""
    crashed = pq.read_table(folder / "events.parquet", filters=pc.field("do") == "crash")["node"]
    theirs = pc.field("node").isin(crashed.to_pylist()) & (pc.field("round") >= restart)
    slowest = []
    for wanted in (theirs, theirs & (pc.field("status") == "ok")):
        rows = pq.read_table(folder / "rounds.parquet", columns=["node", "round"], filters=wanted)
        first = rows.group_by("node").aggregate([("round", "min")])["round_min"]
        slowest.append(pc.max(first).as_py() - restart if len(first) == len(crashed) else math.inf)
    return slowest[0], slowest[1]


def _reference(module: str, controllers: int, cores: int | None) -> float:
    done = processes.python(module, controllers, REFERENCE_ROUNDS, cores=cores)
    return float(json.loads(done.output))


def _late_in_storm(done: Trial) -> float:
    since = pc.field("round") - fleets.STORM_AT
    window = (since >= 0) & (since < STORM_WINDOW)
    rows = pq.read_table(done.folder / "rounds.parquet", columns=["late_ms"], filters=window)
    return float(pc.quantile(rows["late_ms"], 0.99)[0].as_py())
