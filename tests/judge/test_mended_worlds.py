"""Why `range` counts what a mended sensor read while the island was outside the assumptions.

An island has a light side, a heavy side, and one node between them that decides the majority. No
line carries current, and no setpoint can move, so each share is that of its own bus's load.
"""

from itertools import pairwise
from types import SimpleNamespace

import pytest
from judge_rigs import broken, event, island
from judge_spoiling import excuses, fails, rows
from test_two_worlds import alike_until, mimics, world

TURN = 320


def sided(path, side, *events, rounds=TURN + 30):
    """The light side is a row, as the links that would shorten it are down."""
    isle = island("i", 2 * side + 1)
    isle["buses"] = [bus | {"load_kw": 0, "load_a": 50} for bus in isle["buses"]]
    isle["lines"] = [line | {"ohm": 1e9} for line in isle["lines"]]
    shortcuts = [(at, side - 1) for at in range(0, side - 2, 3)]
    heavy = [(side + 1, at) for at in range(side + 2, 2 * side + 1)]
    isle["links"] = [[str(a), str(b)] for a, b in (*pairwise(range(side + 2)), *shortcuts, *heavy)]
    down = link(0, *shortcuts, loss=1.0)
    frozen = event(0, "disk", *nodes(2 * side + 1), fault="full")
    sensors = {"resolution_v": 0.02, "resolution_a": 0.1, "voltage_noise": 0, "current_noise": 0}
    sensors |= {"current_error": 0, "voltage_error": 0}
    step = event(100, "load", *nodes(side, 2 * side + 1), scale=1.1)
    return world(path, down, frozen, step, *events, isle=isle, rounds=rounds, sensors=sensors)


def nodes(*ends):
    return [f"i/{at}" for at in range(*ends)]


def link(at, *pairs, **keys):
    return {"at": at, "do": "link", "links": [[f"i/{a}", f"i/{b}"] for a, b in pairs], **keys}


def repair(side):
    """All heavy nodes have broken sensors. The middle one's is mended, and then reads light."""
    fault = {"sensor": "current", "fault": "bias", "size": 1e-12}
    return [
        event(0, "sensor", *nodes(side + 1, 2 * side + 1), **fault),
        event(0, "sensor", f"i/{side}", until=TURN, **fault),
        event(TURN, "load", f"i/{side}", scale=1.0),
    ]


@pytest.fixture(scope="module", params=["heard", "cut off"])
def worlds(request, tmp_path_factory):
    path = tmp_path_factory.mktemp("worlds")
    cut = [link(TURN, (3, 4), loss=1.0)] * (request.param == "cut off")
    spike = [link(TURN, (3, 4), until=TURN + 10, delay_ms=100)] * len(cut)
    healthy = sided(path / "healthy", 4, *spike)
    mended = sided(path / "mended", 4, *repair(4), *cut)
    shares = healthy.read("plant").query(f"round == {TURN}").sensed_share
    return SimpleNamespace(
        healthy=healthy,
        mended=mended,
        hijacked=sided(path / "hijacked", 4, mimics(mended, 50, "i/4"), rounds=TURN + 20),
        light=shares.iloc[3],
        heavy=shares.iloc[4:].min(),
        known=TURN + (11 if cut else 2),  # by node 3
    )


def test_with_no_fault_the_light_side_must_follow_as_the_heavy_one_may_not(tmp_path):
    healthy = sided(tmp_path / "healthy", 4)
    assert healthy.judge().islands[0].estimate_spread <= 0.005
    lying = sided(tmp_path / "lying", 4, mimics(healthy, 0, *nodes(4)), rounds=TURN)
    assert alike_until(lying, healthy, 4) == TURN
    lying.set("rounds", rows("i/4", TURN - 1), est_share=lambda share: share - 0.005)
    fails(lying, "range", "share estimate outside the range")


def test_a_node_that_left_a_mended_sensors_readings_at_once_would_break_agreement(worlds):
    """Node 3 cannot tell the repair from an old liar's whim, of which node 0 knows nothing yet."""
    assert alike_until(worlds.hijacked, worlds.mended, 3) > worlds.known
    assert alike_until(worlds.hijacked, worlds.healthy, 0) > worlds.known
    run = worlds.hijacked
    run.set("rounds", f"round >= {TURN}", est_share=worlds.heavy)
    assert ("agreement", "share estimates apart") not in broken(run.judge())
    run.set("rounds", rows("i/3", worlds.known), est_share=worlds.light)
    assert ("agreement", "share estimates apart") in broken(run.judge())


def holding_up(side, rounds):
    """A delay spike of 10 rounds, which is no fault, meets the news on each link."""
    return [
        link(at, (side - hop - 1, side - hop), until=at + 10, delay_ms=100)
        for hop, at in enumerate(range(TURN, rounds, 11))
    ]


def test_a_long_piece_may_take_the_whole_window_to_hear_of_it(tmp_path):
    side, rounds = 19, TURN + 201
    spikes = holding_up(side, rounds)
    healthy = sided(tmp_path / "healthy", side, *spikes, rounds=rounds)
    mended = sided(tmp_path / "mended", side, *repair(side), *spikes, rounds=rounds)
    assert alike_until(healthy, mended, side - 1) == TURN + 11
    assert alike_until(healthy, mended, 0) == rounds


def test_a_liar_that_splits_the_row_can_pass_for_one_of_its_hops(tmp_path):
    """So both ends must stay for as long as if the row were one piece."""
    side, rounds = 8, TURN + 88
    spikes, heavy = holding_up(side, rounds), nodes(side, 2 * side + 1)
    fault = event(0, "sensor", *heavy, until=TURN, sensor="current", fault="bias", size=1e-12)
    repairs = fault, event(TURN, "load", *heavy, scale=1.0)

    def run(name, *events):
        return sided(tmp_path / name, side, *events, *spikes, rounds=rounds)

    healthy, mended = run("healthy"), run("mended", *repairs)
    hijacked = run("hijacked", mimics(mended, 50, "i/8"))
    split = run("split", *repairs, mimics(mended, 50, "i/6"))
    assert alike_until(healthy, hijacked, 0) == alike_until(healthy, split, 0) == rounds
    assert alike_until(hijacked, split, 7) == rounds
    assert split.judge().promises["range"] == "held"

    # Spikes of the background are no events, and leave the island quiet.
    hijacked.plan(lambda plan: setattr(plan, "events", plan.events[: -len(spikes)]))
    hijacked.drop("events", "do == 'link' and round > 0")
    shares = healthy.read("plant").query(f"round == {TURN}").sensed_share
    hijacked.set("rounds", f"round >= {TURN}", est_share=shares.max())
    assert ("agreement", "share estimates apart") not in broken(hijacked.judge())
    hijacked.set("rounds", rows("i/7", TURN + 60), est_share=shares.min())
    assert ("agreement", "share estimates apart") in broken(hijacked.judge())


def test_but_not_once_it_has_given_itself_away(tmp_path):
    """The piece of i/0 is then two hops wide, where the island is eight."""
    heavy, due = nodes(6, 13), TURN + 20 + 2 * 2 + 1
    fault = event(0, "sensor", *heavy, until=TURN, sensor="current", fault="bias", size=1e-12)
    lie = event(TURN - 10, "hijack", "i/3", attack="offset", share=0.001)
    repairs = fault, event(TURN, "load", *heavy, scale=1.0)
    run = sided(tmp_path / "run", 6, *repairs, lie, rounds=due + 1)
    shares = run.read("plant").query(f"round == {TURN - 1}").sensed_share
    outside = "range", "share estimate outside the range"
    run.set("rounds", f"round >= {TURN}", est_share=shares.min())
    run.set("rounds", rows("i/0", due - 1), est_share=shares.max())
    assert outside not in broken(run.judge())
    run.set("rounds", rows("i/0", due), est_share=shares.max())
    assert outside in broken(run.judge())
    run.drop("verdicts", f"subject == 'i/3' and round >= {TURN - 10}")
    assert outside not in broken(run.judge())


def test_so_those_readings_count_but_none_beyond_them(worlds, tmp_path):
    run = worlds.mended.copy(tmp_path / "run")
    assert "mended_readings" in excuses(run, "range")
    read = run.read("plant").query(rows("i/4", TURN - 1)).sensed_share.item()
    run.set("plant", "node == 'i/5'", sensed_share=read + 0.01)  # which is still broken
    run.set("rounds", rows("i/3", worlds.known), est_share=read + 0.001)
    fails(run, "range", "share estimate outside the range")


def test_and_none_at_all_if_the_island_was_inside_the_assumptions(tmp_path):
    fault = event(100, "sensor", "i/8", until=200, sensor="current", fault="bias", size=0.3)
    run = sided(tmp_path / "run", 4, fault)
    run.set("rounds", rows("i/3", 210), est_share=lambda share: share + 0.1)
    assert ("range", "share estimate outside the range") in broken(run.judge())


def test_a_sensor_that_broke_after_the_island_came_inside_excuses_nothing(tmp_path):
    bias = {"sensor": "current", "fault": "bias"}
    outside = event(30, "sensor", "i/0", "i/2", until=31, size=1e-12, **bias)
    run = sided(
        tmp_path / "run", 4, event(100, "sensor", "i/8", until=200, size=0.3, **bias), outside
    )
    run.set("rounds", "node == 'i/3' and round == 210", est_share=lambda share: share + 0.1)
    assert ("range", "share estimate outside the range") in broken(run.judge())
