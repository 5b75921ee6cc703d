"""What the kernel says of a child or a socket, and a child's first steps."""

import fcntl
import os
import resource
import time
from contextlib import suppress
from glob import glob
from stat import S_IRUSR, S_IWUSR
from typing import NamedTuple

from gridsieve._native import syscalls
from gridsieve.system.children import set_adopting

_EXIT_CODE = 49  # its column in /proc/PID/stat, after the name
_REAPED_TICKS = slice(13, 15)  # likewise: the CPU time of the children that it has waited for
_OWN_TICKS = slice(11, 13)
_RLIMIT_LOCKS = 10  # a limit that is inherited, and that Linux no longer enforces
_ADOPTERS: list[int] = []  # of this process's ancestors


def cpu_seconds(pid: int) -> float:
    """From the clock that clock_getcpuclockid(3) names. /proc counts in steps of 10 ms."""
    return time.clock_gettime(~pid << 3 | 2)


def family_cpu_seconds(pid: int) -> float:
    """Of a process, its descendants, and those that they have reaped."""
    seconds = 0.0
    for one in family(pid):
        with suppress(OSError):  # it has just ended
            reaped = sum(map(int, _stat(f"/proc/{one}")[_REAPED_TICKS]))
            seconds += cpu_seconds(one) + reaped / os.sysconf("SC_CLK_TCK")
    return seconds


def main_thread(pid: int) -> tuple[bool, int]:
    """Whether it is stopped; and the signal that has ended it, or 0.

    ``waitpid`` tells of either only once every thread has obeyed, and one may be stuck in a disk.
    """
    now, status = condition(pid)
    return now == "T", os.WTERMSIG(status)


def condition(pid: int) -> tuple[str, int]:
    """Its ``state``, and its wait status if it is dead and not yet reaped. It may be no child."""
    with suppress(OSError):
        columns = _stat(f"/proc/{pid}")
        return columns[0].decode(), int(columns[_EXIT_CODE]) if columns[0] == b"Z" else 0
    return "Z", 0


class Thread(NamedTuple):
    state: str
    cpu_s: float


def thread(pid: int, number: int) -> Thread:
    with suppress(OSError):  # it has just been reaped
        columns = _stat(f"/proc/{pid}/task/{number}")
        ticks = sum(map(int, columns[_OWN_TICKS]))
        return Thread(columns[0].decode(), ticks / os.sysconf("SC_CLK_TCK"))
    return Thread("X", 0.0)


def stirrings(pid: int, number: int) -> int:
    """A thread's sleeps, plus its ticks in the kernel. Any loop that looks for input adds some."""
    path = f"/proc/{pid}/task/{number}"
    with suppress(OSError), open(f"{path}/status", "rb") as status:
        sleeps = next(line.split()[1] for line in status if line.startswith(b"voluntary"))
        return int(sleeps) + int(_stat(path)[_OWN_TICKS][1])
    return 0


def sleeps_in(pid: int, number: int) -> str:
    """The kernel's function in which a thread sleeps. Nothing of use where it does not say."""
    with suppress(OSError), open(f"/proc/{pid}/task/{number}/wchan", "rb", 0) as file:
        return file.read(256).decode()
    return ""


def may_await(pid: int, number: int, pipe: int) -> bool | None:
    """Whether a thread sleeps where a write to this pipe of ours may wake it.

    None if the kernel does not say: some never do, and others not in a sleep's first moments.
    It never says what a thread polls for, and may not say what it reads.
    """
    place = sleeps_in(pid, number)
    if place in ("", "0"):
        return None if thread(pid, number).state == "S" else False
    if "pipe_read" not in place and "pipe_wait" not in place:  # in a splice, or before Linux 5.6
        return "poll" in place or "select" in place
    try:
        with open(f"/proc/{pid}/task/{number}/syscall") as call:
            read = os.stat(f"/proc/{pid}/task/{number}/fd/{int(call.read().split()[1], 0)}")
    except (OSError, IndexError):
        return thread(pid, number).state == "S"
    return os.path.samestat(read, os.fstat(pipe))


def own_threads(pid: int) -> list[int]:
    with suppress(OSError):
        return list(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def state(pid: int) -> str:
    """Of its main thread, as ``ps`` shows it."""
    return _stat(f"/proc/{pid}")[0].decode()


def adopt_orphans() -> None:
    """Become the parent of any later descendant whose own parent exits."""
    set_adopting(True)
    _ADOPTERS.append(os.getpid())


def found_family() -> None:
    """Mark all later descendants with this process's id, by which ``family`` knows its orphans.

    If it adopted them itself, it could not reap them without taking a user's children too.
    """
    with suppress(OSError, ValueError):
        resource.setrlimit(_RLIMIT_LOCKS, (os.getpid(), resource.getrlimit(_RLIMIT_LOCKS)[1]))


def family(pid: int) -> dict[int, bool]:
    """A process and its descendants, and whether any thread of each has a core or waits for one."""
    return _tree(pid, {one for at in _ADOPTERS for one in children(at, at) if _founder(one) == pid})


def wants_a_core(pid: int) -> bool:
    return _tree(pid, set())[pid]


def _tree(pid: int, below: set[int]) -> dict[int, bool]:
    found = {pid: False}
    for thread in list(os.scandir(f"/proc/{pid}/task")):
        with suppress(OSError):  # it has just ended
            found[pid] |= _stat(thread.path)[0] == b"R"
        below |= children(pid, int(thread.name))
    for child in below:
        with suppress(OSError):
            found |= _tree(child, set())
    return found


def threads(pid: int) -> set[int]:
    """Of a process and of those below it."""
    return {number for one in family(pid) for number in own_threads(one)}


def _founder(pid: int) -> int:
    with suppress(OSError):
        return resource.prlimit(pid, _RLIMIT_LOCKS)[0]
    return 0


def children(pid: int, thread: int) -> set[int]:
    """The processes that one thread has started. None where the kernel does not say."""
    with suppress(OSError), open(f"/proc/{pid}/task/{thread}/children", "rb", 0) as file:
        return set(map(int, file.read().split()))
    return set()


def waited_s(pid: int) -> float:
    """For how long its main thread has waited for a core. 0 where the kernel does not say."""
    with suppress(OSError), open(f"/proc/{pid}/schedstat", "rb", 0) as file:
        return syscalls.waited_s(file.fileno())
    return 0.0


def newest_pid() -> int | None:
    """It changes whenever any process or thread starts. None where the kernel does not say."""
    with suppress(OSError, ValueError), open("/proc/sys/kernel/ns_last_pid", "rb", 0) as file:
        return int(file.read(32))
    return None


def _stat(folder: str) -> list[bytes]:
    with open(f"{folder}/stat", "rb", 0) as file:
        return file.read(4096).rpartition(b")")[2].split()


def open_files() -> dict[int, int]:
    """The flags of each of the ``open_descriptors`` that is of a regular file."""
    regular = (one for one in open_descriptors() if os.path.isfile(f"/proc/self/fd/{one}"))
    return {one: fcntl.fcntl(one, fcntl.F_GETFL) for one in regular}


def files_being_written(pid: int) -> list[str]:
    """The regular files that a process, or one that it has started, can only write to."""
    found = []
    for link in (one for member in family(pid) for one in glob(f"/proc/{member}/fd/*")):
        with suppress(OSError):  # it has just been closed
            if os.lstat(link).st_mode & (S_IRUSR | S_IWUSR) == S_IWUSR and os.path.isfile(link):
                found.append(os.readlink(link))
    return found


def read_files() -> list[int]:
    return [one for one, flags in open_files().items() if flags & os.O_ACCMODE == os.O_RDONLY]


def unshare_places() -> None:
    """Give a fork its own place in each file that it only reads."""
    for shared in read_files():
        with suppress(OSError), open(f"/proc/self/fd/{shared}", "rb", 0) as own:
            own.seek(os.lseek(shared, 0, os.SEEK_CUR))
            os.dup2(own.fileno(), shared, os.get_inheritable(shared))


def open_descriptors() -> set[int]:
    """But for the standard streams, and for the one that lists them."""
    names = os.listdir("/proc/self/fd")
    return {int(name) for name in names if os.path.lexists(f"/proc/self/fd/{name}")} - {0, 1, 2}


def close_all_but(kept: list[int]) -> None:
    """Only as far as any is open: the limit can be a billion, and each may take a call."""
    edges = [2, *sorted(kept), max(map(int, os.listdir("/proc/self/fd"))) + 1]
    for low, high in zip(edges, edges[1:], strict=False):  # noqa: RUF007
        os.closerange(low + 1, high)
