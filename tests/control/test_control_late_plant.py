"""In strict time, a plant that has lacked a core steps through all that it owes at once."""

import pytest
from control_rig import Rig

TOLERANCE = 0.01 + 2 * 0.005  # of `agreement`, with both ammeters' error


class Bursts:
    """As in ``PlantLoop``, each owed round follows the setpoints that were commanded for it."""

    def __init__(self, plant, every):
        self.setpoints, self.sample = list(plant.setpoints), plant.sample
        self._plant, self._every, self._owed = plant, every, []

    def step(self, round):
        self._owed.append((round, list(self.setpoints)))
        while self._owed and round % self._every == 0:
            owed, setpoints = self._owed.pop(0)
            for index, setpoint in enumerate(setpoints):
                self._plant.setpoints[index] = setpoint
            self._plant.step(owed)


@pytest.mark.parametrize("every", [5, 10])
def test_true_shares_agree_though_the_plant_runs_in_only_some_rounds(every):
    rig = Rig(8, isle={"droop": 0.02})
    shares, rig.plant = rig.plant.share, Bursts(rig.plant, every)
    assert max(max(shares) - min(shares) for _ in rig.run(200).each(400)) <= TOLERANCE
