"""One run of a sweep, as a worker does it, and the figures that are kept of it."""

import copy
import hashlib
import tempfile
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from msgspec import Struct

from gridsieve import __version__, api
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runfolder import folders
from gridsieve.scenario import Scenario

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict


class Job(NamedTuple):
    scenario: Scenario
    plug_ins: dict[str, bytes]  # each file's content, by its path where the sweep was started
    version: str


class Outcome(Struct, kw_only=True):
    """A row of the table. The figures are None where the run gave nothing to measure."""

    status: str = "inconclusive"
    promises: dict[str, str] = {}
    liars: int | None = None
    uncaught: int | None = None
    false_isolations: int | None = None
    isolation_median: float | None = None
    isolation_max: float | None = None
    settling_median: float | None = None
    settling_max: float | None = None
    unsettled: int | None = None
    voltage_deviation: float | None = None
    share_max: float | None = None
    range_excursion: float | None = None
    islands_outside_assumptions: int | None = None
    error: str | None = None

    @classmethod
    def of(cls, verdict: "Verdict") -> "Outcome":
        harm, settling = verdict.harm, verdict.settling
        extremes = [volts for volts in (harm.voltage_min, harm.voltage_max) if volts is not None]
        return cls(
            status=verdict.status,
            promises=dict(verdict.promises),
            liars=len(verdict.liars),
            uncaught=verdict.uncaught,
            false_isolations=verdict.false_isolations,
            isolation_median=verdict.isolation_rounds.median,
            isolation_max=verdict.isolation_rounds.max,
            settling_median=settling.estimates_agree.median,
            settling_max=settling.estimates_agree.max,
            unsettled=settling.unsettled,
            voltage_deviation=max((abs(volts - 1) for volts in extremes), default=None),
            share_max=harm.share_max,
            range_excursion=verdict.excursion.window_200,
            islands_outside_assumptions=sum(bool(i.assumptions_left) for i in verdict.islands),
            error="; ".join(verdict.inconclusive) or None,
        )


@cache
def build() -> str:
    """The version and a digest of the sources, because two commits may share a version."""
    digest = hashlib.sha256()
    for path in sorted(Path(api.__file__).parent.rglob("*")):
        if path.suffix in (".py", ".c"):
            digest.update(path.read_bytes())
    return f"{__version__}+{digest.hexdigest()[:12]}"


def plug_in_files(scenario: Scenario) -> list[str]:
    specs = [scenario.control.policy, *(event.attack or "" for event in scenario.events)]
    return sorted({spec.rpartition(":")[0] for spec in specs if ":" in spec})


def attempt(job: Job, scratch: Path) -> Outcome:
    """Run and judge the job in a folder under `scratch`, which is gone again afterwards."""
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        try:
            run = api.run(job.scenario, folder, engine="virtual", workers=1, report=False)
        except SimulatorError as error:
            return Outcome(error=str(error))
    return Outcome.of(run.verdict)


def attempt_elsewhere(job: Job, scratch: Path) -> Outcome:
    """The same on another machine, with copies of the plug-ins that the job brought along."""
    if job.version != build():
        raise InputError(f"a worker has gridsieve {build()}, and this machine has {job.version}")
    copies = {}
    for file, content in job.plug_ins.items():
        path = scratch / "plug-ins" / hashlib.sha256(content).hexdigest() / Path(file).name
        path.parent.mkdir(parents=True, exist_ok=True)
        folders.publish(path, content)
        copies[file] = path

    def moved(spec: str) -> str:
        file, _, name = spec.rpartition(":")
        return f"{copies[file]}:{name}" if file else spec

    scenario = copy.deepcopy(job.scenario)
    scenario.control.policy = moved(scenario.control.policy)
    for event in scenario.events:
        event.attack = event.attack and moved(event.attack)
    return attempt(job._replace(scenario=scenario), scratch)
