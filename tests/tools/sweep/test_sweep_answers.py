"""A sweep never mixes inputs, loses finished runs, or ranks the worse case as the better."""

import os
from pathlib import Path

import pytest

import gridsieve
from gridsieve import sweep
from gridsieve.control.baselines import Average

PAIR = """
rounds = 20
[[island]]
buses = "buses.csv"
lines = [{ from = "a", to = "b", ohm = 0.03 }]
links = [["a", "b"]]
"""
# The plant draws each line within 20% of its ohms, and at some seeds this load is too far away.
PUMP = {
    "rounds": 20,
    "island": [
        {
            "buses": [{"name": "a", "rating_kw": 200}, {"name": "pump", "load_kw": 60}],
            "lines": [{"from": "a", "to": "pump", "ohm": 0.56}],
        }
    ],
}
QUICK = {"figures": False, "workers": 1}


@pytest.fixture(autouse=True)
def in_a_scratch_folder(shell, monkeypatch):
    monkeypatch.chdir(shell.folder)


def test_a_table_that_is_edited_stops_the_sweep_and_is_refused_afterwards():
    buses = Path("buses.csv")
    buses.write_text("name,rating_kw,load_kw\na,50,20\nb,50,20\n")
    Path("pair.toml").write_text(PAIR)

    def edit(done, total):
        if done:
            buses.write_text("name,rating_kw,load_kw\na,50,60\nb,50,20\n")

    with pytest.raises(gridsieve.SimulatorError, match=r"buses\.csv changed during the sweep"):
        sweep.run("pair.toml", "o", seeds=9, progress=edit, **QUICK)
    with pytest.raises(gridsieve.InputError, match="another sweep"):
        sweep.run("pair.toml", "o", seeds=9, **QUICK)


def test_but_another_hard_link_to_it_is_no_edit():
    Path("buses.csv").write_text("name,rating_kw,load_kw\na,50,20\nb,50,20\n")
    Path("pair.toml").write_text(PAIR)

    def link(done, total):
        if done and not os.path.exists("linked.csv"):
            os.link("buses.csv", "linked.csv")

    sweep.run("pair.toml", "o", seeds=9, progress=link, **QUICK)
    assert os.stat("buses.csv").st_nlink == 2


def test_a_scenario_that_draws_other_seeds_differently_is_another_sweep():
    options = {"overrides": {"rounds": 20}, **QUICK}
    sweep.run("small.toml", "o", seeds=2, **options)
    path = Path("small.toml")
    path.write_text("# only a remark\n" + path.read_text())
    assert sweep.run("small.toml", "o", seeds=3, **options).reused == 2
    gridsieve.save(gridsieve.load("small.toml"), "expanded.toml")
    Path("expanded.toml").replace(path)
    with pytest.raises(gridsieve.InputError, match="another sweep"):
        sweep.run("small.toml", "o", seeds=4, **options)


def test_seeds_that_cannot_run_are_marked_and_the_others_are_done():
    first = sweep.run(PUMP, "o", seeds=12, **QUICK).table.to_pandas()
    stuck = first[first.status == "inconclusive"]
    assert 0 < len(stuck) < 12 and stuck.error.notna().all()
    again = sweep.run(PUMP, "o", seeds=12, **QUICK)
    assert (again.reused, again.exit_code) == (12 - len(stuck), 3)
    later = sweep.run(PUMP, seeds=12, overrides={"seed": stuck.seed.iloc[0]}, **QUICK)
    assert later.table["status"][0].as_py() == "inconclusive" and later.means["held"][0].as_py()
    with pytest.raises(gridsieve.InputError):
        sweep.run(PUMP, seeds=12, overrides={"island.buses.pump.load_kw": 150}, **QUICK)


def test_a_users_files_in_the_folder_stay():
    sweep.run(PUMP, "o", seeds=3, **QUICK)
    Path("o/scratch").mkdir()
    Path("o/scratch/mine.ipynb").touch()
    sweep.run(PUMP, "o", seeds=6, **QUICK)
    assert Path("o/scratch/mine.ipynb").exists()


def test_what_a_sweep_has_counted_as_done_is_synced(monkeypatch):
    synced = {}  # what a power loss would leave: each file's size, and each folder's names
    fsync = os.fsync

    def spy(descriptor):
        fsync(descriptor)
        path, found = Path(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor)
        synced[found.st_ino] = set(os.listdir(path)) if path.is_dir() else found.st_size

    def safe(*names):
        for path in map(Path, names):
            assert synced[path.stat().st_ino] == path.stat().st_size > 0, path
            for each in (path, path.parent):
                assert each.name in synced[each.parent.stat().st_ino], each

    monkeypatch.setattr(os, "fsync", spy)

    def progress(done, total):
        safe("o/sweep.json", *["o/finished.jsonl"] * bool(done))

    sweep.run("small.toml", "o", seeds=2, overrides={"rounds": 20}, progress=progress, **QUICK)
    safe("o/sweep.csv", "o/sweep.parquet", "o/means.csv")


def test_the_harm_counts_the_victims_own_bus():
    buses = [{"name": name, "rating_kw": 200} for name in "abc"]
    ends = [("a", "b", 0.01), ("b", "c", 0.01), ("c", "far", 0.12)]
    grid = {
        "name": "h",
        "volts": 750,
        "buses": [*buses, {"name": "far", "rating_kw": 50, "load_kw": 200}],
        "lines": [{"from": a, "to": b, "ohm": ohm} for a, b, ohm in ends],
        "links": [["a", "b"], ["b", "c"], ["c", "far"], ["far", "a"], ["a", "c"]],
    }
    lie = {"at": 0, "do": "hijack", "nodes": ["h/a"], "attack": "constant", "share": 0.0}
    scenario = {"rounds": 400, "island": [grid], "event": [lie]}
    result = sweep.run(scenario, seeds=1, vary={"event.nodes": [["h/a"], ["h/far"]]}, **QUICK)
    for row, victim in zip(result.table.to_pylist(), ("h/a", "h/far"), strict=True):
        attacked = scenario | {"event": [lie | {"nodes": [victim]}]}
        plant = gridsieve.run(attacked, engine="virtual", workers=1).frame("plant")
        error = (plant.query("round >= 200").set_index("node").voltage - 1).abs()
        assert error.idxmax() == "h/far"
        assert row["voltage_deviation"] == pytest.approx(error.max())
        assert row["voltage_deviation_v"] == pytest.approx(750 * error.max())


def test_holding_by_being_excused_does_not_look_like_holding(shell):
    lie = '\n[[event]]\nat = 30\ndo = "hijack"\nnodes = ["i/0", "i/1"]\nattack = "stealth"\n'
    Path("two.toml").write_text(
        'rounds = 300\n[[island]]\nname = "i"\ncontrollers = 7\ndegree = [6, 6]' + lie
    )
    words = ["sweep", "two.toml", "--seeds", 2, "--vary", "control.f=1,2", "--no-figures"]
    one, two = (line for line in shell(*words, "--out", "o").stdout.splitlines() if "/2" in line)
    assert "0/2, 2 excused" in one and "10%" in one
    assert "2/2" in two and "excused" not in two and "100%" in two


NODES = [f"i/{node}" for node in range(4)]
STEP = {"at": 300, "do": "load", "nodes": ["i/0"], "scale": 2}


def figures_of(*events, rounds=600, **tables):
    island = {"name": "i", "controllers": 4, "degree": 3}
    scenario = {"rounds": rounds, "island": [island], "event": list(events), **tables}
    (row,) = sweep.run(scenario, seeds=1, **QUICK).table.to_pylist()
    return row


class Idle(Average):
    """Its estimates always agree, and it never steers."""

    def rule(self, message):
        return 1.0, 0.5

    def steer(self, own, message):
        return own.setpoint


@pytest.mark.parametrize(
    "events, control",
    [
        ([{"at": 0, "do": "link", "nodes": NODES, "delay_ms": 100}], {}),
        ([{"at": 250, "do": "link", "nodes": NODES, "loss": 1}], {}),
        ([{"at": 250, "do": "crash", "nodes": NODES}], {}),
        ([], {"policy": Idle}),
    ],
    ids=["slow links", "dead links", "all down", "idle policy"],
)
def test_a_grid_that_never_settles_has_no_settling_time(events, control):
    row = figures_of(*events, STEP, control=control)
    assert (row["settling_median"], row["settling_max"], row["unsettled"]) == (None, None, 1)


@pytest.mark.parametrize("events", [[], [{"at": 250, "do": "crash", "nodes": ["i/3"]}]])
def test_the_running_nodes_of_a_connected_grid_settle(events):
    row = figures_of(*events, STEP | {"scale": 4})  # large enough to part the estimates
    assert row["settling_median"] > 0 and row["unsettled"] == 0


def test_a_run_that_ends_within_start_up_has_no_figure_of_harm():
    row = figures_of(rounds=100)
    assert [row[name] for name in ("unsafe_s", "overload_a", "incidents")] == 3 * [None]


def test_a_liar_that_nobody_could_reach_is_not_counted_as_isolated():
    deaf = {"at": 0, "do": "link", "nodes": ["i/0"], "delay_ms": 500}
    lie = {"at": 250, "do": "hijack", "nodes": ["i/0"], "attack": "stealth"}
    row = figures_of(deaf, lie)
    assert (row["liars"], row["uncaught"]) == (1, 1)


def test_a_promise_that_was_not_put_to_the_test_shows_no_percentage(shell):
    said = shell("sweep", "small.toml", "--seeds=1", "--rounds=100", "--no-figures", "--out=o")
    assert said.stdout.splitlines()[2].split()[-2:] == ["untested", "untested"]


def test_runs_that_end_within_start_up_are_not_compared_by_their_limits():
    run = gridsieve.run(gridsieve.load("small.toml", rounds=100), engine="virtual")
    found = gridsieve.compare(run, run, workers=1)
    assert [one.unsafe_s for one in found.runs] == [None, None]
    assert "Time outside the limits: not judged" in found.words[-2]


LIE = {"at": 210, "do": "hijack", "nodes": ["isle/2"], "attack": "constant", "share": 0.0}


@pytest.mark.parametrize(
    "vary",
    [
        {"network.loss": [0.0, 0.5], "network": [{"spike_ms": 40}, {"spike_ms": 20}]},
        {"event.at": [200, 205], "event.0": [LIE]},
        {"event[0].at": [200, 205], "event": [[LIE]]},
        {"network.loss": [0.0, 0.5], "network": [None]},
    ],
)
def test_a_varied_table_wipes_no_key_that_is_varied_in_it(vary):
    swept = [
        sweep.run("small.toml", out, seeds=1, vary=order, overrides={"rounds": 220}, **QUICK).table
        for out, order in (("one", vary), ("two", dict(reversed(vary.items()))))
    ]
    one, two = (sorted(table["checksum"].to_pylist()) for table in swept)
    assert one == two and len(set(one)) > 1


@pytest.mark.parametrize("value", [0.5, None])
def test_nor_one_with_a_fixed_value(value):
    vary, fixed = {"network": [{"spike_ms": 40}, {"spike_ms": 20}]}, {"network.loss": value}
    with pytest.raises(gridsieve.InputError, match=r"network\.loss is also given a fixed value"):
        sweep.run("small.toml", "o", seeds=1, vary=vary, overrides=fixed, **QUICK)
