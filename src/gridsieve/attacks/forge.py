"""The attack that sends a chosen value, with every other field rewritten to bear it out."""

from typing import ClassVar

from gridsieve.attacks.attack import swap_message
from gridsieve.attacks.ballots import Ballots, Entry
from gridsieve.attacks.disguise import Disguised
from gridsieve.control.message import JOINING, OLDEST_QUOTE, Message
from gridsieve.control.packet import Packet
from gridsieve.control.reading import WHOLE

# Rounds for which one message is repeated: just under, and just over, the age that is still used.
_REPEATS = {"steady": 1, "stutter": OLDEST_QUOTE - 2, "sparse": OLDEST_QUOTE + 1}


class Forge(Disguised):
    """Its options: ``readings`` says what becomes of the node's own readings.

    ``matching`` moves them to the forged value, ``unchecked`` also marks its census entries as
    unfit for the line check, and ``true`` leaves them alone, so that physics finds nothing. With
    ``pace`` at ``stutter`` or ``sparse`` it repeats each message for as long as that is used, and
    so gives a screen few to count, or none to compare with the one before. With ``echo``
    at ``false`` it does not admit to hearing the receiver, and so leaves no proof. ``noise`` is
    the most that it adds to the value or takes from it, afresh in each round; by default none.
    """

    variants: ClassVar = {
        "cover": ("restart", "renumber"),
        "readings": ("matching", "unchecked", "true"),
        "pace": tuple(_REPEATS),
        "echo": ("true", "false"),
        "noise": (0.0, 1e-6, 1e-3),
    }

    def start(self) -> None:
        super().start()
        self.readings = self.variant("readings")
        self.repeat = _REPEATS[str(self.variant("pace"))] if self.event.every == 1 else 1
        self.evasive = self.options.get("echo") == "false"
        self.noise = float(self.options.get("noise", 0.0))
        self.ballots = Ballots(self, self.edit)

    def forged(self, voltage: float, share: float) -> tuple[float, float]:
        return (
            voltage if self.event.voltage is None else self.event.voltage,
            share if self.event.share is None else self.event.share,
        )

    def edit(self, entry: Entry, face: int) -> None:
        voltage, entry.share = self.forged(entry.voltage, entry.share)
        entry.move(voltage - entry.voltage)
        if self.readings == "unchecked":
            entry.flags &= ~WHOLE

    def plan(self, truth: Message) -> None:
        sample = self.controller.sample
        sensed = sample.voltage, sample.share
        true = sensed if truth.flags & JOINING else (truth.est_voltage, truth.est_share)
        voltage, share = self.forged(*true)
        noise = self.noise * self.random.uniform(-1.0, 1.0)
        self.estimates = voltage + noise, share + noise
        self.shown = sensed if self.readings == "true" else self.forged(*sensed)

    def tamper(self, slot: int, packet: Packet) -> list[bytes] | None:
        if self.readings != "true":
            self.ballots.swap(packet)
        if self.evasive:
            packet.echo = self.random.getrandbits(62)
        before = self.told.get(slot)
        if (
            before is not None
            and self.round - before.round < self.repeat
            and before.incarnation == packet.message.incarnation
        ):
            swap_message(packet, before)
            return None
        return self.tell(slot, packet, self.estimates, self.shown)
