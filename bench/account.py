"""Where a live run's time goes: `record` wraps each host's command, and `table` sums them up.

    python -m bench.account scenario 10000 12000 1 > fleet.toml
    python -m bench.account record host-K.json 500 -- gridsieve run fleet.toml --out run ...
    python -m bench.account table run host-0.json host-1.json ...

A host is the cores that `record` may use, so `taskset` makes several hosts of one machine.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import psutil
import tomli_w
from numpy.typing import NDArray

from bench import floor, workloads

SAMPLE_S = 1.0
ROUND_S = 0.01
BEHIND_S = 0.05  # of the wall clock. An idle core then waits for another core, and not for time.
STATES = ("user", "nice", "system", "irq", "softirq", "iowait", "steal", "idle")
BUSY = STATES[:5]
ROLES = ("controllers", "commits", "plants and monitor", "launcher", "judge")


class Meter:
    """Adds up the CPU seconds of a command's threads, by what they do."""

    def __init__(self, launcher: int) -> None:
        self._launcher = psutil.Process(launcher)
        self._roles: dict[int, str] = {launcher: "launcher"}
        self._threads: dict[int, tuple[str, float]] = {}

    def read(self) -> dict[str, float]:
        with suppress(psutil.NoSuchProcess):
            for process in (self._launcher, *self._launcher.children(recursive=True)):
                with suppress(psutil.NoSuchProcess, OSError):
                    self._read_threads(process)
        seconds: Counter[str] = Counter()
        for role, spent in self._threads.values():
            seconds[role] += spent
        cores = psutil.cpu_times(percpu=True)
        own = [cores[core] for core in os.sched_getaffinity(0)]
        states = {state: sum(getattr(core, state) for core in own) for state in STATES}
        return {"time": time.time()} | {role: seconds[role] for role in ROLES} | states

    def _read_threads(self, process: psutil.Process) -> None:
        pid = process.pid
        if pid not in self._roles:
            self._roles[pid] = _role(process)
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            role = self._roles[pid]
            if role == "controllers" and thread != pid:
                role = "commits"
            nanoseconds = Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[0]
            self._threads[thread] = role, int(nanoseconds) / 1e9


def _role(process: psutil.Process) -> str:
    if process.name() == "gridsieve-judge":
        return "judge"
    has_store = any("/state/" in file.path for file in process.open_files())
    return "controllers" if has_store else "plants and monitor"


def _watch(words: tuple[str, ...]) -> dict[str, Any]:
    moments = {"launched": time.time()}
    samples: list[dict[str, float]] = []
    ended = threading.Event()

    def sample(meter: Meter) -> None:
        while not ended.is_set():
            samples.append(meter.read())
            ended.wait(SAMPLE_S)

    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}
    with subprocess.Popen(words, text=True, env=environment, **pipes) as command:
        for line in command.stdout:
            sys.stdout.write(line)
            if ": started " in line:
                moments["started"] = time.time()
                threading.Thread(target=sample, args=[Meter(command.pid)], daemon=True).start()
            elif "verdict  " in line:
                moments.setdefault("verdict", time.time())
    moments["exit"] = time.time()
    ended.set()
    return {"status": command.returncode, "moments": moments, "samples": samples}


class Host(NamedTuple):
    """Times are seconds since the last host's command was given."""

    index: int
    controllers: int
    cores: int
    floor_us: float
    moments: dict[str, float]
    samples: dict[str, NDArray[np.float64]]
    lag: NDArray[np.float64]  # behind the wall clock at each sample

    def spent(self, until: float) -> dict[str, float]:
        """Core-seconds from its first round on. Time that follows its last round is left out."""
        times = self.samples["time"]
        inside = times[1:] <= min(until, self.moments["last round"])
        steps = {name: np.diff(values)[inside] for name, values in self.samples.items()}
        seconds = {name: float(values.sum()) for name, values in steps.items()}
        seconds["idle, behind"] = float(steps["idle"][self.lag[1:][inside] > BEHIND_S].sum())
        seconds["idle, on time"] = seconds["idle"] - seconds["idle, behind"]
        seconds["all"] = seconds["time"] * self.cores
        return seconds


def _hosts(run: dict[str, Any], notes: list[dict[str, Any]]) -> list[Host]:
    zero = max(note["moments"]["launched"] for note in notes)
    hosts = []
    for index, note in enumerate(notes):
        (cell,) = (cell for cell in run["cells"] if index in cell["hosts"])
        moments = {name: moment - zero for name, moment in note["moments"].items()}
        began, grid_s = run["started_unix"] - zero, cell["rounds_run"] * ROUND_S
        moments["last round"] = began + grid_s * cell["slowdown"]
        names = note["samples"][0]
        samples = {name: np.array([one[name] for one in note["samples"]]) for name in names}
        samples["time"] -= zero
        paces = cell["paces"] or [{"round": 0, "seconds": 0.0}]
        due = [began + pace["seconds"] for pace in paces]
        lags = [pace["seconds"] - pace["round"] * ROUND_S for pace in paces]
        lag = np.interp(samples["time"], due, lags)
        size = len(run["hosts"][index]["nodes"])
        hosts.append(Host(index, size, note["cores"], note["floor_us"], moments, samples, lag))
    return hosts


def _row(*cells: object) -> None:
    click.echo(
        "| " + " | ".join(f"{c:.1f}" if isinstance(c, float) else str(c) for c in cells) + " |"
    )


def _heading(*names: str) -> None:
    click.echo()
    _row(*names)
    click.echo("|" + "---|" * len(names))


def _reached(hosts: list[Host], phase: str) -> list[float]:
    moments = [host.moments[phase] for host in hosts if phase in host.moments]
    return np.quantile(moments, [0.5, 0.9, 1], method="inverted_cdf").tolist()


def _print_phases(hosts: list[Host]) -> None:
    _heading("seconds until", "half of the hosts", "90%", "the last", "tail")
    for phase in ("started", "last round", "verdict", "exit"):
        half, most, last = _reached(hosts, phase)
        _row(phase, half, most, last, last - most)


def _print_shares(hosts: list[Host]) -> None:
    total: Counter[str] = Counter()
    for host in hosts:
        total.update(host.spent(_reached(hosts, "last round")[1]))
    total["outside the run"] = sum(total[state] for state in BUSY) - sum(map(total.get, ROLES))
    _heading("until 90% of the hosts had run their rounds", "% of the cores' time")
    for name in (*ROLES, "outside the run", "iowait", "steal", "idle, behind", "idle, on time"):
        _row(name, 100 * total[name] / total["all"])
    _heading("the busy time, by the kernel's ticks", "%")
    for state in BUSY:
        _row(state, 100 * total[state] / sum(map(total.get, BUSY)))


def _print_slowest(hosts: list[Host], rounds: int) -> None:
    ranked = sorted(hosts, key=lambda host: -host.moments["last round"])
    shares = ("steal", "iowait", "idle, behind", "idle, on time")
    names = "host", "controllers", "last round, s", "most behind, s", "floor, µs", "run, µs"
    _heading(*names, *(f"{name} %" for name in shares))
    for host in ranked:
        spent, ended = host.spent(np.inf), host.moments["last round"]
        covered = spent["time"] / (ended - host.moments["started"])
        cost = 1e6 * sum(map(spent.get, ROLES)) / (host.controllers * rounds * covered)
        parts = (100 * spent[name] / spent["all"] for name in shares)
        _row(host.index, host.controllers, ended, host.lag.max(), host.floor_us, cost, *parts)


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("controllers", type=int)
@click.argument("rounds", type=int)
@click.argument("seed", type=int)
def scenario(controllers: int, rounds: int, seed: int) -> None:
    """Print a fleet whose islands are all attacked halfway."""
    click.echo(tomli_w.dumps(workloads.fleet(controllers, rounds, seed, varied=True)))


@main.command()
@click.argument("notes", type=click.Path(path_type=Path))
@click.argument("controllers", type=int)
@click.argument("command", nargs=-1, required=True)
def record(notes: Path, controllers: int, command: tuple[str, ...]) -> None:
    """Run one host's COMMAND, between two floors of so many CONTROLLERS."""
    with tempfile.TemporaryDirectory() as scratch:
        seen, least = floor.around(lambda: _watch(command), Path(scratch), controllers, None)
    cores = len(os.sched_getaffinity(0))
    notes.write_text(json.dumps(seen | {"floor_us": least.cpu_us, "cores": cores}))
    sys.exit(seen["status"])


@main.command()
@click.argument("folder", type=click.Path(exists=True, path_type=Path))
@click.argument("notes", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def table(folder: Path, notes: tuple[Path, ...]) -> None:
    """Print the account of the run in FOLDER. Give the hosts' NOTES in their order."""
    run, summary = (
        json.loads((folder / name).read_text()) for name in ("run.json", "summary.json")
    )
    hosts = _hosts(run, [json.loads(path.read_text()) for path in notes])
    _print_phases(hosts)
    _print_shares(hosts)
    _print_slowest(hosts, run["rounds_run"])
    click.echo()
    for key, value in summary.items():
        if key == "status" or key.startswith(("isolation", "false_", "late_ms", "cpu_us")):
            click.echo(f"{key}: {value}")


if __name__ == "__main__":
    main()
