"""A meter's check of its own voltmeter: of two ends that come to disagree, it blames who moved.

A meter has no droop line, and often too few far ends to outvote it. But a load moves its voltage
only through its lines: by a drop, which it measures, or by moving the far end. What is left is its
own move. This is a guess, which a far end can mislead by hiding a true move of its bus. So it makes
the meter `faulty`, but is not signed: no board leaves anybody out for it.
"""

from math import sqrt
from typing import Final, final

from mypy_extensions import i64

from gridsieve.control.params import (
    FAULT_VOLTAGE,
    FREE_ROUNDS,
    NEVER,
    NEWS_VOLTAGE,
    NOISE_SIGMAS,
    READING_LIFE_ROUNDS,
    TIMELY_ROUNDS,
)
from gridsieve.control.readings.reading import Reading, drop_at, is_measured
from gridsieve.control.sensing.ohm import drop_room, flows, ohm_room
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.site import Accuracy, Site, place_of

_PASSING_ROUNDS: Final = FREE_ROUNDS // 2  # in which the island undoes the sag of a load step
_MOST_REVERSALS: Final = 7  # of leaps in that time. A load that comes and goes makes two.
# A liar must hide as much to mislead a meter. The rest is for the island, which offsets a fault.
_LEAST_MOVE: Final = FAULT_VOLTAGE - 1.5 * NEWS_VOLTAGE


def _blur(accuracy: Accuracy) -> float:
    """The least change of a voltage that counts. A fixed error is no part of a change."""
    noise = NOISE_SIGMAS * sqrt(2.0) * accuracy.voltage_noise
    return max(noise + 2.0 * accuracy.voltage_rounding, NEWS_VOLTAGE)


@final
class Pair:
    """The voltages at a line's two ends, and the meter's current, of one date."""

    def __init__(
        self, date: i64, near: float, current: float, far: float, inductive: float
    ) -> None:
        self.date, self.near, self.current, self.far = date, near, current, far
        self.inductive = inductive  # the most that the line's inductance may add to its drop


@final
class End:
    """One far end of one line."""

    def __init__(self, site: Site, node: i64, place: i64, resistance: float) -> None:
        self.node, self.place, self._resistance = node, place, resistance
        self._mine, self._theirs = site.make.accuracy, site.grid.make(node).accuracy
        self._blur = max(_blur(self._mine), _blur(self._theirs))
        self._newest = self._anchor = Pair(NEVER, 0.0, 0.0, 0.0, 0.0)  # moves count from it
        self._anchored = False  # not while the fault is at the far end
        self._word = self._newest  # the newest of all, even if it was too unclear to blame anybody
        self._bore_out = False  # that agreed, and the two ends had moved alike
        self.disagreed_at: i64 = NEVER
        self.leapt_at: i64 = NEVER
        self._moved_at: i64 = NEVER  # along with the meter, and they have agreed ever since
        self._turn_rounds = site.grid.turn_rounds
        self._blamed = False  # the meter, which alone had moved when they disagreed
        self._blamed_at: i64 = NEVER
        self._back_at: i64 = NEVER  # when the meter was last near the anchor
        self._still_at: i64 = NEVER  # or else borne out
        self._lasted = False
        self._near = self._drop = 0.0  # in the meter's newest sample
        self._jumped_at: i64 = NEVER

    def forget(self) -> None:
        """The fault is at that end, until they agree again."""
        self._anchored = self._blamed = self._lasted = False

    def discredit(self) -> None:
        """The far end is known not to be healthy, so its word can begin no mark."""
        if not self._lasted:
            self.forget()

    def hear(self, now: Pair) -> None:
        """Take a pair that is too unclear to blame an end. It may still bear the meter out."""
        telling = not self._blamed and (self._anchored or now.inductive <= self._blur)
        self._note(now, telling and self._agrees(now) and self._moved_alike(now))

    def hear_late(self, now: Pair) -> None:
        """The meter has no sample of that date, as in a pause. So any move of this end counts."""
        moved = abs(now.far - self._anchor.far) > self._blur
        self._note(now, not self._blamed and self._anchored and moved)

    def compare(self, now: Pair) -> None:
        """A clear answer stands until they agree again, whatever the loads do next."""
        last, anchor, blur = self._newest, self._anchor, self._blur
        if now.date <= last.date:
            return
        self._newest = now
        agrees = self._agrees(now)
        mine, theirs = self._move_from(anchor, now.near, now.current), abs(now.far - anchor.far)
        alone = self._anchored and mine > 2.0 * theirs + blur
        alike = self._moved_alike(now)
        self._note(now, agrees and alike)
        if not agrees:
            self.disagreed_at, self._moved_at = now.date, NEVER
        elif last.date > NEVER and abs(now.far - last.far) > blur:
            self._moved_at = now.date
        if now.date == last.date + 1 and abs(now.far - last.far) > blur:
            self.leapt_at = now.date
        if self._blamed:
            if not agrees or (not alike and now.date - self.disagreed_at < FREE_ROUNDS):
                return
            self.forget()
        # A drift adds up only from an anchor that stays, so it takes a load to move that.
        drop = self._resistance * abs(now.current - anchor.current)
        loaded = drop > blur or theirs > max(blur, mine / 2.0)
        if not self._anchored:
            self._anchor, self._anchored = now, agrees or last.date == NEVER
        elif not agrees and theirs > mine + blur:
            self.forget()
        elif not agrees and alone:
            self._blamed = now.far != last.far  # or the far end may be stuck
            self._blamed_at = now.date
        elif (loaded and not alone) or (agrees and self._miss(now) < self._miss(anchor)):
            self._anchor = now

    def weigh_account(self, pair: Pair, far_drop: float) -> None:
        """A signed drop is rounded, so it cannot speak to a small miss."""
        miss, left = self._miss(pair), abs(pair.far - far_drop - pair.near)
        if miss > self._blur and left < miss / 2.0 and not self._agrees(pair):
            self.forget()

    def bears_out_until(self, round: i64, near: float, current: float) -> i64:
        """While the bus moves, a far end's word holds only for its own date."""
        if not self._bore_out:
            return NEVER
        is_still = self._move_from(self._word, near, current) <= self._blur
        return round if is_still else self._word.date

    def was_still(self, since: i64) -> bool:
        """A swinging far end may tell of it only once a turn, and one such word may not show it."""
        return max(self.leapt_at, self._moved_at + 2 * self._turn_rounds) < since

    def skip(self, rounds: i64) -> None:
        """The meter was paused so long. No far end could bear it out then, so no move lasted."""
        self._still_at += rounds

    def follow(self, round: i64, near: float, current: float, borne_until: i64) -> bool:
        """Take the meter's newest sample. True once a move for which it is blamed has lasted.

        A move that a far end has borne out is true until that end says otherwise.
        A silent far end cannot tell of a repair, so any jump since its last word may be one.
        """
        drop, heard_at = self._resistance * current, self._newest.date
        if max(abs(near - self._near), abs(drop - self._drop)) > NEWS_VOLTAGE:
            self._jumped_at = round
        self._near, self._drop = near, drop
        if self._blamed and heard_at < min(self._jumped_at, round - READING_LIFE_ROUNDS):
            self.forget()
        move = self._move_from(self._anchor, near, current)
        unshared = self._disputed() + max(self._move_from(self._word, near, current), 0.0)
        if move <= _LEAST_MOVE:
            self._back_at = self._still_at = round
        elif borne_until > self._back_at or unshared <= _LEAST_MOVE or self._has_strayed(move):
            self._still_at = round
        lasts = self._blamed and round - self._still_at >= _PASSING_ROUNDS
        self._lasted = lasts or (self._lasted and borne_until < round)
        return self._lasted and self.disagreed_at > NEVER

    def _disputed(self) -> float:
        """The most of the meter's move that the far end, by its newest word, has not made too."""
        word, anchor = self._word, self._anchor
        rise = (word.near - anchor.near) - (word.far - anchor.far)
        return abs(rise - self._resistance * (word.current - anchor.current)) + word.inductive

    def _has_strayed(self, move: float) -> bool:
        """Once the move that it was blamed for has passed, the meter's next is weighed afresh."""
        passed = self._blamed and self._back_at - self._blamed_at > _PASSING_ROUNDS
        return passed and abs(self._newest.far - self._anchor.far) > move + self._blur

    def _note(self, word: Pair, bears_out: bool) -> None:
        if word.date >= self._word.date:
            self._word, self._bore_out = word, bears_out

    def _moved_alike(self, now: Pair) -> bool:
        """Half a blur, so that noise cannot bridge this and a move of the meter alone."""
        mine = self._move_from(self._anchor, now.near, now.current)
        return not self._anchored or mine <= abs(now.far - self._anchor.far) + self._blur / 2.0

    def _agrees(self, pair: Pair) -> bool:
        room = ohm_room(
            self._mine, self._theirs, self._resistance, pair.current, pair.near, pair.far
        )
        return self._miss(pair) <= room + pair.inductive

    def _miss(self, pair: Pair) -> float:
        return abs(pair.near - self._resistance * pair.current - pair.far)

    def _move_from(self, then: Pair, near: float, current: float) -> float:
        return _own_move(self._mine, self._resistance, near - then.near, current - then.current)


def _own_move(accuracy: Accuracy, resistance: float, rise: float, more_current: float) -> float:
    """The least that the voltage has moved, whether or not the line's ammeter is right."""
    room = drop_room(accuracy, resistance, more_current)
    return min(abs(rise), abs(rise - resistance * more_current) - room)


@final
class MeterCheck:
    def __init__(self, site: Site, sensors: Sensors) -> None:
        grid = self._grid = site.grid
        self._me, self._accuracy = site.index, site.make.accuracy
        self._sensors, self._lines = sensors, grid.feeders[site.index]
        self._ends = [
            End(site, far, place, line.resistance)
            for place, line in enumerate(self._lines)
            for far in line.ends
        ]
        self._leap = _blur(self._accuracy)
        self._reversals = [NEVER] * _MOST_REVERSALS  # the rounds of the last few
        self._rising = False  # in its last leap
        self._noisy = False
        self._round: i64 = NEVER
        self._doubted_at: i64 = NEVER
        self._failed_at: i64 = NEVER

    def compare(self, node: i64, date: i64, voltage: float) -> None:
        """Take a far end's voltage."""
        sensors = self._sensors
        for end in self._ends:
            if end.node != node or date > sensors.judged_until:
                continue
            if not sensors.has_sample(date):
                end.hear_late(Pair(date, sensors.voltage, sensors.lines[end.place], voltage, 0.0))
            elif (pair := self._pair(end, date, voltage)).inductive > self._leap:
                end.leapt_at = max(end.leapt_at, date)  # the line says little of either end
                end.hear(pair)
            elif flows(self._accuracy, pair.current) or self._only_line_is_closed(date):
                end.compare(pair)
            else:
                end.hear(pair)

    def hear_account(self, reading: Reading) -> None:
        """A far end whose own drop bears this voltage out differs only on the line's current.

        A broken voltmeter here does not do that, but a liar that makes its readings fit does.
        """
        for end in self._ends:
            if end.node == reading.origin and self._sensors.has_sample(reading.date):
                place = place_of(self._me, self._grid.wired[end.node])
                if is_measured(reading.drops, place):
                    pair = self._pair(end, reading.date, reading.voltage)
                    end.weigh_account(pair, drop_at(reading.drops, place))

    def note_doubt(self, date: i64) -> None:
        """A far end has signed that it doubts this meter."""
        self._doubted_at = max(self._doubted_at, date)

    def forget(self, node: i64) -> None:
        """The fault is at that end."""
        for end in self._ends:
            if end.node == node:
                end.forget()
                end.disagreed_at = self._doubted_at = NEVER

    def discredit(self, named: list[bool]) -> None:
        """Take, by node, whom the others' doubts have named."""
        for end in self._ends:
            if named[end.node]:
                end.discredit()

    def note_reinstatement(self, node: i64) -> None:
        """Malware may have made up a dispute, so that renews no mark until it is heard anew."""
        for end in self._ends:
            if node in (self._me, end.node):
                end.disagreed_at = self._doubted_at = NEVER

    def fails(self, date: i64) -> bool:
        round = self._sensors.round
        if round > self._round and self._ends:
            if self._round > NEVER and round - self._round > TIMELY_ROUNDS:
                for end in self._ends:
                    end.skip(round - self._round - 1)
            self._round = round
            if self._has_moved(round) | self._is_noisy(round):
                self._failed_at = round
        return date - self._failed_at < FREE_ROUNDS

    def _only_line_is_closed(self, date: i64) -> bool:
        contacts, breaker = self._grid.contacts[self._me], self._lines[0].breaker
        if len(self._lines) > 1 or breaker not in contacts:
            return False
        return not self._sensors.opened_at(date) >> place_of(breaker, contacts) & 1

    def _pair(self, end: End, date: i64, far: float) -> Pair:
        sensors, line = self._sensors, end.place
        near, current = sensors.voltage_at(date), sensors.line_at(date, line)
        return Pair(date, near, current, far, sensors.inductive_drop(date, line))

    def _has_moved(self, round: i64) -> bool:
        """While another far end bears its voltage out, the first one has hidden a true move."""
        near, lines, moved = self._sensors.voltage, self._sensors.lines, False
        borne_until: i64 = NEVER
        for end in self._ends:
            borne_until = max(borne_until, end.bears_out_until(round, near, lines[end.place]))
        for end in self._ends:
            moved |= end.follow(round, near, lines[end.place], borne_until)
        return moved

    def _is_noisy(self, round: i64) -> bool:
        """Whether its voltage keeps leaping back and forth by itself, and a far end disputes it."""
        sensors = self._sensors
        if sensors.has_sample(round - 1):
            rise = sensors.voltage - sensors.voltage_at(round - 1)
            leaps = (rise > 0.0) != self._rising
            for place, line in enumerate(self._lines):
                more = sensors.lines[place] - sensors.line_at(round - 1, place)
                leaps &= _own_move(self._accuracy, line.resistance, rise, more) > self._leap
            if leaps:
                self._rising, self._reversals = rise > 0.0, [*self._reversals[1:], int(round)]
        since = self._reversals[0]
        disputed_at = max([self._doubted_at, *[end.disagreed_at for end in self._ends]])
        disputed = disputed_at >= since - _PASSING_ROUNDS
        starts = disputed and all(end.was_still(since) for end in self._ends)
        self._noisy = round - since <= _PASSING_ROUNDS and (self._noisy or starts)
        return self._noisy
