"""The datagram that a monitor sends to the others of its cell in every round of the wall clock.

These *beats* carry the cell's time, and are the witness of what the real network did.

Where time waits, rounds are not beats. A heartbeat then also goes out as each round begins, and
that one alone stands for the round.
"""

from __future__ import annotations

import math
import struct
from hashlib import blake2s
from hmac import compare_digest
from typing import Final, final

from mypy_extensions import i64

from gridsieve.engine.live.processes.mates import WORD, Mates
from gridsieve.engine.live.processes.observer import RETELL_ROUNDS, Observer
from gridsieve.records.observations import MissedBeats

OVERDUE_ROUNDS: Final = 5  # after which a heartbeat counts as missed
LINK: Final = -2  # where a plant link has its number
# LINK, the sender and its beat, the receiver and its beat as last heard, and the sender's time.
# Where time waits, a ``WORD`` follows.
_BODY: Final = struct.Struct("<5qd")
_TAG: Final = 12


@final
class _Peer:
    def __init__(self, host: int, slot: int) -> None:
        self.host = host
        self.slot = slot
        self.newest: i64 = 0  # its latest beat that was heard here
        self.echo = -math.inf  # this host's latest beat that was heard there
        self.timely: set[int] = set()
        self.missed_since: i64 = -1


@final
class Heartbeats:
    """``slots`` has the index of each peer's address in the monitor's port, by host.

    No other cell has its ``key``. With ``mates``, time waits.
    """

    def __init__(
        self,
        host: int,
        first: i64,
        slots: dict[int, int],
        key: bytes,
        observer: Observer,
        mates: Mates | None = None,
    ) -> None:
        self._host = host
        self._peers = {other: _Peer(other, slot) for other, slot in slots.items()}
        self._keyed = blake2s(key=key, digest_size=_TAG)
        self._observer = observer
        self._mates = mates
        self._reviewed = first
        self._begun = first  # the rounds that its heartbeats have stood for

    def beat(self, beat: i64, position: float) -> list[tuple[int, bytes]]:
        since, self._begun = self._begun, max(self._begun, math.floor(position) + 1)
        outgoing = []
        for peer in self._peers.values():
            body = _BODY.pack(LINK, self._host, beat, peer.host, peer.newest, position)
            if self._mates is not None:
                body += self._mates.word(peer.host, since, self._begun)
            outgoing.append((peer.slot, body + self._tag(body)))
        return outgoing

    def hear(self, datagram: bytes) -> float:
        """When it was sent, by the wall clock; minus infinity if it is none of this cell."""
        body = datagram[:-_TAG]
        if len(body) < _BODY.size or not compare_digest(self._tag(body), datagram[-_TAG:]):
            return -math.inf
        _, sender, beat, receiver, echo, position = _BODY.unpack_from(body)
        peer = self._peers.get(sender)
        if peer is None or receiver != self._host:
            return -math.inf
        peer.newest = max(peer.newest, beat)
        rounds = range(beat, beat + 1)
        if self._mates is not None:
            rounds = self._mates.hear(sender, body[-WORD.size :], position, echo > peer.echo)
            peer.echo = max(peer.echo, float(echo))
        peer.timely.update([round for round in rounds if round >= self._reviewed])
        return float(max(position, beat))

    def review(self, now: i64, last: bool) -> None:
        """Log the heartbeats that are overdue. The socket has been emptied in the round ``now``.

        So a monitor that reads late may take a late heartbeat for timely, but never the reverse.
        """
        until = now - OVERDUE_ROUNDS + 1
        for peer in self._peers.values():
            for round in range(self._reviewed, until):
                if round in peer.timely:
                    peer.timely.remove(round)
                    self._tell_missed(peer, round)
                elif peer.missed_since < 0:
                    peer.missed_since = round
            if last or until - peer.missed_since >= RETELL_ROUNDS:
                self._tell_missed(peer, max(until, self._reviewed))
        self._reviewed = max(until, self._reviewed)

    def _tell_missed(self, peer: _Peer, until: i64) -> None:
        if peer.missed_since >= 0:
            self._observer.tell(MissedBeats(peer.missed_since, until, peer.host))
            peer.missed_since = -1

    def _tag(self, body: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(body)
        return mac.digest()
