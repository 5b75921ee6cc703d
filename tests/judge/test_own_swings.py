"""On a plant that the judge knows only by its outputs, the controllers' own swing is no stir."""

import math
import runpy
from pathlib import Path

import numpy as np
import pytest
from judge_rigs import calm, island

from gridsieve.control.screened import Screened

Batteries = runpy.run_path(Path(__file__).parents[2] / "examples" / "batteries.py")["Batteries"]


class Plain(Batteries):
    pass


class Capped(Batteries):
    """The first converter has a limit of its own."""

    def step(self, inputs):
        most = [21_500 / self.setup.island.volts, *inputs.max_a[1:]]
        return super().step(inputs._replace(max_a=most))


class Resistors(Batteries):
    """This part of each stated power is a resistor."""

    part = 1

    def step(self, inputs):
        watts = self.part * np.array(inputs.load_w)
        siemens = watts / self.setup.island.volts**2
        return super().step(inputs._replace(load_w=inputs.load_w - watts, load_siemens=siemens))


class Mixed(Resistors):
    part = np.array([0, 0.5, 1, 2])  # the last has a source of constant power beside it


class OneSwings(Screened):
    nodes, size = (0,), 0.006

    def steer(self, own, message):
        swings = self.site.index in self.nodes and own.round >= 240
        swing = self.size * math.sin(math.tau * own.round / 40) if swings else 0
        return super().steer(own, message) + swing


class AllSwing(OneSwings):
    nodes, size = range(4), 0.004


@pytest.mark.parametrize(
    ("plant", "bus", "flaw"),
    [
        (Plain, {"max_kw": 21.5}, OneSwings),
        (Capped, {}, OneSwings),
        (Resistors, {}, AllSwing),
        (Mixed, {}, AllSwing),
    ],
)
def test_a_swing_breaks_agreement_and_leaves_as_much_to_judge(tmp_path, plant, bus, flaw):
    isle = island("i", 4) | {"plant": plant}
    isle["buses"][0] |= bus
    sound, flawed = (
        calm(tmp_path / name, rounds=600, isle=isle, control={"policy": policy}).judge()
        for name, policy in (("sound", "screened"), ("flawed", flaw))
    )
    assert (sound.promises["agreement"], flawed.promises["agreement"]) == ("held", "broken")
    assert flawed.judged["agreement"] == sound.judged["agreement"]
