"""The user gets what is written into a copy: as it grows, and at its end, even after a kill."""

import os
import pickle
import select
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gridsieve.plugins.copy import STATE, Copy

# Most copies need no Python here, so a shell waits for a line or for the end of this process.
_KEEPER = 'read line; exec "$0" -P -m gridsieve.plugins.ending "$1"'
_LOOK_S = 0.2
_REST_PER_WORK = 20  # a long file is read whole at each look

_keepers: dict[Path, "subprocess.Popen[bytes]"] = {}  # by the root of a copy that is not followed


@contextmanager
def assured(copy: Copy) -> Iterator[None]:
    """End the copy after this block. If this process dies, a waiting one does it."""
    _keepers[copy.root] = keeper = subprocess.Popen(
        ["/bin/sh", "-c", _KEEPER, sys.executable, copy.root],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    with keeper:
        try:
            yield
        finally:
            _keepers.pop(copy.root, None)
            try:
                copy.hand_back()  # if that fails, the files are still to be had here
                shutil.rmtree(copy.root, ignore_errors=True)
            finally:
                keeper.kill()


def follow(copy: Copy) -> None:
    """From now on, hand back what is added to files. No process outlives a loss of power."""
    if (keeper := _keepers.pop(copy.root, None)) and keeper.stdin:
        with suppress(BrokenPipeError):
            keeper.stdin.write(b"\n")


def _keep(root: Path) -> None:
    def hand_back(is_last: bool) -> None:
        if (root / STATE).exists():
            pickle.loads((root / STATE).read_bytes()).hand_back(is_last)

    rest_s = 0.0
    while not select.select([0], [], [], rest_s)[0] or os.read(0, 1):
        began = time.process_time()
        with suppress(OSError):  # the last time tells of it
            hand_back(is_last=False)
        rest_s = max(_LOOK_S, _REST_PER_WORK * (time.process_time() - began))
    hand_back(is_last=True)
    shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    _keep(Path(sys.argv[1]))
