"""An island's loads, limits and lines by round, from the scenario and its `equipment` table."""

from copy import copy
from functools import cached_property

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
from scipy.sparse.csgraph import connected_components

STEP = 2.0**-18  # a value in a table is within half of this of the true one


def window(values: np.ndarray, rounds: int = 200):
    """This round and so many before it, for `.min()` and `.max()`."""
    return pd.DataFrame(values).rolling(rounds + 1, min_periods=1)


def set_of(names: str | list[str]) -> set[str]:
    return {names} if isinstance(names, str) else set(names)


class Setting:
    """A value by round and bus. Of events and profile rows, the latest holds."""

    def __init__(self, rounds: int, start):
        self.value = np.tile(np.array(start, float), (rounds, 1))
        self._since = np.full(self.value.shape, -1)

    def set(self, bus: int, since, value, when=slice(None)) -> None:
        later = since >= self._since[when, bus]
        self.value[when, bus] = np.where(later, value, self.value[when, bus])
        self._since[when, bus] = np.maximum(since, self._since[when, bus])


class Grid:
    """Converters come first among the buses. Currents are in kW at nominal voltage.

    Then come meters, each as a bus with no line or load, and a converter rated at nothing.
    """

    def __init__(self, folder, spec: dict, names: list[str], events: list[dict], rounds: int):
        spec = {"dynamics": folder.scenario["converters"].get("dynamics", False)} | spec
        self.spec, self.rounds, self.limits = spec, rounds, folder.scenario["limits"]
        self.place = {name: k for k, name in enumerate(names)}
        by_name = {f"{spec['name']}/{bus['name']}": bus for bus in spec["buses"]}
        meters = {f"{spec['name']}/{meter['name']}": meter for meter in spec.get("meters", [])}
        by_name |= {name: {"rating_kw": 0.0} for name in meters}
        self.host = np.arange(len(names))  # the bus at which each of them is
        for name, meter in meters.items():
            self.host[self.place[name]] = self.place[f"{spec['name']}/{meter['bus']}"]
        self.is_bus = self.host == np.arange(len(names))
        buses, kv = [by_name[name] for name in names], spec["volts"] / 1000

        def stated(key, none):
            return np.array([bus.get(key, none) for bus in buses], float)

        self.rating = np.array([bus["rating_kw"] for bus in buses if "rating_kw" in bus], float)
        n, self.converts = len(self.rating), self.rating > 0
        parts = stated("load_kw", 0), stated("load_a", 0) * kv
        parts = np.array([*parts, spec["volts"] * kv / stated("load_ohm", np.inf)])
        start = parts.sum(axis=0)
        set_to = {
            "scale": Setting(rounds, np.ones(len(buses))),
            "load_kw": Setting(rounds, np.full(len(buses), np.nan)),  # NaN while a scale holds
            "factor": Setting(rounds, np.ones(len(buses))),
            "generation_kw": Setting(rounds, stated("generation_kw", 0)),
            "min_kw": Setting(rounds, stated("min_kw", -np.inf)),
            "max_kw": Setting(rounds, stated("max_kw", np.inf)),
        }

        def change(key, *where_and_when, value, when=slice(None)):
            set_to[key].set(*where_and_when, value, when)
            if key == "scale":
                set_to["load_kw"].set(*where_and_when, np.nan, when)

        self.tripped = np.zeros((rounds, n), bool)
        self.closed = np.ones((rounds, len(spec["lines"])), bool)
        self.ends = [
            [self.place[f"{spec['name']}/{line[end]}"] for end in ("from", "to")]
            for line in spec["lines"]
        ]

        def lasts(event, key, named) -> slice:
            """One without an end lasts until a `restore` names its node or its line."""
            orders = (one for one in events if one["do"] == "restore")
            orders = [
                one["round"] for one in orders if named in map(set_of, one["spec"].get(key, []))
            ]
            restored = min((at for at in orders if at > event["round"]), default=None)
            endless = event["do"] != "load" and "until" not in event["spec"]
            return slice(event["round"], restored if endless else event["until"])

        for event in (one for one in events if one["do"] != "restore"):
            when, bus = lasts(event, "nodes", {event["node"]}), self.place[event["node"]]
            for key in {"scale", "min_kw", "max_kw"} & set(event["spec"]):
                change(key, bus, event["round"], value=event["spec"][key], when=when)
            if event["do"] == "trip":
                self.tripped[when, bus] = True
            for pair in event["spec"].get("lines", []):
                ends = {self.place.get(name) for name in pair}
                opened = [set(line) == ends for line in self.ends]
                self.closed[lasts(event, "lines", set(pair)), opened] = False
        for series in folder.scenario.get("series", []):
            if driven := [self.place[name] for name in series["nodes"] if name in self.place]:
                since, values = self._follow(folder.path, series)
                for bus in driven:
                    change(series["drives"], bus, since, value=values)
        scale, kw, factor, generation, low, high = (setting.value for setting in set_to.values())
        self.load = np.where(np.isnan(kw), scale * start, kw) * factor
        ratio = np.where(np.isnan(kw), scale, kw / np.where(start, start, np.nan))
        alike = np.isnan(kw) | (ratio >= 0)  # else it has become constant power
        self.parts = np.where(alike, ratio * factor, 0) * parts[:, None, :]
        self.parts[0] += np.where(alike, 0, self.load) - generation
        self.load = self.load - generation
        limits = [low[:, :n], high[:, :n]] / np.where(self.converts, self.rating, 1)
        floor, self.ceiling = np.clip(limits, -1.5, 1.5) * (self.converts & ~self.tripped)
        self.floor = np.minimum(floor, self.ceiling)
        self.tracks = stated("mppt", False)[:n] > 0
        by_charge = (stated("capacity_kwh", 0) > 0) & spec.get("share_by_charge", False)
        self.holds_back = ((stated("standby", False) + stated("min_soc", 0) > 0) | by_charge)[:n]
        self.shed_below, self.shed = stated("shed_below", -np.inf), np.zeros(self.load.shape, bool)
        self._stated_ceiling = self.ceiling.copy()
        equipped = self.holds_back | self.tracks | (stated("capacity_kwh", 0)[:n] > 0)
        self._only_ramps = (stated("ramp_kw_per_s", 0)[:n] > 0) & ~equipped
        self.stated_load, self._stated = self.load, self.moving
        self._find_sections()
        seconds = folder.scenario["round_ms"] / 1000
        own = [one for one in folder.scenario.get("series", []) if {*one["nodes"]} & {*names}]
        seconds *= max((one.get("compress", 1) for one in own), default=1)
        self.ramp = stated("ramp_kw_per_s", np.inf)[:n] * seconds / self.rating.clip(1e-9)
        if (folder.path / "equipment.parquet").exists():
            self._equip(pq.read_table(folder.path / "equipment.parquet").to_pandas())

        usual = folder.scenario["sensors"] | folder.scenario["converters"]
        usual = {"resolution_v": 0, "resolution_a": 0, "current_loop_hz": 1000} | usual
        usual["droop"] = spec["droop"]
        own = [meters.get(name) or by_name[name] for name in names[:n]]
        self.sheet = sheet = {  # by node
            key: np.array([node.get(key, value) for node in own]) for key, value in usual.items()
        }
        sheet["voltage_step"] = sheet["resolution_v"] / spec["volts"]
        rating = np.where(self.converts, self.rating, self.rating.max())
        sheet["current_step"] = sheet["resolution_a"] * kv / rating
        # A current loop comes only so near to a limit within one round.
        left = np.exp(-2 * np.pi * sheet["current_loop_hz"] * folder.scenario["round_ms"] / 1000)
        self.trails = 3 * left * spec.get("dynamics", False)

    def _find_sections(self) -> None:
        """Each powered section's buses and rounds, and where there is no source."""
        found = {}
        for closed in np.unique(self.closed, axis=0):
            joined = self.host[:, None] == self.host
            for a, b in np.array(self.ends, int).reshape(-1, 2)[closed]:
                joined[a, b] = True
            count, labels = connected_components(joined, directed=False)
            for label in range(count):
                buses = tuple(labels == label)
                found[buses] = found.get(buses, False) | (self.closed == closed).all(axis=1)
        fed = np.zeros(self.load.shape, bool)
        for buses, rounds in found.items():
            own, load = np.array(buses[: len(self.rating)]), self.load[:, buses].sum(axis=1)
            sun_is_used = (load > 0) | (self.floor[:, own & ~self.tracks] < 0).any(axis=1)
            gives = (self.ceiling > 0) & own & (~self.tracks | sun_is_used[:, None])
            fed |= np.outer(rounds & (gives.any(axis=1) | (load < 0)), buses)
        self.dead = ~fed & fed.any(axis=1, keepdims=True)
        self.sections = [
            (np.array(buses), powered)
            for buses, rounds in found.items()
            if (powered := rounds & ~self.dead[:, buses.index(True)]).any()
        ]

    def only(self, buses: np.ndarray) -> "Grid":
        """As if no other bus had a load or a converter."""
        part, nodes = copy(self), buses[: len(self.rating)]
        vars(part).pop("bearable", None)
        part.parts, part.load = self.parts * buses, self.load * buses
        part.stated_load = self.stated_load * buses
        part.rating, part.converts = self.rating * nodes, self.converts & nodes
        if hasattr(self, "swings"):
            part.stir = self.swings[:, np.r_[buses, nodes, nodes]].max(axis=1)
        return part

    def _equip(self, rows: pd.DataFrame) -> None:
        """Batteries, MPPT and relays go by the plant's state, so only the run can tell of them."""
        rows = rows[rows["bus"].isin(self.place) & (rows["round"] < self.rounds)]
        cells = np.array([rows["round"], rows["bus"].astype(str).map(self.place)], int)
        limited = rows["max_share"].notna().to_numpy()
        self.floor[*cells[:, limited]] = rows["min_share"][limited]
        self.ceiling[*cells[:, limited]] = rows["max_share"][limited]
        self.shed[*cells[:, rows["shed"] > 0]] = True
        self.parts[:, self.shed] = self.parts[:, self.shed].clip(max=0)
        self.load = self.parts.sum(axis=0)

    def _follow(self, folder, series: dict) -> tuple[np.ndarray, np.ndarray]:
        """By round: when the series' present value began, and that value."""
        if "file" in series:
            table = pq.read_table(folder / series["file"], columns=["round", series["column"]])
            series = {"rounds": table["round"], "values": table[series["column"]]}
        at, values = np.r_[-2, series["rounds"]], np.r_[np.nan, series["values"]]
        new = np.r_[True, values[1:] != values[:-1]]
        row = np.searchsorted(at[new], np.arange(self.rounds), "right") - 1
        return at[new][row], values[new][row]

    def drawn(self, voltage) -> np.ndarray:
        """The loads' currents by round and bus, at these voltages."""
        return self.parts[0] / np.maximum(voltage, 1e-9) + self.parts[1] + self.parts[2] * voltage

    @property
    def rated(self) -> np.ndarray:
        """The floors and ceilings within the rating, without a genset's ramp."""
        ceiling = np.where(self._only_ramps, self._stated_ceiling, self.ceiling)
        return np.clip([self.floor, ceiling], -1, 1)

    @property
    def moving(self) -> np.ndarray:
        """Loads, and limits within the rating, over the smallest rating."""
        limits = self.rated * self.rating
        return np.c_[self.load, *limits] / self.rating[self.converts].min()

    def felt(self, share: np.ndarray) -> np.ndarray:
        """`moving`, but a limit that holds a source back moves only as far as the share does."""
        limits = np.array([self.floor, self.ceiling])
        was, had = np.concatenate([limits[:, :1], limits[:, :-1]], 1), np.r_[share[:1], share[:-1]]
        way = np.array([-1, 1])[:, None, None]
        pushed = np.where(way * limits < np.minimum(way * was, way * had), limits - had, 0)
        let = np.where((way * limits > way * was) & (way * share > way * was), share - was, 0)
        own = np.nan_to_num(pushed + let).cumsum(axis=1) * self.rating
        own = np.c_[self.load, *own] / self.rating[self.converts].min()
        held = np.r_[np.zeros(self.load.shape[1], bool), self.holds_back, self.holds_back]
        return np.where(held, own, self.moving)

    def find_stir(self, left_alone: np.ndarray, share: np.ndarray) -> None:
        """In those rounds, unless the scenario stirs, a value counts only beyond its own range."""

        def widest(values: np.ndarray) -> np.ndarray:
            return (window(values).max() - window(values).min()).max(axis=1).to_numpy()

        now = self.felt(share)
        before = np.r_[now[:1], now[:-1]]
        beyond = now - now.clip(window(before).min().to_numpy(), window(before).max().to_numpy())
        answers = (left_alone & (widest(self._stated) <= 0.01))[:, None]
        answers = answers & (abs(now - self._stated) > 1e-9).any(axis=0)
        moves = np.where(answers, beyond, now - before)
        moves[:, -len(self.rating) :] += self._lasting_ramps(
            left_alone & (widest(self._stated) <= 0.01)
        )
        moves = window(moves.cumsum(axis=0))
        self.swings = (moves.max() - moves.min()).to_numpy().round(12)
        self.stir = self.swings.max(axis=1)

    def _lasting_ramps(self, calm: np.ndarray) -> np.ndarray:
        """A ramp that lasts over 20 rounds stirs, unless it began in a calm island."""
        held, rises = self._only_ramps & (self.ceiling < self._stated_ceiling), 0 * self.ceiling
        for node in np.flatnonzero(held.any(axis=0)):
            edges = np.flatnonzero(np.diff(held[:, node], prepend=False, append=False))
            for a, b in edges.reshape(-1, 2):
                rises[a + 20 : b, node] = self.ramp[node] * self.rating[node] * (not calm[a])
        return rises / self.rating[self.converts].min()

    @cached_property
    def bearable(self) -> np.ndarray:
        return self.bears(self.load)

    def bears(self, load: np.ndarray) -> np.ndarray:
        """Whether the total load is within 0.9 of what the converters can give or take."""
        take, give = self.rated @ self.rating
        total = load.sum(axis=1)
        return (total <= 0.9 * give + 1e-9) & (total >= 0.9 * take - 1e-9)

    def outrun(self, share: np.ndarray) -> np.ndarray:
        """Whether the load is more than gensets could give that had kept to their equal shares."""
        if not (has_ramp := np.isfinite(self.ramp)).any():
            return np.zeros(self.rounds, bool)
        rated = copy(self)
        rated.ceiling = np.where(has_ramp & (share > 0), self._stated_ceiling, self.ceiling)
        due = rated.shared_equally(self.converts, share, 1.0)[1].clip(0)
        most = rated.ceiling.copy()
        for r in range(1, self.rounds):
            most[r] = np.minimum(most[r], np.minimum(due[r - 1], most[r - 1]) + self.ramp)
        return self.load.sum(axis=1) > most @ self.rating

    def at_limit(self, share: np.ndarray, within: float = STEP) -> tuple[np.ndarray, np.ndarray]:
        within = np.where(self.tracks, np.inf, within + self.trails)
        return share <= self.floor + within, share >= self.ceiling - within

    def near(self, flags: np.ndarray) -> np.ndarray:
        """By round and bus: whether a flag is up at the bus, or within one line of it."""
        flags = flags @ (self.host[:, None] == np.arange(len(self.host)))
        near = flags.copy()
        for a, b in self.ends:
            near[:, a] |= flags[:, b]
            near[:, b] |= flags[:, a]
        return near[:, self.host]

    def shared_equally(self, free, share, voltage) -> tuple[np.ndarray, np.ndarray]:
        """The level at which the free converters carry what the others leave, and all shares."""
        total, level = self.drawn(voltage).sum(axis=1), np.zeros((self.rounds, 1))
        for step in 2.0 ** -np.arange(30):
            shares = np.where(free, np.clip(level, self.floor, self.ceiling), share)
            level += step * np.sign(total - shares @ self.rating)[:, None]
        return level[:, 0], shares

    def voltages_if_shared(self, free, share) -> np.ndarray:
        """At the lines' stated resistance, with equal shares and a nominal mean voltage."""
        n, voltage = len(self.rating), np.ones(self.load.shape)
        incidence = np.zeros((len(self.ends), voltage.shape[1]))
        for row, ends in zip(incidence, self.ends, strict=True):
            row[ends] = 1, -1
        siemens = np.array([1 / line["ohm"] for line in self.spec["lines"]])
        kw_per_unit = siemens * self.spec["volts"] ** 2 / 1000
        states, state = np.unique(self.closed, axis=0, return_inverse=True)
        state = state.ravel()  # NumPy 2.0.0 gives it as a column
        inverses = [np.linalg.pinv(incidence.T * kw_per_unit * on @ incidence) for on in states]
        for _ in range(4):
            injected = -self.drawn(voltage)
            injected[:, :n] += self.shared_equally(free, share, voltage)[1] * self.rating
            for k, inverse in enumerate(inverses):
                voltage[state == k] = injected[state == k] @ inverse
            mean = voltage[:, :n][:, self.converts].mean(axis=1, keepdims=True)
            voltage = np.clip(voltage[:, self.host] + 1 - mean, 0.5, 2)
        return voltage

    def past_limits(self, voltage: np.ndarray, margin: float = -1e-9) -> np.ndarray:
        low, high = self.limits["voltage"]
        return (voltage < low + margin) | (voltage > high - margin)
