"""What the user's code gets from random generators to which it has given no seed."""

import pickle
import random
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from gridsieve.system.children import reseed_numpy


def begin_island(seed: int, name: str) -> None:
    """So that a virtual island's draws follow from these, whichever process runs it."""
    random.seed(f"{seed} {name}")
    reseed_numpy(random.getrandbits(64))


@contextmanager
def alike(seed: int) -> Iterator[None]:
    """Each load of a file draws the same in this block, so that all nodes fit the same rule.

    A generator that the block leaves alone goes on as before.
    """
    with ExitStack() as exits:
        before = random.getstate()
        random.seed(f"a load with seed {seed}")  # which no file gives by chance
        numpys_seed = random.getrandbits(64)
        seeded = random.getstate()
        if numpy := sys.modules.get("numpy.random"):
            exits.enter_context(_numpy_alike(numpy, numpys_seed))
        yield
        if random.getstate() == seeded:
            random.setstate(before)


@contextmanager
def _numpy_alike(numpy: Any, seed: int) -> Iterator[None]:
    before, entropy = numpy.get_bit_generator(), numpy.bit_generator.randbits
    numpy.set_bit_generator(numpy.MT19937(seed))
    seeded = pickle.dumps(numpy.get_state())
    numpy.bit_generator.randbits = random.Random(seed).getrandbits  # for default_rng()
    try:
        yield
    finally:
        numpy.bit_generator.randbits = entropy
    if pickle.dumps(numpy.get_state()) == seeded:
        numpy.set_bit_generator(before)
