"""Reads the state of an object and its parts, and writes it into a new one that was built alike.

Every field counts, unless its class lists it in ``UNSAVED``. So a new field cannot be forgotten.
What cannot be restored exactly raises ``Unsavable``. A state has only plain values, so writing one
runs no code from it. A class that derives an unsaved field from others has ``after_restoring``.

An object is named by its *home*: the path at which it was first found in the root as built.
"""

from __future__ import annotations

import sys
from array import array
from collections import deque
from collections.abc import Collection
from functools import cache
from random import Random
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any, Final

import msgspec
from mypy_extensions import mypyc_attr

Fields = dict[str, bytes]  # by path, each in MessagePack

_STATED: Final = ("gridsieve.scenario.model", "gridsieve.control.site")  # these never change
_ATOMS: Final = frozenset([type(None), bool, int, float, str, bytes])
_FIXED: Final = _ATOMS | {tuple, frozenset}
_KINDS: Final[dict[str, Any]] = {one.__name__: one for one in (list, tuple, set, frozenset, dict)}
_VALUE_BYTES: Final = 8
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


class Homes:
    """Of a root whose objects may move about. ``given`` has the ids of what is not its own.

    A reading stops as soon as it has found about ``most_bytes``.
    """

    def __init__(
        self, root: object, codec: Codec, given: Collection[int] = (), most_bytes: int = sys.maxsize
    ) -> None:
        reader = _Reader(codec, None, given, most_bytes)
        reader.take(root, "")
        self.codec, self.given, self.most_bytes = codec, reader.given, most_bytes
        self.by_id = {key: path for key, (path, _) in reader.seen.items() if path is not None}
        self.objects = {path: value for path, value in reader.seen.values() if path is not None}


def read(root: object, homes: Homes | None = None) -> Fields:
    """Without ``homes``, each object is at home where it is now."""
    if homes is None:
        reader = _Reader(Codec(), None, (), sys.maxsize)
    else:
        reader = _Reader(homes.codec, homes, homes.given, homes.most_bytes)
    reader.take(root, "")
    return reader.found


def write(root: object, fields: Fields, homes: Homes | None = None) -> None:
    """Its objects are filled in place, as others may refer to them."""
    _Writer(fields, homes or Homes(root, Codec())).put(root, "")


class _Reader:
    def __init__(
        self, codec: Codec, homes: Homes | None, given: Collection[int], most_bytes: int
    ) -> None:
        self.found: Fields = {}
        self.seen: dict[int, tuple[str | None, Any]] = {}  # without a path inside a plain value
        self.given: set[int] = set()
        self._codec, self._homes = codec, homes
        self._given, self._most_bytes, self._bytes = given, most_bytes, 0

    def _count(self, size: int) -> None:
        self._bytes += size
        if self._bytes > self._most_bytes:
            raise Unsavable(f"it holds over {self._most_bytes >> 10} KiB")

    def _coded(self, value: object) -> bytes | None:
        data = self._codec.encode(value)
        self._count(0 if data is None else len(data))
        return data

    def take(self, value: Any, path: str) -> None:
        kind = type(value)
        self._count(len(path) + _VALUE_BYTES)
        if kind is float:
            self.found[path] = _encode(value)
        elif kind in _FIXED or isinstance(value, float):
            self.found[path] = _encode(self._plain(value))
        elif not _is_vec(value):
            self.found[path] = b""  # so that it comes before its parts
            self.found[path] = _encode(self._object(value, path))
        elif (data := _numbers_of(value)) is not None:
            self.found[path] = _encode(("vec", data))
        else:
            self.found[path] = _encode(("vec of parts", self._take_items(value, path)))

    def _object(self, value: Any, path: str) -> object:
        kind, key = type(value), id(value)
        is_given = key in self._given or kind.__module__ in _STATED or self._is_code(value)
        if not is_given and (data := self._coded(value)) is not None:
            return "coded", data
        if key in self.seen:
            return "same", _needed(self.seen[key][0], value)
        self.seen[key] = path, value
        home = path if self._homes is None else self._homes.by_id.get(key)
        if is_given:
            self.given.add(key)
            return "given", _needed(home, value)
        if kind is list:
            return "items", home, self._take_items(value, path)
        if kind in (dict, set, deque):
            return "filled", home, self._contents(value)
        if kind is Random:
            _, words, spare = value.getstate()
            self.found[f"{path}/words"] = _encode(words[:-1])  # which change seldom
            return "random", home, words[-1], spare
        if kind in (array, bytearray):
            self._count(memoryview(value).nbytes)
            return "buffer", _needed(home, value), bytes(value)
        if kind.__module__ == "numpy" and hasattr(value, "tobytes"):
            if value.dtype.kind not in "biufc" or (home is None and value.base is not None):
                raise Unsavable("it holds an array of other things than numbers, or a new view")
            self._count(value.nbytes)
            is_array = kind.__name__ == "ndarray"
            return (
                "numpy",
                home,
                value.dtype.str,
                value.shape if is_array else None,
                value.tobytes(),
            )
        for name in _names(value):
            if (field := getattr(value, name, _UNSET)) is not _UNSET:
                self.take(field, f"{path}/{name}")
        return "part", _needed(home, value), kind.__qualname__

    def _take_items(self, items: Any, path: str) -> int:
        for at, item in enumerate(items):
            self.take(item, f"{path}/{at}")
        return len(items)

    def _is_code(self, value: Any) -> bool:
        """Whether it is code that has no state but in objects which have been read."""
        if isinstance(value, (type, ModuleType)):
            return True
        if isinstance(value, (MethodType, BuiltinFunctionType)):
            held = [value.__self__]
        elif isinstance(value, FunctionType):
            held = [cell.cell_contents for cell in value.__closure__ or ()]
        else:
            return False
        return all(
            isinstance(one, (type, ModuleType))
            or (id(one) in self.seen and self.seen[id(one)][0] is not None)
            for one in held
        )

    def _plain(self, value: Any) -> object:
        kind = type(value)
        self._count(len(value) if kind is bytes or kind is str else _VALUE_BYTES)
        if kind is int and value.bit_length() > 63:
            return "int", hex(value)
        if kind in _ATOMS:
            return value
        if isinstance(value, float):  # as NumPy's are
            return float(value)
        if kind in _FIXED:
            return self._contents(value)
        if (data := self._coded(value)) is not None:
            return "coded", data
        if kind not in (list, dict, set, deque) or id(value) in self.seen:
            raise Unsavable(f"it holds a {kind.__qualname__} in a tuple, dict, set or deque")
        self.seen[id(value)] = None, value
        return self._contents(value)

    def _contents(self, value: Any) -> object:
        kind = type(value)
        items = [self._plain(item) for item in (value.items() if kind is dict else value)]
        return ("deque", items, value.maxlen) if kind is deque else (kind.__name__, items)


class _Writer:
    def __init__(self, fields: Fields, homes: Homes) -> None:
        self._fields, self._homes = fields, homes
        self._made: dict[str, Any] = {}  # by path
        self._children: dict[str, list[str]] = {}
        for path in filter(None, fields):
            parent, _, name = path.rpartition("/")
            self._children.setdefault(parent, []).append(name)

    def put(self, old: Any, path: str) -> Any:
        """Returns what is to stand in place of the old value."""
        if path in self._made:
            return self._made[path]
        saved = msgspec.msgpack.decode(self._fields[path])
        tag = saved[0] if isinstance(saved, list) else None
        if tag == "same":
            return self.put(None, saved[1])
        if tag == "vec":
            _fill_vec(old, saved[1])
        elif tag == "vec of parts":
            for at in range(saved[1]):
                self.put(old[at], f"{path}/{at}")
        elif tag in ("given", "items", "filled", "random", "buffer", "numpy", "part"):
            self._made[path] = self._put_object(self._homes.objects.get(saved[1]), saved, path)
            return self._made[path]
        else:
            return self._rebuilt(saved)
        return old

    def _put_object(self, held: Any, saved: list[Any], path: str) -> Any:
        """``held`` is at its home, if it has one."""
        tag = saved[0]
        if tag == "items":
            self._made[path] = held = held if type(held) is list else []
            olds = held + [None] * (saved[2] - len(held))
            held[:] = [self.put(olds[at], f"{path}/{at}") for at in range(saved[2])]
        elif tag == "filled":
            new = self._rebuilt(saved[2])
            if type(held) is not type(new):
                return new
            held.clear()
            (held.extend if type(held) is deque else held.update)(new)
        elif tag == "random":
            held, words = held or Random(), msgspec.msgpack.decode(self._fields[f"{path}/words"])
            held.setstate((held.VERSION, (*words, saved[2]), saved[3]))
        elif tag == "numpy":
            return _put_numpy(held, saved[2], saved[3], saved[4])
        elif held is None or (tag == "part" and type(held).__qualname__ != saved[2]):
            raise Unsavable(f"its start has not made {path[1:]} again")
        elif tag == "buffer":
            held[:] = array(held.typecode, saved[2]) if type(held) is array else saved[2]
        elif tag == "part":
            self._made[path] = held
            self._put_part(held, path)
        return held

    def _put_part(self, part: Any, path: str) -> None:
        names = self._children.get(path, [])
        for name in names:
            if name.startswith("__"):
                raise Unsavable(f"{name} is no field")
            old = getattr(part, name, _UNSET)
            if (new := self.put(old, f"{path}/{name}")) is not old and not _is_same(new, old):
                setattr(part, name, new)
        for name in _names(part):
            if name not in names and name in getattr(part, "__dict__", ()):
                delattr(part, name)
        if hasattr(part, "after_restoring"):
            part.after_restoring()

    def _rebuilt(self, saved: Any) -> Any:
        if not isinstance(saved, list):
            return saved
        if saved[0] == "int":
            return int(saved[1], 16)
        if saved[0] == "coded":
            return self._homes.codec.decode(saved[1])
        items = [self._rebuilt(item) for item in saved[1]]
        return deque(items, saved[2]) if saved[0] == "deque" else _KINDS[saved[0]](items)


def _needed(path: str | None, value: object) -> str:
    if path is None:
        raise Unsavable(f"it holds a {type(value).__qualname__} that its start did not give it")
    return path


def _is_same(new: object, old: object) -> bool:
    """A constant may be read-only."""
    return type(new) is type(old) and type(new) in _ATOMS and repr(new) == repr(old)


def _names(part: Any) -> list[str]:
    declared, unsaved = _layout(part.__class__)
    return [name for name in (*declared, *getattr(part, "__dict__", ())) if name not in unsaved]


@cache
def _layout(kind: Any) -> tuple[list[str], frozenset[str]]:
    """The fields that its instances have outside a ``__dict__``, and those that are left out."""
    bases = [vars(base) for base in kind.__mro__ if base not in (object, SimpleNamespace)]
    declared: list[str] = []
    for base in bases:
        is_native = isinstance(base.get("__new__"), BuiltinFunctionType) or "__module__" not in base
        if is_native and "__mypyc_attrs__" not in base:  # so it keeps its state out of sight
            raise Unsavable(f"it holds a {kind.__qualname__}")
        declared += base.get("__mypyc_attrs__", base.get("__slots__", ()))
    unsaved = frozenset(name for base in bases for name in base.get("UNSAVED", ()))
    return [name for name in dict.fromkeys(declared) if name[:2] != "__"], unsaved


def _is_vec(value: object) -> bool:
    """mypyc cannot compile ``isinstance`` with a vec of any items."""
    return type(value).__name__.partition("[")[0] == "vec"


def _numbers_of(vector: Any) -> bytes | None:
    try:
        return memoryview(vector).tobytes()
    except (TypeError, BufferError):
        return None


def _fill_vec(vector: Any, data: bytes) -> None:
    if not _is_vec(vector) or len(_numbers_of(vector) or b"") != len(data):
        raise Unsavable("a vector has another length than at its start")
    view: Any = memoryview(vector)
    for at, item in enumerate(array(view.format, data)):
        vector[at] = type(vector[at])(item)


def _put_numpy(held: Any, dtype: str, shape: list[int] | None, data: bytes) -> Any:
    """Only code that has loaded NumPy can have saved one of its values."""
    new = sys.modules["numpy"].frombuffer(data, dtype)
    if shape is None:
        return new[0]
    if held is None:
        return new.reshape(shape).copy()
    if list(held.shape) != shape or held.dtype.str != dtype:
        raise Unsavable("an array has been given another shape in place")
    if held.tobytes() != data:
        held[...] = new.reshape(shape)
    return held
