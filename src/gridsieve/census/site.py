"""What a controller is told when it is commissioned. Nothing here changes during a run."""

from typing import final

from mypy_extensions import i64, mypyc_attr


@final
@mypyc_attr(serializable=True)
class Feeder:
    """A line as seen from the converter at one of its ends."""

    def __init__(self, far: i64, resistance: float) -> None:
        self.far = far  # the controller at the other end, or -1 for a bus without one
        self.resistance = resistance  # as stated, per unit of the near converter


@final
@mypyc_attr(serializable=True)
class Accuracy:
    """The sensors' data sheet, per unit. Every tolerance of the screen follows from it."""

    def __init__(
        self,
        voltage_noise: float,
        current_noise: float,
        voltage_error: float,
        current_error: float,
        line_error: float,
    ) -> None:
        self.voltage_noise = voltage_noise
        self.current_noise = current_noise
        self.voltage_error = voltage_error
        self.current_error = current_error
        self.line_error = line_error


@final
@mypyc_attr(serializable=True)
class Grid:
    """An island's drawings, the same for each of its controllers. They hold no loads."""

    def __init__(
        self,
        f: i64,
        droop: float,
        accuracy: Accuracy,
        ratings: list[float],
        links: list[list[int]],
        feeders: list[list[Feeder]],
        conductance: list[float],
        phase: i64,
    ) -> None:
        self.size: i64 = len(ratings)
        self.f = f
        self.droop = droop
        self.accuracy = accuracy
        self.ratings = ratings  # kW
        self.links = links
        self.feeders = feeders
        self.conductance = conductance  # kW per unit of voltage, row by row
        self.phase = phase  # shifts the census, so that islands do not all sign at once


@final
@mypyc_attr(serializable=True)
class Site:
    """One controller's place in its island."""

    def __init__(self, grid: Grid, index: i64, name: str) -> None:
        self.grid = grid
        self.index = index
        self.name = name
        self.neighbors = grid.links[index]


@final
@mypyc_attr(serializable=True)
class Keys:
    """One controller's own secrets, and everybody's public keys."""

    def __init__(
        self, signing: bytes, links: list[bytes], public: list[bytes], operator: bytes
    ) -> None:
        self.signing = signing
        self.links = links  # by slot
        self.public = public  # by index
        self.operator = operator
