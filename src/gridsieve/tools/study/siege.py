"""One node of one site under attack. `search` and `worst` are each a job for one worker."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import structs

from gridsieve.scenario.model import Event, Scenario
from gridsieve.tools.attack.climb import climb
from gridsieve.tools.attack.plans import AttackPlan, Space, Target
from gridsieve.tools.fuzz.trial import Trial, trial_of
from gridsieve.tools.study import harm
from gridsieve.tools.study.harm import AddedHarm

FINALISTS = 3  # of a node's attacks; the worst on one seed may be caught on the next


class Siege(NamedTuple):
    peace: Scenario
    victim: str
    plans: Sequence[AttackPlan] = ()  # against any node; they are turned on this one

    def turned(self) -> list[AttackPlan]:
        mine = [plan._replace(liars=(self.victim,)) for plan in self.plans]
        return [plan for at, plan in enumerate(mine) if plan not in mine[:at]]

    def space(self) -> Space:
        return Space([Target(self.peace, None, self.victim)], channels=False)


def search(trials: int, siege: Siege) -> list[AttackPlan]:
    """The most harmful lies in so many trials of the attack search, the worst first."""
    calm = harm.sketch(siege.peace)
    peaceful = structs.replace(trial_of(calm.verdict), margins={})

    def run(batch: Sequence[Scenario]) -> Iterator[Trial]:
        for scenario in batch:
            if scenario.events[-1].traits.moves_converter:  # which is studied apart
                yield peaceful
            else:
                hit = harm.sketch(scenario)
                goal = {"harm": harm.percent(scenario, calm, hit)}
                yield structs.replace(trial_of(hit.verdict), margins=goal)

    results = climb(siege.space(), [peaceful], trials, run, siege.turned())
    ranked = sorted(results, key=lambda result: -result.trial.margins.get("harm", -1.0))
    return [result.plan for result in ranked if result.trial is not peaceful][:FINALISTS]


def worst(seeds: range, siege: Siege) -> tuple[Event, AddedHarm]:
    """The most harmful of the plans on those seeds. The site's own seed picks the finalists."""
    space = siege.space()
    scenarios = [space.scenario(plan) for plan in siege.turned()]
    if len(scenarios) > FINALISTS:
        tried = zip(_harms(siege.peace, scenarios, siege.peace.seed), scenarios, strict=True)
        scenarios = [each for _, each in sorted(tried, key=lambda pair: -pair[0].percent)]
        del scenarios[FINALISTS:]
    by_seed = [_harms(siege.peace, scenarios, seed) for seed in seeds]
    means = [harm.mean(list(each)) for each in zip(*by_seed, strict=True)]
    hijacks = [scenario.events[-1] for scenario in scenarios]
    return max(zip(hijacks, means, strict=True), key=lambda pair: pair[1].percent)


def _harms(peace: Scenario, scenarios: list[Scenario], seed: int) -> list[AddedHarm]:
    calm = harm.trace(structs.replace(peace, seed=seed))
    seeded = [structs.replace(scenario, seed=seed) for scenario in scenarios]
    return [harm.between(scenario, calm, harm.trace(scenario)) for scenario in seeded]
