"""A battery's charge outlasts its plant's host."""

import shutil
from itertools import pairwise

import pytest
from live_rigs import ENDLESS, scenario

from gridsieve.engine.live import operator
from gridsieve.records.rounding import STEP

pytestmark = pytest.mark.serial

BATTERIES = "rating_spread = 1\nmakes = [{ capacity_kwh = 4, round_trip_efficiency = 1 }]\n"
SOC_PER_ROUND = 40 * 0.02 / 3600 / 4  # at the rating


def test_a_replacement_with_an_empty_disk_goes_on_from_the_last_saved_charge(part, write):
    write("open_ended = true\n" + scenario(ENDLESS) + BATTERIES)
    first, second = (part(index, 2, "--spread", "--slowdown", 1) for index in range(2))
    first.logs(11)
    first.kill()
    shutil.rmtree(first.out)
    first = part(0, 2, "--spread", "--slowdown", 1)
    first.says("started")
    first.logs(first.logged() + 11)
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0, 1, 3)  # the verdict depends on how busy the machine is

    charges, plant = first.rows("equipment", bus="isle-0/0"), first.rows("plant", node="isle-0/0")
    assert first.faults("restart") and len(charges) == charges[-1]["round"] + 1
    drawn = [before["soc"] - after["soc"] for before, after in pairwise(charges)]
    given = [SOC_PER_ROUND * row["voltage"] * row["share"] for row in plant[1:]]
    assert drawn == pytest.approx(given, abs=2 * STEP)
