"""A controller's dealings with its neighbors: datagrams in, verdicts kept, datagrams out."""

from typing import Final, final

from mypy_extensions import i64

from gridsieve.census import proof
from gridsieve.census.census import Census
from gridsieve.census.courier import Courier
from gridsieve.census.fields import Malformed
from gridsieve.census.gate import SHUT, Gates, gate_of, may_send
from gridsieve.census.leaps import leaps
from gridsieve.census.ledger import Ledger
from gridsieve.census.message import JOINING, MOST_AHEAD, OLDEST_QUOTE, Message, claimed_round
from gridsieve.census.neighbor import (
    FAULTY,
    HIJACKED,
    LEAPT,
    NEVER,
    STRAYED,
    SUSPECT,
    TIMELY,
    Finding,
    Neighbor,
)
from gridsieve.census.notice import Notice, read_order, sign_notice
from gridsieve.census.own import Own
from gridsieve.census.packet import LARGEST_BODY, LINK_BYTES, REGARDLESS, Packet, decode_packet
from gridsieve.census.policy import Policy
from gridsieve.census.seal import TAG_BYTES, seal, unseal
from gridsieve.census.site import Keys, Site

_STARTING: Final = 12  # rounds after a start before silence counts; a process is slow to start


@final
class Change:
    """A row of the verdicts table."""

    def __init__(
        self, round: i64, subject: i64, verdict: str, reason: str, synced_round: i64
    ) -> None:
        self.round = round
        self.subject = subject
        self.verdict = verdict
        self.reason = reason
        self.synced_round = synced_round


@final
class Links:
    def __init__(
        self, site: Site, keys: Keys, policy: Policy, ledger: Ledger, census: Census, own: Own
    ) -> None:
        self.site = site
        self.keys = keys
        self.policy = policy
        self.screens = policy.screens()
        self.slack = policy.gate_slack()
        self.gates = Gates()
        self.sent = Message(site.index, 0, 0, NEVER)  # the latest, with its estimates
        self.ledger = ledger
        self.census = census
        self.neighbors = own.neighbors
        self.by_index: list[Neighbor | None] = [None] * 256
        for neighbor in self.neighbors:
            self.by_index[neighbor.index] = neighbor
        self.couriers = [Courier(ledger.own, held) for held in ledger.held]
        self.own = own
        self.changes: list[Change] = []
        self.started_at: i64 = -1
        self.heard: i64 = 0
        self.usable: i64 = 0
        self.linked: i64 = 0
        self.notice_read = [-1] * len(self.neighbors)  # the last round, for each slot
        for notice in ledger.own.notices.values():
            self.enact(notice)

    def receive(self, datagram: bytes) -> None:
        neighbor = self.by_index[datagram[0]] if len(datagram) > TAG_BYTES else None
        if neighbor is None:
            return
        body = unseal(neighbor.key, datagram)
        if body is None:
            return  # anybody can send that, so it is evidence of nothing
        try:
            packet = decode_packet(body, self.site.grid)
        except Malformed:
            if self._answerable(neighbor, claimed_round(body)):
                self.accuse(neighbor, proof.MALFORMED, [body[: LARGEST_BODY + 1]])
            return
        message = packet.message
        answerable = self._answerable(neighbor, message.round)
        if answerable:
            self._screen(neighbor, packet)
        if message.round > self.own.round + MOST_AHEAD:
            return
        if answerable and self.own.round - message.round <= TIMELY:
            neighbor.trail.heard_at = self.own.round
        if message.round > neighbor.message.round:
            self._adopt(neighbor, packet)
        else:
            neighbor.overtaken(message)
        if message.incarnation == neighbor.message.incarnation and packet.receipts:
            self.census.accept_receipts(neighbor.slot, packet)
        if neighbor.hears_us and not neighbor.accused():
            self._take_relayed(neighbor, packet, answerable)

    def _answerable(self, neighbor: Neighbor, round: i64) -> bool:
        """What a node sent before it was cleaned is not held against it again."""
        if not self.screens or neighbor.accused():
            return False
        cleared = neighbor.cleared_at
        return cleared < 0 or cleared <= round <= self.own.round + MOST_AHEAD

    def _screen(self, neighbor: Neighbor, packet: Packet) -> None:
        message, newest = packet.message, neighbor.message
        follows = newest.round >= max(neighbor.cleared_at, 0)
        if follows and leaps(newest, message, self.slack):
            neighbor.doubt_for_a_while(LEAPT, self.own.round)
        if proof.wrong_result(message, self.policy):
            self.accuse(neighbor, proof.WRONG_RESULT, [message.encode()])
        elif proof.broken_rules(message, self.policy):
            self.accuse(neighbor, proof.BROKEN_RULES, [message.encode()])
        elif follows and proof.broken_chain(newest, message):
            self.accuse(neighbor, proof.BROKEN_CHAIN, [newest.encode(), message.encode()])
        elif packet.echo == self.census.incarnation and (
            said := self._misquoted(neighbor, message)
        ):
            self.accuse(neighbor, proof.MISQUOTE, [message.encode(), said])
        elif gate := self._missed_gate(neighbor, packet):
            if packet.echo == self.census.incarnation or not packet.echoes():
                self.accuse(neighbor, proof.OUTSIDE_GATE, [message.encode(), gate])
            elif neighbor.greeted_at < message.round or self.gates.covers(message.round):
                neighbor.doubt_for_a_while(STRAYED, self.own.round)  # clocks prove nothing

    def _missed_gate(self, neighbor: Neighbor, packet: Packet) -> bytes:
        """This node's gate, if the packet's estimates lie outside it."""
        message, gate = packet.message, SHUT
        if packet.echoes():
            if not proof.outside_gate(message, self.gates.latest):
                return b""
            if neighbor.cleared_at >= max(message.round - OLDEST_QUOTE - MOST_AHEAD, 0):
                return b""  # it may have gone by what this node's malware sent
            gate = self.gates.widest(message.round)
        return proof.pack_gate(gate) if proof.outside_gate(message, gate) else b""

    def _misquoted(self, neighbor: Neighbor, message: Message) -> bytes:
        """What this node said, if the message has it say something else."""
        quote = proof.quote_of(message, self.site.index)
        round = message.round - message.quoted_ages[quote] if quote >= 0 else -1
        if self.own.remembers(round) and (
            neighbor.cleared_at < 0 or round > neighbor.cleared_at + MOST_AHEAD
        ):
            voltage, share = self.own.said(round)
            if proof.misquote(message, quote, voltage, share):
                return proof.SAID.pack(round, voltage, share)
        return b""

    def _adopt(self, neighbor: Neighbor, packet: Packet) -> None:
        message = packet.message
        if message.incarnation != neighbor.message.incarnation:
            self.census.start_over(neighbor.slot)
        neighbor.adopt(message, self.own.round)
        neighbor.shuns_us = packet.echo == REGARDLESS
        if packet.echo == self.census.incarnation:
            neighbor.greeted_at = min(neighbor.greeted_at, message.round)
        greeted = neighbor.greeted_at <= message.round
        neighbor.hears_us = neighbor.shuns_us or (greeted and packet.echo != 0)
        # Under another echo neither of these is proof: it may have heard this node's earlier life.
        neighbor.mishears = packet.echo != self.census.incarnation and bool(
            self._misquoted(neighbor, message)
            or (self.screens and self._missed_gate(neighbor, packet))
        )
        courier = self.couriers[neighbor.slot]
        courier.their_copy, courier.their_own = packet.held_digest, packet.own_digest
        neighbor.judged_at = self.own.round
        if self._judgeable(neighbor):
            self._heed(neighbor, self.policy.judge(self.own, neighbor))

    def _judgeable(self, neighbor: Neighbor) -> bool:
        if neighbor.message.flags or neighbor.accused() or self.own.blind:
            return False
        return self.screens or (self.own.joined and not neighbor.deaf(self.own.round))

    def _heed(self, neighbor: Neighbor, finding: Finding | None) -> None:
        if finding is None or finding.verdict in (SUSPECT, FAULTY):
            neighbor.doubt = finding
        elif finding.verdict == HIJACKED:
            self.accuse(neighbor, finding.reason, [neighbor.message.encode()])
        else:
            raise ValueError(f"a finding is suspect, faulty or hijacked, not {finding.verdict}")

    def _take_relayed(self, neighbor: Neighbor, packet: Packet, answerable: bool) -> None:
        round = self.own.round
        if packet.readings and neighbor.linked and answerable:  # else forging would be free
            for reading in packet.readings:
                if not self.census.accept(neighbor.slot, reading, round):
                    self.accuse(neighbor, proof.FORGED_READING, [reading.signed])
                    break
            while self.census.twins:
                first, second = self.census.twins.pop()
                origin = self.by_index[first.origin]
                if (
                    origin is not None
                    and self._answerable(origin, first.epoch)
                    and origin.cleared_at < 0  # else its old malware may have signed ahead
                    and proof.two_readings(first, second)
                ):
                    self.accuse(origin, proof.TWO_READINGS, [first.signed, second.signed])
        if packet.notice and self.notice_read[neighbor.slot] < round:
            self.notice_read[neighbor.slot] = round
            try:
                signed = self.couriers[neighbor.slot].assemble(packet.notice)
                if signed is not None:
                    self._file(Notice(signed, self.keys.public, self.keys.operator))
            except Malformed:
                return

    def accuse(self, neighbor: Neighbor, reason: str, evidence: list[bytes]) -> None:
        standing = self.ledger.intended.notices.get(neighbor.index)
        order = b"" if standing is None else standing.order
        me, round = self.site.index, self.own.round
        self._file(sign_notice(self.keys, me, neighbor.index, True, round, order, reason, evidence))

    def reinstate(self, round: i64, order: bytes) -> bool:
        """Trust a cleaned node again. True if it is this one: then all that it held is void."""
        me = self.site.index
        cleaned = read_order(order, self.keys.operator)[0]
        for subject in self.site.neighbors:
            if cleaned in (me, subject):
                notice = sign_notice(self.keys, me, subject, False, round, order, "reinstated", [])
                self._file(notice)
        return cleaned == me

    def _file(self, notice: Notice) -> None:
        if self.ledger.file(notice) and notice.observer == self.site.index:
            neighbor = self._subject(notice)
            neighbor.cleared_at = notice.since
            neighbor.syncing = notice.isolated or neighbor.accused()

    def enact(self, notice: Notice) -> None:
        """Let a notice that is on disk take effect."""
        neighbor = self._subject(notice)
        latest = self.ledger.intended.notices[notice.subject]
        if neighbor.accused() and not notice.isolated:
            neighbor.hears_us = False  # its last message was never screened
            neighbor.heard_us_at = NEVER
        neighbor.isolation = Finding(HIJACKED, notice.reason) if notice.isolated else None
        neighbor.syncing = latest.rank > notice.rank
        neighbor.cleared_at = latest.since
        neighbor.doubt = None
        neighbor.doubted_at = NEVER

    def _subject(self, notice: Notice) -> Neighbor:
        return self.neighbors[self.site.neighbors.index(notice.subject)]

    def review(self, round: i64) -> None:
        """Bring every verdict up to date."""
        self.heard = self.usable = self.linked = 0
        for neighbor in self.neighbors:
            if self.own.round - neighbor.dated <= TIMELY:
                neighbor.timely_at = self.own.round
                self.heard += 1
            if neighbor.judged_at < self.own.round:
                neighbor.judged_at = self.own.round
                if neighbor.audible(self.own.round) and self._judgeable(neighbor):
                    self._heed(neighbor, self.policy.recall(self.own, neighbor))
            if neighbor.review(self.own.round, round - self.started_at < _STARTING):
                holds = neighbor.holds
                synced = round if holds.verdict == HIJACKED else -1
                self.changes.append(
                    Change(round, neighbor.index, holds.verdict, holds.reason, synced)
                )
                tally = self.own.tally
                counted = tally is not None and tally.readings[neighbor.index] is not None
                gone = not neighbor.linked or neighbor.accused()
                if gone if counted else neighbor.trusted:
                    self.census.wanted = True
                if neighbor.trusted:
                    self.own.reunited_at = round
            if neighbor.trusted:
                self.usable += 1
            if neighbor.linked and not neighbor.accused():
                self.linked += 1

    def caught_up(self, round: i64, patient: bool) -> bool:
        """Whether the neighbors have handed back all they keep; if ``patient``, silent ones too."""
        for neighbor in self.neighbors:
            if neighbor.accused() or neighbor.shuns_us:
                continue
            heard = neighbor.audible(round)  # then its digest tells, whether or not it hears us
            if not (self.couriers[neighbor.slot].agreed() if heard else not patient):
                return False
        return True

    def awaits_joiner(self) -> bool:
        return any(
            neighbor.linked and not neighbor.accused() and neighbor.message.flags == JOINING
            for neighbor in self.neighbors
        )

    def send(self, message: Message) -> list[bytes]:
        """One datagram for each neighbor, an isolated one too.

        Its converter is still on the grid, and does least harm if it can follow the others.
        """
        self.sent = message
        self.gates.note(message.round, gate_of(message, self.slack))
        gated = self.screens and not message.flags
        whole = message.encode()
        packet = Packet(message)
        datagrams = []
        for neighbor in self.neighbors:
            packet.clear()
            doubted = neighbor.doubt is not None and not neighbor.sound
            isolated = doubted or neighbor.isolation is not None
            if isolated:
                packet.echo = REGARDLESS
            elif neighbor.sound and neighbor.audible(message.round):
                packet.echo = neighbor.message.incarnation
            encoded = whole
            if gated and not (packet.echoes() and may_send(message, neighbor.message, self.slack)):
                encoded = message.withheld().encode()
            self.couriers[neighbor.slot].fill(packet, neighbor.linked and not isolated)
            if neighbor.linked or isolated:
                room = LARGEST_BODY - len(encoded) - LINK_BYTES - len(packet.notice)
                self.census.fill(packet, neighbor.slot, message.round, room, not isolated)
            datagrams.append(seal(neighbor.key, packet.encode(encoded)))
        return datagrams
