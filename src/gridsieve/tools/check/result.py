"""What `gridsieve check` finds. Nodes and buses go by their full names."""

from typing import Final, Literal

from msgspec import Struct

from gridsieve.judge.verdict import Departure
from gridsieve.scenario.model import Meter

FORMAT: Final = 2

Assumption = Literal[
    "neighbors",
    "minority",
    "healthy_majority",
    "connected",
    "disk",
    "unlinked",
    "load",
    "steady_state",
]
# `range` always assumes that no healthy node has over `f` compromised neighbors. It is "full" if
# that is all, and else holds only while the compromised are "under_half" of the island.
RangePromise = Literal["full", "under_half"]
Goal = Literal["connectivity", "span", "robustness"]


class Robustness(Struct, kw_only=True):
    """The links are r-robust for r = `at_least`, and not for any r above `at_most`."""

    at_least: int
    at_most: int
    # Two groups in which no node has more than `at_most` neighbors outside its own group.
    # Empty if `at_most` is the most that any graph of this size has.
    groups: list[list[str]]


class Level(Struct, kw_only=True):
    bus: str
    voltage: float


class Operation(Struct, kw_only=True):
    """Equal shares and a nominal mean voltage, at the stated resistances. All per unit."""

    share: float
    lowest: Level  # of the converter buses
    highest: Level
    lowest_bus: Level  # of all buses
    highest_bus: Level
    share_margin: float  # to `[limits]`; negative is outside
    voltage_margin: float  # of all buses
    hot_voltage_margin: float | None  # with every line at the top of `line_error`
    standby_kw: float | None = None  # what its standby sources give, if it has any


class Stage(Struct, kw_only=True):
    """The loads, limits and lines from a round on, until any of them changes."""

    round: int
    load: float  # net, at nominal voltage, as a fraction of the ratings
    steady: Operation | None  # None: equal shares would take a bus outside 0.7 to 1.3
    limited: bool = False  # or there is none only because of the converters' own limits


class SectionLoad(Struct, kw_only=True):
    """One section, in the round of an opening in which it is worst off."""

    buses: list[str]
    round: int
    load_kw: float  # net, at nominal voltage
    dead: bool  # it has no source
    share: float | None  # the equal one; None if it has no steady state
    carries: bool  # whether its steady state is within `[limits]`


class Opening(Struct, kw_only=True):
    """Open lines that split the island, from the first round in which they do."""

    round: int
    lines: list[tuple[str, str]]
    sections: list[SectionLoad]
    # Those of the lines whose breakers have under 2f + 1 watchers, each with how many it has.
    poorly_seen: list[tuple[str, str, int]]


class Overcurrent(Struct, kw_only=True):
    """The first round in which equal shares would take a relay above its setting."""

    part: str
    round: int
    amperes: float
    limit_a: float


class ForeseenDeparture(Struct, kw_only=True):
    """Rounds in which the island is outside what some promises, or parts of them, assume."""

    assumption: Assumption
    start: int
    until: int
    words: str


class Exposure(Struct, kw_only=True):
    """How many sets of hijacks give a healthy node more than `f` compromised neighbors."""

    sets: int
    before: int
    after: int  # with the links added


class Naming(Struct, kw_only=True):
    """Which lies would get a node left out by its whole island, if it were the only liar."""

    node: str
    plain: bool  # one that is proof: over `f` neighbors can isolate it
    voltage: bool  # a false voltage, which its lines' far ends doubt


class Stability(Struct, kw_only=True):
    """How the controllers settle from start-up at fixed loads, in the worst of a few stages."""

    radius: float  # what is left of the disturbance after a round; under 1 is stable
    half_life_rounds: float | None  # None if it does not die away
    round: int = 0  # of that stage
    settling_rounds: int | None = None  # until it stays near its end; None if it does not
    amiss: str | None = None  # in words, what is wrong with where it comes to rest


class Rehearsal(Struct, kw_only=True):
    """The verdict on the island's first rounds, without its attacks and faults."""

    rounds: int
    broken: list[str]  # promises
    assumptions_left: list[Departure] = []
    prevented_by: str | None = None  # what kept it from running any round, such as a full disk


class Mend(Struct, kw_only=True):
    """Links to add. They are the fewest possible if there are `at_least` of them."""

    goal: Goal
    target: int
    links: list[tuple[str, str]]
    at_least: int  # fewer links cannot reach the target
    needs_f: int | None = None  # if the hijacks that they are meant for are more than `f`
    exposure: Exposure | None = None  # then: what they do at the present `f`


class Witnesses(Struct, kw_only=True):
    """What to add for a false voltage in a converter's signed readings to be named."""

    meters: list[Meter]
    links: list[tuple[str, str]]  # also those that keep it connected under `f` hijacks
    unnamed: list[str]  # converters that even then have too few lines to other nodes


class IslandAnalysis(Struct, kw_only=True):
    name: str
    policy: str = ""  # its own, or else the scenario's
    controllers: int
    meters: int  # how many of those; they come last in lists by node
    links: int
    degree: tuple[int, int]  # the least and the most
    span: int | None  # the diameter in hops; None if the links are in pieces
    connectivity: int
    splitting_set: list[str] | None  # a smallest one; None if all are linked to all
    split_into: list[list[str]]  # the pieces that it leaves, smallest first
    splitting_nodes: list[str]  # each splits the rest by itself
    largest_f: int  # so many hijacks, anywhere, leave the healthy connected and over half
    robustness: Robustness
    range_promise: RangePromise
    range_mend: Mend | None  # makes it "full"; None if it is so, or if no links can
    naming: list[Naming]  # empty, like `stability`, under a baseline policy
    stability: Stability | None  # None above 64 controllers, too
    rehearsal: Rehearsal | None = None  # only if it is stable
    unchecked: list[str]  # converters with no line to another node's bus
    stages: list[Stage]  # the first, those that events begin, and those with an extreme
    openings: list[Opening] = []
    overcurrents: list[Overcurrent] = []
    departures: list[ForeseenDeparture]
    stopped: list[str]  # nodes that events crash or pause, so that the island is not whole
    quiet_rounds: int  # the only ones in which `agreement` is due
    mends: list[Mend]
    witnesses: Witnesses | None


class Analysis(Struct, kw_only=True):
    format: int = FORMAT
    scenario: str
    policy: str
    f: int
    rounds: int
    events: int
    voltage_limits: tuple[float, float]
    islands: list[IslandAnalysis]
