"""A sweep's table of runs, and the means over seeds with their confidence intervals."""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy import stats

from gridsieve import settings
from gridsieve.judge.verdict import PROMISES
from gridsieve.tools import export
from gridsieve.tools.sweep.plan import Cell, Plan
from gridsieve.tools.sweep.trial import Outcome

CONFIDENCE = 0.95
RESAMPLES = 2000

_ARROW = {int | None: pa.int64(), float | None: pa.float64()}
FIGURES = {
    field.name: _ARROW[field.type]
    for field in msgspec.structs.fields(Outcome)
    if field.type in _ARROW
}


def runs(plan: Plan, outcomes: dict[Cell, Outcome]) -> pa.Table:
    """A row for each run, by variant and then by seed."""
    cells = sorted(outcomes)
    rows = [outcomes[cell] for cell in cells]
    variants = pa.array([cell.variant for cell in cells])
    columns: dict[str, Any] = {key: values.take(variants) for key, values in _keys(plan).items()}
    columns["seed"] = pa.array([cell.seed for cell in cells], pa.int64())
    columns["status"] = [row.status for row in rows]
    for promise in PROMISES:
        columns[promise] = [row.promises.get(promise, "inconclusive") for row in rows]
    for name, kind in FIGURES.items():
        columns[name] = pa.array([getattr(row, name) for row in rows], kind)
    columns["error"] = pa.array([row.error for row in rows], pa.string())
    columns["replay"] = pa.array([plan.replay(cell) for cell in cells], pa.string())
    return pa.table(columns)


def means(plan: Plan, table: pa.Table) -> pa.Table:
    """A row for each variant. Each figure's mean is over the runs that have that figure."""
    size = len(plan.seeds)
    groups = [table.slice(start, size) for start in range(0, len(table), size)]
    columns: dict[str, Any] = {**_keys(plan), "runs": [size] * len(groups)}
    for status in ("held", "broken", "inconclusive"):
        columns[status] = [group["status"].to_pylist().count(status) for group in groups]
    for name in FIGURES:
        samples = [group[name].drop_null().to_numpy().astype(float) for group in groups]
        estimates = zip(*map(interval, samples), strict=True)
        for suffix, values in zip(("", "_low", "_high"), estimates, strict=True):
            columns[name + suffix] = pa.array(values, pa.float64())
        columns[f"{name}_runs"] = [len(sample) for sample in samples]
    return pa.table(columns)


def interval(sample: np.ndarray) -> tuple[float | None, float | None, float | None]:
    """The mean and its percentile bootstrap interval, which stays inside the sample's range."""
    if len(sample) == 0:
        return None, None, None
    if len(sample) == 1:
        return float(sample[0]), None, None
    if np.ptp(sample) == 0:
        return float(sample[0]), float(sample[0]), float(sample[0])
    low, high = stats.bootstrap(
        (sample,),
        np.mean,
        n_resamples=RESAMPLES,
        batch=max(1, 1_000_000 // len(sample)),
        confidence_level=CONFIDENCE,
        method="percentile",
        rng=np.random.default_rng(0),
    ).confidence_interval
    return float(sample.mean()), float(low), float(high)


def save(table: pa.Table, stem: Path) -> None:
    pq.write_table(table, stem.with_suffix(".parquet"))
    export.write_csv(table, stem.with_suffix(".csv"))


def _keys(plan: Plan) -> dict[str, Any]:
    """Each varied key's value by variant: as numbers if all of them are, else as text."""
    columns = {}
    for key in plan.vary:
        values: list[Any] = [variant[key] for variant in plan.variants]
        numeric = all(type(value) in (int, float) and abs(value) < 2**53 for value in values)
        columns[key] = pa.array(values if numeric else list(map(settings.spell, values)))
    return columns
