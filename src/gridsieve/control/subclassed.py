"""Calls a user's subclass of ``Screened`` only for the methods that it overrides.

Compiled code reaches each method of an interpreted subclass through the interpreter, even one that
is inherited. A round makes about twenty such calls.
"""

from typing import final

from gridsieve.control.message import Message
from gridsieve.control.neighbor import Finding, Neighbor
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.screened import Screened


def direct(policy: Policy) -> Policy:
    """The policy itself, or a stand-in that gives the same answers sooner."""
    if isinstance(policy, Screened) and type(policy) is not Screened:
        return Subclassed(policy)
    return policy


@final
class Subclassed(Policy):
    def __init__(self, policy: Screened) -> None:
        super().__init__(policy.site, policy.options)
        self.keeps_messages = policy.keeps_messages
        self.quotes_truly = policy.quotes_truly
        self.is_users_detector = policy.is_users_detector
        self.agents_mark = policy.agents_mark
        self._policy = policy
        self._attributes: dict[str, object] = getattr(policy, "__dict__", {})

    def screens(self) -> bool:
        return self._policy.screens()

    def oldest_message_rounds(self) -> int:
        return self._policy.oldest_message_rounds()

    def fields(self) -> tuple[str, ...]:
        return self._policy.fields()

    def gate_slack(self) -> tuple[float, float]:
        return self._policy.gate_slack()

    def note_reinstatement(self, own: Own, neighbor: Neighbor) -> None:
        self._policy.note_reinstatement(own, neighbor)

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        if self._overrides("judge"):
            return self._policy.judge(own, neighbor)
        return Screened.judge(self._policy, own, neighbor)

    def recall(self, own: Own, neighbor: Neighbor) -> Finding | None:
        if self._overrides("recall"):
            return self._policy.recall(own, neighbor)
        return Screened.recall(self._policy, own, neighbor)

    def prepare(self, own: Own, message: Message) -> None:
        if self._overrides("prepare"):
            self._policy.prepare(own, message)
        else:
            Screened.prepare(self._policy, own, message)

    def rule(self, message: Message) -> tuple[float, float]:
        if self._overrides("rule"):
            return self._policy.rule(message)
        return Screened.rule(self._policy, message)

    def report(self, message: Message) -> tuple[float, float]:
        if self._overrides("report"):
            return self._policy.report(message)
        return Screened.report(self._policy, message)

    def steer(self, own: Own, message: Message) -> float:
        if self._overrides("steer"):
            return self._policy.steer(own, message)
        return Screened.steer(self._policy, own, message)

    def redo_setpoint(self, message: Message) -> float:
        if self._overrides("redo_setpoint"):
            return self._policy.redo_setpoint(message)
        return Screened.redo_setpoint(self._policy, message)

    def _overrides(self, method: str) -> bool:
        """It is asked at each call, as a policy may replace a method at any time."""
        if method in self._attributes:
            return True
        return getattr(type(self._policy), method) is not getattr(Screened, method)
