"""Find when the real network lost or delayed many of a link's datagrams, or all from some size on.

A datagram is lost if it left for another host, and its receiver listened in vain. Those that
directly follow such a one count too, if the receiver stopped listening before their time was up.
For the first, a shorter time will do if nothing at all came over the link meanwhile.
One that the network held back for longer than a link that connects may, counts as lost.
The delay that the scenario states for that link has used up a part of this time.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from gridsieve.records.layouts import TRACE
from gridsieve.records.parcel import Records
from gridsieve.records.raw import (
    CLOCK_SKEW_ROUNDS,
    LISTENING,
    PASSED_OVER,
    RECEIVED,
    SENT,
    SENT_PER_DELAY,
)
from gridsieve.runfolder.arrivals import datagram_numbers
from gridsieve.runfolder.losses import Losses
from gridsieve.system.rounds import CONNECTS_ROUNDS, NEVER, TIMELY_ROUNDS

_LOST_ROUNDS = 2 * TIMELY_ROUNDS  # slow code may hold a datagram up at either end
_SETTLED_ROUNDS = _LOST_ROUNDS + TIMELY_ROUNDS  # by then a receiver that listens has said so


class BlackHole(Struct, frozen=True, array_like=True):
    """Losses on one direction of a link, among which only smaller datagrams arrived, briefly."""

    start: int = 0  # the round after the last arrival before them
    until: int = NEVER  # the round of the first after them
    lost: int = 0  # datagrams
    first_loss: int = NEVER
    last_loss: int = 0
    smallest_lost_bytes: int = NEVER
    largest_arrived_bytes: int = 0

    @property
    def is_long(self) -> bool:
        return Losses().lose(self.start, self.lost)


class _Link(Struct, array_like=True):
    ended: list[BlackHole] = []  # the long ones
    open: BlackHole | None = None
    heard_until: int = 0
    short: list[BlackHole] = []  # the others, while they add up
    lossy: list[BlackHole] = []  # each spans short ones that were too many together

    def arrive(self, round: int, size: int) -> None:
        self.heard_until = round + 1
        if (hole := self.open) is not None:
            largest = max(hole.largest_arrived_bytes, size)
            self.open = replace(hole, until=min(hole.until, round), largest_arrived_bytes=largest)
            if size >= hole.smallest_lost_bytes or round - hole.until >= TIMELY_ROUNDS:
                self._close()

    def lose(self, round: int, size: int) -> None:
        if self.open and size <= self.open.largest_arrived_bytes:
            self._close()
        hole = self.open or BlackHole(self.heard_until, first_loss=round)
        smallest = min(hole.smallest_lost_bytes, size)
        self.open = replace(
            hole, until=NEVER, lost=hole.lost + 1, last_loss=round, smallest_lost_bytes=smallest
        )

    def _close(self) -> None:
        if self.open and self.open.is_long:
            self.ended.append(self.open)
        elif self.open:
            self._add_up(self.open)
        self.open = None

    def _add_up(self, last: BlackHole) -> None:
        """No link between hosts rests, so each round between two holes counts as an arrival."""
        holes, losses, until = [*self.short, last], Losses(), 0
        for hole in holes:
            losses.arrive(max(hole.start - until, 0))
            is_silent, until = losses.lose(hole.start, hole.lost), hole.until
        self.short = [hole for hole in holes if hole.start >= losses.since]
        if is_silent:
            lost = sum(hole.lost for hole in self.short)
            whole = replace(self.short[0], until=until, lost=lost, last_loss=last.last_loss)
            self.lossy = [*(one for one in self.lossy if one.start != whole.start), whole]
            if losses.is_full:  # else, taken as one row, they would fill it again
                self.short = [whole]


class BlackHoles(Struct):
    """Takes an island's traces a block of rounds at a time. Rounds are those of the sending."""

    taken: int = 0  # rounds
    recent: bytes = b""  # traces
    links: dict[int, _Link] = {}  # by receiver << 16 | sender

    def add(self, traces: Records, end: int) -> None:
        """All traces from before round ``end``. Rounds that it has had are passed over."""
        if end <= self.taken:
            return
        start, self.taken = self.taken, end
        if not self.recent and not (traces["event"] == LISTENING).any():
            return
        new = traces.compress(traces["round"] >= start)
        traces = np.frombuffer(self.recent + new.tobytes(), TRACE)
        settled_at = traces["round"].astype(np.int64) + _SETTLED_ROUNDS
        self.recent = traces.compress(settled_at + _SETTLED_ROUNDS >= end).tobytes()
        arrived = _arrived(traces)
        due = (traces["event"] <= SENT) & (settled_at >= start) & (settled_at < end)
        is_known = arrived | _awaited(traces, _LOST_ROUNDS)
        is_known |= _awaited(traces, TIMELY_ROUNDS) & _fell_silent(traces)
        due &= is_known | _awaited(traces, 0)
        self._follow(traces.compress(due), arrived[due], is_known[due])

    def long(self) -> Iterator[tuple[int, int, BlackHole]]:
        """Each after its receiver and its sender."""
        for key, link in sorted(self.links.items()):
            for hole in (*link.ended, *link.lossy, link.open):
                if hole and hole.is_long:
                    yield *divmod(key, 1 << 16), hole

    def _follow(
        self, sent: Records, arrived: NDArray[np.bool_], is_known: NDArray[np.bool_]
    ) -> None:
        keys = _link_numbers(sent)
        order = np.lexsort((sent["round"], keys))
        sizes = (SENT - sent["event"]) % SENT_PER_DELAY
        fates = np.column_stack((sent["round"], sizes, arrived, is_known))[order]
        distinct, firsts = np.unique(keys[order], return_index=True)
        for key, own in zip(distinct.tolist(), np.split(fates, firsts)[1:], strict=True):
            link = self.links.setdefault(key, _Link())
            is_sound = link.open is None and own[:, 2].all()
            for round, size, came, is_sure in (own[-1:] if is_sound else own).tolist():
                if is_sure or (link.open and link.open.until == NEVER):
                    (link.arrive if came else link.lose)(round, size)


def _arrived(traces: Records) -> NDArray[Any]:
    """Slow code at either end cannot make a datagram look late.

    It has surely left once its sender begins the next, and it has surely not come in a round in
    which its receiver reads only others. Within one round, either of the two may be first.
    """
    rounds, is_receipt = traces["round"].astype(np.int64), _is_receipt(traces)
    came = _next(traces, datagram_numbers(traces), is_receipt, rounds - _SETTLED_ROUNDS)
    left = _next(traces, _link_numbers(traces), traces["event"] <= SENT, rounds + 1)
    stated = (SENT - traces["event"]) // SENT_PER_DELAY
    allowed = np.maximum(CONNECTS_ROUNDS - stated, 1)
    due = _next(traces, traces["to"].astype(np.int64), is_receipt, left + allowed)
    return np.asarray(came <= np.minimum(due, rounds + _SETTLED_ROUNDS))


def _fell_silent(traces: Records) -> NDArray[Any]:
    """Slow code cannot do that to a link for over 10 datagrams, since it skips what it misses."""
    rounds = traces["round"].astype(np.int64)
    heard = _next(traces, _link_numbers(traces), _is_receipt(traces), rounds + 1)
    return np.asarray(heard > rounds + TIMELY_ROUNDS)


def _link_numbers(traces: Records) -> NDArray[Any]:
    return np.asarray(traces["to"].astype(np.int64) << 16 | traces["node"])


def _is_receipt(traces: Records) -> NDArray[Any]:
    return np.isin(traces["event"], (RECEIVED, PASSED_OVER))


def _next(
    traces: Records, numbers: NDArray[Any], among: NDArray[Any], since: NDArray[Any]
) -> NDArray[Any]:
    """For each trace: the first round from ``since`` on of one of these with the same number."""
    keys = np.append(np.sort((numbers << 32 | traces["round"])[among]), -1)
    found = keys[keys[:-1].searchsorted(numbers << 32 | since.clip(0))]
    return np.where(found >> 32 == numbers, found & 0xFFFFFFFF, NEVER)


def _awaited(traces: Records, rounds: int) -> NDArray[Any]:
    """Whether each one's receiver listened from before it left until so many rounds after."""
    keys = traces["to"].astype(np.int64) << 32 | traces["round"]
    marks = np.flatnonzero(traces["event"] == LISTENING)
    marks = marks[keys[marks].argsort()]
    following = keys[marks].searchsorted(keys + rounds)
    is_told = following < keys[marks].searchsorted(keys + _SETTLED_ROUNDS, "right")
    since = np.append(traces["checksum"][marks].astype(np.int64), NEVER)[following]
    return np.asarray(is_told & (since + CLOCK_SKEW_ROUNDS <= traces["round"]))
