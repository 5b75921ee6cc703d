"""A plug-in's class as a file: the one form that reaches other processes and machines.

A class that can be imported is, and so are the modules that any class uses. The file then sets
whatever the user's own modules hold that an import does not give, such as a changed global.
"""

import base64
import dis
import functools
import hashlib
import importlib
import inspect
import io
import keyword
import pickle
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import cloudpickle  # type: ignore[import-untyped]
import msgspec

from gridsieve import imports
from gridsieve.errors import InputError

_TRACKING_ID = re.compile("[0-9a-f]{32}")
_CACHED = type(functools.cache(print))
_STRUCT_OPTIONS = (
    *("frozen", "eq", "order", "array_like", "omit_defaults", "forbid_unknown_fields"),
    *("tag", "tag_field", "dict", "weakref"),
)

Names = tuple[str, ...]  # of a module, and of the attributes that lead from it to a value

_originals: WeakValueDictionary[str, type] = WeakValueDictionary()  # by their own fingerprint


class Source(NamedTuple):
    text: bytes
    fingerprint: str  # the same for the same class and globals, in any process


class _Copy(NamedTuple):
    pickled: bytes
    fingerprint: str
    modules: set[str]  # that it names


def as_source(plug_in: type) -> Source:
    """The class as it is now, with the globals that it uses."""
    try:
        copy = _copy(plug_in)
    except Exception as error:
        cause = f"it cannot be sent to the controllers: {error}"
        raise InputError(f"plug-in {plug_in.__name__}: {cause}") from None
    _originals[copy.fingerprint] = plug_in
    modules = copy.modules & imports.local_modules().keys()
    state = _state(modules)
    named = sorted(name for name in copy.modules if all(map(_is_name, name.split("."))))
    folders = [str(Path(path).resolve()) for path in sys.path]
    lines = [
        "import sys",
        f"sys.path += [path for path in {folders!r} if path not in sys.path]",
        *(f"if False: import {name}" for name in named),  # for a sweep to find and watch
        f"from {__name__} import load",
        f"{plug_in.__name__} = load({base64.b64encode(pickle.dumps((copy, state)))!r})\n",
    ]
    fingerprints = sorted((names, one.fingerprint) for aliases, one in state for names in aliases)
    return Source("\n".join(lines).encode(), _fingerprint([copy.fingerprint, fingerprints]))


def load(encoded: bytes) -> Any:
    """What such a file calls. Where the user's own class is there, and unchanged, that runs."""
    copy, state = pickle.loads(base64.b64decode(encoded))
    differing = list(_differing(state))
    try:
        values = [(places, pickle.loads(one.pickled)) for places, one in differing]
    except Exception:
        values = []  # one of them cannot come here, and half a state could be unsound
    for places, value in values:
        for owner, name in places:
            if _own(owner).get(name, copy) is not value:  # as None or an Enum's member may be
                imports.replace(owner, name, value)
    original = _originals.get(copy.fingerprint)
    return original if _is_same(original, copy) else pickle.loads(copy.pickled)


def _differing(
    state: list[tuple[list[Names], _Copy]],
) -> Iterator[tuple[list[tuple[object, str]], _Copy]]:
    """Each object that this process lacks, with all the places that are to hold it."""
    for aliases, copy in state:
        places: list[tuple[object, str]] = []
        for module, *owners, name in aliases:
            with suppress(AttributeError):  # its file was edited
                owner = functools.reduce(getattr, owners, importlib.import_module(module))
                places.append((owner, name))
        if not all(_is_same(_own(owner).get(name), copy) for owner, name in places):
            yield places, copy


def _state(modules: set[str]) -> list[tuple[list[Names], _Copy]]:
    """What these local modules hold, and those that they import. Of what cannot be pickled, such
    as a lock, only the type is kept."""
    local = imports.local_modules()
    reached = (imports.local_imports(Path(str(local[name].__file__))) for name in modules)
    found: dict[int, tuple[list[Names], object]] = {}
    for module in sorted(modules.union(*reached) & local.keys()):
        for names, value in _values(local[module], (module,)):
            found.setdefault(id(value), ([], value))[0].append(names)
    state = []
    for aliases, value in found.values():
        try:
            state.append((aliases, _copy(value)))
        except Exception:
            state.append((aliases, _Copy(b"", type(value).__qualname__, set())))
    return state


def _values(owner: object, names: Names) -> Iterator[tuple[Names, object]]:
    for name, value in _own(owner).items():
        home = isinstance(value, type | FunctionType) and (value.__module__, value.__qualname__)
        if home == (names[0], ".".join([*names[1:], name])):
            yield from _values(value, (*names, name))
        elif isinstance(owner, FunctionType) or not name.startswith("__"):
            yield (*names, name), value


def _own(owner: object) -> dict[str, Any]:
    if isinstance(owner, FunctionType):
        return {"__code__": owner.__code__, "__defaults__": owner.__defaults__}
    return dict(vars(owner))


def _is_same(value: object, copy: _Copy) -> bool:
    try:
        return _fingerprint(value) == copy.fingerprint
    except Exception:
        return type(value).__qualname__ == copy.fingerprint


def _copy(value: object) -> _Copy:
    copier = _Copier()
    copier.dump(value)
    return _Copy(copier.file.getvalue(), _fingerprint(value), copier.modules)


def _fingerprint(value: object) -> str:
    canonical = _Canonical()
    canonical.dump(value)
    return hashlib.sha256(canonical.file.getvalue()).hexdigest()


class _Copier(cloudpickle.Pickler):  # type: ignore[misc]
    """Its classes load as new ones. cloudpickle's would be merged into the user's own."""

    def __init__(self) -> None:
        self.file = io.BytesIO()
        self.modules: set[str] = set()  # that it names
        super().__init__(self.file)

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, _CACHED) and value.__module__ == "__main__":  # else sent by name
            return _make_cached, (value.__wrapped__, value.cache_parameters())
        if isinstance(value, CodeType):
            self.modules.update(_imported_by(value))
        reduced = super().reducer_override(value)
        if reduced is NotImplemented:
            named = value.__name__ if isinstance(value, ModuleType) else None
            self.modules.add(str(named or getattr(value, "__module__", "")))
        if reduced is NotImplemented or not isinstance(value, type):
            return reduced
        if issubclass(value, msgspec.Struct):
            return _reduce_struct(value)
        make, arguments, *state = reduced
        untracked = (
            None if isinstance(one, str) and _TRACKING_ID.fullmatch(one) else one
            for one in arguments
        )
        return make, tuple(untracked), *state


class _Canonical(_Copier):
    """Leaves out what differs between processes: a set's order, which equal strings are one
    object, and the file and line of a notebook's cell."""

    def persistent_id(self, value: object) -> object:
        if type(value) is str:
            return value.encode(errors="surrogatepass")
        if isinstance(value, set | frozenset):
            return sorted(value, key=repr)
        if isinstance(value, CodeType):
            names = value.co_names, value.co_varnames, value.co_freevars
            return value.co_code, value.co_exceptiontable, value.co_consts, names
        return None


def _imported_by(code: CodeType) -> Iterator[str]:
    """The modules that a function's import statements name, or may name."""
    module = ""
    for step in dis.get_instructions(code):
        if step.opname == "IMPORT_NAME":
            yield (module := step.argval)
        elif step.opname == "IMPORT_FROM":
            yield f"{module}.{step.argval}"


def _is_name(word: str) -> bool:
    return word.isidentifier() and not keyword.iskeyword(word)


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
