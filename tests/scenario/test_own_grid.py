from pathlib import Path

import networkx as nx
import pytest

from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario.model import Bus, Line

EXAMPLE = Path(__file__).parents[2] / "examples" / "own-grid" / "grid.toml"
CLEAN = {
    "buses.csv": "name,rating_kw,load_kw\nquay,50,20.5\nmill,25,-3\nschool,,8\n",
    "lines.csv": "from,to,ohm\nquay,mill,0.035\nmill,school,0.05\n",
    "links.csv": "from,to\nquay,mill\n",
}
BUSES = [
    Bus(name="quay", rating_kw=50, load_kw=20.5),
    Bus(name="mill", rating_kw=25, load_kw=-3),
    Bus(name="school", load_kw=8),
]


@pytest.fixture
def notes():
    return []


@pytest.fixture
def load(tmp_path, notes):
    def load(files, links="links.csv", **profile):
        for name, text in (CLEAN | files).items():
            (tmp_path / name).write_bytes(text if isinstance(text, bytes) else text.encode())
        data = {
            "island": [{"name": "h", "buses": "buses.csv", "lines": "lines.csv", "links": links}]
        }
        if "day.csv" in files:
            data["profile"] = [{"file": "day.csv", **profile}]
        return scenario.from_dict(data, base=tmp_path, notify=notes.append)

    return load


@pytest.mark.parametrize(
    "text",
    [
        CLEAN["buses.csv"],
        "\ufeff" + CLEAN["buses.csv"].replace("\n", "\r\n"),
        CLEAN["buses.csv"].replace(",", ";").replace(".", ","),
        CLEAN["buses.csv"].replace(",", "\t").replace(".", ","),
        "sep=;\n" + CLEAN["buses.csv"].replace(",", ";"),
        "Harris, surveyed; 2026\n\n" + CLEAN["buses.csv"].replace("\n", "\n,,\n\n"),
        'Load (kW),BUS, Rating [kW],\n"20,5",quay,50 kW,\n\u22123, mill ,2.5E1,\n8,school,0,\n',
        CLEAN["buses.csv"] + "# ends here\n",
    ],
)
def test_a_table_as_people_save_it_reads_like_a_clean_one(load, notes, text):
    (island,) = load({"buses.csv": text}).islands
    assert island.buses == BUSES
    assert island.lines[0] == Line(start="quay", end="mill", ohm=0.035)
    assert (island.links, notes) == ([("quay", "mill")], [])


def test_bus_names_match_in_any_letter_case(load):
    assert load({"links.csv": "Source,Target\nQUAY,Mill\n"}).islands[0].links == [("quay", "mill")]


@pytest.mark.parametrize(
    "separator, cell, value",
    [
        (";", "1,250", 1.25),
        (",", "1.250", 1.25),
        (";", "1.250,5", 1250.5),
        (",", '"1,250.5"', 1250.5),
    ],
)
def test_numbers_that_can_be_read_in_one_way(load, separator, cell, value):
    rows = [["from", "to", "ohm"], ["quay", "mill", cell], ["mill", "school", "1"]]
    text = "\n".join(separator.join(row) for row in rows)
    assert load({"lines.csv": text}).islands[0].lines[0].ohm == value


@pytest.mark.parametrize(
    "name, text, message",
    [
        ("buses.csv", "name;rating_kw\nquay;1.250", "line 2: rating_kw: .*write 1250 or 1.2500"),
        ("buses.csv", 'name,rating_kw\nquay,"1,250"', "two ways"),
        ("buses.csv", "name,rating_kw\nquay,12,5", "line 2: more cells than the header"),
        ("buses.csv", "name,rating_kw\nquay,5 MW", "expected a number, got '5 MW'"),
        ("buses.csv", "name,rating_kw\nquay,NaN", "line 2: rating_kw: expected a number"),
        ("buses.csv", "name,rating_kw\nquay,1e999", "line 2: rating_kw"),
        ("buses.csv", "name,rating_kw\n\nquay,-5", "line 3: rating_kw: expected a number > 0"),
        ("buses.csv", "name,rating_kw\nquay,5\nquay,5", "line 3: name: duplicate bus name"),
        ("buses.csv", "name,rating_kw,Load (MW)\nquay,5,1", "did you mean 'load_kw'"),
        ("buses.csv", "name,rating\nquay,5", "no column 'rating_kw'"),
        ("buses.csv", "name,bus,rating_kw\nquay,1,5", "'name' twice"),
        ("buses.csv", 'name,rating_kw,note\nquay,5,"a\nmill,5,b', "double quotes"),
        ("buses.csv", CLEAN["buses.csv"].encode("utf-16"), "save it as UTF-8"),
        ("buses.csv", "", "empty"),
        ("lines.csv", "from,to,ohm\nquay,mil,1", "line 2: unknown bus 'mil'; did you mean 'mill'"),
        ("lines.csv", "from,to,ohm\nquay,mill", "line 2: ohm: missing"),
        ("links.csv", "from,to\n", "no rows"),
        ("day.csv", "time,quai\n0,1", "did you mean 'quay'"),
        ("day.csv", "time,quay\n5,1\n4,1", "line 3: time: .*sort by time"),
        ("day.csv", "time,quay\n0,-1", "line 2: quay: expected a number >= 0"),
        ("day.csv", "time,quay\n01/02/2026 10:00,1", "time_format"),
    ],
)
def test_a_doubtful_table_is_refused_with_its_line_and_cause(load, name, text, message):
    with pytest.raises(InputError, match=f"{name}: .*{message}"):
        load({name: text})


def test_other_columns_are_ignored_aloud(load, notes):
    load({"links.csv": "from,to,Remarks\nquay,mill,fibre\n"})
    assert notes[0].endswith("links.csv: ignored the columns 'Remarks'")


def test_graphml_by_id_or_label(load, tmp_path):
    labelled = nx.DiGraph([(0, 1), (1, 0)])
    nx.set_node_attributes(labelled, {0: "quay", 1: "mill"}, "label")
    for graph in (nx.Graph([("quay", "mill")]), labelled):
        nx.write_graphml(graph, tmp_path / "links.graphml")
        assert load({}, links="links.graphml").islands[0].links == [("quay", "mill")]
    nx.write_graphml(nx.Graph([("quay", "pier")]), tmp_path / "links.graphml")
    with pytest.raises(InputError, match=r"links\.graphml: edge .* unknown bus 'pier'"):
        load({}, links="links.graphml")
    with pytest.raises(InputError, match="not valid GraphML"):
        load({"links.graphml": "<graphml><graph"}, links="links.graphml")


def steps(built):
    return [(event.at, event.nodes, event.scale) for event in built.events]


@pytest.mark.parametrize(
    "heading, times, keys",
    [
        ("time", ["0", "1800", "7200"], {}),
        ("Time (h)", ["6", "6.5", "8"], {}),
        ("time", ["23:00", "23:30:00", "25:00"], {}),
        ("timestamp", ["2026-01-31 23:00", "2026-01-31T23:30:00", "2026-02-01 02:00+01:00"], {}),
        ("time", ["31/01 23h00", "31/01 23h30", "01/02 01h00"], {"time_format": "%d/%m %Hh%M"}),
    ],
)
def test_a_profile_is_compressed_into_load_events(load, heading, times, keys):
    text = f"{heading},quay,all\n{times[0]},1,0.5\n{times[1]},120%,\n{times[2]},1.2,1.2\n"
    assert steps(load({"day.csv": text}, compress=3600, at=100, **keys)) == [
        (100, ["h/mill", "h/school"], 0.5),
        (150, ["h/quay"], 1.2),
        (300, ["h/mill", "h/school"], 1.2),
    ]


def test_a_profile_in_kilowatts(load):
    built = load({"day.csv": "time,school,mill\n0,12,-6\n1,0,-6\n"}, unit="kw")
    assert steps(built) == [(0, ["h/mill"], 2), (0, ["h/school"], 1.5), (100, ["h/school"], 0)]
    with pytest.raises(InputError, match="same sign"):
        load({"day.csv": "time,mill\n0,6\n"}, unit="kw")


def test_rows_in_one_round_merge_and_rows_after_the_end_are_dropped_aloud(load, notes):
    built = load({"day.csv": "time,quay\n0,2\n0.001,3\n60,4\n"})
    assert steps(built) == [(0, ["h/quay"], 3)]
    assert "dropped 1 of 3 rows" in notes[0]
    assert "rounds = 6001" in notes[0]


def test_the_example_is_self_contained_once_written_out():
    built = scenario.load(EXAMPLE)
    assert len(built.islands[0].buses) == 12
    assert ".csv" not in scenario.dumps(built)
    assert scenario.loads(scenario.dumps(built)) == built
