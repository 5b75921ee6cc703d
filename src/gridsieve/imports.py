"""The user's own modules, as opposed to those that are installed."""

import ast
import hashlib
import os
import sys
from contextlib import ExitStack, suppress
from functools import cache, partial
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import Distribution
from importlib.util import find_spec, resolve_name
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

_INSTALLED = {"site-packages", "dist-packages"}

changes = ExitStack()  # that plug-ins have made to this process's modules; closing it undoes them


def is_source(name: str, file: object) -> bool:
    """Whether a module is Python source from outside the standard library and gridsieve."""
    theirs = name.partition(".")[0] in {*sys.stdlib_module_names, __package__}
    return not theirs and isinstance(file, str) and file.endswith(".py") and os.path.isfile(file)


def is_local(name: str, file: object) -> bool:
    """Whether it is also from outside all installed packages."""
    path = Path(str(file))
    return (
        _INSTALLED.isdisjoint(path.parts)
        and is_source(name, file)
        and not any(path in _installed_in(folder) for folder in path.parents)
    )


@cache
def _installed_in(folder: Path) -> set[Path]:
    """The files of packages in a folder such as ``pip install --target`` fills."""
    found = map(Distribution.at, folder.glob("*.dist-info")) if os.access(folder, os.R_OK) else []
    return {folder / file for package in found for file in package.files or ()}


def local_modules() -> dict[str, ModuleType]:
    """Those that this process has imported. A package with native code is a library, wherever it
    lies, and cannot be imported twice."""
    modules = {name: one for name, one in sys.modules.copy().items() if type(one) is ModuleType}
    files = {name: vars(module).get("__file__") for name, module in modules.items()}
    native = {name.partition(".")[0] for name, file in files.items() if str(file).endswith(".so")}
    return {
        name: module
        for name, module in modules.items()
        if module.__name__ == name != "__main__"
        and name.partition(".")[0] not in native
        and is_local(name, files[name])
    }


def drop(name: str) -> None:
    """Have the next import run the module's file again."""
    module, (parent, _, last) = sys.modules.pop(name, None), name.rpartition(".")
    if module and getattr(sys.modules.get(parent), "__dict__", {}).get(last) is module:
        delattr(sys.modules[parent], last)


def replace(owner: Any, name: Any, value: object) -> None:
    """Set an item or an attribute, as one of the `changes`."""
    if not isinstance(owner, dict | list | type | FunctionType):
        owner = vars(owner)  # it may be frozen
    if isinstance(owner, dict | list):
        put, take = owner.__setitem__, owner.__delitem__
        old = [owner[name]] if isinstance(owner, list) or name in owner else []
    else:
        put, take = partial(setattr, owner), partial(delattr, owner)
        old = [vars(owner).get(name, getattr(owner, name))] if hasattr(owner, name) else []
    put(name, value)
    changes.callback(put if old else take, name, *old)


def local_imports(file: Path) -> dict[str, Path]:
    """The local modules that import statements reach from a file, also in its functions."""
    found: dict[str, Path] = {}
    waiting: list[tuple[Path, str | None]] = [(file, None)]
    while waiting:
        for name in _named(*waiting.pop()):
            if name not in found and (spec := _find(name)) and is_local(name, spec.origin):
                found[name] = Path(str(spec.origin))
                waiting.append((found[name], spec.parent))
    return dict(sorted(found.items()))


def digest(name: str) -> str | None:
    """Of the file that importing this name would run here."""
    if (spec := _find(name)) is None or not os.path.isfile(spec.origin or ""):
        return None
    return hashlib.sha256(Path(str(spec.origin)).read_bytes()).hexdigest()


def parsed(file: Path) -> ast.Module:
    with suppress(OSError, SyntaxError):  # importing it says what is wrong
        return ast.parse(file.read_bytes())
    return ast.Module([], [])


def _named(file: Path, package: str | None) -> set[str]:
    """Each name that may be a module, with its parents."""
    names = []
    for node in ast.walk(parsed(file)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # a relative one that reaches above its package
                base = resolve_name("." * node.level + (node.module or ""), package)
                names += [f"{base}.{alias.name}" for alias in node.names]
    return {name.rsplit(".", cut)[0] for name in names for cut in range(name.count(".") + 1)}


def _find(name: str) -> ModuleSpec | None:
    """Unlike ``find_spec``, this imports no parent."""
    parent, _, last = name.rpartition(".")
    if not parent:
        with suppress(ValueError):  # such as __main__
            return find_spec(name)
    elif (above := _find(parent)) and above.submodule_search_locations:
        if spec := PathFinder.find_spec(last, list(above.submodule_search_locations)):
            spec.name = name
        return spec
    return None
