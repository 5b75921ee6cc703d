"""A live run, computed again from its tape by the virtual engine.

The controllers, their malware and the plant run anew. What was measured of the machines, such as
faults and lateness, is a fact of the live run, and the new folder has it from there.
"""

from gridsieve.engine.replay.folder import keep_tape, replay
from gridsieve.engine.replay.original import Original

__all__ = ["Original", "keep_tape", "replay"]
