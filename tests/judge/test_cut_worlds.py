"""Why a piece that is cut off as a broken majority is mended cannot keep `range` and `agreement`.

A light chain has had to follow a heavy majority, and its only link to that falls silent. In one
world the link is cut, and the majority's sensors are mended and read light. In the other all nodes
are healthy and the island is quiet: the node beyond the link skips 10 rounds at a time, which is no
fault, and the link loses the few messages between. The wires barely join the two sides.
"""

from itertools import pairwise

import pytest
from judge_rigs import broken, event, island
from judge_spoiling import excuses, fails, rows
from test_two_worlds import alike_until, mimics, world

from gridsieve.judge.terms import CONNECTS_LOSS, NOTICE, TIMELY
from gridsieve.judge.timeline import tries

TURN = 400
APART = "agreement", "share estimates apart"
OUTSIDE = "range", "share estimate outside the range"


class Worlds:
    def __init__(self, path, chain, rounds):
        size = 2 * chain + 3
        self.path, self.rounds, self.isle = path, TURN + rounds, island("i", size)
        self.light = [f"i/{at}" for at in range(chain)]
        self.heavy = [f"i/{at}" for at in range(chain, size)]
        self.isle["links"] = [pair for pair in self.isle["links"] if min(map(int, pair)) >= chain]
        self.isle["links"] += [[str(a), str(b)] for a, b in pairwise(range(chain + 1))]
        for at in (chain - 1, -1):
            self.isle["lines"][at]["ohm"] = 1e9

    def link(self, at, **keys):
        return {"at": at, "do": "link", "links": [[self.light[-1], self.heavy[0]]], **keys}

    def run(self, name, *events):
        common = (
            self.link(0, loss=CONNECTS_LOSS),
            event(0, "disk", *self.light, fault="full"),
            event(100, "load", *self.heavy, scale=1.3),
        )
        sensors = {"resolution_v": 0.02, "resolution_a": 0.1}
        sensors |= {"voltage_noise": 0, "current_noise": 0}
        same = {"isle": self.isle, "rounds": self.rounds, "sensors": sensors}
        return world(self.path / name, *common, *events, **same)

    def cut(self):
        fault = {"sensor": "current", "fault": "bias", "size": 1e-12}
        mended = event(0, "sensor", *self.heavy, until=TURN, **fault)
        fall = event(TURN, "load", *self.heavy, scale=0.5)
        return self.run("cut", mended, fall, self.link(TURN, loss=1.0))

    def quiet(self, losses):
        """Events stand in for the gaps, the losses and one spike, and then leave the records."""
        gaps = range(TURN, TURN + (losses + 1) * (TIMELY + 1), TIMELY + 1)
        sent = gaps[-1] + TIMELY
        events = [event(at, "pause", self.heavy[0], until=at + TIMELY) for at in gaps]
        events += [self.link(at - 1, until=at, loss=1.0) for at in gaps[1:]]
        events += [self.link(sent, until=sent + TIMELY, delay_ms=10 * TIMELY)]
        run = self.run("quiet", *events)
        run.plan(lambda plan: setattr(plan, "events", plan.events[: -len(events)]))
        run.drop("events", f"round >= {TURN}")
        run.info(engine="live")
        return run


def most_share(run, node):
    return run.read("plant").query(f"node == '{node}' and round > 100").sensed_share.max()


@pytest.mark.parametrize(("losses", "rounds"), [(2, 46), (int(tries(CONNECTS_LOSS)) - 1, 156)])
def test_the_chain_cannot_tell_the_cut_from_a_quiet_island(tmp_path, losses, rounds):
    """Two losses outlast the judge's deadline, and as many as it allows for take 155 rounds."""
    worlds = Worlds(tmp_path, 4, rounds)
    cut, quiet, last = worlds.cut(), worlds.quiet(losses), worlds.rounds - 1
    assert alike_until(cut, quiet, 0) == worlds.rounds
    light = max(most_share(cut, node) for node in worlds.light)
    heavy = quiet.read("rounds").query(rows("i/10", last)).est_share.item()
    between = (light + heavy) / 2

    for run, due, clause in ((cut, light, OUTSIDE), (quiet, heavy, APART)):
        run.set("rounds", f"round >= {TURN}", est_share=due)
        verdict = run.judge()
        assert clause not in broken(verdict) and not verdict.inconclusive
        run.set("rounds", rows("i/0", last), est_share=between)
        assert clause in broken(run.judge())


def test_nor_may_the_majority_go_to_meet_it(tmp_path):
    worlds = Worlds(tmp_path, 4, 0)
    healthy = worlds.run("healthy")
    lying = worlds.run("lying", mimics(healthy, 0, *worlds.light))
    assert alike_until(healthy, lying, 10) == TURN
    lying.set("rounds", rows("i/10", TURN - 1), est_share=lambda share: share - 0.02)
    fails(lying, *OUTSIDE, also=["agreement"])


def test_a_lone_node_need_agree_with_nobody_and_leaves_them_once_it_holds(tmp_path):
    worlds = Worlds(tmp_path, 1, 60)
    cut = worlds.cut()
    assert alike_until(cut, worlds.quiet(0), 0) > TURN + NOTICE
    assert "mended_readings" in excuses(cut, "range")
    followed = cut.read("rounds").query(rows("i/0", TURN - 1)).est_share.item()
    cut.set("rounds", rows("i/0", TURN + NOTICE), est_share=followed)
    fails(cut, *OUTSIDE)
