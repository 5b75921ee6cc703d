"""A call from a process with several threads is carried out by another process, its deputy.

A fork of such a process has the other threads' half-done work, and gridsieve forks often.
So the deputy is a fresh interpreter. If the call needs a class of the caller's, it is one fork.
See journal/a-deputy-beside-threads.md.
"""

import io
import os
import pickle
import signal
import threading
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial, wraps
from multiprocessing.connection import Connection
from types import SimpleNamespace
from typing import Any, ParamSpec, TypeVar

from gridsieve.scenario import classes
from gridsieve.system import logs, processes, temporary
from gridsieve.system.children import Child, Ended, flush_output, portable

Given = ParamSpec("Given")
Result = TypeVar("Result")

_CALLBACKS = "progress", "notify"  # the arguments that stay with the caller
_PLUG_IN_HOMES = {"gridsieve.control.policy", "gridsieve.attacks.attack", "gridsieve.plant.custom"}

forks_itself = False  # whatever threads this process has


def beside_threads(function: Callable[Given, Result]) -> Callable[Given, Result]:
    """For each public function that may fork."""

    @wraps(function)
    def call(*arguments: Given.args, **named: Given.kwargs) -> Result:
        if forks_itself or processes.is_claimed() or threading.active_count() == 1:
            return function(*arguments, **named)
        callbacks = {key: one for key in _CALLBACKS if (one := named.pop(key, None)) is not None}
        result: Result = _delegate(partial(call, *arguments, **named), callbacks)
        return result

    return call


class _ClassFinder(pickle.Pickler):
    def persistent_id(self, found: object) -> str | None:
        bases = found.__mro__ if isinstance(found, type) else ()
        if isinstance(found, type) and any(base.__module__ in _PLUG_IN_HOMES for base in bases):
            return classes.spec(found)
        return None


def _can_travel(work: Callable[..., object]) -> bool:
    """A scenario or a run folder may name any class that this process has ever given."""
    try:
        _ClassFinder(pickled := io.BytesIO()).dump(work)
    except (pickle.PicklingError, TypeError, AttributeError):
        return False
    return not classes.are_any() and b"__main__" not in pickled.getvalue()


def _delegate(work: Callable[..., object], callbacks: dict[str, Any]) -> Any:
    methods = {key: _methods(one) for key, one in callbacks.items()}
    serve = partial(_serve, work, methods, temporary.root())
    failures: list[BaseException] = []  # of the callbacks
    if not (is_fresh := _can_travel(work)):
        logs.flush(logs.plain())  # so that a class's lines come after the caller's
    with Child(serve, fresh=is_fresh) as deputy, _passing_signals(deputy):
        while (message := deputy.receive())[0] == "call":
            _, key, name, arguments = message
            try:
                getattr(callbacks[key], name)(*arguments)
                deputy.pipe.send(None)
            except BaseException as failure:
                failures.append(failure)
                deputy.pipe.send(portable(failure))
        _, result, error, warned = message
        for text, category in warned:
            warnings.warn(text, category, stacklevel=3)
        if error is not None:
            raise failures[0] if failures else error
    return result


def _methods(callback: object) -> list[str]:
    """A callback is a function, or an object such as a `Progress`."""
    if callable(callback):
        return ["__call__"]
    return [name for name in dir(callback) if not name.startswith("_")]


@contextmanager
def _passing_signals(deputy: Child) -> Iterator[None]:
    """The deputy ends its work in good order. Then the caller's own handler gets the signal."""
    is_main = threading.current_thread() is threading.main_thread()
    numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP) if is_main else ()
    before = {number: signal.getsignal(number) for number in numbers}
    before = {number: one for number, one in before.items() if one not in (signal.SIG_IGN, None)}
    passed: list[int] = []

    def pass_on(number: int, _: object) -> None:
        passed.append(number)
        if deputy.process.poll() is None:
            os.kill(deputy.process.pid, signal.SIGTERM)

    def restore() -> None:
        for number, handler in before.items():
            signal.signal(number, handler)

    for number in before:
        signal.signal(number, pass_on)
    try:
        yield
    except (KeyboardInterrupt, Ended) as error:
        restore()
        if passed and (passed[0] != signal.SIGINT or isinstance(error, Ended)):
            signal.raise_signal(passed[0])
        raise
    finally:
        restore()


def _serve(
    work: Callable[..., object], methods: dict[str, list[str]], root: str, pipe: Connection
) -> None:
    global forks_itself
    forks_itself = True
    temporary.take_root(root)
    logs.take_over()
    turn = threading.Lock()

    def call_back(key: str, name: str, *arguments: object) -> None:
        with turn:
            pipe.send(("call", key, name, arguments))
            if failure := pipe.recv():
                raise failure

    callbacks: dict[str, object] = {}
    for key, names in methods.items():
        calls = {name: partial(call_back, key, name) for name in names}
        callbacks[key] = calls.get("__call__") or SimpleNamespace(**calls)
    result = error = None
    with warnings.catch_warnings(record=True) as caught:
        try:
            signal.signal(signal.SIGTERM, signal.default_int_handler)
            result = work(**callbacks)
        except BaseException as raised:
            error = portable(raised)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    flush_output()
    pipe.send(("end", result, error, [(str(one.message), one.category) for one in caught]))
