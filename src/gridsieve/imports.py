"""The user's own modules, as opposed to those that are installed."""

import ast
import hashlib
import json
import os
import re
import sys
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import Distribution
from importlib.util import find_spec, resolve_name
from pathlib import Path
from tempfile import TemporaryFile
from types import ModuleType, SimpleNamespace

from gridsieve.errors import InputError

_INSTALLED = {"site-packages", "dist-packages"}
_EDITS_PATH = re.compile(rb"sys\.path|from sys import|addsitedir")
_STANDARD = Path(os.__file__).parent

_kept: dict[str, str | None] = {}  # by module, the digest of its file when it was imported

changes = ExitStack()  # that plug-ins have made to this process's modules; closing it undoes them


def is_source(name: str, file: object) -> bool:
    """Whether a module is Python source from outside the standard library and gridsieve."""
    return str(file).endswith(".py") and _is_foreign(name, file)


def is_local(name: str, file: object) -> bool:
    """Whether a module, native or not, is from outside those and all installed packages."""
    path = Path(str(file))
    return (
        _INSTALLED.isdisjoint(path.parts)
        and _is_foreign(name, file)
        and not any(path in _installed_in(folder) for folder in path.parents)
    )


def _is_foreign(name: str, file: object) -> bool:
    top = name.partition(".")[0]
    if top == __package__ or not isinstance(file, str) or not os.path.isfile(file):
        return False
    return top not in sys.stdlib_module_names or not Path(file).is_relative_to(_STANDARD)


@cache
def _installed_in(folder: Path) -> set[Path]:
    """The files of packages in a folder such as ``pip install --target`` fills."""
    found = map(Distribution.at, folder.glob("*.dist-info")) if os.access(folder, os.R_OK) else []
    return {folder / file for package in found for file in package.files or ()}


def own_modules() -> dict[str, ModuleType]:
    """The local modules in Python that this process has imported."""
    return {
        name: module
        for name, module, file in _imported()
        if module.__name__ == name != "__main__" and is_local(name, file) and is_source(name, file)
    }


def local_modules() -> dict[str, ModuleType]:
    """Those that can be imported again, as a package with native code cannot."""
    native = {name.partition(".")[0] for name, _, file in _imported() if str(file).endswith(".so")}
    return {name: one for name, one in own_modules().items() if name.split(".")[0] not in native}


def _imported() -> list[tuple[str, ModuleType, object]]:
    modules = sys.modules.copy().items()
    return [(name, m, vars(m).get("__file__")) for name, m in modules if type(m) is ModuleType]


def note_kept(file: Path, before: Container[str]) -> None:
    """What a plug-in's file has imported stays, if its package has native code."""
    again = local_modules()
    for name in local_imports(file):
        if name not in before and name in sys.modules and name not in again:
            _kept[name] = digest(name)
        require_current(name)


def require_current(name: str) -> None:
    if name in _kept and _kept[name] != digest(name):
        raise InputError(
            f"{name} has changed since it was imported, and a package with native code cannot be "
            "imported twice. Start Python again, or the worker"
        )


def drop(name: str) -> None:
    """Have the next import run the module's file again."""
    module, (parent, _, last) = sys.modules.pop(name, None), name.rpartition(".")
    if module and getattr(sys.modules.get(parent), "__dict__", {}).get(last) is module:
        delattr(sys.modules[parent], last)


def own_folders(file: Path, added: list[str]) -> list[str]:
    """Those that a plug-in put on the path for its own modules. A library's must stay with it."""
    modules = local_imports(file).values() if added else ()
    if not any(_EDITS_PATH.search(one.read_bytes()) for one in (file, *modules)):
        return []
    return [one for one in added if any(m.is_relative_to(Path(one).absolute()) for m in modules)]


def drop_folder(folder: str) -> None:
    sys.path[:] = [one for one in sys.path if one != folder]


def local_imports(file: Path) -> dict[str, Path]:
    """The local modules that import statements reach from a file, also in its functions.

    Code that edits the path may not have done so yet, so the folders around it are searched too.
    """
    found: dict[str, Path] = {}
    waiting: list[tuple[Path, str | None]] = [(file, None)]
    around: list[str] = []
    while waiting:
        path, package = waiting.pop()
        around += _folders_around(path, tree := parsed(path))
        for name in named(tree, package):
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


def imported_by(files: Iterable[Path]) -> dict[str, ModuleType]:
    """The local modules in this process that the files' import statements reach."""
    names, modules = set[str]().union(*map(local_imports, files)), local_modules()
    return {name: modules[name] for name in sorted(names & modules.keys())}


def root(module: ModuleType) -> str:
    """The folder that a process needs on its path to import the module."""
    depth = module.__name__.count(".") + hasattr(module, "__path__")
    return str(Path(str(module.__file__)).absolute().parents[depth])


def digest(name: str) -> str | None:
    """Of the file that importing this name would run here."""
    if (spec := _find(name)) is None or not os.path.isfile(spec.origin or ""):
        return None
    return hashlib.sha256(Path(str(spec.origin)).read_bytes()).hexdigest()


@contextmanager
def witnessed(scratch: Path) -> Iterator[dict[str, str]]:
    """Fills in, by file, the digest of each local module that this process or a fork imports."""
    found: dict[str, str] = {}
    with TemporaryFile("a+b", buffering=0, dir=scratch) as log:

        def look(name: str, path: Sequence[str] | None, target: object = None) -> None:
            with suppress(OSError, ValueError):  # the import's own affair, or the log is closed
                if (spec := PathFinder.find_spec(name, path)) and is_local(name, spec.origin):
                    file = Path(str(spec.origin)).absolute()
                    content = hashlib.sha256(file.read_bytes()).hexdigest()
                    for one in {file, file.resolve()}:  # a link may be moved, or be a worker's own
                        log.write(f"{json.dumps([str(one), content])}\n".encode())

        sys.meta_path.insert(0, witness := SimpleNamespace(find_spec=look))
        try:
            yield found
        finally:
            sys.meta_path.remove(witness)
        log.seek(0)
        found.update(map(json.loads, log.read().splitlines()[::-1]))  # the first counts


def parsed(file: Path) -> ast.Module:
    with suppress(OSError, SyntaxError, ValueError):  # it is native, or importing it says why
        return ast.parse(file.read_bytes())
    return ast.Module([], [])


def named(tree: ast.AST, package: str | None) -> set[str]:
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
