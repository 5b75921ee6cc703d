"""Whether the `screened` law's loop is stable on an island, linearized where it comes to rest.

The plant is the island at its stated ohms and starting loads. The medians count as means, and the
board's delay as a lag of the same length. The law's clips leave a neighbor's pull anywhere from
none to full, and the droops anywhere in their data sheet, so the worst corner counts.
"""

from itertools import product
from math import exp, inf, log

import numpy as np
from numpy.typing import NDArray

from gridsieve import commission
from gridsieve.control.params import (
    EASE_PER_ROUND,
    INPUT_WEIGHT,
    LIFT_PER_ROUND,
    PULL_PER_ROUND,
    SHORTEST_TURN_ROUNDS,
)
from gridsieve.scenario.model import Island, Scenario

Matrix = NDArray[np.float64]

_BOARD_DELAY_ROUNDS = SHORTEST_TURN_ROUNDS / 2  # a reading's mean age once its turns are spent


def spectral_radius(scenario: Scenario, island: Island) -> float:
    """What is left of the slowest small disturbance after a round. Under 1 is stable."""
    gains = np.array(commission.sites(scenario, island)[0].grid.share_gains)[:, None]
    error = scenario.converters.droop_error
    lag_ms = scenario.converters.lag_ms
    lag = exp(-scenario.round_ms / lag_ms) if lag_ms else 0.0
    return max(
        float(abs(np.linalg.eigvals(_loop(island, gains, island.droop * scale, lag, pull))).max())
        for scale, pull in product({1 - error, 1 + error}, (0.0, 1.0))
    )


def half_life_rounds(radius: float) -> float:
    """Of that disturbance; infinite if it does not die away."""
    return log(0.5) / log(radius) if radius < 1 else inf


def _response(island: Island, droop: float) -> Matrix:
    """How each node's voltage moves with each reference. A meter's reference moves none."""
    place = {bus.name: at for at, bus in enumerate(island.buses)}
    kw_per_siemens = island.volts**2 / 1000
    # A constant-power load draws more as its voltage falls.
    admittance = np.diag(
        [kw_per_siemens / (bus.load_ohm or inf) - bus.load_kw for bus in island.buses]
    )
    for line in island.lines:
        a, b = place[line.start], place[line.end]
        admittance[[a, b, a, b], [a, b, b, a]] += np.array([1, 1, -1, -1]) * (
            kw_per_siemens / line.ohm
        )
    at = [place[bus.name] for bus in island.converters]
    stiffness = np.array([bus.rating_kw for bus in island.converters]) / droop
    admittance[at, at] += stiffness
    sensed = [place[bus] for bus in island.node_buses]
    response = np.linalg.inv(admittance)[np.ix_(sensed, at)] * stiffness
    return np.hstack([response, np.zeros((island.size, len(island.meters)))])


def _loop(island: Island, gains: Matrix, true_droop: float, lag: float, pull: float) -> Matrix:
    """One round, as a matrix. Each variable below is its own row of that, over the old state."""
    size, converters = island.size, len(island.converters)
    state = np.eye(6 * size + 1)
    setpoint, reference, est_voltage, est_share, offset, posted = np.split(state[:-1], 6)
    posted_share = state[-1:]
    neighbors = np.array([[len(row)] for row in island.neighbors()])
    inertia = 1 + neighbors + INPUT_WEIGHT

    reference = setpoint + lag * (reference - setpoint)
    voltage = _response(island, true_droop) @ reference
    share = (reference - voltage) / true_droop
    posted = posted + (voltage[:converters].mean(0) - voltage - posted) / _BOARD_DELAY_ROUNDS
    posted_share = posted_share + (share.mean(0) - posted_share) / _BOARD_DELAY_ROUNDS
    offset = offset + EASE_PER_ROUND * (posted - offset)
    gain = (INPUT_WEIGHT + pull * neighbors) / inertia
    est_share = est_share + gain * (posted_share - est_share)
    est_voltage = est_voltage + gain * (voltage + offset - est_voltage)
    setpoint = setpoint + PULL_PER_ROUND * gains * (est_share - share)
    setpoint = setpoint - LIFT_PER_ROUND * island.droop * est_voltage
    return np.vstack([setpoint, reference, est_voltage, est_share, offset, posted, posted_share])
