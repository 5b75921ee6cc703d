"""Hold one island's stores against its rows in ``verdicts.parquet``.

A reported isolation was synced, so its record must be in its observer's store. The one excuse is
that the store in the folder is not the one that took it: that disk was lost since, on schedule or
with its host. The neighbors' copies then stand in: they bear the same signature.

Whoever holds a key can sign any date. So whether a record is an honest node's word is decided by
rounds that the simulator wrote: that of its row, or that in which a store first took it.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import Literal

from msgspec import Struct

from gridsieve.errors import InputError
from gridsieve.judge.stores import wiped_between
from gridsieve.legacy.folders import gave_up_records
from gridsieve.legacy.format1 import Format1
from gridsieve.records import store
from gridsieve.records.evidence import OUTCOMES, Accusation, Evidence, Reader, StoredRecords
from gridsieve.records.faults import LOSSY_DISKS
from gridsieve.tools.archive import MEASURED, ArchivedHit, Change, IslandArchive
from gridsieve.tools.explain.proofs import Proofs

_SLANDER = (
    "Malware had this observer's key and could sign any bytes and date, so this counts for nothing."
)
_SIGNATURE = 64  # bytes, at the start of each record
_NAMED = 6  # keepers of copies
_REPORTED_WITHIN = 100  # rounds from signing a record, on a sound disk


class AuditedIsolation(Struct, kw_only=True):
    observer: str
    subject: str
    reason: str
    found_round: int | None  # when the record says that it was signed; None if there is none
    synced_round: int | None  # None, like `round`, if it was never reported
    round: int | None  # when it took effect
    reloaded_rounds: list[int]
    # lost: with a disk or a host. retired: void, and given up by a full store of 0.2.0.
    kept: Literal["original", "copy", "lost", "retired", "missing"]
    copies: list[str]  # other nodes whose stores hold the record
    evidence: Evidence | None
    hijacked_observer: bool  # then its word counts for nothing
    false: bool  # an honest observer isolated an honest subject, by the simulator's schedule
    words: list[str]


class Reinstatement(Struct, kw_only=True):
    observer: str
    cleaned: str  # the subject; or the observer, which then drops what it held against others
    order_round: int  # as the operator signed it
    round: int  # in which the observer's store took it


class Charges(Struct, kw_only=True):
    """All that the stores and the records hold against one node."""

    isolations: list[AuditedIsolation] = []
    reinstatements: list[Reinstatement] = []
    problems: list[str] = []  # false isolations, and signs that evidence was altered or is missing
    unseen: list[str] = []  # evidence that this folder lacks, and a host's disk may still hold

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


class Audit:
    """For a run that is ``unfinished``, the stores are all there is, and may be half written.

    Only tables that are there and whole can show that a record is missing, false or invented.
    """

    def __init__(self, archived: IslandArchive, unfinished: bool = False) -> None:
        self._archived = archived
        self._unfinished = unfinished
        self._names = archived.island.nodes
        self._links = archived.island.neighbors()
        given = archived.settings, archived.island, archived.public, archived.operator
        self._reader: Reader = (
            Format1(*given) if archived.law == 1 else Proofs(*given, archived.law)
        )
        self._store = cache(self._read_store)
        self._written: dict[int, dict[bytes, int]] = {}  # by holder: the round of each signature
        self._dates: dict[int, int] = {}  # by holder: the round of its store's last write

    def charges(self, subject: int, reported: list[Change]) -> Charges:
        """``reported`` holds the rows that call this subject ``hijacked``."""
        charges = Charges(problems=[*map(str, self._archived.key_problems)])
        rows: dict[str, list[Change]] = defaultdict(list)
        for row in reported:
            rows[row.observer].append(row)
        consulted = set(self._links[subject])
        for observer in self._links[subject]:
            charges.reinstatements += self._orders(observer, subject)
            accusations = self._accusations(observer, subject)
            own_rows = rows.pop(self._names[observer], [])
            if accusations or own_rows:
                consulted.update(self._links[observer])
                self._hear(charges, observer, subject, accusations, own_rows)
        charges.problems += [
            f"verdicts.parquet has an isolation by {stranger}, which is no neighbor."
            for stranger in rows
        ]
        altered = [text for node in sorted(consulted) for text in self._store(node).problems]
        charges.problems += altered
        if self._has_tables() and not charges.isolations:
            charges.unseen += self._unheard(subject)
        if not self._has_tables():
            has_keys = not self._archived.key_problems  # a virtual run's come only at its end
            charges.problems = altered if self._unfinished and has_keys else []
        charges.isolations.sort(key=lambda each: each.round or each.found_round or 0)
        return charges

    def _unheard(self, subject: int) -> Iterator[str]:
        """A neighbor whose host was lost may have been only cut off, and have isolated it since."""
        for node in self._links[subject]:
            name, lost = self._names[node], self._lost_from(node)
            if name in self._archived.copied and lost is not None and self._dates.get(node, -1) < 0:
                yield f"no store of its neighbor {name} is here, and no log from round {lost} on"

    def _has_tables(self) -> bool:
        return not self._unfinished and not self._archived.problems

    def _orders(self, observer: int, subject: int) -> list[Reinstatement]:
        taken: dict[tuple[int, int], int] = {}
        for order in self._store(observer).orders:
            if order.cleaned in (observer, subject):
                stored = self._written[observer].get(order.signed[:_SIGNATURE], order.round)
                taken.setdefault((order.round, order.cleaned), stored)
        return [
            Reinstatement(
                observer=self._names[observer],
                cleaned=self._names[cleaned],
                order_round=round,
                round=stored,
            )
            for (round, cleaned), stored in sorted(taken.items())
        ]

    def _accusations(self, observer: int, subject: int) -> list[Accusation]:
        found = {
            each.signed: each
            for holder in (observer, *self._links[observer])
            for each in self._store(holder).accusations.values()
            if (each.observer, each.subject) == (observer, subject)
        }
        return sorted(found.values(), key=lambda each: (each.since, each.round))

    def _hear(
        self,
        charges: Charges,
        observer: int,
        subject: int,
        accusations: list[Accusation],
        rows: list[Change],
    ) -> None:
        """Match one observer's reports with its records."""
        orders = self._reinstated(observer) + self._reinstated(subject)
        own = self._store(observer).accusations
        reports: dict[Accusation, list[Change]] = {each: [] for each in accusations}
        dates = {
            each: self._stored(each) if self._tainted(each) else each.round for each in accusations
        }
        orphans: dict[tuple[int, str], list[Change]] = defaultdict(list)
        for row in rows:
            cleared = max((round for round in orders if round < row.round), default=-1)
            uninformed = self._was_held_up(observer, cleared, row.round)
            fitting = [
                each
                for each in accusations
                if each.reason == row.reason
                and dates[each] <= row.round
                and (max(each.since, dates[each]) >= cleared or uninformed)
            ]
            if fitting:
                # Its store tells which record a row is of only if that disk has been kept since.
                unreported = [
                    each
                    for each in (fitting if self._wiped(observer, row.round) else [])
                    if not reports[each] and not self._tainted(each)
                ]
                best = max(
                    fitting,
                    key=lambda each: (
                        each.since,
                        each in unreported,
                        each.signed in own,
                        each.round,
                    ),
                )
                reports[best].append(row)
            else:
                orphans[cleared, row.reason].append(row)
        for accusation, its_rows in reports.items():
            round = accusation.round
            # It may have waited long for its turn at the disk.
            taken = max(round, self._written[observer].get(accusation.signed[:_SIGNATURE], round))
            overruled = any(accusation.since < at < taken + _REPORTED_WITHIN for at in orders)
            excused = overruled or self._tainted(accusation) or self._was_cut_short(observer, taken)
            if not its_rows and not excused:
                charges.problems.append(
                    f"{self._names[observer]} signed an isolation in round {round} "
                    "that verdicts.parquet does not have."
                )
            self._enter(charges, observer, subject, accusation, its_rows)
        for its_rows in orphans.values():
            self._enter(charges, observer, subject, None, its_rows)

    def _enter(
        self,
        charges: Charges,
        observer: int,
        subject: int,
        accusation: Accusation | None,
        rows: list[Change],
    ) -> None:
        name, accused = self._names[observer], self._names[subject]
        holders = self._holders(accusation) if accusation else []
        when = rows[0].round if rows else self._stored(accusation) if accusation else 0
        since = rows[-1].round if rows else when
        slander = (
            self._tainted(accusation)
            if accusation and not rows
            else self._archived.hijacked(name, when)
        )
        wiped = self._wiped(observer, since)
        loss = wiped or self._not_in_folder(observer, since)
        if not (loss or rows) and self._is_unlogged(observer, when):
            loss = "The observer's host failed before that round was logged, and took the record."
        known = accusation.since if accusation else when
        unheard = any(known < round <= when for round in self._reinstated(subject))
        # A killed run's last reports can be of rounds whose events the log did not get to list.
        excused = slander or unheard or when > self._archived.logged
        excused = excused or self._archived.hijacked(accused, when)
        if not excused and any(when in span for span in self._archived.maybe_hijacked[accused]):
            charges.unseen.append(f"no log here says whether {accused} was honest in round {when}")
            excused = True
        isolation = AuditedIsolation(
            observer=name,
            subject=accused,
            reason=accusation.reason if accusation else rows[0].reason,
            found_round=accusation.round if accusation else None,
            synced_round=rows[0].synced_round if rows else None,
            round=rows[0].round if rows else None,
            reloaded_rounds=[row.round for row in rows[1:]],
            kept="copy" if holders else "lost" if loss else "missing",
            copies=[self._names[node] for node in holders if node != observer],
            evidence=self._reader.examine(accusation) if accusation else None,
            hijacked_observer=slander,
            false=bool(rows) and self._has_tables() and not excused,
            words=[],
        )
        orders = self._reinstated(observer) + self._reinstated(subject)
        if observer in holders:
            isolation.kept = "original"
        elif self._gave_up_records(observer) and max(orders, default=-1) >= when:
            isolation.kept = "retired"
        elif loss is None and (rows or not slander):
            charges.problems.append(
                f"The store of {name} has no intact record of its isolation of round {since}, "
                "and no scheduled crash accounts for that."
            )
        elif not (holders or wiped or slander) and self._has_tables():
            charges.unseen.append(f"no store here has the isolation by {name} of round {since}")
        isolation.words = _tell(isolation, loss, self._unfinished)
        charges.isolations.append(isolation)
        charges.problems += _flaws(isolation, rows)

    def _gave_up_records(self, node: int) -> bool:
        return gave_up_records(self._archived.law, len(self._written[node]), store.WORKING_PAGES)

    def _holders(self, accusation: Accusation) -> list[int]:
        near = accusation.observer, *self._links[accusation.observer]
        return [node for node in near if accusation.signed in self._store(node).accusations]

    def _stored(self, accusation: Accusation) -> int:
        """The first round in which a store took it."""
        signature = accusation.signed[:_SIGNATURE]
        written = (self._written[node].get(signature) for node in self._holders(accusation))
        last = self._archived.settings.rounds
        return min((round for round in written if round is not None), default=last)

    def _tainted(self, accusation: Accusation) -> bool:
        """Whether malware had held the key that signed it, by the time that it was stored."""
        start, end = accusation.key_since, self._stored(accusation)
        if start is not None:
            replaced = [at - 1 for at in self._reinstated(accusation.observer) if at > start]
            end = min([end, *replaced])
        hijacks = (hit for hit in self._hits(accusation.observer) if hit.do == "hijack")
        return any((start or 0) <= hit.round <= end for hit in hijacks)

    def _hits(self, node: int) -> list[ArchivedHit]:
        return self._archived.all_hits(self._names[node])

    def _reinstated(self, node: int) -> list[int]:
        return [hit.round for hit in self._hits(node) if hit.do == "reinstate"]

    def _wiped(self, node: int, since: int) -> str | None:
        """How the node lost what it had synced by this round, if it did."""
        archived, name = self._archived, self._names[node]
        written = self._dates.get(node, -1)
        crashes = [hit for hit in self._hits(node) if hit.do == "crash" and hit.kind in LOSSY_DISKS]
        if written > archived.logged or name in archived.copied:
            wipe = wiped_between(archived.crashes, name, since, written)
            crashes += [ArchivedHit.scheduled(0, wipe)] if wipe else []
        for hit in crashes:
            if hit.until is None and hit.event == MEASURED:
                return (
                    "The observer lost the record with its host: after the run's end "
                    f"it came back on a disk that was {hit.kind}."
                )
            if hit.until is not None and hit.until > since:
                cause = "with its host" if hit.event == MEASURED else "in a scheduled crash"
                return (
                    f"The observer lost the record {cause}: in round {hit.until} "
                    f"it came back on a disk that was {hit.kind}."
                )
        return None

    def _not_in_folder(self, node: int, since: int) -> str | None:
        """Why the folder's copy of a store need not hold what was synced by this round."""
        written = self._dates.get(node, -1)
        known = max(written, self._archived.stored_by[self._names[node]])
        if self._names[node] in self._archived.copied and known < since:
            have = f"its store as of round {written}" if written >= 0 else "nothing of its store"
            return f"The observer's host left no final stores, and this folder has {have}."
        lost, unlogged = self._lost_from(node), self._archived.unlogged[self._names[node]]
        before = (one for one in unlogged if not 0 <= written < one.start)  # or it is blank
        if lost is not None and any(lost < one.stop for one in before):
            return "The log of the observer's host is lost, and this store may be of another disk."
        if not self._has_tables():
            return "The record is in no store of the observer's that this folder has."
        return None

    def _is_unlogged(self, node: int, round: int) -> bool:
        """Whether a node's log broke off before this round, and it restarted from that log."""
        down = (hit for hit in self._hits(node) if (hit.event, hit.do) == (MEASURED, "crash"))
        return any(hit.until is not None and hit.round <= round < hit.until for hit in down)

    def _lost_from(self, node: int) -> int | None:
        """The round from which to the end the logs have nothing of a node."""
        lost = (hit for hit in self._hits(node) if (hit.event, hit.do) == (MEASURED, "crash"))
        return min((hit.round for hit in lost if hit.until is None), default=None)

    def _was_held_up(self, node: int, start: int, stop: int) -> bool:
        """Whether a fault may have kept something from its disk between these rounds."""
        return any(
            hit.do in ("crash", "pause", "disk")
            and hit.round <= stop
            and (hit.until is None or hit.until > start)
            for hit in self._hits(node)
        )

    def _was_cut_short(self, node: int, round: int) -> bool:
        """Whether a record of this round can be on the disk although its sync was never seen."""
        return (
            self._unfinished
            or self._archived.cut_short
            or round + _REPORTED_WITHIN >= self._archived.settings.rounds
            or self._was_held_up(node, round, round + _REPORTED_WITHIN)
        )

    def _read_store(self, node: int) -> StoredRecords:
        name = self._names[node]
        path = self._archived.folder / "state" / name / store.FILE_NAME
        self._written[node] = {}
        try:
            image = path.read_bytes() if path.exists() else b""
            contents = store.parse(image)
        except (InputError, OSError) as error:
            return StoredRecords({}, [], [f"The store of {name} cannot be read: {error}."])
        pages = sorted(store.records(image), key=lambda page: -page.round)
        self._written[node] = {page.payload[:_SIGNATURE]: page.round for page in pages}
        self._dates[node] = store.last_write(image)[0]
        held = self._reader.stored(node, contents.notices)
        problems = [
            f"The store of {name} or keys.json was altered: {flaw}."
            for flaw in dict.fromkeys(held.problems)
        ]
        scheduled = any(
            (hit.do, hit.kind) in (("crash", "damaged"), ("disk", "full"))
            for hit in self._hits(node)
        )
        torn = self._unfinished or name in self._archived.copied  # it was read or lost in mid-write
        if contents.damaged and not scheduled and not torn:
            problems.append(
                f"The store of {name} is damaged or was altered: part of it fails its checksum "
                "or is gone, and no scheduled fault accounts for that."
            )
        return held._replace(problems=problems)


def as_false(one: AuditedIsolation) -> str:
    """The one problem that is the policy's, and not that of the evidence."""
    return f"{one.observer} isolated {one.subject} in round {one.round}, which told no lie."


def _flaws(isolation: AuditedIsolation, rows: list[Change]) -> Iterator[str]:
    name, outcome = isolation.observer, isolation.evidence and isolation.evidence.outcome
    if outcome == "refuted" and not isolation.hijacked_observer:
        yield f"The evidence that {name} signed does not prove its claim."
    if outcome in ("proven", "observers_word") and isolation.false:
        yield f"The evidence that {name} signed is invented: {isolation.subject} told no lie."
    elif isolation.false:
        yield as_false(isolation)
    for row in rows:
        signed = 0 if isolation.hijacked_observer else isolation.found_round or 0
        if row.synced_round is None or not signed <= row.synced_round <= row.round:
            yield f"{name} reported an isolation in round {row.round} that was not synced by then."


def _tell(isolation: AuditedIsolation, loss: str | None, unfinished: bool) -> list[str]:
    """The sentences that ``explain`` and the report both show."""
    words = []
    if isolation.hijacked_observer:
        words.append(_SLANDER)
    elif isolation.evidence is not None:
        words += [isolation.evidence.words, OUTCOMES[isolation.evidence.outcome]]
    steps = [
        f"{step} in round {round}"
        for step, round in (
            ("dated" if isolation.hijacked_observer else "signed", isolation.found_round),
            ("synced to disk", isolation.synced_round),
            ("in effect", isolation.round),
        )
        if round is not None
    ]
    steps += [f"reloaded in round {round}" for round in isolation.reloaded_rounds]
    if isolation.round is None and not unfinished:
        steps.append("never reported as in effect")
    words.append(f"{', '.join(steps).capitalize()}.")

    copies = ", ".join(isolation.copies[:_NAMED])
    if len(isolation.copies) > _NAMED:
        copies += f" and {len(isolation.copies) - _NAMED} more"
    if isolation.kept == "original":
        also = f" Copies are kept by {copies}." if copies else ""
        return [*words, f"The record is in the observer's store, with a good signature.{also}"]
    fate = "The record is MISSING from the observer's store."
    if isolation.hijacked_observer and isolation.round is None:
        fate = "The record is not in the observer's own store."
    elif isolation.kept == "retired":
        fate = "An order voided the record, and the observer's store later needed its room."
    elif loss is not None:
        fate = loss
    rest = f"This is the signed copy kept by {copies}." if copies else "No neighbor has a copy."
    return [*words, f"{fate} {rest}"]
