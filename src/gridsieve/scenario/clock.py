"""The time of day that profiles give a run, by which events may be timed and charts are drawn."""

import math
import re
from collections.abc import Iterable, Mapping
from datetime import time
from typing import Any, NamedTuple

from gridsieve.scenario.model import Series
from gridsieve.scenario.place import Place, shown

_DAY_S = 86_400
_KEYS = ("at", "until")
_TIME = re.compile(r"(\d{1,4}):([0-5]\d)(?::([0-5]\d))?", re.ASCII)


class Clock(NamedTuple):
    start_s: float  # after midnight, in round 0
    round_s: float  # that a round stands for


def clock_of(all_series: Iterable[Series], round_ms: float) -> Clock | None:
    """None unless some of these have a clock, and all that have one agree."""
    clocks = {
        Clock(round(one.clock_s, 6), one.compress * round_ms / 1000)
        for one in all_series
        if one.clock_s is not None
    }
    return clocks.pop() if len(clocks) == 1 else None


def timed_keys(table: Mapping[str, Any]) -> list[str]:
    """Those of an event's table that are given as times of day."""
    return [key for key in _KEYS if _is_time(table.get(key))]


def _is_time(value: object) -> bool:
    return isinstance(value, time) or (isinstance(value, str) and ":" in value)


def in_rounds(
    table: Mapping[str, Any], clock: Clock | None, counts_on: bool, place: Place
) -> dict[str, Any]:
    """An event's table, in which each time has become the next round that shows it.

    Each 24 hours more are a day later, unless a profile ``counts_on`` past midnight itself.
    """
    found = dict(table)
    for key in timed_keys(table):
        if (parts := _TIME.fullmatch(str(table[key]))) is None:
            raise (place / key).error(f'expected a time such as "18:00", got {shown(table[key])}')
        if clock is None:
            raise (place / key).error(
                "a time of day needs profiles with clock times or dates, which agree in their "
                "start and compress, and whose clocks do not change in the run; or give a round"
            )
        hours, minutes, seconds = map(int, parts.groups("0"))
        is_midnight = (hours, minutes, seconds) == (24, 0, 0)
        days, hours = (0, hours) if counts_on or is_midnight else divmod(hours, 24)
        since_s = 3600 * hours + 60 * minutes + seconds - clock.start_s
        if days:
            since_s = since_s % _DAY_S + days * _DAY_S
        begins = found.get("at") if key == "until" else None
        earliest = begins + 1 if isinstance(begins, int) else 0
        if (early_s := (earliest - 0.5) * clock.round_s - since_s) > 0:
            since_s += _DAY_S * math.ceil(early_s / _DAY_S)
        found[key] = round(since_s / clock.round_s)
    return found
