"""The faults that an operator is told of, each once and as it begins."""

from bisect import insort
from collections import defaultdict
from collections.abc import Iterator
from typing import Final

from msgspec.structs import replace

from gridsieve.records import observations as seen
from gridsieve.records.observations import SLOW_SYNC_ROUNDS, Mishap, Observation
from gridsieve.scenario.kinds import KINDS
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

# By observation: its kind, and the rounds for which it must have lasted.
_KINDS: Final[dict[type[Observation], tuple[str, int]]] = {
    seen.Killed: ("killed", 0),
    seen.Stopped: ("stopped", 0),
    seen.SlowSync: ("slow_sync", 0),
    seen.NoRig: ("no_plant", 0),
    seen.MonitorGap: ("frozen", TIMELY_ROUNDS + 1),
    seen.Undelivered: ("silence", 0),
    seen.MissedBeats: ("silence", TIMELY_ROUNDS + 1),
}
OBSERVED_KINDS: Final = [*(kind for kind, _ in _KINDS.values()), "restart"]
PLANNED_KINDS: Final = [do for do in KINDS if do not in ("load", "limit", "restore", "reinstate")]


class PlannedFaults:
    def __init__(self, scenario: Scenario) -> None:
        self._names = [island.name for island in scenario.islands]
        self._due: dict[str, list[Event]] = defaultdict(list)  # by island; the next is the last
        self._injected: dict[int, dict[int, tuple[int, Event]]] = defaultdict(dict)
        self._told: set[tuple[int, int]] = set()  # of those: the island and the index
        self._moved: dict[tuple[int, int], seen.Scheduled] = {}  # likewise
        self._killed: dict[str, dict[str, int]] = defaultdict(dict)  # by island and node: the round
        self._unsent: dict[str, list[Event]] = defaultdict(list)  # crashes and pauses of those
        for event in scenario.events:
            for name, part in event.by_island().items():
                insort(self._due[name], part, key=lambda one: -one.at)

    def move(self, moved: seen.Scheduled) -> None:
        """It is logged before its order is posted."""
        self._moved[moved.island, moved.event] = moved

    def post(self, posted: seen.OrderPosted, event: Event) -> None:
        """Each epoch posts it anew, and may have it in time though the last did not."""
        part, key = event.by_island().get(self._names[posted.island]), (posted.island, posted.order)
        if part is not None and key not in self._told:
            part = self._moved[key].applied_to(part) if key in self._moved else part
            self._injected[posted.island][posted.order] = posted.round, part

    def kill(self, killed: seen.Killed) -> None:
        """Until its island restarts, no signal can crash or pause that node."""
        self._killed[killed.node.partition("/")[0]][killed.node] = killed.round

    def restart(self, island: int, first: int, host: int) -> Iterator[Mishap]:
        """An epoch begins. It carries out what is in force of the signals that were not sent."""
        self._killed.pop(name := self._names[island], None)
        for event in self._unsent.pop(name, []):
            if event.active(first):
                yield Mishap(first, host, event.do, event.nodes[0], planned=True)

    def due(self, island: int, rounds: range, host: int) -> Iterator[Mishap]:
        """Those that have begun before the last of these rounds. Earlier ones are passed over."""
        name = self._names[island]
        planned, injected = self._due[name], self._injected[island]
        begun = []
        while planned and planned[-1].at < rounds.stop:
            begun.append((planned[-1].at, planned.pop()))
        for number in [number for number, (round, _) in injected.items() if round < rounds.stop]:
            self._told.add((island, number))
            begun.append(injected.pop(number))
        for round, event in begun:
            if event.do in PLANNED_KINDS and event.at >= rounds.start:
                for node in dict.fromkeys(event.named):
                    if event.kind.stops and self._killed[name].get(node, NEVER) < round:
                        self._unsent[name].append(replace(event, nodes=[node]))
                    else:
                        yield Mishap(round, host, event.do, node, planned=True)


class ObservedFaults:
    """Of one host of a cell. ``crew`` has the cell's hosts by seat."""

    def __init__(self, host: int, crew: list[int]) -> None:
        self._crew = crew
        self._host = host
        self._spans: dict[tuple[object, ...], tuple[int, int]] = {}  # the latest, by what and whom
        self._running: dict[str, int] = {}  # since when, by node; and the machine under no name

    def among(self, observations: list[Observation]) -> Iterator[Mishap]:
        """What lasts is observed piece by piece, and told once."""
        for one in observations:
            if isinstance(one, seen.Stopped | seen.Continued | seen.Signalled):
                self._running[one.node] = NEVER if isinstance(one, seen.Stopped) else one.round
            elif isinstance(one, seen.MonitorGap) and one.until - one.round >= SLOW_SYNC_ROUNDS:
                self._running[""] = one.until
        for one in observations:
            if type(one) in _KINDS and not self._is_of_a_pause(one):
                kind, shortest = _KINDS[type(one)]
                node, peer = getattr(one, "node", None), getattr(one, "peer", None)
                round: int | None = one.round
                if isinstance(one, seen.Lasting):
                    round = self._begun((kind, node, peer), one, max(shortest, 1))
                if round is not None:
                    host = None if peer is None else self._crew[peer]
                    yield Mishap(round, self._host, kind, node, host)

    def _is_of_a_pause(self, one: Observation) -> bool:
        """That stops the thread that syncs. A slow disk shows once it has run again for a while."""
        if not isinstance(one, seen.SlowSync):
            return False
        since = max(self._running.get(name, 0) for name in (one.node, ""))
        return one.until - since <= SLOW_SYNC_ROUNDS

    def _begun(self, key: tuple[object, ...], piece: seen.Lasting, shortest: int) -> int | None:
        """The first round of its span, if this is the piece that makes that long enough."""
        first, until = self._spans.get(key, (0, -1))
        if until < piece.round:
            first = until = piece.round
        self._spans[key] = first, max(until, piece.until)
        return first if until - first < shortest <= piece.until - first else None
