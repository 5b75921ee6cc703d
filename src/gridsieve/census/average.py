"""The averaging step: the last estimate, the neighbors' as far as they are backed, the input."""

from typing import Final

from librt.vecs import append, vec
from mypy_extensions import i64

from gridsieve.census.ranks import clip, widen

_INPUT_WEIGHT: Final = 0.2
_LEVEL: Final = 2e-5  # a slope that leaves no lag to speak of


def backed_mean(last: float, own_input: float, quoted: vec[float], f: i64) -> float:
    low, high = widen(min(last, own_input), max(last, own_input), quoted, f)
    total = last
    for value in quoted:
        total += clip(value, low, high)
    return (1.0 - _INPUT_WEIGHT) * total / float(len(quoted) + 1) + _INPUT_WEIGHT * own_input


def leading(
    last: float, own_input: float, quoted: vec[float], ages: vec[i64], slope: float, f: i64
) -> float:
    """The input that makes up for the age of what is averaged, while all inputs have this slope.

    Otherwise each node trails by a time that depends on its links, up to 20 rounds on slow ones.
    """
    if abs(slope) < _LEVEL:
        return own_input
    current = vec[float](capacity=len(quoted))
    for i in range(len(quoted)):
        current = append(current, quoted[i] + slope * float(ages[i]))
    plain = backed_mean(last, own_input, quoted, f)
    lag = backed_mean(last + slope, own_input, current, f) - plain
    lead = lag / _INPUT_WEIGHT
    gained = backed_mean(last, own_input + lead, quoted, f) - plain  # more, if it frees a quote
    return own_input + (lead * lag / gained if abs(gained) > abs(lag) else lead)
