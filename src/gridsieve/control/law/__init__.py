"""The steering law: from the estimates to a setpoint."""

from typing import Final

# Of all that a stored proof rests on: the layout of a message, its estimates' rule, the setpoint's
# and the room around the droop line. A run names it. To change any of them, raise this, keep the
# old piece in ``legacy.laws``, and add a sample to tests/formats.
LAW: Final = 4
