"""A node's signed word on its own sensors, and on whom it doubts. Everybody passes it on.

A reading is a *row* of words, in a datagram and in a controller alike, so that passing one on makes
no object. A ``Reading`` is made of a row for whoever wants to keep it.
"""

from math import copysign, isnan
from typing import Final, final

from librt.strings import BytesWriter, read_f64_le, write_f64_le
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.params import (
    HEARTBEAT_ROUNDS,
    LARGEST,
    NEWS_SHARE,
    NEWS_VOLTAGE,
    TURNS_AHEAD,
    UNSEEN_SHARE,
    clip,
)
from gridsieve.control.site import Grid
from gridsieve.control.wire.frame import WORD_BYTES, Malformed, is_whole, whole
from gridsieve.control.wire.seal import sign

MOST_ROUNDS: Final = 1 << 48
# The words of a reading, after its signature. The first byte of an origin is 0, and so no
# signature of a reading is also one of a record.
ORIGIN: Final = 8  # its index, and in the bits above that its contacts, as in a ``Sample``
GENERATION: Final = ORIGIN + 1  # of the origin's key
TURN: Final = ORIGIN + 2
DATE: Final = ORIGIN + 3  # the round of the sample
VOLTAGE: Final = ORIGIN + 4
SHARE: Final = ORIGIN + 5
DOUBTS: Final = ORIGIN + 6
DROPS: Final = ORIGIN + 7
READING_WORDS: Final = ORIGIN + 8
_INDEX_BITS: Final = 8

# One word holds the voltage drops to the first few of ``grid.wired``, as a signed byte each.
_MOST_DROPS: Final = 6
DROP_STEP_VOLTAGE: Final = 0.002
_MOST_STEPS: Final = 127
_IDLE: Final = 128  # the byte of a line without current, which may be open
FROZEN: Final = 1 << 8 * _MOST_DROPS  # the bit after them: its disk forbids the origin to move


@final
@mypyc_attr(acyclic=True)
class Reading:
    """Made from its signed form, and never changed. That does not check the signature."""

    def __init__(self, words: vec[float], grid: Grid) -> None:
        if not is_reading(words, 0, grid):
            raise Malformed("a word of a reading is out of range")
        self.words = words
        self.origin, self.generation = origin_in(words, 0), i64(words[GENERATION])
        self.turn, self.date = i64(words[TURN]), i64(words[DATE])
        self.voltage, self.share = words[VOLTAGE], words[SHARE]
        self.doubts, self.drops = doubts_in(words, 0, grid), i64(words[DROPS])
        self.opened = opened_in(words, 0)

    @property
    def signed(self) -> bytes:
        return _packed(self.words)


def reading_at(words: vec[float], at: i64, grid: Grid) -> Reading:
    return Reading(words[at : at + READING_WORDS], grid)


def is_reading(words: vec[float], at: i64, grid: Grid) -> bool:
    """Whether the row is well-formed, whoever signed it."""
    if not is_whole(words[at + ORIGIN], MOST_ROUNDS):
        return False
    origin, opened, doubts = origin_in(words, at), opened_in(words, at), words[at + DOUBTS]
    return (
        origin < grid.size
        and (opened == 0 or opened >> len(grid.contacts[origin]) == 0)
        and is_whole(words[at + GENERATION], MOST_ROUNDS)
        and is_whole(words[at + TURN], MOST_ROUNDS)
        and is_whole(words[at + DATE], MOST_ROUNDS)
        and is_whole(words[at + DROPS], 2 * FROZEN - 1)
        and abs(words[at + VOLTAGE]) <= LARGEST
        and abs(words[at + SHARE]) <= LARGEST
        and (doubts == 0.0 or whole(doubts, (1 << len(grid.witnessed[origin])) - 1) >= 0)
    )


def origin_in(words: vec[float], at: i64) -> i64:
    return i64(words[at + ORIGIN]) & (1 << _INDEX_BITS) - 1


def opened_in(words: vec[float], at: i64) -> i64:
    return i64(words[at + ORIGIN]) >> _INDEX_BITS


def doubts_in(words: vec[float], at: i64, grid: Grid) -> tuple[int, ...]:
    if words[at + DOUBTS] == 0.0:
        return ()
    bits, witnessed = i64(words[at + DOUBTS]), grid.witnessed[origin_in(words, at)]
    return tuple(sorted([node for k, node in enumerate(witnessed) if bits >> k & 1]))


def copy_row(words: vec[float], at: i64, into: vec[float], to: i64) -> None:
    for word in range(i64(READING_WORDS)):
        into[to + word] = words[at + word]


def say_the_same(words: vec[float], at: i64, others: vec[float], other: i64) -> bool:
    """Whether all but the signatures are equal."""
    for word in range(i64(ORIGIN), i64(READING_WORDS)):
        if words[at + word] != others[other + word]:
            return False
    return True


def are_copies(words: vec[float], at: i64, others: vec[float], other: i64) -> bool:
    """Bit for bit. Comparing numbers cannot tell that of a signature's word that is a NaN."""
    for word in range(i64(READING_WORDS)):
        mine, theirs = words[at + word], others[other + word]
        if mine != theirs:
            return isnan(mine) and _packed_row(words, at) == _packed_row(others, other)
        if mine == 0.0 and copysign(1.0, mine) != copysign(1.0, theirs):
            return False
    return True


def with_drop(drops: i64, place: i64, drop: float, flows: bool = True) -> i64:
    if place >= _MOST_DROPS:
        return drops
    most = float(_MOST_STEPS)
    steps = i64(clip(drop / DROP_STEP_VOLTAGE, -most, most) + 256.5) & 255
    return drops & ~(255 << 8 * place) | (steps if flows else i64(_IDLE)) << 8 * place


def drop_at(drops: i64, place: i64) -> float:
    """By how much the origin's line current puts that far end below its own bus."""
    steps = _steps_at(drops, place)
    return 0.0 if steps == -_IDLE else DROP_STEP_VOLTAGE * float(steps)


def is_measured(drops: i64, place: i64) -> bool:
    """Whether that line carries current, and its drop is within half a step."""
    return abs(_steps_at(drops, place)) < _MOST_STEPS


def _steps_at(drops: i64, place: i64) -> i64:
    byte = drops >> 8 * place & 255 if place < _MOST_DROPS else i64(_IDLE)
    return byte - 256 if byte > _MOST_STEPS else byte


def in_turn(grid: Grid, origin: i64, turn: i64, date: i64) -> bool:
    """The rate limit. It needs no state, so all nodes agree on it."""
    return 0 <= turn - grid.turn(origin, date) <= TURNS_AHEAD


def is_news(last: Reading, grid: Grid, date: i64, voltage: float, share: float) -> bool:
    """Whether a sample is worth a new reading, which costs every node of the island a check.

    The least news waits until the last reading is as old as the island's patience, and a move ten
    times as large until it is a tenth as old.
    """
    move = max(abs(voltage - last.voltage) / NEWS_VOLTAGE, abs(share - last.share) / NEWS_SHARE)
    return move > 1.0 and move * float(date - last.date) >= float(grid.patience_rounds)


def is_on_beat(grid: Grid, origin: i64, last_date: i64, date: i64) -> bool:
    """A heartbeat comes up to the island's patience early, to fall on the node's own beat.

    Otherwise all that have reported one step would go on signing in the same round.
    """
    on_beat = (date + origin * HEARTBEAT_ROUNDS // grid.size) % HEARTBEAT_ROUNDS == 0
    return on_beat and date - last_date > HEARTBEAT_ROUNDS - grid.patience_rounds


def is_heartbeat(words: vec[float], at: i64, last: i64, grid: Grid) -> bool:
    """Whether a reading only renews its origin's last, which is another row of the same words.

    It is so close to that one that estimates do not part while it reaches some nodes before others.
    """
    date, last_date = i64(words[at + DATE]), i64(words[last + DATE])
    is_due = date - last_date >= HEARTBEAT_ROUNDS
    return (
        (is_due or is_on_beat(grid, origin_in(words, at), last_date, date))
        and abs(words[at + VOLTAGE] - words[last + VOLTAGE]) <= NEWS_VOLTAGE / 2.0
        and abs(words[at + SHARE] - words[last + SHARE]) <= UNSEEN_SHARE
        and words[at + DOUBTS] == words[last + DOUBTS] == 0.0
        and opened_in(words, at) == opened_in(words, last)
        and (i64(words[at + DROPS]) ^ i64(words[last + DROPS])) & FROZEN == 0
    )


def sign_reading(
    signing_key: bytes,
    grid: Grid,
    origin: i64,
    generation: i64,
    turn: i64,
    date: i64,
    voltage: float,
    share: float,
    doubts: tuple[int, ...],
    drops: i64 = 0,
    opened: i64 = 0,
) -> Reading:
    bits: i64 = 0
    if doubts:
        bits = sum([1 << k for k, node in enumerate(grid.witnessed[origin]) if node in doubts])
    payload = vec[float](
        [
            float(origin | opened << _INDEX_BITS),
            float(generation),
            float(turn),
            float(date),
            voltage,
            share,
            float(bits),
            float(drops),
        ]
    )
    return decode_reading(sign(signing_key, _packed(payload)), grid)


def decode_reading(signed: bytes, grid: Grid) -> Reading:
    if len(signed) != WORD_BYTES * READING_WORDS:
        raise Malformed("a reading has the wrong length")
    words = vec[float]([0.0] * READING_WORDS)
    for at in range(i64(READING_WORDS)):
        words[at] = read_f64_le(signed, WORD_BYTES * at)
    return Reading(words, grid)


def _packed_row(words: vec[float], at: i64) -> bytes:
    return _packed(words[at : at + READING_WORDS])


def _packed(words: vec[float]) -> bytes:
    out = BytesWriter()
    for word in words:
        write_f64_le(out, word)
    return out.getvalue()
