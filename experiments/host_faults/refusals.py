"""A store that is unreachable, full, another run's or damaged: a clear error, and nothing lost.

python experiments/host_faults/refusals.py runs/refusals folder     # or s3
"""

import random
import shutil
import signal
import sys
import time
from pathlib import Path

from fleet import S3_SECRET, Fleet, enter_namespaces, fill, until

SCENARIO = """seed = {}
rounds = 600
[[island]]
name = "isle"
count = 2
controllers = 6
degree = 4
[[event]]
at = 100
do = "hijack"
nodes = ["isle-0/1"]
attack = "constant"
share = 0.0
"""


def start(fleet, seed=1):
    """On new machines."""
    fleet.generation += 1
    (fleet.root / "trial.toml").write_text(SCENARIO.format(seed))
    return [fleet.start(host) for host in range(fleet.size)]


def show(case, commands):
    began = time.time()
    until(lambda: not any(one.is_alive() for one in commands), 90)
    print(f"{case} ({time.time() - began:.0f} s)")
    for one in commands:
        said = one.read("err") + one.read("out")
        words = one.answer.get("error") or [one.answer.get(k) for k in ("status", "inconclusive")]
        flaw = " TRACEBACK OR KEY" if "Traceback" in said or S3_SECRET in said else ""
        print(f"    {one.status}{flaw}: {str(words)[:400]}", flush=True)
        one.kill()


def half_a_run(fleet):
    hosts = start(fleet)
    until(lambda: any(line["type"] == "isolation" for line in hosts[0].feed), 60)
    time.sleep(1)
    for one in hosts:
        one.signal_all(signal.SIGTERM)
    show("given notice", hosts)


def contents(folder):
    return {file: file.read_bytes() for file in sorted(folder.rglob("*")) if file.is_file()}


def damages(fleet, dice):
    """One file at a time: the ledger's first and last entry and any, then segments."""
    sound = shutil.copytree(fleet.place, fleet.root / "sound")
    files = contents(fleet.place)
    entries = [file for file in files if "ledger" in file.parts]
    segments = [file for file in files if file not in entries]
    harms = {
        "emptied": lambda file: file.write_bytes(b""),
        "cut in half": lambda file: file.write_bytes(files[file][: len(files[file]) // 2]),
        "with a flipped bit": lambda file: file.write_bytes(flipped(files[file])),
        "deleted": Path.unlink,
    }
    for file in [entries[0], dice.choice(entries), *dice.sample(segments, 2)]:
        for name, harm in harms.items():
            harm(file)
            show(f"{file.relative_to(fleet.place)} {name}", start(fleet))
            shutil.rmtree(fleet.place)
            shutil.copytree(sound, fleet.place)


def flipped(data):
    middle = len(data) // 2
    return data[:middle] + bytes([data[middle] ^ 1]) + data[middle + 1 :]


def trials(fleet):
    if fleet.store == "s3":
        fleet.minio.kill()
        show("nothing listens", start(fleet))
        fleet.start_minio()
        fleet.minio.send_signal(signal.SIGSTOP)
        show("the server never answers", start(fleet))
        fleet.minio.kill()
        fleet.start_minio()
        fleet.place = "s3://absent/trial"
        show("no such bucket", start(fleet))
        fleet.place = "s3://runs/second"
    disk = fleet.mounts[-1]
    ballast = fill(disk)
    show("full from the start", start(fleet))
    ballast.unlink()
    half_a_run(fleet)
    before = contents(fleet.place) if fleet.store == "folder" else None
    show("another scenario", start(fleet, seed=2))
    if before:
        print("    the store is unchanged:", before == contents(fleet.place))
    ballast = fill(disk)
    show("full at the resume", start(fleet))
    ballast.unlink()
    if fleet.store == "folder":
        damages(fleet, random.Random(1))
    show("sound again, so it must hold", start(fleet))
    show("ended, so it must print the verdict", start(fleet))


if __name__ == "__main__":
    enter_namespaces()
    root = Path(sys.argv[1]).absolute()
    root.mkdir(parents=True)
    two_hosts = Fleet(root, 2, sys.argv[2], ["--resume"])
    try:
        trials(two_hosts)
    finally:
        two_hosts.close(keep=True)
