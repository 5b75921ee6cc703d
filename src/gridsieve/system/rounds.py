"""The counts of rounds that the controller, the engines and the judge must agree on."""

from typing import Final

TIMELY_ROUNDS: Final = 10
"""The oldest message or sample that counts as heard. A delay or a gap up to it is no fault."""
CONNECTS_ROUNDS: Final = 5
"""The most steady delay of a link that connects its ends."""
NEVER: Final = 1 << 30
"""Later than the end of any run. It fits into 32 bits."""
