"""What one host can tell an operator while the rounds run, beyond what its terminal shows."""

import re
from bisect import insort
from collections import Counter
from collections.abc import Container, Iterable, Iterator
from typing import Any, Final

import msgspec

from gridsieve.records import observations as seen
from gridsieve.records.info import RunInfo
from gridsieve.records.observations import SLOW_SYNC_ROUNDS, Marked, Mishap, Observation
from gridsieve.runfolder.tables import Hit
from gridsieve.scenario.kinds import KINDS
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS

_MARK_NOTE: Final = re.compile(rb'\n(\[\d+, \d+, \d+, "verdict", "(?!left_out|counted).*)')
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


class Bulletin:
    """It tells the events of the ``islands`` whose plants run here, and all else that it sees."""

    def __init__(
        self, scenario: Scenario, host: int, islands: list[int], nodes: Container[str] = ()
    ) -> None:
        """``nodes`` are the controllers that run here."""
        self._nodes = nodes
        self._islands = scenario.islands
        self._host = host
        self._own = {scenario.islands[number].name for number in islands}
        self._planned: list[tuple[Mishap, int | None]] = []  # the next is the last
        self._alike: Counter[Mishap] = Counter()
        self._spans: dict[tuple[object, ...], tuple[int, int]] = {}  # the latest, by what and whom
        self._running: dict[str, int] = {}  # since when, by node; and the machine under no name
        self.plan(scenario.events[::-1])

    def plan(self, events: Iterable[Event]) -> None:
        for event in events:
            if event.do in PLANNED_KINDS:
                for node in dict.fromkeys(event.named):
                    if node.partition("/")[0] in self._own:
                        mishap = Mishap(event.at, self._host, event.do, node, planned=True)
                        is_here = event.kind.target == "plant" or node in self._nodes
                        missed_at = event.until if is_here else None
                        ordinal = self._alike[mishap]
                        self._alike[mishap] += 1
                        mishap = msgspec.structs.replace(mishap, ordinal=ordinal)
                        insort(self._planned, (mishap, missed_at), key=lambda one: -one[0].round)

    def due(self, rounds: int, first: int = 0) -> Iterator[Mishap]:
        """The planned faults that have begun in so many rounds, each once.

        This host does not carry out those that were over by its ``first`` round.
        """
        while self._planned and self._planned[-1][0].round < rounds:
            mishap, missed_at = self._planned.pop()
            if missed_at is None or first < missed_at:
                yield mishap

    def faults(self, observations: list[Observation]) -> Iterator[Mishap]:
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
                    yield Mishap(round, self._host, kind, node, peer)

    def marks(self, notes: Iterable[tuple[int, bytes]]) -> Iterator[Marked]:
        """From ``raw.Notes``, by island."""
        for island, lines in notes:
            if found := _MARK_NOTE.findall(lines):
                nodes = self._islands[island].nodes
                changes: list[Any] = msgspec.json.decode(b"[%s]" % b",".join(found))
                for round, observer, subject, _, mark, reason, _ in changes:
                    yield Marked(round, nodes[observer], nodes[subject], mark, reason)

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


def carried_out(scenario: Scenario, run: RunInfo, hits: Iterable[Hit]) -> Iterator[Mishap]:
    """The planned faults on hosts that ran to the end, of islands whose plant's host did not."""
    untold = {
        name: at for at, host in enumerate(run.hosts) if not host.final for name in host.islands
    }
    running = {node for host in run.hosts if host.final for node in host.nodes}
    alike = Counter[Mishap]()
    for hit in hits:
        event, host = scenario.events[hit.event], untold.get(hit.node.partition("/")[0])
        is_at_the_node = event.do in PLANNED_KINDS and event.kind.target != "plant"
        if host is not None and hit.node in running and is_at_the_node:
            mishap = Mishap(event.at, host, event.do, hit.node, planned=True)
            yield msgspec.structs.replace(mishap, ordinal=alike[mishap])
            alike[mishap] += 1
