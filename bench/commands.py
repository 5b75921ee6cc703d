"""Every command, and the main calls of the API, on a small input and on one ten times as large."""

import os
import secrets
import signal
import time
from pathlib import Path

import pyarrow.parquet as pq

from bench import fleets, processes, trial
from bench.fleets import Table
from bench.trial import VERDICTS, Bench
from bench.virtual import VIRTUAL

# The small inputs.
CONTROLLERS, LIVE_CONTROLLERS, SEEDS, TRIALS = 160, 16, 10, 10
STUDY_CONTROLLERS, STUDY_TRIALS, STUDY_SEEDS = 6, 2, 1

SIZES = {"small": 1, "tenfold": 10}
LIVE_ROUNDS, KILLED_AFTER_S = 500, 4
REFUSED, REFUSAL_S = (2,), 2
LOAD_STEP = '{do = "load", nodes = ["i0/0"], scale = 1.1}'


class Stopwatch:
    """Adds each command's wall time and CPU time to the sheet, under the size of its input."""

    def __init__(self, bench: Bench, size: str) -> None:
        self.bench, self.size = bench, size

    def time(self, *words: object, name: str = "", allowed: tuple[int, ...] = (0,)) -> None:
        name, bench = name or str(words[0]), self.bench
        done = processes.run(bench.command, *words, allowed=(*allowed, *VERDICTS))
        if done.status not in allowed:
            bench.sheet.fail(f"{name}, {self.size}, seed {bench.seed}: exit status {done.status}")
        self.add(name, done.seconds, done.cpu_seconds, REFUSAL_S if allowed == REFUSED else None)

    def add(self, name: str, seconds: float, cpu_seconds: float, most: float | None = None) -> None:
        self.bench.sheet.add(f"{self.size} input, seconds", name, seconds, most)
        self.bench.sheet.add(f"{self.size} input, CPU seconds", name, cpu_seconds)


def tenfold(bench: Bench) -> None:
    """Wall time and CPU time of every command, and of the API's main calls."""
    for size, scale in SIZES.items():
        for group in (_fleet, _searches, _operator):
            group(bench, Stopwatch(bench, size), scale)


def _fleet(bench: Bench, watch: Stopwatch, scale: int) -> None:
    """What takes an uneven fleet under attack, or the folder of its run."""
    scenario = fleets.working(CONTROLLERS * scale, bench.rounds, bench.seed, uneven=True)
    scenario["expect"] = {"held": ["stale"]}
    source, out = bench.write(scenario), bench.folder()
    wrong = bench.write(scenario | {"event": [*scenario["event"], {"at": 1, "do": "hijak"}]})
    watch.time("init", out / "new.toml")
    watch.time("check", source)
    watch.time("expand", source, "--out", out / "all.toml")
    watch.time("run", wrong, "--out", out / "no", name="run, refused", allowed=REFUSED)
    run = out / "run"
    watch.time("run", source, "--out", run, *VIRTUAL, "--no-report")
    for command in ("verify", "gate", "report", "export", "compare"):
        watch.time(command, run)
    if (readings := run / "export" / "readings.parquet").exists():  # an old release has neither
        watch.time("screen", source, readings, allowed=(0, 1))
    watch.time("explain", run, pq.read_table(run / "lies.parquet")["node"][0])
    watch.time("gather", _cut_short(bench, source), "--no-report")
    python, calls = bench.command.with_name("python"), Path(__file__).with_name("calls.py")
    for line in processes.run(python, "-P", calls, source, out / "api").output.splitlines():
        name, seconds, cpu_seconds = line.split()
        watch.add(f"{name}()", float(seconds), float(cpu_seconds))


def _cut_short(bench: Bench, source: Path) -> Path:
    """The folder of a run that was killed as it began to write its tables."""
    out = bench.folder()

    def kill(pid: int) -> None:
        if (out / "rounds.parquet").exists():
            os.kill(pid, signal.SIGKILL)

    words = "run", source, "--out", out, *VIRTUAL
    processes.run(bench.command, *words, watch=kill, allowed=(-signal.SIGKILL,))
    return out


def _searches(bench: Bench, watch: Stopwatch, scale: int) -> None:
    """What makes many runs of one island. A search that finds a broken promise has worked."""

    def island(controllers: int) -> Table:
        return fleets.working(controllers, bench.rounds, bench.seed, uneven=False)

    usual, site = bench.write(island(fleets.USUAL)), bench.write(island(STUDY_CONTROLLERS))
    watch.time("sweep", usual, "--out", bench.folder(), "--seeds", SEEDS * scale)
    watch.time("fuzz", "--start", bench.seed, "--seeds", SEEDS * scale, allowed=(0, 1))
    watch.time("attack", usual, "--out", bench.folder(), "--trials", TRIALS * scale, allowed=(0, 1))
    effort = "--trials", STUDY_TRIALS * scale, "--seeds", STUDY_SEEDS * scale
    watch.time("study", site, "--out", bench.folder(), *effort)


def _operator(bench: Bench, watch: Stopwatch, scale: int) -> None:
    """What reaches into a live run, a second after its start, and then its replay."""
    scenario = fleets.resting(LIVE_CONTROLLERS * scale, bench.rounds, bench.seed, uneven=True)
    orders = [("inject", LOAD_STEP), ("stop",)]

    def operate(_: int, folder: Path) -> None:
        while orders and time.time() > (trial.started_unix(folder) or time.time()) + 1:
            command, *rest = orders.pop(0)
            watch.time(command, folder, *rest)

    ran = trial.run(bench, f"open-ended, {watch.size}", scenario, "--open-ended", watch=operate)
    if (ran.folder / "tape").exists():  # an old release has none
        watch.time("replay", ran.folder, "--out", bench.folder(), "--no-report")


def tenfold_live(bench: Bench) -> None:
    """The same for five seconds of a live run in each way, and for what takes its folder."""
    os.environ["GRIDSIEVE_SECRET"] = secrets.token_hex()
    for size, scale in SIZES.items():
        _live(bench, Stopwatch(bench, size), scale)


def _live(bench: Bench, watch: Stopwatch, scale: int) -> None:
    scenario = fleets.working(LIVE_CONTROLLERS * scale, LIVE_ROUNDS, bench.seed, uneven=True)
    source, run = bench.write(scenario), bench.folder()
    watch.time("run", source, "--out", run, "--no-report", name="run, live")
    watch.time("verify", run, name="verify, live")
    watch.time("report", run, name="report, live")
    watch.time("gather", _killed(bench, source), "--no-report", name="gather, live", allowed=(3,))
    if not (run / "tape").exists():  # an old release has none of the rest
        return
    replay = "replay", run, "--no-report", "--out"
    watch.time(*replay, bench.folder(), name="replay, 5 s")
    watch.time(*replay, bench.folder(), "--trace", "i0/0", name="replay --trace")
    again = "run", source, "--no-report", "--out"
    watch.time(*again, _killed(bench, source, "--resume"), "--resume", name="run --resume")
    watch.time(*again, bench.folder(), "--store", bench.folder(), name="run --store")


def _killed(bench: Bench, source: Path, *options: str) -> Path:
    """The folder of a live run that was killed a second before its end."""
    out = bench.folder()

    def kill(pid: int) -> None:
        if time.time() > (trial.started_unix(out) or time.time()) + KILLED_AFTER_S:
            os.kill(pid, signal.SIGKILL)

    words = "run", source, "--out", out, *options
    processes.run(bench.command, *words, watch=kill, allowed=(-signal.SIGKILL,))
    return out
