"""The built-in policies, and the options that each takes."""

from collections.abc import Callable, Mapping
from difflib import get_close_matches
from typing import Any

from gridsieve.scenario.model import Control
from gridsieve.scenario.place import Place

REPLACED = object()  # an island's policy, unless an override gives it another
_MISSPELLED = 0.8  # how alike two names are, at least
_CONSENSUS = ("voltage_weight", "share_weight", "voltage_gain", "share_gain")
OPTIONS = {
    "screened": (),
    "average": (*_CONSENSUS, "smoothing"),
    "trim": _CONSENSUS,
    "threshold": (*_CONSENSUS, "smoothing", "pull", "voltage_limit", "share_limit"),
}


def check_options(control: Control, place: Place) -> None:
    """Refuse an option that a built-in policy does not take, or that is no number."""
    if (taken := OPTIONS.get(control.policy)) is None:
        return
    for name, value in control.options.items():
        if name not in taken:
            has = f"has {', '.join(taken)}" if taken else "takes none"
            near = get_close_matches(name, taken, 1, _MISSPELLED)
            hint = f"did you mean {near[0]}?" if near else f"the policy {control.policy} {has}"
            raise (place / name).error(f"no such option; {hint}")
        (place / name).convert(value, float)


def replaced(
    data: Mapping[str, Any], policy: object, notify: Callable[[str], None]
) -> Mapping[str, Any]:
    """A file's tables, made ready for a policy that replaces all of the file's own.

    Each island's is marked `REPLACED`. The options that a built-in newcomer lacks are dropped.
    """
    tables = dict(data)
    if isinstance(islands := data.get("island"), list):
        tables["island"] = [
            one | {"policy": REPLACED} if isinstance(one, dict) and "policy" in one else one
            for one in islands
        ]
    control = data.get("control")
    if not isinstance(control, dict) or not isinstance(options := control.get("options"), dict):
        return tables
    if not isinstance(policy, str) or policy == control.get("policy", Control().policy):
        return tables
    kept = {name: options[name] for name in options if name in OPTIONS.get(policy, options)}
    if dropped := [name for name in options if name not in kept]:
        notify(f"dropped the file's options that {policy} does not take: {', '.join(dropped)}")
    return tables | {"control": control | {"options": kept}}
