"""A user's program that chooses a node's setpoint, by the protocol in docs/firmware.md."""

import errno
import fcntl
import math
import mmap
import os
import re
import select
import signal
import subprocess
import sys
import termios
import time
import weakref
from contextlib import nullcontext, suppress
from typing import Final, NamedTuple

import msgspec

from gridsieve.control.law.secondary import share_error
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened
from gridsieve.control.site import Site
from gridsieve.errors import InputError, SimulatorError
from gridsieve.firmware import debugger, files
from gridsieve.firmware.grace import GRACE_S, LOOK_S, Grace
from gridsieve.plugins import fixing
from gridsieve.scenario.model import Program, Scenario
from gridsieve.scenario.place import shown
from gridsieve.system import children, kernel

# By whether it screens, and whether it reads contacts.
_PROTOCOLS: Final = {(False, False): 1, (True, False): 2, (False, True): 3, (True, True): 4}
_MARKS: Final = range(4)
_LONGEST_ANSWER_BYTES: Final = 256
_LONGEST_SHEBANG_BYTES: Final = 256  # that Linux reads
# A wait is counted in slices, so that a pause of the node or the machine uses up only one.
_SLICES: Final = 10
_ROUND, _OWED, _NEIGHBORS, _PID, _KEEPER_PID = range(5)  # the cells that `Pipes` share
_PIPE_BYTES: Final = 65536
# The keeper leads the program's process group, and ends all of it once the far end of a pipe
# closes. So nothing outlives a run that gets SIGKILL, not even what a wrapper script has started.
# It holds the program's input open unless it is sent a line, so that no crash looks like an end.
_KEEPER: Final = ["/bin/sh", "-c", "read _ && exec >&- && read _; kill -s KILL 0"]

_encode: Final = msgspec.json.Encoder().encode  # the shortest digits that give the same double


def check(scenario: Scenario) -> None:
    """Refuse a program that could not be started. None is started here."""
    for number, program in enumerate(scenario.programs):
        path = program.command[0]
        if (copy := fixing.current()) and copy.is_whole:
            continue  # it has passed where the copy was made
        if not os.path.isfile(path):
            raise InputError(f"program[{number}].command: there is no file {path}; is it built?")
        if not os.access(path, os.X_OK):
            raise InputError(f"program[{number}].command: {path} is not executable")
        with suppress(PermissionError), open(path, "rb") as file:
            if re.match(rb"#!.*\r\n", file.read(_LONGEST_SHEBANG_BYTES)):
                raise InputError(
                    f"program[{number}].command: {path} has Windows line ends, so its #! line "
                    "names no interpreter; save it with Unix ones"
                )


def of_node(scenario: Scenario, node: str) -> Program | None:
    return next((program for program in scenario.programs if node in program.nodes), None)


def start(
    scenario: Scenario, site: Site, policy: Policy, pipes: "Pipes | None"
) -> "ProgramProcess | None":
    """This node's program, ready for its first round, if it has one."""
    if (program := of_node(scenario, site.name)) is None:
        return None
    process = ProgramProcess(pipes or Pipes(program), site, isinstance(policy, Screened))
    if pipes:
        pipes.kept = process
    return process


def dismiss(running: "list[Pipes]") -> None:
    """The run is over: close their input, and give them time to write their files and exit."""
    waits = {pipes: Grace(pipes.pid) for pipes in running if pipes.near_ends}
    if not waits:
        return
    with files.writing([word for pipes in waits for word in pipes.program.command]):
        for pipes in waits:
            pipes.end_input()
        while waits:
            for pipes, grace in list(waits.items()):
                if pipes.has_exited() or not grace.goes_on():
                    pipes.close()
                    del waits[pipes]
            time.sleep(LOOK_S)


class ProgramAnswer(NamedTuple):
    values: list[float]  # the setpoint and, if it screens, its two estimates
    marks: list[int]


class Pipes:
    """The pipes to one life of a program, and the answer that it owes.

    A live node's parent makes them, and keeps its copy. If the node is killed while it waits for
    an answer, the parent goes on with that. So no crash or pause hides a hang or a wrong answer,
    and none is delayed.
    """

    def __init__(self, program: Program) -> None:
        self.program = program
        self.stderr: int | None = None  # a descriptor for its own, in place of ours
        self.is_debugged = False
        self.kept: ProgramProcess | None = None  # beyond a live node's end, for its parent to end
        (stdin, self.input), (self.output, stdout), (keeper, leash) = (os.pipe() for _ in range(3))
        self.far_ends = [stdin, stdout, keeper]
        self.near_ends = [self.input, self.output, leash]
        self._leash = leash
        os.set_blocking(self.input, False)
        self._poll = select.poll()
        self._poll.register(self.output, select.POLLIN)
        self._shared = memoryview(mmap.mmap(-1, 40)).cast("q")  # over a fork too, like the next
        self._answer = memoryview(mmap.mmap(-1, _LONGEST_ANSWER_BYTES))  # so far, and then zeros
        self._waited_s, self._looked = 0.0, math.inf

    def close_far_ends(self) -> None:
        while self.far_ends:
            os.close(self.far_ends.pop())

    def close(self) -> None:
        self.close_far_ends()
        while self.near_ends:
            os.close(self.near_ends.pop())

    def end_input(self) -> None:
        self.near_ends.remove(self.input)
        os.close(self.input)
        with suppress(BrokenPipeError):  # it was never started
            os.write(self._leash, b"\n")

    def note_start(self, pid: int, keeper: int) -> None:
        self._shared[_KEEPER_PID], self._shared[_PID] = keeper, pid
        self.close_far_ends()

    @property
    def pid(self) -> int:
        return self._shared[_PID]

    @property
    def keeper(self) -> int:
        return self._shared[_KEEPER_PID]

    def death(self) -> SimulatorError | None:
        """If it has crashed since its last answer, and its node has not yet reaped it."""
        if (status := kernel.condition(self.pid)[1]) and not self.owes():
            return self.failure(children.ending(os.waitstatus_to_exitcode(status)))
        return None

    def has_reader(self) -> bool:
        """Whether any of its processes still has its input open."""
        poll = select.poll()
        poll.register(self.input, select.POLLERR)
        return not poll.poll(0)

    def unread_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self.input, termios.FIONREAD, bytes(4)), sys.byteorder)

    def has_exited(self) -> bool:
        """And whether all that it started have closed its output, which is discarded."""
        is_closed = bool(self._poll.poll(0)) and not os.read(self.output, _PIPE_BYTES)
        return is_closed and kernel.condition(self.pid)[0] == "Z"

    def send(self, line: bytes) -> None:
        os.write(self.input, line + b"\n")

    def send_blank(self) -> bool:
        """Its ``timeout_s`` begins. False if nothing is left to read it."""
        self._waited_s, self._looked = 0.0, time.monotonic()
        with suppress(BrokenPipeError):
            return bool(os.write(self.input, b" "))
        return False

    def expect(self, round: int, neighbors: int = 0) -> None:
        """It has been asked about this round, or greeted if that is -1."""
        self._answer[:] = bytes(_LONGEST_ANSWER_BYTES)
        self._shared[_ROUND], self._shared[_NEIGHBORS], self._shared[_OWED] = round, neighbors, True
        self._waited_s, self._looked = 0.0, time.monotonic()

    def owes(self) -> bool:
        return bool(self._shared[_OWED])

    def read(self, wait: bool) -> ProgramAnswer | None:
        """The answer, if it is whole within a slice. Raises ``EOFError`` if it never can be.

        It is owed until it has been checked, as this process may be killed at any moment.
        """
        slice_s, line = self.program.timeout_s / _SLICES, self._line()
        if not _is_whole(line) and self._poll.poll(1000 * slice_s * wait):
            if not os.readv(self.output, [self._answer[len(line) :]]):
                raise EOFError
            line = self._line()
        if _is_whole(line):
            answer = self.parse(line)
            self._shared[_OWED] = False
            return answer
        if self.has_timed_out():
            raise self.failure(
                f"gave no answer in {self.program.timeout_s:g} s. "
                "It hangs, or has not flushed a whole line"
            )
        return None

    def has_timed_out(self) -> bool:
        looked, self._looked = self._looked, time.monotonic()
        self._waited_s += min(max(self._looked - looked, 0.0), self.program.timeout_s / _SLICES)
        return self._waited_s >= self.program.timeout_s

    def _line(self) -> bytes:
        return bytes(self._answer).rstrip(b"\0")

    def parse(self, line: bytes) -> ProgramAnswer:
        round, neighbors = self._shared[_ROUND], self._shared[_NEIGHBORS]
        if round < 0:
            if line.split() != [b"ready"]:
                raise self._garbage(line, "the word ready")
            return ProgramAnswer([], [])
        names = ["setpoint", "est_voltage", "est_share"] if self.program.screens else ["setpoint"]
        with suppress(ValueError):
            echo, *rest = map(float, line.split())
            values, marks = rest[: len(names)], rest[len(names) :]
            fits = echo == round and len(rest) == len(names) + neighbors
            if fits and all(map(math.isfinite, values)) and all(m in _MARKS for m in marks):
                return ProgramAnswer(values, list(map(int, marks)))
        wanted = f"one line with {round} and a finite {', '.join(names)}"
        if self.program.screens:
            wanted += f", and then {neighbors} marks from 0 to {_MARKS[-1]}"
        raise self._garbage(line, wanted)

    def _garbage(self, line: bytes, wanted: str) -> SimulatorError:
        text = shown(line.decode(errors="replace").strip())
        return self.failure(f"answered {text}, not {wanted}. Any other output belongs on stderr")

    def failure(self, how: str, round: int | None = None) -> SimulatorError:
        """In that round, or else in the last that it was asked about."""
        round = self._shared[_ROUND] if round is None else round
        when = "at its start" if round < 0 else f"in round {round}"
        return SimulatorError(f"{when}, program {self.program.name} {how}")


class ProgramProcess:
    """One life of a program. It is killed by `close`, or once no process has its pipes."""

    def __init__(self, pipes: Pipes, site: Site, has_law: bool) -> None:
        self.pipes = pipes
        self._has_law = has_law
        self._round = -1
        self.screens = pipes.program.screens
        self._contacts = len(site.grid.contacts[site.index])
        pids: list[int] = []
        with files.starting(pipes.program.command, pids) as command:
            self._process = self._start(command)
            self._data = files.data_of(command)
            pids.append(self._process.pid)
            if pipes.is_debugged:
                debugger.await_attached(self._process.pid, site.name)
            self._exchange(-1, _greeting(site, pipes.program))

    def _start(self, command: list[str]) -> "subprocess.Popen[bytes]":
        pipes = self.pipes
        stdin, stdout, leash = pipes.far_ends
        keeper = subprocess.Popen(_KEEPER, stdin=leash, stdout=pipes.input, process_group=0)
        group = [keeper]
        self.close = weakref.finalize(self, _end, group, pipes)
        try:
            process = subprocess.Popen(
                command,
                stdin=stdin,
                stdout=stdout,
                stderr=pipes.stderr,
                process_group=keeper.pid,
                preexec_fn=debugger.permit if pipes.is_debugged else None,
            )
        except OSError as error:
            cause = f"could not be run: {error.strerror}"
            if error.errno in (errno.ENOENT, errno.ENOEXEC):
                cause += ". A script must begin with #! and the path of an installed interpreter"
            raise self._failure(cause) from None
        group.append(process)
        pipes.note_start(process.pid, keeper.pid)
        return process

    def __call__(self, own: Own, message: Message) -> float:
        """Tell it of a round, and return the setpoint that it asks for."""
        lines = own.sample.lines
        numbers: list[object] = [
            *state(message),
            message.est_voltage,
            message.est_share,
            *self._errors(own, message),
            len(lines),
            *lines,
            len(quoted := message.quoted),
        ]
        for quote in zip(
            quoted, message.quoted_ages, message.quoted_voltages, message.quoted_shares, strict=True
        ):
            numbers += quote
        return self.ask(own, numbers).values[0]

    def _errors(self, own: Own, message: Message) -> tuple[float, float]:
        """The share's error and the lift. Only the law has a board by which to hold them back."""
        if self._has_law:
            return share_error(message) if own.joined else 0.0, message.lift
        if not own.joined:
            return 0.0, 0.0
        shares = [message.est_share, *message.quoted_shares]  # `cooperative` sends its own share
        return sum(shares) / len(shares) - message.share, 1.0

    def ask(self, own: Own, numbers: list[object], neighbors: int = 0) -> ProgramAnswer:
        """Send a round's line, in which it is to mark so many neighbors."""
        if self.pipes.program.contacts:
            are_open = (own.sample.opened >> place & 1 for place in range(self._contacts))
            numbers = [*numbers, self._contacts, *are_open]
        return self._exchange(own.round, numbers, neighbors)

    def _exchange(self, round: int, numbers: list[object], neighbors: int = 0) -> ProgramAnswer:
        if round < 0:
            return self._converse(round, numbers, neighbors)
        is_first = self._round < 0  # it may open its log only now
        with files.writing(self.pipes.program.command) if is_first else nullcontext():
            answer = self._converse(round, numbers, neighbors)
        files.require_unread(self._data)
        return answer

    def _converse(self, round: int, numbers: list[object], neighbors: int) -> ProgramAnswer:
        self._round = round
        try:
            self.pipes.send(_encode(numbers)[1:-1].replace(b",", b" "))
        except BrokenPipeError:
            raise self._death("closed its input") from None
        except BlockingIOError:
            raise self._failure("does not read its input") from None
        self.pipes.expect(round, neighbors)
        answer = None
        try:
            while answer is None:
                answer = self.pipes.read(wait=True)
        except EOFError:
            raise self._death("closed its output") from None
        except SimulatorError:
            self.close()
            raise
        return answer

    def _death(self, otherwise: str) -> SimulatorError:
        try:
            return self._failure(children.ending(self._process.wait(GRACE_S)))
        except subprocess.TimeoutExpired:
            return self._failure(otherwise)

    def _failure(self, how: str) -> SimulatorError:
        self.close()
        return self.pipes.failure(how, self._round)


def _is_whole(line: bytes) -> bool:
    return b"\n" in line or len(line) == _LONGEST_ANSWER_BYTES


def state(message: Message) -> list[object]:
    """How each round's line begins."""
    return [
        message.round,
        int(message.steering),
        message.setpoint_before,
        message.voltage,
        message.share,
        int(message.at_floor),
        int(message.at_ceiling),
    ]


def _greeting(site: Site, program: Program) -> list[object]:
    grid = site.grid
    numbers: list[object] = [
        _PROTOCOLS[program.screens, program.contacts],
        site.index,
        site.round_ms,
        site.volts,
        site.amperes,
        site.make.droop,
        grid.impedances[site.index],
        grid.low_voltage,
        grid.high_voltage,
        grid.share_limit,
    ]
    if program.contacts:
        watched = grid.contacts[site.index]
        numbers += [len(watched), *(bus for breaker in watched for bus in grid.breakers[breaker])]
    return numbers


def _end(group: "list[subprocess.Popen[bytes]]", pipes: Pipes) -> None:
    """The keeper is reaped only here, so until now its group's number is nobody else's.

    What a wrapper script has started is reaped too, or its CPU time would count for nobody.
    """
    children.set_adopting(True)
    os.killpg(group[0].pid, signal.SIGKILL)
    for process in group:
        with process:
            process.kill()  # it may have left the group
    with suppress(ChildProcessError):
        while True:
            os.waitpid(-group[0].pid, 0)
    children.set_adopting(False)
    pipes.close()
