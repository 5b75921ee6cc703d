"""The records that a node holds, as it lists them for its neighbors and sends them in pieces.

What a datagram carries of them is one page of that list, and then pieces.
"""

from typing import Final, final

from librt.strings import BytesWriter, read_i64_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr, u8

from gridsieve.control.trust.records import BARE_BYTES, Record, short_at, write_short
from gridsieve.control.trust.screen import LONGEST_REASON
from gridsieve.control.wire.frame import WORD_BYTES, Frame

PAGE_HEAD_BYTES: Final = 5  # the first and last topic that it covers (2 each), and its entries (1)
ENTRY_BYTES: Final = 10  # a topic (2) and its rank (8)
PAGE_ENTRIES: Final = 19
PIECE_HEAD_BYTES: Final = 12  # the record's label (8), piece (1), of how many (1), its length (2)
PIECE_BYTES: Final = 384
NO_PAGE: Final = b"\1\0\0\0\0"  # it covers no topic
URGENT_BITS: Final = 31  # of a digest: they cover all but the evidence that follows
URGENT: Final = (1 << URGENT_BITS) - 1
_TOPIC_BITS: Final = 16
_LAST_TOPIC: Final = (1 << _TOPIC_BITS) - 1


@final
@mypyc_attr(acyclic=True)
class Offer:
    """A record, and how far it has got over each link."""

    def __init__(self, record: Record, links: int) -> None:
        self.record = record
        self.topic = record.topic
        self.bare_rank = 2 * record.version
        self.rank = self.bare_rank + i64(record.whole)
        self.label = read_i64_le(record.signed, 0)
        self.wordy = len(record.bare) > BARE_BYTES + len(LONGEST_REASON)
        # By slot.
        self.their_ranks = vec[i64]([-1] * links)  # as far as is known
        self.due_at = vec[i64]([0] * links)
        self.next_piece = vec[i64]([0] * links)

    def is_direct(self, me: i64, neighbor: i64) -> bool:
        """Whether it passes between these two only whole."""
        return self.record.accuser in (me, neighbor) or self.record.is_order


@final
class Offers:
    def __init__(self, me: i64, links: int) -> None:
        self.by_topic: list[Offer] = []  # rising
        self._me = me
        self._links = links
        self._hashed = Frame(PAGE_ENTRIES * WORD_BYTES)

    def add(self, record: Record) -> None:
        """What is new here is owed at once, without waiting for the neighbors' lists."""
        new, offers, at = Offer(record, self._links), self.by_topic, self._place(record.topic)
        if at < len(offers) and offers[at].topic == new.topic:
            new.their_ranks, offers[at] = offers[at].their_ranks, new
        else:
            offers.insert(at, new)

    def keep(self, records: dict[int, Record]) -> None:
        self.by_topic = [each for each in self.by_topic if records.get(each.topic) is each.record]

    def find(self, topic: i64) -> Offer | None:
        offers, at = self.by_topic, self._place(topic)
        return offers[at] if at < len(offers) and offers[at].topic == topic else None

    def has_whole(self, label: i64) -> bool:
        return any(offer.label == label and offer.record.whole for offer in self.by_topic)

    def digest(self, neighbor: i64, link_key: bytes) -> i64:
        """It is keyed, or liars could choose records that make two lists look the same."""
        count: i64 = len(self.by_topic)
        if not count:
            return 0
        if len(self._hashed.words) <= count:
            self._hashed = Frame(2 * WORD_BYTES * count)
        frame, words = self._hashed, self._hashed.words
        words[0] = float(WORD_BYTES * count)
        for at in range(count):
            offer = self.by_topic[at]
            words[1 + at] = float(offer.rank << _TOPIC_BITS | offer.topic)
        of_all = frame.tag(link_key) & URGENT
        for at in range(count):
            offer = self.by_topic[at]
            if not offer.is_direct(self._me, neighbor):
                words[1 + at] = float(offer.bare_rank << _TOPIC_BITS | offer.topic)
        return of_all << URGENT_BITS | frame.tag(link_key) & URGENT

    def write_page(self, out: BytesWriter, turn: i64) -> None:
        """The list comes in pages, which cover all topics between them."""
        offers = self.by_topic
        count: i64 = len(offers)
        pages = (max(count, i64(1)) + PAGE_ENTRIES - 1) // PAGE_ENTRIES
        start = turn % pages * PAGE_ENTRIES
        end = min(start + PAGE_ENTRIES, count)
        write_short(out, offers[start].topic if start else i64(0))
        write_short(out, offers[end].topic - 1 if end < count else i64(_LAST_TOPIC))
        out.append(u8(end - start))
        for at in range(start, end):
            write_short(out, offers[at].topic)
            write_i64_le(out, offers[at].rank)

    def read_page(self, data: bytes, end: i64, slot: i64) -> None:
        """Take the page of a neighbor's list with which ``data`` begins."""
        first, last = short_at(data, 0), short_at(data, 2)
        at: i64 = PAGE_HEAD_BYTES
        for place in range(self._place(first), self._place(last + 1)):
            offer = self.by_topic[place]
            while at < end and short_at(data, at) < offer.topic:
                at += ENTRY_BYTES
            listed = at < end and short_at(data, at) == offer.topic
            offer.their_ranks[slot] = read_i64_le(data, at + 2) if listed else i64(-1)

    def _place(self, topic: i64) -> i64:
        """``bisect`` would make an object of each topic that it compares."""
        low: i64 = 0
        high: i64 = len(self.by_topic)
        while low < high:
            middle = (low + high) >> 1
            if self.by_topic[middle].topic < topic:
                low = middle + 1
            else:
                high = middle
        return low


def page_end(data: bytes) -> i64:
    entries: i64 = data[PAGE_HEAD_BYTES - 1] if len(data) >= PAGE_HEAD_BYTES else 0
    return PAGE_HEAD_BYTES + ENTRY_BYTES * entries


def pieces_in(data: bytes) -> i64:
    return (len(data) + PIECE_BYTES - 1) // PIECE_BYTES


def write_piece(out: BytesWriter, data: bytes, number: i64, room: i64) -> bool:
    """Add a piece of a record, unless ``out`` would then be longer than ``room``."""
    start = number * PIECE_BYTES
    length = min(len(data) - start, i64(PIECE_BYTES))
    if len(out) + PIECE_HEAD_BYTES + length > room:
        return False
    write_i64_le(out, read_i64_le(data, 0))
    out.append(u8(number))
    out.append(u8(pieces_in(data)))
    write_short(out, length)
    out.write(data if length == len(data) else data[start : start + length])
    return True
