"""The rounds that a host of a live run is known to have run, and whose rows are in no log.

A log that breaks off does not say whether its host died or its records did. The other hosts'
logs do: they heard its heartbeats for as long as it ran.
"""

import math
from collections.abc import Iterator
from itertools import pairwise

from gridsieve.legacy.hostlogs.history import Logs
from gridsieve.records.history import UNJUDGED_ROUNDS, Life
from gridsieve.records.info import LAST_MOMENTS_S, Gone
from gridsieve.records.observations import MonitorGap
from gridsieve.scenario.model import Scenario
from gridsieve.system.rounds import NEVER, TIMELY_ROUNDS
from gridsieve.system.spans import Spans

_REJOINING_LEAD_S = 0.3  # a host that rejoins beats so long before its first round
_LAST_ROUNDS = 4  # however long they are: a log dates itself up to two whole rounds back
_UNTOLD_ROUNDS = 2 * TIMELY_ROUNDS  # from a heartbeat's round until a log says that it was missed


def gone(history: Logs, round_ms: float) -> Iterator[Gone]:
    for host in range(len(history.start.hosts) if history.start else 0):
        yield from gone_of(host, history, round_ms)


def unseen(history: Logs, scenario: Scenario) -> Iterator[Gone]:
    """Backed-up rounds that a later start ran again, or that its plants have forgotten."""
    with_memory = {one.name for one in scenario.islands if one.plant or one.equipped_buses}
    with_memory |= {one.name for one in scenario.islands if one.relay_count}
    for before, life in pairwise(history.incarnations.values()):
        if (host := life.host) != before.host or history.start is None:
            continue
        if (until := min(before.backed_up, history.stops.get(host, NEVER))) > life.first_round:
            yield Gone(host, life.first_round, until, last_moments=False, unseen=True)
        elif life.follows is not None and with_memory & {*history.start.hosts[host].islands}:
            round_s = scenario.round_ms * history.start.cell_of(host).slowdown / 1000
            if before.rounds - life.follows > _last_moments(round_s):
                yield Gone(host, life.follows, before.rounds, last_moments=False, unseen=True)


def gone_of(host: int, history: Logs, round_ms: float) -> Iterator[Gone]:
    assert history.start is not None
    round_s = round_ms * history.start.cell_of(host).slowdown / 1000
    moments = _last_moments(round_s)
    lead = math.ceil(_REJOINING_LEAD_S / round_s) + 2  # that round is the one after the next whole
    own = [life for life in history.incarnations.values() if life.host == host]
    for life in own:
        for start, until in life.holes:
            last = life.end is None and life.rounds - start <= moments
            if start < until or not (last or start == life.cut):  # time may have stood still in it
                yield Gone(host, start, max(until, start + 1), last)
    end, ran = history.stops.get(host, NEVER), _heard(host, history)
    backs = [until for life in _mates(host, history) for _, until in life.missed(host)]
    for before, first in zip([None, *own], [*(one.first_round for one in own), end], strict=True):
        # Between a silence and a start, its heartbeats only announce that start.
        announced = back = first
        if any(life.first_round == first for life in own):
            announced = first - lead  # a host that is back at once may leave no silence
            back = min((at for at in backs if at >= announced), default=first)
        unlogged = ran.within(before.rounds if before else 0, min(first, back, end))
        for start, until in _bridged(unlogged):
            last = min(until, announced) - start <= moments
            until = max(start + 1, min(until, announced)) if last else until
            if not (last and before and before.end):
                yield Gone(host, start, until, last)


def heard_elsewhere(host: int, history: Logs) -> Spans:
    """The rounds that hosts of other cells know it to have run."""
    told = (one for life in history.incarnations.values() for one in life.heard)
    return Spans((one.incarnation, one.round) for one in told if one.peer == host)


def _mates(host: int, history: Logs) -> list[Life]:
    """The starts of those hosts of its own cell that hear it."""
    if (start := history.start) is None or len(cell := start.cell_of(host).hosts) == 1:
        return []
    hosts = start.peers(host).intersection(cell)
    lives = (life for life in history.incarnations.values() if life.host in hosts)
    return [life.as_life(start.hosts[life.host]) for life in lives]


def _heard(host: int, history: Logs) -> Spans:
    heard = heard_elsewhere(host, history)
    for life in _mates(host, history):
        heard |= _heard_from(life, host)
    return heard


def may_have_heard(life: Life, host: int) -> Spans:
    logged = Spans([(life.first_round, life.rounds)]) - Spans(life.holes)
    return logged.widened(0, -UNJUDGED_ROUNDS) - Spans(life.missed(host))


def _heard_from(life: Life, host: int) -> Spans:
    """The rounds in which that host has surely run."""
    absences = (seen.span for seen in life.observations if isinstance(seen, MonitorGap))
    deaf = Spans((start - _UNTOLD_ROUNDS, until) for start, until in (*life.holes, *absences))
    told = Spans([(life.first_round, life.rounds - _UNTOLD_ROUNDS)])
    return told - Spans(life.missed(host)) - deaf


def _bridged(heard: Spans) -> Spans:
    """A few lost heartbeats end no span."""
    return heard.widened(0, _UNTOLD_ROUNDS).widened(0, -_UNTOLD_ROUNDS)


def _last_moments(round_s: float) -> float:
    """The rounds that a failure may take from a log."""
    return max(LAST_MOMENTS_S / round_s, _LAST_ROUNDS)
