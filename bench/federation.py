"""The peer: HELICS, tuned, doing nothing but averaging at a pace of 10 ms.

Each controller is a Python value federate in its own process. It averages two floats with its
four neighbors in an island of 16, in lock step, with no screen, physics, loss or storage. The
tuning is the cheapest that we found: the shared-memory core, a broker for each island, the global
time coordinator, uninterruptible federates, and both floats in one complex value.

The CPU clocks of federates and brokers are read while every federate waits at a gate, after the
warm-up and after the timed rounds. The values at both gates must match a plain lock-step model.

    python -m bench.federation CONTROLLERS ROUNDS
"""

import json
import os
import random
import subprocess
import sys
import time
from contextlib import ExitStack
from multiprocessing import Pipe, Process
from multiprocessing.connection import Connection
from pathlib import Path

import helics  # type: ignore[import-untyped]

from bench.processes import cpu_seconds

ISLAND = 16
OFFSETS = (-2, -1, 1, 2)
PERIOD_S = 0.01
WARM_ROUNDS = 10
TOLERANCE = 1e-9
PATIENCE_S = 120
BROKER = Path(helics.__file__).parent / "install/bin/helics_broker"


def neighbors(number: int) -> list[int]:
    return [number - number % ISLAND + (number + offset) % ISLAND for offset in OFFSETS]


def first_value(number: int) -> complex:
    draw = random.Random(number)
    return complex(draw.random(), 380 + 40 * draw.random())


def model(controllers: int, rounds: int) -> list[complex]:
    values = list(map(first_value, range(controllers)))
    for _ in range(rounds):
        values = [
            sum((values[other] for other in neighbors(number)), value) / 5
            for number, value in enumerate(values)
        ]
    return values


def federate(number: int, broker: str, rounds: int, gate: Connection) -> None:
    info = helics.helicsCreateFederateInfo()
    helics.helicsFederateInfoSetCoreTypeFromString(info, "ipc")
    helics.helicsFederateInfoSetCoreInitString(
        info, f"--federates=1 --timeout={PATIENCE_S}s --broker_address={broker}"
    )
    helics.helicsFederateInfoSetTimeProperty(info, helics.HELICS_PROPERTY_TIME_PERIOD, 1)
    helics.helicsFederateInfoSetFlagOption(info, helics.HELICS_FLAG_UNINTERRUPTIBLE, True)
    own = helics.helicsCreateValueFederate(f"c{number}", info)
    output = helics.helicsFederateRegisterGlobalPublication(
        own, f"x{number}", helics.HELICS_DATA_TYPE_COMPLEX
    )
    inputs = [helics.helicsFederateRegisterSubscription(own, f"x{n}") for n in neighbors(number)]
    helics.helicsFederateEnterExecutingMode(own)

    value, opened = first_value(number), 0.0
    for round in range(1, WARM_ROUNDS + rounds + 1):
        helics.helicsPublicationPublishComplex(output, value.real, value.imag)
        helics.helicsFederateRequestTime(own, round)
        value = sum(map(helics.helicsInputGetComplex, inputs), value) / 5
        if round in (WARM_ROUNDS, WARM_ROUNDS + rounds):
            gate.send(value)
            opened = gate.recv()
        if (pause := opened + (round - WARM_ROUNDS) * PERIOD_S - time.monotonic()) > 0:
            time.sleep(pause)
    helics.helicsFederateDisconnect(own)
    helics.helicsCloseLibrary()


def measure(controllers: int, rounds: int) -> float:
    """Microseconds of CPU for each controller and round."""
    names = [f"bench{os.getpid()}x{island}" for island in range(controllers // ISLAND)]
    options = f"--coretype=ipc --federates={ISLAND} --timeout={PATIENCE_S}s --timing=global"
    with ExitStack() as exits:
        brokers = []
        for name in names:
            command = [str(BROKER), *options.split(), "--loglevel=error"]
            brokers.append(subprocess.Popen([*command, f"--local_interface={name}"], stdout=2))
            exits.callback(brokers[-1].kill)
        gates, federates = [], []
        for number in range(controllers):
            gate, theirs = Pipe()
            arguments = (number, names[number // ISLAND], rounds, theirs)
            federates.append(Process(target=federate, args=arguments, daemon=True))
            federates[-1].start()
            gates.append(gate)
        pids = [broker.pid for broker in brokers] + [int(each.pid or 0) for each in federates]

        clocks = []
        for reached in (WARM_ROUNDS, WARM_ROUNDS + rounds):
            if not all(gate.poll(PATIENCE_S + rounds * PERIOD_S) for gate in gates):
                sys.exit(f"HELICS did not reach round {reached}")
            clocks.append(sum(map(cpu_seconds, pids)))
            for gate, right in zip(gates, model(controllers, reached), strict=True):
                value = gate.recv()
                if (
                    max(abs(value.real / right.real - 1), abs(value.imag / right.imag - 1))
                    > TOLERANCE
                ):
                    sys.exit(f"HELICS gave {value} after round {reached}, and not {right}")
            opened = time.monotonic()
            for gate in gates:
                gate.send(opened)
        for broker in brokers:
            broker.wait(PATIENCE_S)
        for each in federates:
            each.join(PATIENCE_S)
    return (clocks[1] - clocks[0]) / controllers / rounds * 1e6


if __name__ == "__main__":
    print(json.dumps(measure(int(sys.argv[1]), int(sys.argv[2]))))
