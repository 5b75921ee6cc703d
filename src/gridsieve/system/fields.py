"""Reads the state of an object and its parts, and writes it into a new one that was built alike.

Every field counts, unless its class lists it in ``UNSAVED``. So a new field cannot be forgotten.
A state has only plain values. Writing one makes no object of any class, and runs no code from it.
A class that derives an unsaved field from the others does so in ``after_restoring``.
"""

from __future__ import annotations

from array import array
from collections import deque
from functools import cache
from random import Random
from typing import Any, Final

import msgspec
from mypy_extensions import mypyc_attr

Fields = dict[str, bytes]  # by path, each in MessagePack

# What the scenario states, and the controller, are no part of the state of what refers to them.
_GIVEN: Final = ("gridsieve.scenario.model", "gridsieve.control.")
_ATOMS: Final = frozenset([type(None), bool, int, float, str, bytes])
_COLLECTIONS: Final[dict[str, Any]] = {one.__name__: one for one in (list, tuple, set, frozenset)}
_CONSTANTS: Final = _ATOMS | {tuple}
_ARRAYS: Final = (array, bytearray)
_UNSET: Final = object()
_encode: Final = msgspec.msgpack.Encoder().encode


class Unsavable(Exception):
    """A value is not plain, or the new object has no place for it."""


@mypyc_attr(allow_interpreted_subclasses=True)
class Codec:
    """Saves one kind of object as bytes, so that it may come and go like a plain value."""

    def encode(self, value: object) -> bytes | None:
        """None if it is not of that kind."""
        return None

    def decode(self, data: bytes) -> object:
        raise Unsavable("it holds an object of another kind")


def read(root: object, codec: Codec | None = None) -> Fields:
    reader = _Reader(codec or Codec())
    reader.take(root, "")
    return reader.found


def write(root: object, fields: Fields, codec: Codec | None = None) -> None:
    """Lists, buffers and parts stay the objects that they are, as others may refer to them."""
    _Writer(fields, codec or Codec()).put(root, "")


class _Reader:
    def __init__(self, codec: Codec) -> None:
        self.found: Fields = {}
        self._codec = codec
        self._seen: set[int] = set()

    def take(self, value: Any, path: str) -> None:
        found, kind = self.found, type(value)
        if kind is float:
            found[path] = _encode(value)
        elif kind in _ATOMS or isinstance(value, (float, tuple, set, frozenset, dict, deque)):
            found[path] = _encode(self._plain(value))
        elif (data := _bytes_of(value)) is not None:
            found[path] = _encode(("buffer", data))
        elif kind is list or _is_vec(value):
            found[path] = _encode(("items", len(value)))
            for at, item in enumerate(value):
                self.take(item, f"{path}/{at}")
        elif kind is Random:
            _, words, spare = value.getstate()
            found[path] = _encode(("random", words[-1], spare))
            found[f"{path}/words"] = _encode(words[:-1])  # which change seldom
        elif (data := self._codec.encode(value)) is not None:
            found[path] = _encode(("coded", data))
        elif id(value) in self._seen or callable(value) or kind.__module__.startswith(_GIVEN):
            found[path] = _encode(("given", _name(value)))
        else:
            self._seen.add(id(value))
            found[path] = _encode(("part", _name(value)))
            for name in _names(value):
                if (field := getattr(value, name, _UNSET)) is not _UNSET:
                    self.take(field, f"{path}/{name}")

    def _plain(self, value: Any) -> object:
        kind = type(value)
        if kind is int and value.bit_length() > 63:
            return "int", hex(value)
        if kind in _ATOMS:
            return value
        if isinstance(value, float):  # as NumPy's are
            return float(value)
        if kind is dict:
            return "dict", [self._plain(item) for item in value.items()]
        if kind is deque:
            return "deque", [self._plain(item) for item in value], value.maxlen
        if _COLLECTIONS.get(kind.__name__) is kind:
            return kind.__name__, [self._plain(item) for item in value]
        if (data := self._codec.encode(value)) is not None:
            return "coded", data
        raise Unsavable(f"it holds a {_name(value)}")


class _Writer:
    def __init__(self, fields: Fields, codec: Codec) -> None:
        self._fields, self._codec = fields, codec
        self._children: dict[str, list[str]] = {}
        for path in filter(None, fields):
            parent, _, name = path.rpartition("/")
            self._children.setdefault(parent, []).append(name)

    def put(self, old: Any, path: str) -> Any:
        """Returns what is to stand in place of the old value."""
        saved = msgspec.msgpack.decode(self._fields[path])
        tag = saved[0] if isinstance(saved, list) else None
        if tag == "buffer":
            _fill(old, saved[1], path)
        elif tag == "items":
            return self._put_items(old, saved[1], path)
        elif tag == "random":
            old = old if type(old) is Random else Random()
            words = msgspec.msgpack.decode(self._fields[f"{path}/words"])
            old.setstate((old.VERSION, (*words, saved[1]), saved[2]))
        elif tag not in ("given", "part"):
            return self._rebuilt(saved)
        elif saved[1] != _name(old):
            raise Unsavable(f"{path[1:]} is a {saved[1]} that it did not have from its start")
        elif tag == "part":
            self._put_part(old, path)
        return old

    def _rebuilt(self, saved: Any) -> Any:
        if not isinstance(saved, list):
            return saved
        if saved[0] == "int":
            return int(saved[1], 16)
        if saved[0] == "coded":
            return self._codec.decode(saved[1])
        items = [self._rebuilt(item) for item in saved[1]]
        if saved[0] == "deque":
            return deque(items, saved[2])
        return dict(items) if saved[0] == "dict" else _COLLECTIONS[saved[0]](items)

    def _put_items(self, old: Any, count: int, path: str) -> Any:
        held: Any = old if type(old) is list or _is_vec(old) else []
        items = [
            self.put(held[at] if at < len(held) else None, f"{path}/{at}") for at in range(count)
        ]
        if isinstance(held, list):
            held[:] = items
        return held

    def _put_part(self, part: Any, path: str) -> None:
        for name in self._children.get(path, []):
            if name.startswith("__"):
                raise Unsavable(f"{name} is no field")
            old = getattr(part, name, _UNSET)
            if (new := self.put(old, f"{path}/{name}")) is not old and not _is_same(new, old):
                setattr(part, name, new)
        if hasattr(part, "after_restoring"):
            part.after_restoring()


def _is_same(new: object, old: object) -> bool:
    """A constant may be read-only."""
    return type(new) is type(old) and type(new) in _CONSTANTS and repr(new) == repr(old)


def _name(value: Any) -> str:
    return str(getattr(value, "__qualname__", type(value).__qualname__))


def _names(part: Any) -> list[str]:
    declared, unsaved = _layout(part.__class__)
    own = getattr(part, "__dict__", None)
    if own is None and declared is None:
        raise Unsavable(f"it holds a {_name(part)}")
    return [name for name in (*(declared or ()), *(own or ())) if name not in unsaved]


@cache
def _layout(kind: Any) -> tuple[list[str] | None, frozenset[str]]:
    """The fields that its instances have outside a ``__dict__``, and those that are left out."""
    bases = [vars(base) for base in kind.__mro__]
    listings = [
        base[key] for base in bases for key in ("__mypyc_attrs__", "__slots__") if key in base
    ]
    declared = dict.fromkeys(name for names in listings for name in names if name[:2] != "__")
    unsaved = frozenset(name for base in bases for name in base.get("UNSAVED", ()))
    return list(declared) if listings else None, unsaved


def _is_vec(value: object) -> bool:
    """mypyc cannot compile ``isinstance`` with a vec of any items."""
    return type(value).__name__.partition("[")[0] == "vec"


def _bytes_of(value: Any) -> bytes | None:
    """If it is a buffer of numbers."""
    if not (_is_vec(value) or type(value) in _ARRAYS or hasattr(value, "__array_struct__")):
        return None
    try:
        view = memoryview(value)
    except (TypeError, ValueError, BufferError):
        return None
    return None if "O" in view.format else view.tobytes()


def _fill(buffer: Any, data: bytes, path: str) -> None:
    held = _bytes_of(buffer)
    if held == data:
        return
    if held is None or len(held) != len(data):
        raise Unsavable(f"{path[1:]} is an array of another size than at its start")
    view: Any = memoryview(buffer)
    if _is_vec(buffer):
        number = type(buffer[0])
        for at, item in enumerate(array(view.format, data)):
            buffer[at] = number(item)
    elif view.readonly or not view.c_contiguous:
        raise Unsavable(f"{path[1:]} is an array that cannot be written to")
    else:
        view.cast("B")[:] = data
