"""Doubts, and whom they name. A healthy node never doubts a healthy one.

A node doubts the far end of a line whose reading breaks Ohm's law against its own sample of that
date, a far end or neighbor that read a breaker otherwise, a neighbor whose setpoint is not where
its last message left it, and itself while its own sample is off its droop line. Doubts travel in
signed readings. One end of each is compromised, but a doubt does not say which, so a node is named
only if its opponents cannot all be.
"""

from math import inf
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import SENSOR_FAULT, Message
from gridsieve.control.params import (
    DOUBT_ROUNDS,
    FLOOD_ROUNDS,
    NEVER,
    NEWS_VOLTAGE,
    READING_LIFE_ROUNDS,
    SHORTEST_TURN_ROUNDS,
)
from gridsieve.control.readings.reading import DROP_STEP_VOLTAGE, Reading, drop_at, is_measured
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sensing.contacts import ContactCheck
from gridsieve.control.sensing.meter import MeterCheck
from gridsieve.control.sensing.ohm import drop_room, flows, ohm_room
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.site import Feeder, Grid, Site, place_of
from gridsieve.control.trust.isolation import Isolation
from gridsieve.control.wire.keys import Keyring

_NOT_YET: Final = 1 << 60


def _seen_by(grid: Grid, witness: Reading, node: i64) -> tuple[float, float]:
    """The voltage that a reading's drop gives a far end, and what its line may add to the error."""
    place = place_of(node, grid.wired[witness.origin])
    if not is_measured(witness.drops, place):
        return witness.voltage, inf
    drop, rounding = drop_at(witness.drops, place), DROP_STEP_VOLTAGE / 2.0
    ohms = max([line.resistance for line in grid.feeders[witness.origin] if node in line.ends])
    room = drop_room(grid.make(witness.origin).accuracy, ohms, (abs(drop) + rounding) / ohms)
    return witness.voltage - drop, rounding + room


@final
class Doubts:
    def __init__(
        self, site: Site, sensors: Sensors, keyring: Keyring, isolation: Isolation
    ) -> None:
        size = site.grid.size
        # By index:
        self.named = [False] * size  # it is compromised, if the promises' assumptions hold
        self.named_by_others = [False] * size  # even without its doubt of itself
        self.disputed = [False] * size  # it has an opponent along a line, who is not named
        self.opponents: dict[int, set[int]] = {}  # those that doubt it, or that it doubts
        self.summoned_at: i64 = NEVER  # a far end needs a reading of this date
        self._site, self._grid, self._me = site, site.grid, site.index
        self._sensors, self._keyring, self._isolation = sensors, keyring, isolation
        self._lines_to: list[list[tuple[int, Feeder]]] = [[] for _ in range(size)]  # with places
        for place, line in enumerate(site.grid.feeders[site.index]):
            for far in line.ends:
                self._lines_to[far].append((place, line))
        self._is_wired = vec[bool]([len(lines) > 0 for lines in self._lines_to])
        self._until: dict[int, int] = {}  # this node's doubts of others
        self._mine: tuple[int, ...] = ()
        self._mine_until: i64 = _NOT_YET
        self._at_odds: dict[int, int] = {}  # far ends that break Ohm's law, and since which date
        self._agreed_at = vec[i64]([NEVER] * size)  # the date of a newest reading that keeps it
        self._missed_at = vec[i64]([NEVER] * size)  # of the newest that broke it
        self._sided_at = vec[i64]([NEVER] * size)  # of the newest reading or message that kept it
        self._witnesses: dict[int, Reading] = {}  # that side with one, from a line beyond it
        self._witness_from: dict[int, int] = {}  # the date since which each has done so
        self._unheard: list[Reading] = []  # that may do so, until this node has their date's sample
        self._quarrels: set[tuple[int, int]] = set()  # in which this node has been one
        self._outvoted = False  # more of them did so at once than can be wrong
        self._recount_until: i64 = NEVER  # a reinstatement voided those votes, and new ones are due
        self._meter = MeterCheck(site, sensors) if site.index >= site.grid.converters else None
        self._contacts = ContactCheck(site, sensors)
        self._myself = (int(site.index),)
        self._early: dict[int, tuple[int, float]] = {}  # readings ahead of this node's samples
        self._signed: dict[int, tuple[int, tuple[int, ...]]] = {}  # by origin, with the date
        # Whether those may have items. Even to ask an empty one takes a call into the interpreter.
        self._any_at_odds = self._any_early = self._any_signed = False
        self._signed_until: i64 = _NOT_YET
        self._isolation_version: i64 = -1  # at the last review

    def watch_setpoint(self, round: i64, earlier: Message, later: Message) -> None:
        """A neighbor whose setpoint jumps is steering by other readings than it shows."""
        if later.setpoint_before != earlier.setpoint_after and later.continues(earlier):
            until = self._mine_until
            self._doubt(round, later.sender)
            if later.sender in self._mine and not (self._outvoted or self._witnesses):
                self._mine_until = until  # the doubt only lasts longer, so no stock is taken

    def watch_message(self, message: Message, stands_in: bool) -> None:
        """It may stand in for a first reading, which in a large island waits its turn."""
        far, date, voltage = message.sender, message.sensed_at, message.voltage
        if message.flags:
            if stands_in:
                self._clear(far)
            if self._meter is not None and message.flags & SENSOR_FAULT:
                self._meter.forget(far)
        elif stands_in:
            self._watch_lines(far, date, voltage)
        else:
            if self._meter is not None:
                self._meter.compare(far, date, voltage)
            if self._any_at_odds and far in self._at_odds:
                miss = self._miss(far, date, voltage, far, voltage)
                self._note_side(far, date, miss)
                if miss > 0.0 and self._missed_at[far] < self._last_vote() <= date:
                    self._missed_at[far], self._mine_until = date, NEVER

    def watch_reading(
        self, origin: i64, date: i64, voltage: float, doubts: tuple[int, ...]
    ) -> None:
        """Take a reading that has entered the board, this node's own too."""
        if doubts:
            if not self._renews(origin, date, doubts):
                self._signed_until = NEVER
            self._signed[origin], self._any_signed = (date, doubts), True
        else:
            self.disregard(origin)
        if not doubts or origin not in doubts:
            self._watch_lines(origin, date, voltage)
            if self._meter is not None and self._me in doubts and self._lines_to[origin]:
                self._meter.note_doubt(date)
        else:
            self._clear(origin)
            if self._meter is not None:
                self._meter.forget(origin)

    def watch_contacts(self, origin: i64, date: i64, opened: i64, doubts: tuple[int, ...]) -> None:
        """Take the same reading. A watcher that is newly contradicted gives its own word again."""
        contacts = self._contacts
        if not (opened or self._sensors.opened or contacts.any_at_odds):
            return
        is_known = origin in contacts.at_odds
        if origin in doubts:
            contacts.clear(origin)
        elif contacts.differs(origin, date, opened):
            self._doubt(date, origin)
        if is_known != (origin in contacts.at_odds):
            self._mine_until = NEVER
            if not is_known:
                self.summoned_at = max(self.summoned_at, date)

    def needs_witnesses(self) -> bool:
        """Whether ``hear_witness`` has any use for a reading."""
        return self._meter is not None or self._any_at_odds

    def hear_witness(self, reading: Reading) -> None:
        """One far end cannot outvote a node. But its other lines measure the same bus."""
        if self._meter is not None:
            self._meter.hear_account(reading)
        if self._at_odds and reading.origin != self._me and reading.origin not in reading.doubts:
            self._unheard.append(reading)

    def disregard(self, origin: i64) -> None:
        """Its entry on the board is void, and with it its doubts."""
        if self._any_signed and self._signed.pop(origin, None) is not None:
            self._signed_until = NEVER

    def forget(self, node: i64) -> None:
        """It has been reinstated. If it is this node, it may have been shown anything."""
        self._signed.pop(node, None)
        recounting = self._sensors.round < self._recount_until and node in self._at_odds
        if recounting or (self._outvoted and node == self._me):
            self._recount_until = self._sensors.round + FLOOD_ROUNDS
        for other in self._grid.witnessed[self._me] if node == self._me else [int(node)]:
            self._until.pop(other, None)
            self._early.pop(other, None)
            self._clear(other)
        for other in list(self._contacts.at_odds) if node == self._me else [int(node)]:
            self._contacts.clear(other)
        if node == self._me:
            self._witnesses.clear()
        if self._meter is not None:
            self._meter.note_reinstatement(node)
        if node >= self._grid.converters and self._is_wired[node]:
            self.summoned_at = self._sensors.round + 1  # a meter has only its far ends to go by
        self._witnesses.pop(node, None)
        self._unheard.clear()
        self._mine_until = self._signed_until = NEVER
        self._outvoted &= refuted(self._grid, self._me, self._far_ends().union(self._witnesses))

    def mine(self, round: i64) -> tuple[int, ...]:
        """The doubts to sign. A node that doubts itself doubts nobody else.

        Once its samples have been sound for a turn it says that it is back, as it may be healthy,
        and then the others must count it before they trust a majority.
        """
        if self._any_early:
            early, self._early, self._any_early = self._early, {}, False
            for origin, (date, voltage) in early.items():
                self._watch_lines(origin, date, voltage)
        sensors = self._sensors
        while self._unheard and self._unheard[0].date <= sensors.judged_until:
            self._watch_beyond(self._unheard.pop(0))
        if not sensors.sound and self._until:  # its doubts may come of its own fault
            self._until, self._mine_until = {}, NEVER
        if round >= self._mine_until:
            self._take_stock(round)
        unsound = sensors.round - sensors.unsound_at < SHORTEST_TURN_ROUNDS
        if self._outvoted or unsound or self._contacts.fails(round):
            return self._myself
        return self._mine

    def doubts_itself(self, date: i64) -> bool:
        """Two faults may cancel on the droop line, but not on the lines as well."""
        if self._outvoted and date >= self._mine_until:  # as after a pause
            self._take_stock(date)
        guessed = self._meter is not None and self._meter.fails(date)
        outvoted = self._outvoted or date < self._recount_until
        return self._sensors.faulty_at(date) or outvoted or guessed or self._contacts.fails(date)

    def review(self, round: i64) -> bool:
        """Bring the names up to date, and tell whether the opponents changed.

        The doubts of a node that over ``f`` have isolated are left out with its readings.
        """
        isolation = self._isolation
        if round <= self._signed_until and isolation.version == self._isolation_version:
            return False
        self._isolation_version = isolation.version
        if not self._any_signed:
            self._signed_until = _NOT_YET
            return False
        oldest = round - READING_LIFE_ROUNDS
        self._signed = {node: each for node, each in self._signed.items() if each[0] >= oldest}
        self._signed_until, self._any_signed = _NOT_YET, len(self._signed) > 0
        opponents: dict[int, set[int]] = {}
        for origin, (date, doubts) in self._signed.items():
            self._signed_until = min(self._signed_until, i64(date) + READING_LIFE_ROUNDS)
            for node in () if isolation.excluded[origin] else doubts:
                # Until its doubter can have heard of an order, a doubt is of the node before it.
                generation = self._keyring.generations[node]
                if node == origin or not generation or date >= generation + FLOOD_ROUNDS:
                    opponents.setdefault(origin, set()).add(node)
                    opponents.setdefault(node, set()).add(origin)
        self._heed_quarrels(round)
        if opponents == self.opponents:
            return False
        self.opponents = opponents
        nobody: set[int] = set()
        for node in range(len(self.named)):
            others = opponents.get(node, nobody)
            self.named_by_others[node] = refuted(self._grid, node, others - {node})
            self.named[node] = self.named_by_others[node] or node in others
        for node, wired in enumerate(self._grid.wired):
            others = opponents.get(node, nobody)
            self.disputed[node] = any(far in others and not self.named[far] for far in wired)
        if self._meter is not None:
            self._meter.discredit(self.named_by_others)
        return True

    def why(self, node: int) -> str:
        """The reason for which a node is named."""
        names = [self._grid.names[other] for other in sorted(self.opponents[node] - {node})]
        return f"it cannot be healthy, as it is at odds with {', '.join(names)}"

    def _renews(self, origin: i64, date: i64, doubts: tuple[int, ...]) -> bool:
        """Whether these doubts count just as the origin's last did, only for longer."""
        last, generations = self._signed.get(origin), self._keyring.generations
        same = last is not None and last[0] <= date and last[1] == doubts
        return same and not any(generations[node] > 0 for node in doubts)

    def _heed_quarrels(self, round: i64) -> None:
        """When a far end and a node beyond it come to doubt each other, it needs a witness."""
        signed = {node: doubts for node, (_, doubts) in self._signed.items() if node != self._me}
        quarrels = {
            (far, beyond)
            for far in self._grid.wired[self._me]
            for beyond in signed.get(far, ())
            if beyond != far and far in signed.get(beyond, ())
        }
        if not quarrels <= self._quarrels:
            self.summoned_at = round
        self._quarrels = quarrels

    def _take_stock(self, round: i64) -> None:
        oldest, passed = round - READING_LIFE_ROUNDS, READING_LIFE_ROUNDS - DOUBT_ROUNDS
        self._until = {node: until for node, until in self._until.items() if round < until}
        self._at_odds = {node: at for node, at in self._at_odds.items() if node in self._until}
        self._any_at_odds = len(self._at_odds) > 0
        self._witnesses = {n: each for n, each in self._witnesses.items() if each.date > oldest}
        standing = {*self._at_odds, *self._contacts.at_odds}
        signed = {
            node: until if node in standing else until - passed
            for node, until in self._until.items()
        }
        self._mine = tuple(sorted([node for node, until in signed.items() if round < until]))
        ends = [*self._until.values(), *[signed[node] for node in self._mine]]
        ends += [each.date + READING_LIFE_ROUNDS for each in self._witnesses.values()]
        self._mine_until = min(ends, default=_NOT_YET)
        if self._outvoted:
            self._outvoted = refuted(self._grid, self._me, self._far_ends().union(self._witnesses))
        else:
            self._outvoted = any(self._is_outvoted(self._missed_at[far]) for far in self._at_odds)
        self._distrust_lines(self._far_ends())

    def _is_outvoted(self, date: i64) -> bool:
        """A reading outlasts its fault, so only those count that were at odds before and since.

        Far ends sign afresh when they hear of each other's quarrel, so that takes little time.
        """
        spanning = [n for n, since in self._at_odds.items() if since <= date <= self._missed_at[n]]
        voters = {node for node in spanning if self._sided_at[node] < date}
        since = max([self._at_odds[node] for node in voters], default=_NOT_YET)
        for node, witness in self._witnesses.items():
            if since <= witness.date and self._witness_from[node] <= date:
                voters.add(node)
        return refuted(self._grid, self._me, voters)

    def _last_vote(self) -> i64:
        """The date since which all far ends have been at odds, and all witnesses have spoken."""
        return max([*self._at_odds.values(), *[self._witness_from[n] for n in self._witnesses]])

    def _far_ends(self) -> set[int]:
        """Those that this node doubts."""
        return set(self._until).intersection(self._grid.wired[self._me])

    def _clear(self, far: i64) -> None:
        if self._any_at_odds and self._at_odds.pop(far, None) is not None:
            self._mine_until = NEVER

    def _distrust_lines(self, doubted: set[int]) -> None:
        """A doubt along a line may be this node's own sensor, which must not work the filter.

        If it is a lie instead, the liar leaves no bus unwatched but that of its own converter.
        """
        grid = self._grid
        for place, line in enumerate(grid.feeders[self._me]):
            disputed = line.far in doubted and line.far < grid.converters
            self._sensors.heed(place, not (disputed or self._outvoted))

    def _doubt(self, date: i64, node: i64) -> None:
        """It lasts as long as a reading of that date, so a late one cannot revive an old fault."""
        if node not in self._grid.witnessed[self._me]:
            return
        self._mine_until = NEVER
        self._until[node] = max(self._until.get(node, 0), date + READING_LIFE_ROUNDS)

    def _watch_lines(self, origin: i64, date: i64, voltage: float) -> None:
        if not self._is_wired[origin]:
            return
        if date > self._sensors.judged_until:
            self._early[origin], self._any_early = (date, voltage), True
            return
        miss = self._miss(origin, date, voltage, origin, voltage)
        agrees, last = -inf < miss <= 0.0, self._agreed_at[origin]
        if agrees and any(last < self._missed_at[far] <= date for far in self._at_odds):
            self.summoned_at = max(self.summoned_at, date)  # only then does that witness count
        self._agreed_at[origin] = date if agrees else i64(NEVER)
        if self._meter is not None:
            self._meter.compare(origin, date, voltage)
        if miss > 0.0:
            self._doubt(date, origin)
            self._at_odds.setdefault(origin, date)
            self._any_at_odds = True
            self._missed_at[origin] = max(self._missed_at[origin], date)
        else:
            self._note_side(origin, date, miss)
            self._clear(origin)

    def _note_side(self, far: i64, date: i64, miss: float) -> None:
        """A fault at the edge of the room keeps Ohm's law now and then, but not by this much."""
        if -inf < miss <= -self._grid.make(far).accuracy.voltage_tolerance(1.0):
            self._sided_at[far] = max(self._sided_at[far], date)

    def _watch_beyond(self, witness: Reading) -> None:
        """While another far end bears this node's voltage out, only a line's sensor can be off.

        A witness whose line has fallen idle takes nothing back, unless this voltage has moved.
        """
        if witness.origin not in self._witnesses:
            self._witness_from[witness.origin] = witness.date
        if not self._outvoted:
            self._witnesses.pop(witness.origin, None)
        if max(self._agreed_at) > witness.date - READING_LIFE_ROUNDS:
            return
        earlier, at = self._witnesses.get(witness.origin), self._sensors.voltage_at
        stands = earlier is not None and abs(at(witness.date) - at(earlier.date)) <= NEWS_VOLTAGE
        for far in self._grid.wired[witness.origin]:
            if far in self._at_odds:
                voltage, room = _seen_by(self._grid, witness, far)
                miss = self._miss(far, witness.date, voltage, witness.origin, witness.voltage)
                if miss > room or (stands and room == inf):
                    self._witnesses[witness.origin] = witness
                    self._mine_until = NEVER

    def _miss(self, far: i64, date: i64, voltage: float, reader: i64, read: float) -> float:
        """How far beyond the room of Ohm's law a far end's voltage is, or -inf if no line shows.

        The voltage rests on the voltmeter of ``reader``, which ``read`` so.
        """
        sensors, mine, miss = self._sensors, self._site.make.accuracy, -inf
        theirs = self._grid.make(reader).accuracy
        for place, line in self._lines_to[far]:
            if sensors.has_sample(date) and flows(mine, current := sensors.line_at(date, place)):
                near = sensors.voltage_at(date)
                room = ohm_room(mine, theirs, line.resistance, current, near, read)
                room += sensors.inductive_drop(date, place)
                miss = max(miss, abs(near - line.resistance * current - voltage) - room)
        return miss
