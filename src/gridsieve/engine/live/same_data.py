"""All hosts' plug-ins must have read the same modules, and the same data in named folders."""

import hashlib
import math
import os
from collections.abc import Iterable
from contextlib import suppress

from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.peers import Peers
from gridsieve.errors import InputError, SimulatorError
from gridsieve.plugins import data
from gridsieve.plugins.loading import specs

Version = tuple[float, float]  # a file's name and content, as numbers that a meeting can carry


def settle(part: Part, peers: Peers) -> list[Version]:
    """Once all have started. Returns what a host that rejoins must have."""
    if part.alone or not specs(part.scenario):
        return []
    own = _read(part)
    said = peers.meet([number for version in own for number in version]).values
    versions = {one for values in said for one in zip(values[::2], values[1::2], strict=True)}
    try:
        _require_one_each(own, versions)
    except InputError:
        with suppress(SimulatorError):
            peers.meet([])  # so that none leaves before all have seen why
        raise
    return sorted(one for one in versions if one[1] != _number(data.MISSING))  # it may be made yet


def require(part: Part, terms: Terms) -> None:
    if terms.data:
        _require_one_each(_read(part, terms.started_unix), terms.data)


def _read(part: Part, run_began: float = math.inf) -> dict[Version, str]:
    found = part.reads.digests(run_began).items()
    return {(_number(name), _number(one)): name for name, one in found if one != data.OUTPUT}


def _require_one_each(own: dict[Version, str], others: Iterable[Version]) -> None:
    names = {file: name for (file, _), name in own.items()}
    first: dict[float, float] = {}
    for file, content in [*own, *others]:
        if first.setdefault(file, content) != content:
            name = names.get(file, "a file, which those that read it name")
            raise InputError(f"the hosts' plug-ins have read different versions of {name}")


def _number(text: str) -> float:
    return float(int.from_bytes(hashlib.sha256(os.fsencode(text)).digest()[:6]))
