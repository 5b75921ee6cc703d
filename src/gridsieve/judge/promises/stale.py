"""Promise 4: no honest node is isolated, and a late or missing one is merely stale."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.misled import outvoted
from gridsieve.judge.promises.agreement import ESTIMATE_LIMIT
from gridsieve.judge.promises.check import Check
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import UNKNOWN
from gridsieve.judge.terms import (
    CALM,
    FAULTY,
    HIJACKED,
    NOTICE,
    OK,
    QUIET,
    STALE,
    SUSPECT,
    TIMELY,
    TRUSTED,
    UNTOLD_LOAD,
    VERDICT_NAMES,
    Array,
)
from gridsieve.records.faults import THINNED

_FALSE_ISOLATION = "no honest node is isolated"


class Stale(Check):
    promise = "stale"

    def __init__(self, setting: Setting) -> None:
        super().__init__(setting)
        self.falsely_isolated: set[tuple[int, int]] = set()  # observer and subject
        self.false_alarms = 0
        self._alarms: set[tuple[int, int, int]] = set()

    def learn(self) -> None:
        case = self.setting.case
        faults = any(fault.kind != THINNED for fault in case.faults)
        rough = self.timeline.rough[~self.timeline.thinned].any()
        tested = case.hits or faults or len(case.syncs) or rough
        self.scorecard.exercised = bool(tested) and self.graph.edges > 0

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
                continue
            if subject == UNKNOWN:
                name, words = "", "it marked a node that is not in its island hijacked"
            elif honest[subject]:
                name = self.names[subject]
                words = f"it marked {name}, which is honest, hijacked"
                healthy = chunk.healthy[round - chunk.first]
                if healthy[observer] and healthy[subject]:
                    self._count_once(round, observer, subject)
            else:
                continue
            self.falsely_isolated.add((observer, subject))
            self.scorecard.fail(
                _FALSE_ISOLATION, round, self.names[observer], words, name, definite=True
            )

    def _count_once(self, round: int, observer: int, subject: int) -> None:
        """Only a reinstatement ends an isolation, so until then it is the same alarm."""
        orders = self.setting.faults.reinstated
        ended = sum(at <= round for at in orders[observer] + orders[subject])
        self.false_alarms += (observer, subject, ended) not in self._alarms
        self._alarms.add((observer, subject, ended))

    def _silence(self, chunk: Chunk) -> None:
        graph, held = self.graph, chunk.held
        watched = (chunk.silence > 0) & chunk.honest[:, graph.observer]
        if not watched.any():
            return
        # A neighbor that is broken or hijacked as well may be left out for that.
        plain = chunk.healthy[:, graph.subject]
        only_silent = windows.streak(plain) > NOTICE
        unmarked = (held == TRUSTED) | (only_silent & (held & (STALE | HIJACKED) == 0))
        # One that over f liars may have accused looks like one that promise 6 wants suspect.
        slanders = windows.lately(self.timeline.slanders[chunk.stretch], NOTICE)
        liars = slanders.astype(np.float32) @ (graph.edge >= 0)
        outnumbered = liars > self.setting.case.settings.control.f
        unmarked &= ~(outnumbered[:, graph.subject] & (held == SUSPECT))

        def describe(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            words = (
                f"it holds {subject} {VERDICT_NAMES[held[row, edge]]}, not stale,"
                f" {chunk.silence[row, edge]} rounds after its last timely message"
            )
            return observer, words, subject

        self.scorecard.gauge(
            chunk,
            "rounds until stale",
            np.where(watched & unmarked, chunk.silence + 1, -1),
            (NOTICE, "rounds"),
            describe,
        )

    def _blame(self, chunk: Chunk) -> None:
        """Count the false alarms, and fail those for which only the network can be the cause."""
        graph, timeline, rows = self.graph, self.timeline, chunk.changes
        attacked = ~chunk.healthy.all(axis=1) | _deceived(chunk)
        innocent, unexplained = self._innocent(chunk), self._unexplained(chunk, attacked)
        doubted = chunk.held & (SUSPECT | FAULTY) != 0
        if not (doubted.any() or (rows["verdict"] & (SUSPECT | FAULTY)).any()):
            return
        edges = graph.edge[rows["observer"], rows["subject"]]
        blaming = (rows["verdict"] == SUSPECT) | (rows["verdict"] == FAULTY)
        blaming &= (rows["subject"] != UNKNOWN) & (edges >= 0)
        blamed = np.zeros(chunk.held.shape, np.int8)
        blamed[rows["round"][blaming] - chunk.first, edges[blaming]] = rows["verdict"][blaming]
        alarms = (blamed != 0) & innocent
        inside, silent = self.setting.inside_for_alarms[chunk.stretch][:, None], chunk.silence > 0
        # An altered message is a true ground, unless none has come.
        alarms &= ~windows.lately(_tapped(chunk), QUIET) | (inside & silent)

        def describe(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[blamed[row, edge] or chunk.held[row, edge]]
            words = f"it marked {subject} {verdict}, which was only late or missing"
            return observer, words, subject

        # With no attack, broken sensor or moving load about, nothing else can be the cause. And
        # whatever else is amiss, a sound sensor is not faulty, and silence is no ground for doubt.
        clean = ~windows.lately(attacked, QUIET) & timeline.sound[chunk.stretch].all(axis=1)
        clean &= chunk.started & (chunk.loads.stir <= CALM)
        faulty = blamed == FAULTY
        groundless = clean[:, None] | faulty | (inside & silent)
        # Outside the assumptions, far ends or fellow watchers can make a node doubt its own sensor,
        # and its message that says so may arrive after they have returned.
        beset = ~inside & outvoted(chunk) if faulty.any() else np.zeros_like(chunk.present)
        says_so = chunk.present & (chunk.status != OK)  # another status may hide `sensor_fault`
        misled = windows.lately(beset, TIMELY) & windows.lately(says_so, NOTICE)
        misled = misled[:, graph.subject] & faulty & ~silent & ~clean[:, None]
        counted = alarms & inside & ~misled & chunk.healthy[:, graph.observer]
        self.false_alarms += int(counted.sum())
        stirred = chunk.loads.unsure[:, None] & ~faulty & ~(inside & silent & alarms)
        exceptions = [("misled", misled), (UNTOLD_LOAD, stirred)]
        # A real network is late by a few rounds now and then, and nothing records that.
        rough = timeline.rough[chunk.stretch] | self.setting.between_hosts
        late = windows.lately(rough | ~chunk.present[:, graph.subject], NOTICE)
        # A mark that had a ground when it was given must go once that is long over.
        kept = doubted & unexplained & clean[:, None] & chunk.active[:, graph.observer]
        closed = chunk.stated.line_closed
        switched = (closed != np.vstack([closed[:1], closed[:-1]])).any(axis=1, keepdims=True)
        switched = windows.lately(switched, QUIET) & ~silent
        false = alarms & groundless & chunk.honest[:, graph.observer]
        bad = (false & ~switched | kept & chunk.honest[:, graph.observer]) & late
        self.scorecard.sweep(chunk, "lateness is not blamed", bad, describe, exceptions)

        def describe_switching(row: int, edge: int) -> tuple[str, str, str]:
            observer, subject = graph.ends(edge)
            verdict = VERDICT_NAMES[blamed[row, edge]]
            words = f"it marked {subject} {verdict}, which is healthy, after a line was switched"
            return observer, words, subject

        self.scorecard.sweep(
            chunk, "switching is not blamed", false & switched, describe_switching, exceptions
        )

    def _innocent(self, chunk: Chunk) -> Array:
        """The edges whose subject has had the 200 rounds that promise 6 gives to trust it again.

        Those are rounds in reach, for a mark that goes by a message.
        """
        timeline, subject = self.timeline, self.graph.subject
        innocent: Array = ~windows.lately(~chunk.healthy, QUIET)[:, subject]
        if (once := np.logical_or.accumulate(~timeline.healthy)[chunk.stretch]).any():
            in_reach = timeline.in_reach[chunk.stretch]
            shown = chunk.accrued("seen healthy", in_reach, chunk.healthy[:, subject]) > QUIET
            innocent &= shown | ~once[:, subject] | (chunk.silence > 0)
        return innocent

    def _unexplained(self, chunk: Chunk, attacked: Array) -> Array:
        """The edges that have been in reach for 200 rounds since the last attack, fault or stir."""
        in_reach = self.timeline.in_reach[chunk.stretch]
        cause = attacked | chunk.loads.stirring
        calm = ~cause[:, None] & ~_tapped(chunk)
        return chunk.accrued("seen calm", in_reach, calm) > QUIET


def _tapped(chunk: Chunk) -> Array:
    """The edges on which a man in the middle alters a timely message that may be taken."""
    timeline = chunk.setting.timeline
    is_open = chunk.rounds[:, None] <= timeline.heard_until[chunk.stretch]
    result: Array = timeline.tapped[chunk.stretch] & is_open
    return result


def _deceived(chunk: Chunk) -> Array:
    """The rounds in which a node took the values of a man in the middle.

    No record says whether a link is authenticated. If it is, he is a mere cut: the receiver's
    estimates stay with the sender's, and it soon stops trusting the link.
    """
    graph, timeline = chunk.setting.graph, chunk.setting.timeline
    altered = timeline.altered[chunk.stretch]
    if not altered.any():
        return np.zeros(len(altered), bool)
    running = chunk.active[:, graph.observer]
    shows = windows.accrued(running, altered) > NOTICE + timeline.flight[chunk.stretch].clip(
        max=TIMELY
    )
    for estimates in (chunk.est_voltage, chunk.est_share):
        shows |= np.abs(estimates[:, graph.observer] - estimates[:, graph.subject]) > ESTIMATE_LIMIT
    taken = windows.lately(altered, TIMELY) & running & (chunk.held == TRUSTED) & shows
    return np.asarray(taken.any(axis=1))
