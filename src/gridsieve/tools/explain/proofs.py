"""The evidence in stores, checked with the controller's own proofs."""

from functools import cache

from gridsieve import commission, plugins
from gridsieve.control.law import LAW
from gridsieve.control.message import JOINING
from gridsieve.control.policy import Policy
from gridsieve.control.readings.reading import decode_reading, in_turn
from gridsieve.control.site import Site
from gridsieve.control.trust import gate, screen
from gridsieve.control.trust.records import Record
from gridsieve.control.wire.frame import WORD_BYTES, Malformed
from gridsieve.control.wire.packet import Packet, decode_packet, sender_of
from gridsieve.control.wire.seal import verify_signature
from gridsieve.legacy.laws import EARLIER_LAWS, Law
from gridsieve.records.evidence import (
    Accusation,
    Claim,
    Estimates,
    Evidence,
    StoredOrder,
    StoredRecords,
    apart,
    contrast,
    estimates,
    outside_gate,
)
from gridsieve.scenario.model import Island, Scenario
from gridsieve.system.caching import cached_property

_NO_FAULT = Evidence("refuted", "The bytes show no fault.")


class Proofs:
    def __init__(
        self,
        scenario: Scenario,
        island: Island,
        public: list[bytes],
        operator: bytes,
        law: int = LAW,
    ) -> None:
        self._law = Law() if law == LAW else EARLIER_LAWS.get(law)
        self._scenario, self._island, self._names = scenario, island, island.nodes
        self._control = scenario.control_of(island)
        self._operator = operator
        self._keys = {(node, 0): key for node, key in enumerate(public)}  # with the generation
        self._signed_by = cache(verify_signature)

    @cached_property
    def _site(self) -> Site:
        return commission.sites(self._scenario, self._island)[0]

    @cached_property
    def _policy(self) -> Policy | None:
        earlier = {"screened": self._law.screened} if self._law else {}
        built_in = (plugins.POLICIES | earlier).get(self._control.policy)
        return None if built_in is None else built_in(self._site, self._control.options)

    def stored(self, holder: int, stored: list[bytes]) -> StoredRecords:
        held = StoredRecords({}, [], [])
        records = []
        for signed in stored:
            try:
                records.append(Record(signed))
            except Malformed as flaw:
                held.problems.append(str(flaw))
        for record in sorted(records, key=lambda record: not record.is_order):
            if max(record.accuser, record.subject) >= len(self._names):
                held.problems.append("a record is about no node of this island")
            elif not record.is_order:
                self._read_isolation(record, held)
            elif self._signed_by(self._operator, record.signed):
                self._keys[record.subject, record.subject_generation] = record.public
                held.orders.append(StoredOrder(record.signed, record.subject, record.round))
            else:
                held.problems.append("an order does not bear the operator's signature")
        return held

    def _read_isolation(self, record: Record, held: StoredRecords) -> None:
        accuser, generation = record.accuser, record.accuser_generation
        key = self._keys.get((accuser, generation))
        if key is None and any(
            order.cleaned == accuser and order.round >= generation for order in held.orders
        ):
            return  # a full store has given up the order with its key, and this is as void
        if key is None or not self._signed_by(key, record.bare):
            held.problems.append("a record does not bear its observer's signature")
            return
        held.accusations[record.bare] = Accusation(
            signed=record.bare,
            observer=accuser,
            subject=record.subject,
            round=record.round,
            since=max(generation, record.subject_generation) - 1,
            key_since=generation - 1,
            reason=record.reason,
            evidence=tuple(record.evidence),
        )

    def examine(self, accusation: Accusation) -> Evidence:
        if self._law is None:
            return Evidence("later_law", "The run was made by a later version of gridsieve.")
        proofs = {
            screen.WRONG_RESULT: self._wrong_result,
            screen.WRONG_SETPOINT: self._wrong_setpoint,
            screen.BROKEN_RULES: self._hidden_fault,
            screen.OUTSIDE_GATE: self._outside_gate,
            screen.FORGED_GATE: self._forged_gate,
            screen.WRONG_ROUND: self._wrong_round,
            screen.REPLAYED: self._replayed,
        }
        reason, data = accusation.reason, b"".join(accusation.evidence)
        try:
            if reason == screen.MALFORMED:
                # A body may be so short that the tag, which is not kept, named the sender.
                ours = len(data) < WORD_BYTES or sender_of(data) == accusation.subject
                return self._malformed(data) if ours else _NO_FAULT
            if reason == screen.FORGED_READING:
                return self._forged_reading(data)
            packet = decode_packet(data, self._site.grid)
        except Malformed:
            claimed = reason in proofs or reason == screen.FORGED_READING
            return Evidence(
                "refuted" if claimed else "no_proof", "The stored bytes are no message."
            )
        round, said = packet.message.round, _said(packet)
        if reason not in proofs:
            return estimates(round, said, "no_proof")
        if reason in (screen.WRONG_RESULT, screen.WRONG_SETPOINT) and self._policy is None:
            return estimates(round, said, "needs_plugin")
        ours = packet.message.sender == accusation.subject
        found = proofs[reason](packet, self._names[accusation.observer]) if ours else None
        return found or estimates(round, said, "refuted")

    def _wrong_result(self, packet: Packet, _: str) -> Evidence | None:
        message, policy = packet.message, self._policy
        if policy is None or not screen.wrong_result(message, policy):
            return None
        basis, expected = "A node that says it is joining sends zeros, so", (0.0, 0.0)
        if not message.flags & JOINING:
            basis, expected = "From the inputs in that same message,", policy.rule(message)
        sentence = f"In round {message.round} it claimed {{}}. {basis} that should have been {{}}."
        return contrast(sentence, _said(packet), expected)

    def _wrong_setpoint(self, packet: Packet, _: str) -> Evidence | None:
        message, policy = packet.message, self._policy
        if policy is None or not screen.wrong_setpoint(message, policy):
            return None
        expected = policy.redo_setpoint(message)
        claimed, right = apart(message.setpoint_after, expected)
        words = (
            f"In round {message.round} it claimed to move its setpoint to {claimed}. "
            f"From the inputs in that same message, that should have been {right}."
        )
        return Evidence("proven", words, [Claim("setpoint", message.setpoint_after, expected)])

    def _hidden_fault(self, packet: Packet, _: str) -> Evidence | None:
        message, grid = packet.message, self._site.grid
        if not screen.hides_a_fault(message, grid):
            return None
        expected = message.reference - grid.make(message.sender).droop * message.share
        words = (
            f"In round {message.round} it claimed to read voltage {message.voltage:.6g} and share "
            f"{message.share:.6g} with sound sensors. No converter does so at a reference of "
            f"{message.reference:.6g}: by its droop the voltage should have been {expected:.6g}."
        )
        return Evidence("proven", words, [Claim("sensed voltage", message.voltage, expected)])

    def _outside_gate(self, packet: Packet, observer: str) -> Evidence | None:
        if not screen.outside_gate(packet):
            return None
        round = packet.message.round
        bounds = tuple(gate.bound(packet.echo_gate, place) for place in range(4))
        return outside_gate(round, _said(packet), bounds, observer) or Evidence(
            "proven",
            f"In round {round} it offered its estimates under a gate of round "
            f"{gate.issued_in(packet.echo_stamp)}, which did not hold then. It should have "
            "withheld them.",
        )

    def _forged_gate(self, packet: Packet, observer: str) -> Evidence | None:
        said = estimates(packet.message.round, _said(packet), "observers_word")
        words = f"{said.words} It offered them under a gate without the stamp of {observer}."
        return Evidence(said.outcome, words, said.claims) if screen.offers(packet) else None

    def _wrong_round(self, packet: Packet, _: str) -> Evidence | None:
        words = (
            f"It dated a message round {packet.message.round}, with no gate of its own from that "
            "time. Every controller that has joined sends one."
        )
        return Evidence("proven", words) if screen.wrong_round(packet.message) else None

    def _replayed(self, packet: Packet, observer: str) -> Evidence:
        said = estimates(packet.message.round, _said(packet), "observers_word")
        if self._names.index(observer) in list(packet.message.quoted):
            words = f"Its working gave old estimates of {observer} a new date."
        else:
            words = f"It had sent {observer} the same message under an earlier date."
        return Evidence(said.outcome, f"{said.words} {words}", said.claims)

    def _malformed(self, body: bytes) -> Evidence:
        try:
            packet = decode_packet(body, self._site.grid)
            needs_plugin = packet.message.edited and self._policy is not None
            if needs_plugin or (self._law and self._law.has_unknown_flags(packet)):
                raise Malformed("the message has unknown flags")
        except Malformed as flaw:
            words = f"Under its link's key it sent a datagram that no controller makes: {flaw}."
            return Evidence("proven", words)
        return _NO_FAULT

    def _forged_reading(self, signed: bytes) -> Evidence:
        reading = decode_reading(signed, self._site.grid)
        claim = (
            f"It claimed that {self._names[reading.origin]} had read voltage {reading.voltage:.6g} "
            f"and share {reading.share:.6g} in round {reading.date}."
        )
        duty = "which a relay checks before passing it on."
        if not in_turn(self._site.grid, reading.origin, reading.turn, reading.date):
            return Evidence("proven", f"{claim} The reading is out of that node's turn, {duty}")
        key = self._keys.get((reading.origin, reading.generation))
        words = f"{claim} The reading does not bear that node's signature, {duty}"
        if key is None:
            return Evidence("observers_word", words)
        return _NO_FAULT if self._signed_by(key, signed) else Evidence("proven", words)


def _said(packet: Packet) -> Estimates:
    return packet.message.est_voltage, packet.message.est_share
