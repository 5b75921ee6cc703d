"""What an attack takes along through a resume or a takeover."""

from typing import Final, final

from gridsieve.attacks.attack import Attack
from gridsieve.control.message import Message
from gridsieve.control.wire.frame import Frame
from gridsieve.control.wire.packet import Packet, decode_packet, encode_packet
from gridsieve.system import fields

_MOST_BYTES: Final = 1 << 16  # of a user's attack, as all of them are read in each round
_FORGOTTEN: Final = "forgotten"  # the one field of a memory that cannot be saved


@final
class AttackMemory(fields.Codec):
    """Its attributes, among which messages count as plain values."""

    def __init__(self, attack: Attack, is_built_in: bool) -> None:
        self._attack, self._is_built_in = attack, is_built_in
        self._spare = Frame()
        self._unsavable = ""  # why it will start afresh

    def read(self) -> fields.Fields:
        if not self._unsavable:
            try:
                found = fields.read(self._attack, self)
                if self._is_built_in or _size(found) <= _MOST_BYTES:
                    return found
                self._unsavable = f"it holds over {_MOST_BYTES >> 10} KiB"
            except Exception as error:  # a user's objects can do anything as they are read
                self._unsavable = _words(error)
        return {_FORGOTTEN: self._unsavable.encode(errors="replace")}

    def recall(self, memory: fields.Fields) -> str:
        """Returns why it could not, if so. Then the attack may have a part of that memory."""
        if _FORGOTTEN in memory:
            return memory[_FORGOTTEN].decode()
        try:
            fields.write(self._attack, memory, self)
        except Exception as error:
            return _words(error)
        return ""

    def encode(self, value: object) -> bytes | None:
        if isinstance(value, Message) and value is not self._attack.controller.message:
            return encode_packet(Packet(value), self._spare)
        return None

    def decode(self, data: bytes) -> object:
        message = decode_packet(data, self._attack.site.grid).message
        message.field_places = self._attack.controller.message.field_places
        return message


def _size(found: fields.Fields) -> int:
    return sum([len(path) + len(value) for path, value in found.items()])


def _words(error: Exception) -> str:
    return str(error) or repr(error)
