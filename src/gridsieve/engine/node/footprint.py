"""The objects that a calm round touches, so that they can be fetched all at once before it.

Hundreds of other controllers may run between two rounds of one, and push its objects out of the
caches. The round would otherwise wait for each in turn. A wrong guess here costs only time.
"""

import gc
from functools import partial
from mmap import mmap
from types import FunctionType
from typing import Final, final

from gridsieve._native import memory, siphash, udp
from gridsieve.control.message import Spare
from gridsieve.control.modes import STEER
from gridsieve.control.neighbor import Neighbor
from gridsieve.control.params import NEVER
from gridsieve.control.policy import Policy
from gridsieve.control.readings.entry import Entry
from gridsieve.control.readings.flooding import Origin
from gridsieve.control.readings.profile import Profile
from gridsieve.control.readings.ranks import Ranks
from gridsieve.control.readings.reading import Reading
from gridsieve.control.readings.supposition import Supposition
from gridsieve.control.readings.survey import Survey
from gridsieve.control.sensing.contacts import ContactCheck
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
_WITHOUT_PARTS: Final = tuple, Writer, Peer, Survey, ContactCheck
_STEP: Final = 16  # objects: they take about half as long as a round
_LONGEST_LIST: Final = 12  # a longer one has an item for each node, not for each link


@final
class Walk:
    """Lists the cache lines of some objects and their parts, a few at a time.

    One long turn on a full core would cost several rounds.
    """

    def __init__(self, roots: list[object]) -> None:
        self.lines = b""  # as ``memory`` takes them
        self._seen: set[int] = set()  # ids, as a message that is held cannot be filled again
        self._unvisited: list[object] = [*roots, *_CALLS, *_CONSTANTS]

    def step(self) -> bool:
        """True once all are listed."""
        found: list[object] = []
        unvisited = self._unvisited
        while unvisited and len(found) < _STEP:
            one = unvisited.pop()
            if id(one) not in self._seen:
                self._seen.add(id(one))
                found.append(one)
                unvisited += [part for part in _parts(one) if not _is_seldom_used(part)]
        arrays = [array for one in found for array in _arrays(one)]
        self.lines = memory.add_lines(self.lines, found, arrays)
        return not unvisited


def lines_of(roots: list[object]) -> bytes:
    """A whole walk at once."""
    walk = Walk(roots)
    while not walk.step():
        pass
    return walk.lines


def expect(roots: list[object]) -> None:
    """Have them fetched after each sleep."""
    memory.expect(lines_of(roots))


def gather_code() -> None:
    """Have the compiled modules on huge pages, here and in later forks, if the kernel can.

    A round runs on some 200 small ones, and a fork takes a page fault for each 16 that it meets.
    """
    memory.collapse_library(Grid.turn)


def _arrays(one: object) -> list[memoryview]:
    """Those that a new reading runs through from end to end. A large island has one each round."""
    if isinstance(one, Ranks):
        return [memoryview(one.values)]
    if isinstance(one, Profile):
        return [memoryview(one.plain)]
    return []


def _parts(one: object) -> list[object]:
    if isinstance(one, Policy):  # any other part is the user's, and may not bear a look
        return [part for part in _referents(one) if _is_ours(type(part))]
    if isinstance(one, Grid):
        return [part for part in _referents(one) if not isinstance(part, (list, bytes))]
    if isinstance(one, Keyring):
        return [one.links, one.rotations]
    if isinstance(one, Isolation):
        return [one.commits, one.news, one.rekeyed]
    if isinstance(one, Doubts):
        return [part for part in _referents(one) if part == [] or isinstance(part, ContactCheck)]
    if isinstance(one, Neighbor):
        has_previous = one.previous.round != NEVER  # only a user's policy is shown that
        return [one.message, one.holds, *([one.previous] if has_previous else [])]
    if isinstance(one, list):
        return one if len(one) <= _LONGEST_LIST else []
    return _referents(one) if _use(one) == _WITH_PARTS else []


def _is_seldom_used(one: object) -> bool:
    if isinstance(one, Spare):  # it serves only a user's policy
        return one.message.round == NEVER
    return _use(one) == _SELDOM


def _is_ours(kind: type) -> bool:
    return issubclass(kind, Policy) or str(kind.__module__).startswith(_FOLLOWED)


def _use(one: object) -> int:
    use = _USES.get(type(one))
    if use is None:
        followed = _is_ours(type(one)) and not isinstance(one, _WITHOUT_PARTS)
        use = _SELDOM if isinstance(one, _SELDOM_USED) else _WITH_PARTS if followed else _ALONE
        _USES[type(one)] = use
    return use
