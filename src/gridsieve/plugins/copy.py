"""The one copy of the user's files that a run, a sweep or a search tests.

It lies in a private folder, which all processes of a machine share. A file enters it once, and
never changes there. See journal/one-fixed-copy.md.
"""

import fcntl
import hashlib
import io
import os
import stat
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

from msgspec import Struct, msgpack

from gridsieve.errors import SimulatorError
from gridsieve.plugins import mirror, named, originals
from gridsieve.plugins.named import Role, Wanted
from gridsieve.plugins.originals import MISSING, Stamp, digest_of
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

MOST_BYTES = 32 << 20  # in all. A file that does not fit is only hashed, and must not change.
OUTPUT = "output"  # in place of a digest
_NATIVE = "native code"  # in place of a path
AT_HOME = "at-home"  # a mark: the mirror is in use, on a machine that has the user's folder


class Entry(Struct):
    path: str  # where the user has it
    target: str  # the same, with all links followed
    role: Role
    name: str  # which is the same on each host, and in a project that has been moved
    home: int | None  # the folder, among a copy's `homes`, in which it has that name
    is_of_a_program: bool = False  # its code
    digest: str = MISSING
    is_copied: bool = False
    is_executable: bool = False
    stamp: Stamp = ()  # of the original, when that was hashed. Empty: this machine has another.


class Traits(Struct):
    """What trial loads have shown."""

    tried: list[str] = []  # a digest of each set of plug-ins and options that has passed
    logs: list[str] = []  # the files that a top level opens in mode "w", and keeps open
    has_numpys_generators: bool = False
    # By spec: the origin of each library that forks may share, and the environment that it set.
    libraries: dict[str, tuple[dict[str, str], dict[str, str]]] = {}


class Copy:
    def __init__(self, root: Path) -> None:
        self.root = root
        self.homes = [os.getcwd()]  # and then the folders of the user's code
        self.is_whole = False  # it was made elsewhere, and has all that its scenario names
        self.is_away = False  # this machine lacks the originals, so code works in the mirror
        self.outputs: Path | None = None  # gets each output's path, for a host that rejoins
        self.replayed: tuple[str, ...] = ()  # a run folder, whose records are no data of the code
        self.mirror = root / "mirror"
        for part in ("entries", "contents", "served", "written", "emptied"):
            (root / part).mkdir()
        self._began_ns = root.stat().st_ctime_ns  # by the clock that dates files
        self._scenarios: set[tuple[object, ...]] = set()
        self._known: dict[str, Entry] = {}

    def add(self, scenario: Scenario) -> None:
        """Take the files that a scenario names."""
        commands = (tuple(program.command) for program in scenario.programs)
        key = (*named.files(scenario), *commands, *scenario.files, *named.option_paths(scenario))
        if key in self._scenarios:
            return
        self._scenarios.add(key)
        if not self.is_whole:
            self.homes = list(dict.fromkeys([*self.homes, *named.homes(scenario)]))
            for wanted in named.wanted(scenario):
                self.take(wanted)

    def take(self, wanted: Wanted) -> Entry:
        path, role, word, is_of_a_program = wanted
        if entry := self.entry(path):
            return entry
        with self._locked() as used:
            if (entry := self.entry(path)) is None:
                home, name = (None, word) if word else self._located(path)
                entry = Entry(path, os.path.realpath(path), role, name, home, is_of_a_program)
                if originals.is_readable(path):
                    self._fix(entry, used)
                self.put(entry)
        return entry

    def find(self, path: str) -> Entry | None:
        """The entry of a file that the user's code is about to read. None: it needs no fixing."""
        entry = self.entry(path)
        if entry is None and self._may_be_data(path):
            entry = self.take(Wanted(path, Role.FOUND))
            if entry.digest != MISSING and (self.root / "sealed").exists():
                self._fail(
                    f"a plug-in first read {path} after the hosts had compared their files. "
                    "List it in the scenario's `files`"
                )
        if entry is None or entry.digest == MISSING or self.is_output(entry):
            return None
        if entry.is_copied:
            self.note_served(entry)
        elif self.differs(entry):
            self.fail(path, "the run has no copy of it")
        return entry

    def recall(self, read: Mapping[str, str]) -> list[str]:
        """Take the files that the run has read elsewhere or earlier. Returns those that differ."""
        now = self.digests()
        for name in (name for name in read.keys() - now.keys() if read[name] != OUTPUT):
            paths = [os.path.abspath(os.path.join(home, name)) for home in self.homes]
            same = [path for path in paths if digest_of(path) in read[name].split()]
            found = (Wanted(path, Role.FOUND) for path in same or paths if os.path.isfile(path))
            now[name] = " ".join(self.take(one).digest for one in found)
        return [name for name in read if {*read[name].split()} - {*now.get(name, "").split()}]

    def seal(self, is_sealed: bool = True) -> None:
        """While it is sealed, to read another file of the user's is an error."""
        if is_sealed:
            (self.root / "sealed").touch()
        else:
            (self.root / "sealed").unlink(missing_ok=True)

    def entry(self, path: str) -> Entry | None:
        if path not in self._known:
            with suppress(FileNotFoundError):
                self._known[path] = msgpack.decode(self._read("entries", _key(path)), type=Entry)
        return self._known.get(path)

    def entries(self) -> list[Entry]:
        keys = (key for key in os.listdir(self.root / "entries") if key[0] != ".")
        found = (msgpack.decode(self._read("entries", key), type=Entry) for key in keys)
        return sorted(found, key=lambda entry: entry.path)

    def put(self, entry: Entry) -> None:
        folders.replace(self.root / "entries" / _key(entry.path), msgpack.encode(entry), sync=False)

    def content(self, entry: Entry) -> Path:
        return self.root / "contents" / _key(entry.path)

    def digests(self, *roles: Role) -> dict[str, str]:
        """By name, of the files in these roles or else of all. Namesakes count together."""
        found: dict[str, set[str]] = {}
        for entry in self.entries():
            if entry.role in (roles or Role):
                digest = OUTPUT if self.is_output(entry) else entry.digest
                found.setdefault(entry.name, set()).add(digest)
        return {
            name: OUTPUT if OUTPUT in each else " ".join(sorted(each - {MISSING})) or MISSING
            for name, each in sorted(found.items())
        }

    def note_served(self, entry: Entry) -> None:
        self._mark("served", entry.path)

    def note_output(self, path: str) -> None:
        """The user's code writes this file, so it is no input, and is read where it is.

        Code that has been loaded stays as it was.
        """
        if path.endswith(".py") and self._has_mark("served", path):
            return
        if self._mark("written", os.path.realpath(path)) and self.outputs:
            self.outputs.parent.mkdir(exist_ok=True)
            with io.FileIO(self.outputs, "a") as file:
                file.write(os.fsencode(path) + b"\0")

    def recall_outputs(self, notes: Path) -> None:
        """Keep the outputs' paths in a file, and take those of an earlier start from it."""
        with suppress(FileNotFoundError):
            for path in filter(None, notes.read_bytes().split(b"\0")):
                self.note_output(os.fsdecode(path))
        self.outputs = notes

    def count_files(self) -> int:
        return sum(len(os.listdir(self.root / part)) for part in ("entries", "written"))

    def is_output(self, entry: Entry) -> bool:
        return self._has_mark("written", entry.target)

    def differs(self, entry: Entry) -> bool:
        """Whether the original of an input is another version than the run's."""
        if entry.digest == MISSING or self.is_output(entry):
            return False
        is_untouched = entry.stamp and originals.stamp(entry.path) == entry.stamp
        return not is_untouched and digest_of(entry.path) != entry.digest

    def empty_once(self, log: str) -> None:
        with self._locked():
            if self._mark("emptied", log):
                io.FileIO(log, "w").close()

    def spare(self, log: str) -> None:
        """It has been emptied elsewhere."""
        self._mark("emptied", log)

    @property
    def traits(self) -> Traits:
        with suppress(FileNotFoundError):
            return msgpack.decode(self._read("traits"), type=Traits)
        return Traits()

    @contextmanager
    def learning(self) -> Iterator[Traits]:
        with self._locked():
            yield (traits := self.traits)
            folders.replace(self.root / "traits", msgpack.encode(traits), sync=False)

    def fill_mirror(self) -> None:
        with self._locked():
            if any(map(os.path.isdir, self.homes)):
                (self.root / AT_HOME).touch()
            copied = (one for one in self.entries() if one.is_copied and not self.is_output(one))
            needed = [one for one in copied if one.role is Role.CODE or self.differs(one)]
            mirror.fill(self.mirror, [(e.path, e.target, self.content(e)) for e in needed])

    def place(self, path: str) -> str:
        """Where Python code is to see a file or a folder of the user's."""
        there = mirror.inside(self.mirror, path)
        return there if self.is_away and os.path.exists(there) else path

    def require_intact(self) -> None:
        """After a run. Native code and programs may have read an original in place of its copy."""
        with suppress(FileNotFoundError):
            raise SimulatorError(self._read("failure").decode())
        self.require_unread(self.entries())

    def note_native_reader(self) -> None:
        """The user's code has started a process, or uses a library that reads past Python."""
        self._mark("served", _NATIVE)

    def require_unread(self, entries: list[Entry]) -> None:
        for entry in entries:
            if self._may_have_been_read(entry) and self.differs(entry) and not self._is_log(entry):
                self.fail(entry.path, "native code or a program may have read it")

    def fail(self, path: str, why: str) -> NoReturn:
        self._fail(
            f"{path} has changed since the run began, and {why}. "
            "If your code writes it, delete it before each start"
        )

    def _may_have_been_read(self, entry: Entry) -> bool:
        """Whether its original may have been, as it is now."""
        is_served = self._has_mark("served", entry.path)
        is_code = entry.role is Role.CODE or (entry.role is Role.FOUND and entry.path[-3:] == ".py")
        if entry.is_copied and is_code and not entry.path.endswith(".so"):
            return False
        if entry.is_copied and not entry.stamp:  # so it is read in the mirror
            return not is_served and entry.name.startswith(("/", "~/"))
        is_watched = entry.role is Role.LISTED or self._has_mark("served", _NATIVE)
        return not is_served or (is_watched and originals.may_have_been_read(entry.path))

    def _is_log(self, entry: Entry) -> bool:
        """Another host, or another run, may have added to it. Any that is served is an input."""
        if self._has_mark("served", entry.path):
            return False
        with suppress(OSError), originals.opened(entry.path) as original:
            first = self._read("contents", _key(entry.path))
            return entry.role is Role.NAMED and original.read(len(first)) == first
        return False

    def _may_be_data(self, path: str) -> bool:
        """What is newer than the copy may be anybody's output. A hidden folder is for caches."""
        is_written = self._has_mark("written", os.path.realpath(path))
        if is_written or named.is_hidden(self._located(path)[1]) or path.startswith(self.replayed):
            return False
        try:
            found = os.stat(path)
        except OSError:
            return True  # another host may have it
        return stat.S_ISREG(found.st_mode) and found.st_ctime_ns <= self._began_ns

    def _located(self, path: str) -> tuple[int | None, str]:
        inside = [home for home in self.homes if path.startswith(os.path.join(home, ""))]
        if not inside:
            return None, path
        home = max(inside, key=len)
        return self.homes.index(home), os.path.relpath(path, home)

    def _fix(self, entry: Entry, used: io.FileIO) -> None:
        """``used`` is as long as all contents together."""
        entry.stamp = originals.stamp(entry.path)
        entry.is_executable = os.access(entry.path, os.X_OK)
        total = os.fstat(used.fileno()).st_size + os.path.getsize(entry.path)
        is_ours = named.is_users(entry.path) and named.is_users(entry.target)
        entry.is_copied = total <= MOST_BYTES and (is_ours or entry.path.endswith((".py", ".fmu")))
        if entry.is_copied:
            with originals.opened(entry.path) as original:
                self.content(entry).write_bytes(original.read())
            self.content(entry).chmod(0o700 if entry.is_executable else 0o600)
            used.truncate(total)
        entry.digest = digest_of(str(self.content(entry)) if entry.is_copied else entry.path)

    def _fail(self, words: str) -> NoReturn:
        """The user's code may catch the error, so it is kept for the end too."""
        folders.publish(self.root / "failure", words.encode(errors="replace"), sync=False)
        raise SimulatorError(words)

    def _mark(self, kind: str, path: str) -> bool:
        """False if it had that mark already."""
        try:
            io.FileIO(self.root / kind / _key(path), "x").close()
        except FileExistsError:
            return False
        return True

    def _has_mark(self, kind: str, path: str) -> bool:
        return (self.root / kind / _key(path)).exists()

    def _read(self, *parts: str) -> bytes:
        return self.root.joinpath(*parts).read_bytes()

    @contextmanager
    def _locked(self) -> Iterator[io.FileIO]:
        with io.FileIO(self.root / "used", "a") as file:
            with suppress(OSError):  # a file system that has no locks
                fcntl.flock(file, fcntl.LOCK_EX)
            try:
                yield file
            finally:
                folders.lock(file.fileno(), fcntl.LOCK_UN)  # a fork may hold the descriptor


def _key(path: str) -> str:
    return hashlib.sha256(os.fsencode(path)).hexdigest()
