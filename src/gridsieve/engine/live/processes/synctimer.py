"""The rounds in which a slow call to a controller's disk began and ended.

A pause stops the thread that makes the call. ``gathering.witness`` takes the recorded ones off.
"""

from __future__ import annotations

import math
from typing import final

from mypy_extensions import i64

from gridsieve.engine.live.processes.clock import CATCH_UP, SharedClock
from gridsieve.engine.live.processes.observer import RETELL_ROUNDS, Observer
from gridsieve.engine.node.writers import CallTimer
from gridsieve.records.observations import SLOW_SYNC_ROUNDS, SlowSync


@final
class SyncTimer(CallTimer):
    def __init__(self, clock: SharedClock, phase: float, observer: Observer, node: str) -> None:
        self._clock = clock
        self._phase = phase
        self._observer = observer
        self._node = node
        self._position = 0.0  # at the start of the call
        self._began_at = 0.0
        self._tell_at: i64 = 0  # a round

    def begin(self) -> None:
        self._began_at = self._clock.now()
        self._position = self._clock.position() - self._phase
        self._tell_at = math.floor(self._position) + SLOW_SYNC_ROUNDS

    def go_on(self, round: i64) -> None:
        if round >= self._tell_at:
            self._tell_at = round + RETELL_ROUNDS
            self._tell(round)

    def end(self, ended_at: float) -> None:
        """Time that waits has no record of its past, so this takes the latest round possible."""
        clock = self._clock
        rounds = (ended_at - self._began_at) / clock.period * (CATCH_UP if clock.waits else 1.0)
        if rounds > SLOW_SYNC_ROUNDS - 1.0:
            now = math.floor(clock.position() - self._phase)
            latest = now - (ended_at < clock.began(now + self._phase))
            self._tell(min(latest, math.floor(self._position + rounds)))

    def _tell(self, last: i64) -> None:
        first: i64 = math.floor(self._position)
        if last - first >= SLOW_SYNC_ROUNDS:
            self._observer.tell(SlowSync(first, last + 1, self._node))
