"""What the live page costs, and how old its picture is: ``time_watch.py ISLANDS [OPTION ...]``.

Each island has 16 controllers. It needs Chromium, and runs for about half a minute.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from playwright.sync_api import sync_playwright

FLEET = """rounds = 2000
[network]
loss = 0.05
[[island]]
name = "i"
count = {}
[[event]]
at = 900
do = "load"
island = "*"
count = 6
scale = 1.4
"""
# Notes the time and the round after each new picture has been painted.
OBSERVE = """() => {
  window.painted = [];
  const reading = document.querySelector(".side output");
  new MutationObserver(() => {
    const round = +reading.value.match(/round ([\\d,]+)/)[1].replace(",", "");
    requestAnimationFrame(() => setTimeout(() => painted.push([Date.now() / 1000, round])));
  }).observe(reading, { childList: true, characterData: true, subtree: true });
}"""


def cpu_s(processes):
    threads = (path for each in processes for path in Path(f"/proc/{each.pid}/task").iterdir())
    return sum(int((path / "schedstat").read_text().split()[0]) for path in threads) / 1e9


with tempfile.TemporaryDirectory() as home, sync_playwright() as driver:
    Path(home, "fleet.toml").write_text(FLEET.format(sys.argv[1]))
    command = [sys.executable, "-m", "gridsieve", "run", "fleet.toml", "--out", "r", "--watch"]
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with subprocess.Popen([*command, *sys.argv[2:]], cwd=home, text=True, **pipes) as run:
        browser = driver.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1480, "height": 1060})
        page.goto(run.stderr.readline().split()[-1])

        def used_by(seconds):
            clock = "parseFloat(document.getElementById('clock').textContent)"
            page.wait_for_function(f"() => {clock} >= {seconds}", polling=300, timeout=200_000)
            launcher = psutil.Process(run.pid)
            everyone = [launcher, *launcher.children(recursive=True)]
            server = [each for each in launcher.children() if "watch.server" in each.cmdline()[-1]]
            return np.array([cpu_s(server), cpu_s([launcher]), cpu_s(everyone), time.time()])

        before = used_by(3)
        page.evaluate(OBSERVE)
        server, launcher, whole, seconds = used_by(17) - before
        painted = np.array(page.evaluate("painted"))
        run.communicate()
    info = json.loads(Path(home, "r/run.json").read_text())
    missed = json.loads(Path(home, "r/summary.json").read_text())["missed_round_fraction"]

paces = info["paces"] or [{"round": 0, "seconds": 0, "slowdown": info["slowdown"]}]
due = []
for round in painted[:, 1]:
    pace = [each for each in paces if each["round"] <= round][-1]
    due.append(pace["seconds"] + (round - pace["round"]) * 0.01 * pace["slowdown"])
oldest = painted[1:, 0] - info["started_unix"] - due[:-1]  # just before the next picture
print(
    f"{sys.argv[1]} islands: exit {run.returncode},",
    f"slowdown {info['slowdown']:.2f}, missed {missed:.3%};",
    f"oldest picture, median, p99, max: {np.percentile(oldest, [50, 99, 100]).round(3)} s;",
    f"cores: server {server / seconds:.3f}, launcher {launcher / seconds:.3f},",
    f"all {whole / seconds:.2f}; server adds {server / (whole - server):.1%}",
)
