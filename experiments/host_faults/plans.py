"""What a seed stands for: a scenario, a fleet, the orders to send and the faults to cause."""

import json
import random
from dataclasses import dataclass, field

FERRY = """volts = 1000
buses = [
  {name="0", rating_kw=360, min_kw=0}, {name="1", rating_kw=360, min_kw=0},
  {name="2", rating_kw=360, min_kw=0}, {name="3", rating_kw=360, capacity_kwh=700},
  {name="4", rating_kw=360, capacity_kwh=700}, {name="port", load_kw=130},
  {name="stbd", load_kw=130}, {name="fore", load_kw=138}, {name="aft", load_kw=138},
]
lines = [
  {from="0", to="port", ohm=0.003}, {from="1", to="port", ohm=0.003},
  {from="3", to="port", ohm=0.004}, {from="fore", to="port", ohm=0.006},
  {from="2", to="stbd", ohm=0.003}, {from="4", to="stbd", ohm=0.004},
  {from="aft", to="stbd", ohm=0.006}, {from="port", to="stbd", ohm=0.001, RELAY},
]
links = [["0","1"], ["1","3"], ["3","0"], ["2","4"], ["0","2"], ["3","4"], ["1","4"], ["1","2"]]
"""
#: Its relays are so slow that failures fall between an overload and its trip.
GUARDED = FERRY.replace("RELAY", "max_a=120, trip_after_ms=4000").replace(
    '"1", rating_kw=360', '"1", trip_above=0.3, trip_after_ms=6000, rating_kw=360'
)
STANDBY = (
    FERRY.replace(", RELAY", "")
    .replace('"3", rating_kw=360', '"3", standby=true, initial_soc=1.0, rating_kw=360')
    .replace('"4", rating_kw=360', '"4", min_soc=0.5, rating_kw=360')
)
CUT_OUT_ROUNDS = 150
BAND = 'controllers = 6\ndegree = 4\nshape = "band"\nrating_spread = 1\nload = 0.4\n'
POLICY = """from gridsieve.control.screened import Screened


class Scoring(Screened):
    def judge(self, own, neighbor):
        own.record("share", neighbor.message.est_share, neighbor)
        return super().judge(own, neighbor)
"""
#: The flaws that are planted. One lasts for the whole attack, and one for 60 rounds.
FLAWS = ("undefended", "surge")
FAULTS = {
    "restart": 3, "kill": 3, "notice": 3, "wipe": 2, "old_disk": 2, "hiccup": 1, "freeze": 2,
    "cut": 3, "full_disk": 2, "silent_store": 2, "full_store": 1, "all_killed": 2,
    "all_on_notice": 2, "twice": 3, "plant_dies": 1,
}  # fmt: skip
#: Seeds from this one on also draw these faults, and all that `enrich` adds.
RICH = 1000
MORE_FAULTS = ["ctrl_c", "processes_die", "two_wiped", "long_outage", "halves"]
#: And seeds from this one on, all that `widen` adds.
WIDE = 3000
NETWORK_FAULTS = ["cut", "cut", "halves", "one_pair", "lossy"]
STORE_FAULTS = ["hung_store", "store_refuses", "notice_in_outage", "kill_in_outage", "off_store"]
#: And seeds from this one on, all that `deepen` adds.
DEEP = 5000
#: Each flaw of flawed.py, the promise that it breaks, and the rounds that it lasts.
LATE_FLAWS = {"Blip": ("range", 1), "Whim": ("stale", 15), "Shove": ("safe", 60)}
LARGE = 'controllers = 20\ndegree = 4\nshape = "band"\nload = 0.4\n'
ALONE = ("all_killed", "all_on_notice", "twice", "hiccup", "full_disk")


@dataclass
class Plan:
    seed: int
    store: str
    hosts: int
    spread: bool
    rounds: int
    stops: bool
    thinned: bool
    islands: dict[str, str]
    faults: list[str]
    loses_the_judge: bool
    events: list[dict] = field(default_factory=list)
    orders: list[dict] = field(default_factory=list)
    #: Hijacks, of which one is sent just before each fault.
    ambushes: list[dict] = field(default_factory=list)
    liars: list[str] = field(default_factory=list)
    options: list[str] = field(default_factory=lambda: ["--resume"])
    #: How a run that is stopped ends.
    ending: str = "stop"
    #: How the store answers between the faults.
    weather: str | None = None
    #: Orders that are sent while their island may have no owner.
    interims: list[dict] = field(default_factory=list)
    #: The rounds from a restart to a late flaw.
    flaw_after: int = 0

    @property
    def flawed(self):
        return [name for name, kind in self.islands.items() if kind in FLAWS]

    def scenario(self, root):
        text = f"seed = {self.seed}\nrounds = {self.rounds}\n[network]\nloss = 0.02\n"
        for name, kind in self.islands.items():
            text += f'[[island]]\nname = "{name}"\n' + island(kind, root, self.flaw_after)
        for name, kind in self.islands.items():
            if kind in ("program", "surge"):
                nodes = [f"{name}/{bus}" for bus in ([1, 3, 4, 5] if kind == "surge" else [5])]
                text += f"[[program]]\nnodes = {json.dumps(nodes)}\n"
                text += f'command = ["{root}/{kind}"]\ntimeout_s = 60\n'
            if kind == "profile":
                text += f'[[profile]]\nisland = "{name}"\nfile = "{root}/loads.csv"\n'
                text += 'drives = "load_factor"\n'
        for event in self.events:
            text += "[[event]]\n" + "".join(f"{pair}\n" for pair in pairs(event))
        return text


def pairs(event):
    return [f"{key} = {json.dumps(value)}" for key, value in event.items()]


def island(kind, root, after):
    if kind in LATE_FLAWS:
        options = f"{{after = {after}, rounds = {LATE_FLAWS[kind][1]}}}"
        return BAND + f'policy = "{root}/flawed.py:{kind}"\noptions = {options}\n'
    return {
        "large": LARGE,
        "split": FERRY.replace(", RELAY", ""),
        "relay": FERRY.replace("RELAY", "max_a=90, trip_after_ms=1500"),
        "guarded": f"trip_isolated_after_ms = {CUT_OUT_ROUNDS * 10}\n" + GUARDED,
        "standby": STANDBY,
        "policy": BAND + f'policy = "{root}/scoring.py:Scoring"\n',
        "plant": BAND + f'plant = "{root}/batteries.py:Batteries"\n',
        "cut_out": BAND + f"trip_isolated_after_ms = {CUT_OUT_ROUNDS * 10}\n",
        "dynamics": BAND + "dynamics = true\n",
        "undefended": BAND + 'policy = "average"\n',
    }.get(kind, BAND)


def hijack(dice, nodes):
    lie = dice.choice([("constant", 0.0), ("constant", 1.5), ("offset", 0.4)])
    return {"do": "hijack", "nodes": nodes, "attack": lie[0], "share": lie[1]}


def draw(seed):
    dice = random.Random(seed)
    store = ["disks", "folder", "s3", "disks", "folder", "s3", "disks", "alone"][seed % 8]
    hosts = 1 if store == "alone" else dice.choice([3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 9, 12])
    kinds = ["band", "band", "split", "relay", "policy", "plant", "program"]
    islands = {name: dice.choice(kinds) for name in "abcd"[: dice.randint(2, 4)]}
    if dice.random() < 0.3:
        islands[dice.choice(list(islands))] = dice.choice(FLAWS)
    menu = {
        name: weight
        for name, weight in FAULTS.items()
        if (name in ALONE or store != "alone") and (name != "full_store" or store == "folder")
    }
    thinned = dice.random() < (0.08 if seed < WIDE else 0.12)
    stops = dice.random() < 0.6 and not thinned
    plan = Plan(
        seed, store, hosts,
        spread=hosts > 1 and dice.random() < 0.35,
        rounds=4500 if thinned else 20_000 if stops else 1500,
        stops=stops, thinned=thinned, islands=islands,
        faults=dice.choices(list(menu), list(menu.values()), k=dice.choice([1, 2, 2, 3])),
        loses_the_judge=dice.random() < 0.25,
    )  # fmt: skip
    for name, kind in islands.items():
        add_events(plan, dice, name, kind)
    dice.shuffle(plan.orders)
    if seed >= RICH:
        enrich(plan, dice)
    if seed >= WIDE:
        widen(plan, dice)
    if seed >= DEEP:
        deepen(plan, dice)
    return plan


def enrich(plan, dice):
    for name, kind in plan.islands.items():
        if kind == "band":
            plan.islands[name] = dice.choice(["cut_out", "dynamics", "profile"])
        if kind in ("band", "policy", "plant", "program") and not plan.thinned:
            dice.choice([add_bursts, add_breakdowns, add_reinstatement])(plan, dice, name)
    for event in plan.events + plan.ambushes:
        is_sound = plan.islands[event.get("nodes", ["a"])[0][0]] not in FLAWS
        if event["do"] == "hijack" and is_sound and dice.random() < 0.5:
            event["attack"] = dice.choice(["two_faced", "garbage", "frame", "random", "forge"])
            if event["attack"] in ("garbage", "frame", "random"):
                del event["share"]
            else:
                event["share"] = 0.9
    if plan.hosts > 1:
        if dice.random() < 0.4:
            plan.faults[dice.randrange(len(plan.faults))] = dice.choice(MORE_FAULTS)
        if dice.random() < 0.3:
            plan.options.remove("--resume")
        if plan.store != "disks" and dice.random() < 0.1:
            plan.hosts = 2
    if dice.random() < 0.15:
        plan.options.append("--no-tables")
    if plan.stops:
        plan.ending = dice.choice(["stop", "stop", "stop_and_die", "ctrl_c", "gather"])
    if plan.ending == "ctrl_c":
        plan.options.append("--open-ended")


def widen(plan, dice):
    """Where features meet each other, and a store that misbehaves."""
    for name, kind in plan.islands.items():
        if kind in ("split", "relay"):
            tie = {"lines": [[f"{name}/port", f"{name}/stbd"]]}
            plan.interims.append({"do": "line", **tie, "for": dice.choice([5, 60, 300])})
        if kind == "relay" and dice.random() < 0.7:
            plan.islands[name] = "guarded"
            (step,) = [event for event in plan.events if event.get("nodes") == [f"{name}/aft"]]
            step["scale"] = dice.choice([1.3, 2.0])  # the greater one ends in a blackout
        if kind == "split" and dice.random() < 0.7:
            plan.islands[name] = "standby"
            at, generators = dice.randrange(220, 500), [f"{name}/1", f"{name}/2"]
            plan.events.append({"at": at, "until": at + 700, "do": "trip", "nodes": generators})
        elif kind == "split" and not plan.thinned:
            for at in range(dice.randrange(720, 800), 2500, 90):
                plan.events.append({"at": at, "until": at + 45, "do": "line", **tie})
        if kind == "program" and not plan.thinned:
            for at in range(dice.randrange(230, 400), 1300, 170):
                disk = dice.choice(["keep", "unsynced", "old", "empty", "damaged"])
                crash = {"do": "crash", "nodes": [f"{name}/5"], "disk": disk}
                plan.events.append({"at": at, "until": at + dice.choice([3, 30]), **crash})
    plan.events = [event for event in plan.events if event.get("until", 0) < plan.rounds - 50]
    if plan.store in ("s3", "folder"):
        plan.weather = dice.choice(["fine", "flaky", "slow"]) if plan.store == "s3" else "fine"
        if dice.random() < 0.6:
            plan.faults.insert(dice.randrange(len(plan.faults)), dice.choice(STORE_FAULTS))
    if plan.hosts > 1 and dice.random() < (0.8 if plan.store == "disks" else 0.3):
        plan.faults.insert(dice.randrange(len(plan.faults)), dice.choice(NETWORK_FAULTS))
    if dice.random() < (0.9 if plan.store == "alone" else 0.35):
        plan.faults.insert(0, dice.choice(["power_loss", "blackout"]))
    plan.hosts = min(plan.hosts, dice.choice([5, 5, 12]))  # each start of a host takes a core
    if plan.interims and plan.hosts > 1:
        plan.faults.insert(0, "orders_in_takeover")
    if plan.thinned and "--resume" in plan.options:
        plan.faults.insert(0, dice.choice(["all_killed", "all_on_notice"]))


def deepen(plan, dice):
    """Flaws just after a takeover, larger fleets, strict time, the page, and faults of one node."""
    plan.hosts = min(plan.hosts, 5)
    plan.flaw_after = dice.choice([0, 0, 1, 5, 30, 150])
    for name in "ef"[: dice.choice([0, 1, 2, 2])]:
        plan.islands[name] = dice.choice(list(LATE_FLAWS))
    if dice.random() < 0.3 and not plan.thinned:
        plan.islands["g"] = "large"
        add_events(plan, dice, "g", "large")
    if dice.random() < 0.25 and not plan.thinned:
        plan.options += ["--slowdown", dice.choice([1, 1.5, 2])]
    if dice.random() < 0.3 and plan.ending != "ctrl_c":
        plan.options.append("--watch")
    more = ["stop_nodes", "kill_node", "lossy_host"]
    if plan.store in ("s3", "folder"):
        more.append("all_wiped")
    plan.faults.insert(dice.randrange(len(plan.faults)), dice.choice(more))


def add_bursts(plan, dice, name):
    """Events so short and so close that a failure falls into one, or skips one."""
    for at in range(210, 1300, 30):
        event = dice.choice([
            {"do": "pause"}, {"do": "crash"}, {"do": "cut"}, {"do": "link", "loss": 0.3},
            {"do": "limit", "max_kw": 15}, {"do": "trip"},
        ])  # fmt: skip
        until = at + dice.choice([4, 12])
        plan.events.append({"at": at, "until": until, "nodes": [f"{name}/3"], **event})


def add_breakdowns(plan, dice, name):
    """A long event, which a takeover will fall into."""
    at = dice.randrange(100, 400)
    event = dice.choice([
        {"do": "crash", "disk": "unsynced"}, {"do": "crash"}, {"do": "pause"}, {"do": "cut"},
        {"do": "disk", "fault": "slow"}, {"do": "disk", "fault": "full"}, {"do": "trip"},
    ])  # fmt: skip
    until = at + dice.randrange(300, 900)
    plan.events.append({"at": at, "until": until, "nodes": [f"{name}/3"], **event})


def add_reinstatement(plan, dice, name):
    (liar,) = [liar for liar in plan.liars if liar.startswith(name)]
    plan.ambushes = [event for event in plan.ambushes if event["nodes"] != [liar]]
    plan.events = [e for e in plan.events if (e["do"], e.get("nodes")) != ("hijack", [liar])]
    for at in range(dice.randrange(210, 400), 1200, 330):
        plan.events.append({"at": at, "until": at + dice.choice([5, 80]), **hijack(dice, [liar])})
        plan.events.append({"at": at + 220, "do": "reinstate", "nodes": [liar]})


def add_events(plan, dice, name, kind):
    at, liar = dice.randrange(220, 700), f"{name}/{dice.choice([0, 2])}"
    is_ferry = kind in ("split", "relay")
    buses = [f"{name}/{bus}" for bus in (["fore"] if is_ferry else range(6))]
    plan.liars.append(liar)
    if kind == "undefended" or dice.random() < 0.4:
        plan.events.append({"at": at, **hijack(dice, [liar])})
    else:
        plan.ambushes.append(hijack(dice, [liar]))
    plan.events.append({"at": dice.randrange(220, 700), "do": "load", "nodes": buses, "scale": 1.4})
    plan.orders.append({"do": "load", "nodes": buses, "scale": dice.choice([0.6, 0.8, 1.2])})
    if kind == "split":
        tie = {"do": "line", "lines": [[f"{name}/port", f"{name}/stbd"]]}
        plan.events.append({"at": at + 20, "until": at + dice.choice([50, 320]), **tie})
        plan.orders.append({**tie, "for": dice.choice([30, 300])})
    elif kind == "relay":
        plan.events.append({"at": at, "do": "load", "nodes": [f"{name}/aft"], "scale": 2.0})
    elif kind not in FLAWS:
        outage = {"do": dice.choice(["crash", "pause", "cut", "trip"]), "nodes": [f"{name}/4"]}
        plan.orders.append({**outage, "for": dice.choice([15, 60])})
