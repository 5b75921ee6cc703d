"""The attacks on a converter's setpoint. The node's messages stay true."""

from collections import deque
from math import isnan
from typing import ClassVar

from gridsieve.attacks.attack import Attack
from gridsieve.attacks.options import Setpoint
from gridsieve.control.params import OLDEST_SAMPLE_ROUNDS, clip
from gridsieve.control.sample import Sample
from gridsieve.plant.model import HIGHEST_SETPOINT


class HeldSetpoint(Attack):
    """The converter is held at a setpoint of the malware's choosing."""

    Options: ClassVar[type | None] = Setpoint

    def command(self) -> float | None:
        return float(self.options["setpoint"])


class Actuator(Attack):
    """False data between the controller and its converter, which seems to follow as it was told."""

    def start(self) -> None:
        # The setpoints that the converter got, each with the one that the controller asked for.
        self._commands: deque[tuple[float, float]] = deque(maxlen=OLDEST_SAMPLE_ROUNDS)

    def command(self) -> float | None:
        own, event, wave = self.controller.own, self.event, self.waveform
        if isnan(asked := own.setpoint):
            return None
        moved = wave.error(self.round, event.voltage, asked)
        moved += self.site.make.droop * wave.error(self.round, event.share, own.sample.share)
        given = clip(asked + moved, 0.0, HIGHEST_SETPOINT)
        self._commands.appendleft((given, asked))
        return given

    def sense(self, sample: Sample) -> Sample:
        for given, asked in self._commands:
            if given == sample.setpoint:
                return Sample(
                    sample.round,
                    sample.voltage,
                    sample.share,
                    sample.reference + asked - given,
                    asked,
                    sample.lines,
                    sample.at_floor,
                    sample.at_ceiling,
                    sample.voltage_ripple,
                    sample.share_ripple,
                    sample.line_ripple,
                    sample.opened,
                )
        return sample
