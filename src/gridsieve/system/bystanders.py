"""What other threads hold when this one forks. A fork has their memory, but not them."""

import ctypes
import gc
import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import Context
from importlib import _bootstrap

from gridsieve.system import processes

_SPARED: dict[int, list[object]] = {}  # by the thread that is forking
_inherited: list[object] = []  # in a fork, for good
_LIBC = ctypes.PyDLL(None)
_ALONE_S = 0.1


@contextmanager
def spared() -> Iterator[None]:
    """A fork in this block finalizes nothing of theirs, such as a temporary folder."""
    me = threading.get_ident()
    if threading.active_count() > 1 and not processes.is_claimed():
        _SPARED[me] = _thread_locals()
    try:
        yield
    finally:
        _SPARED.pop(me, None)


def _thread_locals() -> list[object]:
    """Python drops those of all other threads in a fork."""
    kinds = threading.local, Context
    holders = [one for one in gc.get_objects() if issubclass(type(one), kinds)]
    by_thread = gc.get_referents(*holders)
    return [holders, by_thread, gc.get_referents(*by_thread)]


def _begin_fork() -> None:
    """No other thread will finish an import here, so this process must begin that again."""
    if (me := threading.get_ident()) not in _SPARED:
        return
    _inherited.extend(_SPARED.pop(me))
    locks = _bootstrap._module_locks  # type: ignore[attr-defined]
    for name, reference in list(locks.items()):
        if getattr(reference(), "owner", me) != me:
            del locks[name]
            if getattr(getattr(sys.modules.get(name), "__spec__", None), "_initializing", False):
                half_done = [one for one in sys.modules if f"{one}.".startswith(f"{name}.")]
                _inherited.extend(map(sys.modules.pop, half_done))


def _end_of_preparations() -> None:
    if threading.get_ident() in _SPARED:
        _await_products()


def _await_products() -> None:
    """Return once no other thread multiplies matrices, and with the interpreter's lock held.

    At a fork OpenBLAS ends its threads, and a product that is waiting for them never ends.
    While this thread keeps the lock, the others can finish their native calls, and begin none.
    """
    others = {one.native_id for one in threading.enumerate()} - {threading.get_native_id(), None}
    natives = set(map(int, os.listdir("/proc/self/task"))) - others - {threading.get_native_id()}
    interval_s, began = sys.getswitchinterval(), time.monotonic()
    alone_since = time.process_time() - time.thread_time()
    try:
        while natives:
            # Another thread asks for the lock after so long, so that must outlast a product.
            sys.setswitchinterval(max(_ALONE_S, time.monotonic() - began))
            if not any(map(_is_busy, others)):
                return
            theirs_s = time.process_time() - time.thread_time()
            if any(map(_is_busy, natives)):
                alone_since = theirs_s
            elif theirs_s - alone_since > _ALONE_S:  # a long call that needs no native thread
                return
    finally:
        sys.setswitchinterval(interval_s)


def _is_busy(thread: int | None) -> bool:
    """Python's own functions would let go of the interpreter's lock."""
    text = ctypes.create_string_buffer(128)
    descriptor = _LIBC.open(f"/proc/self/task/{thread}/stat".encode(), os.O_RDONLY)
    _LIBC.read(descriptor, text, len(text))
    _LIBC.close(descriptor)
    return text.raw.rpartition(b") ")[2][:1] in (b"R", b"D")


os.register_at_fork(before=_end_of_preparations, after_in_child=_begin_fork)
