"""A rig is only borrowed: however a run ends, it gets back the setpoints that it had.

They are put back by a process of its own, which outlives even a launcher that gets SIGKILL.
"""

import os
import pickle
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

from gridsieve.engine.live.group import environment, python
from gridsieve.errors import InputError, SimulatorError
from gridsieve.firmware.modbus import Codec, Device, Lost, Words, blocks
from gridsieve.scenario import rigs
from gridsieve.scenario.model import Rig, Scenario

_PATIENCE_S = 10.0  # for a rig that is out of reach at the end
_QUIET_S = 0.2  # for the plant's process to end, and its last write to arrive
_PLAUSIBLE_VOLTAGE = 0.5, 1.5


def read_registers(scenario: Scenario, rig: Rig) -> Words:
    """Read every register, and refuse readings that show a wrong table. Nothing is written."""
    volts = scenario.islands[0].volts
    with closing(Device(rig)) as device:
        try:
            words = device.read(blocks(rig.registers))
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


@contextmanager
def borrowed(scenario: Scenario, rig: Rig) -> Iterator[None]:
    """Setpoints may be written in this block, by processes that have ended when it does."""
    found = read_registers(scenario, rig)
    keeper = subprocess.Popen(
        python(__name__),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=environment(),
        start_new_session=True,
    )
    assert keeper.stdin is not None and keeper.stdout is not None
    try:
        with suppress(BrokenPipeError):
            pickle.dump((rig, found), keeper.stdin)
            keeper.stdin.flush()
        if not keeper.stdout.readline():
            raise SimulatorError("the process that puts the rig's setpoints back did not start")
        yield
    finally:
        keeper.communicate()
        if keeper.returncode != 0 and not _put_back(rig, found, 0.0):
            raise SimulatorError(_regret(rig, found))


def _put_back(rig: Rig, found: Words, patience_s: float) -> bool:
    """Whether the rig has them again, going by what it reads back."""
    setpoints = blocks(one for one in rig.registers if one.signal == "setpoint")
    deadline = time.monotonic() + patience_s
    with closing(Device(rig)) as device:
        while True:
            time.sleep(_QUIET_S)
            with suppress(Lost):
                device.write(setpoints, found)
                if device.read(setpoints).items() <= found.items():
                    return True
            if time.monotonic() > deadline:
                return False


def _regret(rig: Rig, found: Words) -> str:
    setpoints = ", ".join(
        f"{one.bus} {Codec(one).decode(found):g} V"
        for one in rig.registers
        if one.signal == "setpoint"
    )
    return f"could not put back the setpoints of {Device(rig).name}. Set them by hand: {setpoints}"


def main() -> None:
    """Wait until the launcher closes this process's input, or dies."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    launcher = os.getppid()
    rig, found = pickle.load(sys.stdin.buffer)
    print("ready", flush=True)
    sys.stdin.buffer.read()
    if not _put_back(rig, found, _PATIENCE_S):
        sys.exit(1 if os.getppid() == launcher else f"gridsieve: {_regret(rig, found)}")
