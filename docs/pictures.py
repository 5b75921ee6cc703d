"""Make the manual's pictures: ``python docs/pictures.py [watch] [report] [study]``.

It needs the installed package, the test group and Chromium. The first picture runs Tarnvale live.
"""

import io
import json
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

from PIL import Image
from playwright.sync_api import sync_playwright

import gridsieve

DOCS = Path(__file__).parent


def save(name, *images):
    """Side by side, in few colors, to keep the repository small."""
    parts = [Image.open(io.BytesIO(image)).convert("RGB") for image in images]
    size = sum(part.width for part in parts), max(part.height for part in parts)
    whole, left = Image.new("RGB", size, "white"), 0
    for part in parts:
        whole.paste(part, (left, 0))
        left += part.width
    whole.quantize(256, Image.Quantize.MAXCOVERAGE, kmeans=2, dither=Image.Dither.NONE).save(
        DOCS / f"{name}.png", optimize=True
    )


@contextmanager
def browser_page(height):
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1480, "height": height})
        page.set_default_timeout(120_000)
        yield page


def watch(scratch):
    command = [sys.executable, "-m", "gridsieve", "run", "tarnvale", "--out", scratch / "live"]
    with (
        subprocess.Popen([*command, "--watch"], stderr=subprocess.PIPE, text=True) as run,
        browser_page(1060) as page,
    ):
        page.goto(run.stderr.readline().split()[-1])

        def at(seconds):
            clock = "parseFloat(document.getElementById('clock').textContent)"
            page.wait_for_function(f"() => {clock} >= {seconds}")

        page.get_by_title("skerry-12", exact=True).click()
        at(7)
        for node, action, seconds in (("skerry-12/9", "Pause", 11), ("skerry-12/3", "Hijack", 18)):
            page.locator("[name=node]").select_option(node)
            page.get_by_role("button", name=action).click()
            at(seconds)
        save("watch", page.screenshot())
        page.get_by_role("button", name="Stop and judge").click()
        page.get_by_text("Open the report").wait_for()
        run.communicate()


def report(scratch):
    run = gridsieve.run("gauntlet", scratch / "gauntlet", engine="virtual")
    with browser_page(1640) as page:
        page.goto((run.folder / "report.html").as_uri())
        page.wait_for_selector("#viewer[data-island]")
        save("report", page.screenshot())


def study(scratch):
    names = {}
    for cell in json.loads((DOCS.parent / "examples/study.ipynb").read_text())["cells"]:
        if cell["cell_type"] == "code":
            exec("".join(cell["source"]), names)
    figures = (names["study"].figure(name) for name in ("roc", "confusion"))
    save("study", *(figure.save(scratch / "one.png").read_bytes() for figure in figures))


if __name__ == "__main__":
    for picture in (watch, report, study):
        if picture.__name__ in sys.argv[1:] or not sys.argv[1:]:
            with tempfile.TemporaryDirectory() as folder:
                picture(Path(folder))
