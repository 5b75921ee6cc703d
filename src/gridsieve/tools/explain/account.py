"""The whole account of one node, as data and as text."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from gridsieve import plugins
from gridsieve.runfolder.archive import Archive, Change, Hit
from gridsieve.scenario.place import Place
from gridsieve.tools.explain.audit import Audit, Case, Isolation, Reinstatement

_LIMITS = (
    "What this shows: each record bears its observer's signature, so its bytes are as the observer "
    "stored them. That they came from the accused is the observer's word: it checked the link's "
    "MAC, but it holds that key too, so a MAC convinces no third party."
)
_LOAD_STEPS = 5  # more are only counted


class Spell(Struct):
    """The times that a neighbor came to hold one verdict, for one reason."""

    verdict: str
    reason: str
    first_round: int
    times: int = 0


class View(Struct):
    """What one neighbor held of the node."""

    observer: str
    last: str | None = None  # None if it recorded nothing
    last_round: int | None = None
    doubts: list[Spell] = []  # every verdict but `trusted` and `hijacked`

    def add(self, row: Change) -> None:
        self.last, self.last_round = row.verdict, row.round
        if row.verdict in ("trusted", "hijacked"):
            return
        # A plug-in may word each reason afresh; the first stands for the rest.
        same = (spell for spell in self.doubts if spell.verdict == row.verdict)
        spell = next(same, None)
        if spell is None:
            self.doubts.append(spell := Spell(row.verdict, row.reason, row.round))
        spell.times += 1


class Explanation(Struct, kw_only=True):
    node: str
    intact: bool  # no evidence was altered, and none is missing without a cause
    problems: list[str]
    isolations: list[Isolation]
    reinstatements: list[Reinstatement]
    neighbors: list[View]
    events: list[Hit]  # the simulator's truth, which no controller saw
    text: str


def explain(folder: Path | str, node: str) -> Explanation:
    archive = Archive(Path(folder))
    islands = enumerate(archive.scenario.islands)
    homes = {name: number for number, island in islands for name in island.nodes}
    if node not in homes:
        raise Place(str(folder)).unknown("node", node, homes)
    dossier = archive.dossier(homes[node])
    island = dossier.island
    names = island.nodes
    subject = names.index(node)

    views = {names[other]: View(names[other]) for other in island.neighbors()[subject]}
    reported: list[Change] = []
    accused: dict[str, int] = {}
    for row in dossier.changes(node):
        if row.subject == node and row.observer in views:
            views[row.observer].add(row)
        if row.verdict == "hijacked" and row.subject == node:
            reported.append(row)
        elif row.verdict == "hijacked" and row.observer == node:
            accused.setdefault(row.subject, row.round)

    case = Audit(dossier).case(subject, reported)
    events = dossier.hits.get(node, [])
    sections = (
        _headline(node, case, len(views)),
        *map(_isolation, case.isolations),
        case.orders(node),
        _views(list(views.values())),
        [f"It isolated {other} in round {round}." for other, round in accused.items()],
        _truth(events, case),
        _limits(case, archive.scenario.control.policy),
        _conclusion(case),
    )
    return Explanation(
        node=node,
        intact=not case.problems,
        problems=case.problems,
        isolations=case.isolations,
        reinstatements=case.reinstatements,
        neighbors=list(views.values()),
        events=events,
        text="\n\n".join(text for lines in sections if (text := "\n".join(lines))),
    )


def _headline(node: str, case: Case, neighbors: int) -> Iterator[str]:
    counted = [each for each in case.isolations if not each.hijacked_observer]
    rounds = [each.round for each in counted if each.round is not None]
    observers = {each.observer for each in counted if each.round is not None}
    slanderers = {each.observer for each in case.isolations if each.hijacked_observer}
    if rounds:
        yield (
            f"{node} was isolated by {len(observers)} of its {neighbors} neighbors, "
            f"first in round {min(rounds)}."
        )
    elif counted:
        yield f"An isolation of {node} was signed, but none is recorded as having taken effect."
    elif case.problems:
        yield f"What is left of the records holds no isolation of {node} by an honest neighbor."
    else:
        yield f"{node} was never isolated{' by an honest neighbor' if slanderers else ''}."
    if slanderers:
        yield f"It was accused by {', '.join(sorted(slanderers))}, which had been hijacked."


def _isolation(isolation: Isolation) -> Iterator[str]:
    act = (
        f"signed an isolation in round {isolation.found_round}"
        if isolation.round is None
        else f"isolated it in round {isolation.round}"
    )
    yield f"{isolation.observer} {act}: {isolation.reason}."
    yield from (f"  {sentence}" for sentence in isolation.words)


def _views(views: list[View]) -> Iterator[str]:
    yield "What its neighbors held of it:" if views else "It has no neighbors."
    for view in views:
        if view.last is None:
            yield f"  {view.observer}: no verdict was recorded."
            continue
        doubts = "".join(
            f"; {spell.verdict} {'once' if spell.times == 1 else f'{spell.times} times, first'} "
            f"in round {spell.first_round} ({spell.reason})"
            for spell in view.doubts
        )
        yield f"  {view.observer}: {view.last} since round {view.last_round}{doubts}."


def _truth(events: list[Hit], case: Case) -> Iterator[str]:
    yield "What the simulator did to it, which no controller was told:"
    loads = [hit for hit in events if hit.do == "load"]
    many = len(loads) > _LOAD_STEPS
    yield from (f"  {hit.words}" for hit in events if not (many and hit.do == "load"))
    if many:
        yield f"  {len(loads)} load steps, from round {loads[0].round} to {loads[-1].round}"
    if not events:
        yield "  nothing"
    if false := [each.round for each in case.isolations if each.false]:
        yield f"  It was honest in round {false[0]}, so that was a FALSE isolation."


def _limits(case: Case, policy: str) -> Iterator[str]:
    if not any(each.evidence for each in case.isolations):
        return
    yield _LIMITS
    if policy not in plugins.POLICIES:
        yield (
            f"The policy {policy} is a plug-in, which this command never runs. Signatures, stores "
            "and the proofs that need no policy were checked; its rule and its findings were not."
        )


def _conclusion(case: Case) -> Iterator[str]:
    if case.problems:
        yield "The evidence does NOT stand:"
        yield from (f"  {problem}" for problem in case.problems)
        return
    tally = Counter(
        "slander" if each.hijacked_observer else each.evidence.outcome if each.evidence else "lost"
        for each in case.isolations
    )
    parts = [
        f"{tally[outcome]} {words}"
        for outcome, words in (
            ("proven", "proven again"),
            ("no_proof", "signed but without a proof"),
            ("observers_word", "on the observer's word"),
            ("needs_plugin", "signed but not redone"),
            ("lost", "whose record is gone, for the cause given"),
            ("slander", "on a hijacked node's word"),
        )
        if tally[outcome]
    ]
    if parts:
        yield f"The evidence is intact. Isolations: {', '.join(parts)}."
    else:
        yield "Its neighbors' stores are intact, and hold nothing against it."
