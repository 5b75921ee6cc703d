"""Each kind of proof, built by hand, and one that an observer made up."""

import math

import pytest
from report_rigs import island

from gridsieve import api, commission
from gridsieve.control import proof
from gridsieve.control.gate import SHUT, Gate
from gridsieve.control.message import Message
from gridsieve.control.notice import sign_notice
from gridsieve.control.reading import sign_reading
from gridsieve.control.screened import Screened
from gridsieve.tools.explain.evidence import Examiner

SCENARIO = api.build({"island": [island()]})
ISLAND = SCENARIO.islands[0]
KEYS = commission.keys(b"secret", ISLAND)
POLICY = Screened(commission.sites(SCENARIO, ISLAND)[0], {})


def message(round=50, quotes=(1,), **fields) -> Message:
    """An honest message of node 0, with these fields changed afterwards."""
    made = Message(0, 7, round, round)
    made.voltage = made.last_voltage = made.input_voltage = 1.0
    made.low_voltage = made.high_voltage = 1.0
    made.share = made.last_share = made.input_share = made.low_share = made.high_share = 0.5
    made.reference = 1.025
    for node in quotes:
        made.quote(node, 1, 1.0, 0.5)
    made.est_voltage, made.est_share = POLICY.rule(made)
    for name, value in fields.items():
        setattr(made, name, value)
    return made


def sent(**fields) -> bytes:
    return message(**fields).encode()


def reading(signer, origin, voltage) -> bytes:
    return sign_reading(KEYS[signer].signing, origin, 0, 96, 7, voltage, 0.5, [0.0, 0.0]).signed


def examine(reason, evidence):
    notice = sign_notice(KEYS[1], 1, 0, True, 51, b"", reason, evidence)
    return Examiner(SCENARIO, ISLAND, KEYS[0].public).examine(notice)


@pytest.mark.parametrize(
    ("reason", "evidence", "words"),
    [
        (proof.WRONG_RESULT, [sent(est_voltage=1.04)], "claimed voltage 1.04. From the inputs"),
        (proof.WRONG_RESULT, [sent(est_share=math.nextafter(0.5, 1))], "0.5000000000000001"),
        (proof.WRONG_RESULT, [sent(flags=1)], "joining sends zeros"),
        (proof.BROKEN_RULES, [sent(low_share=0.6, high_share=0.7)], "bounds of 0.6 to 0.7"),
        (proof.BROKEN_RULES, [sent(reference=1.1)], "should have been 1.075"),
        (proof.BROKEN_RULES, [sent(quotes=(2, 200))], "averaged isle/c, number 200"),
        (
            proof.BROKEN_CHAIN,
            [sent(), sent(round=51, last_share=0.25)],
            "share 0.25 as its previous result. That should have been share 0.5",
        ),
        (proof.BROKEN_CHAIN, [sent(), sent(est_share=0.25)], "second copy"),
        (
            proof.MISQUOTE,
            [sent(), proof.SAID.pack(49, 1.0, 0.75)],
            "isle/b had sent share 0.5 in round 49. That should have been share 0.75",
        ),
        (
            proof.OUTSIDE_GATE,
            [sent(), proof.pack_gate(Gate(0.99, 1.01, 0.25, 0.375))],
            "claimed share 0.5. That should have been from 0.25 to 0.375, as isle/b had asked",
        ),
        (proof.OUTSIDE_GATE, [sent(), proof.pack_gate(SHUT)], "had no gate of isle/b"),
        (proof.MALFORMED, [sent(est_share=math.nan)], "not a number"),
        (proof.FORGED_READING, [reading(0, 2, 0.875)], "isle/c had read voltage 0.875"),
        (
            proof.TWO_READINGS,
            [reading(0, 0, 1.0), reading(0, 0, 0.875)],
            "one with voltage 1 and one with voltage 0.875",
        ),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_each_proof_is_redone_and_told(reason, evidence, words):
    found = examine(reason, evidence)
    assert found.outcome == "proven"
    assert words in found.words


REASONS = [value for name, value in vars(proof).items() if name.isupper() and type(value) is str]


@pytest.mark.parametrize("reason", REASONS)
def test_a_well_signed_notice_without_a_proof_is_refuted(reason):
    for evidence in ([], [b""], [sent() + bytes(26), sent()]):
        assert examine(reason, evidence).outcome == "refuted"
