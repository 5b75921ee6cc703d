"""The ferry's tie opens and closes, on each plant."""

import pytest

import gridsieve
from tests.plant.plant_wrapped import Wrapped


@pytest.mark.parametrize(
    "overrides", [{}, {"converters.dynamics": False}, {"island.plant": Wrapped}]
)
def test_the_ferry_holds_with_a_liar_and_no_meter(tmp_path, overrides):
    run = gridsieve.run(
        gridsieve.load("ferry", overrides=overrides),
        tmp_path / "run",
        engine="virtual",
        report=False,
    )
    assert run.verdict.status == "held" and run.verdict.promises["agreement"] == "held"
    plant = run.frame("plant").set_index(["round", "node"])
    assert list(plant.voltage[1699]) == pytest.approx([1.0] * 5, abs=0.01)
    assert list(plant.share[1699]) == pytest.approx([0.16, 0.16, 0.57, 0.16, 0.57], abs=0.03)
    assert list(plant.share[2399]) == pytest.approx([0.32] * 5, abs=0.01)
