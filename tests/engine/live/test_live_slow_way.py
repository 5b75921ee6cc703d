"""Real datagrams between two hosts are held up, at a pace that leaves no time for that."""

from statistics import median

import pytest
from live_rigs import scenario

pytestmark = pytest.mark.serial

# It steers like the product, but to a mean voltage of 0.98.
LOW = """
from gridsieve.control.screened import Screened
class Mine(Screened):
    def prepare(self, own, message):
        super().prepare(own, message)
        message.input_voltage += 0.02
"""
WRONG = "--policy", "mine.py:Mine"


@pytest.fixture
def behind(part, write, mishaps, tmp_path):
    def behind(delays_ms, rounds, *options):
        (tmp_path / "mine.py").write_text(LOW)
        write(scenario(rounds))
        mishaps.slow_way.write_text(delays_ms)
        words = "--spread", "--slowdown", 1, *options
        first, second = (part(index, 2, *words, env=mishaps.env()) for index in range(2))
        for command in (first, second):
            command.ends(0, 1, 3)
        assert median(row["sample_age"] for row in first.rows("rounds", node="isle-0/1")) > 0
        return first

    return behind


@pytest.mark.parametrize("delays_ms", ["70", "48", "30 50 70 90"], ids=["steady", "less", "jitter"])
def test_a_grid_that_may_only_be_late_is_inconclusive_and_names_the_way(behind, delays_ms):
    run = behind(delays_ms, 260, *WRONG)
    assert run.summary["promises"]["agreement"] == "inconclusive"
    assert any("--slowdown" in reason for reason in run.summary["inconclusive"])
    assert not run.faults("silence") and not run.faults("no_plant")


def test_one_that_stays_wrong_is_broken(behind):
    assert behind("15", 1100, *WRONG).summary["promises"]["agreement"] == "broken"


def test_one_that_is_right_holds(behind):
    run = behind("30", 260)
    assert (run.summary["status"], run.summary["promises"]["agreement"]) == ("held", "held")


def test_by_default_each_round_waits_for_the_way_to_a_plant_and_back(part, write, mishaps):
    write(scenario(40))
    mishaps.slow_way.write_text("50")
    first, second = (part(index, 2, "--spread", env=mishaps.env()) for index in range(2))
    for command in (first, second):
        command.ends(0)
    assert first.manifest["slowdown"] * 0.02 >= 0.08
    assert median(row["sample_age"] for row in first.rows("rounds", node="isle-0/1")) == 0
