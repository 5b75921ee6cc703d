"""How a run went, as far as its logs' outlines tell. Every island is gathered against this."""

from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from gridsieve.errors import SimulatorError
from gridsieve.faults import weather
from gridsieve.gathering.measured import Measured, Witnesses, measure
from gridsieve.judge import hosts
from gridsieve.records.faults import THINNED, Fault
from gridsieve.records.history import History, Track
from gridsieve.records.info import RunInfo
from gridsieve.records.raw import FOLDER
from gridsieve.records.segment import Segment, StreamId
from gridsieve.runfolder import names, tables
from gridsieve.runfolder.published import Published
from gridsieve.runfolder.series import Gaps, Span
from gridsieve.scenario import event_numbers, split
from gridsieve.scenario.model import Scenario
from gridsieve.system.caching import cached_property


class Course:
    """Islands go by their numbers. An ``earlier`` course saves splitting the events again."""

    def __init__(self, history: History, earlier: "Course | None" = None) -> None:
        self.history, self.tracks = history, history.tracks
        self.planned, self.scenario, self.info = history.planned, history.scenario, history.info
        self.live = self.info.engine != "virtual"
        self.parts: list[Scenario]
        self.event_numbers: list[list[int]]
        if earlier and earlier.history.orders == history.orders:
            self.parts = [replace(part, rounds=self.scenario.rounds) for part in earlier.parts]
            self.event_numbers = earlier.event_numbers
        else:
            self.parts, self.event_numbers = split(self.scenario), event_numbers(self.scenario)
        self.published = Published(self.info.run)
        self._witnesses: dict[Track, Witnesses] = {}

    def rounds(self, number: int) -> int:
        return self.tracks[number].rounds

    def counted(self, number: int, stream: StreamId) -> range:
        """The rounds of a stream that count for this island."""
        return self.tracks[number].streams.get(stream, range(0))

    def thinned(self, number: int) -> list[Span]:
        return self.info.thinned.get(self._name(number), [])

    def require_rows(self, segment: Segment, path: Path) -> None:
        if segment.tabled > self.published.until:
            raise SimulatorError(
                f"{path}: a gathering that was cut short has moved these rows into its tables. "
                f"To go on, it needs that whole folder, with an intact {FOLDER}/{names.TABLED}"
            )

    def run(self, number: int) -> RunInfo:
        return self._runs[self._name(number)]

    def measure(self, number: int, gaps: Gaps) -> Measured:
        """What happened to an island whose rows have these gaps, but for the weather."""
        part, numbers, track = self.parts[number], self.event_numbers[number], self.tracks[number]
        hits = tables.hits(part, {self._name(number): track.rounds})
        for hit in hits:
            hit.event = numbers[hit.event]
        found = Measured(hits, [], {}, [], [], [])
        if self.live and track.lives:
            if track not in self._witnesses:
                self._witnesses[track] = Witnesses(track)
            found = measure(self.history, number, self._witnesses[track], gaps, hits, numbers)
        found.faults.extend(thinned_rows(part, gaps.thinned))
        return found

    @cached_property
    def _runs(self) -> dict[str, RunInfo]:
        return hosts.by_island(self.info, [island.name for island in self.scenario.islands])

    def _name(self, number: int) -> str:
        return self.scenario.islands[number].name


def thinned_rows(part: Scenario, spans: list[Span]) -> list[Fault]:
    """How ``faults.parquet`` lists these spans of one island."""
    nodes = part.islands[0].nodes
    return [Fault(*span, node, None, THINNED) for span in spans for node in nodes]


def long_spikes(part: Scenario, rounds: int) -> Iterator[Fault]:
    """Of one island. The weather follows from the seed, so no engine needs to log it."""
    if weather.can_spike_long(part):
        (island,) = part.islands
        for sender, slots in zip(names := island.nodes, island.neighbors(), strict=True):
            for receiver in (names[index] for index in slots):
                for first, until in weather.long_spikes(part, sender, receiver, rounds):
                    ended = until if until <= rounds else None
                    yield Fault(first, ended, sender, receiver, "long_spike")
