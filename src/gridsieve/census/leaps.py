"""A single forged message, which may pass a gate that a load step has made wide.

It cannot continue the true messages around it, so it comes under a false serial number or
incarnation. That is no proof, since rounds rest on the sender's clock.
"""

from mypy_extensions import i64

from gridsieve.census.gate import gate_of
from gridsieve.census.message import Message


def leaps(one: Message, other: Message, slack: tuple[float, float]) -> bool:
    """Whether two messages of one sender are out of sequence, and far apart as well."""
    if one.round == other.round or _may_follow(one, other) or _may_follow(other, one):
        return False
    wide = 2.0 * slack[0], 2.0 * slack[1]
    return _strays(one, other, wide) or _strays(other, one, wide)


def _may_follow(earlier: Message, later: Message) -> bool:
    """A controller sends at most one message a round, and counts them from its start."""
    rounds: i64 = later.round - earlier.round
    if earlier.incarnation == later.incarnation:
        return 0 < later.serial - earlier.serial <= rounds
    return later.serial < rounds


def _strays(message: Message, beside: Message, slack: tuple[float, float]) -> bool:
    return not message.flags and not gate_of(beside, slack).admits(message)
