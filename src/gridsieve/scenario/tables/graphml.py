"""Links from a GraphML file. Of all its attributes, only names, weights and states are read."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection
from pathlib import Path
from xml.etree import ElementTree

from gridsieve.scenario.place import Place, read_bytes, shown
from gridsieve.scenario.tables import service
from gridsieve.scenario.tables.cells import plain, speller

_ZERO = re.compile(r"[+-]?[0.,]+(e[+-]?\d+)?|false", re.IGNORECASE)
_STATES = {plain(word): key for key, others in service.KEYS.items() for word in (key, *others)}


def links(
    path: Path, names: Collection[str], notify: Callable[[str], None]
) -> list[tuple[str, str]]:
    """The edges, in nested graphs too. Nodes go by label, name or id: whichever fits best."""
    place = Place(str(path))
    try:
        root = ElementTree.fromstring(read_bytes(path))
    except (ElementTree.ParseError, ValueError, LookupError) as error:
        raise place.error(f"not valid GraphML: {error}") from None
    if len(root.findall("{*}graph")) != 1:
        raise place.error("not valid GraphML: expected one <graph>")
    if root.find(".//{*}hyperedge") is not None:
        raise place.error("a hyperedge is no link; draw an edge for each pair")
    meanings = {key.get("id"): key.get("attr.name") for key in root.iterfind("{*}key")}
    defaults: dict[str, dict[str, str]] = defaultdict(dict)  # by the kind of element
    for declared in root.iterfind("{*}key"):
        if default := declared.findtext("{*}default", "").strip():
            name = declared.get("attr.name") or declared.get("id", "")
            defaults[declared.get("for", "all")][name.casefold()] = default

    def attributes(element: ElementTree.Element) -> dict[str, str]:
        kind = element.tag.rpartition("}")[2]
        found = defaults["all"] | defaults[kind]
        for data in element.iterfind("{*}data"):
            key = data.get("key", "")
            if text := (data.text or "").strip():
                found[(meanings.get(key) or key).casefold()] = text
            if label := data.findtext(".//{*}NodeLabel", "").strip():  # as yEd draws it
                found["label"] = label
        return found

    edges, arrows, weightless, idle = [], set(), 0, 0
    for graph in root.iterfind(".//{*}graph"):
        directed = "true" if graph.get("edgedefault") == "directed" else "false"
        for edge in graph.iterfind("{*}edge"):
            ends = edge.get("source", ""), edge.get("target", "")
            own = attributes(edge)
            states = []
            for name in (name for name in own if plain(name) not in {*_STATES, "weight"}):
                if unread := service.unread_key(name, [own[name]]):
                    raise Place(str(path), f"edge {shown(ends)}").error(
                        f"its {name} may say that it is out of service, and is not read; "
                        f"call that attribute {unread}, or remove it"
                    )
            for name in (name for name in own if plain(name) in _STATES):
                key, word = _STATES[plain(name)], own[name]
                if (on := service.is_on(key, word)) is None:
                    notify(f"{path}: kept the edge {shown(ends)}, whose {name} is {shown(word)}")
                else:
                    states.append(service.State(key, name, word, on))
            if (standing := service.standing(states)) is None:
                both = " and ".join(one.heading for one in states)
                raise Place(str(path), f"edge {shown(ends)}").error(f"its {both} disagree")
            if standing != "closed":
                idle += 1
                continue
            if _ZERO.fullmatch(own.get("weight", "1")):
                weightless += 1
                continue
            edges.append(ends)
            if edge.get("directed", directed) == "true":
                arrows.add(ends)
    if idle:
        notify(f"{path}: left out {idle} edges that are not in service")
    if weightless:
        notify(f"{path}: left out {weightless} edges of weight 0")
    if one_way := sum((b, a) not in arrows for a, b in arrows):
        notify(f"{path}: {one_way} one-way edges were made two-way, as every link is")

    described = {node.get("id"): attributes(node) for node in root.iterfind(".//{*}node")}
    nodes, spelled = dict.fromkeys(end for edge in edges for end in edge), speller(names)
    namings = [
        {node: spelled(described.get(node, {}).get(key) or node) for node in nodes}
        for key in ("label", "name", "id")
    ]
    naming = max(namings, key=lambda naming: len(set(naming.values()).intersection(names)))
    first: dict[str, str] = {}
    for node, name in naming.items():
        if first.setdefault(name, node) != node:
            pair = f"{shown(first[name])} and {shown(node)}"
            raise place.error(f"the nodes {pair} share the label {shown(name)}; a bus is one node")
    return [(naming[a], naming[b]) for a, b in edges]
