"""The two tables with a row for each round and node, written a block of rounds at a time."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gridsieve.control.controller import STATUSES
from gridsieve.runfolder.logs import ROW_SIZE, island_folder, plant_size

_BLOCK_ROWS = 1 << 16
_BLOCK_ROUNDS = 2048  # bounds what is left to convert when a run is interrupted
_FILE_BLOCKS = 8  # a writer keeps 8 KiB for each row group until its file is closed

_ROW = np.dtype(
    [
        ("round", "<u4"),
        ("heard", "<u2"),
        ("est_voltage", "<f8"),
        ("est_share", "<f8"),
        ("setpoint", "<f8"),
        ("committed", "<f8"),
        ("late_ms", "<f8"),
        ("unused", "u1"),
        ("status", "u1"),
    ]
)
_PLANT_COLUMNS = ["voltage", "share", "sensed_voltage", "sensed_share", "setpoint"]
_REPETITIVE = ["round", "node", "status", "heard", "committed"]
_STATUSES = pa.array(STATUSES, pa.string())
_TEXT = pa.dictionary(pa.int32(), pa.string())
_ROUNDS = pa.schema(
    {
        "round": pa.int64(),
        "node": _TEXT,
        "status": _TEXT,
        "est_voltage": pa.float64(),
        "est_share": pa.float64(),
        "setpoint": pa.float64(),
        "committed": pa.float64(),
        "heard": pa.int32(),
        "late_ms": pa.float64(),
    }
)
_PLANT = pa.schema(
    {"round": pa.int64(), "node": _TEXT, **dict.fromkeys(_PLANT_COLUMNS, pa.float64())}
)


def block_rounds(controllers: int) -> int:
    """The rounds in one row group."""
    return min(_BLOCK_ROUNDS, _BLOCK_ROWS // controllers)


class _Files:
    """An island's part of a table. A long run goes on in new files, so that memory stays flat."""

    def __init__(self, folder: Path, number: int, schema: pa.Schema) -> None:
        folder.mkdir(exist_ok=True)
        self._stem = f"{folder}/{number:05d}"
        self._schema = schema
        self._blocks = 0
        self.writer = _open(f"{self._stem}.parquet", schema)

    def begin_block(self) -> None:
        """Empty blocks count too, so that a host that converts again replaces every file."""
        full, within = divmod(self._blocks, _FILE_BLOCKS)
        if full and not within:
            self.writer.close()
            self.writer = _open(f"{self._stem}_{full:05d}.parquet", self._schema)
        self._blocks += 1


class Series:
    """One island's files in ``rounds.parquet`` and ``plant.parquet``."""

    def __init__(self, out: Path, number: int, nodes: list[str]) -> None:
        self._nodes = pa.array(nodes, pa.string())
        self._rounds = _Files(out / "rounds.parquet", number, _ROUNDS)
        self._plant = _Files(out / "plant.parquet", number, _PLANT)

    def close(self) -> None:
        self._rounds.writer.close()
        self._plant.writer.close()

    def add_rounds(self, windows: list[bytes]) -> None:
        """Add the same window of every controller's ``RoundLog``."""
        self._rounds.begin_block()
        grid = np.frombuffer(b"".join(windows), _ROW).reshape(len(windows), -1).T
        ran = (grid["round"] != 0) & (grid["status"] != 0)
        if not ran.any():
            return
        column = {name: grid[name][ran] for name in _ROUNDS.names if name != "node"}
        status = column["status"].astype(np.int32) - 1
        joining = status == STATUSES.index("joining")
        arrays = [
            _array(column["round"].astype(np.int64) - 1),
            _text(np.nonzero(ran)[1], self._nodes),
            _text(status, _STATUSES),
            _array(column["est_voltage"], joining),
            _array(column["est_share"], joining),
            _array(column["setpoint"], np.isnan(column["setpoint"])),
            _array(column["committed"], np.isnan(column["committed"])),
            _array(column["heard"].astype(np.int32)),
            _array(column["late_ms"]),
        ]
        self._rounds.writer.write_batch(pa.record_batch(arrays, schema=_ROUNDS))

    def add_plant(self, data: bytes) -> None:
        """Add a run of ``plant_row``. A torn one at the end is left out."""
        self._plant.begin_block()
        count, width = len(self._nodes), plant_size(len(self._nodes)) // 8
        rows = np.frombuffer(data, "<f8", len(data) // (8 * width) * width).reshape(-1, width)
        rows = rows[(rows[:, 0] != 0) & (rows[:, 0] == rows[:, -1])]
        if not len(rows):
            return
        values = rows[:, 1:-1].reshape(len(rows), len(_PLANT_COLUMNS), count)
        arrays = [
            _array(np.repeat(rows[:, 0].astype(np.int64) - 1, count)),
            _text(np.tile(np.arange(count), len(rows)), self._nodes),
            *[_array(values[:, place].ravel()) for place in range(len(_PLANT_COLUMNS))],
        ]
        self._plant.writer.write_batch(pa.record_batch(arrays, schema=_PLANT))


class Drain:
    """Turns an island's raw logs into its two files, while they grow or afterwards.

    Missing logs are missing rows. Islands may be drained side by side, in threads too.
    """

    def __init__(self, out: Path, number: int, nodes: list[str]) -> None:
        self._series = Series(out, number, nodes)
        self._folder = island_folder(out, number)
        self._count = len(nodes)
        self._done = 0

    def advance(self, rounds: int) -> None:
        """Convert the whole blocks below this round. Rows written there later are not seen."""
        block = block_rounds(self._count)
        while self._done + block <= rounds:
            self._convert(block)

    def close(self, rounds: int) -> None:
        """Convert the rest of a run of this many rounds, and complete the files."""
        self.advance(rounds)
        if self._done < rounds:
            self._convert(rounds - self._done)
        self._series.close()

    def _convert(self, count: int) -> None:
        first, folder = self._done, self._folder
        paths = [folder / f"{index}.rounds" for index in range(self._count)]
        self._series.add_rounds([_slice(path, first, count, ROW_SIZE) for path in paths])
        self._series.add_plant(_slice(folder / "plant", first, count, plant_size(self._count)))
        self._done += count


def _slice(path: Path, first: int, count: int, size: int) -> bytes:
    data = b""
    if path.exists():
        with path.open("rb") as file:
            file.seek(first * size)
            data = file.read(count * size)
    return data.ljust(count * size, b"\0")


def _open(path: str, schema: pa.Schema) -> pq.ParquetWriter:
    return pq.ParquetWriter(
        path,
        schema,
        store_schema=False,  # so that readers see plain strings
        use_dictionary=_REPETITIVE,
        use_byte_stream_split=[name for name in schema.names if name not in _REPETITIVE],
        compression="snappy",
        write_statistics=["round"],
    )


def _array(values: NDArray[Any], nulls: NDArray[np.bool_] | None = None) -> "pa.Array[Any]":
    valid = None
    if nulls is not None and nulls.any():
        valid = pa.py_buffer(np.packbits(~nulls, bitorder="little").data)
    data = pa.py_buffer(np.ascontiguousarray(values).data)
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [valid, data])


def _text(codes: NDArray[Any], names: "pa.Array[Any]") -> "pa.Array[Any]":
    return pa.DictionaryArray.from_arrays(_array(codes.astype(np.int32)), names)
