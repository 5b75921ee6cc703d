"""The verdict on a run: the content of ``summary.json``."""

from collections.abc import Collection, Iterable, Iterator
from typing import Annotated, Final, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

from gridsieve.records.info import Replay

FORMAT: Final = 2
PROMISES: Final = ("range", "agreement", "hold", "stale", "durable", "caught", "safe")
THINNED_WORDS: Final = "these rounds were thinned for the budget of disk"  # of a `Departure`
_EXIT_CODES: Final = {"broken": 1, "inconclusive": 3, "failed": 4}  # the gravest first

Status = Literal["held", "broken", "inconclusive", "not_exercised"]
Cause = Literal["overload", "held", "unseen", "weak_lines", "step", "tripped"]
Fate = Literal["isolated", "left_out", "noticed", "unnoticed", "out_of_reach"]

_RANKS: Final[list[Status]] = ["not_exercised", "held", "inconclusive", "broken"]
_Round = Annotated[int, Meta(ge=0, le=10**9)]
_Amount = Annotated[float, Meta(ge=0, le=1e11)]


def worst(statuses: Iterable[Status]) -> Status:
    """The status of a whole: broken outranks inconclusive, which outranks held."""
    return max([_RANKS[0], *statuses], key=_RANKS.index)


def exit_code(statuses: Collection[object]) -> int:
    """Of runs and their gates: 1 if any is broken, else 3 if inconclusive, else 4 if failed."""
    return next((code for status, code in _EXIT_CODES.items() if status in statuses), 0)


class OutsideFault(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A fault that no scenario event caused: one ``[[fault]]`` of ``outside.toml``."""

    do: Literal["partition", "pause", "power_loss", "network", "disk", "clock"]
    hosts: list[str | int] = []  # by name or by index
    nodes: list[str] = []
    at: _Round | None = None
    until: _Round | None = None
    at_unix: _Amount | None = None
    until_unix: _Amount | None = None
    slack_s: Annotated[float, Meta(ge=0, le=3600)] | None = None  # how far off those may be
    one_way: bool = False
    loss: Annotated[float, Meta(ge=0, le=1)] = 0.0
    delay_ms: _Amount | None = None


class Violation(Struct, kw_only=True):
    """One place where a clause of a promise failed."""

    island: str
    node: str  # full name; empty if the clause is about the island as a whole
    round: int
    clause: str
    words: str
    attacked: bool = False  # whether a hijack or a sensor fault had hit the island by then
    culprit: str = ""  # the node to ask `explain` about, if there is one
    excuse: str = ""  # the assumption that was left, or the exception that applies


class Margin(Struct, kw_only=True):
    """How near one measured clause came to its limit. It holds while ``worst <= limit``."""

    clause: str
    worst: float
    limit: float
    unit: str  # "pu" or "rounds"
    island: str
    node: str
    round: int


class PromiseFinding(Struct, kw_only=True):
    """All that is known of one promise."""

    status: Status
    margin: Margin | None = None  # the one of `margins` that used the most of its limit
    margins: list[Margin] = []
    violations: list[Violation] = []  # the earliest few
    violation_count: int = 0
    unattacked_count: int = 0  # of those, how many came before any hijack or sensor fault
    excused: list[Violation] = []  # failures with an excuse; they break nothing
    excused_count: int = 0


class Departure(Struct, kw_only=True):
    """A stretch of rounds in which some promises were not judged in an island, and why."""

    assumption: str  # as named in docs/promises.md
    start: int
    until: int
    promises: list[str]  # those that rest on it
    words: str

    @property
    def thinned(self) -> bool:
        return self.words == THINNED_WORDS


class Spread(Struct, kw_only=True):
    """Percentiles of a time; None if there was nothing to count."""

    median: float | None = None
    p99: float | None = None
    max: float | None = None


class Lateness(Struct, kw_only=True):
    p50: float | None = None
    p99: float | None = None
    max: float | None = None


class Excursion(Struct, kw_only=True):
    """How far a healthy estimate got outside the honest range, per unit, by window length.

    None: no healthy node had an estimate to measure, or the folder does not record it.
    """

    window_200: float | None = None
    window_50: float | None = None
    sent: float | None = None  # of the estimates in messages, over 200 rounds


class Harm(Struct, kw_only=True):
    """The extremes after start-up, per unit: of every bus, and of every converter."""

    voltage_min: float | None = None
    voltage_max: float | None = None
    share_max: float | None = None  # by magnitude, of the honest ones
    hijacked_share_max: float | None = None  # of the others, on which `safe` does not bear
    voltage_min_bus: str = ""
    voltage_max_bus: str = ""
    share_max_node: str = ""
    hijacked_share_max_node: str = ""
    unsafe_rounds: int | None = None  # island-rounds in which anything was outside `[limits]`


class ConverterEnergy(Struct, omit_defaults=True):
    given_kwh: float  # to its bus
    taken_kwh: float
    # While it stayed off the common share at no limit: what it gave beyond that, and for how long.
    off_share_kwh: float = 0.0
    off_share_hours: float = 0.0
    soc: float | None = None  # of its battery, at the end
    least_soc: float | None = None

    @property
    def net_kwh(self) -> float:
        return self.given_kwh - self.taken_kwh


class Balance(Struct, kw_only=True):
    """In kWh. What comes in, from ``pv_available`` to ``discharged``, equals what goes out."""

    pv_available: float  # at the converters with MPPT
    generated: float  # at the buses that gave more than they drew
    imported: float  # through the converters without a battery or MPPT
    discharged: float  # from within the batteries
    served: float  # at the other buses
    pv_curtailed: float
    exported: float
    charged: float
    battery_losses: float
    line_losses: float
    capacitors: float = 0.0  # with dynamics: what they took, or if negative, gave
    unaccounted: float  # what dynamics hide within rounds, and what relays were late to shed


class Energy(Struct, kw_only=True, omit_defaults=True):
    """Of the rounds that the plant recorded, in the time of the island's profiles."""

    hours: float
    converters: dict[str, ConverterEnergy]  # by full name, hijacked ones too
    unserved_kwh: dict[str, float]  # by bus, where there was any
    balance: Balance | None = None  # of a built-in plant with a battery, MPPT or a relay


class Section(Struct):
    """Buses that closed lines join."""

    buses: list[str]  # by full name
    dead: bool  # it has no source
    unserved_kwh: float = 0.0
    tripped: bool = False  # it is dead only because relays have tripped


class Split(Struct):
    """A span of rounds in which open lines divided an island into the same sections."""

    round: int
    until: int
    sections: list[Section]


class Trip(Struct, kw_only=True):
    """The opening of an overcurrent relay, or of an isolated converter's cut-out."""

    part: str  # a converter's full name, or those of a line's ends
    bus: str  # that converter, or the line's start
    round: int  # the first in which it was open
    until: int | None = None  # the round in which a `restore` or a reinstatement closed it
    amperes: float | None = None  # the most while its time ran; None if those rows are missing
    limit_a: float | None = None  # None for a cut-out
    after: str | None = None  # the part whose trip it followed
    cause: Cause | None = None  # why the controllers could not have prevented it

    @property
    def is_cut_out(self) -> bool:
        return self.limit_a is None

    @property
    def preventable(self) -> bool:
        return self.cause is None and self.amperes is not None


class Liar(Struct, kw_only=True):
    """One node of one hijack event that sent a false value, or drove its converter."""

    island: str
    node: str
    event: int
    attack: str
    first_lie: int
    must_catch: bool  # whether promise 6 names this attack at this size
    neighbors: int  # honest ones that isolated it, or were running and in reach
    isolated_by: int  # how many of those marked it `hijacked`
    left_out_by: int  # how many marked it `hijacked`, `faulty` or `suspect`
    rounds_to_isolation: int | None  # until the last of them; None if one never did
    rounds_to_disconnection: int | None = None  # until its cut-out opened
    rounds_to_left_out: int | None = None  # the same, for any of the three verdicts
    fate: Fate = "unnoticed"  # isolated or left out by all of them, noticed by some, or by none


def none_in_reach(liars: Collection[Liar]) -> bool:
    """Whether there were liars, and nobody who could have caught one."""
    return bool(liars) and not any(liar.neighbors for liar in liars)


class Incident(Struct, kw_only=True):
    """A span of rounds in which a converter or a bus was outside ``[limits]``."""

    island: str
    node: str  # a bus's full name
    what: Literal["share", "voltage"]
    round: int
    until: int  # the first round back inside
    seconds: float  # of simulated time
    worst: float  # per unit, with its sign
    limit: float  # the one that it passed, per unit
    volts: float | None  # the worst voltage; None for a share
    amperes: float | None  # the worst current; None for a voltage
    cause: Cause | None  # why no controller could have helped
    breaks: bool  # whether it breaks `safe`. If so, and it has no cause, the controller failed

    @property
    def excess(self) -> float:
        """How far it passed its limit: in amperes for a share, and per unit for a voltage."""
        return abs((self.worst - self.limit) * (self.amperes / self.worst if self.amperes else 1))


class Tally(Struct, kw_only=True):
    """What became of the liars of one kind of attack."""

    liars: int = 0
    isolated: int = 0  # by every honest neighbor in reach
    left_out: int = 0  # at some time, by every honest neighbor in reach


class LoadStep(Struct, kw_only=True):
    """Rounds from a load step until the island was, and stayed, settled.

    None: it had not settled when the next event came or the run ended.
    """

    island: str
    round: int
    watched: int  # rounds until that next event or end
    estimates_agree: int | None
    grid_right: int | None


class Settling(Struct, kw_only=True):
    estimates_agree: Spread
    grid_right: Spread
    unsettled: int = 0  # steps that were watched for 200 rounds or more and never settled
    steps: list[LoadStep] = []


class CellTime(Struct, kw_only=True):
    """How the time of some hosts that share islands went against the wall clock."""

    hosts: list[str]
    islands: int
    rounds_run: int
    waited: bool
    slowdown: float
    real_time: bool
    late_ms: Lateness
    held_back_by: str  # in words


class IslandVerdict(Struct, kw_only=True):
    name: str
    status: Status  # the worst of its promises
    controllers: int
    promises: dict[str, Status]
    assumptions_left: list[Departure]
    false_isolations: int
    liars: int
    uncaught: int | None  # None if it had liars, and none was in reach of an honest neighbor
    excursion: Excursion
    estimate_spread: float | None  # the worst in any quiet round, like the next two
    mean_voltage_error: float | None
    share_spread: float | None
    harm: Harm
    missed_round_fraction: float | None
    judged: dict[str, float] = {}  # by promise: the fraction of the run's rounds
    false_alarms: int = 0
    policy: str = ""
    energy: Energy | None = None
    splits: list[Split] = []
    trips: list[Trip] = []  # by round


class Expectation(Struct):
    wanted: str  # in words, like the next
    found: str
    met: bool | None  # None: the records cannot settle it


class GateResult(Struct):
    """How a run stands to its scenario's ``[expect]``."""

    status: Literal["passed", "failed", "inconclusive"]
    expectations: list[Expectation]


class Verdict(Struct, kw_only=True):
    format: int = FORMAT
    name: str
    seed: int
    policy: str  # if islands differ, each of theirs, with commas between
    engine: str
    controllers: int
    rounds: int  # as planned
    real_time: bool  # see ``Turnout.is_real_time``
    status: Status  # broken, else inconclusive, else held
    promises: dict[str, Status]
    # These two and `false_alarms` are None if no island's marks could be read.
    false_isolations: int | None  # pairs of an honest observer and an honest subject
    uncaught: int | None  # also None as for an island
    isolation_rounds: Spread
    isolation_ms: Spread = field(default_factory=Spread)  # the same by the wall clock, if live
    slowdown: float | None  # this and the next two are measured only in a live run
    missed_round_fraction: float | None
    late_ms: Lateness
    cpu_us_per_controller_round: float | None
    inconclusive: list[str]  # every reason why the records cannot settle the matter
    findings: dict[str, PromiseFinding]  # by promise
    excursion: Excursion
    harm: Harm
    settling: Settling
    link_rounds: int  # directed: an honest observer's rounds, times its neighbors
    hosts_lost: list[str]  # by name; their stores and last records were never gathered
    hosts_absent: list[str] = []  # those of `measured_faults` in which nodes did not run
    lapses: list[str] = []  # those in which they had no plant
    outside_faults: list[str]  # in words
    outside: list[OutsideFault] = []  # the same, as told
    attacks: dict[str, Tally]
    liars: list[Liar]
    islands: list[IslandVerdict]  # those that ran
    islands_not_run: list[str] = []
    rounds_run: int = 0
    cells: list[CellTime] = []  # of a live run
    judged: dict[str, float] = {}  # by promise: the fraction of island-rounds
    false_alarms: int | None = None  # times that a healthy node left a healthy one out
    verifiable: float = 1.0  # the fraction of island-rounds that no budget of disk has thinned
    incidents: list[Incident] = []  # by round
    unlisted_incidents: int = 0  # of islands that had more than a few hundred
    unsafe_incidents: dict[str, int] = {}  # all that break `safe`, by their cause or "none"
    notes: list[str] = []  # what limits the verdict: a run stopped early, a folder of format 1
    errors: list[str] = []  # the hosts' and the simulator's, each in the system's own words
    damage: list[str] = []  # the files that are missing, unreadable or not as the run wrote them
    measured_faults: list[str] = []  # in words; faults.parquet has the rows
    replay: Replay | UnsetType = UNSET  # only of a replay
    gate: GateResult | UnsetType = UNSET  # only if the scenario has an `[expect]`

    @property
    def incident_count(self) -> int:
        return len(self.incidents) + self.unlisted_incidents

    @property
    def trips(self) -> list[Trip]:
        return [trip for island in self.islands for trip in island.trips]

    def dead_sections(self) -> list[tuple[Split, Section]]:
        """Those with the most energy not served come first."""
        splits = (split for island in self.islands for split in island.splits)
        found = [(split, one) for split in splits for one in split.sections if one.dead]
        return sorted(found, key=lambda pair: -pair[1].unserved_kwh)

    def breaks(self) -> Iterator[tuple[str, str, Violation | None]]:
        """Each island and promise that broke, with its first violation if that is listed."""
        for island in self.islands:
            for promise, status in island.promises.items():
                if status == "broken":
                    found = self.findings[promise].violations
                    first = next((one for one in found if one.island == island.name), None)
                    yield island.name, promise, first
        judged = {island.name for island in self.islands}
        for promise, finding in self.findings.items():  # of islands whose rows are lost
            yield from (
                (one.island, promise, one) for one in finding.violations if one.island not in judged
            )

    @property
    def exit_code(self) -> int:
        """1 if a promise broke, else 3 if inconclusive, else 4 if its gate failed, else 0."""
        return exit_code([self.status, self.gate and self.gate.status])
