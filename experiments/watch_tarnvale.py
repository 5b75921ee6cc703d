"""On live Tarnvale: hijack, read the evidence, reinstate and stop. Then repeat it virtually."""

import shutil
import subprocess
import sys
import tempfile

from playwright.sync_api import sync_playwright

import gridsieve

NODE = "skerry-12/3"


def isolations(run):
    rows = run.frame("verdicts").query("verdict == 'hijacked'")
    return set(zip(rows.observer, rows.subject, strict=True))


with tempfile.TemporaryDirectory() as out, sync_playwright() as driver:
    command = [sys.executable, "-m", "gridsieve", "run", "tarnvale", "--watch", "--open-ended"]
    pipes = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with subprocess.Popen([*command, "--out", out], text=True, **pipes) as run:
        page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(120_000)
        page.goto(run.stderr.readline().split()[-1])
        page.get_by_title("skerry-12", exact=True).click()
        page.locator("#feed .hijacked").first.wait_for()  # start-up is over
        page.locator("[name=node]").select_option(NODE)
        page.get_by_role("button", name="Hijack").click()
        page.locator("#feed .hijacked", has_text=NODE).click()
        page.get_by_text("The proof was redone").wait_for()
        page.get_by_role("button", name="Close").click()
        page.get_by_role("button", name="Reinstate").click()
        page.locator("#feed .trusted", has_text=NODE).wait_for()
        page.wait_for_function(
            "() => parseFloat(document.querySelector('#clock').textContent) > 12"
        )
        page.get_by_role("button", name="Stop and judge").click()
        page.get_by_text("Open the report").wait_for()
        run.communicate()
    live = gridsieve.open_run(out)
    scenario = gridsieve.load(f"{out}/scenario.toml", rounds=live.verdict.rounds_run)
    again = gridsieve.run(scenario, engine="virtual")
    print(
        f"{page.inner_text('h1')}; exit {run.returncode}, slowdown {live.verdict.slowdown:.2f};",
        f"same promises: {again.verdict.promises == live.verdict.promises};",
        f"{len(isolations(live))} isolations, differing: {isolations(live) ^ isolations(again)}",
    )
