"""`gridsieve study`, on a site whose battery can cut the others apart."""

import csv
import json
from itertools import combinations

import msgspec
import numpy as np
import pytest
from site_rigs import QUAY, hijack, tables

from gridsieve import api
from gridsieve.errors import InputError
from gridsieve.scenario.model import Meter
from gridsieve.tools.study import harm, purchases, words
from gridsieve.tools.study.purchases import Purchase
from gridsieve.tools.study.result import SEARCH_LUCK, Design, Study, WorstHijack, ranked

RING = "=ring <b>"
PRICES = f"purchase,from,to,price\n{RING},diesel,roof,900\n"


@pytest.fixture(scope="module")
def studied(module_shell):
    (module_shell.folder / "quay.toml").write_text(QUAY)
    (module_shell.folder / "prices.csv").write_text(PRICES)
    words = "study quay.toml --prices prices.csv --out out --workers 2 --trials 96 --json"
    return json.loads(module_shell(*words.split()).stdout)


def replayed(shell, hijacks, seed):
    """The harm of each hijack's file, from two ordinary runs and their tables."""
    found = {}
    for each in hijacks:
        hit = api.load(shell.folder / "out" / each["file"], seed=seed)
        calm = api.load(shell.folder / "out" / each["file"], seed=seed, overrides={"event.0": None})
        runs = [api.run(one, engine="virtual", workers=1) for one in (hit, calm)]

        def gap(table, column, runs=runs):
            a, b = (run.table(table)[column].to_numpy().reshape(500, -1) for run in runs)
            return np.abs(a - b)[200:]

        liar = hit.islands[0].nodes.index(f"q/{each['node']}")
        voltage = np.hstack([gap("plant", "voltage"), gap("buses", "voltage")]).max(axis=1)
        share = np.delete(gap("plant", "share"), liar, axis=1).max(axis=1)
        found[each["node"]] = 100 * np.maximum(voltage / 0.05, share).mean()
    return found


def test_the_figures_are_those_of_ordinary_runs(studied, module_shell):
    lies = studied["now"]["lies"]
    again = replayed(module_shell, lies, studied["seeds"][1])
    assert again == pytest.approx({each["node"]: each["harm"]["by_seed"][1] for each in lies})


def ordered_pairs(hijacks):
    pairs = combinations(hijacks, 2)
    return [(a["node"], b["node"]) for a, b in pairs if b["node"] not in a["tied_with"]]


def test_the_ranking_and_the_first_purchase_hold_on_fresh_seeds(studied, module_shell):
    first = studied["purchases"][0]
    assert (first["purchase"]["name"], first["advice"]) == (RING, "helps")
    assert (studied["now"]["largest_f"], first["largest_f"]) == (0, 1)
    rankings = studied["now"]["lies"], first["lies"], studied["takeovers"]
    fresh = [[replayed(module_shell, one, seed) for seed in range(77, 81)] for one in rankings]
    assert len(ordered_pairs(rankings[0])) >= 3 and len(ordered_pairs(rankings[2])) >= 3
    for hijacks, runs in zip(rankings, fresh, strict=True):
        assert all(each[a] > each[b] for each in runs for a, b in ordered_pairs(hijacks))
    before, after, _ = fresh
    means = {each["node"]: each["harm"]["percent"] for each in rankings[0]}
    for a, b in combinations(means, 2):
        if means[a] > means[b] + SEARCH_LUCK * sum(means.values()):
            assert np.mean([each[a] - each[b] for each in before]) > 0
    was, left = (sum(sum(each.values()) for each in runs) for runs in (before, after))
    assert 1 - left / was == pytest.approx(first["removed"], abs=0.1)


def test_nodes_whose_seeds_overlap_are_shown_as_tied(studied, module_shell):
    lies = studied["now"]["lies"]
    pairs = combinations(lies, 2)
    close = [(a, b) for a, b in pairs if min(a["harm"]["by_seed"]) <= max(b["harm"]["by_seed"])]
    assert close
    assert all(a["node"] in b["tied_with"] and b["node"] in a["tied_with"] for a, b in close)
    study = msgspec.convert(studied, Study)
    for text in words.describe(study), (module_shell.folder / studied["page"]).read_text():
        assert all(f"tied with {a['tied_with'][0]}" in text for a, _ in close)
    assert "do the most harm" in words.findings(study)[0]
    study.now = study.purchases[0]  # with the ring, no node stands out
    assert "are tied with" in words.findings(study)[0]


def test_names_stay_text_on_the_page_and_in_the_table(studied, module_shell):
    page = (module_shell.folder / studied["page"]).read_text()
    assert "=ring &lt;b&gt;" in page and RING not in page
    assert "The largest f that the site bears is 0" in page
    with (module_shell.folder / studied["table"]).open() as file:
        rows = list(csv.DictReader(file))
    assert [row["purchase"] for row in rows] == [""] * 8 + [f"'{RING}"] * 4
    assert float(rows[0]["volts_at_north"]) > 0


def test_a_driven_converter_overloads_the_others():
    peace = api.build(tables())
    hit = api.build(tables(hijack("battery", "drive", options={"setpoint": 0.9})))
    calm, driven = harm.trace(peace), harm.trace(hit)
    done = harm.between(hit, calm, driven)
    incidents = [each for each in driven.verdict.incidents if each.what == "share"]
    over = max(abs(each.amperes) * (1 - 1 / abs(each.worst)) for each in incidents)
    assert done.amperes_over == pytest.approx(over)
    assert max(each.seconds for each in incidents) <= done.seconds_over <= 2.7
    lost_kw = 200 * (calm.share - driven.share)[:, 0].mean()
    assert done.kwh == pytest.approx(lost_kw * 3 / 3600, rel=0.15)
    assert harm.between(hit, calm, calm).percent == 0


def test_a_purchase_is_not_worth_its_price_if_a_cheaper_one_does_as_much():
    def site(name, price, *by_seed):
        figures = dict.fromkeys(("amperes_over", "seconds_over", "seconds_outside", "kwh"), 0.0)
        done = harm.AddedHarm(percent=0, by_seed=by_seed, volts={}, unsafe=0, named=[], **figures)
        return Design(
            purchase=Purchase(name=name, price=price),
            largest_f=0,
            voltage_named=0,
            lies=[WorstHijack(node="a", event=None, harm=done)],
            harm=sum(by_seed) / len(by_seed),
        )

    bought = [site("luck", 1, 20, 140), site("gold", 90, 48, 48), site("tin", 5, 50, 50)]
    order = ranked(site("", 0, 100, 100), [*bought, site("all", 500, 9, 9)])
    assert [(each.name, each.advice, each.instead) for each in order] == [
        ("all", "helps", ""),
        ("tin", "helps", ""),
        ("gold", "dearer", "tin"),
        ("luck", "useless", ""),
    ]


def read(tmp_path, text):
    (tmp_path / "p.csv").write_text(text)
    return purchases.read(tmp_path / "p.csv", api.build(tables()).islands[0], lambda _: None)


def test_prices_are_read_as_a_spreadsheet_saves_them(tmp_path):
    text = (
        "\ufeffQuotes;;;;;;\r\n\r\nOption;Meter;Bus;From;To;Cost (EUR);Supplier\r\n"
        "eye;m;North;m;q/battery;1.200,50 \u20ac;x\r\neye;;;m;diesel;300 \u20ac;\r\n"
        "Total;;;;;1.500,50 \u20ac;\r\n"
    )
    meters, links = [Meter(name="m", bus="north")], [("m", "battery"), ("m", "diesel")]
    assert read(tmp_path, text) == [
        Purchase(name="eye", price=1500.5, currency="\u20ac", meters=meters, links=links)
    ]


@pytest.mark.parametrize(
    "row, cause",
    [
        ("a,,,diesel,rooof,5", "line 2.*roof"),
        ("a,,,diesel,north,5", "no rating_kw"),
        ("a,,,battery,diesel,5", "linked already"),
        ("a,,,diesel,,5", "to: missing"),
        (",,,diesel,roof,5", "purchase: missing"),
        ("a,,,diesel,roof,", "no price"),
        ("a,,,diesel,roof,900\na,eye,north,eye,roof,TBD", "expected a number, got 'TBD'"),
        ("a,,,diesel,roof,#DIV/0!", "got '#DIV/0!'"),
        ("a,,,diesel,roof,n/a", "0 or more"),
        ('a,,,diesel,roof,"1,200"', "--decimal"),
        ("a,,,diesel,roof,$5\nb,,,battery,roof,5 EUR", "use one"),
        ("a,m,north,diesel,roof,5", "nobody would hear"),
        ("a,m,roof,m,roof,5", "has a converter"),
    ],
)
def test_a_wrong_row_is_refused(tmp_path, row, cause):
    with pytest.raises(InputError, match=cause):
        read(tmp_path, f"purchase,meter,bus,from,to,price\n{row}\n")


def test_without_prices_it_studies_what_check_offers_and_lists_that_to_be_priced(shell):
    (shell.folder / "quay.toml").write_text(QUAY.replace("500", "410"))
    words = "study quay.toml --out out --trials 1 --seeds 1 --workers 2 --set control.f=0"
    assert "witnesses for each voltage" in shell(*words.split()).stdout
    listed = (shell.folder / "out" / "prices.csv").read_text()
    (offer,) = read(shell.folder, listed.replace(",\n", ",10\n"))
    assert offer.price == 10 * (len(offer.meters) + len(offer.links)) and len(offer.meters) == 4


def test_bad_input_leaves_no_folder(shell):
    shell("study", "small.toml", "--out", "out", "--prices", "none.csv", expect=2)
    assert "--island" in shell("study", "ladder", "--out", "out", expect=2).stderr
    assert (
        "400 rounds"
        in shell(*["study", "small.toml", "--out", "out", "--rounds", "300"], expect=2).stderr
    )
    assert not (shell.folder / "out").exists()
