"""For each clause of each promise, a record that breaks it, and one that only just does not."""

import math

import pytest
from judge_rigs import broken
from msgspec.structs import replace

from gridsieve import scenario
from gridsieve.runtime import store
from gridsieve.runtime.files import RealFile


def pair(observer, subject):
    return f"observer == '{observer}' and subject == '{subject}'"


def rows(node, first, last=None):
    return f"node == '{node}' and {first} <= round <= {first if last is None else last}"


def fails(run, promise, clause, *, also=()):
    """The verdict's first violation of this clause. No other promise may have broken."""
    verdict = run.judge()
    assert (promise, clause) in broken(verdict)
    assert {name for name, _ in broken(verdict)} - set(also) == {promise}
    assert (verdict.promises[promise], verdict.exit_code) == ("broken", 1)
    return next(one for one in verdict.findings[promise].violations if one.clause == clause)


def holds(run):
    verdict = run.judge()
    assert (broken(verdict), verdict.inconclusive, verdict.exit_code) == (set(), [], 0)


def test_the_untouched_run_tests_and_keeps_all_seven(sound):
    verdict = sound.judge()
    assert broken(verdict) == set()
    assert set(verdict.promises.values()) == {"held"}
    assert all(
        finding.margin.worst <= finding.margin.limit for finding in verdict.findings.values()
    )


class TestRange:
    @pytest.mark.parametrize("what", ["voltage", "share"])
    @pytest.mark.parametrize("side", [1, -1])
    def test_the_bound_is_the_windows_extreme_and_the_tolerance(self, run, what, side):
        sensed = run.read("plant").query("node.str.startswith('isle') and 100 <= round <= 300")
        edge = side * (side * sensed[f"sensed_{what}"]).max()
        run.set("rounds", rows("isle/5", 300), **{f"est_{what}": edge + side * 0.000099})
        holds(run)
        run.set("rounds", rows("isle/5", 300), **{f"est_{what}": edge + side * 0.000101})
        found = fails(run, "range", f"{what} estimate outside the range")
        assert (found.island, found.node, found.round) == ("isle", "isle/5", 300)

    def test_a_reading_backs_estimates_for_200_rounds_more(self, run):
        run.set("plant", rows("isle/3", 100), sensed_share=0.9)
        run.set("rounds", rows("isle/5", 300), est_share=0.9)
        holds(run)
        excursion = run.judge().excursion
        assert excursion.window_200 < 0.0001 < 0.2 < excursion.window_50
        run.set("rounds", rows("isle/5", 301), est_share=0.9)
        assert fails(run, "range", "share estimate outside the range").round == 301

    @pytest.mark.parametrize(
        ("source", "victim", "round"), [("isle/0", "isle/5", 500), ("holm/3", "holm/5", 300)]
    )
    def test_what_a_compromised_node_senses_backs_nothing(self, run, source, victim, round):
        run.set("plant", rows(source, round), sensed_share=0.9)
        run.set("rounds", rows(victim, round), est_share=0.9)
        fails(run, "range", "share estimate outside the range")

    def test_a_compromised_nodes_estimates_are_free(self, run):
        run.set("rounds", rows("isle/0", 450, 1199), est_share=5.0)
        run.set("rounds", rows("holm/3", 250, 349), est_voltage=0.0)
        holds(run)

    @pytest.mark.parametrize("round", [350, 760])
    def test_a_mended_or_reinstated_node_is_bound_again(self, run, round):
        run.set("rounds", rows("holm/3", round), est_voltage=0.5)
        fails(run, "range", "voltage estimate outside the range")

    def test_nan_and_infinity_are_not_inside(self, run):
        run.set("rounds", rows("isle/5", 300), est_share=math.nan)
        fails(run, "range", "an estimate is a number")
        run.set("rounds", rows("isle/5", 300), est_share=math.inf)
        fails(run, "range", "share estimate outside the range")


class TestAgreement:
    @pytest.mark.parametrize("what", ["voltage", "share"])
    def test_estimates_are_within_half_a_percent(self, run, what):
        others = run.read("rounds").query("round == 1100 and 'isle/1' <= node <= 'isle/6'")
        lowest, column = others[f"est_{what}"].min(), f"est_{what}"
        run.set("plant", rows("isle/7", 1100), **{f"sensed_{what}": lowest + 0.01})
        run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00499})
        holds(run)
        run.set("rounds", rows("isle/7", 1100), **{column: lowest + 0.00501})
        assert fails(run, "agreement", f"{what} estimates apart").node == "isle/7"

    @pytest.mark.parametrize(("loud", "quiet"), [(409, 410), (450, 449), (979, 980)])
    def test_quiet_runs_from_200_rounds_after_an_event_to_the_next(self, run, loud, quiet):
        run.set("plant", rows("isle/5", loud), share=0.9)
        holds(run)
        run.set("plant", rows("isle/5", quiet), share=0.9)
        assert fails(run, "agreement", "true shares apart").round == quiet

    @pytest.mark.parametrize(
        ("status", "rounds", "deaf", "excused"),
        [
            ("degraded", 30, (-7, 29), True),
            ("degraded", 31, (-7, 30), False),
            ("joining", 30, (-7, 29), False),
            ("degraded", 30, (-6, 29), False),  # before it had to
            ("degraded", 30, (-7, 27), True),
            ("degraded", 30, (-7, 26), False),  # after it heard again
            ("degraded", 30, (-30, -30), False),
        ],
    )
    def test_long_spikes_excuse_a_short_time_degraded(self, run, status, rounds, deaf, excused):
        path = run.path / "scenario.toml"
        plan = scenario.read_resolved(path)
        plan.network = replace(plan.network, spike_rate=0.01, spike_ms=200.0)
        path.write_text(scenario.dumps(plan))
        for neighbor in (3, 4, 6, 7):
            run.mark(1100, "isle/5", f"isle/{neighbor}", "stale")
        run.set("rounds", rows("isle/5", 1100, 1099 + rounds), status=status)
        run.set("rounds", rows("isle/5", 1100 + deaf[0], 1100 + deaf[1]), heard=0)
        assert (("agreement", "a connected node is ok") not in broken(run.judge())) == excused

    def test_a_connected_node_is_ok(self, run):
        run.set("rounds", rows("isle/5", 1100), status="sensor_fault")
        fails(run, "agreement", "a connected node is ok")

    @pytest.mark.parametrize("verdict", ["suspect", "faulty"])
    def test_no_healthy_neighbor_is_left_out(self, run, verdict):
        run.mark(900, "isle/5", "isle/6", verdict)
        also = ["stale"] * (verdict == "faulty")
        assert fails(run, "agreement", "a healthy neighbor is not left out", also=also).round == 980

    def test_the_mean_voltage_is_nominal(self, run):
        run.set("plant", "round == 1100", voltage=1.0099)
        holds(run)
        run.set("plant", rows("isle/0", 1100), voltage=1.011)  # a liar's bus counts too
        fails(run, "agreement", "mean voltage off")

    def test_true_shares_are_within_twice_the_sensor_error_and_a_percent(self, run):
        run.set("plant", "round == 1100", share=0.5)
        run.set("plant", rows("isle/0", 1100), share=0.0)  # a liar's share does not count
        run.set("plant", rows("isle/5", 1100), share=0.5199)
        holds(run)
        run.set("plant", rows("isle/5", 1100), share=0.5201)
        fails(run, "agreement", "true shares apart")


class TestHold:
    def test_a_cut_off_node_is_degraded_within_20_rounds(self, run):
        run.set("rounds", rows("isle/4", 700, 719), status="ok", heard=4)
        holds(run)
        run.set("rounds", rows("isle/4", 720), status="ok", heard=4)
        assert fails(run, "hold", "rounds until degraded").round == 720

    def test_so_is_one_that_hears_nobody_for_no_known_reason(self, run):
        run.set("rounds", rows("isle/5", 300, 330), heard=0)
        fails(run, "hold", "rounds until degraded", also=["stale"])

    def test_so_is_one_that_leaves_every_neighbor_out(self, run):
        for neighbor in "3467":
            run.mark(300, "isle/5", f"isle/{neighbor}", "suspect")
            run.mark(330, "isle/5", f"isle/{neighbor}", "trusted")
        fails(run, "hold", "rounds until degraded")

    def test_its_setpoint_stays(self, run):
        moved = {name: lambda old: old + 1e-9 for name in ("setpoint", "committed")}
        run.set("rounds", rows("isle/4", 750), **moved)
        assert fails(run, "hold", "the setpoint stays").round == 750

    def test_its_converter_stays(self, run):
        run.set("plant", rows("isle/4", 750), setpoint=1.0)
        fails(run, "hold", "the converter stays")

    def test_its_setpoint_is_the_committed_one(self, run):
        run.set(
            "rounds", "node == 'isle/4' and status == 'degraded' and round < 760", setpoint=1.01
        )
        fails(run, "hold", "the setpoint is committed")


class TestStale:
    @pytest.mark.parametrize(
        ("round", "observer", "subject"),
        [
            (300, "isle/5", "isle/6"),
            (449, "isle/1", "isle/0"),  # one round before its hijack
            (300, "holm/2", "holm/3"),  # its sensor is broken, and its software honest
            (300, "holm/3", "holm/2"),
            (1000, "holm/2", "holm/3"),  # reinstated long ago
            (300, "isle/5", "isle/1"),  # no neighbor
            (300, "isle/5", "holm/1"),
        ],
    )
    def test_no_honest_node_is_isolated(self, run, round, observer, subject):
        run.mark(round, observer, subject, "hijacked")
        found = fails(run, "stale", "no honest node is isolated", also=["durable", "caught"])
        assert (found.node, found.round) == (observer, round)
        assert run.judge().false_isolations == 1

    def test_a_liars_verdicts_do_not_count(self, run):
        run.mark(500, "isle/0", "isle/1", "hijacked")
        holds(run)

    @pytest.mark.parametrize(
        ("observer", "subject", "since"),
        [("isle/3", "isle/1", 550), ("isle/5", "isle/4", 700), ("holm/6", "holm/7", 780)],
        ids=["crash", "cut", "pause"],
    )
    def test_a_silent_neighbor_is_stale_within_20_rounds(self, run, observer, subject, since):
        marked = f"{pair(observer, subject)} and verdict == 'stale' and 0 < round - {since} < 30"
        run.set("verdicts", marked, round=since + 20)
        holds(run)
        run.set("verdicts", marked, round=since + 21)
        assert fails(run, "stale", "rounds until stale").round == since + 20

    def test_it_is_not_faulty_instead(self, run):
        run.set("verdicts", f"{pair('isle/5', 'isle/4')} and verdict == 'stale'", verdict="faulty")
        fails(run, "stale", "rounds until stale")

    def test_loss_alone_makes_nobody_suspect(self, run):
        run.mark(205, "isle/5", "isle/6", "suspect")
        run.mark(206, "isle/5", "isle/6", "trusted")
        fails(run, "stale", "lateness is not blamed", also=["agreement"])

    @pytest.mark.parametrize(
        ("round", "verdict", "blamed"),
        [(699, "suspect", False), (699, "faulty", True), (701, "suspect", True)],
    )
    def test_nor_does_silence_with_a_liar_about(self, run, round, verdict, blamed):
        run.mark(round, "isle/5", "isle/4", verdict)
        fails(run, "stale", "lateness is not blamed") if blamed else holds(run)


class TestDurable:
    ISOLATION = f"{pair('isle/6', 'isle/0')} and verdict == 'hijacked'"

    @pytest.mark.parametrize("synced", [lambda old: old + 1, math.nan], ids=["later", "never"])
    def test_an_isolation_is_synced_first(self, run, synced):
        run.set("verdicts", self.ISOLATION, synced_round=synced)
        fails(run, "durable", "synced before it takes effect")

    def test_it_does_not_vanish_without_an_order(self, run):
        run.mark(900, "isle/6", "isle/0", "trusted")
        assert fails(run, "durable", "an isolation stays").round == 900

    def test_nor_before_the_order(self, run):
        run.mark(710, "holm/2", "holm/3", "trusted")
        fails(run, "durable", "an isolation stays")

    def test_a_restart_reloads_it(self, run):
        run.drop("verdicts", f"{pair('isle/1', 'isle/0')} and round >= 590")
        fails(run, "durable", "a restart reloads isolations")

    def test_it_comes_back_after_a_lost_disk(self, run):
        run.drop("verdicts", f"{pair('isle/2', 'isle/0')} and round >= 660")
        fails(run, "durable", "isolations come back")

    def test_and_the_liar_is_not_trusted_meanwhile(self, run):
        ok = (
            run.read("rounds")
            .query(f"{rows('isle/2', 660, 700)} and status == 'ok'")["round"]
            .min()
        )
        run.drop("verdicts", f"{pair('isle/2', 'isle/0')} and round >= 660")
        run.mark(700, "isle/2", "isle/0", "hijacked")
        assert fails(run, "durable", "it catches up first").round == ok
        run.mark(ok, "isle/2", "isle/0", "suspect")
        holds(run)

    def test_an_order_lifts_it(self, run):
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and round >= 720")
        fails(run, "durable", "rounds until a reinstatement", also=["caught"])

    def test_and_a_restart_does_not_undo_that(self, run):
        run.drop("verdicts", f"{pair('holm/4', 'holm/3')} and round >= 880")
        run.mark(880, "holm/4", "holm/3", "hijacked")
        run.mark(881, "holm/4", "holm/3", "trusted")
        fails(run, "durable", "a reinstatement stays")

    @pytest.mark.parametrize("gap", [100, 101])
    def test_a_moving_setpoint_is_committed_every_100_rounds(self, run, gap):
        run.set("rounds", rows("isle/5", 230, 440), setpoint=lambda old: 1 + old.index * 1e-9)
        own = run.read("rounds").query("node == 'isle/5'").set_index("round").setpoint
        for commit in (230, 230 + gap, 400):
            run.set("rounds", rows("isle/5", commit, 480), committed=own[commit])
        fails(run, "durable", "rounds between commits") if gap > 100 else holds(run)

    def test_what_is_committed_was_a_setpoint(self, run):
        run.set("rounds", rows("isle/5", 300, 310), committed=1.5)
        fails(run, "durable", "what is committed was the setpoint")

    @pytest.mark.parametrize("committed", [math.nan, 1.0])
    def test_a_restart_reloads_the_committed_setpoint(self, run, committed):
        run.set("rounds", rows("isle/1", 590), committed=committed)
        fails(run, "durable", "a restart reloads the setpoint")

    @pytest.mark.parametrize("node", ["isle/1", "isle/2"])
    def test_a_restart_does_not_begin_afresh(self, run, node):
        run.set("rounds", f"{rows(node, 590, 700)} and status == 'joining'", setpoint=1.0)
        fails(run, "durable", "a restart begins from the last setpoint")

    def test_a_lost_disk_means_joining(self, run):
        own = run.read("plant").query(rows("isle/2", 660)).iloc[0]
        estimates = {"est_share": own.sensed_share, "est_voltage": own.sensed_voltage}
        run.set("rounds", rows("isle/2", 660), status="ok", **estimates)
        fails(run, "durable", "a lost disk means joining")

    def test_a_joining_node_moves_nothing(self, run):
        run.set("rounds", rows("isle/2", 660, 680), status="joining")
        fails(run, "durable", "a joining node moves nothing")

    @pytest.mark.parametrize("lacks", ["notice", "signature", "setpoint"])
    def test_the_store_holds_what_was_reported(self, run, lacks):
        path = run.store("isle/6")
        setpoint, notices, _ = store.read(path.parent)
        if lacks == "setpoint":
            setpoint = 1.0
        else:
            notices = (
                [] if lacks == "notice" else [one[:-1] + bytes([one[-1] ^ 1]) for one in notices]
            )
        path.unlink()
        rewritten = store.Store(RealFile(path, path.parent))
        rewritten.write(1199, setpoint, notices)
        rewritten.sync()
        assert fails(run, "durable", "the store holds it").node == "isle/6"


class TestCaught:
    ISOLATION = TestDurable.ISOLATION
    CLAUSE = "rounds until a liar is isolated"

    def test_each_neighbor_isolates_a_plain_liar_within_20_rounds(self, run):
        run.set("verdicts", self.ISOLATION, round=470, synced_round=470)
        holds(run)
        assert run.judge().isolation_rounds.max == 20
        run.set("verdicts", self.ISOLATION, round=471, synced_round=471)
        assert fails(run, "caught", self.CLAUSE).node == "isle/6"

    def test_suspicion_is_not_enough(self, run):
        run.set("verdicts", self.ISOLATION, verdict="suspect")
        fails(run, "caught", self.CLAUSE)
        assert run.judge().uncaught == 1

    def test_the_clock_starts_at_the_first_lie_in_the_events(self, run):
        run.set("events", "event == 1", round=400, first_lie=400)
        fails(run, "caught", self.CLAUSE)

    def test_a_rare_lie_has_five_rounds_more_for_each_round_of_its_period(self, run):
        path = run.path / "scenario.toml"
        path.write_text(path.read_text().replace('"constant"', '"constant"\nevery = 4'))
        run.set("verdicts", self.ISOLATION, round=490, synced_round=490)
        holds(run)
        run.set("verdicts", self.ISOLATION, round=491, synced_round=491)
        fails(run, "caught", self.CLAUSE)

    def test_unless_the_network_dropped_every_lie(self, run):
        lie = "node == 'isle/0' and to == 'isle/6'"
        run.set("verdicts", self.ISOLATION, round=501, synced_round=501)
        run.set("lies", lie, delivered=500)
        holds(run)
        run.drop("verdicts", pair("isle/6", "isle/0"))
        fails(run, "caught", self.CLAUSE)
        run.set("lies", lie, delivered=math.nan)
        holds(run)
        assert run.judge().uncaught == 0

    @pytest.mark.parametrize("attack", ["stealth", "probe", "frame"])
    def test_a_subtle_liar_is_counted_but_need_not_be_caught(self, run, attack):
        run.set("events", "event == 1", kind=attack)
        run.drop("verdicts", pair("isle/6", "isle/0"))
        holds(run)
        verdict = run.judge()
        assert (verdict.uncaught, verdict.attacks[attack].liars) == (1, 1)
        assert verdict.attacks[attack].isolated == 0

    def test_a_gross_forger_is_left_out_within_50_rounds(self, run):
        run.set("events", "event == 1", kind="forge")
        run.drop("verdicts", f"{pair('isle/6', 'isle/0')} and round >= 450")
        run.mark(500, "isle/6", "isle/0", "suspect")
        holds(run)
        run.set("verdicts", "reason == 'planted'", round=501)
        fails(run, "caught", "rounds until a forger is left out")
        path = run.path / "scenario.toml"
        path.write_text(path.read_text().replace("share = 0.0\n", "share = 0.4\n"))
        holds(run)  # now it is off by less than 0.15

    def test_a_dead_sensor_is_faulty_within_50_rounds(self, run):
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
        run.mark(300, "holm/2", "holm/3", "faulty")
        holds(run)
        run.set("verdicts", "reason == 'planted'", round=301)
        assert fails(run, "caught", "rounds until a sensor is faulty").round == 300

    @pytest.mark.parametrize("verdict", ["suspect", "stale", "trusted"])
    def test_no_other_verdict_will_do_for_it(self, run, verdict):
        if verdict == "trusted":
            run.mark(320, "holm/2", "holm/3", verdict)
        else:
            run.set(
                "verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350", verdict=verdict
            )
        fails(run, "caught", "rounds until a sensor is faulty")

    @pytest.mark.parametrize("error", [0.019, 0.021])
    def test_a_sensor_counts_as_off_from_two_percent(self, run, error):
        run.set("events", "event == 5", kind="drift")
        run.set("plant", rows("holm/3", 250, 349), voltage=1.0, sensed_voltage=1 + error)
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
        fails(run, "caught", "rounds until a sensor is faulty") if error > 0.02 else holds(run)

    @pytest.mark.parametrize(
        ("sensor", "kind", "errors", "off", "outcome"),
        [
            ("current", "drift", (0.001, 0.005), 0.149, "free"),
            ("current", "drift", (0.001, 0.005), 0.151, "broken"),
            ("current", "drift", (0.005, 0.01), 0.149, "free"),
            ("current", "drift", (0.005, 0.01), 0.151, "unnoticed"),
            ("current", "drift", (0.005, 0.01), 0.264, "excused"),
            ("current", "drift", (0.005, 0.01), 0.266, "broken"),
            ("current", "noise", (0.005, 0.01), 0.151, "broken"),
            ("current", "dead", (0.005, 0.01), 0.1, "broken"),
            ("voltage", "drift", (0.005, 0.01), 0.021, "broken"),
            ("voltage", "drift", (0.02, 0.01), 0.024, "excused"),
            ("voltage", "drift", (0.02, 0.01), 0.026, "broken"),
        ],
    )
    def test_the_size_grows_only_as_far_as_physics_hides_a_fault(
        self, run, sensor, kind, errors, off, outcome
    ):
        path = run.path / "scenario.toml"
        plan = scenario.read_resolved(path)
        plan.sensors = replace(plan.sensors, voltage_error=errors[0], current_error=errors[1])
        plan.events[5].sensor = sensor
        path.write_text(scenario.dumps(plan))
        run.set("events", "event == 5", kind=kind)
        column, truth = ("voltage", 1.0) if sensor == "voltage" else ("share", 0.4)
        readings = {column: truth, f"sensed_{column}": truth + off}
        run.set("plant", rows("holm/3", 250, 349), **readings)
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
        if outcome != "unnoticed":
            run.mark(260, "holm/2", "holm/3", "faulty")
            run.mark(261, "holm/2", "holm/3", "trusted")
        verdict = run.judge()
        left = [(one.assumption, one.nodes) for one in verdict.islands[1].assumptions_left]
        assert verdict.exit_code == (outcome in ("broken", "unnoticed"))
        assert left == [("sensors", ["holm/3"])] * (outcome == "excused")
        assert verdict.findings["caught"].excused_count == 50 * (outcome == "excused")

    def test_a_node_that_never_saw_its_sensor_sound_cannot_see_it_change(self, run):
        path = run.path / "scenario.toml"
        plan = scenario.read_resolved(path)
        plan.sensors = replace(plan.sensors, voltage_error=0.02)
        path.write_text(scenario.dumps(plan))
        run.set("plant", rows("holm/3", 250, 349), voltage=1.0, sensed_voltage=1.022)
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 250 <= round < 350")
        run.set("events", "event == 5", kind="drift", round=49)
        assert run.judge().promises["caught"] == "held"
        run.set("events", "event == 5", round=50)
        assert run.judge().promises["caught"] == "broken"

    def test_a_mended_sensor_is_trusted_within_200_rounds(self, run):
        run.drop("verdicts", f"{pair('holm/2', 'holm/3')} and 350 <= round < 600")
        run.mark(550, "holm/2", "holm/3", "trusted")
        holds(run)
        run.set("verdicts", "reason == 'planted'", round=551)
        fails(run, "caught", "rounds until trusted again", also=["agreement"])


class TestSafe:
    @pytest.mark.parametrize(
        ("column", "inside", "outside", "clause"),
        [
            ("voltage", 1.0499, 1.0501, "voltage off nominal"),
            ("voltage", 0.9501, 0.9499, "voltage off nominal"),
            ("share", 0.999, 1.001, "share of the rating"),
            ("share", -0.999, -1.001, "share of the rating"),
        ],
    )
    def test_the_limits_bind_during_an_attack(self, run, column, inside, outside, clause):
        run.set("plant", rows("isle/1", 460), **{column: inside})
        run.set("plant", rows("isle/0", 460), **{column: outside})
        holds(run)
        run.set("plant", rows("isle/1", 460), **{column: outside})
        assert fails(run, "safe", clause).node == "isle/1"

    @pytest.mark.parametrize(("aside", "bound"), [(199, 200), (409, 410), (550, 549), (979, 980)])
    def test_start_up_load_steps_outages_and_returns_are_aside(self, run, aside, bound):
        run.set("plant", rows("isle/5", aside), voltage=0.94)
        holds(run)
        run.set("plant", rows("isle/5", bound), voltage=0.94)
        assert fails(run, "safe", "voltage off nominal").round == bound
        assert run.judge().harm.voltage_min == 0.94
