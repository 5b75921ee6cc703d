"""Start the other hosts' parts from host 0, through ssh.

The scenario and the secret travel on standard input, so neither shows in a command line. Until
round 0 a part ends when that pipe closes. From then on it needs host 0 no more than any other.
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
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from threading import Thread
from typing import IO

import msgspec

from gridsieve import plugins
from gridsieve.engine.cluster.hosts import Hosts, is_local
from gridsieve.engine.cluster.saved import PartFile
from gridsieve.engine.progress import Silent
from gridsieve.engine.verdicts import Verdicts
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario
from gridsieve.system import processes
from gridsieve.system.caching import cached_property

RETRY_S = 2.0
_ENDING_S = 2.0
_TOLD_BYTES = 2000
_REFUSED = 2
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
    run: str = ""  # whose log to offer, if host 0 knows
    folder: Path = msgspec.field(default_factory=Path.cwd)  # host 0's, for the user's code
    code: bytes | None = None  # its copy of the user's files


class _Remote:
    def __init__(self, config: RemoteConfig, told: bytes, host: int, address: str) -> None:
        hosts = config.hosts
        self.label = hosts.label(host)
        self.started = time.monotonic()
        python, *arguments = processes.python(__name__, hosts.remote_python or sys.executable)
        environment = None
        if hosts.ssh is None and is_local(address):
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
        status, text = self.process.returncode, _tail(self._output).decode(errors="replace").strip()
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

    def end(self, deadline: float) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(max(0.0, deadline - time.monotonic()))
        self.process.kill()
        self.process.wait()
        self._output.close()


def _quoted(path: str) -> str:
    """For the far shell, which alone knows where ``~`` or ``~user`` is."""
    home, slash, rest = path.partition("/")
    return f"{home}/{shlex.quote(rest)}" if slash and _HOME.fullmatch(home) else shlex.quote(path)


class Remotes:
    """The parts that this command starts. With ``--host-index`` there are none."""

    def __init__(
        self, config: RemoteConfig, addresses: list[str], note: Callable[[str], object] = str
    ) -> None:
        self._config = config
        self._addresses = addresses
        self._remotes: dict[int, _Remote] = {}
        self._note = note
        self._noted: set[int] = set()
        self._refused: set[int] = set()
        self._last_try = time.monotonic() + config.hosts.wait_s - RETRY_S  # before round 0

    @cached_property
    def _told(self) -> bytes:
        """What every part is told, before its own index."""
        hosts = self._config.hosts
        data = hosts.data and hosts.data.absolute()
        theirs = replace(hosts, bind=None, secret_file=None, data=data)
        return pickle.dumps(msgspec.structs.replace(self._config, hosts=theirs))

    def tend(self, started: bool) -> None:
        """Before round 0, a part that ends is the end of the run. Later it is started again.

        A connection that fails is a missing host, and so is tried again for ``--wait``.
        """
        for host in range(1, len(self._addresses)) if self._config.hosts.index is None else []:
            remote = self._remotes.get(host)
            if remote is not None:
                status = remote.process.poll()
                if status == _SSH_FAILED and not started and time.monotonic() < self._last_try:
                    if host not in self._noted:
                        self._noted.add(host)
                        self._note(f"{remote.complaint()}\nIt is tried again until --wait is over.")
                elif status is not None and not started:
                    has_failed = status == 3 or remote.killer
                    raise (SimulatorError if has_failed else InputError)(remote.complaint())
                if not status or time.monotonic() < remote.started + RETRY_S:
                    continue
                if started:
                    self._look_up(host, remote)
                remote.hang_up()
                remote.end(0.0)
            self._remotes[host] = _Remote(self._config, self._told, host, self._addresses[host])

    def _look_up(self, host: int, ended: _Remote) -> None:
        """Before a part is started again, perhaps on a replacement."""
        if ended.process.returncode == _REFUSED and host not in self._refused:
            self._refused.add(host)
            self._note(f"{ended.complaint()}\nIt is tried again while the run lasts.")
        with suppress(InputError):
            self._config.hosts.current_address_of(host)
        del self._told

    def close(self) -> None:
        deadline = time.monotonic() + _ENDING_S
        for remote in self._remotes.values():
            remote.hang_up()
        for remote in self._remotes.values():
            remote.end(deadline)


class _Start(Silent):
    def __init__(self) -> None:
        self.done = False

    def started(self, controllers: int, slowdown: float) -> None:
        self.done = True


@contextmanager
def _output_kept() -> Iterator[None]:
    """Pass on only the end of what is printed, so that no print depends on the connection."""
    with tempfile.TemporaryFile() as kept, open(os.dup(2), "wb", buffering=0) as far:
        for descriptor in (1, 2):
            os.dup2(kept.fileno(), descriptor)
        try:
            yield
        finally:
            os.dup2(far.fileno(), 2)
            with suppress(OSError):
                far.write(_tail(kept))


def _tail(file: IO[bytes]) -> bytes:
    return os.pread(
        file.fileno(), _TOLD_BYTES, max(0, os.fstat(file.fileno()).st_size - _TOLD_BYTES)
    )


def main() -> None:
    """The far end: do what standard input says."""
    from gridsieve import judge
    from gridsieve.engine.cluster import commands

    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    with open(0, "rb", closefd=False) as told:
        config: RemoteConfig = pickle.load(told)  # from whoever may run any command here
        config.hosts = replace(config.hosts, index=pickle.load(told))
    start = _Start()

    def end_with_input() -> None:
        while os.read(0, 4096):
            pass
        if not start.done:
            os.kill(os.getpid(), signal.SIGTERM)

    Thread(target=end_with_input, daemon=True).start()
    out, hosts, secret = config.out, config.hosts, config.secret
    try:
        if config.scenario is not None and os.access(config.folder, os.X_OK):
            os.chdir(config.folder)
        with _output_kept(), plugins.received(config.code, "this host"):
            if config.scenario is None:
                commands.collect(out, hosts, None, secret=secret, run=config.run)
            else:
                if copy := plugins.current():
                    copy.add(config.scenario)
                verdicts = Verdicts()
                commands.run(
                    config.scenario,
                    out,
                    hosts,
                    slowdown=config.slowdown,
                    progress=start,
                    verdicts=verdicts,
                    secret=secret,
                )
                if verdicts.stood_in:
                    judge.save(verdicts.on(out) or judge.judge(out), out)
                saved = PartFile(hosts.folder(out)).saved
                if saved is not None and not saved.ended:  # an open-ended run goes on without it
                    sys.exit(3)
    except (InputError, SimulatorError, OSError) as error:
        with suppress(OSError):
            print(error, file=sys.stderr, flush=True)
        sys.exit(2 if isinstance(error, InputError) else 3)
    except KeyboardInterrupt:
        sys.exit(3)
