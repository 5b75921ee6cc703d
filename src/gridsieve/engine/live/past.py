"""Where a host left off before it was away, and so in which round it rejoins."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from gridsieve.engine.live.processes.plant_worker import LeftOff
from gridsieve.records import raw, store
from gridsieve.records.observations import Behind, ByKind, Observation, Resumed
from gridsieve.records.segment import PLANT, Segment
from gridsieve.scenario.model import Scenario
from gridsieve.system.rounds import NEVER


class Past(NamedTuple):
    rounds: int  # how far its log goes
    lag: float  # the rounds by which its time was then behind the wall clock
    left: dict[int, LeftOff]  # by island
    closing: Segment | None = None  # its last, if it ended that start and so logged its stores

    @staticmethod
    def read(newest_first: Iterable[Segment], islands: int, period: float) -> "Past":
        rounds, lags_s, left = 0, list[float](), dict[int, LeftOff]()
        whole: set[int] = set()  # the islands whose rows reach back to their snapshots
        closing = None
        for segment in newest_first:
            if segment.end and not lags_s:
                closing = segment
            rounds = max(rounds, segment.key.incarnation, segment.rounds)
            lags_s.append(next((one.seconds for one in ByKind(segment.observations)[Behind]), 0.0))
            snapshots = dict(segment.snapshots)
            for found in reversed(segment.rows):
                if found.node == PLANT and found.island not in whole:
                    round = segment.snapshot_rounds.get(found.island, NEVER)
                    own = left.setdefault(
                        found.island, LeftOff([], snapshots.get(found.island), round)
                    )
                    own.rows.insert(0, found)
                    if found.first_round <= own.snapshot_round:
                        whole.add(found.island)
            if len(whole) == islands:
                break
        return Past(rounds, next(iter(lags_s), 0.0) / period, left, closing)

    def reached(self, due: float) -> float:
        """Its cell's round, when the wall clock has one ``due``.

        An outage lasts as long in the grid as on the wall clock, so it makes up for no lag.
        """
        return due - self.lag

    def first_round(self, due: int, on_disk: list[Observation]) -> int:
        """It follows all that its log and stores tell of, even if the log's end is lost."""
        known = [self.rounds]
        for resumed in ByKind(on_disk)[Resumed]:
            known += [resumed.round, *map(store.round_of, resumed.dates)]
        return max(math.ceil(self.reached(due)), max(known) + 1)

    def next_round(self, scenario: Scenario, on_disk: list[Observation]) -> int:
        """For a run whose time has stood still: the first of which no row or store tells."""
        ends = [self.rounds]
        for number, left in self.left.items():
            size, last = raw.plant_size(scenario.islands[number]), left.rows[-1]
            ends.append(last.first_round + len(last.data) // size)
        for resumed in ByKind(on_disk)[Resumed]:
            ends += [round + 1 for round in (resumed.round, *map(store.round_of, resumed.dates))]
        return max(ends)
