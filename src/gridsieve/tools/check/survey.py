"""Put every question to every island."""

from functools import partial

from msgspec.structs import replace

from gridsieve.scenario import graph, limits, split
from gridsieve.scenario.model import Island, Scenario, Settings
from gridsieve.scenario.robustness import is_robust
from gridsieve.system import workers
from gridsieve.tools.check import (
    cuts,
    liars,
    margins,
    mending,
    openings,
    rehearsal,
    robustness,
    span,
    stability,
    witnesses,
)
from gridsieve.tools.check.cut_outs import with_cut_outs
from gridsieve.tools.check.departures import MOST_HOPS, departures, foreseen, quiet_rounds, stopped
from gridsieve.tools.check.result import (
    Analysis,
    Goal,
    IslandAnalysis,
    Mend,
    Robustness,
    Stage,
)

BATCH = 64  # controllers handed to a worker at a time
_MOST_OPENINGS = 8  # that are also tried at fixed loads


def _mends(
    links: graph.Graph, names: list[str], settings: Settings, found: IslandAnalysis
) -> list[Mend]:
    f, size = settings.control.f, len(links)
    additions: list[tuple[Goal, int, mending.Addition | None]] = [
        ("connectivity", k, mending.for_connectivity(links, k))
        for k in sorted({min(f + 1, size - 1), min(2 * f + 1, size - 1)})
        if found.connectivity < k
    ]
    if found.span is not None and found.span > MOST_HOPS:
        additions.append(("span", MOST_HOPS, span.for_span(links, MOST_HOPS)))
    r = 2 * f + 1
    if settings.control.policy == "trim" and found.robustness.at_most < r <= (size + 1) // 2:
        additions.append(("robustness", r, mending.for_robustness(links, r)))
    mends = []
    for goal, target, addition in additions:
        if addition is None:
            continue
        pairs = [(names[a], names[b]) for a, b in addition.links]
        mends.append(
            mend := Mend(goal=goal, target=target, links=pairs, at_least=addition.at_least)
        )
        if goal == "connectivity" and f < target - 1 < size / 2:  # no f covers half of the island
            mended = graph.with_edges(links, addition.links)
            mend.needs_f, mend.exposure = target - 1, liars.exposure(links, mended, target - 1, f)
    return mends


def _range_mend(island: Island, links: graph.Graph, f: int) -> Mend | None:
    """Only links that the controllers and the judge would then accept as (f + 1)-robust."""
    if island.size <= 2 * f:
        return None
    addition, buses, nodes = mending.for_robustness(links, f + 1), island.node_names, island.nodes
    mended = replace(island, links=island.links + [(buses[a], buses[b]) for a, b in addition.links])
    if max(map(len, mended.neighbors())) > limits.LINKS_PER_NODE or not is_robust(mended, f):
        return None
    pairs = [(nodes[a], nodes[b]) for a, b in addition.links]
    return Mend(goal="robustness", target=f + 1, links=pairs, at_least=addition.at_least)


def _try_controllers(
    part: Scenario, stages: list[Stage], rounds: int, found: IslandAnalysis
) -> None:
    rehearsed, opening = rehearsal.rehearse(part, rounds) if rounds else (None, None)
    found.stability = stability.assess(part, stages, opening)
    found.rehearsal = rehearsed if found.stability.radius < 1 else None


def analyse_island(settings: Scenario, rounds: int = 0) -> IslandAnalysis:
    """It is rehearsed for so many rounds."""
    (island,) = settings.islands
    names = island.nodes
    links = [graph.mask(row) for row in island.neighbors()]
    degrees = [row.bit_count() for row in links]

    def named(nodes: int) -> list[str]:
        return [names[node] for node in graph.members(nodes)]

    weakest = cuts.weakest(links)
    connectivity = weakest.cut.bit_count() if weakest else len(links) - 1
    left = graph.pieces(links, weakest.inside | weakest.outside) if weakest else []
    sides = (weakest.inside, weakest.outside) if weakest else None
    at_least, at_most, groups = robustness.bounds(links, connectivity, sides)
    longest = int(span.hops(links).max())
    hops = None if longest == span.NO_PATH else longest
    faced = with_cut_outs(settings)
    stages, turns, trying, most_kw, overcurrents = margins.survey(faced)
    setting, f = foreseen(faced), settings.control.f
    robust = is_robust(island, f)
    found = IslandAnalysis(
        name=island.name,
        policy=settings.control_of(island).policy,
        controllers=len(links),
        meters=len(island.meters),
        links=sum(degrees) // 2,
        degree=(min(degrees), max(degrees)),
        span=hops,
        connectivity=connectivity,
        splitting_set=named(weakest.cut) if weakest else None,
        split_into=[named(piece) for piece in sorted(left, key=int.bit_count)],
        splitting_nodes=named(liars.splitting_nodes(links)) if connectivity == 1 else [],
        largest_f=max(0, min((len(links) - 1) // 2, connectivity - 1 if weakest else len(links))),
        range_promise="full" if robust else "under_half",
        range_mend=None if robust else _range_mend(island, links, f),
        naming=liars.naming(settings, most_kw),
        stability=None,
        robustness=Robustness(
            at_least=at_least, at_most=at_most, groups=[named(group) for group in groups or ()]
        ),
        unchecked=margins.unchecked(island),
        stages=stages,
        openings=openings.survey(faced),
        overcurrents=overcurrents,
        departures=departures(setting, turns),
        stopped=stopped(setting),
        quiet_rounds=quiet_rounds(setting),
        mends=[],
        witnesses=witnesses.suggest(settings, most_kw),
    )
    found.mends = _mends(links, names, settings, found)
    if rehearsal.is_tried(settings.control, island):
        firsts = {one.round for one in found.openings[:_MOST_OPENINGS]}
        trying += [
            one for one in stages if one.round in firsts and one.steady and one not in trying
        ]
        _try_controllers(settings, trying, rounds, found)
    return found


def _analyse_batch(rounds: int, batch: list[Scenario]) -> list[IslandAnalysis]:
    return [analyse_island(part, rounds) for part in batch]


def analyse(scenario: Scenario) -> Analysis:
    """Analyse each island. This imports no plug-in, starts no program and touches no rig."""
    batches: list[list[Scenario]] = []
    room = 0
    for part in split(scenario):
        if room <= 0:
            batches.append([])
            room = BATCH
        batches[-1].append(part)
        room -= part.islands[0].size
    done = workers.each(partial(_analyse_batch, rehearsal.affordable_rounds(scenario)), batches)
    return Analysis(
        scenario=scenario.name,
        policy=scenario.control.policy,
        f=scenario.control.f,
        rounds=scenario.rounds,
        events=len(scenario.events),
        voltage_limits=scenario.limits.voltage,
        islands=[island for batch in done for island in batch],
    )
