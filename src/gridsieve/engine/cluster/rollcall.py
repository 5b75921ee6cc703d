"""Host 0's one duty before round 0: it waits for every host at each stage of the start.

This is a state machine without I/O, clock or threads. Requests may be lost, late or repeated.
"""

from gridsieve.engine.cluster.hosts import Hosts
from gridsieve.engine.cluster.messages import Hello, Meet, Meeting, Refused, Welcome
from gridsieve.engine.cluster.saved import Out
from gridsieve.records.log import run_id


class RollCall:
    """``nonce`` names the new run, and ``address`` is host 0's."""

    def __init__(self, hosts: Hosts, address: str, origin: Out, nonce: str) -> None:
        self.nonce = nonce
        self.origin = origin
        self.failure: str | None = None  # why there will be no run
        self._hosts = hosts
        self._address = address
        self._came = {0}
        self._brought: dict[int, dict[int, list[float]]] = {}  # by stage and host
        self._met: dict[int, Meeting] = {}  # by stage
        self._told = {0}  # of the failure

    @property
    def all_came(self) -> bool:
        return len(self._came) == len(self._hosts.names)

    @property
    def all_are_told(self) -> bool:
        """Whether each host that came has been told of the failure."""
        return self._came <= self._told

    def greet(self, hello: Hello) -> Welcome | Refused:
        """A host that is part of a run already does not count: host 0 is to join that run.

        So are the others. They get the new run's nonce only once every host has come without one.
        """
        if refusal := self._refuse(hello.host):
            return refusal
        if hello.mark.run in ("", run_id(self.nonce).hex()) and hello.digest is not None:
            self._came.add(hello.host)
        nonce = self.nonce if self.all_came else None
        return Welcome(calling=True, nonce=nonce, origin=self.origin)

    def admit(self, hello: Hello, request: Meet, now: float) -> Meeting | Refused:
        """A host that has the nonce of an earlier start of host 0 is not at this meeting."""
        if hello.mark.run != run_id(self.nonce).hex():
            label = self._hosts.label(0)
            return Refused(f"{label} was started twice during the roll call; start all again")
        return self.arrive(hello.host, request, now)

    def arrive(self, host: int, request: Meet, now: float) -> Meeting | Refused:
        stage = request.stage
        brought = self._brought.setdefault(stage, {})
        brought[host] = request.values
        if stage not in self._met and len(brought) == len(self._hosts.names):
            self._met[stage] = Meeting([brought[at] for at in sorted(brought)], now)
        return self._refuse(host) or self._met.get(stage, Meeting([]))

    def is_decided(self, stage: int | None) -> bool:
        """Whether there is nothing more to wait for at this stage, or with None for the nonce."""
        return self.failure is not None or (self.all_came if stage is None else stage in self._met)

    def abandon(self, host: int, reason: str) -> None:
        self.failure = self.failure or f"{self._hosts.label(host)}: {reason}"
        self._told.add(host)

    def complaint(self, stage: int | None, turned_away: list[str]) -> str:
        hosts = self._hosts
        present = self._came if stage is None else self._brought[stage]
        missing = [hosts.label(host) for host in range(len(hosts.names)) if host not in present]
        return (
            f"roll call: no answer from {', '.join(missing)} in {hosts.wait_s:g} s. They must "
            f"reach TCP port {hosts.port} of {self._address}. If they hold a run that has ended "
            "without host 0, give its command on them again too."
        ) + "".join(f" Turned away: {text}." for text in turned_away)

    def _refuse(self, host: int) -> Refused | None:
        if self.failure is None:
            return None
        self._told.add(host)
        return Refused(self.failure)
