"""`stealth` tries its lies on a user's detector in a grid that could be real."""

import pytest

import gridsieve

DETECTOR = """
from gridsieve.control.neighbor import SUSPECT, Finding
from gridsieve.control.screened import Screened

class Mine(Screened):
    def fields(self):
        return ("amperes",)

    def prepare(self, own, message):
        super().prepare(own, message)
        message["amperes"] = own.amperes

    def judge(self, own, neighbor):
        grid, message = self.site.grid, neighbor.message
        if own.round > 50 and abs(message.est_share - ({share})) > 0.015:
            return Finding(SUSPECT, "its share estimate is off")
"""


@pytest.mark.parametrize(
    "share",
    [
        "message['amperes'] * grid.volts / 1000 / grid.ratings[neighbor.index]",
        "own.sample.share * (1 + 0 * own.line_amperes[0] / own.volts)",
        "own.board.median_share",
    ],
    ids=["a field", "its sensors", "its board"],
)
def test_stealth_lies_up_to_a_detectors_limit(tmp_path, share):
    (tmp_path / "mine.py").write_text(DETECTOR.format(share=share))
    lie = {"at": 220, "do": "hijack", "nodes": ["i/1"], "attack": "stealth"}
    lie["options"] = {"timing": "steady"}
    tables = {"rounds": 500, "island": [{"name": "i", "controllers": 5}], "event": [lie]}
    run = gridsieve.run(
        gridsieve.build(tables, policy=f"{tmp_path}/mine.py:Mine"), engine="virtual"
    )
    both = run.frame("claims").merge(run.frame("rounds").query("node == 'i/1'"), on="round")
    assert 0.005 < (both["est_share_x"] - both["est_share_y"]).abs().median() < 0.015
