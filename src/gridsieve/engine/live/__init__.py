"""One OS process for each controller, on the wall clock, on one machine.

The ``launcher`` starts a ``forkserver``, which forks the workers: the controllers, the plant
processes and the monitor. The workers keep time by themselves and talk only to each other. The
launcher turns what they record into the machine's log. ``engine.cluster`` joins several machines.

Every worker imports this package, so it imports nothing.
"""
