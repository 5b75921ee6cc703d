"""Make a run folder from the union of its logs. Nothing else writes a table.

The result depends on the set of segments alone: not on their order, on which folder held which,
on the number of workers or on the clock. The logs stay until the manifest is synced, so gathering
can be cut short and repeated.
"""

import shutil
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from gridsieve import scenario as scenarios
from gridsieve import workers as pools
from gridsieve.engine.node import outfit, store, weather
from gridsieve.errors import InputError
from gridsieve.runfolder import folders, log, manifest, measured, series, tables
from gridsieve.runfolder.history import History
from gridsieve.runfolder.info import RunInfo
from gridsieve.runfolder.raw import FOLDER
from gridsieve.runfolder.segment import Fault, SegmentKey
from gridsieve.runfolder.sources import saved_info
from gridsieve.scenario.model import Island, Scenario

_MOST_ISLANDS = 16  # in one task: each holds about 10 MB and five files open
_BYTES_PER_WORKER = 4 << 20  # of log; below this, a worker costs more than it saves


@dataclass
class _Task:
    """Some consecutive islands, and the frames that may hold anything of theirs."""

    out: Path
    sources: list[Path]
    live: bool
    numbers: range
    islands: list[tuple[Island, int]]  # each with its rounds
    entries: list[log.LogEntry]
    successors: dict[tuple[int, int], int | None]  # by host and incarnation


class _Image(NamedTuple):
    key: SegmentKey
    data: bytes


def gather(
    folder: Path,
    parts: Sequence[Path] = (),
    *,
    scenario: Scenario | None = None,
    workers: int | None = None,
    sync: bool = True,
) -> RunInfo:
    """Finish ``folder`` from its own logs and those of ``parts``, which are only read.

    The caller holds ``folders.running``. It may pass the folder's ``scenario``, to save a reading.
    """
    sources = [found for up in (folder, *parts) for found in (up, *sorted(up.glob("host-*/")))]
    entries = log.index(sources)
    history, before = History(entries), saved_info(folder)
    if before is not None and before.run and history.run and before.run != history.run:
        raise InputError(f"{folder}: this is the folder of another run than those logs are of")
    if _holds_more(folder, before, history):
        return before or RunInfo(engine="unknown")

    _unseal(folder, sync)
    scenario = scenario or _scenario(folder, history, sync)
    engine = "live" if before is None else before.engine
    as_run, info = history.as_run(scenario), history.info(scenario, engine)
    if not info.complete:
        _adopt(folder, entries, sync)
    if as_run is not scenario:
        folders.replace(folder / "scenario.toml", scenarios.dumps(as_run).encode(), sync=sync)
    _write_tables(sources, as_run, entries, history, info, workers)
    history.keys.save(folder, sync=False)
    info.save(folder, sync=sync)
    manifest.write(folder, sync=sync)
    if info.complete:
        with suppress(FileNotFoundError):
            shutil.rmtree(folder / FOLDER)
    return info


def _scenario(folder: Path, history: History, sync: bool) -> Scenario:
    """As it was before round 0. An earlier gathering may have added to the folder's own."""
    for name, content in history.files.items():
        folders.replace(folder / Path(name).name, content, sync=sync)
    return scenarios.read_resolved(folder / "scenario.toml")


def _holds_more(folder: Path, before: RunInfo | None, history: History) -> bool:
    """Whether the folder's tables rest on logs that are gone, so that new ones would hold less."""
    if before is not None and before.format == 1:
        return True
    sealed = (folder / manifest.FILE_NAME).exists()
    has_logs = log.files(folder) and not (sealed and before is not None and before.complete)
    has_rows = (folder / "rounds.parquet").exists() and (before is None or before.rounds_run > 0)
    if has_logs or not has_rows:
        return False
    if not history.incarnations:
        return True
    return not history.info(scenarios.read_resolved(folder / "scenario.toml"), "live").complete


def _adopt(folder: Path, entries: dict[SegmentKey, log.LogEntry], sync: bool) -> None:
    """Keep other folders' segments here too, so that a later gathering starts from all of them."""
    folders.make(folder / FOLDER, sync=sync)
    foreign = [entry for entry in entries.values() if entry.path.parent != folder / FOLDER]
    if foreign:
        copy = log.Log(
            folder, foreign[0].head.key.host, foreign[0].head.key.incarnation, sync=False
        )
        for entry in foreign:
            copy.append(entry.frame())
    for path in (*log.files(folder), folder / FOLDER) if sync else ():
        folders.sync_path(path)


def _unseal(folder: Path, sync: bool) -> None:
    """Remove what an earlier gathering left, the manifest first."""
    if (folder / manifest.FILE_NAME).exists():
        (folder / manifest.FILE_NAME).unlink()
        if sync:
            folders.sync_path(folder)
    for name in ("summary.json", "report.html", "left_out.parquet"):
        (folder / name).unlink(missing_ok=True)
    for name in series.TABLES:
        table = folder / f"{name}.parquet"
        table.mkdir(exist_ok=True)
        for path in table.glob("[0-9]*.parquet"):
            path.unlink()


def _write_tables(
    sources: list[Path],
    scenario: Scenario,
    entries: dict[SegmentKey, log.LogEntry],
    history: History,
    info: RunInfo,
    workers: int | None,
) -> None:
    rounds = {
        island.name: info.island_rounds.get(island.name, info.rounds_run)
        for island in scenario.islands
    }
    worth = 1 + sum(entry.size for entry in entries.values()) // _BYTES_PER_WORKER
    count = min(workers or pools.cores(), worth)
    live = info.engine != "virtual"
    size = min(_MOST_ISLANDS, -(-len(rounds) // count)) if live else 1
    shares: dict[int, list[log.LogEntry]] = defaultdict(list)
    for entry in sorted(entries.values(), key=lambda e: (e.head.first_round, e.head.key)):
        for task in {number // size for number in entry.head.islands}:
            shares[task].append(entry)
    successors = {key: own.successor for key, own in history.incarnations.items() if live}
    tasks = []
    for task, start in enumerate(range(0, len(rounds), size)):
        islands = [(one, rounds[one.name]) for one in scenario.islands[start : start + size]]
        numbers = range(start, start + len(islands))
        tasks.append(_Task(sources[0], sources, live, numbers, islands, shares[task], successors))
    whole = series.Remainder()
    for remainder in (one for done in pools.each(_convert, tasks, count) for one in done):
        whole.verdicts += remainder.verdicts
        whole.left_out += remainder.left_out
        whole.lies |= remainder.lies
        whole.gaps.rows |= remainder.gaps.rows
        whole.gaps.samples |= remainder.gaps.samples
        whole.gaps.plant |= remainder.gaps.plant
    hits, faults = tables.hits(scenario, rounds), list(_long_spikes(scenario, rounds))
    if live:
        hits, measured_faults, failures = measured.measure(scenario, history, whole.gaps, hits)
        faults += measured_faults
        for round, text in failures:
            info.failures.append(text)
            info.failed_round = min(
                round, round if info.failed_round is None else info.failed_round
            )
    tables.write(sources[0], scenario, whole.verdicts, whole.left_out, whole.lies, hits, faults)


def _convert(task: _Task) -> list[series.Remainder]:
    """Write these islands' files and stores. The frames come by their first rounds."""
    islands = {
        number: series.IslandTables(task.out, number, island, rounds, task.live)
        for number, (island, rounds) in zip(task.numbers, task.islands, strict=True)
    }
    images: dict[tuple[int, int], _Image] = {}
    for entry in task.entries:
        key = entry.head.key
        for island in islands.values():
            island.advance(entry.head.first_round)
        segment = log.decode(entry.frame(), task.numbers)
        successor = task.successors.get((key.host, key.incarnation))
        wanted = range(key.incarnation, 1 << 62 if successor is None else successor)
        for rows in segment.rows:
            islands[rows.island].add_rows(rows, wanted)
        for number, notes in segment.notes:
            islands[number].add_notes(key, notes, successor)
        for number, index, data in segment.stores:
            if successor is None and key >= images.get((number, index), (key,))[0]:
                images[number, index] = _Image(key, data)
    for number, (part, _) in zip(task.numbers, task.islands, strict=True):
        for index, node in enumerate(part.nodes):
            _write_store(task, node, images.get((number, index)))
    return [island.close() for island in islands.values()]


def _write_store(task: _Task, node: str, logged: _Image | None) -> None:
    """A host that did not end in good order logged no stores, but its disk may have them."""
    name = Path("state", node, store.FILE_NAME)
    if logged is None:
        copies = [(up / name).read_bytes() for up in task.sources if (up / name).is_file()]
        data = max(copies, key=lambda image: (store.last_write(image), image), default=None)
    else:
        data = logged.data
    path = task.out / name
    if data is None:
        return
    if not path.exists():  # the manifest's sync will do, since the source stays until then
        path.parent.mkdir(parents=True, exist_ok=True)
        with folders.naming(path):
            path.write_bytes(data)
    elif path.read_bytes() != data:
        folders.replace(path, data, sync=logged is None)


def _long_spikes(scenario: Scenario, rounds: dict[str, int]) -> Iterator[Fault]:
    """The weather follows from the seed, so no engine needs to log it."""
    if weather.can_spike_long(scenario):
        for part in outfit.split(scenario):
            (island,) = part.islands
            names, end = island.nodes, rounds[island.name]
            for sender, slots in zip(names, island.neighbors(), strict=True):
                for receiver in (names[index] for index in slots):
                    for first, until in weather.long_spikes(part, sender, receiver, end):
                        ended = until if until <= end else None
                        yield Fault(first, ended, sender, receiver, "long_spike")


def prepare(folder: Path, parts: Sequence[Path]) -> None:
    """Check the folders that a user named. Given parts, ``folder`` may be new or empty."""
    for part in parts:
        if not _is_run(part):
            raise _no_run(part)
    if not _is_run(folder):
        if not any(log.files(part) for part in parts):
            raise _no_run(folder)
        folders.make(folder)
        if any(folder.iterdir()):
            raise folders.taken(folder)


def _is_run(folder: Path) -> bool:
    return any(any(folder.glob(mark)) for mark in ("run.json", FOLDER, f"host-*/{FOLDER}"))


def _no_run(folder: Path) -> InputError:
    cause = f"it holds neither run.json nor {FOLDER}/" if folder.is_dir() else "no such folder"
    return InputError(f"{folder}: not a run folder: {cause}")
