"""The live engine's UDP port on the standard library, which ``engine/live/udp.c`` replaced.

journal/live-cost.md has the figures.
"""

import socket
import time
from contextlib import suppress

MOST_AT_ONCE = 4096


class Port:
    """Sends to a fixed list of addresses, and takes datagrams from anywhere. Never blocks."""

    def __init__(self, descriptor: int, addresses: list[tuple[str, int]]) -> None:
        self._socket = socket.socket(fileno=descriptor)
        self._addresses = addresses

    def receive(self, due: float) -> list[bytes]:
        """Sleep until this time on the monotonic clock, then take what has arrived."""
        time.sleep(max(0.0, due - time.monotonic()))
        datagrams: list[bytes] = []
        with suppress(OSError):
            while len(datagrams) < MOST_AT_ONCE:
                datagrams.append(self._socket.recv(65536, socket.MSG_DONTWAIT))
        return datagrams

    def send(self, datagrams: list[tuple[int, bytes]]) -> None:
        """Send each datagram to the address with its index. One that cannot leave is lost."""
        for slot, datagram in datagrams:
            with suppress(OSError):
                self._socket.sendto(datagram, socket.MSG_DONTWAIT, self._addresses[slot])
