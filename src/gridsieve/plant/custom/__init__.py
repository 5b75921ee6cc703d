"""What a user's own plant is written against, in volts and amperes. See docs/custom-plant.md.

Lists by bus follow ``Island.bus_order``, which has the converters' buses first. So a converter and
its bus have one index. Lists by line follow ``Island.lines``.
"""

from collections.abc import Collection
from typing import Any, NamedTuple

from gridsieve.scenario.model import Island

__all__ = ["CustomPlant", "Inputs", "Outputs", "Setup"]

MOST_SNAPSHOT = 1 << 20  # bytes, as each segment of a log has one


class Setup(NamedTuple):
    island: Island  # as the scenario states it
    round_s: float
    seed: int
    options: dict[str, Any]  # the island's ``plant_options``


class Inputs(NamedTuple):
    """What holds during one round.

    At V volts, a bus draws ``load_w / V + load_a + load_siemens * V`` amperes.
    """

    round: int
    setpoint_v: list[float]  # by converter: the voltage of its droop line at no current
    min_a: list[float]  # by converter; both limits are 0 while it is tripped
    max_a: list[float]
    load_w: list[float]  # by bus; negative generates
    load_a: list[float]
    load_siemens: list[float]
    closed: list[bool]  # by line


class Outputs(NamedTuple):
    """The true values at the end of a round. Lists and NumPy's arrays will both do."""

    voltage_v: Collection[float]  # by bus
    current_a: Collection[float]  # by converter, into its bus
    line_a: Collection[float]  # by line, from its start to its end
    # By converter. Left out, it is at a limit once its current has reached ``min_a`` or ``max_a``.
    at_floor: Collection[bool] | None = None
    at_ceiling: Collection[bool] | None = None
    # The extremes within the round, by bus and by converter. Left out, only its end counts.
    lowest_v: Collection[float] | None = None
    highest_v: Collection[float] | None = None
    lowest_a: Collection[float] | None = None
    highest_a: Collection[float] | None = None
    # By bus: the loads that it adds to those of its ``Inputs``. Changing those in place does too.
    own_load_w: Collection[float] | None = None
    own_load_a: Collection[float] | None = None
    own_load_siemens: Collection[float] | None = None


class CustomPlant:
    """Subclass this. Each island of each run gets an instance of its own."""

    def __init__(self, setup: Setup) -> None:
        self.setup = setup

    def step(self, inputs: Inputs) -> Outputs:
        """Let ``setup.round_s`` pass under these inputs."""
        raise NotImplementedError(f"{type(self).__name__} has no step method")

    def snapshot(self) -> bytes | None:
        """All that must outlast a restart of its host. A live run asks for it between two steps."""
        return None

    def restore(self, snapshot: bytes) -> None:
        """Carry on from an earlier instance's snapshot. This comes before the first step."""
        raise NotImplementedError(f"{type(self).__name__} has snapshot, and no restore method")

    def close(self) -> None:
        """No step will follow. A run that fails, or whose machine does, may not call it."""
