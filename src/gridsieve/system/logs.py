"""Files that the user's code holds open for writing. A fork ends without closing any of them."""

import gc
import io
import os
import stat
import threading
from collections.abc import Iterable
from contextlib import suppress
from typing import Any
from weakref import WeakSet

_STUCK_S = 2.0  # a write to /dev/null that takes so long waits for a thread that is gone

FLUSHED: WeakSet[Any] = WeakSet()  # before each fork, and at the end of a child's work
_stuck: WeakSet[Any] = WeakSet()


def buffered() -> set[Any]:
    kinds = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom
    return {one for one in gc.get_objects() if type(one) in kinds}


def plain() -> list[Any]:
    """All in this process that write straight to a regular file. A class may use any of them."""
    return [one for one in buffered() if one not in _stuck and _is_plain(one)]


def _is_plain(file: Any) -> bool:
    with suppress(OSError, ValueError):  # it is closed, or has no descriptor
        binary = file.buffer if type(file) is io.TextIOWrapper else file
        return type(binary) is io.BufferedWriter and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    return False


def take_over() -> None:
    """In a fork of several threads: drop what the others have written, which they will flush.

    A file whose lock one of them had is never touched again.
    """
    with open(os.devnull, "wb", buffering=0) as null:
        for file in plain():
            number = file.fileno()
            real, is_inheritable = os.dup(number), os.get_inheritable(number)
            os.dup2(null.fileno(), number)
            is_free = _can_flush(file)
            os.dup2(real, number, is_inheritable)
            os.close(real)
            if not is_free:
                _stuck.add(file)
                FLUSHED.discard(file)


def _can_flush(file: Any) -> bool:
    flushed = threading.Event()

    def attempt() -> None:
        with suppress(OSError, RuntimeError):  # a new thread may pass for the lock's owner
            file.flush()
            flushed.set()

    (thread := threading.Thread(target=attempt, daemon=True)).start()
    thread.join(_STUCK_S)
    return flushed.is_set()


def flush(streams: Iterable[Any] = FLUSHED) -> None:
    for stream in list(streams):
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()


os.register_at_fork(before=flush)
