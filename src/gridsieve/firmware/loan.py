"""A rig is only borrowed: however a run ends, it gets back the setpoints that it had.

They are put back by a process of its own, the keeper, which outlives even a launcher that gets
SIGKILL. The plant's process announces each write to the keeper, over a socket that is named after
the rig. So the keeper knows when no more can be sent, and whether one may still be on its way.
"""

import hashlib
import os
import pickle
import select
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from typing import NamedTuple
from weakref import WeakSet

from gridsieve.errors import InputError, SimulatorError
from gridsieve.firmware.modbus import Block, Codec, Device, Lost, Refused, Words, blocks
from gridsieve.scenario import rigs
from gridsieve.scenario.model import Register, Rig, Scenario
from gridsieve.system.interrupts import Interrupts
from gridsieve.system.processes import environment, is_own_user, python

_PATIENCE_S = 10.0  # for a rig that is out of reach, and for a write that is held up on its way
_RETRY_S = 0.2
_TIMINGS = 3  # the first has to connect, and to find out which requests the rig takes
_PLAUSIBLE_VOLTAGE = 0.5, 1.5
_SENT, _ACCEPTED = b"?."
_FINISHED = "\0"  # the keeper's last word; a caller that ignores SIGCHLD gets no exit status
_RESERVATIONS = WeakSet[socket.socket]()


def _close_reservations() -> None:
    for listener in _RESERVATIONS:
        listener.close()


os.register_at_fork(after_in_child=_close_reservations)  # a caller's child may outlive the run


def check(scenario: Scenario, rig: Rig) -> None:
    """Refuse a rig that is taken, before a second client can disturb it, and then a wrong table."""
    with _reserve(rig, "launcher"), _reserve(rig):
        read_registers(scenario, rig)


def read_registers(scenario: Scenario, rig: Rig) -> Words:
    """Read every register, and refuse readings that show a wrong table. Nothing is written."""
    volts = scenario.islands[0].volts
    with closing(Device(rig)) as device:
        try:
            words = device.read_patiently(blocks(rig.registers))
        except Lost as error:
            raise InputError(f"cannot read {error}") from None
    bounds = {"voltage": _PLAUSIBLE_VOLTAGE, "setpoint": scenario.setpoint_limits}
    for what, register in rigs.by_signal(rig).items():
        if what.name in bounds:
            low, high = (bound * volts for bound in bounds[what.name])
            if not low <= (found := Codec(register).decode(words)) <= high:
                raise InputError(
                    f"{device.name} gives {found:g} V for the {what}, not {low:g} to {high:g} V."
                    " Is the rig on, and are the register's address, type and scale right?"
                )
    return words


class Exchange(NamedTuple):
    """How long a round's requests take."""

    usual_s: float
    longest_s: float  # if the connection and each request take all their time


def time_exchange(rig: Rig) -> Exchange:
    """Each setpoint is written with the value that it has."""
    reads, writes, times = blocks(rig.registers), blocks(_setpoints(rig)), []
    with closing(Device(rig)) as device, suppress(Lost):  # the run will tell of that
        for _ in range(_TIMINGS):
            began = time.monotonic()
            words = device.read(reads)
            with suppress(Refused):
                device.write(writes, words)
            times.append(time.monotonic() - began)
    requests = len(reads) + len(writes) + device.halvings
    return Exchange(min(times, default=0.0), (1 + requests) * rig.timeout_s)


@contextmanager
def borrowed(scenario: Scenario, rig: Rig) -> Iterator[None]:
    """A `Borrower` may write setpoints in this block, in a process that has ended when it does.

    No signal cuts the wait for the keeper short, or takes the place of its failure.
    """
    interrupts = Interrupts()
    with interrupts.listening(), _reserve(rig, "launcher"):  # which stands in for a killed keeper
        with _reserve(rig) as descriptors:
            found = read_registers(scenario, rig)
            keeper = subprocess.Popen(
                python(__name__),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=descriptors,
                env=environment(),
                start_new_session=True,
            )
            terms = pickle.dumps((rig, found, descriptors[0]))
        assert keeper.stdin is not None and keeper.stdout is not None
        with suppress(BrokenPipeError):
            keeper.stdin.write(terms)
            keeper.stdin.flush()
        if not keeper.stdout.readline():
            keeper.communicate()
            raise SimulatorError("the process that puts the rig's setpoints back did not start")
        try:
            if interrupts.interrupted:
                raise KeyboardInterrupt
            yield
        finally:
            regret, finished, _ = keeper.communicate(b"\n")[0].decode().partition(_FINISHED)
            if not finished:  # it was killed
                regret = _put_back(rig, found, in_doubt=True)
            if regret:
                raise SimulatorError(regret)
    if interrupts.interrupted:
        raise KeyboardInterrupt


class Borrower:
    """The writing process's line to the keeper. Without a keeper, nothing is written."""

    def __init__(self, rig: Rig) -> None:
        self._address = _addresses(rig)[0]
        self._line: socket.socket | None = None

    @contextmanager
    def writing(self) -> Iterator[None]:
        """A write that fails leaves the keeper in doubt whether it will yet arrive."""
        self._tell(_SENT)
        yield
        self._tell(_ACCEPTED)

    def _tell(self, byte: int) -> None:
        try:
            if self._line is None:
                self._line = socket.socket(socket.AF_UNIX)
                self._line.connect(self._address)
            self._line.send(bytes([byte]))
        except OSError:
            raise SimulatorError("the process that puts the rig's setpoints back is gone") from None


def _setpoints(rig: Rig) -> list[Register]:
    return [one for one in rig.registers if one.signal == "setpoint"]


def _addresses(rig: Rig, holder: str = "rig") -> list[str]:
    """A socket's name for each setpoint register. The keeper listens at the first."""
    try:
        host = min(found[4][0] for found in socket.getaddrinfo(rig.host, rig.port))
    except OSError as error:
        raise InputError(f"cannot read {Device(rig).name}: {error.strerror}") from None
    names = (repr((host, rig.port, *one.cells[0])).encode() for one in _setpoints(rig))
    return [f"\0gridsieve/{holder}/{hashlib.sha256(name).hexdigest()}" for name in names]


@contextmanager
def _reserve(rig: Rig, holder: str = "rig") -> Iterator[list[int]]:
    """A second run would find the first one's setpoints, and leave the rig at those."""
    with ExitStack() as stack:
        addresses = _addresses(rig, holder)
        held = {one: stack.enter_context(socket.socket(socket.AF_UNIX)) for one in addresses}
        _RESERVATIONS.update(held.values())
        try:
            for address, listener in held.items():
                listener.bind(address)
                listener.listen()
        except OSError:
            cause = "another run is driving it, or is still putting its setpoints back"
            raise InputError(f"{Device(rig).name}: {cause}") from None
        yield [listener.fileno() for listener in held.values()]


def _put_back(rig: Rig, found: Words, in_doubt: bool) -> str:
    """What to tell the user of the setpoints that do not read back, if there are any.

    While a write is in doubt, each converter is watched from the moment that it answers again.
    """
    setpoints = _setpoints(rig)
    fewest, watched_until, deadline = len(setpoints), 0.0, time.monotonic() + _PATIENCE_S
    with closing(Device(rig)) as device:
        while True:
            astray = list(_astray(device, setpoints, found))
            now = time.monotonic()
            if in_doubt and len(astray) < fewest:
                fewest = len(astray)
                watched_until = deadline = now + _PATIENCE_S
            if now > (deadline if astray else watched_until):
                break
            time.sleep(_RETRY_S)
    volts = ", ".join(f"{one.bus} {Codec(one).decode(found):g} V" for one in astray)
    return volts and f"could not put back the setpoints of {device.name}. Set them by hand: {volts}"


def _astray(device: Device, setpoints: list[Register], found: Words) -> Iterator[Register]:
    """Write them in blocks, as the run did, and else one by one: none that fails stops another."""
    for block in blocks(setpoints):
        if not _restore(device, block, found):
            for one in (one for one in setpoints if one.cells[0] in block):
                if one.cells == block or not _restore(device, one.cells, found):
                    yield one


def _restore(device: Device, block: Block, found: Words) -> bool:
    with suppress(Lost):
        with suppress(Refused):  # a rig that takes no write may have them all the same
            device.write([block], found)
        return device.read([block]).items() <= found.items()
    return False


def _borrower(listener: socket.socket) -> socket.socket | None:
    """The line from the plant's process, or None once the launcher is done without any."""
    while listener in select.select([listener, sys.stdin], [], [])[0]:
        line = listener.accept()[0]
        if is_own_user(line):
            return line
        line.close()
    return None


def main() -> None:
    """The keeper. Its line to the plant ends with that process, however that ends."""
    for number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
        signal.signal(number, signal.SIG_IGN)
    rig, found, descriptor = pickle.load(sys.stdin.buffer)
    listener = socket.socket(fileno=descriptor)
    print("ready", flush=True)
    regret = ""
    if line := _borrower(listener):
        told = Counter[int]()
        for some in iter(partial(line.recv, 4096), b""):
            told.update(some)
        regret = _put_back(rig, found, in_doubt=told[_SENT] > told[_ACCEPTED])
    # The launcher may be dead, or die before it has told the user.
    warning = regret and f"gridsieve: {regret}\n"
    for stream, text in ((sys.stderr, warning), (sys.stdout, regret + _FINISHED)):
        with suppress(OSError), open(stream.fileno(), "wb", closefd=False) as file:
            file.write(text.encode())
