"""A verdict held against its scenario's ``[expect]``."""

from array import array
from collections.abc import Iterator, Mapping
from typing import Any, get_args

import msgspec
from msgspec import inspect

from gridsieve.judge.scorecard import KEPT
from gridsieve.judge.verdict import PROMISES, Cause, Expectation, GateResult, Verdict
from gridsieve.scenario.model import Expect, Scenario
from gridsieve.scenario.place import Place

_FIGURES = inspect.IntType | inspect.FloatType | inspect.BoolType | inspect.ListType
_FIRST_FEW = (".violations", ".excused")  # lists that are cut short
_NEVER_THINNED = {
    *("false_isolations", "false_alarms", "uncaught", "isolation_rounds", "isolation_ms"),
    *("attacks", "liars", "incidents", "unsafe_rounds", "violations", "violation_count"),
    *("controllers", "rounds", "rounds_run", "slowdown", "verifiable"),
}


def check(expect: Expect) -> None:
    """Refuse a promise or a figure that no verdict has."""
    place = Place("", "expect")
    for key, promises in (("held", expect.held), ("broken", expect.broken)):
        for promise in promises:
            (place / key).choose("promise", promise, PROMISES)
    for key, bounds in (("at_least", expect.at_least), ("at_most", expect.at_most)):
        for name in bounds:
            _check_figure(name, place / key)


def _check_figure(name: str, place: Place) -> None:
    kind = inspect.type_info(Verdict)
    for step in name.split("."):
        if isinstance(kind, inspect.StructType):
            kinds = {field.encode_name: field.type for field in kind.fields}
            kind = kinds[place.choose("figure", step, kinds)]
        elif isinstance(kind, inspect.DictType):
            kind = kind.value_type
        elif isinstance(kind, inspect.ListType) and step.isdecimal():
            kind = kind.item_type
        else:
            raise (place / name).error(f"summary.json has no {step!r} there")
        if isinstance(kind, inspect.UnionType):  # with None
            kind = kind.types[0]
    if not isinstance(kind, _FIGURES):
        raise (place / name).error("in summary.json this is neither a number nor a list")


def judge(
    expect: Expect,
    scenario: Scenario,
    verdict: Verdict,
    unrun: set[int],
    unrun_rows: list[int],
    ends: Mapping[str, int],
    partial: bool = False,
) -> GateResult:
    """A run that the records cannot settle fails only by a promise that surely broke.

    ``unrun`` has the events that missed a node or the plant, and the hijacks that never lied.
    ``unrun_rows`` has rounds in which a profile changed without its plant.
    ``ends`` has the rounds of the islands that were stopped sooner than others.
    A ``partial`` verdict lacks thinned rounds, so most of its figures settle no bound.
    """
    others = list(_bounds(expect, scenario, verdict, partial))
    if expect.dropped_events:
        found = f"{expect.dropped_events} dropped, as the run was made shorter"
        others.append(Expectation("every event is run", found, False))
    elif late := list(_unreached(scenario, ends, verdict.rounds_run)):
        last, end = max(late)
        found = f"the run ended after {end} rounds, and one is due in round {last}"
        others.append(Expectation("every event is run", found, False))
    elif unrun:
        found = f"{len(unrun)} not run in full, the first being event {min(unrun)}"
        others.append(Expectation("every event is run", found, False))
    elif unrun_rows:
        found = f"a profile's row for round {min(unrun_rows)} had no plant"
        others.append(Expectation("every event is run", found, False))
    for one in others if verdict.inconclusive else ():
        one.met = one.met or None
    expectations = [*_promises(expect, verdict), *others]
    outcomes = {one.met for one in expectations}
    if False in outcomes:
        return GateResult("failed", expectations)
    if None in outcomes or verdict.inconclusive:
        return GateResult("inconclusive", expectations)
    return GateResult("passed", expectations)


def _unreached(
    scenario: Scenario, ends: Mapping[str, int], rounds: int
) -> Iterator[tuple[int, int]]:
    """Each edge of an event or last row of a profile, with the end that came before it."""
    due = [(array("i", series.rounds)[-1], series.nodes) for series in scenario.series]
    for event in scenario.events:
        due += [(at, event.named) for at in (event.at, event.until or 0) if at < scenario.rounds]
    for at, buses in due:
        end = min((ends.get(bus.partition("/")[0], rounds) for bus in buses), default=rounds)
        if at >= end:
            yield at, end


def _promises(expect: Expect, verdict: Verdict) -> Iterator[Expectation]:
    for promise, found in verdict.promises.items():
        if promise in expect.held:
            wanted, met = "held", found == "held"
        elif promise in expect.broken:
            wanted, met = "broken", found == "broken"
        else:
            wanted, met = "not broken", found in ("held", "not_exercised")
        is_settled = met or found == "broken" or not verdict.inconclusive
        yield Expectation(f"{promise} is {wanted}", found, met if is_settled else None)


def _bounds(
    expect: Expect, scenario: Scenario, verdict: Verdict, partial: bool
) -> Iterator[Expectation]:
    summary = msgspec.to_builtins(verdict)
    if verdict.harm.unsafe_rounds is not None:  # else nothing was counted
        causes = dict.fromkeys(["none", *get_args(Cause)], 0)
        summary["unsafe_incidents"] = causes | verdict.unsafe_incidents
    zeros = {island.name: dict.fromkeys(island.points, 0) for island in scenario.islands}
    for island in summary["islands"]:
        if energy := island["energy"]:  # summary.json leaves out its zeros
            energy["unserved_kwh"] = zeros[island["name"]] | energy["unserved_kwh"]
            for one in energy["converters"].values():
                one |= {"off_share_kwh": 0, "off_share_hours": 0} | one
    for words, bounds, sign in (("at least", expect.at_least, 1), ("at most", expect.at_most, -1)):
        for name, bound in bounds.items():
            value = verdict.incident_count if name == "incidents" else _figure(summary, name)
            found = "no value" if value is None else f"{value:.9g}"
            met: bool | None = value is not None and sign * value >= sign * bound
            if name.endswith(_FIRST_FEW) and (value or 0) >= KEPT:
                found, met = f"{found} or more", met and sign > 0
            if partial and _NEVER_THINNED.isdisjoint(name.split(".")):
                found, met = "not known, as rounds were thinned", None
            yield Expectation(f"{name} is {words} {bound:.9g}", found, met)


def _figure(value: Any, name: str) -> float | None:
    """A list stands for its length."""
    for step in name.split("."):
        if isinstance(value, list):
            value = {str(at): item for at, item in enumerate(value)}
        value = value.get(step) if isinstance(value, dict) else None
    if isinstance(value, list):
        return len(value)
    return value if isinstance(value, int | float) else None
