"""The numbers and words that the promises are stated in. Times are in rounds."""

from typing import Any, Final

from numpy.typing import NDArray

from gridsieve.system import rounds

Array = NDArray[Any]

NEVER: Final = rounds.NEVER

QUIET: Final = 200  # after start-up or an event, until an island counts as quiet
NOTICE: Final = 20  # to notice silence, or a plain lie
PHYSICS: Final = 50  # to notice a reading that physics contradicts
COMMIT: Final = 100  # at most, between two commits of a moving setpoint
SLOWEST_SYNC: Final = COMMIT // 2  # of a node that can commit
ORDER: Final = 50  # to carry out an operator's order
HANDED_BACK: Final = 100  # of connection, in which a neighbor must hand an isolation back
TIMELY: Final = rounds.TIMELY_ROUNDS
MENDING: Final = 60  # after its sensor is mended, until a node's estimates are judged
LINGERING: Final = MENDING + QUIET  # and until it can no longer cause a false alarm
START_UP: Final = 20  # what a real process may take to start or wake
UNSEEN_SYNC: Final = 6  # what a real sync may take, and not be measured
UNLUCKY: Final = 1e-9  # a run of losses that is less likely than this does not happen
STEP_ROUNDS: Final = 3  # in which no controller can have answered a step
HOPS: Final = 8
CALM: Final = 0.01  # the most stir in a round that counts as judged
MEAN_VOLTAGE_LIMIT: Final = 0.01  # how far the mean may be from nominal, in a quiet island
SHARE_LIMIT: Final = 0.01  # and two shares from each other, beyond both ammeters' errors
OFF_SHARE: Final = 0.03  # from the common share, beyond what the ammeters' errors explain
NEAR_LIMIT: Final = 0.01  # per unit, of a voltage or a share
DARK_VOLTAGE: Final = 0.1  # a bus under this is dark
VOLTAGE_OFF: Final = 0.02  # a forgery or a sensor that is further off must be noticed
SHARE_OFF: Final = 0.15
SIGMAS: Final = 4  # where a sensor's noise is cut off
CONNECTS_LOSS: Final = 0.2
CONNECTS_DELAY: Final = 5

# What a node holds of a neighbor, as bits, so that a set of verdicts is a mask.
TRUSTED: Final = 1
STALE: Final = 2
SUSPECT: Final = 4
FAULTY: Final = 8
HIJACKED: Final = 16
LEFT_OUT: Final = SUSPECT | FAULTY | HIJACKED
VERDICTS: Final = {
    "trusted": TRUSTED,
    "stale": STALE,
    "suspect": SUSPECT,
    "faulty": FAULTY,
    "hijacked": HIJACKED,
}
VERDICT_NAMES: Final = {bit: name for name, bit in VERDICTS.items()}

OK: Final = 0
DEGRADED: Final = 1
JOINING: Final = 2
SENSOR_FAULT: Final = 3
STATUS_NAMES: Final = ("ok", "degraded", "joining", "sensor_fault", "dark")

# A failure with one of these is booked like an excuse, and leaves its promise inconclusive.
SLOW_WAY: Final = "slow_way"
UNTOLD_LOAD: Final = "untold_load"
LOST_LIE: Final = "lost_lie"
DOUBTS: Final = (SLOW_WAY, UNTOLD_LOAD, LOST_LIE)
