"""A sound run with one thing spoiled. Each check must be able to fail, here and in the judge."""

import json
import re
import shutil
from hashlib import sha256

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from outside_check import check
from outside_folder import COLUMNS
from outside_rigs import VIRTUAL, running


@pytest.fixture(scope="module")
def sound(module_shell):
    with running(module_shell, "eventful", *VIRTUAL) as run:
        assert run.wrong() == []
    assert set(run.read("summary")["promises"].values()) == {"held"}
    return run.path


def reseal(folder) -> None:
    """Write the manifest anew, as if the run itself had made these files."""
    manifest = folder / "manifest.sha256"
    *lines, last = manifest.read_text().splitlines(keepends=True)
    listed = {folder / line[66:].split("/")[0].strip() for line in lines}
    files = sorted(file for top in listed for file in (top, *top.rglob("*")) if file.is_file())
    text = "".join(
        f"{sha256(f.read_bytes()).hexdigest()}  {f.relative_to(folder)}\n" for f in files
    )
    manifest.write_text(text + re.sub("[0-9a-f]{64}", sha256(text.encode()).hexdigest(), last))


def rewrite(folder, name, change) -> None:
    path = folder / f"{name}.parquet"
    table = pq.read_table(path)
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    frame = change(table.to_pandas())
    pq.write_table(pa.Table.from_pandas(frame, table.schema, preserve_index=False), path)
    reseal(folder)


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


def both_notice(shell, folder, promise, name, rows, values):
    def change(frame):
        frame.loc[frame.eval(rows), list(values)] = list(values.values())
        return frame

    rewrite(folder, name, change)
    assert any(text.startswith(f"{promise} (called held)") for text in check(folder, 0))
    verdict = json.loads(shell("verify", "run", "--json", expect=1).stdout)
    assert verdict["promises"][promise] == "broken"


@pytest.mark.parametrize("spoil", SPOILS)
def test_both_checkers_notice_a_spoiled_record(shell, sound, spoil):
    folder = shutil.copytree(sound, shell.folder / "run")
    both_notice(shell, folder, spoil.split()[0], *SPOILS[spoil])


SPLIT_SPOILS = {  # the scenario, and the rest as above
    "agreement": ("split-liar", "plant", "round == 600 and node == 'w/4'", {"share": 0.7}),
    "agreement lit": ("split-dead-board", "rounds", "status == 'dark'", {"status": "ok"}),
    "caught": ("split-dead-contact", "verdicts", "verdict == 'faulty'", {"verdict": "suspect"}),
    "safe": ("split-dead-spur", "buses", "round == 600 and bus == 'w/7'", {"voltage": 0.9}),
}


@pytest.mark.parametrize("spoil", SPLIT_SPOILS)
def test_and_one_of_a_split_island(shell, spoil):
    scenario, *spoiled = SPLIT_SPOILS[spoil]
    with running(shell, scenario, *VIRTUAL) as run:
        assert run.wrong() == []
    both_notice(shell, run.path, spoil.split()[0], *spoiled)


@pytest.mark.parametrize(("rounds", "status"), [(20, "held"), (21, "broken")])
def test_both_checkers_stop_a_deadline_for_a_gap_and_go_on(shell, rounds, status):
    with running(shell, "interrupted-liar", *VIRTUAL) as run:
        assert run.wrong() == []

    def late(frame):
        rows = frame.eval(f"{ISOLATED} and observer == 'w/2'")
        moved = frame[rows].assign(round=250 + rounds, synced_round=250 + rounds)
        frame.loc[rows, "verdict"] = "suspect"
        return pd.concat([frame, moved])

    rewrite(run.path, "verdicts", late)
    assert any(text.startswith("caught") for text in check(run.path)) == (status == "broken")
    verdict = json.loads(shell("verify", run.path, "--json", expect=int(rounds > 20)).stdout)
    assert verdict["promises"]["caught"] == status


def test_a_run_that_says_it_dropped_a_stream_of_lies_is_not_believed(shell, sound):
    folder = shutil.copytree(sound, shell.folder / "run")
    rewrite(folder, "verdicts", lambda f: f.query(f"not ({SPOILS['caught'][1]})"))
    rewrite(folder, "lies", lambda f: f.query("to != 'w/2'"))
    assert any(text.startswith("caught (called held)") for text in check(folder, 0))


@pytest.mark.parametrize("spoil", UNTRUE)
def test_a_run_that_departs_from_its_scenario_is_noticed(shell, sound, spoil):
    name, rows, value, words = UNTRUE[spoil]
    folder = shutil.copytree(sound, shell.folder / "run")
    rewrite(folder, name, lambda f: f.assign(**{spoil: f[spoil].mask(f.eval(rows), value)}))
    assert any(text.startswith(words) for text in check(folder, 0))


@pytest.mark.parametrize(
    ("channel", "table", "column", "value", "complaint"),
    [
        ("sensor", "plant", "sensed_share", 0.5, "the sensor of ring/3 is not as"),
        ("actuator", "plant", "setpoint", 1.02, "the actuator of ring/3 is not as"),
        ("link", "verdicts", "verdict", "trusted", "trusts a tapped link"),
        ("link", "verdicts", "verdict", "hijacked", "an honest node is hijacked"),
    ],
)
def test_so_is_one_under_false_data(shell, channel, table, column, value, complaint):
    shell("run", "four-bus", f"--set=event.1.channel={channel}", "--out=r", "--no-report", *VIRTUAL)
    folder = shell.folder / "r"
    assert check(folder) == []

    def change(frame):
        frame.loc[frame["round"] >= 600, column] = value
        return frame

    rewrite(folder, table, change)
    assert any(complaint in text for text in check(folder))


@pytest.mark.parametrize("name", ["rounds", "plant", "events"])
def test_missing_rows_are_inconclusive(shell, sound, name):
    rewrite(shutil.copytree(sound, shell.folder / "run"), name, lambda f: f[: len(f) * 9 // 10])
    assert "inconclusive" in shell("verify", "run", expect=3).stdout


@pytest.mark.parametrize("name", COLUMNS)
def test_a_missing_table_is_inconclusive(shell, sound, name):
    path = shutil.copytree(sound, shell.folder / "run") / f"{name}.parquet"
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert "Traceback" not in shell("verify", "run", expect=3).stderr


@pytest.mark.parametrize("offset", [8192, 8230, 8300, None])
def test_altered_evidence_is_noticed(shell, sound, offset):
    folder = shutil.copytree(sound, shell.folder / "run")
    store = folder / "state/w/2/store"
    data = bytearray(store.read_bytes() if offset else b"")
    if offset:
        data[offset] ^= 1
    store.write_bytes(data)
    assert any("the store of w/2 lacks" in text for text in check(folder, 0))
    assert "w/2" in shell("explain", "run", "w/0", expect=1).stdout
    assert "w/2" in shell("verify", "run", expect=3).stdout
    reseal(folder)
    shell("verify", "run", expect=3 if offset else 1)  # a damaged page, or none at all


def test_rows_that_outlive_their_verdicts_are_left_out_only_under_a_lost_fault(sound, shell):
    folder = shutil.copytree(sound, shell.folder / "lossy")
    rewrite(folder, "verdicts", lambda rows: rows.query("observer != 'w/3' or round > 100"))
    assert any(text.startswith("hold") for text in check(folder))
    lost = {"round": 0, "node": "w/3", "kind": "lost", "detail": "records"}
    schema = pq.read_schema(folder / "faults.parquet")
    pq.write_table(pa.Table.from_pylist([lost], schema), folder / "faults.parquet")
    reseal(folder)
    (folder / "summary.json").write_text(shell("verify", folder, "--json").stdout)
    assert check(folder) == []


def test_an_order_that_reached_some_nodes_late_lost_no_isolation(shell):
    with running(shell, "every-kind", *VIRTUAL) as run:
        assert run.wrong() == []
    rewrite(
        run.path,
        "events",
        lambda rows: rows.assign(round=rows["round"] + 20 * (rows.do == "reinstate")),
    )
    assert [text for text in check(run.path) if "lost its isolation" in text] == []


def test_a_node_may_restart_without_a_setpoint_only_while_its_plant_is_away(sound, shell):
    def objects():
        return any("begins from another setpoint" in text for text in check(folder))

    def blank(rows):
        rows.loc[rows.eval("round == 420 and node == 'w/1'"), "setpoint"] = float("nan")
        return rows

    folder = shutil.copytree(sound, shell.folder / "plantless")
    rewrite(folder, "rounds", blank)
    assert objects()
    away = {"round": 410, "until": 430, "node": "w/1", "kind": "no_plant", "detail": ""}
    schema = pq.read_schema(folder / "faults.parquet")
    pq.write_table(pa.Table.from_pylist([away], schema), folder / "faults.parquet")
    reseal(folder)
    assert not objects()
