"""The deadlines of promise 6: whom a neighbor must isolate, leave out or trust again, and when.

A duty's clock runs only while the promise binds the observer. A pause, a cut or a gap in the
assumptions stops the clock, and does not end the duty.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.liars import Hijack, Told
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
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
from gridsieve.judge.watch import Clock, Wait, Watch

_ISOLATED = "rounds until a liar is isolated"
_LEFT_OUT = "rounds until a liar is left out"
_FORGER = "rounds until a forger is left out"
_TRUSTED = "rounds until trusted again"

_Ticks = Callable[[Chunk], Array]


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
        """For the first lie, if the neighbor was there to read it, and for those that it missed."""
        edge, first_lie = told.edge, told.isolated.start
        forgotten = self._forgets(hijack, told, first_lie)
        prompt = told.delay + 1 + self._setting.case.live
        self._expect_sync(
            Wait(edge, first_lie, forgotten, HIJACKED),
            f"of its first lie in round {first_lie}",
            partial(self._connected, edge),
            max(hijack.limit, prompt),
            prompt,
        )
        # No record says which later lies got through, so they have twice the time.
        limit = 2 * hijack.limit
        self._expect_sync(
            Wait(edge, forgotten, min(hijack.cleaned, hijack.hit.until + limit), HIJACKED),
            f"of its lies over a steady link, from round {forgotten} on",
            partial(self._lied, hijack, edge),
            limit,
            limit,
        )

    def _expect_sync(self, wait: Wait, counted: str, ticks: _Ticks, limit: int, read: int) -> None:
        """An isolation waits for its write, and meanwhile the liar must be left out."""
        if wait.start >= min(wait.until, self._timeline.rounds):
            return
        observer = int(self._setting.graph.observer[wait.edge])
        stretches = self._timeline.during(wait.start - 1, wait.until - 1)
        disk = self._timeline.disk[stretches, observer]
        if disk.any():
            left_out = Wait(wait.edge, wait.start, wait.until, LEFT_OUT, _within(ticks, limit))
            self._add(_LEFT_OUT, counted, left_out)

        def clock(chunk: Chunk) -> tuple[Array, Array]:
            at = (chunk.stretch - stretches.start).clip(0, len(disk) - 1)
            full = np.isinf(disk)
            # Two syncs, as one may be under way already.
            syncs = np.ceil(2 * np.maximum.accumulate(np.where(full, 0, disk)))[at]
            limits = (read + syncs + self._setting.start_up).clip(limit, limit + syncs)
            return ticks(chunk) * ~full[at], limits

        wait.clock = clock
        self._add(_ISOLATED, counted, wait)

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

        def ticks(chunk: Chunk) -> Array:
            lasting = windows.streak(_far_off(hijack, chunk)) > START_UP
            result: Array = self._lied(hijack, told.edge, chunk) * lasting
            return result

        start, limit = told.isolated.start, 2 * PHYSICS * hijack.hit.event.every
        until = min(hijack.cleaned, hijack.hit.until + PHYSICS)
        wait = Wait(told.edge, start, until, LEFT_OUT, _within(ticks, limit))
        self._add(_FORGER, f"of its forgeries over a steady link, from round {start} on", wait)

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
        """The rounds that each lie to this neighbor stands for, once their link is steady."""
        claims, lied = chunk.claims, np.zeros(len(chunk.rounds), bool)
        ours = (claims["event"] == hijack.hit.number) & (claims["node"] == hijack.node)
        ours &= claims["to"] == self._setting.graph.observer[edge]
        lied[claims["round"][ours] - chunk.first] = True
        steady = steadily(self._connected(edge, chunk))
        result: Array = (lied & steady) * hijack.hit.event.every
        return result


def steadily(connected: Array) -> Array:
    """Connected, and for most of the last 40 rounds: a brief gap does not make a link new."""
    result: Array = connected & (windows.count(connected, 2 * START_UP - 1) > START_UP)
    return result


def _within(ticks: _Ticks, limit: int) -> Clock:
    return lambda chunk: (ticks(chunk), limit)


def _far_off(hijack: Hijack, chunk: Chunk) -> Array:
    """The rounds in which a forgery is far from what its node could honestly have sent.

    A recorded voltage estimate can briefly trail the one that is sent, which follows the true mean.
    So a brief forgery must be far from that too.
    """
    hit, node, off = hijack.hit, hijack.node, np.zeros(len(chunk.rounds), bool)
    since = hit.first_lie or hit.start

    def apart(forged: float, estimate: Array, truth: Array) -> Array:
        own = estimate[:, node]  # none while joining
        result: Array = np.abs(forged - np.where(np.isnan(own), truth[:, node], own))
        return result

    if (voltage := hit.event.voltage) is not None:
        off |= apart(voltage, chunk.est_voltage, chunk.voltage) > VOLTAGE_OFF
        if hit.until - since <= PHYSICS:
            mean = chunk.voltage[:, chunk.setting.grid.is_converter].mean(axis=1)
            off &= np.abs(voltage - mean) > VOLTAGE_OFF
    if (share := hit.event.share) is not None:
        off |= apart(share, chunk.est_share, chunk.share) > SHARE_OFF
    return off & (chunk.rounds >= since) & (chunk.rounds < min(hit.until, hijack.cleaned))
