"""The launcher's handle on this machine's processes."""

import fcntl
import os
import pickle
import select
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec.structs import replace

import gridsieve
from gridsieve.engine.live import dial, news, panel
from gridsieve.engine.live.briefs import Briefs
from gridsieve.engine.live.dial import Dial
from gridsieve.engine.live.keyring import Keyring
from gridsieve.engine.live.members import MOST_REHEARSALS, REHEARSED_ROUNDS, Fittings
from gridsieve.engine.live.nursery import Child, Orders
from gridsieve.engine.live.panel import DONE, STAGE, Panel
from gridsieve.engine.live.part import Part
from gridsieve.runfolder import logs
from gridsieve.runfolder.logs import ROW_SIZE
from gridsieve.runfolder.spool import Spool

ENDING_S = 3.0
_PIPE_BYTES = 1 << 20
# Members compute little at a time, and a plug-in's NumPy would start a thread for each core.
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


class Crew:
    """Starts the nursery. It and its children die with the thread that makes this object."""

    def __init__(
        self, part: Part, briefs: Briefs, sockets: list[socket.socket], absence: news.Absent | None
    ) -> None:
        self._controllers = len(part.layout.seats_on(part.host))
        self._part = part
        self._spool = Spool(part.scenario.rounds)
        self._gates = [os.eventfd(0) for _ in range(MOST_REHEARSALS + 3)]
        *self._rehearsal_gates, self._set_gate, self._start_gate, self._end_gate = self._gates
        self._news, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        with suppress(OSError):  # above the user's allowance, the usual size will do
            fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        with ExitStack() as handed:
            pages = panel.create(max(1, len(sockets)))
            handed.callback(os.close, pages)
            face = dial.create()
            handed.callback(os.close, face)
            self.dial = Dial(face, True)
            handed.callback(os.close, writer)
            self._panel = Panel(pages, 0, max(1, len(sockets)))
            self._panel.wipe()
            keyring = Keyring.create(briefs.checked_keys())
            handed.callback(os.close, keyring.descriptor)
            told, ordered = (
                handed.enter_context(open(os.memfd_create(f"gridsieve-{name}"), "r+b"))
                for name in ("briefs", "orders")
            )
            children: list[Child] = []
            for (name, brief, steps), own in zip(briefs, sockets, strict=True):
                offset = told.tell()
                extent = told.write(pickle.dumps(brief)), offset
                vital = len(children) >= self._controllers
                areas = brief.reserve(self._spool, part.folder)
                children.append(Child(name, own.fileno(), extent, brief.phase, steps, vital, areas))
            self._names = [child.name for child in children]
            orders = Orders(
                scenario=replace(part.scenario, islands=[], events=[]),
                folder=part.folder,
                children=children,
                fittings=Fittings(
                    face,
                    pages,
                    writer,
                    self._spool.descriptor,
                    self._rehearsal_gates,
                    self._set_gate,
                    self._start_gate,
                ),
                end_gate=self._end_gate,
                briefs=told.fileno(),
                keyring=keyring,
                absence=absence,
                elastic=part.alone and part.slowdown is None,
            )
            pickle.dump(orders, ordered)
            told.flush()
            ordered.seek(0)
            passed = [
                *orders.fittings.descriptors(),
                orders.end_gate,
                orders.briefs,
                keyring.descriptor,
                ordered.fileno(),
            ]
            self._nursery = subprocess.Popen(
                [*python("nursery"), str(os.getpid()), str(ordered.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=2,  # what a plug-in prints must not spoil --json
                pass_fds=[*passed, *(own.fileno() for own in sockets)],
                env=_ONE_THREAD | environment(),
            )
            keyring.fill()
        for own in sockets:
            own.close()

    def missing(self, stage: float) -> list[str]:
        """The members that have not come this far."""
        reached = zip(self._names, self._panel.column(STAGE), strict=False)
        return [name for name, at in reached if at < stage]

    def column(self, cell: int) -> list[float]:
        return self._panel.column(cell)

    def plant_rounds(self) -> int | None:
        """The rounds that all of this machine's plants and its relay have done, if it has any."""
        done = self._panel.column(DONE)[self._controllers : len(self._names)]
        return int(min(done)) if done else None

    def rehearse(self, take: int, start: float, period: float) -> None:
        self._open(self._rehearsal_gates[take], start - take * REHEARSED_ROUNDS * period, period)

    def get_set(self) -> None:
        os.eventfd_write(self._set_gate, 1)

    def start(self, epoch: float, period: float) -> None:
        self._panel.wipe()
        self._open(self._start_gate, epoch, period)

    def set_epoch(self, epoch: float) -> None:
        """Follow another host's clock."""
        if self.dial.epoch != epoch:
            self.dial.set(epoch, self.dial.period)

    def _open(self, gate: int, epoch: float, period: float) -> None:
        self.dial.set(epoch, period)
        os.eventfd_write(gate, 1)

    def listen(self, wait_s: float) -> list[news.News]:
        """The news so far, waiting that long for the first."""
        poll = select.poll()
        poll.register(self._news, select.POLLIN)
        heard = self._read() if poll.poll(wait_s * 1000) else []
        if self._nursery.poll() is not None:
            text = f"the nursery ended early, with status {self._nursery.returncode}"
            heard += self._read() or [news.Failed(text, True)]
        return heard

    def _read(self) -> list[news.News]:
        try:
            return list(news.parse(os.read(self._news, _PIPE_BYTES)))
        except BlockingIOError:
            return []

    def flush(self) -> list[news.News]:
        """Put the members' records so far on the disk. The news is of a failure."""
        try:
            rows, notes = self._spool.take()
            for some in rows:
                island = self._part.scenario.islands[some.island]
                plant = some.node < 0
                name = "plant" if plant else f"{some.node}.rounds"
                path = logs.island_folder(self._part.folder, some.island) / name
                news.append(path, b"")
                with path.open("r+b") as file:
                    file.seek(some.first_round * (logs.plant_size(island) if plant else ROW_SIZE))
                    file.write(some.data)
            for number, lines in notes:
                index = int(lines.split(b",")[1]) if lines[1:2] == b"[" else _liar(lines)
                news.append(logs.island_folder(self._part.folder, number) / f"{index}.notes", lines)
        except OSError as error:
            return [news.Failed(f"cannot write the records: {error.strerror}", True)]
        return []

    def dismiss(self) -> list[news.News]:
        """End every process, and return the last news."""
        os.eventfd_write(self._end_gate, 1)
        try:
            self._nursery.wait(ENDING_S)
        except subprocess.TimeoutExpired:
            self._nursery.kill()
            self._nursery.wait()
        return self._read()

    def close(self) -> None:
        self.dismiss()
        self.dial.close()
        self._panel.close()
        self._spool.close()
        for descriptor in (*self._gates, self._news):
            os.close(descriptor)


def _liar(claims: bytes) -> int:
    return int.from_bytes(bytes.fromhex(claims.split(b",")[1][16:20].decode()), "little")


def python(module: str, interpreter: str = sys.executable) -> list[str]:
    """The command that runs a module of this engine. -P keeps the user's folder off the path."""
    return [interpreter, "-P", "-c", f"from {__package__}.{module} import main; main()"]


def environment() -> dict[str, str]:
    """This process's own, so that another interpreter finds the same modules as this one."""
    paths = [str(Path(gridsieve.__file__).parents[1]), *filter(None, sys.path)]
    ordered = sorted(dict.fromkeys(paths), key=lambda path: (sys.path + paths).index(path))
    return {**os.environ, "PYTHONPATH": os.pathsep.join(ordered)}
