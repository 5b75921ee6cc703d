"""Where `check` says that a false voltage would be named, it is."""

import gridsieve
from gridsieve import check
from gridsieve.scenario import to_dict


def unnamed(scenario):
    (island,) = check.analyse(scenario).islands
    return {one.node for one in island.naming if not one.voltage}


def test_a_line_does_not_count_if_the_ammeters_errors_can_empty_it():
    island = {"name": "i", "controllers": 9, "wiring": "mesh", "shape": "band", "load": 0.8}
    assert "i/1" in unnamed(gridsieve.build({"seed": 20064, "island": [island]}))
    exact = {"seed": 20064, "island": [island], "sensors": {"current_error": 0}}
    assert "i/1" not in unnamed(gridsieve.build(exact))


def test_the_offered_links_mend_what_they_are_said_to():
    island = {"name": "i", "controllers": 8, "degree": [2, 3], "wiring": "radial", "load": 0.8}
    before = gridsieve.build({"seed": 10085, "rounds": 300, "island": [island]})
    offer, after = check.analyse(before).islands[0].witnesses, to_dict(before)
    links = [[end.removeprefix("i/") for end in link] for link in offer.links]
    after["island"][0]["links"] = [*after["island"][0]["links"], *links]
    assert unnamed(gridsieve.build(after)) == set(offer.unnamed) < unnamed(before)
