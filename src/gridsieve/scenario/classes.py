"""How a scenario names a class that was given in Python, and has no file.

The name is ``class-TOKEN:Name``. Only this process and its forks can look it up, so a scenario
that another process stored never gets a namesake in its place.
"""

import os
import re

SESSION = os.urandom(8).hex()  # tells this process and its forks from all others

_PREFIX = re.compile(r"(?<![\w/.-])class-[0-9a-f]{12}:")
_classes: dict[str, type] = {}


def spec(plug_in: type) -> str:
    for known, one in list(_classes.items()):
        if one is plug_in:
            return known
    new = f"class-{os.urandom(6).hex()}:{plug_in.__name__}"
    _classes[new] = plug_in
    return new


def adopt(known: str, plug_in: type) -> None:
    """Give one of gridsieve's own classes the name that it has in another process."""
    _classes[known] = plug_in


def is_spec(text: str) -> bool:
    return bool(_PREFIX.match(text))


def are_any() -> bool:
    return bool(_classes)


def find(spec: str) -> type | None:
    return _classes.get(spec)


def by_name(text: str) -> str:
    """The text with each such class under its own name again."""
    return _PREFIX.sub("", text)
