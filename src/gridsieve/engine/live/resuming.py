"""A run on one machine that goes on from its folder, after that machine was taken away.

It is a rejoin without other hosts. The grid's time stands still meanwhile.
"""

import os
import shutil
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from threading import Lock

import msgspec

from gridsieve import plugins
from gridsieve import scenario as scenarios
from gridsieve.engine.live.dispatcher import Dispatcher
from gridsieve.engine.live.group import ProcessGroup
from gridsieve.engine.live.hostlog import HostLog
from gridsieve.engine.live.part import Part, Terms
from gridsieve.engine.live.peers import Joined, Peers
from gridsieve.errors import InputError, SimulatorError
from gridsieve.gathering import sources
from gridsieve.plugins.copy import OUTPUT
from gridsieve.plugins.hosts import rehearser
from gridsieve.plugins.loading import START_S
from gridsieve.plugins.plants import CustomModel
from gridsieve.records import log
from gridsieve.records.info import saved_info
from gridsieve.records.orders import End
from gridsieve.records.raw import FOLDER, OUTPUTS
from gridsieve.runfolder import names
from gridsieve.scenario.model import Scenario
from gridsieve.system import folders
from gridsieve.system.interrupts import Interrupts
from gridsieve.system.version import build

_NONCE_BYTES, _SECRET_BYTES = 16, 32


class Saved(msgspec.Struct):
    """``resume.json``: which command the folder belongs to, and whether its run is to go on."""

    scenario: str  # its digest
    slowdown: float | None
    version: str
    inputs: dict[str, str]  # the digests of the user's files, by name
    stop: End | None = None  # that has been ordered
    ended: bool = False

    @classmethod
    def of(cls, scenario: Scenario, slowdown: float | None) -> "Saved":
        whole = scenarios.dumps(scenario), sorted(dict(scenarios.attachments(scenario)).items())
        digest = sha256(msgspec.msgpack.encode(whole)).hexdigest()
        return cls(digest, slowdown, build(), _inputs())

    @classmethod
    def read(cls, folder: Path) -> "Saved":
        names.require_plain(folder)
        try:
            return msgspec.json.decode((folder / names.RESUME).read_bytes(), type=cls)
        except ValueError as error:
            raise InputError(f"{folder / names.RESUME}: this is damaged: {error}") from None

    def difference(self, later: "Saved") -> str | None:
        if self.scenario != later.scenario:
            return "another scenario"
        if self.slowdown != later.slowdown:
            return "another --slowdown"
        if self.version != later.version and not self.ended:
            return f"another version of gridsieve ({self.version})"
        for name in sorted(self.inputs.keys() & later.inputs.keys()):
            digests = self.inputs[name], later.inputs[name]
            if digests[0] != digests[1] and OUTPUT not in digests:
                return f"another version of {name}"
        return None


def require_snapshots(scenario: Scenario) -> None:
    """Else a user's plant would start afresh at each resume."""
    parts = {part.islands[0].plant: part for part in scenarios.split(scenario)}
    for spec, part in parts.items():
        if spec:
            with rehearser(scenario) as helper:
                if not helper.call(_gives_a_snapshot, part, timeout_s=START_S):
                    raise InputError(f"--resume: the plant {spec} gives no snapshot of its state")


def _gives_a_snapshot(part: Scenario) -> bool:
    model = CustomModel(part, part.islands[0])
    try:
        model.step(0)
        return model.snapshot() is not None
    finally:
        model.end()


def _inputs() -> dict[str, str]:
    return copy.digests() if (copy := plugins.current()) else {}


class Resumable(Peers):
    """The caller holds the folder."""

    def __init__(self, part: Part, note: Callable[[str], None]) -> None:
        self._part, self._note, self._saving = part, note, Lock()
        self._secret = part.folder / FOLDER / names.SECRET
        self._saved = Saved.read(part.folder)
        info = saved_info(part.folder)
        is_gathered = (part.folder / names.MANIFEST).exists() or bool(info and info.rounds_run)
        self._saved.ended |= is_gathered
        if part.copy is not None and not self.has_ended:
            part.copy.recall_outputs(part.folder / FOLDER / OUTPUTS)
        self.require_same_inputs()
        if not (self.has_ended or _has_run_a_round(part.folder)):
            self._begin_anew()

    @property
    def has_ended(self) -> bool:
        return self._saved.ended

    def require_same_inputs(self) -> None:
        part = self._part
        if other := self._saved.difference(Saved.of(part.scenario, part.slowdown)):
            raise InputError(
                f"{part.folder}: its run was started with {other}. Give what it was started "
                "with, or name a new folder"
            )

    def join(self, held: HostLog, dispatcher: Dispatcher, interrupts: Interrupts) -> Joined:
        self._held, self._dispatcher, self._interrupts = held, dispatcher, interrupts
        secrets = self._secret.read_bytes() if self._secret.is_file() else b""
        nonce, self._part.secret = secrets[:_NONCE_BYTES].hex(), secrets[_NONCE_BYTES:]
        dispatcher.stop_listeners.append(lambda _: self._save())
        if not held.count:
            return Joined(nonce)
        began = sources.mark_of(self._part.folder)
        if began is None or began.secret != self._part.mark(nonce).secret:
            raise InputError(
                f"{self._secret} is missing or damaged, so this run "
                "cannot go on. `gridsieve gather` judges it as far as it went"
            )
        self._note("resuming the run in this folder")
        return Joined(nonce, Terms(nonce, [], 0.0), last_start=held.latest_start(0))

    def earlier_log(self, held: HostLog, host: int) -> Iterator[bytes]:
        return (frame for key in reversed(held.of_host(host)) for frame in held.frames([key]))

    def begin(self, terms: Terms, group: ProcessGroup) -> None:
        if self._saved.stop is not None:
            self._dispatcher.stop(self._saved.stop)
        self._save()

    def finish(self, leaving: bool) -> list[int] | None:
        self._held.sync()
        if leaving and self._interrupts.has_notice():
            raise SimulatorError("this machine is being taken away, and all is saved")
        self._saved.ended = True
        self._save()
        self._secret.unlink(missing_ok=True)
        return []

    def _save(self) -> None:
        with self._saving:
            saved, stop = self._saved, self._dispatcher.book.stop
            saved.inputs |= _inputs()
            if stop is not None and not stop.failure:  # a full disk can be mended
                saved.stop = stop.end
            folders.replace(self._part.folder / names.RESUME, msgspec.json.encode(saved))

    def _begin_anew(self) -> None:
        """An earlier start may have left stores, and the first segment of a log."""
        folder = self._part.folder
        if (folder / "state").exists():
            shutil.rmtree(folder / "state")
        for path in (*log.files(folder), self._secret):
            path.unlink(missing_ok=True)
        folders.make(self._secret.parent)
        with open(os.open(self._secret, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(os.urandom(_NONCE_BYTES + _SECRET_BYTES))
        folders.sync_all(folder, [".", FOLDER, f"{FOLDER}/{names.SECRET}"])


def _has_run_a_round(folder: Path) -> bool:
    outlines = (entry.outline() for path in log.files(folder) for entry in log.entries(path))
    return any(segment.rounds for segment in outlines)
