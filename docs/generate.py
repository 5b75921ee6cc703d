"""Rewrite the manual's tables that come from the code: ``python docs/generate.py``.

A table stands between ``<!-- NAME -->`` and ``<!-- end -->``. A test keeps each up to date.
"""

import re
from pathlib import Path

import click

from gridsieve import cli

DOCS = Path(__file__).parent


def table(headings, rows):
    lines = [headings, ["---"] * len(headings), *rows]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def commands():
    rows = []
    for name, command in cli.gridsieve.commands.items():
        arguments = [each for each in command.params if isinstance(each, click.Argument)]
        usage = " ".join([name, *(each.make_metavar(click.Context(command)) for each in arguments)])
        summary = re.split(r"(?<=\.)\s", command.help)[0]
        rows.append(["`" + usage.replace("|", r"\|") + "`", summary])
    return table(["command", "does"], rows)


def free_parameters():
    """The name, value and origin of each."""
    source = (Path(__file__).parents[1] / "src/gridsieve/control/params.py").read_text()
    section = source.partition("# Free.")[2].partition("# Derived.")[0]
    found = re.findall(r'^(\w+): Final = (\S+)\n"""(.*?)"""', section, re.M | re.S)
    return [[f"`{name}`", value, " ".join(origin.split())] for name, value, origin in found]


def parameters():
    """Those that the law's equations name."""
    law = (DOCS / "controller.md").read_text().partition("<!-- parameters -->")[0]
    named = [row for row in free_parameters() if row[0].strip("`") in law]
    return table(["parameter", "value", "origin"], named)


TABLES = {make.__name__: make for make in (commands, parameters)}


def fresh(text):
    pattern = rf"(<!-- ({'|'.join(TABLES)}) -->\n).*?(<!-- end -->)"
    return re.sub(pattern, lambda at: f"{at[1]}\n{TABLES[at[2]]()}\n{at[3]}", text, flags=re.S)


if __name__ == "__main__":
    for page in DOCS.glob("*.md"):
        page.write_text(fresh(page.read_text()))
