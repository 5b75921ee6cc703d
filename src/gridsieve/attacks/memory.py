"""What an attack takes along through a resume or a takeover."""

import gc
from typing import Final, final

from gridsieve.attacks.attack import Attack
from gridsieve.control.controller import Controller
from gridsieve.control.message import Message
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import Packet, decode_packet, encode_packet
from gridsieve.system import fields

_MOST_BYTES: Final = 1 << 16  # of a user's attack, as all of them are read in each round
_FORGOTTEN: Final = "forgotten"  # the one field of a memory that cannot be saved
_SETPOINT: Final = "setpoint"  # it is the controller's, unless the attack keeps it as its own


@final
class AttackMemory(fields.Codec):
    """Its attributes, among which messages count as plain values. Make it before its rounds."""

    def __init__(self, attack: Attack, is_built_in: bool, keeps_setpoint: bool) -> None:
        self._attack, self._keeps_setpoint = attack, keeps_setpoint
        self._spare = Frame()
        self._unsavable = ""  # why it will start afresh
        self._homes: fields.Homes | None = None
        try:
            if is_built_in:
                self._homes = fields.Homes(attack, self)
            else:
                self._homes = fields.Homes(attack, self, _parts_of(attack.controller), _MOST_BYTES)
        except Exception as error:  # a user's objects can do anything as they are read
            self._unsavable = _words(error)

    def read(self) -> fields.Fields:
        if not self._unsavable:
            try:
                found = fields.read(self._attack, self._homes)
                if self._keeps_setpoint:
                    return found | {_SETPOINT: repr(float(self._attack.setpoint)).encode()}
                return found
            except Exception as error:
                self._unsavable = _words(error)
        return {_FORGOTTEN: self._unsavable.encode(errors="replace")}

    def recall(self, memory: fields.Fields) -> str:
        """Returns why it could not, if so. Then the attack may have a part of that memory."""
        if _FORGOTTEN in memory:
            return memory[_FORGOTTEN].decode()
        if self._homes is None:
            return self._unsavable
        try:
            others = dict(memory)
            if _SETPOINT in others:
                self._attack.setpoint = float(others.pop(_SETPOINT).decode())
            fields.write(self._attack, others, self._homes)
        except Exception as error:
            return _words(error)
        return ""

    def encode(self, value: object) -> bytes | None:
        if isinstance(value, Message):
            return encode_packet(Packet(value), self._spare)
        return None

    def decode(self, data: bytes) -> object:
        message = decode_packet(data, self._attack.site.grid).message
        message.field_places = self._attack.controller.message.field_places
        return message


def _parts_of(controller: Controller) -> set[int]:
    """The ids of what is the controller's, and so is neither saved nor written to."""
    found: set[int] = set()
    unvisited: list[object] = [controller]
    while unvisited:
        one = unvisited.pop()
        is_part = type(one).__module__.startswith("gridsieve.control.") or one is controller.policy
        if (is_part or isinstance(one, (list, dict, set, tuple))) and id(one) not in found:
            found.add(id(one))
            unvisited += gc.get_referents(one)
    return found


def _words(error: Exception) -> str:
    return str(error) or repr(error)
