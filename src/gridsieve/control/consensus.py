"""The estimates: the neighbors' average, with the board's figures as input.

    x[k+1] = x[k] + (sum_j (p_j - x[k]) + w (input - x[k])) / (1 + neighbors + w)

Here ``p_j`` is neighbor j's estimate, clipped to lie between ``x[k]`` and the board's figure. So a
neighbor can hasten a node toward that figure, and can never lead it away.
"""

from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from gridsieve.control.board import Board
from gridsieve.control.message import SENSOR_FAULT, Message
from gridsieve.control.overload import Overload
from gridsieve.control.params import (
    BLOCK_ROUNDS,
    EASE_PER_ROUND,
    FLOOD_BLOCKS,
    INPUT_WEIGHT,
    LARGEST,
    LIFE_BLOCKS,
    MARGIN,
    NEVER,
    OFFSET_PER_ROUND,
    REACH_SHARE,
    SAFE_BLOCKS,
    SAG_VOLTAGE,
    between,
    clip,
)
from gridsieve.control.secondary import is_limited, most_share
from gridsieve.control.site import Grid

_MEAN_ROOM: Final = 0.8 * MARGIN  # of the mean's tolerance; the rest is for the voltmeters' errors


def pull(last: float, quoted: vec[float], aim: float) -> float:
    total = 0.0
    for value in quoted:
        total += between(value, last, aim) - last
    return total


def average(
    last: float, own_input: float, quoted: vec[float], aim: float, follow: float = 0.0
) -> float:
    """Neighbors that all lag alike pull nowhere, so the input weighs ``follow`` for each node."""
    nodes = 1.0 + float(len(quoted))
    weight = max(INPUT_WEIGHT, follow * nodes)
    return last + (pull(last, quoted, aim) + weight * (own_input - last)) / (nodes + weight)


@final
class Hull:
    """The least and the greatest of the ends that it was given in the last few blocks of rounds."""

    def __init__(self, blocks: i64 = SAFE_BLOCKS) -> None:
        self._blocks = blocks
        self.low = LARGEST
        self.high = -LARGEST
        self._lows = vec[float]([LARGEST] * blocks)
        self._highs = vec[float]([-LARGEST] * blocks)
        self._block: i64 = NEVER

    def widen(self, round: i64, low: float, high: float) -> None:
        block = round // BLOCK_ROUNDS
        if block != self._block:
            self._drop_old(block)
        at = block % self._blocks
        self._lows[at], self._highs[at] = min(self._lows[at], low), max(self._highs[at], high)
        self.low, self.high = min(self.low, low), max(self.high, high)

    def _drop_old(self, block: i64) -> None:
        for new in range(max(self._block, block - self._blocks) + 1, block + 1):
            self._lows[new % self._blocks], self._highs[new % self._blocks] = LARGEST, -LARGEST
        self._block, self.low, self.high = block, LARGEST, -LARGEST
        for at in range(self._blocks):
            self.low, self.high = min(self.low, self._lows[at]), max(self.high, self._highs[at])


@final
class Estimator:
    """Turns the board's figures into a message's inputs and bounds."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._round: i64 = NEVER
        # The board's figures, eased.
        self._mean_offset = self._lasting_gap = self._aim_gap = self._lift = 0.0
        self._low_voltage = self._high_voltage = 1.0
        self._overload = Overload(grid)
        # What has been safe of late.
        self._voltages, self._shares = Hull(), Hull()
        self._reinstated: i64 = 0
        self._unsure = Hull(LIFE_BLOCKS)  # what the shares' safe interval has left out of late
        self._stood = Hull(FLOOD_BLOCKS)  # the same for the voltages

    def fill(self, board: Board, message: Message) -> None:
        """The message's inputs come as the node's sample, with less of its noise."""
        voltage, share, round = message.voltage, message.share, message.round
        ease = EASE_PER_ROUND
        if self._round == NEVER:
            ease = 1.0
            self._unsure.widen(round, -LARGEST, LARGEST)
        self._round = round
        if board.reinstated != self._reinstated:  # liars may have been a majority until now
            self._reinstated, self._voltages, self._shares = board.reinstated, Hull(), Hull()
        offset = board.profile.mean_offset + board.leeway
        self._mean_offset += max(ease, OFFSET_PER_ROUND) * (offset - self._mean_offset)
        self._lasting_gap += ease * (board.median_gap - self._lasting_gap)
        # Its offsets rest on its own samples, and a doubt of those lasts as long as a reading.
        doubts_itself = message.flags & SENSOR_FAULT != 0
        restores = board.majority and not doubts_itself
        self._lift += ease * ((1.0 if restores else 0.0) - self._lift)
        lowest, highest, common = self._voltage_interval(board, round)
        self._low_voltage += ease * (min(lowest, common) - self._low_voltage)
        self._high_voltage += ease * (max(highest, common) - self._high_voltage)

        message.overdraws = self._overload.should_rise(board) and restores

        # The wires show a load step at once and the board later, so only a gap that has lasted
        # is followed in full.
        least = message.input_share + min(self._lasting_gap, 0.0) - REACH_SHARE
        most = message.input_share + max(self._lasting_gap, 0.0) + REACH_SHARE
        message.aim_share = board.median_share
        lasting = clip(board.median_share, least, most) - share
        here = message.input_voltage
        message.input_voltage += self._mean_offset
        if restores:
            self._temper_far_ends(message)
            self._urge_sooner(
                message, here + board.profile.low_offset, here + board.profile.high_offset
            )
        # A share that stands still, or that the filter sets, says nothing of the others'.
        stuck = (
            not message.steering
            or message.lowest_voltage <= self._grid.low_voltage + MARGIN
            or message.highest_voltage >= self._grid.high_voltage - MARGIN
        )
        # In a drift the median trails by as much again, and estimates part if some are clipped.
        slack, accuracy = REACH_SHARE, self._grid.accuracy
        if is_limited(message):  # its share has its voltmeter's steps and noise
            slack += (2.0 * accuracy.voltage_rounding + accuracy.voltage_noise) / self._grid.droop
        # The board's gap is as old as its readings, so the node's own drift since must not count.
        self._aim_gap += ease * (message.aim_share - message.input_share - self._aim_gap)
        settled = message.input_share + self._aim_gap
        least, most = min(least, settled - REACH_SHARE), max(most, settled + REACH_SHARE)
        near = clip(message.aim_share, least - slack, most + slack)
        message.input_share = message.aim_share if stuck else near
        self._hasten_when_full(message)

        message.lift = self._lift
        # With many nodes missing, counting alone vouches for too little, and the links must.
        low, high = board.low_share, board.high_share
        if board.median_share < min(low, share):
            low = min(low, board.vouched_low())
        elif board.median_share > max(high, share):
            high = max(high, board.vouched_high())
        gains = self._grid.gains  # what the damping takes of a move must not slow a creep further
        reach = REACH_SHARE / gains.pace + gains.noise_room(message.sender)
        message.room_down, message.room_up = -reach, reach
        if not doubts_itself:  # or a broken sample that passes by chance could kick the island
            # The links vouch for nothing at a hijacked node, whose converter is on the grid too.
            message.room_down -= max(share - board.low_share, clip(share - low, 0.0, REACH_SHARE))
            message.room_up += max(board.high_share - share, clip(high - share, 0.0, REACH_SHARE))
        # The wires show a load step at once and the estimate later, so at first every converter
        # would shed, and the voltage sag. Only a gap that has lasted, or that neighbors pull
        # toward, counts.
        theirs = pull(message.last_share, message.quoted_shares, message.aim_share)
        message.room_down = max(message.room_down, min(lasting, -REACH_SHARE) + min(theirs, 0.0))
        message.room_up = min(message.room_up, max(lasting, REACH_SHARE) + max(theirs, 0.0))

        # A reading outlasts its fault, so a mended node and a new liar can pass for two liars at
        # once. The links therefore vouch for an estimate only if they have for a reading's life.
        voltages, shares, unsure = self._voltages, self._shares, self._unsure
        unsure.widen(round, max(high, share), min(low, share))
        low, high = min(board.low_share, unsure.high), max(board.high_share, unsure.low)
        shares.widen(round, min(low, share), max(high, share))
        lowest, highest = max(lowest, board.patient_low), min(highest, board.patient_high)
        voltages.widen(round, min(lowest, voltage), max(highest, voltage))
        message.low_voltage, message.high_voltage = voltages.low, voltages.high
        message.low_share, message.high_share = shares.low, shares.high

    def _voltage_interval(self, board: Board, round: i64) -> tuple[float, float, float]:
        """The safe interval, and a voltage that connected nodes can all report.

        A node may have come back just as another was hijacked. Until a flood has brought its
        reading, the board allows for too few liars. So what rests on that count must outlast one.
        """
        self._stood.widen(round, board.high_voltage, board.low_voltage)
        low, high = min(board.sure_low, self._stood.high), max(board.sure_high, self._stood.low)
        common = board.common_voltage
        if -LARGEST < high < board.high_voltage:
            common = min(common, high)
        if board.low_voltage < low < LARGEST:
            common = max(common, low)
        return low, high, common

    def _hasten_when_full(self, message: Message) -> None:
        """The filter sheds until the estimate says that all are as loaded, which deepens a sag.

        So what both the sample and the aim show beyond its limit is in the estimate at once.
        """
        full, quoted = min(message.aim_share, message.share), message.quoted_shares
        if full > most_share(self._grid):
            short = full - average(
                message.last_share, message.input_share, quoted, message.aim_share
            )
            weights = 1.0 + float(len(quoted)) + INPUT_WEIGHT
            message.input_share += max(short, 0.0) * weights / INPUT_WEIGHT

    def _temper_far_ends(self, message: Message) -> None:
        """A far end's voltage rests on one line sensor, which may be broken where none can tell.

        So it works the filter only while the mean stays off the limits, and the others have room.
        """
        grid, voltage, error = self._grid, message.voltage, 1.0 - message.input_voltage
        full, aim = grid.share_limit - 10.0 * MARGIN, message.aim_share
        above = max(grid.high_voltage - 1.0 - 2.0 * MARGIN, _MEAN_ROOM)
        below = max(1.0 - grid.low_voltage - 2.0 * MARGIN, _MEAN_ROOM)
        rise = max(error, min(above + error, grid.droop * (full + aim)))
        fall = max(-error, min(below - error, grid.droop * (full - aim)))
        lowest, highest = grid.low_voltage + MARGIN / 2.0, grid.high_voltage - MARGIN / 2.0
        message.lowest_voltage = max(message.lowest_voltage, min(lowest - rise, voltage))
        message.highest_voltage = min(message.highest_voltage, max(highest + fall, voltage))

    def _urge_sooner(self, message: Message, lowest: float, highest: float) -> None:
        """A bus may need the mean within one margin of nominal, and the urge ends at two.

        So while one is at a limit, the mean's error counts twice, beyond what liars can feign.
        """
        under = clip(self._grid.low_voltage + MARGIN / 2.0 - lowest, 0.0, MARGIN)
        over = clip(highest - self._grid.high_voltage + MARGIN / 2.0, 0.0, MARGIN)
        off = message.input_voltage - 1.0
        message.input_voltage += clip(off - clip(off, -MARGIN / 2.0, MARGIN / 2.0), -under, over)
        # The estimate trails a step by some rounds, in which all would only shed.
        sag = off - clip(off, -SAG_VOLTAGE, SAG_VOLTAGE)
        message.input_voltage += between(1.0 + off - message.last_voltage, 0.0, sag)

    def in_range(self, message: Message) -> tuple[float, float]:
        """The estimates to report. The eased interval is the same at all nodes, so they agree."""
        voltage = clip(message.est_voltage, self._low_voltage, self._high_voltage)
        return (
            clip(voltage, message.low_voltage, message.high_voltage),
            clip(message.est_share, message.low_share, message.high_share),
        )
