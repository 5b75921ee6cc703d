"""A rig's registers over Modbus TCP, as volts and amperes."""

import asyncio
import logging
import math
import socket
import struct
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Final, NamedTuple

from anyio.from_thread import BlockingPortal, start_blocking_portal
from pymodbus import ModbusException
from pymodbus.client import AsyncModbusTcpClient
from pymodbus.pdu import ModbusPdu, PDUexception

from gridsieve.scenario.model import Register, Rig, WordAddress

_MOST_WORDS: Final = 123  # in one request
_ABORT: Final = struct.pack("ii", 1, 0)  # linger, for no time
_CODES: Final = {"int16": "h", "uint16": "H", "int32": "i", "uint32": "I", "float32": "f"}

Words = dict[WordAddress, int]


class Lost(Exception):
    """A request had no good answer."""


class Refused(Lost):
    """The answer was a Modbus exception."""


class _Session(NamedTuple):
    portal: BlockingPortal  # to the thread in which the client runs
    client: AsyncModbusTcpClient


class Device:
    """It connects when it must. Neighboring registers share a request."""

    def __init__(self, rig: Rig) -> None:
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # each failure is raised
        self.name = f"the rig at {rig.host}:{rig.port}"
        self._rig = rig
        self._exits = ExitStack()
        self._session: _Session | None = None

    def read(self, wanted: Iterable[list[WordAddress]]) -> Words:
        words: Words = {}
        for block in wanted:
            unit, table, address = block[0]
            with self._request(block) as (portal, client):
                inputs = table == "input"
                ask = client.read_input_registers if inputs else client.read_holding_registers
                answer = portal.call(partial(ask, address, count=len(block), device_id=unit))
                words.update(zip(block, _accepted(answer).registers, strict=True))
        return words

    def write(self, wanted: Iterable[list[WordAddress]], words: Mapping[WordAddress, int]) -> None:
        for block in wanted:
            unit, _, address = block[0]
            values = [words[cell] for cell in block]
            with self._request(block) as (portal, client):
                ask = partial(client.write_registers, address, values, device_id=unit)
                _accepted(portal.call(ask))

    def close(self) -> None:
        self._exits.close()
        self._session = None

    @contextmanager
    def _request(self, block: list[WordAddress]) -> Iterator[_Session]:
        """After a failure the connection is closed, or a late answer could pass for the next."""
        try:
            if self._session is None or not self._session.client.connected:
                self.close()
                portal = self._exits.enter_context(start_blocking_portal())
                self._session = _Session(portal, portal.call(_connect, self._rig))
                self._exits.callback(portal.call, self._session.client.close)
            yield self._session
        except (ModbusException, OSError, ValueError, Refused) as error:
            self.close()
            unit, table, first = block[0]
            where = f"unit {unit}, {table} registers {first} to {block[-1].address}"
            kind = Refused if isinstance(error, Refused) else Lost
            raise kind(f"{self.name} ({where}): {error}") from None


async def _connect(rig: Rig) -> AsyncModbusTcpClient:
    """Closing the client aborts its connection. Else the kernel would go on sending an old request,
    even after this process has died. Only the asynchronous client shows its socket for that."""

    def changed(connected: bool) -> None:
        if connected:
            end = client.ctx.transport.get_extra_info("socket")
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ABORT)

    # The loop is this client's own. An answer that makes no sense fails its request all the same.
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    client = AsyncModbusTcpClient(
        rig.host,
        port=rig.port,
        timeout=rig.timeout_s,
        retries=0,
        reconnect_delay=0,
        trace_connect=changed,
    )
    if not await client.connect():
        raise ConnectionError("no connection")
    return client


def _accepted(answer: ModbusPdu) -> ModbusPdu:
    if isinstance(answer, PDUexception):
        raise Refused(f"refused with Modbus exception {answer.exception_code}")
    return answer


def blocks(registers: Iterable[Register]) -> list[list[WordAddress]]:
    """Runs of consecutive addresses. None splits a value, or takes in an address not asked for."""
    found: list[list[WordAddress]] = []
    for cells in sorted({tuple(register.cells) for register in registers}):
        before = cells[0]._replace(address=cells[0].address - 1)
        if found and found[-1][-1] == before and len(found[-1]) + len(cells) <= _MOST_WORDS:
            found[-1] += cells
        else:
            found.append(list(cells))
    return found


class Codec:
    """Between one register's words and its volts or amperes."""

    def __init__(self, register: Register) -> None:
        self.cells = register.cells[:: -1 if register.low_word_first else 1]
        self._scale = register.scale
        self._whole = register.type != "float32"
        self._value = struct.Struct(f">{_CODES[register.type]}")
        self._words = struct.Struct(f">{len(self.cells)}H")

    def decode(self, words: Mapping[WordAddress, int]) -> float:
        """What is not a number reads 0, as a dead sensor does."""
        (counts,) = self._value.unpack(self._words.pack(*[words[cell] for cell in self.cells]))
        return self._scale * float(counts) if math.isfinite(counts) else 0.0

    def encode(self, value: float, low: float, high: float) -> Words:
        """The nearest that the register can hold from ``low`` to ``high``."""
        counts, least, most = value / self._scale, low / self._scale, high / self._scale
        if self._whole:
            counts, least, most = round(counts), math.ceil(least), math.floor(most)
        else:
            least, most = least * (1 + 2**-23), most * (1 - 2**-23)
        packed = self._value.pack(min(max(counts, least), most))
        return dict(zip(self.cells, self._words.unpack(packed), strict=True))
