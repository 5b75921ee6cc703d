"""The signed records of trust: isolations with their evidence, and the operator's orders.

An isolation signs a digest of its evidence, so it can spread over the island without it.
docs/run-folder.md gives their layout byte by byte.
"""

from hashlib import blake2b
from typing import Final, final

from librt.strings import BytesWriter, read_u16_le, read_u32_le, write_u16_le
from mypy_extensions import i64, mypyc_attr, u8, u16

from gridsieve.control.wire.frame import LARGEST_BODY, Malformed
from gridsieve.control.wire.keys import PUBLIC_KEY_BYTES, Keyring
from gridsieve.control.wire.seal import SIGNATURE_BYTES, sign

_ISOLATION: Final = 0x49  # "I"
_ORDER: Final = 0x47  # "G"; no reading starts with either, so no signature serves for both
# Offsets. The signature is followed by the kind, the accuser, the subject, and their generations.
_KIND: Final = SIGNATURE_BYTES
_ACCUSER: Final = _KIND + 1
_SUBJECT: Final = _KIND + 2
_GENERATIONS: Final = _KIND + 3
_REST: Final = _GENERATIONS + 8  # an order's key; or a round, and parts that each have a length
_PARTS: Final = _REST + 4
_LENGTH_BYTES: Final = 2
_REASON_BYTES: Final = 200
_DIGEST_BYTES: Final = 16
_new_hash: Final = blake2b(digest_size=_DIGEST_BYTES).copy  # that parses no arguments
_OF_NO_EVIDENCE: Final = _new_hash().digest()
_update: Final = blake2b.update
_finish: Final = blake2b.digest

ORDER_BYTES: Final = _REST + PUBLIC_KEY_BYTES
BARE_BYTES: Final = _PARTS + 2 * _LENGTH_BYTES + _DIGEST_BYTES  # without the reason
_LARGEST_BARE_BYTES: Final = BARE_BYTES + _REASON_BYTES
LARGEST_RECORD_BYTES: Final = _LARGEST_BARE_BYTES + _LENGTH_BYTES + LARGEST_BODY + 1


def topic_of(accuser: i64, subject: i64) -> i64:
    """What a record is about. An order's accuser is its subject."""
    return accuser << 8 | subject


def topic_in(data: bytes, start: i64 = 0) -> i64:
    """The topic that the bytes from there on have, if they are a record."""
    if len(data) <= start + _SUBJECT:
        return -1
    return topic_of(data[start + _ACCUSER], data[start + _SUBJECT])


def short_at(data: bytes, at: i64) -> i64:
    return i64(read_u16_le(data, at))


def write_short(out: BytesWriter, number: i64) -> None:
    write_u16_le(out, u16(number))


@final
@mypyc_attr(acyclic=True)
class Record:
    """Parsed from its stored form. Parsing does not check the signature.

    Of two records on one topic, the higher ``version`` stands. Only an order raises it.
    """

    def __init__(self, signed: bytes) -> None:
        if len(signed) < _PARTS:
            raise Malformed("a record is cut short")
        self.signed = signed
        self.is_order = signed[_KIND] == _ORDER
        self.accuser: i64 = signed[_ACCUSER]
        self.subject: i64 = signed[_SUBJECT]
        self.accuser_generation = i64(read_u32_le(signed, _GENERATIONS))
        self.subject_generation = i64(read_u32_le(signed, _GENERATIONS + 4))
        self.topic = topic_of(self.accuser, self.subject)
        self.version = self.accuser_generation + self.subject_generation
        self.bare = signed  # without evidence: the signature, and just what that covers
        self.whole = True  # its evidence is there, if it has any
        self.public = signed[_REST:] if self.is_order else b""  # the subject's new key
        self.round = self.subject_generation - 1  # for an isolation, the accuser's word
        if signed[_KIND] != (_ORDER if self.accuser == self.subject else _ISOLATION):
            raise Malformed("a record is of no known kind")
        end: i64 = len(signed)
        if not self.is_order:
            self.round = i64(read_u32_le(signed, _REST))
            start = _part_end(signed, _PARTS)
            at = end = _part_end(signed, start)
            while at < len(signed):
                at = _part_end(signed, at)
            found = _OF_NO_EVIDENCE
            if end < len(signed):
                self.bare, found = signed[:end], _digest(signed[end:])
            self.whole = found == signed[start + _LENGTH_BYTES : end]
        if end > _LARGEST_BARE_BYTES or (end < len(signed) and not self.whole):
            raise Malformed("a record is too long, or its evidence is not what it signed")

    @property
    def reason(self) -> str:
        if self.is_order:
            return ""
        return _printable(_parts(self.bare, _PARTS)[0]) or "no reason given"

    @property
    def evidence(self) -> list[bytes]:
        return _parts(self.signed, len(self.bare))

    def rests_on(self, order: "Record") -> bool:
        """Whether it names the key that this order gave."""
        key = order.subject, order.subject_generation
        return key in (
            (self.accuser, self.accuser_generation),
            (self.subject, self.subject_generation),
        )


def sign_order(operator_key: bytes, subject: int, round: int, public: bytes) -> bytes:
    """The operator's word that ``subject`` is clean from ``round`` on, and has this key."""
    out = _head(_ORDER, subject, subject, 0, round + 1)
    out.write(public)
    return sign(operator_key, out.getvalue())


def sign_isolation(
    keyring: Keyring, subject: int, round: int, reason: str, evidence: list[bytes]
) -> bytes:
    me, generations = keyring.index, keyring.generations
    out = _head(_ISOLATION, me, subject, generations[me], generations[subject])
    _write_long(out, round)
    attached = _with_parts(BytesWriter(), evidence)
    parts = [reason.encode("utf-8", "replace")[:_REASON_BYTES], _digest(attached)]
    return sign(keyring.signing, _with_parts(out, parts)) + attached


def _head(kind: i64, accuser: i64, subject: i64, accusers: i64, subjects: i64) -> BytesWriter:
    """The last two are their generations."""
    out = BytesWriter()
    out.append(u8(kind))
    out.append(u8(accuser))
    out.append(u8(subject))
    _write_long(out, accusers)
    _write_long(out, subjects)
    return out


def _write_long(out: BytesWriter, number: i64) -> None:
    write_short(out, number & 0xFFFF)
    write_short(out, number >> 16)


def _printable(reason: bytes) -> str:
    """Malware may have worded it, and it is shown beside the tool's own lines."""
    text = reason.decode(errors="replace")
    return text if text.isprintable() else "".join([c if c.isprintable() else " " for c in text])


def _digest(attached: bytes) -> bytes:
    hashed = _new_hash()
    _update(hashed, attached)
    return _finish(hashed)


def _with_parts(out: BytesWriter, parts: list[bytes]) -> bytes:
    for part in parts:
        write_short(out, len(part))
        out.write(part)
    return out.getvalue()


def _part_end(data: bytes, start: i64) -> i64:
    size: i64 = len(data)
    if start + _LENGTH_BYTES > size:
        raise Malformed("a record is cut short")
    return min(start + _LENGTH_BYTES + short_at(data, start), size)


def _parts(data: bytes, start: i64) -> list[bytes]:
    parts = []
    while start < len(data):
        end = _part_end(data, start)
        parts.append(data[start + _LENGTH_BYTES : end])
        start = end
    return parts
