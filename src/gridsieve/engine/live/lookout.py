"""Notices when other programs take this machine's cores."""

import os
import time

import psutil

_WINDOW_S = 0.3
_NO_REST, _ROOM = 0.02, 0.4  # idle parts of a window
_MEMORY_S = 2.0


def idle_seconds(cores: set[int]) -> list[float]:
    """So far, of each of these cores."""
    times = enumerate(psutil.cpu_times(percpu=True))
    return [spent.idle + spent.iowait for core, spent in times if core in cores]


class Lookout:
    """A run's own work leaves each core some rest in every round. A busy program leaves none."""

    def __init__(self) -> None:
        self._cores = os.sched_getaffinity(0)
        self._since, self._idle = time.monotonic(), idle_seconds(self._cores)
        self._crowded_until = 0.0

    def crowded(self) -> bool:
        """Whether some core has lately had no rest while another had room. Ask often."""
        now = time.monotonic()
        if now > self._since + _WINDOW_S:
            idle = idle_seconds(self._cores)
            pairs = zip(idle, self._idle, strict=False)
            rests = [(new - old) / (now - self._since) for new, old in pairs]
            if min(rests, default=1.0) < _NO_REST and max(rests) > _ROOM:
                self._crowded_until = now + _MEMORY_S
            self._since, self._idle = now, idle
        return now < self._crowded_until
