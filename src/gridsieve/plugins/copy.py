"""The one copy of the user's files that a run, a sweep or a search tests.

It lies in a private folder, which all processes of a machine share. A file enters it once, and
never changes there. See journal/one-fixed-copy.md.
"""

import fcntl
import hashlib
import io
import os
import pickle
import shutil
import stat
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path

from msgspec import Struct, msgpack

from gridsieve.errors import SimulatorError
from gridsieve.plugins import mirror, named
from gridsieve.plugins.named import Role, Wanted
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders

MOST_BYTES = 32 << 20  # in all. A file that does not fit is only hashed, and must not change.
MISSING, OUTPUT = "missing", "output"  # in place of a digest
STATE = "state"  # the file with a copy's own attributes, once its mirror is in use

Stamp = tuple[int, ...]


class Entry(Struct, kw_only=True):
    path: str  # where the user has it
    target: str  # the same, with all links followed
    role: Role
    name: str  # which is the same on each host, and in a project that has been moved
    home: int | None  # the folder, among a copy's `homes`, in which it has that name
    digest: str = MISSING
    is_copied: bool = False
    is_executable: bool = False
    stamp: Stamp = ()  # of the original, when that was hashed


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
        if scenario.programs:
            self.fill_mirror()

    def take(self, wanted: Wanted) -> Entry:
        if entry := self.entry(wanted.path):
            return entry
        with self._locked() as used:
            if (entry := self.entry(wanted.path)) is None:
                entry = self._new_entry(wanted)
                if _is_readable(entry.path):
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
        elif self._has_changed(entry):
            self._fail(f"{path} has changed since the run began, and the run has no copy of it")
        return entry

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
        if path.endswith(".py") and (self.root / "served" / _key(path)).exists():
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

    def count_outputs(self) -> int:
        return len(os.listdir(self.root / "written"))

    def is_output(self, entry: Entry) -> bool:
        if self._is_written(entry.target):
            return True
        return entry.role is Role.NAMED and mirror.has_changed(self.mirror, entry.target)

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
            folders.replace(self.root / STATE, pickle.dumps(self), sync=False)
            copied = [entry for entry in self.entries() if entry.is_copied]
            mirror.fill(self.mirror, [(e.path, e.target, self.content(e)) for e in copied])

    def hand_back(self, is_last: bool = True) -> None:
        """Give the user what code has written into the mirror, if this machine has its folder."""
        with self._locked():
            first = {one.target: self.content(one) for one in self.entries() if one.is_copied}
            given: dict[str, mirror.Given] = {}
            with suppress(FileNotFoundError):
                given = pickle.loads(self._read("given"))
            for path in list(mirror.written(self.mirror)):
                homes = (home for home in self.homes if Path(path).is_relative_to(home))
                if not self.is_away or any(map(os.path.isdir, homes)):
                    before = given.get(path) or mirror.Given().extended(
                        first[path].read_bytes() if path in first else b""
                    )
                    given[path] = mirror.hand_back(self.mirror, path, before, is_last)
                    folders.replace(self.root / "given", pickle.dumps(given), sync=False)
            for path in given.keys() - first.keys() if is_last else ():
                mirror.take_back(self.mirror, path, given[path])

    def place(self, path: str) -> str:
        """Where Python code is to see a file or a folder of the user's."""
        there = mirror.inside(self.mirror, path)
        return there if self.is_away and os.path.exists(there) else path

    def command(self, words: list[str]) -> list[str]:
        """A program's command, with the copies in place of its files."""
        may_run = not os.statvfs(self.root).f_flag & os.ST_NOEXEC
        found = list(words)
        for at, word in enumerate(words):
            entry = self.entry(word)
            if entry and entry.is_copied and (at or may_run):
                found[at] = mirror.inside(self.mirror, word)
                self.note_served(entry)
            elif entry and entry.role is Role.CODE and self._has_changed(entry):
                self._fail(f"{word} has changed since the run began, and the run has no copy of it")
        return found

    def require_intact(self) -> None:
        """After a run. Native code and programs may have read an original in place of its copy."""
        with suppress(FileNotFoundError):
            raise SimulatorError(self._read("failure").decode())
        for entry in self.entries():
            if not self._is_served(entry) and self._has_changed(entry) and not self._is_log(entry):
                raise SimulatorError(
                    f"{entry.path} has changed since the run began, and may have been read by "
                    "native code. If your code writes it, delete it before each start"
                )

    def _is_written(self, target: str) -> bool:
        return (self.root / "written" / _key(target)).exists()

    def _is_served(self, entry: Entry) -> bool:
        if not entry.is_copied:
            return False
        if entry.role is Role.CODE and not entry.path.endswith(".so"):
            return True
        if self.is_away and not entry.name.startswith(("/", "~/")):
            return True
        return (self.root / "served" / _key(entry.path)).exists()

    def _is_log(self, entry: Entry) -> bool:
        """Another host, or another run, may have added to it."""
        if self.is_output(entry):
            return True
        with suppress(OSError), io.FileIO(entry.path) as original:
            first = self._read("contents", _key(entry.path))
            return entry.role is Role.NAMED and original.read(len(first)) == first
        return False

    def _has_changed(self, entry: Entry) -> bool:
        if entry.digest == MISSING or _stamp(entry.path) == entry.stamp:
            return False
        return digest_of(entry.path) != entry.digest

    def _may_be_data(self, path: str) -> bool:
        """What is newer than the copy may be anybody's output. A hidden folder is for caches."""
        if named.is_hidden(self._located(path)[1]) or self._is_written(os.path.realpath(path)):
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

    def _new_entry(self, wanted: Wanted) -> Entry:
        home, name = (None, wanted.word) if wanted.word else self._located(wanted.path)
        target = os.path.realpath(wanted.path)
        return Entry(path=wanted.path, target=target, role=wanted.role, name=name, home=home)

    def _fix(self, entry: Entry, used: io.FileIO) -> None:
        """``used`` is as long as all contents together."""
        entry.stamp, entry.is_executable = _stamp(entry.path), os.access(entry.path, os.X_OK)
        total = os.fstat(used.fileno()).st_size + os.path.getsize(entry.path)
        is_ours = named.is_users(entry.path) and named.is_users(entry.target)
        entry.is_copied = total <= MOST_BYTES and (is_ours or entry.path.endswith((".py", ".fmu")))
        if entry.is_copied:
            with io.FileIO(entry.path) as original, io.FileIO(self.content(entry), "w") as copied:
                shutil.copyfileobj(original, buffered := io.BufferedWriter(copied))
                buffered.flush()
            self.content(entry).chmod(0o700 if entry.is_executable else 0o600)
            used.truncate(total)
        entry.digest = digest_of(str(self.content(entry)) if entry.is_copied else entry.path)

    def _fail(self, words: str) -> None:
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

    def _read(self, *parts: str) -> bytes:
        with io.FileIO(self.root.joinpath(*parts)) as file:
            return file.readall()

    @contextmanager
    def _locked(self) -> Iterator[io.FileIO]:
        with io.FileIO(self.root / "used", "a") as file:
            with suppress(OSError):  # a file system that has no locks
                fcntl.flock(file, fcntl.LOCK_EX)
            try:
                yield file
            finally:
                folders.lock(file.fileno(), fcntl.LOCK_UN)  # a fork may hold the descriptor


def digest_of(path: str) -> str:
    return _digest_at(path, _stamp(path)) if _is_readable(path) else MISSING


@lru_cache(4096)
def _digest_at(path: str, stamp: Stamp) -> str:
    with io.FileIO(path) as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def _is_readable(path: str) -> bool:
    """A program need only be executable."""
    return os.path.isfile(path) and os.access(path, os.R_OK)


def _stamp(path: str) -> Stamp:
    with suppress(OSError):
        found = os.stat(path)
        return found.st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return ()


def _key(path: str) -> str:
    return hashlib.sha256(os.fsencode(path)).hexdigest()
