"""What modules, classes, functions and other objects hold, by name, and how to change it."""

import inspect
import pickle
from collections.abc import Callable
from contextlib import suppress
from ctypes import CDLL
from enum import Enum
from functools import partial
from types import CellType, FunctionType
from typing import Any

from gridsieve import caches, imports, pickling

Names = tuple[Any, ...]  # of a module, and the attributes and keys that lead from it to a value

ABSENT = object()
_WRAPPERS = staticmethod, classmethod, caches.CACHED
_CACHE = "<cache>"


def of(owner: object) -> dict[Any, Any]:
    if isinstance(owner, FunctionType):
        names = "__code__", "__defaults__", "__kwdefaults__"
        cells = zip(owner.__code__.co_freevars, owner.__closure__ or (), strict=True)
        closure = {f"<{name}>": cell for name, cell in cells}
        return {name: getattr(owner, name) for name in names} | closure | vars(owner)
    if isinstance(owner, CellType):
        with suppress(ValueError):  # it is empty
            return {"cell_contents": owner.cell_contents}
    if isinstance(owner, _WRAPPERS):
        cache = {_CACHE: caches.entries(owner)} if caches.can_be_filled(owner) else {}
        return {"__wrapped__": owner.__wrapped__} | cache
    if isinstance(owner, dict):
        return {key: part for key, part in owner.items() if _can_be_named(key)}
    if isinstance(owner, list | tuple):
        return dict(enumerate(owner))
    slots = {name: getattr(owner, name) for name in _slots(type(owner)) if hasattr(owner, name)}
    return {**getattr(owner, "__dict__", {}), **slots}


def at(roots: dict[str, Any], names: Names) -> Any:
    value: Any = roots
    for name in names:
        value = of(value).get(name, ABSENT)
    return value


def replace(owner: Any, name: Any, value: object) -> None:
    """Set a part, or remove it if the value is `ABSENT`, as one of the `imports.changes`."""
    old = of(owner).get(name, ABSENT)
    _put(owner, name, value)
    imports.changes.callback(_put, owner, name, old)


def is_defined_at(place: Names, value: Any) -> bool:
    """Such a value is pickled as its name, or with its function, so its parts must be compared."""
    if isinstance(value, Enum):
        return place[-1] == value._name_ and is_defined_at(place[:-1], type(value))
    if not isinstance(value, (type, FunctionType, *_WRAPPERS)) or pickling.is_scripts(value):
        return isinstance(value, CellType)
    name = dotted(tuple(step for step in place[1:] if step != "__wrapped__"))
    return [getattr(value, key, "") for key in ("__module__", "__qualname__")] == [place[0], name]


def outline(value: object) -> str:
    """As much as can be told of a value without pickling it. Its parts fit any with the same."""
    detail: object = ""
    if isinstance(value, list | tuple):
        detail = len(value)
    elif isinstance(value, CDLL):
        detail = value._name
    elif isinstance(value, FunctionType):
        detail = value.__globals__.get("__name__"), value.__code__.co_freevars
    elif isinstance(value, _WRAPPERS):
        detail = outline(value.__wrapped__)
    return f"{type(value).__qualname__} {detail}"


def closure_of(place: Names) -> Names | None:
    """The place of the function in whose closure this lies, or of the cache in which it does."""
    if "cell_contents" in place:
        return place[: place.index("cell_contents") - 1]
    return place[: place.index(_CACHE) + 1] if _CACHE in place else None


def cached_at(place: Names) -> Any:
    """The name of the function, if this is its cache."""
    return [step for step in place if step != "__wrapped__"][-2] if place[-1] == _CACHE else None


def dotted(names: Names) -> str:
    return ".".join(map(str, names))


def _put(owner: Any, name: Any, value: object) -> None:
    put: Callable[[object], None]
    take: Callable[[], None]
    if name == _CACHE and caches.can_be_filled(owner):
        put, take = partial(caches.fill, owner), owner.cache_clear
    elif isinstance(owner, type | FunctionType | CellType):
        put, take = partial(setattr, owner, name), partial(delattr, owner, name)
    elif slot := _slots(type(owner)).get(name):  # here and below, the owner may be frozen
        put, take = partial(slot.__set__, owner), partial(slot.__delete__, owner)
    else:
        held = owner if isinstance(owner, dict | list) else vars(owner)
        put, take = partial(held.__setitem__, name), partial(held.__delitem__, name)
    if value is ABSENT:
        take()
    else:
        put(value)


def _slots(kind: type) -> dict[str, Any]:
    held = (vars(base).items() for base in kind.__mro__ if "__slots__" in vars(base))
    return {name: one for items in held for name, one in items if inspect.ismemberdescriptor(one)}


def _can_be_named(key: object) -> bool:
    """Whether another process can find the item by this key."""
    if type(key) in (str, int):
        return True
    with suppress(Exception):
        pickled = pickle.dumps(key)
        return b"__main__" not in pickled and bool(pickle.loads(pickled) == key)
    return False
