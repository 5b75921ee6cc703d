"""False entries for the census, signed with the node's own key."""

from collections.abc import Callable

from gridsieve.attacks.attack import Attack
from gridsieve.control.fields import LARGEST
from gridsieve.control.packet import Packet
from gridsieve.control.ranks import clip
from gridsieve.control.reading import Reading, sign_reading
from gridsieve.control.windows import MEMORY


class Entry:
    """A reading that can be edited. It starts out true."""

    def __init__(self, attack: Attack, reading: Reading) -> None:
        self.feeders = attack.site.grid.feeders[reading.origin]
        self.epoch = reading.epoch
        self.flags = reading.flags
        self.voltage = reading.voltage
        self.share = reading.share
        self.lines = list(reading.lines)

    def move(self, voltage: float) -> None:
        """Shift the bus voltage, and each line's current to the one that Ohm's law then wants."""
        self.voltage += voltage
        for i, feeder in enumerate(self.feeders):
            self.lines[i] += voltage / feeder.resistance

    def seen(self, line: int) -> float:
        """The voltage that this entry gives the far end of a line."""
        return self.voltage - self.feeders[line].resistance * self.lines[line]

    def place(self, line: int, voltage: float) -> None:
        """Swear that the far end of a line is at this voltage."""
        self.lines[line] = (self.voltage - voltage) / self.feeders[line].resistance


class Ballots:
    """Swaps the node's own readings for edited ones, signing each only once.

    ``edit`` gets an entry and a face: neighbors that are shown different faces get different
    entries. Each face signs under an incarnation of its own, so two entries for one census look
    like a restart and prove nothing.
    """

    def __init__(self, attack: Attack, edit: Callable[[Entry, int], None]) -> None:
        self._attack = attack
        self._edit = edit
        self._alias = attack.random.getrandbits(61)
        self._signed: dict[tuple[int, int], Reading] = {}

    def swap(self, packet: Packet, face: int = 0) -> None:
        me = self._attack.site.index
        packet.readings = [
            self.falsify(reading, face) if reading.origin == me else reading
            for reading in packet.readings
        ]

    def falsify(self, reading: Reading, face: int = 0) -> Reading:
        key = reading.epoch, face
        if key not in self._signed:
            oldest = self._attack.round - MEMORY
            self._signed = {old: kept for old, kept in self._signed.items() if old[0] >= oldest}
            entry = Entry(self._attack, reading)
            self._edit(entry, face)
            self._signed[key] = self.sign(entry, face)
        return self._signed[key]

    def sign(self, entry: Entry, face: int = 0) -> Reading:
        voltage, share, *lines = (
            clip(value, -LARGEST, LARGEST) for value in (entry.voltage, entry.share, *entry.lines)
        )
        key, me = self._attack.keys.signing, self._attack.site.index
        return sign_reading(
            key, me, entry.flags, entry.epoch, self._alias + face, voltage, share, lines
        )
