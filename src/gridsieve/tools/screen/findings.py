"""The controllers' own tests of the physics, applied to a log."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from copy import deepcopy
from math import erf, sqrt
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridsieve import api, commission
from gridsieve.control.params import READING_LIFE_ROUNDS, STUCK_SAMPLES
from gridsieve.control.readings.supposition import refuted
from gridsieve.control.sample import Sample
from gridsieve.control.sensing.ohm import flows, ohm_room
from gridsieve.control.sensing.sensors import Sensors
from gridsieve.control.site import Make, Site
from gridsieve.errors import InputError
from gridsieve.judge.terms import Array
from gridsieve.records.rounding import STEP
from gridsieve.scenario import sheets
from gridsieve.scenario.model import Island, Scenario
from gridsieve.scenario.rigs import lines_at
from gridsieve.scenario.tables.cells import listed
from gridsieve.system.workers import each
from gridsieve.tools.grammar import counted
from gridsieve.tools.screen.headings import FLAGS, RIPPLES
from gridsieve.tools.screen.log import KEYS, Log, Signal

_BY_CHANCE = 1e-12
_AVERAGED = 1000  # samples, of which a logger's reading may be the mean
_SETTLED = 5  # times the bound on a loop's slowest time constant, which has a margin of 2
_LAG_SAMPLES = 5  # the mean delay of the two running means in the controller's test with dynamics

_WORDS = {
    "sensor": "its readings are dead, stuck or off its droop line",
    "voltage": "its voltage breaks Ohm's law toward {}, which cannot all be wrong",
    "line": "its line to {} breaks Ohm's law; the line's ammeter or either voltmeter is wrong",
}


class Finding(Struct):
    node: str
    test: str  # a key of _WORDS
    others: list[str]
    first: str  # the times, as the table writes them
    last: str
    samples: int


class Screening(Struct):
    findings: list[Finding] = []
    droop_samples: int = 0  # that were held against a droop line
    line_samples: int = 0  # and against Ohm's law
    unchecked: list[str] = []  # nodes that neither test reached
    unchecked_currents: list[str] = []  # converters that only the lines' test reached
    unchecked_lines: list[str] = []  # whose logged current was never held against Ohm's law

    @property
    def exit_code(self) -> int:
        return 1 if self.findings else 0 if self.droop_samples or self.line_samples else 3


def screen(
    source: api.Source,
    table: Path | str,
    read: Mapping[str, object] = {},
    notify: Callable[[str], None] = lambda text: None,
) -> Screening:
    """The scenario gives the grid and its data sheets. Its loads and events are not looked at."""
    scenario = api.resolve(source)
    try:
        log = Log(Path(table).expanduser(), scenario.islands, read, notify)
    except InputError as error:  # the readers' advice is worded for a profile's keys
        words = str(error).replace("give the profile", "give")
        names_a_key = any(key in words.partition("give")[2] for key in KEYS)
        raise InputError(words + "\nGive such a key as --read KEY=VALUE." * names_a_key) from None
    parts = list(each(lambda island: _IslandScreen(scenario, island, log).run(), scenario.islands))
    return Screening(
        findings=[finding for part in parts for finding in part.findings],
        droop_samples=sum(part.droop_samples for part in parts),
        line_samples=sum(part.line_samples for part in parts),
        unchecked=[node for part in parts for node in part.unchecked],
        unchecked_currents=[node for part in parts for node in part.unchecked_currents],
        unchecked_lines=[line for part in parts for line in part.unchecked_lines],
    )


def describe(result: Screening) -> str:
    lines = [
        f"{one.node}, from {one.first} to {one.last} ({counted(one.samples, 'sample')}): "
        f"{_WORDS[one.test].format(', '.join(one.others))}."
        for one in result.findings
    ]
    if not lines:
        lines = ["Nothing could be checked." if result.exit_code else "No contradiction was found."]
    lines.append(
        f"Held {counted(result.droop_samples, 'sample')} against a droop line, "
        f"and {result.line_samples:,} against Ohm's law."
    )
    if result.unchecked:
        lines.append(
            f"Not checked: {listed(result.unchecked)}. A test needs a voltage, a current and a "
            "setpoint of one time, or a line's current and the voltages at both its ends."
        )
    if result.unchecked_currents:
        lines.append(f"No droop line checked the currents of {listed(result.unchecked_currents)}.")
    if result.unchecked_lines:
        lines.append(
            f"Ohm's law did not check the current from {listed(result.unchecked_lines)}. "
            "It must flow at a time at which both ends' voltages are logged."
        )
    return "\n".join(lines)


class _IslandScreen:
    def __init__(self, scenario: Scenario, island: Island, log: Log) -> None:
        self._island, self._log, self._names = island, log, island.nodes
        self._series = ours = log.series[island.name]
        self._seconds, firsts = np.unique(
            np.concatenate([[], *(series.seconds for series in ours.values())]), return_index=True
        )
        self._rows = np.concatenate([[], *(series.rows for series in ours.values())])[firsts]
        self._scenario = scenario
        self._paced: dict[tuple[float, bool], list[Site]] = {}
        # One step of the log is one round.
        step_s = self._step_s(one.seconds for one in ours.values())
        self._rounds = _rounds(self._seconds, step_s)
        self._sites = commission.sites(
            replace(scenario, round_ms=1000 * step_s), self._rounded(of_lines=True)
        )

    def _step_s(self, times: Iterable[Array]) -> float:
        gaps = np.concatenate([[], *map(np.diff, times)])
        return float(np.median(gaps)) if len(gaps) else self._scenario.round_ms / 1000

    def _rounded(self, of_lines: bool) -> Island:
        """The island, with each column's last digit added to its sensor's own rounding."""
        island = deepcopy(self._island)
        steps: dict[tuple[str, str], float] = defaultdict(float)
        moving = {key: one for key, one in self._series.items() if np.ptp(one.values)}
        for (name, what, to), series in self._series.items():
            step = series.step
            if (name, what, to) not in moving:
                peers = [one for key, one in moving.items() if key.what == what]
                if what == "setpoint" or not series.values[0]:
                    step = min((one.step for one in peers), default=0.0)
                elif alike := [one.step for one in peers if one.unit == series.unit]:
                    step = min(step, max(1.0, *alike))  # 0.40000 kV is saved as 0.4
            if what != "current" or bool(to) == of_lines:
                steps[name, what] = max(steps[name, what], step)
        nodes, stated = [*island.converters, *island.meters], sheets.by_node(self._scenario, island)
        for name, node, sheet, kw in zip(self._names, nodes, stated, island.base_kw, strict=True):
            volts = _step(sheet.voltage_step, sheet.voltage_noise) * island.volts
            amperes = _step(sheet.current_step, sheet.current_noise) * 1000 * kw / island.volts
            node.resolution_v = volts + steps[name, "voltage"]
            node.resolution_v += 0.0 if of_lines else steps[name, "setpoint"]
            node.resolution_a = amperes + steps[name, "current"]
        return island

    def _site(self, node: int, step_s: float, settled: bool) -> Site:
        """For a node that is logged so often. A settled one has no dynamics."""
        key = round_ms, _ = float(f"{1000 * step_s:.3g}"), settled
        if key not in self._paced:
            scenario = replace(self._scenario, round_ms=round_ms)
            island = self._rounded(of_lines=False)
            if settled:
                scenario.rig, island.dynamics = None, False
            self._paced[key] = commission.sites(scenario, island)
        return self._paced[key][node]

    def run(self) -> Screening:
        sites, names, result = self._sites, self._names, Screening()
        voltages = [self._values(Signal(name, "voltage")) for name in names]
        failed: dict[tuple[int, str], dict[int, set[int]]] = defaultdict(dict)
        checked = set()
        for site, voltage in zip(sites, voltages, strict=True):
            unsound, count = self._own_test(site, voltage)
            voltage[unsound] = np.nan  # a broken sensor accuses nobody else
            failed[site.index, "sensor"] = {at: set() for at in unsound}
            result.droop_samples += count
            checked |= {site.index} if count else set()
        bare = [node for node in range(len(self._island.converters)) if node not in checked]
        checked |= {node for (node, _), unsound_at in failed.items() if unsound_at}
        misses, opponents = [], defaultdict(set)
        untested = {signal for signal in self._series if signal.to}
        for line, near, far, at, is_missed in self._line_tests(voltages):
            untested.discard(line)
            result.line_samples += 1
            checked |= {near, far}
            if is_missed:
                misses.append((at, near, far))
                opponents[at, near].add(far)
                opponents[at, far].add(near)
        for (at, node), others in opponents.items():
            if refuted(sites[node].grid, node, others):
                failed[node, "voltage"][at] = others
        # A line that is idle for a moment drops out, which makes no new suspects.
        named = [self._around(failed[site.index, "voltage"]) for site in sites]
        for at, near, far in misses:
            if not (named[near][at] or named[far][at]):
                failed[near, "line"].setdefault(at, set()).add(far)
        for (node, test), others_at in sorted(failed.items()):
            result.findings += self._spells(node, test, others_at)
        result.unchecked_currents += [names[node] for node in bare if node in checked]
        result.unchecked += [name for node, name in enumerate(names) if node not in checked]
        result.unchecked_lines += [f"{line.node} to {line.to}" for line in sorted(untested)]
        return result

    def _around(self, times: Iterable[int]) -> Array:
        """By time: whether a controller's mark would last between it and one of these."""
        rounds = np.array(self._rounds, int)
        marks = rounds[sorted(times)]
        after = marks.searchsorted(rounds + READING_LIFE_ROUNDS, "right")
        return np.asarray(marks.searchsorted(rounds - READING_LIFE_ROUNDS) < after)

    def _values(self, signal: Signal) -> Array:
        """At each of the island's times. A value is never held: the grid may have moved since."""
        values = np.full(len(self._seconds), np.nan)
        if series := self._series.get(signal):
            values[self._seconds.searchsorted(series.seconds)] = series.values
        return values

    def _ripples(self, node: int) -> list[Array]:
        """Of its voltage and its current, or 0 where the log has none."""
        signals = (Signal(self._island.nodes[node], what) for what in RIPPLES)
        return [np.fmax(self._values(signal), 0.0) for signal in signals]

    def _lines(self, site: Site) -> list[Array]:
        """Its lines' currents, whose leaps show that one of its voltage is true.

        For a line that is not logged, the current of the converter at its far end stands in.
        """
        grid, found = site.grid, []
        for line, signal in zip(grid.feeders[site.index], self._line_signals(site), strict=True):
            currents = self._values(signal)
            if signal not in self._series and 0 <= line.far < grid.converters:
                currents = self._values(Signal(self._names[line.far], "current"))
                currents *= grid.ratings[line.far] / grid.ratings[site.index]
            found.append(_bridged(currents) if grid.dynamic else np.zeros(len(currents)))
        return found

    def _line_signals(self, site: Site) -> list[Signal]:
        island = self._island
        lines = lines_at(island, island.node_buses[site.index])
        return [Signal(site.name, "current", f"{island.name}/{line.to}") for line in lines]

    def _own_test(self, site: Site, voltage: Array) -> tuple[list[int], int]:
        """The times of its unsound samples, and how many were held against its droop line."""
        current, setpoint = (
            self._values(Signal(site.name, one)) for one in ("current", "setpoint")
        )
        # At both limits there is no droop line, but a sensor can still be dead or stuck.
        lineless = np.isnan(setpoint) | (site.index >= site.grid.converters)
        at_floor, at_ceiling = (  # in a gap of its flag, it may be at that limit
            lineless | ((self._values(flag) != 0) & (flag in self._series))
            for flag in (Signal(site.name, what) for what in FLAGS)
        )
        known = np.flatnonzero(~np.isnan(voltage) & ~np.isnan(current))
        columns = [voltage, current, np.nan_to_num(setpoint, nan=1.0), at_floor, at_ceiling]
        columns += [*self._ripples(site.index), *self._lines(site)]
        unsound = self._unsound_among(site, known, columns)
        if site.grid.dynamic and 1 < len(lined := known[~lineless[known]]) < len(known):
            # The test of a transient starts anew after each sample without a setpoint.
            unsound = np.union1d(unsound, self._unsound_among(site, lined, columns))
        sparse = known[1:][np.diff(self._seconds[known]) > _settling_s(site)]
        if 1 < len(sparse) <= len(known) / 2:  # the usual step is that of a burst
            unsound = np.union1d(unsound, self._unsound_among(site, sparse, columns))
        is_blind = site.make.accuracy.voltage_rounding > site.make.droop  # any current would fit
        return unsound.tolist(), int((~(at_floor & at_ceiling | is_blind))[known].sum())

    def _unsound_among(self, site: Site, times: Array, columns: list[Array]) -> Array:
        """The usual step between these times counts as a round."""
        step_s, columns = self._step_s([self._seconds[times]]), [one[times] for one in columns]
        rounds = _rounds(self._seconds[times], step_s)
        may_lag = np.zeros(len(times), bool)
        if not site.grid.dynamic and 1000 * step_s > 1.5 * self._scenario.round_ms:
            quick = self._site(site.index, self._scenario.round_ms / 1000, settled=False)
            columns[2] = _followed(quick.make, *columns[:3])
            may_lag = self._in_motion(site, times) & (quick.make.lag > 0)
        unsound = _unsound(self._site(site.index, step_s, settled=False), rounds, columns)
        if step_s > _settling_s(site):
            # That test smooths over samples, however far apart. It says whether, and this one when.
            rows = _unsound(self._site(site.index, step_s, settled=True), rounds, columns)
            unsound = rows & (_near(unsound, 0, _LAG_SAMPLES) > 0)
        elif 1000 * step_s > 1.5 * site.grid.round_ms:
            # Its setpoint may have moved just before the poll, so a lone sample shows nothing.
            unsound &= _near(unsound, 1, 1) > 1
        unsound &= ~may_lag | (_near(unsound, 1, 1) > 1)
        return np.asarray(times[unsound])

    def _in_motion(self, site: Site, times: Array) -> Array:
        """The rows that other nodes' voltages do not show to be at rest, as none can the first.

        Its setpoint may have swung out and back before one of those, however little it shows.
        """
        moving = np.arange(len(times)) == 0
        for other in self._sites:
            if other is not site:
                voltage = _bridged(self._values(Signal(other.name, "voltage")))[times]
                moving |= _moves(voltage) > 2 * other.make.accuracy.voltage_tolerance(0.0)
        return np.asarray(moving)

    def _line_tests(self, voltages: list[Array]) -> Iterator[tuple[Signal, int, int, int, bool]]:
        """A line's current, both ends, the time, and whether the readings miss Ohm's law."""
        for site in self._sites:
            near, mine, signals = site.index, site.make.accuracy, self._line_signals(site)
            lines = zip(site.grid.feeders[near], signals, strict=True)
            for place, (line, signal) in enumerate(lines):
                currents = self._values(signal)
                slack = self._inductive_drops(site, place, voltages[near], currents)
                for far in line.ends if signals.count(signal) == 1 else ():
                    theirs, ohms = site.grid.make(far).accuracy, line.resistance
                    # Ripple takes the voltages off their means, and the current's drop as far.
                    ripple = 2.0 * (self._ripples(near)[0] + self._ripples(far)[0])
                    rows = np.c_[currents, voltages[near], voltages[far], slack + ripple]
                    known = np.flatnonzero(np.isfinite(rows).all(axis=1))
                    for at, (current, here, there, room) in zip(
                        known.tolist(), rows[known].tolist(), strict=True
                    ):
                        if flows(mine, current):
                            room += ohm_room(mine, theirs, ohms, current, here, there)
                            yield signal, near, far, at, abs(here - ohms * current - there) > room

    def _inductive_drops(self, site: Site, place: int, voltage: Array, currents: Array) -> Array:
        """The most that a line's inductance may add to its drop. That shows in the next sample."""
        if not site.grid.dynamic:
            return np.zeros(len(voltage))
        sensors, drops = Sensors(site, checks=False), np.full(len(voltage), np.nan)
        known = np.flatnonzero(np.isfinite(voltage + currents))
        for count, at in enumerate(known):
            lines = [float(currents[at])] * len(sensors.lines)
            sensors.sense(Sample(count, float(voltage[at]), 0.0, 1.0, 1.0, lines))
            if count:
                drops[known[count - 1]] = sensors.inductive_drop(count - 1, place)
        return drops

    def _spells(self, node: int, test: str, others_at: dict[int, set[int]]) -> Iterator[Finding]:
        """Failures are one finding while a controller's mark would last between them."""
        places = np.array(sorted(others_at), int)
        breaks = np.flatnonzero(np.diff([self._rounds[at] for at in places]) > READING_LIFE_ROUNDS)
        for spell in np.split(places, breaks + 1) if others_at else ():
            others = sorted({self._names[other] for at in spell for other in others_at[at]})
            first, last = (self._log.time(int(self._rows[at])) for at in spell[[0, -1]])
            yield Finding(self._names[node], test, others, first, last, len(spell))


def _step(stated: float, noise: float) -> float:
    """A run's records round a reading and its setpoint, which shows where no noise covers it."""
    return stated + (2 * STEP if noise < STEP else 0.0)


def _settling_s(site: Site) -> float:
    """After so long, a sample owes nothing to the one before. Only dynamics make that matter."""
    longest_ms = max(site.slowest.settling_ms, site.slowest.inertia_ms)
    return _SETTLED * longest_ms / 1000 if site.grid.dynamic else np.inf


def _rounds(seconds: Array, step_s: float) -> list[int]:
    return list(np.rint((seconds - seconds[:1]) / step_s).astype(int).tolist())


def _bridged(values: Array) -> Array:
    """With straight lines across its gaps, or all 0 if it has no value."""
    known = np.flatnonzero(np.isfinite(values))
    if not len(known):
        return np.zeros(len(values))
    return np.asarray(np.interp(np.arange(len(values)), known, values[known]))


def _moves(values: Array) -> Array:
    """By row: the greater of the changes from the row before, and to the next."""
    changes = np.abs(np.diff(values, prepend=values[:1], append=values[-1:]))
    return np.asarray(np.maximum(changes[:-1], changes[1:]))


def _followed(make: Make, voltage: Array, current: Array, setpoint: Array) -> Array:
    """Of the references that a converter which lags may have, the nearest to each row's readings.

    Between two rows a setpoint is unknown. Its moves on both sides show how far it may have swung.
    """
    behind = make.lag * _moves(setpoint)
    return np.asarray(np.clip(voltage + make.droop * current, setpoint - behind, setpoint + behind))


def _unsound(site: Site, rounds: list[int], columns: list[Array]) -> Array:
    """Which samples fail the controller's own test. The columns are those of a `Sample`."""
    sensors, accuracy = Sensors(site), site.make.accuracy
    unsound = _stuck(columns[0], accuracy.voltage_noise, accuracy.voltage_rounding)
    unsound |= _stuck(columns[1], accuracy.current_noise, site.current_rounding)
    samples = zip(*(column.tolist() for column in columns), strict=True)
    for at, (volts, share, told, low, high, swing, rise, *lines) in enumerate(samples):
        round = max(rounds[at], sensors.round + 1)
        sensors.sense(Sample(round, volts, share, told, told, lines, low, high, swing, rise))
        unsound[at] |= not sensors.sound
    return unsound


def _near(marked: Array, before: int, after: int) -> Array:
    """By sample: how many within so many of it are marked."""
    marks, each = np.flatnonzero(marked), np.arange(len(marked))
    return marks.searchsorted(each + after, "right") - marks.searchsorted(each - before)


def _stuck(values: Array, noise: float, rounding: float) -> Array:
    """Where a rounded reading has been repeated more often than chance allows.

    A logger may average the noise away, so all of it counts only if the column shows it elsewhere.
    """
    if not (0.0 < rounding < noise and len(values)):
        return np.zeros(len(values), bool)
    starts = np.flatnonzero(np.diff(values, prepend=np.nan))
    lengths = np.diff(starts, append=len(values))
    repeats, length = np.arange(len(values)) - starts.repeat(lengths), lengths.repeat(lengths)
    elsewhere = (np.count_nonzero(repeats) - length + 2) / (len(values) - length + 1)
    noisy, averaged = (erf(rounding / one / sqrt(2.0)) for one in (noise, noise / sqrt(_AVERAGED)))
    chance = np.maximum(elsewhere * (len(starts) > 1), np.where(elsewhere < 0.5, noisy, averaged))
    return np.asarray((repeats >= STUCK_SAMPLES) & (chance**repeats < _BY_CHANCE) & (values != 0))
