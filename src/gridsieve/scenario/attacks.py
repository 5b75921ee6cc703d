"""The built-in attacks and their traits. What the judge and the tools know of one is asked here."""

from typing import Final, Literal, NamedTuple

VALUES: Final = ("share", "voltage")
SHAPE_KEYS: Final = ("shape", "hz")


class Traits(NamedTuple):
    keys: tuple[str, ...] = ()  # of its event, that say how it lies
    shaped: bool = False  # its values may follow a waveform
    plain: bool = False  # each of its lies is proof by itself
    forges: bool = False  # it sends a chosen value, with the rest of the message made to fit
    spoofs: bool = False  # its controller and its converter act on false readings
    drives: bool = False  # it moves its converter, and its messages stay true
    misreads: bool = False  # it may tell a false voltage of its bus
    accuses: bool = False  # it may accuse honest nodes
    must_lie: bool = True  # if it never sends a false value, it has not happened
    # What it sends, if that can be the very truth: the event's values, or its earlier estimates.
    repeats: Literal["values", "estimates"] | None = None
    fuzz_weight: int = 1  # how often the fuzzer draws it; what no proof ends can harm for longer
    search_weight: int = 1  # and the search; what has the most freedom needs the most trials

    @property
    def moves_converter(self) -> bool:
        return self.drives or self.spoofs

    @property
    def event_keys(self) -> tuple[str, ...]:
        return self.keys + SHAPE_KEYS * self.shaped


# A seed's draws depend on this order.
ATTACKS: Final = {
    "constant": Traits(VALUES, plain=True, repeats="values"),
    "offset": Traits(VALUES, shaped=True, plain=True),
    "ramp": Traits(VALUES, plain=True),
    "random": Traits(plain=True),
    "replay": Traits(("age",), plain=True, misreads=True, repeats="estimates"),
    "two_faced": Traits(VALUES, shaped=True, plain=True),
    "forge": Traits(VALUES, forges=True, misreads=True, fuzz_weight=2),
    "stealth": Traits(("direction",), misreads=True, fuzz_weight=2, search_weight=3),
    "probe": Traits(("direction",), misreads=True),
    "frame": Traits(accuses=True, must_lie=False),
    "garbage": Traits(plain=True, misreads=True),
    "spoof": Traits(
        VALUES, shaped=True, spoofs=True, misreads=True, fuzz_weight=4, search_weight=8
    ),
    "drive": Traits(drives=True, fuzz_weight=2),
    "byzantine": Traits(
        misreads=True, accuses=True, must_lie=False, fuzz_weight=8, search_weight=24
    ),
    # It is drawn as false data on its channel.
    "actuator": Traits(VALUES, shaped=True, drives=True, fuzz_weight=0, search_weight=0),
    "breaker": Traits(must_lie=False, fuzz_weight=0),  # the fuzzer draws it with its splits
}
PLUG_IN: Final = Traits((*VALUES, "age", "direction"), misreads=True, accuses=True)
_NO_ATTACK: Final = Traits(must_lie=False)


def traits(attack: str | None) -> Traits:
    return _NO_ATTACK if attack is None else ATTACKS.get(attack, PLUG_IN)
