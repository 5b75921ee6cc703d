"""The designs that lost to `screened`, and `screened` less one term each, as plug-ins.

    python experiments/law.py settle heavy --policy experiments/variants.py:ByBoard
    gridsieve fuzz --seeds 1000 --policy experiments/variants.py:NoBoost

journal/small-law.md has the figures.
"""

from math import inf

from gridsieve.control import params
from gridsieve.control.law.consensus import pull
from gridsieve.control.law.secondary import filtered, setpoint_bounds, share_error, wanted_move
from gridsieve.control.message import SHARE
from gridsieve.control.params import MARGIN, SHED_PER_ROUND, clip
from gridsieve.control.screened import Screened


def lasting_share(own, m):
    """The board's median, as far as the gap to it has lasted."""
    gap, reach = own.board.median_gap, params.REACH_SHARE
    return m.share + clip(m.aim_share - m.share, min(gap, 0) - reach, max(gap, 0) + reach)


class ByPlainEstimate(Screened):
    """The share is steered to the estimate, however new the gap. A heavy step sags the buses."""

    def steer(self, own, m):
        grid = self.site.grid
        return filtered(grid, m, wanted_move(grid, m, m.est_share - m.share))


class ByBoard(Screened):
    """The share is steered to the board's median, and by the neighbors' pull. It is faster."""

    def steer(self, own, m):
        grid = self.site.grid
        errors = lasting_share(own, m) - m.share, pull(m.last_share, m, SHARE, m.aim_share)
        move = wanted_move(grid, m, sum(clip(error, m.room_down, m.room_up) for error in errors))
        creep = inf if own.board.majority else grid.droop / params.RANGE_WINDOW_ROUNDS
        return filtered(grid, m, clip(move, -creep, creep))


class NoPull(Screened):
    """Neighbors' estimates count for nothing, and every gain stays as it is."""

    def prepare(self, own, m):
        for at, node in enumerate(m.quoted):
            m.set_quote(at, node, m.quoted_ages[at], m.last_voltage, m.last_share)
        super().prepare(own, m)


class NoNeighbors(Screened):
    """Nobody is quoted, so the board's figure gets their weight too."""

    def prepare(self, own, m):
        m.keep_quotes(0)
        super().prepare(own, m)


class NoLastingGap(Screened):
    def prepare(self, own, m):
        super().prepare(own, m)
        m.input_share = m.aim_share


class NoRoom(Screened):
    def prepare(self, own, m):
        super().prepare(own, m)
        m.room_down, m.room_up = -9.0, 9.0


class NoStuck(Screened):
    def prepare(self, own, m):
        super().prepare(own, m)
        m.input_share = lasting_share(own, m)


class NoMemory(Screened):
    def prepare(self, own, m):
        super().prepare(own, m)
        board = own.board
        m.low_voltage, m.high_voltage = board.low_voltage, board.high_voltage
        m.low_share, m.high_share = board.low_share, board.high_share


class NoEasedInterval(Screened):
    def report(self, m):
        return (
            clip(m.est_voltage, m.low_voltage, m.high_voltage),
            clip(m.est_share, m.low_share, m.high_share),
        )


class NoFarEnds(Screened):
    def prepare(self, own, m):
        m.lowest_voltage = m.highest_voltage = m.voltage
        super().prepare(own, m)


class Spelled(Screened):
    """The setpoint law written out, so that a subclass can switch a term off."""

    boost, haste = params.URGE_PER_ROUND, 2.0
    impedance = blocked = collapse = bounds = True

    def steer(self, own, m):
        grid, shed = self.site.grid, SHED_PER_ROUND
        move = params.PULL_PER_ROUND * grid.make(m.sender).gains.shares[m.sender] * share_error(m)
        error = 1 - m.est_voltage
        move += m.lift * params.LIFT_PER_ROUND * grid.droop * error
        move += m.lift * self.boost * (error - clip(error, -params.SAG_VOLTAGE, params.SAG_VOLTAGE))
        for low, high in ((m.lowest_voltage, m.highest_voltage), (m.voltage, m.voltage)):
            least = shed * (grid.low_voltage + MARGIN / 2 - low)
            most = shed * (grid.high_voltage - MARGIN / 2 - high)
            move = clip(
                move,
                -inf if m.at_ceiling and self.blocked else least,
                inf if m.at_floor and self.blocked else most,
            )
        most_share = grid.share_limit - 2 * MARGIN
        gain = shed * (grid.impedances[m.sender] if self.impedance else grid.droop)
        down, up = (
            min(room, self.haste * room) for room in (most_share + m.share, most_share - m.share)
        )
        move = clip(move, -gain * down, gain * up)
        if self.collapse:
            least = shed * (grid.low_voltage - 3 * MARGIN - m.voltage)
            most = shed * (grid.high_voltage + 3 * MARGIN - m.voltage)
            move = clip(move, min(least, 0.0), max(most, 0.0))
        bounds = setpoint_bounds(grid, grid.droop * grid.share_limit) if self.bounds else (0.0, 2.0)
        return clip(own.setpoint + move, *bounds)


class NoHaste(Spelled):
    haste = 1.0


class NoBoost(Spelled):
    boost = 0.0


class NoImpedance(Spelled):
    impedance = False


class NoBlocked(Spelled):
    blocked = False


class NoCollapse(Spelled):
    collapse = False


class NoBounds(Spelled):
    bounds = False
