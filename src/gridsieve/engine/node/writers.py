"""Carry out a controller's writes without holding up its rounds, on a slow or full disk too."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

from mypy_extensions import i64

from gridsieve._native.disk import DiskThread
from gridsieve.engine.node.drive import Call, Drive
from gridsieve.engine.node.taping import NodeTape
from gridsieve.errors import MachineError
from gridsieve.faults.weather import rounds_of
from gridsieve.records import opcodes, store

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit
    from gridsieve.scenario.model import Event


class Writer:
    """Opens a node's store, and takes one write at a time.

    This one keeps simulated time. A healthy disk answers in the round of the write, and a slow
    one after its delay. Until then the data is written but not synced.

    Only a ``disk`` event makes a write fail. An error of the real disk is the host's, so it ends
    the run, where it would otherwise pass for a broken promise.
    """

    def __init__(self, kit: Kit, drive: Drive, first: float = math.nan) -> None:
        """A new node's ``first`` setpoint, if known, is committed before it is asked for."""
        self._drive = drive
        self._name = kit.name
        try:
            self._store = drive.mount()
        except OSError as error:
            raise self._failure(error) from None
        self._round_ms = kit.scenario.round_ms
        self._slow: list[Event] = []
        self._full: list[Event] = []
        for event in kit.events():
            self.apply(event)
        self._retired: list[bytes] = []
        self._written = False
        self._due = 0
        self.found = self._store.found
        self.memory = self._store.memory  # each write has this beside its setpoint
        self._ahead = first
        if not math.isnan(first):
            self._written = self._write(0, first, [], [])
            self._begin_sync()

    @property
    def ended_at(self) -> float:
        """When a thread's write did, on the monotonic clock."""
        return math.inf

    def apply(self, event: Event) -> None:
        """Schedule one more event, if it is one for this disk."""
        if event.fault in ("slow", "full") and self._name in event.nodes:
            (self._slow if event.fault == "slow" else self._full).append(event)

    def forget(self, round: int) -> None:
        """The events that were over by then."""
        for events in (self._slow, self._full):
            events[:] = [one for one in events if one.until is None or round < one.until]

    def submit(
        self, round: int, setpoint: float, notices: list[bytes], retired: Sequence[bytes] = ()
    ) -> None:
        self._written = self._write(round, setpoint, notices, retired)
        self._due = round + rounds_of(self._delay_ms(round), self._round_ms)

    def launch(self, round: int) -> None:
        """Let the write reach a real disk, now that the records show what led to it."""

    def poll(self, round: int, deadline: float = 0.0) -> bool | None:
        """Whether the write was synced, or None if that is not known yet. Answers once."""
        if round < self._due:
            return None
        if self._written:
            self._begin_sync()
        return self._written

    def _is_made(self, setpoint: float, notices: list[bytes]) -> bool:
        """Whether this write, if it is the first, was committed ahead."""
        is_made, self._ahead = setpoint == self._ahead and not notices, math.nan
        return is_made and not self._slow and not self._full

    def _failure(self, error: OSError) -> MachineError:
        path = f"{error.filename}: " if error.filename else ""
        return MachineError(f"{self._name}: cannot commit: {path}{error.strerror or error}")

    def _delay_ms(self, round: int) -> float:
        delay_ms = 0.0
        for event in self._slow:
            if event.active(round):
                delay_ms = max(delay_ms, float(event.delay_ms))
        return delay_ms

    def _write(
        self, round: int, setpoint: float, notices: list[bytes], retired: Sequence[bytes]
    ) -> bool:
        self._retired += retired  # a write that fails must not make the store forget them
        if any(event.active(round) for event in self._full):
            return False
        try:
            self._store.write(round, setpoint, notices, self._retired, self.memory)
            self._retired = []
        except OSError as error:
            raise self._failure(error) from None
        return True

    def _begin_sync(self) -> None:
        try:
            self._drive.sync(self._store)
        except OSError as error:
            raise self._failure(error) from None


class ReplayWriter(Writer):
    """Ends each write when the tape says that the disk did.

    Changed code may look at the disk when the old code did not, and then gets simulated time.
    ``on_write`` hears of each write beforehand: its round, and the store's count with it.
    """

    def __init__(
        self, kit: Kit, drive: Drive, first: float, on_write: Callable[[int, int], object]
    ) -> None:
        if not math.isnan(first):
            on_write(0, 1)
        super().__init__(kit, drive, first)
        self.polls: list[int] = []  # what the next looks found, as the tape has it
        self.is_out = False  # whether the last write has yet to be confirmed
        self._on_write = on_write
        self._is_synced = True

    def submit(
        self, round: int, setpoint: float, notices: list[bytes], retired: Sequence[bytes] = ()
    ) -> None:
        if not self._is_made(setpoint, notices):
            self._on_write(round, store.count(self._store.sequence) + 1)
            super().submit(round, setpoint, notices, retired)
            self.is_out, self._is_synced = self._written, not self._written

    def poll(self, round: int, deadline: float = 0.0) -> bool | None:
        if (self.polls and self.polls.pop(0) == opcodes.BUSY) or round < self._due:
            return None
        self.sync()
        self.is_out = False
        return self._written

    def sync(self) -> None:
        """The disk may have done so before a crash, and before the controller looked."""
        if not self._is_synced:
            self._is_synced = True
            self._begin_sync()


class CallTimer:
    """Hears of each call to a real disk. This one ignores them."""

    def begin(self) -> None:
        """It is handed to the thread."""

    def go_on(self, round: i64) -> None:
        """It is still under way in this round."""

    def end(self, ended_at: float) -> None:
        """The thread read this from the monotonic clock, however long ago."""


class ThreadWriter(Writer):
    """Leaves the calls to a real disk to a thread of its own.

    The store goes on as if they had been made. If one fails, nothing is confirmed any more.
    """

    def __init__(
        self, kit: Kit, drive: Drive, thread: DiskThread, timer: CallTimer, first: float = math.nan
    ) -> None:
        super().__init__(kit, drive, first)
        self.tape = NodeTape.unused()
        # It hears of each write as that goes to the disk: its round, and its pages.
        self.on_write: Callable[[int, dict[int, bytes]], object] | None = None
        self._calls: list[Call] = []
        drive.defer(self._calls)
        self._thread = thread
        self._timer = timer
        self._busy = False  # as far as is known here
        self._ended_at = 0.0  # the thread's last calls
        self._launched = True
        self._delayed = False  # the sync has yet to begin

    @property
    def ended_at(self) -> float:
        return math.inf if self._delayed or self._is_busy(0.0) else self._ended_at

    def submit(
        self, round: int, setpoint: float, notices: list[bytes], retired: Sequence[bytes] = ()
    ) -> None:
        if not self._is_made(setpoint, notices):
            super().submit(round, setpoint, notices, retired)
            self._launched, self._delayed = False, True

    def launch(self, round: int) -> None:
        if not self._launched:
            self._launched = True
            self._start(round)

    def poll(self, round: int, deadline: float = 0.0) -> bool | None:
        """It waits until the deadline, if any, and then takes only a sync that ended by then."""
        synced = self._poll(round, deadline)
        self.tape.poll(round, synced)
        return synced

    def _poll(self, round: int, deadline: float) -> bool | None:
        if self._delayed and self._launched and round >= self._due and not self._is_busy(deadline):
            self._start(round)
        if self._is_busy(0.0 if self._delayed else deadline):
            self._timer.go_on(round)
            return None
        if self._delayed or 0.0 < deadline < self._ended_at:
            return None
        return self._written

    def _start(self, round: int) -> None:
        self._delayed = round < self._due
        if self._written and not self._delayed:
            self._begin_sync()
        if self.on_write is not None and (pages := self._drive.pages_in(self._calls)):
            self.on_write(self._store.round, pages)
        self._timer.begin()
        self._thread.start(self._calls)
        self._calls.clear()
        self._busy = True

    def _is_busy(self, deadline: float) -> bool:
        if self._busy:
            self._ended_at = self._thread.wait_until(deadline)
            try:
                self._thread.check()
            except OSError as error:
                raise self._failure(error) from None
            self._busy = self._ended_at == math.inf
            if not self._busy:
                self._timer.end(self._ended_at)
        return self._busy
