"""What a liar told one neighbor, and what of that arrived. Each answer is a mask by round."""

import numpy as np

from gridsieve.judge import windows
from gridsieve.judge.chunks import Chunk
from gridsieve.judge.liars import Hijack
from gridsieve.judge.setting import Setting
from gridsieve.judge.tables import Rows
from gridsieve.judge.terms import SHARE_OFF, VOLTAGE_OFF, Array


class LinkOfLiar:
    def __init__(self, setting: Setting, hijack: Hijack, edge: int, bound: Array) -> None:
        """``bound`` says in which stretches the promise binds the neighbor."""
        self.hijack, self.edge, self.key = hijack, edge, (hijack.hit.number, edge)
        self.observer = int(setting.graph.observer[edge])
        voided = (at for at in setting.faults.new_keys(hijack.node) if at < hijack.cleaned)
        self.fresh_starts = sorted({*setting.faults.fresh_starts(self.observer), *voided})
        self._timeline, self._bound = setting.timeline, bound

    def connected(self, chunk: Chunk) -> Array:
        result: Array = self._bound[chunk.stretch]
        return result

    def stayed_connected(self, chunk: Chunk) -> Array:
        """Thinned rounds count like those before them, since no event began or ended in them."""
        last_kept = windows.latest(~self._timeline.thinned)[chunk.stretch]
        result: Array = self._bound[last_kept] & ~self._timeline.unfit[chunk.stretch, self.edge]
        return result

    def lied(self, chunk: Chunk) -> Array:
        """When it sent a lie, while the two were connected."""
        rounds = chunk.claims["round"][self._ours(chunk.claims, "round")]
        result: Array = _mask(chunk, rounds) & self.connected(chunk)
        return result

    def arrived(self, chunk: Chunk, since: int, *, forged: bool = False) -> Array:
        """When the neighbor was handed one of those, from round ``since`` on.

        A lie counts if it was sent since then too, and in the neighbor's present life. The very
        first counts in any. A plain lie is proof at any age, but a forgery shows only if it was
        far off, and no gap has made it stale.
        """
        rows, at = chunk.arrivals, self._timeline.at
        ours = self._ours(rows, "sent") & (rows["round"] >= since) & (rows["sent"] <= rows["round"])
        came, sent = rows["round"][ours], rows["sent"][ours]
        lives = np.searchsorted(self.fresh_starts, [sent, came], side="right")
        counts = (sent >= since) & (lives[0] == lives[1]) | (sent == self.hijack.hit.first_lie)
        counts &= self._bound[at(sent)]
        if forged:
            counts &= np.isin(sent, chunk.rounds[self.far_off(chunk)])
            gaps = np.cumsum(~self._bound)
            counts &= gaps[at(sent)] == gaps[at(np.maximum(came - 1, sent))]
        return _mask(chunk, came[counts])

    def far_off(self, chunk: Chunk) -> Array:
        """When a forgery is far from what its node would honestly have sent.

        Where that is not on record, the estimate that the node reported stands for it.
        """
        hit, node, claims = self.hijack.hit, self.hijack.node, chunk.claims
        off = np.zeros(len(chunk.rounds), bool)
        for what, limit in (("voltage", VOLTAGE_OFF), ("share", SHARE_OFF)):
            if (forged := getattr(hit.event, what)) is not None:
                reported, honest = getattr(chunk, f"est_{what}")[:, node], claims[f"honest_{what}"]
                own, known = reported.copy(), (claims["node"] == node) & ~np.isnan(honest)
                own[claims["round"][known] - chunk.first] = honest[known]
                own = np.where(np.isnan(reported), getattr(chunk, what)[:, node], own)  # it joins
                off |= np.abs(forged - own) > limit
        return off & self.lasts(chunk)

    def untrue(self, chunk: Chunk) -> Array:
        """When a forgery is far from nominal voltage, or from the share that the loads ask for.

        Neighbors that believe it can drag its node's estimates along, but not these.
        """
        event, off = self.hijack.hit.event, np.zeros(len(chunk.rounds), bool)
        if event.voltage is not None:
            off |= abs(event.voltage - 1) > VOLTAGE_OFF
        if event.share is not None:
            free_kw = chunk.setting.grid.rating_kw * ~(chunk.at_floor | chunk.at_ceiling)
            commons = chunk.sections.of_nodes(chunk.sections.mean(chunk.share, free_kw))
            common = np.broadcast_to(commons, free_kw.shape)[:, self.hijack.node]
            off |= np.abs(event.share - common) > SHARE_OFF
        return off & self.lasts(chunk)

    def lasts(self, chunk: Chunk) -> Array:
        """From the first lie to the end of the attack."""
        hit = self.hijack.hit
        since, until = hit.first_lie or hit.start, min(hit.until, self.hijack.cleaned)
        return (chunk.rounds >= since) & (chunk.rounds < until)

    def _ours(self, rows: Rows, sent: str) -> Array:
        """A spoof's false readings outlast each lying round, and those carry no plain lie."""
        hit = self.hijack.hit
        ours = (rows["event"] == hit.number) & (rows["node"] == self.hijack.node)
        if hit.event.traits.spoofs:
            ours &= hit.is_due(rows[sent])
        result: Array = ours & (rows["to"] == self.observer)
        return result


def _mask(chunk: Chunk, rounds: Array) -> Array:
    mask = np.zeros(len(chunk.rounds), bool)
    mask[rounds - chunk.first] = True
    return mask
