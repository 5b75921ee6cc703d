"""A guest's side of the protocol. After the start it works on a thread that nobody waits for."""

import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain
from threading import Thread
from typing import TypeVar

from gridsieve.engine.live import news
from gridsieve.engine.live.clock import RunClock
from gridsieve.engine.live.hosts import SECRET_VARIABLE
from gridsieve.engine.live.mirror import PIECE_BYTES, Files, Outbox
from gridsieve.engine.live.part import Part, Saved, Terms
from gridsieve.engine.live.patience import Patience
from gridsieve.engine.live.protocol import (
    Answer,
    Channel,
    Hello,
    Meet,
    Met,
    Piece,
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

REPORT_S = 0.25
ROWS_EVERY = 4  # reports
PINGS = 12
_CONNECT_S = 1.5
_ANSWER_S = 3.0

Expected = TypeVar("Expected", bound=Answer)


class Courier:
    def __init__(self, part: Part, patience: Patience) -> None:
        self.clock = RunClock(sure=False)
        self.stop = False  # host 0 has asked for the run to end early
        self.handed_over = False
        self._part = part
        self._patience = patience
        self._outbox = Outbox(Files(part, part.host))
        self._channel: Channel | None = None
        self._welcome: Welcome | None = None
        self._nonce: str | None = None
        self._trouble = "no answer"
        self._refusal: Exception | None = None
        self._answered = time.monotonic()
        self._settled = 0
        self._failure: str | None = None
        self._ended = self._leaving = self._closed = False
        self._thread = Thread(target=self._serve, name="courier", daemon=True)

    def join(self, saved: Saved | None) -> tuple[str, Terms | None]:
        """The run's nonce, and its terms if it has started. Saved ones will do without host 0."""
        if saved is not None:
            self.clock.recall(saved)
            self._nonce = saved.terms.nonce
            self._try(Ping(None), Pong)
            return saved.terms.nonce, saved.terms
        self._insist(Ping(None), Pong)
        assert self._welcome is not None
        return self._welcome.nonce, self._welcome.terms

    def meet(self, stage: Stage, values: list[float]) -> Met:
        deadline = time.monotonic() + 2 * self._part.hosts.wait_s  # host 0 names the missing first
        while not (met := self._insist(Meet(stage, values), Met)).values:
            if time.monotonic() > deadline:
                raise SimulatorError("roll call: host 0 is still waiting for another host")
        return met

    def begin(self, terms: Terms) -> None:
        self._thread.start()

    def excuse(self) -> None:
        pass

    def poll(self, settled: int) -> tuple[int, list[news.News]]:
        self._settled = settled
        return settled, []

    def finish(self, early: bool, failure: str | None) -> None:
        """Hand over the rest. A host that its own user has stopped may yet rejoin."""
        self._failure, self._settled = failure, self._part.scenario.rounds
        self._leaving = early and not self.stop and failure is None
        self._answered, self._ended = time.monotonic(), True
        wait_s = self._part.hosts.wait_s
        self._patience.linger(
            lambda: not self._thread.is_alive() or time.monotonic() > self._answered + wait_s
        )
        if not self.handed_over and not self._patience.interrupted:
            raise SimulatorError(
                f"{self._refusal or self._unreachable()}. The records are kept in "
                f"{self._part.folder}; the same command hands them over while host 0 is waiting"
            )

    def abandon(self, text: str) -> None:
        """Tell host 0 why this host will not start."""
        if self._refusal is None and self._channel is not None:
            with suppress(InputError, SimulatorError):
                self._try(Report(None, failure=text), Reply)

    def close(self) -> None:
        self._closed = True
        if not self._thread.is_alive():
            self._hang_up()

    def _unreachable(self) -> str:
        hosts = self._part.hosts
        return f"{hosts.label(0)}, port {hosts.port}: {self._trouble} for {hosts.wait_s:g} s"

    def _insist(self, request: Request, expected: type[Expected]) -> Expected:
        answers: list[Expected] = []

        def answered() -> bool:
            if (answer := self._try(request, expected)) is None:
                time.sleep(0.1)
            else:
                answers.append(answer)
            return bool(answers)

        if not self._patience.until(answered, self._part.hosts.wait_s):
            raise SimulatorError(f"roll call: {self._unreachable()}")
        return answers[0]

    def _try(self, request: Request, expected: type[Expected]) -> Expected | None:
        try:
            return self._ask(self._connected(), request, expected)
        except OSError as error:
            self._lose(error)
            return None

    def _lose(self, error: OSError) -> None:
        self._trouble = (error.strerror or str(error)).lower()
        self._hang_up()

    def _hang_up(self) -> None:
        if self._channel is not None:
            self._channel.close()
            self._channel = None

    def _ask(self, channel: Channel, request: Request, expected: type[Expected]) -> Expected:
        channel.send(request)
        answer = channel.receive()
        self._answered = time.monotonic()
        if isinstance(answer, Refused):
            self._refusal = (InputError if answer.usage else SimulatorError)(answer.text)
            raise self._refusal
        if not isinstance(answer, expected):
            raise ConnectionError("an answer did not fit its request")
        return answer

    def _connected(self) -> Channel:
        if self._channel is not None:
            return self._channel
        part = self._part
        door = part.addresses[0], part.hosts.port
        self._socket = socket.create_connection(door, _CONNECT_S, (part.addresses[part.host], 0))
        self._socket.settimeout(_ANSWER_S)
        try:
            self._channel = channel = Channel(self._socket, part.secret, guest=True)
        except OSError as error:
            self._socket.close()
            if not isinstance(error, WrongSecret):
                raise
            self._refusal = InputError(
                f"{part.hosts.label(0)}, port {part.hosts.port}: {error}. Give every host the "
                f"same secret, in {SECRET_VARIABLE} or with --secret-file"
            )
            raise self._refusal from None
        welcome = self._ask(channel, Hello(part.host, part.digest, self._nonce), Welcome)
        if self._welcome is not None and welcome.life != self._welcome.life:
            self._outbox.forget()  # host 0 has restarted, and may have lost what it took
        self._welcome, self._nonce = welcome, welcome.nonce
        if not self.clock.sure:
            self._measure(channel)
        return channel

    def _measure(self, channel: Channel) -> None:
        trips = []
        for _ in range(PINGS):
            sent = time.monotonic()
            far = self._ask(channel, Ping(None), Pong).time
            if far is not None:
                trips.append((sent, far, time.monotonic()))
        if trips:
            self.clock.measure(trips)

    def _serve(self) -> None:
        reports = 0
        while not self._closed:
            ended = self._ended
            try:
                self._report(ended, with_rows=ended or reports % ROWS_EVERY == 0)
                if ended:
                    break
            except OSError as error:
                self._lose(error)
            except (InputError, SimulatorError):
                break  # whoever answers there is no longer this run's host 0
            reports += 1
            wake = time.monotonic() + REPORT_S
            while time.monotonic() < wake and self._ended == ended:
                time.sleep(0.05)
        self._hang_up()

    def _report(self, ended: bool, with_rows: bool) -> None:
        channel, settled = self._connected(), self._settled
        last = ended and not self._leaving
        pieces = chain(
            self._outbox.lines(),
            self._outbox.rows(settled) if with_rows else [],
            self._outbox.stores() if last else [],
        )
        for batch in _batches(pieces):
            self._deliver(channel, Report(self.clock.told(), batch))
        if last:
            self._socket.settimeout(self._part.hosts.wait_s)  # host 0 syncs before it answers
        sent = settled if with_rows and not ended else 0
        self._deliver(channel, Report(self.clock.told(), [], sent, self._failure, last))
        self.handed_over = last

    def _deliver(self, channel: Channel, report: Report) -> None:
        reply = self._ask(channel, report, Reply)
        self.clock.hear(reply.time)
        self.stop |= reply.stop
        for piece in report.pieces:
            self._outbox.taken(piece)


def _batches(pieces: Iterator[Piece]) -> Iterator[list[Piece]]:
    batch: list[Piece] = []
    size = 0
    for piece in pieces:
        batch.append(piece)
        size += len(piece.data)
        if size >= PIECE_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
