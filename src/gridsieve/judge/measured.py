"""Faults that no event ordered: the rows of ``faults.parquet``, and their like in old folders."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

from gridsieve.judge import tables
from gridsieve.judge.terms import NEVER, QUIET, TIMELY
from gridsieve.legacy.faults import FORMER_CAUSES, FULL_SOCKET, faults_of_format_1
from gridsieve.legacy.folders import unrecorded
from gridsieve.records.faults import CAUSES, HAD_ORDER, KINDS, THINNED
from gridsieve.records.info import RunInfo
from gridsieve.runfolder.damage import Damage
from gridsieve.scenario.model import Scenario

COLUMNS = ("kind", "round", "until", "node", "peer", "detail")
LATE_ORDER = "late order"  # a silence with no peer
_CAUSES = CAUSES | FORMER_CAUSES
_WORDS = {kind: meaning.words for kind, meaning in KINDS.items()}
_WORDS[LATE_ORDER] = "not told of an injected event in time"


class FaultSpan(NamedTuple):
    kind: str  # as in faults.parquet; or "noted", which only ends the quiet
    start: int
    until: int
    node: str
    peer: str = ""  # for a link
    detail: str = ""
    # For a fault that was told by hand:
    margin: int = 0  # it may have begun this much later, or ended this much sooner
    sync_rounds: float | None = None  # None: one sync took all of the span


def read(folder: Path, scenario: Scenario, run: RunInfo, damage: list[Damage]) -> list[FaultSpan]:
    rebuilt = "faults" in unrecorded(folder).tables
    path, faults = folder / ("run.json" if rebuilt else "faults.parquet"), []
    with tables.reading(path, folder, damage):
        rows: Iterator[tuple[Any, ...]] = tables.records(path, COLUMNS, damage)
        if rebuilt:
            rows = faults_of_format_1(path, links(scenario, lambda *_: True))
        faults = spans(rows)
    if not run.thinned or any(fault.kind == THINNED for fault in faults):
        return faults
    return faults + [  # 0.4.0 listed none in a folder that began without its long tables
        FaultSpan(THINNED, *span, node)
        for island in scenario.islands
        for span in run.thinned.get(island.name, [])
        for node in island.nodes
    ]


def spans(rows: Iterable[tuple[Any, ...]]) -> list[FaultSpan]:
    """From rows with the ``COLUMNS``."""
    faults = []
    for kind, start, until, node, peer, detail in rows:
        if kind not in KINDS and kind != THINNED:
            raise ValueError(f"{kind!r} is no kind of fault")
        if detail == FULL_SOCKET:
            continue
        if kind == "silence" and peer is None and detail != HAD_ORDER:
            kind = LATE_ORDER
        ends = NEVER if (last := tables.whole(until)) is None else last
        if ends - start > TIMELY or kind != "skipped":
            faults.append(FaultSpan(kind, int(start), ends, str(node), peer or "", detail or ""))
    return faults


def links(scenario: Scenario, wanted: Callable[[str, str], bool]) -> Iterator[tuple[str, str]]:
    """The wanted directions of the links, each as its receiver and its sender."""
    for island in scenario.islands:
        for ends in island.links:
            a, b = (f"{island.name}/{end}" for end in ends)
            yield from (pair for pair in ((a, b), (b, a)) if wanted(*pair))


def words(faults: list[FaultSpan], *kinds: str) -> list[str]:
    """A line for the nodes that one kind of fault hit over about the same rounds."""
    spans: dict[tuple[str, str, str], list[list[int]]] = defaultdict(list)
    wanted = (fault for fault in faults if fault.kind in (kinds or _WORDS))
    for fault in sorted(wanted, key=lambda fault: fault.start):
        own = spans[fault.kind, _CAUSES.get(fault.detail, _WORDS[fault.kind]), fault.node]
        if own and fault.start <= own[-1][1]:
            own[-1][1] = max(own[-1][1], fault.until)
        else:
            own.append([fault.start, fault.until])
    lines: list[_Line] = []
    each = ((start, until, *key) for key, own in spans.items() for start, until in own)
    for start, until, kind, what, node in sorted(each):
        recent = takewhile(lambda line: start - line.start <= QUIET, reversed(lines))  # noqa: B023
        for line in recent:
            together = start <= line.until and abs(until - line.until) <= QUIET
            if together and (line.kind, line.what) == (kind, what):
                line.until = max(line.until, until)
                line.nodes.add(node)
                break
        else:
            lines.append(_Line(start, until, kind, what, {node}))
    return [line.words() for line in lines]


@dataclass
class _Line:
    start: int
    until: int
    kind: str
    what: str
    nodes: set[str]

    def words(self) -> str:
        more = f" and {len(self.nodes) - 1} more" if len(self.nodes) > 1 else ""
        end = "to the end" if self.until >= NEVER else f"until {self.until}"
        return f"{min(self.nodes)}{more}: {self.what} ({self.kind}) from round {self.start} {end}"
