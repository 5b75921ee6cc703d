"""How long an island takes to settle after each load step."""

from bisect import bisect_right

import numpy as np

from gridsieve.judge.chunks import Chunk
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import CALM, NEVER, QUIET, Array
from gridsieve.judge.verdict import LoadStep

_LASTS = 20  # good rounds before the next event; any fewer may be a swing through the limit


class Stopwatch:
    """A step has settled after the last bad round before the next event, or profile's step."""

    def __init__(self, setting: Setting) -> None:
        self._setting = setting
        hits = setting.case.hits
        starts = sorted({hit.start for hit in hits if hit.event.do == "load"})
        events = (at for hit in hits for at in (hit.start, hit.until))
        marks = sorted({*setting.timeline.marks.tolist(), *events, setting.case.rounds})
        spans = [(start, marks[bisect_right(marks, start)]) for start in starts]
        self._spans = np.array(spans, np.int64).reshape(-1, 2)
        self._last_bad = np.full((2, len(self._spans)), -1)

    def see(self, chunk: Chunk, disagree: Array, wrong: Array) -> None:
        if not len(self._spans):
            return
        starts, ends = self._spans.T
        jolts = np.append(chunk.rounds[chunk.loads.moved(1) > CALM], NEVER)
        np.minimum(ends, jolts[np.searchsorted(jolts, starts, side="right")], out=ends)
        reached = np.minimum(ends, chunk.stop)
        for last_bad, bad in zip(self._last_bad, (disagree, wrong), strict=True):
            rounds = np.concatenate([[-1], chunk.rounds[bad]])
            np.maximum(last_bad, rounds[np.searchsorted(rounds, reached) - 1], out=last_bad)

    def steps(self) -> tuple[list[LoadStep], int]:
        """The steps, and how many of them did not settle in all the time that is promised."""
        timeline = self._setting.timeline
        steps, unsettled = [], 0
        for (start, end), last_bad in zip(self._spans.tolist(), self._last_bad.T, strict=True):
            if end - start < _LASTS:
                continue
            agree, right = (
                None if last >= end - _LASTS else max(int(last) + 1 - start, 0) for last in last_bad
            )
            unsettled += end - start >= QUIET and None in (agree, right)
            steps.append(
                LoadStep(
                    island=self._setting.case.island.name,
                    round=start,
                    watched=end - start,
                    estimates_agree=agree,
                    grid_right=right if timeline.whole[timeline.at(start)] else None,
                )
            )
        return steps, unsettled
