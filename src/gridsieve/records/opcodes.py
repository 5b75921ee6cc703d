"""The codes on a tape. They have a module of their own, so that compiled code can inline them.

Each controller and each plant writes a stream of operations. Most are one byte:

    0 to 191    a datagram was handed over: 8 times its link's slot, plus by how many rounds it was
                sent after the last one on that link. With 0, it is the next of that one's round.
    192 to 199  the next round begins, on a sample of this age. 7 means that no new one had come.
    200 to 207  from now on, its stride is so much over 1
    208 to 213  what a look at the disk found: ``BUSY``, ``SYNCED`` or ``FAILED``. The first three
                are for the beginning of a round, and the others for its end.

The rest have operands: see ``OPERANDS`` in tape.py. Each start sets the round with a ``SKIP``.
"""

from typing import Final

SHORT_SLOTS: Final = 24
LINK_CODES: Final = 8
ROUND: Final = 192
NO_NEW_SAMPLE: Final = 7
STRIDE: Final = 200
MOST_STRIDE: Final = 8
POLL: Final = 208
BUSY: Final = 0
SYNCED: Final = 1
FAILED: Final = 2
AT_THE_END: Final = 3
DATAGRAM: Final = 216  # any that one byte cannot name: slot, round and place
STRAY: Final = 217  # a datagram that no neighbor sent, with the sender that it claims or -1
SKIP: Final = 218  # to this round
OLD_SAMPLE: Final = 219  # this round's is of that round
CONFIRMED: Final = 220  # between two rounds, a write was seen to end: the round that it counts for
SENT: Final = 221  # for a slot, how many datagrams left in this round. Only malware needs it.
FOLLOWED: Final = 222  # a plant's next round: for each node, the age of its command in a byte
NO_COMMAND: Final = 255
RECORD: Final = 223  # so many bytes of MessagePack
IDLE: Final = (
    224  # to 227, for 8 slots each: a bit for each to which no datagram left in this round
)
IDLE_CODES: Final = 4
