"""Finding out what a policy lets through, by trying lies on a private copy of it.

This is what knowing the code amounts to, and it works on a user's own policy as well.
"""

from bisect import bisect
from collections.abc import Callable
from math import inf, sin, sqrt
from typing import Final, final

from gridsieve.attacks.attack import Attack, Pair
from gridsieve.control.message import Message
from gridsieve.control.own import Own
from gridsieve.control.policy import Policy
from gridsieve.control.sample import Sample
from gridsieve.scenario.model import Event

Lie = tuple[float, float, float, float]  # in the estimates of voltage and share, and the readings

_VOLTAGE, _SHARE = 1.0, 0.5  # where the imagined grid rests, with no current on its lines
_BISECTIONS: Final = 8
_LEAD_IN: Final = 100  # truthful rounds, since a policy may judge nothing at first
_LONG: Final = 160  # rounds for which a lie must pass to count as one that can be kept up
_CREEP: Final = 40  # rounds over which it is brought in
_REHEARSED: Final = 6000  # of the run's first rounds, at most, are played before a trial
_HURRIED: Final = 100  # or so many while the clock runs, when long trials would cost rounds
_SHORT_LEAD_IN: Final = 20  # likewise
_RETREAT: Final = 0.8  # what is left of a lie after each objection to it
_APART: Final = 1e-7  # from each imagined node's values to the next one's


@final
class Trials:
    """For some events of one node, which share the results: a burst is an event too.

    A lie is sized at the start of the first and, unless hurried, the end of the last. A scout then
    tells it throughout, ahead of the run, and takes back as much as a detector objects to.
    An objection that the truth meets too is to the imagined grid, and says nothing of the lie.
    """

    def __init__(
        self, events: list[Event], rounds: int, hurried: bool, on_trial: Callable[[], object] = int
    ) -> None:
        self._on_trial = on_trial
        self._first = min([event.at for event in events], default=0)
        self._until = min(max([event.until or rounds for event in events], default=0), rounds)
        self._rounds = rounds
        self._played = _HURRIED if hurried else _REHEARSED
        self._hurried, self._lead_in = hurried, _SHORT_LEAD_IN if hurried else _LEAD_IN
        # A copy that is not shown all rounds may raise where no real one would.
        self.skips_rounds = hurried or self._until > _REHEARSED
        self.has_failed = False  # one has, so no trial tells anything
        self._forgiven: dict[Lie, bool] = {}
        self._reached: dict[Lie, float] = {}
        self._dragged: dict[Lie, float] = {}
        self._scouts: dict[Lie, list[_Trial]] = {}  # each with one that hears the truth

    def forgives(self, attack: Attack, lie: Lie, rounds: int = 1) -> bool:
        """Whether this lie passes for so many rounds, out of the blue."""
        if lie not in self._forgiven:
            self._forgiven[lie] = True
            for start in self._starts(rounds):
                trial, control = self._trial(attack, lie, start), self._trial(attack, lie, start)
                if any(trial.objects(1.0) > control.objects(0.0) for _ in range(rounds)):
                    self._forgiven[lie] = False
        return self._forgiven[lie]

    def reach(self, attack: Attack, lie: Lie) -> float:
        """The greatest fraction of this lie that passes for good, if it is brought in slowly."""
        if lie not in self._reached:
            self._reached[lie] = self._bisect(attack, lie)
        return self._reached[lie]

    def drag(self, attack: Attack, lie: Lie) -> float:
        """How many times its reach this lie may grow, as all other estimates follow it."""
        if lie not in self._dragged:
            reach, times = self.reach(attack, lie), 1.0
            while 0.0 < times * reach < 1.0 and all(
                self._trial(attack, lie, start, followed=True).passes(2.0 * times * reach)
                for start in self._starts(_LONG)
            ):
                times *= 2.0
            self._dragged[lie] = times if times * reach < 1.0 else inf
        return self._dragged[lie]

    def scout(self, attack: Attack, lie: Lie) -> float:
        """The fraction of this lie that passes for the time being. Call it once in each round."""
        is_new = lie not in self._scouts
        if is_new:
            self._scouts[lie] = [self._trial(attack, lie, self._starts(_LONG)[0]) for _ in range(2)]
        trial, control = self._scouts[lie]
        trial.round = control.round = max(trial.round, attack.round)
        goal = self._played if is_new else min(trial.round + 2, attack.round + _LONG)
        while trial.link and trial.round < min(goal, self._until - 1):
            lies = trial.link.liar.doubt is None  # an objection that lingers counts only once
            if trial.objects(trial.crept() if lies else 0.0) > control.objects(0.0) and lies:
                trial.size *= _RETREAT
                trial.retreats.append(trial.round)
                trial.link.judge.note_reinstatement(trial.link.own, trial.link.liar)
        return _RETREAT ** bisect(trial.retreats, attack.round + _LONG)

    def _bisect(self, attack: Attack, lie: Lie) -> float:
        most = 1.0
        for start in self._starts(_LONG):
            if self._trial(attack, lie, start).passes(most):
                continue
            most, refused, untried = 0.0, most, most
            for _ in range(_BISECTIONS):
                middle = (most + refused) / 2.0
                if self._trial(attack, lie, start).passes(middle):
                    most = middle
                else:
                    refused = middle
            if not (most or self._trial(attack, lie, start).passes(0.0)):
                most = untried
        return most

    def _starts(self, length: int) -> list[int]:
        first = max(min(self._first, self._rounds - 1 - length), _LEAD_IN)
        return [first] if self._hurried else sorted({first, max(first, self._until - 1 - length)})

    def _trial(self, attack: Attack, lie: Lie, start: int, followed: bool = False) -> "_Trial":
        """A new detector that has heard the truth up to this round."""
        self._on_trial()
        judge, lead_in = attack.new_policy(), start - self._lead_in
        if not judge.site.neighbors or type(judge).judge is Policy.judge:
            return _Trial(self, None, lie, start)
        trial = _Trial(self, _Link(attack, judge, followed), lie, start)
        for round in [*range(min(lead_in, self._played)), *range(lead_in, start)]:
            trial.round = round
            trial.objects(0.0)
        return trial


@final
class _Trial:
    """One lie, told to any detector that there is. False readings do not creep in, but jump."""

    def __init__(self, trials: Trials, link: "_Link | None", lie: Lie, start: int) -> None:
        self._trials, self.link, self._lie, self._start = trials, link, lie, start
        self.round, self.size = start, 1.0
        self.retreats: list[int] = []  # the rounds in which it has shrunk

    def crept(self) -> float:
        return 1.0 - (1.0 - min((self.round - self._start) / _CREEP, 1.0)) ** 2

    def passes(self, size: float) -> bool:
        self.size = size
        return not (self.link and any(self.objects(self.crept()) for _ in range(_LONG)))

    def objects(self, part: float) -> bool:
        """Play a round with this part of the lie."""
        estimates, readings, lie = part * self.size, self.size if part else 0.0, self._lie
        told = estimates * lie[0], estimates * lie[1], readings * lie[2], readings * lie[3]
        self.round += 1
        try:
            return self.link is not None and self.link.objects(self.round - 1, told)
        except Exception:
            if not self._trials.skips_rounds:
                raise
            self.link, self._trials.has_failed = None, True
            return False


@final
class _Link:
    """A detector, and the one neighbor that it judges. The others are heard, and at rest."""

    def __init__(self, attack: Attack, judge: Policy, followed: bool) -> None:
        self._followed = followed  # all estimates go along with the liar's
        self._scores: list[tuple[int, str, float]] = []
        self.judge, self.own = judge, Own(judge.site, self._scores)
        self.liar = self.own.neighbors[0]
        self._sender = attack.new_policy(self.liar.index)
        self._theirs = Own(self._sender.site, self._scores)

    def objects(self, round: int, lie: Lie) -> bool:
        judge, own, liar, sender = self.judge, self.own, self.liar, self._sender
        told = _VOLTAGE + lie[0], _SHARE + lie[1]
        believed = told if self._followed else (_VOLTAGE, _SHARE)
        mine = _at_rest(judge, own, round + 1, believed)
        message = _at_rest(sender, self._theirs, round, believed)
        sender.prepare(self._theirs, message)
        message.est_voltage, message.est_share = told
        message.voltage, message.share = message.voltage + lie[2], message.share + lie[3]
        message.reference = message.voltage + sender.site.make.droop * message.share
        liar.note_previous(liar.adopt(message, own.round, True))
        for other in own.neighbors[1:]:
            truth = _at_rest(sender, self._theirs, round, believed)
            truth.sender = other.index
            truth.est_voltage, truth.est_share = _as_held_by(other.index, believed)
            truth.voltage, truth.share = _as_held_by(other.index, (truth.voltage, truth.share))
            for name in sender.fields():
                truth[name] = message[name]
            other.note_previous(other.adopt(truth, own.round, True))
        liar.note_doubt(judge.judge(own, liar), own.round)
        for neighbor in own.neighbors:
            neighbor.review(own.round, False)
        judge.prepare(own, mine)
        self._scores.clear()
        return liar.doubt is not None


def _noise(draw: int) -> float:
    """With a deviation of 1, and the same in each trial."""
    return sqrt(2.0) * sin(float(draw * draw))


def _as_held_by(index: int, pair: Pair) -> Pair:
    """No two nodes agree to the last digit, so a detector may divide by their spread."""
    return pair[0] + _APART * index, pair[1] + _APART * index


def _at_rest(policy: Policy, own: Own, round: int, estimates: Pair) -> Message:
    """Show a policy its node in the imagined grid. Gives the node's message, not yet prepared."""
    site = policy.site
    own.round, own.joined, own.blind = round, True, False
    own.setpoint = setpoint = _VOLTAGE + site.make.droop * _SHARE
    lines = [0.0] * len(site.grid.feeders[site.index])
    voltage = _VOLTAGE + site.make.accuracy.voltage_noise * _noise(2 * round)
    share = _SHARE + site.make.accuracy.current_noise * _noise(2 * round + 1)
    own.sample = Sample(round, voltage, share, setpoint, setpoint, lines)
    own.steady_voltage, own.steady_share = _VOLTAGE, _SHARE
    own.say(*estimates)
    board = own.board
    board.majority, board.median_share = True, _SHARE
    board.low_share = board.high_share = _SHARE
    for entry in board.entries:
        entry.date, entry.voltage, entry.share, entry.counted = round, _VOLTAGE, _SHARE, True
    m = Message(site.index, 1, round, round)
    m.voltage = m.lowest_voltage = m.highest_voltage = voltage
    m.last_voltage, m.last_share = estimates
    m.input_voltage = m.low_voltage = m.high_voltage = _VOLTAGE
    m.share = share
    m.input_share = m.aim_share = m.low_share = m.high_share = _SHARE
    m.reference = m.setpoint_before = m.setpoint_after = setpoint
    for index in site.neighbors:
        m.quote(index, 1, *_as_held_by(index, estimates))
    m.name_fields(policy.fields())
    return m
