"""Other data sheets than the default, and sensor faults that come together or hide each other."""

from outside_parts import DISKS, EXACT, RING12, add, drawn, fleet, lie, named

FEW, STEP = [fleet(count=3)], drawn("load", 550, 5, scale=1.5)
SHEETS = {
    "exact": EXACT | {"line_error": 0.0},
    "noiseless": {"voltage_noise": 0.0, "current_noise": 0.0},
    "no-gain-error": {"voltage_error": 0.0, "current_error": 0.0},
    "noise-4": {"voltage_noise": 0.002, "current_noise": 0.004},
    "current-noise": {"current_noise": 0.01},
    "gains-2": {"voltage_error": 0.002, "current_error": 0.01},
    "gains-5": {"voltage_error": 0.005, "current_error": 0.025},
    "lines-50": {"line_error": 0.5},
}
FAULTS = {
    "voltage": {"sensor": "voltage", "fault": "bias", "size": -0.025},
    "current": {"sensor": "current", "fault": "bias", "size": 0.18},
    "creep": {"sensor": "current", "fault": "drift", "size": -0.0006},
    "stuck": {"sensor": "current", "fault": "stuck"},
}
for sheet, sensors in SHEETS.items():
    for kind in ("forge", "stealth", "replay"):
        liars = drawn("hijack", count=2, **lie(kind))
        add(f"sheet-{sheet}-{kind}", liars, STEP, islands=FEW, sensors=sensors)
    for label, keys in FAULTS.items():
        for at in (0, 300):
            events = drawn("sensor", at, 2, until=800, **keys), STEP
            add(f"sheet-{sheet}-{label}-{at}", *events, islands=FEW, sensors=sensors, rounds=1050)
for droop in (0.01, 0.02, 0.03):
    for label, keys in FAULTS.items():
        for at in (0, 300):
            events = drawn("sensor", at, 2, until=800, **keys), STEP
            islands = [FEW[0] | {"droop": droop}]
            add(f"sheet-droop-{droop}-{label}-{at}", *events, islands=islands, rounds=1050)


def both(voltage, current, at=300):
    """Node 1's two sensors break in the same round."""
    keys = {"voltage": voltage, "current": current}
    return [named("sensor", [1], at, until=800, sensor=sensor, **keys[sensor]) for sensor in keys]


STUCK, DEAD = {"fault": "stuck"}, {"fault": "dead"}
PAIRS = {  # in the last three, voltage + droop * share stays what it was
    "stuck": both(STUCK, STUCK),
    "dead": both(DEAD, DEAD),
    "cancel-up": both({"fault": "bias", "size": 0.025}, {"fault": "bias", "size": -0.5}),
    "cancel-down": both({"fault": "bias", "size": -0.01}, {"fault": "bias", "size": 0.2}),
    "cancel-slowly": both({"fault": "drift", "size": 5e-5}, {"fault": "drift", "size": -1e-3}),
}
SWING = named("load", range(12), 550, scale=1.6)
for label, events in PAIRS.items():
    add(f"both-{label}", *events, SWING, islands=RING12, rounds=1050)
add("both-stuck-exact", *PAIRS["stuck"], SWING, islands=RING12, rounds=1050, sensors=EXACT)

for label, keys in FAULTS.items():
    fault = named("sensor", [1], 250, until=800, **keys)
    others = {f"crash-{disk}": named("crash", [1], until=400, disk=disk) for disk in DISKS[::3]}
    others |= {do: named(do, [1], 240, until=400) for do in ("cut", "pause")}
    others["watchers-reborn"] = named("crash", [0, 2, 3], until=400, disk="empty")
    others["blackout"] = named("crash", range(12), until=400, disk="unsynced")
    others["hijacked"] = named("hijack", [1], 400, **lie("offset-tiny"))
    others["forges"] = named("hijack", [1], 400, **lie("forge"))
    for other, event in others.items():
        add(f"broken-{label}-{other}", fault, event, SWING, islands=RING12, rounds=1050)
    flicker = [fault | {"at": at, "until": at + 5} for at in range(250, 600, 35)]
    add(f"broken-{label}-flickers", *flicker, SWING, islands=RING12)
