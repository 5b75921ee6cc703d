"""Judge a whole run: its islands, side by side, and the sum of their outcomes."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import reduce
from pathlib import Path
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import asdict, replace

from gridsieve.errors import InputError
from gridsieve.judge import case, cells, confirmed, gate, hosts, measured
from gridsieve.judge import outside as outside_file
from gridsieve.judge.attendance import Turnout, overrunning
from gridsieve.judge.blind_spots import dropped_lies
from gridsieve.judge.island import IslandOutcome, judge_island, proven
from gridsieve.judge.measured import FaultSpan
from gridsieve.judge.promises.safe import worse
from gridsieve.judge.scorecard import earliest, tightest
from gridsieve.judge.terms import LOST_LIE, SLOW_WAY, UNTOLD_LOAD
from gridsieve.judge.verdict import (
    PROMISES,
    Excursion,
    Harm,
    Lateness,
    Liar,
    LoadStep,
    OutsideFault,
    PromiseFinding,
    Settling,
    Spread,
    Tally,
    Verdict,
    Violation,
    none_in_reach,
    worst,
)
from gridsieve.judge.words import fraction
from gridsieve.legacy.folders import is_format_1, unrecorded
from gridsieve.records.faults import THINNED
from gridsieve.records.info import RunInfo
from gridsieve.runfolder import manifest
from gridsieve.runfolder.damage import Damage
from gridsieve.scenario import Scenario, classes, read_resolved
from gridsieve.scenario.model import Island
from gridsieve.system.workers import cores, each

_ROWS_PER_WORKER = 100_000  # below this, a worker costs more than it saves
_REASONS = 20
_NAMES = 8
_MOST_SKIPPED = 0.05  # of the rounds that were due, in a run that can be judged
_ABSENT = "the rows of {} are still in their hosts' logs. `gridsieve gather` adds them"
_CONTESTED = (
    "the last records of {} are not here, and another host may have given a verdict with them. "
    "Once they answer, or if they are lost for good, `gridsieve gather --hosts LIST` on this "
    "folder gives the verdict. LIST is that of the run"
)
_UNREAD_HOSTS = (
    "the run may have gone on with {}, whose records are not here. `gridsieve gather` reads them "
    "with --hosts, or from copies of their folders"
)
_UNREAD_STORE = "the run may have gone on in its store, which `gridsieve gather --store` reads"
_GAP = "missing rows or an error"
_DOUBTS = {
    UNTOLD_LOAD: "a load that is not on record, in a plant's `own_load_a` or a rig's `load`,",
    LOST_LIE: "a lie that the network lost, which a folder of this age does not record,",
}
_RIG = (
    "The plant was a rig, so this run is judged on sensed values: what its sensors read stands"
    " for the truth."
)
_SLOW_START = (
    "A plug-in or program was too slow to start after a crash: {}. "
    "That time is no part of the crash. Such code needs --slowdown."
)
_UNTIMED = (
    "Real time is measured in each node's own threads and processes. If your code leaves work to "
    "another program, such as a server, and does not wait for it, that work was not seen."
)
_THINNED = (
    "For the budget of disk, {} of the rounds are kept and can be judged again. "
    "That nothing broke in the others is the word of the judge that saw them as they ran."
)
_UNLISTED = "{:,} more incidents count, but are not listed. The first and worst of each kind are."
_UNSEEN = " Those that are listed as not judged are left out of these figures."
_CUSTOM_PLANT = "The plant {} is the user's own, and what it returned stands for the truth."

N = TypeVar("N", int, float)


class Fleet(NamedTuple):
    """What a verdict needs to know of a run, beside its islands' outcomes."""

    scenario: Scenario
    run: RunInfo
    faults: Sequence[FaultSpan] = ()  # as measured
    outside: Sequence[OutsideFault] = ()  # as told by hand
    outside_words: Sequence[str] = ()
    damage: Sequence[Damage] = ()
    notes: Sequence[str] = ()


def judge(folder: Path, *, outside: Path | None = None, workers: int | None = None) -> Verdict:
    """Judge a run folder from its files alone. Nothing is written.

    ``outside`` tells of faults from outside the program, beside those that the folder has stored.
    Missing or damaged records make the verdict inconclusive; only a folder that holds no run
    at all, or a wrong ``outside`` file, is an ``InputError``.
    """
    if not manifest.can_be_gathered(folder) and not any(
        (folder / name).exists() for name in ("run.json", "rounds.parquet", "events.parquet")
    ):
        cause = "it holds no run.json and no records" if folder.exists() else "no such folder"
        raise InputError(f"{folder}: not a run folder: {cause}")
    altered = manifest.damage(folder)
    damage = [one for one in altered if one.lies_in("run.json", "scenario.toml")]
    run = hosts.read(folder, damage)
    scenario = _scenario(folder, damage)
    stored = outside_file.stored(folder)
    told = outside_file.read(outside) if outside else []
    placed, faults, cases = [], [], []
    if not damage and (run.rounds_run or is_format_1(folder)):
        placed = outside_file.place(stored, folder / outside_file.FILE_NAME, scenario, run)
        if outside:
            more = outside_file.place(told, outside, scenario, run)
            placed += [one for one in more if one not in placed]
        faults = measured.read(folder, scenario, run, damage)
        spans = outside_file.added(placed, faults)
        cases = case.split(folder, scenario, run, spans, damage, altered)
    rows = sum(one.rounds * one.island.size for one in cases)
    outcomes = list(
        each(judge_island, cases, min(workers or cores(), rows // _ROWS_PER_WORKER + 1))
    )
    # The digests name the file and say what is wrong with it, which no reader can do better.
    damage = altered or [*damage, *(line for o in outcomes for line in o.damage)]
    words, notes = [one.words for one in placed], unrecorded(folder).notes
    outside_faults = stored + [fault for fault in told if fault not in stored]
    return merge(Fleet(scenario, run, faults, outside_faults, words, damage, notes), outcomes)


def merge(fleet: Fleet, given: Iterable[IslandOutcome]) -> Verdict:
    """The verdict on a run from its islands' outcomes, which may come in any order."""
    scenario, run, faults = fleet.scenario, fleet.run, list(fleet.faults)
    by_name = {outcome.verdict.name: outcome for outcome in given}
    judged = [island for island in scenario.islands if island.name in by_name]
    outcomes = [_to_settle(by_name[island.name], island, fleet) for island in judged]
    damage = [*fleet.damage] or [line for outcome in outcomes for line in outcome.damage]
    turnout = Turnout()
    for outcome in outcomes:
        turnout.add(outcome.turnout)
    errors = [failure.strip().partition("\n")[0] for failure in run.failures]
    stopped = run.interrupted or run.rounds_run < scenario.rounds
    has_length = not (run.open_ended or scenario.open_ended)
    planned = f" of {scenario.rounds}" if has_length and run.rounds_run < scenario.rounds else ""
    how_far = f"after {run.rounds_run}{planned} rounds"
    if run.island_rounds and run.rounds_run >= scenario.rounds and has_length:
        least = min(run.island_rounds, key=run.island_rounds.__getitem__)
        how_far = f"after {run.island_rounds[least]} of {scenario.rounds} rounds on {least}"
    problems = [*map(str, damage), *(f"the simulator failed: {error}" for error in errors)]
    if stopped and not (run.asked_to_stop or scenario.open_ended) and (outcomes or not damage):
        problems.append(f"the run stopped {how_far}")
    if unbegun := [f"{do} for round {at} on {island}" for at, do, island in run.unbegun]:
        problems.append(f"the rounds ended before these injected events began: {_some(unbegun)}")
    for seen in run.voided:
        problems.append(
            f"{seen.promise} was announced as broken on {seen.island} in round {seen.round}. "
            f"No log that counts has that round: {seen.words}"
        )
    if run.absent:
        problems.append(_ABSENT.format(_some(run.absent)))
    if run.contested:
        problems.append(_CONTESTED.format(_some([one.name for one in run.hosts if not one.final])))
    if run.unread:
        elsewhere = _some(run.unread.hosts)
        problems.append(_UNREAD_HOSTS.format(elsewhere) if elsewhere else _UNREAD_STORE)
    ran = {*by_name, *run.absent}
    not_run = [] if damage else [one.name for one in scenario.islands if one.name not in ran]
    if not_run and (outcomes or not problems):
        lack = "no round was run on" if run.complete else "no log that counts has a round of"
        problems.append(f"{lack} {_some(not_run)}")
    if (skipped := turnout.skipped_fraction) > _MOST_SKIPPED:
        problems.append(f"{skipped:.1%} of the controllers' rounds are missing, over 5%")
    doubts: list[str] = []
    for outcome, own in zip(
        outcomes, hosts.by_island(run, [one.verdict.name for one in outcomes]).values(), strict=True
    ):
        doubts += _settle(outcome, own, damaged=bool(damage), is_open=bool(problems))
    problems += [] if damage else [line for outcome in outcomes for line in outcome.problems]
    parts = {name: [one.findings[name] for one in outcomes] for name in PROMISES}
    settled = {one.verdict.name: one for one in outcomes}
    for name, upheld in confirmed.uphold(
        run, settled, is_damaged=bool(damage), has_outside=bool(fleet.outside)
    ):
        parts[name].append(upheld)
    findings = {name: _finding(own) for name, own in parts.items()}
    for finding in findings.values():
        finding.status = worst([finding.status, "inconclusive" if problems else "not_exercised"])
    promises = {name: finding.status for name, finding in findings.items()}

    islands = [outcome.verdict for outcome in outcomes]
    liars = [liar for outcome in outcomes for liar in outcome.liars]
    incidents = [incident for outcome in outcomes for incident in outcome.incidents]
    notes = [*fleet.notes, _RIG] if scenario.rig else [*fleet.notes]
    for spec in dict.fromkeys(island.plant for island in scenario.islands if island.plant):
        notes.append(_CUSTOM_PLANT.format(Path(classes.by_name(spec)).name))
    notes += [note for outcome in outcomes for note in outcome.notes][:_NAMES]
    if stopped and outcomes:
        notes.append(f"The run was stopped {how_far}, and is judged as far as it went.")
        if (last := min(outcomes, key=lambda one: one.rounds)).rounds < run.rounds_run:
            notes.append(f"Not all islands got that far: {last.verdict.name} ran {last.rounds}.")
    for at, host in enumerate(run.hosts):
        if host.ran_until:
            notes.append(
                f"Host {at} missed the stop, and ran {host.ran_until} rounds. Those after the stop "
                "are not judged, whatever was announced of them."
            )
    notes += _few(hosts.takeovers(run))
    notes += [f"Just before it failed, {line}." for _, line in hosts.gone(run, last_moments=True)]
    if full := sorted({seen.node for seen in run.full_sockets}):
        notes.append(f"A full socket dropped datagrams for {_some(full)}. That excuses nothing.")
    turnouts = {outcome.verdict.name: outcome.turnout for outcome in outcomes}
    times = cells.times(run, turnouts, scenario.round_ms)
    notes += cells.notes(times)
    if run.slow_code:
        first, others = run.slow_code[0], [one.node for one in run.slow_code[1:]]
        also = f" The code of {_some(others)} was slow too." if others else ""
        notes.append(f"In round {first.round}, {first.words()}.{also}")
    if often := overrunning(run):
        also = f" The code of {_some(often[1:])} was too slow as well." if often[1:] else ""
        notes.append(
            f"The code of {often[0]} took longer than a round in {run.overruns[often[0]]} of "
            f"{run.rounds_run} rounds, which is too slow for real time.{also}"
        )
    real_time = bool(times) and all(cell.real_time for cell in times)
    is_customized = any(":" in scenario.control_of(one).policy for one in scenario.islands)
    if real_time and (is_customized or scenario.programs):
        notes.append(_UNTIMED)
    if starts := [f"{seen.node} in round {seen.round}" for seen in run.slow_starts]:
        notes.append(_SLOW_START.format(_some(starts)))
    if slow := [outcome.verdict.name for outcome in outcomes if outcome.unsafe_while_held_up]:
        notes.append(f"On {_some(slow)}, {_way(run)} may be why the grid was unsafe.")
    if unlisted := sum(outcome.unlisted_incidents for outcome in outcomes):
        notes.append(_UNLISTED.format(unlisted))
    if idle := [hijack for outcome in outcomes for hijack in outcome.idle_hijacks]:
        named = _some([f"event {number} ({node})" for number, node in idle])
        notes.append(
            "As far as the records go, these hijacks never came to tell a lie, and tested "
            f"nothing: {named}."
        )
    unseen = {(one.node.partition("/")[0], *one[1:3]) for one in faults if one.kind == THINNED}
    ordered = [(name, *span) for name, spans in run.thinned.items() for span in spans]
    thinned = max(sum(until - first for _, first, until in spans) for spans in (unseen, ordered))
    verifiable = 1 - thinned / max(sum(one.rounds for one in outcomes), thinned, 1)
    if thinned:
        notes.append(_THINNED.format(fraction(verifiable)) + (_UNSEEN if unseen else ""))
    policies = (scenario.control_of(island).policy for island in scenario.islands)
    marked = [] if any(one.lies_in("verdicts.parquet") for one in damage) else islands
    verdict = Verdict(
        name=scenario.name,
        seed=scenario.seed,
        policy=", ".join(dict.fromkeys(policies)) or scenario.control.policy,
        engine=run.engine,
        controllers=sum(island.size for island in scenario.islands),
        rounds=scenario.rounds,
        rounds_run=run.rounds_run,
        slowdown=run.slowdown if run.engine == "live" else None,
        real_time=real_time,
        cells=times,
        status=worst(["held", *promises.values()]),
        promises=promises,
        judged={
            name: sum(island.judged[name] for island in islands) / max(len(scenario.islands), 1)
            for name in PROMISES
        },
        false_isolations=_of_known(sum, (island.false_isolations for island in marked)),
        false_alarms=_of_known(sum, (island.false_alarms for island in marked)),
        uncaught=None if none_in_reach(liars) else _of_known(sum, (i.uncaught for i in marked)),
        isolation_rounds=_spread(took.rounds for one in outcomes for took in one.reactions),
        isolation_ms=_spread(took.wall_ms for one in outcomes for took in one.reactions),
        missed_round_fraction=turnout.missed_fraction(run),
        late_ms=turnout.lateness() if run.engine == "live" else Lateness(),
        cpu_us_per_controller_round=1e6 * run.cpu_seconds / (turnout.present + turnout.thinned)
        if turnout.present
        else None,
        inconclusive=_few([*problems, *doubts]),
        verifiable=verifiable,
        notes=notes,
        errors=errors,
        damage=_few([*map(str, damage)]),
        findings=findings,
        excursion=Excursion(
            window_200=_of_known(max, (island.excursion.window_200 for island in islands)),
            window_50=_of_known(max, (island.excursion.window_50 for island in islands)),
            sent=_of_known(max, (island.excursion.sent for island in islands)),
        ),
        harm=reduce(worse, (island.harm for island in islands), Harm()),
        incidents=sorted(incidents, key=lambda incident: incident.round),
        unlisted_incidents=unlisted,
        unsafe_incidents=dict(sum((Counter(one.unsafe_incidents) for one in outcomes), Counter())),
        settling=_settling(outcomes),
        link_rounds=turnout.link_rounds,
        hosts_lost=[host.name for host in run.hosts if host.lost],
        measured_faults=measured.words(faults),
        hosts_absent=measured.words(faults, "restart", "lost", "skipped"),
        lapses=measured.words(faults, "no_plant"),
        outside_faults=list(fleet.outside_words),
        outside=list(fleet.outside),
        attacks=_tallies(liars),
        liars=liars,
        islands=islands,
        islands_not_run=not_run,
    )
    if run.replay is not None:
        verdict.replay, verdict.notes = run.replay, [*run.replay.notes(), *notes]
    if scenario.expect:
        unrun = {number for number, _ in idle}.union(*(one.unrun for one in outcomes))
        rows = [one.unrun_row for one in outcomes if one.unrun_row is not None]
        verdict.gate = gate.judge(
            scenario.expect, scenario, verdict, unrun, rows, run.island_rounds, bool(unseen)
        )
    return verdict


def _scenario(folder: Path, damage: list[Damage]) -> Scenario:
    try:
        return read_resolved(folder / "scenario.toml")
    except InputError as error:
        damage.append(Damage("scenario.toml", str(error)))
        return Scenario(islands=[])


def _to_settle(outcome: IslandOutcome, island: Island, fleet: Fleet) -> IslandOutcome:
    """With copies of what ``_settle`` changes, so that the outcome can be merged again."""
    policy = fleet.scenario.control_of(island).policy  # no outcome has it: hosts' paths differ
    verdict = replace(outcome.verdict, policy=policy, promises=dict(outcome.verdict.promises))
    rounds = fleet.run.rounds_run  # which the island's own judge need not have known
    verdict.judged = verdict.judged | {p: n / rounds for p, n in outcome.judged_rounds.items()}
    findings = {promise: replace(finding) for promise, finding in outcome.findings.items()}
    problems = outcome.problems + dropped_lies(fleet.scenario, fleet.run, outcome.liars)
    return replace(outcome, verdict=verdict, findings=findings, problems=problems)


def _settle(outcome: IslandOutcome, run: RunInfo, *, damaged: bool, is_open: bool) -> list[str]:
    """Strike out the failures that the records cannot prove, and give them in words.

    Damaged files prove nothing, and a slow way to the plant may explain a wrong grid.
    """
    first_gap = 0 if outcome.turnout.skipped_fraction > _MOST_SKIPPED else outcome.first_gap
    doubts = []
    for promise, finding in outcome.findings.items():
        definite = outcome.definite[promise]
        seen = earliest([*finding.violations, *definite])
        certain = proven(finding.violations, definite, first_gap, run, outcome.verdict.name)
        may_be_void = run.unread and (outcome.verdict.name, promise) not in run.unread.breaks
        finding.violations = [] if damaged or may_be_void else certain
        if not finding.violations:
            seen = earliest([*seen, *outcome.held_up[promise]])
            finding.violation_count = finding.unattacked_count = 0
            if is_open or outcome.problems or seen:
                finding.status = "inconclusive"
            doubts += [
                f"{promise} failed at {one.node or one.island} in round {one.round},"
                f" but {_doubt(one, run, is_proven=one in certain)}: {one.words}"
                for one in seen[: not damaged]
            ]
        outcome.verdict.promises[promise] = finding.status
    outcome.verdict.status = worst(outcome.verdict.promises.values())
    return doubts


def _doubt(failure: Violation, run: RunInfo, *, is_proven: bool) -> str:
    if is_proven:
        return "the run may have gone on elsewhere, and made that round void"
    doubt = _way(run) if failure.excuse == SLOW_WAY else _DOUBTS.get(failure.excuse, _GAP)
    return f"{doubt} may explain that"


def _way(run: RunInfo) -> str:
    """Where time waits, no way is too slow. No slowdown brings a datagram through a firewall."""
    slow = "" if run.waited else " or needs a larger --slowdown"
    return f"the way between hosts to its plant, which loses datagrams{slow},"


def _of_known(total: Callable[[list[N]], N], figures: Iterable[N | None]) -> N | None:
    """A figure that no island measured is none of the fleet's either."""
    known = [figure for figure in figures if figure is not None]
    return total(known) if known else None


def _some(names: list[str]) -> str:
    more, listed = len(names) - _NAMES, ", ".join(names[:_NAMES])
    return f"{listed} and {more} more" if more > 0 else listed


def _few(reasons: list[str]) -> list[str]:
    distinct = list(dict.fromkeys(reasons))
    more = len(distinct) - _REASONS
    return [*distinct[:_REASONS], f"and {more} more"] if more > 0 else distinct


def _finding(parts: list[PromiseFinding]) -> PromiseFinding:
    margins = tightest(margin for part in parts for margin in part.margins)
    return PromiseFinding(
        status=worst(part.status for part in parts),
        margin=margins[0] if margins else None,
        margins=margins,
        violations=earliest(violation for part in parts for violation in part.violations),
        violation_count=sum(part.violation_count for part in parts),
        unattacked_count=sum(part.unattacked_count for part in parts),
        excused=earliest(violation for part in parts for violation in part.excused),
        excused_count=sum(part.excused_count for part in parts),
    )


def _spread(counts: Iterable[float | None]) -> Spread:
    known = [count for count in counts if count is not None]
    if not known:
        return Spread()
    median, p99, most = np.percentile(known, (50, 99, 100)).round(2).tolist()
    return Spread(median=median, p99=p99, max=most)


def _settling(outcomes: Sequence[IslandOutcome]) -> Settling:
    steps = [step for outcome in outcomes for step in outcome.steps]
    at_least = [step for outcome in outcomes for step in outcome.steps_at_least]

    def spread(time: Callable[[LoadStep], int | None]) -> Spread:
        """A step that had not settled can raise the others' figures, but gives none by itself."""
        settled, least = (asdict(_spread(map(time, own))) for own in (steps, at_least))
        known = {name: rounds for name, rounds in settled.items() if rounds is not None}
        return Spread(**{name: max(rounds, least[name] or 0) for name, rounds in known.items()})

    return Settling(
        estimates_agree=spread(lambda step: step.estimates_agree),
        grid_right=spread(lambda step: step.grid_right),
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
