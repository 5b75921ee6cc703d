"""How steadily a neighbor is heard."""

from typing import Final, final

from mypy_extensions import i64

_WEIGHT: Final = 1.0 / 16.0


@final
class Trail:
    def __init__(self) -> None:
        self.flow = 0.0  # the recent share of rounds in which a timely message came
        self.heard_at: i64 = -1

    def close(self, round: i64) -> None:
        """Called once a round, when its datagrams are in."""
        self.flow += _WEIGHT * ((1.0 if self.heard_at == round else 0.0) - self.flow)
