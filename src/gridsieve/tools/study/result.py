"""What a study finds. Nodes and buses go by their names within the island."""

from itertools import combinations
from math import inf, sqrt
from statistics import fmean, stdev
from typing import Literal

from msgspec import Struct

from gridsieve.scenario.model import Event
from gridsieve.tools.study.harm import AddedHarm
from gridsieve.tools.study.purchases import Purchase

# A second search finds other attacks, so no difference under this part of the site's harm counts.
SEARCH_LUCK = 0.05
# Two searches have put one purchase 10% of that harm apart. So a difference that another search
# could take below the first bound is a close call. See journal/site-study.md.
CLEAR_GAIN = SEARCH_LUCK + 0.10

Advice = Literal["helps", "close", "dearer", "useless"]


class WorstHijack(Struct, kw_only=True):
    node: str
    event: Event  # the worst that was found
    harm: AddedHarm
    file: str = ""  # a scenario that replays it
    tied_with: list[str] = []  # the nodes that another seed may put on either side of it

    @property
    def span(self) -> tuple[float, float]:
        """Where its harm may lie on another seed. One seed says nothing of that."""
        seen = self.harm.by_seed
        if len(seen) < 2:
            return -inf, inf
        # A 95% prediction interval. This series is within 1% of Student's t.
        free = len(seen) - 1
        t = 1.96 + 2.4 / free + 3 / free**2 + 5.4 / free**4
        reach = t * stdev(seen) * sqrt(1 + 1 / len(seen))
        return min(fmean(seen) - reach, *seen), max(fmean(seen) + reach, *seen)


def by_harm(hijacks: list[WorstHijack]) -> list[WorstHijack]:
    """By their means, the greatest first. Those whose spans overlap are tied, and have no order."""
    listed = sorted(hijacks, key=lambda hijack: -hijack.harm.percent)
    for more, less in combinations(listed, 2):
        if more.span[0] <= less.span[1]:
            more.tied_with.append(less.node)
            less.tied_with.append(more.node)
    return listed


class Design(Struct, kw_only=True):
    """The site as it is, or with one purchase."""

    purchase: Purchase | None
    largest_f: int
    voltage_named: int  # the converters at which a false voltage in signed readings would be
    lies: list[WorstHijack]  # one for each node, the most harmful first
    harm: float = 0.0  # the sum of theirs
    removed: float = 0.0  # the fraction of the present site's that is gone
    removed_by_seed: list[float] = []  # an attack may work with one seed's lines and not another's
    advice: Advice | None = None
    instead: str = ""  # the cheaper purchase that removes as much, or nearly

    @property
    def name(self) -> str:
        return self.purchase.name if self.purchase else ""

    @property
    def price(self) -> float:
        """Without a table of prices, the number of its parts."""
        bought = self.purchase or Purchase(name="")
        return len(bought.meters) + len(bought.links) if bought.price is None else bought.price

    @property
    def unsafe(self) -> int:
        return sum(lie.harm.unsafe for lie in self.lies)

    @property
    def by_seed(self) -> list[float]:
        return [sum(each) for each in zip(*(lie.harm.by_seed for lie in self.lies), strict=True)]


class Study(Struct, kw_only=True):
    name: str
    island: str
    policy: str
    f: int
    converters: int
    volts: float
    seconds: float  # of one run, after start-up
    hours: float = 0.0  # of the site's own time that those stand for, and that kWh are counted over
    trials: int
    seeds: list[int]
    unsafe_anyway: bool  # `safe` breaks on the site's own seed even without an attack
    now: Design
    takeovers: list[WorstHijack]  # malware that also drives the converter, the most harmful first
    purchases: list[Design]  # the best first
    page: str = ""
    table: str = ""

    @property
    def best(self) -> Design | None:
        return next((site for site in self.purchases if site.advice == "helps"), None)

    @property
    def best_value(self) -> Design | None:
        """The purchase that removes the most for its price."""
        helpful = (site for site in self.purchases if site.advice == "helps")
        priced = (site for site in helpful if site.purchase and site.purchase.price is not None)
        return min(priced, key=lambda site: site.price / site.removed, default=None)


def ranked(now: Design, bought: list[Design]) -> list[Design]:
    """By the harm removed; but a purchase comes after a cheaper one that removes as much."""

    def better(one: Design, other: Design, by: float = SEARCH_LUCK) -> bool:
        gains = [b - a for a, b in zip(one.by_seed, other.by_seed, strict=True)]
        error = stdev(gains) / sqrt(len(gains)) if len(gains) > 1 else 0.0
        return fmean(gains) > max(2 * error, by * now.harm)

    helpful = [site for site in bought if better(site, now)]
    advised: list[Design] = []  # only these count against a dearer one, as "close" does not chain
    for site in sorted(bought, key=lambda each: each.price):
        site.removed = 1 - site.harm / now.harm if now.harm else 0.0
        pairs = zip(site.by_seed, now.by_seed, strict=True)
        site.removed_by_seed = [1 - after / before if before else 0.0 for after, before in pairs]
        cheaper = [each for each in advised if each.price < site.price]
        as_good = [each.name for each in cheaper if not better(site, each)]
        near = [each.name for each in (*cheaper, now) if not better(site, each, CLEAR_GAIN)]
        if site not in helpful:
            site.advice = "useless"
        elif near:
            site.advice, site.instead = "dearer" if as_good else "close", (as_good or near)[0]
        else:
            site.advice = "helps"
            advised.append(site)
    return sorted(bought, key=lambda site: (site.advice != "helps", site.harm))
