"""The examples of the page on plug-ins do what it says, on both engines."""

import re
import shlex
from functools import reduce
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from control_rig import Rig

PAGE = (Path(__file__).parents[2] / "docs/plugins.md").read_text()
FILES = re.findall(r"^```(?:python|toml)\n# (\S+)\n(.*?)^```", PAGE, re.M | re.S)
COMMANDS = [shlex.split(line) for line in re.findall(r"^gridsieve (.*)", PAGE, re.M)]


def doubts(run):
    """What the honest nodes ever held of anybody, timing aside."""
    (liar,) = pq.read_table(run / "events.parquet")["node"].to_pylist()
    return {
        f"{'the liar' if row['subject'] == liar else row['subject']} is {row['verdict']}"
        for row in pq.read_table(run / "verdicts.parquet").to_pylist()
        if row["observer"] != liar and row["verdict"] not in ("trusted", "stale")
    }


@pytest.mark.parametrize("engine", ["virtual", pytest.param("live", marks=pytest.mark.serial)])
def test_following_the_page(engine, shell):
    assert len(FILES) == len(re.findall("^```(?:python|toml)", PAGE, re.M))
    for name, text in FILES:
        (shell.folder / name).write_text(text)
    for words in COMMANDS:
        shell(*(engine if word == "virtual" else word for word in words))

    assert doubts(shell.folder / "runs/nudge") == set()
    assert doubts(shell.folder / "runs/tight") == {"the liar is suspect"}
    scores = pq.read_table(shell.folder / "runs/tight/scores.parquet").to_pandas()
    assert scores.groupby("subject", observed=True).value.max().idxmax() == "isle/2"
    syncing = {"the liar is suspect"} if engine == "live" else set()  # a real disk may take a round
    assert doubts(shell.folder / "runs/median") - syncing == {"the liar is hijacked"}


@pytest.mark.parametrize("name", ["own", "neighbor", "message", "site"])
def test_a_policy_sees_all_that_the_page_lists(name):
    controller = Rig().settle()["a"].controller
    own, neighbor = controller.own, controller.own.neighbors[0]
    seen = {"own": own, "neighbor": neighbor, "message": neighbor.message, "site": controller.site}
    table = PAGE.partition(f"| `{name}.` | is |\n")[2].partition("\n\n")[0]
    paths = [
        path for row in table.splitlines() for path in re.findall(r"`([\w.]+)", row.split("|")[1])
    ]
    assert paths
    for path in paths:
        reduce(getattr, path.split("."), seen[name])
