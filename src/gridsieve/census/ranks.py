"""Order statistics of a handful of values."""

from librt.vecs import vec
from mypy_extensions import i64


def clip(value: float, low: float, high: float) -> float:
    return low if value < low else high if value > high else value


def toward(value: float, limit: float) -> float:
    """As much of a value as lies between zero and the limit."""
    return clip(value, min(0.0, limit), max(0.0, limit))


def widen(low: float, high: float, values: vec[float], f: i64) -> tuple[float, float]:
    """Stretch an interval as far as more than ``f`` of the values reach beyond it.

    If at most ``f`` values are false, a true one lies at or beyond each new end.
    """
    for value in values:
        if value < low or value > high:
            below: i64 = 0
            above: i64 = 0
            for other in values:
                if other <= value:
                    below += 1
                if other >= value:
                    above += 1
            if value < low and below > f:
                low = value
            elif value > high and above > f:
                high = value
    return low, high
