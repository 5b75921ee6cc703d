"""A judge's progress as bytes, so that another can go on from there.

They hold neither rows nor facts, which the log has, and only the very same code can read them.
They may be a stranger's, so they are plain MessagePack. Any value but a plain one is a list that
begins with its kind. Reading builds nothing but arrays, containers and the judge's own objects.
"""

import sys
from collections import Counter
from typing import Any, ClassVar

import numpy as np
from msgspec import Struct, msgpack, structs

from gridsieve.errors import InputError
from gridsieve.judge.graph import Graph
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.setting import Setting

_OF_THE_SETTING: dict[type, str] = {Setting: "", Graph: "graph", StatedGrid: "grid"}
_PLAIN = {type(None), bool, float, str, bytes}
_FIXED = {kind.__name__: kind for kind in (tuple, frozenset)}
_MUTABLE = {kind.__name__: kind for kind in (list, set, dict, Counter)}
_MOST_BITS = 63  # of a plain integer


class Progressing:
    """A part of a judge, some of whose attributes are no progress."""

    derived: ClassVar[tuple[str, ...]] = ()  # from the setting by ``learn``, or from the rows

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in vars(self).items() if name not in self.derived}


def dumps(judge: object) -> bytes:
    return msgpack.encode(_Writer().write(judge))


def loads(data: bytes, setting: Setting) -> Any:
    try:
        return _Reader(setting).read(msgpack.decode(data))
    except (ValueError, TypeError, LookupError, AttributeError, RecursionError) as error:
        raise InputError(f"a checkpoint in the log is damaged: {error}") from None


def _is_of_the_judge(kind: type) -> bool:
    return kind.__module__.startswith(f"{__package__}.") and kind.__module__ != __name__


class _Writer:
    """What can change is written once, with a number by which others refer to it."""

    def __init__(self) -> None:
        self._numbers: dict[int, int] = {}  # by id
        self._kept: list[object] = []  # so that no id is used again

    def write(self, value: Any) -> object:
        if (kind := type(value)) in _PLAIN:
            return value
        if kind is int:
            return value if value.bit_length() <= _MOST_BITS else ["int", hex(value)]
        if isinstance(value, np.generic):
            return self.write(value.item())
        if kind in _OF_THE_SETTING:
            return ["part", _OF_THE_SETTING[kind]]
        if kind in _FIXED.values():
            return [kind.__name__, [*map(self.write, value)]]
        if id(value) in self._numbers:
            return ["same", self._numbers[id(value)]]
        names = kind.__module__, kind.__name__
        if _is_of_the_judge(kind) and isinstance(value, tuple):
            return ["record", None, *names, self._fields(kind._asdict(value))]
        number = self._numbers[id(value)] = len(self._kept)
        self._kept.append(value)
        if isinstance(value, np.ndarray):
            return ["array", number, value.tobytes(), value.dtype.str, value.shape]
        if kind in _MUTABLE.values():
            items = value.items() if isinstance(value, dict) else value
            return [kind.__name__, number, [*map(self.write, items)]]
        if not _is_of_the_judge(kind):
            raise TypeError(f"a checkpoint cannot hold a {kind.__name__}")
        if isinstance(value, Struct):
            return ["record", number, *names, self._fields(structs.asdict(value))]
        return ["object", number, *names, self._fields(value.__getstate__() or {})]

    def _fields(self, fields: dict[str, object]) -> dict[str, object]:
        return {name: self.write(value) for name, value in fields.items()}


class _Reader:
    def __init__(self, setting: Setting) -> None:
        self._parts = {name: getattr(setting, name, setting) for name in _OF_THE_SETTING.values()}
        self._made: dict[int | None, Any] = {}  # by number

    def read(self, written: Any) -> Any:
        if type(written) is not list:
            return written
        made: Any
        match written:
            case ["int", digits]:
                return int(digits, 16)
            case ["part", name]:
                return self._parts[name]
            case ["same", number]:
                return self._made[number]
            case [kind, items]:
                return _FIXED[kind](map(self.read, items))
            case ["array", number, data, kind, shape]:
                made = self._made[number] = np.frombuffer(data, kind).reshape(shape).copy()
            case ["record", number, module, name, fields]:
                made = self._made[number] = _record(_kind(module, name))(**self._fields(fields))
            case ["object", number, module, name, fields]:
                made = self._made[number] = object.__new__(_kind(module, name))
                vars(made).update(self._fields(fields))
            case [kind, number, items]:
                made = self._made[number] = _MUTABLE[kind]()
                found = [*map(self.read, items)]
                if isinstance(made, list):
                    made += found
                else:
                    made.update(dict(found) if isinstance(made, dict) else found)
            case _:
                raise ValueError("it has a value of no known kind")
        return made

    def _fields(self, fields: dict[str, object]) -> dict[str, object]:
        return {name: self.read(value) for name, value in fields.items()}


def _kind(module: str, name: str) -> type:
    found = getattr(sys.modules.get(module), name, None)
    if isinstance(found, type) and _is_of_the_judge(found):
        return found
    raise ValueError(f"{module}.{name} is no part of a judge")


def _record(kind: type) -> type:
    if not issubclass(kind, Struct | tuple):
        raise ValueError(f"{kind.__name__} is no record")
    return kind
