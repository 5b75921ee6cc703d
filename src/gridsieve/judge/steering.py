"""When the way between a plant and its controllers on other hosts kept them from steering.

A real controller sits at its converter, and steers in every round. One on another host steers once
in each round trip, so the grid settles later. That is the simulator's doing. It excuses nothing,
and a grid that is right nonetheless is right. But a wrong grid proves nothing until each
controller has had as many turns as the promise gives it rounds.
"""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.progress import Progressing
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import QUIET, Array
from gridsieve.records.rounding import differs

_MOST_LATE = QUIET // 4  # a way that costs one round in each round trip is late twice as often


class Steering(Progressing):
    derived = ("held_up",)
    held_up: Array  # the rounds of the last chunk in which a wrong grid proves nothing

    def __init__(self, setting: Setting) -> None:
        self.spans: list[tuple[int, int]] = []  # and all of those so far
        self._remote = np.isin(setting.graph.names, setting.case.remote_nodes)

    def see(self, chunk: Chunk) -> None:
        self.held_up = np.zeros(len(chunk.rounds), bool)
        if not self._remote.any():
            return
        given = windows.previous(chunk.setpoint, np.nan)
        late = (chunk.sample_age > 0) | differs(chunk.followed, given)
        late &= self._remote & chunk.active & chunk.honest
        # It has a turn when its sample shows the converter at the setpoint that it last gave.
        shown = chunk.sampled(chunk.followed)
        changed = chunk.since(chunk.setting.timeline.marks) == 0
        changed |= chunk.loads.stirring
        unchanged = np.broadcast_to(~changed[:, None], late.shape)
        turns = chunk.accrued("turns", ~differs(shown, given), unchanged)
        slow = windows.count(late, QUIET) > _MOST_LATE
        self.held_up = np.asarray((slow & (turns < QUIET)).any(axis=1))
        for first, stop in windows.spans(self.held_up[chunk.new]):
            goes_on = self.spans and self.spans[-1][1] == chunk.start + first
            start = self.spans.pop()[0] if goes_on else chunk.start + first
            self.spans.append((start, chunk.start + stop))
