"""`restore`, and the open switches of tables that it closes."""

import pytest
from test_misread_tables import Site

import gridsieve
from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.judge.island import judge_island
from gridsieve.scenario.conditions import conditions
from gridsieve.tools.archive import Archive

TIE = [["i/0", "i/1"]]
ISLAND = {"name": "i", "controllers": 4, "degree": 3, "load": 0.3}


def built(*events):
    return gridsieve.build({"rounds": 100, "island": [ISLAND], "event": list(events)})


def faced(*events):
    found = built(*events)
    return conditions(found, found.islands[0], 0, 100)


@pytest.mark.parametrize(
    "change",
    [
        {"do": "trip", "nodes": ["i/1"]},
        {"do": "limit", "nodes": ["i/1"], "min_kw": 0, "max_kw": 5},
        {"do": "line", "lines": TIE},
    ],
    ids=lambda change: change["do"],
)
def test_it_does_what_an_until_would_have_done(change):
    order = {"do": "restore"} | {key: change[key] for key in ("nodes", "lines") if key in change}
    timed = change | {"at": 30, "until": 60}  # which keeps its own end
    found = faced(change | {"at": 10}, timed, order | {"at": 40}, change | {"at": 80})
    wanted = faced(change | {"at": 10, "until": 40}, timed, change | {"at": 80})
    assert all((one == other).all() for one, other in zip(found, wanted, strict=True))
    assert any((one[20] != one[70]).any() for one in found)


def test_the_pages_and_labels_end_the_event_where_it_was_restored(tmp_path):
    trip = {"at": 10, "do": "trip", "nodes": ["i/1", "i/2"]}
    line = {"at": 20, "do": "line", "lines": TIE}
    orders = {"at": 40, "nodes": ["i/1"]}, {"at": 50, "lines": TIE}
    done = gridsieve.run(
        built(trip, line, *(one | {"do": "restore"} for one in orders)), engine="virtual"
    )
    hits = Archive(done.folder).island("i").hits
    ends = {(bus, hit.do): hit.until for bus in hits for hit in hits[bus] if hit.do != "restore"}
    assert ends == {
        ("i/1", "trip"): 40,
        ("i/2", "trip"): None,
        ("i/0", "line"): 50,
        ("i/1", "line"): 50,
    }
    share = done.frame("plant").query("round == 99").set_index("node").share
    assert share["i/2"] == 0 < share["i/1"]


@pytest.mark.parametrize(
    "before, order",
    [
        ({"do": "cut", "nodes": ["i/1"], "until": 90}, {"nodes": ["i/1"]}),
        ({"do": "crash", "nodes": ["i/1"]}, {"nodes": ["i/1"]}),
        ({"do": "trip", "nodes": ["i/1"], "until": 90}, {"nodes": ["i/1"]}),
        ({"do": "trip", "nodes": ["i/1"]}, {"lines": TIE}),
    ],
)
def test_one_that_would_end_nothing_is_refused(before, order):
    with pytest.raises(InputError, match="without an until"):
        built(before | {"at": 10}, order | {"at": 40, "do": "restore"})
    table = ", ".join(f"{key} = {value}" for key, value in order.items())
    with pytest.raises(InputError, match="without an until"):
        scenario.read_event(f'{{do = "restore", {table}}}', built(before | {"at": 10}), 40)


def test_an_until_after_the_end_is_still_the_events_own():
    timed = {"at": 10, "until": 90, "do": "trip", "nodes": ["i/1"]}
    limit = {"at": 10, "do": "limit", "nodes": ["i/1"], "max_kw": 5}
    events = [timed, limit, {"at": 20, "do": "restore", "nodes": ["i/1"]}]
    short = gridsieve.build(
        {"rounds": 100, "island": [ISLAND], "event": events}, overrides={"rounds": 50}
    )
    for found in (short, scenario.loads(scenario.dumps(short))):
        assert conditions(found, found.islands[0], 10, 50).tripped[:, 1].all()


@pytest.mark.parametrize("at", [35, 45], ids=["in a burst", "between two"])
@pytest.mark.parametrize("named", [["i/1"], ["i/1", "i/2"]])
def test_it_ends_the_bursts_of_the_nodes_that_it_names(at, named):
    bursts = {"at": 10, "do": "trip", "nodes": ["i/1", "i/2"], "period": 20}
    order = {"at": at, "do": "restore", "nodes": named}
    own = (
        bursts | {"nodes": [one]} | {"until": at if one in named else 100} for one in ("i/1", "i/2")
    )
    assert (faced(bursts, order).tripped == faced(*own).tripped).all()
    found = built(bursts, order)
    assert scenario.loads(scenario.dumps(found)).events == found.events


@pytest.mark.xfail(strict=True, raises=InputError, reason="each burst has an until by then")
def test_an_injected_one_can_end_bursts_too():
    running = built({"at": 10, "do": "trip", "nodes": ["i/1"], "period": 20})
    assert scenario.read_event('{do = "restore", nodes = ["i/1"]}', running, 35)


def test_the_rest_of_a_burst_does_not_overtake_a_later_limit():
    bursts = {"at": 10, "do": "limit", "nodes": ["i/1", "i/2"], "max_kw": 15, "period": 80}
    later = {"at": 20, "until": 60, "do": "limit", "nodes": ["i/2"], "max_kw": 5}
    order = {"at": 30, "do": "restore", "nodes": ["i/1"]}
    found, wanted = faced(bursts, later, order), faced(bursts, later)
    assert (found.max_share[:, 2] == wanted.max_share[:, 2]).all()


@pytest.mark.parametrize("format, agreement", [(6, "held"), (5, "broken")])
def test_it_leaves_the_cut_of_a_neighbor(tmp_path, format, agreement):
    """Up to format 5 it did not, so such a folder is judged as if the link had come back."""
    events = [
        {"at": 10, "do": "cut", "nodes": ["i/0"]},
        {"at": 10, "do": "limit", "nodes": ["i/1"], "max_kw": 45},
        {"at": 50, "do": "restore", "nodes": ["i/1"]},
    ]
    tables = {"rounds": 300, "island": [ISLAND], "event": events}
    done = gridsieve.run(gridsieve.build(tables), tmp_path, engine="virtual")
    assert not done.frame("rounds").query("node == 'i/0' and round > 30").heard.any()
    (case,) = Archive(done.folder).cases([])
    case.run.format = format
    assert judge_island(case).verdict.promises["agreement"] == agreement


RING = "from,to,ohm,closed\nbat,shop,0.1,1\nbat,mill,0.1,1\nshop,mill,0.2,0"
SPARE = [["shops/mill", "shops/shop"]]


def closed_rounds(site, files, *events, **island):
    """For each line, in how many of the 400 rounds."""
    found = site.build(files, events=list(events), **island)
    again = scenario.loads(scenario.dumps(found))
    assert (again.islands, again.events) == (found.islands, found.events)
    return conditions(found, found.islands[0], 0, 400).line_closed.sum(axis=0).tolist()


@pytest.mark.parametrize(
    "events, rounds",
    [
        ([], []),
        ([{"at": 300, "do": "restore", "lines": SPARE}], [100]),
        ([{"at": 0, "until": 250, "do": "line", "lines": SPARE}], [150]),
        ([{"at": 0, "do": "line", "lines": SPARE}], [0]),
    ],
)
def test_a_tables_open_line_is_a_breaker_if_an_event_names_it(tmp_path, events, rounds):
    assert closed_rounds(Site(tmp_path), {"lines.csv": RING}, *events) == [400, 400, *rounds]


def test_so_is_an_open_switch_that_alone_joins_two_buses(tmp_path):
    files = {
        "lines.csv": ",from,to,ohm\n0,bat,shop,0.1\n1,bat,shop,0.1",
        "s.csv": ",bus,element,et,closed\n0,shop,mill,b,False\n1,bat,1,l,False",
    }
    lines, order = {"file": "lines.csv", "switches": "s.csv"}, {"at": 100, "do": "restore"}
    assert closed_rounds(Site(tmp_path), files, lines=lines) == [400, 0]
    assert closed_rounds(Site(tmp_path), files, order | {"lines": SPARE}, lines=lines) == [400, 300]


def test_a_line_that_is_out_of_service_is_no_breaker(tmp_path):
    with pytest.raises(InputError, match="no line joins"):
        order = {"at": 9, "do": "restore", "lines": SPARE}
        Site(tmp_path).build({"lines.csv": RING.replace("closed", "in_service")}, events=[order])


@pytest.mark.parametrize("named", [["i/0", "i/1"], ["i/0"]])
def test_it_ends_the_cut_on_the_links_of_the_nodes_that_it_names(tmp_path, named):
    cut = {"at": 30, "do": "cut", "nodes": ["i/0", "i/1"]}
    tables = {"rounds": 500, "island": [{"name": "i", "controllers": 5, "degree": 4}]}
    events = [cut, {"at": 100, "do": "restore", "nodes": named}, cut | {"at": 450}]
    done = gridsieve.run(gridsieve.build(tables | {"event": events}), tmp_path, engine="virtual")
    heard = done.frame("rounds").pivot(index="round", columns="node", values="heard")
    assert heard.loc[[90, 120, 490], "i/0"].tolist() == [1, 4, 1]
    assert heard.loc[120, "i/1"] == (4 if "i/1" in named else 1)
    assert done.verdict.promises["agreement"] == done.verdict.status == "held"
    assert Archive(done.folder).island("i").hits["i/0"][0].until == 100
