"""The objects that a calm round touches, so that they can be fetched all at once on waking.

Hundreds of other processes run between two rounds of a controller, and push its objects out of the
caches. The round would otherwise wait for each in turn. A wrong guess here costs only time.
"""

import gc
from functools import partial
from mmap import mmap
from types import FunctionType
from typing import Final, final

from gridsieve._native import memory, siphash, udp
from gridsieve.control.modes import STEER
from gridsieve.control.neighbor import Neighbor
from gridsieve.control.readings.entry import Entry
from gridsieve.control.readings.flooding import Origin
from gridsieve.control.readings.reading import Reading
from gridsieve.control.readings.supposition import Supposition
from gridsieve.control.readings.survey import Survey
from gridsieve.control.sensing.doubts import Doubts
from gridsieve.control.site import Feeder, Grid, Slowest
from gridsieve.control.trust.exchange import Peer
from gridsieve.control.trust.isolation import Isolation
from gridsieve.control.trust.offers import Offers
from gridsieve.control.wire.keys import Keyring, Keys
from gridsieve.engine.node.lies import Lies
from gridsieve.engine.node.writers import Writer
from gridsieve.faults.weather import Direction

_FOLLOWED: Final = "gridsieve.control", "gridsieve.engine", "gridsieve.faults", "gridsieve.records"
_CALLS: Final = memory.copy, memory.append, memory.sleep_until, siphash.stamp, siphash.check
_CONSTANTS: Final = False, True, *range(udp.BATCH), "", b"", STEER
_BY_NODE: Final = Entry, Origin, Reading, Feeder
_SELDOM_USED: Final = (
    *_BY_NODE,
    Direction,
    Keys,
    Slowest,
    Supposition,
    Offers,
    Lies,
    FunctionType,
    partial,
    mmap,
    type,
    str,
    set,
    dict,
)
_SELDOM: Final = 0
_ALONE: Final = 1
_WITH_PARTS: Final = 2
_USES: Final[dict[type, int]] = {}  # one of those for each class, since a failing test is slow
_referents: Final = gc.get_referents
_WITHOUT_PARTS: Final = tuple, Writer, Peer, Survey
_STEP: Final = 16  # objects: they take about half as long as a round
_LONGEST_LIST: Final = 12  # a longer one has an item for each node, not for each link


@final
class Walk:
    """Finds some objects' parts. One long turn on a full core would cost several rounds."""

    def __init__(self, roots: list[object]) -> None:
        self._found: dict[int, object] = {}
        self._unvisited: list[object] = [*roots, *_CALLS, *_CONSTANTS]

    def step(self) -> bool:
        """True once all are found. They are then fetched after each sleep."""
        found, unvisited = self._found, self._unvisited
        enough = len(found) + _STEP
        while unvisited and len(found) < enough:
            one = unvisited.pop()
            if id(one) not in found:
                found[id(one)] = one
                unvisited += [part for part in _parts(one) if not _is_seldom_used(part)]
        if not unvisited:
            memory.expect(list(found.values()))
        return not unvisited


def expect(roots: list[object]) -> None:
    """A whole walk at once."""
    walk = Walk(roots)
    while not walk.step():
        pass


def gather_code() -> None:
    """Have the compiled modules on huge pages, here and in later forks, if the kernel can.

    A round runs on some 200 small ones, and a fork takes a page fault for each 16 that it meets.
    """
    memory.collapse_library(Grid.turn)


def _parts(one: object) -> list[object]:
    if isinstance(one, Grid):
        return [part for part in _referents(one) if not isinstance(part, (list, bytes))]
    if isinstance(one, Keyring):
        return [one.links, one.rotations, one.generations]
    if isinstance(one, Isolation):
        return [one.commits, one.news, one.rekeyed]
    if isinstance(one, Doubts):
        return [part for part in _referents(one) if isinstance(part, list) and not part]
    if isinstance(one, Neighbor):
        return [one.message, one.holds]
    if isinstance(one, list):
        return one if len(one) <= _LONGEST_LIST else []
    return _referents(one) if _use(one) == _WITH_PARTS else []


def _is_seldom_used(one: object) -> bool:
    return _use(one) == _SELDOM


def _use(one: object) -> int:
    use = _USES.get(type(one))
    if use is None:
        followed = type(one).__module__.startswith(_FOLLOWED) and not isinstance(
            one, _WITHOUT_PARTS
        )
        use = _SELDOM if isinstance(one, _SELDOM_USED) else _WITH_PARTS if followed else _ALONE
        _USES[type(one)] = use
    return use
