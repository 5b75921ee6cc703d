"""One run of a sweep, as a worker does it, and the figures that are kept of it."""

import hashlib
import os
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import suppress
from copy import deepcopy
from itertools import filterfalse
from pathlib import Path
from statistics import median
from typing import TYPE_CHECKING, NamedTuple

from msgspec import Struct, json, structs

from gridsieve import plugins
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins import data, imports, opens
from gridsieve.plugins.identity import file_digests, program_digests
from gridsieve.scenario import Scenario
from gridsieve.system import folders
from gridsieve.system.version import build
from gridsieve.tools.sweep.detection import Detection

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict

COPIES = "gridsieve-plug-ins"  # the folder in which a worker elsewhere keeps plug-ins


class SweepJob(NamedTuple):
    scenario: Scenario
    plug_ins: dict[str, bytes]  # each file's content, by its path where the sweep was started
    version: str
    programs: dict[str, str]  # their `program_digests` where the sweep was started
    imports: dict[str, str]  # the digests of the local modules that plug-ins import, by name
    call: str  # is new each time that a sweep is started or resumed
    data: Mapping[str, str] = {}  # the `data_digests` where the sweep was started
    data_folders: Sequence[str] = ()  # that options name there
    folder: str = ""  # the working folder there
    began: float = 0.0  # when it was started or resumed
    watched: Sequence[str] = ()  # the folders there in which plug-ins may find data


class RunFigures(Struct, kw_only=True):
    """A row of the table. The figures are None where the run gave nothing to measure."""

    status: str = "inconclusive"
    gate: str | None = None  # its status, if the scenario has an `[expect]`
    promises: dict[str, str] = {}
    judged: dict[str, float] = {}
    liars: int | None = None
    uncaught: int | None = None
    attacks: int | None = None
    undetected: int | None = None
    false_isolations: int | None = None
    false_alarms: int | None = None
    detection_median: float | None = None
    detection_s: float | None = None
    isolation_median: float | None = None
    isolation_max: float | None = None
    isolation_s: float | None = None
    settling_median: float | None = None
    settling_max: float | None = None
    settling_s: float | None = None
    unsettled: int | None = None
    voltage_deviation: float | None = None
    voltage_deviation_v: float | None = None
    share_max: float | None = None
    incidents: int | None = None
    overload_a: float | None = None
    unsafe_s: float | None = None
    range_excursion: float | None = None
    islands_outside_assumptions: int | None = None
    error: str | None = None
    detection: Detection | None = None
    imported: dict[str, str] = {}  # by file, the digests of the local modules that the run imported
    opened: dict[str, str] = {}  # the same of the files that it opened in the watched folders

    def repeats(self, other: "RunFigures") -> bool:
        """Whether it is the same result, once stored. Only a worker's first run imports."""
        one, two = (
            json.encode(structs.replace(run, imported={}, opened={})) for run in (self, other)
        )
        return json.decode(one) == json.decode(two)  # type: ignore[no-any-return]

    @classmethod
    def of(cls, verdict: "Verdict", scenario: Scenario, detection: Detection) -> "RunFigures":
        from gridsieve.tools.summary import count_liars

        def seconds(rounds: float | None) -> float | None:
            return None if rounds is None else rounds * scenario.round_ms / 1000

        settling = verdict.settling
        errors = [
            (abs(extreme - 1), island.volts)
            for judged, island in zip(verdict.islands, scenario.islands, strict=True)
            for extreme in (judged.harm.voltage_min, judged.harm.voltage_max)
            if extreme is not None
        ]
        overloads = [incident.excess for incident in verdict.incidents if incident.amperes]
        delays = [delay for delay in detection.delays if delay is not None]
        liars = count_liars(verdict.liars, verdict)
        started_up = bool(errors)  # before that, no limit is judged
        delay = float(median(delays)) if delays else None
        return cls(
            status=verdict.status,
            gate=verdict.gate.status if verdict.gate else None,
            promises=dict(verdict.promises),
            judged=verdict.judged,
            liars=liars.liars,
            uncaught=None if verdict.false_isolations is None else liars.liars - liars.isolated,
            attacks=len(detection.delays) + detection.standing,
            undetected=len(detection.delays) - len(delays),
            false_isolations=verdict.false_isolations,
            false_alarms=verdict.false_alarms,
            detection_median=delay,
            detection_s=seconds(delay),
            isolation_median=verdict.isolation_rounds.median,
            isolation_max=verdict.isolation_rounds.max,
            isolation_s=seconds(verdict.isolation_rounds.median),
            settling_median=settling.estimates_agree.median,
            settling_max=settling.estimates_agree.max,
            settling_s=seconds(settling.estimates_agree.median),
            unsettled=settling.unsettled,
            voltage_deviation=max((error for error, _ in errors), default=None),
            voltage_deviation_v=max((error * volts for error, volts in errors), default=None),
            share_max=verdict.harm.share_max,
            incidents=verdict.incident_count if started_up else None,
            overload_a=max(overloads, default=0.0) if started_up else None,
            unsafe_s=seconds(verdict.harm.unsafe_rounds),
            range_excursion=verdict.excursion.window_200,
            islands_outside_assumptions=sum(bool(i.assumptions_left) for i in verdict.islands),
            detection=detection,
        )


def attempt(job: SweepJob, scratch: Path) -> RunFigures:
    """Run and judge the job in a folder under `scratch`, which is gone again afterwards."""
    return plugins.hosted(job.scenario, _witnessed, job, scratch, {})


def _witnessed(job: SweepJob, scratch: Path, homes: dict[str, str]) -> RunFigures:
    """``homes`` has the folder that each folder of a plug-in's copy stands for."""
    with imports.witnessed(scratch) as imported, tempfile.NamedTemporaryFile(dir=scratch) as notes:
        reads = data.Reads(Path(notes.name).absolute(), job.began)
        if job.watched:
            opens.watch(reads.in_folders({folder: folder for folder in job.watched} | homes))
        try:
            figures = _figures(job, scratch)
        finally:
            opens.watch()
        opened = reads.digests().items()
    figures.opened = {file: digest for file, digest in opened if os.path.isfile(file)}
    figures.imported = imported
    return figures


def _figures(job: SweepJob, scratch: Path) -> RunFigures:
    from gridsieve.tools.scratch import scratch_run
    from gridsieve.tools.sweep.labelling import measure

    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        try:
            run = scratch_run(job.scenario, folder)
        except (InputError, SimulatorError) as error:  # such as a grid that this seed cannot run
            return RunFigures(error=str(error))
        if run.verdict.inconclusive:
            words = "; ".join(run.verdict.inconclusive)
            return RunFigures(
                status=run.verdict.status,
                gate=run.verdict.gate.status if run.verdict.gate else None,
                promises=dict(run.verdict.promises),
                error=words,
            )
        return RunFigures.of(run.verdict, job.scenario, measure(run))


def attempt_elsewhere(job: SweepJob, scratch: Path) -> RunFigures:
    """The same on another machine, with copies of the plug-ins that the job brought along."""
    if job.version != build():
        raise InputError(f"a worker has gridsieve {build()}, and this machine has {job.version}")
    for file, _ in job.programs.items() - program_digests(job.scenario).items():
        raise InputError(f"a worker lacks the program {file}, or has another build of it")
    copies = {file: _copy(job, Path(file), scratch) for file in job.plug_ins}

    def moved(spec: str) -> str:
        file, _, name = spec.rpartition(":")
        return f"{copies[file]}:{name}" if file in copies else spec

    scenario = deepcopy(job.scenario)
    scenario.control.policy = moved(scenario.control.policy)
    for island in scenario.islands:
        island.policy = island.policy and moved(island.policy)
        island.plant = island.plant and moved(island.plant)
    for event in scenario.events:
        event.attack = event.attack and moved(event.attack)
    homes = {str(copies[file].parent): str(Path(file).resolve().parent) for file in copies}
    job = job._replace(scenario=scenario)
    return plugins.hosted(scenario, _as_at_home, job, scratch.absolute(), homes)


def _as_at_home(job: SweepJob, scratch: Path, homes: dict[str, str]) -> RunFigures:
    """A plug-in may pass over a file or a module that it does not find, and give other results."""
    if (job.plug_ins or job.scenario.programs) and os.path.isdir(
        job.folder
    ):  # this process is theirs alone
        os.chdir(job.folder)
    for file, digest in job.data.items():
        _require(f"{file}, which an option names", file_digests([file]).get(file), digest)
    for folder in filterfalse(os.path.isdir, job.data_folders):
        raise InputError(f"a worker lacks the folder {folder}, which an option names")
    figures = _witnessed(job, scratch, homes)
    reached = [plugins.reached(file) for file in plugins.files(job.scenario)]
    near = {name: path for modules in reached for name, path in modules.items()}
    for name, digest in job.imports.items():  # only now, as a plug-in may add to the path
        file = str(near.get(name) or imports.origin(name))
        _require(f"{name}, which a plug-in imports", file_digests([file]).get(file), digest)
    return figures


def _require(what: str, found: str | None, wanted: str) -> None:
    if found != wanted:
        raise InputError(f"a worker {'has another version of' if found else 'lacks'} {what}")


def _copy(job: SweepJob, file: Path, scratch: Path) -> Path:
    """The plug-in that the job brought, among links to what this machine has around its path."""
    content, file = job.plug_ins[str(file)], file.resolve()
    key = hashlib.sha256(job.call.encode() + bytes(file) + content).hexdigest()
    root = scratch / COPIES / key
    if not (copy := root / file.relative_to(file.anchor)).exists():
        copy.parent.mkdir(parents=True, exist_ok=True)
        for own in (file, *file.parents[:-1]):
            for beside in set(own.parent.glob("*")) - {own}:
                with suppress(FileExistsError):  # another thread was first
                    (root / beside.relative_to(file.anchor)).symlink_to(beside)
        folders.publish(copy, content)
    return copy
