"""An island's links, in the memory of one process.

A link has two boxes, which its ends use in turn. A node reads what its neighbor left in one in the
round before, and writes its own datagram over that. So a calm round copies and allocates nothing.
"""

from typing import final

from mypy_extensions import i64

from gridsieve.control.wire.frame import Frame


@final
class Box(Frame):
    """What one end of a link has sent in one round: ``first``, and then the frame's datagram.

    A tag follows from key and body. So a body that is sealed and opened with the same key passes,
    and its tag is worked out only for somebody who takes the bytes, or who has another key.
    """

    def __init__(self) -> None:
        super().__init__()
        self.first: tuple[bytes, ...] = ()  # a hijacked node's, and any delayed or doubled
        self._owed_key: bytes | None = None  # while the body still lacks its tag

    def seal(self, key: bytes) -> None:
        self._owed_key = key

    def unseal(self, key: bytes) -> bool:
        if self._owed_key is not None and self._owed_key == key:
            self._owed_key = None
            return True
        self._add_tag()
        return super().unseal(key)

    def dump(self) -> bytes:
        self._add_tag()
        return super().dump()

    def fingerprint(self) -> i64:
        self._add_tag()
        return super().fingerprint()

    def clear(self) -> None:
        self._owed_key = None
        super().clear()

    def datagrams(self) -> list[bytes]:
        return [*self.first, self.dump()] if self.size() else list(self.first)

    def empty(self) -> None:
        self.first = ()
        self.clear()

    def _add_tag(self) -> None:
        if self._owed_key is not None:
            super().seal(self._owed_key)
            self._owed_key = None


@final
class LinkEnds:
    """One node's ends of its links."""

    def __init__(self) -> None:
        self.even: list[Box] = []  # by slot: the boxes that it uses in even rounds
        self.odd: list[Box] = []

    def boxes(self, round: i64) -> list[Box]:
        return self.odd if round & 1 else self.even

    def take(self, round: i64) -> list[bytes]:
        """Empty the boxes that it would read in this round."""
        datagrams: list[bytes] = []
        for box in self.boxes(round):
            datagrams += box.datagrams()
            box.empty()
        return datagrams


def connect(neighbors: list[list[int]]) -> list[LinkEnds]:
    """Each node's ends, given each one's neighbors in rising order."""
    ends = [LinkEnds() for _ in neighbors]
    for index, near in enumerate(ends):
        for far in [ends[at] for at in neighbors[index] if at > index]:
            one, other = Box(), Box()
            near.even.append(one)
            near.odd.append(other)
            far.even.append(other)
            far.odd.append(one)
    return ends
