"""Finding out what a policy lets through, by trying lies on a private copy of it.

This is what knowing the code amounts to, and it works on a user's own policy as well.
"""

from typing import Final, final

from gridsieve.attacks.attack import Attack, Pair
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.sample import Sample
from gridsieve.scenario.model import Event

_VOLTAGE, _SHARE = 1.0, 0.5  # where the imagined grid rests, with no current on its lines
_BISECTIONS: Final = 8
_LEAD_IN: Final = 100  # truthful rounds, since a policy may judge nothing at first
_LONG: Final = 160  # rounds for which a lie must pass to count as one that can be kept up
_CREEP: Final = 40  # rounds over which it is brought in
_REHEARSED: Final = 6000  # of the run's first rounds, at most, are played before a trial
_HURRIED: Final = 100  # or so many while the clock runs, when long trials would cost rounds


@final
class Trials:
    """For some events of one node, which share the results: a burst is an event too.

    A lie is tried at the start of the first and the end of the last, as limits may change.
    """

    def __init__(self, events: list[Event], rounds: int, hurried: bool) -> None:
        self._first = min([event.at for event in events], default=0)
        self._until = min(max([event.until or rounds for event in events], default=0), rounds)
        self._rounds = rounds
        self._played = _HURRIED if hurried else _REHEARSED
        self._forgiven: dict[Pair, bool] = {}
        self._reached: dict[Pair, float] = {}

    def forgives(self, attack: Attack, voltage: float, share: float) -> bool:
        """Whether this lie passes once, out of the blue."""
        if (voltage, share) not in self._forgiven:
            self._forgiven[voltage, share] = all(
                self._passes(attack, voltage, share, [1.0], start) for start in self._starts(1)
            )
        return self._forgiven[voltage, share]

    def reach(self, attack: Attack, voltage: float, share: float) -> float:
        """The greatest fraction of this lie that passes for good, if it is brought in slowly."""
        if (voltage, share) not in self._reached:
            self._reached[voltage, share] = self._bisect(attack, voltage, share)
        return self._reached[voltage, share]

    def _bisect(self, attack: Attack, voltage: float, share: float) -> float:
        course = [1.0 - (1.0 - min(i / _CREEP, 1.0)) ** 2 for i in range(_LONG)]
        most = 1.0
        for start in self._starts(_LONG):
            if self._passes(attack, most * voltage, most * share, course, start):
                continue
            most, refused = 0.0, most
            for _ in range(_BISECTIONS):
                middle = (most + refused) / 2.0
                if self._passes(attack, middle * voltage, middle * share, course, start):
                    most = middle
                else:
                    refused = middle
        return most

    def _starts(self, length: int) -> list[int]:
        first = max(min(self._first, self._rounds - 1 - length), _LEAD_IN)
        return sorted({first, max(first, self._until - 1 - length)})

    def _passes(
        self, attack: Attack, voltage: float, share: float, course: list[float], start: int
    ) -> bool:
        judge = attack.new_policy()
        if not judge.site.neighbors or type(judge).judge is Policy.judge:
            return True
        own = Own(judge.site, [])
        liar = own.neighbors[0]
        sender = attack.new_policy(liar.index)
        theirs = Own(sender.site, [])
        lead_in = start - _LEAD_IN
        for round in [
            *range(min(lead_in, self._played)),
            *range(lead_in, start + len(course)),
        ]:
            part = course[round - start] if round >= start else 0.0
            _at_rest(judge, own, round)
            message = _at_rest(sender, theirs, round)
            sender.prepare(theirs, message)
            own.round = round + 1
            message.est_voltage = message.voltage = _VOLTAGE + part * voltage
            message.est_share = message.share = _SHARE + part * share
            message.reference = message.voltage + sender.site.make.droop * message.share
            liar.note_previous(liar.adopt(message, own.round, True))
            if judge.judge(own, liar) is not None and round >= lead_in:
                return False
        return True


def _at_rest(policy: Policy, own: Own, round: int) -> Message:
    """Show a policy its node in the imagined grid. Gives the node's message, not yet prepared."""
    site = policy.site
    own.round, own.joined, own.blind = round, True, False
    own.setpoint = setpoint = _VOLTAGE + site.make.droop * _SHARE
    lines = [0.0] * len(site.grid.feeders[site.index])
    own.sample = Sample(round, _VOLTAGE, _SHARE, setpoint, setpoint, lines)
    own.steady_voltage, own.steady_share = _VOLTAGE, _SHARE
    own.say(_VOLTAGE, _SHARE)
    board = own.board
    board.majority, board.median_share = True, _SHARE
    board.low_share = board.high_share = _SHARE
    for entry in board.entries:
        entry.date, entry.voltage, entry.share, entry.counted = round, _VOLTAGE, _SHARE, True
    m = Message(site.index, 1, round, round)
    m.voltage = m.lowest_voltage = m.highest_voltage = _VOLTAGE
    m.last_voltage = m.input_voltage = m.low_voltage = m.high_voltage = _VOLTAGE
    m.share = m.last_share = m.input_share = m.aim_share = m.low_share = m.high_share = _SHARE
    m.reference = m.setpoint_before = m.setpoint_after = setpoint
    m.name_fields(policy.fields())
    return m
