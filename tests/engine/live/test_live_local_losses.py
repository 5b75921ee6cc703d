"""Within one host too, the network is blamed only for what left, and was listened for."""

import random

import pytest
from live_rigs import scenario, wait_for

from gridsieve.control.wire.frame import Frame
from gridsieve.engine.live.local_losses import LocalLosses
from gridsieve.engine.live.processes.spool import Ring, Spool
from gridsieve.engine.node.receipts import Receipts
from gridsieve.engine.node.taping import NodeTape
from gridsieve.records.opcodes import OLD_SAMPLE
from gridsieve.runfolder.losses import Losses
from gridsieve.system.spans import Spans

FAULT = range(100, 200)
RESTING = [round for round in range(400) if round % 3]
SOME = random.Random(1).sample(FAULT, 30)


def silences(lost=(), late=0, unsent=(), sender_skips=(), receiver_skips=(), full=(), step=25):
    """On the way from a to b, which have each other in slots 1 and 0."""
    spool, found, under_way, drops = Spool(2), [], [], 0
    rings = [Ring(spool.descriptor, spool.add_receipts(worker)) for worker in range(2)]
    sender = Receipts(0, (rings[0].data, rings[0].count), int)
    receiver = Receipts(1, (rings[1].data, rings[1].count), lambda: drops)
    losses = LocalLosses(["a", "b"], {(0, 1): (1, 0), (1, 0): (0, 1)})
    for round in range(400):
        if round not in sender_skips:
            sender.note(round, 0 if round in unsent else 0b10)
            drops += round in full
            if not any(round in one for one in (lost, unsent, full)):
                under_way.append((round + 1 + late * (round in FAULT), round))
        if round not in receiver_skips:
            for _, sent in (one for one in under_way if one[0] <= round):
                receiver.hear(0, sent)
            under_way = [one for one in under_way if one[0] > round]
            receiver.note(round, 0)
        if round % step == 0:
            found += losses.add(spool.take_receipts())
    spool.close()
    assert all((one.node, one.sender) == ("b", "a") for one in found)
    return list(Spans(one.span for one in found))


@pytest.mark.parametrize("step", [1, 25, 399])
@pytest.mark.parametrize(
    ("world", "spans"),
    [
        ({"lost": FAULT}, [(100, 200)]),
        ({"lost": range(100, 111)}, [(100, 111)]),
        ({"lost": range(100, 110)}, []),
        ({"lost": range(100, 113), "unsent": [105]}, [(100, 113)]),
        ({"lost": SOME}, [(min(SOME), max(SOME) + 1)]),
        ({"lost": FAULT[::5]}, []),
        ({"lost": range(100, 112), "unsent": RESTING}, [(100, 112)]),
        ({"lost": range(100, 115), "unsent": [*RESTING, 108]}, [(100, 115)]),
        ({"lost": range(100, 110), "unsent": RESTING}, []),
        ({"lost": [102, 105, 111, 114], "unsent": RESTING}, []),
        ({"lost": range(102, 370, 9), "unsent": RESTING}, [(100, 364)]),
        ({"lost": range(102, 370, 12), "unsent": RESTING}, []),
        ({"lost": range(102, 200, 6), "unsent": RESTING}, [(100, 199)]),
        ({"lost": range(0, 380, 15), "unsent": RESTING}, []),
        ({"lost": range(100, 360, 4)}, [(100, 357)]),
        ({"lost": range(100, 200, 4)}, []),
        ({"lost": [*FAULT, 245]}, [(100, 200)]),
        ({"lost": [*range(20, 28), *range(120, 128), *range(220, 228)]}, []),
        ({"late": 6}, [(100, 200)]),
        ({"late": 5}, []),
    ],
)
def test_loss_and_delay_have_the_bounds_that_they_have_between_hosts(world, spans, step):
    assert silences(**world, step=step) == spans


@pytest.mark.parametrize(
    "world",
    [
        {"unsent": FAULT},
        {"unsent": FAULT, "lost": [99, 200]},
        {"full": FAULT},
        {"sender_skips": FAULT},
        {"receiver_skips": FAULT, "lost": FAULT},
        {"receiver_skips": [round for round in FAULT if round % 8]},
        {"sender_skips": FAULT[::2], "late": 8},
    ],
)
def test_nothing_that_a_controller_can_do_passes_for_that(world):
    assert silences(**world) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bound is that very share")
def test_a_random_loss_of_a_fifth_is_mostly_no_silence():
    draw, losses, silent = random.Random(1), Losses(), 0
    for round in range(20_000):
        if draw.random() < 0.2:
            silent += losses.lose(round)
        else:
            losses.arrive(1)
    assert silent < 400  # a tenth of the losses


def test_links_at_rest_cost_a_look_at_the_socket_only_now_and_then():
    looks, ring = [], (memoryview(bytearray(4096)), memoryview(bytearray(8)))
    receipts = Receipts(1, ring, lambda: looks.append(0) or 0)
    for round in range(100):
        receipts.note(round, 0)
    assert len(looks) <= 26


@pytest.mark.parametrize(("sent", "is_handed_over"), [(20, True), (105, True), (106, False)])
def test_a_host_whose_clock_has_slept_reads_nothing_from_the_future(sent, is_handed_over):
    sender, receiver = NodeTape([0]), NodeTape([0])
    sender.begin(sent, sent, 1)
    ((_, datagram),) = sender.stamp([(0, b"a lie")], [Frame()], False)
    (frame := Frame()).load(datagram)
    receiver.begin(100, 100, 1)
    assert receiver.hear(frame) == is_handed_over


def test_a_warm_up_may_lose_its_samples_from_another_host():
    """It plays each round by itself, so no sample of the round before is left."""
    ring = memoryview(bytearray(1024)), memoryview(bytearray(8))
    tape = NodeTape([0], ring)
    for round, sample in (39, 39), (40, -1):
        tape.begin(round, sample, 1)
    tape.flush()
    assert OLD_SAMPLE not in bytes(ring[0])


@pytest.mark.serial
def test_a_firewall_on_one_machine_is_a_silence(start, write, mishaps):
    write(scenario(330))
    mishaps.within_a_host.touch()
    run = start("out", env=mishaps.env())
    run.says("round 1")
    seen = run.text.count("\n")
    mishaps.cut.touch()
    wait_for(lambda: run.text.count("\n") > seen + 1)  # a tenth of the rounds, at least
    mishaps.cut.unlink()
    run.ends(0)
    silent = {row["round"] for row in run.rows("rounds", node="isle-0/0", delivered=0)}
    for peer in "isle-0/1", "isle-0/2", "isle-0/3":
        covered = run.covered("silence", node="isle-0/0", peer=peer)
        assert len(covered) > 25 and len(covered - silent) < 8
