"""A run folder as a stranger reads it: with pyarrow and tomllib, and nothing of gridsieve."""

import json
import tomllib
from collections import defaultdict
from functools import cached_property
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from scipy.sparse.csgraph import connected_components, shortest_path

COLUMNS = {
    "rounds": "round node status est_voltage est_share setpoint committed heard late_ms",
    "plant": "round node voltage share sensed_voltage sensed_share setpoint",
    "verdicts": "round observer subject verdict reason synced_round",
    "events": "event round until do node kind first_lie",
    "links": "a b",
}
STATUSES = OK, DEGRADED, JOINING, SENSOR_FAULT = range(4)
STATUS_NAMES = ["ok", "degraded", "joining", "sensor_fault"]
VERDICTS = TRUSTED, STALE, SUSPECT, FAULTY, HIJACKED = range(5)
VERDICT_NAMES = ["trusted", "stale", "suspect", "faulty", "hijacked"]
SETTLE = 200


def lately(flags: np.ndarray, rounds: int) -> np.ndarray:
    """Whether a flag was up in this round or in one of the ``rounds`` before it."""
    total = np.cumsum(flags, axis=0)
    total[rounds + 1 :] -= total[: -rounds - 1].copy()
    return total > 0


def spans(flags: np.ndarray) -> list[list[int]]:
    """The first round, and the first after, of each stretch in which a flag is up."""
    return np.flatnonzero(np.diff(flags, prepend=False, append=False)).reshape(-1, 2).tolist()


class Folder:
    def __init__(self, path: Path):
        self.path = path
        self.scenario = tomllib.loads((path / "scenario.toml").read_text())
        self.summary = json.loads((path / "summary.json").read_text())
        self.tables = {name: pq.read_table(path / f"{name}.parquet") for name in COLUMNS}
        self.events = self.tables["events"].to_pylist()
        self.verdicts = self.tables["verdicts"].to_pylist()
        self.rounds = self.scenario["rounds"]
        self.nodes = [
            f"{island['name']}/{bus['name']}"
            for island in self.scenario["island"]
            for bus in island["buses"]
            if bus.get("rating_kw")
        ]

    @cached_property
    def grids(self) -> dict[str, np.ndarray]:
        """Each column of the two long tables by round and node, with NaN where there is none."""
        grids = {}
        for name in ("rounds", "plant"):
            frame = self.tables[name].to_pandas()
            where = frame["round"], frame["node"].map({n: i for i, n in enumerate(self.nodes)})
            if name == "rounds":
                frame["status"] = frame["status"].map(
                    dict(zip(STATUS_NAMES, STATUSES, strict=True))
                )
            else:
                frame["followed"] = frame.pop("setpoint")
            for column in frame.columns.drop(["round", "node"]):
                grids[column] = np.full((self.rounds, len(self.nodes)), np.nan)
                grids[column][where] = frame[column]
        return grids

    @cached_property
    def delivered(self) -> dict[tuple[str, str], int | None]:
        """When a liar's first lie to a neighbor got through."""
        lies = pq.read_table(self.path / "lies.parquet").to_pylist()
        return {(lie["node"], lie["to"]): lie["delivered"] for lie in reversed(lies)}

    @cached_property
    def islands(self) -> list["Island"]:
        return [Island(self, spec) for spec in self.scenario["island"]]


class Island:
    """One island's records, and what its events made true in each round."""

    def __init__(self, folder: Folder, spec: dict):
        self.scenario, self.rounds, self.name = folder.scenario, folder.rounds, spec["name"]
        self.droop, prefix = spec["droop"], self.name + "/"
        self.buses, self.volts = spec["buses"], spec["volts"]
        self.path, self.delivered = folder.path, folder.delivered
        places = [i for i, node in enumerate(folder.nodes) if node.startswith(prefix)]
        self.nodes = [folder.nodes[i] for i in places]
        self.index = {node: i for i, node in enumerate(self.nodes)}
        self.grid = {column: grid[:, places] for column, grid in folder.grids.items()}
        self.status = self.grid["status"]
        self.ran = ~np.isnan(self.status)
        self.linked = np.zeros((len(places), len(places)), bool)
        for row in folder.tables["links"].to_pylist():
            if row["a"] in self.index:
                self.linked[self.index[row["a"]], self.index[row["b"]]] = True
        self.linked |= self.linked.T
        self.events = [
            row | {"spec": self.scenario["event"][row["event"]], "i": self.index.get(row["node"])}
            for row in folder.events
            if row["node"].startswith(prefix)
        ]
        self.verdicts = [
            row | {"i": self.index[row["observer"]], "j": self.index[row["subject"]]}
            for row in sorted(folder.verdicts, key=lambda row: row["round"])
            if row["observer"] in self.index
        ]
        self._follow_events()
        self._follow_links()
        self._find_pieces()

    def of(self, *kinds: str) -> list[dict]:
        return [event for event in self.events if event["do"] in kinds]

    def neighbors(self, i: int) -> list[int]:
        return np.flatnonzero(self.linked[i]).tolist()

    def lied_to(self, liar: int, i: int) -> int | None:
        return self.delivered.get((self.nodes[liar], self.nodes[i]))

    def drawn(self, volts) -> np.ndarray:
        """The loads' currents by round and bus, at these voltages."""
        kw, ohm, amps = (
            np.array([bus.get(key, none) for bus in self.buses])
            for key, none in (("load_kw", 0), ("load_ohm", np.inf), ("load_a", 0))
        )
        return self.scale * (kw * 1000 / volts + volts / ohm + amps)

    def _follow_events(self) -> None:
        self.honest, self.running = np.ones((2, *self.ran.shape), bool)
        self.breaks = np.zeros(self.ran.shape, int)  # how many sensor faults are on
        self.scale = np.ones((self.rounds, len(self.buses)))
        place = {f"{self.name}/{bus['name']}": k for k, bus in enumerate(self.buses)}
        changed = np.zeros(self.rounds, bool)
        changed[0] = True
        for event in sorted(self.events, key=lambda row: (row["round"], row["event"])):
            start, end, i = event["round"], event["until"], event["i"]
            changed[[r for r in (start, end) if r is not None and r < self.rounds]] = True
            if event["do"] == "hijack":
                self.honest[start:, i] = False
            elif event["do"] == "sensor":
                self.breaks[start:end, i] += 1
            elif event["do"] == "load":
                self.scale[start:, place[event["node"]]] = event["spec"]["scale"]
            elif event["do"] in ("crash", "pause"):
                self.running[start:end, i] = False
        self.sound = self.breaks == 0
        self.healthy = self.honest & self.sound
        self.quiet = ~lately(changed, SETTLE - 1)
        rated = sum(bus.get("rating_kw", 0) for bus in self.buses) * 1000 / self.volts
        self.overloaded = self.drawn(self.volts).sum(axis=1) > 0.9 * rated * (1 + 1e-9)

    def _follow_links(self) -> None:
        """Loss and delay by round, sender and receiver."""
        shape = (self.rounds, *self.linked.shape)
        loss, self.delay = np.full(shape, -1, np.float32), np.zeros(shape, np.float32)
        for event in {row["event"]: row for row in self.of("cut", "link")}.values():
            spec, when = event["spec"], slice(event["round"], event["until"])
            named = np.isin(self.nodes, spec.get("nodes", []))
            if event["do"] == "cut":
                hit = np.outer(named, ~named)
                loss[when, hit if spec.get("one_way") else hit | hit.T] = 1
                continue
            hit = np.outer(named, np.ones_like(named))
            for a, b in spec.get("links", []):
                if a in self.index:
                    hit[self.index[a], self.index[b]] = True
            hit |= hit.T
            loss[when, hit] = np.maximum(loss[when, hit], spec.get("loss", -1))
            self.delay[when, hit] += spec.get("delay_ms", 0) / self.scenario["round_ms"]
        loss[loss < 0] = self.scenario["network"]["loss"]
        sends = self.linked & self.running[:, :, None]
        self.lossless = loss == 0
        good = sends & (loss <= np.float32(0.2)) & (self.delay <= 5)
        self.connects = good & good.transpose(0, 2, 1)
        self.audible = sends & (loss < 1) & (self.delay <= 10)
        self.in_reach = self.audible & self.audible.transpose(0, 2, 1)

    def _find_pieces(self) -> None:
        """Label the healthy pieces, and mark the rounds inside the promises' assumptions."""
        self.piece = np.full(self.ran.shape, -1)
        self.assumed, self.whole = np.zeros((2, self.rounds), bool)
        state = np.c_[self.connects.reshape(self.rounds, -1), self.healthy, self.running]
        starts = [0, *(np.flatnonzero((state[1:] != state[:-1]).any(axis=1)) + 1)]
        for r, end in zip(starts, [*starts[1:], self.rounds], strict=True):
            healthy, up = self.healthy[r], self.healthy[r] & self.running[r]
            piece = connected_components(self.connects[r] & np.outer(up, up))[1]
            self.piece[r:end] = np.where(up, piece, -1)
            self.whole[r:end] = self.running[r].all() and len(set(piece[up])) == 1
            group = connected_components(self.connects[r])[1]
            bad = (self.linked & ~healthy).sum(axis=1)[healthy]
            self.assumed[r:end] = (bad <= self.scenario["control"]["f"]).all() and all(
                healthy[group == g].mean() > 0.5 for g in set(group[up])
            )
        self.assumed &= self.healthy.any(axis=1)
        # A lone controller must hold (promise 3), so it cannot also set its grid right.
        hops = shortest_path(self.linked)
        self.covered = 1 < len(self.nodes) <= 64 and hops[np.isfinite(hops)].max() <= 8

    @cached_property
    def holds(self) -> np.ndarray:
        """The latest verdict row by round, observer and subject; `trusted` before the first."""
        holds = np.zeros((self.rounds, *self.linked.shape), np.int8)
        rows = defaultdict(list)
        for row in self.verdicts:
            rows[row["i"], row["j"]].append(row)
        for (i, j), changes in rows.items():
            for row in changes:
                holds[row["round"] :, i, j] = VERDICT_NAMES.index(row["verdict"])
        return holds
