"""What all the cells on one host have in common."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.desk import Desk
from gridsieve.engine.live.judging import LocalJudge
from gridsieve.engine.live.part import Part
from gridsieve.engine.progress import Detached
from gridsieve.scenario.model import Scenario


@dataclass
class RigTimes:
    usual_s: float = 0.0  # that it takes for a round's requests, or to act on them
    overdue_s: float = math.inf  # that its plant may stand still, as the rig waits to be put back


@dataclass
class Host:
    scenario: Scenario  # as it was before round 0
    seat: Seat
    slowdown: float | None
    progress: Detached
    desk: Desk
    judge: LocalJudge
    is_interrupted: Callable[[], bool]
    rig: RigTimes = field(default_factory=RigTimes)
    started: Callable[[float], None] = lambda slowdown: None  # a cell's first round is to come

    @property
    def is_replaceable(self) -> bool:
        """Whether the run can go on without this machine."""
        return self.seat.resumes or not self.seat.alone

    def part(self, islands: list[int]) -> Part:
        """Of a cell that runs here alone."""
        seat = self.seat
        part = Part(self.scenario, seat.folder, islands, seat.run, seat.key, self.slowdown)
        part.names, part.addresses = [seat.name], [seat.address]
        part.first_port, part.wait_s = seat.first_port, seat.wait_s
        return part
