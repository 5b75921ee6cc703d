"""Printing. Results go to standard output, progress and errors to standard error.

Nothing is ever parsed as markup, and control characters are shown as escapes, so names from a
user's file stay text. A pipe gets no color and no wrapping.
"""

import io
import os
import re
import shlex
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TextIO

from rich.console import Console, RenderableType
from rich.table import Table
from rich.text import Text

from gridsieve.system.children import flush_output

CONTROL = re.compile("[\x00-\x08\x0b-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069\ud800-\udfff]")
UNWRAPPED = 10_000
STYLES = {
    "held": "green",
    "broken": "bold red",
    "inconclusive": "yellow",
    "not_exercised": "dim",
}


class _Console(Console):
    def on_broken_pipe(self) -> None:
        self.quiet = True  # Rich would exit with status 1, which here means a broken promise


class _Unheard(io.FileIO):
    """Progress is not worth a run: on a closed terminal or a full disk, it is dropped."""

    def write(self, data: Any) -> int:
        try:
            return super().write(data)
        except OSError:
            return len(data)


def open_closed_streams() -> None:
    """Give each closed standard stream the null device, so that no file gets its number."""
    for name in ("stdin", "stdout", "stderr"):
        if getattr(sys, name) is None:
            descriptor = os.open(os.devnull, os.O_RDWR)  # the lowest that is free
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "r" if name == "stdin" else "w"))


def forgive_errors() -> None:
    """Let no failure to write to standard error end the command."""
    raw = _Unheard(2, "w", closefd=False)
    sys.stderr = io.TextIOWrapper(raw, sys.stderr.encoding, "backslashreplace", write_through=True)


@contextmanager
def output_aside() -> Iterator[None]:
    """Send to standard error whatever a plug-in prints, from native code too."""
    kept = os.dup(1)
    os.dup2(2, 1)
    try:
        yield
    finally:
        flush_output()
        os.dup2(kept, 1)
        os.close(kept)


def console(stream: TextIO) -> Console:
    width = None if stream.isatty() else UNWRAPPED
    return _Console(file=stream, width=width, markup=False, emoji=False, highlight=False)


def text(words: object, style: str = "") -> Text:
    escaped = CONTROL.sub(lambda found: ascii(found[0])[1:-1], str(words))
    return Text(escaped, style=style)


def status(word: str) -> Text:
    return text(word, STYLES[word])


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> Table:
    grid = Table(box=None, pad_edge=False, header_style="bold")
    for title in header:
        grid.add_column(text(title), overflow="fold")
    for row in rows:
        grid.add_row(*(cell if isinstance(cell, Text) else text(cell) for cell in row))
    return grid


def command_line(name: str, *words: object, options: Sequence[object] = ()) -> str:
    """A gridsieve command that can be pasted into a shell. None of the ``words`` is an option."""
    fenced = any(str(word).startswith("-") for word in words)
    arguments = [*options, "--", *words] if fenced else [*words, *options]
    return shlex.join(["gridsieve", name, *map(str, arguments)])


def show(words: RenderableType) -> None:
    """Print a result. Lines of text are left for the terminal to wrap, so that they copy whole."""
    out = console(sys.stdout)
    parts = getattr(words, "renderables", [words])
    with out.capture() as captured:
        for part in parts:
            out.print(text(part) if isinstance(part, str) else part, soft_wrap=_is_line(part))
    lines = (line.rstrip() for line in captured.get().splitlines())
    print(*lines, sep="\n", flush=True)


def _is_line(part: RenderableType) -> bool:
    return isinstance(part, str | Text)


def note(words: str) -> None:
    console(sys.stderr).print(text(words), soft_wrap=True)


def complain(words: str) -> None:
    console(sys.stderr).print(text("error: ", "bold red") + text(words), soft_wrap=True)
