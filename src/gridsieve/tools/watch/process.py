"""The run's side: start the page's server, tell it the verdict, and see it off."""

import os
import secrets
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Final

import msgspec

from gridsieve.errors import InputError
from gridsieve.judge.verdict import Verdict, Violation
from gridsieve.tools.summary import headline, marks, tone

LOOPBACK: Final = "127.0.0.1"

_FAREWELL_S: Final = 10  # for an open page to fetch the verdict and the report

Break = tuple[str, str, Violation | None]  # as ``Verdict.breaks`` gives them


class ServerConfig(msgspec.Struct):
    """The first line on the server's standard input. Other users can read a command line."""

    folder: str
    token: str
    listener: int
    recovery: str  # what to do, should the run's command be killed
    process: int  # that command's id


class Ending(msgspec.Struct):
    """The second line. The server exits once a page that is open has heard it."""

    status: str
    headline: str
    lines: list[str] = []
    promises: dict[str, str] = {}
    judged: dict[str, float] = {}
    breaks: list[Break] = []


class Page:
    def __init__(self, address: str, pipe: IO[bytes]) -> None:
        self.address = address  # with the token, in the part that a browser never sends
        self.ended = False
        self._pipe = pipe

    def end(self, verdict: Verdict) -> None:
        lines = [*marks(verdict)[:2], *verdict.inconclusive[:2]]
        self.ended = True
        ending = Ending(tone(verdict), headline(verdict), lines, dict(verdict.promises))
        ending.judged, ending.breaks = verdict.judged, list(verdict.breaks())
        self.tell(ending)

    def tell(self, message: ServerConfig | Ending) -> None:
        with suppress(BrokenPipeError):  # a run outlives its page
            self._pipe.write(msgspec.json.encode(message) + b"\n")


@contextmanager
def serving(folder: Path, port: int, recovery: str) -> Iterator[Page]:
    try:
        listener = socket.create_server((LOOPBACK, port))
    except OSError as error:
        raise InputError(f"--watch-port {port}: {error.strerror}") from None
    with listener:
        token = secrets.token_urlsafe(24)
        config = ServerConfig(
            str(folder.absolute()), token, listener.fileno(), recovery, os.getpid()
        )
        address = f"http://{LOOPBACK}:{listener.getsockname()[1]}/#{config.token}"
        server = subprocess.Popen(
            [sys.executable, "-P", "-m", "gridsieve.tools.watch.server"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            pass_fds=[listener.fileno()],
            start_new_session=True,  # Ctrl-C is for the run
        )
    assert server.stdin is not None
    page = Page(address, server.stdin)
    try:
        page.tell(config)
        yield page
    finally:
        server.stdin.close()
        with suppress(subprocess.TimeoutExpired, KeyboardInterrupt):
            server.wait(_FAREWELL_S if page.ended else 0)
        server.kill()
        server.wait()
