"""The part of promise 6 that is island-wide: what more than f have isolated, all leave out."""

import numpy as np

from gridsieve.judge import marks, windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.scorecard import Scorecard
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    CONNECTS_DELAY,
    HIJACKED,
    HOPS,
    LEFT_OUT,
    PHYSICS,
    SUSPECT,
    TRUSTED,
    Array,
)

_LONGEST = PHYSICS + HOPS * CONNECTS_DELAY  # that the deadline can be


class Exclusion:
    """Follows one liar in its neighbors' verdicts, and in ``left_out.parquet``."""

    def __init__(self, setting: Setting, scorecard: Scorecard, liar: int) -> None:
        self._setting, self._scorecard, self._liar = setting, scorecard, liar
        self._edges = setting.graph.watching(liar)
        self._neighbors = setting.graph.observer[self._edges]

    def see(self, chunk: Chunk) -> None:
        setting, new, liar = self._setting, chunk.new, self._liar
        rows, nodes = chunk.left_out, np.arange(setting.graph.size)
        ours = rows["subject"] == liar
        verdicts = np.where(rows["left_out"][ours] > 0, SUSPECT, TRUSTED)
        writes = rows["round"][ours], rows["observer"][ours], verdicts
        before = np.where(chunk.leaves_out[:, liar], SUSPECT, TRUSTED)
        held = marks.replay(chunk, before, nodes, writes)

        trusts = np.zeros(chunk.healthy.shape, bool)
        if setting.case.takes_readings:
            trusts[new] = held == TRUSTED
        own = chunk.held[:, self._edges]
        trusts[:, self._neighbors] |= own & LEFT_OUT == 0
        isolated = (own == HIJACKED) & chunk.healthy[:, self._neighbors]
        enough = isolated.sum(axis=1) > setting.case.settings.control.f
        owing = trusts & ~chunk.honest[:, [liar]] & enough[:, None]
        if not (owing & chunk.honest).any():
            return
        lagging = (owing & chunk.healthy & chunk.running).any(axis=1)
        rounds = windows.lately(lagging[::-1], _LONGEST)[::-1] & enough
        bound, limit = self._bound(chunk, isolated, np.flatnonzero(rounds))
        # A reinstatement voids an accuser's word, so the clock goes by the f + 1 that stand.
        # In a live run it may isolate the liar anew in the very round of its order.
        voided = chunk.marked(setting.faults.reinstated[node] for node in self._neighbors)
        ages = np.sort(windows.streak((own == HIJACKED) & ~voided) * isolated, axis=1)
        oldest = ages[:, [-1 - setting.case.settings.control.f]]
        # A gap only stops the clock, until news can have come all the way again.
        unbroken = windows.streak(bound)
        through = unbroken > (HOPS + limit - PHYSICS)[:, None]
        remembers = owing & chunk.honest & ~chunk.fresh
        added_up = chunk.accrued(f"news of {liar}", through, remembers) * bound
        due = np.minimum(np.maximum(unbroken, added_up), oldest).clip(max=_LONGEST + 1)

        def describe(row: int, node: int) -> tuple[str, str, str]:
            names = setting.graph.names
            words = (
                f"it does not leave {names[liar]} out, though more than f healthy nodes in its"
                f" reach isolated it {limit[row]} rounds ago or more"
            )
            return names[node], words, names[liar]

        waited = np.where(trusts & (due > 0), due, -1)
        clause = "rounds until the island leaves it out"
        self._scorecard.gauge(chunk, clause, waited, (limit, "rounds"), describe)

    def _bound(self, chunk: Chunk, isolated: Array, rows: Array) -> tuple[Array, Array]:
        """The nodes near enough to more than f who isolated it, and the deadline, by round."""
        setting, timeline = self._setting, self._setting.timeline
        bound, limit = np.zeros(chunk.healthy.shape, bool), np.full(len(chunk.rounds), PHYSICS)
        for stretch in np.unique(chunk.stretch[rows]):
            forgiven = (timeline.honest[stretch] | timeline.ordered[stretch])[self._liar]
            if forgiven or not setting.inside[stretch]:
                continue
            own, bonds = rows[chunk.stretch[rows] == stretch], timeline.bonds[stretch]
            near = setting.graph.within(bonds, HOPS)[self._neighbors].astype(np.float32)
            able = timeline.healthy[stretch] & timeline.running[stretch]
            bound[own] = able & (isolated[own] @ near > setting.case.settings.control.f)
            limit[own] += int(np.sort(np.ceil(timeline.delay[stretch, bonds]))[-HOPS:].sum())
        return bound, limit
