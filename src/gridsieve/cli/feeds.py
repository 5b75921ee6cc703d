"""``--feed`` and ``--metrics``."""

import os
import re
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from select import PIPE_BUF, select
from threading import Thread
from typing import TYPE_CHECKING, Any, BinaryIO

import click
import msgspec

from gridsieve.cli import shell, terminal
from gridsieve.errors import InputError
from gridsieve.records.observations import Observation
from gridsieve.scenario.model import Scenario
from gridsieve.tools.feeds import lines

if TYPE_CHECKING:
    from gridsieve.engine.cluster.hosts import Hosts
    from gridsieve.judge.verdict import Verdict
    from gridsieve.tools.feeds.metrics import Metrics

READER_S = 5.0  # for which a pipe's reader may take nothing, once the verdict is printed
_WRITING_S = 1.0  # after which a write goes on by itself, as its disk may hang
_ENDPOINT = re.compile(r"(?:(\[[^\]]+\]|[^:\[\]]*):)?(\d{1,5})", re.ASCII)
_LINE_START = b'{"time":'


def options(body: Callable[..., Any]) -> Callable[..., Any]:
    words = "Append isolations, marks, faults and broken promises as JSON lines, as they happen."
    feed = click.option("--feed", type=shell.PATH, metavar="FILE", help=words)
    words = "Serve the same for Prometheus.  [default address: 127.0.0.1]"
    return feed(click.option("--metrics", metavar="[ADDRESS:]PORT", help=words)(body))


def open_feeds(
    path: Path | None,
    endpoint: str | None,
    scenario: Scenario,
    out: Path,
    engine: str,
    hosts: "Hosts | None",
) -> "Feeds | None":
    """They last until the command has printed its result."""
    if path is None and endpoint is None:
        return None
    if engine != "live":
        raise InputError("--feed and --metrics are for live runs: a virtual one has no clock")
    feeds = Feeds(scenario, out, len(hosts.names) if hosts else 1, bool(hosts and hosts.is_guest))
    click.get_current_context().call_on_close(feeds.close)
    if endpoint is not None:
        feeds.serve_at(endpoint)
    if path is not None:
        feeds.write_to(path)
    return feeds


class Feeds:
    """Once the run has started, no trouble with the file can harm it."""

    def __init__(self, scenario: Scenario, out: Path, hosts: int, is_guest: bool) -> None:
        self._scenario = scenario
        self._out = out
        self._hosts = hosts
        self._is_guest = is_guest
        self._exits = ExitStack()
        self._path: Path | None = None
        self._file: BinaryIO | None = None
        self._unwritten = bytearray()
        self._writer = Thread()  # the last that was started
        self._metrics: Metrics | None = None
        self._told: set[tuple[str, str]] = set()
        self._verdict: lines.Line | None = None

    def write_to(self, path: Path) -> None:
        """A file in the run's folder is made only once the run has taken that."""
        self._path = path
        try:
            if path.is_file():
                with path.open("rb") as earlier:
                    if not _LINE_START.startswith(earlier.read(len(_LINE_START))):
                        raise InputError(f"--feed {path}: this file exists, and is no feed")
            if not path.resolve().is_relative_to(self._out.resolve()):
                self._open(path)
            elif path.suffix not in (".jsonl", ".ndjson"):
                raise InputError(f"--feed {path}: in the run's folder, its name must end in .jsonl")
        except OSError as error:
            raise InputError(f"--feed {path}: {error.strerror}") from None

    def serve_at(self, endpoint: str) -> None:
        from gridsieve.tools.feeds.metrics import Metrics

        found = _ENDPOINT.fullmatch(endpoint)
        if found is None or int(found[2]) > 65535:
            raise InputError(f"--metrics: {endpoint!r} is not PORT or ADDRESS:PORT")
        address = found[1] or "127.0.0.1"
        try:
            metrics = Metrics(address.strip("[]"), int(found[2]))
        except (OSError, UnicodeError) as error:
            why = getattr(error, "strerror", "no such address")
            raise InputError(f"--metrics: cannot listen on {address}:{found[2]}: {why}") from None
        self._metrics = self._exits.enter_context(closing(metrics))
        islands = [island.name for island in self._scenario.islands]
        metrics.expect(islands, 0 if self._is_guest else self._hosts)
        terminal.note(f"Metrics at http://{address}:{metrics.port}/metrics")

    def start(self, controllers: int) -> None:
        self._add([lines.started(self._scenario.name, controllers, self._hosts)])

    def advance(self, rounds: int) -> None:
        if self._metrics is not None:
            self._metrics.advance(rounds)
        self._write()

    def tell(self, news: list[Observation]) -> None:
        self._add(filter(None, map(lines.of_news, news)))

    def end(self, verdict: "Verdict") -> None:
        self._add(lines.of_verdict(verdict))

    def close(self) -> None:
        """A pipe's reader is waited for while it keeps reading, and a disk while it takes lines."""
        with suppress(OSError), self._exits:  # of a write that has been complained of
            while self._unwritten and self._takes_more():
                self._write()
            if self._unwritten:
                count = self._unwritten.count(b"\n")
                terminal.note(f"--feed {self._path}: its stalled reader misses {count:,} lines")
            if self._file and not self._writer.is_alive():
                self._file.close()

    def _takes_more(self) -> bool:
        if self._writer.is_alive():
            left = len(self._unwritten)
            self._writer.join(READER_S)
            return len(self._unwritten) < left or not self._writer.is_alive()
        return self._file is None or bool(select([], [self._file], [], READER_S)[1])

    def _open(self, path: Path) -> BinaryIO:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = file = path.open("ab", buffering=0)
        os.set_blocking(file.fileno(), False)
        if path.is_file() and (size := file.tell()):
            with path.open("rb") as earlier:  # a power loss may have torn its last line
                earlier.seek(size - 1)
                file.write(b"\n" * (earlier.read(1) != b"\n"))
        return file

    def _is_new(self, line: lines.Line) -> bool:
        """The verdict repeats each break."""
        if line["type"] == "verdict":
            before, self._verdict = self._verdict, line
            return line != before
        return line["type"] != "broken" or self._is_first((line["promise"], line["island"]))

    def _is_first(self, key: tuple[str, str]) -> bool:
        is_new = key not in self._told
        self._told.add(key)
        return is_new

    def _add(self, new: Iterable[lines.Line]) -> None:
        stamp = {"time": round(time.time(), 3)}
        stamped: list[lines.Line] = [stamp | line for line in new if self._is_new(line)]
        for line in stamped:
            if self._metrics is not None:
                self._metrics.add(line)
        if self._path is not None:
            self._unwritten += msgspec.json.Encoder().encode_lines(stamped)
        self._write()

    def _write(self) -> None:
        if self._unwritten and not self._writer.is_alive():
            self._writer = Thread(target=self._write_what_fits, name="feed", daemon=True)
            self._writer.start()
            self._writer.join(_WRITING_S)

    def _write_what_fits(self) -> None:
        """As much as the file takes now. A pipe takes each piece whole, so no line is torn."""
        unwritten = self._unwritten
        while unwritten and (path := self._path) is not None:
            piece = unwritten[: unwritten.rfind(b"\n", 0, PIPE_BUF) + 1 or PIPE_BUF]
            try:
                if not (count := (self._file or self._open(path)).write(piece)):
                    return
                del unwritten[:count]
            except OSError as error:
                self._path = None
                unwritten.clear()
                terminal.note(f"--feed {path}: {error.strerror}. The run goes on without it")
