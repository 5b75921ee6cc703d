"""What a plug-in's run can use of the user's own modules, as far as their source shows."""

import ast
import re
import sys
from collections.abc import Hashable, Iterable, Iterator
from itertools import starmap
from pathlib import Path
from types import ModuleType

from gridsieve.caches import CACHED
from gridsieve.imports import named, parsed

# What finds a value by a name that is worked out.
_LOOKUPS = "globals", "vars", "getattr", "attrgetter", "getmembers", "__dict__", "eval", "exec"


class Reach:
    """The names in a plug-in's `words` and in its modules' functions and classes. Which of those
    functions a run calls is only a guess, which chooses a message or a module, but no value.
    `others` are more names, of code that it does not seem to call."""

    def __init__(
        self, modules: Iterable[str], words: Iterable[str], others: Iterable[str] = ()
    ) -> None:
        statements = {  # with their modules
            statement: module
            for module in map(sys.modules.__getitem__, modules)
            for statement in parsed(Path(str(module.__file__))).body
        }
        waiting = [
            s for s in statements if type(s) is ast.FunctionDef and _is_plain(s, statements[s])
        ]
        self._names: set[Hashable] = set(words)
        self._functions: list[ast.FunctionDef] = []
        for statement in statements:
            for node in () if statement in waiting else _uses(statement):
                self._take(node)
        while called := [function for function in waiting if self.seems_used(function.name)]:
            for function in called:
                self._take(function)
                waiting.remove(function)
        run = ((s, module.__package__) for s, module in statements.items() if s not in waiting)
        self.imported = set[str]().union(*starmap(named, run))
        self._uncalled = {function.name for function in waiting}
        uncalled = (name for function in waiting for name in _names_in(function))
        self._all = self._names.union(uncalled, others)

    def _take(self, node: ast.AST) -> None:
        self._names.update(_names_in(node))
        self._functions += [one for one in ast.walk(node) if type(one) is ast.FunctionDef]

    def may_use(self, name: str) -> bool:
        """False only if no code has this name, and none looks names up."""
        return name in self._all or not self._all.isdisjoint(_LOOKUPS)

    def seems_used(self, name: str) -> bool:
        return name in self._names or not self._names.isdisjoint(_LOOKUPS)

    def never_calls(self, function: str) -> bool:
        """Whether only such functions as this one have its name, and nothing else looks it up."""
        return function in self._uncalled

    def setters(self) -> list[set[Hashable]]:
        """What each function that it can call assigns beyond its own variables."""
        return [set(_assigned(function)) - {None} for function in self._functions]

    def run_once(self, cached: str, unsent: set[Hashable]) -> set[Hashable]:
        """A cached function that gives nothing, or names what is `unsent`, works by its effect.
        Gives its name then, and what it and the functions that it names assign."""
        called = [one for one in self._functions if one.name == cached]
        idle, names = not any(map(_gives_something, called)), set[Hashable]()
        for function in called:  # which grows meanwhile
            names.update(_names_in(function))
            called += [one for one in self._functions if one.name in names and one not in called]
        assigned = {name for function in called for name in _assigned(function)} - {None}
        return {cached, *assigned} if called and (idle or names & unsent) else set()


def words_in(file: Path) -> set[str]:
    """The names in a file, and the words in its strings."""
    names = (name for name in _names_in(parsed(file)) if isinstance(name, str))
    return set(re.findall(r"\w+", " ".join(names)))


def _names_in(node: ast.AST) -> Iterator[Hashable]:
    """A ``getattr`` of a name that is written out looks nothing else up."""
    skipped = set()
    for one in ast.walk(node):  # it comes to a call before its parts
        match one:
            case ast.Call(ast.Name("getattr") as function, [_, ast.Constant(str()), *_]):
                skipped.add(function)
        if one not in skipped:
            yield _last_name(one)


def _uses(node: ast.AST) -> Iterator[ast.AST]:
    """The parts of a module's statement that can be used after its import."""
    match node:
        case ast.FunctionDef() | ast.Lambda() | ast.ClassDef() | ast.alias(asname=str()):
            yield node
        case _:
            yield from (use for child in ast.iter_child_nodes(node) for use in _uses(child))


def _is_plain(function: ast.FunctionDef, module: ModuleType) -> bool:
    """Any decorator but a cache may hand it to a caller that does not name it."""
    return len(function.decorator_list) <= isinstance(vars(module).get(function.name), CACHED)


def _gives_something(function: ast.FunctionDef) -> bool:
    """Something other than None or True, which only say that it is done."""
    results = (one.value for one in ast.walk(function) if isinstance(one, ast.Return))
    return any(one and ast.unparse(one) not in ("None", "True") for one in results)


def _assigned(function: ast.FunctionDef) -> Iterator[Hashable]:
    if "cached_property" in map(_last_name, function.decorator_list):
        yield function.name
    for node in ast.walk(function):
        match node:
            case ast.Global(names):
                yield from names
            case ast.Attribute(ast.Name("self")) if function.name == "__init__":
                pass  # of a new object
            case ast.Attribute(_, name, ast.Store()):
                yield name
            case ast.Subscript(_, ast.Constant(key), ast.Store()):
                yield key
            case ast.Subscript(held, _, ast.Store()) | ast.Attribute(held, "append" | "setdefault"):
                yield _last_name(held)


def _last_name(node: ast.AST) -> Hashable:
    match node:
        case ast.Name(name) | ast.Attribute(_, name) | ast.Constant(str(name)):
            return name
        case ast.FunctionDef(name) | ast.ClassDef(name) | ast.alias(name):
            return name
    return None
