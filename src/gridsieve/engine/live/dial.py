"""Shared memory that tells a machine's members which round it is, and whether to roam.

The launcher sets it, and after the start the metronome may. Nobody else can write to it.
"""

from __future__ import annotations

import mmap
import os
import struct
import time
from collections.abc import Callable
from typing import Any, Final, final

from librt.strings import read_f64_le

FAR: Final = float(1 << 32)  # a horizon that no run reaches
_FACE: Final = struct.Struct("<4d")  # epoch, period, horizon, and their sum to show a torn read
_CROWDED: Final = _FACE.size  # the byte after those
_SIZE: Final = _CROWDED + 1
_ALL: Final = slice(0, _SIZE)
_now: Final = time.monotonic


@final
class Dial:
    """Its fields are as of the last call. Rounds are fractions here, so that they hold a phase."""

    def __init__(self, descriptor: int, writable: bool = False) -> None:
        access = mmap.ACCESS_WRITE if writable else mmap.ACCESS_READ
        self._memory: Any = mmap.mmap(descriptor, _SIZE, access=access)
        self.epoch = 0.0  # when round 0 would have been due at this pace, on the monotonic clock
        self.period = 0.0  # seconds
        self.horizon = 0.0  # the round at which time stands until it is set again
        self.crowded = False  # other programs keep some of the cores busy
        self.reached = 0.0  # the position at which the last wait ended

    def set(self, epoch: float, period: float, horizon: float = FAR) -> None:
        self._memory[: _FACE.size] = _FACE.pack(epoch, period, horizon, epoch + period + horizon)
        self.read()

    def set_crowded(self, crowded: bool) -> None:
        self._memory[_CROWDED] = crowded

    def position(self) -> float:
        """The round that it is now. It is negative before the start."""
        now: float = _now()  # first, or a stall in between would pass for rounds
        self.read()
        return min((now - self.epoch) / self.period, self.horizon)

    def due(self, round: float) -> float:
        """When to expect a round, on the monotonic clock."""
        self.read()
        moment = self.epoch + round * self.period
        return moment if round <= self.horizon else max(moment, _now() + self.period)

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
            face: bytes = self._memory[_ALL]
            self.epoch, self.period = read_f64_le(face, 0), read_f64_le(face, 8)
            self.horizon, self.crowded = read_f64_le(face, 16), face[_CROWDED] != 0
            if self.epoch + self.period + self.horizon == read_f64_le(face, 24):
                return


def create() -> int:
    descriptor = os.memfd_create("gridsieve-dial")
    os.ftruncate(descriptor, _SIZE)
    return descriptor
