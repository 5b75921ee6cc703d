"""Faults that are struck from a run's own records, and told to the judge instead."""

import pytest
from judge_rigs import broken

from gridsieve import judge
from gridsieve.errors import InputError
from gridsieve.judge import outside

HOSTS = [
    {"name": "a", "nodes": ["isle/4"]},
    {"name": "b", "nodes": ["isle/1"]},
    {"name": "c", "nodes": ["holm/7"], "islands": ["holm"]},
]


def forget(run, number):
    run.forget(number)
    run.info(hosts=HOSTS, started_unix=1000.0)


def told(run, text):
    path = run.path.parent / "faults.toml"
    path.write_text("[[fault]]\n" + text.replace("; ", "\n"))
    return run.judge(outside=path)


@pytest.mark.parametrize(
    "fault",
    [
        "do = 'partition'; nodes = ['isle/4']; at = 700; until = 780",
        "do = 'partition'; hosts = [0]; at_unix = 1007.05; until_unix = 1007.75; slack_s = 0.1",
        "do = 'network'; hosts = ['a']; loss = 1.0; at = 700; until = 780",
    ],
)
def test_a_partition_counts_as_an_event(run, fault):
    forget(run, 4)
    run.set("plant", "node == 'isle/5' and round == 900", voltage=0.94)
    assert ("safe", "voltage off nominal") in broken(run.judge())
    verdict = told(run, fault)
    assert (broken(verdict), verdict.exit_code) == (set(), 0)
    judge.save(verdict, run.path)
    assert run.judge() == verdict


@pytest.mark.parametrize("fault", ["do = 'partition'", "do = 'network'; loss = 0.3"])
def test_but_not_in_an_island_that_was_on_one_host(run, fault):
    nodes = [f"isle/{at}" for at in range(8)]
    run.info(hosts=[{"name": "a", "nodes": nodes, "islands": ["isle"]}, HOSTS[2]])
    run.set("rounds", "node == 'isle/5' and round == 1100", est_share=lambda old: old + 0.01)
    verdict = told(run, f"{fault}; hosts = ['a']; at = 1000; until = 1050")
    assert ("agreement", "share estimates apart") in broken(verdict)


def test_the_slack_of_a_pause_that_was_measured_is_no_absence(run):
    nodes = [f"isle/{at}" for at in range(8)]
    run.info(hosts=[{"name": "a", "nodes": nodes, "islands": ["isle"]}, HOSTS[2]])
    run.measure("skipped", 900, 930, *nodes)
    verdict = told(run, "do = 'pause'; hosts = ['a']; at = 900; until = 930; slack_s = 1")
    assert (verdict.status, verdict.judged) == ("held", run.judge().judged)


def test_an_index_names_the_machine_that_took_its_place_too(run):
    forget(run, 4)
    run.info(hosts=[{"name": "a"}, *HOSTS[1:], HOSTS[0] | {"name": "spare", "replaces": 0}])
    run.set("plant", "node == 'isle/5' and round == 900", voltage=0.94)
    assert not broken(told(run, "do = 'partition'; hosts = [0]; at = 700; until = 780"))


@pytest.mark.parametrize(
    ("times", "quiet", "upset"),
    [
        ("at = 960; slack_s = 0.2", 1180, 1179),  # it may have begun as late as 980
        ("at = 1100; slack_s = 0.2", 1079, 1080),  # or as early as 1080
        ("at = 900; until = 950; slack_s = 0.2", 1170, 1169),  # or ended as late as 970
        ("at = 700; until = 1100; slack_s = 0.2", 1079, 1080),  # or ended as early as 1080
        ("at = 980; slack_s = 1.8", None, 1100),  # a margin longer than the wait for quiet
    ],
)
def test_no_round_is_quiet_that_may_be_soon_after_a_start_or_an_end(run, times, quiet, upset):
    fault = f"do = 'clock'; nodes = ['isle/5']; {times}"
    apart = ("agreement", "share estimates apart")
    run.set("rounds", f"node == 'isle/5' and round == {upset}", est_share=lambda old: old + 0.01)
    assert apart in broken(run.judge())
    assert apart not in broken(told(run, fault))
    if quiet:
        run.set("rounds", f"node == 'isle/5' and round == {quiet}", est_share=lambda x: x + 0.01)
        assert apart in broken(told(run, fault))


def test_like_a_measured_fault_it_demands_nothing(run):
    forget(run, 4)
    run.drop("verdicts", "observer == 'isle/5' and subject == 'isle/4' and round > 700")
    verdict = told(run, "do = 'partition'; hosts = ['a']; at = 700; until = 780")
    assert verdict.exit_code == 0
    assert verdict.outside_faults == ["partition of a from round 700 until 780"]


def test_a_paused_host_owes_no_rounds_and_neither_does_its_plant(run):
    forget(run, 8)
    run.info(engine="live")
    run.drop("plant", "node.str.startswith('holm') and 780 <= round < 820")
    assert run.judge().missed_round_fraction > 0
    verdict = told(run, "do = 'pause'; hosts = ['c']; at = 780; until = 820")
    assert (verdict.missed_round_fraction, verdict.exit_code) == (0, 0)
    assert [one.assumption for one in verdict.islands[1].assumptions_left] == ["plant_rows"]


@pytest.mark.parametrize(
    ("times", "measured"),
    [
        ("at = 550; until = 590", False),
        ("at = 540; until = 600", True),
        ("at_unix = 1005.2; until_unix = 1005.6; slack_s = 0.4", True),
    ],
)
def test_a_power_loss_must_lose_no_isolation(run, times, measured):
    forget(run, 2)
    if measured:
        run.measure("restart", 550, 590, "isle/1", detail="disk=keep")
    fault = f"do = 'power_loss'; hosts = ['b']; {times}"
    assert told(run, fault).exit_code == 0
    run.drop("verdicts", "observer == 'isle/1' and subject == 'isle/0' and round >= 590")
    assert ("durable", "a restart reloads isolations") in broken(told(run, fault))


def test_a_slow_disk_delays_an_isolation_but_not_the_leaving_out(run):
    fault = "do = 'disk'; nodes = ['isle/6']; delay_ms = 400; at = 440; until = 600"
    pair = "observer == 'isle/6' and subject == 'isle/0' and round >= 450"
    run.drop("verdicts", pair)
    run.mark(490, "isle/6", "isle/0", "hijacked")
    assert broken(told(run, fault)) == {("caught", "rounds until a liar is left out")}
    run.mark(452, "isle/6", "isle/0", "suspect")
    assert told(run, fault).exit_code == 0
    assert run.judge().promises["caught"] == "broken"


def test_no_fault_excuses_a_false_isolation(run):
    run.mark(300, "isle/5", "isle/4", "hijacked")
    verdict = told(run, "do = 'pause'; nodes = ['isle/4', 'isle/5']; at = 0")
    assert verdict.promises["stale"] == "broken"


@pytest.mark.parametrize(
    ("fault", "words"),
    [
        ("do = 'flood'; hosts = ['a']; at = 1", "flood"),
        ("do = 'pause'; hosts = ['a']; att = 1", "att"),
        (
            "do = 'pause'; hosts = ['z']; at = 1",
            r"fault\[0\].hosts: .* no host 'z'; it has a, b, c",
        ),
        ("do = 'pause'; nodes = ['isle/9']; at = 1", "no node 'isle/9'"),
        ("do = 'pause'; at = 1", "either hosts or nodes"),
        ("do = 'pause'; hosts = ['a']", "give at and until"),
        ("do = 'pause'; hosts = ['a']; at = 5; until = 5", "until: must come after"),
        ("do = 'pause'; hosts = ['a']; at_unix = 2000.0", "outside the run"),
        ("do = 'pause'; hosts = ['a']; at_unix = nan", "at_unix"),
        ("do = pause", "line 2"),
        ("do = 'crash'; at = 1", "unknown value 'crash'; expected one of .*power_loss"),
        ("do = 'pause'; at_unix = '12:00'", "at_unix: expected a number, got '12:00'"),
    ],
)
def test_a_wrong_file_is_bad_input(run, fault, words):
    run.info(hosts=HOSTS, started_unix=1000.0)
    with pytest.raises(InputError, match=f"faults.toml: .*{words}"):
        told(run, fault)


def test_a_file_may_begin_with_a_byte_order_mark(tmp_path):
    (tmp_path / "faults.toml").write_text("[[fault]]\ndo = 'pause'", encoding="utf-8-sig")
    assert [fault.do for fault in outside.read(tmp_path / "faults.toml")] == ["pause"]


@pytest.mark.parametrize(
    ("fault", "counts"),
    [
        ("do = 'pause'; until = 1010", False),
        ("do = 'pause'; until = 1011", True),
        ("do = 'pause'; until = 1001; slack_s = 0.2", False),
        ("do = 'partition'; until = 1010", False),
        ("do = 'network'; until = 1001; delay_ms = 200", False),
        ("do = 'network'; until = 1050; delay_ms = 50; loss = 0.1", False),
        ("do = 'network'; until = 1050; delay_ms = 60", True),
        ("do = 'disk'; until = 1050; delay_ms = 50", False),
        ("do = 'disk'; until = 1001; delay_ms = 110", True),
    ],
)
def test_what_no_host_would_record_as_a_fault_excuses_nothing(run, fault, counts):
    run.set("rounds", "node == 'isle/5' and round == 1100", est_share=lambda old: old + 0.01)
    verdict = told(run, f"nodes = ['isle/4']; at = 1000; {fault}")
    assert (verdict.promises["agreement"] == "broken") != counts
    assert ("too slight" in verdict.outside_faults[0]) != counts


def test_a_disk_that_syncs_within_10_rounds_counts_but_does_not_end_the_quiet(run):
    run.set("rounds", "node == 'isle/5' and round == 1100", est_share=lambda old: old + 0.01)
    fault = "nodes = ['isle/4']; at = 1000; do = 'disk'; until = 1050; delay_ms = 100"
    verdict = told(run, fault)
    assert verdict.promises["agreement"] == "broken"
    assert "too slight" not in verdict.outside_faults[0]
