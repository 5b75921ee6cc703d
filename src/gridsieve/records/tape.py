"""The tape: the few facts of a live run that timing decided. All else can be computed again.

opcodes.py has its bytes. A controller process imports this, so it loads neither NumPy nor PyArrow.
"""

import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Final, NamedTuple

import msgspec
from msgspec import Struct

from gridsieve.records import opcodes as op
from gridsieve.scenario.model import Event

_MOST_HEARD: Final = 1 << 20

OPERANDS: Final = {
    op.DATAGRAM: struct.Struct("<BIH"),
    op.STRAY: struct.Struct("<i"),
    op.SKIP: struct.Struct("<I"),
    op.OLD_SAMPLE: struct.Struct("<I"),
    op.CONFIRMED: struct.Struct("<i"),
    op.SENT: struct.Struct("<BH"),
    op.RECORD: struct.Struct("<I"),
    **dict.fromkeys(range(op.IDLE, op.IDLE + op.IDLE_CODES), struct.Struct("<B")),
}


class Found(Struct, array_like=True):
    """The last write in a store. Its evidence stays there."""

    round: int = -1
    count: int = 0  # of the store's writes so far
    synced: bool = False
    setpoint: float | None = None
    memory: bytes = b""  # of the sensors


class Boot(Struct, tag=0, array_like=True):
    """A controller's process starts: with its host, or after a crash."""

    round: int  # in which a crash was to end; else 0
    incarnation: int
    after_crash: bool
    far_slots: int
    first_setpoint: float  # committed before it was asked for, unless this is NaN
    found: Found  # before the ``disks``
    disks: list[tuple[str, int]]  # the arguments of each ``Drive.crash``
    salt: bytes = b""  # of its ``Keys``


class PlantBoot(Struct, tag=1, array_like=True):
    last_row: int | None = None  # that its host's log had, if it goes on from there
    snapshot: int | None = None  # the round of the checkpoint from which it has run up to there


class Order(Struct, tag=2, array_like=True):
    """An injected event, or a new end for a hijack, as it was read before the next round."""

    number: int
    rank: int
    event: Event


class Confirmed(NamedTuple):
    round: int


class Name(NamedTuple):
    """Of a datagram. Changed code may send more or fewer, and the others keep their names."""

    slot: int  # the receiver's; -1 for a stray
    round: int  # in which it left its sender
    place: int  # among those of that round and link; for a stray, the sender that it claims


@dataclass(slots=True)
class Round:
    """What a controller met in one round."""

    round: int
    sample: int | None  # the round of a new one
    stride: int
    heard: list[Name] = field(default_factory=list)
    polls: tuple[list[int], list[int]] = field(default_factory=lambda: ([], []))
    sent: dict[int, int] = field(default_factory=dict)  # how many left, by slot, where it is noted


class PlantRound(NamedTuple):
    round: int
    ages: bytes  # by node, how long its command had been due


Item = Boot | PlantBoot | Order | Confirmed | Round | PlantRound
_RECORDS: Final = msgspec.msgpack.Decoder(Boot | PlantBoot | Order)


def operation(code: int, *operands: int) -> bytes:
    return bytes([code]) + OPERANDS[code].pack(*operands)


def record(item: Boot | PlantBoot | Order) -> bytes:
    data = msgspec.msgpack.encode(item)
    return operation(op.RECORD, len(data)) + data


def encode(item: Item) -> bytes:
    """In the long forms, which rest on no earlier operation."""
    match item:
        case Confirmed():
            return operation(op.CONFIRMED, item.round)
        case PlantRound():
            return operation(op.SKIP, item.round) + bytes([op.FOLLOWED]) + item.ages
        case Round():
            return b"".join(_of_round(item))
    return record(item)


def _of_round(met: Round) -> Iterator[bytes]:
    yield operation(op.SKIP, met.round)
    yield bytes([op.STRIDE + met.stride - 1, op.ROUND + op.NO_NEW_SAMPLE])
    if met.sample is not None:
        yield operation(op.OLD_SAMPLE, met.sample)
    for name in met.heard:
        yield operation(op.STRAY, name.place) if name.slot < 0 else operation(op.DATAGRAM, *name)
    for moment, results in enumerate(met.polls):
        yield bytes(op.POLL + moment * op.AT_THE_END + result for result in results)
    for sent in met.sent.items():
        yield operation(op.SENT, *sent)


def decode(blocks: Iterable[bytes], nodes: int) -> Iterator[Item]:
    """Of one stream, in blocks of whole operations. Raises ``ValueError`` if it is malformed."""
    try:
        yield from _decode(blocks, nodes)
    except (struct.error, KeyError) as error:
        raise ValueError("an operation is unknown or cut short") from error


def _decode(blocks: Iterable[bytes], nodes: int) -> Iterator[Item]:
    outside = current = Round(-1, None, 1)  # no operation belongs there
    following, stride, last = 0, 1, dict[int, Name]()
    for code, operands in (one for block in blocks for one in _operations(block, nodes)):
        if len(current.heard) > _MOST_HEARD:
            raise ValueError("a round has more datagrams than any socket holds")
        if code < op.ROUND:
            slot, rounds = divmod(code, op.LINK_CODES)
            _, sent, place = last[slot]
            last[slot] = name = Name(slot, sent + rounds, 0 if rounds else place + 1)
            current.heard.append(name)
        elif op.POLL <= code < op.POLL + 2 * op.AT_THE_END:
            moment, result = divmod(code - op.POLL, op.AT_THE_END)
            current.polls[moment].append(result)
        elif op.STRIDE <= code < op.POLL:
            stride = code - op.STRIDE + 1
        elif code == op.DATAGRAM:
            last[operands[0]] = name = Name(*operands)
            current.heard.append(name)
        elif code == op.STRAY:
            current.heard.append(Name(-1, current.round, *operands))
        elif code == op.OLD_SAMPLE:
            (current.sample,) = operands
        elif code == op.SENT:
            current.sent[operands[0]] = operands[1]
        elif code >= op.IDLE:
            first = 8 * (code - op.IDLE)
            current.sent.update((first + bit, 0) for bit in range(8) if operands[0] >> bit & 1)
        elif code == op.SKIP:
            (following,) = operands
        else:
            if current is not outside:
                yield current
            elif outside != Round(-1, None, 1):
                raise ValueError("an operation lies outside any round")
            current = outside
            if code < op.STRIDE:
                age = code - op.ROUND
                sample = None if age == op.NO_NEW_SAMPLE else following - age
                current, following = Round(following, sample, stride), following + 1
            elif code == op.FOLLOWED:
                yield PlantRound(following, *operands)
                following += 1
            elif code == op.CONFIRMED:
                yield Confirmed(*operands)
            else:
                yield (item := _RECORDS.decode(*operands))
                if not isinstance(item, Order):
                    stride, last = 1, {}
    if current is not outside:
        yield current


def _operations(block: bytes, nodes: int) -> Iterator[tuple[int, tuple[Any, ...]]]:
    at = 0
    while at < len(block):
        code, at = block[at], at + 1
        if code < op.POLL + 2 * op.AT_THE_END:
            yield code, ()
        elif code == op.FOLLOWED:
            yield code, struct.unpack_from(f"{nodes}s", block, at)
            at += nodes
        else:
            operands, at = OPERANDS[code].unpack_from(block, at), at + OPERANDS[code].size
            if code == op.RECORD:
                operands, at = struct.unpack_from(f"{operands[0]}s", block, at), at + operands[0]
            yield code, operands
