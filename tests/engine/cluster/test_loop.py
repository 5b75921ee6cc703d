"""The loop on which a host talks to the others."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from gridsieve.engine.cluster.loop import Loop


def test_a_thread_that_outlasts_the_loop_gets_the_error_of_a_lost_connection():
    loop, begun = Loop(), Event()

    async def call():
        begun.set()
        await asyncio.Event().wait()

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(loop.run, call())
        begun.wait()
        loop.close()
        assert isinstance(waiting.exception(), OSError)
    with pytest.raises(OSError, match="has left the run"):
        loop.run(call())
