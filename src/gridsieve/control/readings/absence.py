"""What a missing reading says of its node: that it is outside this node's piece, or far along it.

The way to a far member of a piece leads through nearer ones. So only so much of a healthy majority
can be missing from the board, whatever keeps the others' readings away.
"""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.params import (
    FLOOD_ROUNDS,
    HEARTBEAT_ROUNDS,
    LINK_ROUNDS,
    READING_LIFE_ROUNDS,
    UNLUCKY_ROUNDS,
)
from gridsieve.control.readings.entry import Entry

_NOT_MISSING: Final = 1 << 30  # more links than any island has


def fewest_healthy(entries: list[Entry], round: i64, woke_at: i64) -> i64:
    """How many healthy nodes the board must have, if this node's piece is over half of the island.

    In the order of their distance, the member at each place is at most so many links away. It is on
    the board, unless a missing node is left that could be as near as that. And none is much
    further than the slowest that is heard, unless other missing nodes bridge the way.
    """
    majority: i64 = len(entries) // 2 + 1
    missing = vec[i64]([0] * (majority + 1))  # by the fewest links to them; the last are too far
    slowest: i64 = 0
    for entry in entries:
        if entry.is_heard():
            slowest = max(slowest, entry.delay)
        missing[min(_fewest_links(entry, round, woke_at), majority)] += 1
    healthy: i64 = 0
    unplaced: i64 = 0
    furthest = (slowest + FLOOD_ROUNDS) // LINK_ROUNDS
    for place in range(majority):
        if place <= furthest:
            unplaced += missing[place]
            furthest += missing[place]
        if unplaced:
            unplaced -= 1
        else:
            healthy += 1
    return healthy


def nearest_missing(entries: list[Entry], round: i64, woke_at: i64) -> i64:
    """The fewest links to a missing member of this node's piece. As many are then on the board."""
    nearest: i64 = _NOT_MISSING
    for entry in entries:
        nearest = min(nearest, _fewest_links(entry, round, woke_at))
    return nearest


def _fewest_links(entry: Entry, round: i64, woke_at: i64) -> i64:
    """A reading that takes longer than its life is dropped, so a longer silence says no more."""
    if entry.live or entry.left_out or entry.two_faced:
        return _NOT_MISSING
    overdue = round - max(entry.date + HEARTBEAT_ROUNDS, woke_at)
    rounds = min(max(overdue, entry.delay), READING_LIFE_ROUNDS)
    return max((rounds - UNLUCKY_ROUNDS) // LINK_ROUNDS, 1)
