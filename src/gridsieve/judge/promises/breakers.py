"""The part of promise 6 that is about a feigned opening.

A liar's word against one or two far ends' proves nothing, as they might be the liars. But over
``f`` of its own neighbors cannot all be, so once those contradict it, it is named. One
that has just come back must wait for the liar's next reading, so the deadline is a long one.
"""

import numpy as np

from gridsieve.judge.case import CaseHit
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.graph import alike
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.terms import LEFT_OUT, QUIET, VERDICT_NAMES, Array


def judge_feigned_openings(chunk: Chunk, scorecard: Scorecard, bound: Array) -> int:
    """``bound`` is by stretch and edge. Returns in how many new rounds a mark was owed."""
    graph, hijacks = chunk.setting.graph, chunk.setting.hits("hijack")
    shown = np.zeros(chunk.held.shape, bool)
    for node, hit in hijacks:
        if hit.event.attack == "breaker" and hit.event.options.get("claim") == "feign":
            shown[:, graph.watching(node)] |= _contradicted(chunk, node, hit)
    if not shown.any():
        return 0
    due, named = shown & bound[chunk.stretch] & chunk.in_touch, chunk.held & LEFT_OUT != 0
    waited = chunk.streak("a feigned opening", due & ~named)

    def describe(row: int, edge: int) -> tuple[str, str, str]:
        observer, subject = graph.ends(edge)
        words = (
            f"it holds {subject} {VERDICT_NAMES[chunk.held[row, edge]]}, though over f of that "
            f"node's neighbors have read a breaker otherwise for {waited[row, edge] - 1} rounds"
        )
        return observer, words, subject

    scorecard.exercised |= bool((due & named).any())
    clause, limit = "rounds until a feigned opening is named", (QUIET, "rounds")
    scorecard.gauge(chunk, clause, np.where(waited > 0, waited, -1), limit, describe)
    return int((waited > 0)[chunk.new].any(axis=1).sum())


def _contradicted(chunk: Chunk, liar: int, hit: CaseHit) -> Array:
    """By round and neighbor: whether enough others in its piece see through that node's lie."""
    setting, closed = chunk.setting, chunk.stated.line_closed
    edges = setting.graph.watching(liar)
    neighbors = setting.graph.observer[edges]
    sees = np.zeros((len(closed), len(edges)), bool)
    for breaker in setting.grid.breakers:
        if liar in breaker.watchers:
            is_closed = closed[:, list(breaker.lines)].all(axis=1)
            sees |= np.outer(is_closed, np.isin(neighbors, breaker.watchers))
    sees &= chunk.healthy[:, neighbors] & chunk.in_touch[:, edges]
    witnesses = (alike(chunk.piece[:, neighbors]) & sees[:, None]).sum(axis=2)

    first = hit.until if hit.first_lie is None else hit.first_lie
    lies = (chunk.rounds >= first) & (chunk.rounds < hit.until)
    lies &= ~chunk.honest[:, liar] & (hit.event.every == 1)
    for node, other in setting.hits("hijack"):  # another attack may sign other readings, or none
        if node == liar and other is not hit:
            lies &= ~other.lasts(chunk.rounds)
    result: Array = lies[:, None] & (witnesses > max(setting.case.settings.control.f, 1))
    return result
