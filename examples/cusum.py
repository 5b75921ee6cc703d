"""A CUSUM detector on top of plain averaging: `--policy examples/cusum.py:Cusum`."""

from gridsieve.control.baselines import Average
from gridsieve.control.neighbor import HIJACKED, SUSPECT, Finding


class Cusum(Average):
    """Adds up how far a neighbor's share estimate stays from this node's of the same round."""

    def __init__(self, site, options):
        super().__init__(site, options)
        self.slack = options.get("slack", 0.02)  # a gap that honest neighbors may have
        self.limit = options.get("limit", 0.3)
        self.sums = [0.0] * len(site.neighbors)

    def judge(self, own, neighbor):
        message = neighbor.message
        if own.round < 100:
            return None  # the island is still starting
        _, share = own.said(message.round)  # or the latest, if the neighbor is ahead
        gap = abs(message.est_share - share)
        total = max(0.0, self.sums[neighbor.slot] + gap - self.slack)
        self.sums[neighbor.slot] = total
        if total > self.limit:
            return Finding(HIJACKED, f"its share estimate stayed {gap:.3f} away")
        if gap > 2 * self.slack:
            return Finding(SUSPECT, "its share estimate is far off")
        return None

    def note_reinstatement(self, own, neighbor):
        self.sums[neighbor.slot] = 0.0
