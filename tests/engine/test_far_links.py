"""A link between two hosts never rests, since its losses are measured by their count."""

import pytest

import gridsieve
from gridsieve.engine.node import outfit


@pytest.mark.parametrize("far", [0, 0b111])
def test_a_calm_link_carries_every_round_only_if_it_is_far(tmp_path, monkeypatch, far):
    kits = outfit.kits
    monkeypatch.setattr(
        outfit, "kits", lambda *given: [one._replace(far_slots=far) for one in kits(*given)]
    )
    island = {"name": "isle", "controllers": 4, "degree": [3, 3]}
    scenario = gridsieve.build({"rounds": 400, "island": [island]})
    rows = gridsieve.run(scenario, out=tmp_path / "out", engine="virtual").frame("rounds")
    assert (rows[rows["round"] >= 300].delivered == 0b111).all() == bool(far)
