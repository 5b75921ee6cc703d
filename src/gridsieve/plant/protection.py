"""Overcurrent relays, which see the true currents, and the breakers of the cut-outs.

They act on the schedule before each round, so any simulated model obeys them.
journal/protection.md has the reasons.
"""

from __future__ import annotations

from math import isnan, nan
from typing import TYPE_CHECKING, Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.plant.model import State
from gridsieve.scenario.protection import relays
from gridsieve.scenario.schedule import Schedule

if TYPE_CHECKING:
    from gridsieve.scenario.model import Event, Island
    from gridsieve.scenario.protection import Relay

# A cut-out's command in place of a setpoint. It is lower by the generation of its node's key, so
# that one which was under way during a reinstatement does nothing.
DISCONNECT: Final = -1e12


@final
class _Breaker:
    def __init__(self, relay: Relay, island: Island, round_ms: float) -> None:
        self.watches: i64 = relay.watches
        self.lines = vec[i64](relay.lines)
        base_kw = 1.0 if relay.lines else island.base_kw[relay.watches]
        self.amperes = 1000.0 * base_kw / island.volts  # for each unit of its flow, or its share
        self.setting_a = relay.setting_a
        self.cuts_out = relay.bus if relay.is_cut_out else ""
        self.reinstated: list[int] = []  # the rounds of that node's reinstatements
        self.to_trip: i64 = relay.rounds(round_ms)
        self.over: i64 = 0  # the rounds in a row for which its current has been above its setting
        self.tripped = nan  # the first round in which it was open, while it is


@final
class Protection:
    """Call `prepare` before the model's step, and `follow` after it."""

    def __init__(self, island: Island, round_ms: float, schedule: Schedule) -> None:
        self._relays = [_Breaker(relay, island, round_ms) for relay in relays(island)]
        self._schedule = schedule
        # Three parts, each by relay: the current after the last round, `over` and `tripped`.
        self.row = vec[float]([0.0] * (3 * len(self._relays)))

    def apply(self, event: Event) -> None:
        for relay in self._relays:
            if event.do == "reinstate" and relay.cuts_out in event.nodes:
                relay.reinstated.append(event.at)

    def prepare(self, round: i64, state: State) -> None:
        schedule = self._schedule
        schedule.advance(round)
        for relay in self._relays:
            restored = schedule.lines_restored if len(relay.lines) else schedule.restored
            if relay.cuts_out:
                self._obey(relay, round, state)
            elif relay.over >= relay.to_trip:
                self._set(relay, float(round))
            elif float(restored[relay.watches]) > relay.tripped:
                self._set(relay, nan)

    def _obey(self, relay: _Breaker, round: i64, state: State) -> None:
        command = state.setpoints[relay.watches]
        if command > DISCONNECT and isnan(relay.tripped):
            return
        cleaned = float(max([at for at in relay.reinstated if at <= round], default=-1))
        if cleaned >= relay.tripped:
            self._set(relay, nan)
        if command <= DISCONNECT:
            if isnan(relay.tripped) and DISCONNECT - command > cleaned:
                self._set(relay, float(round))
            # It starts again at nominal, as its last setpoint may be the malware's.
            state.setpoints[relay.watches] = nan if isnan(relay.tripped) else 1.0

    def follow(self, state: State) -> None:
        row = self.row
        count: i64 = len(self._relays)
        for slot in range(count):
            relay = self._relays[slot]
            current = (
                relay.amperes * (state.flow if len(relay.lines) else state.share)[relay.watches]
            )
            is_over = abs(current) > relay.setting_a and isnan(relay.tripped)
            relay.over = relay.over + 1 if is_over else 0
            row[slot], row[count + slot] = current, float(relay.over)
            row[2 * count + slot] = relay.tripped

    def _set(self, relay: _Breaker, tripped: float) -> None:
        change = int(isnan(relay.tripped)) - int(isnan(tripped))
        relay.tripped = tripped
        if not len(relay.lines):
            self._schedule.hold_off(relay.watches, change)
        for line in relay.lines:
            self._schedule.hold_open(line, change)
