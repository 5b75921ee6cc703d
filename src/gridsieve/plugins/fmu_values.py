"""Reading and writing an FMU's values one by one, although FMI 3 moves an array only whole."""

import math
from collections.abc import Iterable, Iterator
from itertools import product
from typing import Any, NamedTuple

_ENUMERATIONS = {"2": "Integer", "3": "Int64"}  # the type that carries them, by major version


class Slot(NamedTuple):
    """Where one value is kept."""

    kind: str  # the type in the name of its getter and setter
    reference: int
    size: int  # of its array, or 1
    element: int


Values = dict[Slot, Any]


class Scalar(NamedTuple):
    name: str
    slot: Slot
    variable: Any  # FMPy's description of it, or of its array


def scalars(description: Any) -> Iterator[Scalar]:
    """By each name and alias. An array's elements are ``name[1]``, or ``name[1,1]``, and so on."""
    for one in description.modelVariables:
        kind = _ENUMERATIONS[description.fmiVersion[0]] if one.type == "Enumeration" else one.type
        shape, aliases = one.shape or (), getattr(one, "aliases", ())  # from FMPy 0.3.23 on
        for element, at in enumerate(product(*(range(1, length + 1) for length in shape))):
            slot = Slot(kind, one.valueReference, math.prod(shape), element)
            index = f"[{','.join(map(str, at))}]" if at else ""
            yield from (Scalar(named.name + index, slot, one) for named in (one, *aliases))


def read(unit: Any, slots: list[Slot]) -> list[Any]:
    found: Values = {}
    for kind, sizes in _sizes(slots).items():
        whole = _elements(kind, sizes)
        count = [len(whole)] if len(whole) > len(sizes) else []  # which FMI 2 has no place for
        found.update(zip(whole, getattr(unit, f"get{kind}")(list(sizes), *count), strict=True))
    return [found[slot] for slot in slots]


class Writer:
    """The other elements of an array keep their values.

    Those are read before anything is set, as FMI allows no read between a write and a step.
    """

    def __init__(self, unit: Any, slots: set[Slot]) -> None:
        self._unit = unit
        whole = (_elements(kind, sizes) for kind, sizes in _sizes(slots).items())
        arrays = [slot for elements in whole for slot in elements if slot.size > 1]
        self._known: Values = dict(zip(arrays, read(unit, arrays), strict=True))

    def write(self, values: Values) -> None:
        self._known |= values
        for kind, sizes in _sizes(values).items():
            whole = [self._known[slot] for slot in _elements(kind, sizes)]
            getattr(self._unit, f"set{kind}")(list(sizes), whole)


def _sizes(slots: Iterable[Slot]) -> dict[str, dict[int, int]]:
    """By type and value reference."""
    sizes: dict[str, dict[int, int]] = {}
    for slot in slots:
        sizes.setdefault(slot.kind, {})[slot.reference] = slot.size
    return sizes


def _elements(kind: str, sizes: dict[int, int]) -> list[Slot]:
    return [Slot(kind, one, size, at) for one, size in sizes.items() for at in range(size)]
