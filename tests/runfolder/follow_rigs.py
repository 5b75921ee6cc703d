"""Give a finished run's segments to a host's judge again, a few at a time."""

import random
from itertools import product
from unittest import mock

from log_rigs import Book, with_stores
from msgspec.structs import replace

from gridsieve.engine.virtual import island
from gridsieve.gathering import conclusion, gather, judged
from gridsieve.gathering.follower import Follower
from gridsieve.ledger import entries
from gridsieve.records import log
from gridsieve.records import segment as segments
from gridsieve.records.info import Pace
from gridsieve.records.observations import Behind, Judged, Signalled, SlowSync, Thinned
from gridsieve.records.payload import Payload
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
    files = next(one.start.files for one in found if one.start and one.start.files)
    for one in found:
        number = one.key.stream
        if start := one.start:
            own = scenario.islands[number]
            start.hosts = [segments.Host(f"h{number}", own.nodes, [own.name])]
            start.engine, start.mark, start.epochs, start.files = "live", None, {number: 0}, files
        with_stores(one, *one.stores).stores = []
    homes = {node: at for at, one in enumerate(scenario.islands) for node in one.nodes}
    for event in (one for one in scenario.events if one.kind.target == "process"):
        for node, at in product(event.nodes, {event.at, event.until} - {None}):
            for one in [one for one in found if one.key.stream == homes[node] and one.rounds > at][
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
        one.observations.append(Behind(one.rounds, 0, lag := round(draw.random(), 3)))
        one.paces.append(Pace(one.rounds, one.rounds / 10 + lag, 1 + lag))
    return own


def checkpoint_each_step():
    return mock.patch.multiple(judged, CHECKPOINT_ROUNDS=1, _ROWS_PER_BYTE=0)


class Host:
    """A folder whose log grows, and the judge that follows it."""

    def __init__(self, folder, scenario, index=0, book=None):
        self.folder, self.index, self.findings, self.book = folder, index, [], book or Book()
        self.judge = Follower(folder, scenario, workers=1)
        self.frames, self._unlogged, self._orders = [], [], []
        self._log = log.Log(folder, index, sync=False)

    def append(self, *frames):
        self.book.see(*map(log.outline, frames)).save(self.folder)
        self._log.append(*frames)

    def take(self, *frames):
        """As in a live run, the next segment gets the judge's checkpoints."""
        if frames and (self._unlogged or self._orders):
            segment = replace(log.decode(frames[0]), checkpoints=self._unlogged)
            segment.observations += self._orders
            self._orders = []
            with mock.patch.object(log, "run_id", return_value=log.head(frames[0]).run):
                frames, self._unlogged = (log.encode("", segment), *frames[1:]), []
        self.append(*frames)
        self.frames += frames
        for found in filter(None, self.judge.follow(self.index)):
            if isinstance(found, Judged):
                self._unlogged.append((found.island, found.round, found.data))
            elif isinstance(found, Thinned):
                self._orders.append(found)
            else:
                self.findings.append(found)

    def conclude(self):
        self.book.end().save(self.folder)
        return self.judge.conclude()

    def take_all(self, frames, seed=0):
        draw, frames = random.Random(seed), list(frames)
        while frames:
            count = draw.choice([1, 1, 2, 9])
            self.take(*frames[:count])
            del frames[:count]


def concluded(plan, hosts):
    """The ledger of hosts that share a book, with its verdict; and the store's last segments."""
    ledger, outcomes = hosts[0].book.ledger, {}
    for host in hosts:
        hosts[0].book.save(host.folder)
        writers = (one for one in ledger.live() if one.index == host.index)
        if owned := sorted(number for one in writers for number in one.owns):
            outcomes |= host.judge.outcomes(owned)

    def segment(writer, number):
        return entries.Segment([], Payload(outcomes=outcomes).encode())

    hosts[0].book.end().strand_the_rest().save(hosts[0].folder)
    conclusion.read_outcomes(ledger, segment, logged := {})
    payload = conclusion.conclude(plan, ledger, logged, hosts[0].judge.outcomes)
    ledger.apply(entries.Verdict(next(ledger.live()).id, payload))
    for host in hosts:
        hosts[0].book.save(host.folder)
    return ledger, segment
