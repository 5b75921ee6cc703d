"""Restarts beside neighbors that do not answer, and liars that play with their echoes."""

from pathlib import Path

from outside_parts import DISKS, RING12, add, band, named, written

BACK = 350  # when w/1 restarts
STEP = named("load", [1, 2, 5], BACK + 5, scale=1.8)
LIAR = named("hijack", [0], 220, attack="offset", share=0.1, until=260)
ECHOES = f"{Path(__file__).with_name('outside_echo_attack.py')}:Echoes"


def reborn(disk):
    return named("crash", [1], until=BACK, disk=disk)


def gap(**keys):
    return {"at": 300, "do": "link", "links": [["w/1", "w/2"]], **keys}


def echoes(nodes, says, rounds=1):
    return named("hijack", nodes, 270, attack=ECHOES, options={"says": says, "rounds": rounds})


BESIDE = {  # what is wrong with w/2
    "dead": named("crash", [2]),
    "paused": named("pause", [2], until=BACK + 40),
    "deaf": named("cut", [i for i in range(12) if i != 2], one_way=True),
    "unheard": named("cut", [2], one_way=True),
    "slow": gap(delay_ms=110),
}
for disk in DISKS:
    for label, fault in BESIDE.items():
        add(f"wait-{disk}-{label}", LIAR, fault, reborn(disk), STEP, islands=RING12, rounds=700)

TURNS = {"shun": 1, "deaf": 1, "wrong": 1, "owes": 1, "shun true": 1, "shun deaf mute": 20}
for says, rounds in TURNS.items():
    name, liar = "echo-" + says.replace(" ", "-"), echoes([0], says, rounds)
    add(name, liar, STEP, islands=RING12, rounds=700)
    add(f"{name}-forgotten", LIAR, liar, reborn("empty"), STEP, islands=RING12, rounds=700)
    pair = echoes([0, 2], says, rounds)
    add(f"{name}-pair", pair, reborn("old"), STEP, islands=RING12, rounds=700, control={"f": 2})

# The lie reaches w/1 and w/2 alone, so w/10 and w/11 go on counting the liar.
MISSED = gap(at=215, until=265, loss=1.0, links=[["w/0", "w/10"], ["w/0", "w/11"]])
add("half-isolated", LIAR, MISSED, STEP, islands=RING12, rounds=700)

# In a triangle, only w/2 can tell w/1 of the liar again. Without it, the liar is no minority.
KEEPERS = {
    "silent": gap(until=BACK + 25, loss=1.0),
    "deaf": named("cut", [0, 1], until=BACK + 50, one_way=True),
}
for label, fault in KEEPERS.items():
    triangle = written(band(3, 1), [10, 30, 20])
    events = LIAR, fault, reborn("empty")
    add(f"beyond-keeper-{label}", *events, islands=triangle, network={}, rounds=650)
