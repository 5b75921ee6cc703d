"""The way from a live run's folder to its replay: which code runs, and whether it may."""

from __future__ import annotations

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.engine import replay as engine
from gridsieve.engine.progress import Progress
from gridsieve.engine.replay.survey import Survey, survey
from gridsieve.errors import InputError
from gridsieve.runner import recording, trust
from gridsieve.runner.precheck import precheck
from gridsieve.scenario.model import Control, Island, Scenario
from gridsieve.scenario.place import Place
from gridsieve.scenario.policies import OPTIONS
from gridsieve.system import folders
from gridsieve.system import workers as pools

Steered = TypeVar("Steered", Control, Island)


class Code(NamedTuple):
    """What a replay runs."""

    scenario: Scenario
    replaced: list[str]  # the names of what the user has given in place of the live run's
    attachments: dict[str, bytes]


def replay(
    folder: Path,
    out: Path,
    *,
    island: str | None = None,
    policy: str | type | None = None,
    programs: Sequence[Sequence[str]] = (),
    trust_code: bool = False,
    trace: str | None = None,
    debug: str | None = None,
    workers: int | None = None,
    progress: Progress | None = None,
) -> None:
    """Fill the new folder ``out``. ``programs`` has a command for each ``[[program]]``, or one."""
    original = engine.Original(folder)
    names = [one.name for one in original.scenario.islands]
    chosen = names if island is None else [Place(str(folder)).choose("island", island, names)]
    numbers = [names.index(name) for name in chosen]
    as_run = original.scenario if island is None else only(original.scenario, numbers[0])
    if trace is not None:
        Place("--trace").choose("node", trace, [n for one in as_run.islands for n in one.nodes])
    if debug is not None:
        programmed = [node for one in as_run.programs for node in one.nodes]
        Place("--debug").choose("node with a program", debug, programmed)
    with using_code(original, as_run, policy, programs, trust_code) as code:
        surveys = list(pools.each(partial(survey, original), numbers, workers))
        options = {"traced": trace, "debugged": debug, "workers": workers, "progress": progress}
        fill(out, original, surveys, code, **options)


@contextmanager
def using_code(
    original: engine.Original,
    as_run: Scenario,
    policy: str | type | None,
    programs: Sequence[Sequence[str]],
    trust_code: bool,
) -> Iterator[Code]:
    folder, given = original.named, _given(policy, programs)
    scenario = _with_code(as_run, given, policy is not None)
    replaced = [*([] if policy is None else [given.control.policy]), *trust.names_of_code(given)]
    trust.require(folder, scenario, trust_code, replaced)
    read = original.info.mark.files if original.info.mark else {}
    with trust.stored(folder, trust_code, given, read), plugins.fixed(scenario) as copy:
        if copy:
            copy.replayed = (os.path.join(os.path.abspath(original.folder), ""),)
        precheck(scenario, str(folder), plug_ins=True)
        if replaced:  # `stealth` goes as far as the new code lets it, as in a new run
            scenario = recording.rehearsed(scenario, "live", None)
        beside = dict(scenarios.attachments(scenario)) | plugins.attachments(scenario)
        yield Code(scenario, [*dict.fromkeys(replaced)], beside)


def fill(
    out: Path, original: engine.Original, surveys: list[Survey], code: Code, **options: Any
) -> None:
    with folders.claim(out / "scenario.toml", scenarios.dumps(code.scenario), code.attachments):
        engine.replay(original, surveys, code.scenario, out, replaced=code.replaced, **options)


def _given(policy: str | type | None, commands: Sequence[Sequence[str]]) -> Scenario:
    """A scenario that has nothing of note but this code, which is so checked and located."""
    island = {"name": "any", "controllers": 4 + len(commands)}
    programs = [{"nodes": [f"any/{at}"], "command": [*words]} for at, words in enumerate(commands)]
    return scenarios.from_dict({"island": [island], "program": programs}, policy=policy)


def only(scenario: Scenario, number: int) -> Scenario:
    """One island. A gate is about the whole run, so it stays only if that is all there is."""
    part = scenarios.split(scenario)[number]
    if len(scenario.islands) > 1:
        part = replace(part, expect=None)
    here = set(part.islands[0].nodes)
    programs = [replace(one, nodes=[n for n in one.nodes if n in here]) for one in part.programs]
    return replace(part, programs=[one for one in programs if one.nodes])


def _with_code(scenario: Scenario, given: Scenario, has_policy: bool) -> Scenario:
    programs, commands = scenario.programs, [one.command for one in given.programs]
    if len(commands) == 1 and len({tuple(one.command) for one in programs}) == 1:
        commands *= len(programs)
    if commands and len(commands) != len(programs):
        raise InputError(f"--program: give one for each of the run's, which has {len(programs)}")
    if commands:
        programs = [replace(one, command=new) for one, new in zip(programs, commands, strict=True)]
    if not has_policy:
        return replace(scenario, programs=programs)

    def steered(table: Steered) -> Steered:
        """A built-in policy gets only the options that it takes."""
        taken = OPTIONS.get(policy := given.control.policy, table.options)
        options = {name: value for name, value in table.options.items() if name in taken}
        return replace(table, policy=policy, options=options)

    islands = [one if one.policy is None else steered(one) for one in scenario.islands]
    return replace(scenario, control=steered(scenario.control), islands=islands, programs=programs)
