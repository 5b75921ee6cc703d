"""A fork server's watch over the programs of its nodes, which goes on when a node is killed."""

import time
from collections.abc import Callable, Iterable

from gridsieve.errors import SimulatorError
from gridsieve.firmware.program import Pipes, dismiss, settle
from gridsieve.records.observations import Failed

_LOOK_S = 0.005


class ProgramWatch:
    def __init__(self, tell: Callable[[Failed], None]) -> None:
        self._tell = tell
        self._pipes: dict[int, tuple[str, Pipes]] = {}  # by the process id of their node
        self._orphans: list[tuple[str, Pipes]] = []

    def add(self, pid: int, node: str, pipes: Pipes) -> None:
        pipes.close_far_ends()
        self._pipes[pid] = node, pipes

    def settle(self) -> None:
        settle([pipes for _, pipes in self._pipes.values()])

    def check(self, pids: Iterable[int]) -> None:
        """Before these nodes are killed: afterwards nobody knows how their programs ended."""
        for node, pipes in (self._pipes[pid] for pid in pids if pid in self._pipes):
            try:
                pipes.check_alive()
            except SimulatorError as error:
                self._tell(Failed(0, f"{node}: {error}"))

    def ended(self, pid: int, killed: bool) -> None:
        """The program of a node that was killed may give the answer that it owes. Others end."""
        if pid in self._pipes:
            node, pipes = self._pipes.pop(pid)
            if killed and pipes.owes():
                self._orphans.append((node, pipes))
            else:
                pipes.close()

    def look(self) -> None:
        for node, pipes in self._orphans[:]:
            if not self._awaits(node, pipes):
                self._orphans.remove((node, pipes))
                pipes.close()

    def finish(self) -> None:
        """Wait until each has answered or has had its time, and then let them exit."""
        owing = [one for one in (*self._orphans, *self._pipes.values()) if one[1].owes()]
        while owing := [one for one in owing if self._awaits(*one)]:
            time.sleep(_LOOK_S)
        for _, pipes in self._orphans:
            pipes.close()
        dismiss([pipes for _, pipes in self._pipes.values()])

    def _awaits(self, node: str, pipes: Pipes) -> bool:
        """Whether the answer that it owes may still come."""
        try:
            return pipes.read(wait=False) is None
        except EOFError:
            self._tell(Failed(0, f"{node}: {pipes.failure('closed its output')}"))
        except SimulatorError as error:
            self._tell(Failed(0, f"{node}: {error}"))
        pipes.close()
        return False
