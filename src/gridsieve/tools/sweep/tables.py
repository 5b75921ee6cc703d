"""A sweep's tables: its runs, and what they give for each variant over the seeds."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.judge.verdict import PROMISES
from gridsieve.system import folders
from gridsieve.tools import export
from gridsieve.tools.sweep import curves, intervals
from gridsieve.tools.sweep.detection import Detection
from gridsieve.tools.sweep.plan import Cell, SweepPlan
from gridsieve.tools.sweep.trial import RunFigures

_ARROW = {int | None: pa.int64(), float | None: pa.float64()}
MEASURED = {
    field.name: _ARROW[field.type]
    for field in msgspec.structs.fields(RunFigures)
    if field.type in _ARROW
}
FIGURES = [*(f"judged_{promise}" for promise in PROMISES), *MEASURED]
_COUNTS = "uncaught", "undetected", "false_isolations", "false_alarms", "unsettled", "incidents"


def _estimates(*names: str) -> dict[str, pa.DataType]:
    return {name + end: pa.float64() for name in names for end in intervals.ENDS}


_ROC = {"score": pa.string(), "threshold": pa.float64()} | _estimates(
    "true_positive_rate", "false_positive_rate", "detected", "delay_rounds", "auc"
)
_CONFUSION = {"cause": pa.string(), "verdict": pa.string(), "nodes": pa.int64()} | _estimates(
    "fraction"
)


def runs(plan: SweepPlan, outcomes: dict[Cell, RunFigures]) -> pa.Table:
    """A row for each run, by variant and then by seed."""
    cells = sorted(outcomes)
    rows = [outcomes[cell] for cell in cells]
    columns = _keys(plan, [cell.variant for cell in cells])
    columns["seed"] = pa.array([cell.seed for cell in cells], pa.int64())
    columns |= results(rows)
    columns["replay"] = pa.array([plan.replay(cell) for cell in cells], pa.string())
    return pa.table(columns)


def results(rows: list[RunFigures]) -> dict[str, Any]:
    """The columns that say how each of these runs came out."""
    columns: dict[str, Any] = {"status": [row.status for row in rows]}
    if any(row.gate for row in rows):
        columns["gate"] = [row.gate or "inconclusive" for row in rows]
    for promise in PROMISES:
        columns[promise] = [row.promises.get(promise, "inconclusive") for row in rows]
        judged = [row.judged.get(promise) for row in rows]
        columns[f"judged_{promise}"] = pa.array(judged, pa.float64())
    for name, kind in MEASURED.items():
        columns[name] = pa.array([getattr(row, name) for row in rows], kind)
    checksums = [row.detection.checksum if row.detection else None for row in rows]
    columns["checksum"] = pa.array(checksums, pa.string())
    columns["error"] = pa.array([row.error for row in rows], pa.string())
    return columns


def means(plan: SweepPlan, table: pa.Table) -> pa.Table:
    """A row for each variant. Each figure's mean is over the runs that have that figure."""
    shape = len(plan.variants), len(plan.seeds)
    columns = _keys(plan, list(range(shape[0]))) | {"runs": [shape[1]] * shape[0]}
    status = np.reshape(table["status"].to_numpy(), shape)
    for word in ("held", "broken", "inconclusive"):
        columns[word] = (status == word).sum(axis=1)
    outside = np.reshape(table["islands_outside_assumptions"].to_numpy(), shape) > 0
    columns["excused"] = (outside & (status == "held")).sum(axis=1)
    values = np.stack([table[name].to_numpy() for name in FIGURES], axis=1).reshape(*shape, -1)
    given = ~np.isnan(values)
    by_run = np.stack([np.where(given, values, 0), given], axis=2)
    estimates = np.array([intervals.ratio(variant) for variant in by_run])
    counts = given.sum(axis=1)
    for variant, place in zip(*np.nonzero(counts * np.isin(FIGURES, _COUNTS)), strict=True):
        seen, ends = values[variant, :, place], estimates[variant, 1:, place]
        ends[:] = intervals.of_counts(seen[~np.isnan(seen)], *ends)
    estimates[:, 1:] = np.where(counts[:, None] > 1, estimates[:, 1:], np.nan)
    for place, name in enumerate(FIGURES):
        for end, column in zip(intervals.ENDS, estimates[..., place].T, strict=True):
            columns[name + end] = pa.array(column, mask=np.isnan(column))
        columns[f"{name}_runs"] = counts[:, place]
    return pa.table(columns)


def roc(plan: SweepPlan, outcomes: dict[Cell, RunFigures]) -> pa.Table:
    return _pooled(plan, outcomes, curves.roc, _ROC)


def confusion(plan: SweepPlan, outcomes: dict[Cell, RunFigures]) -> pa.Table:
    return _pooled(plan, outcomes, curves.confusion, _CONFUSION)


def save(table: pa.Table, stem: Path) -> None:
    with stem.with_suffix(".parquet").open("wb") as file:
        pq.write_table(table, file)
    export.write_csv(table, stem.with_suffix(".csv"))
    for path in (stem.with_suffix(".parquet"), stem.with_suffix(".csv"), stem.parent):
        folders.sync_path(path)


def _pooled(
    plan: SweepPlan,
    outcomes: dict[Cell, RunFigures],
    pool: Callable[[list[Detection]], Iterator[curves.Row]],
    schema: dict[str, pa.DataType],
) -> pa.Table:
    rows = []
    for variant in range(len(plan.variants)):
        found = [own for seed in plan.seeds if (own := outcomes[Cell(variant, seed)].detection)]
        rows += [(variant, row | {"runs": len(found)}) for row in pool(found)] if found else []
    columns = _keys(plan, [variant for variant, _ in rows])
    for name, kind in (schema | {"runs": pa.int64()}).items():
        columns[name] = pa.array([row.get(name) for _, row in rows], kind)
    return pa.table(columns)


def _keys(plan: SweepPlan, variants: list[int]) -> dict[str, Any]:
    """Each varied key's value in these variants."""
    places = pa.array(variants, pa.int64())
    return {key: pa.array(values).take(places) for key, values in plan.columns().items()}
