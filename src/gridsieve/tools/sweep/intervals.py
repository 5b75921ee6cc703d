"""Confidence intervals. Runs are independent and their rounds are not, so runs are resampled."""

import math
import warnings
from collections.abc import Callable
from functools import cache
from typing import Any, Final

import numpy as np

from gridsieve.judge.terms import Array

CONFIDENCE: Final = 0.95
ENDS: Final = ("", "_low", "_high")  # of the columns that hold an estimate and its interval

_RESAMPLES: Final = 2000
_TAIL_ROOTS: Final = 5  # of the number of trials, which is ten standard deviations or more
_HALVINGS: Final = 32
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
    """A ratio of counts. It gets the exact interval at least, so 0 of 20 is not certain."""
    value, low, high = ratio(by_run)
    hits, trials = by_run.sum(axis=0).astype(int).tolist()
    least, most = np.array(list(map(exact, hits, trials))).reshape(-1, 2).T
    return value, np.clip(np.fmin(low, least), 0, value), np.clip(np.fmax(high, most), value, 1)


def of_counts(counts: Array, low: float, high: float) -> tuple[float, float]:
    """The interval of the runs' mean count. Resampling knows of no outcome that was not seen."""
    if counts.max() <= 1:
        return exact(int(counts.sum()), len(counts))
    mean, unseen = counts.mean(), exact(0, len(counts))[1]
    return max(min(low, mean - unseen), 0.0), max(high, mean + unseen)


@cache
def exact(hits: int, trials: int) -> tuple[float, float]:
    """Clopper and Pearson's interval of a chance."""
    return 1 - _greatest_chance(trials - hits, trials), _greatest_chance(hits, trials)


def _greatest_chance(hits: int, trials: int) -> float:
    """The one at which so few hits are just credible. Far fewer add nothing to the tail."""
    if hits >= trials:
        return 1.0
    fewer = np.arange(max(hits - _TAIL_ROOTS * (math.isqrt(trials) + 1), 0), hits + 1)
    gamma = np.vectorize(math.lgamma)
    ways = gamma(trials + 1) - gamma(fewer + 1) - gamma(trials - fewer + 1)
    low, high = hits / trials, 1.0
    for _ in range(_HALVINGS):
        chance = (low + high) / 2
        tail = np.exp(ways + fewer * math.log(chance) + (trials - fewer) * math.log1p(-chance))
        low, high = (chance, high) if tail.sum() > (1 - CONFIDENCE) / 2 else (low, chance)
    return high


def known(value: Any) -> Any:
    """A cell of a table, in which NaN is null."""
    return (None if np.isnan(value) else float(value)) if isinstance(value, float) else value
