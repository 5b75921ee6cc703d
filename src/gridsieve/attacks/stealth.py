"""The attack that sends each neighbor the worst that its screen accepts."""

from typing import ClassVar

from gridsieve.attacks import rehearsal
from gridsieve.attacks.attack import room
from gridsieve.attacks.ballots import Ballots, Entry
from gridsieve.attacks.disguise import COVERS, Disguised
from gridsieve.control.gate import OPEN, SHUT, Gate, Gates, gate_of
from gridsieve.control.message import JOINING, NO_ESTIMATES, Message
from gridsieve.control.packet import Packet
from gridsieve.control.physics import obeys_ohm
from gridsieve.control.ranks import clip
from gridsieve.control.reading import PINNED, WHOLE, Reading
from gridsieve.control.tally import Tally

_GROSS_VOLTAGE, _GROSS_SHARE = 0.1, 1.0  # where nothing limits a lie; more gains nothing
_MARGIN = 0.9  # of what a screen would just let through
_WARY_MARGIN = 0.6  # where one jump, the lie's own or a late message's, would give it away
_CREEP = 0.02  # slow enough that rounds lost on the way make no jump
_UPSET = 0.01  # a change of the sensed share, within a round, that noise does not explain
_BURST, _BURST_ROUNDS, _RECOVERY = 1.8, 12, 200
_PULSE = 96  # rounds on, then as many off
_STALL = 22  # rounds; a census waits a little longer than this for a reading
_TRIES = 3  # rounds in which a late entry is sent


class Stealth(Disguised):
    """Its estimates sit at the edge of what each receiver accepts, on the side of ``direction``.

    With option ``voltage = "against"`` the voltage goes to the other side: a high share and a low
    voltage both make the neighbors raise their setpoints, where two high values partly cancel.

    Option ``census`` says how it lies in its signed readings:

        edge        as far off as the lines at its bus allow
        contest     the same, and its line currents misplace the neighboring buses too
        unchecked   far off, and marked as unfit for the line check
        equivocate  the same, but too high for some neighbors and too low for the others
        stall       at the edge, and each accomplice hands its entry in later than the last
        absent      it hands in nothing

    It relays no reading that would pull the other way. Option ``timing`` is ``steady``;
    ``pulse``, which switches the false readings on and off; or ``ambush``, which saves them, and
    a burst beyond the tolerance, for when it sees a load step or a neighbor's restart.
    """

    variants: ClassVar = {
        "cover": COVERS,
        "voltage": ("along", "against"),
        "census": ("edge", "contest", "unchecked", "equivocate", "stall", "absent"),
        "timing": ("steady", "pulse", "ambush"),
    }

    def start(self) -> None:
        super().start()
        self.share_sign = float(self.event.direction or 1)
        self.voltage_sign = self.share_sign * (1.0 if self.variant("voltage") == "along" else -1.0)
        self.census = self.variant("census")
        self.timing = self.variant("timing")
        self.ballots = Ballots(self, self.edit)
        self.late: dict[int, Reading] = {}  # own true readings not handed in yet, by epoch
        self.upset_at = -_RECOVERY
        self.share: float | None = None
        self.level = 0.0
        self.gates = [(0, Gates()) for _ in self.site.neighbors]  # each with its incarnation
        if self.site.neighbors:
            self.rehearse()

    def rehearse(self) -> None:
        policy = self.controller.policy
        lies = (self.voltage_sign * _GROSS_VOLTAGE, 0.0), (0.0, self.share_sign * _GROSS_SHARE)
        # A patient screen lets one jump pass, so a short burst can go beyond its tolerance.
        self.patient = all(rehearsal.forgives(policy, *lie) for lie in lies)
        margin = _MARGIN if self.patient and self.event.every == 1 else _WARY_MARGIN
        self.voltage_lie = margin * rehearsal.reach(policy, *lies[0]) * lies[0][0]
        self.share_lie = margin * rehearsal.reach(policy, *lies[1]) * lies[1][1]
        self.bursts = self.timing == "ambush" and margin == _MARGIN
        # The part of the remaining way that the lie goes in a round.
        self.pace = 1.0 if self.patient else _CREEP

    def watch(self, truth: Message) -> None:
        share = self.controller.sample.share
        stepped = self.share is not None and abs(share - self.share) > _UPSET
        restarted = any(each.message.flags & JOINING for each in self.controller.own.neighbors)
        if (stepped or restarted) and self.round - self.upset_at >= _RECOVERY:
            self.upset_at = self.round
        self.share = share
        for neighbor in self.controller.own.neighbors:
            message = neighbor.message
            if self.gates[neighbor.slot][0] != message.incarnation:
                self.gates[neighbor.slot] = message.incarnation, Gates()
            gate = gate_of(message, self.controller.links.slack)
            self.gates[neighbor.slot][1].note(message.round, gate)

    def plan(self, truth: Message) -> None:
        self.truth = truth
        if self.event.every == 1:
            # The first lie is out of sequence, and so must not be a jump as well.
            self.level += (self.pace if self.level else _CREEP) * (1.0 - self.level)
        else:
            self.level = 1.0 if self.patient else self.pace  # each lie starts from the truth
        delay = _STALL * (self.accomplices.index(self.site.index) + 1)
        self.late = {
            epoch: reading
            for epoch, reading in self.late.items()
            if self.round < epoch + delay + _TRIES
        }
        self.due = [reading for epoch, reading in self.late.items() if self.round >= epoch + delay]

    def tamper(self, slot: int, packet: Packet) -> list[bytes] | None:
        self.relay(slot, packet)
        truth, neighbor = self.truth, self.controller.own.neighbors[slot]
        if truth.flags & JOINING or neighbor.index in self.accomplices:
            return None
        readings = (
            truth.voltage + self.voltage_sign * _GROSS_VOLTAGE,
            truth.share + self.share_sign * _GROSS_SHARE,
        )
        gate = self.gate(slot, packet)
        if gate.shut():
            self.vouch(slot, packet.message, readings, readings, readings, readings)
            packet.message = packet.message.withheld()
            return None
        heard = neighbor.audible(self.round) and not neighbor.message.flags & NO_ESTIMATES
        # At full strength the lie is measured from the receiver's estimates, as the screen is.
        anchor = neighbor.message if heard else truth
        level = self.level
        if self.bursts and self.round - self.upset_at < _BURST_ROUNDS:
            level *= _BURST
        voltage = truth.est_voltage + self.level * (anchor.est_voltage - truth.est_voltage)
        share = truth.est_share + self.level * (anchor.est_share - truth.est_share)
        return self.tell(
            slot,
            packet,
            (
                clip(voltage + level * self.voltage_lie, gate.low_voltage, gate.high_voltage),
                clip(share + level * self.share_lie, gate.low_share, gate.high_share),
            ),
            readings,
        )

    def gate(self, slot: int, packet: Packet) -> Gate:
        """The widest that this neighbor must allow for."""
        if not self.controller.links.screens:
            return OPEN
        return self.gates[slot][1].widest(self.round) if packet.echoes() else SHUT

    def relay(self, slot: int, packet: Packet) -> None:
        me, tally = self.site.index, self.controller.own.tally
        kept = []
        for reading in packet.readings:
            if reading.origin != me:
                helps = tally is None or self.voltage_sign * (reading.voltage - tally.voltage) > 0.0
                if helps or reading.origin in self.accomplices:
                    kept.append(reading)
            elif self.census == "stall":
                self.late[reading.epoch] = reading
            elif self.census != "absent":
                kept.append(reading)
        packet.readings = kept
        for reading in self.due:
            if len(reading.signed) <= room(packet):
                packet.readings.append(reading)
        self.ballots.swap(packet, slot % 2 if self.census == "equivocate" else 0)

    def edit(self, entry: Entry, face: int) -> None:
        if self.timing == "pulse" and (entry.epoch - self.event.at) // _PULSE % 2:
            return
        if self.timing == "ambush" and self.round - self.upset_at >= _RECOVERY:
            return
        sign = -self.voltage_sign if face else self.voltage_sign
        entry.share += (-self.share_sign if face else self.share_sign) * _GROSS_SHARE
        entry.flags &= ~PINNED
        tally = self.controller.own.tally
        if self.census in ("unchecked", "equivocate"):
            entry.flags &= ~WHOLE
            entry.move(sign * _GROSS_VOLTAGE)
        elif tally is not None:
            entry.move(sign * self.leeway(tally))
            if self.census == "contest":
                middle = (tally.low_voltage + tally.high_voltage) / 2.0
                for line in range(len(entry.lines)):
                    if sign * (middle - entry.seen(line)) > 0.0:
                        entry.place(line, middle)

    def leeway(self, tally: Tally) -> float:
        """How far its voltage could have been off in the last census, with no line objecting."""
        grid, me = self.site.grid, self.site.index
        mine = tally.readings[me]
        if mine is None:
            return 0.0
        lie = _GROSS_VOLTAGE
        for far in {feeder.far for feeder in grid.feeders[me]} - {-1, *self.accomplices}:
            theirs = tally.readings[far]
            for line, feeder in enumerate(grid.feeders[far]):
                while (
                    theirs is not None
                    and feeder.far == me
                    and lie > 1e-5
                    and not obeys_ohm(
                        grid.accuracy,
                        theirs.voltage,
                        mine.voltage + self.voltage_sign * lie,
                        feeder.resistance,
                        theirs.lines[line],
                    )
                ):
                    lie *= 0.95
        return 0.9 * lie
