"""Make the manual's pictures: ``python docs/pictures.py [watch] [report] [study]``.

It needs the installed package, the test group and Chromium. The first picture is of a live run that
is small enough for two cores.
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


def event(at, do, island, count=1, **keys):
    return {"at": at, "do": do, "island": island, "count": count, **keys}


FLEET = {
    "name": "skerries",
    "rounds": 3000,
    "network": {"loss": 0.05, "spike_rate": 0.01},
    "island": [{"name": "skerry", "count": 5, "controllers": 8, "degree": [3, 5]}],
    "event": [
        event(400, "load", "*", 4, scale=1.5),
        event(600, "hijack", "skerry-0", attack="constant", share=0.0),
        event(900, "hijack", "skerry-3", attack="spoof", voltage=0.02),
        event(1400, "sensor", "skerry-4", sensor="current", fault="dead"),
        event(1500, "load", "*", 4, scale=0.6),
    ],
}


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
    gridsieve.save(FLEET, scratch / "fleet.toml")
    words = ["-m", "gridsieve", "run", "fleet.toml", "--out", "live", "--watch", "--slowdown", "1"]
    with (
        browser_page(940) as page,
        subprocess.Popen(
            [sys.executable, *words], cwd=scratch, stderr=subprocess.PIPE, text=True
        ) as run,
    ):
        page.goto(run.stderr.readline().split()[-1])

        def at(seconds):
            clock = "parseFloat(document.getElementById('clock').textContent)"
            page.wait_for_function(f"() => {clock} >= {seconds}")

        page.get_by_title("skerry-2", exact=True).click()
        at(7)
        for node, action, seconds in (("skerry-2/6", "Pause", 11), ("skerry-2/3", "Hijack", 18)):
            page.locator("[name=node]").select_option(node)
            page.get_by_role("button", name=action).click()
            at(seconds)
        picture = page.screenshot()
        page.get_by_role("button", name="Stop and judge").click()
        page.get_by_text("Open the report").wait_for()
        run.communicate()
    if not gridsieve.open_run(scratch / "live").verdict.real_time:
        sys.exit("the run was not in real time; try again on an idle machine")
    save("watch", picture)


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
