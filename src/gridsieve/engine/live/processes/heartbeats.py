"""The datagram that a monitor sends to its peers in every round of the wall clock: a *beat*.

Heartbeats choose the backup, and tell a machine that it has been replaced. Within a cell they
carry the time, and are the witness of what the real network did. Between cells they only witness
how far a host has got.

Where a cell's time waits, its rounds are not beats. A heartbeat then also goes out as each round
begins, and that one alone stands for the round.
"""

from __future__ import annotations

import math
import struct
from collections.abc import Callable
from hashlib import blake2s
from hmac import compare_digest
from socket import inet_aton, inet_ntoa
from typing import Final, final

from mypy_extensions import i64

from gridsieve.engine.live.processes.mates import WORD, Mates
from gridsieve.engine.live.processes.observer import RETELL_ROUNDS, Observer
from gridsieve.errors import Superseded
from gridsieve.records.observations import Heard, MissedBeats

OVERDUE_ROUNDS: Final = 5  # after which a heartbeat counts as missed
SILENT_ROUNDS: Final = 30  # after which a host is passed over as the backup
LINK: Final = -2  # where a plant link has its number
# LINK, the sender, its incarnation and beat; the same of the receiver, as last heard; the
# sender's time, and the seconds until its next beat; its address. A mate's ``WORD`` may follow.
_BODY: Final = struct.Struct("<7q2d4s")
_TAG: Final = 12


@final
class _Peer:
    def __init__(self, host: int, slot: int, first: i64) -> None:
        self.host = host
        self.slot = slot
        self.incarnation: i64 = 0
        self.shares_time = False
        self.newest: i64 = 0  # its latest beat that was heard here
        self.echo = -math.inf  # this host's latest beat that was heard there
        self.next_due = float(first)  # in this host's beats: when it is to echo a later one
        self.reached: i64 = 0  # the rounds that it has begun, until that is told
        self.timely: set[int] = set()
        self.missed_since: i64 = -1
        self.has_a_double = False  # a start that it replaced has been heard since the last beat


@final
class Heartbeats:
    """``slots`` has the index of each peer's address in the monitor's port, by host.

    As many spare addresses follow those. ``aim`` points a host's at a machine that runs on though
    it has been replaced, since the next heartbeat is what tells it so. It gets that machine's own
    word for its address, and its beat.
    """

    def __init__(
        self,
        host: int,
        address: str,
        first: i64,
        slots: dict[int, int],
        key: bytes,
        observer: Observer,
        aim: Callable[[int, str, int], None],
    ) -> None:
        self._host = host
        self._address = inet_aton(address)
        self._aim = aim
        self._first = first
        self._peers = {other: _Peer(other, slot, first) for other, slot in slots.items()}
        self._keyed = blake2s(key=key, digest_size=_TAG)
        self._observer = observer
        self._reviewed = self._retell_at = first
        self._beat = first  # the last that was sent
        self._period = 0.0
        self._mates: Mates | None = None
        self._begun = first  # the rounds that its heartbeats have stood for

    def share_time(self, hosts: list[int], mates: Mates | None = None) -> None:
        """With ``mates``, that time waits."""
        self._mates = mates
        for peer in self._peers.values():
            peer.shares_time = peer.host in hosts

    def beat(self, beat: i64, position: float, period: float, end: i64) -> list[tuple[int, bytes]]:
        """A host whose rounds have ended sends no more, but still serves as a backup."""
        rest_s = math.inf if position >= float(end - OVERDUE_ROUNDS) else period
        since, self._begun = self._begun, max(self._begun, math.floor(position) + 1)
        outgoing = []
        for peer in self._peers.values():
            if not self._period:
                peer.next_due = float(max(beat, self._first) + 1)
            theirs = peer.host, peer.incarnation, peer.newest
            ours = self._host, self._first, beat
            body = _BODY.pack(LINK, *ours, *theirs, position, rest_s, self._address)
            if self._mates is not None and peer.shares_time:
                body += self._mates.word(peer.host, since, self._begun)
            datagram = body + self._tag(body)
            outgoing.append((peer.slot, datagram))
            if peer.has_a_double:
                peer.has_a_double = False
                outgoing.append((peer.slot + len(self._peers), datagram))
        self._beat, self._period = beat, period
        return outgoing

    def hear(self, datagram: bytes) -> float:
        """When it was sent, by the wall clock; minus infinity if it is none of this cell."""
        body = datagram[:-_TAG]
        if len(body) < _BODY.size or not compare_digest(self._tag(body), datagram[-_TAG:]):
            return -math.inf
        fields = _BODY.unpack_from(body)
        _, sender, incarnation, beat, receiver, known_as, echo, position, rest_s, ip = fields
        peer = self._peers.get(sender)
        if peer is None or receiver != self._host:
            return -math.inf
        if incarnation < peer.incarnation:
            self._aim(sender, inet_ntoa(ip), beat)
            peer.has_a_double = True
            return -math.inf
        if known_as > self._first:
            raise Superseded(f"another host {self._host} has taken over, in round {known_as}")
        if incarnation > peer.incarnation:
            self._tell_heard(peer)
            peer.incarnation, peer.newest = incarnation, beat
            if self._mates is not None and peer.shares_time:
                self._mates.forget(sender)
        peer.newest = max(peer.newest, beat)
        if self._period and self._beat - echo <= SILENT_ROUNDS:  # else it does not hear this host
            peer.next_due = max(float(echo), float(self._first)) + rest_s / self._period
        if not peer.shares_time:
            peer.reached = max(peer.reached, math.floor(position) + 1)
            return -math.inf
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
            if not peer.shares_time:
                if last or now >= self._retell_at:
                    self._tell_heard(peer)
                continue
            for round in range(self._reviewed, until):
                if round in peer.timely:
                    peer.timely.remove(round)
                    self._tell_missed(peer, round)
                elif peer.missed_since < 0:
                    peer.missed_since = round
            if last or until - peer.missed_since >= RETELL_ROUNDS:
                self._tell_missed(peer, max(until, self._reviewed))
        self._reviewed = max(until, self._reviewed)
        if now >= self._retell_at:
            self._retell_at = now + RETELL_ROUNDS

    def backup(self, beat: i64, candidates: list[int]) -> tuple[int, int]:
        """The first of these hosts that is not silent either way, and its incarnation."""
        peers = [self._peers[host] for host in candidates]
        heard = [peer for peer in peers if float(beat - SILENT_ROUNDS) < peer.next_due]
        chosen = (heard or peers)[0]
        return chosen.host, chosen.incarnation

    def _tell_heard(self, peer: _Peer) -> None:
        if peer.reached > peer.incarnation:  # else its heartbeats only announce its start
            self._observer.tell(Heard(peer.reached, peer.host, peer.incarnation))
        peer.reached = 0

    def _tell_missed(self, peer: _Peer, until: i64) -> None:
        if peer.missed_since >= 0:
            self._observer.tell(MissedBeats(peer.missed_since, until, peer.host))
            peer.missed_since = -1

    def _tag(self, body: bytes) -> bytes:
        mac = self._keyed.copy()
        mac.update(body)
        return mac.digest()
