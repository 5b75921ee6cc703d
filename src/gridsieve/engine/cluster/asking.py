"""What a host asks of the others outside its rounds: which run there is, and its own past."""

import asyncio
import math
import time
from collections.abc import Container, Iterator
from contextlib import closing, suppress
from threading import Lock

from gridsieve.engine.cluster.client import RETRY_S, Caller, Client, Expected, Refusal
from gridsieve.engine.cluster.collector import SILENT_SHARE
from gridsieve.engine.cluster.joining import Found, Joining
from gridsieve.engine.cluster.loop import Loop, Result, Work, each
from gridsieve.engine.cluster.messages import Frames, Get, List, Listing, Request, Status, Welcome
from gridsieve.engine.cluster.saved import of_rounds
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.records.segment import SegmentKey
from gridsieve.system.interrupts import Interrupts


async def roll_is_called(caller: Caller) -> bool:
    """Whether host 0 calls the roll of this command's run within ``--wait``."""
    deadline = time.monotonic() + caller.hosts.wait_s
    with Client(caller, 0) as client:
        while time.monotonic() < deadline:
            try:
                if (await client.ask(Status(), Welcome)).calling:
                    return True
            except Refusal:
                break
            except OSError:
                pass
            await asyncio.sleep(RETRY_S)
    return False


def find_run(loop: Loop, caller: Caller, joining: Joining, interrupts: Interrupts) -> Found:
    """Put the questions of a ``Joining``, until it has decided."""
    lock, found = Lock(), list[Found]()

    async def greet(host: int) -> None:
        with Client(caller, host) as client:
            while True:
                try:
                    welcome, moment = await client.ask(joining.question(host), Welcome), 0.0
                    if welcome.terms is not None:
                        quickest, moment = await client.time()
                        moment -= quickest.now - welcome.now
                    with lock:
                        joining.welcomed(host, welcome, moment)
                except OSError as error:
                    with lock:
                        joining.failed(host, error)
                await asyncio.sleep(RETRY_S)

    def has_decided() -> bool:
        with lock:
            found.extend(filter(None, [joining.decide(time.monotonic())]))
        return bool(found)

    with closing(loop.start(each(joining.asked, greet))):
        interrupts.until(has_decided, math.inf)
    return found[0]


async def round_trip_s(caller: Caller, hosts: set[int]) -> float:
    """The longest. If a host does not answer, the roll call will tell."""
    longest_s = 0.0
    for host in hosts:
        with suppress(OSError), Client(caller, host) as client:
            await client.time()
            longest_s = max(longest_s, client.trip_s)
    return longest_s


async def first_in_line(caller: Caller) -> int:
    """The first host that is still in this run, and answers. That may be this one."""
    found = [caller.hosts.here]

    async def ask(host: int) -> None:
        with suppress(OSError), Client(caller, host) as client:
            if (await client.ask(Status(), Welcome)).started:
                found.append(host)

    await each(list(range(caller.hosts.here)), ask)
    return min(found)


def earlier_log(
    loop: Loop,
    caller: Caller,
    held: HostLog,
    backups: list[int],
    heard: Container[int],
    interrupts: Interrupts,
) -> Iterator[bytes]:
    """This host's segments, newest first. No backup is passed over for being slow.

    One that was just ``heard`` is asked again for as long as a silent host is awaited. So is
    the first, if this disk is empty.
    """
    here = caller.hosts.here
    needed = [] if held.of_host(here) else backups[:1]

    def wait(work: Work[Result]) -> Result:
        with closing(loop.start(work)) as job:
            interrupts.until(job.is_done, math.inf)
            return job.result()

    async def insist(host: int, request: Request, expected: type[Expected]) -> Expected | None:
        deadline = time.monotonic() + caller.hosts.wait_s * SILENT_SHARE
        client = Client(caller, host)
        return await client.insist(
            lambda: client.ask(request, expected),
            lambda: (host in heard or host in needed) and time.monotonic() < deadline,
        )

    async def list_all() -> list[set[SegmentKey]]:
        answers = await asyncio.gather(*(insist(host, List(here), Listing) for host in backups))
        return [set(answer.keys() if answer else ()) for answer in answers]

    listed = dict(zip(backups, wait(list_all()), strict=True))
    for key in reversed(of_rounds(sorted({*held.of_host(here)}.union(*listed.values())))):
        frames = held.frames([key])
        for backup, there in listed.items():
            if not frames and key in there:
                if answer := wait(insist(backup, Get([key]), Frames)):
                    frames = answer.frames
                else:
                    there.clear()
        yield from frames
