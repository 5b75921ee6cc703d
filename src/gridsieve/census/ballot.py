"""One census in progress: the readings held so far, and which neighbor still lacks which."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.census.packet import Packet, Receipt, bitmap_bytes
from gridsieve.census.reading import Reading
from gridsieve.census.roster import Roster
from gridsieve.census.site import Site

_UNSENT: Final = -1
_DELIVERED: Final = 1 << 60
_RESEND_AFTER: Final = 3  # rounds
_TWINS_TOLD: Final = 6  # rounds for which they are passed on; no receipt covers them


@final
class Twins:
    """Two readings that one origin signed for one census."""

    def __init__(self, first: Reading, second: Reading, round: i64) -> None:
        self.first = first
        self.second = second
        self.found_at = round


@final
class Ballot:
    def __init__(self, site: Site, epoch: i64, round: i64) -> None:
        self.epoch = epoch
        self.size = site.grid.size
        self.readings: list[Reading | None] = [None] * self.size
        self.count: i64 = 0
        self.tallied: i64 = 0  # the count at its last tally
        self.provisional = False  # that tally still awaited readings
        self.opened_at = self.grown_at = round
        self.answered = False  # this node has added its own reading, or cannot
        slots = len(site.neighbors)
        # For each slot and origin: when to send that reading (again).
        self.due = vec[i64]([_UNSENT] * (slots * self.size))
        self.owed = vec[i64]([0] * slots)  # readings held here that the neighbor may lack
        self.receipt_due = [False] * slots
        self.returned: Reading | None = None  # this node's own, as a neighbor relayed it
        self.twins: list[Twins] = []
        self.origins = bytearray(bitmap_bytes(site.grid))
        self._mark(site.index)  # nobody need bring a node its own reading

    def _mark(self, origin: i64) -> None:
        self.origins[origin >> 3] |= 1 << (origin & 7)

    def add(self, reading: Reading, round: i64) -> None:
        self.readings[reading.origin] = reading
        self.count += 1
        self.grown_at = round
        self._mark(reading.origin)
        for slot in range(len(self.owed)):
            self.receipt_due[slot] = True
            if self.due[slot * self.size + reading.origin] != _DELIVERED:
                self.owed[slot] += 1

    def disputed(self, origin: i64) -> bool:
        return any(twins.first.origin == origin for twins in self.twins)

    def flowing(self, round: i64) -> bool:
        """Whether readings are coming in, and many are still to come."""
        return round - self.grown_at <= 1 and 4 * self.count < 3 * self.size and not self.tallied

    def delivered(self, slot: i64, origin: i64) -> None:
        at = slot * self.size + origin
        if self.due[at] != _DELIVERED:
            self.due[at] = _DELIVERED
            if self.readings[origin] is not None:
                self.owed[slot] -= 1

    def thin(self, roster: Roster) -> bool:
        """Stop passing on the readings that newer ones have replaced. True if any is left."""
        left = False
        for origin in range(self.size):
            if self.readings[origin] is None:
                continue
            if roster.newest(origin) == self.epoch:
                left = True
            else:
                for slot in range(len(self.owed)):
                    self.delivered(slot, origin)
        return left

    def acknowledged(self, slot: i64, origin: i64) -> bool:
        """Whether that neighbor is known to hold that reading."""
        return self.due[slot * self.size + origin] == _DELIVERED

    def accept_receipt(self, slot: i64, origins: bytes) -> None:
        for origin in range(self.size):
            if origins[origin >> 3] >> (origin & 7) & 1:
                self.delivered(slot, origin)

    def start_over(self, slot: i64) -> None:
        """The neighbor has restarted, and holds nothing."""
        for origin in range(self.size):
            self.due[slot * self.size + origin] = _UNSENT
        self.owed[slot] = self.count

    def add_receipt(self, packet: Packet, slot: i64, room: i64) -> i64:
        """Put a receipt into the packet if one is due and fits. Returns the room left."""
        size = 8 + len(self.origins)
        if not self.receipt_due[slot] or size > room:
            return room
        self.receipt_due[slot] = False
        packet.receipts.append(Receipt(self.epoch, bytes(self.origins)))
        return room - size

    def add_twins(self, packet: Packet, round: i64, room: i64) -> i64:
        for twins in self.twins:
            size = 2 * len(twins.first.signed)
            if round - twins.found_at < _TWINS_TOLD and size <= room:
                packet.readings += [twins.first, twins.second]
                room -= size
        return room

    def add_readings(self, packet: Packet, slot: i64, round: i64, room: i64, again: bool) -> i64:
        """Put in the readings not sent yet or, ``again``, those that are overdue."""
        if not self.owed[slot]:
            return room
        for origin in range(self.size):
            due = self.due[slot * self.size + origin]
            if due > round or (due != _UNSENT) != again:
                continue
            reading = self.readings[origin]
            if reading is not None and len(reading.signed) <= room:
                packet.readings.append(reading)
                room -= len(reading.signed)
                self.due[slot * self.size + origin] = round + _RESEND_AFTER
        return room
