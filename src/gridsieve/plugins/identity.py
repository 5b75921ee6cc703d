"""The files, besides plug-ins' own, on which the results of the user's code depend."""

import hashlib
import os
import re
import stat
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from glob import glob
from pathlib import Path

from gridsieve.errors import SimulatorError
from gridsieve.plugins import imports, opens
from gridsieve.plugins.loading import files, specs
from gridsieve.scenario.model import Scenario

_CODE = re.compile(r"\.(py|sh|js|lua|pl|rb|jl|jar|wasm|elf|so)$")


def named_files(scenario: Scenario) -> dict[str, str]:
    """A digest for each word of a command or an option that names a file, for a run's mark."""
    copies = {}
    for word, paths in named_paths(scenario).items():
        edits = [log for one in paths if os.path.isfile(log := f"{one}-wal")]  # of SQLite
        copies[word] = file_digests([*paths, *filter(os.path.getsize, edits)]).values()
    return {word: " ".join(dict.fromkeys(found)) for word, found in copies.items() if found}


class Writes:
    """Tells the named files that are output from those that are data. Make it before the start."""

    def __init__(self, scenario: Scenario) -> None:
        self._paths = named_paths(scenario)
        self._before = {word: _versions(paths) for word, paths in self._paths.items()}

    def found(self, processes: Iterable[int]) -> set[str]:
        """The words whose files have changed since, or that these processes can only write."""
        writing: list[str] = []
        for pid in processes:
            for link in glob(f"/proc/{pid}/fd/*"):
                with suppress(OSError):  # it has just been closed
                    if os.lstat(link).st_mode & (stat.S_IRUSR | stat.S_IWUSR) == stat.S_IWUSR:
                        writing.append(link)
        held = _versions(writing)
        untouched = {word: versions - held for word, versions in self._before.items()}
        return {word for word, paths in self._paths.items() if _versions(paths) != untouched[word]}


def output_noter(named: Mapping[str, list[str]], notes: Path) -> opens.Watcher:
    """Adds a line with each word whose file is opened for output."""
    words = {os.path.realpath(path): word for word, paths in named.items() for path in paths}

    def see(path: str, is_output: bool) -> None:
        if is_output and (word := words.pop(os.path.realpath(path), None)):
            with notes.open("ab", 0) as file:
                file.write(os.fsencode(f"{word}\n"))

    return see


def noted_outputs(notes: Path) -> list[str]:
    return os.fsdecode(notes.read_bytes()).split("\n") if notes.is_file() else []


def _versions(paths: Iterable[str]) -> set[tuple[int, ...]]:
    found: set[tuple[int, ...]] = set()
    for path in paths:
        with suppress(OSError, ValueError):  # the word names no file
            file = os.stat(path)
            found.add((file.st_dev, file.st_ino, file.st_size, file.st_mtime_ns))
    return found


def named_paths(scenario: Scenario) -> dict[str, list[str]]:
    found = {word: [word] for word in program_paths(scenario)}
    if folders := places(scenario):
        for word in _option_words(scenario):
            path = os.path.expanduser(word) if word.startswith("~/") else word
            found[word] = [os.path.join(folder, path) for folder in folders]
    return found


class Stamps:
    """Some files as they are now. A restart that read others would mix two versions in one run."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._stamps = {path: (_versions([path]), file_digests([path])) for path in paths}

    def require(self) -> None:
        for path, (version, digest) in self._stamps.items():
            if _versions([path]) != version and file_digests([path]) != digest:
                raise SimulatorError(f"{os.path.realpath(path)} has changed since the run began")


class Builds:
    """The programs' code as the run began. Any other file in a command may be its output."""

    def __init__(self, scenario: Scenario) -> None:
        words = _command_paths(scenario)
        programs = (program.command[0] for program in scenario.programs)
        self._named = Stamps({*programs, *filter(_CODE.search, words)})
        self._modules = {word: {one: Stamps([one]) for one in _modules_of(word)} for word in words}

    @contextmanager
    def starting(self, command: Iterable[str]) -> Iterator[None]:
        """A module that is written while its script starts is that script's output."""
        self._named.require()
        modules = (one for word in command for one in self._modules.get(word, {}).items())
        before = [(path, _versions([path]), stamp) for path, stamp in modules]
        try:
            yield
        finally:
            for path, version, stamp in before:
                if _versions([path]) == version:
                    stamp.require()


def program_digests(scenario: Scenario) -> dict[str, str]:
    """Of each file that a program's command names."""
    return file_digests(program_paths(scenario))


def program_paths(scenario: Scenario) -> list[str]:
    """With the modules that a Python script imports from beside itself."""
    return sorted({one for word in _command_paths(scenario) for one in (word, *_modules_of(word))})


def _command_paths(scenario: Scenario) -> set[str]:
    return {word for one in scenario.programs for word in one.command if os.path.isabs(word)}


def _modules_of(word: str) -> list[str]:
    if not (word.endswith(".py") and os.path.isfile(word)):
        return []
    modules = imports.local_imports(Path(word), folder := os.path.dirname(word)).values()
    return [str(one) for one in modules if one.is_relative_to(folder)]


def named_data(scenario: Scenario) -> list[str]:
    """The paths that a plug-in may make of its options: in the working folder, or beside itself."""
    words = _option_words(scenario)
    return sorted(os.path.join(folder, word) for folder in places(scenario) for word in words)


def places(scenario: Scenario) -> list[str]:
    return ["", *map(os.path.dirname, files(scenario))] if specs(scenario) else []


def _option_words(scenario: Scenario) -> list[str]:
    options = [scenario.control_of(island).options for island in scenario.islands]
    options += [island.plant_options for island in scenario.islands]
    options += [event.options for event in scenario.events]
    return sorted(set(words_in(options)) - {""})


def words_in(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, Mapping):  # a key without these signs is just an option's name
        yield from words_in([*(key for key in value if {".", "/"} & {*str(key)}), *value.values()])
    elif isinstance(value, list | tuple):
        for item in value:
            yield from words_in(item)


def file_digests(paths: Iterable[str]) -> dict[str, str]:
    """Of those that are files and can be read. A program need only be executable."""
    found = {}
    for path in paths:
        if os.path.isfile(path) and os.access(path, os.R_OK):
            with open(path, "rb") as file:
                found[path] = hashlib.file_digest(file, "sha256").hexdigest()
    return found
