"""The whole account of one node, as data and as text."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import Struct

from gridsieve import plugins
from gridsieve.control.neighbor import RECALLING, SYNCING
from gridsieve.engine.live import operator
from gridsieve.errors import InputError, SimulatorError
from gridsieve.judge.words import ISOLATION
from gridsieve.legacy.folders import is_format_1
from gridsieve.records.agenda import Agenda
from gridsieve.records.mirror import read_ledger
from gridsieve.runfolder import manifest
from gridsieve.runfolder.damage import Damage
from gridsieve.runfolder.names import SCENARIO
from gridsieve.scenario.model import Event, Island
from gridsieve.scenario.place import Place
from gridsieve.system import folders
from gridsieve.tools.archive import Archive, ArchivedHit, Change, IslandArchive
from gridsieve.tools.explain.audit import Audit, AuditedIsolation, Charges, Reinstatement
from gridsieve.tools.explain.converter import at_the_end
from gridsieve.tools.explain.grounds import grounds

_LIMITS = (
    "What this shows: each record bears its observer's signature, so its bytes are as the observer "
    "stored them. That they came from the accused is the observer's word: both ends share the "
    "link's key, so only the observer can be sure who sent them."
)
_LOAD_STEPS = 5  # more are only counted
_DOUBTS = 4  # reasons to give the grounds for

_RUNNING = "the run is still going on, and has no tables until it ends"
_DAMAGED = "The folder is damaged, so this account is inconclusive:"


class Spell(Struct):
    """The times that a neighbor came to hold one verdict, for one reason."""

    verdict: str
    reason: str
    first_round: int
    times: int = 0


class Doubt(Struct):
    """The first time that any neighbor left the node out for one reason, and what shows why."""

    verdict: str
    reason: str
    observer: str
    round: int
    words: list[str]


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
    intact: bool  # it is shown that no evidence was altered, or is missing without a cause
    unfinished: str | None  # why there are only stores to go by: the run goes on, or was cut short
    problems: list[str]
    damaged: list[str]  # other files that are not as the run wrote them; or records that none has
    isolations: list[AuditedIsolation]
    reinstatements: list[Reinstatement]
    doubts: list[Doubt]
    neighbors: list[View]
    events: list[ArchivedHit]  # the simulator's truth, which no controller saw
    text: str

    @property
    def exit_code(self) -> int:
        return 1 if self.problems else 3 if self.unfinished or self.damaged else 0


def explain(folder: Path | str, node: str) -> Explanation:
    """The account of one node. While a run goes on, it is what the stores hold so far."""
    folder = Path(folder)
    is_sealed = (folder / manifest.FILE_NAME).exists()
    if not is_sealed and (files := operator.excerpt(folder, node)) is not None:
        with TemporaryDirectory() as scratch:
            for name, content in files.items():
                Path(scratch, name).parent.mkdir(parents=True, exist_ok=True)
                Path(scratch, name).write_bytes(content)
            return _explain(Path(scratch), node, True, running=folder)
    if _is_unfinished(folder):
        with suppress(FileNotFoundError):  # its tables may be done at any moment, and its logs go
            so_far = _explain(folder, node, True)
            if _is_unfinished(folder):
                return so_far
    return _explain(folder, node, _is_unfinished(folder))


def _explain(folder: Path, node: str, unfinished: bool, running: Path | None = None) -> Explanation:
    """The folder may be an excerpt of one in which a run is ``running``."""
    flaws = manifest.damage(folder) if folder.is_dir() and not running else []
    archive = _open(folder, flaws)
    homes = {name: island.name for island in archive.scenario.islands for name in island.nodes}
    if node not in homes:
        if any(node in island.points for island in archive.scenario.islands):
            raise Place(str(running or folder)).error(
                f"{node} is a bus without a converter: no node is there"
            )
        raise Place(str(running or folder)).unknown("node", node, homes)
    archived = archive.island(homes[node])
    if unfinished:
        agenda = Agenda.of(archive.scenario.events, read_ledger(folder).orders.values())
        archived = _scheduled(archived, agenda.events)
    words = _RUNNING if running else "the run has only just ended"
    note = next(map(str, flaws), words) if unfinished else None
    island = archived.island
    names = island.nodes
    subject = names.index(node)

    views = {names[other]: View(names[other]) for other in island.neighbors()[subject]}
    reported: list[Change] = []
    accused: dict[str, int] = {}
    doubted: list[Change] = []
    for row in archived.changes(node):
        if row.subject == node and row.observer in views:
            views[row.observer].add(row)
            if row.verdict in ("suspect", "faulty"):
                doubted.append(row)
        if row.verdict == "hijacked" and row.subject == node:
            reported.append(row)
        elif row.verdict == "hijacked" and row.observer == node:
            accused.setdefault(row.subject, row.round)

    charges = Audit(archived, unfinished).charges(subject, reported)
    signed = f"state/{island.name}/", "keys.json"
    charges.problems[:0] = [flaw.words for flaw in flaws if flaw.file.startswith(signed)]
    others = [flaw for flaw in flaws if not flaw.file.startswith(signed)]
    damaged = [] if unfinished else [*map(str, others or archived.problems)] or charges.unseen
    doubts = _doubts(archived, charges, doubted)
    events = archived.hits.get(node, [])
    blind = bool(archived.problems)  # a table that the account rests on is damaged
    intact = not (charges.problems or charges.unseen or blind)
    away = [name for name in views if not (running or (folder / "state" / name).exists())]
    sections = (
        _so_far(node, charges, note, away)
        if note
        else _headline(node, charges, len(views), blind, island),
        at_the_end(archived, node) if reported and not (unfinished or flaws) else (),
        *map(_isolation, charges.isolations),
        charges.orders(node),
        *map(_doubt, doubts),
        () if unfinished else _views(list(views.values())),
        [f"It isolated {other} in round {round}." for other, round in accused.items()],
        () if unfinished or blind else _truth(events, charges),
        _limits(charges, archive.scenario.control_of(island).policy),
        _conclusion(charges, unfinished) if charges.problems or intact else (),
        [_DAMAGED, *(f"  {flaw}" for flaw in damaged)] if damaged else (),
    )
    return Explanation(
        node=node,
        intact=intact,
        unfinished=note,
        problems=charges.problems,
        damaged=damaged,
        doubts=doubts,
        isolations=charges.isolations,
        reinstatements=charges.reinstatements,
        neighbors=list(views.values()),
        events=events,
        text="\n\n".join(text for lines in sections if (text := "\n".join(lines))),
    )


def _open(folder: Path, flaws: list[Damage]) -> Archive:
    """A scenario that is not as the run wrote it is damage, and no mistake of the user's."""
    try:
        return Archive(folder)
    except InputError:
        for flaw in flaws:
            if flaw.lies_in(*SCENARIO):
                raise SimulatorError(f"{folder}: {flaw}") from None
        raise


def _is_unfinished(folder: Path) -> bool:
    sealed = (folder / manifest.FILE_NAME).exists() or is_format_1(folder)
    running = folder.is_dir() and folders.is_running(folder)
    return (not sealed or manifest.is_outdated(folder)) and (
        running or manifest.can_be_gathered(folder)
    )


def _scheduled(archived: IslandArchive, events: list[Event]) -> IslandArchive:
    """Without tables, the scenario and its injected events say what hits each node."""
    hits: dict[str, list[ArchivedHit]] = defaultdict(list)
    for number, event in sorted(enumerate(events), key=lambda each: each[1].at):
        for node in event.nodes:
            hits[node].append(ArchivedHit.scheduled(number, event))
    return replace(archived, hits=hits, unlisted={}, groups=defaultdict(list), problems=[])


def _doubts(archived: IslandArchive, charges: Charges, rows: list[Change]) -> list[Doubt]:
    first: dict[tuple[str, str], Change] = {}
    for row in sorted(rows, key=lambda row: row.round):
        waits = row.reason in (SYNCING.reason, RECALLING.reason)
        if not waits and not archived.hijacked(row.observer, row.round):
            first.setdefault((row.verdict, row.reason), row)
    return [
        Doubt(
            row.verdict,
            row.reason,
            row.observer,
            row.round,
            grounds(archived, charges, row.subject, row.reason, row.round),
        )
        for row in list(first.values())[:_DOUBTS]
    ]


def _doubt(doubt: Doubt) -> Iterator[str]:
    yield f"{doubt.observer} held it {doubt.verdict} in round {doubt.round}: {doubt.reason}."
    yield from (f"  {sentence}" for sentence in doubt.words)


def _so_far(node: str, charges: Charges, note: str, away: list[str]) -> Iterator[str]:
    yield f"{note[:1].upper()}{note[1:]}" if note.startswith("the ") else note
    observers = {each.observer for each in charges.isolations if not each.hijacked_observer}
    if observers or not away:
        yield f"So far, the stores hold isolations of {node} by {len(observers)} of its neighbors."
    if unknown := [name for name in away if name not in observers]:
        yield (
            f"The stores of its neighbors {', '.join(unknown)} are on other hosts, "
            "so this does not show whether they have isolated it."
        )


def _headline(
    node: str, charges: Charges, neighbors: int, damaged: bool, island: Island
) -> Iterator[str]:
    counted = [each for each in charges.isolations if not each.hijacked_observer]
    rounds = [each.round for each in counted if each.round is not None]
    observers = {each.observer for each in counted if each.round is not None}
    slanderers = {each.observer for each in charges.isolations if each.hijacked_observer}
    if rounds:
        stays = f" {ISOLATION}" if island.trip_isolated_after_ms is None else ""
        yield (
            f"{node} was isolated by {len(observers)} of its {neighbors} neighbors, "
            f"first in round {min(rounds)}.{stays}"
        )
    elif counted:
        yield f"An isolation of {node} was signed, but none is recorded as having taken effect."
    elif charges.problems or charges.unseen or damaged:
        yield f"What is left of the records holds no isolation of {node} by an honest neighbor."
    else:
        yield f"{node} was never isolated{' by an honest neighbor' if slanderers else ''}."
    if slanderers:
        yield f"It was accused by {', '.join(sorted(slanderers))}, which had been hijacked."


def _isolation(isolation: AuditedIsolation) -> Iterator[str]:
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


def _truth(events: list[ArchivedHit], charges: Charges) -> Iterator[str]:
    yield "What the simulator did to it, which no controller was told:"
    loads = [hit for hit in events if hit.do == "load"]
    many = len(loads) > _LOAD_STEPS
    yield from (f"  {hit.words}" for hit in events if not (many and hit.do == "load"))
    if many:
        yield f"  {len(loads)} load steps, from round {loads[0].round} to {loads[-1].round}"
    if not events:
        yield "  nothing"
    if false := [each.round for each in charges.isolations if each.false]:
        yield f"  It was honest in round {false[0]}, so that was a FALSE isolation."


def _limits(charges: Charges, policy: str) -> Iterator[str]:
    if not any(each.evidence for each in charges.isolations):
        return
    yield _LIMITS
    if policy not in plugins.POLICIES:
        yield (
            f"The policy {policy} is a plug-in, which this command never runs. Signatures, stores "
            "and the proofs that need no policy were checked; its rule and its findings were not."
        )


def _conclusion(charges: Charges, unfinished: bool) -> Iterator[str]:
    if charges.problems:
        yield "The evidence does NOT stand:"
        yield from (f"  {problem}" for problem in charges.problems)
        return
    tally = Counter(
        "slander" if each.hijacked_observer else each.evidence.outcome if each.evidence else "lost"
        for each in charges.isolations
    )
    parts = [
        f"{tally[outcome]} {words}"
        for outcome, words in (
            ("proven", "proven again"),
            ("no_proof", "signed but without a proof"),
            ("observers_word", "on the observer's word"),
            ("needs_plugin", "signed but not redone"),
            ("later_law", "signed under a later law"),
            ("lost", "whose record is gone, for the cause given"),
            ("slander", "on a hijacked node's word"),
        )
        if tally[outcome]
    ]
    if parts:
        yield f"The evidence is intact. Isolations: {', '.join(parts)}."
    elif unfinished:
        yield "The stores in this folder hold nothing against it. Other hosts' come at the end."
    else:
        yield "Its neighbors' stores are intact, and hold nothing against it."
