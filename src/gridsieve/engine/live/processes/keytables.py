"""The tables that make signature checks cheap, once for the machine and read-only to its workers.

They follow from public keys alone. Each controller still makes every check itself.
"""

import errno
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from gridsieve._native import curve
from gridsieve.control.wire import seal
from gridsieve.system.processes import memory_file

_THREADS = 4  # so many fill the tables while a fork server starts


class KeyTables(NamedTuple):
    descriptor: int
    public_keys: list[bytes]

    @classmethod
    def create(cls, public_keys: list[bytes]) -> "KeyTables":
        descriptor = memory_file(
            "gridsieve-key-tables", max(1, len(public_keys)) * curve.TABLE_BYTES
        )
        return cls(descriptor, public_keys)

    def fill(self) -> None:
        """This may go on while the workers start, but must be done before they check anything."""
        with ThreadPoolExecutor(_THREADS) as pool:
            list(pool.map(self._fill_share, range(_THREADS)))

    def _fill_share(self, first: int) -> None:
        for place in range(first, len(self.public_keys), _THREADS):
            table = curve.tabulate(self.public_keys[place])
            assert table is not None, "commissioning makes only good keys"
            if os.pwrite(self.descriptor, table, place * curve.TABLE_BYTES) < len(table):
                raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

    def lend(self) -> None:
        """To this process and those that it forks."""
        tables = memoryview(mmap.mmap(self.descriptor, 0, prot=mmap.PROT_READ))
        size = curve.TABLE_BYTES
        seal.lend_tables(
            {key: tables[i * size : (i + 1) * size] for i, key in enumerate(self.public_keys)}
        )
