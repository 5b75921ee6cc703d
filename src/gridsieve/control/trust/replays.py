"""What a node has said and heard, so that it knows a neighbor's old message under a new date.

A message that is played again whole follows from itself. But its working gives old words of the
receiver a new date, and no honest node misquotes. That is the proof, if the receiver is honest.

If it is the receiver's own host that replays, honest neighbors quote just such words. So a node
acts only on a sign that the fault is not its own, and none of these can come from an honest node
that has heard what all the others heard:

- the message does not fit its own gate, or does not continue from the sender's last, or from
  that of its last beat;
- it repeats another round's message, which had a noisy sample or was not at rest;
- another message quotes that very round truly, before it or after it;
- the quote's age is not the one in the datagram's lease.

A node that has restarted does not know its older words. It takes any false quote for those, if the
message does not fit its own gate.

A message may quote nobody, as the first after a start does. Then it must repeat another round's
message, and show one more thing that false readings cannot give. A spoof breaks with its last
message as it starts and ends, and without noise it may repeat itself too. So it takes:

- a break with the last message, where the sample is sound and noisy, and so never comes twice;
- a break with the last message, although it is that very message once more; or
- a new gate that is not the one that its figures give.
"""

from math import isnan, nan
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import AGE, JOINING, MOST_NEIGHBORS, NODE, SHARE, VOLTAGE, Message
from gridsieve.control.params import AWAIT_RECORDS_ROUNDS, NEVER
from gridsieve.control.site import Site
from gridsieve.control.trust.gate import Gate

_KEPT_ROUNDS: Final = 1024
_QUOTED_ROUNDS: Final = 64  # over the age of any quote in a timely message
_TRULY: Final = 1 << MOST_NEIGHBORS
_ROUNDING: Final = 1e-14  # by which estimates may move at rest


@final
class Speaker:
    """One neighbor's own words."""

    def __init__(self, noisy: bool) -> None:
        self._noisy = noisy
        self._heard = vec[float]([nan] * _KEPT_ROUNDS)  # by the date of the sample
        self._incarnation: i64 = 0
        self._serial: i64 = NEVER
        self._estimates = self._words = self._step = 0.0
        self._beat: i64 = NEVER  # the last whose message it has heard in that incarnation
        self._beat_estimates = 0.0

    def note(self, message: Message) -> None:
        self._heard[message.sensed_at % _KEPT_ROUNDS] = _words(message)
        if not message.flags & JOINING:
            self._estimates = message.est_voltage + message.est_share
            if message.beat() != message.beat(earlier=1):
                self._beat, self._beat_estimates = message.beat(), self._estimates
            elif message.incarnation != self._incarnation:
                self._beat = NEVER
            self._incarnation, self._serial = message.incarnation, message.serial
            self._words, self._step = _words(message), _step(message)

    def forget(self) -> None:
        """Its last message may have been malware's, from which no honest one continues."""
        self._serial = self._beat = NEVER

    def contradicts_itself(self, message: Message) -> bool:
        return self._breaks_off(message) or (not message.flags and self._repeats(message))

    def jumps_back(self, message: Message, gate: Gate) -> bool:
        if message.flags & JOINING:
            return False
        if self._noisy and not message.flags:
            return self._breaks_off(message) and self._times_heard(message) > 0
        stutters = self._words == _words(message) and self._step == _step(message)
        if stutters and self._breaks_off(message):
            return True
        return not message.quote_count and gate.misfits(message) and self._times_heard(message) > 0

    def _breaks_off(self, message: Message) -> bool:
        if message.incarnation != self._incarnation:
            return False
        if message.serial == self._serial + 1:
            return message.last_voltage + message.last_share != self._estimates
        follows_beat = message.beat(earlier=1) == self._beat and not isnan(message.beat_estimates)
        return follows_beat and message.beat_estimates != self._beat_estimates

    def _times_heard(self, message: Message) -> i64:
        """Under other dates."""
        words = _words(message)
        now = self._heard[message.sensed_at % _KEPT_ROUNDS] == words
        return _count(self._heard, words) - i64(now)

    def _repeats(self, message: Message) -> bool:
        """Without noise, an honest node repeats itself at rest, or in a cycle again and again."""
        times = self._times_heard(message)
        return times > 0 if self._noisy else times == 1 and _step(message) > _ROUNDING


@final
class ReplayScreen:
    """A sum of estimates stands for them."""

    def __init__(self, site: Site, gate: Gate) -> None:
        self._me, self._gate = float(site.index), gate
        self._speakers = [
            Speaker(site.grid.make(node).accuracy.voltage_jitters) for node in site.neighbors
        ]
        self._said = vec[float]([nan] * _KEPT_ROUNDS)
        self.has_misquoted = False  # the last message did, without a second sign
        self.exposed: i64 = 0  # the slots whose misquotes a later message has contradicted
        self._first_said_at: i64 = NEVER
        # The last few rounds, each followed by how it was quoted: a bit for each slot that gave it
        # old words, and one if anybody gave it the true ones.
        self._quoted = vec[i64]([0 if at % 2 else NEVER for at in range(2 * _QUOTED_ROUNDS)])

    def say(self, sent: Message) -> None:
        if self._first_said_at == NEVER:
            self._first_said_at = sent.round
        at = 2 * (sent.round % _QUOTED_ROUNDS)
        self._quoted[at], self._quoted[at + 1] = sent.round, 0
        self._said[sent.round % _KEPT_ROUNDS] = sent.est_voltage + sent.est_share

    def forget(self, slot: i64) -> None:
        self._speakers[slot].forget()

    def hear(self, slot: i64, message: Message, lease: i64) -> bool:
        """Note a message. True if it is an old one, dated anew."""
        speaker = self._speakers[slot]
        self.has_misquoted = self._misquotes(slot, message)
        if self.has_misquoted and (
            self._gate.misfits(message)
            or speaker.contradicts_itself(message)
            or self._is_contradicted(slot)
            or self._belies(lease, message)
        ):
            return True
        if speaker.jumps_back(message, self._gate):
            return True
        speaker.note(message)
        return False

    def _misquotes(self, slot: i64, message: Message) -> bool:
        """Whether it quotes this node's words of another round."""
        for place in range(message.quote_count):
            if message.of_quote(place, NODE) != self._me:
                continue
            round = message.round - i64(message.of_quote(place, AGE))
            at = 2 * (round % _QUOTED_ROUNDS)
            if self._quoted[at] == round:
                quote = message.of_quote(place, VOLTAGE) + message.of_quote(place, SHARE)
                if quote == self._said[round % _KEPT_ROUNDS]:
                    misquoters = self._quoted[at + 1] & ~_TRULY
                    if misquoters and _count(self._said, quote) == 1:
                        self.exposed |= misquoters
                    self._quoted[at + 1] |= _TRULY
                elif _count(self._said, quote) or self._may_be_forgotten(message):
                    self._quoted[at + 1] |= 1 << slot
                    return True
        return False

    def _belies(self, lease: i64, message: Message) -> bool:
        """An honest node quotes the very message that its lease names."""
        for place in range(message.quote_count):
            if lease > 0 and message.of_quote(place, NODE) == self._me:
                return max(message.of_quote(place, AGE), 0.0) != float(lease - 1)
        return False

    def _may_be_forgotten(self, message: Message) -> bool:
        began = self._first_said_at
        restarted = began > AWAIT_RECORDS_ROUNDS and message.round - began < _KEPT_ROUNDS
        return restarted and self._gate.misfits(message)

    def _is_contradicted(self, slot: i64) -> bool:
        """If this node has said the same twice, even a replayer may quote it truly."""
        for at in range(i64(_QUOTED_ROUNDS)):
            round, how = self._quoted[2 * at], self._quoted[2 * at + 1]
            disputed = how & _TRULY != 0 and how >> slot & 1 != 0
            if disputed and _count(self._said, self._said[round % _KEPT_ROUNDS]) == 1:
                return True
        return False


def _count(values: vec[float], value: float) -> i64:
    times: i64 = 0
    for each in values:
        times += i64(each == value)
    return times


def _words(message: Message) -> float:
    estimates = message.est_voltage + message.est_share
    return message.voltage + message.share + estimates + message.setpoint_after


def _step(message: Message) -> float:
    """By how much its estimates moved."""
    step = abs(message.est_voltage - message.last_voltage)
    return step + abs(message.est_share - message.last_share)
