"""One run of a sweep, as a worker does it, and the figures that are kept of it."""

import os
import tempfile
from collections.abc import Sequence
from pathlib import Path
from statistics import median
from typing import TYPE_CHECKING, NamedTuple

from msgspec import Struct, json, structs

from gridsieve import plugins
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins.copy import OUTPUT
from gridsieve.plugins.named import Role
from gridsieve.scenario import Scenario
from gridsieve.system.version import build
from gridsieve.tools.sweep.detection import Detection

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict


class SweepJob(NamedTuple):
    """A run for another machine."""

    scenario: Scenario
    version: str
    code: bytes | None = None  # the sweep's copy of the user's files
    data_folders: Sequence[str] = ()  # that options name where the sweep was started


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
    files: dict[str, str] = {}  # by path, the digests of those that another machine has found

    def repeats(self, other: "RunFigures") -> bool:
        """Whether it is the same result, once stored."""
        one, two = (json.encode(structs.replace(run, files={})) for run in (self, other))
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


def attempt(scenario: Scenario, scratch: Path) -> RunFigures:
    """Run and judge it in a folder under `scratch`, which is gone again afterwards."""
    return plugins.hosted(scenario, _figures, scenario, scratch.absolute())


def _figures(scenario: Scenario, scratch: Path) -> RunFigures:
    from gridsieve.tools.scratch import scratch_run
    from gridsieve.tools.sweep.labelling import measure

    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        try:
            run = scratch_run(scenario, folder)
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
        return RunFigures.of(run.verdict, scenario, measure(run))


def attempt_elsewhere(job: SweepJob, scratch: Path) -> RunFigures:
    """The same on another machine, with the copy of the user's files that the job has brought."""
    if job.version != build():
        raise InputError(f"a worker has gridsieve {build()}, and this machine has {job.version}")
    with plugins.received(job.code, "a worker", scratch) as copy:
        if copy is None:
            return attempt(job.scenario, scratch)
        for folder in job.data_folders:  # a plug-in may pass over what it does not find
            if not os.path.isdir(copy.place(folder)):
                raise InputError(
                    f"a worker lacks the folder {folder}, which an option names. "
                    "To send it along, list it in the scenario's `files`"
                )
        figures = attempt(job.scenario, scratch)
        for entry in copy.entries():
            if copy.is_output(entry):
                figures.files[entry.path] = OUTPUT
            elif entry.role is Role.FOUND:
                figures.files[entry.path] = entry.digest
    return figures
