"""A host cuts one segment for all its cells, and no cell waits for one that stands still."""

from types import SimpleNamespace

import pytest

from gridsieve.engine.live.outbox import Outbox, Piece
from gridsieve.records.payload import Payload


def segments(steps):
    """A small letter is a cell's next piece, and a capital one its last."""
    cut = []
    outbox = Outbox(SimpleNamespace(cut=lambda payload, _: cut.append(Payload.decode(payload))))
    for step in steps:
        give = outbox.send if step.isupper() else outbox.put
        give(step.lower(), Piece([step.encode()], []))
    return " ".join(b"".join(one.frames).decode() for one in cut)


@pytest.mark.parametrize(
    ("steps", "cut"),
    [("aaa", "a a a"), ("abcabcabc", "a bca bca"), ("abaaa", "a ba a"), ("ababAbb", "a ba bA b b")],
    ids=["alone", "three", "one stands still", "one ends"],
)
def test_pieces_share_segments(steps, cut):
    assert segments(steps) == cut
