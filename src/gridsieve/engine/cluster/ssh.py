"""Start the other hosts' parts from host 0, through ssh.

The scenario, the secret and a bucket's keys travel on standard input, and so in no command line.
Until it has joined, a part ends when that pipe closes. From then on it needs host 0 no more than
any other.
"""

import os
import pickle
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from threading import Thread
from typing import IO

import msgspec

from gridsieve.engine.cluster.hosts import SILENCE_S, START_S, Hosts, is_local
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario
from gridsieve.system import processes
from gridsieve.system.caching import cached_property

RETRY_S = 2.0
_ENDING_S = 2.0
_PARTING_S = 10.0
_TOLD_BYTES = 2000
_FAR_END = "gridsieve.runner.far_end"
_FAILED = 3
BUSY = 4  # an earlier start of that part runs on
_SSH_FAILED = 255  # its own status, and that of a far command which a signal has ended
# So a shell stays with the part, and gives 128 + the signal. It outlasts one to the whole job.
_SHELL = "exec " + shlex.join(["sh", "-c", 'trap : HUP INT TERM; "$@"; exit', "sh"])
_SIGNALLED = 128
_HOME = re.compile(r"~[\w.-]*", re.ASCII)
_SSH_OPTIONS = ["-T", "-o", "BatchMode=yes", "-o", "ConnectTimeout=10"]
_ALIVE_OPTIONS = ["-o", "ServerAliveInterval=2", "-o", "ServerAliveCountMax=3"]


class RemoteConfig(msgspec.Struct):
    out: Path
    hosts: Hosts
    secret: bytes
    scenario: Scenario | None = None  # None: only offer the log
    slowdown: float | None = None
    resume: bool = False
    run: str = ""  # whose log to offer, if host 0 knows
    folder: Path = msgspec.field(default_factory=Path.cwd)  # host 0's, for the user's code
    code: bytes | None = None  # its copy of the user's files
    environment: dict[str, str] = {}


class _Remote:
    def __init__(self, config: RemoteConfig, told: bytes, host: int, address: str) -> None:
        hosts = config.hosts
        self.label = hosts.label(host)
        self.started = time.monotonic()
        python, *arguments = processes.python(_FAR_END, hosts.remote_python or sys.executable)
        environment = None
        if hosts.ssh is None and address and is_local(address):
            command, environment = [os.path.expanduser(python), *arguments], processes.environment()
        else:
            ssh = [*shlex.split(hosts.ssh or "ssh"), *_SSH_OPTIONS, *_ALIVE_OPTIONS]
            command = [
                *ssh,
                hosts.names[host],
                f"{_SHELL} {_quoted(python)} {shlex.join(arguments)}",
            ]
        self._output = tempfile.TemporaryFile()  # noqa: SIM115
        try:
            self.process = subprocess.Popen(
                command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=self._output,
                stderr=self._output,
                env=environment,
                start_new_session=True,  # Ctrl-C reaches the parts through host 0, in good order
            )
        except OSError as error:
            self._output.close()
            raise InputError(f"--ssh: cannot run {command[0]}: {error.strerror}") from None
        Thread(target=self._send, args=(told, pickle.dumps(host)), daemon=True).start()

    def _send(self, *pieces: bytes) -> None:
        assert self.process.stdin is not None
        with suppress(OSError, ValueError):  # its exit status tells why it does not read
            for rest in [memoryview(piece) for piece in pieces]:
                while rest:
                    rest = rest[self.process.stdin.write(rest) :]

    def complaint(self) -> str:
        status, text = self.process.returncode, tail(self._output).decode(errors="replace").strip()
        how = f"was killed by {name}" if (name := self.killer) else f"ended with status {status}"
        return f"{self.label} {how}: {text}".removesuffix(": ")

    @property
    def killer(self) -> str | None:
        """The one that has ended it, as its shell or this machine tells."""
        status = self.process.returncode
        with suppress(ValueError):
            return signal.Signals(-status if status < 0 else status - _SIGNALLED).name
        return None

    def hang_up(self) -> None:
        assert self.process.stdin is not None
        self.process.stdin.close()

    def let_go(self) -> None:
        Thread(target=self.process.wait, daemon=True).start()
        self._output.close()

    def wait(self, deadline: float) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(max(0.0, deadline - time.monotonic()))

    def end(self, deadline: float) -> None:
        self.wait(deadline)
        self.process.kill()
        self.process.wait()
        self._output.close()


def _quoted(path: str) -> str:
    """For the far shell, which alone knows where ``~`` or ``~user`` is."""
    home, slash, rest = path.partition("/")
    return f"{home}/{shlex.quote(rest)}" if slash and _HOME.fullmatch(home) else shlex.quote(path)


class Remotes:
    """The parts that this command starts."""

    def __init__(
        self, config: RemoteConfig, addresses: list[str], note: Callable[[str], object] = str
    ) -> None:
        self.may_run_on = False  # without this host, so ``close`` leaves them be
        self._config = config
        self._addresses = addresses
        self._remotes: dict[int, _Remote] = {}
        self._pauses_s: dict[int, float] = {}  # from a part's start until its next
        self._note = note
        self._noted: set[tuple[int, int]] = set()  # each host and exit status
        self._last_try = time.monotonic() + (config.hosts.wait_s or START_S) - RETRY_S

    @cached_property
    def _told(self) -> bytes:
        """What every part is told, before its own index."""
        hosts = self._config.hosts
        data = hosts.data and hosts.data.absolute()
        theirs = replace(hosts, bind=None, secret_file=None, data=data)
        config = msgspec.structs.replace(self._config, hosts=theirs)
        if hosts.store and hosts.store.startswith("s3://"):
            config.environment = {k: v for k, v in os.environ.items() if k.startswith("AWS_")}
        return pickle.dumps(config)

    def tend(self, *, is_calling_roll: bool, replaced: Container[int] = ()) -> None:
        """A part that fails is started again, unless the run has yet to begin: it then ends that.

        A connection that fails is a missing host, and so is tried again for ``--wait``. A machine
        whose place another has taken is left alone, as a new start would take that place back.
        """
        for host in range(1, len(self._addresses)):
            if (remote := self._remotes.get(host)) is not None:
                if host in replaced or not (status := remote.process.poll()):
                    continue
                is_missing = status == _SSH_FAILED and time.monotonic() < self._last_try
                if is_calling_roll and not is_missing:
                    has_failed = status == _FAILED or remote.killer
                    raise (SimulatorError if has_failed else InputError)(remote.complaint())
                if not remote.killer and status != BUSY and (host, status) not in self._noted:
                    self._noted.add((host, status))
                    self._note(f"{remote.complaint()}\nIt is tried again.")
                pause_s = self._pauses_s.get(host, RETRY_S)
                if time.monotonic() < remote.started + pause_s:
                    continue
                # A host whose disk is full would else join and leave the run every few seconds.
                is_futile = status == _FAILED and time.monotonic() < remote.started + SILENCE_S
                self._pauses_s[host] = min(2 * pause_s, SILENCE_S / 2) if is_futile else RETRY_S
                remote.hang_up()
                remote.end(0.0)
                with suppress(InputError):  # it may be a replacement by now
                    self._config.hosts.current_address_of(self._config.hosts.names[host])
                del self._told
            self._remotes[host] = _Remote(self._config, self._told, host, self._addresses[host])

    def complaints(self) -> dict[int, str]:
        """By host, why its part has failed."""
        return {host: one.complaint() for host, one in self._remotes.items() if one.process.poll()}

    def await_exits(self) -> None:
        """For as long as that should take. One that is frozen or cut off is left be."""
        deadline = time.monotonic() + _PARTING_S
        for remote in self._remotes.values():
            remote.hang_up()
        for remote in self._remotes.values():
            remote.wait(deadline)

    def close(self) -> None:
        deadline = time.monotonic() + _ENDING_S
        for remote in self._remotes.values():
            remote.hang_up()
        for remote in self._remotes.values():
            if self.may_run_on:
                remote.let_go()
            else:
                remote.end(deadline)


def tail(file: IO[bytes]) -> bytes:
    size = os.fstat(file.fileno()).st_size
    return os.pread(file.fileno(), _TOLD_BYTES, max(0, size - _TOLD_BYTES))
