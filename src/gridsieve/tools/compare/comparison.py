"""Make the runs that are missing, and put the two in a table and on a page."""

import os
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from gridsieve import api, notebook
from gridsieve.errors import InputError, SimulatorError
from gridsieve.grammar import counted
from gridsieve.judge.case import Case
from gridsieve.judge.verdict import PROMISES, Harm
from gridsieve.runfolder import folders, manifest
from gridsieve.runfolder.archive import Archive, Dossier
from gridsieve.scenario import Scenario
from gridsieve.tools.charts import pages
from gridsieve.tools.compare import shifts
from gridsieve.tools.compare.shifts import IslandShifts, Shift
from gridsieve.tools.report import fleet, page
from gridsieve.tools.report.section import Drawing
from gridsieve.workers import each

_TWINS: Final = ["with the attacks", "without them"]

Side = tuple[Case, Dossier]


class Summary(Struct, kw_only=True):
    title: str
    folder: str
    status: str
    promises: dict[str, str]
    harm: Harm
    unsafe_s: float
    shown: dict[str, str]  # the figures in words


class Comparison(Struct, kw_only=True):
    """``compare.json``. Of an attacked run and its twin, the attacked one comes first."""

    page: str
    runs: list[Summary]
    broken: list[str]  # the promises that only the first run broke
    added_unsafe_s: float  # summed over the islands
    voltage: Shift
    current: Shift
    islands: list[IslandShifts]  # the most different first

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
        return [
            *(found or ["No bus voltage and no honest converter's current differs."]),
            f"Time outside the limits: {self.added_unsafe_s:+.2f} s.",
            f"Promises that only the first run broke: {', '.join(self.broken) or 'none'}.",
        ]


def compare(
    first: api.Source | api.Run,
    second: str | Path | api.Run | None = None,
    *,
    out: str | Path | None = None,
    workers: int | None = None,
) -> Comparison:
    runs = [_opened(run, workers) for run in (first, second) if _is_run(run)]
    if second is not None and len(runs) < 2:
        wrong = second if _is_run(first) else first
        raise InputError(f"{wrong}: not a run folder. Two things to compare must both be runs.")
    scenario = runs[0].scenario if runs else api.resolve(first)  # type: ignore[arg-type]
    twin = None if second else _without_attacks(scenario, runs[0] if runs else None)
    if second is not None:
        _check_alike(scenario, runs[1].scenario)
    folder = notebook.folder(out)
    with folders.claim(folder / "compare.json", "{}\n"):
        for name, todo in (("attacked", None if runs else scenario), ("unattacked", twin)):
            if todo is not None:
                runs.append(
                    api.run(todo, folder / name, engine="virtual", workers=workers, report=False)
                )
    titles = _TWINS if twin else [str(run.folder) for run in runs]
    return _write(runs, titles, folder, workers)


def _is_run(given: object) -> bool:
    if isinstance(given, str | Path):
        return os.path.isdir(os.path.expanduser(given))
    return isinstance(given, api.Run)


def _opened(given: object, workers: int | None) -> api.Run:
    run = given if isinstance(given, api.Run) else api.open_run(str(given), workers=workers)
    if not run.verdict.islands or (run.verdict.inconclusive and manifest.problems(run.folder)):
        raise SimulatorError(f"{run.folder}: {'; '.join(run.verdict.inconclusive)}")
    return run


def _without_attacks(scenario: Scenario, run: api.Run | None) -> Scenario:
    rounds = run.verdict.rounds_run if run else scenario.rounds
    events = [event for event in scenario.events if not event.kind.changes_honesty]
    if len(events) == len(scenario.events):
        raise InputError(f"{scenario.name} has no attack to leave out. Name a second run.")
    return api.resolve(msgspec.structs.replace(scenario, events=events), rounds=rounds)


def _check_alike(one: Scenario, other: Scenario) -> None:
    buses = [
        [(island.name, island.nodes, [bus.name for bus in island.buses]) for island in own.islands]
        for own in (one, other)
    ]
    if buses[0] != buses[1] or one.round_ms != other.round_ms:
        raise InputError("the two runs must have the same islands, buses and round_ms")


def _write(runs: list[api.Run], titles: list[str], folder: Path, workers: int | None) -> Comparison:
    archives = [Archive(run.folder) for run in runs]
    cases = [
        archive.cases(run.verdict.outside) for archive, run in zip(archives, runs, strict=True)
    ]
    measured = list(each(shifts.measure, list(zip(*cases, strict=True)), workers))
    order = sorted(range(len(measured)), key=lambda number: -measured[number].size)
    summaries = list(map(_summary, runs, titles, (archive.scenario for archive in archives)))
    result = Comparison(
        page=str(folder / "compare.html"),
        runs=summaries,
        broken=[
            name
            for name in PROMISES
            if summaries[0].promises[name] == "broken" != summaries[1].promises[name]
        ],
        added_unsafe_s=summaries[0].unsafe_s - summaries[1].unsafe_s,
        voltage=max((island.voltage for island in measured), key=lambda shift: shift.size),
        current=max((island.current for island in measured), key=lambda shift: shift.size),
        islands=[measured[number] for number in order],
    )
    differing = [number for number in order if measured[number].size] or order
    drawn = differing[: page.fitting([cases[0][number].island for number in differing])]
    jobs = [
        (
            [
                (own[number], archive.dossier(own[number].island.name))
                for own, archive in zip(cases, archives, strict=True)
            ],
            page.points(2 * len(drawn)),
        )
        for number in drawn
    ]
    html = pages.render(
        "compare/page.html",
        comparison=result,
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
    unsafe_s = verdict.harm.unsafe_rounds * scenario.round_ms / 1000
    extremes = fleet.extremes(verdict.harm, scenario.islands)
    incidents = counted(len(verdict.incidents), "incident")
    isolated = sum(liar.fate == "isolated" for liar in verdict.liars)
    return Summary(
        title=title,
        folder=str(run.folder),
        status=verdict.status,
        promises=dict(verdict.promises),
        harm=verdict.harm,
        unsafe_s=unsafe_s,
        shown={
            "verdict": fleet.headline(verdict),
            "policy, seed, engine": f"{verdict.policy}, {verdict.seed}, {verdict.engine}",
            **{one.what: f"{one.real} ({one.per_unit:.1%}) at {one.bus}" for one in extremes},
            "outside the limits": f"{unsafe_s:.2f} s, {incidents}",
            "liars isolated": f"{isolated} of {len(verdict.liars)}",
            "false alarms": str(verdict.false_alarms),
        },
    )
