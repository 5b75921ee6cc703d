"""The live page, on a real run: in a browser, and from clients that must be turned away."""

import json
import signal
import socket
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from urllib.parse import urlsplit

import psutil
import pytest
from machine_share import LOOPBACKS, free_port
from playwright.sync_api import expect
from processes import alive

import gridsieve

pytestmark = pytest.mark.serial

FLEET = '[[island]]\nname = "i"\ncount = 2\ncontrollers = 5\ndegree = [3, 4]\n'
HIJACK = '{ do = "hijack", nodes = ["i-1/2"], attack = "%s", share = 0.2 }'


@contextmanager
def watched(shell, out="r", *more, fleet=FLEET):
    (shell.folder / "fleet.toml").write_text(fleet)
    with shell.start(
        "run", "fleet.toml", "--out", out, "--watch", "--open-ended", *more
    ) as process:
        try:
            words, _, address = process.stderr.readline().strip().rpartition(" ")
            assert words == "Watch at"
            yield process, address
        finally:
            process.kill()


def test_a_user_hijacks_a_node_reads_the_evidence_reinstates_it_and_stops(shell, browser):
    expect.set_options(timeout=30_000)
    page, noise = browser.new_page(), []
    for event in ("console", "pageerror"):
        page.on(event, lambda what: noise.append(str(what)))
    with watched(shell) as (process, address):
        page.on("request", lambda asked: "127.0.0.1" in asked.url or noise.append(asked.url))
        page.goto(address)
        page.locator(".tile", has_text="i-1").click()
        expect(page.locator("#viewer")).to_have_attribute("data-island", "i-1")
        page.locator(".ring path[aria-label*='node: i-1/2']").first.click()
        page.get_by_role("button", name="Hijack").click()
        expect(page.locator("#isolated")).to_have_text("1")
        expect(page.locator(".ring .role-mark path[stroke='#d92d3e']").first).to_be_attached()

        page.locator("#feed .hijacked").click()
        expect(page.locator("dialog pre")).to_contain_text("The proof was redone")
        page.get_by_role("button", name="Close").click()
        page.get_by_role("button", name="Reinstate").click()
        expect(page.locator("#feed")).to_contain_text("no longer isolated")
        expect(page.locator("#isolated")).to_have_text("0")

        page.get_by_role("button", name="Stop and judge").click()
        expect(page.locator("h1")).to_contain_text("No promise broke")
        with page.expect_popup() as report:
            page.get_by_text("Open the report").click()
        expect(report.value.locator("#viewer")).to_have_attribute("data-island", "i-1")
        assert process.wait(30) == 0
    assert noise == []

    live = gridsieve.open_run(shell.folder / "r")
    again = gridsieve.run(shell.folder / "r/scenario.toml", engine="virtual", workers=1)
    long = "kind == 'slow_sync' and not until - round <= 10"
    stalls = live.frame("faults").query(long).drop_duplicates(["round", "until"])
    repeated = ["hijack", "reinstate", *["disk"] * len(stalls)]  # the machine's own disk may stall
    assert [event.do for event in again.scenario.events] == repeated
    assert again.verdict.promises == live.verdict.promises and again.verdict.exit_code == 0
    assert isolations(again) == isolations(live) != set()


HOST_0_LISTENS_LAST = """
import time
from gridsieve.engine.live.operator import OperatorServer
def late(self, folder, out=None, open=OperatorServer.open):
    if not folder.name.startswith("host-"):
        time.sleep(1)
    return open(self, folder, out)
OperatorServer.open = late
"""


@pytest.mark.parametrize("patch", ["", HOST_0_LISTENS_LAST], ids=["as it comes", "guests first"])
def test_an_island_of_another_host_is_drawn_though_its_log_stays_there(
    shell, browser, monkeypatch, patch
):
    (shell.folder / "sitecustomize.py").write_text(patch)
    monkeypatch.setenv("PYTHONPATH", str(shell.folder))
    expect.set_options(timeout=30_000)
    monkeypatch.setenv("GRIDSIEVE_SECRET", "a secret for the tests alone")
    hosts, page = ("--hosts", ",".join(LOOPBACKS), "--port", free_port()), browser.new_page()
    with watched(shell, "r", *hosts, "--no-report", "--slowdown", 2) as (process, address):
        try:
            page.goto(address)
            page.locator(".tile", has_text="i-1").click()
            expect(page.locator("#stop")).to_be_enabled()
            shell("inject", "r", HIJACK % "offset")
            expect(page.locator("#isolated")).to_have_text("1")

            def has_curves(answer):
                island = answer.json()["fleet"]["island"]
                return island["name"] == "i-1" and len(island["rows"]["voltage"]) >= 5

            page.wait_for_event("response", has_curves)
            page.locator("#feed .hijacked").click()
            expect(page.locator("dialog pre")).to_contain_text("The proof was redone")
            said = shell("explain", "r", "i-1/2", expect=3).stdout
            assert "The proof was redone" in said and "by 0 of" not in said
        finally:
            family = psutil.Process(process.pid).children(recursive=True)
            process.send_signal(signal.SIGINT)  # after any other, the other hosts would run on
            process.wait(60)
    assert not alive(psutil.wait_procs(family, 5)[1])


def test_an_injection_names_the_hosts_that_did_not_answer(shell, monkeypatch):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "a secret for the tests alone")
    hosts = "--hosts", ",".join(LOOPBACKS), "--port", free_port(), "--no-report"
    words = "run", "fleet.toml", "--out", "r", "--open-ended", *hosts, "--host-index"
    with watched(shell, "r", *hosts, "--host-index", 0) as (process, address), ExitStack() as exits:
        guests = [exits.enter_context(shell.start(*words, index)) for index in (1, 2)]
        for guest in guests:
            exits.callback(guest.kill)
        for one in process, *guests:
            assert any("started" in line for line in one.stderr)
        guests[0].kill()
        guests[0].wait()
        place = urlsplit(address)
        with closing(HTTPConnection(place.netloc, timeout=30)) as connection:
            token = {"Authorization": f"Bearer {place.fragment}"}
            connection.request("POST", "/inject", HIJACK % "offset", token)
            answer = connection.getresponse()
            said = answer.read().decode()
            connection.request("GET", "/news", headers=token)
            advice = json.load(connection.getresponse())["recovery"]
    assert answer.status == 202  # which the page shows as a warning
    assert "may run on" in advice and "gridsieve stop" in advice
    assert f"gather {shell.folder / 'r'} --hosts {hosts[1]} " in advice
    assert said.startswith("hijack in round") and said.endswith("that did not answer: 1")


def isolations(run):
    rows = run.frame("verdicts").query("verdict == 'hijacked'")
    return set(zip(rows.observer, rows.subject, strict=True))


def test_only_the_token_from_the_pages_own_origin_reaches_the_run(shell):
    (shell.folder / "mine.py").write_text("open('was-run', 'w')")
    with watched(shell) as (process, address):
        place = urlsplit(address)
        own = {"Authorization": f"Bearer {place.fragment}", "Origin": f"http://{place.netloc}"}

        def ask(path, body=None, **headers):
            with closing(HTTPConnection(place.netloc, timeout=30)) as connection:
                connection.request("GET" if body is None else "POST", path, body, own | headers)
                answer = connection.getresponse()
                return answer.status, answer.read().decode()

        def wait_for(round):
            news = {"version": ""}
            while news.get("fleet", {}).get("round", 0) < round:
                news = json.loads(ask(f"/news?after={news['version']}")[1])
            return news["fleet"]["round"]

        assert place.hostname == "127.0.0.1" and place.fragment not in ask("/")[1]
        wait_for(1)
        for path, body in (("/inject", HIJACK % "offset"), ("/stop", ""), ("/news", None)):
            assert ask(path, body, Authorization="Bearer guess")[0] == 401
            assert ask(path, body, Origin="http://other.invalid")[0] == 403
            assert ask(path, body, Host="other.invalid", Origin="http://other.invalid")[0] == 400
        for event, words in (
            (HIJACK % f"{shell.folder}/mine.py:Mine", "unknown attack"),
            (HIJACK % "ofset", "did you mean 'offset'"),
            ("{ do = ", "TOML"),
            ("#" * 100_000, "at most"),
        ):
            status, text = ask("/inject", event)
            assert status == 400 and words in text, text

        # A client that asks for much and reads nothing holds up neither the run nor other pages.
        with socket.create_connection((place.hostname, place.port)) as stalled:
            stalled.sendall(f"GET / HTTP/1.1\r\nHost: {place.netloc}\r\n\r\n".encode() * 50)
            wait_for(wait_for(1) + 200)
            assert ask("/stop", "")[0] == 200
            assert process.wait(60) == 0
    assert gridsieve.open_run(shell.folder / "r").scenario.events == []
    assert not (shell.folder / "was-run").exists()
