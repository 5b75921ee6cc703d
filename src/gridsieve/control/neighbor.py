"""What a controller holds of one neighbor, and the one table that decides the verdict.

A verdict is never stepped from the one before. Each round it is read off the facts, first
match wins, so no sequence of losses and restarts can leave a wrong one standing:

    fact                                        verdict    ends when
    its isolation is being written              suspect    the disk confirms
    its isolation came back without evidence    suspect    that has come too
    its isolation is on disk                    hijacked   the operator reinstates the node
    it is heard to doubt its own sensors        faulty     it no longer does
    over f of its neighbors have isolated it    suspect    the operator reinstates the node
    it is not ``audible``                       stale      a timely one arrives
    others' doubts have named it                suspect    those have run out
    it is catching up                           stale      it has
    its estimates leapt between two messages    suspect    20 rounds have passed
    the policy doubts its values                suspect    the policy is content
    none of these                               trusted

Timing appears only in the rows that say ``stale``.
"""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.message import JOINING, SENSOR_FAULT, Message
from gridsieve.control.params import (
    FAULT_SHARE,
    FAULT_VOLTAGE,
    GRACE_ROUNDS,
    HOLD_ROUNDS,
    MOST_AHEAD_ROUNDS,
    NEVER,
    SPARE_ROUNDS,
    TIMELY_ROUNDS,
)

TRUSTED: Final = "trusted"
STALE: Final = "stale"
SUSPECT: Final = "suspect"
FAULTY: Final = "faulty"
HIJACKED: Final = "hijacked"


@final
class Finding:
    def __init__(self, verdict: str, reason: str) -> None:
        self.verdict = verdict
        self.reason = reason


UNKNOWN: Final = Finding("", "")
SYNCING: Final = Finding(SUSPECT, "waiting for the disk")
RECALLING: Final = Finding(SUSPECT, "waiting for the evidence of this node's earlier isolation")
EXCLUDED: Final = Finding(SUSPECT, "over f of its neighbors have isolated it")
BROKEN: Final = Finding(FAULTY, "its readings break the converter equation")
UNASKED: Final = Finding(STALE, "its program has yet to judge it again")
_TRUSTED: Final = Finding(TRUSTED, "in order")
_SILENT: Final = Finding(STALE, "late or missing")
_JOINING: Final = Finding(STALE, "catching up")
_LEAPT: Final = Finding(SUSPECT, "its estimates did not go on from its last message")
_LEAP: Final = 0.75  # of the least forgery that must be caught; the truth moves meanwhile


@final
class Neighbor:
    def __init__(self, index: i64, slot: i64) -> None:
        self.index = index
        self.slot = slot
        self.max_age: i64 = TIMELY_ROUNDS  # of a message that counts as heard
        self.message = Message(index)  # its newest
        self.previous = Message(index)  # the one before that, if the policy keeps messages
        self.dated: i64 = NEVER  # the newest's round, unless it came before that
        self.timely_at: i64 = NEVER  # the last round in which it counted as heard
        self.relayed_at: i64 = NEVER  # the same, unless it was joining
        self._came_at: i64 = NEVER  # when its last timely message did
        self._timely_until: i64 = NEVER  # the last round in which that one is timely
        self.delay: i64 = 0  # of that message, beyond the round that any takes
        self.skipped: i64 = 0  # the rounds that this node has lost to short stalls since then
        self.judged_at: i64 = NEVER
        self.leapt_at: i64 = NEVER
        self.hears_us = False
        self.on_record: Finding | None = None  # what the isolation records hold of it
        self.on_board: Finding | None = None  # what the signed doubts hold of it
        self.doubt: Finding | None = None  # what the policy holds of it
        self.holds = UNKNOWN
        self.accused = False  # by this node, which then takes nothing from it
        self.timely = False
        self.relays = False  # it is heard, and passes on what others have signed
        self.trusted = False
        self.usable = False  # it is trusted, and its newest message offers its estimates

    def adopt(self, message: Message, round: i64, hears_us: bool) -> Message:
        """Take its newest message. Returns the one that it replaces."""
        last, self.message = self.message, message
        self.dated = min(message.round, round)
        self.hears_us = hears_us
        if round - self.dated <= self.max_age:
            self.timely_at = self._came_at = round
            self._timely_until = self.dated + self.max_age
            self.delay = round - self.dated - 1
            self.skipped = 0
        return last

    def watch_estimates(self, round: i64, later: Message) -> None:
        """A gate can be wide enough for a forgery, but no honest node's working skips a step."""
        earlier = self.message
        voltage = abs(later.last_voltage - earlier.est_voltage) / FAULT_VOLTAGE
        share = abs(later.last_share - earlier.est_share) / FAULT_SHARE
        if max(voltage, share) > _LEAP and later.continues(earlier):
            self.leapt_at = round

    def note_previous(self, message: Message) -> None:
        if message.round == NEVER:  # none came before, so it offers no estimates
            message.flags = JOINING
            message.name_fields(tuple(self.message.field_places))
        self.previous = message

    def forget(self) -> None:
        """Nothing that it said under its old key counts. If it was in use, it keeps its grace."""
        self.message, self.previous = Message(self.index), Message(self.index)
        self.dated = self.timely_at = self._came_at = self._timely_until = self.leapt_at = NEVER
        if not self.relays:
            self.relayed_at = NEVER
        self.hears_us = False
        self.doubt = None

    def note_standing(self, on_record: Finding | None, on_board: Finding | None) -> None:
        self.on_record, self.on_board = on_record, on_board
        self.accused = on_record is not None and on_record is not EXCLUDED

    def note_doubt(self, doubt: Finding | None, round: i64) -> None:
        self.doubt, self.judged_at = doubt, round

    def audible(self, round: i64) -> bool:
        """Whether its last timely message is at most 17 rounds old, or a stall may hide the next.

        No stall of up to 10 rounds makes that last for 20 rounds after the message came. Stalls
        that add up to more are like a pause, whose rounds the promise does not count.
        """
        overdue = round - self._timely_until - GRACE_ROUNDS
        if overdue <= 0 or round - self._came_at - self.skipped <= GRACE_ROUNDS:
            return True
        still_comes = round - self.dated <= self.max_age + GRACE_ROUNDS  # although late
        paused = self.skipped if self.skipped > TIMELY_ROUNDS else i64(0)
        return still_comes and overdue <= min(self.delay, i64(SPARE_ROUNDS)) + paused

    def quotable(self, round: i64) -> bool:
        age = round - self.message.round
        return self.usable and -MOST_AHEAD_ROUNDS <= age <= self.max_age + GRACE_ROUNDS

    def read_off(self, round: i64) -> Finding:
        audible = self.audible(round)
        if audible and not self.accused and self.message.flags & SENSOR_FAULT:
            return BROKEN
        if self.on_record is not None:
            return self.on_record
        if not audible:
            return _SILENT
        if self.on_board is not None:
            return self.on_board
        if self.message.flags & JOINING:
            return _JOINING
        if round - self.leapt_at < HOLD_ROUNDS:
            return _LEAPT
        return _TRUSTED if self.doubt is None else self.doubt

    def review(self, round: i64, starting: bool) -> bool:
        """Bring the verdict up to date, and tell whether it changed.

        While this node is ``starting``, silence says nothing yet about a neighbor.
        """
        self.timely = round - self.dated <= self.max_age
        if self.timely:
            self.timely_at = round
            if not self.message.flags & JOINING:
                self.relayed_at = round
        found = self.read_off(round)
        self.relays = not self.accused and (
            round - self.relayed_at <= GRACE_ROUNDS
            or (self.relayed_at == self.timely_at and self.audible(round))
        )
        self.trusted = found is _TRUSTED
        self.usable = self.trusted and not self.message.flags
        if found is self.holds or (starting and self.holds is UNKNOWN and found.verdict == STALE):
            return False
        changed = found.verdict != self.holds.verdict
        self.holds = found
        return changed
