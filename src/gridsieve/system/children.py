"""Child processes: forks of this one, and fresh interpreters. Each dies with its parent.

They talk through a socket, so they need no semaphore and no ``/dev/shm``.
"""

import ctypes
import math
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from multiprocessing.connection import Connection, wait
from multiprocessing.context import ForkProcess
from typing import Any, Self, TypeVar

from gridsieve.errors import InputError, SimulatorError
from gridsieve.system import bystanders, logs, threads
from gridsieve.system.processes import claim_interpreter, environment, import_path, python

Result = TypeVar("Result")

_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_TERMINAL_SIGNALS = signal.SIGHUP, signal.SIGINT
_LOOK_S = 0.2  # for a death that no end of a pipe tells of, as another fork may hold that end


class Ended(SimulatorError):
    """A child has ended, or has hung, before it answered."""

    def __init__(self, how: str) -> None:
        super().__init__(how)
        self.how = how

    def __str__(self) -> str:
        return f"a worker process {self.how}"


class _Daemon(ForkProcess):
    def terminate(self) -> None:
        """Python calls this at its exit, and then waits. The child may ignore SIGTERM."""
        self.kill()


class Fork:
    """A fork of this process that runs a function, with the methods of a ``subprocess.Popen``."""

    def __init__(self, function: Callable[[], object]) -> None:
        def run() -> None:
            multiprocessing.current_process().daemon = False  # so that it may have children
            reseed_numpy()
            function()

        self._process = _Daemon(target=run, daemon=True)
        with forking():
            self._process.start()
        self.pid = self._process.pid or 0

    def poll(self) -> int | None:
        if self._process.exitcode is None and not wait([self._process.sentinel], 0):
            return None
        return self.wait()

    def wait(self, timeout: float | None = None) -> int:
        if timeout is not None and not wait([self._process.sentinel], timeout):
            raise subprocess.TimeoutExpired("a fork", timeout)
        self._process.join()
        return self._process.exitcode or 0  # there is none where SIGCHLD is ignored

    def kill(self) -> None:
        self._process.kill()


class Child:
    """A process that runs a function of its end of `pipe`, and leaves Ctrl-C to its parent.

    A `fresh` interpreter has nothing of this one but its import path, the pickled function and
    the `descriptors`.
    """

    def __init__(
        self,
        function: Callable[[Connection], object],
        *,
        fresh: bool = False,
        descriptors: Sequence[int] = (),
    ) -> None:
        self.process: Fork | subprocess.Popen[bytes]
        self.pipe, far = multiprocessing.Pipe()
        parent = os.getpid()
        with far, holding_terminal_signals():
            if fresh:
                flush_output()
                self.process = subprocess.Popen(
                    [*python(__name__), str(parent), str(far.fileno())],
                    pass_fds=[far.fileno(), *descriptors],
                    env=threads.ONE | environment(),
                )
            else:
                self.process = Fork(lambda: _run(parent, function, far))
        if fresh:
            with suppress(OSError):  # it has died, and its pipe will say so
                self.pipe.send(import_path())
                self.pipe.send(function)

    def receive(self, timeout_s: float = math.inf) -> Any:
        """Its next message. Raises `Ended` if there will be none."""
        deadline = time.monotonic() + timeout_s
        try:
            while not self.pipe.poll(_LOOK_S):
                if self.process.poll() is not None and not self.pipe.poll():
                    raise EOFError
                if time.monotonic() > deadline:
                    raise Ended(f"did not return in {timeout_s:.0f} s")
            return self.pipe.recv()
        except (EOFError, OSError):
            raise Ended(ending(self.process.wait())) from None

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.pipe.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Helper(Child):
    """A child that calls functions for its parent, one at a time. It runs `begin` first."""

    def __init__(self, begin: Callable[[], object], *, fresh: bool = False) -> None:
        super().__init__(partial(_answer, begin), fresh=fresh)

    def call(
        self, function: Callable[..., Result], *arguments: object, timeout_s: float = math.inf
    ) -> Result:
        """The function's result, or its exception. A call that is cut short kills the helper."""
        request = pickle.dumps((function, arguments))
        try:
            with suppress(OSError):  # it has died, and its pipe will say so
                self.pipe.send_bytes(request)
            result: Result
            result, error = self.receive(timeout_s)
        except BaseException:
            self.process.kill()
            self.process.wait()
            raise
        if error is not None:
            raise error
        return result


def _answer(begin: Callable[[], object], pipe: Connection) -> None:
    begin()
    while True:
        request = pipe.recv_bytes()
        try:
            function, arguments = pickle.loads(request)
            answer = pickle.dumps((function(*arguments), None))
        except Exception as error:
            answer = pickle.dumps((None, portable(error)))
        flush_output()
        pipe.send_bytes(answer)


def main() -> None:
    """A fresh child. The arguments are its parent's process id and its end of the pipe."""
    parent, pipe = int(sys.argv[1]), Connection(int(sys.argv[2]))
    os.set_inheritable(pipe.fileno(), False)
    claim_interpreter()

    def receive(pipe: Connection) -> None:
        path, function = pipe.recv(), pipe.recv()  # which imports before the user's folder counts
        sys.path[:] = path
        function(pipe)

    _run(parent, receive, pipe)


def _run(parent: int, function: Callable[[Connection], object], pipe: Connection) -> None:
    die_with(parent)
    signal.set_wakeup_fd(-1)  # the caller's event loop is not to hear of this process's signals
    if signal.getsignal(signal.SIGTERM) != signal.SIG_IGN:  # else its parent goes on, and needs it
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    ignore_terminal_signals()
    threads.limit_openmp()
    with suppress(EOFError, ConnectionResetError):  # its parent has no more for it, or has died
        function(pipe)


def ignore_terminal_signals() -> None:
    for number in _TERMINAL_SIGNALS:
        signal.signal(number, signal.SIG_IGN)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _TERMINAL_SIGNALS)


@contextmanager
def holding_terminal_signals() -> Iterator[None]:
    """A child that is started in this block has them blocked, until it ignores them."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, _TERMINAL_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


def reseed_numpy(seed: int | None = None) -> None:
    """Do in a fork what Python does for ``random``, unless somebody has chosen the seed."""
    if numpy := sys.modules.get("numpy.random"):
        bits = numpy.get_bit_generator()
        entropy = getattr(bits.seed_seq, "entropy", None)
        is_the_systems = isinstance(entropy, int) and entropy >> 64  # which has 128 bits
        if is_the_systems and pickle.dumps(bits) == pickle.dumps(type(bits)(bits.seed_seq)):
            numpy.set_bit_generator(type(bits)(seed))


def die_with(parent: int) -> None:
    """Have the kernel kill this process when its parent ends, however that ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def outlive_thread() -> None:
    """Undo `die_with`, by which the end of the thread that started this process kills it too."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, 0)


def set_adopting(adopts: bool) -> None:
    """Whether this process becomes the parent of a descendant whose own parent exits."""
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, int(adopts))


@contextmanager
def forking() -> Iterator[None]:
    """Make it safe to fork in this block, whatever the caller has done, and wherever it runs."""
    flush_output()
    threads.pause_openmp()
    # A worker of multiprocessing.Pool may have no children, lest it leave orphans. Ours die too.
    process = multiprocessing.current_process()
    daemon, process.daemon = process.daemon, False
    try:
        with bystanders.spared():
            yield
    finally:
        process.daemon = daemon


def flush_output() -> None:
    """Write out what Python and native code have printed, also to their logs."""
    logs.flush([sys.stdout, sys.stderr, *logs.FLUSHED])
    ctypes.CDLL(None).fflush(None)


def ending(status: int | None) -> str:
    """How a process ended, from its exit code."""
    if status is None:
        return "ended"
    if status == -signal.SIGKILL:
        return "was killed; is memory short?"
    if status < 0:
        return f"crashed: {signal.strsignal(-status)}"
    return f"exited with status {status}"


def portable(error: BaseException) -> BaseException:
    """An exception that the parent can raise in its place."""
    trace = "".join(traceback.format_exception(error)).rstrip()
    if not isinstance(error, OSError | InputError | SimulatorError | KeyboardInterrupt):
        error.add_note(f"In a worker process:\n{trace}")
    try:
        pickle.loads(pickle.dumps(error))
    except Exception:
        return SimulatorError(trace)
    return error
