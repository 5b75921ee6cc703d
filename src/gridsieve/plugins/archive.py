"""A copy as a zip file: for the run folder, and for other machines."""

import hashlib
import io
import os
import zipfile
import zlib
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.plugins import mirror, named, originals
from gridsieve.plugins.copy import MOST_BYTES, Copy, Entry, Traits
from gridsieve.plugins.named import Role
from gridsieve.plugins.originals import MISSING, digest_of

_INDEX = "index.json"
_FILES = "files"


class _Index(msgspec.Struct):
    homes: list[str]
    entries: list[Entry]
    traits: Traits = msgspec.field(default_factory=Traits)


def pack(copy: Copy, *, public: bool) -> bytes:
    """A `public` one may be handed to others, so it holds only what the user has named for that."""
    entries = [
        replace(entry, stamp=(), is_copied=entry.is_copied and (not public or _is_named(entry)))
        for entry in copy.entries()
        if entry.digest != MISSING and (entry.role is Role.CODE or not copy.is_output(entry))
    ]
    index = _Index(copy.homes, entries, Traits() if public else copy.traits)
    members = {_INDEX: msgspec.json.format(msgspec.json.encode(index))}
    members |= {_FILES + e.path: copy.content(e).read_bytes() for e in entries if e.is_copied}
    with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
        for name, content in members.items():
            archive.writestr(zipfile.ZipInfo(name), content, zipfile.ZIP_DEFLATED, 1)
    return packed.getvalue()


def _is_named(entry: Entry) -> bool:
    """A key or a token is likely to be hidden, or to be opened by a name of the code's own."""
    is_hidden = entry.role is Role.NAMED and named.is_hidden(entry.name)
    return entry.role is not Role.FOUND and not is_hidden


def unpack(packed: bytes, copy: Copy, takes: Callable[[Entry], bool] = bool) -> list[str]:
    """Add what the copy lacks and `takes`. Returns the files that it only names, if they differ."""
    try:
        with zipfile.ZipFile(io.BytesIO(packed)) as archive:
            if sum(member.file_size for member in archive.infolist()) > 2 * MOST_BYTES:
                raise ValueError("it is too large")
            index = msgspec.json.decode(archive.read(_INDEX), type=_Index)
            paths = [*index.homes, *(path for e in index.entries for path in (e.path, e.target))]
            if not index.homes or any(path != os.path.abspath(path) for path in paths):
                raise ValueError("a path is not absolute")
            index.entries = [
                one for one in index.entries if not copy.entry(one.path) and takes(one)
            ]
            for entry in index.entries:
                if entry.is_copied:
                    _put_content(copy, entry, archive.read(_FILES + entry.path))
    except (zipfile.BadZipFile, zlib.error, KeyError, ValueError) as error:
        raise InputError(f"the copy of the user's files is damaged: {error}") from None
    copy.homes, copy.is_whole, lacking = index.homes, True, []
    for entry in index.entries:
        here = digest_of(entry.path)
        entry.stamp = originals.stamp(entry.path) if here == entry.digest else ()
        if not (entry.stamp or entry.is_copied):
            lacking.append(entry.path)
            continue
        is_imported = here != MISSING and entry.role is Role.CODE and entry.path.endswith(".py")
        copy.is_away |= not (entry.stamp or is_imported)
        copy.put(entry)
    with copy.learning() as traits:
        for field in traits.__struct_fields__:
            setattr(traits, field, getattr(index.traits, field))
    for log in index.traits.logs:
        copy.spare(log)
    copy.is_away |= not os.path.isdir(copy.homes[0])
    if copy.is_away:
        mirror.make_folder(copy.mirror, copy.homes[0])
        copy.fill_mirror()
    return lacking


def refusal(machine: str, path: str) -> InputError:
    what = "has another version of" if os.path.exists(path) else "lacks"
    return InputError(f"{machine} {what} {path}, of which the run has no copy")


def _put_content(copy: Copy, entry: Entry, content: bytes) -> None:
    if hashlib.sha256(content).hexdigest() != entry.digest:
        raise ValueError(f"{entry.path} has another digest")
    copy.content(entry).write_bytes(content)
    copy.content(entry).chmod(0o700 if entry.is_executable else 0o600)
