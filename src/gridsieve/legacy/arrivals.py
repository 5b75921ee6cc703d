"""The lies that surely arrived, in a run that did not record which did.

Such a run has the first lie that the simulated network let through to each neighbor. Of the later
ones it takes so many that no loss could have taken them all.
"""

import math
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from gridsieve.legacy.faults import FULL_SOCKET

Array = NDArray[Any]


class Lossy(msgspec.Struct):
    """Rounds around the heartbeats that one host missed of another, if too few for a fault."""

    receiver: int
    sender: int
    round: int
    until: int


class _Host(msgspec.Struct):
    nodes: list[str] = []


class _FullSocket(msgspec.Struct):
    round: int
    until: int | None
    node: str


class _Run(msgspec.Struct):
    format: int
    hosts: list[_Host] = []
    lossy: list[Lossy] = []
    full_sockets: list[_FullSocket] = []


class RealLosses:
    """When a full socket, or the network between two hosts, may have lost datagrams."""

    def __init__(self, folder: Path) -> None:
        self._run = msgspec.json.decode((folder / "run.json").read_bytes(), type=_Run)
        self._homes = {node: at for at, host in enumerate(self._run.hosts) for node in host.nodes}
        if self._run.format == 2:
            with pq.ParquetFile(folder.absolute() / "faults.parquet") as file:
                faults = file.read(use_threads=False).to_pylist()
            full = [fault for fault in faults if fault["detail"] == FULL_SOCKET]
            self._run.full_sockets = msgspec.convert(full, list[_FullSocket])

    def between(self, sender: str, receiver: str, rounds: Array) -> Array:
        """Tables that are made today of an old log have no such list, so there it always may."""
        way = self._homes.get(sender), self._homes.get(receiver)
        lossy = np.full(len(rounds), self._run.format > 2 and way[0] != way[1])
        for span in self._run.lossy:
            if (span.sender, span.receiver) == way:
                lossy |= (rounds >= span.round) & (rounds < span.until)
        for full in self._run.full_sockets:
            if full.node == receiver:
                lossy |= (rounds >= full.round - 1) & (rounds < (full.until or math.inf))
        return lossy


class Link(NamedTuple):
    """From a liar to a neighbor. Each array is by round, from round 0."""

    connects: Array
    listens: Array  # the neighbor runs
    lives: Array  # how often the neighbor has started afresh
    tries: Array  # of so many datagrams, one surely gets through
    flight: Array  # the most rounds that the simulated network may add
    lossy: Array  # the real network may lose some


def sure_arrivals(
    link: Link, lies: Array, first: tuple[int, int] | None, slack: int
) -> tuple[Array, Array]:
    """By which rounds a lie had surely arrived, and when it was sent.

    ``lies`` has the rounds in which one was sent. ``first`` is the round of the first, and that in
    which the simulated network first let one through. A real one may take ``slack`` rounds more.
    """
    end, gaps = len(link.connects) - 1, np.cumsum(~link.connects)
    came = lies + 1 + np.maximum.accumulate(link.flight * link.connects)[lies] + slack
    passed = link.connects[lies] & (came <= end) & (gaps[lies] == gaps[came.clip(max=end) - 1])
    passed &= link.listens[came.clip(max=end)]
    sent, came = lies[passed], came[passed]
    lives = link.lives[sent]
    tried = 1 + np.arange(len(sent)) - lives.searchsorted(lives)
    sure = tried >= np.maximum.accumulate(link.tries[sent])
    sent, came = sent[sure], came[sure]
    if first is not None and (read := first[1] + 1 + slack) <= end:
        lied, through = first
        heard = (
            link.connects[lied : through + 1].all() and link.listens[lied : read + slack + 1].all()
        )
        if heard and not link.lossy[through : through + 2].any():
            sent, came = np.append(lied, sent), np.append(read, came)
    return came, sent
