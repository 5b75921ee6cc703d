"""What a run leaves untested while an island or a node is away, as when its host or rig is lost.

Such rounds are a measured fault, which the controllers are not blamed for. But `held` says that
the scenario ran, so they must be few, and must not have taken an event with them.
"""

from collections.abc import Collection, Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np

from gridsieve.judge.case import CaseHit
from gridsieve.judge.measured import LATE_ORDER
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER, PHYSICS, QUIET, Array
from gridsieve.judge.verdict import Liar
from gridsieve.records.faults import lost_disk
from gridsieve.scenario.model import Event

_MOST_AWAY_S = 2.0  # of the grid's time, in all outages together
_LEAST_SETTLED = 0.1  # what takeovers must leave of the rounds in which agreement is due,
_MOST_SETTLING = 5 * QUIET  # once they have taken so many
_NEVER_RAN = "was not simulated, because of a measured fault"


class _Outage(NamedTuple):
    rounds: range
    is_start: bool  # in 0.5.0, a node waited for its turn, and then took up all that was in force

    def took(self, start: int, until: int) -> bool:
        """Whether an event was not run in full."""
        if self.is_start:
            return start in self.rounds and until <= self.rounds.stop
        return start in self.rounds or until in self.rounds

    def took_from_a_node(self, start: int, until: int) -> bool:
        """An event's end may be a step of its own, such as a restart on an empty disk."""
        return until in self.rounds or self.took(start, until)


def _spells(setting: Setting, nodes: Array) -> list[range]:
    whole = np.asarray(nodes.all(axis=1) & ~setting.timeline.thinned)
    return [range(*span) for span in setting.timeline.spells(whole)]


def _outages(setting: Setting, nodes: Array) -> list[_Outage]:
    found = []
    for spell in _spells(setting, nodes):
        is_start = spell.start + 1 in setting.case.resumed
        if rounds := spell[1:] if is_start else spell:
            found.append(_Outage(rounds, is_start))
    return found


def unrun_events(setting: Setting) -> set[int]:
    """The events that began or ended while it had no plant, or while a node of theirs was dead."""
    timeline, found = setting.timeline, set()
    outages = _outages(setting, timeline.plantless)
    dead = {
        name: _outages(setting, timeline.unrecorded[:, [node]])
        for node, name in enumerate(setting.graph.names)
    }
    for hit in setting.case.hits:
        if hit.event.kind.moves_grid:
            is_unrun = any(one.took(hit.start, hit.until) for one in outages)
        else:
            own = outages + dead.get(hit.node, [])
            is_unrun = any(one.took_from_a_node(hit.start, hit.until) for one in own)
        if is_unrun:
            found.add(hit.number)
    return found


def unrun_row(setting: Setting) -> int | None:
    """The first round in which a profile was to change while it had no plant."""
    outages = _outages(setting, setting.timeline.plantless)
    return min((at for one in outages for at in _first_changes(setting, one.rounds)), default=None)


def _first_changes(setting: Setting, span: range) -> Iterator[int]:
    """Of each profile that has one in these rounds."""
    for series in setting.case.settings.series:
        rounds, values = np.frombuffer(series.rounds, np.intc), np.frombuffer(series.values)
        changes = rounds[np.diff(values, prepend=np.nan) != 0]
        yield from changes[(changes >= span.start) & (changes < span.stop)][:1].tolist()


def problems(setting: Setting, liars: Collection[Liar]) -> list[str]:
    end = _due_until(setting)
    found = _of_a_rig(setting) if setting.case.settings.rig else _of_a_host(setting, end)
    found += _of_restarts(setting, end)
    found += islice(_skipped_rounds(setting), 1)
    found += islice(_unsimulated_events(setting, liars, end), 1)
    found += islice(_lost_isolations(setting, liars), 1)
    if (row := unrun_row(setting)) is not None and row < end:
        found.append(f"{setting.case.island.name}: a profile's row for round {row} {_NEVER_RAN}")
    return found


def _due_until(setting: Setting) -> int:
    """The island's end. That is where its host ended, if it was given a ``stop`` of its own."""
    case, outages = setting.case, _spells(setting, setting.timeline.away)
    is_meant = any(host.asked_to_stop for host in case.run.hosts if host.islands)
    if is_meant and outages and outages[-1].stop == case.rounds:
        return outages[-1].start
    return case.rounds


def _of_a_rig(setting: Setting) -> list[str]:
    """A rig that stays away has cut the run short, and one that was mostly away left no test."""
    case, outages = setting.case, _spells(setting, setting.timeline.plantless)
    if outages and outages[-1].stop == case.rounds:
        return [f"{case.island.name} was without its rig from round {outages[-1].start} to the end"]
    if 2 * (away := sum(map(len, outages))) > case.rounds:
        return [f"{case.island.name} was without its rig in {away} of {case.rounds} rounds"]
    return []


def _of_a_host(setting: Setting, end: int) -> list[str]:
    """Short rounds can make a whole run shorter than 2 s, so most of them must have run, too."""
    case = setting.case
    outages = [one for one in _outages(setting, setting.timeline.away) if one.rounds.start < end]
    away, round_s = sum(len(one.rounds) for one in outages), case.settings.round_ms / 1000
    if away * round_s <= _MOST_AWAY_S and away <= max(end - away, QUIET):
        return []
    return [
        f"{case.island.name} was away for {away * round_s:g} s of the grid's time, so its scenario "
        f"did not run in full: {away} of {end} rounds, the first of them {outages[0].rounds.start}"
    ]


def _of_restarts(setting: Setting, end: int) -> list[str]:
    """After each takeover, the controllers have time to agree. An epoch may end within it."""
    name = setting.case.island.name
    epochs = [one for one in setting.case.run.cell_of(name).epochs if one.first_round < one.until]
    settled = sum(max(0, min(one.until, end) - one.first_round - QUIET) for one in epochs)
    settling = end - QUIET - settled if len(epochs) > 1 else 0
    if settling <= _MOST_SETTLING or settled >= _LEAST_SETTLED * end:
        return []
    return [
        f"{name} was taken over or resumed {len(epochs) - 1} times, which left only {settled} of "
        f"its {end} rounds in which its controllers had had time to agree"
    ]


def _skipped_rounds(setting: Setting) -> Iterator[str]:
    for rounds in setting.case.skipped:
        name, span = setting.case.island.name, f"from {rounds.start} until {rounds.stop}"
        yield f"a resume skipped the rounds of {name} {span}, so a promise may have broken unseen"


def _lost_isolations(setting: Setting, liars: Collection[Liar]) -> Iterator[str]:
    """No promise is due once every disk is gone. But the scenario did not ask for that."""
    lossy = [one for one in setting.case.faults if one.kind == "restart" and lost_disk(one.detail)]
    for outage in _spells(setting, setting.timeline.unrecorded):
        round = outage.start
        wiped = {one.node for one in lossy if one.start < outage.stop and round < one.until}
        for liar in liars if len(wiped) == setting.graph.size else ():
            orders = setting.faults.reinstated[setting.graph.index[liar.node]]
            is_lifted = any(liar.first_lie < at <= round for at in orders)
            if liar.isolated_by and liar.first_lie < round and not is_lifted:
                yield f"the isolation of {liar.node} was lost with every disk, after round {round}"


def _unsimulated_events(setting: Setting, liars: Collection[Liar], end: int) -> Iterator[str]:
    """A node that is away is cut off anyway, so a ``cut`` or ``link`` needs only one of its own."""
    case, absences = setting.case, _Absences(setting, liars, end)
    hits = {(hit.number, hit.node): hit for hit in case.hits}
    for number, event in case.events:
        named = event.named if event.at < end else []
        missed = [node for node in named if absences.took(event, node, hits.get((number, node)))]
        is_subsumed = event.do in ("cut", "link") and len(missed) < len(named)
        if missed and not is_subsumed:
            yield f"{missed[0]}: event {number} ({event.do} at round {event.at}) {_NEVER_RAN}"


class _Absences:
    """When an island's plant and each of its nodes were away, and which orders came too late."""

    def __init__(self, setting: Setting, liars: Collection[Liar], end: int) -> None:
        timeline, self._end = setting.timeline, end
        self._isolated = {liar.node for liar in liars if liar.isolated_by}
        self._unheard = {(liar.event, liar.node) for liar in liars if not liar.neighbors}
        self._silences = [fault for fault in setting.case.faults if fault.kind == "silence"]
        late = (fault for fault in setting.case.faults if fault.kind == LATE_ORDER)
        self._untold = {(fault.start, fault.node) for fault in late}
        self._plantless = _outages(setting, timeline.plantless)
        self._away = {
            name: [one.rounds for one in _outages(setting, timeline.away[:, [node]])]
            for node, name in enumerate(setting.graph.names)
        }

    def took(self, event: Event, node: str, hit: CaseHit | None) -> bool:
        """A hijack has been had once its liar is isolated, or the time to notice any lie is up."""
        outages = self._away.get(node, [])
        if hit is None:
            return (event.at, node) in self._untold or any(event.at in one for one in outages)
        if event.kind.stops:  # its row is the record of its signal
            return False
        if event.kind.moves_grid:
            steps = [at if at < self._end else NEVER for at in (hit.start, hit.until)]
            return any(outage.took(*steps) for outage in self._plantless)
        due = range(hit.start, min(hit.until, self._end))
        away = sum(len(range(max(due.start, o.start), min(due.stop, o.stop))) for o in outages)
        if (hit.number, node) in self._unheard and any(
            one.peer == node and one.start < due.stop and due.start < one.until
            for one in self._silences
        ):
            return True
        is_open = event.do == "hijack" and node not in self._isolated
        needed = min(PHYSICS, (event.until or NEVER) - event.at) if is_open else 1
        return away > 0 and len(due) - away < needed
