"""What a load draws in answer to the voltage. Controllers can move that, so it is no stir."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.terms import Array
from gridsieve.scenario.conditions import Conditions

_PASSES = 2  # of the fit, which takes one response at a time
_BATCH = 256  # windows that are fitted together


class Response(NamedTuple):
    """A figure may follow this cause by any steady factor between two bounds."""

    cause: Array
    least: Array | float
    most: Array | float
    blur: float = 0  # how far the cause may be off


def slopes_kw(
    grid: StatedGrid, stated: Conditions, more_kw: Array, voltage: Array
) -> tuple[Array, Array]:
    """By round and bus: the least and the most that ``more_kw`` can rise with the voltage.

    Each load may be of any kind from a constant power to a resistance, whatever was stated. An
    unstated source of up to a rating may hide as large a resistance.
    """
    loads = stated.power_kw, stated.current_kw, stated.resistance_kw, more_kw
    any_kind = np.abs(loads).sum(axis=0) / voltage**2
    as_stated = stated.resistance_kw - stated.power_kw / voltage**2
    rating_kw = np.pad(grid.rating_kw, (0, len(grid.names) - len(grid.rating_kw)))
    hidden = 2 * rating_kw.clip(grid.smallest_kw) * grid.is_bus
    return -any_kind - as_stated, any_kind + hidden - as_stated


def unexplained(
    low: Array, high: Array, responses: Sequence[Response], before: int, slight: Array | float
) -> Array:
    """The sure swing of figures between two bounds, in each row and the ``before`` ahead of it.

    If it is more than ``slight``, the responses that fit those rows best are taken off first.
    """
    swing: Array = windows.trailing(np.fmax, low, before) - windows.trailing(np.fmin, high, before)
    cells = np.argwhere(swing > slight)
    for start in range(0, len(cells) if responses else 0, _BATCH):
        cell = row, column = tuple(cells[start : start + _BATCH].T)
        window = (row[:, None] - np.arange(before + 1)).clip(0), column[:, None]
        lows, highs = low[window], high[window]
        own = []
        for one in responses:
            least, most = (np.broadcast_to(end, low.shape)[cell] for end in (one.least, one.most))
            own.append(Response(one.cause[window], least, most))
        fit, factors = _fitted((lows + highs) / 2, own)
        left = np.fmax.reduce(lows - fit, axis=1) - np.fmin.reduce(highs - fit, axis=1)
        explained = (swing[cell] - left).clip(0)
        blur = 2 * sum(one.blur * np.abs(by) for one, by in zip(responses, factors, strict=True))
        swing[cell] -= explained + np.minimum(blur, explained)  # a fit of noise earns no allowance
    return swing


def _fitted(values: Array, responses: list[Response]) -> tuple[Array, Array]:
    """For each row: the nearest sum of the responses by least squares, and their factors."""
    known = ~np.isnan(values)
    values = _centered(values, known)
    causes = [_centered(one.cause, known) for one in responses]
    factors, fit = np.zeros((len(causes), len(values))), np.zeros_like(values)
    for _ in range(_PASSES):
        for one, cause, factor in zip(responses, causes, factors, strict=True):
            weight = np.square(cause).sum(axis=1).clip(np.finfo(float).eps)
            best = factor + ((values - fit) * cause).sum(axis=1) / weight
            step = best.clip(one.least, one.most) - factor
            factor[:] += step
            fit += step[:, None] * cause
    return fit, factors


def _centered(values: Array, known: Array) -> Array:
    known = known & ~np.isnan(values)
    mean = values.sum(axis=1, where=known) / known.sum(axis=1).clip(1)
    return np.where(known, values - mean[:, None], 0)
