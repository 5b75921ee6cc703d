"""A program that screens: it gets its neighbors' values as they came, and is the node's policy."""

from collections import defaultdict
from typing import Final

from gridsieve.control.message import Message
from gridsieve.control.neighbor import (
    EXCLUDED,
    FAULTY,
    HIJACKED,
    SUSPECT,
    UNASKED,
    Finding,
    Neighbor,
)
from gridsieve.control.output import VerdictChange
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.errors import SimulatorError
from gridsieve.firmware.program import ProgramProcess, state
from gridsieve.scenario.programs import BOTH_SCREEN

_HEARINGS: Final = 45  # as many as fit into the 50 rounds in which `caught` wants a liar left out
_MARKS: Final = (
    None,
    *(Finding(verdict, "its program says so") for verdict in (SUSPECT, FAULTY, HIJACKED)),
)


class ProgramPolicy(Policy):
    """Its messages have the form of those of the island's policy, which it stands in for."""

    def __init__(self, process: ProgramProcess, replaced: Policy) -> None:
        if replaced.screens():
            raise SimulatorError(BOTH_SCREEN)
        super().__init__(replaced.site, replaced.options)
        self.listed: list[int] = []  # the neighbors in this round's line, by index
        # By slot: the rounds of the messages that were listed since others isolated their sender.
        self._shown: dict[int, set[int]] = defaultdict(set)
        self._withheld: set[int] = set()  # slots
        self.changes: list[VerdictChange] = []  # of those, for the node to record and clear
        self._process, self._replaced = process, replaced
        self._findings: dict[int, Finding | None] = {}  # by slot, from the last answer
        self._setpoint = 0.0

    def fields(self) -> tuple[str, ...]:
        return self._replaced.fields()

    def oldest_message_rounds(self) -> int:
        return self._replaced.oldest_message_rounds()

    def judge(self, own: Own, neighbor: Neighbor) -> Finding | None:
        return self.recall(own, neighbor)

    def recall(self, own: Own, neighbor: Neighbor) -> Finding | None:
        return self._findings.get(neighbor.slot)

    def note_reinstatement(self, own: Own, neighbor: Neighbor) -> None:
        if self._findings.get(neighbor.slot):
            self._findings[neighbor.slot] = UNASKED

    def prepare(self, own: Own, message: Message) -> None:
        lines = own.sample.lines
        heard = [one for one in own.neighbors if self._lists(own, one)]
        self.listed = [one.index for one in heard]
        numbers = [*state(message), len(lines), *lines, len(heard)]
        for one in heard:
            theirs = one.message
            numbers += one.index, own.round - theirs.round, theirs.est_voltage, theirs.est_share
            numbers += theirs.voltage, theirs.share, theirs.setpoint_before
        values, marks = self._process.ask(own, numbers, len(heard))
        self._setpoint, message.input_voltage, message.input_share = values
        # A mark on one that is no longer listed is out of date, but an isolation is still owed.
        self._findings = {
            slot: one if one is _MARKS[-1] else UNASKED
            for slot, one in self._findings.items()
            if one
        }
        self._findings |= {one.slot: _MARKS[mark] for one, mark in zip(heard, marks, strict=True)}

    def _lists(self, own: Own, neighbor: Neighbor) -> bool:
        """No line tells of others' isolations, so the node leaves such a liar out for it."""
        is_heard = neighbor.audible(own.round) and not (neighbor.accused or neighbor.message.flags)
        shown, sent = self._shown[neighbor.slot], neighbor.message.round
        if neighbor.on_record is not EXCLUDED:
            shown.clear()
        if (is_over := len(shown) == _HEARINGS) != (neighbor.slot in self._withheld):
            self._withheld ^= {neighbor.slot}
            word = "left_out" if is_over else "counted"
            self.changes.append(VerdictChange(own.round, neighbor.index, word, "", -1))
        if is_over or not is_heard or sent in shown:
            return False
        if neighbor.on_record is EXCLUDED:
            shown.add(sent)
        return True

    def rule(self, message: Message) -> tuple[float, float]:
        return message.input_voltage, message.input_share

    def steer(self, own: Own, message: Message) -> float:
        return self._setpoint
