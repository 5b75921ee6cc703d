"""Judge one island: put each chunk of its records before every check."""

from dataclasses import dataclass

import numpy as np

from gridsieve.judge import chunks
from gridsieve.judge.attendance import Attendance, Roll
from gridsieve.judge.case import Case
from gridsieve.judge.ledger import Standing
from gridsieve.judge.promises.agreement import Agreement
from gridsieve.judge.promises.caught import Caught
from gridsieve.judge.promises.durable import Durable
from gridsieve.judge.promises.hold import Hold
from gridsieve.judge.promises.range import Range
from gridsieve.judge.promises.safe import Safe
from gridsieve.judge.promises.stale import Stale
from gridsieve.judge.setting import Setting
from gridsieve.judge.verdict import Finding, IslandVerdict, Liar, Step, worst


@dataclass
class Outcome:
    verdict: IslandVerdict
    findings: dict[str, Finding]
    roll: Roll
    liars: list[Liar]
    isolation_rounds: list[int]
    steps: list[Step]
    unsettled: int
    problems: list[str]  # with the records; they leave every promise open
    doubts: list[str]  # about one promise


def judge_island(case: Case) -> Outcome:
    setting = Setting(case)
    attendance = Attendance(setting)
    within, agreement, stale = Range(setting), Agreement(setting), Stale(setting)
    durable, caught, safe = Durable(setting), Caught(setting), Safe(setting)
    checks = within, agreement, Hold(setting), stale, durable, caught, safe
    problems: list[str] = []
    with np.errstate(all="ignore"):  # records may hold anything, infinities included
        for chunk in chunks.read(setting, problems):
            attendance.see(chunk)
            for check in checks:
                check.see(chunk)
        caught.close()
        durable.close(problems)
    problems += [*attendance.problems(), *caught.liars.problems()]

    findings = {check.promise: check.ledger.finding() for check in checks}
    promises = {promise: finding.status for promise, finding in findings.items()}
    liars, isolation_rounds = caught.liars.figures()
    verdict = IslandVerdict(
        name=case.island.name,
        status=worst(promises.values()),
        controllers=setting.graph.size,
        promises=promises,
        assumptions_left=setting.assumptions.left,
        false_isolations=len(stale.falsely_isolated),
        liars=len({liar.node for liar in liars}),
        uncaught=len({liar.node for liar in liars if liar.isolated_by < liar.neighbors}),
        excursion=within.excursion,
        estimate_spread=agreement.worst.get("estimates"),
        mean_voltage_error=agreement.worst.get("mean"),
        share_spread=agreement.worst.get("shares"),
        harm=safe.harm,
        missed_round_fraction=attendance.roll.missed_fraction,
    )
    doubts = [
        f"{check.promise} failed at {doubt.node or doubt.island} in round {doubt.round},"
        f" but records are missing there: {doubt.words}"
        for check in checks
        for doubt in check.ledger.found[Standing.DOUBTFUL][:1]
    ]
    steps, unsettled = agreement.stopwatch.steps()
    return Outcome(
        verdict,
        findings,
        attendance.roll,
        liars,
        isolation_rounds,
        steps,
        unsettled,
        problems,
        doubts,
    )
