"""Values set from outside a file, by dotted key: ``network.loss``, ``event.0.share``."""

import re
from collections.abc import Mapping
from typing import Any

from gridsieve.scenario.place import Place


def apply(data: Mapping[str, Any], overrides: Mapping[str, object], place: Place) -> dict[str, Any]:
    """A copy of `data` with the overrides set. `data` itself is left as it is."""
    result = dict(data)
    for key, value in overrides.items():
        steps = re.sub(r"\[(\d+)\]", r".\1", key).split(".")
        if steps[0] in ("island", "event", "profile") and steps[1:] and not result.get(steps[0]):
            raise (place / key).error(f"the scenario has no [[{steps[0]}]] to set this in")
        result = _with(result, steps, value, place / key)
    return result


def _with(holder: Any, steps: list[str], value: object, place: Place) -> Any:
    if not steps:
        return value
    step, rest = steps[0], steps[1:]
    if holder is None or isinstance(holder, dict):
        table = holder or {}
        return table | {step: _with(table.get(step), rest, value, place)}
    if not isinstance(holder, list):
        raise place.error(f"cannot set {step!r} inside a plain value")
    names = [item.get("name") if isinstance(item, dict) else None for item in holder]
    if step.isdecimal() or (rest and step in names):
        chosen = int(step) if step.isdecimal() else names.index(step)
        if chosen >= len(holder):
            raise place.error(f"no entry {chosen}; there are {len(holder)}, counted from 0")
        return [*holder[:chosen], _with(holder[chosen], rest, value, place), *holder[chosen + 1 :]]
    # No entry is named: set the key where it is written, or everywhere if it is written nowhere.
    written = [isinstance(item, dict) and step in item for item in holder]
    return [
        _with(item, steps, value, place) if has or not any(written) else item
        for item, has in zip(holder, written, strict=True)
    ]
