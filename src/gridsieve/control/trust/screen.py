"""Proofs of a hijack: things that no controller running this code ever sends.

Each is a function of one authenticated datagram, which is stored as the evidence, and of what the
two ends have said. None depends on when it came, on a sensor or on a third node's word.
That is the whole argument that no honest node is ever isolated. The same functions serve the
screen and ``gridsieve explain``.
"""

from math import isnan
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.message import JOINING, SENSOR_FAULT, Message
from gridsieve.control.params import GATE_LIFE_ROUNDS
from gridsieve.control.policy import Policy
from gridsieve.control.sensing.sensors import droop_room
from gridsieve.control.site import Grid, Site
from gridsieve.control.trust.gate import Gate, admits, contains, issued_in
from gridsieve.control.trust.replays import ReplayScreen
from gridsieve.control.wire.frame import LARGEST_BODY
from gridsieve.control.wire.keys import Keyring
from gridsieve.control.wire.packet import Packet, encode_packet

# The reasons. The evidence is the datagram's body, but for the last, where it is the reading.
WRONG_RESULT: Final = "wrong result"
WRONG_SETPOINT: Final = "wrong setpoint"
BROKEN_RULES: Final = "impossible inputs"
OUTSIDE_GATE: Final = "estimates outside this node's gate"
FORGED_GATE: Final = "echoed a gate that this node never gave"
WRONG_ROUND: Final = "wrong round"
REPLAYED: Final = "replayed an old message"
MALFORMED: Final = "malformed datagram"
FORGED_READING: Final = "relayed a forged reading"
LONGEST_REASON: Final = FORGED_GATE

_ROUNDING: Final = 1e-12


def estimates_of(message: Message, policy: Policy) -> tuple[float, float]:
    """The policy's rule. It must see the same at both ends, so what comes after it is 0."""
    voltage, share, setpoint = message.est_voltage, message.est_share, message.setpoint_after
    gate, stamp = message.gate, message.gate_stamp
    message.est_voltage = message.est_share = message.setpoint_after = 0.0
    message.gate = message.gate_stamp = 0
    estimates = policy.rule(message)
    message.est_voltage, message.est_share, message.setpoint_after = voltage, share, setpoint
    message.gate, message.gate_stamp = gate, stamp
    return estimates


def wrong_result(message: Message, policy: Policy) -> bool:
    if message.flags & JOINING:
        return message.est_voltage != 0.0 or message.est_share != 0.0
    voltage, share = estimates_of(message, policy)
    return voltage != message.est_voltage or share != message.est_share


def wrong_setpoint(message: Message, policy: Policy) -> bool:
    if message.flags & JOINING or not message.steering:
        return False
    setpoint = policy.redo_setpoint(message)
    return not isnan(setpoint) and setpoint != message.setpoint_after


def hides_a_fault(message: Message, grid: Grid) -> bool:
    """Whether its sample is off the droop line, and it says neither that nor that it is limited."""
    if message.flags & (JOINING | SENSOR_FAULT) or message.at_floor or message.at_ceiling:
        return False
    make = grid.make(message.sender)
    excess = message.voltage + make.droop * message.share - message.reference
    return abs(excess) > droop_room(make, message.voltage, message.share) + _ROUNDING


def wrong_round(message: Message) -> bool:
    """Whether it lacks a gate of its own date. One clock gives both, however wrong that is."""
    stamp = message.gate_stamp
    dated = stamp > 0 and abs(message.round - issued_in(stamp)) <= GATE_LIFE_ROUNDS
    return not dated and not message.flags & JOINING


def vouches(message: Message, policy: Policy) -> bool:
    """Whether its quotes and last estimates must be true. Only a plug-in may say otherwise."""
    return policy.quotes_truly or not message.edited


def offers(packet: Packet) -> bool:
    """Whether the receiver may average its estimates."""
    return packet.echo_stamp != 0 and not packet.message.flags & (JOINING | SENSOR_FAULT)


def outside_gate(packet: Packet) -> bool:
    return offers(packet) and not admits(packet.echo_gate, packet.echo_stamp, packet.message)


def evidence_of(packet: Packet) -> list[bytes]:
    """The body without what it relays, on which no proof rests."""
    bare = Packet(packet.message)
    bare.echo_gate, bare.echo_stamp = packet.echo_gate, packet.echo_stamp
    return [encode_packet(bare)]


def evidence_of_malformed(body: bytes) -> list[bytes]:
    return [body[: LARGEST_BODY + 1]]


@final
class Screen:
    def __init__(self, site: Site, keyring: Keyring, policy: Policy) -> None:
        self._grid = site.grid
        self._policy = policy
        self._incarnation: i64 = -1
        voltage_slack, share_slack = policy.gate_slack()
        self._gate = Gate(keyring, voltage_slack, share_slack)
        self._replays = ReplayScreen(site, self._gate)
        self._misquotes: dict[int, list[bytes]] = {}  # by slot: the evidence of its last

    def issue(self, message: Message) -> None:
        """Put this node's gate into its message. While it joins, it takes no estimates."""
        self._incarnation = message.incarnation
        self._replays.say(message)
        if message.flags & JOINING:
            message.gate = message.gate_stamp = 0
            return
        self._gate.follow(message)
        message.gate, message.gate_stamp = self._gate.bounds, self._gate.stamp

    def forget(self, slot: i64) -> None:
        """The link has a new key."""
        self._replays.forget(slot)
        self._misquotes.pop(slot, None)

    def has_exposed(self) -> bool:
        return self._replays.exposed != 0

    def take_exposed(self) -> list[tuple[int, list[bytes]]]:
        """The slots and evidence of earlier messages that the last one has shown to be replays."""
        exposed, self._replays.exposed = self._replays.exposed, 0
        slots = [slot for slot in self._misquotes if exposed >> slot & 1]
        return [(slot, self._misquotes.pop(slot)) for slot in slots]

    def check(self, slot: i64, packet: Packet) -> str:
        """The reason to isolate its sender, or nothing."""
        message = packet.message
        if wrong_result(message, self._policy):
            return WRONG_RESULT
        if hides_a_fault(message, self._grid):
            return BROKEN_RULES
        if wrong_setpoint(message, self._policy):
            return WRONG_SETPOINT
        if outside_gate(packet):
            return OUTSIDE_GATE
        if wrong_round(message):
            return WRONG_ROUND
        # Its quote may be of an earlier life, or one that a plug-in has edited.
        checkable = packet.echo == self._incarnation and vouches(message, self._policy)
        if checkable:
            if self._replays.hear(slot, message, packet.lease):
                return REPLAYED
            if self._replays.has_misquoted:
                self._misquotes[slot] = evidence_of(packet)
        gate = self._gate
        if offers(packet) and not contains(gate.bounds, message.est_voltage, message.est_share):
            return "" if gate.issued(packet.echo_gate, packet.echo_stamp) else FORGED_GATE
        return ""
