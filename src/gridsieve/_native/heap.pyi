"""A controller's own heap, which keeps its objects side by side. See ``heap.c``."""

def adopt() -> None:
    """From now on, allocate this process's small objects in its own heap, until that is full."""
