"""Make the runs that are missing, and put the two in a table and on a page."""

import os
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from gridsieve import api
from gridsieve.errors import InputError, SimulatorError
from gridsieve.judge import hosts, saved, words
from gridsieve.judge.case import Case
from gridsieve.judge.terms import QUIET, Array
from gridsieve.judge.verdict import PROMISES, Harm, Verdict
from gridsieve.records.mark import Mark, difference
from gridsieve.runfolder import manifest
from gridsieve.runner import trust
from gridsieve.runner.deputy import beside_threads
from gridsieve.scenario import Scenario
from gridsieve.system import folders, temporary
from gridsieve.system.workers import each
from gridsieve.tools.archive import Archive, IslandArchive
from gridsieve.tools.charts import pages
from gridsieve.tools.compare import shifts, twins
from gridsieve.tools.compare.shifts import IslandShifts, Shift
from gridsieve.tools.grammar import counted
from gridsieve.tools.output import whole_or_none
from gridsieve.tools.report import fleet, page
from gridsieve.tools.report.section import Drawing
from gridsieve.tools.summary import count_liars, headline, left_out, unserved_kwh

_UNJUDGED: Final = "not judged, as that begins after start-up"
_TWINS: Final = ["with the attacks", "without them"]

Side = tuple[Case, IslandArchive]


class Summary(Struct, kw_only=True):
    title: str
    folder: str
    status: str
    promises: dict[str, str]
    harm: Harm
    unsafe_s: float | None  # None if the run ended within start-up, where no limit is judged
    shown: dict[str, str]  # the figures in words


class Comparison(Struct, kw_only=True):
    """``compare.json``. Of an attacked run and its twin, the attacked one comes first."""

    page: str
    runs: list[Summary]
    broken: list[str]  # the promises that only the first run broke
    added_unsafe_s: float | None  # summed over the islands; None if both ran only start-up together
    voltage: Shift
    current: Shift
    islands: list[IslandShifts]  # the most different first
    notes: list[str] = []  # what else differs. The figures above are of the rounds that both ran

    @property
    def labels(self) -> list[str]:
        """Of the table's rows. A run without a hijack lacks one."""
        return list(dict.fromkeys(label for run in self.runs for label in run.shown))

    @property
    def words(self) -> list[str]:
        found = [
            f"{what} by up to {shift.real:+.1f} {unit} ({shift.per_unit:+.1%}{of}), "
            f"at {shift.node} in round {shift.round:,}."
            for what, shift, unit, of in (
                ("A bus voltage moved", self.voltage, "V", ""),
                ("An honest converter's current moved", self.current, "A", " of its rating"),
            )
            if shift.node
        ]
        summed = ", summed over the islands" if len(self.islands) > 1 else ""
        unsafe = (
            _UNJUDGED if self.added_unsafe_s is None else f"{self.added_unsafe_s:+.2f} s{summed}"
        )
        return [
            *self.notes,
            *(found or ["No bus voltage and no honest converter's current differs."]),
            *self._energy_words(),
            f"Time outside the limits: {unsafe}.",
            f"Promises that only the first run broke: {', '.join(self.broken) or 'none'}.",
        ]

    def _energy_words(self) -> list[str]:
        moved = [(kwh, node) for island in self.islands for node, kwh in island.kwh.items() if kwh]
        ends = dict.fromkeys([max(moved), min(moved)] if moved else [])
        given = " to ".join(f"{words.kwh(kwh, '+')} at {node}" for kwh, node in ends)
        unserved = sum(island.unserved_kwh for island in self.islands)
        lines = [f"A converter's energy moved by {given}."] if moved else []
        if unserved:
            lines.append(f"Energy not served: {words.kwh(unserved, '+')}.")
        return lines


@beside_threads
def compare(
    first: api.Source | api.Run,
    second: str | Path | api.Run | None = None,
    *,
    out: str | Path | None = None,
    trust_code: bool = False,
    workers: int | None = None,
) -> Comparison:
    """Compare two runs, or a scenario or a run with the same seed less its attacks.

    ``trust_code`` allows it to run the code that a folder names. A run just made needs none.
    """
    runs = [_opened(run, workers) for run in (first, second) if _is_run(run)]
    if second is not None and len(runs) < 2:
        wrong = second if _is_run(first) else first
        raise InputError(f"{wrong}: not a run folder. Two things to compare must both be runs.")
    plan = None
    if second is None:
        scenario = runs[0].scenario if runs else api.resolve(first)  # type: ignore[arg-type]
        if runs:
            trust.require(runs[0].folder, scenario, trust_code or runs[0].is_own)
        plan = twins.Twins.of(scenario, runs[0] if runs else None)
    else:
        _check_alike(runs[0].scenario, runs[1].scenario)
    folder = temporary.folder(out)
    with whole_or_none(folder / "compare.json", "{}\n", ["compare.html", *twins.FOLDERS]):
        runs, notes = plan.run(folder, workers) if plan else (runs, _differences(*runs))
        titles = _TWINS if plan else [str(run.folder) for run in runs]
        return _write(runs, titles, notes, folder, workers)


def _is_run(given: object) -> bool:
    if isinstance(given, str | Path):
        return os.path.isdir(os.path.expanduser(given))
    return isinstance(given, api.Run)


def _opened(given: object, workers: int | None) -> api.Run:
    run = given if isinstance(given, api.Run) else api.open_run(str(given), workers=workers)
    manifest.require_rows(run.folder)
    if not run.verdict.islands or (run.verdict.inconclusive and manifest.problems(run.folder)):
        raise SimulatorError(f"{run.folder}: {'; '.join(run.verdict.inconclusive)}")
    return run


def _check_alike(one: Scenario, other: Scenario) -> None:
    buses = [
        [
            (island.name, list(shifts.buses(island)), len(island.converters))
            for island in own.islands
        ]
        for own in (one, other)
    ]
    if buses[0] != buses[1] or one.round_ms != other.round_ms:
        raise InputError("the two runs must have the same islands, buses and round_ms")


def _differences(one: api.Run, other: api.Run) -> list[str]:
    keys = [
        field.encode_name
        for field in msgspec.structs.fields(Scenario)
        if getattr(one.scenario, field.name) != getattr(other.scenario, field.name)
    ]
    infos = [hosts.read(run.folder) for run in (one, other)]
    marks = [info.mark or Mark() for info in infos]
    notes = [f"The two scenarios differ in: {', '.join(keys)}."] if keys else []
    if marks[0].version != marks[1].version or infos[0].format != infos[1].format:
        notes.append("The two runs were made by different versions of gridsieve.")
    elif changed := difference(*(Mark(plug_ins=mark.plug_ins, files=mark.files) for mark in marks)):
        notes.append(f"The second run has {changed}.")
    return notes


def _lengths(runs: list[api.Run], pairs: list[tuple[Case, Case]]) -> list[str]:
    ran = {island.name for run in runs for island in run.verdict.islands}
    notes = [
        f"The runs differ in length: {one.rounds:,} and {other.rounds:,} rounds of "
        f"{one.island.name}. Only the rounds that both ran are compared; the table is of each "
        "whole run."
        for one, other in pairs
        if one.rounds != other.rounds
    ][:1]
    notes += [
        f"The figures of {run.folder} leave out {gaps}."
        for run in runs
        if (gaps := left_out(run.verdict))
    ]
    if missing := len(ran) - len(pairs):
        notes.append(f"Left out: {counted(missing, 'island')} that only one of them ran.")
    return notes


def _gaps(ran: dict[str, Array]) -> list[str]:
    lost = {name: int((~rounds).sum()) for name, rounds in ran.items() if not rounds.all()}
    if not lost:
        return []
    name = max(lost, key=lost.__getitem__)
    others = f", and some of {counted(len(lost) - 1, 'other island')}" if len(lost) > 1 else ""
    return [f"Left out: {counted(lost[name], 'round')} of {name} that a run lacks{others}."]


def _broken(verdict: Verdict, ran: dict[str, Array]) -> set[str]:
    """By the last round that both ran. The verdict has only when the earliest violations began."""
    found = set()
    for promise, finding in verdict.findings.items():
        latest = max((one.round for one in finding.violations), default=0)
        for island in verdict.islands:
            if island.name in ran and island.promises.get(promise) == "broken":
                own = (one.round for one in finding.violations if one.island == island.name)
                if ran[island.name][min(own, default=latest) :].any():
                    found.add(promise)
    return found


def _write(
    runs: list[api.Run], titles: list[str], notes: list[str], folder: Path, workers: int | None
) -> Comparison:
    runs = [api.Run(run.folder, saved.fullest(run.verdict, run.folder)) for run in runs]
    archives = [Archive(run.folder) for run in runs]
    if not (pairs := shifts.paired(*runs)):
        raise InputError("no island ran in both runs")
    found = list(each(shifts.measure, pairs, workers))
    measured, ran = [island for island, _ in found], {one.name: rounds for one, rounds in found}
    if not any(rounds.any() for rounds in ran.values()):
        raise InputError("no round of any island ran in both runs")
    order = sorted(range(len(measured)), key=lambda number: -measured[number].size)
    broken = [_broken(run.verdict, ran) for run in runs]
    added_s = (
        sum(island.unsafe_rounds for island in measured) * archives[0].scenario.round_ms / 1000
    )
    result = Comparison(
        page=str(folder / "compare.html"),
        runs=list(map(_summary, runs, titles, (archive.scenario for archive in archives))),
        broken=[name for name in PROMISES if name in broken[0] - broken[1]],
        added_unsafe_s=added_s if any(rounds[QUIET:].any() for rounds in ran.values()) else None,
        voltage=shifts.greatest(island.voltage for island in measured),
        current=shifts.greatest(island.current for island in measured),
        islands=[measured[number] for number in order],
        notes=notes + _lengths(runs, pairs) + _gaps(ran),
    )
    differing = [number for number in order if measured[number].size] or order
    drawn = differing[: page.fitting([pairs[number][0].island for number in differing])]
    jobs = [
        (
            [
                (case, archive.island(case.island.name))
                for case, archive in zip(pairs[number], archives, strict=True)
            ],
            page.points(2 * len(drawn)),
        )
        for number in drawn
    ]
    html = pages.render(
        "compare/page.html",
        comparison=result,
        kwh=words.kwh,
        twins=titles == _TWINS,
        verdict=runs[0].verdict,
        drawn=list(zip(result.islands, each(_pack, jobs, workers), strict=False)),
    )
    folders.replace(Path(result.page), html)
    folders.replace(folder / "compare.json", msgspec.json.format(msgspec.json.encode(result)))
    return result


def _pack(job: tuple[list[Side], int]) -> str:
    return Drawing(*job).pack()


def _summary(run: api.Run, title: str, scenario: Scenario) -> Summary:
    verdict = run.verdict
    unsafe = verdict.harm.unsafe_rounds
    unsafe_s = None if unsafe is None else unsafe * scenario.round_ms / 1000
    extremes = fleet.extremes(verdict.harm, scenario.islands)
    incidents = counted(verdict.incident_count, "incident")
    summed = " in all islands together" if len(verdict.islands) > 1 else ""
    count = count_liars(verdict.liars, verdict)
    return Summary(
        title=title,
        folder=str(run.folder),
        status=verdict.status,
        promises=dict(verdict.promises),
        harm=verdict.harm,
        unsafe_s=unsafe_s,
        shown={
            "verdict": headline(verdict),
            "policy, seed, engine": f"{verdict.policy}, {verdict.seed}, {verdict.engine}",
            **{
                one.what: f"{one.real} ({one.per_unit:.1%}) at {one.bus}, after start-up"
                for one in extremes
            },
            "outside the limits": f"{unsafe_s:.2f} s{summed}, {incidents}"
            if unsafe_s is not None
            else _UNJUDGED,
            **({"trips": ", ".join(one.part for one in verdict.trips)} if verdict.trips else {}),
            "energy not served": words.kwh(unserved_kwh(verdict)),
            "liars isolated": f"{count.isolated} of {count.liars}{count.in_hijacks}",
            "false alarms": str(verdict.false_alarms),
        },
    )
