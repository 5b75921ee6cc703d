"""When an island is outside what the promises assume. The judge's own code says so."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import cast

import numpy as np

from gridsieve.gathering.course import long_spikes
from gridsieve.judge.case import Case, CaseHit
from gridsieve.judge.disks import Syncs
from gridsieve.judge.grid import LOADING, Loads, StatedGrid
from gridsieve.judge.measured import FaultSpan
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import HOPS, NEVER, QUIET, Array
from gridsieve.records.info import RunInfo
from gridsieve.scenario.conditions import changes
from gridsieve.scenario.model import Limits, Scenario
from gridsieve.tools.check.margins import standing
from gridsieve.tools.check.result import Assumption, ForeseenDeparture, Stage
from gridsieve.tools.check.words import listing

__all__ = [
    "MOST_CONTROLLERS",
    "MOST_HOPS",
    "MOST_LOAD",
    "departures",
    "foreseen",
    "quiet_rounds",
    "stopped",
]

MOST_CONTROLLERS = 64  # in an island that is tried, or drawn
MOST_HOPS = HOPS  # the news of an isolation is promised to go this far
MOST_LOAD = LOADING

State = dict[Assumption, str]  # what is wrong, in words


def foreseen(part: Scenario) -> Setting:
    """What the judge would know of a run in which each event happened as it is written."""
    hits = [
        CaseHit(event.at, number, node, NEVER if event.until is None else event.until, event, None)
        for number, event in enumerate(part.events)
        for node in dict.fromkeys(event.named)
    ]
    hits.sort(key=lambda hit: hit[:3])
    faults = []
    # Long spikes follow from the seed, and may leave a node alone with compromised ones.
    if not part.open_ended and any(hit.event.kind.compromises for hit in hits):
        faults = [
            FaultSpan(one.kind, one.round, one.until or NEVER, one.node, one.peer or "")
            for one in long_spikes(part, part.rounds)
        ]
    run = RunInfo(engine="virtual")
    return Setting(Case(Path(), part, run, part.rounds, faults=faults, hits=hits))


def stopped(setting: Setting) -> list[str]:
    return [setting.graph.names[at] for at in np.flatnonzero(setting.timeline.stopped.any(axis=0))]


def quiet_rounds(setting: Setting) -> int:
    lulls = np.diff(setting.timeline.marks, append=setting.case.rounds)
    return int((lulls - QUIET).clip(0).sum())


def _event_states(setting: Setting) -> Iterator[tuple[int, State]]:
    island = setting.case.island
    timeline, names = setting.timeline, island.nodes
    lone = [name for name, row in zip(names, island.neighbors(), strict=True) if not row]

    can_commit = Syncs(setting.faults.disks, timeline.starts).can_commit

    def named(nodes: Array) -> str:
        return listing([names[node] for node in np.flatnonzero(nodes)])

    for at, round in enumerate(timeline.starts.tolist()):
        state: State = {
            cast("Assumption", name): setting.reason(name, at)
            for name, left in setting.left.items()
            if left[at]
        }
        if lone:
            state["unlinked"] = f"without any link, the setpoint of {listing(lone)} must be held"
        present, piece = timeline.healthy[at] & timeline.running[at], timeline.piece[at]
        pieces, sizes = np.unique(piece[present], return_counts=True)
        if len(pieces) > 1:
            smallest = named(present & (piece == pieces[sizes.argmin()]))
            state["connected"] = (
                f"the healthy nodes are in {len(pieces)} pieces; the smallest is {smallest}"
            )
        if (slow := ~can_commit[at]).any():
            state["disk"] = f"the setpoint of {named(slow)} cannot be committed in time"
        yield round, state


def _load_states(part: Scenario) -> Iterator[tuple[int, State]]:
    (island,) = part.islands
    grid = StatedGrid(part, island)
    for rounds, conditions in changes(part, island):
        excessive, total_kw = Loads(grid, conditions).excessive, conditions.load_kw.sum(axis=1)
        for at in np.flatnonzero(np.r_[True, excessive[1:] != excessive[:-1]]).tolist():
            words = (
                f"the net load of {total_kw[at]:.1f} kW is beyond {LOADING} of "
                "what the converters can give or take"
            )
            yield rounds[at], {"load": words} if excessive[at] else {}


def _steady_state(stage: Stage, limits: Limits) -> State:
    cause, steady, (low, high) = standing(stage), stage.steady, limits.voltage
    if steady is None:
        what = "converters' limits leave too little" if stage.limited else "lines are too weak"
        return {"steady_state": f"the {what} for any steady state with equal shares"}
    if cause == "voltage":
        worst = steady.lowest_bus if steady.lowest_bus.voltage < low else steady.highest_bus
        words = f"equal shares put {worst.bus} at {worst.voltage:.4f}, outside {low:g} to {high:g}"
    else:
        words = f"the equal share is {steady.share:.3f}, beyond {limits.share:g}"
    return {"steady_state": words} if cause else {}


def _stretches(states: Iterable[tuple[int, State]], rounds: int) -> list[ForeseenDeparture]:
    """Join the states that follow each other. A stretch keeps the words of its start."""
    found: list[ForeseenDeparture] = []
    going: dict[Assumption, ForeseenDeparture] = {}
    for round, state in states:
        if round >= rounds:
            break
        for assumption in going.keys() - state.keys():
            going.pop(assumption).until = round
        for assumption, words in state.items():
            if assumption not in going:
                found.append(
                    ForeseenDeparture(assumption=assumption, start=round, until=rounds, words=words)
                )
                going[assumption] = found[-1]
    return found


def departures(setting: Setting, turns: list[Stage]) -> list[ForeseenDeparture]:
    part = setting.case.settings
    steady = ((stage.round, _steady_state(stage, part.limits)) for stage in turns)
    timelines = (_load_states(part), steady, _event_states(setting))
    found = [one for states in timelines for one in _stretches(states, part.rounds)]
    return sorted(found, key=lambda one: one.start)
