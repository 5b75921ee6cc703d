"""What all the cells on one host have in common."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from gridsieve import plugins
from gridsieve.engine.cluster.seat import Seat
from gridsieve.engine.live.desk import Desk
from gridsieve.engine.live.judging import LocalJudge
from gridsieve.engine.live.news import listed
from gridsieve.engine.live.part import Part
from gridsieve.engine.progress import Detached
from gridsieve.scenario.model import Scenario
from gridsieve.scenario.parts import Split
from gridsieve.system.errands import Errands


@dataclass
class RigTimes:
    usual_s: float = 0.0  # that it takes for a round's requests, or to act on them
    overdue_s: float = math.inf  # that its plant may stand still, as the rig waits to be put back


@dataclass
class Host:
    scenario: Scenario  # as it was before round 0
    split: Split
    seat: Seat
    slowdown: float | None
    progress: Detached
    desk: Desk
    judge: LocalJudge
    is_interrupted: Callable[[], bool]
    rig: RigTimes = field(default_factory=RigTimes)
    copy: plugins.Copy | None = field(default_factory=plugins.current)  # each thread must use it
    errands: Errands = field(default_factory=Errands)  # for the thread that has called the run
    started: Callable[[float], None] = lambda slowdown: None  # a cell's first round is to come
    out_of_reach: set[str] = field(default_factory=set)  # writers that can be no helpers of its own
    is_overloaded: bool = False  # by the ledger, which has given it more than its capacity

    @property
    def is_replaceable(self) -> bool:
        """Whether the run can go on without this machine."""
        return self.seat.resumes or not self.seat.alone

    def needs_room(self) -> bool:
        """Whether controllers that fill its cores could keep it from a takeover, or from saving."""
        return self.is_overloaded and self.is_replaceable

    @property
    def label(self) -> str:
        """For the start of a message."""
        return "" if self.seat.alone else f"host {self.seat.index} ({self.seat.name}): "

    def names(self, islands: Iterable[int]) -> str:
        return listed([self.scenario.islands[number].name for number in sorted(islands)])

    def part(self, epochs: dict[int, int], crew: dict[str, str]) -> Part:
        """``epochs`` is by island. ``crew`` has each writer's address, with the owner's first."""
        seat, islands = self.seat, sorted(epochs)
        writers = [seat.ledger.writers[writer] for writer in crew]
        return Part(
            self.scenario,
            self.split,
            seat.folder,
            islands,
            seat.run,
            seat.key,
            self.slowdown,
            host=list(crew).index(seat.writer),
            names=[writer.name for writer in writers],
            addresses=list(crew.values()),
            capacities=[writer.join.capacity for writer in writers],
            first_port=seat.first_port,
            wait_s=seat.wait_s,
            cell=f"island {islands[0]} epoch {epochs[islands[0]]}",
            can_go_on=self.is_replaceable,
        )
