"""When a link may rest: a node that has nothing new for a neighbor sends only on its beat.

Each datagram may carry a *lease*, which names the newest message that its sender holds of the
receiver. A node skips a datagram only while that message is timely and still says what a new one
would. So after any news, and after losses, it sends in every round until it has been heard.
"""

from math import nan
from typing import final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.message import Message
from gridsieve.control.params import (
    GATE_DRIFT,
    GATE_SHARE,
    GATE_VOLTAGE,
    LEASE_ROUNDS,
    NEVER,
    NEWS_VOLTAGE,
    NOISE_SIGMAS,
    STILL_SHARE,
    STILL_VOLTAGE,
    UNSEEN_SHARE,
)
from gridsieve.control.site import Site
from gridsieve.control.wire.packet import Packet


@final
class Rest:
    def __init__(self, site: Site, is_possible: bool) -> None:
        # Behind voltmeters whose steps are as large as news, a still sample does not show rest.
        self.is_possible = is_possible and 2.0 * site.grid.accuracy.voltage_rounding < NEWS_VOLTAGE
        self.is_on_beat = False
        self._still_sample = UNSEEN_SHARE + 2.0 * NOISE_SIGMAS * site.make.accuracy.current_noise
        self._held = vec[i64]([NEVER] * len(site.neighbors))  # by slot: the round in its lease
        self._stirring: i64 = 0  # the slots of the neighbors that have news
        self._round: i64 = NEVER
        self._beat: i64 = NEVER  # the last that it has served
        self._beat_estimates = nan
        self._flagged_at: i64 = NEVER
        self._news_at: i64 = NEVER
        # What it said on that beat, or with any news since.
        self._state: i64 = 0
        self._est_voltage = self._est_share = self._share = 0.0

    def take_lease(self, slot: i64, packet: Packet, is_for_this_life: bool) -> None:
        """From a neighbor's newest datagram."""
        is_given = is_for_this_life and packet.lease > 0
        self._held[slot] = packet.message.round - packet.lease + 1 if is_given else i64(NEVER)
        self._stirring = self._stirring & ~(i64(1) << slot) | i64(packet.has_news) << slot

    def forget(self, slot: i64) -> None:
        self._held[slot] = NEVER

    def follow(self, message: Message, offered: i64, lean: bool) -> bool:
        """Tie this round's message to the last beat's, and say whether it is news.

        ``offered`` has the slots whose gates it passes. A ``lean`` round leaves a beat to the next.
        """
        self._round = round = message.round
        beat, message.beat_estimates = message.beat(), self._beat_estimates
        if self.is_possible and beat != message.beat(earlier=1):
            self._beat_estimates = message.est_voltage + message.est_share
        self.is_on_beat = beat != self._beat and not lean
        if message.flags:
            self._flagged_at = round
        state = offered << 3 | i64(message.steering) << 2
        state |= i64(message.at_floor) << 1 | i64(message.at_ceiling)
        is_news = state != self._state or self._has_moved(message)
        if is_news:
            self._news_at = round
        if is_news or self.is_on_beat:
            self._state, self._share = state, message.share
            self._est_voltage, self._est_share = message.est_voltage, message.est_share
        if self.is_on_beat:
            self._beat = beat
        return is_news

    def is_leased(self, slot: i64) -> bool:
        """Whether the neighbor can do without this round's message."""
        held = self._held[slot]
        is_timely = self._round - held < LEASE_ROUNDS
        return is_timely and held > self._flagged_at

    def is_due(self, slot: i64) -> bool:
        """On the beat, and while either end has news."""
        is_stirring = self._stirring >> slot & 1 != 0
        return self.is_on_beat or is_stirring or self._held[slot] < self._news_at

    def _has_moved(self, message: Message) -> bool:
        """Estimates that are far from their aims count too: they make the gate wide, and then only
        a neighbor's unbroken messages show a leap of its estimates."""
        return (
            abs(message.est_voltage - self._est_voltage) > STILL_VOLTAGE
            or abs(message.est_share - self._est_share) > STILL_SHARE
            or abs(message.share - self._share) > self._still_sample
            or abs(message.input_voltage - message.est_voltage) > GATE_DRIFT * GATE_VOLTAGE
            or abs(message.aim_share - message.est_share) > GATE_DRIFT * GATE_SHARE
        )


def lease_on(theirs: Message, round: i64) -> i64:
    """One more than the age of the message that this node holds, or 0 if that is too old."""
    age = max(round - theirs.round, i64(0))
    return age + 1 if age < LEASE_ROUNDS else i64(0)
