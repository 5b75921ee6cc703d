"""A plant that outlasts its host: a checkpoint now and then, and each round's inputs since.

A new plant is restored from the checkpoint, and runs those rounds again. That gives the same bits.
journal/exact-restarts.md has the reasons.
"""

from array import array
from collections.abc import Callable
from typing import NamedTuple

import msgspec
from msgspec import Struct

from gridsieve.plant.grid import Plant
from gridsieve.plant.model import Model
from gridsieve.plugins.plants import CustomModel
from gridsieve.scenario.model import Event, Scenario
from gridsieve.system.fields import Fields

Key = tuple[int, int]  # of an injected event: its number, and its first round


class _Checkpoint(Struct, array_like=True):
    round: int  # after which it was taken
    known: list[Key]
    fields: Fields
    own: bytes | None  # the snapshot of a user's plant


class _Inputs(Struct, array_like=True):
    round: int
    setpoints: bytes  # with all the digits that a row lacks
    learned: list[Key]  # since the round before


class LeftOff(NamedTuple):
    """What the log has of an island's plant from before its host was away."""

    checkpoint: bytes | None  # None: it goes on from its start
    inputs: list[bytes]  # of each round after that

    def rounds(self) -> tuple[int, int | None]:
        """Its last one, and that of the checkpoint."""
        taken = None if self.checkpoint is None else _CHECKPOINT.decode(self.checkpoint).round
        return _INPUTS.decode(self.inputs[-1]).round if self.inputs else taken or 0, taken


_CHECKPOINT = msgspec.msgpack.Decoder(_Checkpoint)
_INPUTS = msgspec.msgpack.Decoder(_Inputs)


class KeptPlant:
    """With a ``left_off``, give it all orders so far, and call ``catch_up`` before it steps."""

    def __init__(self, part: Scenario, left_off: LeftOff | None, rig: Model | None = None) -> None:
        (island,) = part.islands
        self._own = CustomModel(part, island) if island.plant else None
        self.plant = Plant(part, island, rig or self._own)
        self.can_repeat = rig is None and self._own is None  # or once a user's has a snapshot
        self._left_off = left_off
        self._known: list[Key] = []
        self._told = 0  # how many of those some round's inputs or checkpoint have
        self._waiting: dict[Key, list[tuple[int, Event]]] = {}

    def apply(self, number: int, rank: int, event: Event) -> None:
        self._waiting.setdefault((number, event.at), []).append((rank, event))
        if self._left_off is None:
            self._learn([*self._waiting])

    def _learn(self, keys: list[Key]) -> None:
        for key in keys:
            for rank, event in self._waiting.pop(key, []):
                self.plant.apply(rank, event)
        self._known += keys

    def inputs(self, round: int) -> bytes:
        """Just before that round's step."""
        learned, self._told = self._known[self._told :], len(self._known)
        return msgspec.msgpack.encode(_Inputs(round, self.plant.setpoints.tobytes(), learned))

    def checkpoint(self, round: int) -> bytes | None:
        """Just after it. None if a user's plant gives no more snapshots, so its last must serve."""
        own = None if self._own is None else self._own.snapshot()
        if own is not None:
            self.can_repeat = True
        elif self._own is not None and self.can_repeat:
            return None
        return msgspec.msgpack.encode(_Checkpoint(round, self._known, self.plant.save(), own))

    def catch_up(self, stepped: Callable[[int], object] = int) -> None:
        """``stepped`` hears of each round that is run again, which may be many for a user's plant.

        One without a snapshot stays as new, amid all else as it was.
        """
        left_off, self._left_off = self._left_off, None
        if left_off is None:
            return
        if left_off.checkpoint is not None:
            saved = _CHECKPOINT.decode(left_off.checkpoint)
            self._learn(saved.known)
            self.plant.restore(saved.round, saved.fields)
            if self._own is not None and saved.own is not None:
                self._own.restore(saved.own)
                self.can_repeat = True
        for inputs in map(_INPUTS.decode, left_off.inputs):
            self._learn(inputs.learned)
            memoryview(self.plant.setpoints)[:] = memoryview(array("d", inputs.setpoints))
            self.plant.step(inputs.round)
            stepped(inputs.round)
        self._told = len(self._known)
        self._learn([*self._waiting])
