"""What a controller tells all its neighbors in one round.

A message is self-contained: it holds the estimates and the setpoint, and everything that they
were computed from. So whoever receives it can redo the computation, however late it comes and
whatever was lost before it.
"""

from collections.abc import Callable, Iterator
from math import nan
from sys import getrefcount
from typing import Any, Final, final

from librt.vecs import extend, vec
from mypy_extensions import i64

from gridsieve.control.params import BEAT_ROUNDS, NEVER

JOINING: Final = 1  # the sender has not caught up, and its estimates are zero
SENSOR_FAULT: Final = 2  # the sender's own readings have lately contradicted each other
WITHHELD: Final = 4  # set by the receiver: the estimates miss its gate, so they are not for use

MOST_NEIGHBORS: Final = 32
MOST_FIELDS: Final = 10

# The numbers of a quote.
NODE: Final = 0
AGE: Final = 1
VOLTAGE: Final = 2
SHARE: Final = 3
QUOTE_NUMBERS: Final = 4

_NO_FIELDS: Final[dict[str, int]] = {}
_references: Final = getrefcount


@final
class Message:
    """Filled anew in each round. A plug-in's own fields are ``message["name"]``."""

    def __init__(
        self, sender: i64, incarnation: i64 = 0, serial: i64 = 0, round: i64 = NEVER
    ) -> None:
        self.sender = sender
        self.incarnation = incarnation  # new at each start
        self.serial = serial  # counts this incarnation's messages
        self.round = round
        self.flags: i64 = 0
        # The newest sample. At a limit, the share is what the droop line asks for.
        self.sensed_at = round
        self.voltage = 0.0
        self.share = 0.0
        self.reference = 0.0
        self.at_floor = False
        self.at_ceiling = False
        self.lowest_voltage = 0.0  # of the sender's bus and the far ends of its lines
        self.highest_voltage = 0.0
        # The result of the update ...
        self.est_voltage = 0.0
        self.est_share = 0.0
        # ... and what went into it.
        self.last_voltage = 0.0
        self.last_share = 0.0
        self.beat_estimates = nan  # the sum of both in its last beat's message, if links may rest
        self.input_voltage = 0.0
        self.input_share = 0.0
        self.aim_share = 0.0  # neighbors pull the share only toward this
        self.quote_count: i64 = 0
        self.quotes = vec[float]()  # one after the other; any beyond that count are spare
        self.edited = False  # whether a plug-in has changed a quote or the last estimates
        # The safe intervals, in which the estimates that the sender reports must lie.
        self.low_voltage = 0.0
        self.high_voltage = 0.0
        self.low_share = 0.0
        self.high_share = 0.0
        # The setpoint's move, and what went into it.
        self.setpoint_before = 0.0
        self.setpoint_after = 0.0
        self.steering = False  # whether the policy chose the move
        self.overdraws = False  # all converters are full, and a higher voltage relieves them
        self.lift = 0.0  # 1 with over half of the island on the sender's board, and else 0; eased
        self.discount = 0.0  # the part of an error within the noise that does not count
        self.room_down = 0.0  # the most that a share's error counts for
        self.room_up = 0.0
        # Which estimates the sender will take from its neighbors.
        self.gate: i64 = 0
        self.gate_stamp: i64 = 0
        self.fields = vec[float]()
        self.field_places = _NO_FIELDS

    def __getitem__(self, name: str) -> float:
        return self.fields[self.field_places[name]]

    def __setitem__(self, name: str, value: float) -> None:
        self.fields[self.field_places[name]] = value

    def continues(self, earlier: "Message") -> bool:
        """Whether its working must begin where that message's ended."""
        return (
            self.round == earlier.round + 1
            and self.incarnation == earlier.incarnation
            and not (self.flags | earlier.flags) & JOINING
        )

    def beat(self, earlier: i64 = 0) -> i64:
        """The number of the sender's latest beat, as of this message or so many before it."""
        return (self.serial - earlier + self.sender) // BEAT_ROUNDS

    def clear_working(self) -> None:
        """Zero what a round's steps may leave unset, or read before they set it."""
        self.est_voltage = self.est_share = self.setpoint_after = 0.0
        self.lift = self.discount = self.room_down = self.room_up = 0.0
        self.overdraws = False
        self.gate = self.gate_stamp = self.quote_count = 0
        for place in range(i64(len(self.fields))):
            self.fields[place] = 0.0

    def name_fields(self, names: tuple[str, ...]) -> None:
        if len(names) > MOST_FIELDS:
            raise ValueError(f"a message has room for {MOST_FIELDS} fields, not {len(names)}")
        self.field_places = {name: place for place, name in enumerate(names)}
        self.fields = vec[float]([0.0] * len(names))

    @property
    def quoted(self) -> "Column":
        return Column(self, NODE, int)

    @property
    def quoted_ages(self) -> "Column":
        return Column(self, AGE, int)

    @property
    def quoted_voltages(self) -> "Column":
        return Column(self, VOLTAGE, float)

    @property
    def quoted_shares(self) -> "Column":
        return Column(self, SHARE, float)

    def of_quote(self, place: i64, number: i64) -> float:
        """Its ``NODE``, ``AGE``, ``VOLTAGE`` or ``SHARE``."""
        return self.quotes[QUOTE_NUMBERS * place + number]

    def quote(self, node: i64, age: i64, voltage: float, share: float) -> None:
        """Add the estimates that ``node`` sent ``age`` rounds before this message."""
        self.set_quote(self.quote_count, float(node), float(age), voltage, share)

    def set_quote(self, place: i64, node: float, age: float, voltage: float, share: float) -> None:
        """Overwrite a quote, or add one after the last."""
        if place == self.quote_count:
            self.hold_quotes(place + 1)
        quotes, at = self.quotes, QUOTE_NUMBERS * place
        quotes[at + NODE], quotes[at + AGE] = node, age
        quotes[at + VOLTAGE], quotes[at + SHARE] = voltage, share

    def keep_quotes(self, count: i64) -> None:
        """Drop all quotes but the first few."""
        self.quote_count = min(self.quote_count, count)

    def hold_quotes(self, count: i64) -> None:
        """Have so many, for the caller to fill."""
        if (missing := QUOTE_NUMBERS * count - len(self.quotes)) > 0:
            more = vec[float]([0.0] * missing)
            self.quotes = extend(self.quotes, more) if len(self.quotes) else more
        self.quote_count = count


@final
class Spare:
    """Holds a message that the controller is done with. A user's policy may have kept it."""

    def __init__(self, fields: tuple[str, ...]) -> None:
        self._fields = fields
        self.message = Message(0)
        self._unshared = self._count()

    def take(self, sender: i64) -> Message:
        """That message, to be filled again, if nothing else refers to it. Otherwise a new one."""
        if self.message.round == NEVER or self._count() != self._unshared:
            self.message = blank_message(sender, self._fields)
        return self.message

    def _count(self) -> int:
        return _references(self.message)


def blank_message(sender: i64, fields: tuple[str, ...]) -> Message:
    message = Message(sender)
    if fields:
        message.name_fields(fields)
    return message


@final
class Column:
    """One number of each of a message's quotes, as a sequence that writes through."""

    def __init__(self, message: Message, number: i64, kind: Callable[[float], Any]) -> None:
        self._message, self._number, self._kind = message, number, kind

    def __len__(self) -> int:
        return self._message.quote_count

    def __iter__(self) -> Iterator[Any]:
        return iter(self._listed())

    def __contains__(self, value: object) -> bool:
        return value in self._listed()

    def __getitem__(self, place: Any) -> Any:
        return self._listed()[place]

    def __setitem__(self, place: Any, value: float) -> None:
        self._message.quotes[QUOTE_NUMBERS * range(len(self))[place] + self._number] = value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Column) and self._listed() == other._listed()

    def __repr__(self) -> str:
        return repr(self._listed())

    def _listed(self) -> list[Any]:
        message, number = self._message, self._number
        return [self._kind(message.of_quote(place, number)) for place in range(message.quote_count)]
