"""Authentication: a MAC on each datagram, and a signature on whatever is passed on."""

from collections.abc import Callable
from functools import lru_cache
from typing import Final

from nacl.bindings import crypto_sign, crypto_sign_open
from nacl.exceptions import BadSignatureError

from gridsieve.control import siphash

TAG_BYTES: Final = 8
SIGNATURE_BYTES: Final = 64

# Bound once, so that compiled callers look nothing up.
_seal: Final = siphash.seal
_unseal: Final = siphash.unseal


def seal(key: bytes, body: bytes) -> bytes:
    """The datagram that carries ``body`` over the link with this key."""
    return _seal(key, body)


def unseal(key: bytes, datagram: bytes) -> bytes | None:
    """A datagram's body, or None if whoever made it did not hold the key."""
    return _unseal(key, datagram)


def sign(signing_key: bytes, payload: bytes) -> bytes:
    """An Ed25519 signature followed by its payload."""
    return crypto_sign(payload, signing_key)


def _verify(public_key: bytes, signed: bytes) -> bool:
    try:
        crypto_sign_open(signed, public_key)
    except BadSignatureError:
        return False
    return True


_shared: Final = lru_cache(maxsize=4096)(_verify)
_verifier: Final[list[Callable[[bytes, bytes], bool]]] = [_verify]


def verify_signature(public_key: bytes, signed: bytes) -> bool:
    return _verifier[0](public_key, signed)


def share_verifications() -> None:
    """Let the controllers of this process check each signature once between them.

    The check is a pure function, so this changes no result. Live controllers never share.
    """
    _verifier[0] = _shared
