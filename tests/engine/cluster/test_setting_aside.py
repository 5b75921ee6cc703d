"""A new run makes room for its part only once the last run has let go of the folder."""

import pytest

from gridsieve.engine.cluster.saved import set_aside
from gridsieve.errors import InputError
from gridsieve.system import folders


def test_a_part_that_is_in_use_stays_where_it_is(tmp_path):
    (part := tmp_path / "host-1").mkdir()
    with folders.running(part), pytest.raises(InputError, match="still going on"):
        set_aside(part)
    assert list(tmp_path.iterdir()) == [part]


def test_two_parts_of_one_run_are_both_kept(tmp_path):
    for name in "ab":
        (tmp_path / "host-1" / name).mkdir(parents=True)
        set_aside(tmp_path / "host-1")
    assert sorted(path.name for path in tmp_path.glob("earlier-*-host-1/*")) == ["a", "b"]
