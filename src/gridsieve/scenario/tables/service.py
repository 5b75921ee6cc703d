"""The words in which a table or a graph says whether something is in service, and closed."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from gridsieve.scenario.tables.cells import plain, tidy

KEYS = {  # with the other headings that they go by
    "in_service": ("status", "state", "active", "closed", "enabled", "br_status"),
    "out_of_service": ("open", "disabled"),
    "normally_open": ("normal_open",),
}
_YES = ("1", "1.0", "true", "yes", "y", "x")
_EITHER = ("on", "off")  # under a heading such as `disabled`, of the flag or of the equipment
_NO = ("0", "0.0", "false", "no", "n")
_IN_SERVICE = ("closed", "on", "in", "in service", "active", "up")
_OUT_OF_SERVICE = ("open", "off", "out", "out of service", "inactive", "down")
_POSITIONS = ("closed", "open")
_VAGUE = ("status", "state", "brstatus")  # a 1 may mean "closed", or only "in service"

Standing = Literal["closed", "open", "out of service"]


class State(NamedTuple):
    """What one cell says."""

    key: str
    heading: str
    cell: str
    is_on: bool

    @property
    def is_position(self) -> bool:
        """Of a switch, as it stands now."""
        says_so = plain(self.heading) in _POSITIONS or tidy(self.cell) in _POSITIONS
        return says_so and self.key != "normally_open"


def is_on(key: str, cell: str) -> bool | None:
    """Whether a cell under this key says "in service". None if it says neither."""
    word, negated = tidy(cell), key in ("out_of_service", "normally_open")
    if negated and word in _EITHER:
        return None
    yes, no = ((*_NO, ""), _YES) if negated else (_YES, _NO)
    if word in yes or word in _IN_SERVICE:
        return True
    return False if word in no or word in _OUT_OF_SERVICE else None


def standing(cells: Iterable[State]) -> Standing | None:
    """What a row's cells come to, or None if they disagree. A switch's position beats its norm."""
    states = list(cells)
    positions = {one.is_on for one in states if one.is_position}
    norms = [one for one in states if one.key == "normally_open"]
    others = [one for one in states if not one.is_position and one not in norms]
    if not all(one.is_on for one in others):
        return "out of service"
    if positions:
        return None if len(positions) > 1 else "closed" if True in positions else "open"
    if all(one.is_on for one in norms):
        return "closed"
    return None if any(plain(one.heading) in _VAGUE for one in others) else "open"
