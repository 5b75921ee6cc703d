import json
import shutil
from pathlib import Path

import msgspec
import pytest
from report_rigs import (
    HIJACK,
    LIAR,
    copy,
    edit_table,
    first_notice,
    island,
    put_record,
    run,
    store_of,
)

from gridsieve import api, commission
from gridsieve.commission import keying
from gridsieve.control.trust.records import Record, sign_isolation
from gridsieve.control.wire.keys import Keyring
from gridsieve.control.wire.packet import decode_packet, encode_packet
from gridsieve.errors import InputError
from gridsieve.ledger import entries
from gridsieve.ledger.store import LEDGER, Name, Voter
from gridsieve.records import log, store
from gridsieve.records.orders import Injected
from gridsieve.records.rounding import rounded
from gridsieve.records.segment import Segment, SegmentKey
from gridsieve.runfolder import manifest
from gridsieve.scenario import dumps, read_resolved
from gridsieve.system import folders
from gridsieve.tools.explain import explain

OBSERVERS = {"isle/b", "isle/d", "isle/f"}


def resealed(folder, node=LIAR):
    """The account of a folder whose digests were rewritten to fit, as a forger would."""
    manifest.write(folder, sync=False)
    return explain(folder, node)


def test_it_says_who_when_what_was_claimed_and_what_was_right(attacked):
    found = explain(attacked.folder, LIAR)
    rows = [row for row in attacked.table("verdicts").to_pylist() if row["verdict"] == "hijacked"]
    rounds = attacked.table("rounds").to_pylist()
    truth = {(row["node"], row["round"]): row["est_share"] for row in rounds}
    assert found.intact
    assert {(each.observer, each.round, each.synced_round) for each in found.isolations} == {
        (row["observer"], row["round"], row["synced_round"]) for row in rows
    }
    assert {each.observer for each in found.isolations} == OBSERVERS
    for isolation in found.isolations:
        (claim,) = isolation.evidence.claims
        assert (claim.claimed, *rounded(claim.expected)) == (0.125, truth[LIAR, 60])
        assert (isolation.evidence.outcome, isolation.kept) == ("proven", "original")
        assert f"{isolation.observer} isolated it in round {isolation.round}" in found.text
        assert f"synced to disk in round {isolation.synced_round}" in found.text
    assert "claimed share 0.125" in found.text
    assert f"should have been share {claim.expected:.6g}" in found.text
    assert "only the observer can be sure" in found.text


def test_a_node_never_isolated_gets_what_its_neighbors_held(attacked):
    for node, verdict in (("isle/c", "faulty"), ("isle/e", "stale")):
        found = explain(attacked.folder, node)
        assert found.intact and not found.isolations
        assert found.text.startswith(f"{node} was never isolated.")
        assert len(found.neighbors) == 3
        assert all(verdict in [spell.verdict for spell in view.doubts] for view in found.neighbors)
    assert "It isolated isle/a" in explain(attacked.folder, "isle/b").text


def test_an_unknown_node_or_folder_is_bad_input(attacked, tmp_path):
    with pytest.raises(InputError, match="did you mean 'isle/a'"):
        explain(attacked.folder, "Isle/A")
    with pytest.raises(InputError, match="not a run folder"):
        explain(tmp_path, LIAR)


def test_a_bus_without_a_converter_is_not_taken_for_a_misspelled_node(tmp_path):
    isle = island()
    isle["buses"].append({"name": "school", "load_kw": 5})
    isle["lines"].append({"from": "a", "to": "school", "ohm": 0.04})
    with pytest.raises(InputError, match="isle/school is a bus without a converter"):
        explain(run(tmp_path, rounds=20, islands=[isle]).folder, "isle/school")


def test_any_altered_byte_of_a_stored_notice_fails(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    path = store_of(folder, "isle/b")
    image, record = path.read_bytes(), first_notice(path)
    start = record.page * store.PAGE
    for offset in range(start, start + len(record.encode())):
        path.write_bytes(image[:offset] + bytes([image[offset] ^ 1]) + image[offset + 1 :])
        assert not resealed(folder).intact, offset
    path.write_bytes(image)
    assert resealed(folder).intact


@pytest.mark.parametrize("holder", ["isle/b", "isle/c"], ids=["original", "copy"])
@pytest.mark.parametrize("offset", [0, 65, 68, 80, -70, -1])
def test_mending_the_checksum_does_not_help(attacked, tmp_path, holder, offset):
    folder = copy(attacked, tmp_path)
    record = first_notice(store_of(folder, holder))
    payload = bytearray(record.payload)
    payload[offset] ^= 1
    put_record(store_of(folder, holder), record._replace(payload=bytes(payload)))
    found = resealed(folder)
    assert not found.intact
    assert f"The store of {holder} or keys.json was altered" in found.text


def test_an_observers_own_key_cannot_make_a_false_proof_hold(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    isle = attacked.scenario.islands[1]
    site = commission.sites(attacked.scenario, isle)[1]
    keyring = Keyring(keying.keys(b"virtual run with seed 1", isle)[1], site.neighbors)
    record = first_notice(store_of(folder, "isle/b"))
    old = Record(record.payload)
    packet = decode_packet(old.evidence[0], site.grid)
    packet.message.est_share = explain(folder, LIAR).isolations[0].evidence.claims[0].expected
    new = sign_isolation(keyring, 0, old.round, old.reason, [encode_packet(packet)])
    put_record(store_of(folder, "isle/b"), record._replace(payload=new))
    assert "The evidence that isle/b signed does not prove its claim." in resealed(folder).problems


def _hijacked_rows(edit):
    def spoil(folder):
        def each(rows):
            ours = [
                row for row in rows if (row["observer"], row["verdict"]) == ("isle/b", "hijacked")
            ]
            return [row for row in rows if row not in ours] + edit(ours)

        edit_table(folder / "verdicts.parquet", each)

    return spoil


def _swap_key(folder):
    keys = json.loads((folder / "keys.json").read_text())
    keys["nodes"]["isle/b"] = keys["nodes"]["isle/c"]
    (folder / "keys.json").write_text(json.dumps(keys))


SPOILERS = {
    "store removed": lambda folder: shutil.rmtree(store_of(folder, "isle/b").parent),
    "store emptied": lambda folder: store_of(folder, "isle/b").write_bytes(b""),
    "all stores removed": lambda folder: shutil.rmtree(folder / "state"),
    "another node's store": lambda folder: shutil.copy(
        store_of(folder, "isle/d"), store_of(folder, "isle/b")
    ),
    "key swapped": _swap_key,
    "keys removed": lambda folder: (folder / "keys.json").unlink(),
    "verdicts unreadable": lambda folder: (folder / "verdicts.parquet").write_bytes(b"PAR1"),
    "row removed": _hijacked_rows(lambda rows: []),
    "row backdated": _hijacked_rows(lambda rows: [rows[0] | {"round": 20, "synced_round": 20}]),
    "row unsynced": _hijacked_rows(lambda rows: [rows[0] | {"synced_round": None}]),
    "row synced late": _hijacked_rows(lambda rows: [rows[0] | {"synced_round": 99}]),
    "row reworded": _hijacked_rows(lambda rows: [rows[0] | {"reason": "impossible inputs"}]),
    "row of a stranger": _hijacked_rows(lambda rows: [*rows, rows[0] | {"observer": "isle/c"}]),
    "row without a round": _hijacked_rows(lambda rows: [rows[0] | {"round": None}]),
}


@pytest.mark.parametrize("name", SPOILERS)
def test_missing_evidence_and_records_that_disagree_with_it_fail(attacked, tmp_path, name):
    folder = copy(attacked, tmp_path)
    SPOILERS[name](folder)
    found = resealed(folder)
    assert not found.intact
    unreadable = name in ("verdicts unreadable", "row without a round")
    assert found.exit_code == (3 if unreadable else 1)
    assert ("The evidence does NOT stand" in found.text) != unreadable
    assert "never isolated" not in found.text


@pytest.mark.parametrize(("down_from", "is_intact"), [(55, True), (70, False)])
def test_a_helper_that_fails_takes_the_records_that_it_had_not_logged(
    attacked, tmp_path, down_from, is_intact
):
    folder = copy(attacked, tmp_path)
    SPOILERS["store emptied"](folder)
    SPOILERS["row removed"](folder)
    restart = {"round": down_from, "until": 300, "node": "isle/b", "kind": "restart"}
    edit_table(folder / "faults.parquet", lambda _: [restart | {"detail": "disk=keep"}])
    assert resealed(folder).intact == is_intact


def test_the_command_exits_1_on_altered_evidence(attacked, shell):
    folder = copy(attacked, shell.folder)
    assert json.loads(shell("explain", folder, LIAR, "--json").stdout)["intact"]
    SPOILERS["store emptied"](folder)
    assert "MISSING" in shell("explain", folder, LIAR, expect=1).stdout


@pytest.mark.parametrize("disk", ["keep", "unsynced", "old", "empty", "damaged"])
def test_a_scheduled_crash_is_no_tampering_and_no_licence_for_it(tmp_path, disk):
    crash = {"at": 120, "until": 150, "do": "crash", "nodes": ["isle/b"], "disk": disk}
    folder = run(tmp_path / "run", HIJACK | {"until": 100}, crash).folder
    found = explain(folder, LIAR)
    (isolation,) = (each for each in found.isolations if each.observer == "isle/b")
    assert found.intact and isolation.kept == "original" and isolation.reloaded_rounds
    store_of(folder, "isle/b").write_bytes(b"")
    assert not resealed(folder).intact


@pytest.mark.parametrize(("unheard_from", "kept"), [(110, "copy"), (61, "lost")])
def test_a_notice_lost_with_a_disk_is_explained(tmp_path, unheard_from, kept):
    folder = run(
        tmp_path / "run",
        HIJACK,
        {"at": unheard_from, "do": "cut", "nodes": ["isle/b"], "one_way": True},
        {"at": 120, "until": 150, "do": "crash", "nodes": ["isle/b"], "disk": "empty"},
        {"at": 119, "do": "cut", "nodes": ["isle/b"]},
    ).folder
    found = explain(folder, LIAR)
    (isolation,) = (each for each in found.isolations if each.observer == "isle/b")
    assert found.intact and isolation.kept == kept
    assert (isolation.evidence is not None) == bool(isolation.copies) == (kept == "copy")
    assert "in round 150 it came back on a disk that was empty" in found.text


def test_reinstatement_and_a_second_isolation(tmp_path):
    reinstate = {"at": 120, "do": "reinstate", "nodes": [LIAR]}
    events = HIJACK | {"until": 100}, reinstate, HIJACK | {"at": 200, "share": 0.25}
    found = explain(run(tmp_path / "run", *events).folder, LIAR)
    assert found.intact
    assert [each.evidence.claims[0].claimed for each in found.isolations] == [0.125] * 3 + [
        0.25
    ] * 3
    assert {each.observer for each in found.reinstatements} == OBSERVERS
    assert "The operator reinstated it in round 120" in found.text


def test_a_framed_node_is_not_called_isolated(tmp_path):
    frame = {"at": 60, "do": "hijack", "nodes": [LIAR], "attack": "frame"}
    folder = run(tmp_path / "run", frame | {"options": {"relay": "withhold"}}).folder
    accounts = [explain(folder, node) for node in sorted(OBSERVERS)]
    assert all(found.intact and "never isolated" in found.text for found in accounts)
    slander = [each for found in accounts for each in found.isolations]
    assert slander and all(each.hijacked_observer and not each.false for each in slander)


PLUGIN = """
from pathlib import Path
from gridsieve.control.neighbor import Finding
from gridsieve.control.screened import Screened

Path(__file__).with_name("ran").touch()

class Grudge(Screened):
    def judge(self, own, neighbor):
        if (self.site.index, neighbor.index) == (3, 2) and own.round > 100:
            return Finding("hijacked", "<b>a hunch</b>")
        return super().judge(own, neighbor)
"""


def test_a_plugin_is_never_run_and_its_hunch_is_no_proof(shell):
    (shell.folder / "grudge.py").write_text(PLUGIN)
    policy = f"{shell.folder / 'grudge.py'}:Grudge"
    folder = run(shell.folder / "run", HIJACK, control={"policy": policy}).folder
    (shell.folder / "ran").unlink()
    liar, victim = (
        json.loads(shell("explain", folder, node, "--json", expect=status).stdout)
        for node, status in ((LIAR, 0), ("isle/c", 1))
    )
    shell("report", folder)
    assert not (shell.folder / "ran").exists()
    assert {each["evidence"]["outcome"] for each in liar["isolations"]} == {"needs_plugin"}
    assert "is a plug-in, which this command never runs" in liar["text"]
    (hunch,) = victim["isolations"]
    assert hunch["false"] and hunch["evidence"]["outcome"] == "no_proof"
    assert "FALSE isolation" in victim["text"]
    page = api.open_run(folder).report().read_text()
    assert "&lt;b&gt;a hunch" in page and "<b>a hunch" not in page


def test_a_damaged_file_is_named(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    (table, *_) = (folder / "rounds.parquet").iterdir()
    table.write_bytes(table.read_bytes()[:-1])
    found = explain(folder, LIAR)
    assert found.exit_code == 3 and "does NOT stand" not in found.text
    assert f"rounds.parquet/{table.name} is damaged" in found.text


def test_a_run_that_is_going_on_is_told_from_its_stores(attacked, shell, monkeypatch):
    folder = copy(attacked, shell.folder)
    for path in [*folder.glob("*.parquet"), folder / "run.json", folder / manifest.FILE_NAME]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    monkeypatch.setattr(folders, "is_running", lambda folder: True)
    found = explain(folder, LIAR)
    assert found.intact and found.text.startswith("The run is still going on")
    assert {each.observer for each in found.isolations} == OBSERVERS
    assert "claimed share 0.125" in found.text and "never" not in found.text


def test_an_isolation_of_an_honest_node_gives_status_1_under_any_policy(tmp_path):
    plan = api.load("cascade", overrides={"control.policy": "threshold", "rounds": 500})
    done = api.run(plan, tmp_path / "run", engine="virtual", report=False)
    false = done.verdict.findings["stale"].violations
    victim = next(one.culprit for one in false if one.clause == "no honest node is isolated")
    found = explain(done.folder, victim)
    assert found.exit_code == 1 and "which told no lie" in found.problems[0]


@pytest.mark.parametrize("name", ["events.parquet", "verdicts.parquet", "run.json"])
@pytest.mark.parametrize("sealed", [True, False])
def test_a_damaged_table_is_not_blamed_on_the_evidence(attacked, tmp_path, name, sealed):
    folder = copy(attacked, tmp_path)
    (folder / name).write_bytes((folder / name).read_bytes()[:-20])
    if not sealed:  # as in format 1, where only reading shows it
        manifest.write(folder, sync=False)
    found = explain(folder, LIAR)
    assert (found.exit_code, found.problems) == (3, [])
    assert found.damaged[0].startswith(name) and "FALSE" not in found.text


def test_a_damaged_scenario_is_no_mistake_of_the_users(attacked, shell):
    (copy(attacked, shell.folder) / "scenario.toml").write_text("rounds =")
    assert "scenario.toml is damaged" in shell("explain", "copy", LIAR, expect=3).stderr


def going_on(run, tmp_path, injected=()):
    """Its folder before it is gathered, with these events known to its ledger alone."""
    folder = copy(run, tmp_path)
    for path in [*folder.glob("*.parquet"), folder / manifest.FILE_NAME]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    plan = read_resolved(folder / "scenario.toml")
    added = [Injected(plan.events[number]) for number in injected]
    del plan.events[len(plan.events) - len(added) :]
    (folder / "scenario.toml").write_text(dumps(plan))
    segment = Segment(SegmentKey(0, 0, 0), plan.rounds)
    log.Log(folder, 0, sync=False).append(log.encode("a run", segment))
    ledger = [entries.Start(id := "0" * 16, {}, [4]), entries.Join(id, Voter("0", id, id), 4)]
    ledger += [
        entries.Order(id, str(at), [0], msgspec.msgpack.encode(one)) for at, one in enumerate(added)
    ]
    values = (entries.encode(Name(LEDGER, at), entry) for at, entry in enumerate(ledger))
    (folder / "records/ledger").write_bytes(b"".join(len(one).to_bytes(4) + one for one in values))
    return folder


def test_a_store_on_another_host_is_not_missed_while_the_run_goes_on(attacked, tmp_path):
    folder = going_on(attacked, tmp_path)
    store_of(folder, "isle/b").unlink()
    found = explain(folder, LIAR)
    assert found.exit_code == 3 and "MISSING" not in found.text


def test_an_injected_liars_word_counts_for_nothing_while_the_run_goes_on(tmp_path):
    framing = run(tmp_path / "run", {"at": 60, "do": "hijack", "nodes": [LIAR], "attack": "frame"})
    folder = going_on(framing, tmp_path, injected=[0])
    found = [explain(folder, node) for node in sorted(OBSERVERS)]
    assert {one.exit_code for one in found} == {3}
    assert {each.hijacked_observer for one in found for each in one.isolations} == {True}


def test_a_faulty_node_is_shown_off_its_droop_line(attacked):
    (doubt,) = explain(attacked.folder, "isle/c").doubts
    assert (doubt.verdict, doubt.round) == ("faulty", 131)
    assert "its sensors read voltage 0.0000" in doubt.words[0]
    assert "where the plant's was" in doubt.words[-1]


def test_a_suspect_is_shown_with_its_doubters_and_its_lie(tmp_path):
    second = Path(__file__).parents[2] / "attacks" / "second_controller.py"
    spoof = HIJACK | {"attack": f"{second}:Second", "share": 0.05}
    found = explain(run(tmp_path / "run", spoof).folder, LIAR)
    doubt = found.doubts[0]
    assert found.intact and not found.isolations and doubt.verdict == "suspect"
    assert sum(observer in doubt.reason for observer in OBSERVERS) >= 2
    assert "claimed to read share" in " ".join(doubt.words)


def test_a_node_that_others_isolated_is_shown_with_them(tmp_path):
    spare = HIJACK | {"attack": "spoof", "share": 0.05, "options": {"spare": 1}}
    found = explain(run(tmp_path / "run", spare).folder, LIAR)
    accusers = ", ".join(sorted(each.observer for each in found.isolations))
    assert len(found.isolations) == 2
    assert f"With f = 1, the stores hold isolations by {accusers}." in found.text


SLANDER = """
import struct
from gridsieve.attacks import Attack
from gridsieve.attacks.attack import copied
from gridsieve.control.wire.packet import Packet
from gridsieve.control.trust.records import sign_isolation
from gridsieve.control.trust.screen import WRONG_RESULT, evidence_of

class Slander(Attack):
    '''Signs an isolation of an honest neighbor, on a message that it edited, under any date.'''

    def plan(self, truth):
        if self.round == self.event.at:
            victim = self.site.neighbors[0]
            message = copied(self.controller.own.neighbors[0].message, self.site.grid)
            message.est_share = 0.0
            evidence = evidence_of(Packet(message))
            dated = self.options["dated"]
            self.record = sign_isolation(self.keys, victim, dated, WRONG_RESULT, evidence)

    def tamper(self, slot, packet):
        number = self.round % 2
        piece = self.record[384 * number : 384 * (number + 1)]
        packet.readings = []
        head = struct.pack("<HHB8sBBH", 1, 0, 0, self.record, number, 2, len(piece))
        packet.records = head + piece
"""


@pytest.mark.parametrize("dated", [0, 20, 100, 250, 2**32 - 1])
def test_no_date_makes_slander_an_honest_nodes_word(tmp_path, dated):
    (tmp_path / "slander.py").write_text(SLANDER)
    attack = {"attack": f"{tmp_path / 'slander.py'}:Slander", "options": {"dated": dated}}
    hijack = {"at": 100, "until": 120, "do": "hijack", "nodes": [LIAR], **attack}
    reinstate = {"at": 150, "do": "reinstate", "nodes": [LIAR]}
    found = explain(run(tmp_path / "run", hijack, reinstate).folder, "isle/b")
    (slander,) = found.isolations
    assert found.intact and slander.hijacked_observer and not slander.false
    assert "never isolated by an honest neighbor" in found.text
    assert "holds" not in " ".join(slander.words) and "proven again" not in found.text


def test_a_proof_against_a_node_that_told_no_lie_is_invented(attacked, tmp_path):
    folder = copy(attacked, tmp_path)
    edit_table(folder / "events.parquet", lambda rows: [r for r in rows if r["do"] != "hijack"])
    assert "is invented: isle/a told no lie." in resealed(folder).text


def test_an_isolation_that_was_proven_again_between_two_lost_disks_has_its_row(tmp_path):
    wipe = {"do": "crash", "disk": "empty"}
    result = run(
        tmp_path / "run",
        {
            "at": 100,
            "until": 200,
            "do": "hijack",
            "nodes": ["i/0"],
            "attack": "constant",
            "share": 0.0,
        },
        wipe | {"at": 130, "until": 140, "nodes": ["i/1", "i/2"]},
        {"at": 280, "until": 350, "do": "pause", "nodes": ["i/2"]},
        wipe | {"at": 288, "until": 303, "nodes": ["i/1"]},
        rounds=450,
        islands=[{"name": "i", "controllers": 6, "degree": 4, "shape": "band"}],
    )
    found = explain(result.folder, "i/0")
    first, second = (each for each in found.isolations if each.observer == "i/1")
    assert (first.kept, len(first.reloaded_rounds)) == ("original", 1)
    assert (second.kept, second.round) == ("copy", second.synced_round)
    assert found.exit_code == 0
