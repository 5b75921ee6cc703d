"""One notice's evidence: whether it proves what it says, and what it says in words."""

import struct
from collections.abc import Callable
from functools import cached_property
from typing import Literal

from msgspec import Struct

from gridsieve.census import commission, proof
from gridsieve.census.fields import Malformed
from gridsieve.census.message import NO_ESTIMATES, WITHHELD, Message, decode_message
from gridsieve.census.notice import Notice
from gridsieve.census.packet import decode_packet
from gridsieve.census.policy import Policy
from gridsieve.census.reading import decode_reading
from gridsieve.census.screened import Screened
from gridsieve.scenario.model import Island, Scenario

Outcome = Literal["proven", "refuted", "no_proof", "needs_plugin"]
Estimates = tuple[float, float]  # voltage, share

OUTCOMES: dict[Outcome, str] = {
    "proven": "The proof was redone from these bytes, and it holds.",
    "refuted": "The proof was redone from these bytes, and it FAILS.",
    "no_proof": "This is the policy's judgment and no proof, so there is nothing to redo.",
    "needs_plugin": "Redoing the update would run the plug-in policy, so it was not redone.",
}


class Claim(Struct, frozen=True):
    """An estimate as the subject sent or quoted it, beside the right value if that is known."""

    quantity: str
    claimed: float
    expected: float | None


class Evidence(Struct, frozen=True):
    outcome: Outcome
    words: str
    claims: list[Claim]


class Examiner:
    """Reads the evidence of one island. It never loads a plug-in."""

    def __init__(self, scenario: Scenario, island: Island, public: list[bytes]) -> None:
        self._scenario = scenario
        self._island = island
        self._public = public
        self._built_in = Screened if scenario.control.policy == "screened" else None

    @cached_property
    def _policy(self) -> Policy:
        site = commission.sites(self._scenario, self._island)[0]
        return (self._built_in or Policy)(site, self._scenario.control.options)

    def examine(self, notice: Notice) -> Evidence:
        outcome: Outcome
        if notice.reason == proof.WRONG_RESULT and self._built_in is None:
            outcome = "needs_plugin"
        else:
            found = proof.recheck(notice, self._policy, self._public)
            outcome = "no_proof" if found is None else "proven" if found else "refuted"
        tellers: dict[str, Callable[[Notice], tuple[str, list[Claim]]]] = {
            proof.BROKEN_RULES: self._broken_rules,
            proof.BROKEN_CHAIN: self._broken_chain,
            proof.MISQUOTE: self._misquote,
            proof.OUTSIDE_GATE: self._outside_gate,
            proof.MALFORMED: self._malformed,
            proof.FORGED_READING: self._forged_reading,
            proof.TWO_READINGS: self._two_readings,
        }
        if self._built_in is not None:
            tellers[proof.WRONG_RESULT] = self._wrong_result
        tell = self._message if outcome == "refuted" else tellers.get(notice.reason, self._message)
        try:
            words, claims = tell(notice)
        except (Malformed, IndexError, struct.error):
            words, claims = "The stored bytes are no message.", []
        return Evidence(outcome, words, claims)

    def _message(self, notice: Notice) -> tuple[str, list[Claim]]:
        message = decode_message(notice.evidence[0])
        words = (
            f"In round {message.round} it claimed voltage {message.est_voltage:.6g} "
            f"and share {message.est_share:.6g}."
        )
        return words, [
            Claim("voltage", message.est_voltage, None),
            Claim("share", message.est_share, None),
        ]

    def _wrong_result(self, notice: Notice) -> tuple[str, list[Claim]]:
        message = decode_message(notice.evidence[0])
        empty = message.flags & NO_ESTIMATES
        claims = _differences(_estimates(message), (0, 0) if empty else self._policy.rule(message))
        claimed, expected = _sides(claims)
        excuse = "withholds its estimates" if empty == WITHHELD else "is joining"
        basis = (
            f"A node that says it {excuse} sends zeros, so"
            if empty
            else "From the inputs in that same message,"
        )
        return (
            f"In round {message.round} it claimed {claimed}. "
            f"{basis} that should have been {expected}."
        ), claims

    def _broken_rules(self, notice: Notice) -> tuple[str, list[Claim]]:
        message = decode_message(notice.evidence[0])
        grid = self._policy.site.grid
        opening = f"In round {message.round} it claimed"
        for name, reading, low, high in (
            ("voltage", message.voltage, message.low_voltage, message.high_voltage),
            ("share", message.share, message.low_share, message.high_share),
        ):
            if not low <= reading <= high:
                read, least, most = _apart(reading, low, high)
                return (
                    f"{opening} a {name} reading of {read}, and bounds of {least} to {most}. "
                    "The bounds should have included the reading."
                ), [Claim(f"sensed {name}", reading, None)]
        quoted = list(message.quoted)
        if quoted != [node for node in grid.links[message.sender] if node in quoted]:
            return (
                f"{opening} to have averaged {', '.join(map(self._name, quoted))}. It should have "
                "named only its own neighbors, each once and in order."
            ), []
        expected = message.reference - grid.droop * message.share
        return (
            f"{opening} to read voltage {message.voltage:.6g} and share {message.share:.6g} with "
            f"sound sensors. No converter does so at a reference of {message.reference:.6g}: by "
            f"its droop the voltage should have been {expected:.6g}, at a share within its limit."
        ), [Claim("sensed voltage", message.voltage, expected)]

    def _broken_chain(self, notice: Notice) -> tuple[str, list[Claim]]:
        earlier, later = map(decode_message, notice.evidence[:2])
        twins = earlier.serial == later.serial
        stated = _estimates(later) if twins else (later.last_voltage, later.last_share)
        claims = _differences(stated, _estimates(earlier))
        claimed, expected = _sides(claims)
        how = "in a second copy of one message" if twins else "as its previous result"
        return (
            f"In round {later.round} it claimed {claimed} {how}. That should have been "
            f"{expected}, which it had sent in round {earlier.round}."
        ), claims

    def _misquote(self, notice: Notice) -> tuple[str, list[Claim]]:
        message = decode_message(notice.evidence[0])
        round, voltage, share = proof.SAID.unpack(notice.evidence[1])
        quote = proof.quote_of(message, notice.observer)
        stated = message.quoted_voltages[quote], message.quoted_shares[quote]
        claims = _differences(stated, (voltage, share))
        claimed, expected = _sides(claims)
        return (
            f"In round {message.round} it claimed that {self._name(notice.observer)} had sent "
            f"{claimed} in round {round}. That should have been {expected}."
        ), claims

    def _outside_gate(self, notice: Notice) -> tuple[str, list[Claim]]:
        message = decode_message(notice.evidence[0])
        gate, observer = proof.unpack_gate(notice.evidence[1]), self._name(notice.observer)
        if gate.shut():
            words, claims = self._message(notice)
            return (
                f"{words} It should have sent no estimates, as it had no gate of {observer}.",
                claims,
            )
        name, said, low, high = "voltage", message.est_voltage, gate.low_voltage, gate.high_voltage
        if low <= said <= high:
            name, said, low, high = "share", message.est_share, gate.low_share, gate.high_share
        claimed, least, most = _apart(said, low, high)
        return (
            f"In round {message.round} it claimed {name} {claimed}. That should have been from "
            f"{least} to {most}, as {observer} had asked, or else withheld."
        ), [Claim(name, said, None)]

    def _malformed(self, notice: Notice) -> tuple[str, list[Claim]]:
        try:
            decode_packet(notice.evidence[0], self._policy.site.grid)
        except Malformed as flaw:
            return f"Under its link's key it sent a datagram that no controller makes: {flaw}.", []
        return self._message(notice)

    def _forged_reading(self, notice: Notice) -> tuple[str, list[Claim]]:
        reading = decode_reading(notice.evidence[0], 0, self._policy.site.grid)
        return (
            f"It claimed that {self._name(reading.origin)} had read voltage {reading.voltage:.6g} "
            f"and share {reading.share:.6g} for the census of round {reading.epoch}. The reading "
            "does not bear that node's signature, which a relay checks before passing it on."
        ), []

    def _two_readings(self, notice: Notice) -> tuple[str, list[Claim]]:
        grid = self._policy.site.grid
        first, second = (decode_reading(part, 0, grid) for part in notice.evidence[:2])
        claims = _differences((second.voltage, second.share), (first.voltage, first.share))
        one, other = _sides(claims)
        detail = f"one with {other} and one with {one}" if claims else "that differ in a detail"
        return (
            f"It signed two readings for the census of round {first.epoch}, {detail}. "
            "It should have signed only one."
        ), claims

    def _name(self, index: int) -> str:
        names = self._island.nodes
        return names[index] if index < len(names) else f"number {index}"


def _estimates(message: Message) -> Estimates:
    return message.est_voltage, message.est_share


def _differences(claimed: Estimates, expected: Estimates) -> list[Claim]:
    pairs = zip(("voltage", "share"), claimed, expected, strict=True)
    return [Claim(name, said, right) for name, said, right in pairs if said != right]


def _sides(claims: list[Claim]) -> tuple[str, str]:
    """What was claimed and what was right, each as in "voltage 1.02 and share 0"."""
    claimed, expected = [], []
    for claim in claims:
        said, right = _apart(claim.claimed, claim.expected or 0.0)
        claimed.append(f"{claim.quantity} {said}")
        expected.append(f"{claim.quantity} {right}")
    return " and ".join(claimed), " and ".join(expected)


def _apart(*values: float) -> list[str]:
    """The numbers with enough digits to tell them apart: a lie may be in the last bit."""
    for digits in range(6, 17):
        shown = [f"{value:.{digits}g}" for value in values]
        if len(set(shown)) >= len(set(values)):
            return shown
    return [repr(value) for value in values]
