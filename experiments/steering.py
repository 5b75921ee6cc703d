"""Steer by the neighbors alone, or by the census alone, where the shipped policy uses both.

python -m experiments.steering
"""

from msgspec import structs

from experiments import rivals
from gridsieve.control.ranks import clip, widen
from gridsieve.control.screened import Screened
from gridsieve.control.steering import Steering
from gridsieve.scenario.model import Control
from studies import stealth
from studies.trials import Plan, judged, table


class NeighborsAlone(Screened):
    """Integrate the errors of the estimates. The census only feeds and bounds those."""

    def prepare(self, own, message):
        super().prepare(own, message)
        message.input_share = message.share

    def steer(self, own, message):
        mine, quoted = message.last_share, message.quoted_shares
        ends = mine, message.share
        low, high = widen(min(ends), max(ends), quoted, self.site.grid.f)
        if own.tally is not None:
            low, high = min(low, own.tally.share), max(high, own.tally.share)
        mean = (mine + sum(clip(value, low, high) for value in quoted)) / (len(quoted) + 1)
        share_step = self.options["share_gain"] * (mean - message.est_share)
        return own.setpoint + 0.025 * (1.0 - message.est_voltage) + share_step


class Unshared(Steering):
    def share_error(self, own, message):
        return 0.0


class CensusAlone(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.steering = Unshared(site)


CONTROLS = {
    "shipped": {},
    "no share term": {"policy": f"{__file__}:CensusAlone"},
    **{
        f"neighbors alone, gain {gain}": {
            "policy": f"{__file__}:NeighborsAlone",
            "options": {"share_gain": gain},
        }
        for gain in (0.06, 0.12, 0.24)
    },
}


def main():
    plan = Plan()
    rows = []
    for island in ("degree 3 to 6", "ladder of 16", "ladder of 32", "radial 64"):
        for name, control in CONTROLS.items():
            runs = [rivals.stepped(island, seed, control, watch=600) for seed in plan.seeds(6)]
            rows.append([island, name, *rivals.figures(plan.each(judged, runs))])
    table(["island", "steering", *rivals.HEADER], rows)
    attacked = [
        structs.replace(
            stealth.scenario_for(name, shape, seed, 0, {"attack": "stealth"}),
            control=Control(**control),
        )
        for name, control in CONTROLS.items()
        for shape in stealth.SHAPES
        for seed in plan.seeds(3)
    ]
    stealth.summarize("steering", stealth.compare(plan, attacked), lambda scenario: scenario.name)


if __name__ == "__main__":
    main()
