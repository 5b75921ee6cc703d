"""A run's mark tells its records from those of any other."""

import json

import pytest
from log_rigs import RUN, life, pair, save
from msgspec.structs import replace

import gridsieve
from gridsieve import plugins
from gridsieve.gathering.sources import mark_of
from gridsieve.records import log
from gridsieve.records.mark import Mark, difference

OURS = Mark(run="aa", hosts=["h", "i"], version="1", plug_ins={"p.py:P": "11"}, secret="cc")


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"run": "bb"}, "another run (bb, not aa)"),
        ({"hosts": ["h"]}, "another number of hosts (1, not 2)"),
        ({"version": "2"}, "another version of gridsieve (2, not 1)"),
        ({"plug_ins": {"p.py:P": "22"}}, "another version of the plug-in p.py:P"),
        ({"secret": "dd"}, "another secret"),
        ({"hosts": ["h", "its replacement"]}, None),
    ],
)
def test_a_difference_is_named(change, words):
    assert difference(OURS, replace(OURS, **change)) == words


def test_the_logs_of_an_older_release_show_their_run_and_no_more(tmp_path):
    assert mark_of(tmp_path) is None
    found = mark_of(save(tmp_path, life(pair(), 0, range(100))))
    assert found == Mark(run=log.run_id(RUN).hex())
    assert difference(replace(OURS, run=found.run), found) is None


def test_a_plug_in_counts_by_its_content_and_not_by_its_folder(tmp_path):
    digests = []
    for name, text in ("a", "one"), ("b", "one"), ("c", "two"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "p.py").write_text(text)
        scenario = pair(control={"policy": f"{tmp_path / name}/p.py:P"})
        with plugins.fixed(scenario):
            digests.append(plugins.digests(scenario))
    assert digests[0] == digests[1] != digests[2]


def test_a_virtual_run_is_named_by_what_it_follows_from(tmp_path):
    marks = []
    for name, seed in ("a", 1), ("b", 1), ("c", 2):
        gridsieve.run(pair(rounds=20, seed=seed), tmp_path / name, engine="virtual", report=False)
        marks.append(mark_of(tmp_path / name))
        assert json.loads((tmp_path / name / "run.json").read_text())["run"] == marks[-1].run
    assert marks[0] == marks[1] and marks[0].version.startswith(gridsieve.__version__)
    assert difference(marks[0], marks[2]).startswith("another run")
