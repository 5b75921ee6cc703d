"""Scenarios for the outside check, all meant to lie inside the promises' assumptions."""

from itertools import pairwise

from outside_parts import (
    DISKS,
    EXACT,
    LIES,
    RING12,
    SCENARIOS,
    WEATHER,
    add,
    band,
    drawn,
    fleet,
    named,
    written,
)

SCENARIOS["example"] = """
name = "example"
seed = 1
rounds = 1000
round_ms = 10
[control]
policy = "screened"
f = 1
[network]
loss = 0.0
spike_rate = 0.0
spike_ms = 40
spike_rounds = 5
duplicate = 0.0
[sensors]
voltage_noise = 0.0005
current_noise = 0.001
voltage_error = 0.001
current_error = 0.005
line_error = 0.2
[[island]]
name = "skerry"
count = 40
controllers = 16
degree = [3, 6]
wiring = "ring"
[[island]]
name = "harris"
volts = 380
droop = 0.05
buses = [
  { name = "quay", rating_kw = 50, load_kw = 20 },
  { name = "mill", rating_kw = 25, load_ohm = 12.0 },
  { name = "school", load_kw = 8 },
]
lines = [{ from = "quay", to = "mill", ohm = 0.03 }, { from = "mill", to = "school", ohm = 0.05 }]
links = [["quay", "mill"]]
[[event]]
at = 300
do = "hijack"
nodes = ["skerry-3/5"]
attack = "constant"
share = 0.0
"""

for label, keys in LIES.items():
    lie = {"attack": label.split("-")[0], **keys}
    add(label, drawn("hijack", count=2, **lie))
    add(f"{label}-every", drawn("hijack", every=7, **lie), drawn("load", 320, 4, scale=1.5))
    if "-" not in label:
        add(f"{label}-at-start", drawn("hijack", 0, **lie), network={}, rounds=500)
        add(f"{label}-ends", drawn("hijack", until=340, **lie), network={}, rounds=700)
        add(f"{label}-cubic", drawn("hijack", count=3, **lie), islands=[fleet(degree=(3, 3))])

for sensor, big in {"voltage": 0.025, "current": 0.17, "line": 0.3}.items():
    faults = {
        "stuck": {},
        "dead": {},
        "bias": {"size": big},
        "bias-down": {"size": -2 * big},
        "bias-small": {"size": big / 3},
        "drift": {"size": big / 100},
        "drift-slow": {"size": -big / 250},
        "noise": {"size": 2 * big},
    }
    for label, keys in faults.items():
        fault = drawn("sensor", until=700, sensor=sensor, fault=label.split("-")[0], **keys)
        add(f"{sensor}-{label}", fault, rounds=1000)
        add(f"{sensor}-{label}-step", fault, drawn("load", 330, 8, scale=1.6), rounds=1000)

LIAR = named("hijack", [0], 220, attack="offset", share=0.1, until=260)
for disk in DISKS:
    crash = {"until": 450, "disk": disk}
    add(f"crash-{disk}", drawn("crash", count=3, **crash), drawn("load", 350, 5, scale=1.5))
    add(f"crash-{disk}-brief", drawn("crash", until=301, disk=disk), network={})
    add(f"crash-{disk}-all", drawn("crash", count=16, **crash))
    add(f"crash-{disk}-witness", LIAR, named("crash", [1], **crash), islands=RING12)
    cut = named("cut", [1], 280, until=600)
    add(f"crash-{disk}-alone", LIAR, cut, named("crash", [1], **crash), islands=RING12)
add("crash-forever", drawn("crash", count=2), drawn("load", 400, 5, scale=1.4))
add("crash-at-start", drawn("crash", 0, 2, until=100))
for length in (3, 15, 300):
    add(f"pause-{length}", drawn("pause", count=3, until=300 + length))
for size in (1, 2, 3, 5, 8):
    cut = drawn("cut", count=size, until=700)
    add(f"cut-{size}", cut, rounds=1000)
    add(f"cut-{size}-step", cut, drawn("load", 350, 6, scale=1.5), rounds=1000)
    add(f"cut-{size}-one-way", cut | {"one_way": True}, rounds=1000)
for size in range(1, 7):
    events = named("cut", range(size), until=700), named("load", [0, 1, 7], 350, scale=1.8)
    add(f"split-{size}", *events, islands=RING12, rounds=1000, network={})
add("cut-at-start", drawn("cut", 0, until=300))
for delay in (50, 100, 150, 500):
    slow = drawn("link", count=2, until=700, delay_ms=delay)
    add(f"slow-{delay}", slow, drawn("load", 350, 5, scale=1.5), rounds=1000)
    add(f"slow-{delay}-calm", slow, network={}, rounds=1000)
add("slow-everywhere", drawn("link", 0, 16, delay_ms=50), drawn("load", 400, 5, scale=1.5))
for loss in (0.2, 0.5, 0.9, 1.0):
    add(f"lossy-{loss}", drawn("link", count=3, until=650, loss=loss))
STEP, OFFSET = drawn("load", 300, 2, scale=1.6), drawn("hijack", 550, attack="offset", share=0.05)
add("loss-20", STEP, OFFSET, network={"loss": 0.2, "spike_rate": 0.02, "duplicate": 0.1})
add("loss-30", STEP, network={"loss": 0.3, "spike_rate": 0.02, "spike_ms": 200})
add("load-shed", drawn("load", count=16, scale=0.0), drawn("load", 600, 16, scale=1.5))
add("exact-sensors", STEP, OFFSET, sensors=EXACT | {"line_error": 0.0})
add("coarse-sensors", STEP, OFFSET, sensors={"voltage_error": 0.005, "current_error": 0.01})
add("f-0", STEP, control={"f": 0})
add("f-2-sparse", STEP, OFFSET, control={"f": 2})
for attack in ("constant", "forge", "stealth"):
    lie = drawn("hijack", count=4, attack=attack, **LIES[attack])
    add(f"f-2-{attack}", lie, STEP, control={"f": 2}, islands=[fleet(degree=(5, 6))])
for wiring in ("ring", "radial", "mesh"):
    for size in (2, 3, 4, 5, 8, 32, 64):
        island = fleet(count=2 if size > 8 else 6, controllers=size, wiring=wiring)
        add(f"{wiring}-{size}", STEP, *[OFFSET] * (size > 2), islands=[island])
for ms in (5, 20):
    add(f"round-{ms}-ms", STEP, OFFSET, round_ms=ms)
add(
    "overlap",
    drawn("hijack", attack="two_faced", share=0.1),
    drawn("sensor", 305, sensor="voltage", fault="bias", size=0.05, until=500),
    drawn("crash", 302, 2, until=420, disk="empty"),
    drawn("pause", 310, until=380),
    drawn("cut", 290, until=450),
    drawn("link", 280, delay_ms=150, until=520),
    drawn("load", 300, 5, scale=1.5),
)

RAILS = [(i, i + 2) for i in range(14)] + [(i, i + 1) for i in range(0, 16, 2)]
HALVES = named("load", range(8), scale=1.7), named("load", range(8, 16), scale=0.3)
for label, links in {"ladder": RAILS, "prism": [*RAILS, (0, 14), (1, 15)]}.items():
    ladder = written(links, [22] * 16, lines=links, ohm=0.02)
    add(label, *HALVES, islands=ladder)
    for attack in ("constant", "forge", "stealth", "frame"):
        lie = named("hijack", [7], attack=attack, **LIES[attack])
        add(f"{label}-{attack}", *HALVES, lie, islands=ladder)
SOLAR = written(band(6, 1, 3), [20, -15, 30, 0, 25, 10, 18, -30], [60, 20, 80, 30, 50, 25, 0, 0])
add("solar", named("load", [6, 7], scale=2.0), islands=SOLAR)
for attack in ("constant", "forge", "stealth"):
    add(f"solar-{attack}", named("hijack", [1], attack=attack, **LIES[attack]), islands=SOLAR)
add("export", named("load", [0], scale=2.0), islands=written(band(5, 1), [-20, -10, 5, -30, -8]))
add("hot", OFFSET, islands=written(band(8, 1, 2), [60, 30, 55, 35, 44, 44, 50, 38]))
add("chain", STEP, islands=written(list(pairwise(range(9))), [40, 35, 30, 25, 20, 15, 10, 5, 0]))

WEIGHTS = [1.5, 1.08, 1.2, 1.15, 1.0, 1.15]
PUBLISHED = [50.692210, 50.207584, 50.735052, 50.119793, 50.249016, 50.820569]
LOADS = zip(WEIGHTS, [20, 20, 40, 20, 30, 40], [3, 2.5, 2.5, 3.5, 2.75, 2.5], strict=True)
OHMS = {"12": 0.5, "13": 0.7, "24": 0.4, "34": 0.6, "16": 1.0, "45": 0.8, "56": 0.8}
CASE_A = {
    "name": "w",
    "volts": sum(PUBLISHED) / 6,
    "buses": [
        {"name": str(i), "rating_kw": w / 2, "load_kw": 0.05, "load_ohm": ohm, "load_a": amps}
        for i, (w, ohm, amps) in enumerate(LOADS, 1)
    ],
    "lines": [{"from": a, "to": b, "ohm": ohm} for (a, b), ohm in OHMS.items()],
    "links": [list(pair) for pair in ("15", "23", "24", "35", "56")],
}
for f in (0, 1):
    exact = EXACT | {"line_error": 0.0}
    add(f"case-a-f-{f}", islands=[CASE_A], network={}, sensors=exact, control={"f": f})

add("one-liar", LIAR, islands=RING12)
add(
    "eventful",
    LIAR,
    named("crash", [1], until=420, disk="unsynced"),
    named("cut", [6], until=450),
    named("pause", [9], until=400),
    named("load", [3, 4], 350, scale=1.5),
    islands=RING12,
)

for rounds in (1, 30, 201):
    add(f"rounds-{rounds}", rounds=rounds)
add("lie-in-the-last-round", drawn("hijack", 899, attack="offset", share=0.1))
add("lie-for-one-round", drawn("hijack", until=301, attack="offset", share=0.001), network={})
add("lone", named("load", [1], scale=1.5), islands=written([], [10, 10], [50, 0], [(0, 1)]))
add("unlinked", STEP, islands=written([(0, 1), (2, 3)], [10, 30, 20, 25, 15]))
PAIRS = [["w/0", "w/1"], ["w/5", "w/3"]]
for label, keys in {"dead": {"loss": 1.0}, "slow": {"delay_ms": 120}, "bad": {"loss": 0.6}}.items():
    add(
        f"pairs-{label}",
        {"at": 300, "until": 600, "do": "link", "links": PAIRS, **keys},
        islands=RING12,
    )
STEPS = [named("load", [2, 3, 8], at, scale=0.5 + at % 20 / 10) for at in range(250, 600, 30)]
GRAPHS = {
    "k4": written(band(4, 1, 2), [10, 35, 20, 25]),
    "k7": written(band(7, 1, 2, 3), [10, 35, 20, 25, 5, 30, 15]),
    "astray": written(band(12, 4, 5), [10, 30, 20, 35, 15, 25] * 2),
    "uneven": written(band(12, 1, 6), [10, 30, 20, 35, 15, 25] * 2, [10, 120, 25, 60] * 3),
    "star": written(band(8, 1, 4), [0] * 8 + [200], [50] * 8 + [0], [(i, 8) for i in range(8)]),
    "long": written(
        band(12, 1, 2), [45] * 4 + [15] * 8, lines=list(pairwise(range(12))), ohm=0.015
    ),
}
for label, island in GRAPHS.items():
    for lie in ("two_faced", "forge", "forge-high", "forge-near", "stealth", "frame"):
        event = named("hijack", [1], attack=lie.split("-")[0], **LIES[lie])
        add(f"{label}-{lie}", event, islands=island)
    for sensor, size in {"voltage": -0.024, "current": 0.165}.items():
        event = named("sensor", [1], until=600, sensor=sensor, fault="bias", size=size)
        add(f"{label}-{sensor}", event, islands=island)
for lie in ("offset-tiny", "replay", "forge", "stealth", "frame", "garbage"):
    keys = {"attack": lie.split("-")[0], **LIES[lie]}
    liar = named("hijack", [0], **keys)
    others = {
        "steps": STEPS,
        "witness-reborn": [named("crash", [1], 250, until=298, disk="empty")],
        "witness-woken": [named("pause", [1], 250, until=300)],
        "liar-reborn": [named("crash", [0], 250, until=299)],
        "liar-crashes": [named("crash", [0], 400, until=450, disk="empty")],
        "liar-rejoins": [named("cut", [0], 250, until=300)],
        "slow": [named("link", [0], 100, delay_ms=50, loss=0.2)],
    }
    for label, events in others.items():
        add(f"{lie}-{label}", liar, *events, islands=RING12)
    add(f"{lie}-adjacent", named("hijack", [0, 1], **keys), islands=RING12, control={"f": 2})
    add(f"{lie}-every-2", drawn("hijack", every=2, **keys))
    add(f"{lie}-every-50", drawn("hijack", every=50, **keys))
for ms in (100, 200):
    add(f"spikes-{ms}", STEP, network=WEATHER | {"spike_ms": ms}, islands=[fleet(degree=(2, 3))])

# An island's sixteen nodes fall one round apart, before, during and after a census or a commit.
# One that signed twice for a census would be isolated by all its neighbors.
STIR = [drawn("load", at, 4, scale=0.7 + at % 20 / 15) for at in range(230, 440, 30)]
for disk in DISKS:
    falls = [
        {"at": at, "until": at + 1 + k % 3, "do": "crash", "nodes": [f"a-{k // 16}/{k % 16}"]}
        for k, at in enumerate(range(288, 384))
    ]
    falls = [fall | {"disk": disk} for fall in falls]
    add(f"each-round-{disk}", *falls)
    add(f"each-round-{disk}-stirred", *falls, *STIR)
    loop = [named("crash", [1], at, until=at + 4, disk=disk) for at in range(300, 500, 29)]
    add(f"crash-{disk}-again", LIAR, *loop, *STEPS[:6], islands=RING12)
    asleep = named("pause", [1], until=380), named("crash", [1], 320, until=350, disk=disk)
    add(f"crash-{disk}-paused", LIAR, *asleep, islands=RING12)
REST = [(a + 2, b + 2) for a, b in band(7, 1, 2)]
for size, links in {1: [(0, 2), *REST, (1, 5)], 2: [(0, 1), (1, 2), *REST]}.items():
    island = written(links, [10, 30, 20, 35, 15, 25, 20, 30, 10])  # w/2 is their only way out
    lie = named("hijack", [2], 220, attack="offset", share=0.1)
    add(f"behind-a-liar-{size}", lie, named("load", [0, 4], 450, scale=1.5), islands=island)
for loss in (0.4, 0.7, 0.85):
    patchy = named("link", [1], 240, until=600, loss=loss)
    add(f"patchy-{loss}", patchy, *STEPS[:8], islands=RING12)
    reborn = named("crash", [1], 350, until=400, disk="empty")
    add(f"patchy-{loss}-witness", LIAR, patchy, reborn, islands=RING12)
    late = named("hijack", [1], 610, attack="forge", share=0.0)
    add(f"patchy-{loss}-then-forge", patchy, late, islands=RING12)
for gap in (10, 25):
    flaps = [named("cut", [1, 2], at, until=at + gap) for at in range(250, 550, 2 * gap)]
    add(f"flapping-{gap}", *flaps, *STEPS[:8], islands=RING12)

for name, seed in {"replay-at-start": 2, "cut-5-step": 3}.items():  # two hard seeds
    SCENARIOS[f"{name}-seed-{seed}"] = f"seed = {seed}\n{SCENARIOS[name]}"
