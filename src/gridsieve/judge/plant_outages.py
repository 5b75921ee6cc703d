"""What a run leaves untested while a whole island is away, as when its plant's host or rig is lost.

Such rounds are a measured fault, which the controllers are not blamed for. But the grid was
neither steered nor seen in them.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER, PHYSICS, QUIET, START_UP, Array
from gridsieve.judge.verdict import Liar


def _outages(setting: Setting, nodes: Array) -> list[range]:
    whole = np.asarray(nodes.all(axis=1) & ~setting.timeline.thinned)
    return [range(*span) for span in setting.timeline.spells(whole)]


def unrun_events(setting: Setting) -> set[int]:
    """The events that began or ended while it had no plant, or while a node of theirs was dead."""
    timeline = setting.timeline
    outages = _outages(setting, timeline.plantless)
    dead = {
        name: _outages(setting, timeline.unrecorded[:, [node]])
        for node, name in enumerate(setting.graph.names)
    }
    return {
        hit.number
        for hit in setting.case.hits
        for outage in outages + ([] if hit.event.kind.moves_grid else dead.get(hit.node, []))
        if hit.start in outage or hit.until in outage
    }


def unrun_row(setting: Setting) -> int | None:
    """The first round in which a profile was to change while it had no plant."""
    outages = _outages(setting, setting.timeline.plantless)
    return min((at for outage in outages for at in _first_changes(setting, outage)), default=None)


def _first_changes(setting: Setting, outage: range) -> Iterator[int]:
    """Of each profile that has one in these rounds."""
    for series in setting.case.settings.series:
        rounds, values = np.frombuffer(series.rounds, np.intc), np.frombuffer(series.values)
        changes = rounds[np.diff(values, prepend=np.nan) != 0]
        yield from changes[(outage.start <= changes) & (changes < outage.stop)][:1].tolist()


def problems(setting: Setting, liars: Iterable[Liar]) -> list[str]:
    return _of_a_rig(setting) if setting.case.settings.rig else _of_a_host(setting, liars)


def _of_a_rig(setting: Setting) -> list[str]:
    """A rig that stays away has cut the run short, and one that was mostly away left no test."""
    case, outages = setting.case, _outages(setting, setting.timeline.plantless)
    if outages and outages[-1].stop == case.rounds:
        return [f"{case.island.name} was without its rig from round {outages[-1].start} to the end"]
    if 2 * (away := sum(map(len, outages))) > case.rounds:
        return [f"{case.island.name} was without its rig in {away} of {case.rounds} rounds"]
    return []


def _of_a_host(setting: Setting, liars: Iterable[Liar]) -> list[str]:
    """An island that stays away has been tested only if it had most rounds and all its events.

    A hijack has been had once its liars are isolated, or the time to notice any lie is up.
    However short the run, a host that fails may take its last moments with it.
    """
    case, outages = setting.case, _outages(setting, setting.timeline.away)
    is_meant = any(host.asked_to_stop for host in case.run.hosts if host.islands)
    if is_meant or not outages or outages[-1].stop + START_UP <= case.rounds:
        return []
    lost, isolated = outages[-1].start, {liar.node for liar in liars if liar.isolated_by}
    words = f"{case.island.name} was away for good from round {lost} of {case.rounds}"
    for number, event in case.events:
        is_open = event.do == "hijack" and not isolated.issuperset(event.nodes)
        needs = min(event.at + (PHYSICS if is_open else 1), event.until or NEVER)
        if lost < needs and event.at < case.rounds:
            return [f"{words}, so event {number} ({event.do}) did not test it"]
    for due in _first_changes(setting, range(lost, case.rounds)):
        return [f"{words}, so a profile's row for round {due} did not test it"]
    ran = lost - sum(map(len, outages[:-1]))
    return [f"{words}, so most of its run is untested"] * (case.rounds - ran > max(ran, QUIET))
