"""A worker's UDP socket, with one system call for each direction. See ``udp.c``."""

class Port:
    """Sends to a fixed list of addresses, and takes datagrams from anywhere. It owns the socket."""

    def __init__(self, descriptor: int, addresses: list[tuple[str, int]], /) -> None: ...
    def receive(self, due: float, /) -> list[bytes]:
        """Sleep until this time on the monotonic clock, then take what has arrived."""

    def send(self, datagrams: list[tuple[int, bytes]], /) -> None:
        """Send each datagram to the address with its index. One that finds no room is lost.

        Any other error is raised once the rest are out, with the address as its file name.
        """
