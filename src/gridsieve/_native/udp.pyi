"""A worker's UDP socket, with one system call for each direction. See ``udp.c``."""

BATCH: int

class Port:
    """Sends to a list of addresses, and takes datagrams from anywhere. It owns the socket."""

    def __init__(self, descriptor: int, addresses: list[tuple[str, int]], /) -> None: ...
    def receive(self) -> list[bytes]:
        """What has arrived."""

    def land(self, frames: list[memoryview], /) -> int:
        """Put a datagram into each of up to ``BATCH`` frames' buffers, and say how many there were.

        One that does not fit leaves its frame empty.
        """

    def spilled(self, place: int, /) -> bytes:
        """The datagram of a frame that has just been left empty."""

    def send(self, datagrams: list[tuple[int, bytes]], frames: list[memoryview] = ..., /) -> None:
        """Send each datagram, then each frame that is not empty, to the address with its index.

        One that finds no room is lost.
        Any other error is raised once the rest are out, with the address as its file name.
        """
