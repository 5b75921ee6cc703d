"""A resolved scenario: every island written out and every node named.

This is what the engines run and what a run folder's ``scenario.toml`` holds.
"""

from typing import Any

from msgspec import Struct, field


class Control(Struct, kw_only=True, forbid_unknown_fields=True):
    policy: str = "screened"  # a built-in name, or "file.py:Class"
    f: int = 1
    options: dict[str, Any] = {}  # handed to the policy


class Network(Struct, kw_only=True, forbid_unknown_fields=True):
    loss: float = 0.0
    spike_rate: float = 0.0
    spike_ms: float = 40.0
    spike_rounds: int = 5
    duplicate: float = 0.0


class Sensors(Struct, kw_only=True, forbid_unknown_fields=True):
    voltage_noise: float = 0.0005
    current_noise: float = 0.001
    voltage_error: float = 0.001
    current_error: float = 0.005
    line_error: float = 0.2


class Bus(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    name: str
    rating_kw: float | None = None  # None: no converter and no controller
    load_kw: float = 0.0
    load_ohm: float | None = None
    load_a: float = 0.0


class Line(Struct, kw_only=True, forbid_unknown_fields=True):
    start: str = field(name="from")
    end: str = field(name="to")
    ohm: float  # what controllers are told; the plant draws the true value


class Island(Struct, kw_only=True, forbid_unknown_fields=True):
    name: str
    volts: float = 380.0
    droop: float = 0.05
    buses: list[Bus]
    lines: list[Line] = []
    links: list[tuple[str, str]] = []

    @property
    def converters(self) -> list[Bus]:
        """The buses that have a controller. A controller's index is its place in this list."""
        return [bus for bus in self.buses if bus.rating_kw is not None]

    @property
    def nodes(self) -> list[str]:
        """The controllers' full names, by index."""
        return [f"{self.name}/{bus.name}" for bus in self.converters]

    def neighbors(self) -> list[list[int]]:
        """Each controller's neighbors, in rising order. A neighbor's slot is its place there."""
        index = {bus.name: i for i, bus in enumerate(self.converters)}
        found: list[list[int]] = [[] for _ in index]
        for a, b in self.links:
            found[index[a]].append(index[b])
            found[index[b]].append(index[a])
        return [sorted(row) for row in found]


class Event(Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    at: int
    do: str  # hijack, sensor, load, crash, pause, cut, link, disk or reinstate
    nodes: list[str] = []  # full names, from any number of islands
    until: int | None = None
    # hijack
    attack: str | None = None  # a built-in name, or "file.py:Class"
    share: float | None = None
    voltage: float | None = None
    age: int | None = None
    direction: int | None = None
    every: int = 1
    options: dict[str, Any] = {}  # handed to the attack
    # sensor
    sensor: str | None = None
    fault: str | None = None  # also for disk: "slow" (with delay_ms) or "full"
    size: float | None = None
    # load
    scale: float | None = None
    # crash
    disk: str = "keep"
    # cut
    one_way: bool = False
    # link
    links: list[tuple[str, str]] = []
    loss: float | None = None
    delay_ms: float = 0.0

    def active(self, round: int) -> bool:
        return self.at <= round and (self.until is None or round < self.until)


class Scenario(Struct, kw_only=True, forbid_unknown_fields=True):
    name: str = "scenario"
    seed: int = 1
    rounds: int = 1000
    round_ms: float = 10.0
    control: Control = field(default_factory=Control)
    network: Network = field(default_factory=Network)
    sensors: Sensors = field(default_factory=Sensors)
    islands: list[Island] = field(name="island")
    events: list[Event] = field(name="event", default_factory=list)
