"""A plug-in's class as a file: the one form that reaches other processes and machines."""

import functools
import hashlib
import io
import pickle
import re
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import cloudpickle  # type: ignore[import-untyped]
import msgspec

from gridsieve import imports
from gridsieve.errors import InputError

_TRACKING_ID = re.compile("[0-9a-f]{32}")
_CACHED = type(functools.cache(print))


class Source(NamedTuple):
    text: bytes
    fingerprint: str  # the same for the same class and globals, in any process


def as_source(plug_in: type) -> Source:
    """The class as it is now, with the globals and the user's own modules that it uses.

    Where these hold what cannot be copied, such as a C library, the modules are imported instead.
    """
    try:
        with _by_value():
            return _source(plug_in)
    except Exception:
        try:
            return _source(plug_in)
        except Exception as error:
            cause = f"it cannot be sent to the controllers: {error}"
            raise InputError(f"plug-in {plug_in.__name__}: {cause}") from None


def _source(plug_in: type) -> Source:
    pickled, canonical = _Copier(), _Canonical()
    pickled.dump(plug_in)
    canonical.dump(plug_in)
    pickle.loads(pickled.file.getvalue())
    folders = [str(Path(path).resolve()) for path in sys.path]
    lines = [
        "import pickle, sys",
        f"sys.path += [path for path in {folders!r} if path not in sys.path]",
        *(f"import {name}" for name in sorted(pickled.imported)),
        f"{plug_in.__name__} = pickle.loads({pickled.file.getvalue()!r})\n",
    ]
    return Source("\n".join(lines).encode(), hashlib.sha256(canonical.file.getvalue()).hexdigest())


@contextmanager
def _by_value() -> Iterator[None]:
    already = cloudpickle.list_registry_pickle_by_value()
    with ExitStack() as exits:
        for name, module in imports.local_modules().items():
            if name not in already:
                cloudpickle.register_pickle_by_value(module)
                exits.callback(cloudpickle.unregister_pickle_by_value, module)
        yield


class _Copier(cloudpickle.Pickler):  # type: ignore[misc]
    """Its classes load as new ones. cloudpickle's would be merged into the user's own."""

    def __init__(self) -> None:
        self.file = io.BytesIO()
        self.imported: set[str] = set()  # the local modules that are not copied
        self._copied = {"__main__", *cloudpickle.list_registry_pickle_by_value()}
        self._named = imports.local_modules().keys() - self._copied
        super().__init__(self.file)

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, type | FunctionType | ModuleType):
            module = value.__name__ if isinstance(value, ModuleType) else value.__module__
            self.imported |= {module} & self._named
        if isinstance(value, _CACHED) and value.__module__ in self._copied:  # else sent by name
            return _make_cached, (value.__wrapped__, value.cache_parameters())
        reduced = super().reducer_override(value)
        if not isinstance(value, type) or reduced is NotImplemented:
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


def _make_cached(function: FunctionType, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _reduce_struct(struct: type[msgspec.Struct]) -> tuple[Any, ...]:
    """A Struct gets its fields as it is made, so cloudpickle's empty class cannot be filled in."""
    fields = [
        (one.name, one.type, one.encode_name, one.default, one.default_factory)
        for one in msgspec.structs.fields(struct)
    ]
    methods = {
        name: value
        for name, value in vars(struct).items()
        if isinstance(value, FunctionType | property | classmethod | staticmethod)
    }
    kw_only = len(struct.__match_args__) < len(fields)
    return _make_struct, (struct.__name__, struct.__bases__, fields, methods, kw_only)


def _make_struct(
    name: str,
    bases: tuple[type, ...],
    fields: list[tuple[Any, ...]],
    methods: dict[str, Any],
    kw_only: bool,
) -> type:
    made = [
        (key, kind, msgspec.field(name=alias, default=default, default_factory=factory))  # type: ignore[call-overload]
        for key, kind, alias, default, factory in fields
    ]
    return msgspec.defstruct(name, made, bases=bases, namespace=methods, kw_only=kw_only)
