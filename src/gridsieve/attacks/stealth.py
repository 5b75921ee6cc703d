"""The attack that sends each neighbor the worst that its screen accepts."""

from math import sqrt
from typing import ClassVar, Final, final

from msgspec import structs

from gridsieve import plugins
from gridsieve.attacks.attack import Pair, Variants
from gridsieve.attacks.byzantine import Byzantine
from gridsieve.attacks.options import Sizes, Strategy, Tactic
from gridsieve.control.controller import Controller
from gridsieve.control.message import JOINING, Message
from gridsieve.control.params import GATE_SHARE, GATE_VOLTAGE, NOISE_SIGMAS, RANGE_WINDOW_ROUNDS
from gridsieve.control.policy import Policy
from gridsieve.control.readings.reading import Reading
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sensing.ohm import ohm_room
from gridsieve.control.site import Feeder
from gridsieve.scenario.model import Event, Island, Scenario

Lie = tuple[float, ...]  # its sizes in the estimates of voltage and share, and in the two readings

_GROSS_VOLTAGE: Final = 0.1  # where nothing limits a lie; more gains nothing
_GROSS_SHARE: Final = 1.0
_UNTRIED: Final[Lie] = (0.6 * GATE_VOLTAGE, 0.6 * GATE_SHARE, 0.0, 0.0)  # within the stock gate
_CREEP: Final = 0.02  # slow enough that rounds lost on the way make no jump
_STEP_SHARE: Final = 0.01  # a round's change of the sensed share that noise does not explain
_BURST: Final = 1.8
_BURST_ROUNDS: Final = 12
_PULSE_ROUNDS: Final = 96  # on, then as many off
_STALL_ROUNDS: Final = 22
_AVERAGED: Final = 8  # readings of a line's far end, over which its fixed error is learned


def grossest(event: Event) -> Lie:
    """What it tells where no detector objects. A lie that comes and goes is a little smaller."""
    part = 0.9 if event.every == 1 else 0.6
    return part * _GROSS_VOLTAGE, part * _GROSS_SHARE, _GROSS_VOLTAGE, _GROSS_SHARE


def faces_a_detector(scenario: Scenario) -> bool:
    """Whether the policy or a program judges neighbors. This loads the policy."""
    judges = plugins.policy(scenario).judge is not Policy.judge
    return judges or any(program.screens for program in scenario.programs)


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
    ``ambush``, which saves them for when it sees a load step or a neighbor's restart.

    Against a detector, a rehearsal of the run sets the option ``sizes``. A lie that it has cut
    down is brought in slowly.
    """

    Options: ClassVar[type | None] = Sizes
    variants: ClassVar[Variants] = {
        "voltage": ("along", "against"),
        "readings": ("edge", "contest", "unchecked", "equivocate", "stall", "absent"),
        "timing": ("steady", "pulse", "ambush"),
    }

    def __init__(
        self, scenario: Scenario, island: Island, event: Event, controller: Controller
    ) -> None:
        unsized = _UNTRIED if faces_a_detector(scenario) else grossest(event)
        self.size: Lie = tuple(event.options.get("sizes", {}).get(island.name, unsized))
        super().__init__(scenario, island, event, controller)

    def start(self) -> None:
        self.share_sign = self.event.direction or 1
        self.voltage_sign = self.share_sign * (1 if self.variant("voltage") == "along" else -1)
        self.timing = str(self.variant("timing"))
        self.disturbed_at = -RANGE_WINDOW_ROUNDS
        self.share: float | None = None
        self.level = 0.0
        self.is_gross = self.size == grossest(self.event)
        self.voltage_lie = self.voltage_sign * self.size[0]
        self.share_lie = self.share_sign * self.size[1]
        self.bursts = self.timing == "ambush" and self.is_gross and self.event.every == 1
        super().start()
        self.lines = [
            _Line(place, feeder, witnesses)
            for place, feeder in enumerate(self.site.grid.feeders[self.site.index])
            if (witnesses := [end for end in feeder.ends if end in self.witnesses])
        ]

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
        grid, sensors, most = self.site.grid, self.controller.sensors, self.size[2]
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
            pace = 1.0 if self.is_gross and self.level else _CREEP
            self.level += pace * (1.0 - self.level)
        else:
            self.level = 1.0  # each lie starts from the truth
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
            share=lying * self.share_sign * self.size[3],
            far_voltage=lying * self.voltage_sign * _GROSS_VOLTAGE,
        )

    def estimates(self, slot: int) -> Pair:
        """From the truth to the full lie, which is measured from the receiver's estimates."""
        truth, theirs, level = self.truth, self.heard(slot) or self.truth, self.level
        burst = _BURST if self.bursts and self.round - self.disturbed_at < _BURST_ROUNDS else 1.0
        voltage = _step(truth.est_voltage, theirs.est_voltage, burst * self.voltage_lie)
        share = _step(truth.est_share, theirs.est_share, burst * self.share_lie)
        return truth.est_voltage + level * voltage, truth.est_share + level * share

    def passes(self, reading: Reading) -> bool:
        return self.voltage_sign * (reading.voltage - self.truth.est_voltage) > 0


def _step(honest: float, theirs: float, lie: float) -> float:
    """From the honest estimate to the false one."""
    return theirs + lie - honest if lie else 0.0
