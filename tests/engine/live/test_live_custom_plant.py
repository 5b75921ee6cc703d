"""The user's own plant outlasts its host."""

import shutil
from pathlib import Path

import pytest
from live_rigs import ENDLESS, scenario, wait_for

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

EXAMPLE = Path(__file__).parents[3] / "examples/batteries.py"
PLANTS = """
class Told(Batteries):
    def step(self, inputs):
        with open("charge", "a") as file:
            print(inputs.round, self.charge_ah[0], file=file)
        return super().step(inputs)

class Seldom(Told):
    def __init__(self, setup):
        from gridsieve.engine.live.processes import snapshots
        snapshots.SNAPSHOT_S = 3600.0
        super().__init__(setup)

class Forgetful(Told):
    snapshot = CustomPlant.snapshot

class SoftStart(Forgetful):
    steps = 0

    def step(self, inputs):
        self.steps += 1
        limits = [limit * min(1, self.steps / 60) for limit in inputs.max_a]
        return super().step(inputs._replace(max_a=limits))
"""


@pytest.mark.parametrize("plant", ["Told", "Seldom", "Forgetful"])
def test_a_replacement_with_an_empty_disk_has_the_batterys_charge(part, write, tmp_path, plant):
    (tmp_path / "mine.py").write_text(EXAMPLE.read_text() + PLANTS)
    own = f'plant = "mine.py:{plant}"\nplant_options.charge_ah.0 = 100.0\n'
    step = '[[event]]\nat = 60\ndo = "load"\nisland = "isle-0"\nscale = 1.2\n'
    write("open_ended = true\n" + scenario(ENDLESS) + own + step)
    first, second = (part(index, 2, "--spread", "--slowdown", 1) for index in range(2))
    first.reach(150)
    first.kill()
    shutil.rmtree(first.out)
    before = charges(tmp_path)
    (tmp_path / "charge").unlink()
    first = part(0, 2, "--spread", "--slowdown", 1)
    first.says("started")
    first.logs(first.logged() + 30)
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0)

    back = first.faults("restart", node="isle-0/0")[0]["until"]
    last_logged, charge = back - 1, charges(tmp_path)[back]
    assert before[last_logged] < before[10] < 100
    assert ("starts afresh" in first.text) == (plant == "Forgetful")
    if plant == "Forgetful":
        assert charge == 100
    else:
        assert charge < before[last_logged]
        assert charge == pytest.approx(before.get(back, charge), abs=1e-6)


def test_the_start_up_of_a_plant_that_starts_afresh_does_not_break_safe(part, write, tmp_path):
    (tmp_path / "mine.py").write_text(EXAMPLE.read_text() + PLANTS)
    own = 'plant = "mine.py:SoftStart"\n'
    write("open_ended = true\n" + scenario(ENDLESS, islands=2) + own)
    first, second = (part(index, 2) for index in range(2))
    first.reach(250)
    wait_for(lambda: len(charges(tmp_path)) > 300)
    second.kill(first)
    (second := part(1, 2)).says("started")
    second.logs(second.logged(1) + 100, 1)
    operator.stop(first.out)
    first.ends(3)
    (reason,) = first.reasons
    assert "started afresh" in reason and first.summary["promises"]["safe"] == "inconclusive"
    assert any("started afresh" in line for line in first.summary["measured_faults"])


def charges(folder) -> dict[int, float]:
    lines = map(str.split, (folder / "charge").read_text().splitlines())
    return {int(round): float(charge) for round, charge in lines}
