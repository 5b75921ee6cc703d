"""From a file's plain data to a resolved scenario. Cheap checks come first, generation last."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from msgspec import field

from gridsieve.scenario import draw, events, islands, limits, overrides, profiles
from gridsieve.scenario.model import Island, Scenario, Settings, Span
from gridsieve.scenario.place import Place

POLICIES = ("screened", "average", "trim", "threshold")


class Document(Settings, kw_only=True):
    """A file's top level. Each table of the lists is read by the module for its kind."""

    island: list[dict[str, Any]] = field(default_factory=list)
    event: list[dict[str, Any]] = field(default_factory=list)
    profile: list[profiles.Profile] = field(default_factory=list)


def resolve(
    data: Mapping[str, Any],
    base: Path,
    place: Place,
    changes: Mapping[str, object],
    notify: Callable[[str], None],
) -> Scenario:
    written_rounds = (place / "rounds").convert(data.get("rounds", Settings().rounds), Span)
    for key in ("island", "event", "profile"):
        if isinstance(data.get(key), dict):
            raise (place / key).error(f"write [[{key}]], with two brackets")
    document = place.convert(overrides.apply(data, changes, place), Document)
    document.control.policy = events.built_in_or_plug_in(
        "policy",
        document.control.policy,
        POLICIES,
        Path.cwd() if "control.policy" in changes else base,
        place / "control" / "policy",
    )
    (place / "event").at_most(len(document.event), limits.EVENTS, "events")
    listed, draws = [], {}
    for number, table in enumerate(document.event):
        event, wanted = events.read(table, base, place / "event" / number)
        _check_start(event.at, max(written_rounds, document.rounds), place / "event" / number)
        listed.append(event)
        if wanted:
            draws[number] = wanted

    planned = islands.plan(document.island, base, place / "island", notify)
    built = islands.Fleet(planned, document.seed)
    for number, event in enumerate(listed):
        events.check_names(event, built, place / "event" / number)
    draw.fill(listed, draws, built, document, place / "event")
    events.check_reinstatements(listed, place / "event")

    settings = {key: getattr(document, key) for key in Settings.__struct_fields__}
    fitting = events.fitting(listed, document.rounds)
    if dropped := len(listed) - len(fitting):
        what = "event that no longer fits" if dropped == 1 else "events that no longer fit"
        notify(f"dropped {dropped} {what} in {document.rounds} rounds")
    for number, profile in enumerate(document.profile):
        here = place / "profile" / number
        _check_start(profile.at, max(written_rounds, document.rounds), here)
        fitting += profiles.expand(profile, built, document, base, here, notify)
        here.at_most(len(fitting), limits.EVENTS, "events in all")
    return Scenario(**settings, islands=list(built.values()), events=fitting)


def check_resolved(data: Mapping[str, Any], place: Place) -> Scenario:
    """Accept only what `resolve` can have produced, without looking at any other file."""
    scenario = place.convert(data, Scenario)
    by_name: dict[str, Island] = {}
    for number, island in enumerate(scenario.islands):
        islands.check(island, place / "island" / number)
        if by_name.setdefault(island.name, island) is not island:
            raise (place / "island" / number / "name").error("duplicate island name")
    if not by_name:
        raise (place / "island").error("a scenario needs at least one [[island]]")
    for number, table in enumerate(data.get("event", [])):
        here = place / "event" / number
        event, _ = events.read(table, None, here)
        _check_start(event.at, scenario.rounds, here)
        events.check_names(event, by_name, here)
    return scenario


def _check_start(at: int, rounds: int, place: Place) -> None:
    if at >= rounds:
        cause = f"round {at} is after the end: rounds = {rounds}, so the last is {rounds - 1}"
        raise (place / "at").error(cause)
