"""The evidence in stores of format 1. This file is frozen: it follows no later controller.

It holds that format's layouts, the update rule of its `screened` policy, and its proofs.
"""

import struct
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from gridsieve.control.wire.seal import verify_signature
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

_NOTICE = struct.Struct("<64xcBB?q")  # "N", observer, subject, isolated, round
_ORDER = struct.Struct("<64xcBq")  # "O", subject, round
_MESSAGE = struct.Struct("<BBBqqq13dq")
_QUOTE = struct.Struct("<BBdd")  # node, age plus _MOST_AHEAD, estimates
_LINK = struct.Struct("<24xBB")  # how many receipts and readings follow
_READING = struct.Struct("<64xcBxqq")  # "R", origin, census, incarnation; then single floats

_JOINING, _SENSOR_FAULT, _WITHHELD = 1, 2, 4
_MOST_AHEAD, _OLDEST_QUOTE, _OLDEST_SAMPLE = 5, 17, 60
_MOST_QUOTES, _LARGEST_BODY, _LARGEST_VALUE, _CURRENT_LIMIT = 32, 1392, 1000.0, 1.5
_BUILT_IN = ("screened", "average", "trim", "threshold")


class _Flaw(Exception):
    """These bytes are nothing that a controller made."""


class _Message(NamedTuple):
    sender: int
    flags: int
    incarnation: int
    serial: int
    round: int
    sensed_at: int
    sensed: Estimates
    reference: float
    result: Estimates
    last: Estimates
    inputs: Estimates
    bounds: tuple[float, ...]  # low and high voltage, low and high share
    quotes: list[tuple[int, int, float, float]]  # node, age, estimates


class _Reading(NamedTuple):
    signed: bytes
    origin: int
    census: int
    incarnation: int
    sensed: Estimates


class Format1:
    def __init__(
        self, scenario: Scenario, island: Island, public: list[bytes], operator: bytes
    ) -> None:
        self._control, self._sensors = scenario.control, scenario.sensors
        self._droop, self._names, self._links = island.droop, island.nodes, island.neighbors()
        ends = [end for line in island.lines for end in (line.start, line.end)]
        self._lines = [ends.count(bus.name) for bus in island.converters]
        self._public, self._operator = public, operator
        self._signed_by = cache(verify_signature)

    def stored(self, holder: int, stored: list[bytes]) -> StoredRecords:
        held = StoredRecords({}, [], [])
        for signed in stored:
            try:
                self._read_notice(holder, signed, held)
            except (struct.error, ValueError):
                held.problems.append("a notice is cut short")
            except _Flaw as flaw:
                held.problems.append(str(flaw))
        return held

    def _read_notice(self, holder: int, signed: bytes, held: StoredRecords) -> None:
        kind, observer, subject, isolated, round = _NOTICE.unpack_from(signed)
        order, reason, *evidence = _parts(signed[_NOTICE.size :])
        if kind != b"N" or max(observer, subject) >= len(self._names):
            raise _Flaw("a notice is about no node of this island")
        if not self._signed_by(self._public[observer], signed):
            raise _Flaw("a notice does not bear its observer's signature")
        since = -1
        if order:
            _, cleaned, since = _ORDER.unpack(order)
            if cleaned not in (observer, subject) or not self._signed_by(self._operator, order):
                raise _Flaw("a notice cites an order that the operator did not give")
            if observer == holder:
                held.orders.append(StoredOrder(signed, cleaned, since))
        if isolated:
            text = reason.decode(errors="replace")
            held.accusations[signed] = Accusation(
                signed, observer, subject, round, since, None, text, tuple(evidence)
            )

    def examine(self, accusation: Accusation) -> Evidence:
        proofs = {
            "wrong result": self._wrong_result,
            "impossible inputs": self._impossible_inputs,
            "break with its own past": self._broken_chain,
            "misquoted this node": self._misquote,
            "estimates outside this node's gate": self._outside_gate,
        }
        own = {
            "malformed datagram": self._malformed,
            "relayed a forged reading": self._forged_reading,
            "signed two readings for one census": self._two_readings,
        }
        reason = accusation.reason
        known = reason in proofs or reason in own
        try:
            if reason in own:
                return own[reason](accusation) or Evidence("refuted", "The bytes show no fault.")
            message = _message(accusation.evidence[0])
            if not known:
                return estimates(message.round, message.result, "no_proof")
            if reason == "wrong result" and self._control.policy not in _BUILT_IN:
                return estimates(message.round, message.result, "needs_plugin")
            ours = message.sender == accusation.subject
            found = proofs[reason](message, accusation) if ours else None
            return found or estimates(message.round, message.result, "refuted")
        except (_Flaw, IndexError, struct.error):
            return Evidence("refuted" if known else "no_proof", "The stored bytes are no message.")

    def _wrong_result(self, message: _Message, _: Accusation) -> Evidence | None:
        opening = f"In round {message.round} it claimed {{}}."
        if message.flags & (_JOINING | _WITHHELD):
            excuse = "withholds its estimates" if message.flags == _WITHHELD else "is joining"
            basis = f"A node that says it {excuse} sends zeros, so"
            return contrast(
                f"{opening} {basis} that should have been {{}}.", message.result, (0, 0)
            )
        voltage, share = (
            _update(
                message.last[k],
                message.inputs[k],
                [float(quote[2 + k]) for quote in message.quotes],
                message.bounds[2 * k : 2 * k + 2],
                self._control.f,
            )
            for k in (0, 1)
        )
        basis = "From the inputs in that same message, that should have been {}."
        return contrast(f"{opening} {basis}", message.result, (voltage, share))

    def _impossible_inputs(self, message: _Message, _: Accusation) -> Evidence | None:
        if message.flags & _JOINING:
            return None
        opening, bounds = f"In round {message.round} it claimed", message.bounds
        if not message.round - _OLDEST_SAMPLE <= message.sensed_at <= message.round:
            return Evidence("proven", f"{opening} to use a sample of round {message.sensed_at}.")
        for name, reading, low, high in zip(
            ("voltage", "share"), message.sensed, bounds[::2], bounds[1::2], strict=True
        ):
            if not low <= reading <= high:
                read, least, most = apart(reading, low, high)
                words = (
                    f"{opening} a {name} reading of {read}, and bounds of {least} to {most}. "
                    "The bounds should have included the reading."
                )
                return Evidence("proven", words, [Claim(f"sensed {name}", reading, None)])
        quoted = [quote[0] for quote in message.quotes]
        if quoted != [node for node in self._links[message.sender] if node in quoted]:
            return Evidence(
                "proven",
                f"{opening} to have averaged {', '.join(map(self._name, quoted))}. It should have "
                "named only its own neighbors, each once and in order.",
            )
        if message.flags & _SENSOR_FAULT or self._obeys_converter(message):
            return None
        voltage, share = message.sensed
        expected = message.reference - self._droop * share
        words = (
            f"{opening} to read voltage {voltage:.6g} and share {share:.6g} with sound sensors. "
            f"No converter does so at a reference of {message.reference:.6g}: by its droop the "
            f"voltage should have been {expected:.6g}, at a share within its limit."
        )
        return Evidence("proven", words, [Claim("sensed voltage", voltage, expected)])

    def _obeys_converter(self, message: _Message) -> bool:
        sensors, (voltage, share) = self._sensors, message.sensed
        slack = _tolerance(share, sensors.current_error, sensors.current_noise)
        if abs(share) > _CURRENT_LIMIT + slack:
            return False
        excess = voltage + self._droop * share - message.reference
        if excess * share < 0.0 and abs(share) + slack >= _CURRENT_LIMIT:
            return True
        room = _tolerance(voltage, sensors.voltage_error, sensors.voltage_noise)
        return abs(excess) <= room + self._droop * slack

    def _broken_chain(self, earlier: _Message, accusation: Accusation) -> Evidence | None:
        later = _message(accusation.evidence[1])
        if earlier.incarnation != later.incarnation:
            return None
        if earlier.serial == later.serial:
            stated, how = later.result, "in a second copy of one message"
        elif earlier.serial + 1 != later.serial or (earlier.flags | later.flags) & ~_SENSOR_FAULT:
            return None
        else:
            stated, how = later.last, "as its previous result"
        sentence = (
            f"In round {later.round} it claimed {{}} {how}. That should have been {{}}, "
            f"which it had sent in round {earlier.round}."
        )
        return contrast(sentence, stated, earlier.result)

    def _misquote(self, message: _Message, accusation: Accusation) -> Evidence | None:
        round, voltage, share = struct.unpack("<qdd", accusation.evidence[1])
        quote = next((each for each in message.quotes if each[0] == accusation.observer), None)
        if quote is None or message.round - quote[1] != round:
            return None
        sentence = (
            f"In round {message.round} it claimed that {self._name(quote[0])} had sent {{}} "
            f"in round {round}. That should have been {{}}."
        )
        return contrast(sentence, quote[2:], (voltage, share))

    def _outside_gate(self, message: _Message, accusation: Accusation) -> Evidence | None:
        gate, observer = (
            struct.unpack("<4d", accusation.evidence[1]),
            self._name(accusation.observer),
        )
        if message.flags:
            return None
        if gate[0] <= gate[1]:
            return outside_gate(message.round, message.result, gate, observer)
        said = estimates(message.round, message.result, "proven")
        words = f"{said.words} It should have sent no estimates, as it had no gate of {observer}."
        return Evidence("proven", words, said.claims)

    def _malformed(self, accusation: Accusation) -> Evidence | None:
        body = accusation.evidence[0]
        try:
            self._check_body(body)
        except (_Flaw, struct.error) as error:
            flaw = error if isinstance(error, _Flaw) else "it is cut short"
            words = f"Under its link's key it sent a datagram that no controller makes: {flaw}."
            return Evidence("proven", words) if body[0] == accusation.subject else None
        return None

    def _check_body(self, body: bytes) -> None:
        if len(body) > _LARGEST_BODY:
            raise _Flaw("the datagram is oversized")
        at = _MESSAGE.size + _QUOTE.size * len(_message(body).quotes)
        receipts, readings = _LINK.unpack_from(body, at)
        at += _LINK.size + receipts * (8 + (len(self._names) + 7) // 8)
        if at > len(body):
            raise _Flaw("a receipt is cut short")
        for _ in range(readings):
            at += len(self._reading(body[at:]).signed)

    def _reading(self, data: bytes) -> _Reading:
        kind, origin, census, incarnation = _READING.unpack_from(data)
        if kind != b"R" or origin >= len(self._names):
            raise _Flaw("a reading is from no node of this island")
        values = _bounded(struct.unpack_from(f"<{2 + self._lines[origin]}f", data, _READING.size))
        signed = data[: _READING.size + 4 * len(values)]
        return _Reading(signed, origin, census, incarnation, (values[0], values[1]))

    def _forged_reading(self, accusation: Accusation) -> Evidence | None:
        reading = self._reading(accusation.evidence[0])
        if self._signed_by(self._public[reading.origin], reading.signed):
            return None
        return Evidence(
            "proven",
            f"It claimed that {self._name(reading.origin)} had read voltage "
            f"{reading.sensed[0]:.6g} and share {reading.sensed[1]:.6g} for the census of round "
            f"{reading.census}. The reading does not bear that node's signature, which a relay "
            "checks before passing it on.",
        )

    def _two_readings(self, accusation: Accusation) -> Evidence | None:
        first, second = self._reading(accusation.evidence[0]), self._reading(accusation.evidence[1])
        key = self._public[accusation.subject]
        if (
            first.origin != accusation.subject
            or first[1:4] != second[1:4]
            or first.signed[64:] == second.signed[64:]
            or not (self._signed_by(key, first.signed) and self._signed_by(key, second.signed))
        ):
            return None
        opening = f"It signed two readings for the census of round {first.census}"
        closing = "It should have signed only one, and these bear its own signature."
        sentence = f"{opening}, one with {{}} and one with {{}}. {closing}"
        found = contrast(sentence, first.sensed, second.sensed)
        return found or Evidence("proven", f"{opening} that differ in a detail. {closing}")

    def _name(self, index: int) -> str:
        return self._names[index] if index < len(self._names) else f"number {index}"


def _parts(data: bytes) -> Iterator[bytes]:
    while data:
        end = 2 + struct.unpack_from("<H", data)[0]
        yield data[2:end]
        data = data[end:]


def _bounded(values: tuple[float, ...]) -> tuple[float, ...]:
    if not all(abs(value) <= _LARGEST_VALUE for value in values):
        raise _Flaw("a value is not a number, or out of all bounds")
    return values


def _message(data: bytes) -> _Message:
    sender, flags, count, incarnation, serial, round, *rest, sensed_at = _MESSAGE.unpack_from(data)
    rows = [_QUOTE.unpack_from(data, _MESSAGE.size + _QUOTE.size * k) for k in range(count)]
    quotes = [(node, age - _MOST_AHEAD, voltage, share) for node, age, voltage, share in rows]
    values = _bounded((*rest, *(value for quote in quotes for value in quote[2:])))
    sensed, result, last, inputs = ((values[k], values[k + 1]) for k in (0, 3, 5, 7))
    if count > _MOST_QUOTES or any(quote[1] > _OLDEST_QUOTE for quote in quotes):
        raise _Flaw("the message's quotes are too many, or too old to use")
    if flags > _WITHHELD:
        raise _Flaw("the message has unknown flags")
    if not 0 <= serial <= round < 1 << 48:
        raise _Flaw("the message's round or serial number is impossible")
    if flags == _WITHHELD and (quotes or any(last)):
        raise _Flaw("the message withholds its estimates, but not what they came from")
    head = sender, flags, incarnation, serial, round, sensed_at
    return _Message(*head, sensed, values[2], result, last, inputs, values[9:13], quotes)


def _update(
    last: float, own: float, quoted: list[float], bounds: tuple[float, ...], f: int
) -> float:
    """The mean of the quotes, each clipped to what more than ``f`` of them back, and the input."""
    ranked = sorted(quoted)
    low = min(last, own, *ranked[f : f + 1])
    high = max(last, own, *ranked[::-1][f : f + 1])
    total = last
    for value in quoted:  # sum() would round otherwise
        total += min(max(value, low), high)
    mean = (1.0 - 0.2) * total / (len(quoted) + 1) + 0.2 * own
    return bounds[0] if mean < bounds[0] else min(mean, bounds[1])


def _tolerance(reading: float, error: float, noise: float) -> float:
    return (abs(reading) * error + 4.0 * noise * (1.0 + error)) / (1.0 - error) + 1e-6
