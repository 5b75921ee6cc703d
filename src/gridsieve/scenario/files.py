"""Scenarios to and from TOML."""

import os
import pickle
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path
from typing import Any, TypedDict, Unpack

import msgspec

from gridsieve.scenario import classes, series
from gridsieve.scenario.defaults import without_defaults
from gridsieve.scenario.model import RECORDED, Bus, Event, Scenario
from gridsieve.scenario.place import Place, parse_toml, read_text
from gridsieve.scenario.resolve import check_resolved, injected, resolve

BUNDLED = Path(__file__).parent / "bundled"
_SELDOM_GIVEN = {
    "sensors": ("resolution_v", "resolution_a"),
    "converters": ("integral_hz", "droop_filter_ms"),
}


class Options(TypedDict, total=False):
    """What a caller may change in a scenario. All of it applies before anything is drawn."""

    seed: int | None
    rounds: int | None
    policy: str | type | None  # a plug-in's path is relative to the working directory
    overrides: Mapping[str, object] | None  # by dotted key
    notify: Callable[[str], None] | None  # is told of whatever was dropped or ignored


def bundled() -> list[str]:
    """The names of the scenarios that come with the package."""
    return sorted(path.stem for path in BUNDLED.glob("*.toml"))


def starter() -> str:
    """The text of a small, commented scenario to begin from."""
    return read_text(Path(__file__).with_name("starter.toml"))


def locate(source: str | Path) -> Path:
    """The file that `source` means: itself if it exists, or else a bundled scenario."""
    path = os.path.expanduser(source)
    is_folder = os.path.isdir(path)
    if os.path.exists(path) and not is_folder:
        return Path(path)
    if str(source) in bundled():
        return BUNDLED / f"{source}.toml"
    for near in (f"{path}.toml", os.path.join(path, "scenario.toml")):
        if os.path.isfile(near):
            raise Place(str(source)).error(f"not a scenario file; did you mean {near}?")
    found = "a folder, not a scenario file" if is_folder else "no such file"
    raise Place(str(source)).error(f"{found}; the bundled scenarios are {', '.join(bundled())}")


def load(source: str | Path, **options: Unpack[Options]) -> Scenario:
    """Read a scenario file, or a bundled scenario by name."""
    path, place = locate(source), Place(str(source))
    data = {"name": path.stem} | parse_toml(read_text(path), place)
    with _refusing_depth(place):
        return _resolve(data, path.parent, place, options)


def loads(text: str, *, base: Path | None = None, **options: Unpack[Options]) -> Scenario:
    """Read a scenario's text. Files that it names are relative to `base`."""
    return from_dict(parse_toml(text, Place("scenario")), base=base, **options)


def from_dict(
    data: Mapping[str, Any], *, base: str | Path | None = None, **options: Unpack[Options]
) -> Scenario:
    """Build a scenario from the tables of its file. Files that it names are relative to `base`."""
    place = Place("scenario")
    with _refusing_depth(place):
        tables = place.convert(_plain(data), dict[str, Any])
        return _resolve(tables, Path(base).expanduser() if base else Path.cwd(), place, options)


@contextmanager
def _refusing_depth(place: Place) -> Iterator[None]:
    try:
        yield
    except RecursionError:
        raise place.error("its tables are nested too deeply") from None


def read_resolved(path: str | Path) -> Scenario:
    """Read a run folder's ``scenario.toml``. Nothing is drawn, and no plug-in is looked up."""
    place = Place(str(path))
    data = pickle.loads(_parsed_once(read_text(Path(path)), place))
    return check_resolved(data, Path(path).parent, place)


@lru_cache(maxsize=2)
def _parsed_once(text: str, place: Place) -> bytes:
    """Judging, reporting and comparing each read a run's scenario, and each may edit its copy."""
    return pickle.dumps(parse_toml(text, place))


def read_event(text: str, scenario: Scenario, at: int) -> Event:
    """Check an inline TOML table, without ``at``, as one more event of the scenario.

    Its writer cannot know ``at``, so it may give a number of rounds as ``for``, for its ``until``.
    """
    place = Place("event")
    data = parse_toml(f"event = {text.strip()}", place) if text.strip().startswith("{") else {}
    if list(data) != ["event"]:
        raise place.error('write one inline table, such as {do = "trip", nodes = ["harris/quay"]}')
    return injected(data["event"], scenario, at, place)


def to_dict(scenario: Scenario) -> dict[str, Any]:
    """The tables that `from_dict` turns back into this scenario. Series stay as they are."""
    bare = msgspec.structs.replace(scenario, series=[])
    data: dict[str, Any] = msgspec.to_builtins(bare, enc_hook=plain)
    for island in data["island"]:
        island["buses"] = [without_defaults(bus, Bus) for bus in island["buses"]]
        for key in ("buses", "meters"):  # their inherited keys would come first
            island[key] = [{"name": one["name"]} | one for one in island[key]]
        if not island["meters"]:
            del island["meters"]
        if island["dynamics"] == scenario.converters.dynamics:  # so it follows an override
            del island["dynamics"]
        if island["trip_isolated_after_ms"] is None:
            del island["trip_isolated_after_ms"]
        if island["policy"] is None:
            del island["policy"], island["options"]
        if island["plant"] is None:
            del island["plant"], island["plant_options"]
        for key in (*RECORDED, "share_by_charge"):
            if not island[key]:
                del island[key]
    for table, keys in _SELDOM_GIVEN.items():
        data[table] = {key: one for key, one in data[table].items() if one or key not in keys}
    data["event"] = [without_defaults(event, Event) for event in data["event"]]
    for key in ("program", "files", "rig", "expect", "disk_budget_gb"):
        if not data[key]:
            del data[key]
    return data | {"series": scenario.series}


def attachments(scenario: Scenario) -> Iterator[tuple[str, bytes]]:
    """The name and content of each file that must lie beside the text of `dumps`.

    A name holds a digest of the content, so a file that is there already is the same.
    """
    return series.files(scenario.series)


def dumps(scenario: Scenario) -> str:
    """The scenario as a file, with every island and node written out. See `attachments`."""
    data = to_dict(scenario)
    data["series"] = []
    if not scenario.open_ended:
        del data["open_ended"]
    # Empty ones are left out, so that an [[event]] can be appended to the text.
    data["control"] = {key: value for key, value in data["control"].items() if value != {}}
    text = msgspec.toml.encode({key: data[key] for key in data if data[key] != []}).decode()
    return text + series.dumps(scenario.series)


def _plain(value: Any) -> Any:
    """Python's data as TOML would give it: NumPy's numbers and arrays, and paths, become plain."""
    if isinstance(value, Mapping):
        return {_plain(key): _plain(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    return plain(value) if hasattr(value, "dtype") or isinstance(value, Path | type) else value


def plain(value: Any) -> Any:
    """What a scenario's file holds in place of a class, a path or one of NumPy's values."""
    if isinstance(value, type):
        return classes.spec(value)
    if isinstance(value, Path):
        return str(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a scenario cannot hold {value!r}")


def _resolve(data: Mapping[str, Any], base: Path, place: Place, options: Options) -> Scenario:
    for key in options:
        Place("").choose("argument", key, Options.__annotations__)
    short = {
        "seed": options.get("seed"),
        "rounds": options.get("rounds"),
        "control.policy": options.get("policy"),
    }
    given = _plain(options.get("overrides") or {})
    changes = Place("overrides").convert(given, dict[str, Any])
    changes |= {key: value for key, value in short.items() if value is not None}
    return resolve(data, base, place, _plain(changes), options.get("notify") or (lambda _: None))
