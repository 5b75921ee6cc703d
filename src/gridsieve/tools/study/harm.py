"""What an attack adds to the same run without it, in a planner's units."""

import tempfile
from statistics import fmean, median
from typing import NamedTuple

import numpy as np
from msgspec import Struct, structs

from gridsieve.errors import SimulatorError
from gridsieve.judge import energy
from gridsieve.judge.setting import Setting
from gridsieve.judge.terms import QUIET, Array
from gridsieve.judge.verdict import Energy, Verdict
from gridsieve.scenario.model import Event, Scenario
from gridsieve.tools.archive import Archive
from gridsieve.tools.export.columns import read
from gridsieve.tools.scratch import logged_grid, scratch_run, scratch_verdict

_NO_LIE = "never sent a false value"


class AddedHarm(Struct, kw_only=True):
    """After start-up. A hijacked converter's own current is not counted.

    Volts and amperes are the greatest of any seed, and the other figures are means.
    """

    # How far the worst-hit bus or converter is from where it would have been, as a percentage of
    # its room from nominal to the limit on that side; the mean over time.
    percent: float
    by_seed: list[float]  # the same
    volts: dict[str, float]  # by bus: the greatest difference, either way
    amperes_over: float  # added to the greatest excess over a rating
    seconds_over: float  # added, with some converter over its rating
    seconds_outside: float  # added, with some bus outside its voltage limits
    kwh: float  # half of the sum of all converters' changes in energy, in `round_hours`
    unsafe: int  # seeds in which `safe` broke only under the attack
    named: list[int]  # for the seeds in which all honest neighbors left it out: the rounds to that
    kwh_by_converter: dict[str, float] = {}  # added to what each gave, the hijacked one too
    unserved_kwh: float = 0.0  # added

    @property
    def rounds_to_named(self) -> float | None:
        return median(self.named) if self.named else None


class Trace(NamedTuple):
    """The rounds of a run after start-up, per unit."""

    verdict: Verdict
    voltage: Array  # by round and bus, in the island's `bus_order`
    share: Array  # by round and converter
    peaks: tuple[Array, Array] | None = None  # each of the two: its least, and then its greatest
    energy: Energy | None = None

    @property
    def extremes(self) -> tuple[Array, Array]:
        return self.peaks or (self.voltage[None], self.share[None])


def sketch(scenario: Scenario) -> Trace:
    """Enough for `percent`, without the time that a run's tables take."""
    with tempfile.TemporaryDirectory(prefix="gridsieve-study-") as folder:
        verdict = _conclusive(scratch_verdict(scenario, folder))
        voltage, share, _ = logged_grid(scenario, folder)
    return Trace(verdict, voltage[QUIET:], share[QUIET:])


def trace(scenario: Scenario) -> Trace:
    (island,), parts = scenario.islands, []
    with tempfile.TemporaryDirectory(prefix="gridsieve-study-") as folder:
        run = scratch_run(scenario, folder)
        verdict = _conclusive(run.verdict)
        (setting,) = map(Setting, Archive(run.folder).cases([]))
        meter = energy.EnergyMeter(setting)
        for chunk in read(setting):
            counted = chunk.rounds >= max(QUIET, chunk.start)
            meter.see(chunk, counted[chunk.new])
            voltages = np.stack([chunk.bus_voltage, *chunk.extremes("voltage")])
            shares = np.stack([chunk.share, *chunk.extremes("share")])
            parts.append((voltages[:, counted], shares[:, counted]))
    meters = slice(len(island.converters), island.size)
    voltage, share = (np.delete(np.hstack(own), meters, 2) for own in zip(*parts, strict=True))
    return Trace(verdict, voltage[0], share[0], (voltage[1:], share[1:]), meter.total())


def _conclusive(verdict: Verdict) -> Verdict:
    # The hijack of a controller that is down does nothing, which is a result like any other.
    if doubts := [line for line in verdict.inconclusive if not line.endswith(_NO_LIE)]:
        raise SimulatorError(f"a run of the study proved nothing: {doubts[0]}")
    return verdict


def attacked(peace: Scenario, hijack: Event) -> Scenario:
    return structs.replace(peace, events=[*peace.events, hijack])


def _honest(scenario: Scenario) -> Array:
    (island,) = scenario.islands
    return np.isin(island.nodes[: len(island.converters)], scenario.events[-1].nodes, invert=True)


def percent(scenario: Scenario, calm: Trace, hit: Trace) -> float:
    """That of `between`."""
    low, high = scenario.limits.voltage
    voltage = np.abs(hit.voltage - calm.voltage)
    voltage /= np.where(hit.voltage > calm.voltage, high - 1, 1 - low)
    share = np.abs(hit.share - calm.share) * _honest(scenario) / scenario.limits.share
    return 100 * float(np.maximum(voltage.max(axis=1), share.max(axis=1)).mean())


def between(scenario: Scenario, calm: Trace, hit: Trace) -> AddedHarm:
    """The scenario's last event is the hijack. `calm` is its run without that."""
    (island,), limits = scenario.islands, scenario.limits
    (low, high), seconds = limits.voltage, scenario.round_ms / 1000
    rating_kw = np.array(island.base_kw[: len(island.converters)])

    def excess_amperes(run: Trace) -> Array:
        excess = (np.abs(run.extremes[1]) - 1).clip(0) * _honest(scenario)
        return np.asarray((excess * rating_kw * 1000 / island.volts).max(axis=(0, 2)))

    def rounds_outside(run: Trace) -> int:
        voltage = run.extremes[0]
        return int(((voltage < low) | (voltage > high)).any(axis=(0, 2)).sum())

    used = percent(scenario, calm, hit)
    volts = (np.abs(hit.extremes[0] - calm.extremes[0]).max(axis=(0, 1)) * island.volts).tolist()
    over, anyway = excess_amperes(hit), excess_amperes(calm)
    safe = [run.verdict.promises["safe"] != "broken" for run in (calm, hit)]
    named = [liar.rounds_to_left_out for liar in hit.verdict.liars]
    given, unserved = (
        energy.added(hit.energy, calm.energy) if hit.energy and calm.energy else ({}, 0.0)
    )
    return AddedHarm(
        percent=used,
        by_seed=[used],
        volts={bus.name: most for bus, most in zip(island.bus_order, volts, strict=True)},
        amperes_over=max(0.0, float(over.max() - anyway.max())),
        seconds_over=max(0, int((over > 0).sum() - (anyway > 0).sum())) * seconds,
        seconds_outside=max(0, rounds_outside(hit) - rounds_outside(calm)) * seconds,
        # What one converter gives less, another gives more: each kWh is there twice.
        kwh=sum(map(abs, given.values())) / 2,
        kwh_by_converter={node.partition("/")[2]: kwh for node, kwh in given.items()},
        unserved_kwh=unserved,
        unsafe=int(safe == [True, False]),
        named=[rounds for rounds in named if rounds is not None],
    )


def mean(harms: list[AddedHarm]) -> AddedHarm:
    return AddedHarm(
        percent=fmean(each.percent for each in harms),
        by_seed=[each.percent for each in harms],
        volts={bus: max(each.volts[bus] for each in harms) for bus in harms[0].volts},
        amperes_over=max(each.amperes_over for each in harms),
        seconds_over=fmean(each.seconds_over for each in harms),
        seconds_outside=fmean(each.seconds_outside for each in harms),
        kwh=fmean(each.kwh for each in harms),
        kwh_by_converter={
            bus: fmean(each.kwh_by_converter[bus] for each in harms)
            for bus in harms[0].kwh_by_converter
        },
        unserved_kwh=fmean(each.unserved_kwh for each in harms),
        unsafe=sum(each.unsafe for each in harms),
        named=[rounds for each in harms for rounds in each.named],
    )
