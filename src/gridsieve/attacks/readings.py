"""Lies on the board: signed readings of the malware's own, and a crooked relay of the others'."""

from collections import deque
from collections.abc import Callable, Sequence

from gridsieve.attacks.attack import Attack, Pair, fit
from gridsieve.attacks.disguise import bounded
from gridsieve.control.params import (
    HEARTBEAT_ROUNDS,
    NEVER,
    NEWS_SHARE,
    NEWS_VOLTAGE,
    TURNS_AHEAD,
)
from gridsieve.control.readings.reading import Reading, drop_at, sign_reading, with_drop
from gridsieve.control.wire.packet import Packet


class Signer:
    """Signs false readings in the node's turns, and puts them in place of its true ones.

    Neighbors that are shown different *faces* get different readings for the same turn. Each
    reading is held back for ``late`` rounds.
    """

    def __init__(self, attack: Attack, late: int = 0) -> None:
        self._attack = attack
        self._late = late
        self._spent_turn = self._offered_at = NEVER
        self._signed: Sequence[Reading] = ()
        self._waiting: deque[tuple[int, Sequence[Reading]]] = deque()
        self._shown: Sequence[Reading] = ()

    def offer(
        self,
        *faces: Pair,
        doubts: Sequence[int] = (),
        far: float = 0.0,
        eager: bool = False,
        opened: int | None = None,
    ) -> None:
        """Sign these if a turn is open and, unless ``eager``, an honest node would call it news.

        The drops on its lines are true, but for placing their far ends ``far`` higher.
        So are its contacts, unless ``opened`` is given.
        """
        attack = self._attack
        grid, me, date = attack.site.grid, attack.site.index, attack.controller.sensors.round
        true = attack.controller.links.flooding.mine
        if true is not None and self._offered_at != attack.round - 1:
            self._spent_turn = max(self._spent_turn, true.turn)  # it may have gone out
        self._offered_at = attack.round
        turn = max(self._spent_turn + 1, grid.turn(me, date))
        if date < 0 or turn > grid.turn(me, date) + TURNS_AHEAD:
            return
        doubted = tuple(sorted(set(doubts).intersection(grid.witnessed[me]))) if doubts else ()
        contacts = attack.controller.sensors.opened if opened is None else opened
        if eager or self._is_news(date, faces[0], doubted, contacts):
            self._spent_turn, keys = turn, attack.keys
            head = keys.signing, grid, me, keys.generations[me], turn, date
            drops = attack.controller.links.flooding.drops()
            for place in range(len(grid.wired[me]) if far else 0):
                drops = with_drop(drops, place, drop_at(drops, place) - far)
            self._signed = [
                sign_reading(*head, bounded(voltage), bounded(share), doubted, drops, contacts)
                for voltage, share in faces
            ]
            self.hand_in(self._signed)

    def hand_in(self, faces: Sequence[Reading]) -> None:
        self._waiting.append((self._attack.round + self._late, faces))

    def swap(self, packet: Packet, face: int = 0) -> None:
        """Every datagram carries the reading, so that no loss delays it."""
        while self._waiting and self._waiting[0][0] <= self._attack.round:
            self._shown = self._waiting.popleft()[1]
        me, shown = self._attack.site.index, self._shown
        others = [reading for reading in packet.readings if reading.origin != me]
        packet.readings = [shown[face % len(shown)], *others] if shown else others
        fit(packet)

    def _is_news(self, date: int, values: Pair, doubts: tuple[int, ...], opened: int) -> bool:
        if not self._signed:
            return True
        last = self._signed[0]
        return (
            abs(bounded(values[0]) - last.voltage) > NEWS_VOLTAGE
            or abs(bounded(values[1]) - last.share) > NEWS_SHARE
            or date - last.date >= HEARTBEAT_ROUNDS
            or doubts != last.doubts
            or opened != last.opened
        )


class Relay:
    """Passes on accomplices' readings at once, and of the others only some, or late."""

    def __init__(self, attack: Attack) -> None:
        self._attack = attack
        self._kept: list[deque[tuple[int, Reading]]] = [deque() for _ in attack.site.neighbors]

    def sift(
        self, slot: int, packet: Packet, passes: Callable[[Reading], bool], late: int = 0
    ) -> None:
        kept, round, ours = self._kept[slot], self._attack.round, self._attack.accomplices
        if not packet.readings and not kept:
            return
        kept += [
            (round, each) for each in packet.readings if each.origin not in ours and passes(each)
        ]
        packet.readings = [each for each in packet.readings if each.origin in ours]
        while kept and kept[0][0] + late <= round:
            packet.readings.append(kept.popleft()[1])
        fit(packet)
