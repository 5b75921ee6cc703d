"""Finding out what a policy lets through, by trying lies on a private copy of it.

This is what knowing the code amounts to, and it works on a user's own policy as well.
"""

from typing import Final

from gridsieve.attacks.attack import Attack
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.sample import Sample

_VOLTAGE, _SHARE = 1.0, 0.5  # where the imagined grid rests, with no current on its lines
_BISECTIONS: Final = 8
_LEAD_IN: Final = 100  # truthful rounds, since a policy may judge nothing at first
_LONG: Final = 160  # rounds for which a lie must pass to count as one that can be kept up
_CREEP: Final = 40  # rounds over which it is brought in


def forgives(attack: Attack, voltage: float, share: float) -> bool:
    """Whether this lie passes once, out of the blue."""
    return all(_passes(attack, voltage, share, [1.0], start) for start in _starts(attack, 1))


def reach(attack: Attack, voltage: float, share: float) -> float:
    """The greatest fraction of this lie that passes for good, if it is brought in slowly."""
    course = [1.0 - (1.0 - min(i / _CREEP, 1.0)) ** 2 for i in range(_LONG)]
    most = 1.0
    for start in _starts(attack, _LONG):
        if _passes(attack, most * voltage, most * share, course, start):
            continue
        most, refused = 0.0, most
        for _ in range(_BISECTIONS):
            middle = (most + refused) / 2.0
            if _passes(attack, middle * voltage, middle * share, course, start):
                most = middle
            else:
                refused = middle
    return most


def _starts(attack: Attack, rounds: int) -> list[int]:
    """A trial of so many rounds is made at both ends of the event, as limits may change."""
    first = max(attack.event.at, _LEAD_IN)
    return sorted({first, max(first, attack.last_round() - rounds)})


def _passes(attack: Attack, voltage: float, share: float, course: list[float], start: int) -> bool:
    judge = attack.new_policy()
    if not judge.site.neighbors or type(judge).judge is Policy.judge:
        return True
    own = Own(judge.site, [])
    liar = own.neighbors[0]
    sender = attack.new_policy(liar.index)
    theirs = Own(sender.site, [])
    lead_in = start - _LEAD_IN
    for round in [
        *range(min(lead_in, attack.rehearsed_rounds)),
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
