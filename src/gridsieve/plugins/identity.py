"""The files, besides plug-ins' own, on which the results of the user's code depend."""

import hashlib
import os
from collections.abc import Iterable, Iterator, Mapping

from gridsieve.plugins.loading import files, specs
from gridsieve.scenario.model import Scenario


def named_files(scenario: Scenario) -> dict[str, str]:
    """A digest for each word of a command or an option that names a file, for a run's mark."""
    found, places = program_digests(scenario), _places(scenario)
    for word in _option_words(scenario):
        copies = file_digests(os.path.join(folder, word) for folder in places)
        if copies:
            found[word] = " ".join(dict.fromkeys(copies.values()))
    return found


def program_digests(scenario: Scenario) -> dict[str, str]:
    """Of each file that a program's command names."""
    words = {word for program in scenario.programs for word in program.command}
    return file_digests(filter(os.path.isabs, sorted(words)))


def named_data(scenario: Scenario) -> list[str]:
    """The paths that a plug-in may make of its options: in the working folder, or beside itself."""
    words = _option_words(scenario)
    return sorted(os.path.join(folder, word) for folder in _places(scenario) for word in words)


def _places(scenario: Scenario) -> list[str]:
    return ["", *map(os.path.dirname, files(scenario))] if specs(scenario) else []


def _option_words(scenario: Scenario) -> list[str]:
    options = [scenario.control_of(island).options for island in scenario.islands]
    options += [island.plant_options for island in scenario.islands]
    options += [event.options for event in scenario.events]
    return sorted(set(words_in(options)) - {""})


def words_in(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, Mapping | list | tuple):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from words_in(item)


def file_digests(paths: Iterable[str]) -> dict[str, str]:
    """Of those that are files and can be read. A program need only be executable."""
    found = {}
    for path in paths:
        if os.path.isfile(path) and os.access(path, os.R_OK):
            with open(path, "rb") as file:
                found[path] = hashlib.file_digest(file, "sha256").hexdigest()
    return found
