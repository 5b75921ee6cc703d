"""The two ways in which a command fails without a verdict."""


class InputError(Exception):
    """The user's file, option or folder is wrong. Commands exit with status 2."""


class SimulatorError(Exception):
    """The simulator could not carry a run through. Commands exit with status 3."""


class MachineError(SimulatorError):
    """This machine has failed, and another might not: its disk is full, or a process was killed."""


class Superseded(SimulatorError):
    """Another machine has taken this one's place in the run, which goes on."""
