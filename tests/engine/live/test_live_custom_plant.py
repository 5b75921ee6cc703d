"""The user's own plant outlasts its host."""

import shutil
from pathlib import Path

import pytest
from live_rigs import ENDLESS, scenario

from gridsieve.engine.live import operator

pytestmark = pytest.mark.serial

EXAMPLE = Path(__file__).parents[3] / "examples/batteries.py"
PLANTS = """
class Told(Batteries):
    def step(self, inputs):
        with open("charge", "a") as file:
            print(inputs.round, self.charge_ah[0], file=file)
        return super().step(inputs)

class Forgetful(Told):
    snapshot = CustomPlant.snapshot
"""


@pytest.mark.parametrize("plant", ["Told", "Forgetful"])
def test_a_replacement_with_an_empty_disk_has_the_batterys_charge(part, write, tmp_path, plant):
    (tmp_path / "mine.py").write_text(EXAMPLE.read_text() + PLANTS)
    own = f'plant = "mine.py:{plant}"\nplant_options.charge_ah.0 = 100.0\n'
    write("open_ended = true\n" + scenario(ENDLESS) + own)
    first, second = (part(index, 2, "--spread", "--slowdown", 1) for index in range(2))
    first.reach(150)
    first.kill()
    shutil.rmtree(first.out)
    before = charges(tmp_path)
    first = part(0, 2, "--spread", "--slowdown", 1)
    first.says("started")
    first.wait(30)
    operator.stop(first.out)
    for command in (first, second):
        command.ends(0)

    back, charge = min(one for one in charges(tmp_path).items() if one[0] not in before)
    last_logged = max(round for row in first.rows("plant") if (round := row["round"]) < back)
    assert before[last_logged] < before[10] < 100
    assert ("starts afresh" in first.text) == (plant == "Forgetful")
    if plant == "Forgetful":
        assert charge == 100
    else:
        assert charge in before.values() and charge <= before[last_logged - 10]


def charges(folder) -> dict[int, float]:
    lines = map(str.split, (folder / "charge").read_text().splitlines())
    return {int(round): float(charge) for round, charge in lines}
