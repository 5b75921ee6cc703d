"""Virtual runs, bad input and spoiled folders, seen only through the command and its files.

`OUTSIDE=all pytest tests/outside` runs every scenario, and not just the quick selection.
Some of those fail: they are the known misses of docs/promises.md, and are not marked as expected.
"""

import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from outside_check import check
from outside_folder import COLUMNS, HIJACKED, JOINING, Folder
from outside_parts import SCENARIOS
from outside_rigs import VIRTUAL, chosen, running
from outside_scenarios import PUBLISHED
from outside_waits import BACK, KEEPERS

QUICK = """overlap split-2 prism-forge most-3-stealth grid-giant-liar-forge
    barely-share-down-forge-0 hidden-pair-stealth beyond-most-frame"""


@pytest.mark.parametrize("name", chosen(QUICK.split(), SCENARIOS))
def test_the_promises_hold_as_written(shell, name):
    with running(shell, name, *VIRTUAL) as run:
        assert run.wrong() == []
    assumed = all(isle.assumed.all() for isle in Folder(run.path).islands)
    assert assumed or name.startswith("beyond"), "it leaves the assumptions, so little was checked"


@pytest.mark.parametrize("policy", chosen(["average"], ["trim", "threshold"]))
@pytest.mark.parametrize("name", chosen(["prism-constant"], ["overlap", "forge", "slow-150"]))
def test_a_baseline_gets_the_same_verdict_from_outside(shell, name, policy):
    with running(shell, name, *VIRTUAL, "--policy", policy) as run:
        assert run.wrong(must_hold=False) == []
    assert run.process.returncode == 1 or name == "slow-150" or policy == "threshold"


@pytest.mark.parametrize("f", chosen([1], [0]))
def test_case_a_lands_on_the_published_values(shell, f):
    with running(shell, f"case-a-f-{f}", *VIRTUAL) as run:
        assert run.wrong() == []
    grids, volts = Folder(run.path).grids, np.mean(PUBLISHED)
    assert grids["voltage"][-1] * volts == pytest.approx(PUBLISHED, abs=1e-3)
    assert grids["share"][-1] * 500 / volts == pytest.approx([4.8671] * 6, rel=1e-3)


@pytest.mark.parametrize("keeper", chosen(["silent"], KEEPERS))
def test_a_lost_isolation_is_back_before_the_node_acts(shell, keeper):
    with running(shell, f"beyond-keeper-{keeper}", *VIRTUAL) as run:
        assert run.wrong() == []
    (isle,) = Folder(run.path).islands
    acts = BACK + np.flatnonzero(isle.status[BACK:, 1] != JOINING)[0]
    since = [row for row in isle.verdicts if BACK <= row["round"] <= acts]
    assert "hijacked" in {row["verdict"] for row in since if (row["i"], row["j"]) == (1, 0)}
    assert (isle.holds[acts:, 1, 0] == HIJACKED).all()


def test_overrides_are_saved_and_the_saved_scenario_gives_the_same_tables(shell):
    with running(shell, "ring-5", *VIRTUAL, "--rounds", 400, "--seed", 9) as run:
        assert run.wrong() == []
    shell("run", "run/scenario.toml", "--out", "again", "--no-report", *VIRTUAL)
    saved, again = Folder(run.path), Folder(shell.folder / "again")
    assert (saved.rounds, saved.scenario["seed"], "dropped" in run.text) == (400, 9, True)
    assert [event["do"] for event in saved.scenario["event"]] == ["load"]
    assert saved.tables == again.tables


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


@pytest.mark.parametrize("key", chosen(["sede"], BAD_FILES))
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


@pytest.mark.parametrize("words", chosen(BAD_WORDS[:1], BAD_WORDS))
def test_bad_usage_changes_nothing(shell, words):
    before = shell.files()
    assert "Traceback" not in shell(*words.split(), expect=2).stderr
    assert shell.files() == before


@pytest.fixture(scope="module")
def sound(module_shell):
    with running(module_shell, "eventful", *VIRTUAL) as run:
        assert run.wrong() == []
    assert set(run.read("summary")["promises"].values()) == {"held"}
    return run.path


def rewrite(folder, name, change) -> None:
    path = folder / f"{name}.parquet"
    table = pq.read_table(path)
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    frame = change(table.to_pandas())
    pq.write_table(pa.Table.from_pandas(frame, table.schema, preserve_index=False), path)


LAST, ISOLATED = "round == 880 and node == 'w/3'", "verdict == 'hijacked'"
SPOILS = {  # the promise, the table, its rows, and what they become
    "range": ("rounds", "round == 240 and node == 'w/3'", {"est_voltage": 1.1}),
    "stale": ("verdicts", "subject == 'w/6' and verdict == 'stale'", {"verdict": "hijacked"}),
    "stale never": ("verdicts", "subject == 'w/6' and verdict == 'stale'", {"verdict": "trusted"}),
    "stale blamed": ("verdicts", "subject == 'w/6' and verdict == 'stale'", {"verdict": "suspect"}),
    "agreement": ("rounds", LAST, {"status": "sensor_fault"}),
    "agreement shares": ("plant", LAST, {"share": 0.9}),
    "hold": ("rounds", "round == 400 and node == 'w/6'", {"setpoint": 1.001}),
    "hold ok": ("rounds", "node == 'w/6' and status == 'degraded'", {"status": "ok"}),
    "durable": ("verdicts", ISOLATED, {"synced_round": 890}),
    "durable unsynced": ("verdicts", ISOLATED, {"synced_round": None}),
    "durable commits": ("rounds", "round > 600 and node == 'w/3'", {"committed": 1.0}),
    "caught": ("verdicts", ISOLATED + " and observer == 'w/2'", {"verdict": "suspect"}),
    "safe": ("plant", LAST, {"voltage": 1.06}),
}

UNTRUE = {  # the column, its table, its rows, what they become, and the complaint
    "share": ("plant", "round == 360 and node == 'w/3'", 0.3, "the currents do not add up"),
    "heard": ("rounds", "round == 320 and node == 'w/6'", 1, "heard what cannot have come"),
    "setpoint": ("plant", "round == 350 and node == 'w/9'", 1.0, "a stopped node's converter"),
}


@pytest.mark.parametrize("spoil", chosen(["range", "durable"], SPOILS))
def test_both_checkers_notice_a_spoiled_record(shell, sound, spoil):
    name, rows, values = SPOILS[spoil]

    def change(frame):
        frame.loc[frame.eval(rows), list(values)] = list(values.values())
        return frame

    folder, promise = shutil.copytree(sound, shell.folder / "run"), spoil.split()[0]
    rewrite(folder, name, change)
    assert any(text.startswith(f"{promise} (called held)") for text in check(folder, 0))
    verdict = json.loads(shell("verify", "run", "--json", expect=1).stdout)
    assert verdict["promises"][promise] == "broken"


def test_a_run_that_says_it_dropped_a_stream_of_lies_is_not_believed(shell, sound):
    folder = shutil.copytree(sound, shell.folder / "run")
    rewrite(folder, "verdicts", lambda f: f.query(f"not ({SPOILS['caught'][1]})"))
    rewrite(folder, "lies", lambda f: f.query("to != 'w/2'"))
    assert any(text.startswith("caught (called held)") for text in check(folder, 0))


@pytest.mark.parametrize("spoil", chosen(["share"], UNTRUE))
def test_a_run_that_departs_from_its_scenario_is_noticed(shell, sound, spoil):
    name, rows, value, words = UNTRUE[spoil]
    folder = shutil.copytree(sound, shell.folder / "run")
    rewrite(folder, name, lambda f: f.assign(**{spoil: f[spoil].mask(f.eval(rows), value)}))
    assert any(text.startswith(words) for text in check(folder, 0))


@pytest.mark.parametrize("name", chosen(["events"], ["rounds", "plant"]))
def test_missing_rows_are_inconclusive(shell, sound, name):
    rewrite(shutil.copytree(sound, shell.folder / "run"), name, lambda f: f[: len(f) * 9 // 10])
    assert "inconclusive" in shell("verify", "run", expect=3).stdout


@pytest.mark.parametrize("name", chosen(["links"], COLUMNS))
def test_a_missing_table_is_inconclusive(shell, sound, name):
    path = shutil.copytree(sound, shell.folder / "run") / f"{name}.parquet"
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert "Traceback" not in shell("verify", "run", expect=3).stderr


@pytest.mark.parametrize("offset", chosen([8400], [8192, 8230, 8300, None]))
def test_altered_evidence_is_noticed(shell, sound, offset):
    folder = shutil.copytree(sound, shell.folder / "run")
    store = folder / "state/w/2/store"
    data = bytearray(store.read_bytes() if offset else b"")
    if offset:
        data[offset] ^= 1
    store.write_bytes(data)
    assert any("the store of w/2 lacks" in text for text in check(folder, 0))
    assert "w/2" in shell("explain", "run", "w/0", expect=1).stdout
    shell(
        "verify", "run", expect=3 if offset else 1
    )  # a damaged file, or a sound one that lacks it
