"""Start the other hosts' parts from host 0, through ssh.

The scenario and the secret travel on standard input, so neither shows in a command line. That
pipe stays open, and a part ends when it closes: no part outlives the command that started it.
"""

import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Thread

import msgspec

from gridsieve.engine.live import crew
from gridsieve.engine.live.hosts import Hosts, is_local
from gridsieve.engine.live.part import Part
from gridsieve.errors import InputError, SimulatorError
from gridsieve.scenario.model import Scenario
from gridsieve.workers import die_with

RETRY_S = 2.0
_SSH_OPTIONS = ["-T", "-o", "BatchMode=yes", "-o", "ConnectTimeout=10"]


class Errand(msgspec.Struct):
    scenario: Scenario
    out: Path
    hosts: Hosts
    slowdown: float | None
    secret: bytes


class _Remote:
    def __init__(self, part: Part, host: int) -> None:
        hosts = part.hosts
        self.label = hosts.label(host)
        self.started = time.monotonic()
        command = crew.python("remote", hosts.remote_python or sys.executable)
        environment = None
        if hosts.ssh is None and is_local(part.addresses[host]):
            environment = crew.environment()
        else:
            ssh = shlex.split(hosts.ssh or "ssh")
            command = [*ssh, *_SSH_OPTIONS, hosts.names[host], shlex.join(["exec", *command])]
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
                preexec_fn=partial(die_with, os.getpid()),
            )
        except OSError as error:
            self._output.close()
            raise InputError(f"--ssh: cannot run {command[0]}: {error.strerror}") from None
        data = hosts.data and hosts.data.absolute()
        theirs = replace(hosts, index=host, bind=None, secret_file=None, data=data)
        errand = Errand(part.scenario, part.out, theirs, part.slowdown, part.secret)
        line = msgspec.json.encode(errand, enc_hook=str) + b"\n"
        Thread(target=self._send, args=(line,), daemon=True).start()

    def _send(self, line: bytes) -> None:
        assert self.process.stdin is not None
        with suppress(OSError, ValueError):  # its exit status tells why it does not read
            while line:
                line = line[self.process.stdin.write(line) :]

    def complaint(self) -> str:
        self._output.seek(0)
        text = self._output.read()[-2000:].decode(errors="replace").strip()
        return f"{self.label} ended with status {self.process.returncode}: {text}"

    def hang_up(self) -> None:
        assert self.process.stdin is not None
        self.process.stdin.close()

    def end(self, deadline: float) -> None:
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(max(0.0, deadline - time.monotonic()))
        self.process.kill()
        self.process.wait()
        self._output.close()


class Remotes:
    """The parts that this command has started. With ``--host-index`` there are none."""

    def __init__(self, part: Part) -> None:
        self._part = part
        self._remotes: dict[int, _Remote] = {}

    def start(self) -> None:
        if self._part.hosts.index is None:
            for host in range(1, len(self._part.hosts.names)):
                self._remotes[host] = _Remote(self._part, host)

    def check(self) -> None:
        """Before round 0, a part that ends is the end of the run."""
        for remote in self._remotes.values():
            if (status := remote.process.poll()) is not None:
                raise (SimulatorError if status == 3 else InputError)(remote.complaint())

    def revive(self) -> None:
        """After round 0, a part that has died is started again, and rejoins."""
        for host, remote in self._remotes.items():
            if remote.process.poll() and time.monotonic() > remote.started + RETRY_S:
                remote.hang_up()
                remote.end(0.0)
                self._remotes[host] = _Remote(self._part, host)

    def close(self) -> None:
        deadline = time.monotonic() + 0.7
        for remote in self._remotes.values():
            remote.hang_up()
        for remote in self._remotes.values():
            remote.end(deadline)


def main() -> None:
    """The far end: run one part, as the first line of standard input says."""
    from gridsieve.engine.live.launcher import Launcher

    with open(0, "rb", closefd=False) as told:
        errand = msgspec.json.decode(told.readline(), type=Errand, dec_hook=lambda to, x: to(x))

    def end_with_input() -> None:
        while os.read(0, 4096):
            pass
        os.kill(os.getpid(), signal.SIGTERM)

    Thread(target=end_with_input, daemon=True).start()
    try:
        part = Part(errand.scenario, errand.out, errand.hosts, errand.slowdown, errand.secret)
        Launcher(part, None).run()
    except (InputError, SimulatorError) as error:
        print(error, file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 3)
    except KeyboardInterrupt:
        sys.exit(3)
