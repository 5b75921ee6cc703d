"""A live controller's word on the datagrams that stay on its host: which left, and which came.

Nothing of this is logged. The launcher matches the two ends of each link, in live/local_losses.py.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native import memory

DUE_ROUNDS: Final = 6  # on a link that connects, a datagram is read so long after its round
_BATCH_ROUNDS: Final = 4  # share one look at the socket's drops, as most rounds miss a link at rest
TOLD_ROUNDS: Final = DUE_ROUNDS + _BATCH_ROUNDS - 1
_KEPT_ROUNDS: Final = 16
_append: Final = memory.append


@final
class Receipts:
    """Each round adds three words to the ring: the round, and two sets of slots as bits.

    Those are the slots to which a datagram left, and the ``near`` ones from which none came in time
    of the round ``TOLD_ROUNDS`` before. The latter are told only if this node has run in each round
    since, and its socket has ``dropped`` nothing. So slow code cannot pass for a lossy network.
    """

    def __init__(self, near: i64, ring: tuple[Any, Any], dropped: Callable[[], int]) -> None:
        self._near = near
        self._ring, self._count = ring
        self._dropped = dropped
        self._drops: i64 = dropped()
        self._looked_at: i64 = -1  # the round of that count
        self._round: i64 = -1  # the last that was noted
        self._listening_since: i64 = 0
        self._came = vec[i64]([0] * _KEPT_ROUNDS)  # slots, by the round in which they sent
        self._missing = vec[i64]([0] * _BATCH_ROUNDS)  # likewise
        self._words = vec[i64]([0, 0, 0])
        self._view = memoryview(self._words)

    def hear(self, slot: i64, sent: i64) -> None:
        if 0 < sent - self._round + DUE_ROUNDS <= _KEPT_ROUNDS:
            self._came[sent % _KEPT_ROUNDS] |= i64(1) << slot

    def note(self, round: i64, sent_to: i64) -> None:
        if round != self._round + 1:
            self._listening_since = round + 2  # a neighbor may be in the next round already
            for at in range(i64(_KEPT_ROUNDS)):
                self._came[at] = 0
        self._round, due, told = round, round - DUE_ROUNDS, round - TOLD_ROUNDS
        at = (due + _KEPT_ROUNDS) % _KEPT_ROUNDS
        self._missing[at % _BATCH_ROUNDS], self._came[at] = self._near & ~self._came[at], 0
        missing = self._missing[(told + _KEPT_ROUNDS) % _BATCH_ROUNDS]
        if missing and self._looked_at < told + DUE_ROUNDS:
            drops: i64 = self._dropped()
            self._looked_at = round
            if drops < 0 or drops != self._drops:  # under 0: not known
                self._drops, self._listening_since = drops, round + 2
        self._words[0], self._words[1] = round, sent_to
        self._words[2] = missing if told >= self._listening_since else i64(0)
        _append(self._ring, self._count, self._view)
