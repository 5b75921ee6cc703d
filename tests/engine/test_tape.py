"""What a live controller writes on its tape is what a replay reads there."""

import struct
from itertools import accumulate

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridsieve.control.wire.frame import Frame
from gridsieve.engine.node.taping import NodeTape, PlantTape
from gridsieve.records import opcodes, tape

SLOTS = 32


class Ring:
    def __init__(self):
        self.views = memoryview(bytearray(1 << 20)), memoryview(bytearray(8))

    def items(self, nodes=0):
        data, count = self.views
        return list(tape.decode([bytes(data[: count.cast("q")[0]])], nodes))


def frame(data):
    made = Frame()
    made.load(data)
    return made


def stamped(slot, round, bodies, ring=True):
    """As they leave a neighbor that has this slot at the receiver."""
    sender = NodeTape([slot], Ring().views if ring else None)
    sender.begin(round, round, 1)
    return [data for _, data in sender.stamp([(0, body) for body in bodies], [Frame()], False)]


ARRIVALS = st.tuples(
    st.sampled_from([0, 1, 23, 24, SLOTS - 1]),
    st.integers(-5, 12) | st.just(2**30),  # its age
    st.integers(0, 2),
    st.binary(max_size=17),
)
ROUNDS = st.tuples(
    st.integers(1, 3), st.integers(0, 300), st.integers(1, 8), st.lists(ARRIVALS, max_size=70)
)


@given(st.lists(ROUNDS, max_size=6))
def test_each_round_is_read_as_it_was_met(rounds):
    ring, expected, newest = Ring(), [], -1
    own = NodeTape([0] * SLOTS, ring.views)
    for round, (_, age, stride, arrivals) in zip(
        (2**30 + at for at in accumulate(one[0] for one in rounds)), rounds, strict=True
    ):
        last, newest = newest, max(newest, round - age)
        own.begin(round, newest, stride)
        expected.append(tape.Round(round, None if newest == last else newest, stride))
        for slot, on_its_way, place, body in arrivals:
            sent = round - on_its_way
            own.hear(landed := frame(stamped(slot, sent, [body] * 3)[place]))
            assert landed.dump() == body
            expected[-1].heard.append(tape.Name(slot, sent, place))
        own.flush()
    assert ring.items() == expected


def test_a_frame_leaves_after_the_delayed_datagrams_and_is_left_as_it_was():
    sender, ring = NodeTape([2], Ring().views), Ring()
    receiver, full = NodeTape([0] * 3, ring.views), frame(bytes(range(256)) * 8)
    for one in (sender, receiver):
        one.begin(7, 7, 1)
    ((_, delayed),) = sender.stamp([(0, b"late")], [full], False)
    for datagram in (full.dump(), delayed):
        receiver.hear(frame(datagram))
    sender.unstamp([full])
    receiver.flush()
    assert ring.items()[0].heard == [(2, 7, 1), (2, 7, 0)] and full.dump() == bytes(range(256)) * 8


@pytest.mark.parametrize(
    ("datagram", "sender"),
    [
        (b"", -1),
        (struct.pack("<2d", 3, 0.5), 3),
        (stamped(0, 5, [struct.pack("<d", 2)], ring=False)[0], 2),
        (stamped(1, 5, [b"x"])[0], 0),
    ],
    ids=["empty", "unstamped", "of a warm-up", "over no link"],
)
def test_a_stray_is_handed_over_whole_and_passes_for_nobodys(datagram, sender):
    ring = Ring()
    own = NodeTape([0], ring.views)
    own.begin(5, 5, 1)
    own.hear(landed := frame(datagram))
    assert landed.dump() == datagram and ring.items()[0].heard == [(-1, 5, sender)]


def test_each_look_at_the_disk_keeps_its_moment():
    ring = Ring()
    own = NodeTape([0], ring.views)
    own.begin(5, 5, 1)
    own.poll(5, False)
    own.stamp([(0, b"a"), (0, b"b")], [Frame()], True)
    own.poll(5, None)
    own.end()
    own.poll(5, None)
    own.poll(5, True)
    met = tape.Round(5, 5, 1, [], ([opcodes.FAILED], [opcodes.BUSY]), {0: 2})
    assert ring.items() == [met, tape.Confirmed(5)]


def test_a_plant_notes_the_last_command_that_had_a_setpoint():
    ring = Ring()
    own = PlantTape(3, ring.views)
    own.add(tape.operation(opcodes.SKIP, 40))
    for index, age, is_empty in [(0, 2, False), (0, 1, False), (0, 0, True), (1, 0, True)]:
        own.follow(index, age, is_empty)
    own.step()
    own.step()
    assert ring.items(3) == [(40, b"\x01\x00\xff"), (41, b"\xff\xff\xff")]


@given(st.binary(max_size=40))
def test_any_bytes_are_read_or_called_malformed(data):
    try:
        items = list(tape.decode([data], 3))
    except ValueError:
        return
    assert len(items) <= len(data)
