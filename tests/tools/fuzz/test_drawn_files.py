"""What the fuzzer draws is a scenario that a file could hold."""

import gridsieve
from gridsieve.scenario import read_resolved
from gridsieve.tools.fuzz.cases import generate


def test_a_drawn_scenario_with_meters_is_read_back(tmp_path):
    drawn = [generate(seed, channels=True) for seed in range(44_000_730, 44_000_760)]
    metered = [one for one in drawn if one.islands[0].meters]
    assert metered
    for one in metered:
        gridsieve.save(one, file := tmp_path / f"{one.seed}.toml")
        assert read_resolved(file).events == one.events
