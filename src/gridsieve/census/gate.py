"""Which estimates a neighbor may send to a node.

Honest estimates can be far apart for longer than a forger may stay in use, so no receiver can
tell the two by waiting. The sender can. Each message implies a *gate* around its sender's own
values, and a node withholds its estimates from a neighbor whose gate they would miss. One that
arrives outside the gate is therefore a lie, however honest estimates are computed.
"""

from math import inf
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.census.message import JOINING, MOST_AHEAD, OLDEST_QUOTE, WITHHELD, Message
from gridsieve.census.ranks import clip

_KEPT: Final = 64  # rounds; a power of two
_NO_ROUND: Final = -1


@final
@mypyc_attr(acyclic=True)
class Gate:
    def __init__(
        self, low_voltage: float, high_voltage: float, low_share: float, high_share: float
    ) -> None:
        self.low_voltage = low_voltage
        self.high_voltage = high_voltage
        self.low_share = low_share
        self.high_share = high_share

    def admits(self, message: Message) -> bool:
        return (
            self.low_voltage <= message.est_voltage <= self.high_voltage
            and self.low_share <= message.est_share <= self.high_share
        )

    def shut(self) -> bool:
        return self.low_voltage > self.high_voltage

    def spanning(self, other: "Gate") -> "Gate":
        return Gate(
            min(self.low_voltage, other.low_voltage),
            max(self.high_voltage, other.high_voltage),
            min(self.low_share, other.low_share),
            max(self.high_share, other.high_share),
        )


SHUT: Final = Gate(inf, -inf, inf, -inf)
OPEN: Final = Gate(-inf, inf, -inf, inf)


def gate_of(message: Message, slack: tuple[float, float]) -> Gate:
    """From the sender's estimates to where its inputs draw them, with this slack on both sides.

    A message without its estimates gives a part of the gate that the whole message gives.
    """
    if message.flags & JOINING:
        return SHUT
    voltage = clip(message.input_voltage, message.low_voltage, message.high_voltage)
    share = clip(message.input_share, message.low_share, message.high_share)
    est_voltage = voltage if message.flags & WITHHELD else message.est_voltage
    est_share = share if message.flags & WITHHELD else message.est_share
    return Gate(
        min(voltage, est_voltage) - slack[0],
        max(voltage, est_voltage) + slack[0],
        min(share, est_share) - slack[1],
        max(share, est_share) + slack[1],
    )


def may_send(message: Message, theirs: Message, slack: tuple[float, float]) -> bool:
    """Whether these estimates may go to the neighbor whose newest message is ``theirs``."""
    current = -MOST_AHEAD <= message.round - theirs.round <= OLDEST_QUOTE
    return current and gate_of(theirs, slack).admits(message)


@final
class Gates:
    """The gates of one node's recent messages, in one of its lives."""

    def __init__(self) -> None:
        self.latest = SHUT
        self._first: i64 = _NO_ROUND
        self._last: i64 = _NO_ROUND
        self._rounds = vec[i64]([_NO_ROUND] * _KEPT)
        self._gates = [SHUT] * _KEPT

    def note(self, round: i64, gate: Gate) -> None:
        """Rounds never fall."""
        self._rounds[round & (_KEPT - 1)] = self._last = round
        self._gates[round & (_KEPT - 1)] = self.latest = gate
        if self._first == _NO_ROUND:
            self._first = round

    def widest(self, round: i64) -> Gate:
        """Spans each gate that a neighbor can have gone by in this round; open if one is lost."""
        if round - OLDEST_QUOTE <= self._last - _KEPT:
            return OPEN
        widest = SHUT
        for sent in range(max(round - OLDEST_QUOTE, 0), round + MOST_AHEAD + 1):
            if self._rounds[sent & (_KEPT - 1)] == sent:
                widest = widest.spanning(self._gates[sent & (_KEPT - 1)])
        return widest

    def covers(self, round: i64) -> bool:
        """Whether, by the clock, a message of an earlier life is too old to go by in this round."""
        return self._first != _NO_ROUND and self._first <= round - OLDEST_QUOTE - MOST_AHEAD
