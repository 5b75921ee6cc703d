"""The signed, durable records of trust: isolations with their evidence, and reinstatements."""

import struct
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.fields import Malformed
from gridsieve.census.seal import SIGNATURE_BYTES, sign, verify_signature
from gridsieve.census.site import Keys

_ORDER: Final = struct.Struct("<cBq")  # "O", subject, round
_NOTICE: Final = struct.Struct("<cBB?q")  # "N", observer, subject, isolated, round
_LENGTH: Final = struct.Struct("<H")

LARGEST_NOTICE: Final = 4096


def sign_order(operator_key: bytes, subject: int, round: int) -> bytes:
    """The operator's word that ``subject`` is clean from ``round`` on."""
    return sign(operator_key, _ORDER.pack(b"O", subject, round))


def read_order(order: bytes, operator: bytes) -> tuple[int, int]:
    """An order's subject and round."""
    if len(order) != SIGNATURE_BYTES + _ORDER.size or not verify_signature(operator, order):
        raise Malformed("an order is not the operator's")
    _, subject, round = _ORDER.unpack_from(order, SIGNATURE_BYTES)
    return subject, round


@final
class Notice:
    """What ``observer`` holds of ``subject``. Building one checks its signatures.

    Of two notices on one pair, the higher ``rank`` stands. An isolation outranks the
    reinstatement that it follows, and only a newer order of the operator outranks that.
    """

    def __init__(self, signed: bytes, public: list[bytes], operator: bytes) -> None:
        try:
            kind, observer, subject, isolated, round = _NOTICE.unpack_from(signed, SIGNATURE_BYTES)
            order, reason, *evidence = _split(signed[SIGNATURE_BYTES + _NOTICE.size :])
        except (struct.error, ValueError):
            raise Malformed("a notice is cut short") from None
        if kind != b"N" or max(observer, subject) >= len(public):
            raise Malformed("a notice is about no node of this island")
        if not verify_signature(public[observer], signed):
            raise Malformed("a notice does not bear its observer's signature")
        cleared, since = read_order(order, operator) if order else (subject, -1)
        if cleared not in (observer, subject):
            raise Malformed("a notice cites an order for another node")
        self.signed = signed
        self.observer: i64 = observer
        self.subject: i64 = subject
        self.isolated: bool = isolated
        self.round: int = round
        self.order = order  # the latest reinstatement of either node, or empty
        self.since: i64 = since  # its round, or -1
        self.rank: i64 = 2 * (since + 1) + isolated
        self.reason = reason.decode(errors="replace")
        self.evidence = evidence


def sign_notice(
    keys: Keys,
    observer: int,
    subject: int,
    isolated: bool,
    round: int,
    order: bytes,
    reason: str,
    evidence: list[bytes],
) -> Notice:
    parts = [order, reason.encode()[:200], *evidence]
    payload = _NOTICE.pack(b"N", observer, subject, isolated, round)
    payload += b"".join([_LENGTH.pack(len(part)) + part for part in parts])
    return Notice(sign(keys.signing, payload), keys.public, keys.operator)


def _split(data: bytes) -> list[bytes]:
    parts = []
    while data:
        end = _LENGTH.size + _LENGTH.unpack_from(data)[0]
        parts.append(data[_LENGTH.size : end])
        data = data[end:]
    return parts
