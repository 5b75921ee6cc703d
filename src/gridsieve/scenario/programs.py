"""The ``[[program]]`` tables: users' own programs as controllers. Nothing is started here."""

import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from gridsieve.scenario.model import Island, Program
from gridsieve.scenario.place import Place, absolute, shown

BOTH_SCREEN = (
    "the island's policy screens too, and would isolate a node for its program's estimates; "
    'choose one that does not, such as policy = "average"'
)


def locate(program: Program, base: Path, place: Place) -> None:
    """Make its files' paths absolute, so that it runs from any folder."""
    for at, word in enumerate(program.command):
        if "\0" in word:
            raise (place / "command" / at).error("has a null character")
        if os.path.isfile(base / word) or (at == 0 and "/" in word):
            program.command[at] = absolute(base / word)
        elif at == 0:
            if (found := shutil.which(word)) is None:
                cause = f"{shown(word)} is neither beside the scenario nor on the PATH"
                cause += "; give each word as an entry of its own" * (" " in word)
                raise (place / "command").error(cause)
            program.command[at] = absolute(Path(found))


def locate_files(names: list[str], base: Path, place: Place) -> list[str]:
    """The absolute paths of the files and folders that a scenario lists for the user's code."""
    for at, name in enumerate(names):
        if not os.path.exists(base / os.path.expanduser(name)):
            raise (place / at).error(f"there is no file or folder {shown(name)}")
    return [absolute(base / os.path.expanduser(name)) for name in names]


def check(programs: list[Program], by_name: Mapping[str, Island], place: Place) -> None:
    taken: set[str] = set()
    for number, program in enumerate(programs):
        here = place / number / "nodes"
        for node in program.nodes:
            island = by_name.get(node.partition("/")[0]) or next(iter(by_name.values()))
            if node not in island.nodes:
                raise here.unknown("node", node, island.nodes)
            if island.nodes.index(node) >= len(island.converters):
                raise here.error(f"{node!r} is a meter, and has no converter to steer")
            if node in taken:
                raise here.error(f"{node!r} has a program already")
            taken.add(node)
