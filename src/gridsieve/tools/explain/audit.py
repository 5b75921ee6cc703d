"""Hold one island's stores against its rows in ``verdicts.parquet``.

A reported isolation was synced, so its notice must be in its observer's store. The one excuse is
a scheduled loss of that disk since the observer last reported it. The neighbors' copies then
stand in: they bear the same signature.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Literal, NamedTuple

from msgspec import Struct

from gridsieve.census.fields import Malformed
from gridsieve.census.notice import Notice, read_order
from gridsieve.engine.node import store
from gridsieve.errors import InputError
from gridsieve.runfolder.archive import Change, Dossier, Hit
from gridsieve.tools.explain.evidence import OUTCOMES, Evidence, Examiner

_LOSSY_DISKS = ("old", "empty", "damaged")
_SLANDER = "This observer had been hijacked and could sign any bytes, so its word does not count."
_NAMED = 6  # keepers of copies
_REPORTED_WITHIN = 100  # rounds from signing a notice, on a sound disk


class Isolation(Struct, kw_only=True):
    observer: str
    subject: str
    reason: str
    found_round: int | None  # when the notice was signed; None if there is no notice
    synced_round: int | None  # None, like `round`, if it was never reported
    round: int | None  # when it took effect
    reloaded_rounds: list[int]
    kept: Literal["original", "copy", "lost", "missing"]  # lost: with a disk, on schedule
    copies: list[str]  # other nodes whose stores hold the notice
    evidence: Evidence | None
    hijacked_observer: bool  # then its word counts for nothing
    false: bool  # an honest observer isolated an honest subject, by the simulator's schedule
    words: list[str]


class Reinstatement(Struct, kw_only=True):
    observer: str
    cleaned: str  # the subject; or the observer, which then drops what it held against others
    order_round: int  # as the operator signed it
    round: int


class Case(Struct, kw_only=True):
    """All that the stores and the records hold against one node."""

    isolations: list[Isolation] = []
    reinstatements: list[Reinstatement] = []
    problems: list[str] = []  # each is a sign that evidence was altered or is missing

    def orders(self, subject: str) -> Iterator[str]:
        """Each of the operator's orders that bears on the subject, in words."""
        takers: dict[tuple[int, str], list[str]] = defaultdict(list)
        for each in self.reinstatements:
            takers[each.order_round, each.cleaned].append(f"{each.observer} in round {each.round}")
        for (round, cleaned), taken in sorted(takers.items()):
            if cleaned == subject:
                yield (
                    f"The operator reinstated it in round {round}. "
                    f"The signed order was taken by {', '.join(taken)}."
                )
            elif any(each.observer == cleaned for each in self.isolations):
                yield f"{cleaned} withdrew its word when it was reinstated in round {round}."


class _Shelf(NamedTuple):
    notices: dict[bytes, Notice]
    problems: list[str]


class Audit:
    def __init__(self, dossier: Dossier) -> None:
        self._dossier = dossier
        self._names = dossier.island.nodes
        self._links = dossier.island.neighbors()
        self._examiner = Examiner(dossier.settings, dossier.island, dossier.public)
        self._shelf = cache(self._read_shelf)
        self._notice = cache(self._read_notice)

    def case(self, subject: int, reported: list[Change]) -> Case:
        """``reported`` holds the rows that call this subject ``hijacked``."""
        case = Case(problems=list(self._dossier.problems))
        rows: dict[str, list[Change]] = defaultdict(list)
        for row in reported:
            rows[row.observer].append(row)
        consulted = set(self._links[subject])
        for observer in self._links[subject]:
            notices = self._notices(observer, subject)
            own_rows = rows.pop(self._names[observer], [])
            if notices or own_rows:
                consulted.update(self._links[observer])
                self._hear(case, observer, subject, notices, own_rows)
        case.problems += [
            f"verdicts.parquet has an isolation by {stranger}, which is no neighbor."
            for stranger in rows
        ]
        case.problems += [text for node in sorted(consulted) for text in self._shelf(node).problems]
        case.isolations.sort(key=lambda each: each.round or each.found_round or 0)
        return case

    def _notices(self, observer: int, subject: int) -> list[Notice]:
        found = {
            signed: notice
            for holder in (observer, *self._links[observer])
            for signed, notice in self._shelf(holder).notices.items()
            if (notice.observer, notice.subject) == (observer, subject)
        }
        return sorted(found.values(), key=lambda notice: (notice.round, notice.rank))

    def _hear(
        self, case: Case, observer: int, subject: int, notices: list[Notice], rows: list[Change]
    ) -> None:
        """Match one observer's reports with its notices."""
        orders = {notice.since: notice for notice in reversed(notices) if not notice.isolated}
        case.reinstatements += [
            Reinstatement(
                observer=self._names[observer],
                cleaned=self._names[read_order(notice.order, self._dossier.operator)[0]],
                order_round=since,
                round=notice.round,
            )
            for since, notice in sorted(orders.items())
            if notice.order
        ]
        own = self._shelf(observer).notices
        reports: dict[Notice, list[Change]] = {each: [] for each in notices if each.isolated}
        orphans: dict[tuple[int, str], list[Change]] = defaultdict(list)
        for row in rows:
            cleared = max((at for at, each in orders.items() if each.round < row.round), default=-1)
            fitting = [
                notice
                for notice in reports
                if notice.round <= row.round
                and notice.since >= cleared
                and notice.reason == row.reason
            ]
            if fitting:
                reports[max(fitting, key=lambda each: (each.signed in own, each.round))].append(row)
            else:
                orphans[cleared, row.reason].append(row)
        for notice, its_rows in reports.items():
            overruled = any(0 <= at - notice.round < _REPORTED_WITHIN for at in orders)
            slander = self._dossier.hijacked(self._names[observer], notice.round)
            if not (
                its_rows or overruled or slander or self._was_cut_short(observer, notice.round)
            ):
                case.problems.append(
                    f"{self._names[observer]} signed an isolation in round {notice.round} "
                    "that verdicts.parquet does not have."
                )
            self._enter(case, observer, subject, notice, its_rows)
        for its_rows in orphans.values():
            self._enter(case, observer, subject, None, its_rows)

    def _enter(
        self, case: Case, observer: int, subject: int, notice: Notice | None, rows: list[Change]
    ) -> None:
        name, accused = self._names[observer], self._names[subject]
        holders = [
            node
            for node in (observer, *self._links[observer])
            if notice is not None and notice.signed in self._shelf(node).notices
        ]
        when = rows[0].round if rows else notice.round if notice else 0
        since = rows[-1].round if rows else when
        slander = self._dossier.hijacked(name, when)
        loss = self._disk_loss(observer, since)
        original = observer in holders
        isolation = Isolation(
            observer=name,
            subject=accused,
            reason=notice.reason if notice else rows[0].reason,
            found_round=notice.round if notice else None,
            synced_round=rows[0].synced_round if rows else None,
            round=rows[0].round if rows else None,
            reloaded_rounds=[row.round for row in rows[1:]],
            kept="original" if original else "copy" if holders else "lost" if loss else "missing",
            copies=[self._names[node] for node in holders if node != observer],
            evidence=self._examiner.examine(notice) if notice else None,
            hijacked_observer=slander,
            false=bool(rows) and not slander and not self._dossier.hijacked(accused, when),
            words=[],
        )
        isolation.words = _tell(isolation, loss)
        case.isolations.append(isolation)
        if not original and loss is None and (rows or not slander):
            case.problems.append(
                f"The store of {name} has no intact notice of its isolation of round {since}, "
                "and no scheduled crash accounts for that."
            )
        if isolation.evidence and isolation.evidence.outcome == "refuted" and not slander:
            case.problems.append(f"The evidence that {name} signed does not prove its claim.")
        case.problems += [
            f"{name} reported an isolation in round {row.round} that was not synced by then."
            for row in rows
            if row.synced_round is None
            or not (notice.round if notice else 0) <= row.synced_round <= row.round
        ]

    def _hits(self, node: int) -> list[Hit]:
        return self._dossier.hits.get(self._names[node], [])

    def _disk_loss(self, node: int, since: int) -> Hit | None:
        """The first restart after this round on a disk that may have lost synced notices."""
        losses = (hit for hit in self._hits(node) if hit.do == "crash" and hit.kind in _LOSSY_DISKS)
        return next((hit for hit in losses if hit.until is not None and hit.until > since), None)

    def _was_cut_short(self, node: int, round: int) -> bool:
        """Whether a notice of this round can be on the disk although its sync was never seen."""
        return (
            self._dossier.cut_short
            or round + _REPORTED_WITHIN >= self._dossier.settings.rounds
            or any(
                hit.do in ("crash", "pause", "disk")
                and (hit.until is None or hit.until > round)
                and (hit.do == "disk" or hit.round < round + _REPORTED_WITHIN)
                for hit in self._hits(node)
            )
        )

    def _read_shelf(self, node: int) -> _Shelf:
        name = self._names[node]
        try:
            contents = store.read(self._dossier.folder / "state" / name)
        except (InputError, OSError) as error:
            return _Shelf({}, [f"The store of {name} cannot be read: {error}."])
        shelf = _Shelf({}, [])
        for signed in contents.notices:
            try:
                shelf.notices[signed] = self._notice(signed)
            except Malformed as flaw:
                shelf.problems.append(f"The store of {name} or keys.json was altered: {flaw}.")
        scheduled = any(
            (hit.do, hit.kind) in (("crash", "damaged"), ("disk", "full"))
            for hit in self._hits(node)
        )
        if contents.damaged and not scheduled:
            shelf.problems.append(
                f"The store of {name} is damaged or was altered: part of it fails its checksum "
                "or is gone, and no scheduled fault accounts for that."
            )
        return shelf

    def _read_notice(self, signed: bytes) -> Notice:
        return Notice(signed, self._dossier.public, self._dossier.operator)


def _tell(isolation: Isolation, loss: Hit | None) -> list[str]:
    """The sentences that ``explain`` and the report both show."""
    words = [_SLANDER] if isolation.hijacked_observer else []
    if isolation.evidence is not None:
        words += [isolation.evidence.words, OUTCOMES[isolation.evidence.outcome]]
    steps = [
        f"{step} in round {round}"
        for step, round in (
            ("signed", isolation.found_round),
            ("synced to disk", isolation.synced_round),
            ("in effect", isolation.round),
        )
        if round is not None
    ]
    steps += [f"reloaded in round {round}" for round in isolation.reloaded_rounds]
    if isolation.round is None:
        steps.append("never reported as in effect")
    words.append(f"{', '.join(steps).capitalize()}.")

    copies = ", ".join(isolation.copies[:_NAMED])
    if len(isolation.copies) > _NAMED:
        copies += f" and {len(isolation.copies) - _NAMED} more"
    if isolation.kept == "original":
        also = f" Copies are kept by {copies}." if copies else ""
        return [*words, f"The notice is in the observer's store, with a good signature.{also}"]
    fate = "The notice is MISSING from the observer's store."
    if isolation.hijacked_observer and isolation.round is None:
        fate = "The notice is not in the observer's own store."
    elif loss is not None:
        fate = (
            f"The observer lost the notice in a scheduled crash: in round {loss.until} "
            f"it came back on a disk that was {loss.kind}."
        )
    rest = f"This is the signed copy kept by {copies}." if copies else "No neighbor has a copy."
    return [*words, f"{fate} {rest}"]
