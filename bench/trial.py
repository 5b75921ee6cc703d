"""One run of the ``gridsieve`` command in a scratch folder, judged again by ``verify``."""

import json
import math
import shutil
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomli_w

from bench import fleets, processes
from bench.fleets import Table
from bench.processes import Finished
from bench.sheet import Sheet

VERDICTS = (0, 1, 3)  # exit statuses that come with one
OWN_COMMAND = Path(sys.executable).with_name("gridsieve")


@dataclass(frozen=True)
class Bench:
    """What every section is given."""

    sheet: Sheet
    scratch: Path
    seed: int
    controllers: int  # in the large fleet
    rounds: int
    minutes: float  # of the long run
    keep: Path | None  # for the folders of runs that fail
    command: Path = OWN_COMMAND
    varied: bool = (
        False  # whether each seed has other sizes of islands, where a workload fixes them
    )
    cores: int | None = None  # for a siege, whose fleet then keeps its size

    def folder(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self.scratch))

    def write(self, scenario: Table) -> Path:
        path = self.folder() / "fleet.toml"
        path.write_text(tomli_w.dumps(scenario))
        if "profile" in scenario:
            path.with_name(fleets.SWAY_FILE).write_text(fleets.sway(scenario["rounds"]))
        return path


@dataclass(frozen=True)
class Trial:
    folder: Path
    run: Finished
    verify: Finished
    summary: dict[str, Any]

    @property
    def cpu_us(self) -> float:
        return float(self.summary["cpu_us_per_controller_round"])

    @property
    def missed_percent(self) -> float:
        return 100 * float(self.summary["missed_round_fraction"])

    def isolation(self, percentile: str) -> float:
        """In rounds. Infinite if nobody was isolated."""
        rounds = self.summary["isolation_rounds"][percentile]
        return math.inf if rounds is None else float(rounds)


def run(
    bench: Bench,
    case: str,
    scenario: Table,
    *options: object,
    cores: int | None = None,
    watch: Callable[[int, Path], None] | None = None,
    may_hasten: bool = True,
) -> Trial:
    """A run that ``verify`` does not pass is still measured, and listed as a failure."""
    source = bench.write(scenario)
    out = source.with_name("run")
    words = (bench.command, "run", source, "--out", out, "--no-report", *options)
    look = None if watch is None else lambda pid: watch(pid, out)
    limits = () if may_hasten else processes.without_hastening()
    ran = processes.run(*limits, *words, cores=cores, watch=look, allowed=VERDICTS)
    verified = processes.run(bench.command, "verify", out, "--json", cores=cores, allowed=VERDICTS)
    summary = json.loads(verified.output)
    if ran.status != verified.status:
        bench.sheet.fail(f"{case}, seed {scenario['seed']}: run and verify disagree")
    if verified.status != 0:
        bench.sheet.fail(f"{case}, seed {scenario['seed']}: {_reason(summary)}")
        if bench.keep is not None:
            bench.keep.mkdir(parents=True, exist_ok=True)
            out = Path(shutil.move(out, bench.keep / f"{scenario['seed']}-{out.parent.name}"))
    return Trial(out, ran, verified, summary)


def started_unix(folder: Path) -> float | None:
    """When round 0 of a live run is due, once its launcher has settled that."""
    manifest = folder / "run.json"
    started = json.loads(manifest.read_text()).get("started_unix") if manifest.exists() else None
    return float(started) if started else None


def _reason(summary: dict[str, Any]) -> str:
    for promise, finding in summary["findings"].items():
        if finding["status"] == "broken":
            first = finding["violations"][0]
            return f"{promise} broken: {first['clause']}, {first['node']}, round {first['round']}"
    return f"inconclusive: {summary['inconclusive'][0]}"
