"""A plant that is one federate of a HELICS co-simulation. See docs/custom-plant.md.

Another federate, such as a model of chargers, gets the buses' voltages and says what it draws.
"""

import sys
from pathlib import Path

import helics

sys.path.append(str(Path(__file__).parent))
from batteries import Batteries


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
        self.federate.enter_executing_mode()

    def step(self, inputs):
        if self.federate is None:
            self.join()
        for bus, watts in enumerate(self.loads.vector):
            inputs.load_w[bus] += watts  # in place, so the judge knows of it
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
