"""The scenario of a seed: one island, and bursts of overlapping events with quiet between them.

Events are proposed freely, and one is kept only if the island stays inside the assumptions.
"""

from collections.abc import Callable
from random import Random
from typing import Any

from msgspec import structs

from gridsieve.scenario.assumptions import Standing
from gridsieve.scenario.attacks import ATTACKS
from gridsieve.scenario.bursts import Cycle
from gridsieve.scenario.events import CRASH_DISKS, SENSORS, fitting
from gridsieve.scenario.false_data import CHANNELS
from gridsieve.scenario.generate import rounded
from gridsieve.scenario.kinds import SENSOR_FAULTS
from gridsieve.scenario.model import Event, Island, Scenario, Settings
from gridsieve.tools.fuzz import bounds, gangs, grids, lies, metering, profiles, sheets

BURST = 120  # rounds in which a burst's events start, and its short ones end
QUIET = 260  # rounds after a burst: the promises' 200, and some to judge
LASTING = 400  # further rounds in half of the runs, for harm that builds up
METERED = 0.5  # of the islands that have a bus without a converter
PROPOSALS = 12  # for each event wanted
MOST_PERIODS = 12  # of a duty cycle

_ATTACKS = {name: one.fuzz_weight for name, one in ATTACKS.items() if one.fuzz_weight}


def generate(seed: int, policy: str = "screened", channels: bool = False) -> Scenario:
    return _generate(seed, policy, sheets.Usual(), channels)


def generate_wide(seed: int, policy: str = "screened", channels: bool = False) -> Scenario:
    return _generate(seed, policy, sheets.Wide(seed), channels)


def _generate(seed: int, policy: str, sheet: sheets.Usual, channels: bool) -> Scenario:
    random = Random(f"fuzz/{seed}")
    settings = grids.settings(seed, policy, random)
    island = grids.island(settings, random, sheet)
    first = random.choice((0, 30, 230, 230))
    starts = [first + burst * (BURST + QUIET) for burst in range(random.choice((1, 2, 2, 3)))]
    settings.rounds = starts[-1] + BURST + QUIET + random.choice((0, LASTING))
    script = _Script(island, settings, starts, random)
    for start in starts:
        for _ in range(random.randint(1, 4 + len(island.nodes) // 6)):
            script.add(start)
    # The load fits the ratings. What follows may leave too little to carry it: a cause, not a bug.
    fields = profiles.solar(island, random)
    for start in starts:
        script.add_mishaps(start, fields)
    series, events = profiles.draw(island, settings.rounds, random), script.events
    # Meters have a stream of their own, and leave all that is drawn above as it is.
    random = Random(f"fuzz/{seed}/meters")
    if island.plain_buses and random.random() < METERED:
        island = metering.added(island, events, settings, random)
        script = _Script(island, settings, starts, random)
        script.events = events
        for start in starts * len(island.meters[:3]):
            script.add(start, on_meters=True)
    if channels:  # and so do these
        script = _Script(island, settings, starts, Random(f"fuzz/{seed}/channels"))
        script.events = events
        for start in starts * (2 + island.size // 16):
            script.add_on_any_channel(start)
    return Scenario(
        **structs.asdict(settings),
        islands=[island],
        events=sorted(sheet.events(events), key=lambda event: event.at),
        series=series,
    )


class _Script:
    def __init__(
        self, island: Island, settings: Settings, starts: list[int], random: Random
    ) -> None:
        self.events: list[Event] = []
        self._island, self._settings, self._starts, self._random = island, settings, starts, random
        self._nodes, self._standing = island.nodes, Standing(island, settings)
        self._neighbors = {
            node: [self._nodes[other] for other in row]
            for node, row in zip(self._nodes, island.neighbors(), strict=True)
        }

    def add(self, start: int, on_meters: bool = False) -> None:
        kinds: dict[Callable[[int], Event | None], int] = {
            self._hijack: 8,
            self._sensor: 4,
            self._load: 5,
            self._crash: 4,
            self._pause: 2,
            self._cut: 2,
            self._link: 3,
            self._disk: 1,
            self._reinstate: 3,
        }
        (propose,) = self._random.choices(list(kinds), list(kinds.values()))
        meters = set(self._nodes[len(self._island.converters) :])
        for _ in range(PROPOSALS):
            event = propose(start)
            if event and on_meters and not (event.can_hit_a_meter and meters & set(event.named)):
                continue
            if event and self._fits([event]):
                self.events.append(event)
                return

    def add_on_any_channel(self, start: int) -> None:
        """False data in a shape, or that or another event in a duty cycle."""
        random = self._random
        others = self._hijack, self._sensor, self._cut, self._link, self._crash, self._pause
        propose = random.choice(others) if random.random() < 0.3 else self._false_data
        repeats = propose in others or random.random() < 0.3
        meters = set(self._nodes[len(self._island.converters) :])
        for _ in range(PROPOSALS):
            event = propose(start)
            if event and (event.can_hit_a_meter or meters.isdisjoint(event.named)):
                cycle = Cycle(**lies.cycle(random))
                new = cycle.bursts(event, self._settings.rounds) if repeats else [event]
                new = fitting(new[:MOST_PERIODS], self._settings.rounds)
                if len(new) > repeats and self._fits(new):
                    self.events += new
                    return

    def add_mishaps(self, start: int, fields: list[str]) -> None:
        """Perhaps a trip, an open line, and a change of the sun on these solar fields."""
        random, island = self._random, self._island
        if random.random() < 0.3:
            count = random.choice((1, 1, 1 + len(self._nodes) // 8))
            self.events.append(self._event("trip", start, count, 0.4))
        line = random.choice(island.lines)
        ends = (f"{island.name}/{line.start}", f"{island.name}/{line.end}")
        opened = structs.replace(self._event("line", start, 1, 0.4, lines=[ends]), nodes=[])
        if random.random() < 0.3 and bounds.wired(island, [*self.events, opened]):
            self.events.append(opened)
        if fields and random.random() < 0.5:
            level = max(0.0, grids.level(island))  # a limit near the common share comes and goes
            sun = random.choice((0.0, 0.1, 0.95, level, level + 0.03))
            cloud = self._event("limit", start, 1, 0.4)
            self.events += [
                structs.replace(cloud, nodes=[node], max_kw=rounded(sun * (bus.rating_kw or 0.0)))
                for node, bus in zip(self._nodes, island.converters, strict=True)
                if node in fields
            ]

    def _fits(self, new: list[Event]) -> bool:
        """They differ only in their rounds."""
        event = new[0]
        if any(masks(one, other) or masks(other, one) for one in new for other in self.events):
            return False
        if event.do == "hijack" and self._standing.walled_in(self._standing.hit(event)):
            return False
        holds = bounds.carries if event.do == "load" else bounds.withstands
        return holds(self._island, [*self.events, *new], self._settings)

    def _event(self, do: str, start: int, count: int, lasting: float, **keys: Any) -> Event:
        """An event of the burst at `start`; `lasting` is the chance that it never ends.

        Half are timed to the start or end of another event, and placed next to it.
        """
        random = self._random
        at, near = start + random.randrange(BURST // 2), self._nodes
        cues = [
            (round, other)
            for other in self.events
            for round in (other.at, other.until)
            if round is not None and start <= round < start + BURST - 10
        ]
        if cues and random.random() < 0.5:
            round, other = random.choice(cues)
            at = max(start, round + random.choice((0, 0, -1, 1, 2, 5)))
            beside = [node for named in other.named for node in self._neighbors.get(named, ())]
            near = beside or near
        later = [burst + random.randrange(BURST // 2) for burst in self._starts if burst > start]
        if random.random() < lasting:
            until = None
        elif later and random.random() < 0.5:
            until = random.choice(later)
        else:
            until = min(start + BURST, at + random.choice((1, 3, 12, 25, 60, BURST)))
        return Event(at=at, until=until, do=do, nodes=self._group(near, count), **keys)

    def _group(self, near: list[str], count: int) -> list[str]:
        """Up to `count` nodes, adjacent or scattered."""
        random = self._random
        group, adjacent = [random.choice(near)], random.random() < 0.5
        for _ in range(count - 1):
            group.append(
                random.choice(self._neighbors[random.choice(group)] if adjacent else self._nodes)
            )
        return list(dict.fromkeys(group))

    def _hijack(self, start: int) -> Event:
        random, island = self._random, self._island
        (attack,) = random.choices(list(_ATTACKS), list(_ATTACKS.values()))
        keys = lies.with_lulls(lies.draw(attack, random))
        if not (drives := ATTACKS[attack].drives):
            keys["every"] = random.choice((1,) * 8 + (2, 5, 20))
        count = 1 if drives else random.choice((1, 1, 2, 3))
        event = self._event("hijack", start, count, 0.6, **keys)
        cleaned = [other for other in self.events if other.do == "reinstate"]
        if cleaned and random.random() < 0.5:
            event.nodes = random.choice(cleaned).nodes
        elif not drives and random.random() < 0.5:
            largest = gangs.largest(island)
            most = min(random.choice((1, 3, 3, largest, largest)), largest)
            event.nodes = gangs.draw(island, self._settings.control.f, most, random) or event.nodes
        return event

    def _false_data(self, start: int) -> Event | None:
        random = self._random
        channel = random.choice((*CHANNELS, "actuator", "link", "link"))
        keys = lies.false_data(channel, self._settings.round_ms, random)
        event = self._event(keys.pop("do"), start, random.choice((1, 1, 2, 3)), 0.4, **keys)
        if channel == "link":
            links = [(node, random.choice(self._neighbors[node])) for node in event.nodes]
            event.nodes, event.links = [], links
        return event

    def _sensor(self, start: int) -> Event:
        random = self._random
        sensor, fault = random.choice(SENSORS), random.choice(list(SENSOR_FAULTS))
        scale = 0.15 if sensor == "voltage" else 1.0
        size = {
            "bias": lies.size(random, 0.01 * scale, scale),
            "drift": lies.size(random, 1e-5 * scale, 3e-3 * scale),
            "noise": abs(lies.size(random, 0.01 * scale, 0.5 * scale)),
        }.get(fault)
        count = random.choice((1, 1, 1, 2))
        return self._event("sensor", start, count, 0.25, sensor=sensor, fault=fault, size=size)

    def _load(self, start: int) -> Event:
        random = self._random
        buses = [f"{self._island.name}/{bus.name}" for bus in self._island.buses]
        half, first = len(buses) // 2, random.randrange(len(buses))
        event = self._event("load", start, 1, 1.0)
        event.nodes, most = random.choice(
            [
                ([buses[first]], 6.0),
                (random.sample(buses, half), 2.5),
                ((buses * 2)[first : first + half], 2.5),
                (buses, 2.0),
            ]
        )
        event.scale = random.choice((0.0, *[rounded(random.uniform(0.1, most))] * 6))
        return event

    def _crash(self, start: int) -> Event:
        count = self._random.choice((1, 1, 2, 3, len(self._nodes) // 2, 3 * len(self._nodes)))
        return self._event("crash", start, count, 0.1, disk=self._random.choice(CRASH_DISKS))

    def _pause(self, start: int) -> Event:
        return self._event("pause", start, self._random.choice((1, 1, 2, 4)), 0.1)

    def _cut(self, start: int) -> Event | None:
        count = self._random.choice((1, 1, 2, len(self._nodes) // 2, len(self._nodes)))
        event = self._event("cut", start, count, 0.2, one_way=self._random.random() < 0.3)
        return event if len(event.nodes) < len(self._nodes) else None

    def _link(self, start: int) -> Event:
        random = self._random
        event = self._event("link", start, random.choice((1, 1, 3)), 0.4)
        if random.random() < 0.6:
            event.loss = random.choice((0.15, 0.2, 0.3, 0.6, 0.9, 1.0))
        if event.loss is None or random.random() < 0.3:
            event.delay_ms = self._settings.round_ms * random.choice((1, 3, 5, 8, 12, 30, 100))
        if random.random() < 0.5:
            pairs = {
                tuple(sorted((node, random.choice(self._neighbors[node])))) for node in event.nodes
            }
            event.nodes, event.links = [], [(a, b) for a, b in sorted(pairs)]
        return event

    def _disk(self, start: int) -> Event:
        event = self._event("disk", start, self._random.choice((1, 3)), 0.2, fault="full")
        if self._random.random() < 0.6:
            event.fault, event.delay_ms = "slow", self._random.choice((50.0, 500.0))
        return event

    def _reinstate(self, start: int) -> Event | None:
        over = [
            e for e in self.events if e.do == "hijack" and e.until is not None and e.until <= start
        ]
        if not over:
            return None
        nodes = self._random.choice(over).nodes
        nodes = self._random.sample(nodes, self._random.choice((1, len(nodes))))
        return Event(at=start + self._random.randrange(BURST), do="reinstate", nodes=nodes)


def masks(event: Event, other: Event) -> bool:
    """Whether `event` could keep `other` from really happening, which proves nothing."""
    if not set(event.nodes) & set(other.nodes):
        return False
    if event.do == other.do == "hijack":
        return event.overlaps(other)
    if event.do == "reinstate" and other.do == "hijack":
        return other.active(event.at)
    if event.kind.target == "process" and other.do == "hijack":
        return event.active(other.at) or other.at <= event.at <= other.at + other.every
    same = event.kind.target == other.kind.target == "process"
    return same and event.at <= other.at <= (event.until or other.at)
