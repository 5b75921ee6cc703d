"""The machines of a run, as the user names them."""

import os
import re
import secrets
import shlex
import socket
import subprocess
import tempfile
from collections.abc import Container, Iterator
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from ipaddress import ip_address
from itertools import islice
from pathlib import Path

from gridsieve.errors import InputError
from gridsieve.runfolder import names
from gridsieve.system.folders import DRAFT

SECRET_VARIABLE = "GRIDSIEVE_SECRET"
SECRET_ADVICE = f"Give all hosts the same --secret-file, or the same {SECRET_VARIABLE}"
SHORTEST_SECRET = 16
MOST_HOSTS = 1024
# What --wait stands for, unless it is given:
START_S = 60.0  # for a host, a store or a plant to start
SILENCE_S = 30.0  # until a silent host's islands are taken over, so that they run within a minute

_NAME = re.compile(r"(\w[\w.-]*@)?\w[\w.-]*", re.ASCII)
_RANGE = re.compile(r"(\d{1,9})(?:-(\d{1,9}))?", re.ASCII)
_BRACKETS = re.compile(r"([^\[]*)\[([^\]]*)\](.*)")
_SEPARATOR = re.compile(r"(?:\s*,\s*|\s+)(?![^\[]*\])")
_SSH_CONFIG_S = 10.0
_GUEST_FOLDER = re.compile(r"(earlier-\w+-)?host-[1-9]\d*")


@dataclass(frozen=True)
class Hosts:
    """Which machines share a run, and which of them this one is. By default it is alone."""

    names: list[str] = field(default_factory=lambda: ["127.0.0.1"])
    index: int | None = None  # None: be host 0, and start the others through ssh
    spread: bool = False
    bind: str | None = None
    port: int = 7400
    secret_file: Path | None = None
    ssh: str | None = None  # None: ``ssh``, and none for an address of this machine
    remote_python: str | None = None
    data: Path | None = None  # stands for --out on the hosts other than 0
    wait_s: float | None = None
    store: str | None = None  # a folder, or a bucket's URL
    aliases: dict[str, str] = field(default_factory=dict)  # what ssh_config makes of a name

    def __post_init__(self) -> None:
        if not 1 <= len(self.names) <= MOST_HOSTS:
            raise InputError(f"--hosts: name 1 to {MOST_HOSTS} machines")
        for name in self.names:
            if not _NAME.fullmatch(name):
                raise InputError(f"--hosts: {name!r} is not a host name or an IPv4 address")
        if self.index is not None and not 0 <= self.index < len(self.names):
            raise InputError(f"--host-index: {self.index} is not in 0 to {len(self.names) - 1}")
        if not 1 <= self.port <= 65535:
            raise InputError(f"--port: {self.port} is not in 1 to 65535")
        if self.wait_s is not None:
            check_wait(self.wait_s)
        try:
            shlex.split(self.ssh or "")
        except ValueError as error:
            raise InputError(f"--ssh: {str(error).lower()} in {self.ssh!r}") from None

    @property
    def here(self) -> int:
        return self.index or 0

    @property
    def others(self) -> list[int]:
        return [host for host in range(len(self.names)) if host != self.here]

    @property
    def is_alone(self) -> bool:
        return len(self.names) == 1

    @property
    def is_guest(self) -> bool:
        """Whether this machine leaves the run folder and the judging to host 0."""
        return self.here > 0

    def label(self, index: int) -> str:
        return f"host {index} ({self.names[index]})"

    def folder(self, out: Path) -> Path:
        """Where this machine keeps its stores and logs until they are gathered."""
        return (self.data or out) / f"host-{self.here}" if self.is_guest else out

    def returns_to(self, out: Path) -> bool:
        """Whether ``out`` is not for this command to claim: it can only join the run in there."""
        begun = names.has_logs(out) or (out / "run.json").exists()
        return self.is_guest or (begun and len(self.names) > 1)

    def may_use(self, out: Path, own: Container[str], resumes: bool = False) -> bool:
        """Whether ``out`` holds only other hosts' parts, and what a start that failed has left."""
        held = os.listdir(out) if out.is_dir() else []
        return (resumes or len(self.names) > 1) and all(
            name in own or name.startswith(DRAFT) or _GUEST_FOLDER.fullmatch(name) for name in held
        )

    def address_of(self, index: int) -> str:
        return self.look_up(self.names[index])

    def look_up(self, listed: str) -> str:
        name = listed.rpartition("@")[2]
        try:
            return _resolve("--hosts", self.aliases.get(name, name))
        except InputError:
            if name in self.aliases:
                raise
        self.aliases[name] = self._ask_ssh(name)
        return self.look_up(name)

    def current_address_of(self, listed: str) -> str:
        """An alias may lead to a replacement by now."""
        name = listed.rpartition("@")[2]
        if name in self.aliases and (target := self._ask_ssh(name)) != name:
            self.aliases[name] = target
        return self.look_up(name)

    def _ask_ssh(self, name: str) -> str:
        """The ``HostName`` that ssh would connect to. ``-G`` only reads its configuration."""
        command = [*shlex.split(self.ssh or "ssh"), "-G", name]
        with suppress(OSError, subprocess.TimeoutExpired):
            told = subprocess.run(
                command, input=b"", capture_output=True, timeout=_SSH_CONFIG_S, check=False
            )
            if found := re.search(rb"^hostname (\S+)$", told.stdout, re.MULTILINE):
                return os.fsdecode(found[1])
        return name

    def addresses(self) -> list[str]:
        """Each host's IPv4 address, with the one that this machine binds in its own place.

        That of another is empty if its name leads nowhere, as after its machine was destroyed.
        """
        found = [""] * len(self.names)
        for index in range(len(self.names)):
            with suppress(InputError) if index != self.here else nullcontext():
                found[index] = self.address_of(index)
        far = [address for address in found if address and not ip_address(address).is_loopback]
        if self.bind is not None:
            found[self.here] = _resolve("--bind", self.bind)
        elif far and ip_address(found[self.here]).is_loopback:
            # Many systems map their own name to 127.0.1.1. Connecting a UDP socket sends nothing.
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                try:
                    probe.connect((far[0], self.port))
                except OSError as error:
                    raise InputError(f"--hosts: no route to {far[0]}: {error.strerror}") from None
                found[self.here] = probe.getsockname()[0]
        if not is_local(found[self.here]):
            raise InputError(
                f"this machine is to be {self.label(self.here)}, but {found[self.here]} is "
                "not one of its addresses. Check --host-index, or name one with --bind"
            )
        return found

    def require_names(self) -> None:
        """A run begins only with all of its hosts."""
        for name in self.names:
            self.look_up(name)

    def secret(self) -> bytes:
        """What the hosts prove to each other that they know."""
        if self.secret_file is None and SECRET_VARIABLE in os.environ:
            source, secret = SECRET_VARIABLE, os.fsencode(os.environ[SECRET_VARIABLE])
        else:
            try:
                path = self.secret_file or _home_secret()
                source, secret = str(path), path.read_bytes()
            except OSError as error:
                raise InputError(f"secret file {error.filename}: {error.strerror}") from None
        if len(secret.strip()) < SHORTEST_SECRET:
            raise InputError(
                f"{source}: a secret needs at least {SHORTEST_SECRET} characters. "
                "`openssl rand -hex 32` makes one"
            )
        return secret.strip()


def check_wait(wait_s: float) -> None:
    if not 0 < wait_s <= 86400:
        raise InputError(f"--wait: {wait_s} is not between 0 and 86400 seconds")


def expand(listed: str) -> list[str]:
    """The names between commas or spaces. They may have Slurm's ranges, as ``node[01-03,07]``."""
    names = (name for item in _SEPARATOR.split(listed.strip()) for name in _expand(item))
    return list(islice(names, MOST_HOSTS + 1))


def _expand(item: str) -> Iterator[str]:
    if (found := _BRACKETS.fullmatch(item)) is None:
        yield item
        return
    before, ranges, after = found.groups()
    for text in ranges.split(","):
        ends = _RANGE.fullmatch(text.strip())
        if not ends or not (numbers := range(int(ends[1]), int(ends[2] or ends[1]) + 1)):
            raise InputError(f"--hosts: {text!r} in {item!r} is no number or rising range")
        for number in numbers:
            yield from (f"{before}{number:0{len(ends[1])}}{rest}" for rest in _expand(after))


def is_local(address: str) -> bool:
    """Whether this machine can bind the address."""
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True


def _resolve(option: str, name: str) -> str:
    try:
        return socket.gethostbyname(name)
    except (OSError, UnicodeError):
        raise InputError(f"{option}: {name!r} has no IPv4 address") from None


def _home_secret() -> Path:
    """The user's own secret, made on first use. Machines that share a home folder share it."""
    path = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "gridsieve/secret"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as draft:
            print(secrets.token_hex(32), file=draft, flush=True)
            os.fsync(draft.fileno())
            with suppress(FileExistsError):  # another host was quicker, and its secret stands
                os.link(draft.name, path)
    return path


def kind_of_store(hosts: Hosts) -> str:
    """A run stays in its kind. A folder's copy of the ledger must never pass for the ledger."""
    return "shared" if hosts.store is not None else "folder" if hosts.is_alone else "disks"
