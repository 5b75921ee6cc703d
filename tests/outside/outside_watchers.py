"""The assumption `watchers`, by docs/sections.md and docs/promises.md."""

import numpy as np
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


def unwatched(isle) -> np.ndarray:
    """By round and node: whether lines in doubt for its piece could change its section."""
    false, found = np.zeros((2, *isle.ran.shape), bool)
    for event in isle.of("hijack", "sensor"):
        tactics = [event["spec"].get("options", {}).get(key, {}) for key in ("first", "second")]
        signs = any(tactic.get("contacts", "true") != "true" for tactic in tactics)
        if signs or event["kind"] == "breaker" or event["spec"].get("sensor") == "contact":
            false[event["round"] : event["until"], event["i"]] = True
    false &= isle.running
    closed = isle.grid.closed
    opened = np.logical_or.accumulate(~closed)
    if not opened.any():
        return found
    watches = watchers(isle).astype(int)
    states = np.c_[closed, opened, false, isle.piece, isle.group]
    _, firsts, which = np.unique(states, axis=0, return_index=True, return_inverse=True)
    for state, r in enumerate(firsts):
        for node in np.flatnonzero(isle.size[r] > 1):
            right = watches @ (isle.piece[r] == isle.piece[r, node])
            wrong = watches @ (false[r] & (isle.group[r] == isle.group[r, node]))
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
