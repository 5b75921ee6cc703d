"""Which node is down or paused when, and on which disk it comes back.

Crashes and pauses may overlap. A node is down while any crash holds it, and starts again only
when no pause holds it either. The disks of all the crashes of one outage are applied in turn.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from typing import TYPE_CHECKING, Literal, NamedTuple

from gridsieve.faults.seeds import derive

if TYPE_CHECKING:
    from collections.abc import Iterator

    from gridsieve.scenario.model import Event, Scenario

Action = Literal["kill", "start", "pause", "wake"]


class Step(NamedTuple):
    """Something to do to a node before it runs ``round``."""

    round: int
    place: int  # the controller's index in its island
    action: Action
    disks: list[tuple[str, int]]  # for a start: the arguments of each ``Drive.crash`` due first


def holds(scenario: Scenario) -> dict[str, list[Event]]:
    """The crashes and pauses of any node."""
    held: dict[str, list[Event]] = defaultdict(list)
    for event in scenario.events:
        if event.kind.target == "process":
            for node in event.nodes:
                held[node].append(event)
    return held


def steps(part: Scenario) -> list[Step]:
    """What happens to the nodes of a one-island scenario, by round. All start out running."""
    held = holds(part)
    return sorted(
        step
        for index, node in enumerate(part.islands[0].nodes)
        for step in steps_of(part.seed, index, node, held[node])
        if step.round < part.rounds
    )


def steps_of(seed: int, index: int, node: str, events: list[Event]) -> Iterator[Step]:
    """Of one node, from the crashes and pauses that name it."""
    edges: dict[int, list[Event]] = defaultdict(list)
    for event in events:
        edges[event.at].append(event)
        if event.until is not None:
            edges[event.until].append(event)
    down = paused = False
    active = Counter[str]()
    disks: list[tuple[str, int]] = []
    for round in sorted(edges):
        for event in edges[round]:
            active[event.do] += 1 if event.at == round else -1
            if event.do == "crash" and event.until == round:
                disks.append((event.disk, derive(seed, node, "disk", event.at, round)))
        active = +active
        if down:
            if not active:
                yield Step(round, index, "start", disks)
                down, disks = False, []
        elif "crash" in active:
            yield Step(round, index, "kill", [])
            down, paused = True, False
        elif paused != ("pause" in active):
            paused = not paused
            yield Step(round, index, "pause" if paused else "wake", [])
