"""Where islands go: each to the hosts that it leaves least loaded for their capacity."""

from collections import defaultdict
from dataclasses import dataclass
from functools import partial

from gridsieve.ledger.entries import Placement
from gridsieve.ledger.state import Ledger, Writer

_UNEVEN = 0.1  # of a capacity; journal/takeovers-on-real-machines.md has the figures


@dataclass
class _Loads:
    """The controllers that each live writer runs, or is about to."""

    ledger: Ledger
    of: dict[str, float]

    @classmethod
    def read(cls, ledger: Ledger) -> "_Loads":
        loads = cls(ledger, {writer.id: 0.0 for writer in ledger.live()})
        for island in ledger.islands:
            if (next := island.successor) is not None and ledger.is_live(next.owner):
                loads.add([next.owner, *next.helpers], island.size)
            elif island.owner is not None:
                loads.add([island.owner, *island.helpers], island.size)
        return loads

    def capacity(self, crew: list[str]) -> int:
        return sum(self.ledger.writers[writer].join.capacity for writer in crew)

    def add(self, crew: list[str], controllers: int) -> None:
        """A crew shares an island in proportion to its members' capacities."""
        crew = [writer for writer in crew if writer in self.of]
        whole = self.capacity(crew)
        for writer in crew:
            self.of[writer] += controllers * self.capacity([writer]) / whole

    def usage(self, crew: list[str], more: int = 0) -> float:
        """Above 1, it is overloaded."""
        return (sum(self.of[writer] for writer in crew) + more) / self.capacity(crew)


def usage(ledger: Ledger, writer: str) -> float:
    """Above 1, it has more controllers than it can run at full pace."""
    return _Loads.read(ledger).usage([writer]) if ledger.is_live(writer) else 0.0


def place(ledger: Ledger) -> list[Placement]:
    """Owners for the vacant islands, the largest first. None while all hosts are full.

    Those that have run together stay so, as far as that leaves the loads about even. Each part of
    a cell needs a start, a monitor and a copy of the log for itself.
    """
    loads, crews, placements = _Loads.read(ledger), _crews(ledger), []
    if not any(crews):
        return []
    plants = {writer.id: len(writer.owns) for writer in ledger.live()}
    takers: dict[tuple[str, int], list[list[str]]] = defaultdict(list)  # of each cell's islands
    for island in sorted(ledger.vacant, key=lambda one: (-ledger.islands[one].size, one)):
        size, spans = ledger.islands[island].size, ledger.islands[island].spans
        after = partial(loads.usage, more=size)
        crew = min(crews, key=after)
        if spans:
            theirs = takers[spans[-1].writer, spans[-1].rounds.stop]
            if near := [one for one in theirs if after(one) <= after(crew) + _UNEVEN]:
                crew = min(near, key=after)
            else:
                theirs.append(crew)
        owner = min(crew, key=lambda one: (plants[one] + 1) / loads.capacity([one]))
        plants[owner] += 1
        loads.add(crew, size)
        placements.append(Placement(island, owner, [one for one in crew if one != owner]))
    return placements


def relieve(ledger: Ledger, newcomer: Writer) -> list[Placement]:
    """The islands that a late host takes from overloaded ones.

    A move restarts an island's controllers, so a host that keeps its pace loses none.
    """
    loads, own, placements = _Loads.read(ledger), [newcomer.id], []
    movable = {
        writer.id: [one for one in sorted(writer.owns) if ledger.islands[one].successor is None]
        for writer in ledger.live()
        if writer is not newcomer
    }
    while movable:
        giver = max(movable, key=lambda one: loads.usage([one]))
        if (usage := loads.usage([giver])) <= 1:
            break
        sizes = {one: ledger.islands[one].size for one in movable[giver]}
        fitting = [one for one, size in sizes.items() if loads.usage(own, size) < usage]
        if not fitting:
            del movable[giver]
            continue
        island = max(fitting, key=sizes.__getitem__)
        movable[giver].remove(island)
        loads.add([giver, *ledger.islands[island].helpers], -sizes[island])
        loads.add(own, sizes[island])
        placements.append(Placement(island, newcomer.id))
    return placements


def reinforce(ledger: Ledger, newcomer: Writer) -> list[Placement]:
    """A late host with nothing to do joins the smallest crew, if that is short of ``spread``."""
    crews: dict[frozenset[str], list[Placement]] = defaultdict(list)
    for number, island in enumerate(ledger.islands):
        now = island.successor or (island.owner and Placement(number, island.owner, island.helpers))
        if now:
            crew = frozenset([now.owner, *now.helpers])
            crews[crew].append(Placement(number, now.owner, [*now.helpers, newcomer.id]))
    if any(newcomer.id in crew for crew in crews):
        return []
    short = (
        crew for crew in crews if len(crew) < ledger.start.spread and all(map(ledger.is_live, crew))
    )
    smallest = min(short, key=len, default=None)
    return crews[smallest] if smallest else []


def _crews(ledger: Ledger) -> list[list[str]]:
    """Groups of at least ``spread`` hosts, so that a host's peers do not grow with the fleet."""
    writers = [one.id for one in ledger.live() if ledger.heir(one) is None and not one.is_full]
    count = max(1, len(writers) // ledger.start.spread)
    return [writers[first::count] for first in range(count)]
