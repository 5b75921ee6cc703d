"""A small site whose converters all hang on busbars, with a tree for its links."""

import tomllib

from msgspec import to_builtins

from gridsieve import api
from gridsieve.tools import check

CONVERTERS = ("battery", "diesel", "store", "roof")
QUAY = """
name = "quay"
rounds = 500

[[island]]
name = "q"
volts = 750
buses = [
  { name = "battery", rating_kw = 200 },
  { name = "north", load_kw = 90 },
  { name = "diesel", rating_kw = 150 },
  { name = "south", load_kw = 130 },
  { name = "store", rating_kw = 100 },
  { name = "roof", rating_kw = 80, min_kw = 0, max_kw = 25 },
]
lines = [
  { from = "battery", to = "north", ohm = 0.005 },
  { from = "north", to = "diesel", ohm = 0.008 },
  { from = "north", to = "south", ohm = 0.03 },
  { from = "store", to = "south", ohm = 0.01 },
  { from = "roof", to = "south", ohm = 0.02 },
]
links = [["diesel", "battery"], ["battery", "store"], ["store", "roof"]]
"""


def tables(*events, **keys):
    return tomllib.loads(QUAY) | {"event": list(events)} | keys


def metered(*events, **keys):
    """The site with all that `check` suggests for naming a false voltage."""
    offer = check.analyse(api.build(tables(**keys))).islands[0].witnesses
    data = tables(*events, **keys)
    (island,) = data["island"]
    island["meters"] = to_builtins(offer.meters)
    island["links"] += [[end.removeprefix("q/") for end in link] for link in offer.links]
    return data


def hijack(node, attack, **keys):
    return {"at": 230, "do": "hijack", "nodes": [f"q/{node}"], "attack": attack, **keys}
