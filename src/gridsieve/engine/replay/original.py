"""The folder of a live run, as a replay reads it. Nothing here runs a user's code."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gridsieve import scenario as scenarios
from gridsieve.errors import InputError
from gridsieve.judge import hosts
from gridsieve.runfolder import key_seed, manifest, tables, tapes
from gridsieve.scenario.model import Island
from gridsieve.system.version import __version__

_BLOCK_ROUNDS = 1024


class Original:
    """Raises ``InputError``, with the reason, for a folder that cannot be replayed."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.named = folder.absolute(), folder
        if not (folder / "run.json").exists():
            raise self.refusal("it holds no run.json" if folder.exists() else "no such folder")
        for damage in manifest.damage(folder):
            raise self.refusal(damage.words)
        self.info = info = hosts.read(folder)
        self.scenario = scenarios.read_resolved(folder / "scenario.toml")
        self.key_seed = key_seed.kept(info.run)
        if self.scenario.rig:
            raise self.refusal("its plant was a rig, and no tape has what a device did")
        if info.engine != "live":
            raise self.refusal("a virtual run has no tape. To repeat it, run its scenario.toml")
        if info.replay is not None and not tapes.path(folder, 0).exists():
            raise self.refusal("it is a replay itself, and has no tape. Name the live run")
        release = info.mark.version.partition("+")[0] if info.mark else ""
        if release != __version__:
            raise self.refusal(
                f"it is of another version of gridsieve ({release or 'unknown'}, not {__version__})"
                ", and a tape fits only the version that recorded it"
            )

    def refusal(self, cause: str) -> InputError:
        return InputError(f"{self.named}: cannot be replayed: {cause}")

    def tape(self, number: int) -> tapes.Tape:
        island = self.scenario.islands[number]
        manifest.require_rows(self.named, island.name)
        if not (path := tapes.path(self.folder, number)).exists():
            raise self.refusal(f"it has no tape of {island.name}")
        return tapes.Tape(path, island.size)

    def rounds(self, number: int) -> int:
        name = self.scenario.islands[number].name
        return min(self.info.island_rounds.get(name, self.info.rounds_run), self.scenario.rounds)

    def thinned(self, number: int) -> list[tuple[int, int]]:
        return self.info.thinned.get(self.scenario.islands[number].name, [])


class IslandTable:
    """One island's rows of a table, for spans of rounds that follow each other."""

    def __init__(
        self, folder: Path, table: str, number: int, island: str, columns: list[str] | None = None
    ) -> None:
        path = folder / f"{table}.parquet"
        files = sorted(path.glob(f"{number:05d}*.parquet")) if path.is_dir() else [path]
        self._groups = _groups([file for file in files if file.exists()], island, columns)
        self._held: list[pa.Table] = []

    def before(self, stop: int) -> pa.Table | None:
        """Those that it has not given yet, if there are any."""
        while not self._held or self._held[-1]["round"][-1].as_py() < stop:
            if (group := next(self._groups, None)) is None:
                break
            self._held.append(group)
        if not self._held:
            return None
        rows = pa.concat_tables(self._held)
        count = int(np.searchsorted(rows["round"].to_numpy(), stop))
        self._held = [rows.slice(count)] if count < len(rows) else []
        return rows.slice(0, count) if count else None


def _groups(files: Sequence[Path], island: str, columns: list[str] | None) -> Iterator[pa.Table]:
    """Each table's second column names the node or the bus."""
    for path in files:
        with tables.reader(path) as file:
            for group in tables.groups_with_room(path):
                rows = file.read_row_group(group, columns, use_threads=False)
                if len(own := rows.filter(pc.starts_with(rows.column(1), f"{island}/"))):
                    yield own


def places(names: pa.ChunkedArray[Any], island: Island) -> NDArray[np.int64]:
    """Each node's index. Any other name has the one after the last."""
    found = pc.index_in(names, tables.column(island.nodes, pa.string()))
    return np.asarray(np.nan_to_num(found.to_numpy(), nan=island.size), np.int64)


class Attendance:
    """Which rounds have a row in the live run, and how late each was."""

    def __init__(self, original: Original, number: int) -> None:
        self._island = island = original.scenario.islands[number]
        where = number, island.name
        self._rounds = IslandTable(original.folder, "rounds", *where, ["round", "node", "late_ms"])
        self._plant = IslandTable(original.folder, "plant", *where, ["round", "node"])
        self._blocks: dict[int, list[list[float]]] = {}
        self._read = 0  # blocks

    def late_ms(self, round: int, place: int) -> float:
        """NaN if it has no row. The plant's place is -1, and it is never late."""
        block, row = divmod(round, _BLOCK_ROUNDS)
        while self._read <= block:
            self._blocks[self._read] = self._block(self._read * _BLOCK_ROUNDS)
            self._read += 1
        return self._blocks[block][row][place]

    def forget_before(self, round: int) -> None:
        self._blocks.pop(round // _BLOCK_ROUNDS - 1, None)

    def _block(self, first: int) -> list[list[float]]:
        grid = np.full((_BLOCK_ROUNDS, self._island.size + 2), math.nan)
        if rows := self._rounds.before(first + _BLOCK_ROUNDS):
            cells = rows["round"].to_numpy() % _BLOCK_ROUNDS, places(rows["node"], self._island)
            grid[cells] = rows["late_ms"].to_numpy()
        if rows := self._plant.before(first + _BLOCK_ROUNDS):
            grid[rows["round"].to_numpy() % _BLOCK_ROUNDS, -1] = 0.0
        found: list[list[float]] = grid.tolist()
        return found
