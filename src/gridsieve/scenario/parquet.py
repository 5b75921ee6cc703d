"""Read a Parquet file that somebody else made. A few kilobytes of one can unpack to any size."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, product

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.scenario.place import Place

CELL_BYTES = 8  # of a number, or of a text's offset
_BATCH_BYTES = 2**27


def unpack(file: pq.ParquetFile, most_bytes: int, place: Place) -> pa.Table:
    """The table, unless it is larger than that. Columns of lists and records are left empty."""
    leaves = map(file.schema.column, range(file.metadata.num_columns))
    flat = [at for at, leaf in enumerate(leaves) if _is_flat(leaf)]
    if any(size > most_bytes for size in accumulate(sizes(file, range(file.num_row_groups), flat))):
        raise place.error(f"unpacked, it is larger than the limit of {most_bytes >> 20:,} MiB")
    table = file.reader.read_all(column_indices=flat)
    present, empty = {*table.column_names}, pa.nulls(len(table), pa.struct([]))
    for at, name in enumerate(file.schema_arrow.names):
        if name not in present:
            table = table.add_column(min(at, table.num_columns), name, empty)
    return table


def _is_flat(leaf: pq.ColumnSchema) -> bool:
    return leaf.path == leaf.name and not leaf.max_repetition_level


def column_chunk(file: pq.ParquetFile, group: int, column: int) -> pq.ColumnChunkMetaData:
    """Its ``statistics`` too may be read, whatever the footer holds.

    If PyArrow finds a footer wrong while it makes either, the process aborts. Its reader makes the
    first check and raises, so that is asked for no rows beforehand.
    """
    next(file.reader.iter_batches(0, [group], [column], use_threads=False), None)
    chunk = file.metadata.row_group(group).column(column)
    if chunk.physical_type != file.schema.column(column).physical_type:
        raise OSError(f"its footer gives the column {chunk.path_in_schema} two types")
    return chunk


def sizes(file: pq.ParquetFile, groups: Sequence[int], columns: Sequence[int]) -> Iterator[int]:
    """The parts of the unpacked size, found in little memory."""
    yield from coded_sizes(file, groups, columns)
    # A text may be stored once for many cells, but none is longer than all that is stored.
    for number, at in product(groups, columns):
        chunk = column_chunk(file, number, at)
        if chunk.physical_type != "BYTE_ARRAY":
            continue
        if not _is_flat(file.schema.column(at)):
            yield chunk.num_values * chunk.total_uncompressed_size
        rows = max(1, min(_BATCH_BYTES // max(1, chunk.total_uncompressed_size), chunk.num_values))
        batches = file.reader.iter_batches(rows, [number], [at], use_threads=False)
        for (cells,) in (batch.columns for batch in batches):
            if isinstance(cells, pa.DictionaryArray):
                cells = cells.dictionary_decode()
            yield cells.nbytes


def coded_sizes(
    file: pq.ParquetFile, groups: Sequence[int], columns: Sequence[int]
) -> Iterator[int]:
    """The same by the footer alone, if texts are read as dictionaries."""
    for number, at in product(groups, columns):
        chunk = column_chunk(file, number, at)
        width = max(CELL_BYTES, file.schema.column(at).length or 0)
        yield max(chunk.num_values * width, chunk.total_uncompressed_size, 0)
