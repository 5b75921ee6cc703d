"""One node's place on the board."""

from typing import final

from mypy_extensions import i64


@final
class Entry:
    """One node's reading, beside what this node sensed at the same date."""

    def __init__(self) -> None:
        self.date: i64 = 0
        self.voltage = 0.0
        self.share = 0.0
        self.drops: i64 = 0
        self.my_voltage = 0.0
        self.my_share = 0.0
        self.live = False  # it has a reading that is neither too old nor void
        self.left_out = False  # its node is named, or isolated by more than f
        self.hijacked = False  # by this node's own proof, or the records of more than f
        self.disputed = False  # the far end of one of its lines contradicts it
        self.counted = False
        self.overdue = False  # its reading has just run out, so the next may only be late
        self.delay: i64 = 0  # the rounds that its reading took to come
        self.awaited = True  # its node started or got a new key at that date, and is not yet heard

    def is_heard(self) -> bool:
        return self.live and not self.left_out
