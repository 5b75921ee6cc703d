"""The live engine's controllers, on a simulated clock, network and disk.

Islands share nothing, so each runs from start to end on one core, and the records do not depend
on how many cores there are.
"""

from gridsieve.engine.virtual.fleet import run

__all__ = ["run"]
