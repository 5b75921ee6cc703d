"""What the live page makes of a log. A virtual run writes the same segments as a live one."""

import socket

import pandas as pd

import gridsieve
from gridsieve.runfolder import log
from gridsieve.tools.watch.fleet import FleetView

SCENARIO = {
    "rounds": 420,
    "island": [{"name": "i", "controllers": 6, "degree": [4, 4]}],
    "event": [
        {"at": 50, "do": "hijack", "nodes": ["i/1"], "attack": "offset", "share": 0.2},
        {"at": 100, "until": 150, "do": "crash", "nodes": ["i/2"]},
        {"at": 220, "do": "load", "island": "i", "count": 6, "scale": 2.4},
        {"at": 380, "do": "pause", "nodes": ["i/3"]},
    ],
}


def test_the_page_shows_what_the_records_show(monkeypatch):
    frames, encode = [], log.encode
    monkeypatch.setattr(log, "encode", lambda *args: frames.append(encode(*args)) or frames[-1])
    run = gridsieve.run(SCENARIO, engine="virtual", workers=1)
    fleet = FleetView(run.scenario)
    for frame in frames:
        fleet.take([log.decode(frame)])
    news = fleet.news("i", "")
    (tile,) = news["tiles"]
    assert (tile.tone, tile.dots) == ("broken", ["", "hijacked", "", "down", "", ""])
    words = {(item.kind, item.node): item.words for item in news["items"]}
    assert words["hijacked", "i/1"] == "isolated by 4 of 4 neighbors: wrong result"
    worst = max((one for one in run.verdict.incidents if one.amperes), key=lambda one: one.worst)
    assert any(f"at worst {worst.amperes:.1f} A" in item.words for item in news["items"])
    told = {(one.node, " V " in one.words) for one in news["items"] if one.kind == "incident"}
    assert told == {(one.node, one.what == "voltage") for one in run.verdict.incidents}

    plant = run.frame("plant").set_index(["node", "round"]).voltage
    for line in news["island"]["rows"]["voltage"]:
        points = pd.Series(line["value"], line["round"]).dropna()
        assert (points - plant[line["node"]][points.index]).abs().max() < 1e-4
        assert (line["health"] == "hijacked") == (line["node"] == "i/1" and points.index[0] == 50)
    assert "side" not in fleet.news("i", news["island"]["key"])["island"]


def test_a_virtual_run_and_a_port_in_use_are_refused(shell):
    watch = ["run", "small.toml", "--out", "r", "--watch"]
    assert "live runs" in shell(*watch, "--engine", "virtual", expect=2).stderr
    with socket.create_server(("127.0.0.1", 0)) as taken:
        done = shell(*watch, "--watch-port", taken.getsockname()[1], expect=2)
    assert "in use" in done.stderr and not (shell.folder / "r").exists()
