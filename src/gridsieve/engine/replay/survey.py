"""A first reading of an island's whole tape. It finds damage, and what must be kept for later."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from gridsieve.engine.replay.original import Original
from gridsieve.records import tape
from gridsieve.records.segment import PLANT
from gridsieve.runfolder import tapes
from gridsieve.scenario import event_numbers
from gridsieve.scenario.kinds import KINDS
from gridsieve.scenario.model import Event
from gridsieve.system.rounds import NEVER

KEPT_ROUNDS = 32  # all that a node or the plant gives is kept for so long

Turn = tuple[int, int]  # a round, and a controller's index


@dataclass
class Survey:
    number: int  # the island's, in the live run
    end: int  # the first round that is not to be replayed
    events: list[int]  # its indexes in the live run's scenario
    lost: list[tuple[int, int]]  # the spans of rounds in which some part of it has no tape
    # By controller's index, or PLANT: the rounds whose datagrams or samples are read much later.
    awaited: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    plant_boots: list[tape.PlantBoot] = field(default_factory=list)
    # Each round and controller that was handed a datagram sooner than the virtual engine would.
    # They are listed only for a search.
    early: list[Turn] | None = None
    # What such a search has taken out:
    dropped: frozenset[int] = frozenset()  # events
    deferred: frozenset[Turn] = frozenset()  # of the early ones: those datagrams come a round later

    @property
    def kept_events(self) -> list[int]:
        return [number for number in self.events if number not in self.dropped]

    def items(self, recorded: tapes.Tape, place: int) -> Iterator[tuple[tapes.Start, tape.Item]]:
        """Of a controller or the plant, as they are to be played."""
        waiting: list[tape.Name] = []
        for start, item in recorded.items(place):
            if isinstance(item, tape.Boot):
                waiting = []
            elif isinstance(item, tape.Round):
                item.heard, waiting = waiting + item.heard, []
                if (item.round, place) in self.deferred:
                    waiting = [name for name in item.heard if _is_early(name, item)]
                    item.heard = [name for name in item.heard if not _is_early(name, item)]
            if not (isinstance(item, tape.Order) and item.number in self.dropped):
                yield start, item


def _is_early(name: tape.Name, met: tape.Round) -> bool:
    return name.slot >= 0 and name.round >= met.round


def survey(original: Original, number: int, *, lists_early: bool = False) -> Survey:
    """Raises ``InputError`` if the tape is damaged or too large."""
    island = original.scenario.islands[number]
    try:
        recorded = original.tape(number)
        head, rounds = recorded.head, original.rounds(number)
        recorded.require_room(rounds)
        end = max(0, min(rounds, head.until))
        lost = [(one.logged, min(one.cut, end)) for one in head.starts if not one.ended]
        lost = [(first, until) for first, until in (*lost, (end, rounds)) if first < until]
        numbers = event_numbers(original.scenario)[number]
        found = Survey(number, end, numbers, lost)
        found.early = [] if lists_early else None
        events = [*head.events.values(), *_of_plant(found, recorded)]
        for place, neighbors in enumerate(island.neighbors()):
            events += _of_node(found, recorded, place, neighbors)
        _check_events(events, [original.scenario.events[at] for at in numbers])
    except ValueError as error:
        path = tapes.path(original.folder, number).relative_to(original.folder)
        raise original.refusal(f"{path} is damaged: {error}") from None
    return found


def _of_plant(found: Survey, recorded: tapes.Tape) -> list[Event]:
    """Returns the events that it was given."""
    events, last = [], -1
    for _, item in recorded.items(PLANT):
        match item:
            case tape.PlantBoot():
                found.plant_boots.append(item)
            case tape.Order() if found.plant_boots:
                events.append(item.event)
            case tape.PlantRound() if (
                found.plant_boots and last < item.round < recorded.head.rounds
            ):
                last = item.round
            case _:
                raise ValueError("an operation of the plant is out of place")
    return events


def _of_node(found: Survey, recorded: tapes.Tape, place: int, neighbors: list[int]) -> list[Event]:
    events, last, has_booted = [], -1, False
    for _, item in recorded.items(place):
        match item:
            case tape.Round() if has_booted and last < item.round < recorded.head.rounds:
                last = item.round
                _note_reads(found, item, neighbors)
                if found.early is not None and any(_is_early(one, item) for one in item.heard):
                    found.early.append((item.round, place))
            case tape.Boot():
                has_booted = True
            case tape.Order() if has_booted:
                events.append(item.event)
            case tape.Confirmed() if has_booted:
                pass
            case _:
                raise ValueError("an operation of a controller is out of place")
    return events


def _note_reads(found: Survey, met: tape.Round, neighbors: list[int]) -> None:
    if max([met.sample or 0, *(name.round for name in met.heard)]) >= NEVER:
        raise ValueError("a sample or a datagram is of a round that no run reaches")
    oldest = met.round - KEPT_ROUNDS
    if met.sample is not None and met.sample <= oldest:
        found.awaited[PLANT].add(met.sample)
    for slot, sent, _ in met.heard:
        if slot >= len(neighbors):
            raise ValueError("a datagram came over a link that there is not")
        if sent <= oldest:
            found.awaited[neighbors[slot]].add(sent)


def _check_events(events: Iterable[Event], stated: list[Event]) -> None:
    """Only the island's `stated` events may name code, as the user has been asked about those."""
    specs = {event.attack for event in stated}
    for event in events:
        if event.do not in KINDS or (":" in (event.attack or "") and event.attack not in specs):
            raise ValueError("it has an event that the scenario knows nothing of")
