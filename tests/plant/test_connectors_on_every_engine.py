"""Each kind of connector is given the same on every engine, and gets the same verdict.

The run has a load step in round 0, a lie, a crash, a restart and a reinstatement. Each connector
writes what it is given to a file in its working folder, as far as that does not go by the clock.
A rig runs only live, and has its own tests.
"""

import os
import sys

import msgspec
import pyarrow.parquet as pq
import pytest
from machine_share import free_port
from star_rigs import Star, build_library

import gridsieve
from tests.tools.sweep.test_sweep_cluster import Cluster

NODES = ["a/x", "a/y", "a/z"]
EVENTS = [
    {"at": 0, "do": "load", "nodes": NODES, "scale": 2},
    {"at": 60, "until": 70, "do": "hijack", "nodes": ["a/z"], "attack": "constant", "share": 0.0},
    {"at": 110, "until": 150, "do": "crash", "nodes": ["a/x", "a/z"]},
    {"at": 260, "do": "reinstate", "nodes": ["a/z"]},
    {"at": 330, "do": "load", "nodes": NODES, "scale": 2.125},
]
PLUG_INS = """
from gridsieve.attacks import Attack
from gridsieve.control.screened import Screened
from gridsieve.plant.custom import CustomPlant, Outputs

def tell(*words):
    with open("told", "a") as file:
        print(*words, file=file)

class Detector(Screened):
    def __init__(self, site, options):
        super().__init__(site, options)
        self.share = None
        tell(site.index, "starts", *site.neighbors)

    def note_reinstatement(self, own, neighbor):
        tell(self.site.index, "forgets", neighbor.index)

    def judge(self, own, neighbor):
        if self.share is None:
            self.share = round(own.sample.share, 1)
            tell(self.site.index, "has", self.share)

class Lie(Attack):
    def start(self):
        self.lied = False
        tell(self.site.index, "starts", self.event.at, self.event.until)

    def tamper(self, slot, packet):
        packet.message.est_share = 0.0
        if not self.lied:
            self.lied = True
            tell(self.site.index, "has", round(self.sample.share, 1))

class Plant(CustomPlant):
    load = None

    def step(self, inputs):
        amperes = [w / 400 + a + 400 * siemens for w, a, siemens in zip(*inputs[4:7])]
        if self.load != (load := round(400 * amperes[0])):
            self.load = load
            tell("load", load, "in", inputs.round)
        volts = [set - 0.4 * one for set, one in zip(inputs.setpoint_v, amperes)]
        return Outputs(volts, amperes, [0.0] * 3)
"""
PROGRAM = """
import sys
told = open("told", "a", 1)
protocol, index, *site = input().split()
print(index, "starts", *site[:4], file=told)
print("ready", flush=True)
share, liars = None, set()
for words in map(str.split, sys.stdin):
    if share is None:
        print(index, "has", share := round(float(words[4]), 1), file=told)
    answer = [words[0], words[2]]
    if protocol == "2":
        heard = words[9 + int(words[7]) :]
        answer += words[3:5]
        for neighbor, estimate in zip(heard[::7], heard[3::7]):
            answer.append(3 * (float(estimate) == 0))
            if neighbor == "2" and int(words[0]) > 100 and neighbor not in liars:
                liars.add(neighbor)
                print(index, "hears 2 again", int(words[0]) >= 260, file=told)
    print(*answer, flush=True)
"""
LIVES = "00122"
SHARES = [f"{node} has 0.4" for node in LIVES]
GREETINGS = [f"{node} starts 10.0 400.0 50.0 0.05" for node in LIVES]
LOADS = ["load 8000 in 0", "load 8500 in 330"]
TOLD = {
    "policy": [
        *SHARES,
        *(f"{node} starts {' '.join('012'.replace(node, ''))}" for node in LIVES),
        # The reinstated node is told of its new link keys, and of its new signing key.
        *(f"{node} forgets {other}" for node, other in ("02", "12", *["20", "21"] * 2)),
    ],
    "attack": ["2 starts 60 70", "2 starts 60 70", "2 has 0.4"],
    "program": SHARES + GREETINGS,
    "screening program": [*SHARES, *GREETINGS, "0 hears 2 again True", "1 hears 2 again True"],
    "plant": LOADS,
    "fmu": LOADS,
}


def write(shell, kind):
    star = Star(shell, build_library(shell.folder))
    star.write(EVENTS)
    tables = msgspec.toml.decode((path := shell.folder / "star.toml").read_bytes())
    tables["rounds"], (island,) = 400, tables["island"]
    (shell.folder / "mine.py").write_text(PLUG_INS)
    if kind == "plant":
        island["plant"] = "mine.py:Plant"
    elif kind != "fmu":
        del island["plant"], island["plant_options"]
    if kind == "policy":
        tables["control"] = {"policy": "mine.py:Detector"}
    elif kind == "attack":
        tables["event"][1]["attack"] = "mine.py:Lie"
        # No mark is due for that one, so a second lie puts `caught` to the test.
        tables["event"].append(EVENTS[1] | {"at": 360, "until": 370})
    elif "program" in kind:
        command, screens = [sys.executable, "-c", PROGRAM], kind != "program"
        tables["program"] = [{"nodes": NODES, "command": command, "screens": screens}]
        tables["control"] = {"policy": "average" if screens else "screened"}
    path.write_bytes(msgspec.toml.encode(tables))


def run(shell, out, *options):
    with shell.start("run", "star.toml", "--out", out, "--no-report", *options) as process:
        said = process.communicate()
    assert process.returncode in (0, 1), said
    verdict = gridsieve.open_run(shell.folder / out).verdict
    return {"status": verdict.status, **verdict.promises}


def live(shell):
    return run(shell, "live")


def ssh(shell):
    """The stand-in for ssh starts in another folder, as a login does."""
    (shell.folder / "login").write_text('cd /; for last; do :; done; exec sh -c "$last"')
    hosts = "--hosts", "127.0.0.1,127.0.0.2", "--spread", "--port", free_port()
    return run(shell, "ssh", *hosts, "--ssh", "sh login")


def dask(shell):
    (folder := shell.folder / "cluster").mkdir()
    with Cluster(folder) as cluster:
        cluster.worker()
        options = "--seeds", 1, "--no-figures", "--scheduler", cluster.address
        shell.start("sweep", "star.toml", "--out", "dask", *options).communicate()
    (row,) = pq.read_table(shell.folder / "dask/sweep.parquet").to_pylist()
    return row


def take_told(shell):
    lines = (shell.folder / "told").read_text().splitlines()
    (shell.folder / "told").unlink()
    return sorted(lines)


@pytest.mark.parametrize("kind", TOLD)
@pytest.mark.parametrize(
    "engine", [*(pytest.param(one, marks=pytest.mark.serial) for one in (live, ssh)), dask]
)
def test_it_is_given_the_same_as_on_the_virtual_engine(shell, monkeypatch, kind, engine):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "shared by these two hosts")
    monkeypatch.setenv("TRACE", os.devnull)
    monkeypatch.setenv("LOADS", "told")
    write(shell, kind)
    verdict = run(shell, "virtual", "--engine", "virtual")
    assert take_told(shell) == sorted(TOLD[kind])
    assert verdict["caught"] == "held"
    other = engine(shell)
    assert take_told(shell) == sorted(TOLD[kind])
    assert {key: other[key] for key in verdict} == verdict
