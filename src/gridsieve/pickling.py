"""Copies of Python's objects for other processes, and fingerprints to compare them by."""

import dis
import functools
import hashlib
import inspect
import io
import re
import sys
import warnings
from collections.abc import Callable, Iterator, Set
from ctypes import CDLL
from enum import Enum
from math import inf
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, TypeVar

import cloudpickle  # type: ignore[import-untyped]
import msgspec
import numpy as np

from gridsieve import caches, imports, views
from gridsieve.caches import CACHED

_TRACKING_ID = re.compile("[0-9a-f]{32}")
_ADDRESS = re.compile(" at 0x[0-9a-f]+")
_WRITTEN_OUT = re.compile(
    r"getattr LOAD_(FAST|GLOBAL|DEREF|NAME) (LOAD_ATTR )*TEXT ((LOAD_CONST|TEXT) )?(PRE)?CALL\b"
)
_STRUCT_OPTIONS = (
    *("frozen", "eq", "order", "array_like", "omit_defaults", "forbid_unknown_fields"),
    *("tag", "tag_field", "dict", "weakref"),
)
_IMMUTABLE = str, bytes, tuple, frozenset, CodeType, np.dtype
_NAMED = type, FunctionType, BuiltinFunctionType, ModuleType, Enum


class Copy(NamedTuple):
    pickled: bytes
    modules: set[str]  # that it names
    words: set[str]  # the names of its functions and classes, and those that its code uses
    objects: dict[int, object]  # by id: those in it that would differ from a second copy


class TooLarge(Exception):
    pass


class _Buffer(io.BytesIO):
    room: float = inf

    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > self.room:
            raise TooLarge
        return super().write(data)


class _Call(NamedTuple):
    """Loads as its result."""

    function: Callable[..., object]
    arguments: tuple[object, ...]

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


def whole(function: Any) -> object:
    """What loads as a copy of this function, which would otherwise go by its name."""
    if isinstance(function, staticmethod | classmethod):
        return _Call(type(function), (whole(function.__wrapped__),))
    if isinstance(function, CACHED):
        return _Call(_make_cached, (function.__wrapped__, function.cache_parameters()))
    code, defaults, closure = function.__code__, function.__defaults__, function.__closure__
    twin = FunctionType(code, function.__globals__, None, defaults, closure)
    for name in (*functools.WRAPPER_ASSIGNMENTS, "__kwdefaults__", "__dict__"):
        setattr(twin, name, getattr(function, name))
    return twin


def is_scripts(value: object) -> bool:
    """Whether a script or a cell has defined this function, whatever name it took on."""
    return isinstance(value, FunctionType) and value.__globals__.get("__name__") == "__main__"


def copy(value: object, most_bytes: float = inf, bases: Set[int] = frozenset()) -> Copy:
    """Arrays that overlap go as views of their base. Any other view leaves its base behind."""
    file = _Buffer()
    file.room, copier = most_bytes, _Copier(file, bases)
    copier.dump(value)
    inside = (one for _, one in copier.memo.copy().values() if not copier.library_name(one))
    objects = {id(one): one for one in inside if not isinstance(one, _IMMUTABLE + _NAMED)}
    arrays = [one for one in objects.values() if isinstance(one, np.ndarray)]
    if not bases and (bases := views.overlapped(arrays)):
        return copy(value, most_bytes, bases)
    objects |= {id(base): base for base in map(views.base, arrays)}
    return Copy(file.getvalue(), copier.modules, copier.words, objects)


def fingerprint(value: object) -> str:
    """The same for equal objects that share the same parts, in any process."""
    digest = hashlib.sha256()
    _Canonical(SimpleNamespace(write=digest.update)).dump(value)
    return digest.hexdigest()


class _Copier(cloudpickle.Pickler):  # type: ignore[misc]
    """Its classes load as new ones. cloudpickle's would be merged into the user's own."""

    def __init__(self, file: object, bases: Set[int] = frozenset()) -> None:
        self._bases = bases  # the ids of arrays that go with their views
        self.modules: set[str] = set()  # that it names
        self.words: set[str] = set()
        self._library = functools.cache(_library_objects)
        super().__init__(file)

    def library_name(self, value: object) -> str | None:
        """If it is a library's own object, as the generator behind ``random.gauss`` is."""
        return self._library(type(value).__module__).get(id(value))

    def remembered(self, cached: Any) -> list[caches.Entry]:
        """What cannot be sent is left to the function to make anew."""
        found = caches.entries(cached) if caches.can_be_filled(cached) else []
        if not _can_be_sent(found):
            warnings.warn(f"not sent, as it is made anew: {cached.__name__}.<cache>", stacklevel=1)
            return []
        return found

    def guessed(self, function: object, used: dict[str, object]) -> dict[str, object]:
        """A word in a string may be a global's name by chance, so it must not bar the class."""
        named = _named_in_strings(function, used)
        return {name: one for name, one in named.items() if _can_be_sent(one)}

    def reducer_override(self, value: object) -> Any:
        if not isinstance(value, _NAMED) and (name := self.library_name(value)):
            return getattr, (sys.modules[type(value).__module__], name)
        if value is sys.stdout or value is sys.stderr:  # a notebook has its own kind
            return getattr, (sys, "stdout" if value is sys.stdout else "stderr")
        if isinstance(value, np.ndarray) and (view := views.reduced(value, self._bases)):
            return view
        if isinstance(value, CDLL):  # cloudpickle takes it, but cannot load it again
            raise TypeError(f"cannot pickle the C library {value._name}")
        if isinstance(value, CACHED) and value.__module__ == "__main__":  # else sent by name
            made = _make_cached, (value.__wrapped__, value.cache_parameters())
            return *made, self.remembered(value) or None, None, None, caches.fill
        if isinstance(value, CodeType):
            self.modules.update(_imported_by(value))
            self.words.update(words_of(value))
        elif isinstance(value, (type, FunctionType, CACHED)):
            self.words.add(getattr(value, "__name__", ""))
        reduced = super().reducer_override(whole(value) if is_scripts(value) else value)
        if reduced is NotImplemented:
            named = value.__name__ if isinstance(value, ModuleType) else None
            self.modules.add(str(named or getattr(value, "__module__", "")))
        elif is_scripts(value):
            _, _, (_, slots), *_ = reduced
            slots["__globals__"] |= self.guessed(value, slots["__globals__"])
        elif isinstance(value, FunctionType) and (home := _home(value)):
            make, (code, _, *arguments), (state, slots), *rest = reduced
            slots |= {"__globals__": {}, "_cloudpickle_submodules": []}
            return make, (code, _Call(vars, (home,)), *arguments), (state, slots), *rest
        if reduced is NotImplemented or not isinstance(value, type):
            return reduced
        if issubclass(value, msgspec.Struct):
            return _reduce_struct(value)
        make, arguments, *state = reduced
        for held, _ in state[:1]:  # the copy has no slots, and cloudpickle overlooks private ones
            for slot in [key for key in held if inspect.ismemberdescriptor(held[key])]:
                del held[slot]
        untracked = (
            None if isinstance(one, str) and _TRACKING_ID.fullmatch(one) else one
            for one in arguments
        )
        if issubclass(value, Enum):  # cloudpickle sends only their names and values
            held, *rest, setter = state
            members = {one.name: _attributes(one) for one in value}
            state = [(setter, held, members), *rest, _set_enum]
        return make, tuple(untracked), *state


class _Trial(_Copier):
    """Tries what may stay behind. That can lead back to the function that it goes with."""

    def remembered(self, cached: Any) -> list[caches.Entry]:
        return []

    def guessed(self, function: object, used: dict[str, object]) -> dict[str, object]:
        return {}


def _can_be_sent(value: object) -> bool:
    try:
        _Trial(SimpleNamespace(write=id)).dump(value)
    except Exception:
        return False
    return True


class _Canonical(_Copier):
    """Leaves out what differs between processes: a set's order, a TypeVar's id, which equal
    strings are one object, the file and line of a notebook's cell, the salt that attrs writes into
    a ``__hash__``, and a class's id in a string, as pydantic has."""

    def __init__(self, file: object) -> None:
        self._classes: dict[str, type] = {}  # that it has met, by id
        super().__init__(file)

    def persistent_id(self, value: object) -> object:
        if type(value) is str:
            start, _, end = value.rpartition(":")
            return (start if end in self._classes else value).encode(errors="surrogatepass")
        if isinstance(value, type):
            self._classes[str(id(value))] = value
        if isinstance(value, set | frozenset):
            return sorted(value, key=_described)
        if isinstance(value, TypeVar):
            return value.__name__, value.__bound__, value.__constraints__
        if isinstance(value, CodeType):
            names = value.co_names, value.co_varnames, value.co_freevars
            salted = value.co_name == "__hash__" and value.co_filename.startswith("<attrs")
            return value.co_code, value.co_exceptiontable, () if salted else value.co_consts, names
        return None


def _described(value: object) -> str:
    return _ADDRESS.sub("", repr((value, getattr(value, "__dict__", None))))


def is_plug_in(kind: type) -> bool:
    """Whether it is somebody else's subclass of a class of gridsieve."""
    ours = [str(base.__module__).startswith(f"{__package__}.") for base in kind.__mro__]
    return any(ours) and not ours[0]


def _library_objects(name: str) -> dict[int, str]:
    """The names of a module's globals by their ids, unless it is the user's own."""
    held = (
        {} if name in ("builtins", "__main__") else getattr(sys.modules.get(name), "__dict__", {})
    )
    own = imports.is_local(name, held.get("__file__")) or any(
        isinstance(one, type) and one.__module__ == name and is_plug_in(one)
        for one in held.values()
    )
    return {} if own else {id(one): key for key, one in held.items() if not key.startswith("__")}


def _home(function: FunctionType) -> ModuleType | None:
    """The module, if it can be imported, whose globals even a copy of the function must use."""
    name = function.__globals__.get("__name__", "__main__")
    module = None if name == "__main__" else sys.modules.get(name)
    return module if module and module.__spec__ and vars(module) is function.__globals__ else None


def _named_in_strings(function: Any, used: dict[str, object]) -> dict[str, object]:
    """The globals that it may look up, as in ``globals()["LIMIT"]`` or pandas' ``"x > @LIMIT"``."""
    codes = [function.__code__]
    for code in codes:  # which grows meanwhile
        codes += [one for one in code.co_consts if isinstance(one, CodeType)]
    steps = [step for code in codes for step in dis.get_instructions(code)]
    values = [*used.values(), *(step.argval for step in steps if step.opname == "LOAD_CONST")]
    values += [item for one in values if isinstance(one, tuple | list) for item in one]
    builtins = {step.argval for step in steps if step.opname == "LOAD_GLOBAL"}
    pattern = r"@(\w+)" if builtins.isdisjoint(("globals", "eval", "exec")) else r"\w+"
    words = {word for one in values if type(one) is str for word in re.findall(pattern, one)}
    return {
        name: function.__globals__[name] for name in sorted(words & function.__globals__.keys())
    }


def words_of(code: CodeType) -> set[str]:
    """Its names and strings. A ``getattr`` of a name that is written out looks nothing else up."""
    words = {*code.co_names, *(one for one in code.co_consts if isinstance(one, str))}
    if "getattr" in words:
        steps = " ".join(map(_kind_of_step, dis.get_instructions(code)))
        if "getattr" not in _WRITTEN_OUT.sub("", steps):
            words.remove("getattr")
    return words


def _kind_of_step(step: dis.Instruction) -> str:
    if step.argval == "getattr":
        return "getattr"
    return "TEXT" if step.opname == "LOAD_CONST" and isinstance(step.argval, str) else step.opname


def _imported_by(code: CodeType) -> Iterator[str]:
    """The modules that a function's import statements name, or may name."""
    module = ""
    for step in dis.get_instructions(code):
        if step.opname == "IMPORT_NAME":
            yield (module := step.argval)
        elif step.opname == "IMPORT_FROM":
            yield f"{module}.{step.argval}"


def _attributes(member: Enum) -> dict[str, object]:
    return {name: one for name, one in vars(member).items() if not name.endswith("_")}


def _set_enum(kind: type[Enum], state: tuple[Any, ...]) -> None:
    setter, held, members = state
    setter(kind, held)
    for name, attributes in members.items():
        vars(kind[name]).update(attributes)


def _make_cached(function: FunctionType, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _reduce_struct(struct: type[msgspec.Struct]) -> tuple[Any, ...]:
    """A Struct gets its fields as it is made, so cloudpickle's empty class cannot be filled in."""
    fields = [
        (one.name, one.type, one.encode_name, one.default, one.default_factory)
        for one in msgspec.structs.fields(struct)
        if one.name in inspect.get_annotations(struct)
    ]
    options = {name: getattr(struct.__struct_config__, name) for name in _STRUCT_OPTIONS}
    options["kw_only"] = any(name not in struct.__match_args__ for name, *_ in fields)
    rest = {
        name: value
        for name, value in vars(struct).items()
        if name not in struct.__struct_fields__
        and (not name.startswith("__") or name == "__post_init__")
    }
    return _make_struct, (struct.__name__, struct.__bases__, fields, options, rest)


def _make_struct(
    name: str,
    bases: tuple[type, ...],
    fields: list[tuple[Any, ...]],
    options: dict[str, Any],
    rest: dict[str, Any],
) -> type:
    made = [
        (key, kind, msgspec.field(name=alias, default=default, default_factory=factory))  # type: ignore[call-overload]
        for key, kind, alias, default, factory in fields
    ]
    return msgspec.defstruct(name, made, bases=bases, namespace=rest, **options)
