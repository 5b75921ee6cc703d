"""A program runs in its real place, so all that it writes lands where it should.

See journal/programs-run-in-place.md.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from gridsieve.plugins import mirror, named, originals, view
from gridsieve.plugins.copy import Copy, Entry
from gridsieve.plugins.named import Role
from gridsieve.system import kernel


@contextmanager
def starting(words: list[str], pids: list[int]) -> Iterator[list[str]]:
    """The command to run. When the block ends, the process that it has added to `pids` is ready."""
    if view.current is None:
        yield words
        return
    copy, command = view.current.copy, _command(view.current.copy, words)
    for entry in named_by(words):
        copy.note_served(entry)
    modules = [one for one in copy.entries() if one.is_of_a_program and one.path not in words]
    generated = {one.path: originals.stamp(one.path) for one in modules if copy.is_output(one)}
    with writing(words, [one.path for one in modules]):
        yield command
        for path in (path for pid in pids for path in kernel.files_being_written(pid)):
            copy.note_output(path)
    for path in (path for path, stamp in generated.items() if originals.stamp(path) == stamp):
        if command != words or path in named.working_modules(words):  # else it is another's
            copy.fail(path, "the program does not write it at each start")
    copy.require_unread([entry for entry in copy.entries() if entry.role is Role.LISTED])
    for entry in named_by(command):
        is_code, is_gone = entry.role is Role.CODE, not os.path.exists(entry.path)
        if (is_code or is_gone or originals.may_have_been_read(entry.path)) and copy.differs(entry):
            copy.fail(entry.path, "a program may have read it")


def named_by(command: list[str]) -> list[Entry]:
    if view.current is None:
        return []
    return [entry for entry in map(view.current.copy.entry, named.paths_in(command)) if entry]


def data_of(command: list[str]) -> list[Entry]:
    """Its arguments, and the listed files, which it may open by names of its own."""
    entries = view.current.copy.entries() if view.current else []
    listed = [one for one in entries if one.role is Role.LISTED]
    return listed + [one for one in named_by(command) if one.role not in (Role.CODE, Role.LISTED)]


def require_unread(entries: list[Entry]) -> None:
    """After each answer. A second edit would hide that the program has read the first."""
    if view.current:
        saved = [one for one in entries if not one.stamp or originals.stamp(one.path) != one.stamp]
        view.current.copy.require_unread(saved)


@contextmanager
def writing(words: list[str], modules: Iterable[str] = ()) -> Iterator[None]:
    """Programs begin or exit in this block. An argument or module that changes in it is output."""
    own = *modules, *(entry.path for entry in named_by(words) if entry.role is Role.NAMED)
    stamps = {path: originals.stamp(path) for path in own}
    yield
    for path, stamp in stamps.items():
        if view.current and originals.stamp(path) != stamp:
            view.current.copy.note_output(path)


def _command(copy: Copy, words: list[str]) -> list[str]:
    """With copies in place of what has been edited. An unlisted argument may be the program's."""
    is_edited = any(one.is_of_a_program and copy.differs(one) for one in copy.entries())
    may_run = not os.statvfs(copy.root).f_flag & os.ST_NOEXEC
    command = list(words)
    for at, entry in ((at, one) for at, one in enumerate(map(copy.entry, words)) if one):
        is_input = entry.role is not Role.NAMED or not entry.stamp
        needs_copy = (is_input and copy.differs(entry)) or (entry.role is Role.CODE and is_edited)
        if needs_copy and entry.is_copied and (at or may_run):
            command[at] = mirror.inside(copy.mirror, entry.path)
    if command != words:
        copy.fill_mirror()
    return command
