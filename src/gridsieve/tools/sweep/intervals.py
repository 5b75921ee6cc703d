"""Confidence intervals. Runs are independent and their rounds are not, so runs are resampled."""

import warnings
from collections.abc import Callable
from statistics import NormalDist
from typing import Any, Final

import numpy as np

from gridsieve.judge.terms import Array

CONFIDENCE: Final = 0.95
ENDS: Final = ("", "_low", "_high")  # of the columns that hold an estimate and its interval

_RESAMPLES: Final = 2000
_BATCH_CELLS: Final = 1 << 22

Estimate = tuple[Array, Array, Array]


def estimate(by_run: Array, statistic: Callable[[Array], Array]) -> Estimate:
    """A statistic of the sums over the runs, with its percentile bootstrap interval.

    NaN stands for what cannot be had, such as the interval of a single run.
    """
    runs = len(by_run)
    draw, flat = np.random.default_rng(0), by_run.reshape(runs, -1).astype(float)
    batch = min(max(_BATCH_CELLS // runs, 1), _RESAMPLES)
    sums = [
        draw.multinomial(runs, np.full(runs, 1 / runs), batch) @ flat
        for _ in range(-(-_RESAMPLES // batch))
    ]
    with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # 0 / 0
        value = statistic(by_run.sum(axis=0))
        resampled = statistic(np.concatenate(sums).reshape(-1, *by_run.shape[1:]))
        low, high = np.nanquantile(resampled, [0.5 - CONFIDENCE / 2, 0.5 + CONFIDENCE / 2], axis=0)
    if runs == 1:
        return value, value * np.nan, value * np.nan
    same = np.isclose(low, high, rtol=1e-12, atol=0)  # they differ only by rounding
    return value, np.where(same, value, low), np.where(same, value, high)


def ratio(by_run: Array) -> Estimate:
    """Of the two rows that each run has, column by column."""
    return estimate(by_run, lambda sums: sums[..., 0, :] / sums[..., 1, :])


def proportion(by_run: Array) -> Estimate:
    """A ratio of counts. Wilson's interval is the least that it gets, so 0 of 20 is not certain."""
    value, low, high = ratio(by_run)
    count = np.maximum(by_run[:, 1].sum(axis=0), 1)
    spread = NormalDist().inv_cdf(0.5 + CONFIDENCE / 2) ** 2 / count
    middle = (value + spread / 2) / (1 + spread)
    reach = np.sqrt(spread * value * (1 - value) + spread**2 / 4) / (1 + spread)
    low, high = np.fmin(low, middle - reach), np.fmax(high, middle + reach)
    return value, np.clip(low, 0, value), np.clip(high, value, 1)


def known(value: Any) -> Any:
    """A cell of a table, in which NaN is null."""
    return (None if np.isnan(value) else float(value)) if isinstance(value, float) else value
