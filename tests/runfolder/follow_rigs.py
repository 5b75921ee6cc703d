"""Give a finished run's segments to a host's judge again, a few at a time."""

import random
from itertools import product
from unittest import mock

from msgspec.structs import replace

from gridsieve.engine.virtual import island
from gridsieve.gathering import gather, judged
from gridsieve.gathering.follower import Follower
from gridsieve.records import log
from gridsieve.records import segment as segments
from gridsieve.records.info import Pace
from gridsieve.records.observations import Behind, Judged, Signalled, SlowSync
from gridsieve.runner import recording


def frames_of(scenario, out, rounds=25):
    """Run on the simulated clock, with segments as short as a live run's."""
    kept = []

    def find(folder, parts, find=gather.find):
        kept.extend(entry.frame() for entry in log.index([folder]).values())
        return find(folder, parts)

    with (
        mock.patch.object(gather, "find", find),
        mock.patch.object(island, "block_rounds", lambda _: rounds),
    ):
        recording.record(scenario, out, engine="virtual", workers=1, sync=False)
    return kept


def as_live(frames, scenario):
    """A virtual run's segments, as if each island had run on a host of its own."""
    found = list(map(log.decode, frames))
    for start in (one.start for one in found if one.start):
        islands = enumerate(scenario.islands)
        start.hosts = [segments.Host(f"h{at}", one.nodes, [one.name]) for at, one in islands]
        start.engine, start.mark = "live", None
    homes = {node: at for at, one in enumerate(scenario.islands) for node in one.nodes}
    for event in (one for one in scenario.events if one.kind.target == "process"):
        for node, at in product(event.nodes, {event.at, event.until} - {None}):
            for one in [one for one in found if one.key.host == homes[node] and one.rounds > at][
                :1
            ]:
                one.observations.append(Signalled(at, node, at))
    return found


def trouble(own, nodes, seed=0, longest=120, apart=100):
    """Give a host's segments a slow disk, and a clock that keeps lagging and catching up."""
    draw = random.Random(seed)
    for node in nodes:
        until, left = 0, own[:]
        while left:
            start = until + draw.randrange(apart)
            until = start + draw.randint(7, longest)
            while left and left[0].rounds < until:
                if (one := left.pop(0)).rounds > start + 7:
                    one.observations.append(SlowSync(start, one.rounds, node))
            for one in left[:1]:
                one.observations.append(SlowSync(start, until, node))
    for one in own:
        one.observations.append(Behind(one.rounds, one.key.host, lag := round(draw.random(), 3)))
        one.paces.append(Pace(one.rounds, one.rounds / 10 + lag, 1 + lag))
    return own


def checkpoint_each_step():
    return mock.patch.multiple(judged, CHECKPOINT_ROUNDS=1, _ROWS_PER_BYTE=0)


class Host:
    """A folder whose log grows, and the judge that follows it."""

    def __init__(self, folder, scenario, index=0):
        self.folder, self.index, self.now, self.findings = folder, index, 0.0, []
        self.log = log.Log(folder, index, 0, sync=False)
        self.judge = Follower(folder, scenario, workers=1)
        self.frames, self._unlogged = [], []

    def take(self, *frames, seconds=0.25):
        """As in a live run, the next segment gets the judge's checkpoints."""
        if frames and self._unlogged:
            segment = replace(log.decode(frames[0]), checkpoints=self._unlogged)
            with mock.patch.object(log, "run_id", return_value=log.head(frames[0]).run):
                frames, self._unlogged = (log.encode("", segment), *frames[1:]), []
        self.log.append(*frames)
        self.frames += frames
        self.now += seconds
        for found in filter(None, self.judge.follow(self.index, self.now)):
            if isinstance(found, Judged):
                self._unlogged.append((found.island, found.round, found.data))
            else:
                self.findings.append(found)

    def take_all(self, frames, seed=0):
        draw, frames = random.Random(seed), list(frames)
        while frames:
            count = draw.choice([1, 1, 2, 9])
            self.take(*frames[:count])
            del frames[:count]
