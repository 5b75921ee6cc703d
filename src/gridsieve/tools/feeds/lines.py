"""The lines of a feed. docs/feeds.md describes each."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from gridsieve.records.observations import Broken, Contact, Isolated, Marked, Mishap, Observation

if TYPE_CHECKING:
    from gridsieve.judge.verdict import Verdict

Line = dict[str, Any]


def started(name: str, controllers: int, hosts: int) -> Line:
    return {"type": "started", "scenario": name, "controllers": controllers, "hosts": hosts}


def of_news(seen: Observation) -> Line | None:
    match seen:
        case Isolated():
            return _of_link("isolation", seen) | {"reason": seen.reason}
        case Marked():
            return _of_link("mark", seen) | {"mark": seen.mark, "reason": seen.reason}
        case Mishap():
            where = {"host": seen.host, "node": seen.node, "peer_host": seen.peer}
            what = {"type": "fault", "round": seen.round, "kind": seen.kind}
            return {**what, "planned": seen.planned, **where}
        case Broken():
            return _broken(seen.round, seen.island, seen.promise, seen.node, seen.words)
        case Contact(_, host, answers, missed):
            return {"type": "host", "host": host, "answers": answers, "missed": missed}
    return None


def of_verdict(verdict: "Verdict") -> Iterator[Line]:
    """A verdict has the round and words of only its earliest few violations."""
    broken: dict[str, list[str]] = {}
    breaks = []
    for island, promise, first in verdict.breaks():
        broken.setdefault(promise, []).append(island)
        if first:
            breaks.append(_broken(first.round, island, promise, first.node, first.words))
        else:
            breaks.append(_broken(None, island, promise, "", None))
    yield from breaks
    outcome: Line = {"status": verdict.status, "promises": verdict.promises, "broken": broken}
    outcome |= {"breaks": breaks, "rounds_run": verdict.rounds_run}
    yield {"type": "verdict", **outcome, "gate": verdict.gate.status if verdict.gate else None}


def _of_link(kind: str, seen: Isolated | Marked) -> Line:
    where = {"island": seen.node.partition("/")[0], "observer": seen.node, "subject": seen.subject}
    return {"type": kind, "round": seen.round, **where}


def _broken(round: int | None, island: str, promise: str, node: str, words: str | None) -> Line:
    what = {"type": "broken", "round": round, "island": island, "promise": promise}
    return {**what, "node": node or None, "words": words}
