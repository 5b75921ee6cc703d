"""The example that joins a HELICS federation."""

import subprocess
import sys
from pathlib import Path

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


def test_each_federate_gets_the_others_values_and_the_federation_ends(shell):
    address = f"127.0.0.1:{free_port()}"  # the broker takes the next one too
    (island,) = gridsieve.load("case-a").islands
    words = sys.executable, "-c", CHARGERS, address, island.name
    with subprocess.Popen(words, cwd=shell.folder, stdout=subprocess.PIPE, text=True) as other:
        try:
            other.stdout.readline()
            options = f'{{broker="{address}", loads="chargers/load_w"}}'
            plant = f"island.plant={EXAMPLE}:Federate", "--set", f"island.plant_options={options}"
            short = "--rounds", 100, "--set", "event=[]", "--no-report"
            shell("run", "case-a", "--engine", "virtual", "--out", "o", *short, "--set", *plant)
            other.communicate(timeout=60)
        finally:
            other.kill()
    volts = float((shell.folder / "volts").read_text())
    assert abs(volts / island.volts - 1) < 0.05
    own = gridsieve.open_run(shell.folder / "o").frame("own_loads")
    drawn = own.query("power_kw > 0 or power_kw < 0")
    assert set(zip(drawn.bus, drawn.power_kw.round(3), strict=True)) == {("rig/2", 0.1)}
    assert 50 <= drawn["round"].min() <= 51
