"""Long runs, and long rows of events."""

from itertools import cycle

from outside_parts import DISKS, RING12, add, drawn, fleet, lie, named

CUBIC, ONE = [fleet(1, degree=(3, 3))], [fleet(1)]
SCALES = [1.5, 0.4, 1.2, 0.8, 1.6, 1.0]
DAY = [
    drawn("load", at, 6, scale=scale) for at, scale in zip(range(500, 12000, 450), cycle(SCALES))
]

add("long-calm", islands=CUBIC, rounds=12000)
add("long-past-65536", drawn("hijack", 65530, **lie("replay")), islands=[fleet(1, 4)], rounds=66000)
for kind in ("stealth", "stealth-down", "frame", "forge-near", "garbage"):
    liars = drawn("hijack", count=3, **lie(kind))
    add(f"long-{kind}", liars, islands=CUBIC, rounds=12000)
    add(f"long-{kind}-day", liars, *DAY, islands=CUBIC, rounds=12000)
    add(f"long-{kind}-every", liars | {"every": 13}, islands=ONE, rounds=6000)
for sensor, size in {"voltage": 5e-6, "current": 4e-5, "line": 1e-4}.items():
    for way, sign in {"up": 1, "down": -1}.items():
        creep = drawn("sensor", count=2, sensor=sensor, fault="drift", size=sign * size)
        add(f"long-{sensor}-{way}", creep, islands=ONE, rounds=6000)
    stuck = drawn("sensor", count=2, sensor=sensor, fault="stuck")
    add(f"long-{sensor}-stuck", stuck, *DAY[:12], islands=ONE, rounds=6000)
    dead = stuck | {"fault": "dead"}
    add(f"long-{sensor}-dead", dead, islands=ONE, rounds=10000)
for size in (1, 3, 6):
    events = named("cut", range(size), until=9000), named("load", [0, 1, 7], 600, scale=1.8)
    add(f"long-split-{size}", *events, islands=RING12, rounds=9400)
    add(
        f"long-one-way-{size}",
        events[0] | {"one_way": True},
        events[1],
        islands=RING12,
        rounds=9400,
    )
for do in ("crash", "pause"):
    events = named(do, [1, 2], until=5000), named("hijack", [0], 1000, **lie("offset-tiny"))
    add(f"long-{do}", *events, islands=RING12, rounds=5400)

# One event after another, each with just enough quiet behind it to be judged.
ROW = list(range(250, 5000, 330))
BREAKS = [
    {"sensor": "voltage", "fault": "dead"},
    {"sensor": "current", "fault": "bias", "size": 0.2},
    {"sensor": "voltage", "fault": "bias", "size": -0.03},
    {"sensor": "current", "fault": "dead"},
    {"sensor": "voltage", "fault": "drift", "size": 0.001},
    {"sensor": "current", "fault": "noise", "size": 0.3},
    {"sensor": "voltage", "fault": "bias", "size": 0.005},
]
ROWS = {
    "crashes": [
        named("crash", [k % 11 + 1], at, until=at + 100, disk=DISKS[k % 5])
        for k, at in enumerate(ROW)
    ],
    "blackouts": [
        named("crash", range(12), at, until=at + 7 * k + 1, disk=DISKS[k % 2])
        for k, at in enumerate(ROW)
    ],
    "wipes": [
        named("crash", range(12), at, until=at + 7 * k + 1, disk=DISKS[k % 3 + 2])
        for k, at in enumerate(ROW)
    ],
    "pauses": [named("pause", range(12), at, until=at + 7 * k + 1) for k, at in enumerate(ROW)],
    "cuts": [
        named("cut", range(3, 4 + k % 6), at, until=at + 100, one_way=k % 2 == 1)
        for k, at in enumerate(ROW)
    ],
    "sensors": [
        named("sensor", [6], at, until=at + 100, **BREAKS[k % 7]) for k, at in enumerate(ROW)
    ],
    "delays": [
        drawn("link", at, 12, until=at + 110, delay_ms=60 + 20 * k) for k, at in enumerate(ROW)
    ],
    "rolling": [
        named("crash", [k % 12], 250 + 15 * k, until=270 + 15 * k, disk=DISKS[k % 5])
        for k in range(300)
    ],
    "flicker": [
        named("load", range(k % 3, 12, 3), 250 + 7 * k, scale=SCALES[k % 5]) for k in range(600)
    ],
    "ramp": [
        named("load", range(12), 250 + 20 * k, scale=0.2 + abs(k - 110) / 75) for k in range(220)
    ],
}
for label, events in ROWS.items():
    add(f"row-{label}", *events, islands=RING12, rounds=5400)
    steps = [named("load", [2, 3, 8], at + 1, scale=scale) for at, scale in zip(ROW, cycle(SCALES))]
    for kind in ("offset", "forge", "stealth"):
        liar = named("hijack", [0], 210, **lie(kind))
        add(f"row-{label}-{kind}", liar, *events, *steps, islands=RING12, rounds=5400)
