"""A fork server's watch over the programs of its nodes, which goes on when a node is killed."""

import time
from collections.abc import Callable

from gridsieve.errors import SimulatorError
from gridsieve.firmware.program import Pipes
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
            try:
                if pipes.read(wait=False) is None:
                    continue
            except EOFError:
                self._tell(Failed(0, f"{node}: {pipes.failure('closed its output')}"))
            except SimulatorError as error:
                self._tell(Failed(0, f"{node}: {error}"))
            self._orphans.remove((node, pipes))
            pipes.close()

    def finish(self) -> None:
        """Wait until each has answered, or has had its time."""
        while self._orphans:
            time.sleep(_LOOK_S)
            self.look()
