"""A run folder as a stranger reads it: with pyarrow and tomllib, and nothing of gridsieve."""

import json
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from copy import copy
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from outside_grid import Grid
from outside_watchers import unwatched
from scipy.optimize import LinearConstraint, milp
from scipy.sparse.csgraph import connected_components

COLUMNS = {
    "rounds": "round node status est_voltage est_share asked_share setpoint committed heard "
    "late_ms sample_age",
    "plant": "round node voltage share sensed_voltage sensed_share setpoint",
    "buses": "round bus voltage",
    "verdicts": "round observer subject verdict reason synced_round",
    "events": "event round until do node kind first_lie",
    "faults": "round until node peer kind detail",
    "links": "a b",
}
LONG = "rounds", "plant", "buses"
STATUS_NAMES = ["ok", "degraded", "joining", "sensor_fault", "dark"]
OK, DEGRADED, JOINING, SENSOR_FAULT, DARK = range(5)
VERDICT_NAMES = ["trusted", "stale", "suspect", "faulty", "hijacked"]
TRUSTED, STALE, SUSPECT, FAULTY, HIJACKED = range(5)
SETTLE = 200


def count_lately(flags: np.ndarray, rounds: int) -> np.ndarray:
    """How often a flag was up in this round and the ``rounds`` before it."""
    total = np.cumsum(flags, axis=0, dtype=np.int32)
    total[rounds + 1 :] -= total[: -rounds - 1].copy()
    return total


def lately(flags: np.ndarray, rounds: int) -> np.ndarray:
    return count_lately(flags, rounds) > 0


def spans(flags: np.ndarray) -> list[list[int]]:
    """The first round, and the first after, of each stretch in which a flag is up."""
    return np.flatnonzero(np.diff(flags, prepend=False, append=False)).reshape(-1, 2).tolist()


def places(column: pa.ChunkedArray, names: list[str]) -> np.ndarray:
    return pc.index_in(column, pa.array(names, pa.string())).to_numpy()


def is_robust(linked: np.ndarray, f: int) -> bool:
    """Whether no two disjoint groups have at most f outside neighbors at each of their nodes."""
    n = len(linked)
    outside = np.diag(linked.sum(axis=1)) - linked
    constraints = [
        LinearConstraint(np.kron(np.eye(2), outside), ub=f),
        LinearConstraint(np.kron(np.eye(2), np.ones(n)), lb=1),
        LinearConstraint(np.tile(np.eye(n), 2), ub=1),
    ]
    return not milp(np.zeros(2 * n), integrality=1, bounds=(0, 1), constraints=constraints).success


class Folder:
    def __init__(self, path: Path):
        self.path = path
        self.scenario = tomllib.loads((path / "scenario.toml").read_text())
        self.summary, self.run, self.keys = (
            json.loads((path / f"{name}.json").read_text()) for name in ("summary", "run", "keys")
        )
        self.datasets = {name: ds.dataset(path / f"{name}.parquet") for name in COLUMNS}
        self.virtual = self.run["engine"] == "virtual"
        self.rounds = self.run["rounds_run"]
        buses = [
            (f"{island['name']}/{bus['name']}", "rating_kw" in bus or "bus" in bus)
            for island in self.scenario["island"]
            for bus in [*island["buses"], *island.get("meters", [])]
        ]
        self.nodes = [name for name, rated in buses if rated]
        self.passive = [name for name, rated in buses if not rated]
        self._rows = defaultdict(list)
        for name, key in (
            *(("verdicts", "observer"), ("left_out", "observer"), ("links", "a")),
            *(("events", "node"), ("faults", "node"), ("lies", "node")),
        ):
            file = path / f"{name}.parquet"
            for row in pq.read_table(file).to_pylist() if file.exists() else []:
                self._rows[name, row[key].split("/")[0]].append(row)

    def rows(self, table: str, island: str) -> list[dict]:
        return sorted(self._rows[table, island], key=lambda row: row.get("round", 0))

    def table(self, name: str) -> pa.Table:
        return self.datasets[name].to_table()

    def part(self, table: str, names: list[str]) -> pa.Table:
        """A long table's rows for these nodes or buses. A whole one may not fit in memory."""
        files = [file for file, held in self._names_by_file[table] if held.intersection(names)]
        wanted = pc.field(COLUMNS[table].split()[1]).isin(pa.array(names, pa.string()))
        return ds.dataset(files, self.datasets[table].schema).to_table(filter=wanted)

    @cached_property
    def _names_by_file(self) -> dict[str, list[tuple[str, set[str]]]]:
        found = defaultdict(list)
        for table in LONG:
            key = COLUMNS[table].split()[1]
            for file in self.datasets[table].files:
                names = pq.read_table(file, columns=[key], read_dictionary=[key])[key].unique()
                found[table].append((file, set(names.to_pylist())))
        return found

    def islands(self) -> Iterator["Island"]:
        return (Island(self, spec) for spec in self.scenario["island"])


class Island:
    """One island's records, and what its events and measured faults made true in each round.

    A measured fault excuses, and demands nothing. So it takes from `running` and `connects`,
    which say what surely held, but not from `alive` and `audible`, which say what may have.
    """

    def __init__(self, folder: Folder, spec: dict):
        self.folder, self.scenario, self.name = folder, folder.scenario, spec["name"]
        self.rounds = min(folder.rounds, folder.run["island_rounds"].get(self.name, folder.rounds))
        self.nodes, passive = (
            [node for node in names if node.startswith(self.name + "/")]
            for names in (folder.nodes, folder.passive)
        )
        self.buses = self.nodes + passive
        self.index = {node: i for i, node in enumerate(self.nodes)}
        self.tables, self.column = {}, {}
        for table in LONG:
            self._read(table, passive if table == "buses" else self.nodes)
        self.voltage = np.c_[self.column["voltage"], self.column["passive"]]
        self.status = self.column["status"]
        self.ran = ~np.isnan(self.status)
        self.linked = np.zeros((len(self.nodes),) * 2, bool)
        for row in folder.rows("links", self.name):
            self.linked[self.index[row["a"]], self.index[row["b"]]] = True
        self.linked |= self.linked.T
        self.events = [
            row | {"spec": self.scenario["event"][row["event"]]}
            for row in self._rows("events", "node")
        ]
        self.faults = [  # a gap of up to 10 rounds is no fault
            row
            for row in self._rows("faults", "node", "peer")
            if row["kind"] != "skipped" or (row["until"] or self.rounds) - row["round"] > 10
            if row["kind"] != "silence" or row["peer"]  # or it tells of an event that never hit
        ]
        self.verdicts = self._rows("verdicts", "observer", "subject")
        self.left_out = self._rows("left_out", "observer", "subject")
        self.lies = self._rows("lies", "node", "to")
        self.f = self.scenario["control"]["f"]
        self.grid = Grid(folder, spec, self.buses, self.events, self.rounds)
        self._follow_nodes()
        self._follow_links()
        self._find_pieces()
        self.unwatched = unwatched(self)
        self.quiet = ~lately(np.isin(np.arange(self.rounds), [*self.edges - {None}]), SETTLE - 1)
        self.recovering = self._recovering()
        shed = [part.during & part._had_to_shed() for part in self.sections()]
        self.grid.find_stir(
            self.quiet & ~lately(np.any(shed, axis=0), SETTLE), self.column["share"]
        )

    def sections(self) -> Iterator["Island"]:
        """The island as each powered section sees it. That holds only `during` its rounds."""
        for buses, rounds in self.grid.sections:
            part, own = copy(self), buses[: len(self.nodes)]
            part.grid, part.during, part.inside, part.own = (
                self.grid.only(buses),
                rounds,
                buses,
                own,
            )
            if not buses.all():
                part._count_alone()
            yield part

    def _count_alone(self) -> None:
        """Pieces and majorities, of its own nodes."""
        own = self.own
        mates = (self.piece[:, :, None] == self.piece[:, None]) & (self.piece >= 0)[:, None] & own
        near = (self.group[:, :, None] == self.group[:, None]) & own
        healthy = self.healthy & own
        self.majority = 2 * mates.sum(axis=2) > own.sum()
        self.mates = mates.sum(axis=2)
        self.liars_near = (near & ~self.honest[:, None]).sum(axis=2)
        most = 2 * (near & healthy[:, None]).sum(axis=2) > near.sum(axis=2)
        self.assumed = self.few & (most | ~healthy).all(axis=1) & healthy.any(axis=1)
        self.whole = self.running[:, own].all(axis=1) & healthy.any(axis=1)
        self.whole &= (self.mates * healthy).max(axis=1) == healthy.sum(axis=1)

    def _recovering(self) -> np.ndarray:
        """While a sag outlasts its overload, flat out, and for long after it was under 0.7."""
        over, flat_out = np.zeros((2, *self.voltage.shape), bool)
        share = self.column["share"]
        for part in self.sections():
            there = np.outer(part.during, part.inside)
            over |= there & (~part.grid.bearable | part.grid.outrun(share))[:, None]
            flat_out |= there & part.grid.at_limit(share)[1][:, part.own].all(1, keepdims=True)
        forced = over.copy()
        for bus in np.flatnonzero(flat_out.any(axis=0)):
            for a, b in spans(over[:, bus] | flat_out[:, bus]):
                forced[a:b, bus] = np.logical_or.accumulate(over[a:b, bus])
        lingers = forced & ~over & (self.voltage < self.grid.limits["voltage"][0])
        return lingers | lately(forced & (self.voltage < 0.7), SETTLE - 1)

    def _had_to_shed(self) -> np.ndarray:
        """When a relay's bus was near its threshold, and the controllers could not help that."""
        grid = self.grid
        if not grid.converts.any():
            return np.ones(self.rounds, bool)
        able = self.whole & (self.healthy & self.commits)[:, self.own].all(axis=1)
        able &= grid.bears(grid.stated_load)
        back = lately(np.diff(grid.shed.astype(int), axis=0, prepend=0) < 0, 50) & ~grid.shed
        stiffness = ~grid.at_limit(self.column["share"])[1] @ (grid.rating / grid.sheet["droop"])
        droop = (grid.stated_load * back).sum(axis=1) / stiffness.clip(1e-9)
        sag = 1 - self.column["voltage"][:, grid.converts].mean(axis=1)
        theirs = able * (sag - sag.clip(0, droop.clip(0)))
        return (self.voltage + theirs[:, None] < grid.shed_below + 0.01)[:, self.inside].any(axis=1)

    def _read(self, name: str, names: list[str]) -> None:
        """Each column of a long table by round and node, with NaN where there is none."""
        renamed = {("plant", "setpoint"): "followed", ("buses", "voltage"): "passive"}
        self.tables[name], (_, key, *columns) = self.folder.part(name, names), COLUMNS[name].split()
        table = self.tables[name].filter(pc.field("round") < self.rounds)
        where = table["round"].to_numpy(), places(table[key], names)
        for column in columns:
            array = np.full((self.rounds, len(names)), np.nan)
            values = table[column]
            array[where] = places(values, STATUS_NAMES) if column == "status" else values
            self.column[renamed.get((name, column), column)] = array

    def _rows(self, table: str, one: str, other: str = "") -> list[dict]:
        """The island's rows, with the indexes of the nodes in these columns as `i` and `j`."""
        return [
            row | {"i": self.index.get(row[one]), "j": self.index.get(row.get(other))}
            for row in self.folder.rows(table, self.name)
            if row["round"] < self.rounds
        ]

    def of(self, *kinds: str) -> list[dict]:
        return [event for event in self.events if event["do"] in kinds]

    def cleans(self, order: dict) -> bool:
        """A reinstatement that comes late does not undo a hijack that began after it was due."""
        hijacks = (one["round"] for one in self.of("hijack") if one["i"] == order["i"])
        return not any(order["spec"]["at"] <= start < order["round"] for start in hijacks)

    def neighbors(self, i: int) -> list[int]:
        return np.flatnonzero(self.linked[i]).tolist()

    def _follow_nodes(self) -> None:
        self.honest, self.alive, self.commits, self.prompt = np.ones((4, *self.ran.shape), bool)
        self.breaks = np.zeros(self.ran.shape, int)  # how many sensor faults are on
        self.crashes = []  # the node, the first round down, and the disk
        live = 6 * (not self.folder.virtual)  # the rounds that a real sync can take unmeasured
        self.full = np.zeros(self.ran.shape, bool)
        self.sync = np.full(self.ran.shape, float(live))  # the most that one takes
        self.unsure_rounds = 0  # by which the schedule alone may put the quiet later
        self.edges = {0}  # the rounds that end the quiet
        for event in self.events:
            do, start, end, i = event["do"], event["round"], event["until"], event["i"]
            if do not in ("load", "limit"):
                self.edges |= {start, end}
            if do == "hijack" or (do == "reinstate" and self.cleans(event)):
                self.honest[start:, i] = do == "reinstate"
            elif do == "sensor":
                self.breaks[start:end, i] += 1
            elif do == "disk":
                lag = int(np.ceil(event["spec"].get("delay_ms", 0) / self.scenario["round_ms"]))
                self.prompt[start : end and end + lag, i] = False
                sync = self.sync[start : end and end + lag, i]
                sync[:] = np.maximum(sync, lag + live if event["kind"] == "slow" else np.inf)
                if lag > 50 and end:
                    self.unsure_rounds += lag
                    self.edges.add(end := self._last_write(i, end, lag))
                self.full[start:end, i] |= event["kind"] == "full"
                self.commits[start:end, i] &= event["kind"] == "slow" and lag <= 50
            elif do in ("crash", "pause"):
                self.alive[start:end, i] = False
                self.crashes += [(i, start, event["kind"])] * (do == "crash")
        self.running = self.alive.copy()
        self.on_record = self.ran.copy()  # and no earlier verdict of that life is lost
        for fault in self.faults:
            kind, start, end, i = fault["kind"], fault["round"], fault["until"], fault["i"]
            if kind != "long_spike" and (kind != "slow_sync" or (end or self.rounds) - start > 10):
                self.edges |= {start, end}
            if kind == "slow_sync":
                self.prompt[start:end, i] = False
                self.sync[start:end, i] = self.sync[start:end, i].clip(
                    (end or self.rounds) - start + 1
                )
                self.commits[start:end, i] &= (end or self.rounds) - start <= 50
            elif kind in ("restart", "lost", "skipped", "no_plant"):
                self.running[start:end, i] = False
            if kind in ("restart", "lost"):
                self.on_record[start:end, i] = False
                empty = any(disk in (fault["detail"] or "") for disk in ("empty", "old", "damaged"))
                lived = np.append(self.ran[start:end, i], False).argmin()  # rows of the old life
                self.crashes.append((i, start + lived, "empty" if empty else "measured"))
        self.sound = self.breaks == 0
        self.healthy = self.honest & self.sound

    def _last_write(self, i: int, end: int, lag: int) -> int:
        """When the first write landed after a slow disk's end. It may have begun just before."""
        committed = np.nan_to_num(self.column["committed"][end - 1 : end + lag, i], nan=-1)
        ran = self.ran[end - 1 : end + lag, i]
        landed = np.flatnonzero((np.diff(committed) != 0) & ran[1:] & ran[:-1])
        return end + int(landed.min(initial=lag))

    def _follow_links(self) -> None:
        """By round, sender and receiver."""
        shape = (self.rounds, *self.linked.shape)
        loss, self.delay = np.full(shape, -1, np.float32), np.zeros(shape, np.float32)
        for event in {row["event"]: row for row in self.of("cut", "link")}.values():
            spec, when = event["spec"], slice(event["round"], event["until"])
            named = np.isin(self.nodes, spec.get("nodes", []))
            if event["do"] == "cut":
                hit = np.outer(named, ~named)
                hit = hit if spec.get("one_way") else hit | hit.T
                lasts = np.ones(shape, bool)
                for order in self.of("restore") if "until" not in spec else ():
                    freed = named & np.isin(self.nodes, order["spec"].get("nodes", []))
                    if order["round"] > event["round"]:
                        lasts[order["round"] :, freed[:, None] | freed] = False
                loss[when][lasts[when] & hit] = 1
                continue
            hit = np.outer(named, np.ones_like(named))
            for a, b in spec.get("links", []):
                if a in self.index:
                    hit[self.index[a], self.index[b]] = True
            hit |= hit.T
            loss[when, hit] = np.maximum(loss[when, hit], spec.get("loss", -1))
            self.delay[when, hit] += spec.get("delay_ms", 0) / self.scenario["round_ms"]
        loss[loss < 0] = self.scenario["network"]["loss"]
        self.lossless = loss == 0
        network, run = self.scenario["network"], self.folder.run
        spike = network["spike_ms"] / self.scenario["round_ms"] * (network["spike_rate"] > 0)
        self.flight = np.ceil(self.delay + np.float32(spike) - 1e-6)  # the most that is added
        self.unsure = np.zeros(shape, bool)  # the real network lost some
        for way in run.get("lossy", []):
            ends = (
                np.isin(self.nodes, run["hosts"][way[end]]["nodes"])
                for end in ("sender", "receiver")
            )
            self.unsure[way["round"] : way["until"]] |= np.outer(*ends)
        self.loss = np.maximum(loss, np.float32(0.2) * self.unsure)
        good = self.linked & self.running[:, :, None] & (loss <= np.float32(0.2))
        self.tapped = np.zeros(shape, bool)  # by a man in the middle
        for event in self.of("intercept"):
            for a, b in event["spec"]["links"]:
                if a == event["node"]:
                    self.tapped[event["round"] : event["until"], event["i"], self.index[b]] = True
        good &= (self.delay <= 5) & ~self.tapped
        spared = np.ones_like(good)  # by the spikes that only a link's own delay makes long
        for fault in self.faults:
            if fault["kind"] in ("silence", "long_spike"):
                link = slice(fault["round"], fault["until"]), fault["i"], fault["j"]
                if fault["kind"] == "long_spike" and spike <= 10 and self.delay[link].any():
                    spared[link] = False
                else:
                    good[link] = False
                    self.edges |= {fault["round"], fault["until"]}
        self.unspiked = good & good.transpose(0, 2, 1)
        self.connects = self.unspiked & spared & spared.transpose(0, 2, 1)
        oldest = 9 if self.folder.virtual else 10  # a delay, to which reading may add a round
        timely = self.delay <= oldest
        for fault in self.faults if oldest < spike <= 200 else ():
            if fault["kind"] == "long_spike":  # it ends when its last message is due
                last = (fault["until"] or self.rounds) - int(np.ceil(spike)) - 5
                timely[fault["round"] : max(last, 0), fault["i"], fault["j"]] = False
        timely |= ~self.honest[:, :, None]  # a liar can date its messages
        self.audible = self.linked & self.alive[:, :, None] & (loss < 1) & timely
        self.deceived = self.tapped & lately(self.audible, int(self.flight.max(initial=0)) + 1)
        self.deceived &= self.scenario["control"]["policy"] != "screened"

    def _find_pieces(self) -> None:
        """Label the healthy pieces, and mark the rounds inside the promises' assumptions."""
        self.piece = np.full(self.ran.shape, -1)
        self.size, self.liars_near, self.group = np.zeros((3, *self.ran.shape), int)
        self.assumed, self.assumed_mended, self.whole = np.zeros((3, self.rounds), bool)
        settled = self.honest & ~lately(~self.sound, 260)
        state = np.c_[self.connects[:, self.linked], self.healthy, self.running, settled]
        state = np.c_[state, self.honest, self.unspiked[:, self.linked]]
        starts = [0, *(np.flatnonzero((state[1:] != state[:-1]).any(axis=1)) + 1)]
        for r, end in zip(starts, [*starts[1:], self.rounds], strict=True):
            up = self.healthy[r] & self.running[r]
            count, piece = connected_components(self.connects[r] & np.outer(up, up))
            if count > connected_components(self.unspiked[r] & np.outer(up, up))[0]:
                self.edges |= {r, end}
            group = connected_components(self.connects[r])[1]
            self.group[r:end] = group
            self.piece[r:end] = np.where(up, piece, -1)
            self.size[r:end] = np.bincount(piece)[piece] * up
            self.liars_near[r:end] = np.bincount(group, ~self.honest[r])[group]
            self.whole[r:end] = self.running[r].all() and len(set(piece[up])) == 1
            for flags, good in ((self.assumed, self.healthy[r]), (self.assumed_mended, settled[r])):
                few = ((self.linked & ~good).sum(axis=1)[good] <= self.f).all()
                most = all(good[group == g].mean() > 0.5 for g in set(group[up]))
                flags[r:end] = few and most and good.any()
        crowded = ((~self.healthy).astype(int) @ self.linked > self.f) & self.healthy
        self.few, self.mates = ~crowded.any(axis=1), self.size
        self.robust = is_robust(self.linked, self.f)
        dormant, plugged = np.zeros((2, *self.alive.shape), bool)
        for event in self.of("crash", "pause"):
            dormant[event["round"] + SETTLE : event["until"], event["i"]] = True
        for event in self.of("hijack", "reinstate"):
            if event["do"] == "reinstate" or ":" in event["kind"]:
                plugged[event["round"] :, event["i"]] = event["do"] == "hijack"
        keys_in_use = ~self.honest & (plugged & ~dormant).any(axis=1, keepdims=True)
        seeming = self.healthy | dormant & ~keys_in_use
        beset = (((~seeming).astype(int) @ self.linked > self.f) & seeming).any(axis=1)
        mostly_healthy = (self.healthy.mean(axis=1) > 0.5) | (seeming.mean(axis=1) > 0.5) & ~beset
        self.assumed_for_range = ~crowded.any(axis=1) & (self.robust | mostly_healthy)
        self.majority = 2 * self.size > len(self.nodes)

    def extremes(self, what: str) -> np.ndarray:
        """The least and the greatest voltage or share within each round, by round and bus."""
        ends = np.array([self.voltage if what == "voltage" else self.column["share"]] * 2)
        if self.grid.spec.get("dynamics"):
            names = self.buses[: ends.shape[2]]
            wanted = pc.field("bus").isin(names) & (pc.field("round") < self.rounds)
            peaks = ds.dataset(self.folder.path / "peaks.parquet").to_table(filter=wanted)
            where = peaks["round"].to_numpy(), places(peaks["bus"], names)
            for end, extreme, values in zip(("min", "max"), (np.fmin, np.fmax), ends, strict=True):
                values[where] = extreme(values[where], peaks[f"{what}_{end}"].to_numpy())
        return ends

    def claims(self, hijack: dict, table: str = "claims") -> pa.Table:
        wanted = (pc.field("event") == hijack["event"]) & (pc.field("node") == hijack["node"])
        wanted &= pc.field("round") < self.rounds
        return ds.dataset(self.folder.path / f"{table}.parquet").to_table(filter=wanted)

    @cached_property
    def holds(self) -> np.ndarray:
        """The latest verdict by round, observer and subject. A start or a crash makes it stale."""
        holds = np.full((self.rounds, *self.linked.shape), STALE, np.int8)
        changes = [(down, i, slice(None), STALE) for i, down, _ in self.crashes]
        changes += [
            (row["round"], row["i"], row["j"], VERDICT_NAMES.index(row["verdict"]))
            for row in self.verdicts
        ]
        for r, i, j, verdict in sorted(changes, key=lambda change: change[0]):
            holds[r:, i, j] = verdict
        return holds
