"""A node's keys. A reinstatement replaces one node's, and with them those of its links."""

import struct
from functools import lru_cache
from hashlib import blake2b
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr
from nacl.bindings import (
    crypto_scalarmult,
    crypto_sign_ed25519_pk_to_curve25519,
    crypto_sign_ed25519_sk_to_curve25519,
)

from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.seal import lent_table, verify_frame

PUBLIC_KEY_BYTES: Final = 32
MAC_KEY_BYTES: Final = 16

_LINK_END: Final = struct.Struct("<BI")  # a node and its generation
# This costs as much as the exchange, and each neighbor in a virtual island needs the same.
_exchange_key: Final = lru_cache(maxsize=256)(crypto_sign_ed25519_pk_to_curve25519)


@final
@mypyc_attr(serializable=True)
class Keys:
    """What a node is given when it is commissioned: the keys of generation 0."""

    def __init__(
        self, index: i64, signing: bytes, public: list[bytes], operator: bytes, salt: bytes = b""
    ) -> None:
        self.index = index
        self.signing = signing
        self.public = public  # by index
        self.operator = operator
        self.salt = salt  # of its links' keys, so that no other copy of the island is heard

    def salted(self, salt: bytes) -> "Keys":
        return Keys(self.index, self.signing, self.public, self.operator, salt)


@final
class Keyring:
    """The keys that count now. A generation is 0, or one more than the round of an order."""

    def __init__(self, keys: Keys, neighbors: list[int]) -> None:
        self.index = keys.index
        self.signing = keys.signing
        self.private = _private_key(keys.signing)
        self.operator = keys.operator
        self.public = list(keys.public)
        self._tables = [lent_table(key) for key in keys.public]
        self.generations = vec[i64]([0] * len(keys.public))
        self.rotations: list[tuple[int, int]] = []  # node and generation; the engine takes them
        self._neighbors, self._salt = neighbors, keys.salt
        self.links = [self._link_key(neighbor) for neighbor in neighbors]  # by slot

    def is_signed_by(self, node: i64, signed: Frame) -> bool:
        return verify_frame(self.public[node], self._tables[node], signed)

    def rotate(self, node: i64, generation: i64, public: bytes) -> None:
        self.generations[node] = generation
        self.rotations.append((node, generation))
        self.public[node], self._tables[node] = public, lent_table(public)
        self._rekey(node)

    def adopt(self, signing: bytes) -> bool:
        """Take a new signing key, if it is that of this node's generation."""
        if signing == self.signing or signing[-PUBLIC_KEY_BYTES:] != self.public[self.index]:
            return False
        self.signing, self.private = signing, _private_key(signing)
        self._rekey(self.index)
        return True

    def _rekey(self, node: i64) -> None:
        for slot, neighbor in enumerate(self._neighbors):
            if node in (self.index, neighbor):
                self.links[slot] = self._link_key(neighbor)

    def _link_key(self, neighbor: int) -> bytes:
        """X25519 between both ends' current keys, so neither end's old key opens the link."""
        shared = _shared(self.signing, self.public[neighbor])
        ends = sorted([int(self.index), neighbor])
        context = b"".join([_LINK_END.pack(end, self.generations[end]) for end in ends])
        return blake2b(context + self._salt, key=shared, digest_size=MAC_KEY_BYTES).digest()


def _exchange(signing: bytes, public: bytes) -> bytes:
    return crypto_scalarmult(crypto_sign_ed25519_sk_to_curve25519(signing), _exchange_key(public))


# A restart works these out ahead of its round, and a reinstated node would repeat them in its.
_shared: Final = lru_cache(maxsize=16)(_exchange)


def _private_key(signing: bytes) -> bytes:
    """For tags that only the node itself checks."""
    return blake2b(b"private", key=signing, digest_size=MAC_KEY_BYTES).digest()
