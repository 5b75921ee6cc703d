"""The relay that disconnects an isolated converter, and its neighbors' word to it.

It shares its controller's port and wire to the converter, but sees each datagram before any malware
does, and has the last word on the wire. It trusts nothing but signatures, which it checks itself.
journal/protection.md has the reasons.
"""

from __future__ import annotations

from struct import pack
from typing import TYPE_CHECKING, ClassVar, Final, final

from mypy_extensions import i64

from gridsieve.control.trust.isolation import Isolation
from gridsieve.control.trust.records import topic_in, topic_of
from gridsieve.control.wire.frame import WORD_BYTES, Frame
from gridsieve.control.wire.keys import Keyring
from gridsieve.faults.weather import NO_LIE, Weather, rounds_of
from gridsieve.plant.protection import DISCONNECT
from gridsieve.system.rounds import NEVER

if TYPE_CHECKING:
    from gridsieve.engine.node.kit import Kit

_NO_SENDER: Final = -2.0  # the first word of a datagram for the relay. A record follows it.
_HEAD: Final = pack("<d", _NO_SENDER)


@final
class CutOut:
    UNSAVED: ClassVar = ("_site", "_keyring", "_heard", "_recalled", "has_changed")

    def __init__(self, kit: Kit, after_ms: float) -> None:
        self._site = kit.site
        self._keyring = Keyring(kit.keys, kit.neighbors)
        self._heard = Isolation(kit.site, self._keyring, None, [])
        self._delay: i64 = rounds_of(after_ms, kit.scenario.round_ms)
        self._due: i64 = NEVER
        self._records: list[bytes] = []  # the isolations of its converter that it has taken
        self._recalled: list[bytes] = []  # from before a restart, to be heard after the orders
        self.has_changed = False  # since its ``Memory`` last looked

    def after_restoring(self) -> None:
        self._recalled = list(self._records)

    def order(self, order: bytes) -> None:
        self._heard.order(order)

    def takes(self, datagram: bytes) -> bool:
        """Whether this is for the relay, and so not for the controller."""
        if not datagram.startswith(_HEAD):
            return False
        if topic_in(datagram, WORD_BYTES) & 0xFF == self._site.index:
            self._hear(datagram[WORD_BYTES:])
        return True

    def _hear(self, record: bytes) -> None:
        self._heard.hear(record)
        records = [one.bare for one in self._heard.records.values() if not one.is_order]
        if records != self._records:
            self._records, self.has_changed = records, True

    def takes_frame(self, frame: Frame) -> bool:
        return frame.words[1] == _NO_SENDER and self.takes(frame.dump())

    def command(self, round: i64, setpoint: float) -> float:
        """What the converter gets in place of this setpoint."""
        while self._recalled:
            self._hear(self._recalled.pop(0))
        me = self._site.index
        if self._heard.excluded[me] == (self._due == NEVER):
            self._due = round + self._delay if self._heard.excluded[me] else NEVER
            self.has_changed = True
        if round >= self._due:
            return DISCONNECT - float(self._keyring.generations[me])
        return 0.0 if setpoint <= DISCONNECT else setpoint

    def tell_neighbors(self, round: i64, known: Isolation, weather: Weather) -> None:
        """In each round, one of the isolations of each that the controller has synced or heard."""
        if not known.records:
            return
        for slot, subject in enumerate(self._site.neighbors):
            topics = [topic_of(accuser, subject) for accuser in self._site.grid.links[subject]]
            records = [known.records[topic] for topic in topics if topic in known.records]
            if records:
                weather.send(slot, _HEAD + records[round % len(records)].bare, NO_LIE)
