"""What each node holds of the others in each round, from the rows that tell of a change."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.recorded import Recorded
from gridsieve.judge.tables import UNKNOWN
from gridsieve.judge.terms import (
    HIJACKED,
    TRUSTED,
    Array,
)


def unsaid(chunk: Recorded) -> Array:
    graph, rows = chunk.setting.graph, chunk.changes
    silent = np.ones(chunk.held.shape, bool)
    if not chunk.setting.faults.restarts:
        return ~silent
    edges = graph.edge[rows["observer"], rows["subject"]]
    known = (rows["subject"] != UNKNOWN) & (edges >= 0)
    silent[rows["round"][known] - chunk.first, edges[known]] = False
    return chunk.accrued("unsaid", chunk.restarted[:, graph.observer], silent) > 0


def leaves_out_after(chunk: Recorded) -> Array:
    """A node starts again leaving nobody out."""
    rows, after = chunk.left_out, chunk.leaves_out.copy()
    began = np.zeros(len(after), np.int64)
    for restart in chunk.setting.faults.restarts:
        if chunk.start <= restart.round < chunk.stop:
            after[restart.node], began[restart.node] = False, restart.round
    stands = np.flatnonzero(
        (rows["subject"] != UNKNOWN) & (rows["round"] >= began[rows["observer"]])
    )
    stands = stands[np.argsort(rows["round"][stands], kind="stable")]
    after[rows["observer"][stands], rows["subject"][stands]] = rows["left_out"][stands] > 0
    return after


def replay(
    chunk: Recorded, before: Array, observers: Array, writes: tuple[Array, Array, Array]
) -> Array:
    """What each column holds in the new rounds, given the rounds, columns and verdicts written.

    ``observers`` says whose each column is. A node starts, and starts again, trusting all.
    """
    written = np.zeros((chunk.stop - chunk.start + 1, len(before)), np.int8)
    written[0] = before
    for restart in chunk.setting.faults.restarts:
        if chunk.start <= restart.round < chunk.stop:
            written[restart.round - chunk.start + 1, observers == restart.node] = TRUSTED
    rounds, columns, verdicts = writes
    written[rounds - chunk.start + 1, columns] = verdicts
    eventful = written.any(axis=1) | (np.arange(len(written)) == 0)  # even with no columns
    states = written[eventful]
    states = np.take_along_axis(states, windows.latest(states != 0), axis=0)
    return np.repeat(states, np.diff(np.flatnonzero(eventful), append=len(written)), axis=0)[1:]


def verdicts_held(chunk: Recorded, before: Array) -> Array:
    graph, changes = chunk.setting.graph, chunk.changes
    # Rows of one round may have been reordered. An isolation is the last word of its round,
    # unless the subject is clean again: then it was reloaded, and lifted at once.
    row, subject = changes["round"] - chunk.first, changes["subject"]
    edge = graph.edge[changes["observer"], subject]
    cleaned = np.array([bool(rounds) for rounds in chunk.setting.faults.reinstated])
    lifted = cleaned[subject] & chunk.honest[row, subject]
    order = np.argsort((changes["verdict"] == HIJACKED) != lifted, kind="stable")
    order = order[((subject != UNKNOWN) & (edge >= 0) & (changes["verdict"] != UNKNOWN))[order]]
    writes = changes["round"][order], edge[order], changes["verdict"][order]
    return replay(chunk, before, graph.observer, writes)
