"""Written scenarios for the outside check: corners that its random ones seldom reach."""

import tomli_w

WEATHER = {"loss": 0.05, "spike_rate": 0.01}
DISKS = ("keep", "unsynced", "old", "empty", "damaged")
SCENARIOS: dict[str, str] = {}


def band(n, *steps):
    return sorted({tuple(sorted((i, (i + step) % n))) for i in range(n) for step in steps})


def written(links, loads, ratings=None, lines=None, ohm=0.03):
    """The island `w`. A rating of 0 makes a bus without a converter. The lines are a ring."""
    buses = [
        {"name": str(i), "load_kw": load} | ({"rating_kw": rating} if rating else {})
        for i, (load, rating) in enumerate(zip(loads, ratings or [50] * len(loads), strict=True))
    ]
    lines = [{"from": str(a), "to": str(b), "ohm": ohm} for a, b in lines or band(len(loads), 1)]
    return {"name": "w", "buses": buses, "lines": lines, "links": [[*map(str, x)] for x in links]}


LOADS = [10, 30, 20, 35, 15, 25] * 2
RING = written(band(12, 1, 2), LOADS)


def add(name, *events, island=RING, rounds=900, network=WEATHER, **tables):
    data = {"rounds": rounds, "network": network, **tables, "island": [island], "event": events}
    SCENARIOS[name] = tomli_w.dumps(data)


def event(do, nodes, at=300, **keys):
    return {"at": at, "do": do, "nodes": [f"w/{node}" for node in nodes], **keys}


LIAR = event("hijack", [0], 220, attack="offset", share=0.1, until=260)
STEP = event("load", [1, 2, 5], 355, scale=1.8)
add("one-liar", LIAR, rounds=600)
add("interrupted-liar", LIAR, event("pause", [0], 225, until=255), rounds=320, network={})
METERED = written([*band(6, 1, 2), (0, "m"), (1, "m"), (5, "m")], LOADS[:7], [50] * 6 + [0])
METERED["meters"] = [{"name": "m", "bus": "6"}]
add("lying-meter", LIAR | {"nodes": ["w/m"]}, STEP, island=METERED)
add("metered", event("hijack", [3], attack="constant", share=0.0), STEP, island=METERED)
add(
    "eventful",
    LIAR,
    event("crash", [1], until=420, disk="unsynced"),
    event("cut", [6], until=450),
    event("pause", [9], until=400),
    event("load", [3, 4], 350, scale=1.5),
)
for name, spoof_ends in (("every-kind", {"until": 430}), ("every-kind-and-a-lasting-spoof", {})):
    add(
        name,
        event("hijack", [0], 210, attack="two_faced", share=0.1, until=250),
        event("disk", [2], 200, until=260, fault="slow", delay_ms=150),
        event("disk", [10], 205, until=280, fault="full"),
        *(event("crash", [1], at, until=at + 10, disk="empty") for at in (300, 310, 324)),
        event("reinstate", [0], 430),
        event("hijack", [6], 250, attack="spoof", share=0.3, options={"flip": 48}, **spoof_ends),
        event("hijack", [6], 330, attack="drive", until=380, options={"setpoint": 1.04}),
        event("limit", [3], 240, min_kw=0, max_kw=12),
        event("trip", [8], 280, until=420),
        event("link", [4], 260, until=400, delay_ms=150),
        {"at": 270, "until": 400, "do": "line", "lines": [["w/9", "w/10"]]},
        series=[
            {"drives": "factor", "nodes": ["w/3"], "rounds": [350, 700], "values": [1.2, 1.205]}
        ],
    )
add(
    "the-contract's-example",
    {"at": 300, "do": "hijack", "nodes": ["w/0"], "attack": "constant", "share": 0.0},
    island=written(band(3, 1), [20, 12, 0, 8], [50, 25, 30, 0]),
    network={},
)

RAILS = [(i, i + 2) for i in range(14)] + [(i, i + 1) for i in range(0, 16, 2)]
PRISM = written([*RAILS, (0, 14), (1, 15)], [22] * 16, lines=RAILS, ohm=0.02)
HALVES = event("load", range(8), scale=1.7), event("load", range(8, 16), scale=0.3)
GIANT = written(band(8, 1, 2), [10, 300, *LOADS[:6]], [20, 1000] + [20] * 6, ohm=0.02)
CLIQUE = written(band(7, 1, 2, 3), LOADS[:7])
CORE = [(a + 4, b + 4) for a, b in band(8, 1, 2)]
TAIL = written([*CORE, (0, 1), (0, 2), (1, 3), (2, 4), (3, 9)], LOADS)
WORST = event("link", range(12), 0, loss=0.2, delay_ms=50)
LIES = {
    "constant": {"share": 0.0},
    "offset": {"voltage": 1e-9},
    "replay": {"age": 1},
    "garbage": {},
    "forge": {"share": 0.95},
    "stealth": {"direction": 1},
    "frame": {},
    "spoof": {"voltage": 0.03, "options": {"spare": 1}},
}
for attack, keys in LIES.items():
    lie = {"attack": attack, **keys}
    add(f"worst-links-{attack}", WORST, event("hijack", [0, 6], **lie), STEP)
    if attack in ("constant", "forge", "stealth", "frame"):
        add(f"prism-{attack}", *HALVES, event("hijack", [7], **lie), island=PRISM)
        add(f"giant-{attack}", event("hijack", [1], **lie), island=GIANT)
        add(f"most-{attack}", event("hijack", range(3), **lie), island=CLIQUE, control={"f": 3})
        add(f"tail-{attack}", event("hijack", [2, 3], **lie), STEP, island=TAIL)
        reborn = event("crash", [0], 450, until=500, disk="empty")
        add(f"beyond-most-{attack}", event("hijack", range(2, 12), **lie), STEP, reborn)

FLAT = written(band(12, 1, 2), [25] * 12)  # all shares are 0.5, all voltages 1
for name, sensor, true, size in (
    ("voltage", "voltage", 1, -0.0205),
    ("share", "current", 0.5, 0.152),
):
    forgery = event("hijack", [0, 6], 0, attack="forge", **{name: true + size})
    add(f"barely-forged-{name}", forgery, island=FLAT, rounds=600)
    add(
        f"barely-broken-{name}",
        event("sensor", [0], until=450, sensor=sensor, fault="bias", size=size),
    )
    add(
        f"beyond-all-dead-{name}",
        event("sensor", range(12), until=400, sensor=sensor, fault="dead"),
    )

LOW = event("hijack", [0, 6], 0, attack="forge", share=0.5 - 0.152)
add("barely-forged-share-down", LOW, island=FLAT, rounds=600)
HIDING = event("hijack", [2, 3], attack="stealth", direction=1)
add("tail-stealth-long", HIDING, event("load", range(6), 700, scale=1.5), island=TAIL, rounds=1200)


def drawn(do, at, count=1, **keys):
    return {"at": at, "do": do, "island": "*", "count": count, **keys}


add(
    "overlap",
    drawn("hijack", 300, attack="two_faced", share=0.1),
    drawn("sensor", 305, sensor="voltage", fault="bias", size=0.05, until=500),
    drawn("crash", 302, 2, until=420, disk="empty"),
    drawn("pause", 310, until=380),
    drawn("cut", 290, until=450),
    drawn("link", 280, delay_ms=150, until=520),
    drawn("load", 300, 5, scale=1.5),
    island={"name": "a", "count": 6, "controllers": 16, "degree": [3, 6], "wiring": "ring"},
)

for disk in DISKS:
    again = [event("crash", [1], at, until=at + 4, disk=disk) for at in (300, 304, 309, 340, 369)]
    add(f"again-{disk}", LIAR, *again, STEP, rounds=700)
    add(f"blackout-{disk}", LIAR, event("crash", range(12), until=350, disk=disk), STEP, rounds=700)
    falls = [event("crash", [k], 290 + k, until=291 + k + k % 3, disk=disk) for k in range(12)]
    add(f"one-by-one-{disk}", LIAR, *falls, STEP, rounds=700)
    alone = event("cut", [1], 280, until=600), event("crash", [1], until=450, disk=disk)
    add(f"alone-{disk}", LIAR, *alone, STEP)
for size in (1, 2, 6):
    add(f"split-{size}", event("cut", range(size), until=650), STEP, network={})
add("cut-restored", event("cut", [1, 2]), event("restore", [1], 450), STEP)
add("flapping", *(event("cut", [1, 2], at, until=at + 10) for at in range(250, 550, 20)), STEP)
add("spikes", STEP, network={"loss": 0.2, "spike_rate": 0.02, "spike_ms": 200, "duplicate": 0.5})
add("overloaded", event("load", range(12), scale=2.5), event("load", range(12), 600, scale=1.0))
add("weak", STEP, island=written(band(8, 1, 2), [*LOADS[:8], 60], [50] * 8 + [0], ohm=0.3))

DOWN = event("hijack", range(3), attack="stealth", direction=-1)
add(
    "most-stealth-down",
    DOWN,
    event("load", [0, 6], 550, scale=1.8),
    island=CLIQUE,
    control={"f": 3},
)
add("noisy-ammeters", sensors={"current_noise": 0.01})
for sensor in ("line", "voltage"):
    add(f"wild-{sensor}-sensor", event("sensor", [0], 0, sensor=sensor, fault="noise", size=5.0))
add(
    "giant-line-sensor",
    event("sensor", [1], 250, sensor="line", fault="bias", size=0.5),
    island=GIANT,
)
CREEP = event("sensor", [0, 6], sensor="current", fault="drift", size=-0.0006)
add("creep-at-a-small-droop", CREEP, island=RING | {"droop": 0.01})

BRIEF = event("hijack", [0], until=301, attack="forge", share=1.3)
add("reinstated-at-once", BRIEF, event("reinstate", [0], 301), rounds=600)

# In a triangle, only w/2 can tell w/1 of the liar again. Without it, the liar is no minority.
BACK = 350
KEEPERS = {
    "silent": {"at": 300, "until": BACK + 25, "do": "link", "links": [["w/1", "w/2"]], "loss": 1.0},
    "deaf": event("cut", [0, 1], until=BACK + 50, one_way=True),
}
for label, fault in KEEPERS.items():
    events = LIAR, fault, event("crash", [1], until=BACK, disk="empty")
    add(f"beyond-keeper-{label}", *events, island=written(band(3, 1), LOADS[:3]), network={})

# Nodes 0 to 2 feed the switchboard 6, and nodes 3 to 5 feed 7, which has the spur 8.
FEEDERS = [(node, 6 + node // 3) for node in range(6)]
SHIP = written(
    band(6, 1, 2, 3), [0] * 6 + [30, 80, 15], [50] * 6 + [0] * 3, [*FEEDERS, (6, 7), (7, 8)], 0.01
)
TIE = {"at": 300, "until": 680, "do": "line", "lines": [["w/6", "w/7"]]}
SPLITS = {
    "liar": [LIAR],
    "links-too": [event("cut", [0, 1, 2], until=680)],
    "hidden": [event("hijack", [3], 250, attack="breaker", options={"claim": "hide"})],
    "dead-contact": [event("sensor", [3], 50, sensor="contact", fault="dead")],
    "load-step": [event("load", [7], 520, scale=1.2)],
    "dead-spur": [TIE | {"lines": [["w/7", "w/8"]]}],
    "dead-board": [event("trip", [3, 4, 5], until=680)],
}
for label, events in SPLITS.items():
    add(f"split-{label}", TIE, *events, island=SHIP)
# Only w/3 sees the tie. If it lies, or is cut off, the others cannot know their sections.
BLIND = SHIP | {
    "lines": [one | {"watchers": ["3"]} if one["from"] == "6" else one for one in SHIP["lines"]]
}
HIDES = event("hijack", [3], 250, attack="byzantine", options={"first": {"contacts": "hide"}})
for label, trouble in {"hides": HIDES, "is-cut-off": event("cut", [3], 250)}.items():
    add(f"split-whose-watcher-{label}", TIE, trouble, island=BLIND)
add("split-dynamics", TIE, LIAR, island=SHIP, converters={"dynamics": True})
add(
    "split-restored",
    {"at": 300, "do": "line", "lines": TIE["lines"]},
    event("trip", [0]),
    {"at": 600, "do": "restore", "lines": [["w/7", "w/6"]]},
    event("restore", [0], 650),
    island=SHIP,
)
