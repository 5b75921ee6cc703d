"""The interface of an attack. The built-in ones and users' own all subclass this."""

from __future__ import annotations

from random import Random
from typing import TYPE_CHECKING, ClassVar

from gridsieve.control.fields import Malformed
from gridsieve.control.message import Message, decode_message
from gridsieve.control.packet import LARGEST_BODY, Packet, decode_packet
from gridsieve.control.seal import seal, unseal
from gridsieve.engine.node.seeds import derive

if TYPE_CHECKING:
    from gridsieve.control.controller import Controller
    from gridsieve.scenario.model import Island, Scenario


class Attack:
    """One instance lives in each node of a hijack event, from the node's start to its crash.

    It sees what the node sees, and nothing of the plant's truth. Each round until the event
    ends it is shown the true message in ``watch``. In a lying round ``plan`` follows, and then
    ``tamper`` for each neighbor.
    """

    variants: ClassVar[dict[str, tuple[object, ...]]] = {}  # the choices for each option

    def __init__(
        self, scenario: Scenario, island: Island, number: int, controller: Controller
    ) -> None:
        self.event = scenario.events[number]
        self.options = self.event.options
        self.controller = controller  # the honest one underneath
        self.site = controller.site
        self.keys = controller.keys
        named = set(self.event.nodes)
        # The event's nodes in this island, by index; this node is one of them.
        self.accomplices = [index for index, name in enumerate(island.nodes) if name in named]
        self._seed = derive(scenario.seed, island.name, "attack", self.event.at, *self.accomplices)
        self.random = self.shared("node", self.site.index)
        self.round = -1
        self.inbox: list[bytes] = []  # this round's datagrams, as they arrived
        self.start()

    def start(self) -> None:
        """Set up the attack's own state."""

    def watch(self, truth: Message) -> None:
        """See the round's true message. Called before the event too, and between lies."""

    def plan(self, truth: Message) -> None:
        """Work out what is the same for all neighbors in this lying round."""

    def tamper(self, slot: int, packet: Packet) -> list[bytes] | None:
        """Change what goes to one neighbor, in place.

        Or return raw datagrams to send instead; an empty list sends nothing.
        """
        return None

    def received(self) -> list[Packet]:
        """The authentic, well-formed datagrams of this round's inbox."""
        packets = []
        for datagram in self.inbox:
            if datagram and datagram[0] in self.site.neighbors:
                body = unseal(self.keys.links[self.site.neighbors.index(datagram[0])], datagram)
                try:
                    packets.append(decode_packet(body or b"", self.site.grid))
                except Malformed:
                    continue
        return packets

    def seal(self, slot: int, body: Packet | bytes) -> bytes:
        """An authentic datagram for this neighbor, whatever the body is."""
        return seal(self.keys.links[slot], body if isinstance(body, bytes) else encode(body))

    def shared(self, *purpose: str | int) -> Random:
        """A generator that gives the same draws at every accomplice. They have no side channel."""
        return Random(derive(self._seed, *purpose))

    def variant(self, option: str) -> object:
        """The choice that the event's ``options`` pin, or else one that all accomplices draw."""
        return self.options.get(option, self.shared(option).choice(self.variants[option]))


def encode(packet: Packet) -> bytes:
    return packet.encode(packet.message.encode())


def room(packet: Packet) -> int:
    """The bytes that can be added before the datagram is oversized."""
    return LARGEST_BODY - len(encode(packet))


def swap_message(packet: Packet, message: Message) -> None:
    """Put in a copy of another message. If it is longer, relayed readings make way."""
    try:
        packet.message = decode_message(message.encode())
    except Malformed:  # a value out of all bounds: the receiver will not get as far as the rest
        packet.message = message
    while packet.readings and room(packet) < 0:
        packet.readings.pop()
