"""What `gridsieve check` finds. Nodes and buses go by their full names."""

from typing import Final, Literal

from msgspec import Struct

FORMAT: Final = 1

Assumption = Literal[
    "neighbors", "minority", "connected", "disk", "unlinked", "size", "span", "load", "steady_state"
]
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
    share_margin: float  # to 1.0; negative is outside
    voltage_margin: float  # of the converter buses, to 0.95 and 1.05
    hot_voltage_margin: float | None  # with every line at the top of `line_error`


class Stage(Struct, kw_only=True):
    """The loads from round 0, or from a load event, until the next."""

    round: int
    load: float  # net, at nominal voltage, as a fraction of the ratings
    steady: Operation | None  # None: equal shares would take a bus outside 0.7 to 1.3


class Departure(Struct, kw_only=True):
    """Rounds in which the island is outside what some promises, or parts of them, assume."""

    assumption: Assumption
    start: int
    until: int
    words: str


class Mend(Struct, kw_only=True):
    """Links to add. They are the fewest possible if there are `at_least` of them."""

    goal: Goal
    target: int
    links: list[tuple[str, str]]
    at_least: int  # fewer links cannot reach the target


class IslandAnalysis(Struct, kw_only=True):
    name: str
    controllers: int
    links: int
    degree: tuple[int, int]  # the least and the most
    span: int | None  # the diameter in hops; None if the links are in pieces
    connectivity: int
    splitting_set: list[str] | None  # a smallest one; None if all are linked to all
    split_into: list[list[str]]  # the pieces that it leaves, smallest first
    robustness: Robustness
    unchecked: list[str]  # converters with no line to another converter's bus
    stages: list[Stage]
    departures: list[Departure]
    mends: list[Mend]


class Analysis(Struct, kw_only=True):
    format: int = FORMAT
    scenario: str
    policy: str
    f: int
    rounds: int
    events: int
    islands: list[IslandAnalysis]
