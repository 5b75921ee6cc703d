"""A rig's registers over Modbus TCP, as volts and amperes."""

import asyncio
import logging
import math
import socket
import struct
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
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
_MEANINGS: Final = {  # of the exception codes
    1: "illegal function",
    2: "illegal data address",
    3: "illegal data value",
    4: "device failure",
    6: "device busy",
    10: "gateway path unavailable",
    11: "no answer from the device behind the gateway",
}
_ILLEGAL_FUNCTION: Final = 1
_NOT_TAKEN: Final = 1, 2, 3  # a request of this form, that is; a smaller one may be
_BUSY: Final = 6
_BUSY_PAUSE_S: Final = 0.005
_TRIES: Final = 3

Words = dict[WordAddress, int]
Block = list[WordAddress]  # consecutive


class Lost(Exception):
    """A request had no good answer."""


class Refused(Lost):
    """The answer was a Modbus exception."""

    def __init__(self, words: str, code: int) -> None:
        super().__init__(words)
        self.code = code


class _Session(NamedTuple):
    portal: BlockingPortal  # to the thread in which the client runs
    client: AsyncModbusTcpClient


class Device:
    """It connects when it must. Neighboring registers share a request, if the rig takes that.

    A block that the rig refuses for its function, range or size is asked for in halves, down to
    single values. A way that has worked is kept.
    """

    def __init__(self, rig: Rig) -> None:
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # each failure is raised
        self.name = f"the rig at {rig.host}:{rig.port}"
        self._rig = rig
        self._second_words = {cell for one in rig.registers for cell in one.cells[1:]}
        self._halved_reads: set[tuple[WordAddress, ...]] = set()
        self._halved_writes: set[tuple[WordAddress, ...]] = set()
        self._written_singly: set[WordAddress] = set()  # with function 6, in place of 16
        self._exits = ExitStack()
        self._session: _Session | None = None

    @property
    def halvings(self) -> int:
        """Each has added a request to those of the blocks."""
        return len(self._halved_reads) + len(self._halved_writes)

    def read(self, wanted: Iterable[Block]) -> Words:
        words: Words = {}
        for block in wanted:
            self._in_parts(partial(self._read, words), block, self._halved_reads)
        return words

    def read_patiently(self, wanted: list[Block]) -> Words:
        """Try again on a new connection, as a run's next rounds would, unless that is no use."""
        for _ in range(_TRIES - 1):
            try:
                return self.read(wanted)
            except Lost as error:
                if isinstance(error, Refused) and error.code in _NOT_TAKEN:
                    raise
        return self.read(wanted)

    def write(self, wanted: Iterable[Block], words: Mapping[WordAddress, int]) -> None:
        for block in wanted:
            self._in_parts(partial(self._write, words), block, self._halved_writes)

    def close(self) -> None:
        self._exits.close()
        self._session = None

    def _in_parts(
        self, request: Callable[[Block], None], block: Block, halved: set[tuple[WordAddress, ...]]
    ) -> None:
        cuts = [at for at in range(1, len(block)) if block[at] not in self._second_words]
        if tuple(block) not in halved:
            try:
                return request(block)
            except Refused as refusal:
                if not cuts or refusal.code not in _NOT_TAKEN:
                    raise
        middle = cuts[len(cuts) // 2]
        self._in_parts(request, block[:middle], halved)
        self._in_parts(request, block[middle:], halved)
        halved.add(tuple(block))

    def _read(self, words: Words, block: Block) -> None:
        unit, table, address = block[0]
        with self._connected(block) as session:
            client, inputs = session.client, table == "input"
            ask = client.read_input_registers if inputs else client.read_holding_registers
            found = self._ask(session, partial(ask, address, count=len(block), device_id=unit))
            if len(found.registers) != len(block):
                raise ValueError(f"the answer has {len(found.registers)} of {len(block)} registers")
            words.update(zip(block, found.registers, strict=True))

    def _write(self, words: Mapping[WordAddress, int], block: Block) -> None:
        """A value of two words is never written in two requests, as half of it is another value."""
        unit, _, address = block[0]
        values = [words[cell] for cell in block]
        with self._connected(block) as session:
            if block[0] not in self._written_singly or len(block) > 1:
                try:
                    ask = partial(session.client.write_registers, address, values, device_id=unit)
                    self._ask(session, ask)
                    return
                except Refused as refusal:
                    if refusal.code != _ILLEGAL_FUNCTION or len(block) > 1:
                        raise
            ask = partial(session.client.write_register, address, values[0], device_id=unit)
            self._ask(session, ask)
            self._written_singly.add(block[0])

    def _ask(self, session: _Session, request: Callable[[], Awaitable[ModbusPdu]]) -> ModbusPdu:
        """A rig that says that it is busy has as long to answer as one that says nothing."""
        deadline = time.monotonic() + self._rig.timeout_s
        while isinstance(answer := session.portal.call(request), PDUexception):
            if (code := answer.exception_code) != _BUSY or time.monotonic() > deadline:
                meaning = f" ({_MEANINGS[code]})" if code in _MEANINGS else ""
                raise Refused(f"refused with Modbus exception {code}{meaning}", code)
            time.sleep(_BUSY_PAUSE_S)
        return answer

    @contextmanager
    def _connected(self, block: Block) -> Iterator[_Session]:
        """After a failure the connection is closed, or a late answer could pass for the next."""
        unit, table, first = block[0]
        where = f"{self.name} (unit {unit}, {table} registers {first} to {block[-1].address})"
        try:
            if self._session is None or not self._session.client.connected:
                self.close()
                portal = self._exits.enter_context(start_blocking_portal())
                self._session = _Session(portal, portal.call(_connect, self._rig))
                self._exits.callback(portal.call, self._session.client.close)
            yield self._session
        except Refused as refusal:
            if refusal.code not in _NOT_TAKEN:  # which is the rig's last word on that request
                self.close()
            raise Refused(f"{where}: {refusal}", refusal.code) from None
        except (ModbusException, OSError, ValueError) as error:
            self.close()
            raise Lost(f"{where}: {error}") from None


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


def blocks(registers: Iterable[Register]) -> list[Block]:
    """Runs of consecutive addresses. None splits a value, or takes in an address not asked for."""
    found: list[Block] = []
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
