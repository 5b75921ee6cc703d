"""System calls of a worker that is late, or that times a user's code. See ``syscalls.c``."""

def place(thread: int, cores: bytes, policy: int, /) -> None:
    """Give a thread a mask of cores, and a policy unless that is -1. The kernel may refuse."""

def set_slice(thread: int, nanoseconds: int, /) -> None:
    """Ask that a thread keep a core that others want for so long. The kernel may refuse."""

def core() -> int:
    """The one on which the calling thread runs."""

def take_sigcont() -> bool:
    """Whether that signal was pending, which it then no longer is."""

def drops(socket: int, /) -> int:
    """How many datagrams it has had no room for; -1 where the kernel does not say."""

def sleeps() -> int:
    """How often the calling thread has given up its core to wait for something."""

def waited_s(schedstat: int, /) -> float:
    """For a core, by a thread's open ``/proc/ID/schedstat``. 0 once the thread has ended."""

def is_alone(tasks: int, threads: int, /) -> bool:
    """Whether this process has just so many threads, and has never had a child.

    ``tasks`` is its open ``/proc/self/task``. False where the kernel does not say.
    """
