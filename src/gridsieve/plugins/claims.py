"""The locks and ports that a plug-in's file takes as it loads, which only one process can have.

A file that also starts a thread needs a load in each live controller, as a fork has no threads.
One more load then keeps its claims for all of them, and theirs are waived.
"""

import fcntl
import os
import socket
from collections.abc import Callable
from typing import Any, NamedTuple


class File(NamedTuple):
    device: int
    inode: int


class Address(NamedTuple):
    kind: int  # of the socket
    text: str


Claim = File | Address


def watch() -> set[Claim]:
    """Those that this process makes through Python from now on."""
    made = set[Claim]()

    def note(claim: Claim) -> bool:
        made.add(claim)
        return False

    _intercept(note)
    return made


def waive(claims: set[Claim]) -> None:
    """From now on, such a lock is granted at once, and such a socket gets a free address."""
    _intercept(claims.__contains__)


def of_file(file: Any) -> File:
    found = os.fstat(file if isinstance(file, int) else file.fileno())
    return File(found.st_dev, found.st_ino)


def _intercept(is_waived: Callable[[Claim], bool]) -> None:
    def waivable(lock: Callable[..., None]) -> Callable[..., None]:
        return lambda file, *how: None if is_waived(of_file(file)) else lock(file, *how)

    def bind(end: socket.socket, address: Any, bind: Any = socket.socket.bind) -> None:
        if is_waived(Address(end.type, repr(address))):
            address = "" if end.family == socket.AF_UNIX else (address[0], 0)
        bind(end, address)

    fcntl.flock, fcntl.lockf = waivable(fcntl.flock), waivable(fcntl.lockf)
    socket.socket.bind = bind  # type: ignore[assignment,method-assign]
