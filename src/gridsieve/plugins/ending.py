"""The end of a copy: the user gets what was written into it, even if the command was killed."""

import pickle
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gridsieve.plugins.copy import STATE, Copy

_UNLESS_DISMISSED = 'read line || exec "$0" -P -m gridsieve.plugins.ending "$1"'


@contextmanager
def assured(copy: Copy) -> Iterator[None]:
    """End the copy after this block. If this process dies, a waiting one does it."""
    keeper = subprocess.Popen(
        ["/bin/sh", "-c", _UNLESS_DISMISSED, sys.executable, copy.root],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        yield
    finally:
        try:
            copy.hand_back()  # if that fails, the files are still to be had here
            shutil.rmtree(copy.root, ignore_errors=True)
        finally:
            keeper.communicate(b"\n")


def _end_orphan(root: Path) -> None:
    if (root / STATE).exists():
        pickle.loads((root / STATE).read_bytes()).hand_back()
    shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    _end_orphan(Path(sys.argv[1]))
