"""An island's ``plant`` key, which names the user's own plant. Nothing is loaded here."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from gridsieve.scenario import events
from gridsieve.scenario.model import RECORDED, Settings
from gridsieve.scenario.place import Place, absolute, shown

FMU_SUFFIX = ".fmu"
_FMU_CLASS = ":FMU"  # gives its name the form that every plug-in's has


def is_fmu(spec: str | None) -> bool:
    return str(spec).endswith(FMU_SUFFIX + _FMU_CLASS)


def resolve(
    table: dict[str, Any],
    settings: Settings,
    base: Path,
    changes: Mapping[str, object],
    place: Place,
    notify: Callable[[str], None],
) -> dict[str, Any]:
    """An island's table, with the plant's path made absolute. Such a plant may have dynamics."""
    table = {key: table[key] for key in table if key not in RECORDED}  # a stored scenario has them
    if table.get("plant") is None:
        if table.get("plant_options"):
            notify(f"ignored {place.key}.plant_options, as that island has the built-in plant")
        return {key: table[key] for key in table if key != "plant_options"}
    here = place / "plant"
    spec = here.convert(table["plant"], str)
    if settings.rig:
        raise here.error("the [rig] is this island's plant. To use this one, give --set rig=unset")
    if any(key.endswith(".plant") and changes[key] == spec for key in changes):
        base = Path.cwd()
    if (file := spec.removesuffix(_FMU_CLASS)).endswith(FMU_SUFFIX):
        if not os.path.isfile(path := absolute(base / file)):
            raise here.error(f"the FMU {path} does not exist")
        spec = f"{path}{_FMU_CLASS}"
    elif ":" in spec:
        spec = events.built_in_or_plug_in("plant", spec, (), base, here)
    else:
        raise here.error(f'a plant is written "file.py:Class" or "file.fmu", got {shown(spec)}')
    return table | {"plant": spec, "dynamics": True}
