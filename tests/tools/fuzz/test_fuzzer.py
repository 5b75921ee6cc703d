import json
import shlex
import tempfile
from collections import Counter
from itertools import product
from pathlib import Path

import networkx as nx
import pytest
from msgspec import structs

from gridsieve import api, scenario
from gridsieve.errors import InputError
from gridsieve.scenario import events, kinds
from gridsieve.scenario.breakers import sections
from gridsieve.scenario.false_data import CHANNELS
from gridsieve.scenario.model import Bus
from gridsieve.scenario.waveform import SHAPES
from gridsieve.tools import fuzz
from gridsieve.tools.fuzz import bounds, campaign
from gridsieve.tools.fuzz.cases import generate_wide
from gridsieve.tools.fuzz.hardware import add_hardware, add_protection, add_reserves
from gridsieve.tools.fuzz.shrink import shrink
from gridsieve.tools.fuzz.splits import add_splits, closed_lines
from gridsieve.tools.fuzz.trial import Failure, Trial, attempt, keep


@pytest.fixture(scope="module")
def many():
    return [fuzz.generate(seed) for seed in range(200)]


@pytest.fixture(scope="module")
def channeled():
    return [fuzz.generate(seed, channels=True) for seed in range(80)]


@pytest.fixture(scope="module")
def split(many):
    return [add_splits(case) for case in many[:60]]


def test_a_seed_gives_one_scenario_and_a_file_can_hold_it(many, tmp_path):
    for seed, case in enumerate(many[:60]):
        keep(case, tmp_path / f"{seed}.toml", ["a remark\nof two lines\0"])
        assert fuzz.generate(seed) == case == scenario.load(tmp_path / f"{seed}.toml")


def test_the_hardware_draw_covers_each_key_of_a_bus_and_leaves_the_rest_of_a_seed(many, tmp_path):
    drawn = {"generation_kw", "only_generates"}
    for seed, plain in enumerate(many[:30]):
        keep(case := add_hardware(fuzz.generate(seed)), tmp_path / f"{seed}.toml", [])
        assert case == scenario.load(tmp_path / f"{seed}.toml")
        assert (case.events, case.islands[0].links) == (plain.events, plain.islands[0].links)
        keep(case := add_protection(add_reserves(case)), tmp_path / f"guarded-{seed}.toml", [])
        assert case == scenario.load(tmp_path / f"guarded-{seed}.toml")
        drawn.update(*scenario.to_dict(case)["island"][0]["buses"])
    assert drawn == set(Bus.__struct_fields__)


def test_scenarios_stay_inside_the_assumptions(many, channeled, split):
    for case in many + channeled + split:
        (island,) = case.islands
        graph = nx.Graph((f"isle/{a}", f"isle/{b}") for a, b in island.links)
        assert set(graph) == set(island.nodes)
        assert nx.diameter(graph) <= 8
        bad: set[str] = set()
        for round in sorted({r for e in case.events for r in (e.at, e.until) if r is not None}):
            for event in case.events:
                if event.at == round and event.do == "reinstate":
                    bad -= set(event.nodes)
            bad |= {n for e in case.events if (e.do, e.at) == ("hijack", round) for n in e.nodes}
            now = bad | {
                n for e in case.events if e.do == "sensor" and e.active(round) for n in e.nodes
            }
            assert 2 * len(now) < len(graph)
            assert all(len(now & set(graph[n])) <= case.control.f for n in set(graph) - now)


def test_the_draw_of_channels_covers_each_in_each_shape_and_in_a_duty_cycle(many, channeled):
    shapes, cycled = set(), set()
    for plain, case in zip(many, channeled, strict=False):
        assert (
            scenario.loads(scenario.dumps(structs.replace(case, series=[]))).events == case.events
        )
        assert [event for event in case.events if event in plain.events] == plain.events
        added = [event for event in case.events if event not in plain.events]
        shapes |= {(event.attack or event.do, event.shape) for event in added if event.shape}
        alike = Counter(repr(structs.replace(event, at=0, until=None)) for event in added)
        for event in added:
            if alike[repr(structs.replace(event, at=0, until=None))] > 2:
                cycled.add(event.attack or event.do)
    channels = {keys.get("attack", keys["do"]) for keys in CHANNELS.values()}
    assert shapes == set(product(channels, SHAPES))
    assert cycled > channels | {"cut", "link", "crash", "pause"}


def test_scenarios_cover_every_kind_of_event_and_island(many, channeled, split):
    happened = [event for case in many + channeled + split for event in case.events]
    assert {event.do for event in happened} == set(events.KINDS)
    assert {event.attack for event in happened} == {None, *events.ATTACKS}
    assert {event.disk for event in happened} == set(events.CRASH_DISKS)
    faults = {fault for kind in kinds.KINDS.values() for fault in kind.faults}
    assert {event.fault for event in happened} == {None, *faults}
    sizes = Counter(len(case.islands[0].nodes) for case in many)
    assert min(sizes) == 4
    assert 56 <= max(sizes) <= 64
    assert {case.control.f for case in many} == {1, 2}
    assert any(bus.rating_kw is None for case in many for bus in case.islands[0].buses)
    assert any(bus.load_kw < 0 for case in many for bus in case.islands[0].buses)
    assert {each.drives for case in many for each in case.series} == {"factor", "max_kw"}
    assert {case.converters.droop_error for case in many} == {0.0, 0.1}
    assert any(case.converters.lag_ms == 2 * case.round_ms for case in many)
    assert any(
        case.network.spike_rate and case.network.spike_ms > 10 * case.round_ms for case in many
    )
    bars = [sum(bus.name.startswith("bar-") for bus in case.islands[0].buses) for case in many]
    assert {
        count == len(case.islands[0].nodes) for count, case in zip(bars, many, strict=True) if count
    } == {True, False}


def test_the_draw_of_splits_parts_nodes_and_spoils_their_contacts(many, split):
    found = Counter()
    for plain, case in zip(many, split, strict=False):
        (island,) = case.islands
        assert [event for event in case.events if event in plain.events] == plain.events
        added = [event for event in case.events if event not in plain.events]
        found.update({(event.attack or event.sensor or event.do, event.fault) for event in added})
        for event in added:
            labels = sections(island, closed_lines(island, case.events, event.at))
            found["parted"] += event.do == "line" and len(set(labels[: island.size])) > 1
    kinds = {(kind, None) for kind in ("line", "restore", "cut", "trip", "breaker")}
    assert found.keys() == {"parted", ("contact", "stuck"), ("contact", "dead"), *kinds}
    assert found["parted"] >= 30


def test_liars_sit_on_cuts_and_large_converters_and_come_as_the_largest_minority(many):
    found = Counter()
    for case in many:
        (island,) = case.islands
        liars = {node for event in case.events if event.do == "hijack" for node in event.nodes}
        graph = nx.Graph((f"isle/{a}", f"isle/{b}") for a, b in island.links)
        largest = max(island.converters, key=lambda bus: bus.rating_kw)
        found["cut"] += not nx.is_connected(graph.subgraph(set(graph) - liars))
        found["largest"] += f"isle/{largest.name}" in liars
        found["most"] += len(graph) > 8 and len(liars) == (len(graph) - 1) // 2
    assert min(found.values()) >= 5, found


def test_some_attacks_begin_with_a_load_step_or_a_neighbors_restart(many):
    cues = Counter(
        other.do
        for case in many
        for hijack in case.events
        for other in case.events
        if hijack.do == "hijack" and hijack.at == (other.at if other.do == "load" else other.until)
    )
    assert cues["load"] >= 3
    assert cues["crash"] >= 3


def test_shrinking_keeps_what_a_failure_needs_and_little_else(many):
    def judge(case):
        hijacks = [event for event in case.events if event.do == "hijack"]
        if hijacks and case.network.loss and case.rounds > hijacks[0].at + 5:
            return Trial(failures=[Failure("range: made up", "", hijacks[0].at + 5)])
        return Trial(failures=[Failure("safe: another bug", "", 0)])

    large = next(
        case
        for case in many
        if len(case.islands[0].nodes) > 30 and judge(case).failures[0].kind == "range: made up"
    )
    small, failure = shrink(large, judge(large).failures[0], judge)
    assert [event.do for event in small.events] == ["hijack"]
    assert small.rounds <= failure.round + 20
    assert (small.network.loss, small.network.spike_rate) == (large.network.loss, 0)
    assert len(small.islands[0].buses) <= 8
    assert bounds.inside(scenario.loads(scenario.dumps(small)))


def test_an_undefended_policy_is_found_out_and_the_shrunk_file_fails_too(tmp_path, monkeypatch):
    lie = {"at": 20, "do": "hijack", "nodes": ["isle/1"], "attack": "constant", "share": 0.0}
    pause = {"at": 90, "do": "pause", "nodes": ["isle/3"]}
    tables = {"rounds": 150, "island": [{"name": "isle", "controllers": 6}], "event": [lie, pause]}
    monkeypatch.setattr(
        campaign,
        "generate",
        lambda seed, policy, _: scenario.from_dict(tables, seed=seed, policy=policy),
    )
    seen = []
    outcome = fuzz.run(range(7, 9), tmp_path / "out", 2, seen.append, policy="average")
    assert (outcome.exit_code, len(seen)) == (1, 2)
    assert [case.seed for case in outcome.failed] == [7, 8]
    case = outcome.failed[0]
    assert shlex.split(case.replay)[2:] == ["--start", "7", "--seeds", "1", "--policy", "average"]
    assert case.replay in fuzz.describe(outcome)
    small = scenario.load(Path(case.file))
    assert "pause" not in [event.do for event in small.events]
    assert (small.rounds < 100, small.control.policy) == (True, "average")
    assert case.failures[0].kind in [failure.kind for failure in attempt(small).failures]
    with pytest.raises(InputError, match="never overwritten"):
        fuzz.run(range(1), tmp_path / "out")


@pytest.mark.parametrize(("count", "shrunk"), [(1, True), (2, False)])
def test_without_a_folder_only_a_single_seed_is_shrunk(tmp_path, monkeypatch, count, shrunk):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setattr(campaign, "attempt", lambda _: Trial(failures=[Failure("range: x", "", 0)]))
    failed = fuzz.run(range(count), None, 1).failed
    assert [case.shrunk for case in failed] == [shrunk] * count
    assert (scenario.load(failed[0].file) != fuzz.generate(0)) == shrunk


def test_a_crash_is_a_failure_and_not_the_end_of_the_search(tmp_path):
    (tmp_path / "mine.py").write_text(
        "from gridsieve.control.screened import Screened\n"
        "class Brittle(Screened):\n"
        "    def steer(self, own, message):\n"
        "        raise ZeroDivisionError('no setpoint today')\n"
    )
    outcome = fuzz.run(range(1), tmp_path / "out", 1, policy=f"{tmp_path}/mine.py:Brittle")
    assert outcome.exit_code == 3
    assert "ZeroDivisionError" in outcome.failed[0].failures[0].kind
    assert len(scenario.load(outcome.failed[0].file).events) == 0


def test_files_are_counted_by_kind_and_an_incident_with_a_cause_is_no_failure(shell):
    heavy = {"rounds": 300, "island": [{"name": "isle", "controllers": 4, "load": 1.2}]}
    api.save(api.build(heavy), shell.folder / "heavy.toml")
    found = json.loads(shell("fuzz", "heavy.toml", "small.toml", "--json").stdout)
    assert (found["cases"], found["kinds"], found["caused"]) == (2, {}, {"overload": 1})
    words = shell("fuzz", "heavy.toml", "small.toml", "--policy", "average", expect=1).stdout
    assert "1 of 2 scenarios failed" in words
    assert "by cause: overload 1" in words
    assert "not both" in shell("fuzz", "small.toml", "--seeds", 2, expect=2).stderr
    assert "no such file" in shell("fuzz", "none.toml", expect=2).stderr


def test_some_liars_pose_as_nodes_at_rest(many):
    lulling = [event for case in many for event in case.events if "lull" in str(event.options)]
    assert {event.attack for event in lulling} == {"byzantine", "forge"}


def test_the_wide_draw_reaches_what_the_usual_one_does_not():
    def reached(cases):
        islands = [case.islands[0] for case in cases]
        return [
            any(case.converters.lag_ms >= 20 * case.round_ms for case in cases),
            any(case.sensors.current_noise > 0.005 for case in cases),
            any(case.sensors.resolution_a for case in cases),
            any(case.limits.voltage[0] > 0.95 for case in cases),
            any(island.droop == 0.01 for island in islands),
            any(island.droop == 0.2 for island in islands),
            any(min(map(len, island.neighbors())) > 10 for island in islands),
            any(2 * sum(b.max_kw == 0 for b in i.buses) > len(i.converters) for i in islands),
        ]

    assert all(reached([generate_wide(seed) for seed in range(60)]))
    assert not any(reached([fuzz.generate(seed) for seed in range(60)]))
