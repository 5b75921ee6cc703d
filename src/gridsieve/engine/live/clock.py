"""The run's clock: this machine's monotonic clock plus an offset. No wall clock can move it.

Host 0's first offset is zero, and the others measure theirs from the quickest of several round
trips. After that a clock only moves forward, to any later time that it hears from another host.
A message cannot arrive before it was sent, so that never overshoots. It keeps a slow crystal, or
a virtual machine that was frozen, within one network delay of the rest.
"""

import math
import time
from pathlib import Path
from threading import Lock

from gridsieve.engine.live.part import Saved

_NOTICEABLE_S = 0.0005


class RunClock:
    def __init__(self, sure: bool) -> None:
        self.offset = 0.0
        self.sure = sure  # else the offset is a guess, and nobody is to follow it
        self._lock = Lock()

    def now(self) -> float:
        return time.monotonic() + self.offset

    def told(self) -> float | None:
        """The time to put into a message."""
        return self.now() if self.sure else None

    def hear(self, told: float | None) -> None:
        """Take in the time from another host's message."""
        with self._lock:
            if told is None or not math.isfinite(told):
                return
            if not self.sure or told > self.now() + _NOTICEABLE_S:
                self.offset, self.sure = told - time.monotonic(), True

    def measure(self, trips: list[tuple[float, float, float]]) -> None:
        """Set the clock from round trips: when sent, the far time, and when received."""
        sent, far, received = min(trips, key=lambda trip: trip[2] - trip[0])
        with self._lock:
            self.offset, self.sure = far - (sent + received) / 2, True

    def recall(self, saved: Saved) -> None:
        """Go on from before a crash. After a reboot, only the wall clock is left to guess from."""
        self.sure = saved.boot == boot_id()
        guess = saved.terms.epoch + time.time() - saved.started_unix - time.monotonic()
        self.offset = saved.offset if self.sure else guess

    def unix(self, moment: float) -> float:
        return time.time() + moment - self.now()


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
