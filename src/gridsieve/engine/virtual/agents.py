"""Agents: nodes that lie, or that mark their neighbors, as the caller says in each round.

To the engine and the judge, a liar is an attack and a detector is a policy, like any plug-in.
"""

from collections.abc import Mapping
from contextvars import ContextVar
from functools import cache
from typing import Any, NamedTuple

from gridsieve.attacks import Attack
from gridsieve.control.neighbor import Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.sample import Sample
from gridsieve.control.screened import Screened
from gridsieve.control.wire.packet import Packet

MARKS = ("trusted", "suspect", "faulty", "hijacked")


class Lie(NamedTuple):
    """What a liar adds in one round, per unit."""

    voltage: float = 0.0  # to the sample, so that its controller's messages stay consistent
    share: float = 0.0
    est_voltage: float = 0.0  # to the messages, which then contradict themselves
    est_share: float = 0.0
    setpoint: float = 0.0  # to its converter's command


class Heard(NamedTuple):
    """A neighbor's newest message, and what the node makes of that neighbor."""

    age: int
    voltage: float
    share: float
    est_voltage: float
    est_share: float
    setpoint: float
    mark: str


class Observation(NamedTuple):
    """What a node knows after a round."""

    round: int
    voltage: float  # these three as its controller was told them
    share: float
    lines: list[float]
    est_voltage: float
    est_share: float
    setpoint: float
    neighbors: dict[str, Heard]  # those that it has ever heard


ACTIONS: ContextVar[Mapping[str, Any]] = ContextVar("actions")  # of the present round, by node
_TRUTH = Lie()


def observe(own: Own, names: list[str]) -> Observation:
    """``names`` are its neighbors', by slot."""
    heard = {}
    for name, neighbor in zip(names, own.neighbors, strict=True):
        if (its := neighbor.message).round >= 0:
            values = its.voltage, its.share, its.est_voltage, its.est_share, its.setpoint_after
            heard[name] = Heard(own.round - its.round, *values, neighbor.holds.verdict)
    sample, results = own.sample, (own.est_voltage, own.est_share, own.setpoint)
    return Observation(own.round, sample.voltage, sample.share, [*sample.lines], *results, heard)


class AgentLiar(Attack):
    def _lie(self) -> Lie:
        lie: Lie = ACTIONS.get({}).get(self.site.name, _TRUTH)
        return lie

    def sense(self, sample: Sample) -> Sample:
        if (lie := self._lie()).voltage or lie.share:
            sample = sample.copy(list(sample.lines))
            sample.voltage += lie.voltage
            sample.share += lie.share
        return sample

    def tamper(self, slot: int, packet: Packet) -> None:
        lie = self._lie()
        packet.message.est_voltage += lie.est_voltage
        packet.message.est_share += lie.est_share

    def command(self) -> float | None:
        return self.setpoint + error if (error := self._lie().setpoint) else None


class Bystander(Screened):
    """``screened`` in a detector's island, whose links do not rest, as under any subclass."""


@cache
def with_detectors(base: type) -> type[Policy]:
    """The same policy, but an agent's mark on a neighbor comes before its own."""

    class AgentDetector(base):  # type: ignore[misc]
        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            self.agents_mark = self._marked

        def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
            found: Finding | None = super().judge(own, neighbor)
            return self._marked(neighbor) or found

        def recall(self, own: Own, neighbor: Neighbor) -> Finding | None:
            found: Finding | None = super().recall(own, neighbor)
            return self._marked(neighbor) or found

        def _marked(self, neighbor: Neighbor) -> Finding | None:
            marks = ACTIONS.get({}).get(self.site.name, {})
            mark = marks.get(self.site.grid.names[neighbor.index], MARKS[0])
            return None if mark == MARKS[0] else Finding(mark, "its agent says so")

    return AgentDetector
