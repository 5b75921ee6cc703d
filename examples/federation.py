"""A plant that is one federate of a HELICS co-simulation. See docs/custom-plant.md.

Another federate, such as a model of chargers, gets the buses' voltages and says what it draws.
It must stay until the run's end. Its subscription to the voltages keeps it from running ahead.
"""

import sys
from pathlib import Path

import helics

sys.path.append(str(Path(__file__).parent))
from batteries import Batteries

WATTS = {"W": 1.0, "kW": 1e3, "MW": 1e6}  # HELICS converts the units of no vector


class Federate(Batteries):
    """The option ``broker`` is the broker's address, and ``loads`` names what it subscribes to."""

    federate = None

    def join(self):
        """In the first step, since a run may make an instance only to try it."""
        options, info = self.setup.options, helics.helicsCreateFederateInfo()
        info.core_type = "zmq"
        info.core_init = f"--broker_address={options['broker']}"
        self.federate = helics.helicsCreateValueFederate(self.setup.island.name, info)
        self.voltages = self.federate.register_publication("voltage_v", "vector", "V")
        self.loads = self.federate.register_subscription(options["loads"], "W")
        self.loads.set_default([0.0] * len(self.volts))
        self.federate.enter_initializing_mode()
        unit = helics.helicsInputGetInjectionUnits(self.loads)
        self.partners = {*map(int, self.federate.query(self.federate.name, "dependencies"))}
        if not self.partners:
            self.fail(f"no federate publishes {options['loads']}")
        if unit not in WATTS:
            self.fail(f"{options['loads']} is in {unit or 'no unit'}, not in {' or '.join(WATTS)}")
        self.watts = WATTS[unit]
        self.federate.enter_executing_mode()

    def require_partners(self):
        """Once one has left, HELICS grants any time, and its last value stays."""
        for one in self.federate.query("root", "current_state")["federates"]:
            if one["attributes"]["id"] in self.partners and one["state"] != "connected":
                self.fail(f"the federate {one['attributes']['name']} has left before the run's end")

    def fail(self, why):
        self.federate.global_error(1, why)  # or the others would wait for it
        raise RuntimeError(why)

    def step(self, inputs):
        if self.federate is None:
            self.join()
        self.require_partners()
        for bus, load in enumerate(self.loads.vector):
            inputs.load_w[bus] += load * self.watts  # in place, so the judge knows of it
        outputs = super().step(inputs)
        self.voltages.publish(list(outputs.voltage_v))
        end_s = (inputs.round + 1) * self.setup.round_s
        while self.federate.request_time(end_s) < end_s - 1e-9:  # news may wake it sooner
            pass
        return outputs

    def snapshot(self):
        """The other federates cannot go back with it."""
        return None

    def close(self):
        if self.federate is not None:
            self.federate.disconnect()
