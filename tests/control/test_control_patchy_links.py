"""A link that loses most is left out steadily, and one that loses a little is back at once."""

from random import Random

import pytest
from control_rig import Rig


def lose(rig, loss, random):
    for link in ("ab", "ba"):
        rig.delays[link] = lambda: [] if random.random() < loss else [0]


@pytest.mark.parametrize("seed", range(3))
def test_a_link_that_loses_nine_in_ten_stays_stale_until_it_is_mended(seed):
    rig = Rig(3).settle()
    lose(rig, 0.9, Random(seed))
    rig.run(150).changes.clear()
    for _ in rig.each(300):
        assert not rig.uses("a", "b") and not rig.uses("b", "a")
    assert rig.changes == []
    rig.mend()
    assert rig.run(20).story("a", "b") == rig.story("b", "a") == "trusted"


@pytest.mark.parametrize("seed", range(3))
def test_a_link_that_loses_one_in_five_is_back_at_once_after_a_cut(seed):
    rig, random = Rig(3).settle(), Random(seed)
    lose(rig, 0.2, random)
    rig.run(50).cut("ab ba")
    lose(rig.run(50), 0.2, random)
    assert rig.run(8).story("a", "b") == rig.story("b", "a") == "stale trusted"
