"""The deadlines of promise 6: whom a neighbor must isolate, leave out or trust again, and when.

A duty's clock runs only while the promise binds the observer. A pause, a cut or a gap in the
assumptions stops the clock, and does not end the duty. However brief the connections are, their
rounds add up.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.liars import Hijack, Told
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    CONNECTS_DELAY,
    HIJACKED,
    LEFT_OUT,
    NEVER,
    PHYSICS,
    QUIET,
    SHARE_OFF,
    START_UP,
    TIMELY,
    TRUSTED,
    VOLTAGE_OFF,
    Array,
)
from gridsieve.judge.timeline import tries
from gridsieve.judge.watch import Clock, Time, Wait, Watch

_ISOLATED = "rounds until a liar is isolated"
_LEFT_OUT = "rounds until a liar is left out"
_FORGER = "rounds until a forger is left out"
_TRUSTED = "rounds until trusted again"

_Ticks = Callable[[Chunk], Array]


class _Evidence(NamedTuple):
    """A neighbor's evidence against a liar in each round of a chunk."""

    told: Array | bool  # it has been told a lie since it last started afresh
    read: Array  # and has surely read one
    limit: int


class Duty(NamedTuple):
    clause: str
    wait: Wait
    counted: str  # in words: the rounds that its clock counts


class Duties:
    def __init__(self, setting: Setting, hijacks: list[Hijack], bound: Array) -> None:
        """``bound`` says, by stretch and edge, where the promise binds the observer."""
        self.all: list[Duty] = []
        self.far_off: set[tuple[int, int]] = set()  # event and node of each forgery that is due
        self._setting, self._timeline, self._bound = setting, setting.timeline, bound
        self._watch = Watch()
        self._forgeries: list[tuple[Hijack, Told]] = []
        self._interrupted: set[tuple[int, int]] = set()  # event and edge, once it has a duty
        for hijack in hijacks:
            for told in hijack.told:
                if int(setting.graph.observer[told.edge]) in hijack.plainly_told:
                    self._expect_isolation(hijack, told)
                elif hijack.hit.event.attack == "forge":
                    self._forgeries.append((hijack, told))
                    self._expect_later_flag(hijack, told)
        mended = (node for node, hit in setting.hits("sensor") if hit.event.sensor != "line")
        for node in sorted({*mended, *(node for node, _ in setting.hits("reinstate"))}):
            self._expect_trust(node)

    def see(self, chunk: Chunk) -> None:
        self._forgeries = [pair for pair in self._forgeries if not self._expect_flag(chunk, *pair)]
        self._watch.see(chunk)

    def _add(self, clause: str, counted: str, wait: Wait) -> None:
        self.all.append(Duty(clause, self._watch.add(wait), counted))

    def _expect_isolation(self, hijack: Hijack, told: Told) -> None:
        """For the first lie, if the neighbor was there to read it, and anew once it may forget."""
        edge, first_lie = told.edge, told.isolated.start
        forgotten = self._forgets(hijack, told, first_lie)

        def evidence(chunk: Chunk) -> _Evidence:
            return _Evidence(True, chunk.rounds >= first_lie + told.delay, hijack.limit)

        first = Wait(edge, first_lie, forgotten, HIJACKED)
        self._expect_sync(first, f"of its first lie in round {first_lie}", evidence)
        fresh = self._setting.faults.fresh_starts(self._setting.graph.observer[edge])
        starts = [forgotten, *(at for at in fresh if at > forgotten)]
        for start, following in pairwise([*starts, NEVER]):
            if start < hijack.hit.until:
                wait = Wait(edge, start, hijack.cleaned, HIJACKED, forgotten=following)
                later = partial(self._later_lies, hijack, edge, start)
                self._expect_sync(wait, f"of its lies from round {start} on", later)

    def _later_lies(self, hijack: Hijack, edge: int, start: int, chunk: Chunk) -> _Evidence:
        """No record says which of these got through, so it takes enough for one to be sure.

        The lives of a neighbor that starts afresh again and again add up.
        """
        setting, key = self._setting, f"{hijack.hit.number} {edge} {start}"
        life = (chunk.rounds >= start) & ~chunk.fresh[:, setting.graph.observer[edge]]
        sent = chunk.accrued(f"lies sent {key}", self._lied(hijack, edge, chunk), life)
        passed = chunk.accrued(f"lies passed {key}", self._passed(hijack, edge, chunk), life)
        loss = self._worst(self._timeline.loss[:, edge] * self._bound[:, edge], start, chunk)
        return _Evidence(sent > 0, passed >= tries(loss), hijack.limit)

    def _expect_sync(
        self, wait: Wait, counted: str, evidence: Callable[[Chunk], _Evidence]
    ) -> None:
        """An isolation waits for its write, and meanwhile the liar must be left out."""
        if wait.start >= min(wait.until, self._timeline.rounds):
            return
        timeline, observer = self._timeline, self._setting.graph.observer[wait.edge]
        ends = [observer, self._setting.graph.subject[wait.edge]]
        disk, key = timeline.disk[:, observer], f"lie in hand {len(self.all)}"

        def clock(writes: bool, chunk: Chunk) -> Time:
            told, read, limit = evidence(chunk)
            ticks = self._connected(wait.edge, chunk) & told
            needed: Array | int = 1 + self._setting.case.live
            if writes:  # two syncs, as one may be under way already
                ticks &= np.isfinite(disk[chunk.stretch])
                needed += np.ceil(2 * self._worst(timeline.sync[:, observer], wait.start, chunk))
                counts = ticks
            else:  # a lie is on its way while an end skips, and between hosts for longer
                counts = ticks & chunk.present[:, ends].all(axis=1)
                needed += CONNECTS_DELAY * (len(self._setting.case.run.hosts) > 1)
            return Time(ticks, limit, chunk.accrued(f"{key} {writes}", counts, read) > needed)

        if self._setting.case.live or disk[timeline.during(wait.start - 1, wait.until - 1)].any():
            self._add(
                _LEFT_OUT, counted, replace(wait, wanted=LEFT_OUT, clock=partial(clock, False))
            )
        self._add(_ISOLATED, counted, replace(wait, clock=partial(clock, True)))

    def _worst(self, values: Array, start: int, chunk: Chunk) -> Array:
        """Of a value by stretch: the greatest from just before ``start`` up to each round."""
        begun = self._timeline.ends >= start
        result: Array = np.maximum.accumulate(values * begun)[chunk.stretch]
        return result

    def _expect_flag(self, chunk: Chunk, hijack: Hijack, told: Told) -> bool:
        """Start the clock on a forgery once it has been far enough off for long enough.

        For a neighbor that misses some of it, only the rounds of forgery that it sees count. A
        brief one leaves too few of those, and is due like an unbroken one if most of it is seen.
        """
        hit, first_lie = hijack.hit, told.isolated.start
        if first_lie >= chunk.stop:
            return False
        # One that ends sooner counts if it was far off from its first lie to its end.
        length = max(min(PHYSICS + 1, hit.until - first_lie), 1)
        connected = self._connected(told.edge, chunk)
        seen = windows.count(connected, length - 1)
        lasted = (windows.streak(_far_off(hijack, chunk)) >= length) & (chunk.rounds >= chunk.start)
        ticks, key = partial(self._connected, told.edge), (hit.number, told.edge)
        for row in np.flatnonzero(lasted).tolist():
            start = chunk.first + row + 1 - length
            if not connected[start - chunk.first]:
                continue
            if seen[row] == length or (length <= PHYSICS and 2 * seen[row] > length):
                if self._flag_from(start, hijack, told, ticks):
                    self.far_off.add((hit.number, hijack.node))
                    return True
            elif key not in self._interrupted and self._flag_from(
                start, hijack, told, partial(self._forged, hijack, told.edge)
            ):
                self._interrupted.add(key)
        return chunk.stop >= hit.until

    def _flag_from(self, start: int, hijack: Hijack, told: Told, ticks: _Ticks) -> bool:
        """Add the duty for a forgery from this round on, unless the neighbor missed that round."""
        if (forgotten := self._forgets(hijack, told, start)) <= start:
            return False
        limit = max(PHYSICS, told.isolated.start + told.delay + 1 - start)
        # A mark may lapse with the forgery. One that was given for it has come in time.
        first = told.left_out
        early = first.met is not None and first.met < start and not first.already
        lasts = start + 1 if early else hijack.hit.until
        wait = Wait(told.edge, start, forgotten, LEFT_OUT, _within(ticks, limit), forgotten=lasts)
        self._add(_FORGER, f"of the forgery in round {start}", wait)
        return True

    def _expect_later_flag(self, hijack: Hijack, told: Told) -> None:
        """For a forgery that is interrupted too often to last for 50 rounds."""

        every = hijack.hit.event.every

        def ticks(chunk: Chunk) -> Array:
            lasting = windows.streak(_far_off(hijack, chunk)) > START_UP
            result: Array = (self._passed(hijack, told.edge, chunk) & lasting) * every
            return result

        start, limit = told.isolated.start, PHYSICS * every
        until = min(hijack.cleaned, hijack.hit.until + PHYSICS)
        wait = Wait(told.edge, start, until, LEFT_OUT, _within(ticks, limit))
        self._add(_FORGER, f"of its forgeries from round {start} on", wait)

    def _expect_trust(self, node: int) -> None:
        """Trust takes an unbroken run of good messages, so this clock starts afresh after a gap."""
        healthy = self._timeline.healthy[:, node]
        for since, until in self._timeline.spells(healthy):
            for edge in self._setting.graph.watching(node) if since else []:
                bound = self._bound[:, edge] & healthy
                if (start := self._timeline.first_spell(bound, since, QUIET, until)) is not None:
                    clock = _within(partial(self._connected, edge), QUIET)
                    counted = f"of its being healthy and connected in round {start}"
                    self._add(_TRUSTED, counted, Wait(edge, start, NEVER, TRUSTED, clock))

    def _forgets(self, hijack: Hijack, told: Told, since: int) -> int:
        """Until when a neighbor must act on the lies of this round; at once, if it missed them."""
        setting, timeline = self._setting, self._timeline
        read = max(told.isolated.start + told.delay, since)
        observer = int(setting.graph.observer[told.edge])
        sending = timeline.during(since, max(read - 1, since))
        reading = timeline.during(since, read + TIMELY * setting.case.live)
        if not (
            self._bound[sending, told.edge].all() and timeline.running[reading, observer].all()
        ):
            return since
        return min(hijack.cleaned, setting.faults.forgets(observer, read))

    def _connected(self, edge: int, chunk: Chunk) -> Array:
        result: Array = self._bound[chunk.stretch, edge]
        return result

    def _forged(self, hijack: Hijack, edge: int, chunk: Chunk) -> Array:
        result: Array = self._connected(edge, chunk) & _far_off(hijack, chunk)
        return result

    def _lied(self, hijack: Hijack, edge: int, chunk: Chunk) -> Array:
        """The rounds in which it told this neighbor a lie, while the two were connected."""
        claims, lied = chunk.claims, np.zeros(len(chunk.rounds), bool)
        ours = (claims["event"] == hijack.hit.number) & (claims["node"] == hijack.node)
        ours &= claims["to"] == self._setting.graph.observer[edge]
        lied[claims["round"][ours] - chunk.first] = True
        result: Array = lied & self._connected(edge, chunk)
        return result

    def _passed(self, hijack: Hijack, edge: int, chunk: Chunk) -> Array:
        """The rounds in which the neighbor has read one of those, unless it was lost by chance.

        A cut also stops what is under way, and a node that is down reads nothing.
        """
        timeline, rows = self._timeline, np.arange(len(chunk.rounds))
        flight = self._worst(timeline.flight[:, edge] * self._bound[:, edge], 0, chunk)
        left = rows - 1 - self._setting.case.live  # the sender's end, at the latest
        sent = left - flight
        lasted = windows.streak(self._connected(edge, chunk))[left.clip(0)] > flight
        awake = chunk.awake[:, self._setting.graph.observer[edge]] >= rows - left
        result: Array = (sent >= 0) & self._lied(hijack, edge, chunk)[sent.clip(0)] & lasted & awake
        return result


def _within(ticks: _Ticks, limit: int) -> Clock:
    return lambda chunk: Time(ticks(chunk), limit)


def _far_off(hijack: Hijack, chunk: Chunk) -> Array:
    """The rounds in which a forgery is far from what its node would honestly have sent.

    Where that is not on record, the estimate that the node reported stands for it.
    """
    hit, node, claims = hijack.hit, hijack.node, chunk.claims
    off = np.zeros(len(chunk.rounds), bool)
    for what, limit in (("voltage", VOLTAGE_OFF), ("share", SHARE_OFF)):
        if (forged := getattr(hit.event, what)) is not None:
            reported, honest = getattr(chunk, f"est_{what}")[:, node], claims[f"honest_{what}"]
            own, known = reported.copy(), (claims["node"] == node) & ~np.isnan(honest)
            own[claims["round"][known] - chunk.first] = honest[known]
            own = np.where(np.isnan(reported), getattr(chunk, what)[:, node], own)  # it is joining
            off |= np.abs(forged - own) > limit
    since = hit.first_lie or hit.start
    return off & (chunk.rounds >= since) & (chunk.rounds < min(hit.until, hijack.cleaned))
