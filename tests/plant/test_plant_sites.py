"""The example sites do what their headers say."""

from pathlib import Path

import numpy as np
import pytest

import gridsieve
from gridsieve.plant import Plant
from tests.plant.test_plant_equipment import by_round, run

SITES = Path(__file__).parents[2] / "examples" / "sites"


def test_the_villages_batteries_reach_their_reserve_together_and_serve_every_home(tmp_path):
    done = run(gridsieve.load(SITES / "village.toml"), tmp_path)
    soc = by_round(done, "equipment", "soc")[["v/bat_a", "v/bat_b", "v/bat_c"]]
    imported = by_round(done, "plant", "share")["v/grid"] > 0.001
    assert imported.any() and (soc[imported] < 0.21).all(axis=None)
    assert np.ptp(soc.loc[0]) > 0.29 and np.ptp(soc.loc[1000:3200], axis=1).max() < 0.05
    assert soc.loc[:1599].min(axis=None) > 0.199 and soc.loc[2799].max() < 0.19
    assert done.verdict.status == "held" and not done.verdict.islands[0].energy.unserved_kwh
    assert not done.verdict.islands[0].assumptions_left


def test_the_halls_batteries_give_only_while_its_rectifiers_are_away():
    """Its plant alone, at the setpoint that the controllers find. They take 20 s of CPU."""
    hall = gridsieve.load(SITES / "hall.toml")
    (island,) = hall.islands
    plant, racks = Plant(hall, island), [bool(bus.standby) for bus in island.converters]
    np.frombuffer(plant.setpoints)[:] = 1.025
    for round in [*range(690, 730), *range(1010, 1060)]:
        assert plant.step(round) and 0.95 < min(plant.voltage) <= max(plant.voltage) < 1.05
        giving = np.array(plant.share)[racks] > 0.001
        assert giving.all() if 720 <= round < 1020 else not giving.any(), round


def test_the_ships_liar_is_cut_out_until_it_is_reinstated(tmp_path):
    done = run(gridsieve.load(SITES / "incident.toml"), tmp_path)
    share = by_round(done, "plant", "share")
    assert (share["ship/gen3"].loc[320:1799] == 0).all()
    assert share.loc[2399].tolist() == pytest.approx([0.45] * 5, abs=0.01)
    assert done.verdict.status == done.verdict.promises["caught"] == "held"
