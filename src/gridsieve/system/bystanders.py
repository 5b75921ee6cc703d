"""What other threads hold when this one forks. A fork has their memory, but not them."""

import gc
import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import Context
from importlib import _bootstrap

from gridsieve.system import processes

_SPARED: dict[int, list[object]] = {}  # by the thread that is forking
_inherited: list[object] = []  # in a fork, for good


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


os.register_at_fork(after_in_child=_begin_fork)
