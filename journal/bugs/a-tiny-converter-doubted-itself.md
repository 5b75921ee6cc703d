# A healthy, tiny converter on a heavy feeder was `faulty` for good

Found by a model that tested the controller, with 0.5 kW on a bus that passed 580 kW.

**Cause.** Line currents are per unit of the node's rating, and were clipped at 500 like the values that it sends. Ohm's law then failed toward both far ends, which outvoted it.

**Fix.** Line currents and their ripple are never sent as they are, so they are only kept finite. That also mends the drops that it signs, and the far ends that its filter guards.

**Test.** `tests/control/test_control_rest.py::test_a_tiny_converter_on_a_heavy_feeder`, which failed without dynamics.
