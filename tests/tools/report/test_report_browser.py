"""The report in headless Chromium."""

from xml.etree import ElementTree

import pytest
from playwright.sync_api import expect
from report_rigs import HIJACK, LIAR, island, run


def halves(page, color):
    return page.locator(f".ring .role-mark path[stroke='{color}']")


def signal(page, name, side=0):
    return page.locator(".charts").nth(side).evaluate(f"chart => chart.view.signal('{name}')")


def test_tiles_open_islands_and_the_ring_follows_the_round(attacked, visit):
    page = visit(attacked.report())
    assert page.locator(".tile").first.bounding_box()["y"] < 700
    colours = page.locator(".tile").evaluate_all("t => t.map(e => getComputedStyle(e).background)")
    assert len(set(colours)) == 2
    assert page.locator("#viewer").get_attribute("data-island") == "isle"

    hijacked, faulty = halves(page, "#d92d3e"), halves(page, "#e88c0c")
    expect(hijacked).to_have_count(3)
    page.locator("[name=now]").fill("40")
    expect(page.locator(".side output")).to_have_text("0.40 s, round 40")
    expect(hijacked).to_have_count(0)
    page.locator("[name=now]").fill("160")
    expect(hijacked).to_have_count(3)
    expect(faulty).to_have_count(3)

    page.locator(".tile", has_text="calm").click()
    expect(page.locator("#viewer")).to_have_attribute("data-island", "calm")
    page.set_viewport_size({"width": 390, "height": 800})
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_islands_are_found_by_name_or_by_what_happened_to_them(attacked, visit):
    page = visit(attacked.report())
    for words, name in (("ISLE", "isle"), ("undisturbed", "calm")):
        page.locator("#find").fill(words)
        expect(page.locator(".tile:visible b")).to_have_text([name])


def test_dragging_zooms_and_a_picked_node_is_read_in_volts_and_amperes(attacked, visit):
    page = visit(attacked.report())
    page.locator(".ring .role-mark path[aria-label*='node: isle/d']").last.click()
    assert signal(page, "picked") == "isle/d"
    page.locator(".charts").scroll_into_view_if_needed()
    box = page.locator(".charts").bounding_box()
    page.mouse.move(box["x"] + 0.4 * box["width"], box["y"] + 300)
    page.mouse.down()
    page.mouse.move(box["x"] + 0.6 * box["width"], box["y"] + 300)
    page.mouse.up()
    first, last = signal(page, "span")
    assert 95 < first < 120 and 160 < last < 185

    page.locator("[name=now]").fill("150")
    (true,) = attacked.frame("plant").query("round == 150 and node == 'isle/d'").itertuples()
    words = page.locator(".side output").inner_text().replace(",", "").split()
    assert float(words[words.index("V") - 1]) == pytest.approx(380 * true.voltage, abs=0.3)
    assert float(words[words.index("A") - 1]) == pytest.approx(true.share * 50e3 / 380, abs=1)

    page.locator("[name=units]").select_option("pu")
    page.wait_for_function("() => document.querySelector('.charts').view.signal('tick') === 1")
    page.get_by_text("Whole run").click()
    assert signal(page, "span") == [0, 299]


def test_a_liar_in_the_list_leads_to_its_first_lie(attacked, visit):
    page = visit(attacked.report())
    page.locator("#liars a").click()
    expect(page.locator(".side output")).to_contain_text(f"0.60 s, round 60 {LIAR}")
    assert signal(page, "span") == [20, 220]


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
    page.locator(".ring .role-mark path[aria-label*='onload']").last.hover()
    expect(page.locator("#vg-tooltip-element")).to_contain_text(buses[0])
    assert page.title().startswith("</title></script><script>alert(3)</script>")
    assert page.locator(".tile b").inner_text() == name
    assert page.locator(".accused h4").inner_text().startswith(f"{name}/{buses[0]}")
    assert page.locator("img, [onload], [onerror]").count() == 0
    assert page.locator("script").count() == 4
    texts = [
        text
        for path in (tmp_path / "figures").iterdir()
        for text in ElementTree.parse(path).getroot().itertext()
    ]
    assert {"{{7*7}}", "<!--", "<b>"} <= set(texts)


DRAWN = """(chart, type) => {
  const all = (one) => [one, ...(one.items ?? []).flatMap(all)];
  const [[x, y], { left, top }] = [chart.view.origin(), chart.view.padding()];
  const box = chart.querySelector("canvas").getBoundingClientRect();
  return all(chart.view.scenegraph().root)
    .filter((one) => one.mark?.marktype === type && one.datum?.what?.startsWith("crash"))
    .map(({ bounds }) => [box.x + x + left + bounds.x1, box.y + y + top + bounds.y1]);
}"""


def test_an_event_that_has_ended_leaves_no_label_in_a_later_span(tmp_path, visit):
    crash = {"at": 20, "until": 40, "do": "crash", "nodes": ["isle/c"]}
    charts = visit(run(tmp_path / "run", crash).report()).locator(".charts")
    assert len(charts.evaluate(DRAWN, "text")) == 1
    charts.evaluate("async it => { await it.view.signal('span', [100, 299]).runAsync() }")
    assert not charts.evaluate(DRAWN, "text")


def test_a_drag_along_a_nodes_event_does_not_pick_that_node(tmp_path, visit):
    page = visit(run(tmp_path / "run", {"at": 20, "do": "crash", "nodes": ["isle/c"]}).report())
    page.locator(".charts").evaluate("it => it.scrollIntoView({ behavior: 'instant' })")
    ((left, top),) = page.locator(".charts").evaluate(DRAWN, "rect")
    page.mouse.move(left + 200, top + 5)
    page.mouse.down()
    page.mouse.move(left + 300, top + 5)
    page.mouse.up()
    assert signal(page, "span")[0] > 50 and signal(page, "picked") != "isle/c"
    page.mouse.click(left + 250, top + 5)
    expect(page.locator("[name=node]")).to_have_value("isle/c")
