"""In which rounds each promise is judged, and why not in the others."""

from collections.abc import Iterator

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.grid import LOADING
from gridsieve.judge.terms import CALM, QUIET, Array
from gridsieve.judge.verdict import PROMISES, THINNED_WORDS, Departure

_RESTS_ON = {
    "neighbors": ["range", "agreement", "caught"],
    "minority": ["agreement", "caught"],
    "section_minority": ["agreement"],
    "watchers": ["agreement"],
    "healthy_majority": ["range"],
    "load": ["agreement"],
    "plant_rows": ["range", "safe"],
}
_WORDS = {
    "load": f"its load is over {LOADING} of what its converters can give or take",
    "section_minority": "half or more of the nodes are compromised",
    "watchers": "some of its nodes hear too few healthy watchers of a breaker",
    "plant_rows": "the plant's rows are missing",
}


def excuses(chunk: Chunk, promise: str) -> Iterator[tuple[str, Array]]:
    """Each assumption of a promise that the chunk leaves, with the cells that this touches.

    Those of `agreement` may have a column for each node. The others have one for all.
    """
    for name, left in chunk.outside.items():
        if promise in _RESTS_ON[name]:
            if (promise, name) == ("range", "plant_rows"):
                left = _remembered(chunk, left)
            if (promise, name) == ("agreement", "minority"):  # each section has its own
                left = left & ~chunk.sections.split
            yield name, windows.cells(left)


def _remembered(chunk: Chunk, missing: Array) -> Array:
    """While some controller may know a reading of these rounds. None does once all died."""
    sensed = missing | chunk.sampled(missing[:, None]).any(axis=1)
    all_dead = np.asarray(chunk.setting.timeline.unrecorded[chunk.stretch].all(axis=1))
    has_survived = windows.latest(sensed) > windows.latest(all_dead)
    return np.asarray(missing | windows.lately(missing, QUIET) & has_survived)


def inside(chunk: Chunk, promise: str) -> Array:
    """The cells in which all that a promise assumes holds."""
    result = np.ones((len(chunk.rounds), 1), bool)
    for _, left in excuses(chunk, promise):
        result = result & ~left
    return result


class Coverage:
    def __init__(self) -> None:
        self.judged = dict.fromkeys(PROMISES, 0.0)  # rounds
        self.left: list[Departure] = []
        self._latest: dict[str, Departure] = {}

    def see(self, chunk: Chunk) -> None:
        """After the checks. A round that fails even a widened tolerance has been judged."""
        quiet = chunk.settled & chunk.running.any(axis=1, keepdims=True)
        calm = quiet & (chunk.sections.of_nodes(chunk.stir) <= CALM)
        further = {
            "agreement": calm | chunk.broke["agreement"][:, None],
            "safe": chunk.started,
        }
        # The other promises are about each controller, so a round counts by those on record.
        recorded = 1 - chunk.setting.timeline.away[chunk.stretch].mean(axis=1)
        size = chunk.setting.graph.size
        for promise in PROMISES:
            judged = (inside(chunk, promise) * windows.cells(further.get(promise, recorded))).mean(
                1
            )
            total = self.judged[promise] + float(judged[chunk.new].sum())
            self.judged[promise] = round(total * size) / size  # so that no rounding error adds up
        for name, left in chunk.outside.items():
            for first, stop in windows.spans(windows.cells(left)[chunk.new].max(axis=1)):
                self._leave(chunk, name, chunk.start + first, chunk.start + stop)

    def _leave(self, chunk: Chunk, name: str, start: int, until: int) -> None:
        if (last := self._latest.get(name)) and last.until == start:
            last.until = until
            return
        words = _WORDS.get(name) or chunk.setting.reason(name, chunk.stretch[start - chunk.first])
        if (
            name == "plant_rows"
            and chunk.setting.timeline.thinned[chunk.stretch[start - chunk.first]]
        ):
            words = THINNED_WORDS
        row, left = start - chunk.first, chunk.outside[name]
        if left.ndim > 1 and chunk.sections.split[row]:
            words = f"in the section of {chunk.setting.graph.names[left[row].argmax()]}, {words}"
        self._latest[name] = Departure(
            assumption=name, start=start, until=until, promises=_RESTS_ON[name], words=words
        )
        self.left.append(self._latest[name])
