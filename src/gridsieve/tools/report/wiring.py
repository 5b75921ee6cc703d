"""An island's sections, and what happened when a breaker joined two of them again."""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any, Final, NamedTuple

import numpy as np

from gridsieve.judge.energy import drawn
from gridsieve.judge.sections import Sections
from gridsieve.judge.terms import Array
from gridsieve.scenario import breakers
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.model import Island

INRUSH_ROUNDS: Final = 10  # from a reclosing on, of which the greatest current counts
OPEN: Final = "open"
DEAD: Final = "dead"


class Reclosing(NamedTuple):
    round: int
    start: str  # a bus's name
    end: str
    volts: float  # of the start above the end, in the round before
    amperes: float | None  # from the start to the end; None if a third section closed a loop

    @property
    def words(self) -> str:
        closed = f"{self.start} to {self.end} closed across {abs(self.volts):.1f} V"
        if self.amperes is None:
            return f"{closed}; the records do not show its current"
        toward = self.end if self.amperes > 0 else self.start
        return f"{closed}, with an inrush of {abs(self.amperes):.1f} A toward {toward}"


def names(island: Island) -> list[str]:
    """Of ``Island.points``, without the island's own."""
    return [point.partition("/")[2] for point in island.points]


def sections(island: Island, now: Conditions, row: int) -> Sections:
    labels = breakers.sections(island, now.line_closed[row].tolist())
    then = Conditions._make(each[row : row + 1] for each in now)
    return Sections(np.array([labels]), then, island)


def without_dead(voltages: Array, dead: Array, limit: float) -> Array:
    """The least and the greatest voltages. As for `safe`, a dead bus's count only in a swell."""
    return np.where(dead & (voltages[1] <= limit), np.nan, voltages)


def wires(island: Island, now: Conditions, row: int) -> Iterator[dict[str, Any]]:
    """How the ring draws each line that is open, or that lies in one of several sections."""
    found, index = sections(island, now, row), names(island).index
    labels, dead = found.labels[0].tolist(), found.dead[0]
    numbers = {label: str(number) for number, label in enumerate(sorted(set(labels)))}
    for number, line in enumerate(island.lines):
        if not now.line_closed[row, number]:
            yield {"half": number, "state": OPEN}
        elif len(numbers) > 1:
            at = index(line.start)
            yield {"half": number, "state": DEAD if dead[at] else numbers[labels[at]]}


def reclosings(
    island: Island, first: int, now: Conditions, voltage: Array, share: Array, rounds: range
) -> Iterator[Reclosing]:
    """Those in these rounds. The arrays begin with round ``first``, and their columns are points.

    A tie's drop is finer than the recorded voltages. So its current is what one side had to spare.
    """
    closing = now.line_closed[1:] & ~now.line_closed[:-1]
    for row in (np.flatnonzero(closing.any(axis=1)) + 1).tolist():
        if first + row not in rounds:
            continue
        after = slice(row, row + INRUSH_ROUNDS)
        spare_kw = -drawn(Conditions._make(each[after] for each in now), voltage[after])
        count = len(island.converters)
        spare_kw[:, :count] += share[after, :count] * island.base_kw[:count]
        lasting = np.logical_and.accumulate((now.line_closed[after] == now.line_closed[row]).all(1))
        for (a, b), lines in _ties(island, now.line_closed[row - 1], closing[row - 1]).items():
            others = now.line_closed[row].copy()
            others[lines] = False
            labels = np.array(breakers.sections(island, others.tolist()))
            kw = spare_kw[lasting][:, labels == labels[a]].sum(axis=1)
            volts = float(voltage[row - 1, a] - voltage[row - 1, b]) * island.volts
            if np.isnan(volts) or np.isnan(kw[0]):  # these rounds were lost
                continue
            amperes = float(kw[np.nanargmax(np.abs(kw))]) * 1000 / island.volts
            is_known = labels[a] != labels[b] and not island.plant
            ends = names(island)[a], names(island)[b]
            yield Reclosing(first + row, *ends, volts, amperes if is_known else None)


def _ties(island: Island, before: Array, closing: Array) -> dict[tuple[int, int], list[int]]:
    """The lines that join each pair of sections, by the ends of the first of them."""
    labels, index = breakers.sections(island, before.tolist()), names(island).index
    ends = [(index(line.start), index(line.end)) for line in island.lines]
    joining = defaultdict(list)
    for line in np.flatnonzero(closing).tolist():
        if len(pair := frozenset(labels[end] for end in ends[line])) == 2:
            joining[pair].append(line)
    return {ends[lines[0]]: lines for lines in joining.values()}
