"""What a run's logs say beside their rows: who ran which rounds, and what they observed."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from gridsieve.records.agenda import Cut
from gridsieve.records.info import Gone, Pace, PublicKeys, RunInfo
from gridsieve.records.observations import ByKind, MissedBeats, Observation, Thinned
from gridsieve.records.parcel import Parcel
from gridsieve.records.segment import Ending, Host, KeySpan, StreamId
from gridsieve.scenario.model import Scenario
from gridsieve.system.caching import cached_property
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS
from gridsieve.system.spans import Span, Spans

HEARTBEAT_ROUNDS = 6  # a heartbeat is judged this long after it was due
UNJUDGED_ROUNDS = HEARTBEAT_ROUNDS + TIMELY_ROUNDS  # a log's last ones may lack their observations


@dataclass(eq=False, kw_only=True)
class Life:
    """One start of some controllers on one machine, as far as it counts."""

    id: StreamId
    cell: StreamId = (0, 0)  # the lives of one cell exchange heartbeats
    seat: int = 0  # what the others of its cell call it
    host: Host
    first_round: int = 0
    rounds: int = 0  # how far its log goes
    successor: int | None = None  # the first round of the life that has taken its place
    end: Ending | None = None
    holes: list[Span] = field(default_factory=list)  # the rounds of segments that are missing
    gone: list[Gone] = field(default_factory=list)
    heard: Spans | None = None  # in older releases, when others may have heard it
    observations: list[Observation] = field(default_factory=list)
    paces: list[Pace] = field(default_factory=list)
    cpu_seconds: float = 0.0
    # Only in older releases could a host come back on another disk than it had left. By node:
    old_disks: set[str] = field(default_factory=set)  # those whose stores lacked a synced write
    late_disks: dict[str, set[str]] = field(default_factory=dict)  # of starts after the run's end

    def missed(self, seat: int) -> list[Span]:
        """The rounds whose heartbeat from that seat did not come in time."""
        missed = (seen for seen in self.observations if isinstance(seen, MissedBeats))
        return [seen.span for seen in missed if seen.peer == seat]


@dataclass(eq=False)
class Track:
    """The way of some islands through the run. Those that have had the same lives share one."""

    rounds: int = 0
    lives: list[Life] = field(default_factory=list)  # that ran any of them, by their first rounds
    # The rounds that count of each stream. Those of earlier epochs come first.
    streams: dict[StreamId, range] = field(default_factory=dict)
    segments: list[KeySpan] = field(default_factory=list)  # that are here, of those streams
    final: set[StreamId] = field(default_factory=set)  # those that logged the last stores
    replaced: dict[StreamId, int] = field(default_factory=dict)  # their stores are void from then

    def unlogged(self) -> Spans:
        """The rounds of which some rows are not here, or may be still to come."""
        tails = ((one.rounds, one.successor or NEVER) for one in self.lives if not one.end)
        return Spans([*tails, *(hole for one in self.lives for hole in one.holes)])

    @cached_property
    def thinned(self) -> dict[int, list[Span]]:
        """By island, the rounds that its judges have ordered to be given up."""
        spans = defaultdict(list)
        for seen in ByKind(one for life in self.lives for one in life.observations)[Thinned]:
            spans[seen.island].append(seen.span)
        return {number: [*Spans(own)] for number, own in spans.items()}


@dataclass(eq=False, kw_only=True)
class History:
    planned: Scenario  # as it was before round 0
    scenario: Scenario  # with the events that were injected, and with its real end
    info: RunInfo
    tracks: list[Track]  # by island
    orders: list[int]  # the indexes of the injected events
    cuts: dict[int, Cut]  # the hijacks that an injected reinstatement has ended
    keys: PublicKeys
    is_taped: bool = False

    @property
    def is_whole(self) -> bool:
        """Whether these logs have all that a complete folder was made of."""
        return self.info.complete

    def renumber(self, stream: StreamId, number: int, parcel: Parcel) -> None:
        """In older releases, a host may have called an event by another index."""

    def unlisted(self, number: int, stores: Iterable[bytes]) -> list[tuple[int, str]]:
        """In older releases, a reinstatement may have been lost with the logs: round and node."""
        return []


def with_its_end(scenario: Scenario, rounds: int) -> Scenario:
    """An open-ended scenario gets the length of its run, or as much more as its events need."""
    if not scenario.open_ended:
        return scenario
    due = [event.at for event in scenario.events]
    profiles = [memoryview(series.rounds).cast("i") for series in scenario.series]
    due += [rows[0] for rows in profiles]
    if scenario.expect:  # a gate needs their ends too
        due += [rows[-1] for rows in profiles]
        ends = (event.until or 0 for event in scenario.events)
        due += [until for until in ends if until < scenario.rounds]
    return replace(scenario, rounds=max(1, rounds, *(at + 1 for at in due)), open_ended=False)
