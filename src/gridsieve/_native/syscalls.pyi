"""The system calls that a worker makes when it is late. See ``syscalls.c``."""

def place(thread: int, cores: bytes, policy: int, /) -> None:
    """Give a thread a mask of cores, and a policy unless that is -1. The kernel may refuse."""

def set_slice(thread: int, nanoseconds: int, /) -> None:
    """Ask that a thread keep a core that others want for so long. The kernel may refuse."""

def yield_core() -> None: ...
def take_sigcont() -> bool:
    """Whether that signal was pending, which it then no longer is."""

def drops(socket: int, /) -> int:
    """How many datagrams it has had no room for; -1 where the kernel does not say."""
