"""Keeps a run at a pace that its machine can hold, when nobody has asked for a certain one.

It waits for no member. It lengthens the rounds when members have fallen behind, and shortens
them again when they have not. And it lets time run only a little past its own last beat, so a
machine that freezes or uses up its CPU quota skips few rounds.
"""

import math
import time
from typing import Final

from gridsieve.engine.live import news
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.governor import Governor, rounded_up
from gridsieve.engine.live.panel import BEHIND, Panel
from gridsieve.scenario.model import Scenario

BEAT: Final = 2  # rounds
LEAD: Final = 8  # rounds; a controller that skips over 10 must join again


class Metronome:
    """Takes over a dial that has just been set for round 0."""

    def __init__(self, dial: Dial, panel: Panel, scenario: Scenario, pipe: int) -> None:
        self._dial = dial
        self._panel = panel
        self._round_s = scenario.round_ms / 1000
        self._rounds = scenario.rounds
        self._pipe = pipe
        self._started = dial.due(0.0)
        self._governor = Governor(rounded_up(dial.period / self._round_s), self._rounds)

    def beat(self) -> float | None:
        """Returns the seconds until the next beat, or None after the last round."""
        dial, governor, now = self._dial, self._governor, time.monotonic()
        free = (now - dial.epoch) / dial.period
        round, before = min(free, dial.horizon), governor.slowdown
        if round >= self._rounds:
            dial.set(dial.epoch, dial.period)
            return None
        governor.see(max(round, 0.0), self._panel.take(BEHIND))
        epoch, period = dial.epoch, dial.period
        if round < free or governor.slowdown != before:
            period = governor.slowdown * self._round_s
            epoch, first = now - round * period, math.ceil(round)
            seconds = epoch + first * period - self._started
            news.tell(self._pipe, news.Paced(first, seconds, governor.slowdown))
        dial.set(epoch, period, max(round, 0.0) + LEAD)
        return BEAT * period
