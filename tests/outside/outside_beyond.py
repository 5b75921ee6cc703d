"""Scenarios far outside the assumptions, where hold, stale and durable are still promised."""

from outside_parts import DISKS, RING12, add, drawn, lie, named

STEP = named("load", [0, 3, 4], 400, scale=1.8)
for kind in ("constant", "forge", "forge-low", "stealth", "frame", "garbage", "random", "replay"):
    ring = named("hijack", [1, 2, 10, 11], **lie(kind))
    add(f"beyond-ringed-{kind}", ring, STEP, islands=RING12)
    reborn = named("crash", [0], 450, until=500, disk="empty")
    add(f"beyond-ringed-{kind}-reborn", ring, STEP, reborn, islands=RING12)
    add(f"beyond-most-{kind}", named("hijack", range(2, 12), **lie(kind)), STEP, islands=RING12)
    add(
        f"beyond-f-0-{kind}",
        named("hijack", [5], **lie(kind)),
        STEP,
        islands=RING12,
        control={"f": 0},
    )
for sensor in ("voltage", "current", "line"):
    faults = {
        "dead": {},
        "stuck": {},
        "bias": {"size": 1e6},
        "noise": {"size": 5.0},
        "drift": {"size": -0.1},
    }
    for fault, keys in faults.items():
        broken = {"until": 600, "sensor": sensor, "fault": fault, **keys}
        add(
            f"beyond-all-{sensor}-{fault}",
            named("sensor", range(12), **broken),
            islands=RING12,
            rounds=1100,
        )
        add(f"huge-{sensor}-{fault}", named("sensor", [0], 0, **broken), STEP, islands=RING12)
for label, value in {"large": 1e300, "negative": -1e6, "least": 1e-15}.items():
    for kind in ("constant", "offset", "ramp", "two_faced", "forge"):
        add(
            f"huge-{kind}-{label}",
            named("hijack", [0], attack=kind, share=value, voltage=value),
            islands=RING12,
        )
for scale in (2.5, 3.2):
    loads = named("load", range(12), scale=scale), named("load", range(12), 600, scale=1.0)
    add(f"beyond-overload-{scale}", *loads, islands=RING12, rounds=1000)
for disk in DISKS:
    storm = drawn("link", 250, 12, until=600, loss=0.8, delay_ms=90)
    events = (
        named("hijack", [0], 240, **lie("offset")),
        drawn("crash", 400, 6, until=420, disk=disk),
    )
    add(f"beyond-storm-{disk}", storm, *events, STEP, islands=RING12)
add("beyond-duplicates", STEP, islands=RING12, network={"duplicate": 1.0, "spike_rate": 0.1})
add("beyond-silence", STEP, islands=RING12, network={"loss": 1.0})
add("beyond-spikes", STEP, islands=RING12, network={"spike_rate": 1.0})
