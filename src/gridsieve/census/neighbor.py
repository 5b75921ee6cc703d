"""What a controller holds of one neighbor, and the one table that decides the verdict.

A verdict is never stepped from the one before. Each round it is read off the facts, first
match wins, so no sequence of losses and restarts can leave a wrong one standing:

    fact                                       verdict    ends when
    a notice on it is being written            suspect    the disk confirms
    an isolation is on disk                    hijacked   the operator reinstates the node
    its newest message is over 17 rounds old   stale      a timely one arrives
    it reports a broken sensor                 faulty     it no longer does
    it leapt, or missed the gate unprovably    suspect    45 rounds have passed
    it has not heard this node for 60 rounds   stale      it does
    it is catching up                          stale      it has
    the policy doubts its values               suspect    the policy is content
    it fell silent on a link that loses most   stale      12 of 16 messages arrive
    none of these                              trusted

Timing appears only in the rows that say ``stale``. A neighbor that withholds its estimates stays
trusted, for its readings and the census that it brings.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.message import JOINING, OLDEST_QUOTE, SENSOR_FAULT, Message
from gridsieve.census.trail import Trail

TRUSTED: Final = "trusted"
STALE: Final = "stale"
SUSPECT: Final = "suspect"
FAULTY: Final = "faulty"
HIJACKED: Final = "hijacked"

TIMELY: Final = 10  # the oldest message, in rounds, that counts as heard
NEVER: Final = -1_000_000

_UNHEARD: Final = 60  # rounds; outlasts a run of delay spikes on the way there
_NOT_YET: Final = 1 << 60
_A_WHILE: Final = 45  # rounds

_RECENT: Final = 16  # messages by which a link is judged
_ALL_ARRIVED: Final = (1 << _RECENT) - 1
_FEW: Final = 9
_MOST: Final = 12


def _ones(bits: i64) -> i64:
    count: i64 = 0
    while bits:
        bits &= bits - 1
        count += 1
    return count


@final
class Finding:
    def __init__(self, verdict: str, reason: str) -> None:
        self.verdict = verdict
        self.reason = reason


UNKNOWN: Final = Finding("", "")
STRAYED: Final = Finding(SUSPECT, "its estimates lay outside this node's gate")
LEAPT: Final = Finding(SUSPECT, "its estimates leapt, in a message out of sequence")
_TRUSTED: Final = Finding(TRUSTED, "in order")
_SYNCING: Final = Finding(SUSPECT, "waiting for the disk")
_SILENT: Final = Finding(STALE, "late or missing")
_PATCHY: Final = Finding(STALE, "most of its messages are lost")
_BROKEN: Final = Finding(FAULTY, "its readings break the converter equation")
_DEAF: Final = Finding(STALE, "it does not hear this node")
_JOINING: Final = Finding(STALE, "catching up")


@final
class Neighbor:
    def __init__(self, index: i64, slot: i64, key: bytes) -> None:
        self.index = index
        self.slot = slot
        self.key = key
        self.message = Message(index, 0, 0, NEVER)  # its newest
        self.dated: i64 = NEVER  # its round, unless it came before that
        self.previous = self.message  # the one before that
        self.trail = Trail()
        self.timely_at: i64 = NEVER  # the last round in which it counted as heard
        self.judged_at: i64 = NEVER
        self.hears_us = False
        self.heard_us_at: i64 = NEVER  # in this life of its own
        self.mishears = False  # its newest message has this node say what it did not
        self.doubted_at: i64 = NEVER  # its last lie that was no proof ...
        self._doubted_for = UNKNOWN  # ... and what that was
        self.greeted_at: i64 = _NOT_YET  # its first message that echoed this life of this node
        self.shuns_us = False  # it says that it has isolated this node
        self.isolation: Finding | None = None
        self.syncing = False
        self.doubt: Finding | None = None
        self.cleared_at: i64 = -1  # the round of its latest reinstatement
        self.holds = UNKNOWN
        self.linked = False  # messages pass in time, both ways
        self.trusted = False
        self.usable = False  # it is trusted, and its newest message has its estimates
        self._arrivals: i64 = 0  # a bit for each of its last rounds
        self.sound = True  # its link has not failed, or has proved itself since

    def adopt(self, message: Message, round: i64) -> None:
        """Take its newest message.

        A link that was losing most messages when it fell silent must prove itself first. Else
        it would join and part two pieces of an island by turns, and shake both.
        """
        self.previous, self.message = self.message, message
        self.dated = min(message.round, round)
        if message.incarnation != self.previous.incarnation:
            self._arrivals, self.sound = _ALL_ARRIVED, True
            self.heard_us_at = NEVER
            return
        if not self.audible(round) and _ones(self._arrivals) < _FEW:
            self.sound = False
        sent = message.round - self.previous.round
        self._arrivals = self._arrivals << sent & _ALL_ARRIVED if 0 < sent < _RECENT else 0
        self._arrivals |= 1
        if not self.sound and _ones(self._arrivals) >= _MOST:
            self.sound = True

    def overtaken(self, message: Message) -> None:
        """A message that came after a newer one. It is not used, but it is one fewer lost."""
        if message.round < self.message.round:
            self._arrivals = (self._arrivals | self._arrivals + 1) & _ALL_ARRIVED

    def doubt_for_a_while(self, finding: Finding, round: i64) -> None:
        self._doubted_for, self.doubted_at = finding, round

    def audible(self, round: i64) -> bool:
        return round - self.timely_at <= OLDEST_QUOTE - TIMELY

    def deaf(self, round: i64) -> bool:
        if self.mishears or self.message.round < self.cleared_at:
            return True
        return not self.hears_us and round - self.heard_us_at > _UNHEARD

    def accused(self) -> bool:
        return self.isolation is not None or self.syncing

    def read_off(self, round: i64) -> Finding:
        if self.syncing:
            return _SYNCING
        if self.isolation is not None:
            return self.isolation
        if not self.audible(round):
            return _SILENT
        if self.message.flags & SENSOR_FAULT:
            return _BROKEN
        if round - self.doubted_at < _A_WHILE:
            return self._doubted_for
        if self.deaf(round):
            return _DEAF
        if self.message.flags & JOINING:
            return _JOINING
        return self.doubt or (_TRUSTED if self.sound else _PATCHY)

    def review(self, round: i64, starting: bool) -> bool:
        """Bring the verdict up to date, and tell whether it changed.

        While this node is ``starting``, silence says nothing yet about a neighbor.
        """
        if self.hears_us:
            self.heard_us_at = self.message.round
        found = self.read_off(round)
        self.linked = self.hears_us and self.sound and self.audible(round)
        self.trusted = found is _TRUSTED
        self.usable = self.trusted and not self.message.flags
        if found is self.holds or (starting and self.holds is UNKNOWN and found.verdict == STALE):
            return False
        changed = found.verdict != self.holds.verdict
        self.holds = found
        return changed
