"""The attack that sends each neighbor the worst that its screen accepts."""

from math import copysign, sqrt
from typing import ClassVar, Final, final

from msgspec import structs

from gridsieve.attacks.attack import Pair, Variants
from gridsieve.attacks.byzantine import Byzantine
from gridsieve.attacks.dry_run import Lie, Trials
from gridsieve.attacks.options import Strategy, Tactic
from gridsieve.control.controller import Controller
from gridsieve.control.message import JOINING, Message
from gridsieve.control.params import GATE_SHARE, GATE_VOLTAGE, NOISE_SIGMAS, RANGE_WINDOW_ROUNDS
from gridsieve.control.readings.reading import Reading
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sensing.ohm import ohm_room
from gridsieve.control.site import Feeder
from gridsieve.scenario.model import Event, Island, Scenario

_GROSS_VOLTAGE: Final = 0.1  # where nothing limits a lie; more gains nothing
_GROSS_SHARE: Final = 1.0
_MARGIN: Final = 0.9  # of what a detector would just let through
_WARY_MARGIN: Final = 0.6  # where one jump, the lie's own or a late message's, would give it away
_CREEP: Final = 0.02  # slow enough that rounds lost on the way make no jump
_STEP_SHARE: Final = 0.01  # a round's change of the sensed share that noise does not explain
_BURST: Final = 1.8
_BURST_ROUNDS: Final = 12
_PULSE_ROUNDS: Final = 96  # on, then as many off
_STALL_ROUNDS: Final = 22
_AVERAGED: Final = 8  # readings of a line's far end, over which its fixed error is learned


@final
class _Line:
    """One with witnesses at its far end."""

    def __init__(self, place: int, feeder: Feeder, witnesses: list[int]) -> None:
        self.place, self.feeder, self.witnesses = place, feeder, witnesses
        self.error = 0.0  # the mean of so many readings, up to that date
        self.count, self.date = 0, -1


class Stealth(Byzantine):
    """Its estimates sit at the edge of what each receiver accepts, on the side of ``direction``.

    With option ``voltage = "against"`` the voltage goes to the other side: a high share and a low
    voltage both make the neighbors raise their setpoints, where two high values partly cancel.

    Its signed share and line drops are far off, and it relays no reading that would pull the
    other way. Option ``readings`` says what it signs for its voltage:

        edge        as far off as no line at its bus shows
        unchecked   far off, if too few witness it to name it; else the same
        contest     the same, and it doubts its witnesses in turn
        equivocate  at the edge: too high for some neighbors, too low for the others
        stall       at the edge, and each accomplice hands it in later than the last
        absent      nothing

    Option ``timing`` is ``steady``; ``pulse``, which switches the false readings on and off; or
    ``ambush``, which saves them, and a burst beyond a detector's tolerance, for when it sees a
    load step or a neighbor's restart.
    """

    Options: ClassVar[type | None] = None
    variants: ClassVar[Variants] = {
        "voltage": ("along", "against"),
        "readings": ("edge", "contest", "unchecked", "equivocate", "stall", "absent"),
        "timing": ("steady", "pulse", "ambush"),
    }

    def __init__(
        self,
        scenario: Scenario,
        island: Island,
        event: Event,
        controller: Controller,
        trials: Trials | None = None,
    ) -> None:
        self._trials = trials or Trials([event], scenario.rounds, True)
        neighbors = {island.nodes[index] for index in controller.site.neighbors}
        # A program cannot be copied, so no lie can be tried on it.
        self._can_try = all(
            neighbors.isdisjoint(each.nodes) for each in scenario.programs if each.screens
        )
        super().__init__(scenario, island, event, controller)

    def start(self) -> None:
        self.share_sign = self.event.direction or 1
        self.voltage_sign = self.share_sign * (1 if self.variant("voltage") == "along" else -1)
        self.timing = str(self.variant("timing"))
        self.disturbed_at = -RANGE_WINDOW_ROUNDS
        self.share: float | None = None
        self.level = 0.0
        self.find_limits()
        super().start()
        self.lines = [
            _Line(place, feeder, witnesses)
            for place, feeder in enumerate(self.site.grid.feeders[self.site.index])
            if (witnesses := [end for end in feeder.ends if end in self.witnesses])
        ]

    def find_limits(self) -> None:
        most = GATE_VOLTAGE, GATE_SHARE, 0.0, 0.0  # what the stock screen allows anybody
        if self._can_try:
            most = _GROSS_VOLTAGE, _GROSS_SHARE, _GROSS_VOLTAGE, _GROSS_SHARE
        voltage, share = self.voltage_sign * most[0], self.share_sign * most[1]
        lies: list[Lie] = [(voltage, 0.0, 0.0, 0.0), (0.0, share, 0.0, 0.0)]
        self.drags = [self._trials.drag(self, lie) for lie in lies]
        # A patient detector lets one jump pass, so a short burst can go beyond its tolerance.
        self.patient = self._can_try and all(self._trials.forgives(self, lie) for lie in lies)
        margin = _MARGIN if self.patient and self.event.every == 1 else _WARY_MARGIN
        readings = self.voltage_sign * most[2], self.share_sign * most[3]
        lies += [(0.0, 0.0, readings[0], 0.0), (0.0, 0.0, 0.0, readings[1])]
        parts = [self._trials.reach(self, lie) for lie in lies]
        read = [1.0 if part == 1.0 else _WARY_MARGIN * part for part in parts[2:]]
        voltage, share = margin * parts[0] * voltage, margin * parts[1] * share
        readings = read[0] * readings[0], read[1] * readings[1]
        joint = self._trials.reach(self, (voltage, share, readings[0], readings[1]))
        part = 1.0 if joint == 1.0 else margin * joint
        self.voltage_lie, self.share_lie = part * voltage, part * share
        self.lie: Lie = self.voltage_lie, self.share_lie, part * readings[0], part * readings[1]
        self.size = self._trials.scout(self, self.lie)
        self.bursts = self.timing == "ambush" and margin == _MARGIN
        burst = _BURST * self.voltage_lie, _BURST * self.share_lie, 0.0, 0.0
        self.bursts = self.bursts and self._trials.forgives(self, burst, _BURST_ROUNDS)

    def choose_strategy(self) -> Strategy:
        grid, me, readings = self.site.grid, self.site.index, self.variant("readings")
        witnesses = set(grid.wired[me]).difference(self.accomplices)
        self.witnesses = witnesses
        if readings in ("unchecked", "contest") and not refuted(grid, me, witnesses):
            self.witnesses = set()
        contests = readings == "contest" and not self.witnesses
        tactic = Tactic(
            est_voltage=self.voltage_lie,
            est_share=self.share_lie,
            relay="high",
            doubt="lines" if contests else "none",
            sign=readings != "absent",
        )
        late = _STALL_ROUNDS * (self.accomplices.index(me) + 1) * (readings == "stall")
        return Strategy(first=tactic, late=late, equivocate=readings == "equivocate")

    def watch(self, truth: Message) -> None:
        super().watch(truth)
        stepped = self.share is not None and abs(truth.share - self.share) > _STEP_SHARE
        restarted = any(each.message.flags & JOINING for each in self.controller.own.neighbors)
        if (stepped or restarted) and self.round - self.disturbed_at >= RANGE_WINDOW_ROUNDS:
            self.disturbed_at = self.round
        self.share = truth.share
        self.learn_errors()
        self.size = self._trials.scout(self, self.lie)
        if self._can_try and self._trials.has_failed:
            self._can_try = False
            self.find_limits()

    def learn_errors(self) -> None:
        """By how much Ohm's law misses on each line: its far end will see the same miss."""
        sensors, flooding = self.controller.sensors, self.controller.links.flooding
        for line in self.lines:
            end = next((end for end in line.witnesses if flooding.has_heard(end)), -1)
            date = -1 if end < 0 else flooding.date_of(end)
            if date > line.date and sensors.has_sample(date) and (far := flooding.standing(end)):
                drop = line.feeder.resistance * sensors.line_at(date, line.place)
                error = sensors.voltage_at(date) - drop - far.voltage
                line.date, line.count = date, min(line.count + 1, _AVERAGED)
                line.error += (error - line.error) / line.count

    def unseen_voltage(self, sign: int) -> float:
        """The size of the greatest lie that leaves each witness room for its own noise."""
        grid, sensors, most = self.site.grid, self.controller.sensors, self.size * abs(self.lie[2])
        for line in self.lines:
            mine, theirs = self.site.make.accuracy, grid.make(line.feeder.far).accuracy
            current = sensors.lines[line.place]
            room = ohm_room(mine, theirs, line.feeder.resistance, current, 1.0, 1.0)
            spread = sqrt(2.0 + 2.0 / max(line.count, 1))  # both voltmeters, and the mean's own
            noise = (NOISE_SIGMAS - 1.0) * max(mine.voltage_noise, theirs.voltage_noise) * spread
            most = min(most, room - sign * line.error - noise if line.count else 0.0)
        return max(most, 0.0)

    def choose_tactic(self) -> Tactic:
        if self.event.every == 1:
            pace = 1.0 if self.patient and self.level else _CREEP
            self.level += pace * (1.0 - self.level)
        else:
            self.level = 1.0 if self.patient else _CREEP  # each lie starts from the truth
        lying = True
        if self.timing == "pulse":
            lying = (self.round - self.event.at) // _PULSE_ROUNDS % 2 == 0
        elif self.timing == "ambush":
            lying = self.round - self.disturbed_at < _PULSE_ROUNDS
        unseen = self.unseen_voltage(self.voltage_sign)
        if self.strategy.equivocate:
            unseen = min(unseen, self.unseen_voltage(-self.voltage_sign))
        return structs.replace(
            self.strategy.first,
            voltage=lying * self.voltage_sign * unseen,
            share=lying * self.size * self.lie[3],
            far_voltage=lying * self.voltage_sign * _GROSS_VOLTAGE,
        )

    def estimates(self, slot: int) -> Pair:
        """From the truth to the full lie, which is measured from the receiver's estimates."""
        truth, theirs, level = self.truth, self.heard(slot) or self.truth, self.level
        burst = _BURST if self.bursts and self.round - self.disturbed_at < _BURST_ROUNDS else 1.0
        lie = burst * self.size * self.voltage_lie, burst * self.size * self.share_lie
        voltage = _step(truth.est_voltage, theirs.est_voltage, truth.voltage, lie[0], self.drags[0])
        share = _step(truth.est_share, theirs.est_share, truth.share, lie[1], self.drags[1])
        return truth.est_voltage + level * voltage, truth.est_share + level * share

    def passes(self, reading: Reading) -> bool:
        return self.voltage_sign * (reading.voltage - self.truth.est_voltage) > 0


def _step(honest: float, theirs: float, reading: float, lie: float, drag: float) -> float:
    """From the honest estimate to the false one, which stays within ``drag`` lies of the reading.

    The receiver follows a lie, so one that is measured from it alone would grow beyond any trial.
    """
    sign = copysign(1.0, lie)
    room = max(sign * (reading - honest) + drag * abs(lie), 0.0) if lie else 0.0
    return sign * min(sign * (theirs + lie - honest), room)
