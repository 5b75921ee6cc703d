import os
import pickle
import subprocess
import sys
import tomllib
from pathlib import Path

import msgspec
import pytest

import gridsieve
from gridsieve import scenario
from gridsieve.errors import InputError
from gridsieve.scenario import read_resolved
from gridsieve.scenario.kinds import RESTORABLE

ISLANDS = """
[[island]]
name = "skerry"
count = 2

[[island]]
name = "harris"
buses = [
  { name = "quay", rating_kw = 50, load_kw = 20 },
  { name = "mill", rating_kw = 25, load_ohm = 12.0 },
  { name = "school", load_kw = -8 },
]
lines = [{ from = "quay", to = "mill", ohm = 0.03 }, { from = "mill", to = "school", ohm = 0.05 }]
links = [["quay", "mill"]]
"""
QUAY = 'at = 5, nodes = ["harris/quay"]'


def event(keys: str) -> str:
    return f"event = [{{ {keys} }}]\n{ISLANDS}"


def changed(old: str, new: str) -> str:
    assert old in ISLANDS
    return ISLANDS.replace(old, new, 1)


ALLOWED = [
    "[[island]]",
    "control = { f = 0 }\nround_ms = 2.5\nnetwork = { loss = 1 }" + ISLANDS,
    'island = [{ name = "<b>[red] & ö", buses = [{ name = "=1+1", rating_kw = 1 }] }]',
    'island = [{ name = "a", controllers = 2, degree = 1 }]',
    changed('links = [["quay", "mill"]]', ""),
    changed("lines = [", 'lines = [{ from = "mill", to = "quay", ohm = 1 }, '),
    changed('name = "harris"', 'name = "harris"\ncount = 3'),
    event(f'{QUAY}, do = "hijack", attack = "constant", voltage = 1, until = 1000, every = 3'),
    event(f'{QUAY}, do = "hijack", attack = "stealth"'),
    event(f'{QUAY}, do = "hijack", attack = "replay", age = 30'),
    event(f'{QUAY}, do = "sensor", sensor = "line", fault = "drift", size = -1e-4'),
    event(f'{QUAY}, do = "crash", disk = "damaged"'),
    event(f'{QUAY}, do = "cut", one_way = true'),
    event(f'{QUAY}, do = "disk", fault = "slow"'),
    event(f'{QUAY}, do = "link", loss = 0'),
    event('at = 999, do = "link", links = [["harris/mill", "harris/quay"]], delay_ms = 80'),
    event('at = 0, do = "load", nodes = ["harris/school", "skerry-1/3"], scale = 0'),
    scenario.starter(),
]


@pytest.mark.parametrize("text", ALLOWED, ids=range(len(ALLOWED)))
def test_an_allowed_file_survives_being_written_out(text, tmp_path):
    built = scenario.loads(text)
    (tmp_path / "scenario.toml").write_text(scenario.dumps(built), encoding="utf-8")
    assert scenario.load(tmp_path / "scenario.toml") == built
    assert scenario.read_resolved(tmp_path / "scenario.toml") == built


REFUSED = [
    ("", "island: a scenario needs at least one"),
    ("[island]", "write [[island]]"),
    ("rounds = ", "not valid TOML"),
    ("seed = 1\r\nrounds =\u00a05\r\n", r"(at line 2, column 9): 'rounds =\xa05'"),
    ("x = " + "[" * 5000, "not valid TOML"),
    ("round = 5" + ISLANDS, "round: unknown key 'round'; did you mean 'rounds'?"),
    ("[network]\nlos = 0.1" + ISLANDS, "network.los: unknown key 'los'; did you mean 'loss'?"),
    ("loss = 0.1" + ISLANDS, "loss: this key belongs in [network], as network.loss"),
    (ISLANDS + "rounds = 500", "island[1].rounds: this key belongs at the top of the file"),
    ("[network]\nseed = 3" + ISLANDS, "network.seed: this key belongs at the top of the file"),
    ("[limits]\nvoltage = 0.05" + ISLANDS, "limits.voltage: expected a pair"),
    ("[limits]\nvoltage = [360, 400]" + ISLANDS, "limits.voltage[0]: expected a number < 1"),
    (changed('[["quay", "mill"]]', '["quay", "mill"]'), "links[0]: expected a pair"),
    (
        event(f'{QUAY}, do = "pause", duration = 9'),
        "unknown key 'duration'; expected one of at, do, nodes, island, count, until",
    ),
    ("[network]\nloss = nan" + ISLANDS, "network.loss: expected a number >= 0.0, got nan"),
    ("[network]\nloss = 5" + ISLANDS, "network.loss: expected a number <= 1.0, got 5"),
    ("[network]\nspike_ms = inf" + ISLANDS, "network.spike_ms"),
    ("[sensors]\nline_error = -0.1" + ISLANDS, "sensors.line_error"),
    ("rounds = 0" + ISLANDS, "rounds: expected a whole number >= 1"),
    ("rounds = 1_000_000_000_000" + ISLANDS, "rounds: expected a whole number <= 100000000"),
    ("seed = true" + ISLANDS, "seed: expected a whole number, got True"),
    ('[control]\npolicy = "screen"' + ISLANDS, "did you mean 'screened'?"),
    ('[control]\npolicy = "gone.py:Mine"' + ISLANDS, "gone.py does not exist"),
    ('[control]\npolicy = "mine.py"' + ISLANDS, '"file.py:Class"'),
    (changed("count = 2", "controlers = 2"), "island[0].controlers: unknown key"),
    (changed("count = 2", "count = 9000"), "144,000 controllers in all; the limit is 100,000"),
    (changed("count = 2", "controllers = 257"), "island[0].controllers"),
    (changed("count = 2", "degree = [6, 3]"), "write [3, 6]"),
    (changed("count = 2", "degree = [3, -1]"), "island[0].degree[1]"),
    (changed("count = 2", "degree = 1"), "need a degree of 2"),
    (changed("count = 2", 'wiring = "star"'), "expected one of ring, radial, mesh"),
    (changed('"harris"', '"skerry-1"'), "island[1].name: duplicate island name"),
    (changed('"harris"', '"../up"'), "island[1].name: '../up' cannot name a folder"),
    (changed('"harris"', '"harris"\ncontrollers = 3'), "only for a generated island"),
    (changed('"school"', '".."'), "island[1].buses[2].name: '..' cannot name a folder"),
    (changed('"school"', '"a\\u001b"'), "control character"),
    (changed('"school"', f'"{"é" * 150}"'), "300 bytes in the name"),
    (changed('"school"', '"mill"'), "island[1].buses[2].name: duplicate bus name"),
    (changed("rating_kw = 25", "rating_kv = 25"), "did you mean 'rating_kw'?"),
    (changed("rating_kw = 25", "rating_kw = -25"), "island[1].buses[1].rating_kw"),
    (changed("load_kw = 20", "load_kw = nan"), "island[1].buses[0].load_kw"),
    (changed("ohm = 0.05", "ohm = 0"), "island[1].lines[1].ohm: expected a number > 0"),
    (changed(", ohm = 0.05", ""), "island[1].lines[1].ohm: missing"),
    (changed('to = "school"', 'to = "quay"'), "island 'harris' is in 2 pieces"),
    (changed('to = "school"', 'to = "mill"'), "joins bus 'mill' to itself"),
    (changed('"mill"]]', '"mil"]]'), "links[0]: unknown bus 'mil'; did you mean 'mill'?"),
    (changed('"mill"]]', '"school"]]'), "no controller to link"),
    (changed('"mill"]]', '"mill", "quay"]]'), "island[1].links[0]"),
    (event(f'{QUAY}, do = "crush"'), "event[0].do: unknown event 'crush'; did you mean 'crash'?"),
    (event(QUAY), "event[0].do: missing"),
    (event('do = "pause", nodes = ["harris/quay"]'), "event[0].at: missing"),
    (event('at = 1000, do = "pause", nodes = ["harris/quay"]'), "after the end"),
    (event(f'{QUAY}, do = "pause", until = 5'), "event[0].until: must come after"),
    (event(f'{QUAY}, do = "pause", untill = 9'), "did you mean 'until'?"),
    (event(f'{QUAY}, do = "load", scale = 2, until = 9'), "a load event has no until"),
    (event(f'{QUAY}, do = "load", scale = -2'), "event[0].scale"),
    (event(f'{QUAY}, do = "load"'), "needs scale"),
    (event(f'{QUAY}, do = "hijack", attack = "offset"'), "needs share or voltage"),
    (event(f'{QUAY}, do = "hijack", attack = "offset", share = nan'), "event[0].share"),
    (event(f'{QUAY}, do = "hijack", attack = "random", age = 3'), "random attack has no age"),
    (event(f'{QUAY}, do = "hijack", attack = "stealth", direction = 2'), "expected 1 or -1"),
    (event(f'{QUAY}, do = "sensor", sensor = "line", fault = "bias"'), "needs size"),
    (event(f'{QUAY}, do = "sensor", fault = "dead"'), "event[0].sensor: missing"),
    (event(f'{QUAY}, do = "crash", disk = "lost"'), "event[0].disk: unknown disk"),
    (event(f'{QUAY}, do = "pause", island = "*", count = 1'), "either nodes, or island"),
    (event('at = 5, do = "pause"'), "either nodes, or island"),
    (event('at = 5, do = "pause", nodes = ["harris/quai"]'), "did you mean 'harris/quay'?"),
    (event('at = 5, do = "pause", nodes = ["skerry-2/1"]'), "'skerry-2/1'"),
    (event('at = 5, do = "pause", nodes = ["quay"]'), "write a full name"),
    (event('at = 5, do = "pause", nodes = ["harris/school"]'), "has no converter"),
    (event('at = 5, do = "pause", island = "skerry", count = 1'), "did you mean 'skerry-*'?"),
    (event('at = 5, do = "pause", island = "*"'), "event[0].count: missing"),
    (event('at = 5, do = "pause", island = "*", count = 3'), "cannot draw 3 of the 2"),
    (event('at = 5, do = "link", links = [["harris/quay", "skerry-0/1"]]'), "no link joins"),
    (
        event(f'{QUAY}, do = "hijack", attack = "random" }}, {{ {QUAY}, do = "reinstate"'),
        "event[1].at: 'harris/quay' is still hijacked",
    ),
]


@pytest.mark.parametrize("text, message", REFUSED, ids=[message for _, message in REFUSED])
def test_bad_input_names_the_file_the_key_and_the_cause(text, message, tmp_path):
    path = tmp_path / "bad.toml"
    path.write_text(text, encoding="utf-8")
    with pytest.raises(InputError) as raised:
        scenario.load(path)
    assert str(raised.value).startswith(f"{path}: ")
    assert message in str(raised.value)


def test_files_that_cannot_be_read(tmp_path):
    (tmp_path / "latin.toml").write_bytes(b'\nname = "\xe9"')
    with (tmp_path / "huge.toml").open("wb") as file:
        file.truncate(3 * 2**30)
    (tmp_path / "run").mkdir()
    (tmp_path / "run/scenario.toml").touch()
    for name, message in [
        ("latin.toml", "line 2: not UTF-8"),
        ("huge.toml", "limit of 2,048 MiB"),
        ("gone.toml", "no such file; the bundled scenarios are .*tarnvale"),
        (".", "a folder"),
        ("latin", "did you mean .*latin.toml"),
        ("run", "did you mean .*run/scenario.toml"),
    ]:
        with pytest.raises(InputError, match=message):
            scenario.load(tmp_path / name)


def test_a_scenario_that_went_to_another_process_is_still_the_same():
    built = scenario.load("tarnvale")
    copy = pickle.loads(pickle.dumps(built))
    assert scenario.dumps(copy) == scenario.dumps(built)
    assert scenario.from_dict(msgspec.to_builtins(copy)) == built


def test_an_event_can_be_appended_to_a_scenario_that_was_written_out():
    text = scenario.dumps(scenario.loads(ISLANDS))
    built = scenario.loads(text + '[[event]]\nat = 1\ndo = "pause"\nnodes = ["harris/quay"]')
    assert built.events[0].do == "pause"


def test_a_link_listed_both_ways_is_one_link():
    built = scenario.loads(changed('"mill"]]', '"mill"], ["mill", "quay"]]'))
    assert built.islands[2].neighbors() == [[1], [0]]


def test_fewer_rounds_drop_events_and_change_nothing_else():
    notes = []
    whole, short = (
        scenario.load("tarnvale"),
        scenario.load("tarnvale", rounds=1000, notify=notes.append),
    )
    kept = [event for event in whole.events if event.at < 1000]
    assert notes == [
        f"dropped {len(whole.events) - len(kept)} events that no longer fit in 1000 rounds",
        "dropped the changes of 15 profile columns after 1000 rounds",
    ]
    assert short.islands == whole.islands
    assert [event.nodes for event in short.events] == [event.nodes for event in kept]
    assert {event.until for event in kept} > {1150}
    own_ends = [e.until if e.do in RESTORABLE or (e.until or 0) <= 1000 else None for e in kept]
    assert [event.until for event in short.events] == own_ends


def test_overrides_apply_before_generation_and_leave_the_data_alone():
    text = event(f'{QUAY}, do = "hijack", attack = "offset", share = 0.1')
    data = tomllib.loads(text)
    overrides = {
        "network.loss": 0.2,
        "island.skerry.controllers": 6,
        "island[0].degree": 4,
        "island.1.buses.mill.load_kw": 3,
        "event.share": 0.3,
    }
    built = scenario.from_dict(data, overrides=overrides, policy="trim", seed=9)
    assert (built.network.loss, built.control.policy, built.seed) == (0.2, "trim", 9)
    assert [len(row) for row in built.islands[0].neighbors()] == [4] * 6
    assert (built.islands[2].buses[1].load_kw, built.events[0].share) == (3, 0.3)
    assert data == tomllib.loads(text)


@pytest.mark.parametrize(
    "key, message",
    [
        ("network.los", "did you mean 'loss'"),
        ("island.7.count", "no entry 7"),
        ("island.0.count.x", "plain value"),
        ("island.skerry.buses.0.load_kw", "its buses are not written out; `gridsieve expand`"),
        ("event.share", "no \\[\\[event\\]\\]"),
    ],
)
def test_a_bad_override_is_named(key, message):
    with pytest.raises(InputError, match=message):
        scenario.loads(ISLANDS, overrides={key: 1})


def test_plug_ins_are_found_beside_the_file_and_never_run(tmp_path, monkeypatch):
    folder = tmp_path / "study"
    folder.mkdir()
    for path in (folder / "mine.py", tmp_path / "other.py"):
        path.write_text("raise SystemExit('imported')")
    hijack = event(f'{QUAY}, do = "hijack", attack = "mine.py:Lie", options = {{ gain = 2 }}')
    (folder / "a.toml").write_text('control = { policy = "mine.py:Rule" }\n' + hijack)
    monkeypatch.chdir(tmp_path)
    built = scenario.load(Path("study/a.toml"))
    assert built.control.policy == f"{folder}/mine.py:Rule"
    assert (built.events[0].attack, built.events[0].options) == (
        f"{folder}/mine.py:Lie",
        {"gain": 2},
    )
    assert (
        scenario.load("study/a.toml", policy="other.py:X").control.policy
        == f"{tmp_path}/other.py:X"
    )

    (tmp_path / "resolved.toml").write_text(scenario.dumps(built))
    (folder / "mine.py").unlink()
    assert scenario.read_resolved(tmp_path / "resolved.toml") == built


def test_a_resolved_file_names_no_other_file_and_draws_nothing(tmp_path):
    path = tmp_path / "scenario.toml"
    for text in (ISLANDS, 'island = [{ name = "a", buses = "buses.csv" }]'):
        path.write_text(text)
        with pytest.raises(InputError, match=r"island\[0\]"):
            scenario.read_resolved(path)


@pytest.mark.parametrize("name", scenario.bundled())
def test_bundled_scenarios_load(name):
    assert scenario.load(name).name == name


def test_large_fleets_and_long_runs_are_accepted():
    hijack = {"at": 5, "do": "hijack", "attack": "random", "island": "*", "count": 1}
    built = scenario.from_dict({"rounds": 3_600_000, "island": [{"count": 700}], "event": [hijack]})
    assert len(built.events[0].nodes) == len(built.islands) == 700


def test_the_hash_seed_changes_nothing_and_importing_stays_light():
    code = (
        "import sys; from gridsieve import scenario; assert 'numpy' not in sys.modules;"
        "print(scenario.dumps(scenario.load('tarnvale')), end='')"
    )
    for hash_seed in ("1", "2"):
        command = ["env", f"PYTHONHASHSEED={hash_seed}", sys.executable, "-c", code]
        printed = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        assert printed == scenario.dumps(scenario.load("tarnvale"))


def test_a_scenario_that_is_made_open_ended_outlasts_its_own_rounds():
    endless = {"open_ended": True}
    assert scenario.load("overload", overrides=endless).rounds == 10_000_000
    assert scenario.load("overload", overrides=endless, rounds=900).rounds == 900
    assert scenario.loads("open_ended = true\nrounds = 900" + ISLANDS).rounds == 900


def test_a_name_that_the_locale_cannot_give_a_folder_is_refused_before_the_run(tmp_path):
    (tmp_path / "s.toml").write_bytes('rounds = 5\n[[island]]\nname = "\u00f8st"\n'.encode())
    ascii_only = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    command = [sys.executable, "-m", "gridsieve", "run", "s.toml", "--engine=virtual", "--out=run"]
    done = subprocess.run(command, cwd=tmp_path, env=os.environ | ascii_only, capture_output=True)
    assert (done.returncode, b"PYTHONUTF8=1" in done.stderr) == (2, True)
    assert not (tmp_path / "run").exists()


def test_a_loaded_scenario_follows_an_override_of_dynamics(tmp_path):
    tables = {"converters": {"dynamics": True}, "island": [{"controllers": 4}]}
    gridsieve.save(built := gridsieve.build(tables), file := tmp_path / "s.toml")
    assert read_resolved(file) == built and built.islands[0].dynamics
    assert not gridsieve.load(file, overrides={"converters.dynamics": False}).islands[0].dynamics
