"""A run and its twin without attacks. Both must come from the same controllers."""

import shlex
import shutil
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import structs

from gridsieve import api, plugins
from gridsieve.engine.virtual import agents
from gridsieve.errors import InputError
from gridsieve.judge import hosts
from gridsieve.records.mark import Mark, difference
from gridsieve.runner.precheck import load_plug_ins
from gridsieve.scenario import Scenario, classes, policies
from gridsieve.system.version import build
from gridsieve.system.workers import each
from gridsieve.tools.compare import shifts

FOLDERS: Final = ("attacked", "unattacked")

_LIVE: Final = (
    "The first run was live and its twin is virtual, so timing and measured faults count too."
)
_CLASS: Final = (
    "{} is a live run of a class, whose globals may have changed since. "
    "So both sides were run again, and these figures are not that folder's."
)
_STEPPED: Final = (
    "{}: it was stepped, and no twin can repeat what its caller did. Name a second run"
)
_LIAR: Final = agents.AgentLiar.__name__
_THINNED: Final = "{} has thinned rounds, so both sides were run again, and keep every round."


class Twins(NamedTuple):
    attacked: Scenario
    unattacked: Scenario
    stored: api.Run | None

    @classmethod
    def of(cls, scenario: Scenario, stored: api.Run | None) -> "Twins":
        if stored and scenario.rig:
            words = shlex.join(["gridsieve", "compare", str(stored.folder / "scenario.toml")])
            raise InputError(
                f"{stored.folder}: its plant was a rig, which a twin cannot repeat. Name a second "
                f"run of the rig, or simulate both: {words} --set rig=unset --out DIR"
            )
        if stored and (acting := _agents(scenario)):
            is_alone = acting == {*filter(classes.is_spec, plugins.specs(scenario))}
            if {*map(classes.by_name, acting)} != {_LIAR} or not is_alone:
                raise InputError(_STEPPED.format(stored.folder))
        control = policies.without_foreign_options(scenario.control)
        scenario = structs.replace(scenario, control=control, disk_budget_gb=None)
        attacked = api.resolve(scenario, rounds=stored.verdict.rounds_run) if stored else scenario
        events = [
            event
            for event in attacked.events
            if not (event.kind.attacks or event.kind.changes_honesty)
        ]
        if len(events) == len(attacked.events):
            raise InputError(f"{scenario.name} has no attack to leave out. Name a second run.")
        return cls(
            attacked, api.resolve(structs.replace(attacked, events=events, expect=None)), stored
        )

    def run(self, folder: Path, workers: int | None) -> tuple[list[api.Run], list[str]]:
        """Both runs, and notes on them. A stored run stands only if today's code would make it."""

        def made(scenario: Scenario, name: str) -> api.Run:
            return api.run(scenario, folder / name, engine="virtual", workers=workers, report=False)

        stored, twin = self.stored, made(self.unattacked, FOLDERS[1])
        if stored is None:
            return [made(self.attacked, FOLDERS[0]), twin], []
        live = stored.verdict.engine != "virtual"
        if _agents(self.attacked):
            if not _has_todays_mark(stored, self.unattacked):
                raise InputError(_STEPPED.format(stored.folder))
            return [stored, twin], []
        if live and plugins.needs_fork(self.attacked):
            return [made(self.attacked, FOLDERS[0]), twin], [_CLASS.format(stored.folder)]
        if stored.verdict.verifiable < 1 and not live and _has_todays_mark(stored):
            return [made(self.attacked, FOLDERS[0]), twin], [_THINNED.format(stored.folder)]
        if live and _has_todays_mark(stored):
            return [stored, twin], [_LIVE]
        users_code = plugins.specs(self.attacked) or self.attacked.programs
        if not users_code and _has_todays_mark(stored):
            return [stored, twin], []
        again = made(self.attacked, FOLDERS[0])
        if not live and not any(
            island.size for island, _ in each(shifts.measure, shifts.paired(stored, again), workers)
        ):
            shutil.rmtree(again.folder)
            return [stored, twin], []
        return [again, twin], [
            f"{stored.folder} was made by another version of gridsieve, or of a plug-in or "
            "program. So both sides were run again, and these figures are not that folder's."
        ]


def _agents(scenario: Scenario) -> set[str]:
    """The classes that stood for them in a stepped run."""
    given = filter(classes.is_spec, plugins.specs(scenario))
    return {spec for spec in given if classes.by_name(spec) in (_LIAR, "AgentDetector")}


def _has_todays_mark(run: api.Run, scenario: Scenario | None = None) -> bool:
    scenario, mark = scenario or run.scenario, hosts.read(run.folder).mark
    if mark is None or not mark.version:
        return False
    with plugins.fixed(scenario) as copy:
        load_plug_ins(scenario)  # which finds the data that their top levels read
        if copy:
            copy.recall(mark.files)
        plug_ins, files = plugins.digests(scenario)
    today = Mark(run=mark.run, version=build(), plug_ins=plug_ins, files=files)
    return difference(today, mark) is None
