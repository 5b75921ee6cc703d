"""What happened to an island's buses, as the rows of its timeline and its ring."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import Any, Final

from gridsieve.judge.case import Case
from gridsieve.scenario.kinds import KINDS
from gridsieve.tools.archive import ArchivedHit, IslandArchive, as_hits
from gridsieve.tools.report import ring

Hits = Mapping[str, Sequence[ArchivedHit]]  # by a bus's full name, in the order of time

LOADS: Final = "loads"  # the lane that all load steps share

_MOST_IN_A_LANE: Final = 2000


def happened(archived: IslandArchive, case: Case | None) -> Hits:
    """The scenario's events, and the faults that were measured or told from outside."""
    faults = as_hits(case.every_fault() if case else [])
    own = {
        bus: [*archived.hits.get(bus, []), *faults.get(bus, [])] for bus in archived.island.points
    }
    return {bus: sorted(hits, key=lambda hit: hit.round) for bus, hits in own.items() if hits}


def turning_points(hits: Hits) -> list[int]:
    """The rounds in which anything began or ended: attacks and broken sensors first, loads last."""
    every = sorted(
        (hit for own in hits.values() for hit in own),
        key=lambda hit: (not KINDS[hit.do].compromises, hit.do == "load", hit.round),
    )
    return [at for hit in every for at in (hit.round, hit.first_lie, hit.until) if at is not None]


def rows(hits: Hits, first: int, end: int) -> list[dict[str, Any]]:
    """Those that touch the rounds from ``first`` up to ``end``."""
    step = (end - first) // _MOST_IN_A_LANE + 1
    loads = {
        hit.round // step: hit for own in hits.values() for hit in own if hit.do == "load"
    }.values()
    lanes: dict[str, Iterable[ArchivedHit]] = {
        bus: [hit for hit in own if hit.do != "load"] for bus, own in hits.items()
    }
    return [
        row | {"node": name}
        for name, own in (lanes | {LOADS: loads}).items()
        for row in _lane([hit for hit in own if hit.round < end and _until(hit, end) > first], end)
    ]


def _until(hit: ArchivedHit, end: int) -> int:
    return min(hit.until or end, end) if KINDS[hit.do].lasts else hit.round + 1


def _lane(hits: list[ArchivedHit], end: int) -> Iterator[dict[str, Any]]:
    """Events of one round share a label, which lasts while all do, with room until the next."""
    groups = [list(same) for _, same in groupby(hits[:_MOST_IN_A_LANE], lambda hit: hit.round)]
    for same, room in zip(groups, [*(same[0].round for same in groups[1:]), end], strict=False):
        lasts = min(_until(hit, end) for hit in same)
        for hit in same:
            labelled = hit is same[-1] and hit.do != "load"
            yield {
                "cause": ring.cause(hit.do),
                "what": hit.what,
                "round": hit.round,
                "until": _until(hit, end),
                "label": ", ".join(dict.fromkeys(one.what for one in same)) if labelled else "",
                "room": room,
                "lasts": lasts,
            }
