"""A feed's lines, summed up for Prometheus."""

from operator import itemgetter

from prometheus_client import CollectorRegistry, Counter, Gauge, start_http_server

from gridsieve.control.neighbor import FAULTY, HIJACKED, STALE, SUSPECT, TRUSTED
from gridsieve.engine.live.bulletin import OBSERVED_KINDS, PLANNED_KINDS
from gridsieve.tools.feeds.lines import Line


class Metrics:
    """Serves them from the start. Raises ``OSError`` if it cannot listen there."""

    def __init__(self, address: str, port: int) -> None:
        registry = CollectorRegistry()

        def counter(name: str, words: str, *labels: str) -> Counter:
            return Counter(name, words, labels, "gridsieve", registry=registry)

        def gauge(name: str, words: str, *labels: str) -> Gauge:
            return Gauge(name, words, labels, "gridsieve", registry=registry)

        self._rounds = gauge("rounds", "Rounds that this host has run")
        self._controllers = gauge("controllers", "Controllers in the fleet")
        self._hosts = gauge("host_up", "Whether a host answers host 0", "host")
        self._isolations = counter("isolations", "Isolations that took effect", "island")
        self._changes = counter("mark_changes", "Changes of a mark on a neighbor", "island", "mark")
        self._marks = gauge("marks", "Directed links that bear a mark now", "island", "mark")
        self._faults = counter("faults", "Faults that began", "kind", "planned")
        self._broken = gauge("promise_broken", "Whether a promise broke", "island", "promise")
        self._standing: dict[tuple[str, str], Line] = {}  # by observer and subject
        self._server, _ = start_http_server(port, address, registry)
        self.port: int = self._server.server_port

    def expect(self, islands: list[str], hosts: int) -> None:
        """Prometheus sees no increase in a counter that first appears above 0."""
        for island in islands:
            self._isolations.labels(island)
            for mark in (TRUSTED, STALE, SUSPECT, FAULTY, HIJACKED):
                self._changes.labels(island, mark)
                self._marks.labels(island, mark)
        for planned, kinds in ("true", PLANNED_KINDS), ("false", OBSERVED_KINDS):
            for kind in kinds:
                self._faults.labels(kind, planned)
        for host in range(hosts):
            self._hosts.labels(host).set(1)

    def advance(self, rounds: int) -> None:
        self._rounds.set(rounds)

    def add(self, line: Line) -> None:
        match line:
            case {"type": "started"}:
                self._controllers.set(line["controllers"])
            case {"type": "isolation"}:
                self._isolations.labels(line["island"]).inc()
            case {"type": "mark", "island": island, "mark": mark}:
                link = line["observer"], line["subject"]
                if before := self._standing.get(link):
                    self._marks.labels(island, before["mark"]).dec()
                self._standing[link] = max(line, before or line, key=itemgetter("round"))
                self._marks.labels(island, self._standing[link]["mark"]).inc()
                self._changes.labels(island, mark).inc()
            case {"type": "fault"}:
                self._faults.labels(line["kind"], str(line["planned"]).lower()).inc()
            case {"type": "broken"}:
                self._broken.labels(line["island"], line["promise"]).set(1)
            case {"type": "verdict"}:  # it may excuse what was told as the run went on
                self._broken.clear()
                for one in line["breaks"]:
                    self.add(one)
            case {"type": "host"}:
                self._hosts.labels(line["host"]).set(line["answers"])

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()
