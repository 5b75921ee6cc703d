"""The breakers' auxiliary contacts, as the nodes that they are wired to read them."""

from __future__ import annotations

from typing import TYPE_CHECKING, ClassVar, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.scenario.breakers import breakers
from gridsieve.scenario.schedule import Schedule
from gridsieve.system.rounds import NEVER

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island


@final
class Contacts:
    """A fault hits all of a node's contacts. They hold if ``stuck``, and read open if ``dead``."""

    UNSAVED: ClassVar = ("_lines", "_faults")  # by the scenario

    def __init__(self, island: Island, f: int) -> None:
        self.opened = vec[i64]([0] * island.size)  # by node, as in a ``Sample``
        self._lines: list[list[tuple[int, ...]]] = [[] for _ in range(island.size)]  # by contact
        for breaker in breakers(island, f):
            for node in breaker.watchers:
                self._lines[node].append(breaker.lines)
        self._faults: list[tuple[int, Event]] = []
        self._has_read = False
        self._rewirings: i64 = 0
        self._due: i64 = 0  # no fault starts or ends before this round

    def add(self, node: int, fault: Event) -> None:
        self._faults.append((node, fault))
        self._due = 0

    def read(self, round: i64, schedule: Schedule) -> None:
        """A contact that is stuck from the first reading holds that one."""
        if round < self._due and schedule.rewirings == self._rewirings:
            return
        self._faults = [each for each in self._faults if round < (each[1].until or NEVER)]
        active = {(node, fault.fault) for node, fault in self._faults if fault.at <= round}
        are_open = [count != 0 for count in schedule.openings]
        for node, contacts in enumerate(self._lines):
            if (node, "dead") in active:
                self.opened[node] = (1 << len(contacts)) - 1
            elif (node, "stuck") not in active or not self._has_read:
                self.opened[node] = _opened(contacts, are_open)
        edges = [f.at if round < f.at else f.until or NEVER for _, f in self._faults]
        self._due, self._rewirings = min(edges, default=NEVER), schedule.rewirings
        self._has_read = True

    def take(self, open_lines: vec[float]) -> None:
        """As a rig has read them."""
        are_open = [one != 0.0 for one in open_lines]
        for node, contacts in enumerate(self._lines):
            self.opened[node] = _opened(contacts, are_open)


def _opened(contacts: list[tuple[int, ...]], are_open: list[bool]) -> i64:
    bits: i64 = 0
    for place, lines in enumerate(contacts):
        if any(are_open[line] for line in lines):
            bits |= 1 << place
    return bits
