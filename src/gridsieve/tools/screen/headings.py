"""Whose signal a log's column holds, and which."""

import re
from collections.abc import Callable, Iterable
from typing import NamedTuple

from gridsieve.scenario.tables.cells import plain

FLAGS = ("at_floor", "at_ceiling")
RIPPLES = ("voltage_ripple", "current_ripple")

_SIGNALS = {
    plain(one): one for one in ("setpoint", *RIPPLES, "voltage", "current", "share", *FLAGS)
}
_WHAT = "|".join(_SIGNALS.values()).replace("_", "[ _]?")
_WORDS_END = "(?:(?![a-z])|(?-i:(?<=[a-z])(?=[A-Z])))"
_SIGNAL = rf"(?:voltage[ _]?)?(?P<what>{_WHAT}){_WORDS_END}(?P<unit>.*)"
_ANY_NAME = re.compile(
    rf"(?is)(?:(?P<near>.*?)(?:(?:[ _]to[ _]| ?-> ?)(?P<far>.*?))?[\W_]+)??{_SIGNAL}"
)


class Heading(NamedTuple):
    whose: list[str]  # a node, and a line's far end; either may be empty
    what: str
    unit: str


def reader(names: Iterable[str]) -> Callable[[str], Heading | None]:
    """These names stay whole, whatever signs and words they hold. Any other ends at a signal."""
    name = "|".join(map(re.escape, sorted(names, key=len, reverse=True)))
    known = re.compile(
        rf"(?is)(?P<near>{name})(?:[ _]?(?:to|->)[ _]?(?P<far>{name}))?[\W_]*?{_SIGNAL}"
    )

    def read(text: str) -> Heading | None:
        if not (found := known.fullmatch(text) or _ANY_NAME.fullmatch(text)):
            return None
        whose = [found["near"] or "", found["far"] or ""]
        return Heading(whose, _SIGNALS[plain(found["what"])], found["unit"])

    return read
