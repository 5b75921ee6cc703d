"""The end of a host's part: who takes whose log, and who gives the verdict."""

import math
import time
from collections.abc import Callable, Mapping
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass

from gridsieve.engine.cluster import asking
from gridsieve.engine.cluster.backup import send_lacking
from gridsieve.engine.cluster.client import Caller, Client, Pool
from gridsieve.engine.cluster.collector import Collector
from gridsieve.engine.cluster.joining import ASKING_S
from gridsieve.engine.cluster.loop import Loop, each
from gridsieve.engine.cluster.messages import Done, Farewell, Leave, Relieve
from gridsieve.engine.cluster.news import Newsroom
from gridsieve.engine.cluster.server import Server
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.part import Part
from gridsieve.errors import SimulatorError
from gridsieve.records.info import Rival
from gridsieve.system.interrupts import Interrupts


@dataclass
class Handover:
    _loop: Loop
    _part: Part
    _caller: Caller
    _pool: Pool
    _server: Server
    _held: HostLog
    _news: Newsroom
    _interrupts: Interrupts
    _until_release: ExitStack  # the work that has no point once the logs are collected
    _save: Callable[..., None]  # changes fields of the part's file
    _take_out: Callable[[], bool]  # whether a host that stands in has got the run folder
    _note: Callable[[str], None]

    def __post_init__(self) -> None:
        self._hosts = self._caller.hosts
        self._collector: Collector | None = None
        self._last_word = Relieve(judged=False) if self._part.host else Farewell()

    def leave(self, is_backed_up: Callable[[], bool]) -> None:
        """The run goes on without this host."""
        if self._leave(is_backed_up):
            self._save(left=bool(self._part.host))
        elif self._interrupts.interrupted:
            raise SimulatorError(self._not_collected())

    def finish(self) -> list[int] | None:
        """Host 0 awaits the others. Those serve their logs until it has done, and keep them."""
        return self._stand_by() if self._part.host else self._await_ends(self._news.last_heard)

    def wants_logs_of(self, host: int) -> bool:
        """For any thread."""
        return (collector := self._collector) is not None and host in collector.trouble

    def _await_ends(self, heard: Mapping[int, float]) -> list[int]:
        self._collector = Collector(
            self._loop, self._caller, self._held, self._server.stop, True, heard
        )
        ended = self._collector.await_ends(self._interrupts)

        async def hear(host: int) -> None:
            with suppress(OSError):
                await self._pool.use(host, self._news.catch_up)

        with closing(self._loop.start(each(ended, hear))) as job:
            job.is_done(ASKING_S)
        return ended

    def _stand_by(self) -> list[int] | None:
        """Once host 0 has been awaited in vain, the first host that answers stands in for it."""
        server, interrupts = self._server, self._interrupts
        while not server.await_release({0}, interrupts):
            if interrupts.interrupted and not server.relieved_by:
                self.leave(lambda: True)
                return None
            first = self._first_in_line()
            if server.relieved_by:
                deputy, word = server.relieved_by.popitem()
                if first and not word.judged:
                    raise SimulatorError(self._not_collected())
                if first:
                    self._note(f"{self._hosts.label(deputy)} has given the verdict for host 0")
                    return None
            elif first == self._part.host and (ended := self._stand_in()) is not None:
                return ended
        self._until_release.close()
        self._save(collected=True, unjudged=True)
        if server.await_farewell(interrupts):
            self._save(unjudged=False)
        return None

    def _stand_in(self) -> list[int] | None:
        """It needs most of the hosts, so only one side of a partition can. None: no need.

        No part is marked as collected, so host 0 can still come back for all of them.
        """
        ended = self._await_ends({0: -math.inf})
        assert self._collector is not None
        if self._first_in_line() < self._part.host or 0 in self._server.released_by:
            self._collector.close()
            self._collector = None
            return None
        if not self._collector.wins_vote(self._server) or not self._take_out():
            self._collector.collect(self._interrupts, logs=False)
            raise SimulatorError(self._not_collected())
        self._note(f"{self._hosts.label(0)} stays away, so this host gives the verdict")
        self._last_word = Relieve(judged=True)
        return ended

    def _first_in_line(self) -> int:
        if self._interrupts.interrupted:
            raise SimulatorError(self._not_collected())
        return self._loop.run(asking.first_in_line(self._caller))

    def rival(self) -> Rival:
        """A stand-in needs over half of the hosts, so with half of them host 0 rules one out.

        But the other half may have replaced host 0. And a stand-in cannot tell a dead host 0 from
        one that is cut off, and has seen a break.
        """
        share = self._collector.share_of_votes(self._server, alone=True) if self._collector else 0
        if self._part.host:
            return Rival.MAY_KNOW_MORE if share > 1 / 2 else Rival.MAY_DECIDE
        if share == 1 / 2:
            return Rival.MAY_KNOW_MORE
        return Rival.NONE if share > 1 / 2 else Rival.MAY_DECIDE

    def collect(self, logs: bool) -> None:
        if self._collector is not None:
            self._until_release.close()
            self._collector.collect(self._interrupts, logs)
            for host, trouble in self._collector.trouble.items():
                label = self._hosts.label(host)
                self._note(f"{label}: {trouble}. `gridsieve gather` can add its records later")

    def dismiss(self) -> None:
        if self._collector is not None:
            self._collector.dismiss(self._last_word)

    def _leave(self, is_backed_up: Callable[[], bool]) -> bool:
        """Whether host 0 has taken all that this host holds. Its backup may be leaving too."""
        headway = time.monotonic()
        deadline = headway + ASKING_S

        def answered(_: object) -> None:
            nonlocal headway
            headway = time.monotonic()

        async def hand_over() -> bool:
            with suppress(OSError), Client(self._caller, 0) as client:
                if self._part.host:
                    await send_lacking(client, self._held, None, answered)
                    await client.ask(Leave(), Done)
                return True
            return False

        def is_done() -> bool:
            return job.is_done() and (is_backed_up() or time.monotonic() > deadline)

        with closing(self._loop.start(hand_over())) as job:
            self._interrupts.linger(is_done, lambda: headway)
            return job.is_done() and job.result()

    def _not_collected(self) -> str:
        return (
            f"{self._hosts.label(0)} has not taken the records. They are kept in "
            f"{self._part.folder}. The same command offers them again, to host 0's command or to "
            "`gridsieve gather --hosts`"
        )
