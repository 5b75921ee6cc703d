"""Proofs are redone under the law that their run had."""

import json
from pathlib import Path

import pytest

from gridsieve import api
from gridsieve.control.law import LAW
from gridsieve.control.trust import screen
from gridsieve.control.wire.packet import decode_packet, encode_packet, sender_of
from gridsieve.records.evidence import Accusation
from gridsieve.runfolder import manifest
from gridsieve.tools.archive import Archive
from gridsieve.tools.explain import explain
from gridsieve.tools.explain.proofs import Proofs
from tests.control.control_rig import setting

FORMATS = Path(__file__).parents[1] / "formats"
# Honest messages of that release's controllers, around a trip and a heavy step on this island.
BODIES = [bytes.fromhex(line) for line in (FORMATS / "messages-2.txt").read_text().split()]
SCENARIO = setting(7, converters={"lag_ms": 50}, sensors={"current_noise": 0.005})
REASONS = {screen.WRONG_RESULT: "est_voltage", screen.WRONG_SETPOINT: "setpoint_after"}


def examined(law, body, reason, scenario=SCENARIO):
    accusation = Accusation(b"", 2, sender_of(body), 0, -1, -1, reason, (body,))
    return Proofs(scenario, scenario.islands[0], [], b"", law).examine(accusation)


@pytest.mark.parametrize("reason", REASONS)
def test_an_honest_message_proves_nothing_although_todays_law_differs(reason):
    assert {examined(2, body, reason).outcome for body in BODIES} == {"refuted"}
    assert "proven" in {examined(LAW, body, reason).outcome for body in BODIES}


@pytest.mark.parametrize(("reason", "field"), REASONS.items())
def test_a_lie_is_proved_beside_the_value_that_was_right_then(reason, field):
    grid = Proofs(SCENARIO, SCENARIO.islands[0], [], b"")._site.grid
    for body in BODIES:
        packet = decode_packet(body, grid)
        right = getattr(packet.message, field)
        setattr(packet.message, field, right + 0.01)
        evidence = examined(2, encode_packet(packet), reason)
        assert (evidence.outcome, evidence.claims[0].expected) == ("proven", right)


@pytest.mark.parametrize(("name", "law"), [("run-1", 1), ("run-2", 2), ("run-2b", 3)])
def test_a_folder_that_names_no_law_has_that_of_its_release(name, law):
    assert Archive(FORMATS / name).island("isle").law == law


@pytest.mark.parametrize("law", range(3, LAW + 1))
def test_each_law_still_proves_what_its_sample_says(law):
    """If this fails for today's law, it has changed: see ``control.law.LAW``."""
    island = api.load(FORMATS / "law.toml")
    lines = [line.split("\t") for line in (FORMATS / f"law-{law}.txt").read_text().splitlines()]
    assert {"-", screen.BROKEN_RULES} <= {one for line in lines for one in line[0].split(",")}
    for proven, body in lines:
        for reason in (*REASONS, screen.BROKEN_RULES, screen.OUTSIDE_GATE):
            outcome = examined(law, bytes.fromhex(body), reason, island).outcome
            assert outcome == ("proven" if reason in proven else "refuted")


@pytest.mark.parametrize(("law", "outcome"), [(LAW, "proven"), (LAW + 1, "later_law")])
def test_a_run_names_its_law_and_an_unknown_one_refutes_nothing(tmp_path, law, outcome):
    folder = tmp_path / "run"
    api.run(FORMATS / "run-2" / "scenario.toml", folder, engine="virtual", report=False)
    run = json.loads((folder / "run.json").read_text())
    assert run["mark"]["law"] == LAW
    run["mark"]["law"] = law
    (folder / "run.json").write_text(json.dumps(run))
    manifest.write(folder, sync=False)
    account = explain(folder, "isle/mill")
    assert [one.evidence.outcome for one in account.isolations] == [outcome] * 3


def test_a_flag_that_the_release_did_not_know_still_proves_a_malformed_datagram():
    packet = decode_packet(BODIES[0], Proofs(SCENARIO, SCENARIO.islands[0], [], b"")._site.grid)
    packet.message.overdraws = True
    assert examined(2, encode_packet(packet), screen.MALFORMED).outcome == "proven"
    assert examined(LAW, encode_packet(packet), screen.MALFORMED).outcome == "refuted"


def test_a_flag_that_only_a_plug_in_sets_proves_a_malformed_datagram_under_screened():
    packet = decode_packet(BODIES[0], Proofs(SCENARIO, SCENARIO.islands[0], [], b"")._site.grid)
    packet.message.edited = True
    assert examined(LAW, encode_packet(packet), screen.MALFORMED).outcome == "proven"
