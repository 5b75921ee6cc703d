"""A resolved scenario: every island written out and every node named.

This is what the engines run and what a run folder's ``scenario.toml`` holds.
"""

from collections import Counter
from typing import Annotated, Any, ClassVar, Literal, NamedTuple

from msgspec import Meta, Struct, field, structs

from gridsieve.scenario import limits
from gridsieve.scenario.attacks import Traits, traits
from gridsieve.scenario.kinds import KINDS, RESTORABLE, Kind
from gridsieve.scenario.limits import SEED

# Bounds are enforced when a file is read. Each is finite, so NaN and infinity fail them too.
Number = Annotated[float, Meta(ge=-limits.MAGNITUDE, le=limits.MAGNITUDE)]
Size = Annotated[float, Meta(ge=0, le=limits.MAGNITUDE)]
Positive = Annotated[float, Meta(gt=0, le=limits.MAGNITUDE)]
Chance = Annotated[float, Meta(ge=0, le=1)]
Fraction = Annotated[float, Meta(ge=0, lt=1)]
Volts = Annotated[float, Meta(ge=0.1, le=1e6)]
Droop = Annotated[float, Meta(gt=0, le=1)]
LoopHertz = Annotated[float, Meta(ge=1, le=10_000)]
CurrentLoopHertz = Annotated[float, Meta(ge=1, le=50_000)]
CornerHertz = Annotated[float, Meta(ge=0.01, le=10_000)]
FilterMilliseconds = Annotated[float, Meta(ge=0, le=1000)]
Lie = Annotated[float, Meta(ge=-1e308, le=1e308)]
Band = tuple[Annotated[float, Meta(gt=0, lt=1)], Annotated[float, Meta(gt=1, le=2)]]  # of voltage
Round = Annotated[int, Meta(ge=0, le=limits.ROUNDS)]
Span = Annotated[int, Meta(ge=1, le=limits.ROUNDS)]


class Control(Struct, kw_only=True, forbid_unknown_fields=True):
    policy: str = "screened"  # a built-in name, or "file.py:Class"
    f: Annotated[int, Meta(ge=0, le=limits.LINKS_PER_NODE)] = 1
    options: dict[str, Any] = {}  # handed to the policy


class Network(Struct, kw_only=True, forbid_unknown_fields=True):
    loss: Chance = 0.0
    spike_rate: Chance = 0.0
    spike_ms: Size = 40.0
    spike_rounds: Round = 5
    duplicate: Chance = 0.0


class SensorSheet(Struct, kw_only=True, forbid_unknown_fields=True):
    voltage_noise: Fraction = 0.0005
    current_noise: Fraction = 0.001
    voltage_error: Fraction = 0.001
    current_error: Fraction = 0.005
    line_error: Fraction = 0.2
    resolution_v: Size = 0.0  # readings come in steps of so many volts; 0: in none
    resolution_a: Size = 0.0  # and of so many amperes, in lines too


class Converters(Struct, kw_only=True, forbid_unknown_fields=True):
    """The converters' data sheet. Controllers are told these bounds, not the true droops."""

    droop_error: Fraction = 0.0
    lag_ms: Size = 1.5  # the time constant with which a converter follows its setpoint
    dynamics: bool = False  # for the islands that do not say
    voltage_loop_hz: LoopHertz = 100.0
    integral_hz: CornerHertz | None = None  # that loop's corner; left out, by its bandwidth
    current_loop_hz: CurrentLoopHertz = 1000.0
    droop_filter_ms: FilterMilliseconds = 0.0  # on the current that the droop acts on


class Limits(Struct, kw_only=True, forbid_unknown_fields=True):
    """What `safe` is judged by, and what controllers protect. All are per unit."""

    voltage: Band = (0.95, 1.05)
    share: Annotated[float, Meta(gt=0, le=1.5)] = 1.0  # either way


class OwnSensors(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Where one node's sensors differ from ``[sensors]``."""

    voltage_noise: Fraction | None = None
    current_noise: Fraction | None = None
    voltage_error: Fraction | None = None
    current_error: Fraction | None = None
    resolution_v: Size | None = None
    resolution_a: Size | None = None


class OwnConverter(OwnSensors, kw_only=True):
    """Where one converter also differs from ``[converters]``, or from its island's droop."""

    droop: Droop | None = None
    droop_error: Fraction | None = None
    lag_ms: Size | None = None
    voltage_loop_hz: LoopHertz | None = None
    integral_hz: CornerHertz | None = None
    current_loop_hz: CurrentLoopHertz | None = None
    droop_filter_ms: FilterMilliseconds | None = None


class Source(OwnConverter, kw_only=True):
    """A converter, and what lies behind it. By default that is a source without end."""

    capacity_kwh: Positive | None = None  # of a battery: all that may be used
    initial_soc: Chance | None = None  # its state of charge; left out, half
    min_soc: Chance | None = None  # it keeps so much for when no other source will do
    round_trip_efficiency: Annotated[float, Meta(ge=0.1, le=1)] | None = None  # left out, 0.9
    mppt: bool | None = None  # it gives all of `max_kw` that the island can take
    standby: bool | None = None  # it gives only what the others cannot
    ramp_kw_per_s: Positive | None = None  # the fastest that its output can rise
    trip_above: Annotated[float, Meta(gt=0, lt=1.5)] | None = None  # a share that trips it
    trip_after_ms: Size | None = None  # left out, 100


class Bus(Source, kw_only=True):
    name: str
    rating_kw: Positive | None = None  # None: no converter and no controller
    min_kw: Number | None = None  # the converter's own limits, as currents at nominal voltage
    max_kw: Number | None = None
    load_kw: Number = 0.0
    load_ohm: Positive | None = None
    load_a: Number = 0.0
    generation_kw: Number = 0.0  # constant power beside the loads; what scales them leaves it
    only_generates: bool | None = None  # its negative load was given as its only `generation_kw`
    capacitance_mf: Positive | None = None  # left out: by its size
    shed_below: Annotated[float, Meta(gt=0, lt=1)] | None = None  # a voltage that sheds its loads
    shed_after_ms: Size | None = None  # left out, 100
    reconnect_after_ms: Size | None = None  # of a voltage above that; left out, 5000


class Line(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    start: str = field(name="from")
    end: str = field(name="to")
    ohm: Positive  # what controllers are told; the plant draws the true value
    inductance_uh: Size | None = None  # left out: by its resistance
    watchers: list[str] | None = None  # the nodes that see its breaker; left out, the nearest
    max_a: Positive | None = None  # a current that trips its breaker
    trip_after_ms: Size | None = None  # left out, 100


class Meter(OwnSensors, kw_only=True):
    """A node without a converter. It senses a bus's voltage, and the currents in its lines."""

    name: str
    bus: str


RECORDED = ("own_loads", "own_breakers")  # an island's keys that only a stored scenario has


class Island(Struct, kw_only=True, forbid_unknown_fields=True):
    name: str
    volts: Volts = 380.0
    droop: Droop = 0.05
    dynamics: bool = False  # whether its plant has capacitors, inductors and converter loops
    trip_isolated_after_ms: Size | None = None  # left out, an isolated converter stays connected
    share_by_charge: bool = False  # its batteries empty and fill together
    buses: list[Bus]
    lines: list[Line] = []
    meters: list[Meter] = []
    links: list[tuple[str, str]] = []
    policy: str | None = None  # in place of the scenario's
    options: dict[str, Any] = {}  # handed to that policy
    plant: str | None = None  # "file.py:Class", in place of the built-in plant
    plant_options: dict[str, Any] = {}  # handed to that plant
    own_loads: bool = False  # whether that plant's rows, or a rig's, have the loads that it adds
    own_breakers: bool = False  # whether a rig's rows have the states of its breakers

    @property
    def converters(self) -> list[Bus]:
        """The buses that have a converter. Its controller's index is its place in this list."""
        return [bus for bus in self.buses if bus.rating_kw is not None]

    @property
    def plain_buses(self) -> list[Bus]:
        """The buses that have no converter."""
        return [bus for bus in self.buses if bus.rating_kw is None]

    @property
    def records_own_loads(self) -> bool:
        return self.own_loads

    @property
    def equipped_buses(self) -> list[Bus]:
        """Those whose limits or loads the plant itself moves, in ``bus_order``."""
        return [
            bus
            for bus in self.bus_order
            if bus.capacity_kwh or bus.mppt or bus.standby or bus.ramp_kw_per_s or bus.shed_below
        ]

    @property
    def holds_back(self) -> list[bool]:
        """By converter: whether it has a stated reason to give or take less than it could."""
        return [
            bool(bus.standby or (bus.capacity_kwh and (bus.min_soc or self.share_by_charge)))
            for bus in self.converters
        ]

    @property
    def line_names(self) -> list[str]:
        """By their ends' full names. Of parallel lines, the later ones have a number too."""
        names, seen = [], Counter[str]()
        for line in self.lines:
            seen[name := f"{self.name}/{line.start} to {self.name}/{line.end}"] += 1
            names.append(name if seen[name] == 1 else f"{name} ({seen[name]})")
        return names

    @property
    def relay_count(self) -> int:
        """How many relays can disconnect its converters and lines."""
        settings = [bus.trip_above for bus in self.buses] + [line.max_a for line in self.lines]
        cut_outs = 0 if self.trip_isolated_after_ms is None else len(self.converters)
        return sum(setting is not None for setting in settings) + cut_outs

    @property
    def bus_order(self) -> list[Bus]:
        """The order of the circuit's arrays by bus: the converters' by index, then the others."""
        return self.converters + self.plain_buses

    @property
    def names(self) -> list[str]:
        """Of its buses and then its meters, as they were written."""
        return [bus.name for bus in self.buses] + [meter.name for meter in self.meters]

    @property
    def size(self) -> int:
        """How many nodes it has."""
        return len(self.converters) + len(self.meters)

    @property
    def node_names(self) -> list[str]:
        """By index, without the island's name: the converters, then the meters."""
        return [bus.name for bus in self.converters] + [meter.name for meter in self.meters]

    @property
    def nodes(self) -> list[str]:
        """The controllers' full names, by index."""
        return [f"{self.name}/{name}" for name in self.node_names]

    @property
    def node_buses(self) -> list[str]:
        """The bus that each node senses."""
        return [bus.name for bus in self.converters] + [meter.bus for meter in self.meters]

    @property
    def base_kw(self) -> list[float]:
        """What each node's currents are per unit of: its rating, or for a meter the largest."""
        ratings = [float(bus.rating_kw or 0.0) for bus in self.converters]
        return ratings + [max(ratings)] * len(self.meters)

    @property
    def points(self) -> list[str]:
        """The full names of all that has a voltage in the records: nodes, then plain buses."""
        return self.nodes + [f"{self.name}/{bus.name}" for bus in self.plain_buses]

    def neighbors(self) -> list[list[int]]:
        """Each controller's neighbors, in rising order. A neighbor's slot is its place there."""
        index = {name: i for i, name in enumerate(self.node_names)}
        found: list[list[int]] = [[] for _ in index]
        for a, b in self.links:
            found[index[a]].append(index[b])
            found[index[b]].append(index[a])
        return [sorted(row) for row in found]


class Event(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    at: Round
    do: str  # a key of KINDS
    nodes: list[str] = []  # full names, from any number of islands
    until: Round | None = None
    # hijack
    attack: str | None = None  # a built-in name, or "file.py:Class"
    share: Lie | None = None
    voltage: Lie | None = None
    age: Span | None = None
    direction: int | None = None
    every: Span = 1
    options: dict[str, Any] = {}  # handed to the attack
    # false data, on any channel
    shape: str | None = None  # left out: a step
    hz: Positive | None = None
    # sensor
    sensor: str | None = None
    fault: str | None = None  # also for disk: "slow" (with delay_ms) or "full"
    size: Number | None = None
    # load
    scale: Size | None = None
    # limit
    min_kw: Number | None = None
    max_kw: Number | None = None
    # line
    lines: list[tuple[str, str]] = []
    # crash
    disk: str = "keep"
    # cut
    one_way: bool = False
    # link
    links: list[tuple[str, str]] = []
    loss: Chance | None = None
    delay_ms: Size = 0.0

    @property
    def kind(self) -> Kind:
        return KINDS[self.do]

    @property
    def traits(self) -> Traits:
        return traits(self.attack)

    @property
    def variant(self) -> str | None:
        """Its attack, fault or disk: ``kind`` in ``events.parquet``."""
        return self.disk if "disk" in self.kind.keys else self.attack or self.fault

    @property
    def can_hit_a_meter(self) -> bool:
        if self.do == "restore":  # of a cut
            return not self.lines
        return not self.kind.moves_grid and self.sensor != "current" and self.attack != "actuator"

    @property
    def goes_by_date(self) -> bool:
        """Whether it matters if another event of the same nodes comes before it, or after."""
        return (
            self.do == "limit" or not self.kind.lasts or (self.do in RESTORABLE and not self.until)
        )

    def active(self, round: int) -> bool:
        return self.at <= round and (self.until is None or round < self.until)

    def overlaps(self, other: "Event") -> bool:
        return self.active(other.at) or other.active(self.at)

    @property
    def named(self) -> list[str]:
        """Every full name that the event mentions, the ends of its links and lines included."""
        return [*self.nodes, *(end for pair in (*self.links, *self.lines) for end in pair)]

    def links_on(self, island: Island) -> list[tuple[str, str]]:
        """The links that it names, and those of the nodes that it names."""
        named, pairs = set(self.nodes), set(map(frozenset, self.links))
        links = ((f"{island.name}/{a}", f"{island.name}/{b}") for a, b in island.links)
        return [link for link in links if named.intersection(link) or frozenset(link) in pairs]

    def actors_on(self, island: Island) -> list[str]:
        """The nodes that carry it out on an island that it touches. That one's name: its plant."""
        if self.do == "restore" and self.nodes:  # it may end a cut
            return [island.name, *(end for link in self.links_on(island) for end in link)]
        if self.kind.target == "plant":
            return [island.name]
        if self.kind.target == "network":
            return [end for link in self.links_on(island) for end in link]
        if self.kind.target == "operator":  # it spreads from the first, and rekeys the links
            return island.nodes
        return self.by_island()[island.name].named

    def by_island(self) -> "dict[str, Event]":
        """For each island that the event touches, a copy that names nothing outside it."""
        parts: dict[str, Event] = {}

        def part(name: str) -> Event:
            if (island := name.partition("/")[0]) not in parts:
                parts[island] = structs.replace(self, nodes=[], links=[], lines=[])
            return parts[island]

        for node in self.nodes:
            part(node).nodes.append(node)
        for link in self.links:
            part(link[0]).links.append(link)
        for line in self.lines:
            part(line[0]).lines.append(line)
        return parts


class Series(Struct, kw_only=True, forbid_unknown_fields=True):
    """One column of a profile, with its times turned into rounds. A value holds until the next."""

    # scale (of the starting loads), load_kw, factor (on any load), generation_kw, min_kw or max_kw
    drives: str
    nodes: list[str]  # full names
    rounds: bytes  # little-endian int32, rising
    values: bytes  # little-endian float64
    compress: Positive = 1.0  # its profile's, which its rounds already allow for
    clock_s: Number | None = None  # the time of day in round 0, if its profile has a clock

    def __repr__(self) -> str:
        return f"Series({self.drives} of {len(self.nodes)} buses, {len(self.values) // 8} rows)"


class Program(Struct, kw_only=True, forbid_unknown_fields=True):
    """A user's program that chooses these nodes' setpoints, as a process for each."""

    nodes: Annotated[list[str], Meta(min_length=1)]  # full names
    command: Annotated[list[str], Meta(min_length=1)]
    timeout_s: Annotated[float, Meta(ge=0.01, le=86_400)] = 5.0  # for each answer
    screens: bool = False  # it also makes the estimates, and the marks on its neighbors
    contacts: bool = False  # it is also told the breaker contacts that are wired to its node

    @property
    def name(self) -> str:
        """The files in its command, so that a script is named with its interpreter."""
        first, *rest = self.command
        return " ".join([first, *(word for word in rest if word.startswith("/"))])


class WordAddress(NamedTuple):
    """Where one word lies in a Modbus server."""

    unit: int
    table: str
    address: int


class Register(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    bus: str
    signal: Literal[
        "voltage", "current", "setpoint", "line", "load", "at_floor", "at_ceiling", "open", "closed"
    ]
    to: str | None = None  # for a line or its breaker: the far end, toward which a current counts
    address: Annotated[int, Meta(ge=0, le=0xFFFF)]  # as on the wire, from 0
    scale: Number = 1.0  # volts or amperes for each count
    type: Literal["int16", "uint16", "int32", "uint32", "float32"] = "int16"
    low_word_first: bool = False
    table: Literal["input", "holding"] | None = None  # left out: holding for a setpoint alone
    unit: Annotated[int, Meta(ge=0, le=255)] = 1

    @property
    def cells(self) -> list[WordAddress]:
        table = self.table or ("holding" if self.signal == "setpoint" else "input")
        words = 2 if self.type.endswith("32") else 1
        return [WordAddress(self.unit, table, self.address + word) for word in range(words)]

    @property
    def most_counts(self) -> int:
        return (1 << 16 * len(self.cells) - self.type.startswith("int")) - 1


class Rig(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Real converters behind a Modbus TCP server, in place of the island's simulated plant."""

    SETTLING: ClassVar[float] = 0.5  # rounds, at least, from writing a setpoint to the next reading

    host: Annotated[str, Meta(min_length=1)]
    port: Annotated[int, Meta(ge=1, le=0xFFFF)] = 502
    timeout_s: Annotated[float, Meta(ge=0.01, le=10)] = 0.5  # for each request
    setpoint_limits: Band | None = None  # left out: `limits.voltage`
    registers: list[Register]


class Expect(Struct, kw_only=True, forbid_unknown_fields=True):
    """What a run must show to pass as a gate."""

    held: list[str] = []  # promises
    broken: list[str] = []
    at_least: dict[str, Any] = {}  # by dotted name in summary.json
    at_most: dict[str, Any] = {}
    dropped_events: Round = 0  # by a shorter `rounds` than the file's; any fails the gate


class Settings(Struct, kw_only=True, forbid_unknown_fields=True):
    """What a scenario says about all of its islands."""

    name: str = "scenario"
    seed: Annotated[int, Meta(ge=0, le=SEED)] = 1
    rounds: Span = 1000
    open_ended: bool = False  # the run is meant to be stopped by hand; `rounds` is only its limit
    round_ms: Annotated[float, Meta(ge=0.01, le=60_000)] = 10.0
    disk_budget_gb: Annotated[float, Meta(gt=0, le=1e9)] | None = None
    control: Control = field(default_factory=Control)
    network: Network = field(default_factory=Network)
    sensors: SensorSheet = field(default_factory=SensorSheet)
    converters: Converters = field(default_factory=Converters)
    limits: Limits = field(default_factory=Limits)
    programs: list[Program] = field(name="program", default_factory=list)
    files: list[str] = []  # files and folders that the user's code reads
    rig: Rig | None = None
    expect: Expect | None = None

    @property
    def setpoint_limits(self) -> tuple[float, float]:
        """All that a converter is ever given, per unit."""
        return (self.rig.setpoint_limits or self.limits.voltage) if self.rig else (0.0, 2.0)

    def control_of(self, island: Island) -> Control:
        """The ``[control]`` table as it applies to one island."""
        if island.policy is None:
            return self.control
        return Control(policy=island.policy, f=self.control.f, options=island.options)


class Scenario(Settings, kw_only=True):
    islands: list[Island] = field(name="island")
    events: list[Event] = field(name="event", default_factory=list)
    series: list[Series] = []
