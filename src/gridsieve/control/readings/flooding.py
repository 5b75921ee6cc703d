"""Signing this node's readings, checking the others', and passing each on to every neighbor.

Of an origin's readings, the one of the greatest turn stands. Two different ones for one turn void
its entry until the next. Both are passed on, a third is dropped unchecked, and nobody is accused.
So whatever order readings come in, connected nodes end with the same board.

Each change gets the next number in a log. A datagram covers a stretch of that log, and one receipt
on each link says how much of it the neighbor has without a gap. What a link has never carried goes
ahead of that stretch, in the order in which its origins first had news.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.params import (
    BEAT_ROUNDS,
    CHECKS_PER_ROUND,
    FLOOD_ROUNDS,
    HEARTBEAT_ROUNDS,
    NEVER,
    READING_LIFE_ROUNDS,
    RESEND_AT_REST_ROUNDS,
    RESEND_ROUNDS,
    TURNS_AHEAD,
)
from gridsieve.control.readings.board import Board
from gridsieve.control.readings.queue import NodeQueue
from gridsieve.control.readings.reading import (
    DATE,
    DROPS,
    FROZEN,
    GENERATION,
    READING_WORDS,
    SHARE,
    TURN,
    VOLTAGE,
    Reading,
    are_copies,
    copy_row,
    doubts_in,
    in_turn,
    is_heartbeat,
    is_news,
    is_on_beat,
    opened_in,
    origin_in,
    reading_at,
    say_the_same,
    sign_reading,
    with_drop,
)
from gridsieve.control.sensing.doubts import Doubts
from gridsieve.control.sensing.ohm import flows
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.site import Site, place_of
from gridsieve.control.wire.frame import WORD_BYTES, Frame
from gridsieve.control.wire.keys import Keyring
from gridsieve.control.wire.packet import Packet
from gridsieve.control.wire.seal import note_signature

_NOBODY: Final = 0
_NO_TURN: Final = -1


@final
@mypyc_attr(acyclic=True)
class Origin:
    """What is held of one node's readings. Sets of neighbors have a bit for each slot.

    It has two rows side by side: one for the reading that stands, and one for the next to wait in.
    """

    def __init__(self, index: i64) -> None:
        self.row = 2 * READING_WORDS * index  # where the one that stands is
        self.turn: i64 = _NO_TURN  # and its turn
        self.number: i64 = 0  # its place in the log
        self.holders: i64 = _NOBODY  # those known to have what stands
        self.news_for: i64 = _NOBODY  # those in whose queue it is
        self.carried_in: i64 = 0  # the last datagram
        self.relays: i64 = _NOBODY  # those who handed in the one that waits
        self.unchecked = False  # one does
        self.queued = False  # for a check
        self.two_faced = False  # there is a second reading for the standing one's turn

    @property
    def index(self) -> i64:
        return self.row // (2 * READING_WORDS)

    @property
    def spare_row(self) -> i64:
        return self.row ^ READING_WORDS


@final
class Receipts:
    """How far the logs have got over one link."""

    def __init__(self, incarnation: i64, size: i64, pressing: i64) -> None:
        self.incarnation = incarnation  # the neighbor's
        self.received: i64 = 0  # of its log
        self.acknowledged: i64 = 0  # of this node's log
        self.sent: i64 = 0
        self.pressing = pressing  # the link must not rest until it is acknowledged so far
        self.drained = True  # the last datagram reached the end of the log
        self.progress_at: i64 = 0
        self.news = NodeQueue(size)  # origins with a reading that this link has yet to carry


@final
class Flooding:
    def __init__(
        self,
        site: Site,
        incarnation: i64,
        keyring: Keyring,
        sensors: Sensors,
        doubts: Doubts,
        board: Board,
    ) -> None:
        size = site.grid.size
        self.mine: Reading | None = None  # this node's own, that stands
        self.forgeries: list[tuple[int, Reading]] = []  # with each relay's slot; to be taken away
        self.frozen = False  # its disk forbids this node to move
        self.is_hurried = False  # readings wait for a full round here, and so not for a beat too
        self._site = site
        self._incarnation = incarnation
        self._keyring = keyring
        self._sensors = sensors
        self._doubts = doubts
        self._board = board
        self._origins = [Origin(index) for index in range(size)]
        self._rows = vec[float]([0.0] * (3 * READING_WORDS * size))  # the last are second readings
        self._signed = Frame(WORD_BYTES * READING_WORDS)  # the one that is being checked
        self._receipts = [Receipts(0, size, 0) for _ in site.neighbors]
        self._neighbors = vec[i64](site.neighbors)
        self._queue = NodeQueue(size)  # for a check
        self._datagrams: i64 = 0  # that it has filled
        # An item is a number, with its origin in the low byte. That origin's next voids it.
        self._log = vec[i64]([0] * (2 * size))
        self._logged: i64 = 0  # items
        self._last_number: i64 = 0
        self._spent_turn: i64 = NEVER
        self._even_at: i64 = 0
        self._news_at: i64 = NEVER  # the date of the last that it signed
        self._unions: i64 = 0  # the board's, when it last signed
        self._restless = False  # news comes more often than heartbeats, which then need no beat
        # At the island's start all have news at once, and time to spare. They sign in the order
        # of their turns, and once more when the voltage is restored, before any borrows a turn.
        spread = min(site.grid.patience_rounds, site.grid.turn_rounds)
        self._signs_from = spread - site.index * spread // site.grid.size
        self._borrows_from = 2 * spread
        # A heartbeat of up to this age still crosses the island in time, at a beat for each link.
        self._idle_age = FLOOD_ROUNDS - BEAT_ROUNDS * site.grid.hops_across(site.index)

    def has_heard(self, node: i64) -> bool:
        return self._origins[node].turn != _NO_TURN

    def date_of(self, node: i64) -> i64:
        return i64(self._rows[self._origins[node].row + DATE])

    def standing(self, node: i64) -> Reading | None:
        row = self._origins[node].row
        return reading_at(self._rows, row, self._site.grid) if self.has_heard(node) else None

    def forfeit_turns(self, round: i64) -> None:
        """After a restart, any turn that was open may have been spent."""
        self._spent_turn = self._site.grid.turn(self._site.index, round - 1) + TURNS_AHEAD
        self._signs_from = self._borrows_from = NEVER

    def forget(self, round: i64, node: i64) -> None:
        """The node has a new key, which voids all that its old one signed and acknowledged."""
        origin = self._origins[node]
        origin.turn, origin.two_faced, origin.unchecked = _NO_TURN, False, False
        if node == self._site.index:
            self.mine = None
        self._board.expect(node, round)
        for slot, neighbor in enumerate(self._site.neighbors):
            if node in (neighbor, self._site.index):
                self._start_over(slot, 0)
                self.forgeries = [each for each in self.forgeries if each[0] != slot]
                for other in self._origins:
                    other.relays &= ~(1 << slot)

    def meet(self, slot: i64, incarnation: i64) -> None:
        """A neighbor that has started again holds nothing."""
        if incarnation != self._receipts[slot].incarnation:
            self._start_over(slot, incarnation)

    def take_receipt(self, round: i64, slot: i64, packet: Packet) -> None:
        link = self._receipts[slot]
        current = packet.message.incarnation == link.incarnation
        news = link.acknowledged < packet.received <= self._last_number
        if current and news and packet.echo == self._incarnation:
            link.acknowledged, link.progress_at = packet.received, round

    def take_readings(self, round: i64, slot: i64, packet: Packet, frame: Frame) -> None:
        link = self._receipts[slot]
        gapless = packet.message.incarnation == link.incarnation and packet.after <= link.received
        for row in range(packet.rows):
            words, at = frame.words, packet.row_at(row)
            node = origin_in(words, at)
            generation = float(self._keyring.generations[node])
            if words[at + DATE] > float(round) or words[at + GENERATION] > generation:
                gapless = False  # so it will come again
            elif words[at + GENERATION] == generation and node != self._site.index:
                self._offer(round, slot, self._origins[node], words, at)
        if gapless:
            link.received = max(link.received, packet.upto)

    def check_some(self, round: i64) -> None:
        """Check the readings that have waited longest."""
        checks: i64 = 0
        while self._queue.count and checks < CHECKS_PER_ROUND:
            origin = self._origins[self._queue.take()]
            origin.queued = False
            if origin.unchecked:
                self._check(round, origin)
                checks += 1

    def publish(self, round: i64, voltage: float, share: float, short_of_time: bool) -> None:
        """Sign this node's newest sample, if it is news or the last is old, and a turn is open.

        Beside a converter that does not follow, the others can leave the aim only by what their
        readings move it. So while shares stay uneven, no turn goes unused.
        When sections have joined, each one's old readings say nothing of the other's voltage.
        All islands start at once, so a node that is then short of time borrows no turn for news.
        """
        grid, me, date = self._site.grid, self._site.index, self._sensors.round
        last, doubts, opened = self.mine, self._doubts.mine(round), self._sensors.opened
        if not self._board.uneven:
            self._even_at = round
        news = last is not None and is_news(last, grid, date, voltage, share)
        if news and short_of_time and date < HEARTBEAT_ROUNDS:
            news = grid.turn(me, date) > self._spent_turn
        if last is not None and not (
            news
            or date - last.date >= HEARTBEAT_ROUNDS
            or (not self._restless and is_on_beat(grid, me, last.date, date))
            or last.date < self._doubts.summoned_at
            or (round - self._even_at > FLOOD_ROUNDS and grid.turn(me, date) > self._spent_turn)
            or opened != last.opened
            or self._unions != self._board.unions
            or self.frozen != (last.drops & FROZEN != 0)
            or (doubts is not last.doubts and doubts != last.doubts)
        ):
            return
        open_turn = grid.turn(me, date)
        turn = max(self._spent_turn + 1, open_turn)
        last_turn = open_turn + TURNS_AHEAD if date >= self._borrows_from else open_turn
        if turn <= last_turn and date >= self._signs_from:
            self._spent_turn, self._unions = turn, self._board.unions
            self._restless = news and date - self._news_at < HEARTBEAT_ROUNDS
            self._news_at = date if news else self._news_at
            key, generation = self._keyring.signing, self._keyring.generations[me]
            reading = sign_reading(
                key, grid, me, generation, turn, date, voltage, share, doubts, self.drops(), opened
            )
            note_signature(key, reading.signed)
            origin = self._origins[me]
            copy_row(reading.words, 0, self._rows, origin.spare_row)
            self._accept(round, origin, _NOBODY)
            self.mine = last if origin.two_faced else reading
        elif not self._board.entries[me].live:
            self._board.post(me, date, voltage, share, 0, voltage, share)  # unsigned, for now
            self._board.post_contacts(me, opened)

    def acknowledge(self, slot: i64, packet: Packet) -> None:
        link = self._receipts[slot]
        packet.echo, packet.received = link.incarnation, link.received

    def fill(self, round: i64, slot: i64, packet: Packet, frame: Frame) -> None:
        """Put in the receipt, and what the log has gained since the neighbor was last sent any."""
        link = self._receipts[slot]
        may_rest = packet.lease > 0 and link.acknowledged >= link.pressing
        patience: i64 = RESEND_AT_REST_ROUNDS if may_rest else RESEND_ROUNDS
        overdue = link.drained and round - link.progress_at >= patience
        if overdue and link.acknowledged < link.sent:
            link.pressing = max(link.pressing, link.sent)  # a loss has used up their time to wait
        if overdue or link.acknowledged >= link.sent:
            link.sent, link.progress_at = link.acknowledged, round
        self.acknowledge(slot, packet)
        packet.after = link.sent
        self._datagrams += 1
        while link.news.count and self._put(self._origins[link.news.first()], slot, packet, frame):
            self._origins[link.news.take()].news_for &= ~(1 << slot)
        at = self._first_logged_after(link.sent)
        while at < self._logged:
            origin = self._origins[self._log[at] & 255]
            if origin.number == self._log[at] >> 8:
                if not self._put(origin, slot, packet, frame):
                    break
                link.sent = origin.number
            at += 1
        link.drained = at == self._logged
        packet.upto = link.sent

    def is_behind(self, slot: i64) -> bool:
        """Whether the last datagram to this neighbor had no room for all that was due."""
        return not self._receipts[slot].drained

    def is_pressing(self, slot: i64) -> bool:
        """Whether the neighbor may lack a reading that cannot wait for the beat."""
        link = self._receipts[slot]
        return link.acknowledged < link.pressing or not link.drained

    def is_overdue(self, round: i64, slot: i64) -> bool:
        """Whether such a reading has had no room, or may have been lost."""
        link = self._receipts[slot]
        is_late = link.acknowledged < link.pressing and round - link.progress_at >= RESEND_ROUNDS
        return is_late or not link.drained

    def drops(self) -> i64:
        """What its lines say of their far ends, in case those nodes' own readings are lost."""
        grid, me, mine = self._site.grid, self._site.index, self._site.make.accuracy
        drops: i64 = FROZEN if self.frozen else 0
        for at, line in enumerate(grid.feeders[me]):
            for far in line.ends:
                current, place = self._sensors.lines[at], place_of(far, grid.wired[me])
                drops = with_drop(drops, place, line.resistance * current, flows(mine, current))
        return drops

    def _put(self, origin: Origin, slot: i64, packet: Packet, frame: Frame) -> bool:
        """Add what the neighbor may lack of this origin. False if there is no room for it."""
        lacks = origin.index != self._neighbors[slot] and not origin.holders >> slot & 1
        if lacks and origin.turn != _NO_TURN and origin.carried_in != self._datagrams:
            if not packet.has_room_for(2 if origin.two_faced else 1):
                return False
            origin.carried_in = self._datagrams
            self._carry(origin.row, packet, frame)
            if origin.two_faced:
                self._carry(self._second_row(origin), packet, frame)
        return True

    def _carry(self, row: i64, packet: Packet, frame: Frame) -> None:
        copy_row(self._rows, row, frame.words, packet.row_at(packet.rows))
        packet.rows += 1

    def _second_row(self, origin: Origin) -> i64:
        return READING_WORDS * (2 * len(self._origins) + origin.index)

    def _start_over(self, slot: i64, incarnation: i64) -> None:
        self._receipts[slot] = Receipts(incarnation, self._site.grid.size, self._last_number)
        for origin in self._origins:
            origin.holders &= ~(1 << slot)
            origin.news_for &= ~(1 << slot)

    def _offer(self, round: i64, slot: i64, origin: Origin, words: vec[float], at: i64) -> None:
        """Queue a reading for its check, if it is news."""
        rows, grid, turn = self._rows, self._site.grid, i64(words[at + TURN])
        if origin.unchecked and self._is_news(round, origin, turn, words, at):
            if are_copies(words, at, rows, origin.spare_row):
                origin.relays |= 1 << slot
                return
            self._check(round, origin)  # or a forgery could push it out unchecked
        if not self._is_news(round, origin, turn, words, at):
            stands = turn == origin.turn and not origin.two_faced
            if (
                stands
                and not origin.holders >> slot & 1
                and are_copies(words, at, rows, origin.row)
            ):
                origin.holders |= 1 << slot
        elif not in_turn(grid, origin.index, turn, i64(words[at + DATE])):
            self.forgeries.append((slot, reading_at(words, at, grid)))
        else:
            if not origin.queued:
                self._queue.add(origin.index)
            copy_row(words, at, rows, origin.spare_row)
            origin.queued, origin.unchecked, origin.relays = True, True, 1 << slot

    def _is_news(self, round: i64, origin: Origin, turn: i64, words: vec[float], at: i64) -> bool:
        """An old reading is still news while it could void one that counts."""
        if turn <= origin.turn:
            rivals = turn == origin.turn and not origin.two_faced
            return rivals and not say_the_same(words, at, self._rows, origin.row)
        return turn >= self._site.grid.turn(origin.index, max(i64(0), round - READING_LIFE_ROUNDS))

    def _check(self, round: i64, origin: Origin) -> None:
        origin.unchecked, signed = False, self._signed
        signed.words[0] = WORD_BYTES * READING_WORDS
        copy_row(self._rows, origin.spare_row, signed.words, 1)
        if self._keyring.is_signed_by(origin.index, signed):
            self._accept(round, origin, origin.relays)
            return
        forgery = reading_at(self._rows, origin.spare_row, self._site.grid)
        for slot in range(i64(len(self._receipts))):
            if origin.relays >> slot & 1:
                self.forgeries.append((slot, forgery))

    def _accept(self, round: i64, origin: Origin, holders: i64) -> None:
        """The reading in its spare row is truly signed."""
        rows, at, grid, sensors = self._rows, origin.spare_row, self._site.grid, self._sensors
        node, turn, date = origin.index, i64(rows[at + TURN]), i64(rows[at + DATE])
        voltage, share, drops = rows[at + VOLTAGE], rows[at + SHARE], i64(rows[at + DROPS])
        doubts, opened = doubts_in(rows, at, grid), opened_in(rows, at)
        self._doubts.watch_reading(node, date, voltage, doubts)
        self._doubts.watch_contacts(node, date, opened, doubts)
        if self._doubts.needs_witnesses():
            self._doubts.hear_witness(reading_at(rows, at, grid))
        follows = _NO_TURN < origin.turn < turn and not origin.two_faced
        is_idle = follows and is_heartbeat(rows, at, origin.row, grid)
        can_wait = is_idle and not self.is_hurried and round - date <= self._idle_age
        origin.two_faced = turn == origin.turn
        if origin.two_faced:
            copy_row(rows, at, rows, self._second_row(origin))
            origin.holders = _NOBODY
            self._board.void(node)
            self._doubts.disregard(node)
        else:
            origin.row, origin.turn, origin.holders = at, turn, holders
            my_voltage, my_share = sensors.steady_voltage_at(date), sensors.share_at(date)
            self._board.post(node, date, voltage, share, drops, my_voltage, my_share, round - date)
            self._board.post_contacts(node, opened)
        self._append_to_log(origin)
        for slot in range(i64(len(self._receipts))):
            if not (can_wait or origin.holders >> slot & 1):
                self._receipts[slot].pressing = origin.number
            if not origin.news_for >> slot & 1:
                origin.news_for |= 1 << slot
                self._receipts[slot].news.add(node)

    def _append_to_log(self, origin: Origin) -> None:
        log = self._log
        if self._logged == len(log):
            self._logged = 0
            for item in log:
                if self._origins[item & 255].number == item >> 8:
                    log[self._logged] = item
                    self._logged += 1
        self._last_number = origin.number = self._last_number + 1
        log[self._logged] = origin.number << 8 | origin.index
        self._logged += 1

    def _first_logged_after(self, number: i64) -> i64:
        at = max(self._logged - (self._last_number - number), i64(0))
        while at < self._logged and self._log[at] >> 8 <= number:
            at += 1
        return at
