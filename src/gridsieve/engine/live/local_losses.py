"""Find when a firewall or a network emulator lost or delayed datagrams within this host.

A datagram counts only on the word of both ends, which their ``Receipts`` give.
"""

from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridsieve.control.message import MOST_NEIGHBORS
from gridsieve.control.params import BEAT_ROUNDS
from gridsieve.engine.node.receipts import TOLD_ROUNDS
from gridsieve.records.observations import Undelivered
from gridsieve.runfolder.blackholes import LOSS_WINDOW, MOST_LOST
from gridsieve.system.rounds import TIMELY_ROUNDS

# Over so many losses in so many rounds are a silence. The scenario's own loss breaks up a row.
_TOO_MANY = (TIMELY_ROUNDS, 2 * TIMELY_ROUNDS), (MOST_LOST, LOSS_WINDOW)
_LOOK_BACK = np.arange(1, TIMELY_ROUNDS)  # rounds, for the datagram before a lost one
_RECEIPT = np.dtype([("round", np.int64), ("sent_to", np.int64), ("missing", np.int64)])


class LocalLosses:
    """``far_ends`` has, by worker and slot, a neighbor's worker and the slot of the link there."""

    def __init__(self, names: list[str], far_ends: dict[tuple[int, int], tuple[int, int]]) -> None:
        self._names = names
        self._far_ends = np.zeros((len(names), MOST_NEIGHBORS, 2), np.int32)
        for near, far in far_ends.items():
            self._far_ends[near] = far
        self._slots = np.arange(1 + max((slot for _, slot in far_ends), default=0))
        self._keys = self._sent_to = np.zeros(0, np.int64)  # of the latest receipts
        self._lost: dict[tuple[int, int], deque[int]] = defaultdict(
            lambda: deque(maxlen=MOST_LOST + 1)
        )
        self._cut_from: dict[tuple[int, int], int] = {}  # the round since which all was lost

    def add(self, taken: list[tuple[int, bytes]]) -> list[Undelivered]:
        """Take the new receipts, by worker. What goes on is told again with each of these."""
        if not taken:
            return []
        spans: dict[tuple[int, int], list[tuple[int, int]]] = defaultdict(list)
        for receiver, sender, round, before in self._find(taken):
            own = spans[receiver, sender]
            for first in self._silent_since((receiver, sender), round, before):
                if own and first <= own[-1][1]:
                    first = min(first, own.pop()[0])
                own.append((first, round + 1))
        names = self._names
        return [
            Undelivered(*s, names[to], names[by]) for (to, by), own in spans.items() for s in own
        ]

    def _silent_since(self, link: tuple[int, int], round: int, before: int) -> Iterator[int]:
        """This round's datagram is lost. The one before it left in that round, if not earlier.

        On a link at rest, a datagram stands for the rounds since the last beat too.
        """
        lost = self._lost[link]
        if not lost or lost[-1] != before:
            self._cut_from[link] = max(before, round - BEAT_ROUNDS) + 1
        lost.append(round)
        if round - self._cut_from[link] >= TIMELY_ROUNDS:
            yield self._cut_from[link]
        for most, rounds in _TOO_MANY:
            if len(lost) > most and round - lost[-1 - most] < rounds:
                yield lost[-1 - most]

    def _find(self, taken: list[tuple[int, bytes]]) -> Iterator[list[int]]:
        """A datagram has surely left once its sender has run the next round."""
        receipts = np.frombuffer(b"".join(data for _, data in taken), _RECEIPT)
        counts = [len(data) // _RECEIPT.itemsize for _, data in taken]
        workers = np.repeat(np.array([worker for worker, _ in taken], np.int64), counts)
        recent = (self._keys & 0xFFFFFFFF) >= receipts["round"].min() - TOLD_ROUNDS - TIMELY_ROUNDS
        keys = np.concatenate([self._keys[recent], workers << 32 | receipts["round"]])
        sent_to = np.concatenate([self._sent_to[recent], receipts["sent_to"]])
        order = keys.argsort(kind="stable")
        self._keys, self._sent_to = keys[order], sent_to[order]

        rows = np.flatnonzero(receipts["missing"])
        at, slots = np.nonzero(receipts["missing"][rows, None] >> self._slots & 1)
        receivers, rounds = workers[rows[at]], receipts["round"][rows[at]] - TOLD_ROUNDS
        senders, far_slots = self._far_ends[receivers, slots].astype(np.int64).T
        keys = senders << 32 | rounds
        has_left = (self._sent(keys) >> far_slots & 1 == 1) & self._has(keys + 1)
        lost = np.flatnonzero(has_left)  # few: the others are of links at rest
        earlier = self._sent(keys[lost, None] - _LOOK_BACK) >> far_slots[lost, None] & 1 == 1
        before = rounds[lost] - np.where(earlier, _LOOK_BACK, TIMELY_ROUNDS).min(axis=1)
        yield from np.column_stack([receivers[lost], senders[lost], rounds[lost], before]).tolist()

    def _sent(self, keys: NDArray[Any]) -> NDArray[Any]:
        """The slots of each of these receipts, and none where it is not here."""
        at = self._keys.searchsorted(keys)
        return np.where(self._has(keys), np.append(self._sent_to, 0)[at], 0)

    def _has(self, keys: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(np.append(self._keys, -1)[self._keys.searchsorted(keys)] == keys)
