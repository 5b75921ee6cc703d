"""A store may be newer or older than the log. The two are compared as of one round."""

import shutil

import pytest
from judge_rigs import broken, calm, event

from gridsieve.records import log, store
from gridsieve.records.files import RealFile
from gridsieve.records.rounding import rounded
from gridsieve.runfolder import manifest
from gridsieve.system import folders
from gridsieve.tools.explain import account, explain

LIAR, OBSERVER = "i/3", "i/4"
NODES = [f"i/{at}" for at in range(8)]
HIJACK = event(60, "hijack", LIAR, attack="offset", share=0.1, until=120)
HASTY = """
from gridsieve.control.neighbor import HIJACKED, Finding
from gridsieve.control.screened import Screened

class Hasty(Screened):
    def judge(self, own, neighbor):
        if own.round == 60 and neighbor.message.sender == 3:
            return Finding(HIJACKED, "no reason")
        return super().judge(own, neighbor)
"""


def lose_host(run, nodes=NODES, **info):
    run.info(hosts=[{"name": "h", "nodes": nodes, "lost": True}], **info)


def killed(tmp_path, logged, stored, *events):
    """The tables of a run up to one round, beside its stores as of another."""
    whole = calm(tmp_path / "whole", *events)

    def until(rounds):
        ends = [
            one | {"until": min(one["until"], rounds)} if "until" in one else one for one in events
        ]
        return calm(tmp_path / str(rounds), *(e for e in ends if e["at"] < rounds), rounds=rounds)

    run = until(logged)
    run.remove("state")
    shutil.copytree(until(stored).path / "state", run.path / "state")
    shutil.copy(whole.path / "scenario.toml", run.path)
    lose_host(run, interrupted=True)
    return run


def explained(run, node=LIAR):
    manifest.write(run.path, sync=False)
    return explain(run.path, node)


def drop_records(run, node):
    path = run.store(node)
    round, setpoint = store.last_write(path.read_bytes())[0], store.read(path.parent).setpoint
    path.unlink()
    rewritten = store.Store(RealFile(path, path.parent))
    rewritten.write(round, setpoint, [])
    rewritten.sync()


def test_an_order_that_only_the_stores_have_seen_lost_no_isolation(tmp_path):
    run = killed(tmp_path, 240, 260, HIJACK, event(250, "reinstate", LIAR))
    assert broken(run.judge()) == set()
    assert explained(run).exit_code == 0


def test_an_isolation_that_only_the_stores_have_seen_lost_no_order(tmp_path):
    again = event(300, "hijack", LIAR, attack="offset", share=0.1)
    run = killed(tmp_path, 290, 320, HIJACK, event(150, "reinstate", LIAR), again)
    assert broken(run.judge()) == set()
    assert explained(run).exit_code == 0


@pytest.mark.parametrize(
    ("stored", "status"), [(50, 3), (150, 0)], ids=["before the isolation", "after it"]
)
def test_an_earlier_copy_of_a_store_breaks_nothing(tmp_path, stored, status):
    run = killed(tmp_path, 400, stored, HIJACK, event(200, "load", "i/0", scale=1.5))
    assert broken(run.judge()) == set()
    assert explained(run).exit_code == status


@pytest.mark.parametrize("content", [b"", b"garbage!" * 2048], ids=["empty", "garbage"])
def test_a_killed_runs_stores_that_hold_nothing_are_named_and_prove_nothing(tmp_path, content):
    run = killed(tmp_path, 200, 210, HIJACK)
    for node in NODES:
        run.store(node).write_bytes(content)
    found = explained(run)
    assert (found.exit_code, found.intact) == (3, False)
    assert "is intact" not in found.text
    assert any(f"state/{OBSERVER}/store" in line for line in run.judge().inconclusive)


def test_stores_that_arrive_before_their_keys_are_not_called_altered(tmp_path):
    run = calm(tmp_path / "run", HIJACK, rounds=100)
    for name in manifest.FILE_NAME, "keys.json":
        (run.path / name).unlink(missing_ok=True)
    with folders.running(run.path):
        assert explain(run.path, LIAR).exit_code == 3


def test_a_run_that_ends_while_its_ledger_is_read_is_explained_from_its_tables(
    tmp_path, monkeypatch
):
    run = calm(tmp_path / "run", HIJACK, rounds=100)
    (run.path / manifest.FILE_NAME).unlink(missing_ok=True)
    path, read_ledger = log.Log(run.path, 0, sync=False).path, account.read_ledger

    def end_first(folder):
        manifest.write(run.path, sync=False)
        path.unlink()
        return read_ledger(folder)

    monkeypatch.setattr(account, "read_ledger", end_first)
    assert explain(run.path, LIAR).exit_code == 0


def test_a_disk_that_was_wiped_after_the_logs_end_is_no_sign_of_tampering(tmp_path):
    crash = event(205, "crash", OBSERVER, until=210, disk="empty")
    run = killed(tmp_path, 200, 225, HIJACK, crash)
    drop_records(run, OBSERVER)  # as before its neighbors have handed them back
    assert broken(run.judge()) == set()
    assert explained(run).exit_code == 0


def test_a_store_that_is_still_blank_after_such_a_wipe_has_lost_no_setpoint(tmp_path):
    run = killed(tmp_path, 200, 201, event(205, "crash", OBSERVER, until=210, disk="empty"))
    run.store(OBSERVER).write_bytes(bytes(8 * store.PAGE))
    assert broken(run.judge()) == set()


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
@pytest.mark.parametrize(("ran_until", "sound"), [(350, True), (250, False)])
def test_a_host_that_missed_a_stop_may_have_lost_a_disk_since(tmp_path, disk, ran_until, sound):
    run = killed(tmp_path, 200, 199, HIJACK, event(300, "crash", OBSERVER, until=310, disk=disk))
    run.info(hosts=[{"name": "h", "nodes": NODES, "ran_until": ran_until}], asked_to_stop=True)
    drop_records(run, OBSERVER)
    if disk == "damaged":
        run.store(OBSERVER).write_bytes(run.store(OBSERVER).read_bytes()[:-1])
    assert (run.judge().exit_code == 0, explained(run).exit_code == 0) == (sound, sound)


def test_an_isolation_that_was_logged_after_the_last_whole_round_is_not_false(tmp_path):
    run = killed(tmp_path, 60, 70, HIJACK)
    shutil.copy(tmp_path / "70" / "verdicts.parquet", run.path)
    found = explained(run)
    assert found.isolations and found.exit_code == 0


@pytest.mark.parametrize(
    ("host", "lost", "last_moments", "status"),
    [
        (0, (5, 30), False, 3),
        (0, (5, 55), True, 3),
        (0, (5, 50), True, 1),
        (0, (70, 90), False, 1),
        (1, (5, 30), False, 1),
    ],
)
def test_a_hijack_that_was_lost_with_its_log_makes_no_isolation_false(
    tmp_path, host, lost, last_moments, status
):
    run = calm(tmp_path / "run", HIJACK, rounds=130)
    run.forget(0)
    others = [node for node in NODES if node != LIAR]
    run.info(
        hosts=[{"name": "a", "nodes": [LIAR]}, {"name": "b", "nodes": others}],
        gone=[{"host": host, "round": lost[0], "until": lost[1], "last_moments": last_moments}],
    )
    assert run.judge().exit_code == explained(run).exit_code == status
    run.info(every_event=True)
    assert run.judge().exit_code == explained(run).exit_code == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost hijack leaves the same")
def test_a_false_isolation_is_broken_although_the_only_log_lost_rows(tmp_path):
    (tmp_path / "hasty.py").write_text(HASTY)
    run = calm(tmp_path / "run", rounds=130, control={"policy": f"{tmp_path}/hasty.py:Hasty"})
    if run.judge().exit_code != 1:
        pytest.fail("with all of its rows, the isolation must be false")
    lost = {"host": 0, "round": 5, "until": 30, "last_moments": False}
    run.info(hosts=[{"name": "a", "nodes": NODES}], gone=[lost])
    assert run.judge().exit_code == 1


@pytest.mark.parametrize("stored", [290, 300, 420])
def test_a_store_that_lacks_an_isolation_of_its_own_time_is_still_broken(tmp_path, stored):
    later = event(440, "crash", OBSERVER, until=450, disk="empty")
    run = killed(tmp_path, 300, stored + 1, HIJACK, event(200, "load", "i/0", scale=1.5), later)
    drop_records(run, OBSERVER)
    assert broken(run.judge()) == {("durable", "the store holds it")}
    assert explained(run).exit_code == 1


@pytest.mark.parametrize("fate", ["lost", "empty", "old", "replaced after the end"])
def test_explain_allows_for_a_host_that_was_lost_or_replaced(tmp_path, fate):
    run = calm(tmp_path / "run", HIJACK, rounds=200)
    drop_records(run, OBSERVER)
    assert explained(run).exit_code == 1
    if fate == "lost":
        run.store(OBSERVER).unlink()
        run.measure("lost", 150, None, OBSERVER, detail="host")
        lose_host(run, [OBSERVER])
    elif fate == "replaced after the end":
        run.measure("restart", 150, None, OBSERVER, detail="disk=empty")
    else:
        run.measure("restart", 150, 190, OBSERVER, detail=f"disk={fate}")
    found = explained(run)
    assert found.exit_code == 0
    assert {one.kept for one in found.isolations if one.observer == OBSERVER} == {"copy"}


def test_a_restart_on_its_own_disk_excuses_nothing(tmp_path):
    run = calm(tmp_path / "run", HIJACK, rounds=200)
    drop_records(run, OBSERVER)
    run.measure("restart", 150, 190, OBSERVER, detail="disk=keep")
    assert explained(run).exit_code == 1


def test_a_record_that_an_order_overtook_in_the_disks_queue_was_not_kept_back(tmp_path):
    slow = event(0, "disk", OBSERVER, until=50, fault="slow", delay_ms=3000)
    run = calm(tmp_path / "run", HIJACK, slow, event(250, "reinstate", LIAR))
    found = explained(run)
    assert [one.round for one in found.isolations if one.observer == OBSERVER] == [None]
    assert found.exit_code == 0


@pytest.fixture(scope="module")
def long_write(tmp_path_factory):
    isle = {"name": "i", "controllers": 8, "passive": 56, "degree": [3, 4]}
    slow = event(680, "disk", "i/2", fault="slow", delay_ms=6000)
    step = {"at": 690, "do": "load", "island": "i", "scale": 1.4}
    return calm(tmp_path_factory.mktemp("long-write") / "run", slow, step, rounds=1030, isle=isle)


def test_a_write_may_be_out_for_longer_than_a_chunk_remembers(long_write):
    own = long_write.read("rounds").query("node == 'i/2'")
    stored = store.read(long_write.store("i/2").parent).setpoint
    assert own[own.setpoint == rounded(stored)[0]]["round"].max() < 1024 - 256


def test_such_a_write_breaks_no_promise(long_write):
    assert broken(long_write.judge()) == set()


def test_explain_does_not_vouch_for_a_node_whose_neighbors_records_are_lost(tmp_path):
    run = calm(tmp_path / "run", rounds=200)
    run.measure("lost", 150, None, OBSERVER, detail="host")
    lose_host(run, [OBSERVER])
    assert explained(run).exit_code == 0
    run.store(OBSERVER).unlink()
    found = explained(run)
    assert (found.exit_code, found.intact) == (3, False)
    assert "never isolated" not in found.text and "from round 150" in found.text
    assert explained(run, "i/0").exit_code == 0  # it is no neighbor of that one


@pytest.mark.parametrize(("until", "exit_code"), [(120, 1), (190, 3)])
def test_a_store_from_rounds_whose_log_is_lost_may_be_of_another_disk(tmp_path, until, exit_code):
    run = calm(tmp_path / "run", HIJACK, rounds=200)
    drop_records(run, OBSERVER)
    run.drop("rounds", f"node == '{OBSERVER}' and round >= 150")
    run.measure("lost", 150, None, OBSERVER, detail="host")
    gone = {"host": 0, "round": until - 40, "until": until, "last_moments": False}
    lose_host(run, [OBSERVER], gone=[gone])
    assert run.judge().exit_code == exit_code
    assert (explained(run).exit_code == 1) == (exit_code == 1)


@pytest.mark.parametrize(("left", "status"), [(150, 1), (55, 0)])
def test_a_store_must_hold_what_was_synced_before_its_host_left(tmp_path, left, status):
    run = calm(tmp_path / "run", HIJACK, rounds=200)
    shutil.copy(calm(tmp_path / "earlier", rounds=50).store(OBSERVER), run.store(OBSERVER))
    run.info(hosts=[{"name": "h", "nodes": [OBSERVER], "final": False, "left": left}])
    assert run.judge().exit_code == status
    assert (explained(run).exit_code == 1) == (status == 1)
