"""The ``[expect]`` table, which makes a scenario a gate. The judge holds a verdict against it."""

from collections.abc import Iterator, Mapping
from typing import Any

from gridsieve.scenario.model import Expect, Number
from gridsieve.scenario.place import Place


def check(expect: Expect, place: Place) -> None:
    """Bounds end up by dotted name, however the file has nested them."""
    expect.at_least = dict(_bounds(expect.at_least, place / "at_least"))
    expect.at_most = dict(_bounds(expect.at_most, place / "at_most"))
    for promise in expect.broken:
        if promise in expect.held:
            raise (place / "broken").error(f"{promise!r} is also expected to hold")
    if not (expect.held or expect.broken or expect.at_least or expect.at_most):
        raise place.error("expects nothing; give held, broken, at_least or at_most")


def _bounds(table: Mapping[str, Any], place: Place) -> Iterator[tuple[str, float]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from ((f"{key}.{name}", bound) for name, bound in _bounds(value, place / key))
        else:
            yield key, (place / key).convert(value, Number)
