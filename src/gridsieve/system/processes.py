"""Start an interpreter like this one, share memory with it, and know whose process connects."""

import ctypes
import os
import socket
import struct
import sys
from pathlib import Path

_CLOSE_ON_EXEC = 1
_CREDENTIALS = struct.Struct("iII")  # process, user, group
# PYTHONPATH would be handed on to the user's programs, and come before their own packages.
_PATH = "GRIDSIEVE_IMPORT_PATH"
_TAKE_PATH = (
    f"import os, sys; sys.path[:0] = filter(None, os.environ.pop('{_PATH}', '').split(':'))"
)

_claimed = False


def claim_interpreter() -> None:
    """Say that no user's program runs in this process, so that its forks are as good as fresh."""
    global _claimed
    _claimed = True


def is_claimed() -> bool:
    return _claimed


def python(module: str, interpreter: str = sys.executable) -> list[str]:
    """The command that runs a module's ``main``. -P keeps the user's folder off the path."""
    options = ["-P", "-B"] if sys.dont_write_bytecode else ["-P"]
    return [interpreter, *options, "-c", f"{_TAKE_PATH}; from {module} import main; main()"]


def environment() -> dict[str, str]:
    """This process's own, so that the `python` command finds the same modules as this one."""
    paths = [str(Path(__file__).parents[2]), *filter(None, sys.path)]
    ordered = sorted(dict.fromkeys(paths), key=lambda path: (sys.path + paths).index(path))
    return {**os.environ, _PATH: os.pathsep.join(map(os.path.abspath, ordered))}


def import_path() -> list[str]:
    """This process's own. Unlike `environment`, it has a notebook's working folder."""
    return list(map(os.path.abspath, sys.path))


def memory_file(name: str, size: int = 0) -> int:
    """The descriptor of a nameless file, which no crash can leave behind.

    A Python that was built for an old C library, as conda's is, has no ``os.memfd_create``.
    """
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _CLOSE_ON_EXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), name)
    os.ftruncate(descriptor, size)
    return descriptor


def is_own_user(end: socket.socket) -> bool:
    raw = end.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    return bool(_CREDENTIALS.unpack(raw)[1] == os.geteuid())
