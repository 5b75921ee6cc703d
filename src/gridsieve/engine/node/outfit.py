"""Split a scenario into islands, and an island into kits. This runs in a launcher, not a node."""

from msgspec.structs import replace

from gridsieve import commission
from gridsieve.commission import keying
from gridsieve.control.wire.keys import Keys
from gridsieve.engine.node.kit import Kit
from gridsieve.engine.node.repeats import timetables
from gridsieve.records.info import PublicKeys
from gridsieve.scenario import Scenario, split
from gridsieve.scenario.model import Island

__all__ = ["add_public_keys", "kits", "split"]


def kits(part: Scenario, secret: bytes, numbers: list[int] | None = None) -> list[Kit]:
    """A kit for each controller of one of the scenarios that ``split`` gives.

    ``numbers`` are its ``event_numbers``, if it has been split from a larger one.
    """
    (island,) = part.islands
    part = replace(part, series=[])  # only the plant needs them
    names = island.nodes
    orders = sorted(
        (event.at, subject)
        for event in part.events
        if event.kind.target == "operator"
        for subject in map(names.index, event.nodes)
    )
    sites, keys = commission.sites(part, island), keying.keys(secret, island)
    given = timetables(part, numbers or list(range(len(part.events))))
    return [
        Kit(
            scenario=given[index].scenario,
            place=index,
            name=names[index],
            neighbors=neighbors,
            neighbor_names=[names[other] for other in neighbors],
            site=sites[index],
            keys=keys[index],
            orders=[
                (at, keying.reinstatement(secret, island, subject, at, index))
                for at, subject in orders  # all of them: a liar could keep one from the others
            ],
            event_numbers=given[index].numbers,
            repeats=given[index].repeats,
        )
        for index, neighbors in enumerate(island.neighbors())
    ]


def add_public_keys(found: PublicKeys, island: Island, keys: Keys) -> None:
    """Those of the island's nodes and of its operator, from any one node's ``keys``."""
    found.nodes |= {node: key.hex() for node, key in zip(island.nodes, keys.public, strict=True)}
    found.operators[island.name] = keys.operator.hex()
