"""A judge's progress as bytes, so that another can go on from there.

They hold neither rows nor facts, which the log has. Only the very same code can read them, and
reading them builds nothing but arrays, containers and the judge's own objects. They may be a
stranger's, and a pickle can call or alter whatever it is handed, so it is never handed a class.
"""

import io
import pickle
import sys
from collections import Counter
from functools import partial
from typing import Any, ClassVar

import numpy as np
from msgspec import Struct, structs

from gridsieve.judge.graph import Graph
from gridsieve.judge.grid import StatedGrid
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import Array
from gridsieve.system.unpacking import Allowance

_OF_THE_SETTING: dict[type, str] = {Setting: "", Graph: "graph", StatedGrid: "grid"}


class Progressing:
    """A part of a judge, some of whose attributes are no progress."""

    derived: ClassVar[tuple[str, ...]] = ()  # from the setting by ``learn``, or from the rows

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in vars(self).items() if name not in self.derived}


def dumps(judge: object) -> bytes:
    _Writer(file := io.BytesIO(), 5).dump(judge)
    return file.getvalue()


def loads(data: bytes, setting: Setting) -> Any:
    return _Reader(data, setting).load()


def _array(data: bytes, kind: str, shape: tuple[int, ...]) -> Array:
    return np.frombuffer(data, kind).reshape(shape).copy()


def _kind(module: str, name: str) -> type:
    found = getattr(sys.modules.get(module), name, None)
    if isinstance(found, type) and _is_of_the_judge(found):
        return found
    raise pickle.UnpicklingError(f"{module}.{name} is no part of a judge")


def _is_of_the_judge(kind: type) -> bool:
    return kind.__module__.startswith(f"{__package__}.") and kind.__module__ != __name__


def _new(module: str, name: str, fields: dict[str, object]) -> object:
    """A record with these fields, or another object with no attributes yet."""
    kind = _kind(module, name)
    return kind(**fields) if issubclass(kind, Struct | tuple) else object.__new__(kind)


def _part(name: str) -> object:
    raise NotImplementedError("a reader puts a part of its own setting in this place")


class _Writer(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, np.ndarray):
            return _array, (value.tobytes(), value.dtype.str, value.shape)
        if isinstance(value, np.generic):
            return type(value.item()), (value.item(),)
        if (kind := type(value)) in _OF_THE_SETTING:
            return _part, (_OF_THE_SETTING[kind],)
        if not _is_of_the_judge(kind):
            return NotImplemented
        names = kind.__module__, kind.__name__
        if isinstance(value, Struct):
            return _new, (*names, structs.asdict(value))
        if isinstance(value, tuple):
            return _new, (*names, kind._asdict(value))
        return _new, (*names, {}), value.__getstate__()


class _Reader(pickle.Unpickler):
    def __init__(self, data: bytes, setting: Setting) -> None:
        super().__init__(io.BytesIO(data))
        parts = {name: getattr(setting, name, setting) for name in _OF_THE_SETTING.values()}
        plain = bool, int, float, Counter, _new
        self._known: dict[tuple[str, str], Any] = {(o.__module__, o.__name__): o for o in plain}
        self._known[__name__, _part.__name__] = parts.__getitem__
        (allowance := Allowance("a checkpoint")).spend(len(data), [])

        def counted(content: bytes, kind: str, shape: tuple[int, ...]) -> Array:
            """Any number of arrays may be made of the same bytes."""
            allowance.spend(0, [memoryview(content).nbytes])
            return _array(content, kind, shape)

        self._known[__name__, _array.__name__] = counted

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) not in self._known:
            raise pickle.UnpicklingError(f"{module}.{name} is no part of a judge")
        return partial(self._known[module, name])
