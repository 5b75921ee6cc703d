"""A copy as a zip file: for the run folder, and for other machines."""

import hashlib
import io
import os
import zipfile

import msgspec
from msgspec.structs import replace

from gridsieve.errors import InputError
from gridsieve.plugins import mirror, named
from gridsieve.plugins.copy import MISSING, MOST_BYTES, Copy, Entry, Traits, digest_of
from gridsieve.plugins.named import Role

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
    if entry.role is Role.FOUND:
        return entry.home is not None and entry.path.endswith(".py")
    return entry.role is not Role.NAMED or not named.is_hidden(entry.name)


def unpack(packed: bytes, copy: Copy, machine: str) -> None:
    """Add what the copy lacks. The `machine` must have each file that the archive only names."""
    try:
        with zipfile.ZipFile(io.BytesIO(packed)) as archive:
            if sum(member.file_size for member in archive.infolist()) > 2 * MOST_BYTES:
                raise ValueError("it is too large")
            index = msgspec.json.decode(archive.read(_INDEX), type=_Index)
            paths = [*index.homes, *(path for e in index.entries for path in (e.path, e.target))]
            if not index.homes or any(path != os.path.abspath(path) for path in paths):
                raise ValueError("a path is not absolute")
            index.entries = [one for one in index.entries if copy.entry(one.path) is None]
            for entry in index.entries:
                if entry.is_copied:
                    _put_content(copy, entry, archive.read(_FILES + entry.path))
    except (zipfile.BadZipFile, KeyError, ValueError) as error:
        raise InputError(f"the copy of the user's files is damaged: {error}") from None
    copy.homes, copy.is_whole = index.homes, True
    for entry in index.entries:
        if (here := digest_of(entry.path)) != entry.digest:
            if not entry.is_copied:
                what = "lacks" if here == MISSING else "has another version of"
                raise InputError(f"{machine} {what} {entry.path}, of which the run has no copy")
            copy.is_away = True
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


def _put_content(copy: Copy, entry: Entry, content: bytes) -> None:
    if hashlib.sha256(content).hexdigest() != entry.digest:
        raise ValueError(f"{entry.path} has another digest")
    copy.content(entry).write_bytes(content)
    copy.content(entry).chmod(0o700 if entry.is_executable else 0o600)
