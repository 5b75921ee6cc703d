"""Lies that come with their working: whoever redoes the sender's update gets the same bits."""

from librt.vecs import vec

from gridsieve.attacks.attack import Attack
from gridsieve.control.fields import LARGEST
from gridsieve.control.message import Message
from gridsieve.control.packet import Packet
from gridsieve.control.ranks import clip
from gridsieve.control.sample import CURRENT_LIMIT

Pair = tuple[float, float]  # a voltage and a share

COVERS = ("skip", "restart", "renumber")

_NUDGE = 1e-9  # more than any rounding error of the update
_LEVER = 5.0  # an input moves the estimate by at least the inverse of this
_YOUNG = 128  # messages; before that, no earlier serial number is safely out of the way


class Disguised(Attack):
    """The base of the attacks whose messages prove nothing, as long as they pass the gate.

    Consecutive messages must continue each other, so the step from the truth to the lie and
    the step back are each covered: by a skipped round, a message under another incarnation, or
    one with an old serial number.
    """

    def start(self) -> None:
        self.cover = self.variant("cover") if "cover" in self.variants else "renumber"
        event = self.event
        if self.cover == "skip" and (event.every > 1 or not event.active(event.at + 2)):
            self.cover = "renumber"  # skipping would leave no round to lie in
        self.told: dict[int, Message] = {}  # the latest lie, by slot

    def tell(
        self, slot: int, packet: Packet, estimates: Pair, readings: Pair
    ) -> list[bytes] | None:
        """Make the packet carry these values. Returns what ``tamper`` should."""
        message, before = packet.message, self.told.get(slot)
        last = estimates
        if before is not None and before.serial + 1 == message.serial:
            last = before.est_voltage, before.est_share
        self.vouch(slot, message, estimates, readings, last, estimates)
        self.told[slot] = message
        if before is not None and self.event.every == 1 and self.event.active(self.round + 1):
            return None
        if self.cover == "skip":
            return []
        if self.cover == "restart" or message.serial < _YOUNG:
            message.incarnation = self.random.getrandbits(62)
        else:
            message.serial -= _YOUNG
        return None

    def vouch(
        self,
        slot: int,
        message: Message,
        estimates: Pair,
        readings: Pair,
        last: Pair,
        hearsay: Pair,
    ) -> None:
        """Make the message follow from itself. All but the receiver are quoted as ``hearsay``."""
        voltage, share = estimates
        pull_voltage, pull_share = abs(last[0] - voltage), abs(last[1] - share)
        voltages, shares = list(message.quoted_voltages), list(message.quoted_shares)
        for i, node in enumerate(message.quoted):
            if node != self.site.neighbors[slot]:
                voltages[i], shares[i] = hearsay
            pull_voltage += abs(voltages[i] - voltage)
            pull_share += abs(shares[i] - share)
        message.quoted_voltages, message.quoted_shares = vec[float](voltages), vec[float](shares)
        message.flags = 0
        message.est_voltage, message.est_share = estimates
        message.last_voltage, message.last_share = last
        message.voltage = readings[0]
        message.share = clip(readings[1], -CURRENT_LIMIT, CURRENT_LIMIT)
        message.reference = message.voltage + self.site.grid.droop * message.share
        message.input_voltage, message.low_voltage, message.high_voltage = _pinch(
            voltage, message.voltage, pull_voltage
        )
        message.input_share, message.low_share, message.high_share = _pinch(
            share, message.share, pull_share
        )


def _pinch(wanted: float, reading: float, pull: float) -> tuple[float, float, float]:
    """An input and two bounds. The input presses the update against the bound that is wanted."""
    press = 0.0 if wanted == reading else _LEVER * pull + _NUDGE
    pressed = wanted + press if reading < wanted else wanted - press
    return clip(pressed, -LARGEST, LARGEST), min(wanted, reading), max(wanted, reading)
