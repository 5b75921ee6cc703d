"""One node's place on the board."""

from typing import final

from mypy_extensions import i64, mypyc_attr


@final
@mypyc_attr(acyclic=True)
class Entry:
    """One node's reading, beside what this node sensed at the same date."""

    def __init__(self, converts: bool) -> None:
        self.date: i64 = 0
        self.voltage = 0.0
        self.share = 0.0
        self.drops: i64 = 0
        self.opened: i64 = 0
        self.my_voltage = 0.0
        self.my_share = 0.0
        self.delay: i64 = 0  # the rounds that its reading took to come
        self.converts = converts  # its node is no meter
        self.member = True  # of this node's section
        self.live = False  # it has a reading that is neither too old nor void
        self.left_out = False  # its node is named, or isolated by more than f
        self.excluded = False  # the latter
        self.hijacked = False  # by that, or by this node's own proof
        self.disputed = False  # the far end of one of its lines contradicts it
        self.repeats = False  # its node, being left out, has signed an old sample under a new date
        self.counted = False
        self.two_faced = False  # it signed two readings for its last turn

    def is_heard(self) -> bool:
        return self.live and not self.left_out

    def is_heard_here(self) -> bool:
        return self.member and self.is_heard()
