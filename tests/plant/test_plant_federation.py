"""The example that joins a HELICS federation."""

import subprocess
import sys
from pathlib import Path

import pytest
from machine_share import free_port

import gridsieve

EXAMPLE = Path(__file__).parents[2] / "examples" / "federation.py"
CHARGERS = """
import sys, helics
address, port = sys.argv[1].split(":")
broker = helics.helicsCreateBroker("zmq", "", f"-f 2 --local_interface={address} --port={port}")
info = helics.helicsCreateFederateInfo()
info.core_type, info.core_init = "zmq", f"--broker_address={sys.argv[1]}"
own = helics.helicsCreateValueFederate("chargers", info)
loads = own.register_publication("load_w", "vector", "W")
voltages = own.register_subscription(f"{sys.argv[2]}/voltage_v", "V")
print(flush=True)
own.enter_executing_mode()
while own.request_time(0.5) < 0.5:
    pass
loads.publish([0.0, 100.0, 0.0, 0.0, 0.0, 0.0])
while own.request_time(1000) < 1000:
    pass
with open("volts", "w") as file:  # HELICS prints its warnings
    print(voltages.vector[0], file=file)
own.disconnect()
broker.wait_for_disconnect()
"""


def federate(shell, partner=CHARGERS, loads="chargers/load_w", expect=0):
    address = f"127.0.0.1:{free_port()}"  # the broker takes the next one too
    (island,) = gridsieve.load("case-a").islands
    words = sys.executable, "-c", partner, address, island.name
    with subprocess.Popen(words, cwd=shell.folder, stdout=subprocess.PIPE, text=True) as other:
        try:
            other.stdout.readline()
            options = f'{{broker="{address}", loads="{loads}"}}'
            plant = f"island.plant={EXAMPLE}:Federate", "--set", f"island.plant_options={options}"
            short = "--rounds", 100, "--set", "event=[]", "--no-report", "--set", *plant
            done = shell("run", "case-a", "--engine=virtual", "--out=o", *short, expect=expect)
            if not expect:
                other.communicate(timeout=60)
        finally:
            other.kill()
    return done.stderr


LEAVES = "own.disconnect(); broker.wait_for_disconnect(); sys.exit()\nloads.publish"


@pytest.mark.parametrize(
    ("given", "words"),
    [
        ({"partner": CHARGERS.replace("loads.publish", LEAVES)}, "chargers has left"),
        ({"partner": CHARGERS.replace('"W"', '"hp"')}, "is in hp, not in W"),
        ({"loads": "nobody/load_w"}, "no federate publishes nobody/load_w"),
    ],
    ids=["a partner that leaves", "another unit", "no publisher"],
)
def test_loads_that_are_not_simulated_fail_the_run(shell, given, words):
    assert words in federate(shell, **given, expect=3)


@pytest.mark.parametrize(
    "partner", [CHARGERS, CHARGERS.replace('"W"', '"kW"').replace("100.0", "0.1")], ids=["W", "kW"]
)
def test_each_federate_gets_the_others_values_and_the_federation_ends(shell, partner):
    federate(shell, partner)
    (island,) = gridsieve.load("case-a").islands
    volts = float((shell.folder / "volts").read_text())
    assert abs(volts / island.volts - 1) < 0.05
    own = gridsieve.open_run(shell.folder / "o").frame("own_loads")
    drawn = own.query("power_kw > 0 or power_kw < 0")
    assert set(zip(drawn.bus, drawn.power_kw.round(3), strict=True)) == {("rig/2", 0.1)}
    assert 50 <= drawn["round"].min() <= 51
