"""What several promises ask of values by round."""

from collections.abc import Iterator

import numpy as np
import pandas as pd
from outside_folder import Island, lately
from outside_grid import STEP

FAR = {"voltage": 0.02, "share": 0.15}


def tries(loss: float) -> int:
    """So many messages in a row are lost less than once in a billion."""
    return int(np.ceil(-9 / np.log10(loss))) if loss else 1


def first(isle: Island, wrong: np.ndarray, what: str, size=None) -> Iterator[str]:
    """Name the first round, and the bus or pair, at which a mask is up."""
    if wrong.any():
        r, *who = np.argwhere(wrong)[0]
        names = " of ".join(isle.buses[i] for i in who) or isle.name
        worst = "" if size is None else f", worst {size[wrong].max():.5f}"
        yield f"{what}: {names}, round {r} ({wrong.sum()} rows{worst})"


def spread(values: np.ndarray, among: np.ndarray) -> np.ndarray:
    """The greatest value among some nodes, less the least."""
    values = np.where(among, values, np.nan)
    return np.fmax.reduce(values, axis=1) - np.fmin.reduce(values, axis=1)


def moved(values: np.ndarray) -> np.ndarray:
    """Whether a value differs from its node's latest earlier one."""
    return abs(values - pd.DataFrame(values).ffill().shift().to_numpy()) > 0


def stirs(isle: Island, still: np.ndarray, what: str) -> Iterator[str]:
    """A node that keeps still moves no setpoint. Its converter may yet take up the last one."""
    setpoint, followed = isle.column["setpoint"], isle.column["followed"]
    rounding = np.zeros(setpoint.shape)
    for i, down, _ in isle.crashes:  # a new life may begin from the plant's rounded setpoint
        rounding[max(down - 1, 0) : down + 1, i] = STEP / 2
    changed = abs(np.diff(setpoint, axis=0, prepend=np.nan)) > rounding
    yield from first(isle, ~lately(~still, 1) & changed, f"{what} setpoint moves")
    settled = ~lately(~still, 3 if isle.folder.virtual else 10)
    late = (abs(followed - setpoint) <= STEP / 2) & (not isle.folder.virtual)
    yield from first(isle, settled & moved(followed) & ~late, f"{what} converter moves")
