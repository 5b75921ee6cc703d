"""What a process has seen, on its way into the host's log. ``gathering.measured`` reads it."""

from __future__ import annotations

from collections.abc import Callable
from typing import Final, final

import msgspec

from gridsieve.errors import SimulatorError
from gridsieve.records.observations import Note, Observation
from gridsieve.system.rounds import TIMELY_ROUNDS

# What goes on is told piece by piece, as its witness may be killed.
RETELL_ROUNDS: Final = TIMELY_ROUNDS


@final
class Observer:
    """``address`` is this host's own, if the run has no other."""

    def __init__(self, write: Callable[[bytes], object], address: str) -> None:
        self._write = write
        self._address = address
        self._troubles: set[str] = set()

    def tell(self, observation: Observation) -> None:
        self._write(msgspec.json.encode(observation) + b"\n")

    def unsent(self, round: int, error: OSError) -> None:
        """That is measured as a loss, since a host may lose its address. Loopback may not fail."""
        text = f"cannot send to {error.filename}: {error.strerror}"
        if error.filename == self._address:
            raise SimulatorError(text)
        if text not in self._troubles:
            self._troubles.add(text)
            self.tell(Note(round, text))
