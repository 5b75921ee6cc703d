"""A wrong bit in a Parquet footer is reported. Left to itself, PyArrow aborts on some."""

import multiprocessing
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq

from gridsieve.errors import InputError
from gridsieve.judge import tables
from gridsieve.scenario.parquet import unpack
from gridsieve.scenario.place import Place


def read_with_each_wrong_bit(path):
    sound, problems = path.read_bytes(), []
    for at in range(len(sound) - 8 - int.from_bytes(sound[-8:-4], "little"), len(sound) - 8):
        for bit in (1, 2, 4):
            path.write_bytes(sound[:at] + bytes([sound[at] ^ bit]) + sound[at + 1 :])
            tables.locate(path, "node", problems)
            list(tables.records(path, ["round", "node"], problems))
            with suppress(OSError, ValueError, pa.ArrowException, InputError):
                unpack(pq.ParquetFile(path), 1 << 20, Place("profile"))
    assert any("two types" in one.words for one in problems)


def test_no_reader_of_tables_aborts(tmp_path):
    path = tmp_path / "events.parquet"
    pq.write_table(pa.table({"round": [1, 2], "node": ["a/0", None]}), path, store_schema=False)
    reader = multiprocessing.get_context("fork").Process(
        target=read_with_each_wrong_bit, args=[path]
    )
    reader.start()
    reader.join()
    assert reader.exitcode == 0
