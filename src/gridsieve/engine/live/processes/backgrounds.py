"""In strict time: a fork server's watch over a user's code, and what that leaves running.

Where time waits, the plants keep the same account, and wait for that work.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from gridsieve.engine.live.processes.owntime import QUIET, Background
from gridsieve.engine.live.processes.status import EXPECTED, OVERRUN, PID, WOKE, StatusPages
from gridsieve.records.observations import Overrun, SlowCode
from gridsieve.system import kernel
from gridsieve.system.rounds import TIMELY_ROUNDS

LOOK = 0.1  # of a round: before a round's end, and between two looks at work that goes on


@dataclass
class _Node:
    name: str
    phase: float
    background: Background
    round: int = -1  # the last one whose end was looked at
    worked: float = -math.inf  # the last with such work; soon after, no look is spared
    due: float = 0.0  # the position of the next look
    busy_s: float = 0.0  # of CPU time, since it was last seen at rest
    own_s: float = 0.0  # of those, up to when it last worked though its controller slept


class BackgroundWatch:
    """``nodes`` has the name and phase of each worker that runs a user's code."""

    def __init__(
        self,
        pages: StatusPages,
        nodes: dict[int, tuple[str, float]],
        period: float,
        tell: Callable[[Overrun | SlowCode], None],
    ) -> None:
        self._pages = pages
        self._period = period
        self._tell = tell
        self._newest_pid: int | None = None
        self._nodes = {worker: _Node(*node, Background(0)) for worker, node in nodes.items()}

    def due(self) -> float:
        """The position of the next look."""
        return min((node.due for node in self._nodes.values()), default=math.inf)

    def look(self, position: float) -> None:
        if self.due() > position:
            return
        self._newest_pid = kernel.newest_pid()
        for worker, node in self._nodes.items():
            if node.due <= position:
                round = math.floor(position - node.phase + 2 * LOOK) - 1
                if self._pages.get(worker, OVERRUN):
                    self._pages.set(worker, OVERRUN, 0.0)
                    self._tell(Overrun(round, node.name))
                if node.background.is_empty(self._pages, worker):  # one wake serves all of those
                    node.round, node.due = round, math.floor(position) + 1
                    continue
                self._follow(worker, node, round)
                node.round, node.due = round, round + 2 + node.phase - LOOK
                if node.own_s or node.busy_s > QUIET * self._period:  # a rest may be short
                    node.due = position + LOOK

    def finish(self) -> None:
        for node in self._nodes.values():
            self._rest(node)

    def _follow(self, worker: int, node: _Node, round: int) -> None:
        pid, period = int(self._pages.get(worker, PID)), self._period
        if node.background.pid != pid or self._pages.get(worker, EXPECTED) > round:
            node.background = Background(pid)
            return self._rest(node)
        if not self._goes_on(node, round):
            return self._rest(node)
        if not self._pages.get(worker, WOKE) and kernel.state(pid) == "S":
            if node.busy_s // period > node.own_s // period:
                self._tell(Overrun(round, node.name))
            node.own_s = node.busy_s

    def _goes_on(self, node: _Node, round: int) -> bool:
        background = node.background
        if node.busy_s or round <= node.worked + TIMELY_ROUNDS:
            background.seconds = 0.0
            goes_on = background.look() or background.look()  # one thread may just wake another
        else:
            goes_on = background.goes_on(self._period, self._newest_pid)
        if round <= node.round + 1:  # else it may have rested unseen
            node.busy_s += background.seconds
        if goes_on and node.own_s:
            node.worked = round
        return goes_on

    def _rest(self, node: _Node) -> None:
        if node.own_s > TIMELY_ROUNDS * self._period:
            self._tell(SlowCode(node.round, node.name, 1000 * node.own_s, True))
        node.busy_s = node.own_s = 0.0
