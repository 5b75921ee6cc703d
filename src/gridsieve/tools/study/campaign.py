"""A study from start to end: search, search again from what was found, and measure."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import count, islice
from pathlib import Path
from typing import Any, TypeVar

from msgspec import structs

from gridsieve import plugins
from gridsieve.errors import InputError
from gridsieve.judge.terms import QUIET
from gridsieve.runner.precheck import precheck
from gridsieve.scenario.equipment import round_hours
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system import folders
from gridsieve.system.workers import each
from gridsieve.tools.attack.campaign import peaceful
from gridsieve.tools.attack.plans import AttackPlan
from gridsieve.tools.check.survey import analyse_island
from gridsieve.tools.export.sheets import write_csv
from gridsieve.tools.fuzz.trial import keep
from gridsieve.tools.output import whole_or_none
from gridsieve.tools.study import harm, purchases, siege, words
from gridsieve.tools.study.harm import AddedHarm
from gridsieve.tools.study.purchases import Purchase
from gridsieve.tools.study.result import Design, Study, WorstHijack, by_harm, ranked
from gridsieve.tools.study.siege import Siege

T = TypeVar("T")

_SHARED = 12  # the most attacks that one search hands on to another
_DRIVEN_TO = (0.5, 1.5)  # setpoints that hold a converter at its least and its greatest current
# What a node that cuts its island's links can do. A short search finds that only by luck.
_CUT = AttackPlan(
    0, (), 20, {"attack": "byzantine", "options": {"first": {"share": -1.0, "relay": "none"}}}
)


@plugins.hosting()
def study(
    scenario: Scenario,
    candidates: Sequence[Purchase],
    *,
    trials: int,
    seeds: int,
    island: str | None = None,
    workers: int | None = None,
    progress: Callable[[int, int], None] | None = None,
) -> Study:
    """This writes nothing. The result depends on the scenario's seed, and not on `workers`."""
    peace = site_of(scenario, island)
    (now,) = peace.islands
    sites = [peace, *(structs.replace(peace, islands=[one.on(now)]) for one in candidates)]
    pairs = [(site, node) for site in sites for node in site.islands[0].nodes]
    converters = now.nodes[: len(now.converters)]
    done, total = count(1), now.size + 2 * len(pairs) + len(converters)

    def spread(job: Callable[[Siege], T], sieges: list[Siege]) -> list[T]:
        results = []
        for result in each(job, sieges, workers):
            results.append(result)
            if progress:
                progress(next(done), total)
        return results

    # What hurts through one node often hurts through another, and with a purchase too. So each is
    # tried everywhere, or a search's luck would pass for a weak node or a good purchase.
    search = partial(siege.search, trials)
    scouts = [  # each on a seed of its own, so that they draw different attacks
        Siege(structs.replace(peace, seed=peace.seed ^ number << 20), node)
        for number, node in enumerate(now.nodes)
    ]
    known = [*_best(spread(search, scouts)), _CUT]
    found = spread(search, [Siege(site, node, known) for site, node in pairs])
    finals = []
    for (site, node), own in zip(pairs, found, strict=True):
        elsewhere = [plans for (_, other), plans in zip(pairs, found, strict=True) if other == node]
        here = [plans for (other, _), plans in zip(pairs, found, strict=True) if other is site]
        finals.append(Siege(site, node, own + _best(elsewhere, 1) + _best(here, 1)))
    fresh = range(peace.seed + 1, peace.seed + 1 + seeds)
    worst = partial(siege.worst, fresh)
    lies = iter(spread(worst, finals))
    present, *bought = (
        _site(site, purchase, list(islice(lies, site.islands[0].size)))
        for site, purchase in zip(sites, [None, *candidates], strict=True)
    )
    drives = [
        AttackPlan(0, (), QUIET, {"attack": "drive", "options": {"setpoint": to}})
        for to in _DRIVEN_TO
    ]
    return Study(
        name=scenario.name,
        island=now.name,
        policy=peace.control.policy,
        f=peace.control.f,
        converters=len(converters),
        volts=now.volts,
        seconds=(peace.rounds - QUIET) * peace.round_ms / 1000,
        hours=(peace.rounds - QUIET) * round_hours(peace, peace.islands[0]),
        trials=trials,
        seeds=list(fresh),
        unsafe_anyway=harm.sketch(peace).verdict.promises["safe"] == "broken",
        now=present,
        takeovers=_hijacks(spread(worst, [Siege(peace, node, drives) for node in converters])),
        purchases=ranked(present, bought),
    )


def site_of(scenario: Scenario, island: str | None) -> Scenario:
    """The island to study, with all of its events but the hijacks."""
    if scenario.open_ended or scenario.rounds <= 2 * QUIET:
        raise InputError(f"a study needs runs that end, after more than {2 * QUIET} rounds")
    peace, *others = peaceful(scenario, island, None)
    if others:
        raise InputError("a study is of one site; choose its island with --island")
    precheck(peace, scenario.name, plug_ins=True)
    return peace


def run(
    scenario: Scenario,
    out: Path,
    *,
    prices: Path | None = None,
    decimal: str | None = None,
    island: str | None = None,
    notify: Callable[[str], None] = lambda _: None,
    **options: Any,
) -> Study:
    """`study` the purchases in `prices`, or else those that `check` offers, into a new folder."""
    peace = site_of(scenario, island)
    (now,) = peace.islands
    if prices is None:
        candidates = purchases.offered(analyse_island(peace))
    else:
        candidates = purchases.read(prices, now, notify, decimal)
    title = f"{scenario.name}, seed {scenario.seed}\n"
    with whole_or_none(out / "scenario.txt", title, ["attacks", "study.csv", "study.html"]):
        found = study(scenario, candidates, island=island, **options)
        for number, site in enumerate([found.now, *found.purchases]):
            islands = [site.purchase.on(now) if site.purchase else now]
            bought = structs.replace(peace, islands=islands, seed=found.seeds[0])
            for rank, hijack in enumerate(site.lies + found.takeovers * (not number), start=1):
                hijack.file = f"attacks/{number}-{rank}.toml"
                remark = f"{hijack.node} hijacked, with {site.name or 'no purchase'}"
                keep(harm.attacked(bought, hijack.event), out / hijack.file, [remark])
        found.page, found.table = str(out / "study.html"), str(out / "study.csv")
        write_csv(words.table(found), Path(found.table))
        folders.replace(Path(found.page), words.page(found))
        if prices is None and candidates:
            write_csv(purchases.as_table(candidates), out / "prices.csv")
    return found


def _best(found: list[list[AttackPlan]], each_gives: int = siege.FINALISTS) -> list[AttackPlan]:
    """The worst attack of each search, then the second worst of each, and so on."""
    by_rank = (plan for rank in range(each_gives) for plans in found for plan in plans[rank:][:1])
    return list(islice(by_rank, _SHARED))


def _hijacks(worst: list[tuple[Event, AddedHarm]]) -> list[WorstHijack]:
    found = (
        WorstHijack(node=event.nodes[0].partition("/")[2], event=event, harm=done)
        for event, done in worst
    )
    return by_harm(list(found))


def _site(
    peace: Scenario, purchase: Purchase | None, worst: list[tuple[Event, AddedHarm]]
) -> Design:
    analysis, converters = analyse_island(peace), len(peace.islands[0].converters)
    return Design(
        purchase=purchase,
        largest_f=analysis.largest_f,
        voltage_named=sum(each.voltage for each in analysis.naming[:converters]),
        lies=_hijacks(worst),
        harm=sum(done.percent for _, done in worst),
    )
