"""The seed of the controllers' keys, which a replay needs, in a run that may never end.

Whoever has it can sign as any controller. So a log gets it only at its end, and until then it lies
beside the log, where only the run's user can read it.
"""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from gridsieve.records.raw import FOLDER
from gridsieve.runfolder import names
from gridsieve.system import folders

PURPOSE = "keys"  # for which it is derived from the secret
_BYTES = 32


def keep(folder: Path, seed: bytes, *, sync: bool = True) -> None:
    if seed and kept([folder]) != seed:
        folders.make(folder / FOLDER, sync=sync)
        folders.replace(folder / FOLDER / names.KEY_SEED, seed, sync=sync, mode=0o600)


def kept(places: Iterable[Path]) -> bytes:
    """Empty if none of these folders has one that this user may read."""
    for folder in places:
        with suppress(OSError), open(folder / FOLDER / names.KEY_SEED, "rb") as file:
            return file.read(_BYTES)
    return b""
