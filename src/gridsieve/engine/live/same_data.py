"""The hosts' copies of the user's files must be the same, with what their plug-ins have found.

Hosts compare code before they meet. Only a start tells the other inputs from logs.
"""

import hashlib
import os
from collections.abc import Iterable
from contextlib import suppress

from gridsieve import plugins
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.peers import Peers
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins.copy import MISSING, OUTPUT
from gridsieve.plugins.named import Role

Version = tuple[float, float]  # a file's name and content, as numbers that a meeting can carry


def settle(part: Part, peers: Peers) -> list[Version]:
    """Once all have started. Returns what a host that rejoins must have."""
    if part.alone or part.copy is None:
        return []
    own = _sealed(part.copy)
    said = peers.meet([number for version in own for number in version]).values
    versions = {one for values in said for one in zip(values[::2], values[1::2], strict=True)}
    try:
        _require_one_each(own, versions)
    except InputError:
        with suppress(SimulatorError):
            peers.meet([])  # so that none leaves before all have seen why
        raise
    _take_outputs(part.copy, versions)
    part.files = plugins.digests(part.scenario)[1]
    return sorted(one for one in versions if one[1] != _number(MISSING))  # it may be made yet


def require(part: Part, terms: Terms) -> None:
    if part.copy:
        _require_one_each(_sealed(part.copy), terms.data)
        _take_outputs(part.copy, terms.data)


def _sealed(copy: plugins.Copy) -> dict[Version, str]:
    copy.seal()
    needed = [name for name, one in copy.digests(Role.CODE, Role.LISTED).items() if one != OUTPUT]
    found = copy.digests() | {"the list of your modules and `files`": ascii(needed)}
    return {(_number(name), _number(digest)): name for name, digest in found.items()}


def _outputs(versions: Iterable[Version]) -> set[float]:
    """The files that the user's code writes on any host."""
    return {file for file, content in versions if content == _number(OUTPUT)}


def _take_outputs(copy: plugins.Copy, versions: Iterable[Version]) -> None:
    """Hosts may share a file system."""
    outputs = _outputs(versions)
    for entry in copy.entries():
        if _number(entry.name) in outputs:
            copy.note_output(entry.path)


def _require_one_each(own: dict[Version, str], others: Iterable[Version]) -> None:
    names, versions = {file: name for (file, _), name in own.items()}, [*own, *others]
    first: dict[float, float] = {}
    outputs = _outputs(versions)
    for file, content in versions:
        if file not in outputs and first.setdefault(file, content) != content:
            name = names.get(file, "a file, which those that read it name")
            raise InputError(f"the hosts have different versions of {name}, or one lacks it")


def _number(text: str) -> float:
    return float(int.from_bytes(hashlib.sha256(os.fsencode(text)).digest()[:6]))
