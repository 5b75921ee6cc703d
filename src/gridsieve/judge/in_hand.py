"""What gensets and batteries could have given, had they been kept at their equal shares.

A genset's ceiling is one step above wherever the controllers have put it, and a battery is empty
when they have emptied it. So the limits that the plant has recorded cannot clear them.
"""

from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.grid import Loads, equal_shares
from gridsieve.judge.recorded import Recorded
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import OFF_SHARE, QUIET, STEP_ROUNDS, Array
from gridsieve.records.rounding import STEP
from gridsieve.scenario.conditions import Conditions

_GRAIN = 2.0**-30  # sums of its multiples are exact, so no seam between chunks can show


class InHand(NamedTuple):
    ceilings: Array  # by round and node
    outrun: Array  # by round and point: its section's loads have risen faster than the ramps


def in_hand(
    chunk: Recorded, sections: Sections, stated: Conditions, loads: Loads, stepped: Array
) -> InHand:
    ceilings, outrun = _ramps(chunk, sections, loads, stepped)
    if any(bus.capacity_kwh for bus in chunk.setting.case.island.buses):
        ceilings = np.where(_squandered(chunk, sections, stated, loads), stated.max_share, ceilings)
    return InHand(ceilings, outrun)


def _squandered(chunk: Recorded, sections: Sections, stated: Conditions, loads: Loads) -> Array:
    """Those that ran empty 200 rounds before they would have at equal shares, until then."""
    empty = sections.of_nodes(chunk.equipment["soc"]) <= STEP
    unspent = np.where(empty, stated.max_share, loads.rated.max_share)
    steered, new = _steered(chunk), chunk.new
    due = _due_shares("due if charged", chunk, sections, loads.rated._replace(max_share=unspent))
    more = np.nan_to_num(chunk.share - due)
    losses = np.nan_to_num(sections.mean(more, steered * chunk.setting.grid.rating_kw)).clip(0)
    more -= sections.of_nodes(losses) + OFF_SHARE + 2 * chunk.setting.grid.sheet.current_error
    # Equal shares are promised only while all of the section's nodes are sound and connected.
    together = sections.together(chunk.setting.timeline.piece[chunk.stretch], chunk.healthy)
    more = np.where(steered & (together == sections.node_count), more, more.clip(max=0))
    debt = chunk.with_history("energy overspent", np.zeros(more.shape))
    debt[new] = _following(np.zeros(more[new].shape), debt[new.start - 1], -more[new])
    lacks = empty & (due > 0) & (debt < 0)
    early = chunk.accrued("emptied early", -debt >= QUIET * due, lacks) > 0
    return chunk.with_history("squandered", early)


def _ramps(chunk: Recorded, sections: Sections, loads: Loads, stepped: Array) -> InHand:
    """A ramp counts only while the scenario has moved faster than it."""
    grid, now, rated = chunk.setting.grid, loads.conditions.max_share, loads.rated.max_share
    if not (own := np.isfinite(grid.ramp_step)).any():
        return InHand(now, np.zeros((len(now), 1), bool))
    if grid.ramps_power:  # the plant has recorded the share that this comes to
        now = np.where(now < rated, np.minimum(now * chunk.voltage, rated), now)
    steered = _steered(chunk)
    due = chunk.with_history("due shares", _due_shares("due", chunk, sections, loads.rated))
    sound, new = chunk.with_history("sound shares", due.copy()), chunk.new
    before = sound[new.start - 1] if new.start else np.fmin(chunk.share[0], due[0])
    falls = _forced_falls(chunk) * stepped[:, None]
    rises = np.where(falls > 0, -falls, grid.ramp_step)
    # Malware or a broken sensor moves it as they moved the real one.
    moved = np.nan_to_num(chunk.share - windows.previous(chunk.share, np.nan))
    aim, rises = np.where(_compromised(chunk), (rated, moved), (due, rises))
    sound[new, own] = _following(aim[new, own], before[own], rises[new, own])

    reach = np.minimum(windows.previous(sound, np.inf).clip(0) + grid.ramp_step, rated)
    behind = sections.of_nodes(sections.reduce(np.logical_or, reach < due, False))
    ceilings = np.where(behind | ~steered, np.maximum(reach, now), rated)
    load_kw = sections.reduce(np.add, loads.conditions.load_kw, 0.0)
    return InHand(ceilings, load_kw > sections.reduce(np.add, reach * grid.rating_kw, 0.0))


def _steered(chunk: Recorded) -> Array:
    """The converters whose controllers may move them. A liar's may, unless malware does."""
    timeline, graph = chunk.setting.timeline, chunk.setting.graph
    accompanied = graph.by_observer(np.logical_or, timeline.connects[chunk.stretch], False)
    return np.asarray(accompanied & chunk.syncs.can_commit & ~_compromised(chunk))


def _compromised(chunk: Recorded) -> Array:
    return np.asarray(chunk.driven | ~chunk.setting.timeline.sensing[chunk.stretch])


def _due_shares(name: str, chunk: Recorded, sections: Sections, rated: Conditions) -> Array:
    """If the steered converters shared what the others leave. One that holds keeps its due."""
    steered = _steered(chunk)
    holds = ~steered & ~_compromised(chunk)
    due = _shared(chunk, sections, rated, steered | holds, chunk.share)
    before = np.where(holds & (chunk.rounds > 0)[:, None], np.nan, due)
    kept = chunk.last_known(name, before)
    if not holds.any():
        return due
    return _shared(chunk, sections, rated, steered, np.where(np.isnan(before), kept, due))


def _shared(
    chunk: Recorded, sections: Sections, rated: Conditions, steered: Array, others: Array
) -> Array:
    limits = rated.min_share, rated.max_share
    found = np.where(steered, 0.0, np.nan_to_num(others).clip(*limits))
    for inside in sections.each():
        nodes = sections.of_nodes(inside)
        rating_kw = nodes * chunk.setting.grid.rating_kw
        demand_kw = (rated.load_kw * inside).sum(axis=1) - (found * rating_kw).sum(axis=1)
        equal = equal_shares(demand_kw, steered * rating_kw, *limits)
        found = np.where(steered & nodes, equal, found)
    return found


def _forced_falls(chunk: Recorded) -> Array:
    """How far each share has fallen in a round, beyond what the setpoints' moves explain."""
    moves = np.nan_to_num(chunk.followed - windows.previous(chunk.followed, np.nan))
    unloading = windows.trailing(np.maximum, moves.max(axis=1, keepdims=True) - moves, STEP_ROUNDS)
    falls = windows.previous(chunk.share, np.nan) - chunk.share
    return np.asarray(np.nan_to_num(falls - unloading / chunk.setting.grid.droop))


def _following(due: Array, before: Array, rises: Array) -> Array:
    """Shares that follow ``due`` from ``before`` on, and rise by at most so much in each round."""
    due, before, rises = (np.round(one / _GRAIN) * _GRAIN for one in (due.clip(0), before, rises))
    climb = rises.cumsum(axis=0)
    return np.asarray(climb + np.minimum(before, np.minimum.accumulate(due - climb)))
