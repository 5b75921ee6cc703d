"""The words in which a table or a graph says whether something is in service, and closed."""

import re
from collections.abc import Iterable
from typing import Literal, NamedTuple

from gridsieve.scenario.tables.cells import is_number, plain, tidy

KEYS = {  # with the other headings that they go by
    "in_service": ("status", "state", "active", "closed", "is_closed", "enabled", "br_status"),
    "out_of_service": ("open", "is_open", "disabled"),
    "switch_status": ("switch_state", "switch_position", "breaker_status", "breaker_state"),
    "normally_open": ("normal_open",),
    "normally_closed": ("normal_state", "normal_status", "normal_position"),
    "from_status": ("connected1",),
    "to_status": ("connected2",),
}
_YES = ("1", "1.0", "true", "yes", "y", "x")
_EITHER = ("on", "off")  # under a heading such as `disabled`, of the flag or of the equipment
_NO = ("0", "0.0", "false", "no", "n")
_IN_SERVICE = ("closed", "on", "in", "in service", "active", "up")
_OUT_OF_SERVICE = ("open", "off", "out", "out of service", "inactive", "down")
_POSITIONS = ("closed", "open")
_NORMS = ("normally_open", "normally_closed")
_OF_A_STATE = re.compile(
    "status|state(?!of)|closed|connected|service|active|enabled|energi[sz]ed|online"
    "|switch(?!board|gear)|breaker|^cb|position|contactor|isolator|disconnector"
)
_OF_ITS_OPPOSITE = re.compile("open|disconnected|outofservice|inactive|disabled|offline|tripped")
_OPENS = re.compile(r"(normally)?open(ed)?|tripped|disconnected|outofservice|deenergi[sz]ed")
_MAY_OPEN = re.compile(r"(n[./]o|o|open)\b")  # under a heading that names a state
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
        words = plain(self.heading).removeprefix("is"), tidy(self.cell)
        says_so = self.key == "switch_status" or any(word in _POSITIONS for word in words)
        return says_so and self.key not in _NORMS


def is_on(key: str, cell: str) -> bool | None:
    """Whether a cell under this key says "in service". None if it says neither."""
    word, negated = tidy(cell), key in ("out_of_service", "normally_open")
    if negated and word in _EITHER:
        return None
    yes, no = ((*_NO, ""), _YES) if negated else (_YES, _NO)
    if word in yes or word in _IN_SERVICE:
        return True
    return False if word in no or word in _OUT_OF_SERVICE else None


def unread_key(heading: str, cells: Iterable[str], has_unit: bool = False) -> str | None:
    """The key under which a column would open something, if it looks like one of states."""
    words, name = {tidy(cell) for cell in cells} - {""}, plain(heading)
    key = "out_of_service" if _OF_ITS_OPPOSITE.search(name) else "in_service"
    if any(_OPENS.fullmatch(plain(word)) for word in words):
        return "switch_status" if words <= {*_POSITIONS} else "in_service"
    is_named = key == "out_of_service" or _OF_A_STATE.search(name)
    if _OF_A_STATE.search(name) and any(_MAY_OPEN.match(word) for word in words):
        return key
    flags = {word: is_on(key, word) for word in words}
    is_amount = any(is_number(word) and (has_unit or on is None) for word, on in flags.items())
    return key if is_named and False in flags.values() and not is_amount else None


def standing(cells: Iterable[State]) -> Standing | None:
    """What a row's cells come to, or None if they disagree. A switch's position beats its norm."""
    states = list(cells)
    positions = {one.is_on for one in states if one.is_position}
    norms = [one for one in states if one.key in _NORMS]
    others = [one for one in states if not one.is_position and one not in norms]
    if not all(one.is_on for one in others):
        return "out of service"
    if positions:
        return None if len(positions) > 1 else "closed" if True in positions else "open"
    if all(one.is_on for one in norms):
        return "closed"
    return None if any(plain(one.heading) in _VAGUE for one in others) else "open"
