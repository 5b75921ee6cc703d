"""What a controller is told when it is commissioned. Nothing here changes during a run."""

import copyreg
from math import ceil
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from gridsieve.control.law.gains import Gains
from gridsieve.control.params import (
    BLOCK_ROUNDS,
    HEARTBEAT_ROUNDS,
    NOISE_SIGMAS,
    PATIENCE_PER_NODE,
    SHORTEST_TURN_ROUNDS,
    SMALL_ISLAND,
    TURNS_PER_ROUND,
)

_ROUNDING: Final = 1e-9
_MOST_WITNESSED: Final = 52  # a reading holds its doubts as the bits of one double


def _vector(values: list[float]) -> vec[float]:
    return vec[float](values)


# A grid is pickled on its way to a live controller, and vectors do not know how.
copyreg.pickle(type(_vector([])), lambda values: (_vector, (list(values),)))


def place_of(node: i64, nodes: list[int]) -> i64:
    """``list.index``, which compiled code would look up by name, and give an object."""
    place: i64 = 0
    while nodes[place] != node:
        place += 1
    return place


@final
@mypyc_attr(serializable=True)
class Feeder:
    """A line as seen from a node at one of its ends."""

    def __init__(self, ends: list[int], resistance: float, breaker: i64) -> None:
        self.ends = ends  # the nodes at the other end: a converter's, or any number of meters
        self.far: i64 = ends[0] if ends else -1  # the first of them
        self.resistance = resistance  # as stated, per unit of the near node
        self.breaker = breaker  # its number, or -1 if the line leads to no other node


@final
@mypyc_attr(serializable=True)
class Accuracy:
    """The sensors' data sheet, per unit. Every tolerance of the screen follows from it."""

    def __init__(
        self,
        voltage_noise: float,
        current_noise: float,
        voltage_error: float,
        current_error: float,
        line_error: float,
        voltage_step: float = 0.0,
        current_step: float = 0.0,
    ) -> None:
        self.voltage_noise = voltage_noise
        self.current_noise = current_noise
        self.voltage_error = voltage_error
        self.current_error = current_error
        self.line_error = line_error
        # What a sensor that reads in steps can round away. Unlike noise, it does not average out.
        self.voltage_rounding = voltage_step / 2.0
        self.current_rounding = current_step / 2.0
        # Whether it never reads the same twice. One that reads in steps does, in good health.
        self.voltage_jitters = voltage_noise > _ROUNDING and not voltage_step
        self.current_jitters = current_noise > _ROUNDING and not current_step

    def voltage_tolerance(self, voltage: float) -> float:
        """How far from the truth a healthy voltmeter that reads ``voltage`` can be."""
        return _tolerance(voltage, self.voltage_error, self.voltage_noise, self.voltage_rounding)

    def current_tolerance(self, current: float) -> float:
        return _tolerance(current, self.current_error, self.current_noise, self.current_rounding)


def _tolerance(reading: float, error: float, noise: float, rounding: float) -> float:
    return (abs(reading) * error + NOISE_SIGMAS * noise + rounding) / (1.0 - error) + _ROUNDING


@final
@mypyc_attr(serializable=True)
class Slowest:
    """Bounds on a node's transients. ``kp`` and ``ki`` are its voltage loop's gains, per unit."""

    def __init__(
        self,
        impedance: float,
        settling_ms: float,
        inertia_ms: float,
        response_ms: float,
        droop_filter_ms: float,
        answer_ms: float,
        line_ms: float,
    ) -> None:
        self.impedance = impedance  # 1 / kp: how far a step of current moves the voltage
        self.settling_ms = settling_ms  # kp / ki
        self.inertia_ms = inertia_ms  # 1 / (ki * droop)
        self.response_ms = response_ms  # the capacitance over kp
        self.droop_filter_ms = droop_filter_ms
        self.answer_ms = answer_ms  # of the voltage to a current: that filter, and droop * C
        self.line_ms = line_ms  # a line's inductance over its resistance


@final
@mypyc_attr(serializable=True)
class Make:
    """The data sheet of some of an island's nodes, and the gains that follow from it."""

    def __init__(
        self,
        droop: float,
        droop_error: float,
        lag: float,
        accuracy: Accuracy,
        smallest_kw: float,
        gains: Gains,
    ) -> None:
        self.droop = droop
        self.droop_error = droop_error
        self.lag = lag  # the most that is left of a setpoint's step after a round
        self.accuracy = accuracy
        self.smallest_kw = smallest_kw  # whose share has the coarsest steps, those in `accuracy`
        self.gains = gains


@final
@mypyc_attr(serializable=True)
class Grid:
    """An island's drawings, the same for each of its controllers. They hold no loads.

    The lists are by node, and the meters come last. A meter runs as a tripped converter does, so
    its share is what a droop line at its bus would ask for.
    """

    def __init__(
        self,
        *,
        f: i64,
        robust: bool,
        volts: float,
        round_ms: float,
        makes: list[Make],
        dynamic: bool,
        slowest: list[Slowest],
        low_voltage: float,
        high_voltage: float,
        share_limit: float,
        low_setpoint: float,
        high_setpoint: float,
        accuracy: Accuracy,
        names: list[str],
        ratings: list[float],
        meters: i64,
        programmed: list[bool],
        links: list[list[int]],
        feeders: list[list[Feeder]],
        buses: list[int],
        breakers: list[tuple[int, int]],
        watchers: list[list[int]],
        impedances: list[float],
        phase: i64,
    ) -> None:
        self.size: i64 = len(ratings)
        self.converters: i64 = self.size - meters
        self.f = f
        self.robust = robust  # whether the links are (f + 1)-robust
        self.volts = volts  # nominal
        self.round_ms = round_ms
        self._makes = makes
        self._only_make = makes[0] if len(set(makes)) == 1 else None  # saves reading the list
        self.droop = min([make.droop for make in makes[: self.converters]])
        self.dynamic = dynamic  # it has inductors and capacitors, so a sample may not have settled
        self.slowest = slowest
        self.low_voltage = low_voltage
        self.high_voltage = high_voltage
        self.share_limit = share_limit
        self.low_setpoint = low_setpoint  # a converter takes none beyond these
        self.high_setpoint = high_setpoint
        self.accuracy = accuracy  # the worst of each figure among the nodes
        self.names = names
        self.ratings = ratings  # kW; for a meter, what its line currents are per unit of
        self.programmed = programmed  # a user's program steers it, so nobody can redo its setpoint
        self.links = links
        # The same in one block of memory: a row for each node, with its degree first.
        self.link_row_bytes: i64 = 1 + max([len(row) for row in links])
        self.link_rows = b"".join(
            [bytes([len(row), *row]).ljust(self.link_row_bytes) for row in links]
        )
        self.feeders = feeders
        self.buses = buses  # the number of each node's
        self.breakers = breakers  # the buses that each joins
        self.watchers = watchers  # by breaker: the nodes that its contact is wired to
        self.contacts: list[list[int]] = [[] for _ in ratings]  # the breakers that a node watches
        for breaker, nodes in enumerate(watchers):
            for node in nodes:
                self.contacts[node].append(breaker)
        # The step of a node's setpoint that moves its share by 1, while the others stand still.
        self.impedances = vec[float](impedances)
        self.phase = phase  # so that the islands of a fleet do not all sync at once
        # The controllers at the far ends of a node's lines.
        self.wired = [sorted({far for line in row for far in line.ends}) for row in feeders]
        # As rows too, with the node's own place among each one's far ends after that one.
        ends = [
            [len(row), *[each for far in row for each in (far, self.wired[far].index(node))]]
            for node, row in enumerate(self.wired)
        ]
        self.wired_row_bytes: i64 = max([len(row) for row in ends])
        self.wired_rows = b"".join([bytes(row).ljust(self.wired_row_bytes) for row in ends])
        # Whom a node can doubt: itself, those far ends, and as many neighbors as there is room for.
        self.witnessed = [
            list(dict.fromkeys([node, *self.wired[node], *links[node]]))[:_MOST_WITNESSED]
            for node in range(len(ratings))
        ]
        self.turn_rounds: i64 = min(
            max(int(len(ratings) / TURNS_PER_ROUND), SHORTEST_TURN_ROUNDS), HEARTBEAT_ROUNDS
        )
        # A reading costs each node a check, so a large island spreads what all would do at once.
        self.patience_rounds: i64 = min(
            PATIENCE_PER_NODE * max(len(ratings) - SMALL_ISLAND, 0), HEARTBEAT_ROUNDS
        )
        # A survey of the board costs more in a large island, where one reading changes less.
        self.survey_rounds: i64 = min(
            ceil(BLOCK_ROUNDS * len(ratings) / 2 / SMALL_ISLAND), BLOCK_ROUNDS
        )

    def are_linked(self, node: i64, other: i64) -> bool:
        rows, start = self.link_rows, node * self.link_row_bytes
        return any(rows[start + 1 + at] == other for at in range(i64(rows[start])))

    def hops_across(self, node: i64) -> i64:
        """The links between this node and the furthest that it can reach."""
        reached, front = {int(node)}, {int(node)}
        hops: i64 = 0
        while front := {far for near in front for far in self.links[near]} - reached:
            reached |= front
            hops += 1
        return hops

    def make(self, node: i64) -> Make:
        only = self._only_make
        return self._makes[node] if only is None else only

    def turn(self, node: i64, date: i64) -> i64:
        """The number of a node's turn to sign a reading. The nodes' turns are staggered."""
        return (date * self.size + node * self.turn_rounds) // (self.turn_rounds * self.size)


@final
@mypyc_attr(serializable=True)
class Site:
    """One controller's place in its island."""

    def __init__(self, grid: Grid, index: i64, name: str) -> None:
        self.grid = grid
        self.index = index
        self.name = name
        self.neighbors = grid.links[index]
        self.round_ms = grid.round_ms
        self.volts = grid.volts  # a voltage of 1 per unit
        self.amperes = 1000.0 * grid.ratings[index] / grid.volts  # a share of 1
        self.make, self.slowest = grid.make(index), grid.slowest[index]
        finer = self.make.smallest_kw / grid.ratings[index]
        self.current_rounding = finer * self.make.accuracy.current_rounding
