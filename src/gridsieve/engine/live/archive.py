"""Host 0's work on the run folder: logs become tables while the run lasts, and at its end."""

from collections import defaultdict
from contextlib import suppress
from typing import Any

import msgspec

from gridsieve.engine.live import news
from gridsieve.engine.live.governor import rounded_up
from gridsieve.engine.live.hosts import PART_FILE
from gridsieve.engine.live.part import Part
from gridsieve.runfolder import log, logs, manifest
from gridsieve.runfolder.gather import gather
from gridsieve.runfolder.info import Pace, PublicKeys, RunInfo
from gridsieve.runfolder.segment import PLANT, Host, Observation, Rows, Segment, SegmentKey, Start


class Archive:
    def __init__(self, part: Part) -> None:
        self._part = part
        self.manifest = RunInfo(engine="live", hosts=self._hosts([], gathered=False))

    def advance(self, settled: int) -> None:
        """The tables are made at the end."""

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

    def close(self, rounds_run: int, interrupted: bool, failures: list[str]) -> None:
        """Complete the folder. ``failures`` adds to those in the hosts' journals."""
        part, info = self._part, self.manifest
        journals = (news.journal(part.folder, host) for host in range(len(part.hosts.names)))
        entries = [entry for path in journals for entry in news.read(path)]
        spent = {entry.by: entry.seconds for entry in entries if isinstance(entry, news.Spent)}
        keys = PublicKeys()
        with suppress(OSError):
            keys = msgspec.json.decode((part.out / "keys.json").read_bytes(), type=PublicKeys)
        segment = Segment(
            SegmentKey(0, 0, 0),
            rounds=rounds_run,
            observations=[
                Observation("applied", entry.round, entry.planned, entry.node)
                for entry in entries
                if isinstance(entry, news.Applied)
            ],
            start=Start(
                engine="live",
                keys=keys,
                hosts=[Host("", [], [])],
                slowdown=info.slowdown,
                started_unix=info.started_unix,
            ),
            paces=info.paces,
            failures=[*(e.text for e in entries if isinstance(e, news.Failed)), *failures],
            cpu_seconds=sum(spent.values()),
            end="interrupted" if interrupted else "finished",
        )
        for number, island in enumerate(part.scenario.islands):
            for path in sorted(logs.island_folder(part.folder, number).glob("*")):
                data = path.read_bytes()
                if path.suffix == ".notes" and data:
                    segment.notes.append((number, data))
                elif path.suffix == ".rounds" or path.name == "plant":
                    node = int(path.stem) if path.suffix else PLANT
                    size = logs.ROW_SIZE if path.suffix else logs.plant_size(island)
                    segment.rows.append(Rows(number, node, 0, data[: len(data) // size * size]))
        log.Log(part.out, 0, 0).append(log.encode(part.life, segment))
        info = gather(part.out, scenario=part.scenario)
        info.hosts = self._hosts(entries, gathered=True)
        info.save(part.out)
        manifest.write(part.out)
        (part.folder / PART_FILE).unlink(missing_ok=True)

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
