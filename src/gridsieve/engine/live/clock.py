"""Shared memory that tells a host's workers which round it is, and which rounds to run.

The launcher sets it going. After that only the monitor changes the time and the roaming, and
only the launcher the rest. Controllers and plants cannot write to it.
"""

from __future__ import annotations

import mmap
import struct
import time
from collections.abc import Callable
from typing import Any, Final, final

from librt.strings import read_f64_le, read_i64_le
from mypy_extensions import i64

_TIME: Final = struct.Struct("<3d")  # epoch, period, and their sum to show a torn read
_FIRST: Final = 24
_END: Final = 32
_ORDERS: Final = 40
_ROAMING: Final = 48
SIZE: Final = 56
_ALL: Final = slice(0, SIZE)
_now: Final = time.monotonic


@final
class SharedClock:
    """Its fields are as of the last call. Rounds are fractions here, so that they hold a phase."""

    def __init__(self, descriptor: int, writable: bool = False) -> None:
        access = mmap.ACCESS_WRITE if writable else mmap.ACCESS_READ
        self._memory: Any = mmap.mmap(descriptor, SIZE, access=access)
        self.epoch = 0.0  # when round 0 would have been due at this pace, on the monotonic clock
        self.period = 0.0  # seconds
        self.first: i64 = 0  # the first round of this start of the host
        self.end: i64 = 0  # the first round that is not to be run
        self.orders: i64 = 0  # how many bytes the file of orders holds
        self.roaming: i64 = 0  # the round until which no controller is to be pinned
        self.reached = 0.0  # the position at which the last wait ended

    def set(self, epoch: float, period: float) -> None:
        self._memory[: _TIME.size] = _TIME.pack(epoch, period, epoch + period)
        self.read()

    def set_first(self, round: int) -> None:
        self._store(_FIRST, round)

    def set_end(self, round: int) -> None:
        self._store(_END, round)

    def set_orders(self, size: int) -> None:
        self._store(_ORDERS, size)

    def set_roaming(self, round: int) -> None:
        self._store(_ROAMING, round)

    def _store(self, offset: int, value: int) -> None:
        """One aligned word, which no reader can see half written."""
        with memoryview(self._memory).cast("q") as words:
            words[offset // 8] = value
        self.read()

    def position(self) -> float:
        """The round that it is now. It is negative before the start."""
        now: float = _now()  # first, or a stall in between would pass for rounds
        self.read()
        return (now - self.epoch) / self.period

    def due(self, round: float) -> float:
        """When to expect a round, on the monotonic clock."""
        self.read()
        return self.epoch + round * self.period

    def wait(self, round: float, receive: Callable[[float], list[bytes]]) -> list[bytes]:
        """Sleep until a round has come, whatever the pace does. Returns the datagrams received.

        The first sleep goes by the last reading, so a loop begins with ``read``.
        """
        datagrams = receive(self.epoch + round * self.period)
        while (position := self.position()) < round:
            datagrams += receive(self.due(round))
        self.reached = position
        return datagrams

    def close(self) -> None:
        self._memory.close()

    def read(self) -> None:
        while True:
            page: bytes = self._memory[_ALL]
            self.epoch, self.period = read_f64_le(page, 0), read_f64_le(page, 8)
            if self.epoch + self.period == read_f64_le(page, 16):
                self.first, self.end = read_i64_le(page, _FIRST), read_i64_le(page, _END)
                self.orders, self.roaming = read_i64_le(page, _ORDERS), read_i64_le(page, _ROAMING)
                return
