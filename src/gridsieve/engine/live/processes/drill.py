"""A throwaway node isolates a neighbor, before the real one may have to.

After a fork, the first pass through any code copies each page on which a reference count changes.
In a storm those faults would fall on the rounds between a lie and its isolation.
"""

from gridsieve.control.message import JOINING, Message
from gridsieve.control.sample import Sample
from gridsieve.control.trust.records import sign_order
from gridsieve.control.wire.keys import Keyring, Keys
from gridsieve.control.wire.packet import Packet, decode_packet, encode_packet
from gridsieve.control.wire.seal import TAG_BYTES, seal
from gridsieve.engine.node.kit import Kit
from gridsieve.engine.node.node import Node

ROUNDS = (*range(10), 11, 12)  # it skips one too
_LIE_AT, _ORDER_AT = 6, 11
_ROOM = [*range(16, 256, 16), 560, 600, 1400] * 16  # bytes: about what a storm's records take


def own_operator(keys: Keys) -> Keys:
    """With these, a throwaway node can be given an order."""
    return Keys(keys.index, keys.signing, keys.public, keys.public[keys.index])


def drill(node: Node, kit: Kit, keys: Keys, lines: int) -> None:
    """One neighbor comes to lie, and one to garble. All hand back the records that they are sent.

    The liar is then reinstated. ``keys`` are the node's.
    """
    links = Keyring(keys, kit.neighbors).links
    inbox: list[bytes] = []
    cleaned = kit.neighbors[:1]
    node.order(
        [(_ORDER_AT, sign_order(keys.signing, at, _ORDER_AT, keys.public[at])) for at in cleaned]
    )
    for round in ROUNDS:
        node.step(round, Sample(round, 1.0, 0.0, 1.0, 1.0, [0.0] * lines), inbox)
        inbox = []
        for slot, frame in enumerate(node.frames):
            reply = Packet(Message(kit.neighbors[slot], 1, round, round))
            reply.message.flags = JOINING
            reply.message.est_share = float(slot == 0 and round >= _LIE_AT)
            if frame.size():
                reply.records = decode_packet(frame.dump()[:-TAG_BYTES], kit.site.grid).records
            body = encode_packet(reply) + bytes(slot == 1 and round >= _LIE_AT)
            inbox.append(seal(links[slot], body))
        node.finish(round, 0.0)
    [b"x" * size for size in _ROOM].clear()
