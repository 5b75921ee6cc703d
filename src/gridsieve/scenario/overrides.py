"""Values set from outside a file, by dotted key: ``network.loss``, ``event.0.share``.

None removes the key, or the entry of a list.
"""

import re
from collections.abc import Mapping
from itertools import pairwise
from typing import Any

from gridsieve.scenario import events, false_data, islands, model
from gridsieve.scenario.place import Place
from gridsieve.scenario.profile import Profile

_INDEX = re.compile(r"\[(\d+)\]")
_GRID_LISTS = ("buses", "lines", "links")
_FREE_TABLES = ("options", "plant_options")  # no other key of a named entry holds a table
_LISTS = ("island", "event", "profile", "program", "buses", "lines", "meters", "registers")
_ALL_OPTIONAL = ("control", "network", "sensors", "converters", "limits", *_FREE_TABLES)
_REMOVED = object()  # holds an entry's place, so that every number means the file's own entry
_KEYS = {  # of each kind of table, by the key that holds it
    "": (*model.Scenario.__struct_encode_fields__, "profile"),
    "island": islands.KEYS,
    "event": events.KEYS,
    **{
        key: kind.__struct_encode_fields__
        for key, kind in {
            "control": model.Control,
            "network": model.Network,
            "sensors": model.SensorSheet,
            "converters": model.Converters,
            "limits": model.Limits,
            "buses": model.Bus,
            "lines": model.Line,
            "meters": model.Meter,
            "profile": Profile,
            "program": model.Program,
            "rig": model.Rig,
            "registers": model.Register,
            "expect": model.Expect,
        }.items()
    },
}


def apply(data: Mapping[str, Any], overrides: Mapping[str, object], place: Place) -> dict[str, Any]:
    """A copy of `data` with the overrides set. `data` itself is left as it is."""
    result = dict(data)
    # A new attack also comes first, as it takes away the old one's keys. Removals come last,
    # and of those the innermost first, so that every name is still there to be found.
    attacks = [key for key in overrides if key.endswith((".attack", ".channel"))]
    removals = [key for key in overrides if overrides[key] is None]
    removals.sort(key=lambda key: (-key.count(".") - key.count("["), key.endswith(".name")))
    for key in attacks + [key for key in overrides if key not in removals] + removals:
        steps = _INDEX.sub(r".\g<0>", key).split(".")
        if (
            steps[0] in ("island", "event", "profile", "program")
            and steps[1:]
            and not result.get(steps[0])
        ):
            raise (place / key).error(f"the scenario has no [[{steps[0]}]] to set this in")
        result = _with(result, "", steps, overrides[key], place / key)
    return dict(_swept(result)) if removals else result


def outermost_first(overrides: Mapping[str, object]) -> dict[str, object]:
    """In an order in which no table wipes a key that is set in it, however the two are spelled."""
    ordered = {key: overrides[key] for key in sorted(overrides, key=_depth)}
    # A removal would come last. For these tables an empty one means the same.
    emptied = (key for key in ordered if key.rpartition(".")[2] in _ALL_OPTIONAL)
    return ordered | {key: {} for key in emptied if ordered[key] is None}


def _depth(key: str) -> tuple[int, int]:
    """How many of its steps are a table's keys, and how many choose an entry of a list."""
    steps = _INDEX.sub(r".\g<0>", key).split(".")
    entries = sum(kind in _LISTS and step not in _KEYS[kind] for kind, step in pairwise(steps))
    return len(steps) - entries, entries


def _swept(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _swept(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_swept(item) for item in value if item is not _REMOVED]
    return value


def _with(holder: Any, kind: str | None, steps: list[str], value: object, place: Place) -> Any:
    """`kind` is the key that holds the `holder`, or None inside a table whose keys are free."""
    if holder is _REMOVED:
        return holder
    if not steps:
        return value
    step, rest = steps[0], steps[1:]
    if holder is None or isinstance(holder, dict):
        table = holder or {}
        of_a_file = "file" in table and kind in _GRID_LISTS
        known = None if kind is None or of_a_file else _KEYS.get(kind)
        if value is None and known and step not in table:  # nothing later would see this key
            place.choose("key", step, known)
        if step == "attack" and table.get("do") == "hijack" and isinstance(value, str):
            spare = events.keys_to_drop(table.get("attack"), value)
            table = {key: table[key] for key in table if key not in spare}
        if step == "channel" and table.get("do") == "hijack" and value is not None:
            table = false_data.in_place_of(table)
        of_a_grid = step in _GRID_LISTS and rest[1:] and "options." not in place.key
        if of_a_grid and not isinstance(table.get(step), list):
            raise place.error(f"its {step} are not written out; `gridsieve expand` does that")
        table = table | {step: _with(table.get(step), step if known else None, rest, value, place)}
        return {key: item for key, item in table.items() if key != step or item is not None}
    if not isinstance(holder, list):
        raise place.error(f"cannot set {step!r} inside a plain value")
    chosen = _entry(holder, step, bool(rest) or value is None, place)
    if chosen is not None:
        entry = _with(holder[chosen], kind, rest, value, place)
        return [*holder[:chosen], _REMOVED if entry is None else entry, *holder[chosen + 1 :]]
    # No entry is named: set the key where it is written, or everywhere if it is written nowhere.
    written = [isinstance(item, dict) and step in item for item in holder]
    names = [str(item["name"]) for item in holder if isinstance(item, dict) and "name" in item]
    if names and rest and not any(written) and step not in _FREE_TABLES:
        raise place.unknown("name", step, names)
    return [
        _with(item, kind, steps, value, place) if has or not any(written) else item
        for item, has in zip(holder, written, strict=True)
    ]


def _entry(holder: list[Any], step: str, by_name: bool, place: Place) -> int | None:
    """The entry that a step means. A name beats a number, and ``[2]`` is always a number."""
    names = [item.get("name") if isinstance(item, dict) else None for item in holder]
    if step in names and (by_name or step.isdecimal()):
        return names.index(step)
    if step.isdecimal() and any(isinstance(name, str) and name.isdecimal() for name in names):
        raise place.error(f"nothing here is named {step!r}; to count from 0, write [{step}]")
    if not (step.isdecimal() or _INDEX.fullmatch(step)):
        return None
    if (chosen := int(step.strip("[]"))) >= len(holder):
        raise place.error(f"no entry {chosen}; there are {len(holder)}, counted from 0")
    return chosen
