"""The memory that a datagram lands in or leaves from, so that a round need make no ``bytes``."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve._native import siphash

WORD_BYTES: Final = 8
TAG_BYTES: Final = 8
LARGEST_BODY: Final = 2040
_LARGEST_EXACT: Final = 2.0**53
_NO_FRACTIONS: Final = 2.0**52  # a sum with this is rounded to a whole number

# Bound once, so that compiled callers look nothing up.
_load: Final = siphash.load
_dump: Final = siphash.dump
_extend: Final = siphash.extend
_tail: Final = siphash.tail
_stamp: Final = siphash.stamp
_tag: Final = siphash.tag
_fingerprint: Final = siphash.fingerprint
_check: Final = siphash.check


class Malformed(Exception):
    """These bytes are nothing that an honest controller sends."""


class Frame:
    """A row of doubles. The first is the length in bytes of what follows it.

    Native code that is given ``buffer`` reads and writes the same memory.
    """

    def __init__(self, room_bytes: i64 = LARGEST_BODY + TAG_BYTES + WORD_BYTES) -> None:
        """By default it has a word to spare, for an engine to append its own."""
        self.words = vec[float]([0.0] * (1 + (room_bytes + WORD_BYTES - 1) // WORD_BYTES))
        self.buffer = memoryview(self.words)

    def size(self) -> i64:
        return i64(self.words[0])

    def clear(self) -> None:
        self.words[0] = 0.0

    def load(self, data: bytes) -> None:
        if len(data) > WORD_BYTES * (len(self.words) - 1):  # oversized, but it may be evidence
            self.words = vec[float]([0.0] * (2 + len(data) // WORD_BYTES))
            self.buffer = memoryview(self.words)
        _load(self.buffer, data)

    def dump(self) -> bytes:
        return _dump(self.buffer)

    def extend(self, data: bytes) -> None:
        """Add these, after as many zeros as make it end on a whole word."""
        _extend(self.buffer, data)

    def tail(self, size: i64) -> bytes:
        return _tail(self.buffer, size)

    def seal(self, key: bytes) -> None:
        """Append the tag that shows that whoever wrote this body holds the link's key."""
        _stamp(key, self.buffer)

    def tag(self, key: bytes) -> i64:
        """The low 32 bits of that tag."""
        size = self.words[0]
        _tag(key, self.buffer)
        tag, self.words[0] = self.words[0], size
        return i64(tag)

    def fingerprint(self) -> i64:
        size = self.words[0]
        _fingerprint(self.buffer)
        found, self.words[0] = self.words[0], size
        return i64(found)

    def unseal(self, key: bytes) -> bool:
        """If the datagram's tag is right, take it off and leave the body."""
        return _check(key, self.buffer)


def whole(word: float, most: i64) -> i64:
    """A word that an adversary wrote, as a whole number from 0 to ``most``, or else -1."""
    if 0.0 <= word <= _LARGEST_EXACT:
        number = i64(word)
        if number <= most and float(number) == word:
            return number
    return -1


def is_whole(word: float, most: float) -> bool:
    """The same test without the conversion, for a ``most`` under 2^52."""
    return 0.0 <= word <= most and word + _NO_FRACTIONS - _NO_FRACTIONS == word
