"""Each kind of proof as format 1 stored it, and notices whose evidence proves nothing."""

import json
from pathlib import Path

import pytest

from gridsieve import api
from gridsieve.legacy.format1 import Format1

SAVED = json.loads(Path(__file__).with_name("evidence-1.json").read_text())
SCENARIO = api.build({"island": [SAVED["island"]]})
READER = Format1(
    SCENARIO,
    SCENARIO.islands[0],
    [bytes.fromhex(key) for key in SAVED["public"]],
    bytes.fromhex(SAVED["operator"]),
)


@pytest.mark.parametrize("saved", SAVED["notices"], ids=lambda saved: saved["words"] or "no proof")
def test_each_proof_is_redone_and_told(saved):
    (accusation,) = READER.stored(1, [bytes.fromhex(saved["notice"])]).accusations.values()
    found = READER.examine(accusation)
    assert found.outcome == ("proven" if saved["words"] else "refuted")
    assert (saved["words"] or "") in found.words
    for evidence in ((), (b"",)):
        assert READER.examine(accusation._replace(evidence=evidence)).outcome == "refuted"


def test_no_altered_or_shortened_notice_is_taken():
    signed = bytes.fromhex(SAVED["notices"][0]["notice"])
    for at in range(len(signed)):
        for spoiled in (signed[:at], signed[:at] + bytes([signed[at] ^ 1]) + signed[at + 1 :]):
            held = READER.stored(1, [spoiled])
            assert held.problems and not held.accusations
