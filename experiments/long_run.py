"""What gathering and judging a long live run need. See journal/long-runs.md.

    python -m experiments.long_run FOLDER CONTROLLERS ROUNDS [WORKERS]

A virtual run's log is cut anew as one live host would have logged it: all islands in each segment
of 25 rounds, with a random lateness in each row. That log stays in FOLDER/log for the next time.
"""

import shutil
import sys
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import tomli_w
from msgspec.structs import replace

from bench import fleets, processes
from bench.trial import OWN_COMMAND, VERDICTS
from gridsieve import api
from gridsieve.engine.virtual import fleet
from gridsieve.faults import timeline
from gridsieve.records import log, raw
from gridsieve.records.info import RunInfo
from gridsieve.records.observations import Signalled
from gridsieve.records.segment import PLANT, Host, Rows, Segment, SegmentKey, Start
from gridsieve.runner import recording
from gridsieve.scenario import split
from tests.runfolder.log_rigs import RUN, Book

SEGMENT_ROUNDS = 25
RANDOM = np.random.default_rng(0)


def pieces(path: Path, plant_bytes: int, start: Start) -> Iterator[Segment]:
    """An island's log, as one segment for each ``SEGMENT_ROUNDS``."""
    rows, notes, first = defaultdict(bytearray), defaultdict(list), 0
    for entry in log.entries(path):
        segment, island = log.decode(entry.frame()), entry.head.key.stream
        if segment.start:
            start.files |= segment.start.files
            start.keys.nodes |= segment.start.keys.nodes
            start.keys.operators |= segment.start.keys.operators
        for some in segment.rows:
            values = np.frombuffer(bytearray(some.data))
            if some.node != PLANT:
                late_ms = RANDOM.exponential(0.5, len(values) // 7)
                values[6::7] = late_ms * (values.view(np.int64)[::7] != 0)
            rows[some.node] += values.tobytes()
        for line in (b"\n" + line for _, text in segment.notes for line in text.split(b"\n")[1:]):
            notes[raw.first_round(line) // SEGMENT_ROUNDS].append(line)
        while first + SEGMENT_ROUNDS <= segment.rounds:
            piece = Segment(segment.key, stores=segment.stores)
            for node, data in rows.items():
                size = SEGMENT_ROUNDS * (plant_bytes if node == PLANT else raw.ROW_SIZE)
                piece.rows.append(Rows(island, node, first, bytes(data[:size])))
                del data[:size]
            if lines := notes.pop(first // SEGMENT_ROUNDS, None):
                piece.notes = [(island, b"".join(lines))]
            first += SEGMENT_ROUNDS
            yield piece


def record(folder: Path, controllers: int, rounds: int, workers: int) -> None:
    source, virtual, live = folder / "fleet.toml", folder / "virtual", folder / "log"
    live.mkdir(parents=True)
    source.write_text(tomli_w.dumps(fleets.endurance(controllers, rounds, seed=77)))
    scenario = api.load(source)
    with mock.patch.object(fleet, "gather", return_value=RunInfo(engine="virtual")):
        recording.record(scenario, virtual, engine="virtual", workers=workers)
    islands = scenario.islands
    host = Host("one", [n for one in islands for n in one.nodes], [one.name for one in islands])
    start, file = Start(engine="live", hosts=[host]), log.Log(live, 0, sync=False)
    start.epochs = dict.fromkeys(range(len(islands)), 0)
    signals = [
        Signalled(step.round, part.islands[0].nodes[step.place], step.round)
        for part in split(scenario)
        for step in timeline.steps(part)
    ]
    paths = sorted(log.files(virtual), key=lambda path: int(path.name.partition("-")[0]))
    sources = [pieces(p, raw.plant_size(i), start) for p, i in zip(paths, islands, strict=True)]
    for number, parts in enumerate(zip(*sources, strict=True)):
        segment = Segment(SegmentKey(0, 0, number), rounds=(number + 1) * SEGMENT_ROUNDS)
        segment.rows = [rows for part in parts for rows in part.rows]
        segment.notes = [notes for part in parts for notes in part.notes]
        if number == 0:
            segment.start, segment.observations = start, signals
        if segment.rounds == rounds:
            segment.end, segment.stores = "finished", [s for part in parts for s in part.stores]
        file.append(log.encode(RUN, segment))
    Book().see(replace(segment, start=start)).end().save(live)
    shutil.rmtree(virtual)


def megabytes(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def main() -> None:
    folder, (controllers, rounds, workers) = Path(sys.argv[1]), [*map(int, sys.argv[2:]), 4][:3]
    if not folder.exists():
        with ProcessPoolExecutor(1) as apart:  # or its size would count as the commands' peak
            apart.submit(record, folder, controllers, rounds, workers).result()
    out, million = folder / "run", controllers * rounds / 1e6
    shutil.rmtree(out, ignore_errors=True)
    for name, words in {
        "gather and judge": ("gather", out, folder / "log", "--no-report"),
        "verify": ("verify", out),
    }.items():
        done = processes.run(OWN_COMMAND, *words, "--workers", workers, allowed=VERDICTS)
        print(
            f"{name}: status {done.status}, {done.seconds:.1f} s, {done.peak_mib:.0f} MiB in one "
            f"process, {done.cpu_seconds / million:.2f} us a controller-round"
        )
    sizes = (megabytes(path) / million for path in (folder / "log", out))
    print("bytes a controller-round: log {:.1f}, tables {:.1f}".format(*sizes))


main()
