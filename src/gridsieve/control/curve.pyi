TABLE_BYTES: int

def tabulate(public_key: bytes, /) -> bytes | None:
    """The table of a key's multiples, or None if the bytes are no key."""

def check(table: bytes | memoryview, signature: bytes, challenge: bytes, /) -> bool:
    """Whether R is [S]B - [challenge]A, and not of small order. Both scalars must be reduced."""
