"""The options that attacks accept. This stays uncompiled, since msgspec reads its annotations."""

from typing import TYPE_CHECKING, Annotated, Any, Literal

from msgspec import Meta, Struct, field, inspect

from gridsieve.plant.model import HIGHEST_SETPOINT
from gridsieve.scenario.place import Place

if TYPE_CHECKING:
    from gridsieve.attacks.attack import Attack


Count = Annotated[int, Meta(ge=0)]
Lie = Annotated[float, Meta(ge=-100, le=100)]


class Setpoint(Struct):
    setpoint: Annotated[float, Meta(ge=0, le=HIGHEST_SETPOINT)]


class Tactic(Struct, forbid_unknown_fields=True):
    """What the liars do for a while. The defaults are honest."""

    est_voltage: Lie = 0.0  # how far from each receiver's estimates theirs are, as its gate allows
    est_share: Lie = 0.0
    voltage: Lie = 0.0  # how far off their signed readings are
    share: Lie = 0.0
    far_voltage: Lie = 0.0  # how far off their signed line drops place the far ends
    relay: Literal["all", "none", "high", "low", "old"] = "all"  # high and low are by voltage
    # The far end of one line, by voltage; of all lines; those and the neighbors; or themselves.
    doubt: Literal["none", "high", "low", "lines", "all", "self"] = "none"
    contacts: Literal["true", "hide", "feign"] = "true"  # they sign all as closed, or as open
    isolate: bool = False  # they sign isolation records against their honest neighbors
    talk: bool = True  # False: they send nothing
    lull: bool = False  # they send only on a beat, whatever is new, and let every link rest
    sign: bool = True  # False: they sign no readings


class Strategy(Struct):
    """Two tactics, and a rule for switching between them."""

    first: Tactic = field(default_factory=Tactic)
    second: Tactic = field(default_factory=Tactic)
    # When `second` applies: `once`, after one period; by the `clock`; or while the node's own
    # `voltage` or `share` rises, which finds any resonance.
    switch: Literal["never", "once", "clock", "voltage", "share"] = "never"
    period: Annotated[int, Meta(ge=1)] = 96  # rounds
    duty: Annotated[float, Meta(ge=0, le=1)] = 0.5  # the first tactic's part of a period
    # A lie's sign: the `same` for all, by the receiver's `side` of the island, by the `liar`'s
    # side, or whichever pushes the shares `apart`.
    aim: Literal["same", "side", "apart", "liar"] = "same"
    late: Annotated[int, Meta(ge=0)] = 0  # rounds for which their readings are held back
    equivocate: bool = False  # every other neighbor gets the opposite reading, for the same turn
    puppets: bool = False  # they deceive each other's controllers, which drive their converters


class Sizes(Struct):
    sizes: dict[str, tuple[Lie, Lie, Lie, Lie]] = {}  # by island, as a rehearsal has found them
    rehearsed_until: Count | None = None  # the round from which a detector may object to them


class Habits(Struct):
    flip: Annotated[int, Meta(ge=1)] | None = None  # rounds after which the lie changes sign
    late: Count = 0  # rounds for which its own signed readings are held back
    relay: bool = True  # False: it passes on only its accomplices' readings
    spare: Count | None = None  # all its honest neighbors but so many get a plain lie as well


def check(attack: "type[Attack]", options: dict[str, Any], built_in: bool, place: Place) -> None:
    """A plug-in that declares no ``Options`` takes any, beside its variants."""
    for option, choices in attack.variants.items():
        if option in options and options[option] not in choices:
            listed = ", ".join(map(repr, choices))
            raise (place / option).error(f"expected one of {listed}, got {options[option]!r}")
    if attack.Options is None and not built_in:
        return
    fields = getattr(inspect.type_info(attack.Options), "fields", ())
    known = [*attack.variants, *(one.encode_name for one in fields)]
    for option in options:
        if not known:
            raise (place / option).error("this attack has no options")
        (place / option).choose("option", option, known)
    if attack.Options is not None:
        free = {key: value for key, value in options.items() if key not in attack.variants}
        place.convert(free, attack.Options)
