"""Judge a whole run: its islands, side by side, and the sum of their outcomes."""

import os
from collections.abc import Iterable, Sequence
from functools import reduce
from pathlib import Path

import msgspec
import numpy as np

from gridsieve.errors import InputError
from gridsieve.judge import case, manifest
from gridsieve.judge import outside as outside_file
from gridsieve.judge.attendance import Roll
from gridsieve.judge.island import Outcome, judge_island
from gridsieve.judge.lapses import Lapses
from gridsieve.judge.ledger import earliest, tightest
from gridsieve.judge.promises.safe import worse
from gridsieve.judge.terms import MISSING, QUIET, TIMELY
from gridsieve.judge.verdict import (
    PROMISES,
    Excursion,
    Finding,
    Harm,
    Liar,
    Settling,
    Spread,
    Status,
    Tally,
    Verdict,
    worst,
)
from gridsieve.scenario import Scenario, read_resolved
from gridsieve.workers import cores, each

_ROWS_PER_WORKER = 100_000  # below this, a worker costs more than it saves
_REASONS = 20


def judge(folder: Path, *, outside: Path | None = None, workers: int | None = None) -> Verdict:
    """Judge a run folder from its files alone. Nothing is written.

    ``outside`` tells of faults from outside the program, in place of what the folder has stored.
    Missing or damaged records make the verdict inconclusive; only a folder that holds no run
    at all, or a wrong ``outside`` file, is an ``InputError``.
    """
    problems: list[str] = []
    scenario = _scenario(folder, problems)
    run = manifest.read(folder, problems)
    told = outside or folder / outside_file.FILE_NAME
    faults = outside_file.read(told) if outside or told.exists() else []
    # Without run.json or the scenario there are no hosts, times or nodes to place them by.
    unplaced = bool(faults) and (run.engine == "unknown" or not scenario.islands)
    placed = [] if unplaced else outside_file.place(faults, told, scenario, run)
    cases = []
    if scenario.islands and not unplaced:
        cases = case.split(folder, scenario, run, placed, problems)
    lapses = Lapses(run, placed)
    for one in cases:
        one.lapses = lapses.around(one.island)
        one.lapses += [(at - TIMELY, at + QUIET) for at in run.stalls(scenario.round_ms)]
    controllers = sum(len(island.converters) for island in scenario.islands)
    rounds = cases[0].rounds if cases else run.rounds_run
    count = min(workers or cores(), max(controllers * rounds // _ROWS_PER_WORKER, 1))
    outcomes = list(each(judge_island, cases, count))

    roll = Roll()
    for outcome in outcomes:
        roll.add(outcome.roll)
    missing = _missing(roll)
    problems += [*missing, *lapses.problems(roll.due)]
    for outcome in outcomes:
        for ledger in outcome.ledgers.values() if missing else ():
            ledger.doubt()
        if problems or outcome.problems:
            island = outcome.verdict
            island.promises = {
                name: _open(ledger.finding().status) for name, ledger in outcome.ledgers.items()
            }
            island.status = worst(island.promises.values())
    problems += [problem for outcome in outcomes for problem in outcome.problems]
    findings = {
        name: _finding([one.ledgers[name].finding() for one in outcomes]) for name in PROMISES
    }
    for finding in findings.values() if problems else ():
        finding.status = _open(finding.status)
    promises = {name: finding.status for name, finding in findings.items()}
    status = worst(promises.values())
    islands = [outcome.verdict for outcome in outcomes]
    liars = [liar for outcome in outcomes for liar in outcome.liars]
    return Verdict(
        name=scenario.name,
        seed=scenario.seed,
        policy=scenario.control.policy,
        engine=run.engine,
        controllers=controllers,
        rounds=scenario.rounds,
        rounds_run=rounds,
        slowdown=run.slowdown,
        real_time=run.engine == "live" and run.slowdown <= 1,
        status="held" if status == "not_exercised" else status,
        promises=promises,
        false_isolations=sum(island.false_isolations for island in islands),
        uncaught=sum(island.uncaught for island in islands),
        isolation_rounds=_spread(took for one in outcomes for took in one.isolation_rounds),
        missed_round_fraction=roll.missed_fraction,
        late_ms=roll.lateness(),
        cpu_us_per_controller_round=1e6 * run.cpu_seconds / roll.present if roll.present else 0.0,
        inconclusive=_few([*problems, *(doubt for one in outcomes for doubt in one.doubts)]),
        findings=findings,
        excursion=Excursion(
            window_200=max((island.excursion.window_200 for island in islands), default=0.0),
            window_50=max((island.excursion.window_50 for island in islands), default=0.0),
        ),
        harm=reduce(worse, (island.harm for island in islands), Harm()),
        settling=_settling(outcomes),
        link_rounds=roll.link_rounds,
        hosts_lost=[host.name for host in run.hosts if host.lost],
        hosts_absent=[words for host in run.hosts for words in host.absent()],
        lapses=lapses.words(),
        outside_faults=[one.words for one in placed],
        outside=faults,
        attacks=_tallies(liars),
        liars=liars,
        islands=islands,
    )


def save(verdict: Verdict, folder: Path) -> None:
    """Write ``summary.json``, and the outside faults so that the next verdict is the same."""
    stored = folder / outside_file.FILE_NAME
    if verdict.outside or stored.exists():
        _replace(stored, outside_file.encode(verdict.outside))
    _replace(folder / "summary.json", msgspec.json.format(msgspec.json.encode(verdict)) + b"\n")


def _replace(path: Path, content: bytes) -> None:
    draft = path.with_name(f".{path.name}.{os.getpid()}")
    draft.write_bytes(content)
    draft.replace(path)


def _scenario(folder: Path, problems: list[str]) -> Scenario:
    if not any(
        (folder / name).exists() for name in ("run.json", "rounds.parquet", "events.parquet")
    ):
        cause = "it holds no run.json and no records" if folder.is_dir() else "no such folder"
        raise InputError(f"{folder}: not a run folder: {cause}")
    try:
        return read_resolved(folder / "scenario.toml")
    except InputError as error:
        problems.append(str(error))
        return Scenario(islands=[])


def _missing(roll: Roll) -> list[str]:
    return [
        f"{1 - present / due:.1%} of {whose} rounds are missing, over {MISSING:.0%}"
        for whose, present, due in (
            ("the controllers'", roll.present, roll.due),
            ("the plant's", roll.plant_present, roll.plant_due),
        )
        if due - present > MISSING * due
    ]


def _open(status: Status) -> Status:
    """With records missing, what was seen to break is broken, and nothing else is known."""
    return "broken" if status == "broken" else "inconclusive"


def _few(reasons: list[str]) -> list[str]:
    distinct = list(dict.fromkeys(reasons))
    more = len(distinct) - _REASONS
    return distinct[:_REASONS] + [f"and {more} more"] * (more > 0)


def _finding(parts: list[Finding]) -> Finding:
    margins = tightest(margin for part in parts for margin in part.margins)
    return Finding(
        status=worst(part.status for part in parts),
        margin=margins[0] if margins else None,
        margins=margins,
        violations=earliest(violation for part in parts for violation in part.violations),
        violation_count=sum(part.violation_count for part in parts),
        excused=earliest(violation for part in parts for violation in part.excused),
        excused_count=sum(part.excused_count for part in parts),
    )


def _spread(counts: Iterable[int | None]) -> Spread:
    known = [count for count in counts if count is not None]
    if not known:
        return Spread()
    median, p99, most = np.percentile(known, (50, 99, 100)).round(2).tolist()
    return Spread(median=median, p99=p99, max=most)


def _settling(outcomes: Sequence[Outcome]) -> Settling:
    steps = [step for outcome in outcomes for step in outcome.steps]
    return Settling(
        estimates_agree=_spread(step.estimates_agree for step in steps),
        grid_right=_spread(step.grid_right for step in steps),
        unsettled=sum(outcome.unsettled for outcome in outcomes),
        steps=steps,
    )


def _tallies(liars: list[Liar]) -> dict[str, Tally]:
    tallies: dict[str, Tally] = {}
    for liar in sorted(liars, key=lambda liar: liar.attack):
        tally = tallies.setdefault(liar.attack, Tally())
        tally.liars += 1
        tally.isolated += 0 < liar.neighbors == liar.isolated_by
        tally.left_out += 0 < liar.neighbors == liar.left_out_by
    return tallies
