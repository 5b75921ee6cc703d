"""What each member of this machine is told. A brief holds its own member's keys and no others."""

import os
import random
from collections.abc import Iterator

from msgspec.structs import replace

from gridsieve import commission
from gridsieve.engine.live.layout import Bay, Seat, homes
from gridsieve.engine.live.members import Address, BayBrief, CableKeys, ControllerBrief, Wiring
from gridsieve.engine.live.part import Part
from gridsieve.records.manifest import PublicKeys
from gridsieve.runtime import outfit, timeline
from gridsieve.runtime.timeline import Step

Briefing = tuple[str, ControllerBrief | BayBrief, list[Step]]  # with a name, and its faults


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
            number: commission.keys(rehearsal, replace(part.scenario.islands[number], name=""))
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

    def _controller(self, seat: Seat) -> ControllerBrief:
        kit = self._kits[seat.island][seat.place]
        island, bay = self._part.scenario.islands[seat.island], self._layout.bays[seat.bay]
        bus = island.converters[seat.place].name
        neighbors = [self._layout.seats[seat.island][other] for other in kit.neighbors]
        return ControllerBrief(
            kit=kit,
            rehearsal_keys=self._rehearsal_keys[seat.island][seat.place],
            island=seat.island,
            phase=bay.phase,
            core=self._homes[seat.member],
            lines=sum(bus in (line.start, line.end) for line in island.lines),
            addresses=[*map(self._address, neighbors), self._address(bay)],
            cable=self._cable(seat),
        )

    def _bay(self, bay: Bay) -> BayBrief:
        return BayBrief(
            parts={number: self._islands[number] for number in bay.islands},
            phase=bay.phase,
            wirings=[
                Wiring(seat.member, self._address(seat), self._cable(seat))
                for seat in self._layout.terminals(bay)
            ],
            members=self._layout.members[bay.host],
        )

    def _address(self, member: Seat | Bay) -> Address:
        return self._part.addresses[member.host], self._ports[member.host][member.member]

    def _cable(self, seat: Seat) -> CableKeys | None:
        bay = self._layout.bays[seat.bay]
        if bay.host == seat.host:
            return None
        purpose = f"cable {seat.island} {seat.place}"
        return CableKeys(
            self._layout.terminals(bay).index(seat),
            self._part.key(self._nonce, purpose),
            self._part.key(self._nonce, f"rehearsal {purpose}"),
        )


def _cores() -> list[int]:
    """Those allowed, from a random one on, so that small runs side by side use different ones."""
    cores = sorted(os.sched_getaffinity(0))
    first = random.randrange(len(cores))
    return cores[first:] + cores[:first]
