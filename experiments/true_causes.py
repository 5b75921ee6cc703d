"""The figures of journal/true-causes.md: python experiments/true_causes.py SEED...

Each unsafe round of the fuzzer's seeds is put to a linear program on the true circuit. It asks
whether any setpoints of the free converters would have kept the section inside all of its limits.
"""

import sys
from collections import Counter
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
from scipy.optimize import linprog

from gridsieve.judge import causes
from gridsieve.judge.load_flow import flows
from gridsieve.judge.promises import safe
from gridsieve.system import workers
from gridsieve.tools import fuzz
from gridsieve.tools.scratch import scratch_run

NAMES = [*causes.CAUSES, "none"]
SAMPLED = 20  # one round in so many


def room(chunk, flow, at):
    """The most by which all voltages can be inside their limits, or -inf. Shares keep theirs."""
    low, high = chunk.setting.case.settings.limits.voltage
    return max(room_from(chunk, flow, at, start) for start in (low, 1.0, high))


def room_from(chunk, flow, at, start):
    """Each converter that is not free stays on its droop line, or at its limit, as at `start`."""
    grid, limits, row = chunk.setting.grid, chunk.setting.case.settings.limits, flow.rows[at]
    now, free, droop = chunk.loads.conditions, flow.free[at], grid.droop
    buses, size = flow.buses[at] & grid.is_bus, len(free)
    power, current, resistance = (kw[row] * buses for kw in now[:3])
    width, voltage = len(buses), np.full(len(buses), start)
    floor, ceiling, setpoint = now.min_share[row], now.max_share[row], flow.setpoints[at]
    held, asked = flow.converters[at] & ~free & (floor < ceiling), (setpoint - start) / droop
    at_floor, at_ceiling = held & (asked < floor), held & (asked > ceiling)
    on_line = held & ~at_floor & ~at_ceiling
    shares = np.c_[np.where(at_ceiling, ceiling, floor), np.where(at_floor, floor, ceiling)]
    droops = np.c_[np.eye(size, width), np.diag(droop), np.zeros(size)]
    inside = [np.c_[way * np.eye(width, width + size), np.ones(width)][buses] for way in (-1, 1)]
    safe_shares = np.eye(size, width + size + 1, width)[chunk.honest[row]]
    rows = [*inside, droops[at_ceiling], -droops[at_floor], safe_shares, -safe_shares]
    ends = np.repeat([-limits.voltage[0], limits.voltage[1]], buses.sum())
    most = np.r_[ends, setpoint[at_ceiling], -setpoint[at_floor]]
    most = np.r_[most, np.full(2 * len(safe_shares), limits.share)]
    for _ in range(8):  # for the loads of fixed power
        lines = grid.laplacian(now.line_closed[row]) + np.diag(resistance - power / voltage**2)
        balance = np.c_[lines, -np.eye(width, size) * grid.rating_kw, np.zeros(width)][buses]
        found = linprog(
            np.r_[np.zeros(width + size), -1],
            np.vstack(rows),
            most,
            np.vstack([balance, droops[on_line]]),
            np.r_[-(2 * power / voltage + current)[buses], setpoint[on_line]],
            [*[(0, 2)] * width, *shares, (-1, 1)],
        )
        if not found.success:
            return -np.inf
        before, voltage = voltage, found.x[:width].clip(0.8, 1.2)
        if np.abs(voltage - before)[buses].max() < 1e-3:
            return found.x[-1]
    return -np.inf


def trial(seed):
    rounds = Counter()

    def counting(chunk, what, lasted):
        found, out = causes.causes(chunk, what, lasted), lasted > 0
        for flow in flows(chunk, np.flatnonzero(out.any(axis=1))[::SAMPLED] + chunk.new.start):
            for at, row in enumerate(flow.rows - chunk.new.start):
                left = room(chunk, flow, at)
                fate = "savable" if left > 0.005 else "marginal" if left > 0 else "lost"
                cells = out[row] & flow.buses[at, : out.shape[1]]
                rounds.update((NAMES[cause], fate) for cause in set(found[row, cells].tolist()))
        return found

    with TemporaryDirectory() as folder, patch.object(safe, "causes", counting):
        incidents = scratch_run(fuzz.generate(seed), folder).verdict.unsafe_incidents
    print(seed, incidents, dict(rounds), flush=True)
    return rounds


if __name__ == "__main__":
    total = sum(workers.each(trial, [*map(int, sys.argv[1:])], workers.cores()), Counter())
    print(*sorted(total.items()), sep="\n")
