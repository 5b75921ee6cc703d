"""Loss, delay spikes, duplicates, cuts and bad links, applied by the sender.

Each direction of each link has its own stream of draws, and uses the same three every round
whether or not anything is sent. The weather of a round therefore depends on the seed alone:
events, restarts, skipped rounds and the choice of engine do not shift it.
"""

from __future__ import annotations

import math
from heapq import heappop, heappush
from typing import TYPE_CHECKING, Final, final

from librt.random import Random
from librt.vecs import vec
from mypy_extensions import i64, u8

from gridsieve.control.wire.frame import Frame
from gridsieve.faults.delays import DelayLine
from gridsieve.faults.seeds import derive
from gridsieve.system.rounds import CONNECTS_ROUNDS, NEVER

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Scenario

NO_LIE: Final = -1
_HARMLESS_ROUNDS: Final = 10  # a delay or gap of up to this is no fault
_EPOCH: Final = 256  # streams are seeded afresh this often, so that a restart need not replay all
_FORECAST_ROUNDS: Final = 48  # drawn at once, so that the others need not touch the streams
# The bits of a datagram's fate.
_LOST: Final = 1
_DOUBLED: Final = 2
_SPIKED: Final = 4
_SLOW: Final = 8  # its link has a steady delay
_SPENT: Final = 16  # malware may send several in a round


def rounds_of(delay_ms: float, round_ms: float) -> int:
    """The whole rounds that a delay adds. 0.3 ms is three rounds of 0.1, whatever floats say."""
    return math.ceil(min(delay_ms / round_ms, 1e15) - 1e-9)


def _covers(event: Event, sender: str, receiver: str) -> bool:
    sends, receives = sender in event.nodes, receiver in event.nodes
    if event.do == "cut":
        return sends != receives and (sends or not event.one_way)
    named = (sender, receiver) in event.links or (receiver, sender) in event.links
    return sends or receives or named


@final
class Direction:
    """One direction of one link."""

    def __init__(self, scenario: Scenario, sender: str, receiver: str) -> None:
        self.sender = sender
        self.receiver = receiver
        self.events: dict[int, Event] = {}  # those in force
        self.seed: i64 = derive(scenario.seed, sender, "weather", receiver)
        self.random = Random(self.seed)
        self.extra = Random(derive(scenario.seed, sender, "extra weather", receiver))
        # Set by the events in force.
        self.cut = False
        self.loss = 0.0
        self.delay: i64 = 0
        self.spike_delay: i64 = 0
        self._spike_rate = float(scenario.network.spike_rate)
        self._spike_rounds: i64 = scenario.network.spike_rounds
        self._duplicate = float(scenario.network.duplicate)
        self._undrawn: i64 = 0  # the round that the stream has reached
        self._spike_until: i64 = 0
        self._restored = {sender: -1, receiver: -1}  # the round of each end's last `restore`

    def apply_events(self, scenario: Scenario) -> None:
        """Of overlapping link events, the worst loss counts and the delays add up."""
        links = [event for event in self.events.values() if event.do == "link"]
        losses = [event.loss for event in links if event.loss is not None]
        delay_ms = math.fsum([event.delay_ms for event in links])
        self.cut = len(links) < len(self.events)
        self.loss = float(max(losses) if losses else scenario.network.loss)
        self.delay = rounds_of(delay_ms, scenario.round_ms)
        self.spike_delay = rounds_of(delay_ms + scenario.network.spike_ms, scenario.round_ms)

    def end_cuts(self, order: Event) -> None:
        """Those of the nodes that it names, from up to its round, with no end of their own."""
        for end in self._restored.keys() & order.nodes:
            self._restored[end] = max(self._restored[end], order.at)
        for key, event in list(self.events.items()):
            is_endless = event.do == "cut" and event.until is None
            if is_endless and event.at <= order.at and self._cut_end(event) in order.nodes:
                del self.events[key]

    def has_ended(self, event: Event) -> bool:
        """Whether it is a cut that has come only after the `restore` which was to end it."""
        is_endless = event.do == "cut" and event.until is None
        return is_endless and event.at < self._restored[self._cut_end(event)]

    def _cut_end(self, cut: Event) -> str:
        return self.sender if self.sender in cut.nodes else self.receiver

    def draw(self, round: i64) -> i64:
        """The fate of a round's first datagram, under the events that are now in force."""
        earliest: i64 = max(0, round - self._spike_rounds)  # a spike from then may still be on
        earliest -= earliest % _EPOCH
        if not earliest <= self._undrawn <= round:
            self._undrawn, self._spike_until = earliest, 0
        fate: i64 = 0
        for drawn in range(self._undrawn, round + 1):
            if drawn % _EPOCH == 0:
                self.random.seed(self.seed + drawn)
            if self.random.random() < self._spike_rate:
                self._spike_until = drawn + self._spike_rounds
            fate = self.toss(self.random)
        self._undrawn = round + 1
        return fate | _SPIKED if round < self._spike_until else fate

    def toss(self, random: Random) -> i64:
        """All of a fate but the spike."""
        fate: i64 = 0
        if random.random() < self.loss or self.cut:
            fate |= _LOST
        if random.random() < self._duplicate:
            fate |= _DOUBLED
        return fate | _SLOW if self.delay else fate


def can_spike_long(scenario: Scenario) -> bool:
    network = scenario.network
    delay = rounds_of(network.spike_ms, scenario.round_ms)
    if any(event.do == "link" and event.delay_ms for event in scenario.events):
        delay += CONNECTS_ROUNDS
    return network.spike_rate > 0 and network.spike_rounds > 0 and delay >= _HARMLESS_ROUNDS


def long_spikes(scenario: Scenario, sender: str, receiver: str, end: i64) -> list[tuple[int, int]]:
    """The spans in which spikes keep a sender's word from its receiver for over 10 rounds.

    These are the draws of ``Weather``. A span ends when the last datagram that it delays is due.
    """
    network = scenario.network
    seed: i64 = derive(scenario.seed, sender, "weather", receiver)
    random, rate = Random(seed), float(network.spike_rate)
    spikes: list[list[int]] = []
    for round in range(end):
        if round % _EPOCH == 0:
            random.seed(seed + round)
        if random.random() < rate:
            if not spikes or spikes[-1][1] < round:
                spikes.append([round, round])
            spikes[-1][1] = round + network.spike_rounds
        random.random()
        random.random()
    links = [one for one in scenario.events if one.do == "link" and _covers(one, sender, receiver)]
    spans = []
    for first, stop in spikes:
        delay = max(_spike_delay(scenario, links, at) for at in range(first, stop))
        if delay >= _HARMLESS_ROUNDS and max(delay, stop - first) > _HARMLESS_ROUNDS:
            spans.append((first, stop + delay))
    return spans


def _spike_delay(scenario: Scenario, links: list[Event], round: int) -> int:
    """With the link's steady delay, unless that alone keeps it from connecting."""
    steady_ms = math.fsum([event.delay_ms for event in links if event.active(round)])
    if rounds_of(steady_ms, scenario.round_ms) > CONNECTS_ROUNDS:
        steady_ms = 0.0
    return rounds_of(steady_ms + scenario.network.spike_ms, scenario.round_ms)


@final
class Weather:
    """The weather on all that one node sends. Each round: ``begin``, then ``send``."""

    def __init__(self, scenario: Scenario, sender: str, receivers: list[str]) -> None:
        self.out: list[tuple[int, bytes]] = []  # slot and datagram, to leave in this round
        self.lies: list[tuple[int, int]] = []  # event and slot of each lie among them
        self._scenario = scenario
        self._rounds: i64 = scenario.rounds
        self._directions = [Direction(scenario, sender, receiver) for receiver in receivers]
        self._round: i64 = -1
        self._fates = vec[u8]([0] * (_FORECAST_ROUNDS * len(receivers)))  # by round and slot
        self._today: i64 = 0  # where this round's begin
        self._foreseen: i64 = 0  # the first round that they lack
        self._next_edge: i64 = 0
        self._held = DelayLine()
        self._edges: list[tuple[int, int, int, Event]] = []  # a heap, by round, key and slot
        self._keys = 0  # a kit's events are not numbered as the scenario's are
        for direction in self._directions:
            direction.apply_events(scenario)
        for number, event in enumerate(scenario.events):
            self.apply(number, event)

    def apply(self, number: int, event: Event) -> None:
        """Schedule an event, if it is one on this node's links."""
        if event.do not in ("cut", "link", "restore"):
            return
        self._keys += 1
        for slot, direction in enumerate(self._directions):
            if _covers(event, direction.sender, direction.receiver):
                heappush(self._edges, (event.at, self._keys, slot, event))
                if event.until is not None:
                    heappush(self._edges, (event.until, self._keys, slot, event))
                self._next_edge = 0

    def begin(self, round: i64) -> None:
        """Move on to a later round, and release what was delayed until then."""
        if self.out:
            self.out.clear()
        if self.lies:
            self.lies = []
        if round >= self._next_edge:
            self._apply_events(round)
        if round >= self._foreseen:
            self._forecast(round)
        self._round, self._today = round, round % _FORECAST_ROUNDS * len(self._directions)
        while self._held.next_due <= round:
            delayed = self._held.take()
            if not self._directions[delayed.slot].cut:  # a cut also stops what is under way
                self._forward(0, delayed.slot, delayed.datagram, delayed.lie)

    def steady_delay(self, slot: i64) -> i64:
        return self._directions[slot].delay

    def send(self, slot: i64, datagram: bytes, lie: i64) -> None:
        """Lose, delay or pass a datagram. ``lie`` is the event whose lie it carries."""
        self._dispatch(self._take_fate(slot), slot, datagram, lie)

    def send_frame(self, slot: i64, frame: Frame) -> None:
        """The same, but a datagram that simply passes stays in its frame. Any other is cleared."""
        fate = self._take_fate(slot)
        if fate:
            if frame.size() and not fate & _LOST:
                self._dispatch(fate, slot, frame.dump(), NO_LIE)
            frame.clear()

    def _take_fate(self, slot: i64) -> i64:
        fate = i64(self._fates[self._today + slot])
        if fate & _SPENT:
            direction = self._directions[slot]
            return fate & _SPIKED | direction.toss(direction.extra)
        self._fates[self._today + slot] = u8(fate | _SPENT)
        return fate

    def _dispatch(self, fate: i64, slot: i64, datagram: bytes, lie: i64) -> None:
        if fate & _LOST:
            return
        direction = self._directions[slot]
        delay = direction.spike_delay if fate & _SPIKED else direction.delay
        self._forward(delay, slot, datagram, lie)
        if fate & _DOUBLED:
            self._forward(delay, slot, datagram, lie)

    def _forward(self, delay: i64, slot: i64, datagram: bytes, lie: i64) -> None:
        if delay == 0:
            self.out.append((slot, datagram))
            if lie != NO_LIE:
                self.lies.append((lie, slot))
        elif self._round + delay < self._rounds:
            self._held.put(self._round + delay, slot, datagram, lie)

    def _forecast(self, first: i64) -> None:
        self._foreseen = min(first + _FORECAST_ROUNDS, self._next_edge)
        count: i64 = len(self._directions)
        for slot, direction in enumerate(self._directions):
            for round in range(first, self._foreseen):
                self._fates[round % _FORECAST_ROUNDS * count + slot] = u8(direction.draw(round))

    def _apply_events(self, round: int) -> None:
        while self._edges and self._edges[0][0] <= round:
            _, key, slot, event = heappop(self._edges)
            direction = self._directions[slot]
            if event.do == "restore":
                direction.end_cuts(event)
            elif event.active(round) and not direction.has_ended(event):
                direction.events[key] = event
            else:
                direction.events.pop(key, None)
            direction.apply_events(self._scenario)
        self._next_edge = self._edges[0][0] if self._edges else NEVER
        self._foreseen = round
