"""What `gridsieve study` counts and says, on sites that are not the usual ones."""

import numpy as np
import pytest
from site_rigs import hijack, tables

from gridsieve import api
from gridsieve.scenario.model import Event
from gridsieve.tools import attack
from gridsieve.tools.export import write_csv
from gridsieve.tools.study import campaign, harm, purchases, words
from gridsieve.tools.study.purchases import Purchase
from gridsieve.tools.study.result import Design, Study, WorstHijack, ranked


def added(limits, voltage=1.0, share=0.5):
    """By a hijack that takes every bus from 1 and every share from 0.5 to these values."""
    lie = hijack("battery", "offset", share=0.1)
    verdict = harm.trace(api.build(tables(rounds=210))).verdict
    calm, hit = (
        harm.Trace(verdict, np.full((100, 6), volts), np.full((100, 4), shares))
        for volts, shares in ((1.0, 0.5), (voltage, share))
    )
    return harm.between(api.build(tables(lie, limits=limits)), calm, hit)


def test_amperes_are_counted_over_the_rating_whatever_the_limit():
    below = added({"share": 0.7}, share=0.96)
    assert (below.amperes_over, below.seconds_over) == (0, 0)
    assert added({"share": 1.3}, share=1.1).amperes_over == pytest.approx(0.1 * 150e3 / 750)


@pytest.mark.parametrize("voltage, percent", [(0.99, 10), (1.01, 50)])
def test_harm_is_a_part_of_the_way_to_the_limit_on_its_side(voltage, percent):
    assert added({"voltage": [0.9, 1.02]}, voltage).percent == pytest.approx(percent)


def test_a_controller_that_is_down_does_no_harm():
    crash = {"at": 10, "do": "crash", "nodes": ["q/roof"]}
    found = campaign.study(api.build(tables(crash, rounds=410)), [], trials=1, seeds=1, workers=2)
    by_node = {lie.node: lie.harm.percent for lie in found.takeovers}
    assert by_node["roof"] == 0 < by_node["battery"]


def test_its_own_table_of_prices_is_read_back(tmp_path):
    names = ["-T1", "+H1", "'=odd"]
    (island,) = api.build(
        {
            "island": [
                {
                    "name": "q",
                    "buses": [{"name": name, "rating_kw": 10} for name in names],
                    "lines": [{"from": names[0], "to": name, "ohm": 0.1} for name in names[1:]],
                    "links": [names[:2]],
                }
            ]
        }
    ).islands
    offer = Purchase(name="=all", links=[(names[0], names[2]), (names[1], names[2])])
    path = tmp_path / "prices.csv"
    write_csv(purchases.as_table([offer]), path)
    path.write_text(path.read_text().replace(",\n", ",10\n"))
    (read,) = purchases.read(path, island, lambda _: None)
    assert (read.name, read.links, read.price) == (offer.name, offer.links, 20)


def test_another_islands_program_and_the_gate_stay_out_of_a_search(tmp_path):
    scenario = {
        "rounds": 60,
        "island": [{"name": name, "controllers": 4, "degree": 3} for name in "ab"],
        "program": [{"nodes": ["a/0"], "command": ["true"]}],
        "expect": {"held": ["caught"]},
    }
    found = attack.run(api.build(scenario), tmp_path / "out", trials=1, island="b", workers=1)
    worst = api.load(found.worst.file)
    assert found.without_liars == [] and (worst.programs, worst.expect) == ([], None)


def advised(*offers):
    """The words on each purchase, given its price, its links and the percent that it removes."""

    def site(name, price, links, removed):
        figures = dict.fromkeys(("amperes_over", "seconds_over", "seconds_outside", "kwh"), 0.0)
        left = 100 - removed
        done = harm.AddedHarm(
            percent=left, by_seed=[left] * 2, volts={"a": 1}, unsafe=0, named=[], **figures
        )
        return Design(
            purchase=Purchase(name=name, price=price, links=[("a", "b")] * links),
            largest_f=0,
            voltage_named=0,
            lies=[WorstHijack(node="a", event=None, harm=done)],
            harm=left,
        )

    now = site("", None, 0, 0)
    about = {"name": "", "island": "", "policy": "", "f": 1, "converters": 1, "volts": 380}
    study = Study(
        **about | {"seconds": 1, "trials": 1, "seeds": [1, 2], "unsafe_anyway": False},
        now=now,
        takeovers=now.lies,
        purchases=ranked(now, [site(*offer) for offer in offers]),
    )
    return {site.name: words.advice(study, site) for site in study.purchases}, words.findings(study)


def test_only_what_removes_the_most_is_said_to():
    advice, findings = advised(("few", 10, 1, 94), ("many", 20, 2, 95))
    assert advice["few"].startswith("Removes about as much as any")
    assert not any("does the most is" in line for line in findings)


def test_a_purchase_without_a_price_is_not_judged_by_one():
    advice, _ = advised(("few", None, 1, 94), ("many", None, 2, 95))
    assert "price" not in advice["many"] and "fewer parts" in advice["many"]


def test_two_searches_of_one_site_give_no_opposite_advice():
    """The figures of the harbour on seeds 1 and 101."""
    one, other = (
        advised(("four", 4, 4, four), ("two", 2, 2, two))[0] for four, two in ((46, 45), (56, 48))
    )
    assert one["four"].startswith("Not worth its price")
    assert other["four"].startswith("Too close to call")


def test_close_calls_do_not_chain():
    advice, _ = advised(("a", 1, 1, 39), ("b", 2, 1, 48), ("c", 3, 1, 57))
    assert advice["b"].startswith("Too close to call")
    assert not advice["c"].startswith(("Too close", "Not worth"))


def test_energy_is_counted_in_the_profiles_own_time(tmp_path):
    """The same run, from a table in seconds, and from one in hours that is compressed."""

    def kwh(unit_s):
        (tmp_path / "day.csv").write_text(f"time,0\n0,1\n{3 * unit_s},1.1\n")
        profile = {"file": str(tmp_path / "day.csv"), "time_unit": "s", "compress": unit_s}
        island = {"name": "i", "controllers": 4}
        site = api.build(
            {"rounds": 450, "island": [island], "profile": [profile | {"unit": "scale"}]}
        )
        api.save(site, tmp_path / f"{unit_s}.toml")
        peace = api.load(tmp_path / f"{unit_s}.toml")
        drive = Event(at=220, do="hijack", nodes=["i/1"], attack="drive", options={"setpoint": 0.5})
        attacked = harm.attacked(peace, drive)
        return harm.between(attacked, harm.trace(peace), harm.trace(attacked)).kwh

    assert kwh(3600) == pytest.approx(3600 * kwh(1)) != 0
