"""Which writers one host watches, and for how long each has been silent. There is no I/O here."""

from collections.abc import Iterable
from dataclasses import dataclass

_WIDENING = 4


@dataclass
class Pulse:
    length: int | None = None  # None until the first look
    has_grown: bool = False
    silent_s: float = 0.0

    def see(self, length: int) -> None:
        """Silence counts from a look that the store has answered."""
        if length != self.length:
            self.has_grown = self.length is not None
            self.length, self.silent_s = length, 0.0


class Watch:
    """A host watches the writer before it on the ring, and looks past those that are silent.

    So it reads one log in a sound fleet of any size, and finds n dead ones in log n looks.
    """

    def __init__(self, quiet_s: float) -> None:
        self._quiet_s = quiet_s  # a sound writer's log grows within this
        self._looked_s = 0.0
        self._pulses: dict[str, Pulse] = {}

    def widen(self, before: Iterable[tuple[str, bool]], now_s: float) -> dict[str, Pulse]:
        """Those to look at now. ``before`` has each writer, and whether it watches the next."""
        for pulse in self._pulses.values():
            pulse.silent_s += now_s - self._looked_s
        self._looked_s = now_s
        watched: dict[str, Pulse] = {}
        reach = 1
        for writer, is_watching in before:
            pulse = watched[writer] = self._pulses.get(writer, Pulse())
            if pulse.silent_s > self._quiet_s or not is_watching:
                reach += _WIDENING
            elif pulse.has_grown or len(watched) >= reach:
                break
        self._pulses = watched
        return watched
