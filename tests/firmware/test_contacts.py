"""Breakers' contacts, as a program is told them and as a rig reads them."""

import json
import sys

import pytest
from firmware_rigs import EXAMPLE, eventually

import gridsieve
from gridsieve.errors import InputError

LOGGER = """
import sys
log = open(sys.argv[1], "w", buffering=1)
log.write(input() + "\\n"); print("ready", flush=True)
for words in map(str.split, sys.stdin):
    print(*words, file=log)
    marks = [words[3], words[4], *"0" * int(words[8 + int(words[7])])] if sys.argv[2:] else []
    print(words[0], words[2], *marks, flush=True)
"""
ROW = {
    "name": "row",
    "buses": [{"name": name, "rating_kw": 40, "load_kw": 15} for name in "abcd"],
    "lines": [{"from": a, "to": b, "ohm": 0.05} for a, b in ("ab", "bc", "cd")],
    "links": [[a, b] for a in "abcd" for b in "abcd" if a < b],
}


def told(folder, screens, **keys):
    folder.mkdir()
    command = [sys.executable, "-c", LOGGER, str(folder / "log"), *(["screens"] if screens else [])]
    tables = {
        "rounds": 120,
        "control": {"policy": "average" if screens else "screened"},
        "island": [ROW],
        "program": [{"nodes": ["row/a"], "command": command, "screens": screens, **keys}],
        "event": [{"at": 80, "until": 100, "do": "line", "lines": [["row/b", "row/c"]]}],
    }
    gridsieve.run(gridsieve.build(tables), folder / "run", engine="virtual", report=False)
    return [line.split() for line in (folder / "log").read_text().splitlines()]


@pytest.mark.parametrize(("screens", "protocols"), [(False, "13"), (True, "24")])
def test_a_program_is_told_its_contacts_only_if_it_asks(tmp_path, screens, protocols):
    plain, wired = told(tmp_path / "plain", screens), told(tmp_path / "on", screens, contacts=True)
    assert plain[0][0] + wired[0][0] == protocols
    assert wired[0][1:] == [*plain[0][1:], "3", *"01", *"12", *"23"]
    assert [line[:-4] for line in wired[1:]] == plain[1:]
    opened = [int(line[0]) for line in wired[1:] if line[-4:] == [*"3010"]]
    assert opened == [*range(80, 100)]
    assert {"".join(line[-4:]) for line in wired[1:]} == {"3000", "3010"}


def with_registers(folder, *registers):
    text = (EXAMPLE / "rig.toml").read_text().rstrip().removesuffix("]")
    (folder / "rig.toml").write_text(text + "".join(f"{{ {one} }}," for one in registers) + "]\n")
    return folder / "rig.toml"


@pytest.mark.parametrize(
    ("second", "words"),
    [
        ('signal = "closed", bus = "b", to = "a"', "no line without a contact joins 'b' and 'a'"),
        ('signal = "open", bus = "a", to = "c"', "no line without a contact joins 'a' and 'c'"),
        ('signal = "open", bus = "c"', "to: missing"),
    ],
)
def test_a_rigs_contact_belongs_to_one_breaker(tmp_path, second, words):
    first = 'signal = "open", bus = "a", to = "b", address = 20'
    with pytest.raises(InputError, match=words):
        gridsieve.load(with_registers(tmp_path, first, f"{second}, address = 21"))


@pytest.mark.serial
def test_a_rig_that_is_split_by_hand_is_steered_and_judged_by_section(shell, bench, gateway):
    contact = 'signal = "open", table = "holding", bus = "{}", to = "{}", address = {}'
    with_registers(shell.folder, contact.format("b", "c", 6), contact.format("a", "e", 9))
    gateway.put(9, 1)
    with shell.start(*gateway.drive, "--set", "event=[]", "--rounds", 700) as process:
        eventually(lambda: len(bench.writes()) > 10)
        gateway.put(6, 1)
        summary = json.loads(process.communicate()[0])
    assert summary["status"] != "broken" and not summary["false_alarms"]
    run = gridsieve.open_run(shell.folder / "out")
    assert run.verdict.findings["agreement"].margins  # so it was judged
    is_open = run.frame("breakers").pivot(index="round", columns="line", values="open")
    assert [*is_open.iloc[0]] == [0, 0, 0, 0, 1] and [*is_open.iloc[-1]] == [0, 1, 0, 0, 1]
    last = run.frame("plant").groupby("node", observed=True).last()
    assert [*last.share] == pytest.approx(2 * [0.56] + 3 * [0.47], abs=0.02)
    assert [*last.voltage] == pytest.approx(5 * [1], abs=0.005)
