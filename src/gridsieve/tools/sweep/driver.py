"""Run what a sweep still lacks, then write its tables and figures."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING

from gridsieve import plugins
from gridsieve.api import Source
from gridsieve.errors import InputError, SimulatorError
from gridsieve.runner.deputy import beside_threads
from gridsieve.system import temporary
from gridsieve.system.workers import cores
from gridsieve.tools.charts import Figure
from gridsieve.tools.grammar import counted
from gridsieve.tools.sweep import pools
from gridsieve.tools.sweep.data import SweepData
from gridsieve.tools.sweep.finished import another_sweep, open_finished
from gridsieve.tools.sweep.plan import Cell, SweepPlan
from gridsieve.tools.sweep.trial import RunFigures

if TYPE_CHECKING:
    import pyarrow

RESUME = "The finished runs are kept; the same command goes on from there."


@dataclass(frozen=True)
class Sweep:
    folder: Path
    keys: list[str]  # the varied ones, which are the first columns of both tables
    table: pyarrow.Table = field(repr=False)  # a row for each run
    means: pyarrow.Table = field(repr=False)  # a row for each combination of values
    roc: pyarrow.Table = field(repr=False)  # for each combination, score and threshold
    confusion: pyarrow.Table = field(repr=False)  # for each combination, cause and verdict
    figures: list[Path] = field(repr=False)
    reused: int  # runs that an earlier attempt had finished
    _drawn: dict[str, Figure] = field(repr=False)

    def figure(self, name: str = "overview") -> Figure:
        """One of the sweep's figures, to show in a notebook or to save."""
        if name not in self._drawn:
            raise InputError(f"there is no figure {name!r}; choose from {', '.join(self._drawn)}")
        return self._drawn[name]

    @property
    def exit_code(self) -> int:
        """The gravest of the runs' exit codes."""
        from gridsieve.judge.verdict import exit_code

        columns = {"status", "gate"}.intersection(self.table.column_names)
        return exit_code({found for name in columns for found in self.table[name].to_pylist()})


@beside_threads
def run(
    scenario: Source,
    out: str | Path | None = None,
    *,
    seeds: int,
    vary: Mapping[str, Iterable[object]] | None = None,
    overrides: Mapping[str, object] | None = None,
    workers: int | None = None,
    scheduler: str | None = None,
    wait_s: float | None = None,
    figures: bool | None = None,
    progress: Callable[[int, int], None] = lambda done, total: None,
    notify: Callable[[str], None] = lambda text: None,
) -> Sweep:
    """Run every combination of the values in `vary` with `seeds` seeds, from the scenario's own up.

    Called again with the same arguments, or with more seeds, it does only the missing runs.
    Figures are written to files unless `figures` is false, or no folder is named.
    A cluster that has no workers is waited for, for `wait_s` at most.
    """
    if scheduler is not None and workers is not None:
        raise InputError("--workers is for this machine's cores; a cluster brings its own")
    if wait_s is not None and (scheduler is None or not wait_s > 0):
        raise InputError("--wait needs --scheduler, and a positive number of seconds")
    folder = temporary.folder(out)
    with plugins.hosting() as copy, ExitStack() as exits:
        plan = SweepPlan(scenario, seeds, vary or {}, overrides or {}, notify, scheduler is None)
        kept = exits.enter_context(open_finished(folder, plan.identity))
        cells, earlier, data = plan.cells(), kept.finished, SweepData(copy, folder)
        changed, lost = data.compare() if earlier else (None, None)
        if changed:
            raise another_sweep(folder, f"{changed} has changed")
        outcomes = {cell: earlier[cell] for cell in cells if cell in earlier}
        missing = [cell for cell in cells if cell not in outcomes]
        # Only results tell whether a lost file was a mere cache, or a class's globals have changed.
        lost = lost if missing else None
        again = sorted(cell for cell in earlier if lost or cell.variant in plan.with_classes)
        reused = len(outcomes.keys() - again)
        if reused:
            notify(f"{reused:,} of {len(cells):,} runs were finished earlier")
        if lost:
            notify(
                f"repeating {counted(len(again), 'run')} to see if it matters that {lost} is gone"
            )
        elif again:
            notify(f"repeating {counted(len(again), 'run')} of a class; a file's would be kept")
        if total := len(again) + len(missing):
            opening = (
                pools.local(min(workers or cores(), total), folder)
                if scheduler is None
                else pools.cluster(scheduler, data.job, notify, wait_s)
            )
            try:
                with opening as pool:
                    progress(reused, reused + total)
                    done = chain(_work(plan, again, pool, data), _work(plan, missing, pool, data))
                    for count, (cell, outcome) in enumerate(done, reused + 1):
                        if cell not in earlier:
                            outcomes[cell] = outcome
                            if outcome.status != "inconclusive":  # those get another try next time
                                data.save()
                                kept.add(cell, outcome)
                        elif not outcome.repeats(earlier[cell]):
                            culprit = f"without {lost}, a plug-in" if lost else "a class"
                            cause = f"{culprit} now gives other results for seed {cell.seed}"
                            raise another_sweep(folder, outcome.error or cause)
                        progress(count, reused + total)
            except (KeyboardInterrupt, SimulatorError, OSError) as error:
                error.add_note(RESUME)
                raise
        return _finish(
            plan, outcomes, folder, reused, out is not None if figures is None else figures
        )


def _finish(
    plan: SweepPlan, outcomes: dict[Cell, RunFigures], folder: Path, reused: int, draw: bool
) -> Sweep:
    from gridsieve.tools.sweep import figures, tables

    table = tables.runs(plan, outcomes)
    means = tables.means(plan, table)
    roc, confusion = tables.roc(plan, outcomes), tables.confusion(plan, outcomes)
    for name, one in {"sweep": table, "means": means, "roc": roc, "confusion": confusion}.items():
        tables.save(one, folder / name)
    arranged = figures.Arrangement(means, list(plan.vary), plan.name)
    drawn = figures.build(arranged, roc, confusion)
    stale = (folder / "figures").exists()  # of an earlier attempt, with fewer runs
    files = figures.save(drawn, folder / "figures", arranged) if draw or stale else []
    return Sweep(folder, list(plan.vary), table, means, roc, confusion, files, reused, drawn)


def _work(
    plan: SweepPlan, cells: list[Cell], pool: pools.Pool, data: SweepData
) -> Iterator[tuple[Cell, RunFigures]]:
    """Keep the pool busy with few jobs in hand, however long the sweep is."""
    waiting = deque(cells)
    running: dict[Future[RunFigures], Cell] = {}
    while waiting or running:
        room = 2 * pool.size() + 1
        while waiting and len(running) < room:
            cell = waiting.popleft()
            try:
                running[pool.submit(cell, plan.scenario(cell))] = cell
            except InputError as error:  # this seed draws a scenario that cannot be run
                yield cell, RunFigures(error=str(error))
        for future in wait(running, timeout=1, return_when=FIRST_COMPLETED).done:
            if future.cancelled():
                raise SimulatorError("the cluster dropped a run; was its scheduler stopped?")
            cell = running.pop(future)
            if pool.is_lost(cell, future) or not data.is_sound(future.result()):
                waiting.appendleft(cell)
            else:
                yield cell, future.result()
