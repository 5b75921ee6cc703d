"""The node's own controller, on false readings. journal/consistent-lies.md has the reasons."""

from math import exp, isnan, remainder
from typing import ClassVar, Final

import msgspec

from gridsieve.attacks.actuator import Command, Commands
from gridsieve.attacks.attack import Attack, Pair
from gridsieve.attacks.disguise import bounded
from gridsieve.attacks.options import Habits
from gridsieve.attacks.readings import Relay, Signer
from gridsieve.control.controller import Controller
from gridsieve.control.message import Message
from gridsieve.control.params import NEVER
from gridsieve.control.readings.reading import Reading
from gridsieve.control.sample import Sample
from gridsieve.control.site import Site
from gridsieve.control.wire.packet import Packet
from gridsieve.scenario import sheets
from gridsieve.scenario.model import Event, Island, Scenario

_PLAIN_SHARE: Final = 0.1  # what the plain lie adds
_FADED: Final = 0.01  # of a sensor's tolerance: what is left of an error that is over


class Spoof(Attack):
    """The converter regulates the false readings, so they lie on its droop line as true ones do.

    For that its setpoint is moved against their errors, and the controller reads back the one that
    it gave. A false share then looks just like a load at this bus, which the others have to carry.
    Sensors that read in steps are off by whole steps.
    """

    Options: ClassVar[type | None] = Habits
    stage: ClassVar[int] = 3  # nearest to the converter
    UNSAVED: ClassVar[tuple[str, ...]] = ("habits", "lines", "relay", "signer", "signed")

    def __init__(
        self, scenario: Scenario, island: Island, event: Event, controller: Controller
    ) -> None:
        sheet = sheets.by_node(scenario, island)[controller.site.index]
        self.steps: Pair = sheet.voltage_step, sheet.current_step
        super().__init__(scenario, island, event, controller)

    def start(self) -> None:
        self.habits = msgspec.convert(self.options, Habits)
        self.commands, self.errors = Commands(), _Errors(self.site)
        self.relay, self.signer = Relay(self), Signer(self, self.habits.late)
        self.signed: Reading | None = None
        feeders = self.site.grid.feeders[self.site.index]
        self.lines = [(line, not set(line.ends).isdisjoint(self.accomplices)) for line in feeders]
        honest = [node for node in self.site.neighbors if node not in self.accomplices]
        self.deceived = [] if self.habits.spare is None else honest[self.habits.spare :]

    def command(self) -> float | None:
        if self.sample is None or isnan(self.setpoint):
            return None
        errors = self._wanted(self.sample)
        given = self.commands.give(self.setpoint, -self._shift(errors), errors)
        return None if given == self.setpoint else given

    def sense(self, sample: Sample) -> Sample:
        errors = self.errors
        has_restarted = self.controller.sensors.round == NEVER and self.round > self.event.at
        if has_restarted and errors.round == NEVER:
            self._resume(sample)
        command = self.commands.behind(sample)
        errors.follow(command.errors, sample.round)
        voltage, share = self._in_steps((errors.voltage, errors.share))
        lines = [  # an accomplice's end of a line moves as far as this one
            current + (0.0 if moves else _rounded(voltage / line.resistance, self.steps[1]))
            for current, (line, moves) in zip(sample.lines, self.lines, strict=True)
        ]
        false = sample.copy(lines)
        false.voltage += voltage
        false.share += share
        false.reference += self._shift((errors.voltage, errors.aimed_share))
        false.setpoint = command.asked
        return false

    def lingers(self) -> bool:
        return self.commands.is_under_way() or not self.errors.have_faded()

    def watch(self, truth: Message) -> None:
        standing = self.controller.links.flooding.mine
        holds_back = self.habits.late and self.event.active(self.round)
        if holds_back and standing is not None and standing is not self.signed:
            self.signer.hand_in([standing])
        self.signed = standing

    def tamper(self, slot: int, packet: Packet) -> None:
        if not self.habits.relay:
            self.relay.sift(slot, packet, lambda _: False)
        if self.habits.late:
            self.signer.swap(packet)

    def plain_lie(self, slot: int) -> float:
        return _PLAIN_SHARE if self.site.neighbors[slot] in self.deceived else 0.0

    def _wanted(self, true: Sample) -> Pair:
        event, flip = self.event, self.habits.flip
        sign = -1 if flip and (self.round - event.at) // flip % 2 else 1
        voltage = sign * bounded(self.waveform.error(self.round, event.voltage, true.voltage))
        share = sign * bounded(self.waveform.error(self.round, event.share, true.share))
        return self._in_steps((voltage, share))

    def _in_steps(self, errors: Pair) -> Pair:
        return _rounded(errors[0], self.steps[0]), _rounded(errors[1], self.steps[1])

    def _shift(self, errors: Pair) -> float:
        """How far these errors move a sample across the droop line."""
        return errors[0] + self.site.make.droop * errors[1]

    def _resume(self, sample: Sample) -> None:
        """The node has crashed, and its converter still has a setpoint of this attack's."""
        errors = self._wanted(sample)
        self.commands.add(Command(sample.setpoint, sample.setpoint + self._shift(errors), errors))
        self.errors.rest_at(errors)


def _rounded(value: float, step: float) -> float:
    return value - remainder(value, step) if step else value


class _Errors:
    """Those of the readings. They come and go as fast as the converter follows its setpoint."""

    def __init__(self, site: Site) -> None:
        self.round = NEVER
        self.voltage = self.share = 0.0
        self.aimed_share = 0.0  # which the reference calls for
        self._integrated = 0.0  # as much of that as a voltage loop has caught up with
        self._make = site.make
        self._at_once, self._loop_lag = 1.0, 0.0
        if site.grid.dynamic:  # the bounds are twice the times that are stated
            loop_ms = site.slowest.settling_ms + site.slowest.inertia_ms
            self._at_once = site.slowest.settling_ms / loop_ms
            self._loop_lag = exp(-2.0 * site.round_ms / loop_ms)

    def rest_at(self, errors: Pair) -> None:
        self.voltage = errors[0]
        self.share = self.aimed_share = self._integrated = errors[1]

    def follow(self, errors: Pair, round: int) -> None:
        """Up to the sample of this round, in which the converter had a setpoint with these."""
        rounds = 1 if self.round == NEVER else round - self.round
        if rounds <= 0:
            return
        self.round, lag = round, self._make.lag**rounds
        self.voltage = errors[0] + lag * (self.voltage - errors[0])
        self.aimed_share = aim = errors[1] + lag * (self.aimed_share - errors[1])
        self._integrated = aim + self._loop_lag**rounds * (self._integrated - aim)
        self.share = aim + (1.0 - self._at_once) * (self._integrated - aim)

    def have_faded(self) -> bool:
        accuracy = self._make.accuracy
        voltage = abs(self.voltage) / accuracy.voltage_tolerance(0.0)
        return max(voltage, abs(self.share) / accuracy.current_tolerance(0.0)) < _FADED
