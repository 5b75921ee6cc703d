"""The commit log: the setpoint and the records on their way to the disk.

It only says what to store. Its caller writes, syncs and confirms, one commit at a time.
"""

from math import isnan, nan
from typing import final

from mypy_extensions import i64

from gridsieve.control.output import Commit, commit_of
from gridsieve.control.params import (
    COMMIT_ROUNDS,
    FIRST_COMMIT_ROUNDS,
    OVERDUE_ROUNDS,
    RETRY_ROUNDS,
)
from gridsieve.control.trust.records import Record


@final
class Commits:
    def __init__(self, setpoint: float | None, phase: i64, patience_rounds: i64 = 0) -> None:
        """``phase`` differs between nodes, so that a fleet does not sync all at once.

        That goes for the first commit too, as far as the island has patience.
        """
        self._synced = nan if setpoint is None else setpoint  # the last that the disk confirmed
        # These two differ from that only after a write has landed during a hold.
        self.fallback = self._synced  # which the node holds
        self.committed = self._synced  # which it reports
        self._setpoint = nan  # the node's newest
        self.confirmed_at: i64 = -1  # in this life
        self.failing = False  # the last commit failed
        self._paused_rounds: i64 = 0  # since the disk last answered
        self._phase = phase
        self._due_at: i64 = phase % (1 + min(patience_rounds, FIRST_COMMIT_ROUNDS))
        self._outdated = False  # the disk may hold a setpoint other than ``fallback``
        self._queue: list[Record] = []
        self._urgent = False  # more waits there than copies of the neighbors' records
        self._retired: list[bytes] = []
        self._out: Commit | None = None
        self._out_at: i64 = 0
        self._out_records: list[Record] = []
        self._out_urgent = False

    def append(self, record: Record, urgent: bool = True) -> None:
        """An order takes the place of an earlier one that still waits, and of all that names that
        one's key. So however long the disk is away, no more waits than a store can hold."""
        if record.is_order:
            for old in [each for each in self._queue if each.topic == record.topic]:
                self._queue = [each for each in self._queue if not each.rests_on(old)]
        self._queue.append(record)
        self._urgent |= urgent

    def retire(self, record: Record) -> None:
        """Let the store move a record out when it needs room. What voids it must be on disk."""
        self._retired.append(record.signed)

    def hasten(self, round: i64) -> None:
        """The node may soon fall back on the committed setpoint, so that should be a fresh one."""
        if not self.failing:
            self._due_at = round

    def release(self) -> None:
        """The node does not hold, so nothing keeps it from the setpoint that is on its disk."""
        self.fallback = self.committed = self._synced

    def wake(self, round: i64, skipped: i64) -> None:
        """Its setpoint stood still while it did not run. That time counts only if a write fails."""
        if self.confirmed_at >= 0 and not self.failing:
            self._paused_rounds = min(self._paused_rounds + skipped, round - self.confirmed_at)

    def overdue(self, round: i64) -> bool:
        """Whether the disk has been failing for so long that the setpoint must not move."""
        return round - self.confirmed_at - self._paused_rounds >= OVERDUE_ROUNDS

    def settled(self) -> bool:
        """Whether the disk has answered in this life, and holds every record."""
        return self.confirmed_at >= 0 and not self.has_records()

    def has_records(self) -> bool:
        """Whether any is in the commit that is out, or waits for the next."""
        return len(self._queue) + len(self._out_records) > 0

    def is_urgent(self) -> bool:
        """Whether any of those is an order, or this node's own."""
        return self._urgent or self._out_urgent

    def take(self, round: i64, setpoint: float, lean: bool = False) -> Commit | None:
        """What must go to the disk now. Before the node has a setpoint, records go alone.

        A ``lean`` round begins no commit for copies alone.
        """
        self._setpoint = setpoint
        if self._out is not None:
            return None
        waiting = self._urgent if lean else len(self._queue) > 0
        if round < self._due_at and (self.failing or not waiting):
            return None
        if isnan(setpoint):
            return self._send(round, setpoint) if self._queue else None
        self._due_at = round + COMMIT_ROUNDS - (round + self._phase) % COMMIT_ROUNDS
        if setpoint == self.fallback and not self._queue and not self._outdated:
            self.confirmed_at, self._paused_rounds = round, 0
            return None
        return self._send(round, setpoint)

    def _send(self, round: i64, setpoint: float) -> Commit:
        self._out_records, self._queue = self._queue, []
        self._out_urgent, self._urgent = self._urgent, False
        retired, self._retired = self._retired, []
        self._out = commit_of(setpoint, [record.signed for record in self._out_records], retired)
        self._out_at = round
        return self._out

    def confirm(self, round: i64, ok: bool, holding: bool) -> list[Record]:
        """Returns the records that are now on disk.

        A ``holding`` node must not move. If a commit of any other setpoint than the one that it
        holds lands only now, it is overwritten, and adopted only when the hold ends. If the disk
        refuses to overwrite it, it is the committed one all the same.
        """
        commit, records = self._out, self._out_records
        if commit is None:
            raise RuntimeError("no commit is out")
        self._out, self._out_records = None, []
        self._urgent, self._out_urgent = self._urgent or (self._out_urgent and not ok), False
        self.failing, self._paused_rounds = not ok, 0
        if not ok:
            self._queue = records + self._queue
            self._retired = commit.retired + self._retired
            self._outdated, self.committed = True, self._synced
            self._due_at = self._out_at + (1 if self._queue else RETRY_ROUNDS)
            return []
        if isnan(commit.setpoint):
            return records
        # A write of the same setpoint gains no time for the moves that were made while it was out.
        self.confirmed_at = self._out_at if commit.setpoint == self.fallback else round
        self._synced = commit.setpoint
        self._outdated = holding and commit.setpoint != self._setpoint
        if self._outdated:
            self._due_at = round
        else:
            self.release()
        return records
