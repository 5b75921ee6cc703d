"""A program waits for its debugger, since a replay would be over before anybody attached."""

import ctypes
import sys
import time
from pathlib import Path

from gridsieve.system import kernel

_PR_SET_PTRACER, _ANY = 0x59616D61, -1
_LOOK_S = 0.05


def permit() -> None:
    """In the program's process. Many systems let a user's debugger attach only to its children."""
    ctypes.CDLL(None).prctl(_PR_SET_PTRACER, ctypes.c_long(_ANY), 0, 0, 0)


def await_attached(pid: int, node: str) -> None:
    """To the program or to one that it has started, unless it ends."""
    print(f"{node} waits for a debugger: gdb -p {pid}", file=sys.stderr, flush=True)
    while kernel.condition(pid)[0] != "Z" and not any(map(_is_traced, kernel.family(pid))):
        time.sleep(_LOOK_S)


def _is_traced(pid: int) -> bool:
    try:
        return b"\nTracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_bytes()
    except OSError:  # it has just ended
        return False
