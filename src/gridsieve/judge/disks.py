"""How many rounds each node's syncs took.

A slow disk makes a fault of every sync. So these are arrays, and cut no stretches of the timeline.
"""

from typing import NamedTuple

import numpy as np

from gridsieve.judge.stretches import Stretches
from gridsieve.judge.terms import SLOWEST_SYNC, Array
from gridsieve.system.caching import cached_property

DELAY = np.dtype([("start", "i4"), ("until", "i4"), ("node", "i4"), ("rounds", "f8")])


class Disks(NamedTuple):
    known: Array  # of type ``DELAY``
    possible: Array  # likewise
    unseen: float  # the rounds that any sync may take
    size: int  # of the island


class Syncs:
    """By node, in each of some sorted rounds."""

    def __init__(self, disks: Disks, rounds: Array) -> None:
        self._disks, self._rounds = disks, rounds

    @cached_property
    def known(self) -> Array:
        """The rounds that a sync takes, by an event or as measured. On a sound disk it is 0."""
        return _longest(self._disks.known, self._rounds, self._disks.size, 0.0)

    @cached_property
    def most(self) -> Array:
        """The same at most, with what a real one takes unmeasured."""
        return _longest(self._disks.possible, self._rounds, self._disks.size, self._disks.unseen)

    @cached_property
    def can_commit(self) -> Array:
        return self.known <= SLOWEST_SYNC


class Disk(Stretches):
    """One node's ``Syncs``. Its stretches are the timeline's, cut wherever those change."""

    def __init__(self, disks: Disks, node: int, timeline: Stretches) -> None:
        both = known, possible = [one[one["node"] == node] for one in (disks.known, disks.possible)]
        cuts = (delays[edge] for delays in both for edge in ("start", "until"))
        super().__init__(np.concatenate([timeline.starts, *cuts]), timeline.rounds)
        self.stretch = timeline.at(self.starts)  # of the timeline
        known["node"] = possible["node"] = 0
        syncs = Syncs(Disks(known, possible, disks.unseen, 1), self.starts)
        self.known, self.most = syncs.known[:, 0], syncs.most[:, 0]


def _longest(delays: Array, rounds: Array, size: int, least: float) -> Array:
    found = np.full((len(rounds), size), least)
    delays = delays[(delays["until"] > rounds[0]) & (delays["start"] <= rounds[-1])]
    if len(delays):
        firsts, ends = rounds.searchsorted([delays["start"], delays["until"]])
        counts = np.maximum(ends - firsts, 0)
        rows = np.repeat(ends - counts.cumsum(), counts) + np.arange(counts.sum())
        np.maximum.at(found, (rows, delays["node"].repeat(counts)), delays["rounds"].repeat(counts))
    return found
