"""What the relays made of the stated converters and lines."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.terms import Array
from gridsieve.scenario.conditions import Conditions
from gridsieve.scenario.protection import Relay


def are_open(recorded: dict[str, Array], before: Array | None) -> Array:
    """By round and relay."""
    found = np.where(recorded["present"], ~np.isnan(recorded["tripped_round"]), np.nan)
    return held_through_gaps(found, before)


def held_through_gaps(found: Array, before: Array | None) -> Array:
    """Which switches are open. ``before`` has the answer for the first rounds, if that is known.

    Where a row is missing, a switch stays as it was.
    """
    if before is not None:
        found[: len(before)] = before
    return np.asarray(np.where(np.isnan(found), windows.last_known(found), found) > 0)


def protected(planned: Conditions, relays: list[Relay], is_open: Array) -> Conditions:
    off, closed = np.zeros_like(planned.tripped), planned.line_closed.copy()
    for relay, rounds in zip(relays, is_open.T, strict=True):
        if relay.lines:
            closed[:, relay.lines] &= ~rounds[:, None]
        else:
            off[:, relay.watches] |= rounds
    return planned._replace(
        min_share=np.where(off, 0.0, planned.min_share),
        max_share=np.where(off, 0.0, planned.max_share),
        tripped=planned.tripped | off,
        line_closed=closed,
    )
