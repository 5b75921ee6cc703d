"""Host 0's side of the protocol: it holds the roll call and takes the guests' records.

Once round 0 is set, nothing that a guest needs comes from here. A run on one machine has a
board too, with no guests and no socket.
"""

import socket
import socketserver
import time
from collections import deque
from contextlib import suppress
from threading import BoundedSemaphore, Condition, Lock, Thread

from gridsieve.engine.live import news
from gridsieve.engine.live.clock import RunClock
from gridsieve.engine.live.mirror import Files
from gridsieve.engine.live.part import Part, Saved, Terms, sync_disk
from gridsieve.engine.live.patience import Patience
from gridsieve.engine.live.protocol import (
    Answer,
    Channel,
    Hello,
    Meet,
    Met,
    Ping,
    Pong,
    Refused,
    Reply,
    Report,
    Request,
    Stage,
    Welcome,
    WrongSecret,
)
from gridsieve.errors import InputError, SimulatorError

SILENCE_S = 1.5  # after this a guest counts as out of touch
GATHERING_SHARE = 1 / 3  # of --wait, for a guest that is silent at the end


class _Guest:
    def __init__(self, part: Part, host: int) -> None:
        self.files = Files(part, host)
        self.writing = Lock()
        self.heard = 0.0  # on the run's clock
        self.absent_since: int | None = None
        self.settled = 0
        self.gathered = False
        self.connections = 0


class Board:
    def __init__(self, part: Part, patience: Patience) -> None:
        self.clock = RunClock(sure=True)
        self.stop = False  # the guests are to end the run early
        self._part = part
        self._patience = patience
        self._guests = {host: _Guest(part, host) for host in range(1, len(part.hosts.names))}
        self._nonce = part.life
        self._terms: Terms | None = None
        self._changed = Condition()
        self._brought: dict[Stage, dict[int, list[float]]] = {}
        self._met: dict[Stage, Met] = {}
        self._turned_away: dict[str, None] = {}
        self._failure: str | None = None
        self._closed = False
        self._news: deque[news.News] = deque()
        self._server: socketserver.TCPServer | None = None

    def join(self, saved: Saved | None) -> tuple[str, Terms | None]:
        """Open the door. Returns the run's nonce, and its terms if it has started."""
        if saved is not None:
            self.clock.recall(saved)
            self._nonce = saved.terms.nonce
            self.begin(saved.terms)
            for item in news.read(news.journal(self._part.folder, 0)):
                if isinstance(item, news.Gathered):
                    self._guests[item.host].gathered = True
        if self._guests:
            self._listen()
            self._patience.until(lambda: self.clock.sure, 3.0)  # any guest knows the time
        return self._nonce, self._terms

    def meet(self, stage: Stage, values: list[float]) -> Met:
        self._arrive(0, Meet(stage, values), 0.0)
        hosts = self._part.hosts
        if not self._patience.until(lambda: self._has_met(stage), hosts.wait_s):
            missing = [hosts.label(h) for h in self._guests if h not in self._brought[stage]]
            doors = "".join(f" Turned away: {text}." for text in list(self._turned_away))
            raise SimulatorError(
                f"roll call: no answer from {', '.join(missing)} in {hosts.wait_s:g} s. They must "
                f"reach TCP port {hosts.port} of {self._part.addresses[0]}.{doors}"
            )
        return self._met[stage]

    def _has_met(self, stage: Stage) -> bool:
        if self._failure is not None:
            raise SimulatorError(self._failure)
        return stage in self._met

    def begin(self, terms: Terms) -> None:
        self._terms = terms
        self.excuse()

    def excuse(self) -> None:
        """Count the guests' silence from now: it was this machine that did not listen."""
        for guest in self._guests.values():
            guest.heard = self.clock.now()

    def poll(self, settled: int) -> tuple[int, list[news.News]]:
        """The round before which all hosts' rows are here, and what is new about the guests."""
        assert self._terms is not None
        fresh = [self._news.popleft() for _ in range(len(self._news))]
        for host, guest in self._guests.items():
            heard = self._part.round_at(self._terms, guest.heard)
            silent = not guest.gathered and self.clock.now() > guest.heard + SILENCE_S
            if silent and guest.absent_since is None:
                guest.absent_since = heard
                fresh.append(news.Absent(host, heard, None, "out of touch"))
            elif not silent and guest.absent_since is not None:
                fresh.append(news.Absent(host, guest.absent_since, heard, "out of touch"))
                guest.absent_since = None
        waited_for = [guest.settled for guest in self._guests.values() if not guest.gathered]
        return min([settled, *waited_for]), fresh

    def finish(self, early: bool, failure: str | None) -> None:
        """Wait for the guests' last records, for as long as they keep coming."""
        self.stop = early
        since, wait_s = self.clock.now(), self._part.hosts.wait_s * GATHERING_SHARE

        def over() -> bool:
            return all(
                not guest.connections
                if guest.gathered and self.clock.now() < guest.heard + wait_s
                else self.clock.now() > max(guest.heard, since) + wait_s
                for guest in self._guests.values()
            )

        self._patience.linger(over)
        self.close()
        for guest in self._guests.values():
            guest.files.drop_repeats()

    def abandon(self, text: str) -> None:
        """Tell the guests that there will be no run."""
        with self._changed:
            self._failure = self._failure or f"{self._part.hosts.label(0)}: {text}"
            self._changed.notify_all()
        deadline = time.monotonic() + 1.0
        while time.monotonic() < deadline and any(g.connections for g in self._guests.values()):
            time.sleep(0.02)

    def close(self) -> None:
        self._closed = True
        server, self._server = self._server, None
        if server is not None:
            server.shutdown()
            server.server_close()
        for guest in self._guests.values():
            with guest.writing:
                pass  # a piece that was being written is now whole, and no other will follow

    def _listen(self) -> None:
        room = BoundedSemaphore(3 * len(self._guests) + 16)
        board = self

        class Door(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                if room.acquire(blocking=False):
                    try:
                        board._serve(self.request, self.client_address[0])
                    finally:
                        room.release()

        class Server(socketserver.ThreadingTCPServer):
            allow_reuse_address = daemon_threads = True
            request_queue_size = socket.SOMAXCONN

        address, port = self._part.addresses[0], self._part.hosts.port
        try:
            self._server = Server((address, port), Door)
        except OSError as error:
            raise InputError(
                f"cannot listen on {address}:{port}: {error.strerror}. Choose another --port"
            ) from None
        Thread(target=self._server.serve_forever, args=(0.1,), daemon=True).start()

    def _serve(self, connection: socket.socket, address: str) -> None:
        connection.settimeout(5.0)
        with suppress(OSError):
            try:
                channel = Channel(connection, self._part.secret, guest=False)
            except WrongSecret as error:
                return self._turn_away(f"{address} ({error})")
            hello = channel.receive()
            if not isinstance(hello, Hello) or self._is_early(hello):
                return None
            welcome = self._welcome(hello)
            channel.send(welcome)
            if isinstance(welcome, Refused):
                return self._turn_away(f"{address} ({welcome.text})")
            guest = self._guests[hello.host]
            connection.settimeout(self._part.hosts.wait_s if self._terms is None else 5.0)
            with self._changed:
                guest.connections += 1
            try:
                while not self._closed:
                    channel.send(self._answer(hello.host, channel.receive()))
                    if self._terms is not None:
                        connection.settimeout(5.0)
            finally:
                with self._changed:
                    guest.connections -= 1
        return None

    def _is_early(self, hello: Hello) -> bool:
        """A guest that has finished may be back for the next run. Unanswered, it tries again."""
        guest = self._guests.get(hello.host)
        return guest is not None and guest.gathered and hello.nonce is None

    def _turn_away(self, text: str) -> None:
        if len(self._turned_away) < 8:
            self._turned_away[text] = None

    def _welcome(self, hello: Hello) -> Welcome | Refused:
        if hello.host not in self._guests or hello.digest != self._part.digest:
            return Refused("host 0 has another scenario, --hosts, --spread or --slowdown", True)
        if hello.nonce not in (None, self._nonce):
            return Refused("its folder holds a part of another run; name a new one", True)
        return Welcome(self._part.life, self._nonce, self._terms)

    def _answer(self, host: int, request: Request | Answer) -> Answer:
        if isinstance(request, Ping):
            self.clock.hear(request.time)
            return Pong(self.clock.told())
        if isinstance(request, Meet):
            return self._arrive(host, request, 0.25)
        if isinstance(request, Report):
            self.clock.hear(request.time)
            self._take(host, request)
            return Reply(self.clock.told(), self.stop)
        raise ConnectionError("it sent no request")

    def _arrive(self, host: int, request: Meet, wait_s: float) -> Met | Refused:
        stage = request.stage
        with self._changed:
            brought = self._brought.setdefault(stage, {})
            brought[host] = request.values
            if stage not in self._met and len(brought) > len(self._guests):
                self._met[stage] = Met([brought[h] for h in sorted(brought)], self.clock.now())
                self._changed.notify_all()
            self._changed.wait_for(lambda: stage in self._met or self._failure, wait_s)
            return Refused(self._failure) if self._failure else self._met.get(stage, Met([], 0.0))

    def _take(self, host: int, report: Report) -> None:
        guest, part = self._guests[host], self._part
        guest.heard = self.clock.now()
        if report.failure is not None:
            text = f"{part.hosts.label(host)}: {report.failure}"
            with self._changed:
                self._failure = self._failure or text
                self._changed.notify_all()
            self._news.append(news.Failed(text, True))
        with guest.writing:
            if self._closed:
                raise ConnectionError("the run is over")
            for piece in report.pieces:
                guest.files.take(piece, part.scenario.rounds)
                if piece.kind == "news":
                    self._news += [
                        n for n in news.parse(piece.data) if isinstance(n, news.Isolated)
                    ]
            guest.settled = max(guest.settled, report.settled)
            if report.done:
                news.append(news.journal(part.folder, 0), news.line(news.Gathered(host)))
                guest.gathered = True
        if report.done:  # the guest will delete its own copy
            sync_disk(part.out)
