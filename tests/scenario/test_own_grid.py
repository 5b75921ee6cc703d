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
LINES = [Line(start="quay", end="mill", ohm=0.035), Line(start="mill", end="school", ohm=0.05)]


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
        (";", "1,2500", 1.25),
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
        ("buses.csv", "name,rating_kw,Loads (kW)\nquay,5,1", "did you mean 'load_kw'"),
        ("buses.csv", "name,rating\nquay,5", "no column 'rating_kw'"),
        ("buses.csv", "name,bus,rating_kw\nquay,1,5", "'name' twice"),
        ("buses.csv", 'name,rating_kw,note\nquay,5,"a\nmill,5,b', "double quotes"),
        ("buses.csv", CLEAN["buses.csv"].encode("utf-16"), "save it as UTF-8"),
        ("buses.csv", "", "empty"),
        ("lines.csv", "from,to,ohm\nquay,mil,1", "line 2: unknown bus 'mil'; did you mean 'mill'"),
        ("lines.csv", "from,to,ohm\nquay,mill", "line 2: ohm: missing"),
        ("lines.csv", "from,to,ohm\n,mill,1", "line 2: from: missing"),
        ("links.csv", "from,to\n", "no rows"),
        ("buses.csv", "name;rating_kw\nquay;1,200\nmill;5", "line 2: rating_kw: .*two ways"),
        (
            "buses.csv",
            "name,rating_kw,load_kw\nquay,5,n/a\nmill,4",
            "line 2.*unknown.*\n.*line 3.*cut",
        ),
        ("buses.csv", "name,rating_kw,load_kw,load_mw\nquay,5,1,1", "two columns give load_kw"),
        ("buses.csv", "name,rating_kw,max_kw\nmill,5,\nquay,,5", "line 3: rating_kw: missing"),
        ("lines.csv", "from,to,ohm\nquay,mill,0", "line 2: ohm: .*write 1e-6"),
        ("lines.csv", "from,to,ohm,status\nquay,mill,1,planned", "status: .*under ignore"),
        ("lines.csv", "from,to,ohm,parallel\nquay,mill,1,0", "line 2: parallel"),
        ("lines.csv", "from,to,r_ohm_per_km\nquay,mill,1", "needs a column length_km"),
        ("lines.csv", "from,to,ohm\nquay,mill,1\nmill,quay,1", "once in each direction"),
        ("links.csv", "quay,mill\nmill,quay\n", "has no header"),
        ("links.csv", ",quay,mill,school\nquay,0,1,0\nmill,1,0,0\n", "adjacency matrix"),
        ("day.csv", "time,quai\n0,1", "did you mean 'quay'"),
        ("day.csv", "time,quay\n5,1\n4,1", "line 3: time: .*sort by time"),
        ("day.csv", "time,quay\n0,-1", 'quay: .*drives = "load"'),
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


def test_the_example_is_self_contained_once_written_out():
    built = scenario.load(EXAMPLE)
    assert len(built.islands[0].buses) == 12
    assert ".csv" not in scenario.dumps(built)
    assert scenario.loads(scenario.dumps(built)) == built


@pytest.mark.parametrize(
    "text, note",
    [
        ("from,to,ohm,X,B\nquay,mill,0.035,1,0\nmill,school,0.05,1,0", "columns 'X', 'B'"),
        ("a,b,milliohm\nquay,mill,35\nmill,school,50", ""),
        ("from_bus,to_bus,r_ohm,parallel\nquay,mill,0.105,3\nmill,school,0.05,1", ""),
        ("from,to,ohm,status\nquay,mill,.035,1\nquay,school,1,0\nmill,school,.05,closed", "line 3"),
        ("from,to,ohm,open\nquay,mill,.035,\nquay,school,1,yes\nmill,school,.05,no", "line 3"),
        ("from,to,Ω/km,Length (m)\nquay,mill,0.5,70\n# two, buried\nmill,school,0.5,100", ""),
    ],
)
def test_lines_as_other_tools_list_them(load, notes, text, note):
    assert load({"lines.csv": text}).islands[0].lines == LINES
    assert note in "".join(notes) and bool(note) == bool(notes)


def test_a_link_of_weight_0_is_none(load, notes):
    assert load({"links.csv": "source,target,weight\nquay,mill,0\n"}).islands[0].links == []
    assert "line 2" in notes[0]


def island_of(folder, files, **island):
    for name, text in files.items():
        (folder / name).write_text(text)
    return scenario.from_dict({"island": [island]}, base=folder).islands[0]


def test_keys_beside_a_file_settle_what_was_doubtful(tmp_path):
    files = {
        "b.csv": "name;rating_kw;load_kva\nquay;1,200;1\nmill;5;1\n",
        "l.csv": "from,to,r,status\nquay,mill,0.25,old\nmill,quay,0.25,old\n",
    }
    island = island_of(
        tmp_path,
        files,
        buses={"file": "b.csv", "decimal": ",", "ignore": ["load_kva"]},
        lines={
            "file": "l.csv",
            "per_unit": "r",
            "base_ohm": 2,
            "both_ways": True,
            "ignore": ["status"],
        },
    )
    assert island.buses[0] == Bus(name="quay", rating_kw=1.2)
    assert [line.ohm for line in island.lines] == [0.5]


def test_tables_in_pandapower_s_layout(tmp_path):
    files = {
        "bus.csv": ",name,vn_kv,in_service\n0,Quay,0.4,True\n1,Mill,0.4,True\n2,Old,0.4,False\n",
        "load.csv": ",name,bus,p_mw,scaling,in_service\n"
        "0,a,1,0.01,0.5,True\n1,b,1,0.002,1.0,True\n2,c,0,9.0,1.0,False\n",
        "storage.csv": ",name,bus,sn_mva,min_p_mw,in_service\n0,bess,0,0.05,-0.02,True\n",
        "sgen.csv": ",name,bus,p_mw,scaling,in_service\n0,pv,0,0.004,1.0,True\n",
        "line.csv": ",name,from_bus,to_bus,length_km,r_ohm_per_km,parallel,in_service\n"
        "0,,0,1,0.1,0.642,2,True\n1,,1,2,0.1,0.642,1,False\n",
    }
    buses = [
        {"file": "bus.csv", "name": ""},
        {"file": "load.csv", "name": "bus", "load_mw": "p_mw"},
        {"file": "storage.csv", "name": "bus", "rating_mw": "sn_mva", "min_mw": "min_p_mw"},
        {"file": "sgen.csv", "name": "bus", "generation_mw": "p_mw"},
    ]
    island = island_of(tmp_path, files, buses=buses, lines="line.csv")
    assert island.buses == [
        Bus(name="0", rating_kw=50, min_kw=-20, only_generates=True, load_kw=-4),
        Bus(name="1", load_kw=7),
    ]
    assert island.lines == [Line(start="0", end="1", ohm=0.0321)]


def test_a_limit_of_zero_counts_though_another_table_has_the_rating(tmp_path):
    files = {"limits.csv": "name,min_kw,max_kw\nquay,0,12\nschool,0,0\n"}
    island = island_of(
        tmp_path, CLEAN | files, buses=["buses.csv", "limits.csv"], lines="lines.csv"
    )
    assert island.buses[0] == Bus(name="quay", rating_kw=50, min_kw=0, max_kw=12, load_kw=20.5)
    assert island.buses[1:] == BUSES[1:]


def test_a_name_is_found_however_its_accents_and_spaces_are_encoded(load):
    name = "caf\u00e9 2"
    spellings = {"buses.csv": name, "lines.csv": "cafe\u0301 2", "links.csv": "caf\u00e9\u00a02"}
    files = {file: CLEAN[file].replace("mill", word) for file, word in spellings.items()}
    (island,) = load(files).islands
    assert (island.lines[0].end, island.links) == (name, [("quay", name)])


def graph(body, keys="", default="undirected"):
    top = '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">'
    return {"k.graphml": f'{top}{keys}<graph edgedefault="{default}">{body}</graph></graphml>'}


EDGE = '<edge source="quay" target="mill"/>'


@pytest.mark.parametrize(
    "files, note",
    [
        (graph(EDGE, '<key id="w" attr.name="weight" attr.type="double"><default/></key>'), ""),
        (graph(f'<node id="quay"><data key="tint">red</data></node>{EDGE}'), ""),
        (graph(f'<node id="east" yfiles.foldertype="folder"><graph>{EDGE}</graph></node>'), ""),
        (graph(EDGE, default="directed"), "1 one-way edges were made two-way"),
        (
            graph(f'{EDGE}<edge source="quay" target="x"><data key="weight">0.0</data></edge>'),
            "weight 0",
        ),
    ],
)
def test_graphml_as_other_tools_write_it(load, notes, files, note):
    assert load(files, links="k.graphml").islands[0].links == [("quay", "mill")]
    assert note in "".join(notes) and bool(note) == bool(notes)


def test_graphml_nodes_that_share_a_label_are_not_merged(load):
    nodes = "".join(
        f'<node id="{at}"><data key="l">{name}</data></node>'
        for at, name in enumerate(["quay", "mill", "quay"])
    )
    edges = '<edge source="0" target="1"/><edge source="1" target="2"/>'
    with pytest.raises(InputError, match="'0' and '2' share the label 'quay'"):
        load(graph(nodes + edges, '<key id="l" attr.name="label"/>'), links="k.graphml")


@pytest.mark.parametrize("z_ohm, ohm", [("0.05", 0.05), ("0.0", 1e-6), ("", 1e-6), ("nan", 1e-6)])
def test_a_closed_switch_has_its_own_resistance(tmp_path, z_ohm, ohm):
    files = {
        "lines.csv": "from,to,ohm\nquay,mill,0.035\n",
        "s.csv": f"bus,element,et,closed,z_ohm\nmill,school,b,True,{z_ohm}\n",
    }
    lines = {"file": "lines.csv", "switches": "s.csv"}
    assert island_of(tmp_path, CLEAN | files, buses="buses.csv", lines=lines).lines[1].ohm == ohm


def test_a_load_keeps_its_shares_of_constant_impedance_and_current(tmp_path):
    text = "name,rating_kw,load_kw,const_z_p_percent,const_i_p_percent\nquay,50,20,50,10\n"
    (bus,) = island_of(tmp_path, {"b.csv": text}, buses="b.csv", volts=400).buses
    assert (bus.load_kw, bus.load_ohm, bus.load_a) == pytest.approx((8, 16, 5))


def test_the_default_voltage_is_not_for_buses_that_have_another(tmp_path):
    files = {"b.csv": "name,rating_kw,vn_kv\nquay,50,0.75\n"}
    with pytest.raises(InputError, match="give the island volts = 750, or volts = 380"):
        island_of(tmp_path, files, buses="b.csv")
    for volts in (750, 380):
        assert island_of(tmp_path, files, buses="b.csv", volts=volts).volts == volts


@pytest.mark.parametrize(
    ("kind", "column", "usual", "other"),
    [("buses", "sign", -1, 1), ("buses", "p_max_pu", 1.0, 0.6), ("lines", "g_us_per_km", 0.0, 40)],
)
def test_a_column_that_changes_the_grid_is_not_dropped(tmp_path, kind, column, usual, other):
    def read(last, **keys):
        head, *rows = CLEAN[f"{kind}.csv"].splitlines()
        cells = [column, *[usual] * (len(rows) - 1), last]
        text = "".join(f"{row},{cell}\n" for row, cell in zip([head, *rows], cells, strict=True))
        tables = {"buses": "buses.csv", "lines": "lines.csv", kind: {"file": "t.csv", **keys}}
        return island_of(tmp_path, CLEAN | {"t.csv": text}, **tables)

    with pytest.raises(InputError, match=rf"{column}.*changes the grid"):
        read(other)
    assert read(other, ignore=[column]) == read(usual) == read("")


def test_a_count_of_cables_is_not_dropped(tmp_path):
    head, *rows = CLEAN["lines.csv"].splitlines()
    files = CLEAN | {"lines.csv": "\n".join([f"{head},Qty", *(f"{row},2" for row in rows)])}
    with pytest.raises(InputError, match="parallel = 'Qty'"):
        island_of(tmp_path, files, buses="buses.csv", lines="lines.csv")


def test_a_count_of_loads_is_not_dropped(tmp_path):
    files = {"b.csv": "name,rating_kw,load_kw,Qty\nquay,50,2,6\n"}
    with pytest.raises(InputError, match="scaling = 'Qty'"):
        island_of(tmp_path, files, buses="b.csv")
    for keys, kw in (({"scaling": "Qty"}, 12), ({"ignore": ["Qty"]}, 2)):
        assert island_of(tmp_path, files, buses={"file": "b.csv", **keys}).buses[0].load_kw == kw


@pytest.mark.parametrize("links", ["links.csv", [["quay", "mill"], ["probe", "quay"]]])
def test_a_bus_that_is_out_of_service_takes_all_that_is_on_it(tmp_path, links):
    files = {
        "bus.csv": "name,in_service\nquay,True\nmill,True\nschool,True\npier,False\n",
        "buses.csv": CLEAN["buses.csv"] + "Pier,10,n/a\n",
        "lines.csv": CLEAN["lines.csv"] + "PIER,quay,0.1\n",
        "links.csv": CLEAN["links.csv"] + "mill,pier\n",
        "day.csv": "time,quay,pier\n00:00,2,3\n",
    }
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    island = {"name": "h", "buses": ["bus.csv", "buses.csv"], "lines": "lines.csv", "links": links}
    island["meters"] = [{"name": "probe", "bus": "pier"}]
    built = scenario.from_dict(
        {"island": [island], "profile": [{"file": "day.csv"}]}, base=tmp_path
    )
    (found,) = built.islands
    assert (found.buses, found.lines, found.meters) == (BUSES, LINES, [])
    assert found.links == [("quay", "mill")]
    assert [series.nodes for series in built.series] == [["h/quay"]]
