"""A mutation climb toward each of the judge's limits at once, and shrinking of what it finds."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from random import Random
from typing import NamedTuple

from msgspec import structs

from gridsieve.scenario.model import Scenario
from gridsieve.tools.attack.plans import AttackPlan, Space
from gridsieve.tools.fuzz.trial import Failure, Trial, attempt

GENERATION = 16  # trials that run side by side; fixed, so that the workers change no result
RANDOM_PART = 0.25  # of the trials, at the start
PARENT_RANKS = (0, 0, 1, 2)  # among the plans that came nearest to one limit
SHRINK_KEEPS = 0.8  # of the harm

# The gravest first: a false isolation, then a wrong figure, then a wrong grid, then a missed liar.
GRAVITY = ("stale", "range", "durable", "hold", "safe", "agreement", "caught", None)

Runner = Callable[[Sequence[Scenario]], Iterable[Trial]]


class Result(NamedTuple):
    """A plan's trial, beside the same scenario's without liars."""

    plan: AttackPlan
    trial: Trial
    peace: Trial
    droop: float
    any_number: bool = False  # the liars need be no minority

    @property
    def failures(self) -> list[Failure]:
        """Those that the liars caused, the gravest first."""
        anyway = {failure.kind for failure in self.peace.failures}
        caused = [failure for failure in self.trial.failures if failure.kind not in anyway]
        return sorted(caused, key=lambda failure: GRAVITY.index(failure.promise))

    @property
    def inside(self) -> bool:
        """Whether the liars left no assumption that they were to keep."""
        waived = ["minority", "watchers"] if self.any_number else []
        return set(self.trial.outside) <= {*self.peace.outside, *waived}

    @property
    def added(self) -> dict[str, float]:
        """What the liars added to each of the grid's extremes."""
        before = structs.asdict(self.peace.extremes)
        return {key: now - before[key] for key, now in structs.asdict(self.trial.extremes).items()}

    @property
    def harm(self) -> float:
        """The most of those, as a share. A voltage counts as the share that droop makes of it."""
        scaled = (
            size / (self.droop if "voltage" in key else 1) for key, size in self.added.items()
        )
        return max(0.0, *scaled)

    @property
    def rank(self) -> tuple[int, float]:
        """The worst result has the least."""
        gravity = (GRAVITY.index(failure.promise) for failure in self.failures)
        return min(gravity, default=len(GRAVITY)), -self.harm

    def gains(self) -> dict[str, float]:
        """How much nearer than in peace the run came to each limit."""
        before = self.peace.margins
        nearer = {kind: used - before.get(kind, 0.0) for kind, used in self.trial.margins.items()}
        return nearer | self.added


def climb(
    space: Space, peace: list[Trial], trials: int, run: Runner, known: Sequence[AttackPlan] = ()
) -> Iterator[Result]:
    """Every trial's result. Each limit keeps the few plans that came nearest to it as parents.

    Plans that are `known` to do harm are tried first.
    """
    random = Random(f"attack/{space.targets[0].peace.seed}")
    waiting = list(known)
    parents: dict[str, list[tuple[float, AttackPlan]]] = {}
    for done in range(0, trials, GENERATION):
        plans = []
        for _ in range(min(GENERATION, trials - done)):
            if waiting:
                plans.append(waiting.pop(0))
            elif parents and done >= RANDOM_PART * trials:
                best = random.choice(list(parents.values()))
                _, parent = best[min(random.choice(PARENT_RANKS), len(best) - 1)]
                plans.append(space.mutate(parent, random))
            else:
                plans.append(space.draw(random))
        for plan, trial in zip(plans, run(list(map(space.scenario, plans))), strict=True):
            target = space.targets[plan.target]
            result = Result(plan, trial, peace[plan.target], target.island.droop, target.any_number)
            yield result
            for goal, gain in result.gains().items():
                if gain > 0 and (result.inside or len(target.gangs) == 1):
                    ranked = sorted(
                        [*parents.get(goal, []), (gain, plan)], key=lambda each: -each[0]
                    )
                    parents[goal] = ranked[: max(PARENT_RANKS) + 1]


def shrink(space: Space, job: tuple[Result, str | None]) -> Result:
    """Drop each liar and lie that neither this kind of failure nor most of the harm needs."""
    result, kind = job
    enough = SHRINK_KEEPS * result.harm
    offered: set[str] = set()
    while offers := [each for each in space.simpler(result.plan).items() if each[0] not in offered]:
        dropped, plan = offers[0]
        offered.add(dropped)
        tried = result._replace(plan=plan, trial=attempt(space.scenario(plan)))
        fails = kind is None or kind in [failure.kind for failure in tried.failures]
        if fails and tried.harm >= enough and tried.inside >= result.inside:
            result = tried
    return result
