"""Where an order to stop has ended a cell, from the last segment of each start of its hosts."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from gridsieve.legacy.hostlogs.segment import Outlines, Segment
from gridsieve.records.info import ON_TIME, Cell
from gridsieve.records.segment import SegmentKey


def together(cells: list[Cell]) -> list[list[int]]:
    """The hosts that an order ends in one round: a cell's, and all in strict time at one pace."""
    strict: dict[float, list[int]] = defaultdict(list)
    for cell in cells:
        if not cell.waited:
            strict[cell.slowdown] += cell.hosts
    return [*strict.values(), *(cell.hosts for cell in cells if cell.waited)]


def reached(found: Outlines, ends: list[Segment], round_ms: float, due: int) -> int:
    """How far any of these starts had got when the wall clock had this round due.

    The end that was confirmed counts as reached, though a host may have been held up on its way.
    A host that has rejoined only since then had got nowhere, and its own end confirms nothing.
    """

    def position(end: Segment) -> int:
        life = end.key.stream, end.key.epoch
        if (*life, 0, end.key.number + 1) not in found.spans:  # its pace may be in what is missing
            return due
        own = (one for one in found.telling if (one.key.stream, one.key.epoch) == life)
        clock = Cell([], paces=[ON_TIME, *(pace for one in own for pace in one.paces)])
        return min(due, math.ceil(clock.round_at(due * round_ms / 1000, round_ms)))

    begun = [end for end in ends if not end.key.epoch or end.key.epoch < position(end)]
    confirmed = max((end.stop_end for end in begun), default=0)
    then = {end.key: position(end) for end in begun}
    ran = (end for end in ends if end.rounds > end.key.epoch)
    return max((min(end.rounds, max(then.get(end.key, 0), confirmed)) for end in ran), default=0)


def stop_of(
    ends: list[Segment], gathered: int, starts: Iterable[int], reach: Callable[[int], int]
) -> int | None:
    """No stop takes back a round that is ``gathered`` already, or that began an injected event.

    That event may have been confirmed while its hosts were cut off from those who stopped.
    """
    begun = next((at + 1 for at in sorted(starts, reverse=True) if ran_past(at, ends)), 0)
    return min(
        (round for round in _obeyed(ends, reach) if round >= max(gathered, begun)), default=None
    )


def ran_past(round: int, ends: list[Segment]) -> dict[int, int]:
    """By host that did, how far it ran."""
    past = (one for one in ends if one.rounds > max(round, one.key.epoch))
    return {one.key.stream: one.rounds for one in sorted(past, key=lambda one: one.rounds)}


def _obeyed(ends: list[Segment], reach: Callable[[int], int]) -> Iterator[int]:
    """The rounds in which an order ended the cell, and not just a host that was cut off.

    It did if host 0 had obeyed by then, or more hosts had than went on. A start that had been
    replaced by then speaks for no host.

    A host that is behind its cell obeys in a round that the others may have run before the order
    was given. So the cell ends no sooner than any host had ``reached`` by then.
    """
    starts = [one.key for one in ends]
    stopped = [
        one
        for one in ends
        if (one.stopped or one.end == "asked")
        and not any(one.key < key < SegmentKey(one.key.stream, one.rounds, 0) for key in starts)
    ]
    for round in {one.rounds for one in stopped}:
        obeyed = {one.key.stream for one in stopped if one.rounds <= round}
        further = ran_past(round, ends)
        if 0 in obeyed or len(obeyed) > len(further.keys() - obeyed):
            ordered = max(one.stop_round for one in stopped if one.rounds <= round)
            yield max(round, min(reach(ordered), max(further.values(), default=round)))
