"""Every constant of the controller. Voltages and shares are per unit, and times are in rounds.

The table in docs/controller.md shows some of the free ones, and test_control_law.py
holds the relations between them. What depends on the island is derived in ``site.Grid``.
"""

from typing import Final

from gridsieve.system.rounds import TIMELY_ROUNDS as TIMELY_ROUNDS

# Given by the promises and the data sheet.

RANGE_WINDOW_ROUNDS: Final = 200
"""An estimate must lie within what healthy nodes have sensed in this time."""
HOLD_ROUNDS: Final = 20
"""A silent neighbor is stale within this time."""
FREE_ROUNDS: Final = 50
"""A converter must protect the grid once it has had a healthy neighbor for this long."""
UNCOMMITTED_ROUNDS: Final = 100
"""A moving setpoint is committed within this time."""
MOST_AHEAD_ROUNDS: Final = 5
"""By which a neighbor's clock may lead."""
FAULT_SHARE: Final = 0.15
"""An ammeter or a forgery that is off by more must be named."""
FAULT_VOLTAGE: Final = 0.02
"""The same for a voltmeter."""
DARK_VOLTAGE: Final = 0.1
"""Under this, a node at whose bus nothing flows must say that it is dark."""
NOISE_SIGMAS: Final = 4.0
"""A healthy sensor's noise is cut off here."""
LINK_ROUNDS: Final = 7
"""For a reading to cross one link of a piece at worst, on average: 5 rounds late, at 20% loss."""
UNLUCKY_ROUNDS: Final = 20
"""That losses may add to that average over a whole path."""

# Free.

NEWS_VOLTAGE: Final = 0.005
"""A reading is news once it has moved this far: half the mean's tolerance, and above the noise."""
NEWS_SHARE: Final = 0.015
"""The same for the share: under the 0.02 by which shares may differ."""
HEARTBEAT_ROUNDS: Final = 80
"""Between readings at rest. Each costs every node a signature check."""
FLOOD_ROUNDS: Final = 50
"""For a reading to cross 8 links, each 5 rounds late."""
TURNS_PER_ROUND: Final = 1.3
"""The most readings that an island may sign, on average."""
SHORTEST_TURN_ROUNDS: Final = 27
"""Small islands gain nothing from signing more often."""
TURNS_AHEAD: Final = 3
"""That a node may borrow, to report a load step as it settles."""
SMALL_ISLAND: Final = 16
"""Up to so many nodes, checks are few and each reading weighs much, so no news waits."""
PATIENCE_PER_NODE: Final = 2
"""Rounds that the least news waits for each node beyond. It halves the readings after a step."""
CHECKS_PER_ROUND: Final = 6
"""Of signatures: 120 microseconds at most. With 4, an island of 64 settles later."""
EASE_PER_ROUND: Final = 0.06
"""Of a change in the board's figures. It hides that news reaches nodes at different times."""
INPUT_WEIGHT: Final = 0.5
"""Of the board's figure in an average, against one neighbor's."""
REACH_SHARE: Final = 0.02
"""How far a node follows a figure that may be old, or that liars may have chosen."""
STRIDE_SHARE: Final = 0.1
"""The most that a share's error counts for, unless it cancels the lift. More outruns filters."""
PULL_PER_ROUND: Final = 0.5
"""Of the share's error: a quarter of the gain at which a lone integrator swings."""
LIFT_PER_ROUND: Final = 0.7
"""Of the voltage's error, times the droop. More parts the shares, as nodes differ on that error."""
SAG_VOLTAGE: Final = 0.02
"""Beyond this error of the mean, safety matters more than equal shares."""
URGE_PER_ROUND: Final = 0.5
"""Of the error beyond that. At 0.3, a sagging bus outstays its 20 rounds."""
SHED_PER_ROUND: Final = 0.85
"""Of the room to a limit: under 1, so that a droop that is 10% off does not overshoot."""
MARGIN: Final = 0.01
"""The unit of the margins to the limits: twice a healthy ammeter's gain error."""
BIAS_SIGMAS: Final = 6.0
"""Of a running mean, before it shows a biased sensor: once in 10^9 at the data sheet's worst."""
STEP_SHARE: Final = 0.04
"""A sudden change in a current sensor's error that is a fault: well under the promised 0.15."""
CREEP_STEPS: Final = 2.75
"""A slow change that is a fault, in those steps: more than any repair that was missed as a step."""
STUCK_SAMPLES: Final = 5
"""Repeats that show a stuck sensor. A noisy one repeats only where its noise is cut off."""
GATE_DRIFT: Final = 0.5
"""Of a gate's slack, by which a node's values may move before it gives a new one."""

# Derived.

GATE_VOLTAGE: Final = 0.4 * FAULT_VOLTAGE
"""The slack of a gate: under half of the least forgery that must be caught."""
GATE_SHARE: Final = 0.4 * FAULT_SHARE
"""The same for the share."""
UNVOUCHED_SHARE: Final = 0.5 * 0.005
"""How far the aim may lie from the median of all nodes: half of what estimates may differ by."""
UNEASED_SHARE: Final = UNVOUCHED_SHARE / MOST_AHEAD_ROUNDS
"""A move of the share estimate that is reported at once: a skew of the clocks leaves it small."""
REPORT_PER_ROUND: Final = 2.0 * EASE_PER_ROUND
"""Of a larger move. With twice as much, estimates part in more fuzzed runs."""
SHIFT_VOLTAGE: Final = 0.9 * MARGIN
"""Of the mean, to suit a frozen converter. Any liar may claim to be one, and get as much."""
WANDER_SHARE: Final = MARGIN / 6.0
"""The deviation that noise may give a true share: three of them either way span a margin."""
WANDER_VOLTAGE: Final = NEWS_VOLTAGE / 10.0
"""The same for a voltage estimate."""
FOLLOW_PER_ROUND: Final = 1.0 / TIMELY_ROUNDS
"""Of its input, by a voltage estimate: it trails by no more than a timely message may."""
OFFSET_PER_ROUND: Final = 1.5 * EASE_PER_ROUND
"""The easing of the mean's offset. With less, far nodes answer a heavy step too late."""
LASTING_PER_ROUND: Final = EASE_PER_ROUND / 2.0
"""Of a running mean that tells an error from noise: it leaves an eighth of that."""
UNSEEN_SHARE: Final = REACH_SHARE / 5.0
"""What counts of a share's error that no neighbor shows: about the sensors' noise."""
OVERDRAW_SHARE: Final = 2.0 * STRIDE_SHARE
"""The most that a node gives beyond its limit, in a sag that all share."""
OLDEST_SAMPLE_ROUNDS: Final = FLOOD_ROUNDS
"""With none newer, a node joins afresh. Its last reading may then be about to run out."""
SPARE_ROUNDS: Final = 3
"""Of the time to hold: for a live node to be late in, or for a slow link after a stall."""
STALE_ROUNDS: Final = HOLD_ROUNDS - SPARE_ROUNDS
"""The oldest message in use."""
GRACE_ROUNDS: Final = STALE_ROUNDS - TIMELY_ROUNDS
"""A neighbor stays in use for this long after it was last timely."""
LEASE_ROUNDS: Final = TIMELY_ROUNDS - 1
"""A link rests only while its receiver holds a message that is younger, and so stays timely."""
BEAT_ROUNDS: Final = LEASE_ROUNDS // 3
"""Between the datagrams of a link at rest, so that a lease outlasts the loss of two."""
STILL_VOLTAGE: Final = 2.0 * WANDER_VOLTAGE
"""The most that a voltage estimate moves between two beats, and is no news."""
STILL_SHARE: Final = 2.0 * UNEASED_SHARE
"""The same for the share."""
LONGEST_STRIDE: Final = 4
"""Between the full rounds of a node that is short of time. It still checks more than is signed."""
RESEND_ROUNDS: Final = 3
"""Without a receipt, before readings are sent again: there, back, and one to spare."""
RESEND_AT_REST_ROUNDS: Final = RESEND_ROUNDS + BEAT_ROUNDS - 1
"""The same if the receipt may wait for a beat."""
READING_LIFE_ROUNDS: Final = HEARTBEAT_ROUNDS + FLOOD_ROUNDS
"""A reading counts for this long, and so does a doubt that it caused."""
DOUBT_ROUNDS: Final = RANGE_WINDOW_ROUNDS - READING_LIFE_ROUNDS - TIMELY_ROUNDS
"""A doubt whose cause has passed is signed for this long, so no copy outlasts promise 6."""
BLOCK_ROUNDS: Final = 2 * MOST_AHEAD_ROUNDS
"""The grain of the memory of safe intervals: one block covers any skew of the clocks."""
WINDOW_BLOCKS: Final = RANGE_WINDOW_ROUNDS // BLOCK_ROUNDS - 1
"""For which a reading backs an estimate, with one left over for that skew."""
SAFE_BLOCKS: Final = WINDOW_BLOCKS - READING_LIFE_ROUNDS // BLOCK_ROUNDS
"""What is left of those for the oldest reading that counts."""
STEADY_SAMPLES: Final = BLOCK_ROUNDS - MOST_AHEAD_ROUNDS + 1
"""A smoothed reading lies among so many samples: what that block leaves beside the skew."""
FLOOD_BLOCKS: Final = FLOOD_ROUNDS // BLOCK_ROUNDS + 1
"""That always span a flood."""
OVERDUE_ROUNDS: Final = UNCOMMITTED_ROUNDS - 4
"""With no commit for so long, the setpoint stops. A few rounds are left for lateness."""
COMMIT_ROUNDS: Final = OVERDUE_ROUNDS // 2
"""Between commits. The other half is for a slow sync."""
FIRST_COMMIT_ROUNDS: Final = HOLD_ROUNDS - MOST_AHEAD_ROUNDS
"""The most that a new island's first commits are spread over: all join before any would hold."""
RETRY_ROUNDS: Final = STALE_ROUNDS // 2
"""From the start of a failed commit to the next, so that a slow failure is retried at once."""
GATE_RENEWAL_ROUNDS: Final = STALE_ROUNDS // 2
"""Between gates at rest. Each costs a hash."""
GATE_LIFE_ROUNDS: Final = STALE_ROUNDS + GATE_RENEWAL_ROUNDS
"""A gate holds for as long as a message in use can carry it."""
AWAIT_RECORDS_ROUNDS: Final = FLOOD_ROUNDS + 2 * RESEND_ROUNDS
"""The longest that a joining node waits for records. It outlasts a keeper that is deaf for 50."""
NEEDED_ROUNDS: Final = FREE_ROUNDS - TIMELY_ROUNDS
"""The same if it or a neighbor is near a limit: that neighbor must hear of it in time."""
AWAIT_SILENT_ROUNDS: Final = HOLD_ROUNDS + TIMELY_ROUNDS
"""It waits so long for a silent neighbor, whom a delay spike may hide."""

# Not tunable.

NEVER: Final = -1_000_000
"""A round long before the start."""
LARGEST: Final = 1000.0
"""No honest controller sends a greater voltage or share."""


def clip(value: float, low: float, high: float) -> float:
    return low if value < low else high if value > high else value


def between(value: float, one_end: float, other_end: float) -> float:
    """``clip``, with the ends in either order."""
    if one_end < other_end:
        return clip(value, one_end, other_end)
    return clip(value, other_end, one_end)
