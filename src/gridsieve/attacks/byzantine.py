"""Liars that use every freedom which leaves no proof. ``gridsieve attack`` varies them."""

from typing import ClassVar, Final

import msgspec

from gridsieve.attacks.attack import Pair
from gridsieve.attacks.breaker import claimed_open
from gridsieve.attacks.disguise import Disguised, Gates
from gridsieve.attacks.options import Strategy, Tactic
from gridsieve.attacks.readings import Relay, Signer
from gridsieve.attacks.slander import Slander
from gridsieve.control.message import JOINING, Message
from gridsieve.control.readings.reading import Reading
from gridsieve.control.wire.packet import Packet

_OLD_ROUNDS: Final = 60  # for which `relay = "old"` holds readings back


class Byzantine(Disguised):
    Options: ClassVar[type | None] = Strategy
    # The gates, the readings under way and the second controller restart with the first.
    UNSAVED: ClassVar[tuple[str, ...]] = (
        *("strategy", "tactic", "truth"),
        *("gates", "relay", "signer", "slander"),
    )

    def start(self) -> None:
        self.strategy = strategy = self.choose_strategy()
        self.tactic = strategy.first
        self.gates, self.relay, self.signer = Gates(self), Relay(self), Signer(self, strategy.late)
        self.slander = Slander(self) if strategy.first.isolate or strategy.second.isolate else None
        self.trend: float | None = None  # of the reading that it switches on
        self.rising = False
        self.began_at: int | None = None

    def choose_strategy(self) -> Strategy:
        return msgspec.convert(self.options, Strategy)

    def hear(self, inbox: list[bytes]) -> list[bytes]:
        return self.slander.hear(inbox) if self.slander else inbox

    def watch(self, truth: Message) -> None:
        self.truth = truth
        self.gates.watch()
        if self.slander:
            self.slander.watch()
        value = truth.voltage if self.strategy.switch == "voltage" else truth.share
        trend = value if self.trend is None else self.trend
        self.trend, self.rising = trend + (value - trend) / self.strategy.period, value > trend

    def choose_tactic(self) -> Tactic:
        strategy, rounds = self.strategy, self.round - self.event.at
        if (switch := strategy.switch) == "clock":
            second = rounds % strategy.period >= strategy.duty * strategy.period
        elif switch == "once":
            second = rounds >= strategy.period
        else:
            second = switch != "never" and self.rising
        return strategy.second if second else strategy.first

    def plan(self, truth: Message) -> None:
        self.tactic = tactic = self.choose_tactic()
        self.began_at = self.round if self.began_at is None else self.began_at
        way = self.side(self.site.index) if self.strategy.aim == "liar" else 1
        ways = (way, -way) if self.strategy.equivocate else (way,)
        if tactic.sign:
            faces = [self.readings(each) for each in ways]
            far, opened = way * tactic.far_voltage, claimed_open(self.site, tactic.contacts)
            self.signer.offer(*faces, doubts=self.doubted(), far=far, opened=opened)
        if self.slander and tactic.isolate:
            self.slander.accuse(truth)

    def tamper(self, slot: int, packet: Packet) -> list[bytes] | None:
        tactic, talks = self.tactic, True
        self.signer.swap(packet, slot % 2)
        if self.strategy.puppets or self.site.neighbors[slot] not in self.accomplices:
            talks = tactic.talk and not (tactic.lull and self.lulls(packet))
            self.deceive(slot, packet)
        if self.round == self.began_at and (tactic.lull or not (tactic.talk and tactic.sign)):
            # An empty datagram tells its receiver nothing, and the records that the attack began.
            return [b"", *[self.seal(slot, packet)] * talks]
        return None if talks else []

    def deceive(self, slot: int, packet: Packet) -> None:
        tactic = self.tactic
        if tactic.relay != "all":
            self.relay.sift(slot, packet, self.passes, _OLD_ROUNDS * (tactic.relay == "old"))
        if self.slander:
            self.slander.spread(slot, packet)
        lies = tactic.est_voltage or tactic.est_share or tactic.voltage or tactic.share
        if lies and not self.truth.flags & JOINING:
            estimates = self.gates.nearest(slot, packet, self.estimates(slot))
            self.tell(slot, packet, estimates, self.readings(self.way(slot)))

    def readings(self, way: int) -> Pair:
        truth, tactic = self.truth, self.tactic
        return truth.voltage + way * tactic.voltage, truth.share + way * tactic.share

    def estimates(self, slot: int) -> Pair:
        truth, tactic, way = self.truth, self.tactic, self.way(slot)
        theirs = self.heard(slot) or truth
        return (
            theirs.est_voltage + way * tactic.est_voltage
            if tactic.est_voltage
            else truth.est_voltage,
            theirs.est_share + way * tactic.est_share if tactic.est_share else truth.est_share,
        )

    def way(self, slot: int) -> int:
        """The sign of the lie to one neighbor."""
        aim = self.strategy.aim
        if aim == "apart":
            return 1 if (self.heard(slot) or self.truth).share > self.truth.est_share else -1
        node = self.site.index if aim == "liar" else self.site.neighbors[slot]
        return 1 if aim == "same" else self.side(node)

    def side(self, node: int) -> int:
        return 1 if 2 * node < self.site.grid.size else -1

    def passes(self, reading: Reading) -> bool:
        high = reading.voltage > self.truth.est_voltage
        return self.tactic.relay in ("old", "high" if high else "low")

    def doubted(self) -> list[int]:
        if self.tactic.doubt in ("none", "self"):
            return [self.site.index] * (self.tactic.doubt == "self")
        lines = zip(
            self.site.grid.feeders[self.site.index], self.controller.sensors.lines, strict=True
        )
        rises = ((-line.resistance * current, far) for line, current in lines for far in line.ends)
        ends = [far for _, far in sorted(rises) if far not in self.accomplices]
        witnessed = self.site.grid.witnessed[self.site.index]
        everybody = [node for node in witnessed if node not in self.accomplices]
        return {"low": ends[:1], "high": ends[-1:], "lines": ends}.get(self.tactic.doubt, everybody)
