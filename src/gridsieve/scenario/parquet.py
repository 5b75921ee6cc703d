"""Read a Parquet file that somebody else made. A few kilobytes of one can unpack to any size."""

from collections.abc import Iterator
from itertools import accumulate

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.scenario.place import Place

_CELL_BYTES = 8  # of a number, or of a text's offset


def unpack(file: pq.ParquetFile, most_bytes: int, place: Place) -> pa.Table:
    """The table, unless it is larger than that. Columns of lists and records are left empty."""
    leaves = map(file.schema.column, range(file.metadata.num_columns))
    flat = [at for at, leaf in enumerate(leaves) if _is_flat(leaf)]
    if any(size > most_bytes for size in accumulate(_sizes(file, flat, most_bytes // 8))):
        raise place.error(f"unpacked, it is larger than the limit of {most_bytes >> 20:,} MiB")
    table = file.reader.read_all(column_indices=flat)
    present, empty = {*table.column_names}, pa.nulls(len(table), pa.struct([]))
    for at, name in enumerate(file.schema_arrow.names):
        if name not in present:
            table = table.add_column(min(at, table.num_columns), name, empty)
    return table


def _is_flat(leaf: pq.ColumnSchema) -> bool:
    return leaf.path == leaf.name and not leaf.max_repetition_level


def _sizes(file: pq.ParquetFile, columns: list[int], room: int) -> Iterator[int]:
    """The parts of the unpacked size, found with no more than `room` bytes in memory at a time."""
    groups = map(file.metadata.row_group, range(file.num_row_groups))
    chunks = [
        (number, at, group.column(at)) for number, group in enumerate(groups) for at in columns
    ]
    for _, at, chunk in chunks:
        width = max(_CELL_BYTES, file.schema.column(at).length or 0)
        yield max(chunk.num_values * width, chunk.total_uncompressed_size, 0)
    # A text may be stored once for many cells, but none is longer than all that is stored.
    for number, at, chunk in chunks:
        if chunk.physical_type == "BYTE_ARRAY":
            rows = max(1, min(room // max(1, chunk.total_uncompressed_size), chunk.num_values))
            batches = file.reader.iter_batches(rows, [number], [at], use_threads=False)
            for (cells,) in (batch.columns for batch in batches):
                if isinstance(cells, pa.DictionaryArray):
                    cells = cells.dictionary_decode()
                yield cells.nbytes
