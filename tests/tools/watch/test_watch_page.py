"""The live page in a browser, when its run, its connection or its user does the unusual."""

import re
import signal

import pytest
from machine_share import LOOPBACKS, free_port
from playwright.sync_api import expect
from test_watch_live import FLEET, watched

import gridsieve
from gridsieve.engine.live import operator
from gridsieve.scenario import read_resolved

pytestmark = pytest.mark.serial


@pytest.fixture
def tabs(browser):
    expect.set_options(timeout=20_000)
    context = browser.new_context()
    yield context
    context.close()


def opened(tabs, address, node="i-0/2"):
    page = tabs.new_page()
    page.goto(address)
    expect(page.locator("h1")).to_have_text("Live")
    page.locator("[name=node]").select_option(node)
    return page


def test_a_run_that_is_frozen_out_of_reach_or_dead_is_not_live(shell, tabs):
    with watched(shell) as (process, address):
        page = opened(tabs, address)
        for lose, regain in (
            (lambda: tabs.set_offline(True), lambda: tabs.set_offline(False)),
            (
                lambda: process.send_signal(signal.SIGSTOP),
                lambda: process.send_signal(signal.SIGCONT),
            ),
            (process.kill, None),
        ):
            lose()
            expect(page.locator("h1")).to_have_text("Not connected")
            expect(page.get_by_role("button", name="Hijack")).to_be_disabled()
            if regain:
                regain()
                expect(page.locator("h1")).to_have_text("Live")
                expect(page.locator("#stop")).to_be_enabled()
        expect(page.locator("#lines")).to_contain_text(f"gridsieve gather {shell.folder / 'r'}")


def test_nothing_can_be_ordered_before_the_first_round(shell, tabs):
    tabs.add_init_script(
        """const json = Response.prototype.json;
        Response.prototype.json = async function () {
          const news = await json.call(this);
          if (news.fleet && !window.started) news.fleet.round = 0;
          return news;
        };"""
    )
    with watched(shell) as (_, address):
        page = tabs.new_page()
        page.goto(address)
        page.locator("[name=node]").select_option("i-0/2")
        expect(page.locator("#target")).to_have_text("i-0/2")
        expect(page.locator("h1")).to_have_text("Starting")
        buttons = [page.get_by_role("button", name=name) for name in ("Hijack", "Inject", "Stop")]
        assert not any(button.is_enabled() for button in buttons)
        page.evaluate("window.started = true")
        for button in buttons:
            expect(button).to_be_enabled()


def test_only_what_the_user_asked_for_is_injected(shell, tabs):
    with watched(shell) as (process, address):
        page = opened(tabs, address)
        page.get_by_role("button", name="Hijack").dblclick(delay=80)
        expect(page.locator("#isolated")).to_have_text("1")
        page.locator("[name=node]").select_option("i-0/3")
        page.locator("[name=scale]").press("Enter")
        page.locator("[name=scale]").fill("")
        page.get_by_role("button", name="Set load").click()
        page.locator("[name=seconds]").fill("0.1")
        page.get_by_role("button", name="Pause").click()
        expect(page.locator("#answer")).to_contain_text("pause in round")
        expect(page.locator("#feed")).to_contain_text("pause")
        operator.stop(shell.folder / "r")
        process.wait(60)
    hijack, pause = read_resolved(shell.folder / "r" / "scenario.toml").events
    assert (hijack.do, pause.do, pause.until - pause.at) == ("hijack", "pause", 10)


def test_a_line_of_the_feed_outlasts_the_news(shell, tabs):
    with watched(shell) as (_, address):
        page = opened(tabs, address)
        page.get_by_role("button", name="Hijack").click()
        line = page.locator("#feed .hijacked").element_handle()
        operator.inject(shell.folder / "r", {"do": "load", "nodes": ["i-1/0"], "scale": 1.1})
        expect(page.locator("#feed")).to_contain_text("load")
        assert line.evaluate("line => line.isConnected")


def test_the_keyboard_opens_the_proof_of_the_isolation_that_it_is_on(shell, tabs):
    with watched(shell) as (_, address):
        page = opened(tabs, address)
        for button, isolated in (("Hijack", "1"), ("Reinstate", "0"), ("Hijack", "1")):
            page.get_by_role("button", name=button).click()
            expect(page.locator("#isolated")).to_have_text(isolated)
        lines = page.locator("#feed .hijacked")
        expect(lines).to_have_count(2)
        rounds = []
        for line in lines.all():  # the newest first
            line.press("Enter")
            expect(page.locator("dialog pre")).to_contain_text("The proof was redone")
            text = page.locator("dialog pre").inner_text()
            rounds.append(int(re.search(r"round (\d+)", text)[1]))
            page.keyboard.press("Escape")
    assert rounds[0] > rounds[1]


def test_a_slow_tab_gets_the_verdict_and_then_the_next_run(shell, tabs):
    port = "--watch-port", free_port()
    with watched(shell, "r", *port) as (process, address):
        quick, slow = opened(tabs, address), opened(tabs, address)
        slow.evaluate(
            """() => {
              const plain = fetch;
              const late = () => new Promise((resolve) => setTimeout(resolve, 900));
              window.fetch = (...asked) => late().then(() => plain(...asked));
            }"""
        )
        quick.locator("#stop").click()
        for page in (quick, slow):
            expect(page.locator("#promises .pill")).to_have_count(7)
            expect(page.locator("#report")).to_be_visible()
            expect(page.locator(".tile").first).to_be_disabled()
        process.wait(60)
    with watched(shell, "next", *port) as (_, address):
        slow.goto(address)
        expect(slow.locator("h1")).to_have_text("Live")


def test_a_tile_with_a_long_name_shows_that_its_nodes_are_down(shell, tabs):
    name = "a-name-of-19-letters"
    crash = f'[[event]]\nat = 5\ndo = "crash"\nnodes = ["{name}-1/0"]\n'
    with watched(shell, fleet=FLEET.replace('"i"', f'"{name}"') + crash) as (_, address):
        tile = opened(tabs, address, f"{name}-0/2").locator(".tile").last
        expect(words := tile.locator("small")).to_have_text("1 silent")
        assert words.evaluate("it => it.clientWidth > 20 && it.scrollWidth <= it.clientWidth")
        edge = tile.evaluate("it => getComputedStyle(it).getPropertyValue('--edge')")
        _, green, blue = bytes.fromhex(edge[1:])
        assert green <= blue


def test_find_takes_a_part_of_a_name_and_says_if_there_is_none(shell, tabs):
    with watched(shell) as (_, address):
        page = opened(tabs, address)
        (find := page.locator("#find")).evaluate("it => it.hidden = false")
        find.fill("nowhere")
        find.press("Enter")
        assert "No island" in find.evaluate("it => it.validationMessage")
        find.fill("-1")
        find.press("Enter")
        expect(page.locator("#viewer")).to_have_attribute("data-island", "i-1")


def test_evidence_for_a_round_of_5000_digits_is_refused(shell, tabs):
    with watched(shell) as (_, address):
        site, token = address.split("#")
        answer = opened(tabs, address).request.get(
            f"{site}evidence?node=i-0/2&round={'9' * 5000}",
            headers={"Authorization": f"Bearer {token}"},
        )
        assert answer.status == 400


def test_a_dense_fleets_dead_island_has_no_green_square(shell, tabs):
    rocks = '[[island]]\nname = "rock"\ncount = 59\nbuses = [{ name = "a", rating_kw = 40 }]\n'
    crash = '[[event]]\nat = 5\ndo = "crash"\nisland = "i-1"\ncount = 5\n'
    with watched(shell, fleet=FLEET + rocks + crash) as (_, address):
        page = opened(tabs, address)
        dead, calm = (
            page.locator(f".dense .tile.tone-{tone}").first.evaluate(
                "tile => getComputedStyle(tile).backgroundColor"
            )
            for tone in ("faulted", "calm")
        )
    red, green, blue = map(int, re.findall(r"\d+", dead))
    assert dead != calm and green < max(red, blue)


def test_each_sentence_of_the_verdict_has_its_own_line(shell, tabs):
    with watched(shell) as (_, address):
        page = opened(tabs, address)
        page.get_by_role("button", name="Hijack").click()
        expect(page.locator("#isolated")).to_have_text("1")
        page.locator("#stop").click()
        expect(page.locator("#promises .pill")).to_have_count(7)
        assert len(page.locator("#lines").inner_text().splitlines()) >= 2


def test_another_host_serves_the_whole_fleet_and_its_verdict(shell, tabs, monkeypatch):
    monkeypatch.setenv("GRIDSIEVE_SECRET", "a secret for the tests alone")
    hosts = "--hosts", ",".join(LOOPBACKS[:2]), "--port", free_port(), "--host-index"
    with (
        watched(shell, "own", *hosts, 1) as (guest, address),
        shell.start("run", "fleet.toml", "--out", "r", "--open-ended", *hosts, 0) as first,
    ):
        try:
            page = opened(tabs, address)
            page.get_by_role("button", name="Hijack").click()
            page.locator("#feed .hijacked").click()
            expect(page.locator("dialog pre")).to_contain_text("The proof was redone")
            page.keyboard.press("Escape")
            page.locator("#stop").click()
            expect(page.locator("#promises .pill")).to_have_count(7)
            assert guest.wait(60) == first.wait(60) == 0
        finally:
            first.kill()


def test_a_trip_for_ever_is_restored_from_the_page(shell, tabs):
    with watched(shell) as (process, address):
        page = opened(tabs, address)
        page.locator("[name=seconds]").fill("")
        for button in ("Trip", "Restore"):
            page.get_by_role("button", name=button).click()
            expect(page.locator("#feed")).to_contain_text(button.lower())
        operator.stop(shell.folder / "r")
        process.wait(60)
    run = gridsieve.open_run(shell.folder / "r")
    trip, order = run.scenario.events
    share = run.frame("plant").query("node == 'i-0/2'").set_index("round").share
    assert share[trip.at - 1] > 0 == share[order.at - 1] < share.iloc[-1]
