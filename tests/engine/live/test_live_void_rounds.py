"""A run is killed while its stores are ahead of its log, and goes on from that disk."""

import signal

import pytest
from live_rigs import hijack, scenario

pytestmark = pytest.mark.serial

# No segment is logged from round LAST on, and the machine fails in round END.
DOOMED = """
import os, signal
from gridsieve.engine.live.outbox import Outbox
def put(self, cell, piece, put=Outbox.put):
    if piece.reports[0].rounds >= int(os.environ["END"]):
        os.killpg(0, signal.SIGKILL)
    if piece.reports[0].rounds < int(os.environ["LAST"]):
        put(self, cell, piece)
Outbox.put = put
"""
AT, UNTIL = 130, 145
EVENTS = [
    hijack(AT, "isle-0/0"),
    {"do": "crash", "nodes": ["isle-1/1"], "disk": "empty"},
    {"do": "trip", "nodes": ["isle-2/2"]},
    {"do": "limit", "nodes": ["isle-3/0"], "max_kw": 1.0},
    {"do": "cut", "nodes": ["isle-4/3"]},
]


@pytest.mark.parametrize("is_killed_again", [False, True])
def test_the_events_of_void_rounds_run_again_as_planned(start, write, patched, is_killed_again):
    events = (event | {"at": AT, "until": UNTIL} for event in EVENTS)
    write(scenario(400, *events, islands=len(EVENTS)))
    doomed = patched(DOOMED)
    start("out", "--resume", env=doomed | {"LAST": "115", "END": "150"}).ends(-signal.SIGKILL)
    if is_killed_again:  # before any more rounds count
        start("out", "--resume", env=doomed | {"LAST": "0", "END": "0"}).ends(-signal.SIGKILL)
    run = start("out", "--resume")
    run.ends(0)

    first = run.manifest["cells"][0]["epochs"][-1]["first_round"]
    during = set(range(AT + 2, UNTIL))
    assert 0 < first < 115 and run.rounds_of("isle-0/1") == {*range(400)}
    for row in run.rows("events"):
        starting = range(4) if row["do"] == "crash" else [0]
        assert row["round"] == AT and row["until"] - UNTIL in starting
    assert {subject for _, subject in run.isolations()} == {"isle-0/0"}
    assert not during & run.rounds_of("isle-1/1") and 399 in run.rounds_of("isle-1/1")
    for node, most in ("isle-2/2", 0.0), ("isle-3/0", 0.1):
        shares = {row["round"]: row["share"] for row in run.rows("plant", node=node)}
        assert max(shares[round] for round in during) <= most < shares[399]
    assert during <= {row["round"] for row in run.rows("rounds", node="isle-4/3", delivered=0)}
