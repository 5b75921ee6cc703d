"""Promise 4: no honest node is isolated, and a late or missing one is merely stale."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import UNKNOWN
from gridsieve.judge.terms import (
    FAULTY,
    HIJACKED,
    NOTICE,
    ORDER,
    QUIET,
    STALE,
    SUSPECT,
    TRUSTED,
    VERDICT_NAMES,
)


class Stale(Check):
    promise = "stale"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.falsely_isolated: set[tuple[int, int]] = set()  # observer and subject
        self._framed: set[tuple[int, int]] = set()  # the same, by observers that were hijacked
        tested = setting.case.hits or setting.faults.effects or self.timeline.rough.any()
        self.ledger.exercised = bool(tested) and self.graph.edges > 0

    def see(self, chunk: Chunk) -> None:
        self._isolations(chunk)
        self._silence(chunk)
        self._blame(chunk)

    def _isolations(self, chunk: Chunk) -> None:
        rows = chunk.changes
        for at in np.flatnonzero(rows["verdict"] == HIJACKED):
            round, observer, subject = (
                int(rows[key][at]) for key in ("round", "observer", "subject")
            )
            honest = chunk.honest[round - chunk.first]
            if not honest[observer]:
                self._framed.add((observer, subject))
                continue
            if subject == UNKNOWN:
                name = "a node that is not in its island"
            elif honest[subject] and not self._order_pending(round, observer, subject):
                name = f"{self.names[subject]}, which is honest,"
            else:
                continue
            self.falsely_isolated.add((observer, subject))
            words = f"it marked {name} hijacked"
            self.ledger.fail(
                "no honest node is isolated", round, self.names[observer], words, grave=True
            )

    def _order_pending(self, round: int, observer: int, subject: int) -> bool:
        """Whether this is an isolation from before a reinstatement that may not be in force yet."""
        timeline = self.timeline
        recent = timeline.during(round - ORDER - int(timeline.flight.max(initial=0)), round)
        stained, syncing = timeline.stained[timeline.at(round)], timeline.disk[recent, observer]
        framed = stained[observer] and ((observer, subject) in self._framed or syncing.any())
        settled = timeline.honest[recent, subject] & timeline.running[recent, observer]
        return bool((stained[subject] or framed) and (syncing.any() or not settled.all()))

    def _silence(self, chunk: Chunk) -> None:
        graph, held = self.graph, chunk.held
        watched = (chunk.silence > 0) & chunk.honest[:, graph.observer]
        if not watched.any():
            return
        # A neighbor that is broken or hijacked as well may be left out for that, and so may
        # one whose reinstatement is waiting for the observer's disk.
        plain = chunk.healthy[:, graph.subject] & ~self.timeline.pending[chunk.stretch]
        only_silent = windows.streak(plain) > NOTICE
        unmarked = (held == TRUSTED) | (only_silent & (held & (STALE | HIJACKED) == 0))

        def describe(row: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            return observer, (
                f"it holds {subject} {VERDICT_NAMES[held[row, edge]]}, not stale,"
                f" {chunk.silence[row, edge]} rounds after its last timely message"
            )

        self.ledger.gauge(
            chunk,
            "rounds until stale",
            np.where(watched & unmarked, chunk.silence + 1, -1),
            (NOTICE, "rounds"),
            describe,
            doubtful=not chunk.verdicts_intact,
        )

    def _blame(self, chunk: Chunk) -> None:
        """With no liar, broken sensor or load step about, only the network can be the cause."""
        graph, rows = self.graph, chunk.changes
        blaming = (rows["verdict"] == SUSPECT) | (rows["verdict"] == FAULTY)
        edges = graph.edge[rows["observer"], rows["subject"]]
        blaming &= (rows["subject"] != UNKNOWN) & (edges >= 0)
        if not blaming.any():
            return
        clean = windows.streak(np.asarray(chunk.healthy.all(axis=1))) > QUIET
        clean &= chunk.since(self.setting.faults.loads) >= QUIET
        blamed = np.zeros(chunk.held.shape, np.int8)
        blamed[rows["round"][blaming] - chunk.first, edges[blaming]] = rows["verdict"][blaming]
        rough = windows.count(self.timeline.rough[chunk.stretch], NOTICE) > 0

        def describe(row: int, edge: int) -> tuple[str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[blamed[row, edge]]
            return observer, f"it marked {subject} {verdict}, which was only late or missing"

        # Whatever else is amiss, a sound sensor is not faulty, and silence is no ground for doubt.
        groundless = clean[:, None] | (blamed == FAULTY) | (chunk.silence > 0)
        sound = windows.streak(chunk.healthy) > np.minimum(chunk.rounds, QUIET)[:, None]
        bad = (blamed != 0) & groundless & rough
        bad &= sound[:, graph.subject] & chunk.honest[:, graph.observer]
        bad &= ~self.timeline.reinstated[chunk.stretch]
        self.ledger.sweep(chunk, "lateness is not blamed", bad, describe)
