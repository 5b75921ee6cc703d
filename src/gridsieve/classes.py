"""A plug-in's class as a file: the one form that reaches other processes and machines.

A class that can be imported is, and so are the modules that any class uses. The file then sets
whatever the user's own modules hold that an import does not give, such as a changed global.
"""

import base64
import importlib
import keyword
import pickle
import sys
import warnings
from collections.abc import Container, Hashable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from types import CellType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

from networkx.utils import UnionFind

from gridsieve import imports, parts, pickling
from gridsieve.caches import CACHED
from gridsieve.errors import InputError
from gridsieve.parts import ABSENT, Names
from gridsieve.reach import Reach, words_in

_Found = tuple[Names, object, pickling.Copy | None]  # without a copy if it cannot be pickled

_CLASS: Names = ("", "the class")  # in a module that only `load` has
_OPENED = dict, list, tuple, SimpleNamespace, FunctionType, CACHED  # if they cannot be pickled
_UNUSED_BYTES = 2**20  # smaller values go even if no code has a name for them
_originals: WeakValueDictionary[str, type] = WeakValueDictionary()  # by their own fingerprint


class Source(NamedTuple):
    text: bytes
    fingerprint: str  # the same for the same class and globals, in any process
    bearing: str  # the fingerprint of only what can bear on a run


class _Group(NamedTuple):
    """Values that share an object, and so must travel as one. Or one that cannot be pickled."""

    places: list[Names]
    pickled: bytes | None  # empty for what is `_Large`
    fingerprint: str  # or the `parts.outline` of a value that cannot be pickled


class _Large(NamedTuple):
    value: object


class _Frame(NamedTuple):
    """What is compared part by part must first have the same parts."""

    place: Names
    names: set[Any]
    outline: str
    pickled: bytes  # a function whole, for where another is in its place


class _State(NamedTuple):
    found: list[_Found]
    frames: list[_Frame]  # each after its owner's
    reach: Reach
    words: set[str]


def as_source(plug_in: type) -> Source:
    """The class as it is now, with the globals that it uses."""
    try:
        copy, own = pickling.copy(plug_in), pickling.fingerprint(plug_in)
    except Exception as error:
        cause = f"it cannot be sent to the controllers: {error}"
        raise InputError(f"plug-in {plug_in.__name__}: {cause}") from None
    _originals[own] = plug_in
    homes, local = _homes(plug_in), imports.own_modules()
    state, frames, reach, words = _state(local | homes, {*copy.modules, *homes}, copy.words)
    groups = list(_grouped([(_CLASS, plug_in, copy), *state]))
    modules = copy.modules.union(names[0] for names, *_ in state)
    named = sorted(name for name in modules if all(map(_is_name, name.split("."))))
    folders = [str(Path(path).resolve()) for path in sys.path]
    # The working folder may have changed since an import.
    folders += sorted({imports.root(local[name]) for name in local.keys() & modules} - {*folders})
    lines = [
        "import sys",
        f"sys.path += [path for path in {folders!r} if path not in sys.path]",
        *(f"if False: import {name}" for name in named),  # for a sweep to find and watch
        f"from {__name__} import load",
        f"{plug_in.__name__} = load(__file__)\n#",  # a comment is quick to compile, however long
    ]
    sent = own, words, _in_order(frames, plug_in.__module__), frames, groups
    text = "\n".join(lines).encode() + base64.b64encode(pickle.dumps(sent))
    return Source(text, _fingerprint(groups), _fingerprint(_usable(groups, reach)))


def _in_order(frames: list[_Frame], *first: str) -> list[str]:
    """Modules that import each other may work from one end only: the class's, or the last done."""
    framed = {frame.place[0] for frame in frames}
    return [name for name in (*first, *reversed([*sys.modules])) if name in framed]


def _fingerprint(groups: list[_Group]) -> str:
    return pickling.fingerprint(sorted((repr(one.places), one.fingerprint) for one in groups))


def load(file: str) -> Any:
    """What such a file calls. Where the user's own class is there, and unchanged, that runs."""
    return take(base64.b64decode(Path(file).read_bytes().rpartition(b"#")[2]))


def take(pickled: bytes) -> Any:
    """Import the modules, and have them hold what was sent. Gives the class, if one was."""
    own, words, modules, frames, groups = pickle.loads(pickled)
    roots: dict[str, Any] = {name: importlib.import_module(name) for name in modules}
    roots[""] = {_CLASS[1]: _originals.get(own)}
    changes: dict[Names, object] = {}
    lacking = [frame.place for frame in frames if not _fit(frame, roots)]
    for group in (group for group in groups if _differs(group, roots)):
        try:
            changes.update(zip(group.places, pickle.loads(group.pickled or b""), strict=True))
        except Exception:
            if _CLASS in group.places:
                raise
            lacking += group.places
    # Only its own function can fill a closure, so that is its loader.
    closures = {parts.closure_of(names) for names in lacking} - {None}
    shared = [names for names in lacking if parts.closure_of(names) is None]
    left = _left_to_loaders(shared, modules, words) if shared else set()
    if cached := [parts.cached_at(n) for n in changes if parts.cached_at(n) and changes[n]]:
        unsent = {group.places[0][1] for group in groups if group.pickled is None}
        left.update(*map(partial(Reach(modules, words).run_once, unsent=unsent), cached))
    anew = [n for n in (*lacking, *changes) if left & {*n[1:]} or parts.closure_of(n) in closures]
    spare = [names for names in lacking if names not in anew]
    for cause, places in (
        ("changed, but seemingly unused and not sent", spare),
        ("not sent, as their module makes them anew", anew),
    ):
        if places:
            warnings.warn(f"{cause}: {', '.join(map(parts.dotted, places))}", stacklevel=1)
    for names, value in changes.items():
        owner, old = parts.at(roots, names[:-1]), parts.at(roots, names)
        fits = owner is not ABSENT and not any(names[: len(one)] == one for one in lacking)
        if fits and names not in anew and old is not value:
            parts.replace(owner, names[-1], value)
    return parts.at(roots, _CLASS)


def _fit(frame: _Frame, roots: dict[str, Any]) -> bool:
    """Leave in its place what can take the frame's parts, and has no others. False if none can."""
    *path, name = frame.place
    if frame.outline and parts.outline(parts.at(roots, frame.place)) != frame.outline:
        if not frame.pickled or (owner := parts.at(roots, tuple(path))) is ABSENT:
            return False
        parts.replace(owner, name, pickle.loads(frame.pickled))
    owner = parts.at(roots, frame.place)
    for name, value in ({} if isinstance(owner, list | tuple) else parts.of(owner)).items():
        stays = name in frame.names or isinstance(value, ModuleType | CellType)
        if not stays and _counts(owner, name, value):
            parts.replace(owner, name, ABSENT)
    return True


def _counts(owner: object, name: Any, value: object) -> bool:
    """Python sets most names such as ``__doc__`` by itself."""
    return not str(name).startswith("__") or FunctionType in (type(owner), type(value))


def held(modules: dict[str, ModuleType], files: Iterable[Path]) -> str:
    """A fingerprint of what these modules hold, as far as these plug-ins' files can use it."""
    state = _state_for(modules, files)
    return _fingerprint(_usable(_grouped(state.found), state.reach))


def as_sent(modules: dict[str, ModuleType], files: Iterable[Path]) -> bytes:
    """What they hold, for another process to `take`."""
    found, frames, _, words = _state_for(modules, files)
    return pickle.dumps(("", words, _in_order(frames), frames, list(_grouped(found))))


def _state_for(modules: dict[str, ModuleType], files: Iterable[Path]) -> _State:
    return _state(modules, set(modules), set[str]().union(*map(words_in, files)))


def _left_to_loaders(lacking: list[Names], modules: list[str], words: set[str]) -> set[Hashable]:
    """What cannot come here must be made here, by a function that the run can call. All else
    that such a function sets, as a flag `loaded`, must then stay as the import made it."""
    reach = Reach(modules, words)
    setters, left = reach.setters(), set[Hashable]()
    for names in (names for names in lacking if reach.seems_used(names[1])):
        if not (loaders := [assigned for assigned in setters if assigned & {*names[1:]}]):
            raise InputError(
                f"{parts.dotted(names)} has changed since its import, and cannot be sent to the "
                "controllers. Set it in that module's file, or in the class's __init__"
            )
        left.update(*loaders)
    return left


def _usable(groups: Iterable[_Group], reach: Reach) -> list[_Group]:
    """Those that can bear on a run. A sweep resumes whatever the others hold."""
    return [
        group
        for group in groups
        if any(names == _CLASS or reach.may_use(names[1]) for names in group.places)
    ]


def _differs(group: _Group, roots: dict[str, Any]) -> bool:
    return _present(group, roots) != group.fingerprint


def _present(group: _Group, roots: dict[str, Any]) -> str:
    """The fingerprint of what this process has in the group's places."""
    values = [parts.at(roots, names) for names in group.places]
    return parts.outline(values[0]) if group.pickled is None else _fingerprint_of(values)


def _fingerprint_of(values: list[object]) -> str:
    with suppress(Exception):
        return pickling.fingerprint(values)
    return ""


def _grouped(found: list[_Found]) -> Iterator[_Group]:
    joined: UnionFind[Hashable] = UnionFind()
    for names, _, copy in found:
        joined.union(names, *(copy.objects if copy else ()))
    together: dict[object, dict[Names, object]] = {}
    for names, value, copy in found:
        if copy:
            together.setdefault(joined[names], {})[names] = value
    for group in together.values():
        values = list(group.values())
        yield _Group(list(group), pickling.copy(values).pickled, pickling.fingerprint(values))
    for names, value, _ in (one for one in found if not one[2]):
        if isinstance(value, _Large):
            yield _Group([names], b"", _fingerprint_of([value.value]))
        else:
            yield _Group([names], None, parts.outline(value))


def _homes(plug_in: type) -> dict[str, ModuleType]:
    """The modules that define a plug-in are the user's own even if they are installed."""
    names = {base.__module__ for base in plug_in.__mro__ if pickling.is_plug_in(base)}
    homes = {name: sys.modules[name] for name in names & sys.modules.keys() - {"__main__"}}
    return {n: m for n, m in homes.items() if imports.is_source(n, vars(m).get("__file__"))}


def _state(own: dict[str, ModuleType], named: set[str], words: set[str]) -> _State:
    """What the user's `own` modules hold, as far as a plug-in that uses these modules and words
    leads; and all those words. A value leads on to the functions in it, whatever its name."""
    copies: dict[int, pickling.Copy] = {}
    others: set[str] = set()
    while True:
        modules = sorted(named & own.keys())
        reach = Reach(modules, words, others)
        met = [one for name in modules for one in _values(own[name], (name,), own, reach, copies)]
        found = [one for one in met if not isinstance(one, _Frame)]
        used = [(names[1], copy) for names, _, copy in found if copy and reach.may_use(names[1])]
        before = named, words, others
        # A live run imports these, so a function that it does not call must bring none.
        named = named.union(
            reach.imported,
            *(copy.modules for name, copy in used if not reach.never_calls(name)),
        )
        words = words.union(*(copy.words for name, copy in used if reach.seems_used(name)))
        others = others.union(*(copy.words for _, copy in used))
        if (named, words, others) == before:
            return _State(found, [one for one in met if isinstance(one, _Frame)], reach, words)


def _values(
    owner: object,
    names: Names,
    own: Container[str],
    reach: Reach,
    copies: dict[int, pickling.Copy],
    opened: tuple[int, ...] = (),
) -> Iterator[_Found | _Frame]:
    """Its parts. Of large data that no code has a name for, only a fingerprint is to go."""
    yield _frame(owner, names)
    for name, value in parts.of(owner).items():
        place = (*names, name)
        if parts.is_defined_at(place, value):
            yield from _values(value, place, own, reach, copies, opened)
        elif _counts(owner, name, value):
            room = inf if reach.may_use(place[1]) else _UNUSED_BYTES
            try:
                copies[id(value)] = copies.get(id(value)) or pickling.copy(value, room)
                yield place, value, copies[id(value)]
            except pickling.TooLarge:
                yield place, _Large(value), None
            except Exception:  # as for a lock in it: then its parts may yet come
                yield place, value, None
                plain = isinstance(value, _OPENED)
                home = type(value).__module__
                if (plain or home in own or home == "__main__") and id(value) not in opened:
                    yield from _values(value, place, own, reach, copies, (*opened, id(value)))


def _frame(owner: object, place: Names) -> _Frame:
    outline, pickled = "", b""
    if parts.is_defined_at(place, owner):
        outline = parts.outline(owner)
        with suppress(Exception):
            pickled = pickling.copy(pickling.whole(owner), _UNUSED_BYTES).pickled
    return _Frame(place, set(parts.of(owner)), outline, pickled)


def _is_name(word: str) -> bool:
    return word.isidentifier() and not keyword.iskeyword(word)
