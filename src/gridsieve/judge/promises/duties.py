"""The deadlines of promise 6: whom a neighbor must isolate, leave out or trust again, and when.

A duty's clock runs only while the promise binds the observer. A pause, a cut or a gap in the
assumptions stops the clock, and does not end the duty. However brief the connections are, their
rounds add up. No mark is overdue before a lie has arrived.
"""

from collections.abc import Callable, Hashable
from functools import cached_property, partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.liars import Hijack, Told
from gridsieve.judge.progress import Progressing
from gridsieve.judge.promises.lies import LinkOfLiar
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import (
    HIJACKED,
    LEFT_OUT,
    NEVER,
    PHYSICS,
    QUIET,
    START_UP,
    TIMELY,
    TRUSTED,
    Array,
)
from gridsieve.judge.watch import Time, Wait, Watch

_ISOLATED = "rounds until a liar is isolated"
_LEFT_OUT = "rounds until a liar is left out"
_FORGER = "rounds until a forger is left out"
_TRUSTED = "rounds until trusted again"


class Duty(NamedTuple):
    clause: str
    wait: Wait
    counted: str  # in words: the rounds that its clock counts


class _Forgery(NamedTuple):
    """A forgery that has been far off for long enough, as one neighbor saw it."""

    start: int
    interrupted: bool  # the neighbor missed some of it
    marked_before: bool  # and had left the forger out by then


class Duties(Progressing):
    derived = ("_all", "_timeline", "_bound", "_forgers", "_past")

    def __init__(self) -> None:
        self._all: list[Duty] = []
        self._watch = Watch()
        self._forgeries: dict[tuple[int, int], list[_Forgery]] = {}  # by event and edge
        self._judged = 0  # rounds

    @cached_property
    def _past(self) -> dict[Hashable, list[Duty]]:
        """By their cause, the duties that no later fact can change."""
        return {}

    def learn(self, setting: Setting, hijacks: list[Hijack], bound: Array) -> None:
        """``bound`` says, by stretch and edge, where the promise binds the observer."""
        self._all = []
        self._setting, self._timeline, self._bound = setting, setting.timeline, bound
        self._forgers: list[tuple[LinkOfLiar, Told]] = []
        for hijack in hijacks:
            cause = "hijack", hijack.hit.number, hijack.node, hijack.hit.first_lie
            self._once(cause, hijack.cleaned, partial(self._expect_catch, hijack))
        mended = (node for node, hit in setting.hits("sensor") if hit.event.sensor != "line")
        for node in sorted({*mended, *(node for node, _ in setting.hits("reinstate"))}):
            for since, until in self._timeline.spells(self._timeline.healthy[:, node]):
                self._once((node, since), until, partial(self._expect_trust, node, since, until))

    def see(self, chunk: Chunk) -> None:
        for link, told in self._forgers:
            self._find_forgery(chunk, link, told)
        self._watch.see(chunk)
        self._judged = chunk.stop

    def all(self) -> list[Duty]:
        """In an order that does not depend on when each became known."""
        return sorted(self._all, key=lambda one: (one.wait.start, one.wait.edge, one.counted))

    def is_far_off(self, hijack: Hijack) -> bool:
        """Whether it is a forgery that some neighbor had to notice."""
        found = (self._forgeries.get((hijack.hit.number, told.edge), []) for told in hijack.told)
        return any(not forgery.interrupted for own in found for forgery in own)

    def _add(self, cause: int, clause: str, counted: str, wait: Wait, *, due: bool = True) -> None:
        """One that is not ``due`` is followed all the same, as later facts may make it so."""
        wait = self._watch.follow((cause, clause, counted), wait)
        self._all += [Duty(clause, wait, counted)] * due

    def _once(self, cause: Hashable, until: int, expect: Callable[[], None]) -> None:
        """Add the duties of a cause that lasts until this round."""
        if cause in self._past:
            self._all += self._past[cause]
            return
        known = len(self._all)
        expect()
        if until < self._judged:
            self._past[cause] = self._all[known:]

    def _expect_catch(self, hijack: Hijack) -> None:
        for told in hijack.told:
            link = LinkOfLiar(self._setting, hijack, told.edge, self._bound[:, told.edge])
            if link.observer in hijack.plainly_told:
                self._expect_isolation(link, told.isolated.start)
            elif hijack.hit.event.traits.forges:
                self._forgers.append((link, told))
                self._expect_later_flag(link, told.isolated.start)
                for forgery in self._forgeries.setdefault(link.key, []):
                    self._expect_flag(link, forgery)

    def _expect_isolation(self, link: LinkOfLiar, first_lie: int) -> None:
        """For the first lies, and anew whenever the neighbor may have forgotten them.

        The lives of a neighbor that starts afresh again and again add up.
        """
        hijack, afresh = link.hijack, [at for at in link.fresh_starts if at > first_lie]
        until = min([hijack.cleaned, *afresh])
        self._expect_sync(link, first_lie, until, NEVER)
        for start, following in pairwise([*afresh, NEVER]):
            if start < max(hijack.hit.until, first_lie + TIMELY):  # that may be on its way still
                self._expect_sync(link, start, hijack.cleaned, following)

    def _expect_sync(self, link: LinkOfLiar, start: int, until: int, forgotten: int) -> None:
        """An isolation waits for its write, and meanwhile the liar must be left out."""
        if start >= min(until, self._timeline.rounds):
            return
        disk, live = self._timeline.disk(link.observer), self._setting.case.live

        def clock(writes: bool, chunk: Chunk, wait: Wait) -> Time:
            begun, fresh = chunk.rounds >= start, chunk.fresh[:, link.observer]
            life, arrived = begun & ~fresh, link.arrived(chunk, start)
            arrived |= windows.previous(arrived & fresh, False)  # or that round's would be dropped
            told = chunk.accrued((wait, "told"), link.lied(chunk), life) > 0
            read = chunk.accrued((wait, "read"), arrived, life) > 0
            ticks = link.connected(chunk) & (told | read)
            needed: Array | int = 1 + live
            if writes:  # two syncs, as one may be under way already
                ticks &= np.isfinite(chunk.syncs.known[:, link.observer])
                # By stretch: the slowest sync from just before the start on.
                slowest = np.maximum.accumulate(disk.most * (disk.ends >= start))
                needed += np.ceil(2 * slowest[disk.at(chunk.rounds)])
            counts = ticks if writes else ticks & chunk.present[:, link.observer]
            in_hand = chunk.accrued((wait, "in hand"), counts, read)
            return Time(ticks, link.hijack.limit, in_hand > needed)

        counted = f"of its lies from round {start} on"
        may_wait = live or bool(disk.known[disk.during(start - 1, until - 1)].any())
        for clause, wanted in ((_LEFT_OUT, LEFT_OUT), (_ISOLATED, HIJACKED)):
            writes = wanted == HIJACKED
            wait = Wait(link.edge, start, until, wanted, partial(clock, writes), forgotten)
            self._add(link.hijack.hit.number, clause, counted, wait, due=writes or may_wait)

    def _find_forgery(self, chunk: Chunk, link: LinkOfLiar, told: Told) -> None:
        """Start the clock on a forgery once it has been far enough off for long enough.

        For a neighbor that misses some of it, only the rounds of forgery that it sees count. A
        brief one leaves too few of those, and is due like an unbroken one if most of it is seen.
        """
        hit, first_lie, found = link.hijack.hit, told.isolated.start, self._forgeries[link.key]
        over = chunk.start >= hit.until or any(not one.interrupted for one in found)
        if over or first_lie >= chunk.stop:
            return
        # One that ends sooner counts if it was far off from its first lie to its end.
        length = max(min(PHYSICS + 1, hit.until - first_lie), 1)
        connected = link.connected(chunk)
        seen = windows.count(connected, length - 1)
        lasted = (windows.streak(link.far_off(chunk)) >= length) & (chunk.rounds >= chunk.start)
        for row in np.flatnonzero(lasted).tolist():
            start, first = chunk.first + row + 1 - length, told.left_out
            whole = seen[row] == length or (length <= PHYSICS and 2 * seen[row] > length)
            if connected[start - chunk.first] and (whole or not found):
                marked = first.met is not None and first.met < start and not first.already
                found.append(_Forgery(start, not whole, marked))
                self._expect_flag(link, found[-1])
                if whole:
                    return

    def _expect_flag(self, link: LinkOfLiar, forgery: _Forgery) -> None:
        hijack, start = link.hijack, forgery.start

        def clock(chunk: Chunk, wait: Wait) -> Time:
            ticks = connected = link.connected(chunk)
            if forgery.interrupted:
                ticks = connected & link.far_off(chunk)
            timely = link.arrived(chunk, start, connected_throughout=True)
            read = chunk.accrued((wait, "read"), timely, chunk.rounds >= start) > 0
            counts = connected & chunk.present[:, link.observer]
            return Time(ticks, PHYSICS, chunk.accrued((wait, "in hand"), counts, read) > 1)

        until = min([hijack.cleaned, *(at for at in link.fresh_starts if at > start)])
        # A mark may lapse with the forgery. One that was given for it has come in time.
        lasts = start + 1 if forgery.marked_before else hijack.hit.until
        wait = Wait(link.edge, start, until, LEFT_OUT, clock, lasts)
        self._add(hijack.hit.number, _FORGER, f"of the forgery in round {start}", wait)

    def _expect_later_flag(self, link: LinkOfLiar, start: int) -> None:
        """For a forgery that is interrupted too often to last for 50 rounds."""
        hit = link.hijack.hit

        def ticks(chunk: Chunk) -> Array:
            lasting = windows.streak(link.far_off(chunk)) > START_UP
            timely = link.arrived(chunk, start, connected_throughout=True)
            result: Array = (timely & lasting) * hit.event.every
            return result

        until = min(link.hijack.cleaned, hit.until + PHYSICS)
        wait = Wait(link.edge, start, until, LEFT_OUT, _within(ticks, PHYSICS * hit.event.every))
        self._add(hit.number, _FORGER, f"of its forgeries from round {start} on", wait)

    def _expect_trust(self, node: int, since: int, until: int) -> None:
        """Trust takes an unbroken run of good messages, so this clock starts afresh after a gap."""
        for edge in self._setting.graph.watching(node) if since else []:
            bound = self._bound[:, edge] & self._timeline.healthy[:, node]
            if (start := self._timeline.first_spell(bound, since, QUIET, until)) is not None:
                clock = _within(partial(self._connected, edge), QUIET)
                counted = f"of its being healthy and connected in round {start}"
                self._add(since, _TRUSTED, counted, Wait(edge, start, NEVER, TRUSTED, clock))

    def _connected(self, edge: int, chunk: Chunk) -> Array:
        result: Array = self._bound[chunk.stretch, edge]
        return result


def _within(ticks: Callable[[Chunk], Array], limit: int) -> Callable[[Chunk, Wait], Time]:
    return lambda chunk, _: Time(ticks(chunk), limit)
