"""The answering end: every host serves the segments that it holds, on one TCP port."""

import asyncio
import math
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from msgspec.structs import replace

from gridsieve.engine.cluster.backup import synced
from gridsieve.engine.cluster.channel import Channel
from gridsieve.engine.cluster.client import RETRY_S, Caller, Client
from gridsieve.engine.cluster.loop import Loop, Tasks, until
from gridsieve.engine.cluster.messages import (
    Answer,
    Claim,
    Done,
    Farewell,
    Frames,
    Get,
    Hello,
    Judging,
    Leave,
    List,
    Listen,
    Listing,
    Obey,
    Put,
    Refused,
    Release,
    Relieve,
    Request,
    Status,
    Stay,
    Stored,
    Tail,
    Welcome,
)
from gridsieve.engine.cluster.saved import OPTIONS, of_rounds
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.errors import InputError
from gridsieve.records.mark import difference
from gridsieve.records.orders import Stop
from gridsieve.system.channel import WrongSecret
from gridsieve.system.interrupts import Interrupts

LONG_POLL_S = 1.0
_HANDSHAKE_S = 5.0
_IDLE_S = 60.0
_MOST_REASONS = 8


class Server:
    """``answer`` gets the asker's ``Hello`` and each request that is not about segments.

    ``moved`` gets the index and the new address of a host that has been replaced under its name.
    """

    def __init__(
        self,
        loop: Loop,
        caller: Caller,
        held: HostLog,
        answer: Callable[[Hello, Request], Awaitable[Answer]],
        moved: Callable[[int, str], None] = lambda host, address: None,
    ) -> None:
        self.turned_away: dict[str, None] = {}
        self.released_by: dict[int, Release] = {}
        self.relieved_by: dict[int, Relieve] = {}
        self.left: set[int] = set()
        self.judge: Callable[[bytes], bytes] | None = None  # answers ``Judging``, and may block
        self.stop: Callable[[], Stop | None] = lambda: None
        self.may_have_a_twin: Callable[[], bool] = bool  # that could help another host stand in
        self._is_dismissed = False
        self._first_claim: int | None = None
        self._has_left_vote: Callable[[], bool] = bool
        self._collected = 0.0  # when somebody last asked for records, on the monotonic clock
        self._needed = 0.0  # when somebody last showed that it will
        self._looking_up: set[int] = set()
        self._voters = dict(enumerate(caller.addresses))  # where each host last joined from
        self._caller = caller
        self._held = held
        self._answer_other = answer
        self._moved = moved
        self._tasks = Tasks()
        self._listener = self._listen()
        self._job = loop.start(self._accept())

    def await_release(self, hosts: set[int], interrupts: Interrupts) -> bool:
        """Serve until these hosts have the logs, or nobody has shown any need in ``--wait``."""
        self._serve_until(lambda: hosts <= self.released_by.keys() or self.relieved_by, interrupts)
        return hosts <= self.released_by.keys()

    def await_farewell(self, interrupts: Interrupts) -> bool:
        self._serve_until(lambda: self._is_dismissed, interrupts)
        return self._is_dismissed

    async def take_back_vote(self, may_have_left: Callable[[], bool] = lambda: True) -> None:
        """After a ``Leave``. Once host 0 has ended, it may have counted that vote."""
        self._has_left_vote, client = may_have_left, Client(self._caller, 0)
        welcome = await client.insist(lambda: client.ask(Status(terms=True), Welcome), lambda: True)
        if welcome is not None and welcome.position != math.inf:
            self._has_left_vote = bool

    async def votes_for(self, host: int, alone: bool = False) -> bool:
        """The answer to a ``Claim``. The first one settles the side."""
        if self._has_left_vote() if host else self.may_have_a_twin():
            return False
        if self._first_claim is None:
            self._first_claim = host
        if alone or host == 0:
            return self._first_claim == host
        return self._first_claim != 0

    def close(self) -> None:
        self._job.close()
        with suppress(OSError):  # a fork of this process may hold it too
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _serve_until(self, done: Callable[[], object], interrupts: Interrupts) -> None:
        since, wait_s = time.monotonic(), self._caller.hosts.wait_s
        interrupts.linger(
            lambda: done() or time.monotonic() > max(since, self._collected, self._needed) + wait_s,
            lambda: self._collected,
        )

    def _listen(self) -> socket.socket:
        address, port = self._caller.addresses[self._caller.hosts.here], self._caller.hosts.port
        listener = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((address, port))
            listener.listen(socket.SOMAXCONN)
        except OSError as error:
            listener.close()
            raise InputError(
                f"cannot listen on {address}:{port}: {error.strerror}. Choose another --port"
            ) from None
        return listener

    async def _accept(self) -> None:
        """``sock_accept`` would lose a connection that comes just as it is cancelled."""
        loop, knocked = asyncio.get_running_loop(), asyncio.Event()
        async with self._tasks:
            while True:
                loop.add_reader(self._listener, knocked.set)
                try:
                    await knocked.wait()
                finally:
                    loop.remove_reader(self._listener)
                try:
                    while True:
                        self._admit(*self._listener.accept())
                except BlockingIOError:
                    knocked.clear()
                except OSError:
                    await asyncio.sleep(RETRY_S)

    def _admit(self, connection: socket.socket, far: tuple[str, int]) -> None:
        async def serve() -> None:
            with suppress(OSError, ValueError):
                await self._serve(Channel(connection, _HANDSHAKE_S), far[0])

        if len(self._tasks) < 3 * len(self._caller.hosts.names) + 48:
            self._tasks.start(serve()).add_done_callback(lambda _: connection.close())
        else:
            connection.close()

    async def _serve(self, channel: Channel, address: str) -> None:
        try:
            await channel.shake_hands(self._caller.secret, client=False)
        except WrongSecret as error:
            return self._turn_away(f"{address} ({error})")
        channel.timeout_s = _IDLE_S
        hello = request = await channel.receive()
        while isinstance(hello, Hello) and isinstance(request, Request):
            if refusal := self._refusal(hello):
                await channel.send(Refused(refusal, True, bool(self._caller.mark.run)))
                return self._turn_away(f"{address} ({refusal})")
            if request is hello and address != self._caller.addresses[hello.host]:
                self._tasks.start(self._look_up(hello.host, address))
            await channel.send(await self._answer(hello, Status() if request is hello else request))
            if isinstance(request, Release):  # only now, as it may end this process
                self.released_by[hello.host] = request
            elif isinstance(request, Relieve):
                self.relieved_by[hello.host] = request
            elif isinstance(request, Leave) and address == self._voters[hello.host]:
                self.left.add(hello.host)
            elif isinstance(request, Status) and request.terms:
                if hello.mark.run:  # else it may be looking for the next run
                    self.left.discard(hello.host)
                self._voters[hello.host] = address
            self._is_dismissed |= isinstance(request, Farewell) and hello.host == 0
            del request  # it may be large, and the next may be long in coming
            request = await channel.receive()
        return None

    async def _look_up(self, host: int, address: str) -> None:
        """A host has called from a new address. That counts only if its name now leads there."""
        hosts, addresses = self._caller.hosts, self._caller.addresses
        if host != hosts.here and host not in self._looking_up:
            self._looking_up.add(host)
            with suppress(InputError):
                named = await asyncio.to_thread(hosts.current_address_of, host)
                if named == address != addresses[host]:
                    addresses[host] = address
                    self._moved(host, address)
            self._looking_up.remove(host)

    def _refusal(self, hello: Hello) -> str | None:
        own = self._caller
        other = difference(hello.mark, own.mark)
        digests = {hello.digest, own.digest} - {None}
        if hello.host >= len(own.hosts.names) or len(digests) > 1:
            other = other or OPTIONS
        return other and f"{own.hosts.label(own.hosts.here)} has {other}"

    def _turn_away(self, text: str) -> None:
        if len(self.turned_away) < _MOST_REASONS:
            self.turned_away[text] = None

    async def _answer(self, hello: Hello, request: Request) -> Answer:
        held = self._held
        if isinstance(request, Get | Judging) or request == List():
            self._collected = time.monotonic()
        elif isinstance(request, Stay | Listen | Put):  # the last two come from hosts that run on
            self._needed = time.monotonic()
        match request:
            case Put() | Obey() if not self._caller.mark.run:
                return Refused("it is part of no run yet")
            case Put():
                keys = held.add(request.frames)
                await synced(held, keys if request.synced else [])
                return Stored(held.latest_start(hello.host), self.stop())
            case Tail(after):
                keys = await until(held.changed, lambda: of_rounds(held.after(after)), LONG_POLL_S)
                return Frames(await asyncio.to_thread(held.frames, keys))
            case Get():
                return Frames(await asyncio.to_thread(held.frames, request.keys))
            case List(host):
                return Listing.of(held.keys if host is None else held.of_host(host))
            case Judging() if self.judge is None:
                return Refused("it judges nothing")
            case Judging() if self.judge is not None:
                return Judging(await asyncio.to_thread(self.judge, request.body))
            case Claim() if not await self.votes_for(hello.host, request.alone):
                return Refused("another host gives the verdict")
            case Stay() | Claim() | Leave() | Release() | Farewell() | Relieve():
                return Done()
        answer = await self._answer_other(hello, request)
        if isinstance(answer, Welcome):
            return replace(answer, host=self._caller.hosts.here, now=time.monotonic())
        return answer
