"""Which promises `check` says that each island gets."""

import json

import pytest

import gridsieve
from gridsieve import check
from gridsieve.scenario import to_dict

SMALL = {"name": "fine", "controllers": 5, "degree": [4, 4]}
ODD = SMALL | {"name": "odd"}
NODES = [f"odd/{node}" for node in range(5)]


def closing(*islands, events=(), rounds=500):
    result = check.analyse({"rounds": rounds, "island": list(islands), "event": list(events)})
    return check.describe(result).rpartition("\n\n")[2].splitlines()


def test_an_island_with_every_promise_gets_the_all_clear():
    assert closing(SMALL, ODD)[-1] == "Every island stays inside the promises' assumptions."


@pytest.mark.parametrize(
    "keys, events, reason",
    [
        ({}, [{"at": 0, "do": "link", "nodes": NODES, "delay_ms": 100}], "In pieces"),
        ({}, [{"at": 0, "do": "link", "nodes": NODES, "loss": 0.5}], "In pieces"),
        ({}, [{"at": 0, "do": "crash", "nodes": NODES}], "With a node down"),
        ({}, [{"at": 150, "until": 320, "do": "trip", "nodes": NODES[:1]}], "Never 200 rounds"),
        ({}, [{"at": 0, "do": "disk", "fault": "full", "nodes": NODES[:1]}], "Outside an"),
        ({"policy": "average"}, [], "Under another policy"),
    ],
)
def test_the_closing_lines_name_an_island_that_lacks_a_promise(keys, events, reason):
    last = closing(SMALL, ODD | keys, events=events)[-1]
    assert last.startswith(reason) and last.endswith(": odd.")


def test_the_closing_lines_name_each_of_many_islands():
    last = closing(ODD | {"count": 9, "policy": "trim"})[-1]
    assert last.partition(": ")[2] == ", ".join(f"odd-{number}" for number in range(9)) + "."


def ladder(size, f=1, **tables):
    island = {"name": "i", "controllers": size, "degree": 3, "shape": "ladder"}
    control = {"f": f, "policy": "average"}  # so that no controllers are tried
    return {"rounds": 10, "control": control, "island": [island], **tables}


def with_advised_links(tables):
    scenario = gridsieve.build(tables)
    (found,) = check.analyse(scenario).islands
    assert found.range_promise == "under_half"
    mended = to_dict(scenario)
    added = [[end.partition("/")[2] for end in link] for link in found.range_mend.links]
    mended["island"][0]["links"] = [*mended["island"][0]["links"], *added]
    return mended


@pytest.mark.parametrize("size, f", [(8, 1), (8, 2), (16, 1), (16, 3), (32, 2), (64, 2), (128, 1)])
def test_the_advised_links_earn_the_full_range_promise(size, f):
    (found,) = check.analyse(with_advised_links(ladder(size, f))).islands
    assert (found.range_promise, found.range_mend) == ("full", None)
    assert found.robustness.at_least > f


def test_an_island_that_is_too_small_is_offered_no_links():
    result = check.analyse(ladder(4, f=2))
    assert (result.islands[0].range_promise, result.islands[0].range_mend) == ("under_half", None)
    assert "No links can mend that at f = 2, which takes 5 controllers." in check.describe(result)


def test_the_command_gives_the_promise_and_the_links_as_text_and_as_json(shell):
    command = "check", "ladder", "--policy", "average"
    said, found = shell(*command).stdout, json.loads(shell(*command, "--json").stdout)
    for island in found["islands"]:
        assert island["range_promise"] == "under_half"
        links = [[end.partition("/")[2] for end in link] for link in island["range_mend"]["links"]]
        assert json.dumps(links)[1:-1] in said
    assert "With `range` only while under half are compromised: ladder-0, ladder-1." in said
