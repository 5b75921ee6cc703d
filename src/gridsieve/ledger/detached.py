"""Calls to a shared store, which may hang for ever. No exit and no other call waits for them."""

import asyncio
import atexit
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import ParamSpec, TypeVar

P = ParamSpec("P")
Result = TypeVar("Result")

_NAME = "store"
_GRACE_S = 0.5


async def detached(call: Callable[P, Result], *args: P.args, **keywords: P.kwargs) -> Result:
    """Like ``asyncio.to_thread``, whose threads are few, and are joined at the exit."""
    outcome: Future[Result] = Future()
    outcome.set_running_or_notify_cancel()

    def work() -> None:
        try:
            outcome.set_result(call(*args, **keywords))
        except BaseException as error:
            outcome.set_exception(error)

    threading.Thread(target=work, name=_NAME, daemon=True).start()
    return await asyncio.wrap_future(outcome)


@atexit.register
def _await_prompt_calls() -> None:
    """Native code may abort if it returns to an interpreter that is shutting down."""
    deadline = time.monotonic() + _GRACE_S
    for thread in threading.enumerate():
        if thread.name == _NAME:
            thread.join(max(0.0, deadline - time.monotonic()))
