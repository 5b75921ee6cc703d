"""A run's mark: what every host and epoch of one run has in common."""

from collections.abc import Iterable

import msgspec


class Mark(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What is empty is not known: before the roll call, or in the records of an older release."""

    run: str = ""  # as in run.json, and in hex what each frame of its log says
    hosts: list[str] = []  # their names; a virtual run has none
    version: str = ""
    law: int = 0  # the number of the law under which its controllers made their proofs
    plug_ins: dict[str, str] = {}  # the digest of each one's code, by ``file.py:Class``
    secret: str = ""  # a check value, which does not give the secret away
    files: dict[str, str] = {}  # the digests of programs and data, by the word that names each


def united(marks: Iterable[Mark | None]) -> Mark | None:
    """Of one run's parts, each of which may have read files that the others have not."""
    known = [mark for mark in marks if mark]
    files = {name: digest for mark in reversed(known) for name, digest in mark.files.items()}
    return msgspec.structs.replace(known[0], files=files) if known else None


def difference(ours: Mark, theirs: Mark) -> str | None:
    """What ``theirs`` has that ``ours`` has not, as in "another secret". None: they may be one run.

    Hosts are compared by their number, because a replacement may have another name.
    """
    if _differ(ours.run, theirs.run):
        return f"another run ({theirs.run[:8]}, not {ours.run[:8]})"
    if _differ(len(ours.hosts), len(theirs.hosts)):
        return f"another number of hosts ({len(theirs.hosts)}, not {len(ours.hosts)})"
    if _differ(ours.version, theirs.version):
        return f"another version of gridsieve ({theirs.version}, not {ours.version})"
    for name, digest in ours.plug_ins.items():
        if _differ(digest, theirs.plug_ins.get(name)):
            return f"another version of the plug-in {name}"
    for name, digest in theirs.files.items():
        if _differ(digest, ours.files.get(name)):
            return f"another version of the file {name}"
    if _differ(ours.secret, theirs.secret):
        return "another secret"
    return None


def _differ(ours: object, theirs: object) -> bool:
    return bool(ours and theirs) and ours != theirs
