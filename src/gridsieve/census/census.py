"""The census: each node's signed readings, passed from neighbor to neighbor across the island.

Epochs lie on a calendar that all nodes share, so the readings of one census are of the same
rounds. Most epochs pass unused. A node opens one when its readings have moved, when a neighbor
is back, while its share or the mean voltage is off, and at each heartbeat. Every node that
hears of it adds its own reading. A relay can hold a reading back, but cannot alter it.
"""

from math import sqrt
from typing import Final, final

from mypy_extensions import i64

from gridsieve.census.ballot import Ballot, Twins
from gridsieve.census.message import MOST_AHEAD
from gridsieve.census.neighbor import Neighbor
from gridsieve.census.packet import Packet
from gridsieve.census.reading import PINNED, WHOLE, Reading, sign_reading
from gridsieve.census.roll import Roll
from gridsieve.census.roster import Roster
from gridsieve.census.sample import Sample
from gridsieve.census.seal import verify_signature
from gridsieve.census.site import Keys, Site
from gridsieve.census.survey import Surveys
from gridsieve.census.tally import OLDEST_TALLY, Tally
from gridsieve.census.windows import MEMORY, WIDTH, Window, Windows

_SAMPLE_WAIT: Final = 3  # rounds after an epoch for which its last sample is awaited
_BLIND_RESENDS: Final = 7  # rounds
_GOOD_LINK: Final = 0.6  # of its datagrams arrive, so a receipt would have
_MOVED_SIGMAS: Final = 5.0
_MOVED_LEAST: Final = 2e-4


@final
class Census:
    def __init__(self, site: Site, keys: Keys, incarnation: i64, neighbors: list[Neighbor]) -> None:
        self.site = site
        self.keys = keys
        self.incarnation = incarnation
        self.windows = Windows(site.grid)
        self.roster = Roster(site.grid.size)
        self.roll = Roll(site, neighbors, self.roster)
        self.surveys = Surveys(site, self.roster, self.windows)
        # Oldest first. Those older than the tally only pass on their origins' newest readings.
        self.ballots: list[Ballot] = []
        self.tally: Tally | None = None
        self.mine: Window | None = None  # what this node put into the tally
        self.wanted = True  # open the next epoch whatever the readings
        self.signed: Window | None = None  # the latest that this node signed
        self.closed: i64 = -1  # the latest epoch whose window is complete
        self.checks_left: i64 = 0
        self.cut_out = False  # no neighbor has taken this node's last two readings
        # Signatures checked in a round: enough to finish one census well before the next.
        self.budget: i64 = max(12, 2 * site.grid.size // self.windows.spacing)
        # Pairs of differing readings signed for one epoch, for the screen to take.
        self.twins: list[tuple[Reading, Reading]] = []
        spread = _MOVED_SIGMAS * sqrt(2.0 / WIDTH)
        self.voltage_step = spread * site.grid.accuracy.voltage_noise + _MOVED_LEAST / 10.0
        self.share_step = spread * site.grid.accuracy.current_noise + _MOVED_LEAST

    def begin(self) -> None:
        self.checks_left = self.budget

    def accept_receipts(self, slot: i64, packet: Packet) -> None:
        for receipt in packet.receipts:
            for ballot in self.ballots:
                if ballot.epoch == receipt.epoch:
                    ballot.accept_receipt(slot, receipt.origins)
                    me = self.site.index
                    if self.cut_out and self._taken(ballot) and not self._overtaken(ballot.epoch):
                        self.cut_out = self.tally is not None and self.tally.readings[me] is None

    def accept(self, slot: i64, reading: Reading, round: i64) -> bool:
        """Take a relayed reading. False if it is forged, which no honest relay lets through."""
        news = reading.epoch > self.roster.newest(reading.origin)
        ballot = self._ballot(reading.epoch, round, news)
        if ballot is None:
            return True
        ballot.receipt_due[slot] = True
        ballot.delivered(slot, reading.origin)
        held = ballot.readings[reading.origin]
        own = reading.origin == self.site.index
        if own:
            held = ballot.returned  # two versions must be abroad for the others to strike it
        if not self.checks_left or (held is None and not news and self._overtaken(ballot.epoch)):
            return True
        if held is not None and (held.signed == reading.signed or ballot.disputed(reading.origin)):
            return True
        mine = ballot.readings[self.site.index]
        if mine is None or mine.signed != reading.signed:
            self.checks_left -= 1
            if not verify_signature(self.keys.public[reading.origin], reading.signed):
                return False
        if held is None and own:
            ballot.returned = reading
        elif held is None:
            ballot.add(reading, round)
            self.roster.add(reading, round)
        else:
            self.twins.append((held, reading))
            ballot.twins.append(Twins(held, reading, round))
            self.roll.strike(ballot, reading.origin, round)
        return True

    def start_over(self, slot: i64) -> None:
        for ballot in self.ballots:
            ballot.start_over(slot)

    def advance(self, round: i64, sample_round: i64, accompanied: bool) -> None:
        """Sign what is due, and count what is complete."""
        self.surveys.credence.watch(round, accompanied)
        epoch = self.windows.latest_epoch(min(round, max(sample_round, round - _SAMPLE_WAIT)))
        if epoch > self.closed:
            self.closed = epoch
            self.ballots = [ballot for ballot in self.ballots if ballot.epoch >= round - MEMORY]
            if self._worth_opening(epoch, round):
                self._ballot(epoch, round, False)
        if self.tally is not None and self.tally.epoch < round - OLDEST_TALLY:
            self.discard()
        for ballot in self.ballots:
            if self._overtaken(ballot.epoch):
                continue
            if not ballot.answered and ballot.epoch <= self.closed:
                self._answer(ballot, round)
            if ballot.answered and self.roll.worth_counting(ballot, round):
                tally = self.roll.count(ballot, round)
                if tally is not None:
                    self._adopt(ballot, tally)
        if self.surveys.due(round):
            self.surveys.close(round, self.tally)

    def wake(self, round: i64) -> None:
        """Time in which this node did not listen is no lull."""
        self.wanted = True
        for ballot in self.ballots:
            ballot.opened_at = ballot.grown_at = round

    def discard(self) -> None:
        self.tally = self.mine = None

    def fill(self, packet: Packet, slot: i64, round: i64, room: i64, receipted: bool) -> None:
        """Without receipts to end it, a ballot is sent again only while it grows."""
        for ballot in self.ballots:
            room = ballot.add_receipt(packet, slot, room)
        for ballot in self.ballots:
            room = ballot.add_readings(packet, slot, round, room, False)
        for ballot in self.ballots:
            if receipted or round - ballot.grown_at <= _BLIND_RESENDS:
                room = ballot.add_readings(packet, slot, round, room, True)
            room = ballot.add_twins(packet, round, room)

    def sense(self, sample: Sample, pinned: bool) -> None:
        self.windows.add(sample, pinned)

    def _overtaken(self, epoch: i64) -> bool:
        return self.tally is not None and epoch < self.tally.epoch

    def _taken(self, ballot: Ballot) -> bool:
        """Whether a neighbor holds this node's reading.

        If more than ``f`` say that they have isolated it, a healthy one has. Then only their
        receipts count, since the others may be as cut out as it is.
        """
        neighbors = self.roll.neighbors
        shunning = [each for each in neighbors if each.trusted and each.shuns_us]
        witnesses = shunning if len(shunning) > self.site.grid.f else neighbors
        return any(ballot.acknowledged(each.slot, self.site.index) for each in witnesses)

    def _ballot(self, epoch: i64, round: i64, news: bool) -> Ballot | None:
        """The ballot of this epoch, opened if need be; None if no census can be held for it."""
        place = 0
        for ballot in self.ballots:
            if ballot.epoch == epoch:
                return ballot
            if ballot.epoch < epoch:
                place += 1
        if not round - MEMORY <= epoch <= round + MOST_AHEAD:
            return None
        if self.windows.latest_epoch(epoch) != epoch or (self._overtaken(epoch) and not news):
            return None
        ballot = Ballot(self.site, epoch, round)
        self.ballots.insert(place, ballot)
        return ballot

    def _worth_opening(self, epoch: i64, round: i64) -> bool:
        now, then, tally, mine = self.windows.find(epoch), self.signed, self.tally, self.mine
        if now is None:
            return False
        if then is None or self.windows.is_heartbeat(epoch):
            return True
        for ballot in self.ballots:
            if ballot.epoch < epoch and ballot.flowing(round) and not self._overtaken(ballot.epoch):
                return False  # a census in full flow; another would only slow it
        if (
            self.wanted
            or now.pinned != then.pinned
            or abs(now.share - then.share) > self.share_step
            or abs(now.voltage - then.voltage) > self.voltage_step
        ):
            return True
        if tally is None:
            return False
        if abs(tally.voltage_error()) > self.voltage_step / 2.0:
            return True
        off = mine is None or abs(mine.share - tally.share) > 1.5 * self.share_step
        return off and not now.pinned

    def _answer(self, ballot: Ballot, round: i64) -> None:
        ballot.answered = True
        window = self.windows.find(ballot.epoch)
        if window is None:
            return
        if window.reading is None:
            window.reading = sign_reading(
                self.keys.signing,
                self.site.index,
                (WHOLE if window.count == WIDTH else 0) | (PINNED if window.pinned else 0),
                window.epoch,
                self.incarnation,
                window.voltage,
                window.share,
                list(window.lines),
            )
        ballot.add(window.reading, round)
        self.roster.add(window.reading, round)
        if ballot.epoch == self.closed:
            self.wanted = False
        if self.signed is None or self.signed.epoch < window.epoch:
            self.signed = window

    def _adopt(self, ballot: Ballot, tally: Tally) -> None:
        ballot.tallied = ballot.count
        # The receipts for this census may still be on their way, but not those for the last.
        me = self.site.index
        shared = [
            other
            for other in self.ballots
            if other.tallied > 1 and other.readings[me] and not self._overtaken(other.epoch)
        ]
        if any(self._taken(other) for other in shared):
            self.cut_out = False
        elif len(shared) > 1 and any(each.trail.flow > _GOOD_LINK for each in self.roll.neighbors):
            self.cut_out = True
        self.cut_out = self.cut_out or self.roster.is_struck(me, ballot.epoch)
        self.ballots = [
            other
            for other in self.ballots
            if other.epoch >= ballot.epoch or other.thin(self.roster)
        ]
        self.tally = tally
        self.surveys.preview(tally)
        counted = ballot.readings[me] is not None
        self.mine = self.windows.find(ballot.epoch) if counted else None
