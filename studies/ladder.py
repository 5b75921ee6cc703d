"""The bundled ladders, whose halves are loaded against each other."""

from gridsieve import api
from studies.trials import MEASURES, QUIET, Plan, judged, percentiles, settling_times, table

SCENARIO = "ladder"
SEEDS = 100
ISLANDS = {"ladder-0": "no liar", "ladder-1": "a liar on the cut"}


def study(plan: Plan) -> None:
    """A ladder of degree 3 agrees within 200 rounds, with and without a liar on the cut."""
    scenarios = [api.load(SCENARIO, seed=seed) for seed in plan.seeds(SEEDS)]
    verdicts = list(plan.each(judged, scenarios))
    for scenario, verdict in zip(scenarios, verdicts, strict=True):
        plan.demand(scenario, verdict, ("range", "agreement", "stale", "caught"))
    rows = []
    for island, case in ISLANDS.items():
        steps = [s for verdict in verdicts for s in verdict.settling.steps if s.island == island]
        for measure, words in MEASURES.items():
            median, p99, worst = percentiles(settling_times(steps, measure), 50, 99, 100)
            rows.append([case, words, len(steps), median, p99, worst])
            if worst > QUIET:
                plan.miss(f"with {case}, {words} only after {worst} rounds")
    table(["ladder", "rounds until", "steps", "median", "p99", "max"], rows)
