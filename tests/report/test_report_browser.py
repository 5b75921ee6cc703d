"""The page in headless Chromium."""

import shutil
from xml.etree import ElementTree

import pytest
from report_rigs import HIJACK, island, run

CHROMIUM = shutil.which("chromium")
pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import sync_playwright

    with sync_playwright() as driver:
        yield driver.chromium.launch(executable_path=CHROMIUM, args=["--disable-quic"])


@pytest.fixture
def visit(browser):
    """Opens a report. Afterwards, it must have asked for nothing else and logged no error."""
    context = browser.new_context(offline=True, viewport={"width": 1300, "height": 900})
    page, noise = context.new_page(), []
    page.on("request", lambda asked: asked.is_navigation_request() or noise.append(asked.url))
    for event in ("console", "pageerror", "dialog"):
        page.on(event, lambda what: noise.append(str(what)))

    def visit(path):
        page.goto(path.as_uri())
        return page

    yield visit
    context.close()
    assert noise == []


def test_tiles_open_islands_and_the_diagram_follows_the_pointer(attacked, visit):
    page = visit(attacked.report())
    assert page.locator(".tile").first.bounding_box()["y"] < 700
    colours = page.locator(".tile").evaluate_all("t => t.map(e => getComputedStyle(e).background)")
    assert len(set(colours)) == 2

    isle, calm = page.locator("#island-1"), page.locator("#island-0")
    assert isle.is_visible() and not calm.is_visible()

    def held(verdict):
        return isle.locator(f".link-half.{verdict}").count()

    assert held("hijacked") == 3
    isle.locator("input").fill("40")
    assert isle.locator("output").inner_text() == "Round 40"
    assert (held("trusted"), isle.locator("circle.hijack").count()) == (18, 0)
    width = isle.locator(".charts").bounding_box()["width"]
    isle.locator(".charts").hover(position={"x": width * (72 + 828 * 150.5 / 300) / 920, "y": 60})
    assert (held("hijacked"), held("faulty"), isle.locator("circle.sensor").count()) == (3, 3, 1)

    page.locator(".tile", has_text="calm").click()
    calm.wait_for()
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_names_stay_text(tmp_path, visit):
    name = "<img src=x onerror=alert(1)>&amp;"
    buses = ['"><svg onload=alert(2)>', "{{7*7}}", "<!--", "]]>'\uffff", "<b>", "=1+1"]
    result = run(
        tmp_path / "run",
        HIJACK | {"nodes": [f"{name}/{buses[0]}"]},
        rounds=100,
        islands=[island(name, buses)],
        name="</title></script><script>alert(3)</script>",
    )
    page = visit(result.report(tmp_path / "figures"))
    assert page.title().startswith("</title></script><script>alert(3)</script>")
    assert page.locator(".tile b").inner_text() == name
    assert page.locator(".accused h4").inner_text().startswith(f"{name}/{buses[0]}")
    assert page.locator("img, [onload], [onerror]").count() == 0
    assert page.locator("script").count() == 2
    texts = [
        text
        for path in (tmp_path / "figures").iterdir()
        for text in ElementTree.parse(path).getroot().itertext()
    ]
    assert {"{{7*7}}", "<!--", "<b>"} <= set(texts)
