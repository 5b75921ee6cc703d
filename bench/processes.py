"""Commands as a user runs them, and what the kernel says of their processes."""

import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass

LOOK_S = 0.01


class FailedError(Exception):
    """A command ended in a way that leaves nothing to measure."""


@dataclass(frozen=True)
class Finished:
    status: int
    output: str
    launched_unix: float
    seconds: float
    cpu_seconds: float  # with the processes that it has waited for
    peak_mib: float  # the resident size of its largest process


def run(
    *words: object,
    cores: int | None = None,
    first_core: int = 0,
    watch: Callable[[int], None] | None = None,
    allowed: tuple[int, ...] = (0,),
) -> Finished:
    """Run a command on so many ``cores``. ``watch`` is given its id while it runs."""
    mine = sorted(os.sched_getaffinity(0))[first_core:]
    command = list(map(str, words))
    pinned = ["taskset", "-c", ",".join(map(str, mine[:cores])), *command]
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
        launched, began = time.time(), time.monotonic()
        with subprocess.Popen(pinned, stdout=output, stderr=errors) as process:
            while True:
                ended, status, usage = os.wait4(process.pid, os.WNOHANG if watch else 0)
                if ended or watch is None:
                    break
                watch(process.pid)
                time.sleep(LOOK_S)
            process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - began
        output.seek(0)
        errors.seek(0)
        if process.returncode not in allowed:
            said = (errors.read() + output.read())[-600:]
            raise FailedError(f"{' '.join(command)} ended with {process.returncode}:\n{said}")
        cpu_s, peak_mib = usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024
        return Finished(process.returncode, output.read(), launched, seconds, cpu_s, peak_mib)


def without_hastening() -> tuple[str, ...]:
    """The words before a command that is not to raise any priority."""
    drop = ("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice")
    return ("prlimit", "--nice=0", *(drop if os.geteuid() == 0 else ()))


def cpu_seconds(pid: int) -> float:
    """User and system time of all of a process's threads, from its clock_getcpuclockid(3)."""
    return time.clock_gettime(~pid << 3 | 2)


def cores() -> int:
    return len(os.sched_getaffinity(0))
