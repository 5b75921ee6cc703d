"""Load or build a scenario, run it, and read the verdict and the tables.

The heavy libraries are imported where they are first needed, so that bad input is refused at once.
"""

from __future__ import annotations

import os
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING, Any, Unpack

from gridsieve import scenario as scenarios
from gridsieve.engine.progress import Findings, Progress
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError
from gridsieve.runfolder import names
from gridsieve.runner import recording
from gridsieve.runner.deputy import beside_threads
from gridsieve.scenario.files import Options
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.place import Place
from gridsieve.system import folders, temporary

if TYPE_CHECKING:
    import pandas
    import pyarrow

    from gridsieve.judge.verdict import Verdict
    from gridsieve.runner.stepping import Simulation
    from gridsieve.tools.charts import Figure

__all__ = ["Run", "build", "load", "open_run", "replay", "run", "save", "start"]

Source = str | Path | Mapping[str, Any] | Scenario  # a file or bundled name, or a file's tables

_NODE_COLUMNS = {
    "links": "a",
    "protection": "part",
    "breakers": "line",
    **dict.fromkeys(("buses", "peaks", "own_loads", "equipment"), "bus"),
    **dict.fromkeys(("verdicts", "scores", "left_out"), "observer"),
}


@dataclass(frozen=True)
class Run:
    """A run folder and the verdict on it."""

    folder: Path
    verdict: Verdict = field(repr=False)
    is_own: bool = field(default=False, repr=False, compare=False)  # made here, and not opened
    _absolute: Path = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "_absolute", self.folder.absolute())

    @property
    def _here(self) -> Path:
        """The folder, as seen from what is the working directory now."""
        return self.folder if self.folder.absolute() == self._absolute else self._absolute

    @property
    def scenario(self) -> Scenario:
        """The scenario as it was run."""
        return scenarios.read_resolved(self._here / "scenario.toml")

    def table(
        self, name: str, *, island: str | None = None, columns: Sequence[str] | None = None
    ) -> pyarrow.Table:
        """One of the folder's tables in Arrow, or only one island's rows. Damage is an error."""
        import pyarrow.compute as pc
        import pyarrow.dataset as ds

        from gridsieve.runfolder.damage import raise_or_collect
        from gridsieve.runfolder.manifest import damage, require_rows, table_files
        from gridsieve.runfolder.series import TABLES
        from gridsieve.runfolder.tables import batch

        if name in names.TABLES:
            raise_or_collect(self._here, damage(self._here, (f"{name}.parquet", "run.json")))
        stored = {path.stem for path in self._here.glob("*.parquet")}
        tables = sorted(stored | {"left_out"})  # which has no file while it has no rows
        if name not in tables:
            raise InputError(f"there is no table {name!r}; choose from {', '.join(tables)}")
        if name in TABLES:
            require_rows(self._here, island)
        rows = None
        if island is not None:
            if island not in [known.name for known in self.verdict.islands]:
                raise InputError(f"{self._here}: there is no island {island!r} in this run")
            node = _NODE_COLUMNS.get(name, "node")
            rows = pc.starts_with(pc.field(node), pattern=f"{island}/")
        path = self._absolute / f"{name}.parquet"
        dataset = ds.dataset(
            list(map(str, table_files(path))) if name in stored else batch(name, [])
        )
        known = dataset.schema.names
        wanted = known if columns is None else [columns] if isinstance(columns, str) else columns
        chosen = [Place(name).choose("column", column, known) for column in wanted]
        return dataset.to_table(chosen, rows)

    def frame(
        self, name: str, *, island: str | None = None, columns: Sequence[str] | None = None
    ) -> pandas.DataFrame:
        """The same as `table`, in pandas."""
        if find_spec("pandas") is None:
            raise InputError("data frames need pandas. Install it, or gridsieve[notebook]")
        return self.table(name, island=island, columns=columns).to_pandas()

    @beside_threads
    def report(
        self,
        figures: str | Path | None = None,
        format: str = "svg",
        *,
        island: str | None = None,
        workers: int | None = None,
    ) -> Path:
        """Write ``report.html``, and the figures as files of their own if a folder is named."""
        from gridsieve.tools import report

        target = None if figures is None else Path(figures).expanduser()
        return report.write(
            self._here, self.verdict, target, format, island=island, workers=workers
        )

    def figure(
        self, name: str = "grid", *, island: str | None = None, units: str = "real"
    ) -> Figure:
        """One of the report's figures, to show in a notebook or to save."""
        from gridsieve.tools import report

        return report.figure(self._here, self.verdict, name, island, units)

    @beside_threads
    def save(self) -> None:
        """Keep the verdict in ``summary.json``, with the outside faults that it allowed for."""
        from gridsieve import judge

        judge.save(self.verdict, self._here)
        _correct_report(self, None)


def load(source: str | Path, **options: Unpack[Options]) -> Scenario:
    """Read a scenario file, or a bundled scenario by name."""
    if not isinstance(source, str | os.PathLike):
        raise InputError("load takes a file or a bundled name; for a dictionary, call build")
    return scenarios.load(source, **options)


def build(
    tables: Mapping[str, Any], base: str | Path | None = None, **options: Unpack[Options]
) -> Scenario:
    """Build a scenario from the tables of its file. Files that it names are relative to `base`."""
    return scenarios.from_dict(tables, base=base, **options)


def resolve(source: Source, **options: Unpack[Options]) -> Scenario:
    """Any form of a scenario, checked. A `Scenario` is checked again: it may have been edited."""
    if isinstance(source, str | Path):
        return load(source, **options)
    tables = scenarios.to_dict(source) if isinstance(source, Scenario) else source
    return build(tables, **options)


def save(scenario: Source, path: str | Path) -> None:
    """Write a scenario to a new file, with every island and every drawn node spelled out.

    Long profiles go into tables beside it, which it names.
    """
    path = Path(path).expanduser()
    if not isinstance(scenario, Scenario):
        scenario = resolve(scenario)
    folders.write_new(path, scenarios.dumps(scenario))
    for name, content in scenarios.attachments(scenario):
        folders.publish(path.with_name(name), content)


@beside_threads
def run(
    scenario: Source,
    out: str | Path | None = None,
    *,
    engine: str = "live",
    slowdown: float | None = None,
    workers: int | None = None,
    report: bool | None = None,
    progress: Progress | None = None,
    drive_rig: bool = False,
    fail_fast: bool = False,
) -> Run:
    """Run a scenario into the new folder ``out``, and judge it.

    Without ``out``, the folder lasts until Python exits, and gets no report unless asked.
    ``drive_rig`` allows it to write setpoints to the device that the scenario's ``[rig]`` names.
    ``fail_fast`` ends a live run at the first broken promise.
    """
    source = scenario
    folder, scenario = temporary.folder(out), resolve(source)
    if engine == "virtual" and isinstance(source, str | Path):
        scenario = recording.repeated(scenario, source)
    verdicts = Verdicts(workers, fail_fast)
    recording.record(
        scenario,
        folder,
        engine=engine,
        slowdown=slowdown,
        workers=workers,
        progress=progress,
        drive_rig=drive_rig,
        verdicts=verdicts,
    )
    given = verdicts.on(folder)
    result = Run(folder, given or open_run(folder, workers=workers).verdict, is_own=True)
    result.save()
    if out is not None if report is None else report:
        result.report(workers=workers)
    if engine == "live" and isinstance(progress, Findings):
        _tell_last_breaks(progress, result.verdict, verdicts.announced)
    return result


@beside_threads
def replay(
    live: str | Path | Run,
    out: str | Path | None = None,
    *,
    island: str | None = None,
    policy: str | type | None = None,
    programs: Sequence[Sequence[str]] = (),
    trust_code: bool = False,
    trace: str | None = None,
    workers: int | None = None,
    report: bool | None = None,
) -> Run:
    """Compute a live run again from its tape, into the new folder ``out``, and judge that.

    ``policy`` and the commands in ``programs`` take the place of the run's own.
    ``trust_code`` allows it to run the code that the folder holds or names.
    ``trace`` names a node, whose rounds go into the table ``trace``.
    """
    from gridsieve.runner import replaying

    folder = temporary.folder(out)
    replaying.replay(
        live._here if isinstance(live, Run) else Path(live).expanduser(),
        folder,
        island=island,
        policy=policy,
        programs=programs,
        trust_code=trust_code,
        trace=trace,
        workers=workers,
    )
    return _concluded(folder, workers=workers, report=out is not None if report is None else report)


def start(
    scenario: Source,
    out: str | Path | None = None,
    *,
    agents: Sequence[str] | Mapping[str, str] = (),
    report: bool | None = None,
) -> Simulation[Run]:
    """Begin a virtual run that goes on by one round at each ``step``. ``finish`` gives its `Run`.

    ``agents`` are the nodes that the caller acts for: liars, or by node a "liar" or a "detector".
    """
    from gridsieve.runner.stepping import Simulation

    roles = agents if isinstance(agents, Mapping) else dict.fromkeys(agents, "liar")
    conclude = partial(_concluded, report=out is not None if report is None else report)
    resolved = resolve(scenario)
    if isinstance(scenario, str | Path):
        resolved = recording.repeated(resolved, scenario)
    return Simulation(resolved, roles, temporary.folder(out), conclude)


def _concluded(folder: Path, *, report: bool, workers: int | None = None) -> Run:
    result = Run(folder, open_run(folder, workers=workers).verdict, is_own=True)
    result.save()
    if report:
        result.report(workers=workers)
    return result


def _tell_last_breaks(progress: Findings, verdict: Verdict, told: set[tuple[str, str]]) -> None:
    """The judge that follows a run is some hundred rounds behind when that ends."""
    for island, promise, first in verdict.breaks():
        if (island, promise) in told:
            continue
        if first:
            progress.broken(first.round, island, first.node, promise, first.words)
        else:
            progress.broken(
                verdict.rounds_run, island, "", promise, "it broke before the run ended"
            )


@beside_threads
def open_run(
    folder: str | Path, *, outside: str | Path | None = None, workers: int | None = None
) -> Run:
    """Judge an existing run folder from its files alone.

    A report that gives another verdict is replaced. With ``outside`` that waits for ``Run.save``,
    since only then are those faults the folder's.
    """
    from gridsieve import judge

    faults = None if outside is None else Path(outside).expanduser()
    folder = Path(folder).expanduser()
    result = Run(folder, judge.judge(folder, outside=faults, workers=workers))
    if outside is None:
        _correct_report(result, workers)
    return result


def _correct_report(run: Run, workers: int | None) -> None:
    if (run._here / names.REPORT).is_file():
        from gridsieve.tools import report

        try:
            report.correct(run._here, run.verdict, workers=workers)
        except Exception as error:  # the verdict is in, and a page must not hide it
            warnings.warn(report.uncorrected(run._here, error), stacklevel=3)
