"""What a converter tells its controller."""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

CURRENT_LIMIT: Final = 1.5


@final
class Sample:
    """One round's sensor readings and the converter's own state, all per unit.

    A converter obeys ``voltage = reference - droop * share`` up to its current limit.
    ``setpoint`` is what it was last told, and ``reference`` follows that with a short lag.
    ``lines`` holds the current that leaves the bus on each of its lines, in the scenario's
    order, per unit of this converter's rated current.

    The readings are of the round's last instant. A ripple is how far one ranged within the round,
    from peak to peak; that of the lines is the greatest of theirs. It is 0 if the plant has no
    dynamics, or does not tell.

    ``opened`` has a bit for each of the node's ``grid.contacts``, set while that reads open.
    """

    def __init__(
        self,
        round: i64,
        voltage: float,
        share: float,
        reference: float,
        setpoint: float,
        lines: list[float],
        at_floor: bool = False,
        at_ceiling: bool = False,
        voltage_ripple: float = 0.0,
        share_ripple: float = 0.0,
        line_ripple: float = 0.0,
        opened: i64 = 0,
    ) -> None:
        self.round = round
        self.voltage = voltage
        self.share = share
        self.reference = reference
        self.setpoint = setpoint
        self.line_currents = vec[float]([each for each in lines])  # noqa: C416 (compiles best)
        self.at_floor = at_floor  # a tripped converter is at both of its limits
        self.at_ceiling = at_ceiling
        self.voltage_ripple = voltage_ripple
        self.share_ripple = share_ripple
        self.line_ripple = line_ripple
        self.opened = opened

    @property
    def lines(self) -> list[float]:
        return list(self.line_currents)

    def copy(self, lines: list[float]) -> "Sample":
        """Another, with these line currents."""
        return Sample(
            self.round,
            self.voltage,
            self.share,
            self.reference,
            self.setpoint,
            lines,
            self.at_floor,
            self.at_ceiling,
            self.voltage_ripple,
            self.share_ripple,
            self.line_ripple,
            self.opened,
        )


def blank_sample(lines: i64) -> Sample:
    """To be filled in."""
    return Sample(-1, 0.0, 0.0, 0.0, 0.0, [0.0] * lines)
