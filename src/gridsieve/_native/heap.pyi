"""A controller's own heap: compact, and fetched in one sweep when it wakes. See ``heap.c``."""

def adopt() -> None:
    """From now on, allocate this process's small objects in its own heap, until that is full."""

def warm() -> None:
    """Ask the processor to fetch the heap, without waiting for it."""
