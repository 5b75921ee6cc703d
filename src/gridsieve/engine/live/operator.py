"""The way into a live run while it goes on: inject an event, stop it, or follow its records.

The launcher listens on a Unix socket that is named after its folder and leaves no file behind.
A guest also listens under the path of its ``--out``, where it may have no folder.
Each end asks the kernel who the other is, and talks only to its own user.
"""

from __future__ import annotations

import math
import os
import socket
import struct
import time
import tomllib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from hashlib import blake2b
from multiprocessing.connection import Connection
from pathlib import Path
from threading import Thread
from typing import TYPE_CHECKING, Any, Protocol

import msgspec

from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.processes import is_own_user

if TYPE_CHECKING:
    from gridsieve.engine.live.glances import Outlook

_LONGEST_REQUEST = 1 << 20
_RETRY_S = 0.1
TAKING_S = 5.0  # for the run to take an order, which is void after that
ANSWERING_S = 20.0  # more, for its checks, and for the store and the owners to confirm it
_FEEDING_S = 1.0  # for an answer to a ``Feed``, which is otherwise left for its next poll


class Confirmed(msgspec.Struct):
    id: str
    event: Event
    number: int  # its index in the scenario
    silent: list[int] = []  # hosts that own its islands, and did not answer
    begins: int = 0  # on the last of the islands that did

    def caveat(self) -> str:
        """The lines that are to follow any confirmation. Empty if it begins in time everywhere."""
        lines = ""
        if self.begins > self.event.at:
            lines += f"\nIt was saved too late for that, and begins by round {self.begins}."
        if hosts := ", ".join(map(str, self.silent)):
            lines += "\nIt may begin late, or not before the run ends, on the islands of the hosts "
            lines += f"that did not answer: {hosts}"
        return lines


class _Order(msgspec.Struct, tag=True, kw_only=True):
    """The run sends an empty receipt, and only then looks whether the deadline has passed.

    So an order that has no receipt by its deadline is never obeyed, wherever the run stood still.
    A run may outlast an upgrade, and 0.4.0 knows neither deadlines nor receipts.
    """

    deadline: float = math.inf  # on the monotonic clock


class _Inject(_Order):
    table: str


class _Stop(_Order):
    pass


class _Brief(_Order):
    pass


class Briefing(msgspec.Struct):
    """What it takes to rehearse a run from where it stands."""

    scenario: Scenario  # with the events that have been injected
    code: bytes | None  # the user's files, packed
    round: int


class _Explain(_Order):
    node: str


class _Wish(msgspec.Struct, tag=True):
    """What a ``Feed`` wants next."""

    drawn: dict[int, int]  # by island, the first round of which the plant's rows are wanted


_Request = _Inject | _Stop | _Brief | _Explain


class Looking(Protocol):
    def look(self, drawn: dict[int, int]) -> Outlook: ...

    def close(self) -> None: ...


class Serving(Protocol):
    def inject(self, table: str) -> Confirmed: ...

    def order_stop(self) -> int: ...

    def briefing(self) -> Briefing: ...

    def excerpt(self, node: str) -> dict[str, bytes]: ...

    def lookout(self) -> Looking: ...


class _Answer(msgspec.Struct):
    refusal: str | None = None
    injected: Confirmed | None = None
    end: int = 0
    briefing: Briefing | None = None
    excerpt: dict[str, bytes] = {}


def inject(folder: Path, table: str | Mapping[str, Any]) -> Confirmed:
    """Add an event, given as inline TOML or as its keys, without ``at``. It names no plug-in."""
    text = table if isinstance(table, str) else _inline(table)
    injected = _ask(folder, _Inject(_rehearsed(folder, text))).injected
    assert injected is not None
    return injected


def _rehearsed(folder: Path, text: str) -> str:
    """A `stealth` with the sizes of its lie. The run itself says what is wrong with a table."""
    with suppress(tomllib.TOMLDecodeError):
        table = tomllib.loads(f"event = {text.strip()}")["event"]
        if isinstance(table, dict) and table.get("attack") == "stealth":
            from gridsieve.engine.virtual import rehearsal

            run = _ask(folder, _Brief()).briefing
            assert run is not None
            return _inline(rehearsal.injected(table, run.scenario, run.code, run.round))
    return text


def stop(folder: Path) -> int:
    """End the run in good order, with a verdict. Returns the rounds that it will have had."""
    return _ask(folder, _Stop()).end


def excerpt(folder: Path, node: str) -> dict[str, bytes] | None:
    """The files of a run folder that explain a node so far. None if no run there answers."""
    try:
        return _ask(folder, _Explain(node)).excerpt
    except InputError:
        return None


class Feed:
    """What the live page shows of the whole fleet, from round 0 on.

    It may be made before the run has started. Nothing that the reader does can delay a round.
    """

    def __init__(self, folder: Path, process: int | None = None) -> None:
        """``process`` is the id of the host's command, if no other of the run's will do."""
        self._folder, self._process = folder, process
        self._connection: Connection | None = None
        self._ended = self._has_asked = False

    def poll(self, drawn: dict[int, int] | None = None) -> Outlook | None:
        """Some of what has come since the last call, if the run answers."""
        from gridsieve.engine.live.glances import Outlook

        try:
            if self._connection is None and not self._ended:
                self._connection = _connect(self._folder, self._process)
            if self._connection and not self._has_asked:
                self._connection.send_bytes(msgspec.msgpack.encode(_Wish(drawn or {})))
                self._has_asked = True
            if self._connection and self._connection.poll(_FEEDING_S):
                self._has_asked = False
                return msgspec.msgpack.decode(self._connection.recv_bytes(), type=Outlook)
        except InputError:
            pass
        except (EOFError, OSError):
            self.close()
        return None

    def close(self) -> None:
        connection, self._connection, self._ended = self._connection, None, True
        if connection is not None:
            connection.close()


def _inline(value: object) -> str:
    """As TOML, so that it gets the same errors as in a file. Strings and numbers are JSON's."""
    if isinstance(value, Mapping):
        pairs = (f"{_inline(key)} = {_inline(own)}" for key, own in value.items())
        return "{" + ", ".join(pairs) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(_inline, value)) + "]"
    return msgspec.json.encode(value).decode()


def _address(folder: Path) -> str:
    found = folder.stat()
    return f"\0gridsieve/{os.geteuid()}/{found.st_dev}/{found.st_ino}"


def _path_address(out: Path) -> str:
    digest = blake2b(os.fsencode(os.path.realpath(out)), digest_size=16).hexdigest()
    return f"\0gridsieve/{os.geteuid()}/{digest}"


def _process_address(process: int) -> str:
    return f"\0gridsieve/{os.geteuid()}/process-{process}"


def _connect(folder: Path, process: int | None = None) -> Connection:
    """To host 0. A guest on this machine takes orders as well, and may be listening sooner."""
    addresses = [partial(_address, own) for own in (folder, *sorted(folder.glob("host-*")))]
    addresses.append(partial(_path_address, folder))
    for address in addresses if process is None else [partial(_process_address, process)]:
        with suppress(OSError), socket.socket(socket.AF_UNIX) as end:
            timeval = struct.pack("ll", math.ceil(TAKING_S), 0)
            end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, timeval)
            end.connect(address())
            if is_own_user(end):
                return Connection(end.detach())
    raise InputError(f"{folder}: no live run of yours is going on in this folder, on this machine")


def _ask(folder: Path, request: _Request) -> _Answer:
    with _connect(folder) as connection:
        try:
            request.deadline = time.monotonic() + TAKING_S
            connection.send_bytes(msgspec.msgpack.encode(request))
            if not connection.poll(TAKING_S):
                raise InputError(
                    f"{folder}: the run has not answered in {TAKING_S:g} s, and will not obey this "
                    "order. If it is suspended, resume it and try again"
                )
            first = connection.recv_bytes()
            if not first and not connection.poll(ANSWERING_S):
                raise InputError(
                    f"{folder}: the run has not confirmed the order in {ANSWERING_S:g} s. It may "
                    "still obey it"
                )
            answer = msgspec.msgpack.decode(first or connection.recv_bytes(), type=_Answer)
        except (EOFError, OSError):
            raise InputError(
                f"{folder}: the run ended here before it answered. It may have taken the order"
            ) from None
    if answer.refusal is not None:
        raise InputError(answer.refusal)
    return answer


class OperatorServer:
    """The launcher's end."""

    def __init__(self, desk: Serving) -> None:
        self._desk = desk
        self._closed = False

    @contextmanager
    def open(self, folder: Path, out: Path | None = None) -> Iterator[None]:
        with self._listening(_address(folder)), ExitStack() as exits:
            others = [_process_address(os.getpid()), *([_path_address(out)] if out else [])]
            for address in others:
                with suppress(OSError):  # another guest, or another run of this process, has it
                    exits.enter_context(self._listening(address))
            yield

    @contextmanager
    def _listening(self, address: str) -> Iterator[None]:
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(address)
            listener.listen()
            Thread(target=self._accept, args=(listener,), daemon=True).start()
            try:
                yield
            finally:
                self._closed = True
                listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, listener: socket.socket) -> None:
        while not self._closed:
            try:
                end, _ = listener.accept()
            except OSError:
                time.sleep(_RETRY_S)
                continue
            with end:
                if is_own_user(end):
                    Thread(
                        target=self._serve, args=(Connection(end.detach()),), daemon=True
                    ).start()

    def _serve(self, connection: Connection) -> None:
        with connection, suppress(EOFError, OSError, msgspec.DecodeError):
            data = connection.recv_bytes(_LONGEST_REQUEST)
            request = msgspec.msgpack.decode(data, type=_Request | _Wish)
            if isinstance(request, _Wish):
                self._feed(connection, request)
            else:
                if request.deadline < math.inf:
                    connection.send_bytes(b"")
                connection.send_bytes(msgspec.msgpack.encode(self._answer(request)))

    def _answer(self, request: _Request) -> _Answer:
        if time.monotonic() > request.deadline:
            return _Answer("the run got the order too late, and will not obey it. Try again")
        try:
            match request:
                case _Stop():
                    return _Answer(end=self._desk.order_stop())
                case _Brief():
                    return _Answer(briefing=self._desk.briefing())
                case _Explain():
                    return _Answer(excerpt=self._desk.excerpt(request.node))
                case _Inject():
                    return _Answer(injected=self._desk.inject(request.table))
        except (InputError, SimulatorError, OSError) as error:
            return _Answer(str(error))

    def _feed(self, connection: Connection, wish: _Wish) -> None:
        with closing(self._desk.lookout()) as lookout:
            while not self._closed:
                connection.send_bytes(msgspec.msgpack.encode(lookout.look(wish.drawn)))
                wish = msgspec.msgpack.decode(connection.recv_bytes(_LONGEST_REQUEST), type=_Wish)
