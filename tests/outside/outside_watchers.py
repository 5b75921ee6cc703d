"""The assumption `watchers`, by docs/sections.md and docs/promises.md."""

import numpy as np
from outside_grid import window
from scipy.sparse.csgraph import connected_components, dijkstra


def watchers(isle) -> np.ndarray:
    """By line and node: those that it names, or the `2 f + 1` nearest to each of its ends."""
    grid, n = isle.grid, len(isle.nodes)
    ohms = np.full((len(isle.buses),) * 2, np.inf)
    for (a, b), line in zip(grid.ends, grid.spec["lines"], strict=True):
        ohms[a, b] = ohms[b, a] = min(ohms[a, b], line["ohm"])
    found = np.zeros((len(grid.ends), n), bool)
    for row, ends, line in zip(found, grid.ends, grid.spec["lines"], strict=True):
        row[[isle.index[f"{isle.name}/{name}"] for name in line.get("watchers", [])]] = True
        for near, far in () if row.any() else (ends, ends[::-1]):
            side = ohms.copy()
            side[far, :] = side[:, far] = np.inf
            away = dijkstra(side, indices=near)[grid.host[:n]]
            nearest = np.argsort(away, kind="stable")[: 2 * isle.f + 1]
            row[nearest[np.isfinite(away[nearest])]] = True
    return found


def false_words(isle, watches: np.ndarray) -> np.ndarray:
    """By round, line and node. A liar here signs all of its contacts alike, or all truly."""
    closed, false = isle.grid.closed, np.zeros((isle.rounds, *watches.shape), bool)
    for event in isle.of("sensor"):
        when = slice(event["round"], event["until"])
        if event["spec"]["sensor"] == "contact":
            false[when, :, event["i"]] |= closed[when] | (event["kind"] == "stuck")
    for event in isle.of("hijack"):
        rounds, bits = (isle.claims(event)[name].to_numpy() for name in ("round", "contacts"))
        said_open = np.bitwise_count(np.nan_to_num(bits).astype(np.int64))
        truly_open = (~closed @ watches[:, event["i"]])[rounds]
        hides, feigns = rounds[bits == 0], rounds[said_open > truly_open]
        false[hides, :, event["i"]] |= ~closed[hides]
        false[feigns, :, event["i"]] |= closed[feigns]
    steady = window(closed, 50).min().to_numpy() == window(closed, 50).max().to_numpy()
    false &= steady[:, :, None] & (watches > 0)
    return window(false.reshape(isle.rounds, -1)).max().to_numpy(bool).reshape(false.shape)


def unwatched(isle) -> np.ndarray:
    """By round and node: whether lines in doubt for its piece could change its section."""
    found = np.zeros(isle.ran.shape, bool)
    closed = isle.grid.closed
    opened = np.logical_or.accumulate(~closed)
    if not opened.any():
        return found
    watches = watchers(isle).astype(int)
    false = false_words(isle, watches) & isle.running[:, None]
    states = np.c_[closed, opened, false.reshape(isle.rounds, -1), isle.piece, isle.group]
    _, firsts, which = np.unique(states, axis=0, return_index=True, return_inverse=True)
    for state, r in enumerate(firsts):
        for node in np.flatnonzero(isle.size[r] > 1):
            right = watches @ (isle.piece[r] == isle.piece[r, node])
            wrong = (false[r] & (isle.group[r] == isle.group[r, node])).sum(axis=1)
            doubtful = (right <= wrong) & opened[r]
            least, most = closed[r] & ~doubtful, closed[r] | doubtful
            differ = mates(isle, node, least) != mates(isle, node, most)
            found[which.ravel() == state, node] = differ.any()
    return found


def mates(isle, node: int, closed: np.ndarray) -> np.ndarray:
    joined = isle.grid.host[:, None] == isle.grid.host
    for a, b in np.array(isle.grid.ends)[closed]:
        joined[a, b] = True
    labels = connected_components(joined, directed=False)[1][: len(isle.nodes)]
    return labels == labels[node]
