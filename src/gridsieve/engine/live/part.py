"""One machine's part of a run: what it knows at the outset, and what the hosts agree on."""

import ctypes
import fcntl
import math
import os
import re
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from hashlib import blake2b
from ipaddress import ip_address
from pathlib import Path

import msgspec

from gridsieve import scenario as scenarios
from gridsieve.engine.live import limits
from gridsieve.engine.live.hosts import PART_FILE, Hosts
from gridsieve.engine.live.layout import Layout
from gridsieve.errors import InputError
from gridsieve.runfolder import logs
from gridsieve.scenario.model import Scenario

RECEIVE_BUFFER = 1 << 20  # so that oversized garbage cannot crowd out honest datagrams


class Terms(msgspec.Struct):
    """What the hosts settle before round 0. With the secret, it is all that a rejoin needs."""

    nonce: str  # names the run; its keys come from this and the secret
    ports: list[list[int]]  # by host and member
    slowdown: float
    epoch: float  # when round 0 is due, on the run's clock


class Saved(msgspec.Struct):
    """``part.json``. It holds no secret."""

    digest: str
    terms: Terms
    boot: str  # the offset holds only until the machine restarts
    offset: float  # the run's clock less the monotonic clock
    started_unix: float


class Part:
    def __init__(
        self,
        scenario: Scenario,
        out: Path,
        hosts: Hosts,
        slowdown: float | None,
        secret: bytes | None = None,
    ) -> None:
        self.scenario = scenario
        self.out = out.absolute()
        self.hosts = hosts
        self.host = hosts.here
        self.alone = len(hosts.names) == 1
        self.slowdown = slowdown
        self.folder = hosts.folder(out).absolute()
        self.life = os.urandom(8).hex()
        self.addresses = hosts.addresses()
        self.networked = not all(ip_address(address).is_loopback for address in self.addresses)
        self.secret = secret or (os.urandom(32) if self.alone else hosts.secret())
        self.nodes = [island.nodes for island in scenario.islands]
        self.layout = Layout([len(nodes) for nodes in self.nodes], len(hosts.names), hosts.spread)
        self.digest = "" if self.alone else self._digest()

    def _digest(self) -> str:
        """What every host must have been told alike. A plug-in may lie in another folder."""
        text = re.sub(r'"/[^"]*/([^"/]+\.py:)', r'"\1', scenarios.dumps(self.scenario))
        options = (len(self.hosts.names), self.hosts.spread, self.slowdown)
        return blake2b(f"{options}{text}".encode(), digest_size=16).hexdigest()

    def key(self, nonce: str, purpose: str) -> bytes:
        master = blake2b(self.secret).digest()
        return blake2b(f"{nonce}/{purpose}".encode(), key=master, digest_size=32).digest()

    def period(self, slowdown: float) -> float:
        return self.scenario.round_ms * slowdown / 1000

    def round_at(self, terms: Terms, moment: float) -> int:
        """How many rounds have come due by this time on the run's clock."""
        rounds = math.ceil((moment - terms.epoch) / self.period(terms.slowdown))
        return max(0, min(rounds, self.scenario.rounds))

    def names_on(self, host: int) -> list[str]:
        return [self.nodes[seat.island][seat.place] for seat in self.layout.seats_on(host)]

    def check_limits(self, rejoining: bool) -> None:
        members, rounds = self.layout.members[self.host], self.scenario.rounds
        fleet = sum(map(len, self.nodes))
        logged = fleet if self.host == 0 else members + fleet // len(self.hosts.names)
        raw_rounds = min(rounds, 4096) if self.alone else rounds  # see Archive.advance
        disk = logged * (raw_rounds * limits.RAW_ROW_BYTES + limits.STORE_BYTES)
        descriptors = members
        if self.host == 0:
            disk += fleet * rounds * limits.TABLE_ROW_BYTES
            descriptors = max(members, 2 * len(self.nodes)) + 3 * len(self.hosts.names)
        limits.check(members, descriptors, self.folder, 0 if rejoining else disk)

    def bind(self, exits: ExitStack, ports: list[int] | None) -> list[socket.socket]:
        """A socket for each member: on these ports, else on the first free ones.

        One machine takes any that the system offers. Several take them in a row from ``--port``
        on, so that a firewall can let them through.
        """
        address = self.addresses[self.host]
        count = self.layout.members[self.host]
        free = iter([0] * count if self.alone else range(self.hosts.port + 1, 65536))
        sockets = []
        for member in range(count):
            own = exits.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER)
            if not any(_binds(own, address, port) for port in ([ports[member]] if ports else free)):
                which = f"UDP port {ports[member]}" if ports else f"{count} UDP ports"
                raise InputError(f"cannot bind {which} on {address}. Is the run already going?")
            sockets.append(own)
        return sockets

    @contextmanager
    def locked(self) -> Iterator[None]:
        """Make this host's folder, and keep a second launcher out of it."""
        try:
            self.folder.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(self.folder, os.O_RDONLY)
        except OSError as error:
            raise InputError(f"{self.folder}: cannot use this folder: {error.strerror}") from None
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InputError(f"{self.folder}: this part of the run is running") from None
            yield
        finally:
            os.close(descriptor)

    def saved(self) -> Saved | None:
        """The run that this host was part of before, if there is one."""
        path = self.folder / PART_FILE
        if not path.exists():
            ours = {logs.FOLDER, "state", f"{PART_FILE}.draft"}  # of a start that was cut short
            if self.folder != self.out and not ours.issuperset(os.listdir(self.folder)):
                raise InputError(f"{self.folder}: this folder is not empty. Name a new one")
            return None
        try:
            saved = msgspec.json.decode(path.read_bytes(), type=Saved)
        except msgspec.DecodeError as error:
            raise InputError(f"{path}: {error}") from None
        if saved.digest != self.digest:
            raise InputError(f"{self.folder}: this holds a part of another run. Name a new folder")
        return saved

    def save(self, saved: Saved) -> None:
        draft = self.folder / f"{PART_FILE}.draft"
        with draft.open("wb") as file:
            file.write(msgspec.json.encode(saved))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self.folder / PART_FILE)


def sync_disk(folder: Path) -> None:
    """Sync the file system that holds the folder: one commit, where each file would take one."""
    descriptor = os.open(folder, os.O_RDONLY)
    ctypes.CDLL(None).syncfs(descriptor)
    os.close(descriptor)


def _binds(own: socket.socket, address: str, port: int) -> bool:
    try:
        own.bind((address, port))
    except OSError:
        return False
    return True
