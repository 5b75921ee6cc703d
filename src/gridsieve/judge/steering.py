"""When the way between a plant and its controllers on other hosts kept them from steering.

A real controller sits at its converter, and steers in every round. One on another host steers once
in each round trip, so the grid settles later. That is the simulator's doing. It excuses nothing,
and a grid that is right nonetheless is right. But a grid that is wrong then proves nothing.
"""

import numpy as np

from gridsieve.judge import hosts, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import QUIET

PROMISES = ("agreement", "safe")  # that ask something of the grid
_MOST_LATE = QUIET // 4  # a way that costs one round in each round trip is late twice as often


class Steering:
    def __init__(self, setting: Setting) -> None:
        self.held_up: set[int] = set()  # the rounds in which a wrong grid proves nothing
        remote = hosts.remote_nodes(setting.case.run, setting.case.island.name)
        self._remote = np.isin(setting.graph.names, remote)

    def see(self, chunk: Chunk) -> None:
        if self._remote.any():
            late = chunk.sample_age > 0
            late[1:] |= np.abs(chunk.followed[1:] - chunk.setpoint[:-1]) > 0
            late &= self._remote & chunk.active & chunk.honest
            slow = windows.count(late, QUIET).max(axis=1) > _MOST_LATE
            self.held_up.update(chunk.rounds[chunk.new][slow[chunk.new]].tolist())
