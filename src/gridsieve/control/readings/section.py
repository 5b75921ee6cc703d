"""Which nodes share this node's wires, by the breaker contacts that the board's readings show.

A breaker's watchers vote on it, and a tie counts as open. Named and isolated nodes have no say, and
with nobody heard the last result stands. Links may go down with a line, and leave the far side's
old votes on the board. So once more than ``f`` watchers have changed theirs, older ones are void.
"""

from typing import final

from mypy_extensions import i64

from gridsieve.control.params import NEVER
from gridsieve.control.readings.entry import Entry
from gridsieve.control.site import Grid


@final
class Section:
    def __init__(self, grid: Grid, me: i64, entries: list[Entry]) -> None:
        self.open: set[int] = set()  # the breakers
        self.any_votes = False  # some watcher has ever called one open
        self.contested = False  # watchers differ, so any reading may change a result
        self._grid, self._me, self._entries = grid, me, entries
        self._said_open: dict[int, set[int]] = {}  # by breaker: the watchers whose last word it is
        self._since: dict[tuple[int, int], int] = {}  # by breaker and watcher: that word's first

    def note(self, node: i64, date: i64, before: i64, opened: i64) -> None:
        """Take a reading whose contacts differ from those of its node's last."""
        self.any_votes = self.contested = True
        for place, breaker in enumerate(self._grid.contacts[node]):
            if (before ^ opened) >> place & 1:
                self._said_open.setdefault(breaker, set()).symmetric_difference_update([node])
                self._since[breaker, node] = date

    def recount(self) -> bool:
        """Whether that has opened or closed a breaker."""
        self.contested = False
        opened = {breaker for breaker in self._said_open if self._is_open(breaker)}
        changed, self.open = opened != self.open, opened
        return changed

    def members(self) -> list[bool]:
        """By node."""
        grid = self._grid
        joined: dict[int, list[int]] = {}
        for breaker, (a, b) in enumerate(grid.breakers):
            if breaker not in self.open:
                joined.setdefault(a, []).append(b)
                joined.setdefault(b, []).append(a)
        reached = [grid.buses[self._me]]
        for bus in reached:
            reached += joined.pop(bus, [])
        buses = set(reached)
        return [bus in buses for bus in grid.buses]

    def _is_open(self, breaker: int) -> bool:
        heard = {node for node in self._grid.watchers[breaker] if self._entries[node].is_heard()}
        if not heard:
            return breaker in self.open
        opens = heard & self._said_open[breaker]
        closes = heard - opens
        self.contested |= bool(opens and closes)
        return self._votes(breaker, opens, closes) >= self._votes(breaker, closes, opens)

    def _votes(self, breaker: int, voters: set[int], others: set[int]) -> int:
        """How many of the voters have spoken since more than ``f`` others came to differ."""
        changes = sorted([self._since.get((breaker, node), NEVER) for node in others])
        since = changes[self._grid.f] if len(changes) > self._grid.f else NEVER
        return len([node for node in voters if self._entries[node].date >= since])
