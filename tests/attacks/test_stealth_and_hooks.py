"""``stealth`` stays within what a detector accepts, however that is written."""

import pytest

import gridsieve

DETECTOR = """
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened

class Direct(Screened):
    def mine(self, own):
        return own.est_share

    def judge(self, own, neighbor):
        if own.round > 200 and (mine := self.mine(own)) is not None:
            if abs(neighbor.message.est_share - mine) > 0.02:
                return Finding(SUSPECT, "far")

class Kept(Direct):
    kept = None

    def mine(self, own):
        return self.kept

    def report(self, message):
        self.kept = message.est_share
        return super().report(message)
"""


@pytest.mark.parametrize("name", ["Direct", "Kept"])
def test_it_goes_unnoticed_wherever_the_detector_takes_its_reference(tmp_path, name):
    (path := tmp_path / "detector.py").write_text(DETECTOR)
    lie = {"at": 250, "do": "hijack", "nodes": ["isle/2"], "attack": "stealth"}
    tables = {
        "rounds": 600,
        "control": {"policy": f"{path}:{name}"},
        "island": [{"name": "isle", "controllers": 6, "degree": [3, 4]}],
        "event": [lie | {"options": {"readings": "absent", "timing": "steady"}}],
    }
    assert gridsieve.run(tables, engine="virtual").verdict.liars[0].fate == "unnoticed"
