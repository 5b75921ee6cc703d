"""Where the promises bind: assumptions, connection, and what was never put to the test."""

import pytest
from judge_rigs import broken, event, island, record

from gridsieve import scenario
from gridsieve.judge import chunks
from gridsieve.judge.assumptions import Coverage
from gridsieve.judge.case import Case, CaseHit
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import NEVER
from gridsieve.records.info import RunInfo


def setting(*events, isle=None, **tables) -> Setting:
    """What the judge makes of an island whose events all happened as planned."""
    plan = scenario.from_dict({"island": [isle or island("i")], "event": list(events), **tables})
    hits = [
        CaseHit(one.at, number, node, one.until or NEVER, one, None)
        for number, one in enumerate(plan.events)
        for node in one.named
    ]
    return Setting(Case(None, plan, RunInfo(engine="virtual"), 1000, hits=sorted(hits)))


def left(*events, **options):
    coverage = Coverage()
    for chunk in chunks.read(setting(*events, **options), []):
        coverage.see(chunk)
    found = [(one.assumption, one.start, one.until) for one in coverage.left]
    return [one for one in found if one[0] != "plant_rows"]  # there are no tables


def liar(at, *nodes, **keys):
    return event(at, "hijack", *nodes, attack="constant", share=0.0, **keys)


def test_more_than_f_compromised_neighbors():
    dead = event(300, "sensor", "i/2", until=400, sensor="line", fault="dead")
    assert left(liar(100, "i/0"), dead) == [("neighbors", 300, 400)]
    assert left(liar(100, "i/0"), dead, control={"f": 2}) == []


def test_a_liar_stays_compromised_until_it_is_reinstated():
    events = liar(100, "i/0", until=150), liar(200, "i/1")
    assert left(*events) == [("neighbors", 200, 1000)]
    assert left(*events, event(600, "reinstate", "i/0")) == [("neighbors", 200, 600)]


def test_the_compromised_are_a_minority_of_each_side_of_a_cut():
    assert left(liar(100, "i/0"), event(300, "cut", "i/0", until=400)) == []
    assert left(liar(100, "i/0"), event(300, "cut", "i/0", "i/1", "i/2", until=400)) == []
    cut = event(300, "cut", "i/0", "i/1", until=400)
    assert left(liar(100, "i/0"), cut) == [("minority", 300, 400)]


def test_range_needs_a_healthy_majority_only_on_links_that_are_not_robust():
    half = [f"i/{at}" for at in range(4)]
    events = (
        liar(100, *half, until=600),
        event(50, "crash", *half[1:]),
        event(600, "reinstate", "i/3"),
    )
    assert left(*events, isle=island("i", reach=1)) == [("healthy_majority", 100, 250)]
    sooner = liar(100, *half, until=200), events[1], event(200, "reinstate", "i/3")
    assert left(*sooner, isle=island("i", reach=1)) == [("healthy_majority", 100, 200)]
    links = "45 56 64 40 50 61 01 02 12 13 23 27 37"
    robust = island("i") | {"links": [list(pair) for pair in links.split()]}
    assert left(*events[:2], liar(100, "i/7"), event(50, "crash", "i/7"), isle=robust) == []


@pytest.mark.parametrize(("size", "reach"), [(18, 1), (65, 4)])
def test_no_size_or_span_is_assumed(size, reach):
    assert left(isle=island("i", size, reach)) == []


def test_load_is_the_total_over_the_ratings():
    everywhere = [f"i/{at}" for at in range(8)]  # they draw 167 of 400 kW
    steps = [
        event(at, "load", *everywhere, scale=s) for at, s in ((100, 2.15), (300, 2.16), (500, 1))
    ]
    assert left(*steps) == [("load", 300, 500)]


def test_only_what_the_converters_own_limits_allow_counts():
    sunset = event(100, "limit", *(f"i/{at}" for at in range(4)), until=300, max_kw=0.0)
    assert left(sunset) == []  # 167 of 200 kW
    assert left(sunset, event(200, "trip", "i/7", until=250)) == [("load", 200, 250)]


@pytest.mark.parametrize(
    ("faults", "network", "connects"),
    [
        ([{"loss": 0.2, "delay_ms": 50}], {}, True),
        ([{"loss": 0.21}], {}, False),
        ([{"delay_ms": 51}], {}, False),
        ([{"delay_ms": 30}, {"delay_ms": 30}], {}, False),
        ([{"loss": 0.1}], {"loss": 0.5}, True),
        ([{"delay_ms": 10}], {"loss": 0.5}, False),
        ([{"loss": 0.0}], {"spike_rate": 0.02, "spike_ms": 200}, True),
    ],
)
def test_which_links_connect(faults, network, connects):
    events = [{"at": 100, "do": "link", "links": [["i/0", "i/1"]], **keys} for keys in faults]
    found = setting(*events, network=network)
    now = found.timeline.connects[found.timeline.at(100)]
    assert now[found.graph.edge[0, 1]] == now[found.graph.edge[1, 0]] == connects
    assert now[found.graph.edge[0, 2]] == ("loss" not in network)


def test_a_one_way_cut_connects_neither_way_and_silences_one():
    found = setting(event(100, "cut", "i/0", one_way=True))
    sent, received = found.graph.edge[1, 0], found.graph.edge[0, 1]
    assert not found.timeline.connects[1, [sent, received]].any()
    assert found.timeline.heard_until[1, [sent, received]].tolist() == [100, NEVER]


@pytest.mark.parametrize(
    ("order", "loss", "engine", "binds"),
    [
        (False, 0.0, "virtual", 403),
        (False, 0.2, "virtual", 415),
        (False, 0.0, "live", 413),
        (True, 0.2, "virtual", 400),
        (True, 0.2, "live", 400),
    ],
)
def test_range_binds_once_news_can_have_come_that_the_assumptions_are_back(
    still, order, loss, engine, binds
):
    still.info(engine=engine)
    still.add_event(0, "link", "i/0", loss=loss)
    if order:
        still.add_event(300, "hijack", "i/0", "i/1", until=400, attack="stealth")
        still.add_event(400, "reinstate", "i/0", "i/1")
    else:
        still.add_event(300, "sensor", "i/0", "i/1", until=400, sensor="line", fault="dead")
    for round, status in ((binds - 1, "held"), (binds, "broken")):
        still.set("rounds", f"node == 'i/4' and round == {round}", est_share=2.0)
        verdict = still.judge()
        assert (verdict.promises["range"], verdict.judged["range"]) == (status, 700 / 800)


def test_start_up_is_no_reason_to_lean_toward_nominal(still):
    still.add_event(50, "sensor", "i/0", sensor="line", fault="dead")
    still.set("plant", "round >= 0", sensed_voltage=0.98)
    still.set("rounds", "round >= 0", est_voltage=0.98)
    assert still.judge().promises["range"] == "held"
    still.set("rounds", "node == 'i/4' and round == 100", est_voltage=0.99)
    assert still.judge().promises["range"] == "broken"


def test_outside_the_assumptions_the_figures_are_given_and_nothing_breaks(tmp_path):
    events = [liar(210, "i/0", "i/1")]
    run = record(tmp_path / "run", {"rounds": 430, "island": [island("i")], "event": events})
    run.set("rounds", "node == 'i/4' and round == 420", est_share=2.0)
    verdict = run.judge()
    (isle,) = verdict.islands
    assert (broken(verdict), verdict.exit_code) == (set(), 0)
    assert "2 compromised neighbors" in isle.assumptions_left[0].words
    assert min(isle.excursion.window_200, isle.estimate_spread) > 1
    assert verdict.findings["range"].excused_count > 0
    assert verdict.promises["caught"] == "not_exercised"
    run.set("rounds", "node == 'i/4' and round == 209", est_share=2.0)
    assert run.judge().promises["range"] == "broken"


@pytest.mark.parametrize(
    ("rounds", "loss", "held"),
    [(200, 0, {"range"}), (201, 0.05, {"range", "agreement", "safe", "stale"})],
)
def test_what_nothing_tested_is_not_exercised(tmp_path, rounds, loss, held):
    tables = {"rounds": rounds, "network": {"loss": loss}, "island": [island("i", 4)]}
    verdict = record(tmp_path / "run", tables).judge()
    assert verdict.exit_code == 0
    for promise, status in verdict.promises.items():
        assert status == ("held" if promise in held else "not_exercised")


def test_a_lone_converter_can_be_judged(tmp_path):
    isle = {"name": "i", "buses": [{"name": "a", "rating_kw": 50, "load_kw": 5}]}
    verdict = record(tmp_path / "run", {"rounds": 150, "island": [isle]}).judge()
    assert (verdict.exit_code, verdict.promises["hold"], verdict.link_rounds) == (0, "held", 0)


def test_a_lone_converter_must_hold_so_its_grid_need_not_be_right(tmp_path):
    isle = {"name": "i", "buses": [{"name": "a", "rating_kw": 50, "load_kw": 25}]}
    run = record(tmp_path / "run", {"rounds": 220, "island": [isle]})
    run.set("plant", "round == 210", voltage=0.96)
    verdict = run.judge()
    (found,) = verdict.islands
    assert (verdict.exit_code, found.mean_voltage_error) == (0, pytest.approx(0.04))
    assert verdict.promises["safe"] == "held"
    assert verdict.findings["agreement"].excused[0].excuse == "must_hold"
    run.set("rounds", "round == 210", est_share=0.9, setpoint=1.01)
    assert {promise for promise, _ in broken(run.judge())} == {"range", "hold"}


@pytest.mark.parametrize("droop", [0.05, 0.06])
def test_a_lone_converter_must_be_safe(tmp_path, droop):
    isle = {"name": "i", "droop": droop, "buses": [{"name": "a", "rating_kw": 50, "load_kw": 25}]}
    run = record(tmp_path / "run", {"rounds": 220, "island": [isle]})
    run.set("plant", "round == 210", voltage=0.94)
    assert run.judge().promises["safe"] == "broken"


@pytest.mark.parametrize(
    ("offsets", "excused"),
    [([0.0], False), ([0.006], False), ([0.014], True), ([-0.014], True), ([0.0, 0.004], True)],
)
def test_a_full_disk_excuses_only_setpoints_that_the_others_cannot_suit(still, offsets, excused):
    for node, offset in zip(("i/0", "i/4"), offsets, strict=False):
        still.add_event(300, "disk", node, fault="full")
        where = f"node == '{node}' and round == 790"
        still.set("plant", where, setpoint=lambda old, offset=offset: old + offset)
    still.set("plant", "node == 'i/0' and round == 790", share=0.6)
    assert broken(still.judge()) == (set() if excused else {("agreement", "true shares apart")})


@pytest.mark.parametrize(
    ("where", "values", "clauses"),
    [
        ("node == 'i/0'", {"share": 0.9}, set()),
        ("node == 'i/0'", {"share": 1.1}, {"share of the rating"}),
        ("node == 'i/1'", {"share": 0.53}, {"true shares apart"}),
        ("node == 'i/1'", {"voltage": 0.94}, {"voltage off nominal"}),
        ("node != 'i/0'", {"voltage": 0.98}, {"mean voltage off"}),
        ("node != 'i/0'", {"share": 0.96, "voltage": 0.98}, {"mean voltage off"}),
    ],
)
def test_the_others_make_up_for_a_full_disk(tmp_path, where, values, clauses):
    full = event(0, "disk", "i/0", fault="full")
    run = record(tmp_path / "run", {"rounds": 220, "island": [island("i")], "event": [full]})
    run.set("plant", "round >= 200", share=0.5, voltage=1.0)
    run.set("plant", "round >= 200 and node == 'i/0'", setpoint=1.05)
    run.set("plant", f"round == 210 and {where}", **values)
    assert {clause for _, clause in broken(run.judge())} == clauses


@pytest.mark.parametrize(("fault", "round"), [("full", 290), ("slow", 290), ("slow", 340)])
def test_no_disk_fault_may_part_a_held_setpoint_from_the_committed_one(tmp_path, fault, round):
    disk = event(230, "disk", "i/0", until=300, fault=fault)
    disk |= {"delay_ms": 100} if fault == "slow" else {}
    events = [event(210, "cut", "i/0"), disk]
    run = record(tmp_path / "run", {"rounds": 350, "island": [island("i")], "event": events})
    run.set("rounds", f"node == 'i/0' and round == {round}", committed=lambda old: old + 1e-9)
    assert ("hold", "the setpoint is committed") in broken(run.judge())


@pytest.mark.parametrize(("delay_ms", "due"), [(50, 80), (150, 92)])
def test_a_slow_disk_delays_an_isolation_by_no_more_than_it_must(tmp_path, delay_ms, due):
    events = [event(20, "disk", "i/1", fault="slow", delay_ms=delay_ms), liar(60, "i/0")]
    run = record(tmp_path / "run", {"rounds": 130, "island": [island("i")], "event": events})
    isolation = "observer == 'i/1' and verdict == 'hijacked'"
    run.set("verdicts", isolation, round=due, synced_round=due)
    assert run.judge().promises["caught"] == "held"
    run.set("verdicts", isolation, round=due + 1)
    assert ("caught", "rounds until a liar is isolated") in broken(run.judge())


def test_one_link_is_enough_even_while_it_is_cut():
    assert left(event(100, "cut", "i/0"), isle=island("i", 2, 1)) == []
    assert left(isle=island("i", 3, 1) | {"links": [["0", "1"]]}) == []


def test_a_liar_caught_long_before_a_deadline_beyond_the_run_tests_the_promise(tmp_path):
    tables = {"rounds": 100, "island": [island("i", 4)], "event": [liar(50, "i/0", every=30)]}
    run = record(tmp_path / "run", tables)
    assert run.judge().promises["caught"] == "held"
    run.drop("verdicts", "subject == 'i/0' and round >= 50")
    verdict = run.judge()
    assert (verdict.promises["caught"], verdict.uncaught) == ("not_exercised", 1)


def test_an_order_voids_what_a_framer_held_but_excuses_no_new_isolation(tmp_path):
    events = [event(50, "hijack", "i/0", until=80, attack="frame"), event(90, "reinstate", "i/0")]
    run = record(tmp_path / "run", {"rounds": 200, "island": [island("i")], "event": events})
    others = "observer != 'i/0' or subject != 'i/1' or round < 50"
    run.write("verdicts", run.read("verdicts").query(others).reset_index(drop=True))
    run.mark(60, "i/0", "i/1", "hijacked")
    assert ("durable", "rounds until a reinstatement") in broken(run.judge())
    run.mark(90, "i/0", "i/1", "trusted")
    assert run.judge().exit_code == 0
    run.mark(95, "i/0", "i/1", "hijacked")
    assert run.judge().false_isolations == 1


@pytest.mark.parametrize(
    ("at", "keys", "delivered", "due"),
    [
        (0, {}, 0, 50),
        (60, {}, 62, 110),
        (60, {"every": 10}, 60, 110),
        (60, {"every": 10}, 70, 110),
        (60, {"every": 10}, 120, 122),
        (60, {"until": 61}, 60, 110),
    ],
)
@pytest.mark.parametrize("format", [2, 3])
def test_a_forger_has_50_rounds_however_early_or_seldom_it_lies(
    tmp_path, at, keys, delivered, due, format
):
    forge = event(at, "hijack", "i/0", attack="forge", voltage=0.9, **keys)
    run = record(tmp_path / "run", {"rounds": 180, "island": [island("i")], "event": [forge]})
    run.set("events", "event == 0", first_lie=at)
    run.set("lies", "event == 0", round=at, delivered=delivered)
    run.write("arrivals", run.read("arrivals").query(f"sent >= {delivered}"))
    if format == 2:
        run.as_format_2()
        run.write("claims", run.read("claims").query(f"round >= {delivered}"))
    run.write("verdicts", run.read("verdicts").query("subject != 'i/0'").reset_index(drop=True))
    for neighbor in (1, 2, 6, 7):
        run.mark(due, f"i/{neighbor}", "i/0", "suspect")
    assert run.judge().promises["caught"] == "held"
    run.set("verdicts", "reason == 'planted' and observer == 'i/1'", round=due + 1)
    assert ("caught", "rounds until a forger is left out") in broken(run.judge())


@pytest.mark.parametrize(("estimate", "caught"), [(1.0, "broken"), (0.99, "not_exercised")])
def test_a_forgery_is_off_from_the_estimate_that_it_replaces(tmp_path, estimate, caught):
    forge = event(60, "hijack", "i/0", attack="forge", voltage=0.975)
    run = record(tmp_path / "run", {"rounds": 130, "island": [island("i")], "event": [forge]})
    run.write("verdicts", run.read("verdicts").query("subject != 'i/0'").reset_index(drop=True))
    run.set("plant", "node == 'i/0' and round >= 60", voltage=0.97)
    run.set("rounds", "node == 'i/0' and round >= 60", est_voltage=1.99 - estimate)
    run.set("claims", "node == 'i/0'", honest_voltage=estimate)
    assert run.judge().promises["caught"] == caught

    older = run.read("claims").drop(columns=["honest_voltage", "honest_share"])
    run.as_format_2()
    run.write("claims", older)
    run.set("rounds", "node == 'i/0' and round >= 60", est_voltage=estimate)
    assert run.judge().promises["caught"] == caught


def test_liars_that_hide_the_island_from_a_node_do_not_excuse_its_range(tmp_path):
    isle = island("i", 5) | {"links": [[str(at), str(at + 1)] for at in range(4)]}
    stealth = event(20, "hijack", "i/1", attack="stealth", direction=1)
    run = record(tmp_path / "run", {"rounds": 400, "island": [isle], "event": [stealth]})
    run.set("rounds", "node == 'i/0' and round == 399", est_share=0.9)
    verdict = run.judge()
    assert (verdict.promises["range"], verdict.islands[0].assumptions_left) == ("broken", [])
