"""The ``[[event]]`` tables of a file: which keys each kind takes, and whom it may name."""

import os
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from gridsieve.scenario import bursts, classes, false_data, islands
from gridsieve.scenario.attacks import ATTACKS, PLUG_IN, SHAPE_KEYS, VALUES, traits
from gridsieve.scenario.defaults import without_defaults
from gridsieve.scenario.kinds import KINDS, RESTORABLE
from gridsieve.scenario.model import Event, Island
from gridsieve.scenario.place import Place, absolute, shown
from gridsieve.scenario.waveform import SHAPES

SENSORS = ("voltage", "current", "line")
CONTACT_FAULTS = ("stuck", "dead")  # a contact has no size to be off by
CRASH_DISKS = ("keep", "unsynced", "old", "empty", "damaged")
SLOW_DISK_MS = 500.0


class Draw(Struct, kw_only=True):
    """An event's request for nodes drawn from the seed."""

    island: str  # a name or a glob
    count: Annotated[int, Meta(ge=1)] | None = None  # left out, for a load: every bus


_PLAIN_KEYS = (*Event.__struct_fields__, *Draw.__struct_fields__)
KEYS = (*_PLAIN_KEYS, "channel", *bursts.KEYS)


def read(table: Mapping[str, Any], base: Path | None, place: Place) -> tuple[Event, Draw | None]:
    """Check one table by itself. A plug-in's path is looked up from `base`, if there is one."""
    table = false_data.translate(table, place)
    for key in table:
        if key not in _PLAIN_KEYS and (key != "channel" or _keys_of(table.get("do"))):
            raise (place / key).unknown("key", key, _keys_of(table.get("do")) or KEYS)
    (place / "do").choose("event", table.get("do"), [*KINDS, false_data.DO])
    asked = {key: table[key] for key in Draw.__struct_fields__ if key in table}
    event = place.convert({key: table[key] for key in table if key not in asked}, Event)

    what, own = _own_keys(event, base, place)
    whom = [*event.kind.names, *["count"] * ("island" in event.kind.names)]
    ways = ", or ".join(name.replace("island", "island and count") for name in event.kind.names)
    for key in ("nodes", *asked):
        if table.get(key) and key not in whom:
            raise (place / key).error(f"{what} has no {key}; give {ways}")
    for key in without_defaults(table, Event):
        if key not in ("at", "do", *whom, *own):
            takes = f"; it takes {', '.join(own)}" if own else ""
            raise (place / key).error(f"{what} has no {key}{takes}")
    _complete(event, table, own, what, place)

    event.nodes = list(dict.fromkeys(event.nodes))
    is_directed = event.do == "intercept"
    event.links = list(dict.fromkeys(event.links)) if is_directed else islands.distinct(event.links)
    event.lines = islands.distinct(event.lines)
    if bool(event.nodes) + bool(event.links) + bool(event.lines) + bool(asked) != 1:
        either = "either " if event.kind.names[1:] else ""
        raise (place / event.kind.names[0]).error(f"give {either}{ways}")
    draw = place.convert(asked, Draw) if asked else None
    if draw and draw.count is None and not event.kind.any_bus:
        raise (place / "count").error("missing; say how many nodes to draw in each island")
    return event, draw


def _keys_of(do: object) -> list[str]:
    """All that some event of this kind takes, if it is a kind."""
    if not isinstance(do, str) or (kind := KINDS.get(do)) is None:
        return []
    keys = ["at", "do", *kind.names, *["count"] * ("island" in kind.names), *kind.keys]
    varieties = kind.faults
    if "attack" in kind.keys:
        varieties = {name: attack.event_keys for name, attack in ATTACKS.items()}
    return list(dict.fromkeys(keys + [key for more in varieties.values() for key in more]))


def _own_keys(event: Event, base: Path | None, place: Place) -> tuple[str, tuple[str, ...]]:
    """What to call the event in a message, and the keys that its kind and variety take."""
    keys = event.kind.keys
    if "attack" in keys:
        event.attack = built_in_or_plug_in("attack", event.attack, ATTACKS, base, place / "attack")
        if event.traits.drives:
            keys = tuple(key for key in keys if key != "every")
        return f"the {event.attack} attack", keys + event.traits.event_keys
    if faults := event.kind.faults:
        fault = (place / "fault").choose("fault", event.fault, faults)
        return f"the {event.do} fault {fault!r}", keys + faults[fault]
    return f"{'an' if event.do == 'intercept' else 'a'} {event.do} event", keys


def _complete(
    event: Event, table: Mapping[str, Any], own: tuple[str, ...], what: str, place: Place
) -> None:
    """Require the keys that have no default, fill in the others, and check their values."""
    if event.attack is None or event.attack in ATTACKS:  # a plug-in needs none of its keys
        for group in (VALUES, ("age",), ("size",), ("scale",), ("max_kw", "min_kw")):
            if group[0] in own and all(table.get(key) is None for key in group):
                raise (place / group[0]).error(f"missing; {what} needs {' or '.join(group)}")
        if "direction" in own and event.direction is None:
            event.direction = 1
    if event.fault == "slow" and not event.delay_ms:
        event.delay_ms = SLOW_DISK_MS
    if event.shape is not None:
        (place / "shape").choose("shape", event.shape, SHAPES)
    if "sensor" in own:
        (place / "sensor").choose("sensor", event.sensor, (*SENSORS, "contact"))
    if event.sensor == "contact":
        (place / "fault").choose("fault of a contact", event.fault, CONTACT_FAULTS)
    (place / "disk").choose("disk", event.disk, CRASH_DISKS)
    if event.direction not in (None, 1, -1):
        raise (place / "direction").error(f"expected 1 or -1, got {event.direction}")
    if event.fault == "noise" and event.size is not None and event.size < 0:
        raise (place / "size").error(f"noise cannot be negative, got {event.size}")
    islands.check_limits(event.min_kw, event.max_kw, place)
    if event.until is not None and event.until <= event.at:
        raise (place / "until").error(f"must come after at = {event.at}, got {event.until}")


def keys_to_drop(old: object, new: str) -> list[str]:
    """The keys that a hijack loses when an override gives it another attack."""
    if old == new:
        return []
    taken = traits(new).event_keys
    return ["options", *(key for key in PLUG_IN.keys + SHAPE_KEYS if key not in taken)]


def built_in_or_plug_in(
    what: str,
    spec: str | None,
    built_in: Collection[str],
    base: Path | None,
    place: Place,
) -> str:
    """A built-in name, or ``file.py:Class`` with its path made absolute. Nothing is imported."""
    if spec is None or not (":" in spec or spec.endswith(".py")):
        return place.choose(what, spec, built_in)
    if classes.is_spec(spec):
        return spec
    file, _, name = spec.rpartition(":")
    if not (file.endswith(".py") and name.isidentifier() and file.isprintable()):
        raise place.error(f'a plug-in is written "file.py:Class", got {shown(spec)}')
    if base is None:
        return spec
    path = absolute(base / file)
    if not os.path.isfile(path):
        raise place.error(f"the plug-in's file {path} does not exist")
    return f"{path}:{name}"


def check_names(event: Event, by_name: Mapping[str, Island], place: Place) -> None:
    """Refuse an event that names a node, a link or a line that is not there."""
    here = place / ("links" if event.links else "lines" if event.lines else "nodes")
    for node in event.named:
        island_name, slash, name = node.partition("/")
        if not slash:
            example = next(iter(by_name.values())).nodes[0]
            raise here.error(f"unknown node {shown(node)}; write a full name such as {example!r}")
        if island_name not in by_name:
            raise here.unknown(f"node {shown(node)}: no island", island_name, by_name)
        island = by_name[island_name]
        if any(meter.name == name for meter in island.meters):
            if not event.can_hit_a_meter:
                what = "current sensor" if event.sensor else "converter, load or line"
                raise here.error(f"{node!r} is a meter, and has no {what} of its own")
            continue
        bus = next((bus for bus in island.buses if bus.name == name), None)
        if bus is None:
            raise here.unknown("node", node, island.points)
        if bus.rating_kw is None and not (event.kind.any_bus or event.lines):
            raise here.error(f"{node!r} has no converter, so only a load or line event can name it")
        if event.sensor == "line" and not island.lines:
            raise here.error(f"{node!r} has no line, and so no line sensor")
    for a, b in event.links:
        island = by_name[a.partition("/")[0]]
        nodes = island.nodes
        linked = [nodes[other] for other in island.neighbors()[nodes.index(a)]]
        if b not in linked:
            cause = f"no link joins {a!r} and {b!r}; {a!r} links to {', '.join(linked) or 'nobody'}"
            raise here.error(cause)
    for a, b in event.lines:
        island_name, _, name = a.partition("/")
        ends = [(line.start, line.end) for line in by_name[island_name].lines]
        wired = [f"{island_name}/{y if x == name else x}" for x, y in ends if name in (x, y)]
        if b not in wired:
            cause = (
                f"no line joins {a!r} and {b!r}; {a!r} has lines to {', '.join(wired) or 'none'}"
            )
            raise here.error(cause)


def check_reinstatements(events: list[Event], place: Place) -> None:
    """An operator reinstates only a node that has been cleaned."""
    hijacks = [(number, event) for number, event in enumerate(events) if event.do == "hijack"]
    for number, order in enumerate(events):
        if order.do != "reinstate":
            continue
        for other, hijack in hijacks:
            if hijack.active(order.at) and (both := set(hijack.nodes) & set(order.nodes)):
                raise (place / number / "at").error(
                    f"{min(both)!r} is still hijacked in round {order.at}; "
                    f"give event[{other}] an until of {order.at} or less"
                )


def check_restorable(
    order: Event, events: list[Event], by_name: Mapping[str, Island], place: Place
) -> None:
    """Refuse a `restore` of what has no relay, and no earlier event has changed for good."""
    needed = still_needed(order, events, by_name)
    for node in (node for node in order.nodes if node not in needed.nodes):
        cause = f"{node!r} has no trip, limit or cut without an until to end, and no trip_above"
        raise (place / "nodes").error(cause)
    for a, b in (ends for ends in order.lines if ends not in needed.lines):
        cause = f"no event without an until has opened {a!r} to {b!r}, and it has no max_a"
        raise (place / "lines").error(cause)


def still_needed(order: Event, events: list[Event], by_name: Mapping[str, Island]) -> Event:
    """A `restore`, with only those of its nodes and lines that it can have something to do at."""
    endless = [e for e in events if e.do in RESTORABLE and e.until is None]
    earlier = [event for event in endless if event.at <= order.at]
    held = {node for event in earlier for node in event.nodes}
    opened = {frozenset(ends) for event in earlier for ends in event.lines}
    for name in order.by_island():
        held |= {f"{name}/{bus.name}" for bus in by_name[name].buses if bus.trip_above}
        guarded = ((line.start, line.end) for line in by_name[name].lines if line.max_a)
        opened |= {frozenset(f"{name}/{end}" for end in ends) for ends in guarded}
    nodes = [node for node in order.nodes if node in held]
    lines = [ends for ends in order.lines if frozenset(ends) in opened]
    return structs.replace(order, nodes=nodes, lines=lines)


def opened_at_start(lines: list[tuple[str, str]], events: list[Event]) -> list[Event]:
    """For the tables' open switches. A `line` event in round 0 says itself how long one is open."""
    first = (event for event in events if event.at == 0 and event.do == "line")
    stated = {frozenset(ends) for event in first for ends in event.lines}
    rest = [ends for ends in lines if frozenset(ends) not in stated]
    return [Event(at=0, do="line", lines=rest)] if rest else []


def fitting(events: list[Event], rounds: int) -> list[Event]:
    """The events that start before the end.

    An `until` after the end never comes. It stays only where it keeps a `restore` from ending one.
    """
    return [
        structs.replace(event, until=None)
        if (event.until or 0) > rounds and event.do not in RESTORABLE
        else event
        for event in events
        if event.at < rounds
    ]
