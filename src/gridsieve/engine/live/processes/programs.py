"""A fork server's watch over the programs of its nodes, which goes on when a node is killed."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from gridsieve.errors import SimulatorError
from gridsieve.firmware.grace import LOOK_S
from gridsieve.firmware.last_answer import LastAnswer, failures
from gridsieve.firmware.program import Pipes, dismiss
from gridsieve.records.observations import Failed


@dataclass(eq=False)
class _Life:
    node: str
    pipes: Pipes
    is_followed: bool = False  # beyond its last answer, once its node is dead
    last: LastAnswer | None = None

    def is_done(self) -> bool:
        """Once its node is dead. Raises ``SimulatorError`` for its failure."""
        try:
            if self.pipes.owes() and self.pipes.read(wait=False) is None:
                return False
        except EOFError:
            raise self.pipes.failure("closed its output") from None
        if not self.is_followed:
            return True
        self.last = self.last or LastAnswer(self.node, self.pipes, is_dismissed=False)
        return self.last.is_done()


class ProgramWatch:
    def __init__(self, tell: Callable[[Failed], None]) -> None:
        self._tell = tell
        self._lives: dict[int, _Life] = {}  # by the process id of their node
        self._orphans: list[_Life] = []

    def add(self, pid: int, node: str, pipes: Pipes) -> None:
        pipes.close_far_ends()
        self._lives[pid] = _Life(node, pipes)

    def crash(self, pid: int) -> None:
        """Before an event kills this node: afterwards nobody is told how its program ended."""
        if life := self._lives.get(pid):
            life.is_followed = True
            if error := life.pipes.death():
                self._fail(life, error)

    def ended(self, pid: int, killed: bool) -> None:
        """The program of a node that was killed may finish its round. Others end."""
        if life := self._lives.pop(pid, None):
            if killed:
                self._orphans.append(life)
            else:
                life.pipes.close()

    def look(self) -> float:
        """Returns the seconds until the next look. None should outlive its node by much."""
        for life in self._go_on(self._orphans):
            life.pipes.close()
        return LOOK_S if self._orphans else math.inf

    def settle(self, pids: list[int]) -> None:
        """Before these nodes are killed at the run's end."""
        lives = [self._lives[pid] for pid in pids if pid in self._lives]
        lives = [one for one in lives if not one.is_followed]
        for error in failures([LastAnswer(it.node, it.pipes, is_dismissed=True) for it in lives]):
            self._tell(Failed(0, str(error)))
        for life in lives:
            life.is_followed = life.pipes.owes()

    def finish(self) -> None:
        """Wait until each has finished its round or has had its time, and then let them exit."""
        going = list(self._lives.values())
        while going or self._orphans:
            self._go_on(going)
            self.look()
            time.sleep(LOOK_S)
        dismiss([life.pipes for life in self._lives.values()])

    def _go_on(self, lives: list[_Life]) -> list[_Life]:
        """Take out those that are done, and return them."""
        done = [life for life in lives if self._is_done(life)]
        for life in done:
            lives.remove(life)
        return done

    def _is_done(self, life: _Life) -> bool:
        try:
            return not life.pipes.near_ends or life.is_done()
        except SimulatorError as error:
            self._fail(life, error)
        return True

    def _fail(self, life: _Life, error: SimulatorError) -> None:
        self._tell(Failed(0, f"{life.node}: {error}"))
        life.pipes.close()
