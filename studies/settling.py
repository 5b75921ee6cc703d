"""How long Tarnvale's islands take to settle after its load steps."""

from msgspec import structs

from gridsieve.scenario.model import Scenario
from studies import tarnvale
from studies.trials import MEASURES, QUIET, Plan, judged, percentiles, settling_times, table

MEDIAN, WORST = 60, 100


def loads_alone(scenario: Scenario) -> Scenario:
    events = [event for event in scenario.events if event.do == "load"]
    return structs.replace(scenario, name="tarnvale-loads", events=events)


def study(plan: Plan) -> None:
    """Rounds to settle after a load step on Tarnvale's islands."""
    fleets = tarnvale.fleets(plan, tarnvale.SCENARIO)
    scenarios = [*map(loads_alone, fleets), *fleets]
    runs = list(zip(scenarios, plan.each(judged, scenarios), strict=True))
    rows = []
    for case, part in (("load steps alone", runs[: len(fleets)]), ("all", runs[len(fleets) :])):
        for measure, words in MEASURES.items():
            times: list[float] = []
            for scenario, verdict in part:
                # A step that another event follows closely says nothing of either.
                steps = [step for step in verdict.settling.steps if step.watched >= QUIET]
                for step, time in zip(steps, settling_times(steps, measure), strict=True):
                    times.append(time)
                    if time > WORST:
                        place = f"{scenario.name}, seed {scenario.seed}, {step.island}"
                        plan.miss(f"{place}: {words} {time} after round {step.round}", scenario)
            median, p99, worst = percentiles(times, 50, 99, 100)
            slow = sum(time > WORST for time in times)
            rows.append([case, words, len(times), median, p99, worst, slow])
            if median > MEDIAN:
                plan.miss(f"{case}: {words} at a median of {median} rounds")
    table(["events", "rounds until", "steps", "median", "p99", "max", f"over {WORST}"], rows)
