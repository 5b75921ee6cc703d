"""The verdict on an island that open lines have split."""

from itertools import count

import pytest
from judge_rigs import broken, calm, event
from judge_spoiling import fails, holds, rows
from judge_streaming import streamed

from examples.batteries import Batteries
from gridsieve.attacks import Attack
from gridsieve.attacks.readings import Signer
from gridsieve.cli.verdict import describe
from gridsieve.judge.island import judge_island
from gridsieve.tools import fuzz, summary
from gridsieve.tools.archive import Archive
from gridsieve.tools.explain import explain
from gridsieve.tools.fuzz.splits import add_splits
from gridsieve.tools.scratch import scratch_run

PORT, STBD = ["i/a", "i/b", "i/c"], ["i/d", "i/e", "i/f"]
TIE = {"at": 220, "until": 700, "do": "line", "lines": [["i/port", "i/stbd"]]}
LINKS_TOO = event(220, "cut", *PORT, until=700)
HUT = TIE | {"lines": [["i/stbd", "i/hut"]]}


def ship(stbd_kw=80, **hut):
    """Two switchboards without a controller, and a spur."""
    boards = dict.fromkeys("abc", "port") | dict.fromkeys("def", "stbd")
    buses = [{"name": name, "rating_kw": 50} for name in boards]
    buses += [{"name": "port", "load_kw": 30}, {"name": "stbd", "load_kw": stbd_kw}]
    ends = [*boards.items(), ("port", "stbd"), ("stbd", "hut")]
    return {
        "name": "i",
        "buses": [*buses, {"name": "hut", "load_kw": 18} | hut],
        "lines": [{"from": a, "to": b, "ohm": 0.01} for a, b in ends],
        "links": [[a, b] for a in boards for b in boards if a < b],
    }


def sail(tmp_path, *faults, isle=None, **tables):
    return calm(tmp_path / "run", *faults, rounds=960, isle=isle or ship(), **tables)


@pytest.fixture(scope="module")
def apart(tmp_path_factory):
    return sail(tmp_path_factory.mktemp("sections"), TIE, LINKS_TOO)


@pytest.fixture
def run(apart, tmp_path):
    return apart.copy(tmp_path / "run")


def test_sections_may_differ_from_each_other(run):
    holds(run)
    shares = run.read("plant").query("round == 600").share
    assert shares.max() - shares.min() > 0.4
    (island,) = run.judge().islands
    assert island.judged["agreement"] == pytest.approx((20 + 280 + 60) / 960)
    assert not any(one.off_share_hours for one in island.energy.converters.values())
    ((first, until, sections),) = [(one.round, one.until, one.sections) for one in island.splits]
    assert (first, until, [one.dead for one in sections]) == (220, 700, [False, False])
    assert sections[0].buses == [*PORT, "i/port"]


@pytest.mark.parametrize("node", ["i/b", "i/f"])
@pytest.mark.parametrize(
    ("table", "column", "by", "clause"),
    [
        ("rounds", "est_share", 0.007, "share estimates apart"),
        ("plant", "share", 0.06, "true shares apart"),
        ("plant", "voltage", -0.046, "mean voltage off"),
    ],
)
def test_but_each_must_be_right_by_itself(run, node, table, column, by, clause):
    run.set(table, rows(node, 600), **{column: lambda old: old + by})
    assert fails(run, "agreement", clause, also=["range"]).round == 600


def test_opposite_errors_of_two_sections_do_not_cancel(run):
    for nodes, by in ((PORT, 0.02), (STBD, -0.02)):
        run.set("plant", f"node in {nodes} and round == 600", voltage=1 + by)
    assert "in the section of i/a" in fails(run, "agreement", "mean voltage off").words


def test_a_quiet_section_may_not_leave_its_limits_for_a_round(run):
    run.set("buses", "bus == 'i/hut' and round == 600", voltage=0.9)
    fails(run, "safe", "voltage off nominal")


def test_a_node_that_is_down_excuses_only_its_own_section(run):
    run.add_event(220, "crash", "i/a")
    run.drop("rounds", "node == 'i/a' and round >= 220")
    for node, is_broken in (("i/b", False), ("i/f", True)):
        run.set("plant", rows(node, 600), share=lambda old: old + 0.06)
        assert (("agreement", "true shares apart") in broken(run.judge())) == is_broken


def test_switching_is_no_ground_for_a_mark(run):
    run.mark(225, "i/a", "i/b", "suspect")
    run.mark(230, "i/a", "i/b", "trusted")
    fails(run, "stale", "switching is not blamed")


def test_an_overload_excuses_only_its_own_section(tmp_path):
    run = sail(tmp_path, TIE, LINKS_TOO, isle=ship(stbd_kw=150))
    verdict = run.judge()
    assert {(one.node, one.cause) for one in verdict.incidents if one.what == "share"} == {
        (node, "overload") for node in STBD
    }
    (departure,) = verdict.islands[0].assumptions_left
    assert departure.words.startswith("in the section of i/d, its load")
    assert verdict.promises["agreement"] == "held"
    run.set("plant", rows("i/b", 600), share=lambda old: old + 0.06)
    assert ("agreement", "true shares apart") in broken(run.judge())


def test_a_policy_that_ignores_the_split_is_broken(tmp_path):
    verdict = sail(tmp_path, TIE, control={"policy": "average"}).judge()
    assert verdict.promises["agreement"] == "broken"
    assert 420 <= verdict.findings["agreement"].violations[0].round < 700


def test_a_dead_section_is_named_with_its_energy(tmp_path, capsys):
    run = sail(tmp_path, HUT)
    holds(run)
    verdict = run.judge()
    ((split, dead),) = verdict.dead_sections()
    assert (split.round, split.until, dead.buses) == (220, 700, ["i/hut"])
    assert dead.unserved_kwh == pytest.approx(18 * 4.8 / 3600)
    named = "Dead: i/hut, with 0.0240 kWh not served"
    assert summary.headline(verdict).endswith(named)
    assert any(named in str(line) for line in describe(verdict, run.path).renderables)
    assert verdict.harm.voltage_min > 0.95
    (case,) = Archive(run.path).cases([])
    assert streamed(case, 37) == judge_island(case)


def test_a_dead_bus_must_not_be_too_high(tmp_path):
    run = sail(tmp_path, HUT)
    run.set("buses", "bus == 'i/hut' and 300 <= round < 330", voltage=1.2)
    fails(run, "safe", "rounds with the voltage outside")
    assert run.judge().unsafe_incidents == {"held": 1}


def test_a_section_whose_battery_runs_empty_is_unsafe_and_not_dead(tmp_path):
    isle = ship(rating_kw=50, capacity_kwh=0.03, initial_soc=0.9)
    isle["links"] += [["hut", "d"], ["hut", "e"], ["hut", "f"]]
    verdict = sail(tmp_path, HUT | {"at": 0}, isle=isle).judge()
    assert (verdict.promises["safe"], verdict.dead_sections()) == ("broken", [])


def test_and_so_is_a_whole_island_without_a_source(tmp_path):
    verdict = sail(tmp_path, TIE, event(220, "trip", *PORT, *STBD, until=700)).judge()
    assert (verdict.promises["safe"], verdict.dead_sections()) == ("broken", [])
    assert "collapsed to 0 V" in verdict.findings["safe"].violations[0].words


def lies(claim, *nodes, at=100):
    return event(at, "hijack", *nodes, attack="breaker", options={"claim": claim})


def left(verdict):
    return {one.assumption for one in verdict.islands[0].assumptions_left}


@pytest.mark.parametrize(
    "trouble",
    [
        [],
        [lies("hide", "i/d")],
        [lies("feign", "i/d")],
        [event(100, "sensor", "i/d", sensor="contact", fault="stuck")],
        [event(100, "hijack", "i/d", attack="constant", share=0.0)],
    ],
)
def test_the_controller_holds_through_a_split_with_its_links_up(tmp_path, trouble):
    run = sail(tmp_path, TIE, *trouble)
    holds(run)
    verdict = run.judge()
    assert (left(verdict), verdict.false_alarms) == (set(), 0)
    assert verdict.judged["agreement"] > 0.35


def test_a_controller_that_believes_one_liar_about_a_breaker_is_broken(tmp_path):
    """It has one watcher, and the scenario that is judged says that it had six."""
    isle = ship()
    isle["lines"][6]["watchers"] = ["d"]
    run = sail(tmp_path, TIE, lies("hide", "i/d"), isle=isle)
    assert "watchers" in left(run.judge()) and run.judge().promises["agreement"] != "broken"
    run.plan(lambda plan: setattr(plan.islands[0].lines[6], "watchers", None))
    assert left(run.judge()) == set() and run.judge().promises["agreement"] == "broken"


def test_a_byzantine_that_signs_false_contacts_is_a_false_watcher(tmp_path):
    isle = ship()
    isle["lines"][6]["watchers"] = ["d", "e"]
    liar = event(100, "hijack", "i/d", attack="byzantine", options={"first": {"contacts": "hide"}})
    assert "watchers" in left(sail(tmp_path, TIE, liar, isle=isle).judge())


class Hiding(Attack):
    opened = 0

    def start(self):
        self.signer = Signer(self)

    def plan(self, truth):
        self.signer.offer((truth.voltage, truth.share), opened=self.opened)

    def tamper(self, slot, packet):
        self.signer.swap(packet)


class Truthful(Hiding):
    opened = None


@pytest.mark.parametrize(
    ("attack", "is_false"),
    [
        ({"attack": f"{__file__}:Hiding"}, True),
        ({"attack": f"{__file__}:Truthful"}, False),
        ({"attack": "breaker", "options": {"claim": "feign"}}, False),
    ],
    ids=["a plug-in hides it", "a plug-in tells the truth", "feign happens to be true"],
)
def test_a_watcher_is_false_by_what_it_signs(tmp_path, attack, is_false):
    isle = ship()
    for line in isle["lines"]:
        line["watchers"] = ["a", "b", "c"]
    isle["lines"][6]["watchers"] = ["d", "e"]
    run = calm(tmp_path / "run", TIE | {"at": 0}, event(100, "hijack", "i/d", **attack), isle=isle)
    assert left(run.judge()) == ({"watchers"} if is_false else set())
    (case,) = Archive(run.path).cases([])
    assert streamed(case, 3) == judge_island(case)
    if "options" in attack:  # as in a folder of 0.5.0
        run.write("claims", run.read("claims").drop(columns="contacts"))
        assert not left(run.judge())


def test_false_watchers_whom_the_true_ones_outnumber_mislead_nobody(tmp_path):
    isle = ship()
    for line in isle["lines"]:
        line["watchers"] = list("abcdef")
    run = calm(tmp_path / "run", lies("feign", "i/d", "i/e"), isle=isle, network={"loss": 0.05})
    run.set("rounds", rows("i/f", 299), status="sensor_fault")
    run.mark(300, "i/a", "i/f", "faulty")
    verdict = run.judge()
    assert verdict.promises["stale"] == "broken" and not verdict.findings["stale"].excused


@pytest.mark.parametrize("reinstated", [False, True])
def test_two_liars_that_outvote_a_watcher_look_like_its_own_broken_contact(tmp_path, reinstated):
    """Only d, e and f watch the tie. Whether it is open, and f is stuck, is more than f can see."""
    isle = ship()
    isle["lines"][6]["watchers"] = ["d", "e", "f"]
    stuck = event(100, "sensor", "i/f", sensor="contact", fault="stuck")
    worlds = {"stuck": [stuck, TIE], "misled": [lies("feign", "i/d", "i/e", at=220)]}
    same = {"isle": isle, "network": {"loss": 0.05}}
    runs = {name: calm(tmp_path / name, *events, **same) for name, events in worlds.items()}
    told = "subject == 'i/f' and observer == 'i/a' and verdict == 'faulty'"
    own, misled = (run.read("verdicts").query(told)["round"].min() for run in runs.values())
    assert max(own, misled) < 230
    run = runs["misled"]
    if reinstated:  # f's word is still on its way
        run.add_event(int(misled), "reinstate", "i/d")
    verdict = run.judge()
    assert (verdict.promises["stale"], verdict.false_alarms) == ("held", 0)
    assert {one.excuse for one in verdict.findings["stale"].excused} == {"misled"}


def test_one_liar_about_a_breaker_excuses_no_mark(tmp_path):
    others = event(100, "hijack", "i/b", attack="constant", share=0.0)
    run = sail(tmp_path, TIE, others, lies("hide", "i/d"))
    run.set("rounds", rows("i/f", 299), status="sensor_fault")
    run.mark(300, "i/a", "i/f", "faulty")
    assert ("stale", "switching is not blamed") in broken(run.judge())


def feigned(tmp_path, watchers):
    """No line ever opens."""
    isle = ship()
    for line in isle["lines"]:
        line["watchers"] = list(watchers)
    return calm(tmp_path / "run", lies("feign", "i/d"), isle=isle)


def test_no_watchers_are_asked_of_a_breaker_that_never_opened(tmp_path):
    verdict = feigned(tmp_path, "de").judge()
    assert not left(verdict) and verdict.judged["agreement"] > 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a tied vote counts as open")
def test_a_feigned_opening_that_one_of_two_watchers_denies_splits_nothing(tmp_path):
    holds(feigned(tmp_path, "de"))


@pytest.mark.parametrize(("watchers", "due"), [("def", True), ("de", False)])
def test_a_feigned_opening_must_be_named_once_over_f_neighbors_see_it(tmp_path, watchers, due):
    run = feigned(tmp_path, watchers)
    if due:
        holds(run)
        assert run.judge().promises["caught"] == "held"
        run.drop("verdicts", "subject == 'i/d' and observer == 'i/a' and verdict == 'suspect'")
        fails(run, "caught", "rounds until a feigned opening is named")
    else:
        assert run.judge().promises["caught"] == "not_exercised"


def test_a_section_is_outvoted_by_itself(tmp_path):
    liars = event(100, "hijack", "i/d", "i/e", attack="constant", share=0.0)
    run = sail(tmp_path, TIE, liars, control={"f": 2})
    assert left(run.judge()) == {"section_minority"}
    run.set("plant", rows("i/b", 600), share=lambda old: old + 0.06)
    fails(run, "agreement", "true shares apart")


def test_the_nodes_of_a_dead_section_must_be_dark(tmp_path):
    run = sail(tmp_path, TIE, event(220, "trip", *STBD, until=700))
    holds(run)
    assert [one.buses[:3] for _, one in run.judge().dead_sections()] == [STBD]
    run.set("rounds", rows("i/e", 600), status="ok", est_voltage=0.0, est_share=0.0)
    fails(run, "agreement", "a node in a dead section is dark")


def test_a_contact_that_shows_a_loaded_line_open_must_be_named(tmp_path):
    run = sail(tmp_path, event(300, "sensor", "i/d", sensor="contact", fault="dead"))
    holds(run)
    assert run.judge().promises["caught"] == "held"
    told = explain(run.path, "i/d").text
    assert "contacts were dead from round 300" in told and "droop line" not in told
    run.set("verdicts", "subject == 'i/d' and verdict == 'faulty'", verdict="suspect")
    fails(run, "caught", "rounds until a sensor is faulty")


def test_contacts_that_are_stuck_already_keep_what_they_hold_through_a_second_fault(tmp_path):
    stuck = {"sensor": "contact", "fault": "stuck"}
    faults = event(100, "sensor", "i/d", until=260, **stuck), event(240, "sensor", "i/d", **stuck)
    own_line = TIE | {"until": 300, "lines": [["i/d", "i/stbd"]]}
    verdict = sail(tmp_path, own_line, *faults).judge()
    assert verdict.promises["caught"] != "broken"


def test_a_breaker_in_doubt_excuses_nothing_if_no_section_hangs_on_it(tmp_path):
    isle = ship()
    isle["lines"][6]["watchers"] = ["d"]
    isle["lines"].append({"from": "a", "to": "f", "ohm": 0.01})
    verdict = calm(tmp_path / "run", lies("feign", "i/d"), isle=isle).judge()
    assert (left(verdict), verdict.promises["agreement"]) == (set(), "held")


@pytest.mark.parametrize("plant", [{}, {"plant": Batteries}])
def test_a_moving_load_excuses_only_its_own_section(tmp_path, plant):
    run = sail(tmp_path, TIE, event(500, "load", "i/stbd", scale=1.2), isle=ship() | plant)
    holds(run)
    for node, is_broken in (("i/f", False), ("i/b", True)):
        run.set("plant", rows(node, 650), share=lambda old: old + 0.06)
        assert (run.judge().promises["agreement"] != "held") == is_broken


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_a_drawn_split_is_judged_alike_as_it_runs_and_afterwards(tmp_path, first):
    small = (one for one in map(fuzz.generate, count(first)) if one.islands[0].size <= 10)
    scratch_run(add_splits(next(small)), tmp_path)
    (case,) = Archive(tmp_path).cases([])
    assert streamed(case, 97) == judge_island(case)


def test_a_budget_of_disk_leaves_a_dead_section_named(tmp_path):
    tables = {"rounds": 6000, "isle": ship(), "disk_budget_gb": 1e-4}
    verdict = calm(tmp_path / "run", HUT | {"until": 5500}, **tables).judge()
    ((split, dead),) = verdict.dead_sections()
    assert verdict.verifiable < 1 and verdict.status == "held"
    assert (split.round, split.until, dead.buses) == (220, 5500, ["i/hut"])
    assert dead.unserved_kwh == pytest.approx(18 * 52.8 / 3600)
