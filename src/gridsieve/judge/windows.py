"""Look-backs over arrays whose first axis is consecutive rounds."""

import numpy as np

from gridsieve.judge.terms import Array


def trailing(extreme: np.ufunc, values: Array, before: int) -> Array:
    """``np.fmin`` or ``np.fmax`` over each row and the ``before`` rows ahead of it."""
    result, spare = values.copy(), np.empty_like(values)
    covered = 1
    while covered <= before:
        step = min(covered, before + 1 - covered)
        spare[:step] = result[:step]
        extreme(result[step:], result[:-step], out=spare[step:])
        result, spare, covered = spare, result, covered + step
    return result


def swing(values: Array, before: int) -> Array:
    """The greatest less the least of each row and the ``before`` rows ahead of it."""
    result: Array = trailing(np.maximum, values, before) - trailing(np.minimum, values, before)
    return result


def lately(mask: Array, before: int) -> Array:
    """Whether the mask is true in a row or the ``before`` rows ahead of it."""
    return trailing(np.logical_or, mask, before) if mask.any() else mask.copy()


def count(mask: Array, before: int) -> Array:
    """How often the mask is true in each row and the ``before`` rows ahead of it."""
    total = np.cumsum(mask, axis=0, dtype=np.int32)
    total[before + 1 :] -= total[: -before - 1].copy()
    return total


def latest(mask: Array) -> Array:
    """The last row, up to and with each, in which the mask is true; -1 if there is none."""
    result: Array = (_rows(mask) + 1) * mask - 1
    if mask.ndim == 2:  # most columns never change, and accumulating is slow
        varied = np.flatnonzero(mask.any(axis=0) & ~mask.all(axis=0))
        result[:, varied] = np.maximum.accumulate(result[:, varied], axis=0)
        return result
    return np.maximum.accumulate(result, axis=0)


def streak(mask: Array) -> Array:
    """For how many rows in a row, up to and with each, the mask has been true."""
    result: Array = _rows(mask) - latest(~mask)
    return result


def accrued(counts: Array, lasts: Array, carried: Array | int = 0) -> Array:
    """How often ``counts`` was true in each streak of ``lasts``, one going on from ``carried``."""
    total = np.cumsum(counts & lasts, axis=0, dtype=np.int32) + carried
    if lasts.all() or not total[-1:].any():
        return total
    result: Array = total - np.maximum.accumulate(total * ~lasts, axis=0)
    return result


def spans(mask: Array) -> list[tuple[int, int]]:
    """The first row of each streak of a single column, and the first after it."""
    flips = np.flatnonzero(np.diff(mask, prepend=False, append=False)).tolist()
    return list(zip(flips[::2], flips[1::2], strict=True))


def previous(values: Array, first: float) -> Array:
    """Each row's predecessor, with ``first`` ahead of the first row."""
    result = np.empty_like(values)
    result[:1] = first
    result[1:] = values[:-1]
    return result


def last_known(values: Array) -> Array:
    """The last number in any earlier row of each column; NaN if there is none."""
    shifted = previous(values, np.nan)
    gaps = np.isnan(shifted)
    if not gaps[1:].any():
        return shifted
    return np.take_along_axis(shifted, np.maximum(latest(~gaps), 0), axis=0)


def _rows(like: Array) -> Array:
    return np.arange(len(like), dtype=np.int32).reshape(-1, *[1] * (like.ndim - 1))


def cells(values: Array) -> Array:
    """An array by round or by cell, in a shape that fits rounds by columns."""
    return values.reshape(len(values), -1)
