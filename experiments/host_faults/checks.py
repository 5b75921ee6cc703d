"""The record of a run, held against each promise. Only documented files are read."""

import json
import re
import shutil
import sys
import tomllib
from collections import Counter, defaultdict
from importlib import import_module
from itertools import pairwise
from pathlib import Path

import pyarrow.parquet as pq
import tomli_w
from fleet import S3_SECRET, until
from plans import CUT_OUT_ROUNDS, LATE_FLAWS

LONGEST_GAP = 200
FLAWS_SHOW_BY = 760
#: The second checker reads no relay, so it takes their trips for flaws of these kinds.
UNAWARE_OF_RELAYS = ("off the droop line", "the currents do not add up", "agreement (called held)")
SECOND_CHECKER = Path(__file__).parents[2] / "tests" / "outside"


def gist(verdict):
    return [verdict.get(key) for key in ("status", "promises", "rounds_run")]


def breaks(verdict):
    return {
        (promise, island["name"])
        for island in verdict["islands"]
        for promise, word in island["promises"].items()
        if word == "broken"
    }


def island_of(node):
    return node.split("/")[0]


def islands_of(event):
    return {island_of(one) for one in event.get("nodes") or [a for a, _ in event["lines"]]}


class Record:
    """Each method whose name begins with `check` yields the ways in which one promise failed."""

    def __init__(self, story):
        self.story, self.plan, self.fleet = story, story.plan, story.fleet
        self.root, self.desk = self.fleet.root, self.fleet.root / "desk"
        self.lines = [line for command in self.fleet.runs for line in command.feed]
        self.figures = Counter()
        self.is_strict = "--slowdown" in self.plan.options  # a lack of cores then leaves gaps

    def complaints(self):
        yield from (("ends", words) for words in self.story.complaints)
        yield from (("terminal", words) for words in self.terminals())
        for command in self.fleet.runs:
            if command.is_alive():
                command.kill()
        finished = [
            command.home / "run"
            for command in self.fleet.runs
            if "promises" in command.answer and command.status >= 0
        ]
        if self.plan.ending == "gather":
            finished = [self.desk / "gathered"]
            self.gather(finished[0])
        if not finished:
            self.figures["no folder at first"] += 1
            if not self.story.has_verdict() and self.story.is_promised:
                yield "one_verdict", "no host gave a verdict"
            finished = [self.ask_again()]
            if self.figures["gathered as advised"] and "--resume" in self.plan.options:
                yield "one_verdict", f"--resume gave no folder: {self.fleet.hosts[0].answer}"
        self.folder = finished[-1]
        if not all((self.folder / name).exists() for name in ("manifest.sha256", "summary.json")):
            yield "one_verdict", "no run folder was made"
            return
        self.verdict = json.loads((self.folder / "summary.json").read_text())
        if "--no-tables" in self.plan.options and self.plan.ending != "gather":
            gathered = self.gather(self.folder)
            if gist(gathered) != gist(self.verdict):
                yield (
                    "gather",
                    f"{gist(self.verdict)} became {gist(gathered)} {gathered.get('error')}",
                )
                return
        self.info = json.loads((self.folder / "run.json").read_text())
        self.events = tomllib.loads((self.folder / "scenario.toml").read_text())["event"]
        self.ends = dict.fromkeys(self.plan.islands, self.info["rounds_run"])
        self.ends |= self.info.get("island_rounds", {})
        self.figures["verdict " + self.verdict["status"]] += 1
        self.figures["epochs"] += sum(len(cell["epochs"]) for cell in self.info["cells"])
        names = [name for name in vars(Record) if name.startswith("check_")]
        if self.is_strict and self.verdict["inconclusive"]:
            self.figures["inconclusive in strict time"] += 1
            self.fleet.note("inconclusive:", self.verdict["inconclusive"][:3])
            names = [name for name in names if name not in ("check_conclusive", "check_events")]
        if not self.story.is_promised and self.verdict["inconclusive"]:
            self.figures["inconclusive after more than is promised"] += 1
            names = ["check_one_verdict", "check_verify", "check_truth", "check_shown_breaks"]
            names += ["check_rounds", "check_no_false_isolation"]
        if self.plan.ending == "gather":
            unpromised = ["check_conclusive", "check_events"]
            names = [name for name in names if name not in unpromised]
            if self.verdict["status"] == "held":
                yield "truth", "a run that was cut short is held"
        for name in names:
            yield from ((name.removeprefix("check_"), words) for words in getattr(self, name)())

    def gather(self, folder):
        store = ["--store", self.fleet.place] if self.fleet.place else []
        parts = [] if store else sorted(set(self.root.glob("machine-*/run")) - {folder})
        return self.fleet.do(self.desk, "gather", folder, *parts, *store).answer

    def ask_again(self):
        """The host that told the verdict was killed, so its user gives the command again."""
        self.story.resume(anew=False)
        if self.plan.stops:
            self.story.order("stop")
        until(lambda: not self.fleet.alive(), 90)
        for command in self.fleet.runs:
            command.kill()
        folder = self.fleet.home(0) / "run"
        if "`gridsieve gather`" in self.fleet.hosts[0].answer.get("error", ""):
            self.figures["gathered as advised"] += 1
            self.fleet.do(self.fleet.home(0), "gather", "run")
        return folder

    def rows(self, table, *columns, folder=None):
        file = (folder or self.folder) / f"{table}.parquet"
        return pq.read_table(file, columns=list(columns) or None).to_pylist()

    def terminals(self):
        for command in self.fleet.commands:
            said = command.read("err") + command.read("out") + command.read("jsonl")
            if "Traceback" in said or "internal error" in said or S3_SECRET in said:
                yield f"{command.stem.name} printed a traceback or a key: {said[-300:]}"
        for command in self.fleet.runs:
            if not command.harmed and command.status and "promises" not in command.answer:
                yield f"{command.stem.name} gave up with {command.status}: {command.answer}"

    def check_one_verdict(self):
        told = [line for line in self.lines if line["type"] == "verdict"]
        told += [one.answer for one in self.fleet.runs if "promises" in one.answer]
        told += [json.loads(f.read_text()) for f in self.root.glob("machine-*/run/summary.json")]
        for other in told:
            if gist(other) != gist(self.verdict):
                yield f"{gist(other)} was told beside {gist(self.verdict)}"
        status = {"held": 0, "broken": 1}.get(self.verdict["status"], 3)
        for one in self.fleet.runs:
            if "promises" in one.answer and one.status >= 0 and one.status != status:
                yield f"{one.stem.name} exited with {one.status}"

    def check_verify(self):
        copy = shutil.copytree(self.folder, self.desk / "copy", ignore=lambda *_: ["control"])
        again = self.fleet.do(self.desk, "verify", copy).answer
        keys = ["status", "promises"] if self.info.get("thinned") else self.verdict
        self.figures["thinned"] += bool(self.info.get("thinned"))
        for key in keys:
            if again.get(key) != self.verdict[key]:
                yield f"{key}: {str(self.verdict[key])[:300]} became {str(again.get(key))[:300]}"

    def check_store_alone(self):
        if self.fleet.place:
            again = self.fleet.do(self.desk, "gather", "anew", "--store", self.fleet.place).answer
            if gist(again) != gist(self.verdict):
                yield f"gather --store gave {gist(again)} {again.get('error')}"

    def check_conclusive(self):
        if self.story.is_promised and (self.verdict["inconclusive"] or self.verdict["errors"]):
            yield str(self.verdict["inconclusive"][:3] + self.verdict["errors"][:2])

    def check_truth(self):
        """The same events without a fault, on the virtual engine, say what is sound."""
        scenario = tomllib.loads((self.folder / "scenario.toml").read_text())
        for row in self.rows("events"):
            if row["do"] == "load" and row["event"] >= len(self.plan.events):
                scenario["event"][row["event"]]["at"] = row["round"]  # an order may come late
        (self.root / "calm.toml").write_text(tomli_w.dumps(scenario))
        words = ["--engine", "virtual", "--no-report", "--rounds", max(self.ends.values())]
        words += ["--set", "disk_budget_gb=unset", "--workers", 1]
        calm = self.fleet.do(self.desk, "run", self.root / "calm.toml", "--out", "calm", *words)
        if "findings" not in calm.answer:
            yield f"no calm run: {calm.answer}"
            return
        expected, found = breaks(calm.answer), breaks(self.verdict)
        for promise, island in found - expected:
            if island not in [*self.plan.flawed, *self.went_wrong()]:
                words = [one["words"] for one in self.verdict["findings"][promise]["violations"]]
                yield f"{island} is sound, but broke {promise}: {words[:2]}"
        for island in {island for _, island in expected} & set(self.plan.flawed):
            if self.ends[island] > FLAWS_SHOW_BY:
                self.figures["flaws"] += 1
                if not any(island == broken for _, broken in found):
                    yield f"{island} is flawed, but not broken; the run is {self.verdict['status']}"
        for island in calm.answer["islands"]:
            name, trips = island["name"], [trip["round"] for trip in island["trips"]]
            is_early = trips and max(trips) < self.ends[name] - 600
            if is_early and ("safe", name) in expected - found:
                yield f"{name} is safe, but not after the calm run's trips: {island['trips']}"
        yield from self.loads()

    def went_wrong(self):
        """By island, the rounds in which a late flaw showed."""
        rounds = defaultdict(set)
        if (self.folder / "scores.parquet").exists():
            for row in self.rows("scores"):
                if row["name"] == "flaw":
                    rounds[island_of(row["observer"])].add(row["round"])
        return rounds

    def check_late_flaws(self):
        for island, rounds in self.went_wrong().items():
            kind = self.plan.islands[island]
            promise = LATE_FLAWS[kind][0]
            if (
                len(rounds) >= (40 if kind == "Shove" else 1)
                and min(rounds) < self.ends[island] - 9
            ):
                self.figures["flaws after a restart"] += 1
                (word,) = (
                    i["promises"][promise] for i in self.verdict["islands"] if i["name"] == island
                )
                if word != "broken" and not (word == "inconclusive" and self.is_strict):
                    yield f"{kind} in {island} from round {min(rounds)} did not break {promise}"

    def check_pages(self):
        """A page's time never goes back, and the folder has all that it showed."""
        isolated = {r["subject"] for r in self.rows("verdicts") if r["verdict"] == "hijacked"}
        broken = {promise for promise, _ in breaks(self.verdict)}
        for name, answers in self.story.pages.shown.items():
            self.figures["pages read"] += len(answers)
            for a, b in pairwise(answers):
                if b["round"] < a["round"] or b["slowest"] < a["slowest"]:
                    yield f"{name} went back from {a['cells']} to {b['cells']}"
            if answers[-1]["round"] > max(self.ends.values()):
                yield f"{name} showed round {answers[-1]['round']}, beyond {self.ends}"
            for item in (item for answer in answers for item in answer["items"]):
                promise, is_broken, _ = item["words"].partition(" is broken: ")
                is_isolation = item["kind"] == "hijacked"
                if (is_isolation and item["node"] not in isolated) or (
                    is_broken and promise not in broken
                ):
                    yield f"{name} showed {item}"

    def loads(self):
        """At its end, each island must carry the load that the calm run carries then."""
        power = defaultdict(lambda: [0.0, 0.0])
        for side, folder in enumerate([self.folder, self.desk / "calm"]):
            for row in self.rows("plant", "round", "node", "share", "voltage", folder=folder):
                if row["round"] == self.ends[island_of(row["node"])] - 1:
                    power[island_of(row["node"])][side] += row["share"] * row["voltage"]
        late = {island_of(r["node"]) for r in self.rows("events") if self.is_recent(r)}
        for island, (live, calm) in power.items():
            if (
                island not in [*self.plan.flawed, *late, *self.went_wrong()]
                and abs(live - calm) > 0.08
            ):
                yield f"{island} ends with a load of {live:.2f}, and {calm:.2f} without faults"

    def is_recent(self, row):
        return (row["until"] or row["round"]) > self.ends[island_of(row["node"])] - 170

    def check_events(self):
        ran = {(row["event"], island_of(row["node"])) for row in self.rows("events")}
        for index, event in enumerate(self.events):
            for island in islands_of(event):
                if event["at"] < self.ends[island]:
                    self.figures["events"] += 1
                    if (index, island) not in ran:
                        yield f"event {index} never ran on {island}: {event}"
        if not self.plan.stops and set(self.ends.values()) != {self.plan.rounds}:
            yield f"the islands ended at {self.ends}"

    def check_orders(self):
        ran = {row["event"] for row in self.rows("events")}
        for event, command in self.story.sent:
            self.figures["orders confirmed" if command.status == 0 else "orders refused"] += 1
            wanted = {key: value for key, value in event.items() if key != "for"}
            kept = [
                index
                for index, one in enumerate(self.events)
                if wanted.items() <= one.items() and index >= len(self.plan.events)
                if "for" not in event or self.has_length(one, event["for"])
            ]
            has_run = ran.issuperset(kept) or self.plan.ending == "gather"
            if command.status == 0 and not (command.answer["event"] in kept and has_run):
                yield f"confirmed {command.answer}, kept as {kept}, run: {ran >= set(kept)}"
            if len(kept) > sum(other == event for other, _ in self.story.sent):
                yield f"{event} was kept twice"
            if command.status != 0 and kept and "may" not in command.answer.get("error", "may"):
                yield f"refused with {command.answer}, but kept as {kept}"

    def has_length(self, event, rounds):
        """One that outlasts the run is kept without an end."""
        end = self.plan.rounds
        return min(event.get("until", end), end) == min(event["at"] + rounds, end)

    def check_rounds(self):
        for table in ("rounds", "plant"):
            seen = Counter((r["node"], r["round"]) for r in self.rows(table, "node", "round"))
            if twice := [key for key, times in seen.items() if times > 1]:
                yield f"{len(twice)} rows of {table} are there twice, from {twice[0]}"
        for island, end in self.ends.items():
            rounds = {round for node, round in seen if node == f"{island}/0"}
            for first, last in self.info.get("thinned", {}).get(island, []):
                rounds.update(range(first, last))
            gaps = [(a + 1, b) for a, b in pairwise([-1, *sorted(rounds), end]) if b > a + 1]
            self.figures["gaps"] += len(gaps)
            self.figures["skipped rounds"] += sum(b - a for a, b in gaps)
            is_excused = len(gaps) <= self.story.own_disks
            if self.story.is_promised and (
                not is_excused or any(b - a > LONGEST_GAP for a, b in gaps)
            ):
                yield f"the plant of {island} skipped {gaps}"

    def check_shown(self):
        marks = self.rows("verdicts")
        kept = {(r["observer"], r["subject"], r["verdict"], r["round"]) for r in marks}
        kept |= {(r["observer"], r["subject"], r["verdict"], r["synced_round"]) for r in marks}
        passing = set()  # the table has the last mark of a round, and a feed each one
        for command in self.fleet.runs:
            last = {}
            for line in command.feed:
                if line["type"] in ("isolation", "mark"):
                    key = line["observer"], line["subject"], line["round"]
                    if key in last:
                        passing.add((*key, last[key]))
                    last[key] = line.get("mark", "hijacked")
        begun = {(row["do"], row["node"]) for row in self.rows("events")}
        for line in self.lines:
            self.figures["shown " + line["type"]] += 1
            if line["type"] in ("isolation", "mark"):
                mark = line.get("mark", "hijacked")
                key = line["observer"], line["subject"]
                is_passing = mark != "hijacked" and (*key, line["round"], mark) in passing
                if not is_passing and (*key, mark, line["round"]) not in kept:
                    yield f"lost: {line}"
            elif line.get("planned") and line["node"] and (line["kind"], line["node"]) not in begun:
                yield f"shown, but never run: {line}"

    def check_whole_feed(self):
        """A host 0 that ran from start to end has told each isolation, and none twice."""
        first, *later = (one for one in self.fleet.runs if one.home.name.endswith("-0"))
        if later or first.harmed or "promises" not in first.answer:
            return
        self.figures["whole feeds"] += 1
        lines = [line for line in first.feed if line["type"] in ("isolation", "mark")]
        told = Counter(
            (line["observer"], line["subject"], line["round"])
            for line in lines
            if line["type"] == "isolation"
        )
        yield from (f"told {times} times: {key}" for key, times in told.items() if times > 1)
        pairs = {
            (line["observer"], line["subject"])
            for line in lines
            if line.get("mark", "hijacked") == "hijacked"
        }
        for row in self.isolations():
            if (row["observer"], row["subject"]) not in pairs:
                yield f"never told: {row}"

    def check_shown_breaks(self):
        broken = breaks(self.verdict)
        for line in self.lines:
            if line["type"] == "broken" and (line["promise"], line["island"]) not in broken:
                yield f"lost: {line}"

    def check_isolations(self):
        """Only a reinstatement ends one. After a lost disk, it is back within 100 rounds."""
        isolated, lifts, forgotten = {}, defaultdict(list), defaultdict(list)
        for row in self.rows("events"):
            if row["do"] == "reinstate":
                lifts[row["node"]].append(row["round"])
            if row["kind"] in ("old", "empty", "damaged") and row["until"]:
                forgotten[row["node"]].append(range(row["until"], row["until"] + 100))
        isolations = self.isolations()
        for row in sorted(self.rows("verdicts"), key=lambda row: row["round"]):
            pair = row["observer"], row["subject"]
            if row["observer"] in self.plan.liars or self.is_whimsical(row):
                continue
            if row["verdict"] == "hijacked":
                isolated.setdefault(pair, row["round"])
            elif pair in isolated and row["round"] > isolated[pair]:
                since, due = isolated.pop(pair), row["round"]
                due = max([due, *(one.stop for one in forgotten[pair[0]] if due in one)])
                again = (r["round"] for r in isolations if (r["observer"], r["subject"]) == pair)
                is_back = any(row["round"] < round <= due for round in again)
                is_lifted = any(since < at <= due for at in lifts[row["subject"]])
                if not (is_back or is_lifted or due > self.ends[island_of(pair[0])]):
                    yield f"isolated in round {since}, and then {row}"
        for liar in sorted({subject for _, subject in isolated})[:1]:
            if (answer := self.fleet.do(self.desk, "explain", self.folder, liar)).status:
                yield f"explain {liar} exited with {answer.status}: {answer.read('out')[-300:]}"

    def is_whimsical(self, row):
        return self.plan.islands[island_of(row["observer"])] == "Whim"

    def isolations(self):
        rows = (row for row in self.rows("verdicts") if row["verdict"] == "hijacked")
        rows = (row for row in rows if not self.is_whimsical(row))
        return [row for row in rows if row["observer"] not in self.plan.liars]

    def check_no_false_isolation(self):
        if honest := {row["subject"] for row in self.isolations()} - set(self.plan.liars):
            yield f"honest nodes were isolated: {honest}"

    def series(self, table, name):
        """The rows of each part, in the order of their rounds."""
        found = defaultdict(list)
        if (self.folder / f"{table}.parquet").exists():
            for row in sorted(self.rows(table), key=lambda row: row["round"]):
                found[row[name]].append(row)
        return found

    def check_relays(self):
        """A takeover neither closes a relay nor sets its timer back."""
        resets = {r["node"] for r in self.rows("events") if r["do"] in ("reinstate", "restore")}
        for part, rows in self.series("protection", "part").items():
            if part.split()[0] in resets:
                continue
            self.figures["relays that tripped"] += rows[-1]["tripped_round"] >= 0
            for a, b in pairwise(rows):
                if a["tripped_round"] >= 0 and b["tripped_round"] != a["tripped_round"]:
                    yield f"{a} became {b}"
                is_still_over = abs(b["current_a"]) > 1.1 * abs(a["current_a"]) or b["over_rounds"]
                is_next = b["round"] == a["round"] + 1 and not b["tripped_round"] >= 0
                if is_next and is_still_over and 0 < a["over_rounds"] >= b["over_rounds"]:
                    yield f"its timer went back: {a} became {b}"

    def check_cut_outs(self):
        """A liar that two neighbors have isolated is disconnected, and nobody else."""
        relays, accusers = self.series("protection", "part"), defaultdict(dict)
        reinstated = {row["node"] for row in self.rows("events") if row["do"] == "reinstate"}
        for row in sorted(self.isolations(), key=lambda row: row["round"]):
            accusers[row["subject"]].setdefault(row["observer"], row["round"])
        for part, rows in relays.items():
            node, is_open = part.split()[0], rows[-1]["tripped_round"] >= 0
            if not part.endswith("(cut-out)") or node in reinstated:
                continue
            due = min([*accusers[node].values()][1:], default=1e9) + CUT_OUT_ROUNDS
            self.figures["liars cut out"] += is_open
            if is_open and rows[-1]["tripped_round"] < due - 5:
                yield f"{node} was cut out before round {due}: {rows[-1]}"
            if not is_open and rows[-1]["round"] > due + 200 and not self.was_down(node, due):
                yield f"{node} was due to be cut out in round {due}: {rows[-1]}"

    def was_down(self, node, due):
        """A cut-out does nothing while its controller does not run."""
        ran = {r["round"] for r in self.rows("rounds", "node", "round") if r["node"] == node}
        return len(ran.intersection(range(due - CUT_OUT_ROUNDS, due + 200))) < CUT_OUT_ROUNDS + 100

    def check_batteries(self):
        for bus, rows in self.series("equipment", "bus").items():
            for a, b in pairwise(rows):
                if abs(b["soc"] - a["soc"]) > 8e-6 + 3e-6 * (b["round"] - a["round"]):
                    yield f"the charge of {bus} jumped from {a} to {b}"

    def check_reserves(self):
        """A takeover by itself neither calls on a source that holds back, nor takes it away."""
        starts = {epoch["first_round"] for cell in self.info["cells"] for epoch in cell["epochs"]}
        moves = {
            (island_of(r["node"]), r[end])
            for r in self.rows("events")
            for end in ("round", "until")
        }
        for bus, rows in self.series("equipment", "bus").items():
            for a, b in pairwise(rows):
                is_moved = any(
                    (island_of(bus), at) in moves for at in range(a["round"] - 5, b["round"] + 1)
                )
                if b["round"] in starts and b["round"] - a["round"] < LONGEST_GAP and not is_moved:
                    self.figures["limits across a takeover"] += 1
                    if abs(b["max_share"] - a["max_share"]) > 0.05:
                        yield f"the limit of {bus} jumped from {a} to {b}"

    def check_second_opinion(self):
        if not self.info.get("thinned") and not self.verdict["inconclusive"]:
            sys.path.append(str(SECOND_CHECKER))
            self.figures["second opinions"] += 1
            tripped = [island["name"] for island in self.verdict["islands"] if island["trips"]]
            for words in import_module("outside_check").check(self.folder, must_hold=False):
                is_local = any(re.search(f": {name}[/, ]", words) for name in tripped)
                is_of_a_trip = is_local and words.startswith(UNAWARE_OF_RELAYS)
                if not (is_of_a_trip or (tripped and words.startswith("summary says judged"))):
                    yield words

    def check_replay(self):
        words = ["replay", self.folder, "--out", "again", "--trust-code"]
        again = self.fleet.do(self.desk, *words).answer
        if "replay" not in again:
            yield f"refused: {again}"
        elif again["replay"]["identical"]:
            self.figures["replays identical"] += 1
            if gist(again) != gist(self.verdict):
                yield f"identical, but {gist(again)} {again['inconclusive'][:2]}"
        elif self.plan.thinned and self.has_outrun_the_tape(again["replay"]):
            self.figures["replays that end with a thinned tape"] += 1
        elif self.plan.spread and self.differs_after_lost_rounds(again["replay"]):
            self.figures["spread replays that differ"] += 1
        else:
            yield str(again["replay"])

    def differs_after_lost_rounds(self, replay):
        first = replay["first_difference"]
        lost = [span[1] for span in replay["lost_rounds"] if span[0] == island_of(first["node"])]
        return any(round <= first["round"] for round in lost)

    def has_outrun_the_tape(self, replay):
        first = replay["first_difference"]
        return [island_of(first["node"]), first["round"]] in [s[:2] for s in replay["lost_rounds"]]
