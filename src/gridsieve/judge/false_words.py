"""Which watchers have lately given a false word on which breaker. A true word excuses nothing."""

from typing import NamedTuple

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.recorded import Recorded
from gridsieve.judge.terms import PHYSICS, QUIET, Array
from gridsieve.scenario.model import Event


class FalseWords(NamedTuple):
    """It has a column for each contact of a node that may be wrong."""

    nodes: Array
    breakers: Array
    lately: Array  # by round and column

    def by_breaker(self, columns: Array, shape: tuple[int, int]) -> Array:
        """Some of the columns, by breaker and node."""
        found = np.zeros(shape, bool)
        found[self.breakers, self.nodes] = columns
        return found


def false_words(chunk: Recorded, line_closed: Array) -> FalseWords:
    """A reading outlasts its lie. One that lags a switching for a moment is not false."""
    recorded = ~np.isnan(chunk.claims["contacts"])
    claims = {name: values[recorded] for name, values in chunk.claims.items()}
    signs = np.zeros(chunk.present.shape, bool)
    signs[claims["round"] - chunk.first, claims["node"]] = True
    on_record = chunk.with_history("signs", chunk.accrued("signed", signs, np.ones_like(signs)) > 0)
    stated = _stated(chunk, on_record)
    suspects = np.any([signs, *stated], axis=(0, 1))

    nodes, breakers, found = [], [], [np.zeros((len(signs), 0), bool)]
    for node in np.flatnonzero(suspects).tolist():
        own, watched = claims["node"] == node, chunk.setting.grid.watches[:, node]
        rows, signed = claims["round"][own] - chunk.first, claims["contacts"][own].astype(np.int64)
        for place, number in enumerate(np.flatnonzero(watched).tolist()):
            says = stated[:, :, node].copy()
            says[signed >> place & 1, rows] = True
            lines = list(chunk.setting.grid.breakers[number].lines)
            closed = np.asarray(line_closed[:, lines].all(axis=1))
            steady = ~windows.lately(np.diff(closed, prepend=closed[0]), PHYSICS - 1)
            nodes.append(node)
            breakers.append(number)
            found.append(windows.lately(np.where(closed, says[1], says[0]) & steady, QUIET))
    return FalseWords(np.array(nodes, int), np.array(breakers, int), np.column_stack(found))


def _stated(chunk: Recorded, on_record: Array) -> Array:
    """By round and node: where an event may make its contacts say closed, and then open."""
    found = np.zeros((2, *on_record.shape), bool)
    for node, hit in chunk.setting.hits("sensor", "hijack"):
        if any(says := _may_say(hit.event)):
            lasts = hit.lasts(chunk.rounds) & ~(on_record[:, node] & (hit.event.do == "hijack"))
            found[:, :, node] |= np.outer(says, lasts)
    return found


def _may_say(event: Event) -> tuple[bool, bool]:
    """For a broken contact, and for an attack whose words are not on record."""
    if event.sensor == "contact":
        return event.fault == "stuck", True
    claims = set()
    if event.attack == "breaker":
        claims = {event.options.get("claim", "flap")}
    elif event.attack == "byzantine":
        claims = {event.options.get(name, {}).get("contacts") for name in ("first", "second")}
    return bool(claims & {"hide", "flap"}), bool(claims & {"feign", "flap"})
