"""A battery's charge outlasts its plant's host."""

import shutil
from itertools import pairwise

import pytest
from live_rigs import ENDLESS, scenario, wait_for

from gridsieve.engine.live import operator
from gridsieve.records import log
from gridsieve.records.rounding import STEP
from gridsieve.records.segment import PLANT

pytestmark = pytest.mark.serial

BATTERIES = "rating_spread = 1\nmakes = [{ capacity_kwh = 4, round_trip_efficiency = 1 }]\n"
SOC_PER_ROUND = 40 * 0.02 / 3600 / 4  # at the rating


def lives_with_plant_rows(folder):
    entries = log.index([folder]).items()
    segments = {key: log.decode(entry.frame()) for key, entry in entries}
    return {
        key.incarnation
        for key, segment in segments.items()
        if any(rows.node == PLANT and rows.first_round > 10 for rows in segment.rows)
    }


def test_a_replacement_with_an_empty_disk_goes_on_from_the_last_saved_charge(part, write):
    write("open_ended = true\n" + scenario(ENDLESS) + BATTERIES)
    first, second = (part(index, 2, "--spread", "--slowdown", 1) for index in range(2))
    wait_for(lambda: lives_with_plant_rows(second.out / "host-1"))
    first.kill()
    shutil.rmtree(first.out)
    first = part(0, 2, "--spread", "--slowdown", 1)
    wait_for(lambda: len(lives_with_plant_rows(second.out / "host-1")) == 2)
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0, 1, 3)  # the verdict depends on how busy the machine is

    charges, plant = first.rows("equipment", bus="isle-0/0"), first.rows("plant", node="isle-0/0")
    assert len(charges) < charges[-1]["round"]
    drawn = [before["soc"] - after["soc"] for before, after in pairwise(charges)]
    given = [SOC_PER_ROUND * row["voltage"] * row["share"] for row in plant[1:]]
    assert drawn == pytest.approx(given, abs=2 * STEP)
