"""What a plug-in's run can use of the user's own modules, as far as their source shows."""

import ast
import sys
from collections.abc import Hashable, Iterable, Iterator, Sequence
from pathlib import Path

from gridsieve.imports import parsed

_LOOKUPS = "globals", "vars", "getattr", "__dict__", "eval", "exec"  # by a name that is worked out


class Reach:
    """The functions of some modules that a run can call: the methods, those that are kept in a
    table or among the plug-in's `words`, and all that these name in turn."""

    def __init__(self, modules: Iterable[str], words: Iterable[str]) -> None:
        self._names: set[Hashable] = set(words)
        self._functions: list[ast.FunctionDef] = []
        waiting: list[ast.FunctionDef] = []
        found: Sequence[ast.AST] = []
        for name in modules:
            for statement in parsed(Path(str(sys.modules[name].__file__))).body:
                if isinstance(statement, ast.FunctionDef) and not statement.decorator_list:
                    waiting.append(statement)
                else:
                    found = [*found, *_uses(statement)]
        while True:
            for node in found:
                self._names.update(map(_last_name, ast.walk(node)))
                self._functions += [one for one in ast.walk(node) if type(one) is ast.FunctionDef]
            if not (found := [function for function in waiting if self.names(function.name)]):
                break
            waiting = [function for function in waiting if function not in found]

    def names(self, name: str) -> bool:
        return name in self._names

    def may_use(self, name: str) -> bool:
        return self.names(name) or not self._names.isdisjoint(_LOOKUPS)

    def setters(self) -> list[set[Hashable]]:
        """What each function assigns beyond its own variables."""
        return [set(_assigned(function)) - {None} for function in self._functions]


def _uses(node: ast.AST) -> Iterator[ast.AST]:
    """The parts of a module's statement that can be called after its import."""
    if isinstance(node, ast.FunctionDef | ast.Lambda):
        yield node
        return
    for child in ast.iter_child_nodes(node):
        match node, child:
            case ast.Dict() | ast.List() | ast.Tuple(), ast.Name(_, ast.Load()):
                yield child
            case _:
                yield from _uses(child)


def _assigned(function: ast.FunctionDef) -> Iterator[Hashable]:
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
    return None
