"""Every other command, on a small input and on one ten times as large."""

import pyarrow.parquet as pq

from bench import fleets, processes, trial
from bench.trial import VERDICTS, Bench

SMALL = 160  # controllers
SEEDS = 10
REFUSED = (2,)


def tenfold(bench: Bench) -> None:
    """Wall time from the command to its end."""
    _time(bench, "init", "init", bench.folder() / "new.toml")
    for scale in (1, 10):
        case = f"{SMALL * scale} controllers"
        scenario = fleets.working(SMALL * scale, bench.rounds, bench.seed, uneven=True)
        source, outputs = bench.write(scenario), bench.folder()
        _time(bench, f"check, {case}", "check", source)
        _time(bench, f"expand, {case}", "expand", source, "--out", outputs / "all.toml")
        wrong = bench.write(scenario | {"event": [*scenario["event"], {"at": 1, "do": "hijak"}]})
        _time(bench, f"refuse, {case}", "run", wrong, "--out", outputs / "no", allowed=REFUSED)

        done = trial.run(bench, case, scenario, "--engine", "virtual")
        liar = pq.read_table(done.folder / "lies.parquet")["node"][0]
        _time(bench, f"verify, {case}", "verify", done.folder, allowed=VERDICTS)
        _time(bench, f"explain, {case}", "explain", done.folder, liar)
        _time(bench, f"report, {case}", "report", done.folder)
        _time(bench, f"export, {case}", "export", done.folder)

        seeds = ("--seeds", SEEDS * scale)
        small = bench.write(fleets.working(fleets.USUAL, bench.rounds, bench.seed, uneven=False))
        _time(
            bench, f"sweep, {SEEDS * scale} seeds", "sweep", small, *seeds, "--out", outputs / "s"
        )
        _time(bench, f"fuzz, {SEEDS * scale} seeds", "fuzz", *seeds, "--start", bench.seed)


def _time(bench: Bench, name: str, *words: object, allowed: tuple[int, ...] = (0,)) -> None:
    done = processes.run(bench.command, *words, allowed=(*allowed, *VERDICTS))
    if done.status not in allowed:
        bench.sheet.fail(f"{name}, seed {bench.seed}: exit status {done.status}")
    bench.sheet.add("seconds for a command", name, done.seconds, 2 if allowed == REFUSED else None)
