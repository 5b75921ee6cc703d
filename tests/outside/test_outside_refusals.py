"""Bad files and bad usage, seen only through the command."""

import pytest

ISLAND = '[[island]]\nname = "a"\ncontrollers = 5\n'
EVENT = ISLAND + '[[event]]\nnodes = ["a/1"]\n'
BAD_FILES = {
    "sede": "sede = 1\n" + ISLAND,
    "a/9": ISLAND + '[[event]]\nat = 1\ndo = "pause"\nnodes = ["a/9"]',
    "island": "rounds = 10",
    "rounds": "rounds = -1\n" + ISLAND,
    "round_ms": "round_ms = 0\n" + ISLAND,
    "loss": ISLAND + "[network]\nloss = 1.5",
    "voltage_noise": ISLAND + "[sensors]\nvoltage_noise = nan",
    "policy": ISLAND + '[control]\npolicy = "best"',
    "wiring": ISLAND + 'wiring = "star"',
    "degree": ISLAND + "degree = [4, 3]",
    "name": '[[island]]\nname = "../up"',
    "count": ISLAND + "count = 1000000000",
    "not valid TOML": "[[island",
    "at": EVENT + 'at = 5000\ndo = "pause"',
    "until": EVENT + 'at = 50\nuntil = 40\ndo = "pause"',
    "attack": EVENT + 'at = 5\ndo = "hijack"',
    "share": EVENT + 'at = 5\ndo = "hijack"\nattack = "constant"',
    "every": EVENT + 'at = 5\ndo = "hijack"\nattack = "random"\nevery = 0',
    "scale": EVENT + 'at = 5\ndo = "pause"\nscale = 2.0',
    "disk": EVENT + 'at = 5\ndo = "crash"\ndisk = "lost"',
    "size": EVENT + 'at = 5\ndo = "sensor"\nsensor = "voltage"\nfault = "bias"',
}


@pytest.mark.parametrize("key", BAD_FILES)
def test_a_bad_file_is_refused_by_name_and_nothing_is_written(shell, key):
    (shell.folder / "bad.toml").write_text(BAD_FILES[key])
    error = shell("run", "bad.toml", "--out", "run", expect=2).stderr
    assert key in error and "bad.toml" in error and "Traceback" not in error
    assert not (shell.folder / "run").exists()


BAD_WORDS = [
    "run small.toml --out .",
    "run small.toml --out small.toml",
    "run small.toml --out run --rounds 0",
    "run small.toml --out run --slowdown 0",
    "run small.toml --out run --slowdown nan",
    "run small.toml --out run --policy best",
    "run small.toml --out run --host-index 1",
    "run small.toml --out run --hosts 127.0.0.1 --host-index 1",
    "run missing.toml --out run",
    "sweep small.toml --seeds 0 --out run",
    "verify .",
    "report .",
    "explain . isle/2",
]


@pytest.mark.parametrize("words", BAD_WORDS)
def test_bad_usage_changes_nothing(shell, words):
    before = shell.files()
    assert "Traceback" not in shell(*words.split(), expect=2).stderr
    assert shell.files() == before
