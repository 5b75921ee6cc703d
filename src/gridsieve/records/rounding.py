"""How finely values are recorded. They are rounded once, on their way into the log.

The rounding keeps the order of any two values, and equal values stay equal. What the promises
compare exactly is not rounded at all. journal/small-records.md has the reasons for the step.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import ArrayLike, NDArray

from gridsieve.records.layouts import SENT, SENT_SENSED
from gridsieve.records.raw import VALUE_STEP, plant_size
from gridsieve.scenario.model import Scenario

Floats = NDArray[np.float64]

STEP: Final = VALUE_STEP
LATE_STEP_MS: Final = 2.0**-5
_MARKS_PER_UNIT: Final = 1000.0
_OK: Final = 0  # a row's status
_PLAIN: Final = ("est_voltage", "est_share", "asked_share", *SENT, *SENT_SENSED)


def plant_sizes(scenario: Scenario, first: int = 0) -> dict[int, int]:
    """By the number of each island whose rows may be rounded, the bytes in its plant's row.

    The loads of a rig or of the user's own plant are known only by the drops on its lines, which
    can be smaller than a step.
    """
    islands = enumerate(scenario.islands, first)
    return {at: plant_size(one) for at, one in islands if not (scenario.rig or one.plant)}


def nearest(values: Floats, step: float) -> Floats:
    """The nearest multiples. A value that is too large to have a finer part stays as it is."""
    with np.errstate(all="ignore"):
        found = np.rint(values * (1 / step))
        found *= step
    np.copyto(found, values, where=~np.isfinite(found))
    return found


def rounded(given: ArrayLike) -> Floats:
    """A value that would reach, leave or cross a multiple of 0.001 stays exact.

    So a limit or a constant that is written with three decimals compares as it did before.
    """
    values = np.atleast_1d(np.asarray(given, float))
    found = nearest(values, STEP)
    with np.errstate(all="ignore"):
        mark = np.rint(values * _MARKS_PER_UNIT)
        mark /= _MARKS_PER_UNIT
        touches = (values >= mark) != (found > mark)
        touches |= (values == mark) | (found == mark)
    np.copyto(found, values, where=touches)
    return found


def differs(recorded: Floats, value: Floats) -> NDArray[np.bool_]:
    """Where both are numbers, and what is recorded is neither the value nor its rounding."""
    return np.asarray((np.abs(recorded - value) > 0) & (recorded != rounded(value)))


def round_rows(rows: dict[str, NDArray[Any]]) -> dict[str, Floats]:
    """A setpoint stays exact while its node must hold it, and if it is the committed one.

    So does one with few decimals. That is a bound, which a node can reach and commit again.
    """
    setpoint = rows["setpoint"]
    moving = (rows["status"] == _OK) & (setpoint != rows["committed"])
    with np.errstate(all="ignore"):
        moving &= np.abs(setpoint.round(6) - setpoint) > 1e-12
    return {name: rounded(rows[name]) for name in _PLAIN} | {
        "setpoint": np.where(moving, rounded(setpoint), setpoint),
        "late_ms": nearest(rows["late_ms"], LATE_STEP_MS),
    }


def round_claims(claims: dict[str, NDArray[Any]]) -> dict[str, Floats]:
    """A lie that is smaller than a step stays exact, and so does the truth beside it."""
    found = {name: rounded(claims[name]) for name in ("sensed_voltage", "sensed_share", "setpoint")}
    for what in ("voltage", "share"):
        told, true = claims[f"est_{what}"], claims[f"honest_{what}"]
        both = rounded([told, true])
        hidden = (both[0] == both[1]) & (told != true)
        found[f"est_{what}"], found[f"honest_{what}"] = np.where(hidden, [told, true], both)
    return found
