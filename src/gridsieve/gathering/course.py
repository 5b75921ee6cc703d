"""How a run went, as far as its logs' outlines tell. Every island is gathered against this."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.faults import weather
from gridsieve.gathering import losses, renumbering
from gridsieve.gathering.history import History
from gridsieve.gathering.measured import Measured, measure
from gridsieve.gathering.spans import Spans
from gridsieve.gathering.witness import Witness
from gridsieve.judge import hosts
from gridsieve.records.faults import THINNED, Fault
from gridsieve.records.info import Gone, Rival, RunInfo
from gridsieve.records.observations import ByKind, Thinned
from gridsieve.records.parcel import Parcel
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import KeySpan, Segment
from gridsieve.runfolder import names, tables
from gridsieve.runfolder.published import Published
from gridsieve.runfolder.series import Gaps, Span
from gridsieve.scenario import event_numbers, split
from gridsieve.scenario.model import Scenario
from gridsieve.system.caching import cached_property
from gridsieve.system.rounds import NEVER


class Course:
    """Islands go by their numbers. ``restarts`` are those that disks tell of, and no log.

    An ``earlier`` course of the same run saves splitting its events again.
    """

    def __init__(
        self,
        planned: Scenario,
        history: History,
        restarts: Iterable[Gone] = (),
        earlier: "Course | None" = None,
    ) -> None:
        self.planned, self.history = planned, history
        self.scenario, self.info = history.as_run(planned), history.info(planned)
        self.info.gone = [*losses.gone(history, planned.round_ms), *losses.unseen(history, planned)]
        self.info.gone += [span for span in restarts if not self.info.hosts[span.host].final]
        self.live = self.info.engine != "virtual"
        self.parts: list[Scenario]
        self.event_numbers: list[list[int]]
        if earlier and earlier.history.injected == history.injected:
            self.parts = [replace(part, rounds=self.scenario.rounds) for part in earlier.parts]
            self.event_numbers = earlier.event_numbers
        else:
            self.parts, self.event_numbers = split(self.scenario), event_numbers(self.scenario)
        self.published = Published(history.run)
        self.info.thinned = _thinned(history, planned)
        self._hosts: dict[str, list[int]] = defaultdict(list)
        self._witnesses: dict[int, Witness] = {}
        self._plant_hosts: dict[str, int] = {}
        for index, host in enumerate(history.start.hosts if history.start else []):
            self._plant_hosts |= dict.fromkeys(host.islands, index)
            for island in host.touched():
                self._hosts[island].append(index)

    def contest(self, rival: Callable[[], Rival]) -> None:
        """If the end of a log is lacking, ask whether another host may give a verdict too."""
        if not all(host.final for host in self.info.hosts):
            found = rival()
            self.info.contested, self.info.outvoted = bool(found), found == Rival.MAY_DECIDE

    def rounds(self, number: int) -> int:
        return self.info.island_rounds.get(self._name(number), self.info.rounds_run)

    def cut(self, life: tuple[int, int]) -> int:
        """The first round that does not count, of a host's start."""
        own = self.history.incarnations.get(life)
        return life[1] if own is None else NEVER if own.cut is None else own.cut

    def renumber(self, life: tuple[int, int], number: int, parcel: Parcel) -> None:
        """Put each hijack's index in place of what that start called it."""
        if (own := self.history.incarnations.get(life)) and own.liars:
            renumbering.renumber(parcel, self.scenario.islands[number].nodes, own.liars)

    def thinned(self, number: int) -> list[Span]:
        return self.info.thinned.get(self._name(number), [])

    def require_rows(self, segment: Segment, path: Path) -> None:
        if segment.tabled > self.published.until:
            raise SimulatorError(
                f"{path}: a gathering that was cut short has moved these rows into its tables. "
                f"To go on, it needs that whole folder, with an intact {FOLDER}/{names.TABLED}"
            )

    def hosts(self, number: int) -> tuple[int, ...]:
        """Those that log a part of the island. If no log says who they are, any may."""
        if not self.live:
            return (number,)
        known = self._hosts[self._name(number)]
        return tuple(known or sorted({span[0] for span in self.history.segments}))

    def judges(self, number: int) -> list[int]:
        """The same, in the order in which they take the island up: its plant's host first."""
        first = self._plant_hosts.get(self._name(number), 0)
        return sorted(self.hosts(number), key=lambda host: host < first)

    def segments(self, number: int) -> list[KeySpan]:
        own = self.hosts(number)
        return [span for span in self.history.segments if span[0] in own]

    def unlogged(self, number: int) -> Iterator[Span]:
        """The rounds of which one of the island's hosts may have rows that are not here."""
        for host in self.hosts(number):
            lives = [one for one in self.history.incarnations.values() if one.host == host]
            logged = Spans(
                (one.first_round, (one.successor or NEVER) if one.end else one.rounds)
                for one in lives
            )
            yield from Spans([(0, NEVER)]) - logged
            yield from (hole for one in lives for hole in one.holes)

    def controllers(self, host: int) -> int:
        return len(self.info.hosts[host].nodes) if self.live else self.scenario.islands[host].size

    def run(self, number: int) -> RunInfo:
        return self._runs[self._name(number)]

    def measure(self, number: int, gaps: Gaps) -> Measured:
        """What happened to an island whose rows have these gaps, but for the weather."""
        part, numbers = self.parts[number], self.event_numbers[number]
        hits = tables.hits(part, {self._name(number): self.rounds(number)})
        for hit in hits:
            hit.event = numbers[hit.event]
        found = Measured(hits, [], {}, [], [], [])
        if self.live:
            found = measure(self.scenario, self.history, gaps, hits, numbers, self._witnesses)
        found.faults.extend(self.thinned_rows(number, gaps.thinned))
        return found

    def thinned_rows(self, number: int, spans: list[Span]) -> list[Fault]:
        """How ``faults.parquet`` lists these spans of an island."""
        nodes = self.scenario.islands[number].nodes
        return [Fault(*span, node, None, THINNED) for span in spans for node in nodes]

    @cached_property
    def _runs(self) -> dict[str, RunInfo]:
        return hosts.by_island(self.info, [island.name for island in self.scenario.islands])

    def _name(self, number: int) -> str:
        return self.scenario.islands[number].name


def _thinned(history: History, scenario: Scenario) -> dict[str, list[Span]]:
    """By island, the rounds that its judge has ordered to be thinned."""
    found: dict[str, list[Span]] = {}
    seen = ByKind(one for life in history.incarnations.values() for one in life.observations)
    for number, first, until in sorted((one.island, *one.span) for one in seen[Thinned]):
        own = found.setdefault(scenario.islands[number].name, [])
        before = own.pop() if own and first <= own[-1][1] else (first, until)
        own.append((before[0], max(before[1], until)))
    return found


def long_spikes(part: Scenario, rounds: int) -> Iterator[Fault]:
    """Of one island. The weather follows from the seed, so no engine needs to log it."""
    if weather.can_spike_long(part):
        (island,) = part.islands
        for sender, slots in zip(names := island.nodes, island.neighbors(), strict=True):
            for receiver in (names[index] for index in slots):
                for first, until in weather.long_spikes(part, sender, receiver, rounds):
                    ended = until if until <= rounds else None
                    yield Fault(first, ended, sender, receiver, "long_spike")
