"""An incident that no setpoints could have prevented has a cause."""

from collections import Counter
from random import Random

import numpy as np
import pytest
from judge_rigs import calm, event, island
from scipy.optimize import linprog

from gridsieve.judge import chunks
from gridsieve.judge.best_case import best_case
from gridsieve.judge.dilemmas import dilemmas
from gridsieve.judge.load_flow import flows
from gridsieve.judge.setting import Setting
from gridsieve.tools.archive import Archive

EXACT = {"voltage_error": 0, "current_error": 0, "line_error": 0}
SEEDS = 60


def frozen_pair(path, scale):
    """Two of four converters stop at a light load, and can give only what their droop asks."""
    isle = island("i", 4, load_kw=0) | {"droop": 0.1}
    isle["buses"] = [{"name": str(at), "rating_kw": 50, "load_a": 26.3} for at in range(4)]
    isle["buses"].append({"name": "far", "load_a": 1})
    isle["lines"].append({"from": "0", "to": "far", "ohm": 0.03})
    step = event(210, "load", *(f"i/{at}" for at in range(4)), scale=scale)
    faults = event(150, "crash", "i/1", "i/3"), step
    tables = {"sensors": EXACT, "converters": {"droop_error": 0}}
    return calm(path, *faults, rounds=330, isle=isle, **tables)


def has_safe_setpoints(chunk):
    """In its last round, by a linear program over the voltages and the converters' shares."""
    grid, now = chunk.setting.grid, chunk.stated
    balance = np.hstack([grid.laplacian(now.line_closed[-1]), -50 * np.eye(5, 4)])
    frozen = np.hstack([np.eye(4, 5), 0.1 * np.eye(4)])[[1, 3]]
    wanted = np.r_[-now.current_kw[-1], chunk.followed[-1, [1, 3]]]
    bounds = [(0.95, 1.05)] * 5 + [(-1, 1)] * 4
    return linprog(
        np.zeros(9), A_eq=np.vstack([balance, frozen]), b_eq=wanted, bounds=bounds
    ).success


@pytest.mark.parametrize(
    ("scale", "is_possible"), [(3.0, True), (4.0, True), (4.3, False), (6, False)]
)
def test_it_agrees_with_a_linear_program(tmp_path, scale, is_possible):
    (case,) = Archive(frozen_pair(tmp_path / "run", scale).path).cases([])
    (chunk,) = chunks.read(Setting(case))
    (flow,) = flows(chunk, np.array([329]))
    fails = best_case(chunk, flow, 1).fails.any()
    assert has_safe_setpoints(chunk) == (not fails) == is_possible
    assert not best_case(chunk, flow, -1).fails.any()


@pytest.mark.parametrize(("scale", "cause"), [(3.0, None), (4.3, "overload")])
def test_a_sag_that_hides_an_overload_has_that_cause(tmp_path, scale, cause):
    """The deeper the sag, the more the frozen converters give, and the less is left to the rest."""
    run = frozen_pair(tmp_path / "run", scale)
    run.set("plant", "round >= 250", voltage=0.92, share=0.9)
    run.set("plant", "round >= 250 and node in ['i/1', 'i/3']", share=0.99)
    run.set("buses", "round >= 250", voltage=0.92)

    far = next(one for one in run.judge().incidents if one.node == "i/far" and one.breaks)
    assert far.cause == cause


def test_a_grid_that_is_too_high_at_one_bus_or_too_low_at_another_has_a_cause(tmp_path):
    """Both hang on one bus, and their lines alone put them over 0.1 apart."""
    isle = island("i", 4, load_kw=10)
    isle["buses"] += [{"name": "town", "load_kw": 60}, {"name": "farm", "generation_kw": 70}]
    isle["lines"] += [{"from": "0", "to": far, "ohm": 0.14} for far in ("town", "farm")]
    causes = calm(tmp_path / "run", rounds=260, isle=isle, sensors=EXACT).judge().unsafe_incidents
    assert set(causes) == {"weak_lines"}


def drawn_site(seed):
    """A tree of weak lines, with currents drawn and fed in, limits, and perhaps a frozen node."""
    draw, isle = Random(seed), island("i", 4, load_kw=0)
    for bus in isle["buses"]:
        bus |= {"load_kw": 0, "min_kw": draw.choice([-50, 0]), "max_kw": draw.choice([20, 50])}
    isle["lines"] = []
    for at in range(1, 8):
        if at > 3:
            isle["buses"].append({"name": str(at), "load_a": draw.uniform(-110, 130)})
        near, ohm = str(draw.randrange(at)), draw.uniform(0.02, 0.22)
        isle["lines"].append({"from": near, "to": str(at), "ohm": ohm})
    return isle, [event(1, "crash", "i/3")] * (seed % 2)


def room(chunk, frozen):
    """How far inside their limits all buses can be kept, by a linear program; or else -1."""
    grid, now = chunk.setting.grid, chunk.stated
    lines, shares = grid.laplacian(now.line_closed[-1]), -50 * np.eye(8, 4)
    limits = [*zip(now.min_share[-1].clip(-1), now.max_share[-1].clip(max=1), strict=True)]
    inside = np.c_[np.r_[np.eye(8, 12), -np.eye(8, 12)], np.ones(16)], [1.05] * 8 + [-0.95] * 8
    balance, on_line = np.c_[lines, shares, np.zeros(8)], np.eye(13)[3] + 0.05 * np.eye(13)[11]
    setpoint, (floor, ceiling) = chunk.followed[-1, 3], limits[3]
    # A frozen converter is on its droop line, or at a limit that the line lies beyond.
    ways = [(limits[3], [1, -1]), ((floor, floor), [-1]), ((ceiling, ceiling), [1])]
    found = [-1]
    for own, sides in ways[: 2 + (ceiling < 1)] if frozen else [(limits[3], [])]:
        rows = np.vstack([inside[0], *(side * on_line for side in sides)])
        ends = [*inside[1], *(side * setpoint for side in sides)]
        bounds = [(None, None)] * 8 + [*limits[:3], own, (None, None)]
        best = linprog(-np.eye(13)[12], rows, ends, balance, -now.current_kw[-1], bounds)
        found += [best.x[12]] if best.success else []
    return max(found)


def test_drawn_grids_have_a_cause_just_if_an_independent_solver_finds_no_safe_state(tmp_path):
    seen = Counter()
    for seed in range(SEEDS):
        isle, events = drawn_site(seed)
        tables = {"isle": isle, "sensors": EXACT, "converters": {"droop_error": 0}}
        run = calm(tmp_path / str(seed), *events, rounds=3, **tables)
        (chunk,) = chunks.read(Setting(*Archive(run.path).cases([])))
        (flow,) = flows(chunk, np.array([2]))
        one_way = any(best_case(chunk, flow, way).fails.any() for way in (1, -1))
        both_ways = bool(dilemmas(chunk, flow)[0])
        if abs(left := room(chunk, frozen=bool(events))) > 0.001:
            assert (one_way or both_ways) == (left < 0), seed
            seen[one_way, both_ways] += 1
    assert min(seen[False, False], seen[False, True], seen[True, True]) > 2, seen
