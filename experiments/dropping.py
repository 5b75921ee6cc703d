"""Drop a neighbor's value where the shipped rule clips it.

python -m experiments.dropping
"""

from experiments import rivals
from gridsieve.control.ranks import clip, widen
from gridsieve.control.screened import Screened
from studies import stealth
from studies.trials import Plan, judged, table

INPUT_WEIGHT = 0.2


class DropExtremes(Screened):
    """W-MSR: up to f values above the node's own go, and up to f below."""

    def kept(self, last, own_input, quoted):
        f = self.site.grid.f
        above = sorted(value for value in quoted if value > last)
        below = sorted(value for value in quoted if value < last)
        return [*below[f:], *(value for value in quoted if value == last), *above[::-1][f:]]

    def mean(self, last, own_input, quoted):
        kept = [last, *self.kept(last, own_input, quoted)]
        return (1.0 - INPUT_WEIGHT) * sum(kept) / len(kept) + INPUT_WEIGHT * own_input

    def rule(self, message):
        voltage = self.mean(message.last_voltage, message.input_voltage, message.quoted_voltages)
        share = self.mean(message.last_share, message.input_share, message.quoted_shares)
        return (
            clip(voltage, message.low_voltage, message.high_voltage),
            clip(share, message.low_share, message.high_share),
        )


class DropUnbacked(DropExtremes):
    """Only the values that the shipped rule would have clipped go."""

    def kept(self, last, own_input, quoted):
        low, high = widen(min(last, own_input), max(last, own_input), quoted, self.site.grid.f)
        return [value for value in quoted if low <= value <= high]


POLICIES = {
    "clip": "screened",
    "drop extremes": f"{__file__}:DropExtremes",
    "drop unbacked": f"{__file__}:DropUnbacked",
}


def main():
    plan = Plan()
    rows = []
    for island in ("degree 3 to 6", "degree 3", "ladder of 16"):
        for name, policy in POLICIES.items():
            runs = [rivals.stepped(island, seed, {"policy": policy}) for seed in plan.seeds(20)]
            verdicts = list(plan.each(judged, runs))
            apart = max(verdict.islands[0].estimate_spread for verdict in verdicts)
            rows.append([island, name, *rivals.figures(verdicts), apart])
    table(["island", "rule", *rivals.HEADER, "estimates apart"], rows)
    attacked = [
        stealth.scenario_for(name, shape, seed, 0, {"attack": "stealth"}, policy)
        for name, policy in POLICIES.items()
        for shape in stealth.SHAPES
        for seed in plan.seeds(6)
    ]
    outcomes = stealth.compare(plan, attacked)
    stealth.summarize("rule", outcomes, lambda scenario: scenario.name)
    rows = []
    for name in POLICIES:
        verdicts = [outcome.verdict for outcome in outcomes if outcome.scenario.name == name]
        apart = max(verdict.islands[0].estimate_spread for verdict in verdicts)
        rows.append([name, *rivals.figures(verdicts), apart])
    table(["rule, with colluders", *rivals.HEADER, "estimates apart"], rows)


if __name__ == "__main__":
    main()
