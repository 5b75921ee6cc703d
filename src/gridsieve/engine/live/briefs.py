"""What each member of this machine is told. A brief holds its own member's keys and no others."""

import os
import random
from collections.abc import Iterator

from msgspec.structs import replace

from gridsieve import keying
from gridsieve.engine.live.layout import Bay, Relay, Seat, homes
from gridsieve.engine.live.members import (
    Address,
    BayBrief,
    CableEnd,
    ControllerBrief,
    DropBrief,
    RelayBrief,
)
from gridsieve.engine.live.part import Part
from gridsieve.engine.node import outfit, timeline
from gridsieve.engine.node.timeline import Step
from gridsieve.runfolder.info import PublicKeys

Briefing = tuple[
    str, ControllerBrief | BayBrief | RelayBrief, list[Step]
]  # with a name, and its faults


class Briefs:
    def __init__(self, part: Part, nonce: str, ports: list[list[int]]) -> None:
        self._part = part
        self._layout = part.layout
        self._nonce = nonce
        self._ports = ports
        self._islands = outfit.split(part.scenario)
        self._seats = part.layout.seats_on(part.host)
        self._homes = homes(len(self._seats), _cores())
        here = {seat.island for seat in self._seats}
        secret, rehearsal = part.key(nonce, "keys"), part.key(nonce, "rehearsal keys")
        self._kits = {
            number: outfit.kits(island, secret)
            for number, island in enumerate(self._islands)
            if number in here or part.host == 0
        }
        self._steps = {number: timeline.steps(self._islands[number]) for number in here}
        self._rehearsal_keys = {  # the same in every island, so that they need few tables
            number: keying.keys(rehearsal, replace(part.scenario.islands[number], name=""))
            for number in here
        }

    def public_keys(self) -> PublicKeys:
        """Of the whole fleet, on host 0."""
        return PublicKeys.of([kit for kits in self._kits.values() for kit in kits])

    def checked_keys(self) -> list[bytes]:
        """The public keys under which this machine's controllers check signatures."""
        sets = [keys[0] for keys in self._rehearsal_keys.values()]
        sets += [self._kits[number][0].keys for number in self._rehearsal_keys]
        return list(dict.fromkeys(key for keys in sets for key in (*keys.public, keys.operator)))

    def __iter__(self) -> Iterator[Briefing]:
        """By member number."""
        for seat in self._seats:
            brief = self._controller(seat)
            steps = [step for step in self._steps[seat.island] if step.place == seat.place]
            yield brief.kit.name, brief, steps
        for bay in self._layout.bays_on(self._part.host):
            names = ", ".join(self._part.scenario.islands[number].name for number in bay.islands)
            yield f"the plant of {names}", self._bay(bay), []
        if relay := self._layout.relays.get(self._part.host):
            yield "the relay of samples and setpoints", self._relay(relay), []

    def _controller(self, seat: Seat) -> ControllerBrief:
        kit = self._kits[seat.island][seat.place]
        bay = self._layout.bays[seat.bay]
        neighbors = [self._layout.seats[seat.island][other] for other in kit.neighbors]
        return ControllerBrief(
            kit=kit,
            rehearsal_keys=self._rehearsal_keys[seat.island][seat.place],
            island=seat.island,
            phase=bay.phase,
            # Traffic between machines takes cores in bursts, which the pinned must wait out.
            core=None if self._layout.relays else self._homes[seat.member],
            lines=self._lines(seat),
            addresses=list(map(self._address, neighbors)),
        )

    def _bay(self, bay: Bay) -> BayBrief:
        seats = self._layout.terminals(bay)
        return BayBrief(
            parts={number: self._islands[number] for number in bay.islands},
            phase=bay.phase,
            pages=[seat.member if seat.host == bay.host else -1 for seat in seats],
            cables=[
                (self._end(number, trunk.relay), list(map(seats.index, trunk.seats)))
                for number, trunk in enumerate(self._layout.trunks)
                if trunk.bay is bay
            ],
            members=self._layout.members[bay.host],
        )

    def _relay(self, relay: Relay) -> RelayBrief:
        drops = [
            DropBrief(
                end=self._end(number, trunk.bay),
                phase=trunk.bay.phase,
                names=[self._part.nodes[seat.island][seat.place] for seat in trunk.seats],
                members=[seat.member for seat in trunk.seats],
                lines=list(map(self._lines, trunk.seats)),
            )
            for number, trunk in enumerate(self._layout.trunks)
            if trunk.relay == relay
        ]
        return RelayBrief(drops, self._layout.members[relay.host], self._part.scenario.rounds)

    def _lines(self, seat: Seat) -> int:
        island = self._part.scenario.islands[seat.island]
        bus = island.converters[seat.place].name
        return sum(bus in (line.start, line.end) for line in island.lines)

    def _address(self, member: Seat | Bay | Relay) -> Address:
        return self._part.addresses[member.host], self._ports[member.host][member.member]

    def _end(self, number: int, far: Bay | Relay) -> CableEnd:
        return CableEnd(
            number,
            self._address(far),
            self._part.key(self._nonce, f"cable {number}"),
            self._part.key(self._nonce, f"rehearsal cable {number}"),
        )


def _cores() -> list[int]:
    """Those allowed, from a random one on, so that small runs side by side use different ones."""
    cores = sorted(os.sched_getaffinity(0))
    first = random.randrange(len(cores))
    return cores[first:] + cores[:first]
