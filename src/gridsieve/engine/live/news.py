"""What the members and the nursery tell the launcher, and what a host's journal holds.

Both are one JSON object a line. A line starts with its newline, so a torn one spoils no other.
"""

import os
import select
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from gridsieve.runfolder.logs import FOLDER

_LONGEST_TEXT = 3000


class Isolated(msgspec.Struct, tag=True, frozen=True):
    round: int
    observer: str
    subject: str
    reason: str


class Applied(msgspec.Struct, tag=True, frozen=True):
    """A step of a crash or a pause was carried out."""

    node: str
    planned: int
    round: int  # the first one that it affected


class Failed(msgspec.Struct, tag=True, frozen=True):
    text: str
    fatal: bool  # the run cannot go on


class Spent(msgspec.Struct, tag=True, frozen=True):
    """The CPU time so far of a nursery and its members, or in a journal of a launcher and all."""

    by: str
    seconds: float
    round: int = 0


class Absent(msgspec.Struct, tag=True, frozen=True):
    host: int
    round: int
    until: int | None
    cause: str


class Lapse(msgspec.Struct, tag=True, frozen=True):
    """A running controller's wires to its converter carried nothing, one way or both."""

    node: str
    round: int
    until: int  # so far


class Paced(msgspec.Struct, tag=True, frozen=True):
    """The rounds have changed their length, or have stood still for a while."""

    round: int
    seconds: float  # from round 0 to that one
    slowdown: float  # from then on


class Gathered(msgspec.Struct, tag=True, frozen=True):
    """Host 0 has all of this host's records and stores."""

    host: int


News = Isolated | Applied | Failed | Spent | Absent | Lapse | Paced | Gathered
_decoder: msgspec.json.Decoder[News] = msgspec.json.Decoder(News)


def line(news: News) -> bytes:
    return b"\n" + msgspec.json.encode(news)


def parse(data: bytes) -> Iterator[News]:
    for text in data.split(b"\n"):
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            yield _decoder.decode(text.rstrip(b"\0"))


def tell(pipe: int, news: News) -> None:
    """Write to the launcher's pipe, whole. If it is full the news is lost, and no round waits."""
    with suppress(OSError):
        os.write(pipe, line(news)[: select.PIPE_BUF])


def failure(text: str) -> Failed:
    """A fatal failure, cut in the middle to what one write to a pipe can carry."""
    keep = _LONGEST_TEXT
    short = text.encode(errors="replace").decode()
    while len(line(Failed(short, True))) > select.PIPE_BUF:
        short, keep = f"{short[: keep // 3]}\n...\n{short[-keep * 2 // 3 :]}", keep // 2
    return Failed(short, True)


def journal(folder: Path, host: int) -> Path:
    return folder / FOLDER / f"host-{host}.news"


def append(path: Path, data: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(data)


def read(path: Path) -> list[News]:
    """A journal's entries, each once: a host that rejoins sends its journal again."""
    return list(dict.fromkeys(parse(path.read_bytes()))) if path.exists() else []
