"""Which files a scenario names for the user's code, and which files are the user's at all."""

import ast
import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from enum import StrEnum
from functools import lru_cache
from importlib.machinery import ModuleSpec, PathFinder
from importlib.metadata import Distribution
from importlib.util import resolve_name
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from gridsieve.plugins import originals
from gridsieve.scenario import classes
from gridsieve.scenario.model import Scenario

_SCRIPT = re.compile(r"\.(py|sh|js|lua|pl|rb|jl|jar|wasm|elf|so)$")
_BETWEEN_PATHS = re.compile(r"""^-\w|[\s=,:;<>|&'"]""")
_PREFIXES = {"/", "/usr", "/usr/local", sys.prefix, sys.base_prefix}
_PACKAGES = "/site-packages/", "/dist-packages/", ".dist-info/"
_SYSTEM = (
    *("/proc/", "/sys/", "/dev/", "/etc/", f"{Path(__file__).parents[1]}/"),
    *(os.path.join(at, name, "") for at in _PREFIXES for name in ("bin", "lib", "lib64", "share")),
)


class Role(StrEnum):
    CODE = "code"  # a plug-in, a program, or a module of either
    LISTED = "listed"  # under `files`; or a module that a program imports from where it is
    NAMED = "named"  # by an option or a program's argument, so it may also be a log
    FOUND = "found"  # when the code first opened it


class Wanted(NamedTuple):
    path: str
    role: Role
    word: str = ""  # the option that names it from any working folder, as "~/gains" does
    is_of_a_program: bool = False


def specs(scenario: Scenario) -> list[str]:
    """Each plug-in that the scenario names: a ``file.py:Class``, or a class of the caller's."""
    policies = (scenario.control_of(island).policy for island in scenario.islands)
    names = [*policies, *(event.attack or "" for event in scenario.events)]
    names += [island.plant or "" for island in scenario.islands]
    return [name for name in dict.fromkeys(names) if ":" in name]


def files(scenario: Scenario) -> list[str]:
    named = (spec for spec in specs(scenario) if not classes.is_spec(spec))
    return sorted({spec.rpartition(":")[0] for spec in named})


def has_users_code(scenario: Scenario) -> bool:
    return bool(specs(scenario) or scenario.programs)


def homes(scenario: Scenario) -> list[str]:
    """The folders of the plug-ins and programs. Those of a link's target count too."""
    code = [*files(scenario), *filter(is_users, _program_files(scenario))]
    forms = os.path.abspath, os.path.realpath
    return [os.path.dirname(form(file)) for file in code for form in forms]


def wanted(scenario: Scenario) -> Iterator[Wanted]:
    """The code comes first. What an option names need not exist."""
    programs = {program.command[0] for program in scenario.programs}
    arguments = _program_files(scenario)
    code = [word for word in arguments if word in programs or _SCRIPT.search(word)]
    scripts = [Path(file) for file in arguments if is_users(file)]
    for file in [*code, *(one for script in scripts for one in _modules_of(script, late=False))]:
        yield Wanted(file, Role.CODE, is_of_a_program=True)
    for file in files(scenario):
        yield Wanted(os.path.abspath(file), Role.CODE)
        yield from (Wanted(one, Role.CODE) for one in _modules_of(Path(file), os.getcwd()))
    for command in {tuple(program.command) for program in scenario.programs}:
        yield from (Wanted(one, Role.LISTED) for one in working_modules(command))
    for listed in scenario.files:
        yield from (Wanted(file, Role.LISTED) for file in _files_in(listed))
    for path in paths_in(word for program in scenario.programs for word in program.command):
        if path in arguments or (os.path.isfile(path) and is_users(path)):
            yield Wanted(path, Role.NAMED)
    for named in option_paths(scenario):
        if not os.path.isdir(named.path):
            yield named
        if os.path.isfile(edits := f"{named.path}-wal") and os.path.getsize(edits):  # SQLite's
            yield Wanted(edits, Role.NAMED)


def option_paths(scenario: Scenario) -> Iterator[Wanted]:
    """Each path that a plug-in may make of an option: in the working folder, or beside itself."""
    if not specs(scenario):
        return
    options = [scenario.control_of(island).options for island in scenario.islands]
    options += [island.plant_options for island in scenario.islands]
    options += [event.options for event in scenario.events if ":" in (event.attack or "")]
    folders = ["", *map(os.path.dirname, files(scenario))]
    for word in sorted(set(words_in(options))):
        if word.startswith(("/", "~/")):
            yield Wanted(os.path.abspath(os.path.expanduser(word)), Role.NAMED, word)
        elif word and "\0" not in word:
            for folder in folders:
                yield Wanted(os.path.abspath(os.path.join(folder, word)), Role.NAMED)


def words_in(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, Mapping):  # a key without these signs is just an option's name
        yield from words_in([*(key for key in value if {".", "/"} & {*str(key)}), *value.values()])
    elif isinstance(value, list | tuple):
        for item in value:
            yield from words_in(item)


def paths_in(command: Iterable[str]) -> list[str]:
    """All that a program may make of its words, as of ``--gains=FILE`` or ``sh -c "run FILE"``."""
    parts = (one for word in command for one in (word, *_BETWEEN_PATHS.split(word)))
    return sorted({os.path.abspath(one) for one in parts if one})


def _program_files(scenario: Scenario) -> list[str]:
    words = {word for program in scenario.programs for word in program.command}
    return sorted(word for word in words if os.path.isabs(word) and os.path.isfile(word))


def _files_in(path: str) -> Iterator[str]:
    """A folder's hidden files are left out, and so are the results of runs and sweeps."""
    if not os.path.isdir(path):
        yield path
    seen = set()  # as a link may lead back up
    for folder, below, names in os.walk(path, followlinks=True):
        below[:] = sorted(name for name in below if not is_hidden(name))
        if os.path.realpath(folder) in seen or {"run.json", "sweep.json"}.intersection(names):
            below.clear()
        else:
            seen.add(os.path.realpath(folder))
            yield from (os.path.join(folder, name) for name in sorted(names) if not is_hidden(name))


def is_hidden(path: str) -> bool:
    return "/." in f"/{path}" or "__pycache__" in path


def is_users(path: str) -> bool:
    """Whether a file is from outside the system, gridsieve and all installed packages."""
    is_systems = path.startswith(_SYSTEM) and not path.startswith("/dev/shm/")
    if is_systems or any(part in path for part in _PACKAGES):
        return False
    return _is_not_installed(path)


@lru_cache(4096)
def _is_not_installed(path: str) -> bool:
    """Some other environment may hold it, or a folder such as ``pip install --target`` fills."""
    file = Path(path)
    marks = (file.parent.parent / mark for mark in ("pyvenv.cfg", "conda-meta"))
    if file.parent.name == "bin" and any(map(os.path.exists, marks)):
        return False
    return not any(file in _installed_in(folder) for folder in file.parents)


@lru_cache(4096)
def _installed_in(folder: Path) -> set[Path]:
    with suppress(OSError, ValueError):
        found = map(Distribution.at, folder.glob("*.dist-info"))
        return {folder / file for package in found for file in package.files or ()}
    return set()


def working_modules(command: Sequence[str]) -> Iterator[str]:
    """All that a program may import. Late or from the working folder, it gets the originals."""
    for file in filter(is_users, filter(os.path.isfile, paths_in(command))):
        yield from _modules_of(Path(file), os.getcwd())
    for option, name in pairwise(" ".join(command).split()):
        if option == "-m":
            yield from _reached(_with_parents([f"{name}.__main__"]), [os.getcwd()])


def _modules_of(script: Path, *folders: str, late: bool = True) -> list[str]:
    script = script.resolve()
    return _reached(_imported_by(script, None, late), [str(script.parent), *folders], late)


def _reached(names: set[str], folders: list[str], late: bool = True) -> list[str]:
    """The files of these modules in these folders, and of those that they import there."""
    found: dict[str, str] = {}
    waiting = list(names)
    while waiting:
        name = waiting.pop()
        if name in found or name.partition(".")[0] in sys.stdlib_module_names:
            continue
        if (spec := _find(name, folders)) and spec.origin and is_users(spec.origin):
            found[name] = spec.origin
            waiting += _imported_by(Path(spec.origin), spec.parent, late)
    return sorted(filter(os.path.isfile, found.values()))


def _imported_by(file: Path, package: str | None, late: bool) -> set[str]:
    """Each name in its import statements that may be a module, with its parents."""
    if file.suffix not in (".py", ""):
        return set()
    try:
        with originals.opened(str(file)) as source:
            tree = ast.parse(source.read())
    except (OSError, SyntaxError, ValueError):  # it is no Python, or loading it says why
        return set()
    names = []
    for node in ast.walk(tree) if late else tree.body:  # a late one is not at the top level
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # a relative one that reaches above its package
                base = resolve_name("." * node.level + (node.module or ""), package)
                names += [f"{base}.{alias.name}" for alias in node.names]
    return _with_parents(names)


def _with_parents(names: list[str]) -> set[str]:
    return {name.rsplit(".", cut)[0] for name in names for cut in range(name.count(".") + 1)}


def _find(name: str, folders: Sequence[str]) -> ModuleSpec | None:
    """Unlike ``find_spec``, this imports no parent."""
    parent, _, last = name.rpartition(".")
    if parent:
        above = _find(parent, folders)
        folders = list(above.submodule_search_locations or ()) if above else []
    if spec := PathFinder.find_spec(last, folders):
        spec.name = name
    return spec
