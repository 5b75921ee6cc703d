"""The raw rows, claims and traces of raw.py, as NumPy reads them."""

import re

import numpy as np

from gridsieve.records.raw import first_round

SENT = ("sent_voltage", "sent_share")
SENT_SENSED = ("sent_sensed_voltage", "sent_sensed_share")
VALUES = (
    *("est_voltage", "est_share", "asked_share", "setpoint", "committed"),
    *(*SENT, "late_ms", *SENT_SENSED),
)
CLAIMED = ("sensed_voltage", "sensed_share", "est_voltage", "est_share")
HONEST = ("honest_voltage", "honest_share")

ROW = np.dtype(
    [("round", "<u4")]
    + [(name, "u1") for name in ("heard", "version", "sample_age", "status")]
    + [("delivered", "<i8")]
    + [(name, "<f8") for name in VALUES]
)
CLAIM = np.dtype(
    [("round", "<i8"), ("node", "<u2"), ("to", "<u2"), ("event", "<i4"), ("whole", "?")]
    + [(name, "<f8") for name in (*CLAIMED, *HONEST, "setpoint", "contacts")]
)
TRACE = np.dtype(
    [("round", "<u4"), ("event", "<i4"), ("checksum", "<u4"), ("node", "<u2"), ("to", "<u2")]
)
SCORE = np.dtype(  # its name is an index, which only a segment's bulk gives it
    [("round", "<u4"), ("name", "<u4"), ("node", "<u2"), ("subject", "<u2"), ("value", "<f8")]
)
NOTED = {"claims": CLAIM, "traces": TRACE, "scores": SCORE}

CLAIM_LINE = re.compile(rb"\n#\d+,(.*)")
TRACE_LINE = re.compile(rb"\n~\d+,(.*)")
SCORE_LINE = re.compile(rb"\n\$\d+,(.{%d})(.*)" % (2 * SCORE.itemsize))
JSON_LINE = re.compile(rb"\n(\[.*)")


def last_round(notes: bytes) -> int:
    return first_round(notes[notes.rindex(b"\n") :])


def is_bulky(line: bytes) -> bool:
    """Whether this kind of note may come in every round."""
    return not line.startswith(b"\n[")


def binary(line: re.Pattern[bytes], notes: bytes) -> bytes:
    """The claims or the traces among these notes."""
    return bytes.fromhex(b"".join(line.findall(notes)).decode())
