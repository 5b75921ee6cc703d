"""An island's loads and its converters' limits, as arrays by round."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Conditions(NamedTuple):
    """Each array has a row for each round of a span. Columns list the converters' buses first."""

    power_kw: NDArray[np.float64]  # by bus: the constant-power load; negative generates
    current_kw: NDArray[np.float64]  # by bus: the constant-current load, at nominal voltage
    resistance_kw: NDArray[np.float64]  # by bus: the resistive load, at nominal voltage
    min_share: NDArray[np.float64]  # by converter; both limits are 0 while it is tripped
    max_share: NDArray[np.float64]
    line_closed: NDArray[np.bool_]  # by line
