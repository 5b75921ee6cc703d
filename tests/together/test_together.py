"""Live runs with all features at once. together.py draws them, and has what must hold."""

import pytest
import together

SEEDS = [1, 3, 13, 26]


def test_the_seeds_bring_these_features_together():
    drawn = set().union(*(together.draw(seed).features for seed in SEEDS))
    wanted = {"hosts", "spread", "strict time", "budget", "injected", "policy", "program", "split"}
    wanted |= {"relay_count", "cut-out", "restored cut", "reserves"}
    assert wanted | {"store", "takeover", "rejoin", "resume", "restore"} <= drawn


@pytest.mark.serial
@pytest.mark.parametrize("seed", SEEDS)
def test_a_run_has_one_verdict_and_replays_and_its_events_run_and_its_energy_balances(
    seed, tmp_path
):
    drawn = together.draw(seed)
    together.check(drawn, together.run(drawn, tmp_path))
