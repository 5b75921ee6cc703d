"""Carries the roll call between host 0, which chairs it, and the hosts that attend."""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import suppress

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Refusal
from gridsieve.engine.cluster.loop import Result, until
from gridsieve.engine.cluster.messages import Hello, Meet, Meeting, Refused, Status, Welcome
from gridsieve.engine.cluster.rollcall import RollCall
from gridsieve.engine.cluster.server import LONG_POLL_S
from gridsieve.engine.live.peers import Met
from gridsieve.errors import SimulatorError
from gridsieve.system.interrupts import Interrupts
from gridsieve.system.watched import Watched

_LINGER_S = 1.0


class Chair:
    """Host 0's end. The launcher calls the plain methods, and the loop the others."""

    def __init__(self, roll_call: RollCall) -> None:
        self.roll_call = roll_call
        self._changed = Watched()

    async def greet(self, hello: Hello, waits: bool) -> Welcome | Refused:
        return await self._answer(lambda: self.roll_call.greet(hello), None, LONG_POLL_S * waits)

    async def admit(self, hello: Hello, request: Meet) -> Meeting | Refused:
        def step() -> Meeting | Refused:
            return self.roll_call.admit(hello, request, time.monotonic())

        return await self._answer(step, request.stage, LONG_POLL_S)

    def meet(
        self, request: Meet, wait: Callable[[Callable[[], bool]], bool], turned_away: Iterable[str]
    ) -> Met:
        def step() -> Meeting | Refused:
            return self.roll_call.arrive(0, request, time.monotonic())

        self._step(step, request.stage)
        wait(lambda: self.roll_call.is_decided(request.stage))
        answer = self._step(step, request.stage)
        if isinstance(answer, Refused):
            raise SimulatorError(answer.text)
        if not answer.values:
            raise SimulatorError(self.roll_call.complaint(request.stage, list(turned_away)))
        return Met(answer.values, answer.moment)

    def abandon(self, host: int, reason: str) -> None:
        with self._changed:
            self.roll_call.abandon(host, reason)
            self._changed.notify_all()

    def linger(self) -> None:
        """Give the hosts that came a moment to hear that there will be no run."""
        Interrupts().until(lambda: self.roll_call.all_are_told, _LINGER_S)
        time.sleep(0.05)

    async def _answer(self, step: Callable[[], Result], stage: int | None, wait_s: float) -> Result:
        self._step(step, stage)
        await until(self._changed, lambda: self.roll_call.is_decided(stage), wait_s)
        return self._step(step, stage)

    def _step(self, step: Callable[[], Result], stage: int | None) -> Result:
        """Those who wait are woken by the last host to come, and not by each."""
        with self._changed:
            was_decided, answer = self.roll_call.is_decided(stage), step()
            if self.roll_call.is_decided(stage) != was_decided:
                self._changed.notify_all()
            return answer


async def attend(caller: Caller, request: Meet) -> Met:
    """Another host's end. It compares clocks first, as little time is left once all have come."""
    with Client(caller, 0) as client:
        while True:
            try:
                welcome, moment = await client.time()
                meeting = await client.ask(request, Meeting)
                if meeting.values:
                    return Met(meeting.values, moment - (welcome.now - meeting.moment))
            except Refusal as error:
                raise error.error() from None
            except OSError:
                await asyncio.sleep(RETRY_S)


async def watch_headway(caller: Caller, heard: dict[int, int], host: int) -> None:
    """Keep ``heard`` up to date with how far a host's start has got."""
    with Client(caller, host) as client:
        while True:
            await asyncio.sleep(LONG_POLL_S)
            with suppress(OSError):
                heard[host] = (await client.ask(Status(), Welcome)).headway
