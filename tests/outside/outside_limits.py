"""Scenarios at the very limits of the promises: each is just inside an assumption."""

from itertools import pairwise

from outside_parts import DISKS, WEATHER, add, band, drawn, fleet, lie, named, written

KINDS = ("offset-tiny", "replay", "garbage", "forge", "stealth", "stealth-down", "frame")
FEW = [fleet(count=3)]
STEP = drawn("load", 300, 5, scale=1.5)

# Every link loses 20%, takes 5 rounds, or both, and still connects.
WORST = {"loss": {"loss": 0.2}, "delay": {"delay_ms": 50}, "both": {"loss": 0.2, "delay_ms": 50}}
LADDER = [(i, i + 2) for i in range(14)] + [(i, i + 1) for i in range(0, 16, 2)]
for label, keys in WORST.items():
    bad = drawn("link", 0, 16, **keys)
    for kind in KINDS:
        add(f"limit-{label}-{kind}", bad, drawn("hijack", count=2, **lie(kind)), STEP, islands=FEW)
    for disk in DISKS:
        events = drawn("hijack", 210, **lie("offset")), drawn("crash", 300, 4, until=340, disk=disk)
        add(f"limit-{label}-{disk}", bad, *events, islands=FEW)
    add(f"limit-{label}-cubic", bad, STEP, islands=[fleet(3, degree=(3, 3))])
    add(f"limit-{label}-loop", bad, STEP, islands=[fleet(3, degree=(2, 2))])
    add(f"limit-{label}-pair", drawn("link", 0, 2, **keys), islands=[fleet(6, 2)], rounds=3000)
    halves = named("load", range(8), scale=1.7), named("load", range(8, 16), scale=0.3)
    add(f"limit-{label}-ladder", bad, *halves, islands=written(LADDER, [22] * 16, lines=LADDER))
    for sensor, size in {"voltage": 0.023, "current": -0.16}.items():
        fault = drawn("sensor", until=500, sensor=sensor, fault="bias", size=size)
        add(f"limit-{label}-{sensor}", bad, fault, islands=FEW)

# 64 controllers whose links span exactly 8 hops.
TORUS = [(i, j) for i in range(64) for j in (i // 8 * 8 + (i + 1) % 8, (i + 8) % 64)]
CLIQUES = [(i, j) for i in range(64) for j in range(i) if i // 8 == j // 8]
WIDE = {
    "torus": TORUS,
    "band": band(64, 1, 2, 3, 4),
    "spider": [(0, i) for i in range(1, 17)] + [(i, i + 16) for i in range(1, 48)],
    "cliques": CLIQUES + [(i, (i + 8) % 64) for i in range(0, 64, 8)],
}
for label, links in WIDE.items():
    island = written(links, [15, 35, 20, 30] * 16, lines=TORUS)
    tilt = named("load", range(16), scale=1.6), named("load", range(32, 48), scale=0.4)
    add(f"wide-{label}", *tilt, islands=island, rounds=650)
    slow = drawn("link", 0, 64, **WORST["both"])
    add(f"wide-{label}-slow", slow, *tilt, islands=island, rounds=650)
    for kind in ("constant", "forge", "stealth", "frame"):
        liars = named("hijack", [50, 61, 39], **lie(kind))
        add(f"wide-{label}-{kind}", liars, *tilt, islands=island, rounds=650)

# Loads of exactly 0.9 of the ratings, and exports of as much.
for label, loads in {
    "even": [45] * 12,
    "uneven": [70, 20, 60, 30, 45, 45] * 2,
    "export": [-70, -20, -60, -30, -45, -45] * 2,
}.items():
    island = written(band(12, 1, 2), loads)
    for kind in ("constant", "forge", "forge-high", "forge-low", "stealth", "stealth-down"):
        add(f"full-{label}-{kind}", named("hijack", [0, 6], **lie(kind)), islands=island)
    for sensor, size in {"voltage": 0.05, "current": 0.3}.items():
        faults = {"dead": {}, "stuck": {}, "bias": {"size": -size}, "drift": {"size": size / 500}}
        for fault, keys in faults.items():
            event = named("sensor", [1, 6], until=700, sensor=sensor, fault=fault, **keys)
            add(f"full-{label}-{sensor}-{fault}", event, islands=island, rounds=1000)
    swing = [named("load", range(12), at, scale=scale) for at, scale in ((250, 0.0), (500, 1.0))]
    add(f"full-{label}-swing", *swing, islands=island)
    add(
        f"full-{label}-swing-stealth",
        *swing,
        named("hijack", [0, 6], **lie("stealth")),
        islands=island,
    )
    dead = named("sensor", [1], 100, sensor="current", fault="dead")
    add(f"full-{label}-swing-dead", *swing, dead, islands=island)
    for do in ("cut", "crash", "pause"):
        add(
            f"full-{label}-{do}",
            *swing,
            named(do, [0, 1, 2], 450, until=750),
            islands=island,
            rounds=1100,
        )

# Forgeries and sensor faults that are only just large enough. All shares are 0.5, all voltages 1.
FLAT = written(band(12, 1, 2), [25] * 12)
BARELY = {"voltage": (1.0, 0.0205), "share": (0.5, 0.152)}
for name, (true, size) in BARELY.items():
    sensor = "current" if name == "share" else name
    for way, sign in {"up": 1, "down": -1}.items():
        forge = {"attack": "forge", name: true + sign * size}
        bias = {"sensor": sensor, "fault": "bias", "size": sign * size}
        for at in (0, 30, 300):
            add(
                f"barely-{name}-{way}-forge-{at}",
                named("hijack", [0, 6], at, **forge),
                islands=FLAT,
                rounds=600,
            )
            fault = drawn("sensor", at, 2, until=at + 150, **bias)
            add(f"barely-{name}-{way}-bias-{at}", fault, islands=FEW, rounds=700)
        for every in (2, 5, 20, 45):
            event = named("hijack", [0, 6], every=every, **forge)
            add(f"barely-{name}-{way}-every-{every}", event, islands=FLAT, network={}, rounds=600)
    noise = drawn("sensor", count=2, until=500, sensor=sensor, fault="noise", size=size)
    add(f"barely-{name}-noise", noise, islands=FEW)

# As many compromised nodes as the assumptions allow.
for f, n in {1: 3, 2: 5, 3: 7, 4: 9}.items():
    clique = written(band(n, *range(1, f + 1)), [10, 35, 20, 25, 5, 30, 15, 40, 22][:n])
    for kind in (*KINDS, "two_faced", "forge-low"):
        events = named("hijack", range(f), **lie(kind)), named("load", [0, n - 1], 550, scale=1.8)
        add(f"most-{f}-{kind}", *events, islands=clique, control={"f": f})
    for sensor, size in {"voltage": 0.015, "current": 0.1}.items():
        fault = named("sensor", range(f), until=600, sensor=sensor, fault="bias", size=size)
        add(f"most-{f}-{sensor}", fault, islands=clique, control={"f": f})
COMB = written([*band(7, 1), *((i, i + 7) for i in range(6))], [10, 30, 20, 35] * 3 + [25])
for kind in KINDS:
    add(f"most-comb-{kind}", named("hijack", range(7, 13), **lie(kind)), STEP, islands=COMB)
    liars = drawn("hijack", count=7, **lie(kind))
    add(f"f-3-{kind}", liars, STEP, control={"f": 3}, islands=[fleet(2, degree=(6, 8))])
    add(f"f-3-sparse-{kind}", liars, STEP, control={"f": 3}, islands=[fleet(2, degree=(3, 3))])
    add(
        f"most-cubic-{kind}",
        drawn("hijack", count=5, **lie(kind)),
        STEP,
        islands=[fleet(3, degree=(3, 3))],
    )
    CHAIN = written(list(pairwise(range(9))), [40, 35, 30, 25, 20, 15, 10, 5, 0])
    add(f"most-chain-{kind}", named("hijack", [0, 4, 8], **lie(kind)), islands=CHAIN)
for do, keys in {"cut": {}, "crash": {"disk": "empty"}, "pause": {}}.items():
    events = drawn(do, 280, 5, until=600, **keys), STEP
    add(f"f-0-{do}", *events, control={"f": 0}, islands=FEW)
    add(f"f-3-{do}", *events, control={"f": 3}, islands=FEW)
for ms in (1, 2, 50, 100):
    events = STEP, drawn("hijack", 550, **lie("forge"))
    add(
        f"limit-round-{ms}-ms",
        *events,
        round_ms=ms,
        network=WEATHER | {"spike_ms": 4 * ms},
        islands=FEW,
    )

# One or two healthy nodes whose only way to the rest is through as many liars.
CORE = [(a + 4, b + 4) for a, b in band(8, 1, 2)]
TAILS = {
    "leaf": ([(0, 2), (2, 4), (2, 8), (1, 5), (3, 6)], [2], 1),
    "pair": ([(0, 1), (0, 2), (1, 3), (2, 4), (3, 9)], [2, 3], 1),
    "between": ([(0, 2), (0, 3), (2, 4), (3, 9), (1, 5)], [2, 3], 2),
}
for label, (links, liars, f) in TAILS.items():
    island = written(CORE + links, [10, 30, 20, 35, 15, 25] * 2)
    for kind in (*KINDS[3:], "forge-near", "offset"):
        events = named("hijack", liars, **lie(kind)), named("load", range(6), 700, scale=1.5)
        add(f"hidden-{label}-{kind}", *events, islands=island, control={"f": f}, rounds=1200)
