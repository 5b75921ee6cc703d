"""The law's gains, which follow from an island's droop, lines, lag and noise.

Neighbors redo the law bit for bit, so these use only the four basic operations and the square root.
"""

from math import fsum, sqrt
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.params import (
    FOLLOW_PER_ROUND,
    LIFT_PER_ROUND,
    MARGIN,
    NOISE_SIGMAS,
    PULL_PER_ROUND,
    WANDER_SHARE,
)

_LEAST: Final = 1e-9  # of what is divided by


@final
@mypyc_attr(serializable=True)
class Gains:
    """The lists are by node."""

    def __init__(
        self,
        droop: float,
        lag: float,
        current_noise: float,
        current_error: float,
        impedances: list[float],
        ratings: list[float],
        converters: i64,
    ) -> None:
        # The share loop's gain: the droop, unless long lines would leave it under half its speed.
        # A converter that is large against the rest gains nothing, as its step is theirs too.
        shares = [
            max(droop, impedance / 2.0 * (1.0 - rating / fsum(ratings[:converters])))
            for impedance, rating in zip(impedances, ratings, strict=True)
        ]
        self.shares = vec[float](shares)

        # An integrator that drives a lag rings. Taking back this part of what the converter has
        # yet to follow keeps the damping ratio at 1/2 or more, also if it is quicker than stated.
        speed = max(1.0 - lag, _LEAST)
        self.damping = max(sqrt(PULL_PER_ROUND * speed) - speed, 0.0)
        self.pace = speed / (self.damping + speed)  # the part of a steady move that is left

        # The voltage loop has the estimate's lag in it too, so that must be well the faster.
        # The lift makes up half of what the damping takes: more would part the shares.
        self.follow = max(FOLLOW_PER_ROUND, 2.0 * droop)
        self.lift = LIFT_PER_ROUND * min(droop, FOLLOW_PER_ROUND) * (1.0 + 1.0 / self.pace) / 2.0

        # An integrator of gain g turns noise of variance n into a wander of n g / 2. So of an error
        # that may be the ammeter's noise, only so much counts as keeps that wander small.
        noise = max(current_noise, _LEAST)
        self.share_noise = (NOISE_SIGMAS - 1.0) * noise
        # With no gain error in the data sheet, the shares' tolerance has none to spare either.
        wander = min(WANDER_SHARE, (MARGIN + current_error) / 9.0)
        most = 2.0 * (wander / noise) * (wander / noise)
        discounts = [
            max(1.0 - most * impedance / (PULL_PER_ROUND * self.pace * gain), 0.0)
            for impedance, gain in zip(impedances, shares, strict=True)
        ]
        self.noise_discounts = vec[float](discounts)

    def noise_room(self, node: i64) -> float:
        """What the law takes off a share's error that is beyond the noise."""
        return self.noise_discounts[node] * self.share_noise
