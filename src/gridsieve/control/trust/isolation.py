"""Who is cut out: by this node, on proof, and island-wide, on more than ``f`` nodes' records.

A record is *current* while both of its nodes have the generations that it names, so an order
voids all that the cleaned node's old key signed, and all that was held against it. Everything
takes effect when it is heard, except this node's own verdict `hijacked`: that begins only once
its record, with the evidence, is on the disk.
"""

from typing import final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.commits import Commits
from gridsieve.control.site import Site
from gridsieve.control.trust.records import ORDER_BYTES, Record, sign_isolation, topic_in
from gridsieve.control.wire.frame import Malformed
from gridsieve.control.wire.keys import Keyring
from gridsieve.control.wire.seal import verify_signature


@final
class Isolation:
    def __init__(
        self, site: Site, keyring: Keyring, setpoint: float | None, stored: list[bytes]
    ) -> None:
        size = site.grid.size
        self.commits = Commits(setpoint, site.grid.phase + site.index, site.grid.patience_rounds)
        self.records: dict[int, Record] = {}  # the current ones that may be shown, by topic
        self.isolated = [""] * size  # by index: the reason of this node's isolation of it
        self.pending = [False] * size  # that isolation is still on its way to the disk
        self.excluded = [False] * size  # more than f of its neighbors have isolated it
        self.crowded = [False] * size  # it has isolated more than f, as no healthy node need
        self.version: i64 = 0  # grows when a key changes, or what this node holds of another
        self.news: list[Record] = []  # of ``records``, for the exchange to take
        self.parsed: i64 = 0  # the records that it has heard, but for copies
        self.forgeries: i64 = 0  # those of them with a bad signature
        self._site = site
        self._keyring = keyring
        self.rekeyed: list[int] = []
        self._on_disk: dict[int, Record] = {}  # by topic; none that an order on the disk voids
        self._against = vec[i64]([0] * size)  # how many current isolations name each node
        self._by = vec[i64]([0] * size)
        self._load(stored)

    def accuse(self, round: i64, subject: i64, reason: str, evidence: list[bytes]) -> None:
        """Isolate a neighbor, as soon as the disk has this."""
        forgiven = subject in self.rekeyed  # its old key sent it
        if not self.has_accused(subject) and not forgiven:
            self.hear(sign_isolation(self._keyring, subject, round, reason, evidence))

    def has_accused(self, subject: i64) -> bool:
        """Whether it has a proof against a neighbor, on the disk or on its way there."""
        return self.pending[subject] or bool(self.isolated[subject])

    def order(self, order: bytes) -> None:
        """Take an order from the operator. One for this node ends in its new signing key."""
        self.hear(order[:ORDER_BYTES])
        if order[ORDER_BYTES:] and self._keyring.adopt(order[ORDER_BYTES:]):
            self.rekeyed.append(self._site.index)
            self.version += 1

    def hear(self, signed: bytes) -> bool:
        """Take a record from anybody. True if it is news. No bad record is held against a relay."""
        held = self.records.get(topic_in(signed))
        if held is not None and (signed == held.bare or signed == held.signed):
            return False  # most are copies, which need no parsing
        self.parsed += 1
        try:
            record = Record(signed)
        except Malformed:
            return False
        if not self._is_news(record):
            return False
        checked = held is not None and record.bare == held.bare  # only its evidence is new
        if not (checked or self._is_authentic(record)):
            self.forgeries += 1
            return False
        me = self._site.index
        near = record.accuser == me or self._site.grid.are_linked(me, record.accuser)
        if record.is_order or (near and record.whole):  # the neighbors can hand back the rest
            self.commits.append(record, urgent=record.is_order or record.accuser == me)
        if record.accuser == me and record.whole and not record.is_order:
            self.pending[record.subject] = True
            self.version += 1
        else:
            self._publish(record)
        return True

    def confirm(self, round: i64, ok: bool, holding: bool) -> None:
        """The commit that was out has ended."""
        for record in self.commits.confirm(round, ok, holding):
            self._note_stored(record)

    def take_rekeyed(self) -> list[int]:
        """The nodes whose keys have changed. What was heard under the old ones is void."""
        rekeyed, self.rekeyed = self.rekeyed, []
        return rekeyed

    def _load(self, stored: list[bytes]) -> None:
        """Orders first, and the newest first, so that no void record costs a signature check."""
        records = []
        for signed in stored:
            try:
                records.append(Record(signed))
            except Malformed:
                continue  # as good as lost: the neighbors hand it back
        records.sort(key=lambda record: (not record.is_order, -record.version))
        void = set()
        for record in records:
            if record.whole and self._is_news(record) and self._is_authentic(record):
                self._publish(record)
                self._note_stored(record)
            elif self._is_known(record) and self._is_void(record):
                void.add(record)
        for record in sorted(void, key=lambda record: (record.version, record.topic)):
            self.commits.retire(record)

    def _is_known(self, record: Record) -> bool:
        grid = self._site.grid
        return record.accuser < grid.size and (
            record.is_order or grid.are_linked(record.accuser, record.subject)
        )

    def _is_void(self, record: Record) -> bool:
        generations = self._keyring.generations
        return record.subject_generation < generations[record.subject] or (
            not record.is_order and record.accuser_generation < generations[record.accuser]
        )

    def _is_news(self, record: Record) -> bool:
        if not self._is_known(record):
            return False
        generations, held = self._keyring.generations, self.records.get(record.topic)
        if record.is_order:
            return record.subject_generation > generations[record.subject]
        return (
            record.accuser_generation == generations[record.accuser]
            and record.subject_generation == generations[record.subject]
            and (held is None or (record.whole and not held.whole))
            and not (record.accuser == self._site.index and self.pending[record.subject])
        )

    def _is_authentic(self, record: Record) -> bool:
        keyring = self._keyring
        signer = keyring.operator if record.is_order else keyring.public[record.accuser]
        return verify_signature(signer, record.bare)

    def _publish(self, record: Record) -> None:
        is_new = record.topic not in self.records
        self.records[record.topic] = record
        self.news.append(record)
        if record.is_order:
            self._reinstate(record)
        elif is_new:
            self._count(record, 1)

    def _reinstate(self, order: Record) -> None:
        cleaned = order.subject
        self._keyring.rotate(cleaned, order.subject_generation, order.public)
        self.rekeyed.append(cleaned)
        for void in [held for held in self.records.values() if self._is_void(held)]:
            self._count(self.records.pop(void.topic), -1)
        for neighbor in self._site.neighbors:
            if cleaned in (self._site.index, neighbor):
                self.isolated[neighbor], self.pending[neighbor] = "", False
        self.version += 1

    def _count(self, isolation: Record, change: i64) -> None:
        accuser, subject, f = isolation.accuser, isolation.subject, self._site.grid.f
        self._against[subject] += change
        self._by[accuser] += change
        excluded = self._against[subject] > f
        if excluded != self.excluded[subject] or accuser == self._site.index:
            self.version += 1
        self.excluded[subject], self.crowded[accuser] = excluded, self._by[accuser] > f

    def _note_stored(self, record: Record) -> None:
        if record.is_order:
            for old in list(self._on_disk.values()):
                if record.subject in (old.accuser, old.subject):
                    self.commits.retire(self._on_disk.pop(old.topic))
        elif record.accuser == self._site.index and not self._is_void(record):
            self.isolated[record.subject] = record.reason
            self.pending[record.subject] = False
            self._publish(record)
            self.version += 1
        self._on_disk[record.topic] = record
