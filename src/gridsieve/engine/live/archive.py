"""Host 0's work on the run folder: logs become tables while the run lasts, and at its end."""

import mmap
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path
from typing import Any

from gridsieve.engine.live import news
from gridsieve.engine.live.governor import rounded_up
from gridsieve.engine.live.hosts import PART_FILE
from gridsieve.engine.live.part import Part
from gridsieve.engine.node import outfit, timeline
from gridsieve.runfolder import logs, tables
from gridsieve.runfolder.manifest import Manifest, Pace
from gridsieve.runfolder.series import Drain, block_rounds
from gridsieve.runfolder.tables import Hit
from gridsieve.workers import cores

_BUDGET_S = 0.01  # of conversion at a time


class Archive:
    def __init__(self, part: Part) -> None:
        self._part = part
        self._drains = [Drain(part.out, number, nodes) for number, nodes in enumerate(part.nodes)]
        self._converted = [0] * len(self._drains)
        self._turns = cycle(range(len(self._drains)))
        self.manifest = Manifest(engine="live", hosts=self._hosts([], gathered=False))

    def advance(self, settled: int) -> None:
        """Convert some whole blocks below this round, so that little is left for the end.

        One machine also frees their logs. Several keep them: if host 0 restarts, its unfinished
        tables are worthless, and it makes them again.
        """
        deadline = time.monotonic() + _BUDGET_S
        for number in islice(self._turns, len(self._drains)):
            block = block_rounds(len(self._part.nodes[number]))
            end = self._converted[number] + block
            if end <= settled:
                self._drains[number].advance(end)
                self._converted[number] = end
                if self._part.alone:
                    self._free(number, end)
                if time.monotonic() > deadline:
                    return

    def change_pace(self, change: news.Paced) -> str:
        """Put it on record, and say what it means."""
        paces = self.manifest.paces = self.manifest.paces or [Pace(0, 0.0, self.manifest.slowdown)]
        before = paces[-1].slowdown
        paces.append(Pace(change.round, change.seconds, change.slowdown))
        self.manifest.slowdown = self._mean_slowdown(self._part.scenario.rounds)
        with suppress(OSError):  # the records will meet the same error, and end the run
            self.manifest.save(self._part.out)
        if change.slowdown == before:
            return f"round {change.round}: this machine stalled, and the rounds waited"
        cause = "fell behind" if change.slowdown > before else "has room again"
        return f"round {change.round}: this machine {cause}, so the slowdown is {change.slowdown:g}"

    def _mean_slowdown(self, rounds: int) -> float:
        first, *later = self.manifest.paces
        last = next((pace for pace in reversed(later) if pace.round <= rounds), None)
        if last is None:
            return first.slowdown
        seconds = last.seconds + (rounds - last.round) * self._part.period(last.slowdown)
        return rounded_up(seconds / (rounds * self._part.period(1.0)), 4)

    def _free(self, number: int, end: int) -> None:
        folder, count = logs.island_folder(self._part.folder, number), len(self._part.nodes[number])
        _punch(folder / "plant", end * logs.plant_size(count))
        for place in range(count):
            _punch(folder / f"{place}.rounds", end * logs.ROW_SIZE)

    def close(self, rounds_run: int, interrupted: bool, failures: list[str]) -> None:
        """Complete the folder. ``failures`` adds to those in the hosts' journals."""
        part, began = self._part, time.process_time()
        with ThreadPoolExecutor(min(cores(), 8)) as pool:
            list(pool.map(lambda drain: drain.close(rounds_run), self._drains))
        journals = (news.journal(part.folder, host) for host in range(len(part.hosts.names)))
        entries = [entry for path in journals for entry in news.read(path)]
        tables.write(part.out, part.scenario, self._hits(rounds_run, entries))

        spent = {entry.by: entry.seconds for entry in entries if isinstance(entry, news.Spent)}
        told = [entry.text for entry in entries if isinstance(entry, news.Failed)]
        manifest = self.manifest
        manifest.rounds_run, manifest.interrupted = rounds_run, interrupted
        if manifest.paces:
            manifest.slowdown = self._mean_slowdown(rounds_run)
        manifest.cpu_seconds = sum(spent.values()) + time.process_time() - began
        manifest.failures = list(dict.fromkeys([*told, *failures]))
        manifest.hosts = self._hosts(entries, gathered=True)
        manifest.save(part.out)
        (part.folder / PART_FILE).unlink(missing_ok=True)

    def _hits(self, rounds_run: int, entries: list[news.News]) -> list[Hit]:
        """The scheduled hits, with the rounds in which signals were really sent."""
        scenario = self._part.scenario
        real = {(e.node, e.planned): e.round for e in entries if isinstance(e, news.Applied)}
        planned = {
            (nodes[step.place], step.round)
            for nodes, island in zip(self._part.nodes, outfit.split(scenario), strict=True)
            for step in timeline.steps(island)
        }
        happened = []
        for hit in tables.hits(scenario, {island.name: rounds_run for island in scenario.islands}):
            if scenario.events[hit.event].do in ("crash", "pause"):
                if (hit.node, hit.round) in planned:
                    if (hit.node, hit.round) not in real:
                        continue
                    hit.round = real[hit.node, hit.round]
                if hit.until is not None:
                    hit.until = max(real.get((hit.node, hit.until), hit.until), hit.round)
            happened.append(hit)
        return happened

    def _hosts(self, entries: list[news.News], gathered: bool) -> list[dict[str, Any]]:
        part = self._part
        back = {0} | {entry.host for entry in entries if isinstance(entry, news.Gathered)}
        absences = {(e.host, e.round, e.cause): e for e in entries if isinstance(e, news.Absent)}
        lapses: dict[str, dict[int, int]] = defaultdict(dict)  # by node and start
        for entry in entries:
            if isinstance(entry, news.Lapse):
                lapses[entry.node][entry.round] = entry.until
        return [
            {
                "name": name,
                "lost": gathered and host not in back,
                "nodes": part.names_on(host),
                "islands": [part.scenario.islands[n].name for n in part.layout.plants_on(host)],
                "absences": [
                    {"round": absence.round, "until": absence.until, "cause": absence.cause}
                    for key, absence in sorted(absences.items())
                    if key[0] == host
                ],
                "lapses": [
                    {"node": node, "round": round, "until": until}
                    for node in part.names_on(host)
                    for round, until in lapses[node].items()
                ],
            }
            for host, name in enumerate(part.hosts.names)
        ]


def _punch(path: Path, size: int) -> None:
    """Give back the first bytes of a file, where its file system can."""
    with suppress(OSError, ValueError), path.open("r+b") as file:
        whole_pages = size - size % mmap.PAGESIZE
        if whole_pages:
            with mmap.mmap(file.fileno(), whole_pages) as start:
                start.madvise(mmap.MADV_REMOVE)
