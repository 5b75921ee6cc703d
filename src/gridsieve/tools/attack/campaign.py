"""One search from start to end: its scenario, its findings, and their files."""

import shlex
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import Struct, structs

from gridsieve import plugins
from gridsieve.errors import InputError
from gridsieve.records.info import as_json
from gridsieve.runner.deputy import beside_threads
from gridsieve.runner.precheck import precheck
from gridsieve.scenario import split
from gridsieve.scenario.bursts import Cycle
from gridsieve.scenario.model import Event, Scenario
from gridsieve.scenario.place import Place
from gridsieve.system import folders
from gridsieve.system.workers import each
from gridsieve.tools.attack.climb import Result, climb, shrink
from gridsieve.tools.attack.plans import Space, Target, attacked
from gridsieve.tools.fuzz.campaign import counts
from gridsieve.tools.fuzz.trial import Extremes, Failure, attempt, exit_code, keep
from gridsieve.tools.output import whole_or_none

_EXTREMES = {
    "peak_share": "greatest share",
    "share_spread": "shares apart, when quiet",
    "bus_voltage_error": "worst bus off nominal",
    "mean_voltage_error": "mean voltage off, when quiet",
}


class FoundAttack(Struct, kw_only=True):
    """An attack that the search found, and what it does."""

    hijack: Event  # or an intercept
    cycle: Cycle | None = None  # its duty cycle
    inside: bool  # the assumptions; only a given victim may be outside them
    failures: list[Failure]  # those that the liars cause, the gravest first
    caused: list[str]  # the causes of its incidents, where no controller could have helped
    harm: float  # the most that it adds to an extreme, as a share; a voltage is divided by droop
    extremes: Extremes
    peace: Extremes  # the same without the liars
    file: str = ""

    def on(self, scenario: Scenario) -> Scenario:
        """The attacked island of the scenario that was searched, under this attack."""
        (peace,) = peaceful(scenario, None, self.hijack.named[0])
        return attacked(peace, self.hijack, self.cycle)


class SearchOutcome(Struct, kw_only=True):
    policy: str
    trials: int
    failed: int  # trials in which the liars caused a failure
    kinds: dict[str, int]  # the trials with each kind of it
    caused: dict[str, int]  # the trials that were unsafe for each cause
    false_alarms: int  # trials with one
    outside: int  # trials that the judge found outside the assumptions; they count for nothing
    link_rounds: int
    without_liars: list[Failure]
    worst: FoundAttack
    others: list[FoundAttack]  # the worst for each kind of failure that `worst` does not show

    @property
    def exit_code(self) -> int:
        attacks = (self.worst, *self.others)
        return exit_code([*self.without_liars, *(one for each in attacks for one in each.failures)])


@beside_threads
@plugins.hosting()
def search(
    scenario: Scenario,
    trials: int,
    *,
    liars: int | None = None,
    victim: str | None = None,
    island: str | None = None,
    shrunk: bool = True,
    workers: int | None = None,
    progress: Callable[[int, int], None] | None = None,
) -> SearchOutcome:
    """Attack one island at a time, in place of the scenario's own hijacks. This writes nothing.

    `liars` fixes their number, as far as the assumptions allow. On robust links they then need be
    no minority. With `victim`, that node lies alone, whatever the assumptions say. The result
    depends on the seed, and not on `workers`.
    """
    if trials < 1 or (liars is not None and liars < 1):
        raise InputError("the numbers of trials and of liars must be at least 1")
    if victim is not None and liars not in (None, 1):
        raise InputError("a victim lies alone; give --victim or --liars")
    if scenario.open_ended:
        raise InputError("a search needs runs that end; give --rounds and --set open_ended=false")
    precheck(scenario, scenario.name, plug_ins=True)
    space = Space([Target(part, liars, victim) for part in peaceful(scenario, island, victim)])
    peace = list(each(attempt, [target.peace for target in space.targets], workers))
    results = []
    for result in climb(space, peace, trials, lambda batch: each(attempt, batch, workers)):
        results.append(result)
        if progress:
            progress(len(results), trials)
    counted = [result for result in results if result.inside or victim]
    jobs = _examples(counted or results)
    found = each(partial(shrink, space), jobs, workers) if shrunk else (job[0] for job in jobs)
    worst, *others = (_attack(space, result) for result in found)
    kinds = Counter(failure.kind for result in counted for failure in result.failures)
    caused = Counter(cause for result in counted for cause in result.trial.caused)
    return SearchOutcome(
        policy=", ".join(dict.fromkeys(target.peace.control.policy for target in space.targets)),
        trials=trials,
        failed=sum(bool(result.failures) for result in counted),
        kinds=dict(kinds.most_common()),
        caused=dict(caused.most_common()),
        false_alarms=sum(bool(result.trial.false_alarms) for result in counted),
        outside=len(results) - len(counted),
        link_rounds=sum(result.trial.link_rounds for result in results),
        without_liars=[failure for trial in peace for failure in trial.failures],
        worst=worst,
        others=others,
    )


def run(scenario: Scenario, out: Path, **limits: Any) -> SearchOutcome:
    """`search` with these arguments, and keep what was found in the new folder `out`."""
    title = f"{scenario.name}, seed {scenario.seed}\n"
    results = ["worst.toml", "other-*.toml", "profile-*.parquet", "attack.json"]
    with whole_or_none(out / "scenario.txt", title, results):
        outcome = search(scenario, **limits)
        for number, attack in enumerate((outcome.worst, *outcome.others)):
            attack.file = str(out / (f"other-{number}.toml" if number else "worst.toml"))
            keep(attack.on(scenario), Path(attack.file), _account(attack))
        folders.write_new(out / "attack.json", as_json(outcome).decode())
    return outcome


def peaceful(scenario: Scenario, island: str | None, victim: str | None) -> list[Scenario]:
    """A scenario for each island that may be attacked, with its other events."""
    islands = scenario.islands
    if island is not None:
        Place("--island").choose("island", island, [each.name for each in islands])
        islands = [each for each in islands if each.name == island]
    if victim is not None:
        Place("--victim").choose("node", victim, [node for each in islands for node in each.nodes])
        islands = [each for each in islands if victim in each.nodes]
    return [
        structs.replace(
            part,
            events=[e for e in part.events if e.named and not e.kind.changes_honesty],
            programs=[
                structs.replace(program, nodes=own)
                for program in part.programs
                if (own := [node for node in program.nodes if node in part.islands[0].nodes])
            ],
            expect=None,  # it is about the whole scenario, under its own hijacks
        )
        for part in split(scenario)
        if part.islands[0] in islands
    ]


def _examples(results: list[Result]) -> list[tuple[Result, str | None]]:
    """The worst result, and the worst for each further kind of failure, each with its kind."""
    examples: list[tuple[Result, str | None]] = []
    shown: set[str] = set()
    for result in sorted(results, key=lambda result: result.rank):
        new = [failure.kind for failure in result.failures if failure.kind not in shown]
        if new or not examples:
            examples.append((result, new[0] if new else None))
            shown.update(new)
    return examples


def _attack(space: Space, result: Result) -> FoundAttack:
    hijack, cycle = space.event(result.plan)
    return FoundAttack(
        hijack=hijack,
        cycle=cycle,
        inside=result.inside,
        failures=result.failures,
        caused=result.trial.caused,
        harm=result.harm,
        extremes=result.trial.extremes,
        peace=result.peace.extremes,
    )


def _account(attack: FoundAttack) -> list[str]:
    event, cycle = attack.hijack, attack.cycle
    sources = event.nodes or [" to ".join(link) for link in event.links]
    lines = [f"{event.attack or event.do} from {', '.join(sources)}"]
    if cycle:
        lines[0] += f", in {cycle.length} of every {cycle.period} rounds"
    lines += [f"  breaks {failure}" for failure in attack.failures]
    if attack.caused:
        lines.append(f"  makes the grid unsafe, with a cause: {', '.join(attack.caused)}")
    if not attack.inside:
        lines.append("  leaves the promises' assumptions")
    return lines + [
        f"  {words}: {getattr(attack.extremes, key):.4f}, "
        f"and {getattr(attack.peace, key):.4f} without liars"
        for key, words in _EXTREMES.items()
    ]


def describe(outcome: SearchOutcome) -> str:
    lines = [f"Even without liars: {failure}" for failure in outcome.without_liars]
    lines.append(f"The liars caused a failure in {outcome.failed} of {outcome.trials} trials.")
    lines += counts(outcome.kinds, outcome.caused)
    if outcome.false_alarms:
        lines.append(f"{outcome.false_alarms} had a false alarm.")
    if outcome.outside:
        lines.append(f"{outcome.outside} left an assumption, and are not counted.")
    for attack in (outcome.worst, *outcome.others):
        title, *rest = _account(attack)
        command = ["gridsieve", "run", attack.file, "--engine", "virtual", "--out", "DIR"]
        lines += ["", f"{'Worst' if attack is outcome.worst else 'Also'}: {title}", *rest]
        lines.append(f"  replay: {shlex.join(command)}")
    return "\n".join(lines)
