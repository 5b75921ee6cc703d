"""Shared memory and the clock, reached without making an object. See ``memory.c``."""

from typing import Any

LAP: int

class Copier:
    """Each call makes the moves: an offset in the target, one in the source, and a size."""

    def __init__(
        self, target: object, source: object, moves: tuple[tuple[int, int, int], ...], /
    ) -> None: ...
    def __call__(self) -> None: ...

def copy(target: memoryview[Any], source: memoryview[Any], /) -> None: ...
def append(
    ring: memoryview[Any], count: memoryview[Any], /, *parts: bytes | memoryview | int
) -> None:
    """Write on from ``count`` bytes, modulo the ring's size, and only then raise that count.

    A second cell may have the count up to which all is read. If the two are equal, this starts
    over at the ring's first byte, and flips the count's ``LAP`` bit.
    A number after the parts is the most bytes to take of each.
    """

def pack_objects() -> None:
    """Have this process make its next objects side by side, and not in the gaps of older ones."""

def reserve_pages() -> None:
    """Before the first ``pack_objects``: take adjacent pages for those, if the kernel has them."""

def trim_pages() -> None:
    """Give back those that are still unused."""

def add_lines(lines: bytes, objects: list[object], arrays: list[memoryview], /) -> bytes:
    """A longer list of cache lines: also the heads of these objects, and all of these arrays."""

def fetch(lines: bytes, /) -> None: ...
def expect(lines: bytes, /) -> None:
    """Fetch them after each sleep."""

def sleep_until(seconds: memoryview[Any], keep_gil: bool = False, /) -> None:
    """Sleep until this double on the monotonic clock, and replace it with the time of waking."""

def yield_until(seconds: memoryview[Any], keep_gil: bool = False, /) -> None:
    """The same, after all who wait for this core have had it. If that takes longer, no sleep."""

def lift(level: memoryview[Any], value: float, /) -> None:
    """Set the first of two shared doubles, and wake those who wait for it. It uses the second."""

def sleep_below(level: memoryview[Any], value: float, keep_gil: bool, /) -> None:
    """Sleep until ``lift`` has brought that double to this value."""

def collapse_library(method: object, /) -> bool:
    """Ask for huge pages for the code of the library that has this method. True if it got them."""
