"""The attacks on a converter's setpoint. The node's messages stay true."""

from collections import deque
from math import isnan
from typing import ClassVar, NamedTuple

from gridsieve.attacks.attack import Attack, Pair
from gridsieve.attacks.options import Setpoint
from gridsieve.control.params import OLDEST_SAMPLE_ROUNDS, clip
from gridsieve.control.sample import Sample
from gridsieve.plant.model import HIGHEST_SETPOINT


class Command(NamedTuple):
    given: float  # the setpoint that the converter got
    asked: float  # in place of this one
    errors: Pair  # of the readings that are to go with it


class Commands:
    """The setpoints that an attack has moved, so that the controller can read back its own."""

    def __init__(self) -> None:
        self._recent: deque[tuple[float, float, Pair]] = deque(maxlen=OLDEST_SAMPLE_ROUNDS)
        self._under_way = False

    def give(self, asked: float, move: float, errors: Pair = (0.0, 0.0)) -> float:
        given = clip(asked + move, 0.0, HIGHEST_SETPOINT)
        self.add(Command(given, asked, errors))
        return given

    def add(self, command: Command) -> None:
        self._recent.appendleft((command.given, command.asked, command.errors))
        self._under_way = True

    def behind(self, sample: Sample) -> Command:
        """The one that the converter followed in this sample."""
        for given, asked, errors in self._recent:  # the newest first
            if given == sample.setpoint:
                self._under_way = given != asked
                return Command(given, asked, errors)
        self._under_way = False
        return Command(sample.setpoint, sample.setpoint, (0.0, 0.0))

    def is_under_way(self) -> bool:
        """Whether the next sample may show one of these."""
        return self._under_way


class HeldSetpoint(Attack):
    """The converter is held at a setpoint of the malware's choosing."""

    Options: ClassVar[type | None] = Setpoint

    def command(self) -> float | None:
        return float(self.options["setpoint"])


class Actuator(Attack):
    """False data between the controller and its converter, which seems to follow as it was told."""

    def start(self) -> None:
        self._commands = Commands()

    def command(self) -> float | None:
        own, event, wave = self.controller.own, self.event, self.waveform
        if isnan(asked := own.setpoint):
            return None
        moved = wave.error(self.round, event.voltage, asked)
        moved += self.site.make.droop * wave.error(self.round, event.share, own.sample.share)
        return self._commands.give(asked, moved)

    def sense(self, sample: Sample) -> Sample:
        command, false = self._commands.behind(sample), sample.copy(sample.lines)
        false.reference += command.asked - command.given
        false.setpoint = command.asked
        return false

    def lingers(self) -> bool:
        return self._commands.is_under_way()
