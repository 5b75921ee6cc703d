"""The verdict on folders that were rewritten, cut short or damaged."""

import json
import random
import tracemalloc

import msgspec
import numpy as np
import pandas as pd
import pytest
from judge_rigs import ROUNDS, broken, event, island, record
from judge_spoiling import inconclusive

from gridsieve import judge
from gridsieve.errors import InputError
from gridsieve.judge import chunks, fleet, hosts

TABLES = ("rounds", "plant", "verdicts", "events", "links", "arrivals", "left_out")
FILES = [f"{table}.parquet" for table in TABLES]
FILES += ["faults.parquet", "manifest.sha256", "state/isle/6/store"]
FILES += ["rounds.parquet/00001.parquet", "run.json", "keys.json", "scenario.toml"]


def test_the_untouched_run_tests_and_keeps_all_seven(sound):
    verdict = sound.judge()
    assert broken(verdict) == set()
    assert set(verdict.promises.values()) == {"held"}
    assert all(
        finding.margin.worst <= finding.margin.limit for finding in verdict.findings.values()
    )


@pytest.mark.parametrize("options", [{}, {"row_group_size": 997, "write_statistics": False}])
def test_shuffled_plain_files_get_the_same_verdict(sound, run, options):
    for table in TABLES:
        frame = run.read(table)
        if (
            table == "verdicts"
        ):  # of two rows of one round, only the file's order says which is last
            frame = frame.drop_duplicates(["round", "observer", "subject"], keep="last")
        run.write(table, frame.sample(frac=1, random_state=1), **options)
    assert run.judge() == sound.judge()


@pytest.mark.parametrize("rounds", [256, 451])
def test_the_seams_between_chunks_change_nothing(run, monkeypatch, rounds):
    run.set("rounds", "node == 'isle/4' and 700 <= round < 740", status="ok")
    run.set("rounds", "round % 97 == 0 and round > 0", est_share=0.9)
    run.drop("verdicts", "subject == 'isle/0' and round >= 590 or verdict == 'faulty'")
    run.set("plant", "node == 'isle/1' and 440 <= round < 920 and round % 7 < 5", voltage=0.9)
    whole = run.judge()
    assert {promise for promise, _ in broken(whole)} >= {
        "range",
        "hold",
        "durable",
        "caught",
        "safe",
    }
    monkeypatch.setattr(chunks, "CELLS", 8 * rounds)
    assert run.judge() == whole


def test_workers_change_nothing(sound, monkeypatch):
    monkeypatch.setattr(fleet, "_ROWS_PER_WORKER", 1)
    assert sound.judge(workers=2) == sound.judge()


def test_memory_does_not_grow_with_the_run(tmp_path, monkeypatch):
    monkeypatch.setattr(chunks, "CELLS", 4 * 512)
    run = record(tmp_path / "run", {"rounds": 512, "island": [island("isle", 4)]})
    tables = {name: run.read(name) for name in ("rounds", "plant")}
    text, peaks = (run.path / "scenario.toml").read_text(), []
    for times in (4, 40):
        for name, frame in tables.items():
            parts = [frame.assign(round=frame["round"] + 512 * at) for at in range(times)]
            run.write(name, pd.concat(parts), row_group_size=len(frame))
        (run.path / "scenario.toml").write_text(text.replace("= 512", f"= {512 * times}"))
        run.info(rounds_run=512 * times)
        tracemalloc.start()
        assert run.judge().link_rounds == 12 * 512 * times
        peaks.append(tracemalloc.get_traced_memory()[1])
        tracemalloc.stop()
    assert peaks[1] < 1.3 * peaks[0]


def test_judging_writes_nothing_and_trusts_no_summary(run):
    good = run.judge()
    assert not (run.path / "summary.json").exists()
    judge.save(good, run.path)
    saved = (run.path / "summary.json").read_bytes()
    assert msgspec.json.decode(saved, type=judge.Verdict) == good
    summary = json.loads(saved)
    assert (summary["engine"], summary["controllers"], summary["rounds"]) == ("virtual", 16, ROUNDS)
    assert (summary["false_isolations"], summary["uncaught"], summary["real_time"]) == (0, 0, False)
    run.set("rounds", "round == 300", est_share=np.inf)
    judge.save(run.judge(), run.path)
    assert (
        msgspec.json.decode((run.path / "summary.json").read_bytes(), type=judge.Verdict).exit_code
        == 1
    )


@pytest.mark.parametrize("name", FILES)
@pytest.mark.parametrize("harm", ["gone", "cut short"])
def test_a_lost_or_damaged_file_is_inconclusive(run, name, harm):
    path = run.path / name
    if harm == "gone":
        run.remove(name)
    else:
        path = min(path.iterdir()) if path.is_dir() else path
        path.write_bytes(path.read_bytes()[:37])
    verdict = judge.judge(run.path)
    assert set(verdict.promises.values()) == {"inconclusive"}
    assert verdict.inconclusive[0].startswith(name)
    assert verdict.damage[0] == verdict.inconclusive[0]


def test_a_table_that_is_not_as_the_run_wrote_it_proves_nothing(run):
    run.mark(300, "isle/5", "isle/6", "hijacked")
    verdict = judge.judge(run.path)
    assert (broken(verdict), verdict.exit_code) == (set(), 3)
    assert verdict.inconclusive == ["verdicts.parquet is damaged: it is not as the run wrote it"]


@pytest.mark.parametrize("table", TABLES)
def test_so_is_a_lost_column_or_one_of_the_wrong_type(run, table):
    frame = run.read(table)
    run.write(table, frame.drop(columns=frame.columns[1]))
    inconclusive(run, f"{table}.parquet")
    run.write(table, frame.assign(**{frame.columns[0]: "x"}))
    inconclusive(run, f"{table}.parquet")


def test_so_is_a_lost_or_damaged_store(run):
    path = run.store("isle/6")
    image = bytearray(path.read_bytes())
    for page in range(2 * 4096, len(image), 4096):
        image[page + 50] ^= 1
    path.write_bytes(image)
    inconclusive(run, "state/isle/6/store is damaged")
    run.remove("state")
    inconclusive(run, "state/isle/6/store is missing")


def test_flipped_bytes_never_raise_even_where_no_digest_shows_them(run):
    draw, codes = random.Random(3), set()
    paths = sorted(path for path in run.path.rglob("*.*") if path.is_file())
    for path in paths * 4:
        intact = path.read_bytes()
        image = bytearray(intact)
        for _ in range(8):
            image[draw.randrange(len(image))] = draw.randrange(256)
        path.write_bytes(image)
        codes.add(run.judge().exit_code)
        path.write_bytes(intact)
    assert 3 in codes


def test_over_five_percent_of_rounds_skipped_is_inconclusive(run):
    frame = run.read("rounds")
    run.info(engine="live")
    run.write("rounds", frame.sample(frac=0.951, random_state=2))
    verdict = run.judge()
    assert verdict.exit_code == 0
    assert verdict.missed_round_fraction == pytest.approx(0.049, abs=1e-3)
    run.write("rounds", frame.sample(frac=0.949, random_state=2))
    inconclusive(run, "rounds are missing")


@pytest.mark.parametrize("table", ["rounds", "plant"])
@pytest.mark.parametrize(
    "where",
    ["round < 300", "round > 560", "440 < round < 670", "round % 2 == 0", "node == 'isle/1'"],
)
def test_missing_rows_convict_nobody(run, table, where):
    run.drop(table, where)
    inconclusive(run, "missing")


def test_a_false_isolation_outranks_missing_rows(run):
    run.drop("rounds", "round > 600")
    run.mark(300, "isle/5", "isle/6", "hijacked")
    verdict = run.judge()
    assert (verdict.exit_code, verdict.promises["stale"]) == (1, "broken")
    assert verdict.promises["safe"] == "inconclusive"


def test_over_five_percent_missing_outranks_any_other_failure(run):
    run.set("rounds", "node == 'isle/5' and round == 300", est_share=0.9)
    run.drop("rounds", "round >= 1145")
    assert run.judge().exit_code == 1
    run.drop("rounds", "round >= 1135")
    verdict = inconclusive(run, "range failed at isle/5 in round 300")
    assert {one.status for one in verdict.islands} == {"inconclusive"}
    assert verdict.islands[0].excursion.window_200 > 0.1


@pytest.mark.parametrize(
    ("spoil", "clause"),
    [
        (
            lambda run: run.set("verdicts", "verdict == 'hijacked'", synced_round=999),
            "synced before it takes effect",
        ),
        (lambda run: run.mark(500, "isle/6", "isle/0", "trusted"), "an isolation stays"),
        (
            lambda run: run.drop("verdicts", "observer == 'isle/1' and round >= 590"),
            "a restart reloads isolations",
        ),
        (
            lambda run: run.drop("verdicts", "observer == 'isle/2' and round >= 660"),
            "isolations come back",
        ),
        (
            lambda run: run.store("isle/6").write_bytes(run.store("holm/6").read_bytes()),
            "the store holds it",
        ),
    ],
)
def test_but_not_an_unsynced_or_lost_isolation(run, spoil, clause):
    run.drop("rounds", "round >= 1100")
    spoil(run)
    verdict = run.judge()
    assert ("durable", clause) in broken(verdict)
    assert [name for name, status in verdict.promises.items() if status == "broken"] == ["durable"]
    assert (verdict.exit_code, verdict.islands[0].status) == (1, "broken")


def test_an_isolation_that_comes_back_late_is_not_lost(run):
    run.drop("verdicts", "observer == 'isle/2' and subject == 'isle/0' and round >= 660")
    run.mark(900, "isle/2", "isle/0", "hijacked")
    assert ("durable", "isolations come back") in broken(run.judge())
    run.drop("rounds", "round >= 1100")
    inconclusive(run, "durable failed at isle/2")


def test_a_second_row_cannot_hide_the_first(run):
    frame = run.read("rounds")
    run.write("rounds", pd.concat([frame.query("round == 300").assign(est_share=9.0), frame]))
    inconclusive(run, "repeated rows")


def test_a_fault_that_never_happened_is_inconclusive(run):
    run.drop("events", "event == 0 and node == 'isle/1'")
    inconclusive(run, "event 0 (load at round 210) never hit isle/1")


def test_so_is_a_hijack_that_never_lied(run):
    run.set("events", "event == 1", first_lie=np.nan)
    run.drop("claims", "event == 1")
    inconclusive(run, "never sent a false value")


@pytest.mark.parametrize(("until", "caught"), [(150, "held"), (200, "not_exercised")])
def test_a_hijack_of_a_node_that_is_down_throughout_tests_nothing(tmp_path, until, caught):
    events = [
        event(10, "crash", "i/0", until=until),
        event(50, "hijack", "i/0", until=200, attack="random"),
    ]
    run = record(tmp_path / "run", {"rounds": 250, "island": [island("i", 4)], "event": events})
    verdict = run.judge()
    assert (verdict.exit_code, verdict.promises["caught"]) == (0, caught)
    assert any("event 1 (i/0)" in note for note in verdict.notes) == (caught != "held")


def test_a_hijack_that_goes_on_as_a_new_event_while_its_node_is_down_has_happened(tmp_path):
    """So a hijack of two nodes is split when only one of them is reinstated."""
    events = [
        event(50, "hijack", "i/0", until=150, attack="random"),
        event(120, "crash", "i/0"),
        event(150, "hijack", "i/0", attack="random"),
    ]
    run = record(tmp_path / "run", {"rounds": 250, "island": [island("i", 4)], "event": events})
    assert not run.judge().inconclusive


def test_a_pause_that_stopped_nothing_is_inconclusive(run):
    frame = run.read("rounds")
    stand_in = frame.query("node == 'holm/7' and round == 779")
    run.write("rounds", pd.concat([frame, *(stand_in.assign(round=r) for r in range(780, 820))]))
    assert any("holm/7 ran on" in line for line in run.judge().inconclusive)


@pytest.mark.parametrize(
    ("values", "reason"),
    [
        ({"failures": ["isle/3 died\nwith a traceback"]}, "the simulator failed: isle/3 died"),
        ({"interrupted": True, "rounds_run": 455}, "stopped after 455 of 1200 rounds"),
    ],
)
def test_so_is_a_run_that_failed_or_was_interrupted(run, values, reason):
    run.info(**values)
    assert len(inconclusive(run, reason).inconclusive) == 1


@pytest.mark.parametrize(("asked", "status"), [(False, 3), (True, 0)])
def test_a_run_cut_short_is_judged_as_far_as_each_island_went(run, asked, status):
    for table in ("rounds", "plant"):
        run.drop(table, "round >= 700 or node < 'isle' and round >= 300")
    run.info(interrupted=True, rounds_run=700, island_rounds={"holm": 300}, asked_to_stop=asked)
    verdict = run.judge()
    assert (verdict.exit_code, verdict.rounds, verdict.rounds_run) == (status, 1200, 700)
    assert verdict.judged["safe"] == pytest.approx((500 + 100) / 1400)
    assert "stopped after 700 of 1200 rounds" in verdict.notes[0]
    assert verdict.damage == []
    run.set("rounds", "node == 'isle/5' and round == 699", est_share=0.9)
    assert run.judge().exit_code == 1


def test_a_folder_without_a_run_is_bad_input(tmp_path):
    with pytest.raises(InputError, match="not a run folder"):
        judge.judge(tmp_path)
    with pytest.raises(InputError, match="no such folder"):
        judge.judge(tmp_path / "absent")


def test_lateness_and_cost(run):
    late = np.random.default_rng(1).lognormal(1, 1, len(run.read("rounds")))
    run.set("rounds", "round >= 0", late_ms=late)
    run.info(engine="live", slowdown=2, cpu_seconds=1.9, hosts=[{"name": "b", "lost": True}])
    verdict = run.judge()
    expected = np.percentile(late, [50, 99, 100])
    assert msgspec.structs.astuple(verdict.late_ms) == pytest.approx(expected, rel=0.01)
    assert verdict.missed_round_fraction == pytest.approx((late > 20).mean())
    assert verdict.cpu_us_per_controller_round == pytest.approx(1.9e6 / len(late))
    assert (verdict.hosts_lost, verdict.real_time) == (["b"], False)


@pytest.mark.parametrize(("overrun", "real_time"), [(12, True), (13, False)])
def test_a_run_that_missed_over_one_percent_is_not_real_time(run, overrun, real_time):
    run.set("rounds", f"round < {overrun - 1}", late_ms=10.5)
    run.set("rounds", f"round == {overrun - 1} and node > 'isle'", late_ms=10.5)
    run.info(engine="live")
    assert run.judge().real_time == real_time


@pytest.mark.parametrize("policy", ["screened", "/mine.py:Mine"])
def test_real_time_with_a_users_code_says_which_work_it_could_not_see(run, policy):
    run.plan(lambda plan: setattr(plan.control, "policy", policy))
    run.info(engine="live")
    verdict = run.judge()
    assert verdict.real_time
    assert ("that work was not seen" in " ".join(verdict.notes)) == (policy != "screened")


def test_a_round_is_overrun_by_its_own_length_when_the_pace_changes(run):
    run.set("rounds", "round >= 0", late_ms=15.0)
    paces = [{"round": 0, "seconds": 0, "slowdown": 1}, {"round": 100, "seconds": 3, "slowdown": 2}]
    run.info(engine="live", slowdown=2.1, paces=paces)
    verdict = run.judge()
    assert verdict.missed_round_fraction == pytest.approx(100 / verdict.rounds, rel=0.01)
    told = hosts.read(run.path, [])
    rounds = [hosts.round_at(told, seconds, 10) for seconds in (-1, 0.5, 2, 4)]
    assert rounds == pytest.approx([-100, 50, 100, 150])


def test_settling_lasts_until_the_last_bad_round(run):
    run.set("rounds", "node == 'isle/5' and round == 330", est_share=lambda old: old - 0.02)
    run.set("plant", "node == 'isle/5' and round == 340", share=0.0)
    settling = run.judge().settling
    (step,) = settling.steps
    assert (step.round, step.watched, step.estimates_agree, step.grid_right) == (210, 240, 121, 131)
    assert (settling.estimates_agree.max, settling.unsettled) == (121, 0)
    run.set("plant", "node == 'isle/5' and round == 430", share=0.0)
    assert run.judge().settling.unsettled == 1
