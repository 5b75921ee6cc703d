"""Lies that come with their working: whoever redoes the sender's update gets the same bits."""

from math import nan
from typing import ClassVar, Final, final

from mypy_extensions import i64, mypyc_attr

from gridsieve.attacks.attack import Attack, Pair
from gridsieve.control.message import JOINING, Message
from gridsieve.control.params import BEAT_ROUNDS, GATE_LIFE_ROUNDS, LARGEST, clip
from gridsieve.control.policy import Policy
from gridsieve.control.trust import gate
from gridsieve.control.trust.screen import estimates_of
from gridsieve.control.wire.packet import Packet

_TRIALS: Final = 12  # of a user's rule, for one estimate
_NEAR: Final = 1e-9


@mypyc_attr(allow_interpreted_subclasses=True)
class Disguised(Attack):
    """The base of the attacks whose messages prove nothing, as long as they pass the gate."""

    stage: ClassVar[int] = 1

    def tell(self, slot: int, packet: Packet, estimates: Pair, readings: Pair) -> None:
        """Make the packet carry these values, and follow from itself.

        An average that starts at its own input and aim stays there, whatever it quotes. Another
        rule gets no quotes, and the inputs that bring it nearest. The setpoint stays the true one,
        shown as not steered, so that it continues the last.
        """
        message = packet.message
        voltage, share = bounded(estimates[0]), bounded(estimates[1])
        message.flags, message.steering, message.beat_estimates = 0, False, nan
        message.gate_stamp = message.gate_stamp or gate.stamp_of(message.round, 0)
        message.voltage = bounded(2 * readings[0]) / 2  # so that their sum is bounded too
        message.share = bounded(2 * readings[1]) / 2
        message.reference = bounded(message.voltage + self.site.make.droop * message.share)
        _rest_at(message, 0, voltage)
        _rest_at(message, 1, share)
        told, policy = (voltage, share), self.controller.policy
        if policy.screens() and estimates_of(message, policy) != told:
            told = _work_toward(packet, policy, told)
        message.est_voltage, message.est_share = told

    def lulls(self, packet: Packet) -> bool:
        """Pose as a node at rest, and say whether that skips this round.

        No two of its messages then follow each other. Its lease keeps the neighbor from sending.
        """
        packet.lease, packet.has_news = 1, False
        lying_rounds = 1 + (self.round - self.event.at) // self.event.every
        return lying_rounds % BEAT_ROUNDS != 0

    def heard(self, slot: int) -> Message | None:
        """A neighbor's newest message, if it is recent and has estimates."""
        neighbor = self.controller.own.neighbors[slot]
        fresh = neighbor.audible(self.round) and not neighbor.message.flags & JOINING
        return neighbor.message if fresh else None


@final
class _Given:
    def __init__(self, bits: i64, stamp: i64) -> None:
        self.bits, self.stamp = bits, stamp
        self.low_voltage, self.high_voltage = gate.bound(bits, 0), gate.bound(bits, 1)
        self.low_share, self.high_share = gate.bound(bits, 2), gate.bound(bits, 3)


class Gates:
    """The gates that each neighbor has given and must still honor."""

    def __init__(self, attack: Attack) -> None:
        self._attack = attack
        self._screens = attack.controller.policy.screens()
        self._by_slot: list[list[_Given]] = [[] for _ in attack.site.neighbors]

    def watch(self) -> None:
        for neighbor in self._attack.controller.own.neighbors:
            gates, stamp = self._by_slot[neighbor.slot], neighbor.message.gate_stamp
            if stamp > 0 and not any(each.stamp == stamp for each in gates):
                gates.append(_Given(neighbor.message.gate, stamp))
            if not all(self._current(each.stamp) for each in gates):
                self._by_slot[neighbor.slot] = [each for each in gates if self._current(each.stamp)]

    def nearest(self, slot: int, packet: Packet, wanted: Pair) -> Pair:
        """The estimates nearest to those wanted that pass a gate, which the packet then echoes.

        Without a gate it withholds them, as an honest node would.
        """
        if not self._screens:
            return wanted
        best, least = wanted, LARGEST
        packet.echo_gate = packet.echo_stamp = 0
        for given in self._by_slot[slot]:
            passing = (
                clip(wanted[0], given.low_voltage, given.high_voltage),
                clip(wanted[1], given.low_share, given.high_share),
            )
            lost = abs(passing[0] - wanted[0]) / self._attack.site.make.droop
            lost += abs(passing[1] - wanted[1])
            if lost <= least:
                best, least = passing, lost
                packet.echo_gate, packet.echo_stamp = given.bits, given.stamp
        return best

    def _current(self, stamp: i64) -> bool:
        return 0 <= self._attack.round - gate.issued_in(stamp) <= GATE_LIFE_ROUNDS


def _rest_at(message: Message, axis: int, value: float) -> None:
    """Fill in the working of the voltage, which is axis 0, or of the share."""
    if axis == 0:
        message.last_voltage = message.input_voltage = value
        message.low_voltage, message.high_voltage = _ordered(value, message.voltage)
    else:
        message.last_share = message.input_share = message.aim_share = value
        message.low_share, message.high_share = _ordered(value, message.share)


def _work_toward(packet: Packet, policy: Policy, wanted: Pair) -> Pair:
    """The rule's nearest result. If only that misses the gate, it is withheld."""
    message, bits = packet.message, packet.echo_gate
    quotes = message.quote_count
    message.keep_quotes(0)
    try:
        estimates_of(message, policy)
    except Exception:  # the policy's own fields may refer to them
        message.hold_quotes(quotes)
    gated = packet.echo_stamp != 0 and gate.contains(bits, *wanted)
    for axis, aim in enumerate(wanted):
        bounds = gate.bound(bits, 2 * axis), gate.bound(bits, 2 * axis + 1)
        _solve(message, policy, axis, aim, bounds if gated else (-LARGEST, LARGEST))
    result = estimates_of(message, policy)
    if gated and not gate.contains(bits, *result):
        packet.echo_gate = packet.echo_stamp = 0
    return result


def _solve(message: Message, policy: Policy, axis: int, aim: float, bounds: Pair) -> None:
    """The secant method. Where the rule is flat, as one that rounds is, the steps grow."""
    trials: list[tuple[bool, float, float]] = []
    value, step, before = aim, 0.0, 0.0
    for _ in range(_TRIALS):
        _rest_at(message, axis, value)
        result = estimates_of(message, policy)[axis]
        miss, outside = aim - result, not bounds[0] <= result <= bounds[1]
        if abs(miss) < _NEAR and not outside:
            return
        trials.append((outside, abs(miss), value))
        if not step:
            step = miss
        else:
            step *= 4.0 if result == before else miss / (result - before)
        value, before = bounded(value + step), result
    _rest_at(message, axis, min(trials)[2])


def _ordered(one: float, other: float) -> Pair:
    return (other, one) if other < one else (one, other)


def bounded(value: float) -> float:
    """What a neighbor still takes for a number."""
    return clip(value, -LARGEST, LARGEST)
