"""The manual's commands work as written.

On the pages that are followed, each line of an `sh` block and each `python` block is run. A line
ends with status 0 unless its comment says `exits N`. A `text` block has lines of what it printed.
Only `--seeds` is cut down. On every page, the commands' options must at least exist.
"""

import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from docs import generate
from gridsieve import cli

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("README.md"), *ROOT.glob("docs/*.md")])
FOLLOWED = [
    "api",
    "baselines",
    "commands",
    "custom-plant",
    "incident",
    "own-grid",
    "stepping",
    "study",
    "sweeps",
]
FOLLOWED_LIVE = [pytest.param(name, marks=pytest.mark.serial) for name in ("tutorial", "replay")]


def blocks(page: Path) -> list[tuple[str, str]]:
    return re.findall(r"^```(\w*)\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL)


def lines(block: str) -> list[str]:
    return [line for line in block.replace("\\\n", " ").splitlines() if line.strip()]


@pytest.mark.parametrize("name", FOLLOWED + FOLLOWED_LIVE)
def test_following_the_page(name, shell):
    shutil.copytree(ROOT / "examples", shell.folder / "examples")
    found = blocks(ROOT / f"docs/{name}.md")
    assert {"sh", "python"} & {kind for kind, _ in found}
    printed = ""
    for kind, block in found:
        for line in lines(block) if kind == "sh" else []:
            program, *words = shlex.split(re.sub(r"--seeds \d+", "--seeds 2", line), comments=True)
            if program == "cc":
                subprocess.run([program, *words], cwd=shell.folder, check=True)
                continue
            assert program == "gridsieve", line
            status = line.partition("# exits ")[2][:1]
            printed = shell(*words, expect=int(status or 0)).stdout
        if kind == "text":
            assert set(lines(block)) <= set(printed.splitlines()), printed
    script = "\n".join(block for kind, block in found if kind == "python")
    subprocess.run([sys.executable, "-c", script], cwd=shell.folder, check=True)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_command_and_option_on_the_page_exists(page):
    text = page.read_text().replace("\\\n", " ")
    for name, rest in re.findall(r"(?:^|[`/$] *)gridsieve ([a-z]+)\b([^`#|\n]*)", text, re.M):
        if rest.strip().startswith("-") or " --" in rest:
            known = {flag for param in cli.gridsieve.commands[name].params for flag in param.opts}
            known |= {flag.replace("--", "--no-") for flag in ("--report", "--figures")}
            assert set(re.findall(r"(?<!\S)--[a-z-]+", rest)) <= known | {"--help"}, name + rest


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_link_on_the_page_leads_somewhere(page):
    for target in re.findall(r"\]\((?!https?:)([^)]+)", page.read_text()):
        file, _, anchor = target.partition("#")
        path = page.parent / (file or page.name)
        assert path.exists(), target
        if anchor:
            headings = re.findall(r"^#+ (.*)", path.read_text().lower(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", h).replace(" ", "-") for h in headings], target


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_generated_tables_are_up_to_date(page):
    assert page.read_text() == generate.fresh(page.read_text()), "run docs/generate.py"
