"""The user's own modules, as opposed to those that are installed."""

import ast
import hashlib
import json
import os
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import Distribution
from importlib.util import find_spec, resolve_name
from pathlib import Path
from tempfile import TemporaryFile

INSTALLED = {"site-packages", "dist-packages"}
_EDITS_PATH = re.compile(rb"sys\.path|from sys import|addsitedir")
_STANDARD = Path(os.__file__).parent


def is_local(name: str, file: object) -> bool:
    """Whether a module, native or not, is from outside Python, gridsieve and installed packages."""
    path = Path(str(file))
    return (
        INSTALLED.isdisjoint(path.parts)
        and _is_foreign(name, file)
        and not any(path in _installed_in(folder) for folder in path.parents)
    )


def _is_foreign(name: str, file: object) -> bool:
    top = name.partition(".")[0]
    if top == "gridsieve" or not isinstance(file, str) or not os.path.isfile(file):
        return False
    return top not in sys.stdlib_module_names or not Path(file).is_relative_to(_STANDARD)


@cache
def _installed_in(folder: Path) -> set[Path]:
    """The files of packages in a folder such as ``pip install --target`` fills."""
    found = map(Distribution.at, folder.glob("*.dist-info")) if os.access(folder, os.R_OK) else []
    return {folder / file for package in found for file in package.files or ()}


def local_imports(file: Path, *folders: str) -> dict[str, Path]:
    """The local modules that import statements reach from a file, also in its functions.

    Code that edits the path may not have done so yet, so the folders around it are searched too.
    """
    found: dict[str, Path] = {}
    waiting: list[tuple[Path, str | None]] = [(file, None)]
    around = list(folders)
    while waiting:
        path, package = waiting.pop()
        around += _folders_around(path, tree := _parsed(path))
        for name in _named(tree, package):
            if name not in found and (spec := _find(name, around)) and is_local(name, spec.origin):
                found[name] = Path(str(spec.origin))
                waiting.append((found[name], spec.parent))
    return dict(sorted(found.items()))


def _folders_around(file: Path, tree: ast.Module) -> list[str]:
    """Its own and the one above, and those in either that it names, if it edits the path."""
    if not tree.body or not _EDITS_PATH.search(file.read_bytes()):
        return []
    texts = (str(node.value) for node in ast.walk(tree) if isinstance(node, ast.Constant))
    words = ["", *sorted(set(re.findall(r"[\w-]+", " ".join(texts))))]
    near = (os.path.join(one, word) for one in file.absolute().parents[:2] for word in words)
    return list(filter(os.path.isdir, near))


def origin(name: str) -> str | None:
    """The file that importing this name would run here."""
    spec = _find(name)
    return spec.origin if spec else None


def watch(see: Callable[[str, Path], object]) -> MetaPathFinder:
    """Tell the name and file of each local module that this process or a fork imports."""

    class Witness(MetaPathFinder):
        def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> None:
            with suppress(OSError, ValueError):  # the import's own affair, or the log is closed
                if (spec := PathFinder.find_spec(name, path)) and is_local(name, spec.origin):
                    see(name, Path(str(spec.origin)).absolute())

    sys.meta_path.insert(0, witness := Witness())
    return witness


@contextmanager
def witnessed(scratch: Path) -> Iterator[dict[str, str]]:
    """Fills in, by file, the digest of each such module."""
    found: dict[str, str] = {}
    with TemporaryFile("a+b", buffering=0, dir=scratch) as log:

        def see(name: str, file: Path) -> None:
            content = hashlib.sha256(file.read_bytes()).hexdigest()
            for one in {file, file.resolve()}:  # a link may be moved, or be a worker's own
                log.write(f"{json.dumps([str(one), content])}\n".encode())

        witness = watch(see)
        try:
            yield found
        finally:
            sys.meta_path.remove(witness)
        log.seek(0)
        found.update(map(json.loads, log.read().splitlines()[::-1]))  # the first counts


def _parsed(file: Path) -> ast.Module:
    with suppress(OSError, SyntaxError, ValueError):  # it is native, or importing it says why
        return ast.parse(file.read_bytes())
    return ast.Module([], [])


def _named(tree: ast.AST, package: str | None) -> set[str]:
    """Each name in its import statements that may be a module, with its parents."""
    names = []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # a relative one that reaches above its package
                base = resolve_name("." * node.level + (node.module or ""), package)
                names += [f"{base}.{alias.name}" for alias in node.names]
    return {name.rsplit(".", cut)[0] for name in names for cut in range(name.count(".") + 1)}


def _find(name: str, more_folders: Sequence[str] = ()) -> ModuleSpec | None:
    """Unlike ``find_spec``, this imports no parent."""
    parent, _, last = name.rpartition(".")
    if not parent:
        with suppress(ValueError):  # such as __main__
            return find_spec(name) or PathFinder.find_spec(name, more_folders)
    elif (above := _find(parent, more_folders)) and above.submodule_search_locations:
        if spec := PathFinder.find_spec(last, list(above.submodule_search_locations)):
            spec.name = name
        return spec
    return None
