"""How long an island takes to settle after each load step."""

import numpy as np
from msgspec.structs import replace

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.progress import Progressing
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import CALM, NEVER, QUIET, Array
from gridsieve.judge.verdict import LoadStep

_LASTS = 20  # good rounds before the next event; any fewer may be a swing through the limit


class Stopwatch(Progressing):
    """A step has settled after the last bad round before the next event, or profile's step.

    No bad round proves nothing if nothing was compared, as where a node is down and the rest are
    in pieces. If all run, the grid itself shows whether they have settled, whatever their links.
    """

    derived = ("_spans", "_all_run", "_comparable")

    def __init__(self, setting: Setting, estimate_limit: float) -> None:
        self._estimate_limit = estimate_limit
        self._setting = setting
        # For each step so far: the first round after it in which a profile steps, the last bad
        # round for each figure, and the last in which each was compared.
        self._jolts = np.empty(0, np.int64)
        self._last_bad = self._last_compared = np.empty((2, 0), np.int64)

    def learn(self) -> None:
        setting = self._setting
        hits = setting.case.hits
        starts = sorted({hit.start for hit in hits if hit.event.do == "load"})
        events = (at for hit in hits for at in (hit.start, hit.until))
        marks = np.union1d(setting.timeline.marks, [*events, setting.case.rounds])
        spans = list(zip(starts, marks[marks.searchsorted(starts, "right")], strict=True))
        self._spans = np.array(spans, np.int64).reshape(-1, 2)
        new = len(spans) - len(self._jolts)
        self._jolts = np.append(self._jolts, np.full(new, NEVER))
        self._last_bad = np.hstack([self._last_bad, np.full((2, new), -1)])
        self._last_compared = np.hstack([self._last_compared, np.full((2, new), -1)])
        self._spans[:, 1] = np.minimum(self._spans[:, 1], self._jolts)
        timeline = setting.timeline
        running = (timeline.healthy & timeline.running).sum(axis=1)
        self._all_run = np.asarray(timeline.running.all(axis=1))
        connected = timeline.piece_size.max(axis=1) >= running
        self._comparable = (connected | self._all_run) & (running > 1)

    def see(self, chunk: Chunk, wrong: Array) -> None:
        if not len(self._spans):
            return
        starts, ends = self._spans.T
        jolts = np.append(chunk.rounds[chunk.loads.moved(1) > CALM], [NEVER])
        self._jolts = np.minimum(self._jolts, jolts[np.searchsorted(jolts, starts, side="right")])
        np.minimum(ends, self._jolts, out=ends)
        reached = np.minimum(ends, chunk.stop)
        timeline = self._setting.timeline
        sections = chunk.sections
        due = (timeline.healthy & timeline.running)[chunk.stretch] & ~sections.of_nodes(
            sections.dead
        )
        estimating = ~(due & np.isnan(chunk.est_voltage + chunk.est_share)).any(axis=1)
        disagree = np.zeros_like(wrong)
        for estimates in (
            np.where(due, one, np.nan) for one in (chunk.est_voltage, chunk.est_share)
        ):
            low, high = (sections.reduce(end, estimates, np.nan) for end in (np.fmin, np.fmax))
            disagree |= (high - low > self._estimate_limit).any(axis=1)
        all_run = self._all_run[chunk.stretch]
        compared = self._comparable[chunk.stretch] & estimating, all_run
        lasts = *self._last_bad, *self._last_compared
        for last, marked in zip(lasts, (disagree, wrong & all_run, *compared), strict=True):
            rounds = np.concatenate([[-1], chunk.rounds[marked]])
            np.maximum(last, rounds[np.searchsorted(rounds, reached) - 1], out=last)

    def steps(self) -> tuple[list[LoadStep], int, list[LoadStep]]:
        """The steps, and how many of them did not settle in all the time that is promised.

        Last come the steps once more, each with the least times that it can have taken.
        """
        steps, unsettled, at_least, timeline = [], 0, [], self._setting.timeline
        for place, (start, end) in enumerate(self._spans.tolist()):
            if end - start < _LASTS or timeline.thinned[timeline.at(start)]:
                continue
            bad = self._last_bad[:, place] >= end - _LASTS
            compared = self._last_compared[:, place] >= end - _LASTS
            agree, right = (
                max(int(last) + 1 - start, 0) if good else None
                for last, good in zip(self._last_bad[:, place], compared & ~bad, strict=True)
            )
            # One controller has nobody to agree with. The grid is not judged while a node is down.
            if end - start >= QUIET and (
                bad[1] or (agree is None and self._setting.graph.size > 1)
            ):
                unsettled, agree, right = unsettled + 1, None, None
            name = self._setting.case.island.name
            steps.append(
                LoadStep(
                    island=name,
                    round=start,
                    watched=end - start,
                    estimates_agree=agree,
                    grid_right=right,
                )
            )
            apart, wrong = (self._last_bad[:, place] + 1 - start).clip(0).tolist()
            at_least.append(
                replace(steps[-1], estimates_agree=apart or agree, grid_right=wrong or right)
            )
        return steps, unsettled, at_least
