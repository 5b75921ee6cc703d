"""What an isolated node's converter was still doing when the run ended."""

from collections.abc import Iterator
from math import isnan

from gridsieve.judge.tables import Cursor, locate
from gridsieve.scenario.protection import relays
from gridsieve.tools.archive import IslandArchive


def at_the_end(archived: IslandArchive, node: str) -> Iterator[str]:
    island = archived.island
    for relay in (relay for relay in relays(island) if relay.bus == node and not relay.lines):
        if not isnan(round := _last(archived, "protection", "part", relay.name, "tripped_round")):
            what = "been cut out" if relay.is_cut_out else "tripped on overcurrent"
            yield f"Its converter has {what} since round {round:.0f}, and carries nothing."
            return
    index = island.nodes.index(node)
    share = _last(archived, "plant", "node", node, "share")
    if index < len(island.converters) and not isnan(share):
        amperes = 1000 * abs(share) * island.base_kw[index] / island.volts
        yield (
            f"At the end, its converter {'took' if share < 0 else 'gave'} {amperes:,.0f} A,"
            f" which is {abs(share):.0%} of its rating."
        )


def _last(archived: IslandArchive, table: str, key: str, name: str, column: str) -> float:
    path = archived.folder / f"{table}.parquet"
    groups = locate(path, key, []).get(archived.island.name)
    if not groups:
        return float("nan")
    last = max(groups, key=lambda group: group.last)
    cursor = Cursor(archived.folder, [last], [column], {key: {name: 0}})
    values = cursor.between(last.first, last.last + 1)[column]
    return float(values[-1]) if len(values) else float("nan")
