"""Judge one island: put each chunk of its records before every check."""

from dataclasses import dataclass

import numpy as np

from gridsieve.judge import chunks
from gridsieve.judge.attendance import Attendance, Roll
from gridsieve.judge.case import Case
from gridsieve.judge.ledger import Ledger, Standing
from gridsieve.judge.promises.agreement import Agreement
from gridsieve.judge.promises.caught import Caught
from gridsieve.judge.promises.durable import Durable
from gridsieve.judge.promises.hold import Hold
from gridsieve.judge.promises.range import Range
from gridsieve.judge.promises.safe import Safe
from gridsieve.judge.promises.stale import Stale
from gridsieve.judge.setting import Setting
from gridsieve.judge.verdict import IslandVerdict, Liar, Step, worst


@dataclass
class Outcome:
    verdict: IslandVerdict
    ledgers: dict[str, Ledger]  # by promise
    roll: Roll
    liars: list[Liar]
    isolation_rounds: list[int]
    steps: list[Step]
    unsettled: int
    problems: list[str]  # with the records; they leave every promise open
    lapses: list[tuple[int, int]]

    @property
    def doubts(self) -> list[str]:
        """For each promise, the first failure that missing records or a lapse may explain."""
        return [
            f"{promise} failed at {doubt.node or doubt.island} in round {doubt.round},"
            f" but {self._obstacle(doubt.round)}: {doubt.words}"
            for promise, ledger in self.ledgers.items()
            for doubt in ledger.found[Standing.DOUBTFUL][:1]
        ]

    def _obstacle(self, round: int) -> str:
        lapsed = any(start <= round < until for start, until in self.lapses)
        return (
            "the machine had stalled or the plant link had failed"
            if lapsed
            else "records are missing"
        )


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

    ledgers = {check.promise: check.ledger for check in checks}
    promises = {promise: ledger.finding().status for promise, ledger in ledgers.items()}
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
    steps, unsettled = agreement.stopwatch.steps()
    return Outcome(
        verdict,
        ledgers,
        attendance.roll,
        liars,
        isolation_rounds,
        steps,
        unsettled,
        problems,
        case.lapses,
    )
